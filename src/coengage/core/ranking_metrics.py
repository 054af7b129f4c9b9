"""Ranking metrics over integer (query, item) pairs, for evaluation and for the build's tuning."""

from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

CUTOFFS = 20, 200
HEAD_SHARE = 0.01


class ItemLists(NamedTuple):
    """Each query's distinct items in CSR form."""

    offsets: NDArray[np.integer[Any]]
    items: NDArray[np.integer[Any]]

    def get_keys(self) -> NDArray[np.int64]:
        """Return `query << 32 | item` for each entry."""
        return np.repeat(np.arange(len(self.offsets) - 1) << 32, np.diff(self.offsets)) | self.items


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


def find_hits(candidates: ItemLists, relevant: ItemLists) -> Hits:
    keys = candidates.get_keys()
    positions = np.flatnonzero(pc.is_in(keys, pa.array(relevant.get_keys())))
    queries = keys[positions] >> 32
    return Hits(queries, positions - candidates.offsets[queries], np.diff(relevant.offsets))


def compute_head_share(items: NDArray[np.integer[Any]], degrees: NDArray[np.int64]) -> float:
    """Return the share of `items` that are among the HEAD_SHARE of all items with the highest `degrees`."""
    head_items = np.argsort(-degrees, kind="stable")[: max(round(len(degrees) * HEAD_SHARE), 1)]
    return float(np.bincount(items, minlength=len(degrees))[head_items].sum() / max(len(items), 1))
