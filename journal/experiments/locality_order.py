"""Counts the operand bytes that item tasks fetch under hash partitions and under two locality orders.

Run from the repository root: python -m journal.experiments.locality_order
"""

import numpy as np

from coengage.graph.lists import get_entry_rows, truncate_rows
from coengage.graph.pagerank import NodeType
from journal.experiments.build_pagerank import create_graph

graph = create_graph(1_000_000)
users, items = graph.nodes
edges = items.edges[NodeType.ITEM]
heaviest = truncate_rows(edges, 1)
parents = items.indexes.copy()
parents[get_entry_rows(heaviest.offsets)] = heaviest.indexes
roots = parents[parents[parents]]
orders = {"hash": items.indexes, "top neighbor": parents, "top neighbor, 4 steps": np.minimum(roots, parents[roots])}
# The I-I join is approximated by the capped I-U edges and by one segment per user.
joins = {
    "I-I": (items.edges[NodeType.USER], 5 * np.minimum(users.degrees, 64)),
    "PageRank": (truncate_rows(edges, graph.budget.item_beam), 4 * np.minimum(np.diff(edges.offsets), 24)),
}
for join_name, (references, row_bytes) in joins.items():
    for order_name, keys in orders.items():
        partitions = np.argsort(np.argsort(keys, kind="stable")) * 256 // len(keys)
        reference_partitions = partitions[get_entry_rows(references.offsets)]
        fetched_rows = np.unique(reference_partitions << 32 | references.indexes).astype(np.uint32)
        work = np.bincount(reference_partitions, row_bytes[references.indexes])
        size, skew = row_bytes[fetched_rows].sum() / len(keys), work.max() / np.median(work)
        print(f"{join_name}, {order_name}: {size:.0f} bytes per item, largest/median work {skew:.2f}")
