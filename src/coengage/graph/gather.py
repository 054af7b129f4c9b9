"""Reads and sums at random indexes. Unlike NumPy's, these loops prefetch, and don't convert 32-bit indexes first."""

from collections.abc import Sequence
from typing import Any, NamedTuple, TypeVar

import numpy as np
from numpy.typing import DTypeLike, NDArray

from coengage.core.row_gather import copy_rows
from coengage.core.row_ranges import RowRanges
from coengage.graph.sorting import PREFETCH_DISTANCE, Integers
from coengage.jit.intrinsics import compile_entry, prefetch

Columns = TypeVar("Columns", bound=NamedTuple)  # Its fields are arrays, or named tuples of the same kind.


@compile_entry
def _take_elements(values: Integers, indexes: Integers, output: Integers) -> bool:
    """Return whether all `indexes` are within `values`."""
    address, count = np.int64(values.ctypes.data), len(indexes)
    for position in range(count):
        prefetch(address + values.itemsize * np.int64(indexes[np.uint64(min(position + PREFETCH_DISTANCE, count - 1))]))
        index = np.uint64(indexes[position])
        if index >= np.uint64(len(values)):
            return False
        output[position] = values[index]
    return True


def _view_as_unsigned(array: NDArray[Any]) -> Integers:
    """All element types of one size then share a compiled kernel."""
    return np.require(array, requirements=("C", "W")).view(f"u{array.itemsize}")


def create_zero_column(length: int, dtype: DTypeLike) -> NDArray[Any]:
    """Return read-only zeros that take no memory. Gathers, concatenations and bit packing keep them so."""
    return np.broadcast_to(np.zeros((), dtype), length)


def is_zero_column(column: NDArray[Any]) -> bool:
    return column.strides == (0,) and not column[:1].any()


def omit_zeros(column: NDArray[Any]) -> NDArray[Any]:
    """Return `column`, or no elements if it is a zero column."""
    return column[:0] if is_zero_column(column) else column


def concatenate_elements(parts: Sequence[NDArray[Any]]) -> NDArray[Any]:
    if all(map(is_zero_column, parts)):
        return create_zero_column(sum(map(len, parts)), parts[0].dtype)
    return np.concatenate(parts)


def take_elements(values: NDArray[Any], indexes: Integers) -> NDArray[Any]:
    """Return `values[indexes]`, for one dimension and non-negative `indexes`."""
    if len(values) and is_zero_column(values):
        return create_zero_column(len(indexes), values.dtype)
    output = np.empty(len(indexes), values.dtype)
    if not _take_elements(_view_as_unsigned(values), _view_as_unsigned(indexes), _view_as_unsigned(output)):
        raise IndexError(f"indexes from {indexes.min()} to {indexes.max()} exceed values of length {len(values)}")
    return output


def take_ranges(values: NDArray[Any], starts: NDArray[np.int64], ends: NDArray[np.int64]) -> NDArray[Any]:
    """Concatenate `values[start:end]` for all ranges, which are not checked. Long ranges are faster than indexes."""
    if is_zero_column(values):
        return create_zero_column(int(ends.sum() - starts.sum()), values.dtype)
    values = np.ascontiguousarray(values)
    ranges = RowRanges(values.ctypes.data + values.itemsize * starts, values.itemsize * (ends - starts), values)
    return copy_rows(ranges).data.view(values.dtype)


def find_ranges(is_selected: NDArray[np.bool_]) -> NDArray[np.int64]:
    """Return the starts and the ends of the runs of selected elements."""
    return np.flatnonzero(np.diff(is_selected, prepend=False, append=False)).reshape(-1, 2).T


def take_columns(columns: Columns, indexes: Integers) -> Columns:
    return columns._make(take_elements(column, indexes) for column in columns)


@compile_entry
def _sum_by_index(indexes: NDArray[np.uint32], terms: NDArray[Any], sums: NDArray[np.float64]) -> None:
    address, count = np.int64(sums.ctypes.data), len(indexes)
    for position in range(count):
        next_address = address + sums.strides[0] * np.int64(indexes[min(position + PREFETCH_DISTANCE, count - 1)])
        prefetch(next_address)
        prefetch(next_address + sums.strides[0] - 1)
        for column in range(len(terms)):
            sums[indexes[position], column] += terms[column, position]


def sum_by_index(indexes: NDArray[np.uint32], terms: NDArray[Any], min_count: int = 0) -> NDArray[Any]:
    """Return `np.bincount(indexes, row, min_count)` for each row of `terms`, with their type."""
    sums = np.zeros((max(int(indexes.max(initial=0)) + bool(len(indexes)), min_count), len(terms)))
    _sum_by_index(indexes, np.ascontiguousarray(terms), sums)
    return sums.T.astype(terms.dtype, order="C")
