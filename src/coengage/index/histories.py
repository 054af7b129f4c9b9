"""The rows of user histories: a HistoryHeader, the uint32 items from newest to oldest, and a uint32 detail for each.

From its low bit, a detail has the strength's level (8 bits), a bit per event type (8), TIE_FLAG, and the seconds before
`newest_time` as a float with 10 bits of mantissa and 5 of exponent.
"""

import numpy as np
from numpy.typing import ArrayLike, NDArray

from coengage.core.array_file import Arrays
from coengage.core.rows import compute_offsets
from coengage.index.formats import ROW_PADDING
from coengage.index.strengths import quantize_strength
from coengage.jit.arrays import as_uint32, define_view
from coengage.jit.intrinsics import compile_entry, compile_inline
from coengage.jit.types import Array, Bytes, Float32, Struct, UInt8, UInt16, UInt32, get_size
from coengage.jit.vectors import find_last_lane

HISTORY_LIMIT = 10_000
MAX_TIME_MS = 1000 * 0xFFFFFFFF
LEVEL_MASK = 0xFF
TYPES_SHIFT = 8
TIE_FLAG = 1 << 16  # The previous, newer entry has the same time in milliseconds.
_AGE_SHIFT = 17
_MANTISSA_BITS = 10


class HistoryHeader(Struct):
    newest_time: UInt32  # Unix seconds.
    length: UInt16
    max_level: UInt16


HISTORY_HEADER_SIZE = get_size(HistoryHeader)
HISTORY_ENTRY_SIZE = 8
view_history_header = define_view(HistoryHeader)


@compile_inline
def get_history_items(history: Bytes) -> Array[UInt32]:
    """The array extends beyond the history's length, so that a vector can be loaded from any item."""
    return as_uint32(history[HISTORY_HEADER_SIZE:])


@compile_inline
def get_detail(history: Bytes, position: int) -> int:
    return get_history_items(history)[view_history_header(history, 0).length + position]


@compile_inline
def get_entry_time(history: Bytes, detail: int) -> int:
    """Return Unix seconds that are late by at most a thousandth of the time before the newest entry."""
    code = detail >> _AGE_SHIFT
    shift = max((code >> _MANTISSA_BITS) - 1, 0)
    return view_history_header(history, 0).newest_time - ((code - (shift << _MANTISSA_BITS)) << shift)


@compile_entry
def _pack_histories(
    data: Bytes,
    offsets: Array[int],
    items: Array[UInt32],
    strengths: Array[Float32],
    times_ms: Array[int],
    type_masks: Array[UInt8],
) -> None:
    for row in range(len(offsets) - 1):
        start, length = offsets[row], min(offsets[row + 1] - offsets[row], HISTORY_LIMIT)
        header, words = view_history_header(data, 0), get_history_items(data)
        header.length = length
        for position in range(length):
            entry = start + position
            time, level = min(max(times_ms[entry], 0), MAX_TIME_MS) // 1000, quantize_strength(strengths[entry])
            header.newest_time, header.max_level = max(header.newest_time, time), max(header.max_level, level)
            age = header.newest_time - time
            shift = max(find_last_lane(age | 1) - _MANTISSA_BITS, 0)
            detail = (
                level | type_masks[entry] << TYPES_SHIFT | ((shift << _MANTISSA_BITS) + (age >> shift)) << _AGE_SHIFT
            )
            is_tied = position > 0 and times_ms[entry] == times_ms[entry - 1]
            words[position], words[length + position] = items[entry], detail | TIE_FLAG if is_tied else detail
        data = data[HISTORY_HEADER_SIZE + HISTORY_ENTRY_SIZE * length :]


def encode_histories(
    offsets: NDArray[np.int64], items: ArrayLike, strengths: ArrayLike, times_ms: ArrayLike, type_masks: ArrayLike
) -> Arrays:
    """Return the row table of histories in CSR form, each of which starts with its newest entry."""
    row_offsets = compute_offsets(HISTORY_HEADER_SIZE + HISTORY_ENTRY_SIZE * np.diff(offsets).clip(max=HISTORY_LIMIT))
    data = np.zeros(row_offsets[-1] + ROW_PADDING, np.uint8)
    _pack_histories(
        Array(UInt8, data),
        Array.convert(int, offsets),
        Array.convert(UInt32, items),
        Array.convert(Float32, strengths),
        Array.convert(int, times_ms),
        Array.convert(UInt8, type_masks),
    )
    return {"offsets": row_offsets, "data": data}
