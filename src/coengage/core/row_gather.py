"""Selects rows from many buffers.

One kernel call handles all buffers. A NumPy or Arrow call per buffer would release the GIL each time,
and those handoffs cost more than the work: see journal/decisions/build/build-row-reads.md.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from coengage.core.errors import InvalidInputError
from coengage.core.row_ranges import RowRanges, RowTables, describe_tables
from coengage.core.rows import Rows, compute_offsets
from coengage.jit.intrinsics import compile_entry, copy_bytes, load_i64, load_u32, prefetch

_PREFETCH_DISTANCE = 8  # In rows.


@compile_entry
def _copy_rows(addresses: NDArray[np.int64], lengths: NDArray[np.int64], target: int) -> None:
    for row in range(len(addresses)):
        next_address = addresses[min(row + _PREFETCH_DISTANCE, len(addresses) - 1)]
        for line in range(3):
            prefetch(next_address + 64 * line)
        copy_bytes(target, addresses[row], lengths[row])
        target += lengths[row]


def copy_rows(rows: RowRanges) -> Rows:
    offsets = compute_offsets(rows.lengths)
    data = np.empty(offsets[-1], np.uint8)
    _copy_rows(rows.addresses, rows.lengths, data.ctypes.data)
    return Rows(offsets, data)


@compile_entry
def _locate_rows(
    tables: NDArray[np.int64],
    row_counts: NDArray[np.int64],
    indexes: int,
    addresses: NDArray[np.int64],
    lengths: NDArray[np.int64],
) -> int:
    """Return the first row index that is out of bounds, or -1."""
    row = 0
    for table in range(len(tables)):
        offsets, row_count, data, size = tables[table]
        for _ in range(row_counts[table]):
            index = load_u32(indexes + 4 * row)
            if index >= row_count:
                return index
            start, end = load_i64(offsets + 8 * index), load_i64(offsets + 8 * index + 8)
            if not 0 <= start <= end <= size:
                return index
            addresses[row], lengths[row] = data + start, end - start
            row += 1
    return -1


def locate_rows(
    tables: Sequence[RowTables], row_counts: NDArray[np.integer[Any]], indexes: NDArray[np.integer[Any]]
) -> RowRanges:
    """Return the rows at `indexes`, of which the next `row_counts[i]` are in table `i`."""
    descriptors = np.frombuffer(bytearray().join(part.descriptors for part in tables), np.int64).reshape(-1, 4)
    row_counts, indexes = row_counts.astype(np.int64), np.ascontiguousarray(indexes, np.uint32)
    if (len(row_counts), row_counts.sum()) != (len(descriptors), len(indexes)):
        raise InvalidInputError(f"row_counts must have {len(descriptors)} elements whose sum is {len(indexes)}")
    addresses, lengths = np.empty((2, len(indexes)), np.int64)
    if (index := _locate_rows(descriptors, row_counts, indexes.ctypes.data, addresses, lengths)) >= 0:
        raise InvalidInputError(f"row index {index} is outside its table")
    return RowRanges(addresses, lengths, tables)


def select_rows(table: Rows, indexes: NDArray[np.integer[Any]]) -> RowRanges:
    return locate_rows([describe_tables([table])], np.array([len(indexes)]), indexes)
