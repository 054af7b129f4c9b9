"""Measures what sampling loses, against references without sampling. All graphs get the largest log's budgets."""

from unittest.mock import patch

import numpy as np
import pyarrow as pa
import scipy.sparse

from coengage import Recommender
from coengage.config.ranking import RankingConfig
from coengage.core.rows import compute_offsets
from coengage.graph.aggregation import Histories
from coengage.graph.budgets import LARGE_LISTS, LARGE_SAMPLING, SamplingBudget
from coengage.graph.coengagement import compute_item_edges
from coengage.graph.pagerank import NodeType
from coengage.graph.single_block import TypedGraph, build_typed_graph, create_operand, sample_graph, summarize_log
from tests.support.graph_reference import (
    compute_exact_pagerank,
    convert_to_rows,
    create_events,
    create_transition_matrix,
    measure_captured_mass,
)

NO_SAMPLING = SamplingBudget._make([2**30] * len(SamplingBudget._fields))
RANKING = RankingConfig()
PRODUCTION_PAIR_COUNT = 40_000_000_000  # At this size, hub damping affects none of the generated items.


def fit_with_large_budgets(events, **ranking):
    with (
        patch("coengage.build.index_assignment.get_sampling_budget", return_value=LARGE_SAMPLING),
        patch("coengage.build.index_assignment.get_list_budget", return_value=LARGE_LISTS),
    ):
        return Recommender.fit(events, {"ranking": {"tune": False, **ranking}})


def measure_viral_recall(engager_count, ranking=RANKING):
    """Return the held-out recall of an item's I-I edges, and that of the join without sampling.

    Each engager has four other items, which follow Zipf's law. Recall is the share of such items that a list holds.
    """
    generator = np.random.default_rng(0)

    def draw_items(*shape):
        return np.exp(generator.random(shape) * np.log(10 * engager_count)).astype(np.int64)

    items = np.column_stack([np.zeros(engager_count, np.int64), np.sort(draw_items(engager_count, 4))])
    is_distinct = np.diff(items, prepend=-1) != 0
    item_numbers, indexes = np.unique(items[is_distinct], return_inverse=True)
    user_degrees, ones = is_distinct.sum(axis=1), np.ones(len(indexes), np.float32)
    histories = Histories(
        compute_offsets(user_degrees),
        indexes.astype(np.uint32),
        weights=ones,
        timestamps=np.zeros_like(indexes),
        event_types=ones.astype(np.uint8),
        strengths=ones,
        hashes=generator.integers(2**32, size=len(indexes), dtype=np.uint32),
    )
    log = summarize_log(histories, 0)._replace(pair_count=PRODUCTION_PAIR_COUNT)
    degrees, user_sample, item_sample = sample_graph(histories, log, ranking, LARGE_SAMPLING, edge_cap=1)
    operands = item_sample.segment_references.slice_sources(0, 1), create_operand(user_sample.segments, len(degrees))
    sampled = compute_item_edges(np.zeros(1, np.uint32), degrees[:1], *operands, ranking, LARGE_LISTS).indexes

    weights = np.bincount(indexes, np.repeat(user_degrees**-ranking.user_exponent, user_degrees))
    exact = 1 + np.argsort(-(weights * degrees**-ranking.popularity_exponent)[1:])[: LARGE_LISTS.max_item_edges]
    held_out_items = draw_items(1_000_000)
    return [float(np.isin(held_out_items, item_numbers[neighbors]).mean()) for neighbors in (sampled, exact)]


def measure_user_edge_weight(histories, graph, users):
    """Return the mean exact weight of the U-U edges of `users`, relative to that of their exact top 32."""
    matrix = scipy.sparse.csr_array((np.ones(len(histories.items)), histories.items, histories.offsets))
    weights = (matrix[users] * matrix.sum(axis=0) ** -0.5).tocsr() @ matrix.T
    user_factors, shares = matrix.sum(axis=1) ** -0.5, []
    for row, edges in enumerate(convert_to_rows(graph.select_nodes(NodeType.USER, users).edges[NodeType.USER])):
        exact = weights[[row]].toarray()[0] * user_factors
        exact[users[row]] = 0
        if exact.any():
            shares.append(exact[[user for user, _ in edges]].sum() / np.sort(exact)[-32:].sum())
    return float(np.mean(shares))


def measure_list_changes(events, query_count, **ranking):
    """Return the shares of the top 20 similar users and items that 100 unrelated events replace."""
    new_ids, time = [f"new-{number}" for number in range(100)], int(events["timestamp"].to_numpy().max())
    new_events = create_events(new_ids, new_ids, timestamps=[time and time + 60_000] * len(new_ids))
    before, after = (fit_with_large_budgets(log, **ranking) for log in (events, pa.concat_tables([events, new_events])))
    queries = events.take(np.random.default_rng(0).integers(len(events), size=query_count))

    def measure_change(column, get_list):
        pairs = [(set(get_list(before, node)), get_list(after, node)) for node in queries[column].to_pylist()]
        return float(np.mean([len(old.difference(new)) / len(old) for old, new in pairs if old]))

    return (
        measure_change("user_id", lambda recommender, user: recommender.get_similar_users(user, 20).users),
        measure_change("item_id", lambda recommender, item: recommender.get_similar_items(item, 20).items),
    )


class PageRankReference:
    """Power iteration on the graph of the joins without sampling, whose edges have the same caps."""

    def __init__(self, histories):
        self.graph = build_typed_graph(histories, RANKING, LARGE_SAMPLING, LARGE_LISTS)
        self._one_hop_graph = TypedGraph(self.graph.nodes, RANKING, LARGE_LISTS._replace(item_beam=0, beam=0))
        self._transitions = create_transition_matrix(build_typed_graph(histories, RANKING, NO_SAMPLING, LARGE_LISTS))

    def measure_masses(self, node_type, indexes, target_type):
        """Return the share of the exact top 50's mass that the lists capture, and the share that one hop captures."""
        user_count = len(self.graph.nodes[NodeType.USER].indexes)
        scores = compute_exact_pagerank(
            self._transitions, indexes + node_type * user_count, RANKING.restart_probability
        )
        scores, masses = np.split(scores, [user_count], axis=1)[target_type], []
        for graph in self.graph, self._one_hop_graph:
            lists = graph.compute_neighbors(graph.select_nodes(node_type, indexes), target_type)
            masses.append(measure_captured_mass(scores, np.split(lists.indexes, lists.offsets[1:-1])))
        return masses
