"""The encoder's neighbor aggregation layer: a sparse product with the embedding table, and its transpose."""

import numpy as np
from numpy.typing import NDArray

from coengage.core.rows import NeighborLists
from coengage.jit.compile import compile_kernel
from coengage.jit.intrinsics import compile_inline

MAX_NEIGHBORS = 32
_SELF_WEIGHT = 0.5  # Of an item's own table row, beside neighbor weights of unit L2 norm.


@compile_kernel()
def _index_anchors(anchors: NDArray[np.uint32]) -> NDArray[np.int64]:
    """Return a hash table of `position << 32 | item` with linear probing. Item indexes are their own hash."""
    size = 1
    while size < 4 * len(anchors):
        size *= 2
    slots = np.full(size, -1, np.int64)
    for position in range(len(anchors)):
        slot = anchors[position] & (size - 1)
        while slots[slot] >= 0:
            slot = (slot + 1) & (size - 1)
        slots[slot] = position << 32 | anchors[position]
    return slots


@compile_inline
def _find_anchor(slots: NDArray[np.int64], item: np.uint32) -> int:
    """Return the position of `item` among the anchors, or -1."""
    slot = np.int64(item) & (len(slots) - 1)
    while min(np.uint32(slots[slot]) ^ item, np.uint32(~slots[slot])) != 0:
        slot = (slot + 1) & (len(slots) - 1)
    return slots[slot] >> 32


@compile_kernel()
def select_anchors(
    anchors: NDArray[np.uint32], is_item: NDArray[np.bool_], indexes: NDArray[np.uint32], neighbors: NeighborLists
) -> NeighborLists:
    """Return each node's table rows. A neighbor's weight is the square root of its share of the PageRank mass."""
    slots = _index_anchors(anchors)
    offsets = np.zeros(len(indexes) + 1, np.int64)
    rows = np.empty(len(indexes) * (MAX_NEIGHBORS + 1), np.uint32)
    weights = np.empty(len(rows), np.float32)
    count = 0
    for node in range(len(indexes)):
        start = neighbors.offsets[node]
        end = min(neighbors.offsets[node + 1], start + MAX_NEIGHBORS)
        total_weight = 0.0
        for entry in range(start, end):
            total_weight += neighbors.weights[entry]
        for entry in range(start, end):
            row = _find_anchor(slots, neighbors.indexes[entry])
            rows[count], weights[count] = row, np.sqrt(neighbors.weights[entry] / total_weight)
            count += (row >= 0) & (neighbors.weights[entry] > 0)
        row = _find_anchor(slots, indexes[node]) if is_item[node] else -1
        if row >= 0:
            rows[count], weights[count] = row, _SELF_WEIGHT
            count += 1
        offsets[node + 1] = count
    return NeighborLists(offsets, rows[:count], weights[:count])


@compile_kernel()
def gather_vectors(lists: NeighborLists, nodes: NDArray[np.uint32], table: NDArray[np.float32]) -> NDArray[np.float32]:
    """Return `lists[nodes] @ table`."""
    vectors = np.zeros((len(nodes), table.shape[1]), np.float32)
    for position in range(len(nodes)):
        for entry in range(lists.offsets[nodes[position]], lists.offsets[nodes[position] + 1]):
            row, weight = lists.indexes[entry], lists.weights[entry]
            for column in range(table.shape[1]):
                vectors[position, column] += weight * table[row, column]
    return vectors


@compile_kernel()
def scatter_vectors(
    lists: NeighborLists,
    nodes: NDArray[np.uint32],
    vectors: NDArray[np.float32],
    row_scales: NDArray[np.float32],
    table: NDArray[np.float32],
) -> None:
    """Add `row_scales[:, None] * (lists[nodes].T @ vectors)` to `table`."""
    for position in range(len(nodes)):
        for entry in range(lists.offsets[nodes[position]], lists.offsets[nodes[position] + 1]):
            row = lists.indexes[entry]
            weight = lists.weights[entry] * row_scales[row]
            for column in range(table.shape[1]):
                table[row, column] += weight * vectors[position, column]
