"""Selects rows from many buffers.

One kernel call handles all buffers. A NumPy or Arrow call per buffer would release the GIL each time,
and those handoffs cost more than the work: see journal/build-row-reads.md.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from coengage.core.errors import InvalidInputError
from coengage.core.row_ranges import RowRanges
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
def _locate_rows(tables: NDArray[np.int64], addresses: NDArray[np.int64], lengths: NDArray[np.int64]) -> int:
    """Return the first row index that is out of bounds, or -1."""
    row = 0
    for table in range(len(tables)):
        offsets, row_count, data, size, indexes, index_count = tables[table]
        for position in range(index_count):
            index = load_u32(indexes + 4 * position)
            if index >= row_count:
                return index
            start, end = load_i64(offsets + 8 * index), load_i64(offsets + 8 * index + 8)
            if not 0 <= start <= end <= size:
                return index
            addresses[row], lengths[row] = data + start, end - start
            row += 1
    return -1


def locate_rows(selections: Sequence[tuple[Rows, NDArray[np.integer[Any]]]]) -> RowRanges:
    """Return the given rows of each table, in order."""
    selections = [(rows, np.ascontiguousarray(indexes, np.uint32)) for rows, indexes in selections]
    tables = [
        (offsets.ctypes.data, offsets.nbytes // 8 - 1, data.ctypes.data, data.nbytes, indexes.ctypes.data, len(indexes))
        for (offsets, data), indexes in selections
    ]
    addresses, lengths = np.empty((2, sum(len(indexes) for _, indexes in selections)), np.int64)
    if (index := _locate_rows(np.array(tables, np.int64).reshape(-1, 6), addresses, lengths)) >= 0:
        raise InvalidInputError(f"row index {index} is outside its table")
    return RowRanges(addresses, lengths, [rows for rows, _ in selections])
