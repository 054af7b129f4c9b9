"""Compare PageRank by beam propagation and by Monte Carlo walks with power iteration, on a synthetic typed graph.

Accuracy is the exact mass of a list's first 50 entries, relative to that of the exact top 50.
"""

import time

import click
import numba
import numpy as np
import pyarrow as pa

from benchmarks.build_stages import END_TIME_MS
from coengage.config import Config
from coengage.evaluation.synthetic import Population
from coengage.events.tables import read_event_table
from coengage.graph.budgets import LARGE_LISTS, LARGE_SAMPLING
from coengage.graph.pagerank import NodeType
from coengage.graph.single_block import TypedGraph, build_typed_graph
from tests.support.graph_reference import (
    aggregate_table,
    compute_exact_pagerank,
    create_transition_matrix,
    measure_captured_mass,
    measure_pagerank_accuracy,
)

SOURCE_COUNT = 64
TIMED_SOURCE_COUNT = 20_000
BEAM_SETTINGS = (4, 3, 12), (12, 4, 24), (16, 8, 32), (24, 16, 40), (40, 32, 160)  # item_beam, beam, operand_edges


def create_graph(node_count):
    """Return a graph with the budgets of a large build."""
    population, config = Population(node_count), Config()
    chunks = [population.generate_chunk(chunk, END_TIME_MS) for chunk in range(population.chunk_count)]
    histories = aggregate_table(read_event_table(pa.concat_tables(chunks)), config.events.weights).histories
    return build_typed_graph(histories, config.ranking, LARGE_SAMPLING, LARGE_LISTS)


@numba.njit
def run_walks(offsets, targets, cumulative_probabilities, source, walk_count, restart_probability):
    """Return all visited nodes. Each row's probabilities sum to 1, so the cumulative sums span the whole matrix."""
    np.random.seed(source)
    visits = []
    for _ in range(walk_count):
        node = source
        while offsets[node] < offsets[node + 1]:
            row = cumulative_probabilities[offsets[node] : offsets[node + 1]]
            node = targets[offsets[node] + np.searchsorted(row, row[-1] - np.random.random())]
            visits.append(node)
            if np.random.random() < restart_probability:
                break
    return np.array(visits)


def report_propagation(graph, node_type, exact_scores):
    default_setting = graph.budget.item_beam, graph.budget.beam, graph.budget.operand_edges
    for setting in sorted({*BEAM_SETTINGS, default_setting}):
        budget = graph.budget._replace(**dict(zip(("item_beam", "beam", "operand_edges"), setting, strict=True)))
        variant = TypedGraph(graph.nodes, graph.ranking, budget)
        accuracy = measure_pagerank_accuracy(variant, node_type, np.arange(SOURCE_COUNT), exact_scores)
        sources, start_time = variant.select_nodes(node_type, np.arange(TIMED_SOURCE_COUNT)), time.process_time()
        for target_type in NodeType:
            variant.compute_neighbors(sources, target_type)
        microseconds = (time.process_time() - start_time) / TIMED_SOURCE_COUNT * 1e6
        masses = ", ".join(f"{name} {mass:.3f}" for name, mass in accuracy.items())
        print(f"  beams {setting}{' (default)' * (setting == default_setting)}: {microseconds:.0f} us, {masses}")


def report_walks(transitions, sources, exact_scores, restart_probability):
    matrix = transitions.indptr.astype(np.int64), transitions.indices.astype(np.int64), np.cumsum(transitions.data)
    run_walks(*matrix, sources[0], 1, restart_probability)
    for walk_count in (200, 1000, 5000):
        start_time = time.process_time()
        walks = (run_walks(*matrix, source, walk_count, restart_probability) for source in sources)
        counts = [np.unique(visits, return_counts=True) for visits in walks]
        lists = [nodes[np.argsort(-visit_counts)] for nodes, visit_counts in counts]
        microseconds = (time.process_time() - start_time) / len(sources) * 1e6
        lists = [nodes[nodes != source] for nodes, source in zip(lists, sources, strict=True)]
        print(f"  {walk_count} walks: {microseconds:.0f} us, all {measure_captured_mass(exact_scores, lists):.3f}")


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--nodes", default=500_000, type=click.IntRange(100_000))
def main(nodes):
    graph = create_graph(nodes)
    transitions, restart_probability = create_transition_matrix(graph), graph.ranking.restart_probability
    for node_type in NodeType:
        print(f"{node_type.name.lower()} sources")
        sources = np.arange(SOURCE_COUNT) + node_type * len(graph.nodes[NodeType.USER].indexes)
        exact_scores = compute_exact_pagerank(transitions, sources, restart_probability)
        report_propagation(graph, node_type, exact_scores)
        report_walks(transitions, sources, exact_scores, restart_probability)


if __name__ == "__main__":
    main()
