"""The rows of user histories. See journal/decisions/memory/short-history-rows.md.

A row is a HistoryHeader and three lists of uint32 words:

1. A detail for each of the newest items, up to the last one that can be a seed. From its low bit, a detail has the
   strength's level (8 bits), a bit per event type (8), TIE_FLAG, and the seconds before `newest_time` as a float with
   10 bits of mantissa and 5 of exponent.
2. All items of the user, from the newest.
3. Up to the row's end, the fingerprints of the events whose timestamp is later than their item's time.
"""

import math

import numpy as np
from numpy.typing import ArrayLike, NDArray

from coengage.core.array_file import Arrays
from coengage.core.rows import Rows, compute_offsets
from coengage.graph.aggregation import EventFingerprints
from coengage.graph.influence import MIN_EARNED_FACTOR
from coengage.index.formats import ROW_PADDING
from coengage.index.strengths import LEVELS_PER_OCTAVE, STRENGTHS, UNIT_LEVEL, quantize_strength
from coengage.jit.arrays import as_uint32, copy_elements, define_view
from coengage.jit.intrinsics import compile_entry, compile_inline
from coengage.jit.types import Array, Bytes, Float32, Struct, UInt8, UInt16, UInt32, get_dtype, get_size
from coengage.jit.vectors import find_last_lane

HISTORY_LIMIT = 10_000  # Requests read this many of the newest items. Only deletions and retries need the others.
MAX_TIME_MS = 1000 * 0xFFFFFFFF
LEVEL_MASK = 0xFF
TYPES_SHIFT = 8
TIE_FLAG = 1 << 16  # The previous, newer entry has the same time in milliseconds.
RANK_ROUNDING = 0.4871  # Far from simple fractions, so that a rounding error never changes a rank.
MIN_DETAIL_COUNT = 3  # The newest items are seeds of the item queues, whatever their rank.
_AGE_SHIFT = 17
_MANTISSA_BITS = 10
_CLICK_LEVEL = round(UNIT_LEVEL + LEVELS_PER_OCTAVE * math.log2(math.log1p(1)))
_TYPES_MASK = 0xFF << TYPES_SHIFT


class HistoryHeader(Struct):
    newest_time: UInt32  # Unix seconds.
    item_count: UInt32
    detail_count: UInt16  # At least 1, unless `item_count` is 0.
    max_level: UInt8  # Of the details.
    is_truncated: bool  # An earlier release may have omitted older items.


class HistoryEntries(Struct):
    """Entries in CSR form."""

    offsets: Array[int]
    items: Array[UInt32]
    strengths: Array[Float32]
    times_ms: Array[int]
    type_masks: Array[UInt8]


HISTORY_HEADER_SIZE = get_size(HistoryHeader)
WORD_SIZE = get_size(UInt32)
view_history_header = define_view(HistoryHeader)


@compile_inline
def _get_words(history: Bytes) -> Array[UInt32]:
    return as_uint32(history[HISTORY_HEADER_SIZE:])


@compile_inline
def get_detail(history: Bytes, position: int) -> int:
    return _get_words(history)[position]


@compile_inline
def get_history_items(history: Bytes) -> Array[UInt32]:
    """The array extends beyond `item_count`, so that a vector can be loaded from any item."""
    return _get_words(history)[view_history_header(history, 0).detail_count :]


@compile_inline
def get_seen_items(history: Bytes) -> Array[UInt32]:
    return get_history_items(history)[: min(view_history_header(history, 0).item_count, HISTORY_LIMIT)]


@compile_inline
def get_fingerprints(history: Bytes) -> Array[UInt32]:
    """The array ends where `history` does."""
    return get_history_items(history)[view_history_header(history, 0).item_count :]


@compile_inline
def estimate_detail(history: Bytes, position: int) -> int:
    """Return an item's detail, or else one with the level of a click, all types, and the latest possible time."""
    last_position = view_history_header(history, 0).detail_count - 1
    if position <= last_position:
        return get_detail(history, position)
    return get_detail(history, last_position) & ~LEVEL_MASK | _TYPES_MASK | _CLICK_LEVEL


@compile_inline
def get_entry_time(history: Bytes, detail: int) -> int:
    """Return Unix seconds that are late by at most a thousandth of the time before the newest entry."""
    code = detail >> _AGE_SHIFT
    shift = max((code >> _MANTISSA_BITS) - 1, 0)
    return view_history_header(history, 0).newest_time - ((code - (shift << _MANTISSA_BITS)) << shift)


@compile_inline
def get_earned_factor(history: Bytes, established_degree: int) -> float:
    """Return the square root of the weight that the user has earned by this history."""
    return min(max(max(view_history_header(history, 0).item_count, 1) / established_degree, MIN_EARNED_FACTOR), 1.0)


@compile_inline
def compute_seed_rank(newer_strength: float, level: int) -> float:
    """An item is a seed if this is below `ranking.seed_rank_limit`."""
    return newer_strength / STRENGTHS[level] + RANK_ROUNDING


@compile_inline
def _get_time(entries: HistoryEntries, entry: int) -> int:
    return min(max(entries.times_ms[entry], 0), MAX_TIME_MS) // 1000


@compile_inline
def _is_tied(entries: HistoryEntries, start: int, entry: int) -> bool:
    return entry > start and entries.times_ms[entry] == entries.times_ms[entry - 1]


@compile_entry
def _count_details(entries: HistoryEntries, seed_rank_limit: int, counts: Array[int]) -> None:
    """Live events only raise an entry's rank, so an entry that is no seed without them never becomes one."""
    for row in range(len(counts)):
        start, newer_strength, total_strength = entries.offsets[row], 0.0, 0.0
        for position in range(min(entries.offsets[row + 1] - start, HISTORY_LIMIT)):
            level = quantize_strength(entries.strengths[start + position])
            newer_strength = newer_strength if _is_tied(entries, start, start + position) else total_strength
            total_strength += STRENGTHS[level]
            if position < MIN_DETAIL_COUNT or compute_seed_rank(newer_strength, level) < seed_rank_limit:
                counts[row] = position + 1


@compile_inline
def _encode_detail(entries: HistoryEntries, entry: int, level: int, newest_time: int) -> int:
    age = newest_time - _get_time(entries, entry)
    shift = max(find_last_lane(age | 1) - _MANTISSA_BITS, 0)
    return level | entries.type_masks[entry] << TYPES_SHIFT | ((shift << _MANTISSA_BITS) + (age >> shift)) << _AGE_SHIFT


@compile_entry
def _pack_histories(
    data: Bytes, offsets: Array[int], entries: HistoryEntries, detail_counts: Array[int], fingerprints: Array[UInt32]
) -> None:
    for row in range(len(detail_counts)):
        history, start = data[offsets[row] : offsets[row + 1]], entries.offsets[row]
        header = view_history_header(history, 0)
        header.item_count, header.detail_count = entries.offsets[row + 1] - start, detail_counts[row]
        header.newest_time = _get_time(entries, start) if header.item_count else 0
        for entry in range(start, start + header.detail_count):
            level = quantize_strength(entries.strengths[entry])
            detail = _encode_detail(entries, entry, level, header.newest_time)
            _get_words(history)[entry - start] = detail | TIE_FLAG * _is_tied(entries, start, entry)
            header.max_level = max(header.max_level, level)
        copy_elements(get_history_items(history), entries.items[start:], header.item_count)
        target = get_fingerprints(history)
        copy_elements(target, fingerprints, len(target))
        fingerprints = fingerprints[len(target) :]


def locate_item_words(rows: Rows, only_seeds: bool = False) -> NDArray[np.int64]:
    """Return the positions of the items, or of those with a detail, among the uint32 words of `rows.data`."""
    headers = rows.data[rows.offsets[:-1, None] + np.arange(HISTORY_HEADER_SIZE)].view(get_dtype(HistoryHeader))[:, 0]
    offsets = compute_offsets(headers["detail_count" if only_seeds else "item_count"])
    starts = (rows.offsets[:-1] + HISTORY_HEADER_SIZE) // WORD_SIZE + headers["detail_count"]
    return np.repeat(starts - offsets[:-1], np.diff(offsets)) + np.arange(offsets[-1])


def create_history_entries(*columns: ArrayLike) -> HistoryEntries:
    fields = zip(HistoryEntries.__annotations__.items(), columns, strict=True)
    return HistoryEntries(**{name: Array.convert(field.__args__[0], column) for (name, field), column in fields})


def encode_histories(
    entries: HistoryEntries, seed_rank_limit: int, fingerprints: EventFingerprints | None = None
) -> Arrays:
    item_counts = np.diff(entries.offsets.values)
    detail_counts = np.zeros_like(item_counts)
    _count_details(entries, seed_rank_limit, Array(int, detail_counts))
    fingerprint_offsets, values = fingerprints or (np.zeros_like(entries.offsets.values), ())
    word_counts = detail_counts + item_counts + np.diff(fingerprint_offsets)
    offsets = compute_offsets(HISTORY_HEADER_SIZE + WORD_SIZE * word_counts)
    data = np.zeros(offsets[-1] + ROW_PADDING, np.uint8)
    _pack_histories(
        Array(UInt8, data), Array(int, offsets), entries, Array(int, detail_counts), Array.convert(UInt32, values)
    )
    return {"offsets": offsets, "data": data}
