"""What sampling loses with the budgets of the largest graphs, and how easily new accounts change a list.

A LOG is a file of events, or the node count of a generated log.
"""

import click
import numpy as np
import pyarrow as pa

from benchmarks.build_stages import END_TIME_MS
from coengage import Recommender
from coengage.config.ranking import RankingConfig
from coengage.evaluation.synthetic import Population
from coengage.events.tables import read_event_table
from coengage.graph.budgets import LARGE_LISTS, LARGE_SAMPLING
from coengage.graph.pagerank import NodeType
from coengage.graph.single_block import build_typed_graph
from tests.support import unsampled_graph
from tests.support.graph_reference import aggregate_table, create_events

QUERY_COUNT = 1000
PAGERANK_SOURCE_COUNT = 48
ACCOUNT_COUNT, ANCHOR_COUNT, ANCHOR_DEGREE = 10, 20, 300
logs_argument = click.argument("logs", nargs=-1, required=True)


def load_events(log):
    if not log.isdigit():
        return read_event_table(log)
    population = Population(int(log))
    chunks = [population.generate_chunk(chunk, END_TIME_MS) for chunk in range(population.chunk_count)]
    return read_event_table(pa.concat_tables(chunks))


@click.group(help=__doc__)
def main():
    pass


@main.command()
@click.argument("engager_counts", nargs=-1, type=int)
@click.option("--popularity-exponent", default=RankingConfig().popularity_exponent)
def viral_item(engager_counts, popularity_exponent):
    """Held-out recall of a popular item's I-I edges. 10M engagers need 12 GB of memory."""
    ranking = RankingConfig(popularity_exponent=popularity_exponent)
    for engager_count in engager_counts or (10**4, 10**5, 10**6, 10**7):
        sampled, exact = unsampled_graph.measure_viral_recall(engager_count, ranking)
        print(f"{engager_count} engagers: {sampled:.3f} of {exact:.3f} without sampling, {sampled / exact:.1%}")


@main.command()
@logs_argument
def user_edges(logs):
    """The U-U edges' share of the exact top 32's weight."""
    for log in logs:
        histories, generator = aggregate_table(load_events(log)).histories, np.random.default_rng(0)
        graph = build_typed_graph(histories, RankingConfig(), LARGE_SAMPLING, LARGE_LISTS)
        degrees = np.diff(histories.offsets)
        for name, probabilities in ("uniformly", None), ("by activity", degrees / degrees.sum()):
            users = generator.choice(len(degrees), QUERY_COUNT, p=probabilities)
            print(f"{log}, users drawn {name}: {unsampled_graph.measure_user_edge_weight(histories, graph, users):.3f}")


@main.command()
@logs_argument
def pagerank(logs):
    """The served lists' share of the exact top 50's PageRank mass, by the source's degree."""
    for log in logs:
        reference = unsampled_graph.PageRankReference(aggregate_table(load_events(log)).histories)
        for node_type in NodeType:
            nodes = reference.graph.nodes[node_type]
            decades = np.log10(nodes.degrees).astype(int)
            for decade in np.unique(decades[np.diff(nodes.edges[node_type].offsets) > 0]):
                indexes = np.flatnonzero(decades == decade)[:PAGERANK_SOURCE_COUNT]
                masses = reference.measure_masses(node_type, indexes, node_type)
                label = f"{log}, {len(indexes)} {node_type.name.lower()}s from degree {10**decade}"
                print("{}: {:.3f}, one hop {:.3f}".format(label, *masses), flush=True)


@main.command()
@logs_argument
@click.option("--half-life")
def stability(logs, half_life):
    """The share of the top 20 that 100 unrelated events replace, for nodes drawn by activity."""
    for log in logs:
        changes = unsampled_graph.measure_list_changes(load_events(log), QUERY_COUNT, half_life=half_life)
        print("{}: {:.2%} of similar users, {:.2%} of similar items".format(log, *changes), flush=True)


@main.command()
@logs_argument
def new_accounts(logs):
    """The rank at which 10 new accounts put a new item among the neighbors of items with about 300 engagers."""
    for log in logs:
        events = load_events(log)
        aggregate = aggregate_table(events)
        anchors = np.argsort(np.abs(np.bincount(aggregate.histories.items) - ANCHOR_DEGREE))[:ANCHOR_COUNT]
        anchors = aggregate.items.ids.take(anchors).to_arrow().cast(pa.string()).to_pylist()
        pairs = [
            (f"account-{anchor}-{account}", item)
            for anchor in anchors
            for account in range(ACCOUNT_COUNT)
            for item in (anchor, f"promoted-{anchor}")
        ]
        recommender = Recommender.fit(pa.concat_tables([events, create_events(*zip(*pairs, strict=True))]))
        lists = {f"promoted-{anchor}": recommender.get_similar_items(anchor, 200).items for anchor in anchors}
        ranks = sorted([*items, promoted].index(promoted) + 1 for promoted, items in lists.items())
        print(f"{log}: ranks {ranks} (201 is unlisted)", flush=True)


if __name__ == "__main__":
    main()
