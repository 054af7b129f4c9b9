"""The rows of user histories: a HistoryHeader, the uint32 items from the newest, a uint32 detail each, and an appendix.

From its low bit, a detail has the strength's level (8 bits), a bit per event type (8), TIE_FLAG, and the seconds before
`newest_time` as a float with 10 bits of mantissa and 5 of exponent.

No request reads the appendix. Its uint32 words are the number of items beyond HISTORY_LIMIT, the item and the detail of
each, and then the fingerprints of all the user's engagements. Rows from before format version 5 have none.

From format version 6, the first word also has _COUNTS_FLAG, and a list precedes the fingerprints: its length, then the
position and the CountLevels of each entry whose detail has another level, such as an item with several events.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from coengage.core.array_file import Arrays
from coengage.core.rows import compute_offsets
from coengage.graph.aggregation import EventFingerprints
from coengage.graph.influence import MIN_EARNED_FACTOR
from coengage.index.formats import ROW_PADDING
from coengage.index.strengths import quantize_strength, quantize_strengths
from coengage.jit.arrays import as_uint32, define_view
from coengage.jit.intrinsics import compile_entry, compile_inline
from coengage.jit.types import Array, Bytes, Float32, Struct, UInt8, UInt16, UInt32, get_field_offset, get_size
from coengage.jit.vectors import find_last_lane

HISTORY_LIMIT = 10_000
BOT_MARKER = 0xFFFF
MAX_TIME_MS = 1000 * 0xFFFFFFFF
LEVEL_MASK = 0xFF
TYPES_SHIFT = 8
TIE_FLAG = 1 << 16  # The previous, newer entry has the same time in milliseconds.
_AGE_SHIFT = 17
_MANTISSA_BITS = 10
_COUNTS_FLAG = 1 << 31
EQUAL_LEVELS = 0x01010101  # Times a level: the CountLevels value that has it for each half-life.


class CountLevels(NamedTuple):
    """What each history entry adds to its item's trending counts, at the entry's time."""

    offsets: NDArray[np.int64]
    values: NDArray[np.uint32]  # From the low byte, a level per half-life. 0 for a bot.


class HistoryHeader(Struct):
    newest_time: UInt32  # Unix seconds.
    length: UInt16
    max_level: UInt16
    bot_marker: UInt16  # BOT_MARKER if the item counts omit the user. Format version 4 has a smaller number here.
    total_length: UInt16  # In format version 4, it includes further entries, for types with a weight of 0 or less.


class HistoryEntries(Struct):
    """Entries in CSR form."""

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
def _get_age_shift(detail: int) -> int:
    return max((detail >> (_AGE_SHIFT + _MANTISSA_BITS)) - 1, 0)


@compile_inline
def get_entry_time(history: Bytes, detail: int) -> int:
    """Return Unix seconds that are late by at most a thousandth of the time before the newest entry."""
    code, shift = detail >> _AGE_SHIFT, _get_age_shift(detail)
    return view_history_header(history, 0).newest_time - ((code - (shift << _MANTISSA_BITS)) << shift)


@compile_inline
def has_entry_time(history: Bytes, detail: int, time: int) -> bool:
    """Return whether Unix second `time` is rounded to the time in `detail`."""
    return 0 <= get_entry_time(history, detail) - time < 1 << _get_age_shift(detail)


@compile_inline
def get_earned_factor(history: Bytes, established_degree: int) -> float:
    """Return the square root of the weight that the user has earned by this history."""
    return min(max(max(view_history_header(history, 0).length, 1) / established_degree, MIN_EARNED_FACTOR), 1.0)


@compile_inline
def get_appendix(history: Bytes, row_size: int) -> Array[UInt32]:
    start = HISTORY_HEADER_SIZE + HISTORY_ENTRY_SIZE * view_history_header(history, 0).total_length
    return as_uint32(history[start:row_size])


@compile_inline
def _get_older_end(appendix: Array[UInt32]) -> int:
    return 1 + 2 * (appendix[0] & (_COUNTS_FLAG - 1)) if len(appendix) else 0


@compile_inline
def has_count_levels(appendix: Array[UInt32]) -> bool:
    return len(appendix) != 0 and appendix[0] & _COUNTS_FLAG != 0


@compile_inline
def _get_fingerprint_start(appendix: Array[UInt32]) -> int:
    start = _get_older_end(appendix)
    return start + 1 + 2 * appendix[start] if has_count_levels(appendix) else start


@compile_inline
def has_valid_lengths(appendix: Array[UInt32]) -> bool:
    length = len(appendix)
    return (
        _get_older_end(appendix) + has_count_levels(appendix) <= length and _get_fingerprint_start(appendix) <= length
    )


@compile_inline
def get_older_entries(appendix: Array[UInt32]) -> Array[UInt32]:
    """Return the item and the detail of each entry beyond HISTORY_LIMIT."""
    return appendix[1 : _get_older_end(appendix)] if len(appendix) else appendix


@compile_inline
def get_count_entries(appendix: Array[UInt32]) -> Array[UInt32]:
    """Return the ascending position and the CountLevels value of each listed entry."""
    return appendix[_get_older_end(appendix) + has_count_levels(appendix) : _get_fingerprint_start(appendix)]


@compile_inline
def get_fingerprints(appendix: Array[UInt32]) -> Array[UInt32]:
    return appendix[_get_fingerprint_start(appendix) :]


@compile_inline
def _get_time(entries: HistoryEntries, entry: int) -> int:
    return min(max(entries.times_ms[entry], 0), MAX_TIME_MS) // 1000


@compile_inline
def _encode_detail(entries: HistoryEntries, entry: int, level: int, newest_time: int) -> int:
    age = newest_time - _get_time(entries, entry)
    shift = max(find_last_lane(age | 1) - _MANTISSA_BITS, 0)
    return level | entries.type_masks[entry] << TYPES_SHIFT | ((shift << _MANTISSA_BITS) + (age >> shift)) << _AGE_SHIFT


@compile_entry
def _pack_histories(
    data: Bytes, row_offsets: Array[int], entries: HistoryEntries, words: Array[UInt32], flag: int
) -> None:
    """`words` has what follows the older entries in each appendix."""
    for row in range(len(entries.offsets) - 1):
        history, start, end = data[row_offsets[row] :], entries.offsets[row], entries.offsets[row + 1]
        header, items = view_history_header(history, 0), get_history_items(history)
        header.length = header.total_length = length = min(end - start, HISTORY_LIMIT)
        header.newest_time = _get_time(entries, start) if length else 0
        appendix = get_appendix(history, row_offsets[row + 1] - row_offsets[row])
        if len(appendix):
            appendix[0] = (end - start - length) | flag
        older_entries, target = get_older_entries(appendix), appendix[_get_older_end(appendix) :]
        for position in range(length + len(older_entries) // 2):
            entry, level = start + position, quantize_strength(entries.strengths[start + position])
            is_tied = position > 0 and entries.times_ms[entry] == entries.times_ms[entry - 1]
            detail = _encode_detail(entries, entry, level, header.newest_time) | TIE_FLAG * is_tied
            if position < length:
                items[position], items[length + position] = entries.items[entry], detail
                header.max_level = max(header.max_level, level)
            else:
                older_entries[0], older_entries[1] = entries.items[entry], detail
                older_entries = older_entries[2:]
        for index in range(len(target)):
            target[index] = words[index]
        words = words[len(target) :]


def create_history_entries(*columns: ArrayLike) -> HistoryEntries:
    fields = zip(HistoryEntries.__annotations__.items(), columns, strict=True)
    return HistoryEntries(**{name: Array.convert(field.__args__[0], column) for (name, field), column in fields})


def _prepend_count_entries(
    entries: HistoryEntries, levels: CountLevels, fingerprints: EventFingerprints
) -> tuple[NDArray[np.int64], NDArray[np.uint32]]:
    """Return the offsets and the words of each row's list of `levels`, followed by its `fingerprints`."""
    detail_levels = quantize_strengths(entries.strengths.values) * np.uint32(EQUAL_LEVELS)
    listed = np.flatnonzero((levels.values != detail_levels) & (levels.values != 0))
    list_offsets = listed.searchsorted(levels.offsets)
    lengths = np.diff(list_offsets)
    positions = (listed - levels.offsets[:-1].repeat(lengths)).astype(np.uint32)
    lists = np.insert(np.stack([positions, levels.values[listed]], axis=1).ravel(), 2 * list_offsets[:-1], lengths)
    word_counts = np.stack([1 + 2 * lengths, np.diff(fingerprints.offsets)], axis=1)
    is_list = np.tile([True, False], len(lengths)).repeat(word_counts.ravel())
    words = np.empty(len(is_list), np.uint32)
    words[is_list], words[~is_list] = lists, fingerprints.values
    return compute_offsets(word_counts.sum(axis=1)), words


def encode_histories(
    entries: HistoryEntries, fingerprints: EventFingerprints | None = None, count_levels: CountLevels | None = None
) -> Arrays:
    """Without `fingerprints`, the rows have no appendix."""
    lengths, words = np.diff(entries.offsets.values), np.empty(0, np.uint32)
    if fingerprints:
        offsets, words = _prepend_count_entries(entries, count_levels, fingerprints) if count_levels else fingerprints
        sizes = HISTORY_ENTRY_SIZE * lengths + get_size(UInt32) * (1 + np.diff(offsets))
    else:
        sizes = HISTORY_ENTRY_SIZE * lengths.clip(max=HISTORY_LIMIT)
    row_offsets = compute_offsets(HISTORY_HEADER_SIZE + sizes)
    data = np.zeros(row_offsets[-1] + ROW_PADDING, np.uint8)
    flag = _COUNTS_FLAG if count_levels else 0
    _pack_histories(Array(UInt8, data), Array(int, row_offsets), entries, Array.convert(UInt32, words), flag)
    return {"offsets": row_offsets, "data": data}


def mark_bots(histories: Arrays, rows: NDArray[np.int64]) -> None:
    positions = histories["offsets"][rows] + get_field_offset(HistoryHeader, "bot_marker")
    histories["data"].view(np.uint16)[positions // get_size(UInt16)] = BOT_MARKER
