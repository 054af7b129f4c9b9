"""The encoder's neighbor aggregation layer: a sparse product with the embedding table, and its transpose."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from coengage.core.rows import NO_INDEX, NeighborLists
from coengage.graph.lists import slice_rows
from coengage.graph.selection import ListArrays
from coengage.jit.arrays import prefetch_element
from coengage.jit.casts import to_float32
from coengage.jit.columns import create_struct
from coengage.jit.float_lanes import multiply_add
from coengage.jit.intrinsics import compile_entry, compile_inline
from coengage.jit.types import Array, Float32, Struct, UInt32
from coengage.jit.vectors import LANE_COUNT, fill_lanes, find_first_lane, load_vector, store_vector

DIMENSION = 4 * LANE_COUNT  # An untrained row holds the bits of its anchor's key.
MAX_NEIGHBORS = 32
_SELF_WEIGHT = 0.5  # Of an item's own table row, beside neighbor weights of unit L2 norm.
_ANCHORS_PER_BUCKET = 4
_PREFETCH_DISTANCE = 8  # In table rows.


class AnchorIndex(Struct):
    """Item indexes are ranks of hashes, so ranges of equal width hold similar numbers of anchors."""

    anchors: Array[UInt32]  # Followed by a vector of NO_INDEX.
    bucket_starts: Array[UInt32]
    bucket_shift: int


def index_anchors(anchors: NDArray[np.uint32]) -> AnchorIndex:
    max_anchor = int(anchors.max(initial=0))
    shift = (_ANCHORS_PER_BUCKET * max_anchor // (2 * len(anchors) + 1)).bit_length()
    starts = np.searchsorted(anchors, np.arange((max_anchor >> shift) + 1, dtype=np.uint32) << shift)
    return create_struct(AnchorIndex, np.append(anchors, np.full(LANE_COUNT, NO_INDEX, np.uint32)), starts, shift)


@compile_inline
def _append_anchor(index: AnchorIndex, item: int, weight: float, output: ListArrays, count: int) -> int:
    """Append the table row of `item` if it has one, and return the new count."""
    anchors, start = index.anchors, index.bucket_starts[min(item >> index.bucket_shift, len(index.bucket_starts) - 1)]
    while anchors[start + LANE_COUNT - 1] < item:
        start += LANE_COUNT
    lanes = load_vector(anchors, start) == item
    output.indexes[count], output.weights[count] = start + find_first_lane(lanes | 1 << LANE_COUNT), weight
    return count + ((lanes != 0) & (weight > 0))


@compile_entry
def _select_anchors(
    index: AnchorIndex, is_item: Array[bool], indexes: Array[UInt32], neighbors: ListArrays, output: ListArrays
) -> None:
    items, weights, count = neighbors.indexes, neighbors.weights, output.offsets[0]
    for node in range(len(indexes)):
        start, total_weight = neighbors.offsets[node], to_float32(0)
        end = min(neighbors.offsets[node + 1], start + MAX_NEIGHBORS)
        for entry in range(start, end):
            total_weight += weights[entry]
        for entry in range(start, end):
            count = _append_anchor(index, items[entry], np.sqrt(weights[entry] / total_weight), output, count)
        if is_item[node]:
            count = _append_anchor(index, indexes[node], to_float32(_SELF_WEIGHT), output, count)
        output.offsets[node + 1] = count


def select_anchors(
    index: AnchorIndex, is_item: NDArray[np.bool_], indexes: NDArray[np.uint32], neighbors: NeighborLists
) -> NeighborLists:
    """Return each node's table rows. A neighbor's weight is the square root of its share of the PageRank mass."""
    size = len(indexes) * (MAX_NEIGHBORS + 1)
    output = NeighborLists(np.zeros(len(indexes) + 1, np.int64), np.empty(size, np.uint32), np.empty(size, np.float32))
    arrays = Array.convert(bool, is_item), Array.convert(UInt32, indexes), create_struct(ListArrays, *neighbors)
    _select_anchors(index, *arrays, create_struct(ListArrays, *output))
    return slice_rows(output, 0, len(indexes))


@compile_inline
def _get_row(lists: ListArrays, entry: int, table: Array[Float32]) -> Array[Float32]:
    """Also prefetch a later entry's row."""
    next_row = lists.indexes[min(entry + _PREFETCH_DISTANCE, len(lists.indexes) - 1)]
    for column in range(0, DIMENSION + 1, LANE_COUNT):  # A row may start within a cache line.
        prefetch_element(table, DIMENSION * next_row + min(column, DIMENSION - 1))
    return table[DIMENSION * lists.indexes[entry] :]


@compile_inline
def _add_part(row: Array[Float32], weight: float, sums: Any) -> Any:
    """The product is rounded before the sum, so that the order of two equally weighted rows has no effect."""
    return multiply_add(multiply_add(load_vector(row, 0), weight, fill_lanes(0)), 1.0, sums)


@compile_entry
def _gather_vectors(lists: ListArrays, nodes: Array[UInt32], table: Array[Float32], vectors: Array[Float32]) -> None:
    for position in range(len(nodes)):
        sums: tuple[Any, ...] = fill_lanes(0), fill_lanes(0), fill_lanes(0), fill_lanes(0)
        for entry in range(lists.offsets[nodes[position]], lists.offsets[nodes[position] + 1]):
            row, weight = _get_row(lists, entry, table), lists.weights[entry]
            sums = (
                _add_part(row, weight, sums[0]),
                _add_part(row[LANE_COUNT:], weight, sums[1]),
                _add_part(row[2 * LANE_COUNT :], weight, sums[2]),
                _add_part(row[3 * LANE_COUNT :], weight, sums[3]),
            )
        for part in range(len(sums)):
            store_vector(vectors, DIMENSION * position + LANE_COUNT * part, sums[part])


@compile_entry
def _scatter_vectors(
    lists: ListArrays, nodes: Array[UInt32], vectors: Array[Float32], row_scales: Array[Float32], table: Array[Float32]
) -> None:
    for position in range(len(nodes)):
        vector = vectors[DIMENSION * position :]
        for entry in range(lists.offsets[nodes[position]], lists.offsets[nodes[position] + 1]):
            row, weight = _get_row(lists, entry, table), lists.weights[entry] * row_scales[lists.indexes[entry]]
            for column in range(0, DIMENSION, LANE_COUNT):
                store_vector(row, column, multiply_add(load_vector(vector, column), weight, load_vector(row, column)))


def _convert_vectors(vectors: NDArray[np.float32]) -> Array[Float32]:
    if vectors.shape[1] != DIMENSION:
        raise ValueError(f"vectors must have {DIMENSION} columns, got shape {vectors.shape}")
    return Array.convert(Float32, vectors)


def gather_vectors(lists: NeighborLists, nodes: NDArray[np.uint32], table: NDArray[np.float32]) -> NDArray[np.float32]:
    """Return `lists[nodes] @ table`."""
    vectors, arrays = np.empty((len(nodes), DIMENSION), np.float32), create_struct(ListArrays, *lists)
    _gather_vectors(arrays, Array.convert(UInt32, nodes), _convert_vectors(table), Array(Float32, vectors))
    return vectors


def scatter_vectors(
    lists: NeighborLists,
    nodes: NDArray[np.uint32],
    vectors: NDArray[np.float32],
    row_scales: NDArray[np.float32],
    table: NDArray[np.float32],
) -> None:
    """Add `row_scales[:, None] * (lists[nodes].T @ vectors)` to `table`."""
    arrays = Array.convert(UInt32, nodes), _convert_vectors(vectors), Array.convert(Float32, row_scales)
    _scatter_vectors(
        create_struct(ListArrays, *lists), *arrays, Array(Float32, table.reshape(-1, DIMENSION, copy=False))
    )
