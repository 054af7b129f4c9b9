"""Ranking metrics over integer (query, item) pairs, for evaluation and for the build's tuning."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.jit.intrinsics import compile_entry

CUTOFFS = 20, 200
HEAD_SHARE = 0.01


class ItemLists(NamedTuple):
    """Each query's distinct items in CSR form."""

    offsets: NDArray[np.integer[Any]]
    items: NDArray[np.integer[Any]]


class Hits(NamedTuple):
    """The candidates that are relevant. Means are over the queries that have a relevant item."""

    queries: NDArray[np.int64]
    ranks: NDArray[np.int64]  # From 0.
    relevant_counts: NDArray[np.int64]  # By query.

    @property
    def query_count(self) -> int:
        return max(int(np.count_nonzero(self.relevant_counts)), 1)

    def compute_recall(self, cutoff: int) -> float:
        return float(np.sum((self.ranks < cutoff) / self.relevant_counts[self.queries]) / self.query_count)

    def compute_ndcg(self, cutoff: int) -> float:
        ideal_gains = np.cumsum(1 / np.log2(np.arange(cutoff) + 2))
        gains = (self.ranks < cutoff) / np.log2(self.ranks + 2)
        ideal_counts = np.minimum(self.relevant_counts[self.queries], cutoff)
        return float(np.sum(gains / ideal_gains[ideal_counts - 1]) / self.query_count)


@compile_entry
def _mark_hits(
    candidates: ItemLists, relevant: ItemLists, last_queries: NDArray[np.int32], is_hit: NDArray[np.bool_]
) -> None:
    for query in range(len(candidates.offsets) - 1):
        for entry in range(relevant.offsets[query], relevant.offsets[query + 1]):
            last_queries[relevant.items[entry]] = query
        for entry in range(candidates.offsets[query], candidates.offsets[query + 1]):
            is_hit[entry] = last_queries[candidates.items[entry]] == query


def find_hits(candidates: ItemLists, relevant: ItemLists) -> Hits:
    """Both arguments must have the same queries."""
    candidates, relevant = (
        ItemLists(np.require(offsets, np.int64, ["C", "W"]), np.require(items, np.uint32, ["C", "W"]))
        for offsets, items in (candidates, relevant)
    )
    item_count = int(max(candidates.items.max(initial=0), relevant.items.max(initial=0))) + 1
    is_hit = np.zeros(len(candidates.items), np.bool_)
    _mark_hits(candidates, relevant, np.full(item_count, -1, np.int32), is_hit)
    positions = np.flatnonzero(is_hit)
    queries = np.searchsorted(candidates.offsets, positions, "right") - 1
    return Hits(queries, positions - candidates.offsets[queries], np.diff(relevant.offsets))


def compute_head_share(items: NDArray[np.integer[Any]], degrees: NDArray[np.int64]) -> float:
    """Return the share of `items` that are among the HEAD_SHARE of all items with the highest `degrees`."""
    head_items = np.argsort(-degrees, kind="stable")[: max(round(len(degrees) * HEAD_SHARE), 1)]
    return float(np.bincount(items, minlength=len(degrees))[head_items].sum() / max(len(items), 1))
