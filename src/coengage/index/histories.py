"""The rows of user histories: a HistoryHeader, the uint32 items, and a uint32 detail for each.

The engaged items precede the disliked ones, and those with only impressions are last. Each part starts with its newest.
From its low bit, a detail has the strength's level (8 bits), a bit per event type (8), TIE_FLAG, and the seconds before
`newest_time` as a float with 10 bits of mantissa and 5 of exponent.
"""

import numpy as np
from numpy.typing import ArrayLike

from coengage.core.array_file import Arrays
from coengage.core.rows import compute_offsets
from coengage.index.formats import ROW_PADDING
from coengage.index.strengths import quantize_strength
from coengage.jit.arrays import as_uint32, define_view
from coengage.jit.intrinsics import compile_entry, compile_inline
from coengage.jit.types import Array, Bytes, Float32, Struct, UInt8, UInt16, UInt32, get_size
from coengage.jit.vectors import find_last_lane

HISTORY_LIMIT = 10_000  # Of the engaged items, and of the others.
MAX_TIME_MS = 1000 * 0xFFFFFFFF
LEVEL_MASK = 0xFF
TYPES_SHIFT = 8
TIE_FLAG = 1 << 16  # The previous, newer entry has the same time in milliseconds.
_AGE_SHIFT = 17
_MANTISSA_BITS = 10


class HistoryHeader(Struct):
    newest_time: UInt32  # Unix seconds.
    length: UInt16  # Of the engaged items.
    max_level: UInt16  # Of the engaged items.
    dislike_end: UInt16
    total_length: UInt16


class HistoryEntries(Struct):
    """Entries in CSR form. A dislike has the strength of its weight's magnitude, and an impression has 0."""

    offsets: Array[int]
    items: Array[UInt32]
    strengths: Array[Float32]
    times_ms: Array[int]
    type_masks: Array[UInt8]


HISTORY_HEADER_SIZE = get_size(HistoryHeader)
HISTORY_ENTRY_SIZE = 8
view_history_header = define_view(HistoryHeader)


@compile_inline
def get_history_items(history: Bytes) -> Array[UInt32]:
    """The array extends beyond the history's length, so that a vector can be loaded from any item."""
    return as_uint32(history[HISTORY_HEADER_SIZE:])


@compile_inline
def get_detail(history: Bytes, position: int) -> int:
    return get_history_items(history)[view_history_header(history, 0).total_length + position]


@compile_inline
def get_entry_time(history: Bytes, detail: int) -> int:
    """Return Unix seconds that are late by at most a thousandth of the time before the newest entry."""
    code = detail >> _AGE_SHIFT
    shift = max((code >> _MANTISSA_BITS) - 1, 0)
    return view_history_header(history, 0).newest_time - ((code - (shift << _MANTISSA_BITS)) << shift)


@compile_inline
def _get_length(entries: HistoryEntries, row: int) -> int:
    return min(entries.offsets[row + 1] - entries.offsets[row], HISTORY_LIMIT)


@compile_inline
def _get_time(entries: HistoryEntries, entry: int) -> int:
    return min(max(entries.times_ms[entry], 0), MAX_TIME_MS) // 1000


@compile_inline
def _encode_detail(entries: HistoryEntries, entry: int, level: int, newest_time: int) -> int:
    age = newest_time - _get_time(entries, entry)
    shift = max(find_last_lane(age | 1) - _MANTISSA_BITS, 0)
    return level | entries.type_masks[entry] << TYPES_SHIFT | ((shift << _MANTISSA_BITS) + (age >> shift)) << _AGE_SHIFT


@compile_entry
def _pack_histories(data: Bytes, engaged: HistoryEntries, unengaged: HistoryEntries) -> None:
    for row in range(len(engaged.offsets) - 1):
        header, items, length = view_history_header(data, 0), get_history_items(data), _get_length(engaged, row)
        header.length, header.dislike_end, header.total_length = length, length, length + _get_length(unengaged, row)
        details, start, unengaged_start = items[header.total_length :], engaged.offsets[row], unengaged.offsets[row]
        header.newest_time = _get_time(engaged, start) if length else 0
        for entry in range(unengaged_start, unengaged_start + header.total_length - length):
            header.newest_time = max(header.newest_time, _get_time(unengaged, entry))
        for position in range(length):
            entry, level = start + position, quantize_strength(engaged.strengths[start + position])
            is_tied = position > 0 and engaged.times_ms[entry] == engaged.times_ms[entry - 1]
            items[position], header.max_level = engaged.items[entry], max(header.max_level, level)
            details[position] = _encode_detail(engaged, entry, level, header.newest_time) | TIE_FLAG * is_tied
        for position in range(length, header.total_length):
            entry = unengaged_start + position - length
            level = quantize_strength(unengaged.strengths[entry]) if unengaged.strengths[entry] else 0
            items[position], header.dislike_end = unengaged.items[entry], position + 1 if level else header.dislike_end
            details[position] = _encode_detail(unengaged, entry, level, header.newest_time)
        data = data[HISTORY_HEADER_SIZE + HISTORY_ENTRY_SIZE * header.total_length :]


def create_history_entries(*columns: ArrayLike) -> HistoryEntries:
    fields = zip(HistoryEntries.__annotations__.items(), columns, strict=True)
    return HistoryEntries(**{name: Array.convert(field.__args__[0], column) for (name, field), column in fields})


def encode_histories(engaged: HistoryEntries, unengaged: HistoryEntries | None = None) -> Arrays:
    if unengaged is None:
        unengaged = create_history_entries(np.zeros(len(engaged.offsets)), [], [], [], [])
    lengths = sum(np.diff(entries.offsets.values).clip(max=HISTORY_LIMIT) for entries in (engaged, unengaged))
    row_offsets = compute_offsets(HISTORY_HEADER_SIZE + HISTORY_ENTRY_SIZE * lengths)
    data = np.zeros(row_offsets[-1] + ROW_PADDING, np.uint8)
    _pack_histories(Array(UInt8, data), engaged, unengaged)
    return {"offsets": row_offsets, "data": data}
