"""Row operations on NeighborLists."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from coengage.core.rows import NeighborLists, compute_offsets
from coengage.graph.sorting import Integers
from coengage.jit.compile import compile_kernel


def create_empty_lists(row_count: int) -> NeighborLists:
    return NeighborLists(np.zeros(row_count + 1, np.int64), np.empty(0, np.uint32), np.empty(0, np.float32))


@compile_kernel()
def _fill_rows(values: NDArray[np.float32], offsets: NDArray[np.int64], output: NDArray[np.float32]) -> None:
    for row in range(len(values)):
        value = values[row]
        for entry in range(offsets[row], offsets[row + 1]):
            output[np.uint64(entry)] = value


def repeat_weights(values: NDArray[Any], offsets: NDArray[np.int64]) -> NDArray[np.float32]:
    """Like `repeat_rows`, but without holding the GIL. `offsets` must start at 0."""
    output = np.empty(offsets[-1], np.float32)
    _fill_rows(values.astype(np.float32), offsets.astype(np.int64), output)
    return output


def repeat_rows(values: NDArray[Any], offsets: NDArray[np.int64]) -> NDArray[Any]:
    """Return each entry's row value."""
    return np.repeat(values, np.diff(offsets))


def get_entry_rows(offsets: NDArray[np.int64]) -> NDArray[np.int64]:
    return repeat_rows(np.arange(len(offsets) - 1), offsets)


def get_entry_positions(offsets: NDArray[np.int64]) -> NDArray[np.int64]:
    """Return each entry's position within its row."""
    return np.arange(offsets[-1]) - repeat_rows(offsets[:-1], offsets)


def sum_rows(values: NDArray[Any], offsets: NDArray[np.int64]) -> NDArray[Any]:
    sums = np.zeros(len(offsets) - 1, values.dtype)
    nonempty_rows = np.flatnonzero(np.diff(offsets))
    sums[nonempty_rows] = np.add.reduceat(values, offsets[nonempty_rows])
    return sums


def scale_rows(lists: NeighborLists, factors: NDArray[Any]) -> NeighborLists:
    weights = repeat_weights(factors, lists.offsets)
    weights *= lists.weights
    return lists._replace(weights=weights)


def slice_rows(lists: NeighborLists, start: int, end: int) -> NeighborLists:
    offsets = lists.offsets[start : end + 1]
    entries = slice(offsets[0], offsets[-1])
    return NeighborLists(offsets - offsets[0], lists.indexes[entries], lists.weights[entries])


@compile_kernel()
def _copy_ranges(lists: NeighborLists, starts: NDArray[np.int64], output: NeighborLists) -> None:
    for row in range(len(starts)):
        shift = starts[row] - output.offsets[row]
        for entry in range(output.offsets[row], output.offsets[row + 1]):
            output.indexes[np.uint64(entry)] = lists.indexes[np.uint64(entry + shift)]
            output.weights[np.uint64(entry)] = lists.weights[np.uint64(entry + shift)]


def take_rows(lists: NeighborLists, rows: Integers | slice, max_lengths: Integers | int) -> NeighborLists:
    """Return the first `max_lengths` entries of `rows`."""
    starts = lists.offsets[:-1][rows]
    offsets = compute_offsets(np.minimum(lists.offsets[1:][rows] - starts, max_lengths))
    output = NeighborLists(offsets, np.empty(offsets[-1], np.uint32), np.empty(offsets[-1], np.float32))
    _copy_ranges(lists, starts, output)
    return output


def truncate_rows(lists: NeighborLists, max_lengths: Integers | int) -> NeighborLists:
    return take_rows(lists, slice(None), max_lengths)


def concatenate_lists(parts: Sequence[NeighborLists]) -> NeighborLists:
    if len(parts) == 1:
        return parts[0]
    return NeighborLists(
        compute_offsets(np.concatenate([np.diff(part.offsets) for part in parts])),
        np.concatenate([part.indexes for part in parts]),
        np.concatenate([part.weights for part in parts]),
    )
