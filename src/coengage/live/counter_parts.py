"""Each shard's part of the counters. A server sums them, and the version's part, whenever one changes.

A shard counts its own events in doubles, so that a deletion subtracts exactly what was added. Items share its rows
if there are too many, and an item takes a row over with a probability that falls with that row's count.
"""

from typing import Any

import numpy as np

from coengage.index.formats import COUNT_HALF_LIVES, NO_INDEX
from coengage.index.strengths import LEVELS_PER_OCTAVE, UNIT_LEVEL
from coengage.jit.arrays import as_int32, define_cast, fill_array, prefetch_element
from coengage.jit.intrinsics import compile_entry, compile_helper, compile_inline
from coengage.jit.quarter_vectors import load_quarter
from coengage.jit.types import Array, Int32, Struct, UInt32, get_field_offset
from coengage.live.activities import FIRST_OF_PAIR, KEYS_PER_ACTIVITY, PREFETCH_DISTANCE, Activity
from coengage.live.changes import ROWS_PER_BLOCK, ChangeSet, mark_changed, take_changes
from coengage.live.counters import (
    CLAIM_SCALE,
    LOG_UNIT,
    SCALE_COUNT,
    Counters,
    claim_counter,
    encode_count,
    get_counter,
    prefetch_counter,
    refill_leaders,
    sum_counts,
)
from coengage.live.items import LiveItems
from coengage.live.table_layout import get_counter_count

MERGE_BUFFER_LENGTH = 2 * ROWS_PER_BLOCK
_OCTAVES_PER_SECOND = 1 / np.array(COUNT_HALF_LIVES)
_MAX_REFERENCE_AGE = 64 * min(COUNT_HALF_LIVES)  # A double has room for 1,023 octaves.
_MIN_ROW_COUNT = 1 << 19
_NUMBER_MASK = 0xFFFFFFFF
_NEAR_DISTANCE = PREFETCH_DISTANCE // 2


class OwnCounts(Struct):
    key: UInt32
    user_count: UInt32
    first_time: UInt32
    reference_time: UInt32  # The counts are those at this Unix time.
    event_count: int  # 0 in an unused row.
    first_number: int  # Of the activity that took the row. It lacks the item's earlier events.
    first_count: float
    second_count: float
    third_count: float
    fourth_count: float


class CounterPart(Struct):
    key: UInt32
    user_count: UInt32
    generation: UInt32  # The number of the subscription that delivered it, or 0 if the part is empty.
    first_time: UInt32
    first_log_count: Int32
    second_log_count: Int32
    third_log_count: Int32
    fourth_log_count: Int32


class CounterParts(Struct):
    counters: Counters
    items: LiveItems
    shard: int
    shard_count: int
    own_counts: Array[OwnCounts]  # An item's row is its key modulo their number.
    parts: Array[CounterPart]  # By row and shard.
    last_number: int  # Of the activities.
    unmerged_rows: ChangeSet
    unsent_rows: ChangeSet
    merge_buffer: Array[UInt32]
    merged_part: Array[CounterPart]


_FIRST_COUNT = get_field_offset(OwnCounts, "first_count") // 8
_FIRST_LOG_COUNT = get_field_offset(CounterPart, "first_log_count") // 4  # As in an ItemCounter.
_as_floats = define_cast(Array[float])


def get_part_row_count(item_count: int, shard_count: int) -> int:
    """With the OwnCounts, which have the size of two parts, the rows take as much memory as the items' counters."""
    counter_count = get_counter_count(item_count)
    return min(max(min(item_count, counter_count) // (shard_count + 2), _MIN_ROW_COUNT), counter_count)


@compile_inline
def get_item_parts(parts: CounterParts, key: int) -> Array[CounterPart]:
    """Return a part per shard. It is the item's only if `is_item_part`."""
    return parts.parts[parts.shard_count * (key % len(parts.own_counts)) :]


@compile_inline
def is_item_part(part: CounterPart, key: int) -> bool:
    return (part.key == key) & (part.generation != 0)


@compile_inline
def _get_log_counts(records: Any) -> Array[Int32]:
    return as_int32(records)[_FIRST_LOG_COUNT:]


@compile_inline
def _prefetch_items(parts: CounterParts, shard: int, key: int, earlier_key: int) -> None:
    """The parts of `earlier_key` are cached, and show which item it may replace."""
    prefetch_counter(parts.counters, get_item_parts(parts, earlier_key)[shard].key)
    prefetch_counter(parts.counters, key)
    item_parts = get_item_parts(parts, key)
    for index in range(0, parts.shard_count + 1, 2):
        prefetch_element(item_parts, min(index, parts.shard_count - 1))


@compile_helper
def _merge_parts(parts: CounterParts, key: int) -> None:
    """The order of the sum is the same on all servers, and so is its rounding."""
    counters, counter, item_parts = parts.counters, get_counter(parts.counters, key), get_item_parts(parts, key)
    version_parts = counters.version_parts[counter.version_row if counter.key == key else 0 :]
    sums, user_count = load_quarter(_get_log_counts(version_parts), 0), version_parts[0].user_count
    first_time, is_empty = version_parts[0].first_time, _get_log_counts(version_parts)[SCALE_COUNT - 1] == 0
    for shard in range(parts.shard_count):
        part = item_parts[shard]
        if is_item_part(part, key):
            log_counts = load_quarter(_get_log_counts(item_parts[shard:]), 0)
            sums = log_counts if is_empty else sum_counts(sums, log_counts)
            first_time = part.first_time if is_empty else min(first_time, part.first_time)
            user_count, is_empty = user_count + part.user_count, False
    if claim_counter(counters, key, sums):
        counter.user_count, counter.first_time = user_count, first_time


@compile_inline
def _replace_part(parts: CounterParts, shard: int, record: Array[CounterPart]) -> None:
    key, target = record[0].key, get_item_parts(parts, record[0].key)[shard:]
    previous_key, was_used = target[0].key, target[0].generation != 0
    target[0] = record[0]
    if was_used and previous_key != key:
        _merge_parts(parts, previous_key)
    _merge_parts(parts, key)


@compile_inline
def _finish_merges(parts: CounterParts, has_removals: bool) -> None:
    """A refill reads all counters of a bucket. A leader that has only lost a shared row is left to later events."""
    if has_removals:
        refill_leaders(parts.counters, parts.items)
    fill_array(parts.counters.needs_refill, 0)


@compile_entry
def merge_own_rows(parts: CounterParts, has_removals: bool) -> None:
    """Readers see the results of `add_counts` and `subtract_counts` only after this."""
    rows, record, count = parts.merge_buffer, parts.merged_part, 1
    while count != 0:
        count = take_changes(parts.unmerged_rows, rows, len(rows) - ROWS_PER_BLOCK)
        for number in range(count):
            prefetch_element(parts.own_counts, rows[min(number + 2 * PREFETCH_DISTANCE, count - 1)])
            far_row, near_row = (
                rows[min(number + PREFETCH_DISTANCE, count - 1)],
                rows[min(number + _NEAR_DISTANCE, count - 1)],
            )
            _prefetch_items(parts, parts.shard, parts.own_counts[far_row].key, near_row)
            own, part = parts.own_counts[rows[number]], record[0]
            part.key, part.user_count, part.first_time = own.key, own.user_count, own.first_time
            part.generation = own.event_count != 0
            for scale in range(SCALE_COUNT):
                octaves = np.log2(_get_counts(parts, rows[number])[scale])
                _get_log_counts(record)[scale] = encode_count(parts.counters, scale, own.reference_time, octaves)
            _replace_part(parts, parts.shard, record)
            mark_changed(parts.unsent_rows, rows[number])
    _finish_merges(parts, has_removals)


@compile_inline
def _get_counts(parts: CounterParts, row: int) -> Array[float]:
    return _as_floats(parts.own_counts[row:])[_FIRST_COUNT:]


@compile_inline
def _weigh_activity(activity: Activity, scale: int, time: int) -> float:
    """Return its count at Unix second `time`."""
    octaves = (activity.count_level - UNIT_LEVEL) * (1 / LEVELS_PER_OCTAVE)
    return float(np.exp2(octaves + (activity.event_time - time) * _OCTAVES_PER_SECOND[scale]))


@compile_inline
def _count_activity(parts: CounterParts, activity: Activity, key: int) -> None:
    row, time = key % len(parts.own_counts), activity.event_time
    own, counts = parts.own_counts[row], _get_counts(parts, row)
    if own.key != key or own.event_count == 0:
        # The key of a new item varies by replica, and they should draw the same number.
        draw = (((activity.user_hash >> 16) + min(key, parts.items.known_count)) & 0xFFFF) / 65536
        if own.event_count != 0 and draw * counts[CLAIM_SCALE] > _weigh_activity(
            activity, CLAIM_SCALE, own.reference_time
        ):
            return
        own.key, own.user_count, own.event_count, own.first_number = key, 0, 0, parts.last_number
        own.first_time = own.reference_time = time
        for scale in range(SCALE_COUNT):
            counts[scale] = 0
    elif time > own.reference_time + _MAX_REFERENCE_AGE:
        for scale in range(SCALE_COUNT):
            counts[scale] *= np.exp2((own.reference_time - time) * _OCTAVES_PER_SECOND[scale])
        own.reference_time = time
    for scale in range(SCALE_COUNT):
        counts[scale] += _weigh_activity(activity, scale, own.reference_time)
    own.event_count, own.first_time = own.event_count + 1, min(own.first_time, time)
    own.user_count += activity.flags & FIRST_OF_PAIR
    mark_changed(parts.unmerged_rows, row)


@compile_entry
def add_counts(parts: CounterParts, activities: Array[Activity], keys: Array[UInt32]) -> None:
    for number in range(len(activities)):
        later_key = keys[KEYS_PER_ACTIVITY * min(number + PREFETCH_DISTANCE, len(activities) - 1)]
        prefetch_element(parts.own_counts, later_key % len(parts.own_counts))
        if activities[number].count_level != 0 and keys[KEYS_PER_ACTIVITY * number] != NO_INDEX:
            parts.last_number += (activities[number].number - parts.last_number) & _NUMBER_MASK
            _count_activity(parts, activities[number], keys[KEYS_PER_ACTIVITY * number])


@compile_entry
def subtract_counts(parts: CounterParts, removals: Array[Activity], keys: Array[UInt32]) -> None:
    for number in range(len(removals)):
        removal, key = removals[number], keys[KEYS_PER_ACTIVITY * number]
        row = key % len(parts.own_counts)
        own, counts = parts.own_counts[row], _get_counts(parts, row)
        if removal.count_level == 0 or own.key != key or own.event_count == 0:
            continue
        if parts.last_number - ((parts.last_number - removal.number) & _NUMBER_MASK) >= own.first_number:
            own.event_count -= 1
            own.user_count = max(own.user_count - (removal.flags & FIRST_OF_PAIR), 1)
            for scale in range(SCALE_COUNT):
                counts[scale] = max(counts[scale] - _weigh_activity(removal, scale, own.reference_time), 0.0)
            mark_changed(parts.unmerged_rows, row)


@compile_entry
def store_parts(
    parts: CounterParts,
    shard: int,
    records: Array[CounterPart],
    generation: int,
    epoch_difference: int,
    has_removals: bool,
) -> None:
    """Store parts of another shard. `epoch_difference` is that of their counts minus this server's, in seconds."""
    for number in range(len(records)):
        far_key = records[min(number + PREFETCH_DISTANCE, len(records) - 1)].key
        _prefetch_items(parts, shard, far_key, records[min(number + _NEAR_DISTANCE, len(records) - 1)].key)
        record, log_counts = records[number], _get_log_counts(records[number:])
        stored = get_item_parts(parts, record.key)[shard:]
        for scale in range(SCALE_COUNT if epoch_difference != 0 else 0):
            shift = round(epoch_difference * LOG_UNIT * _OCTAVES_PER_SECOND[scale])
            log_counts[scale] = max(log_counts[scale] + shift, 1)
        if record.key == NO_INDEX or stored[0].generation > generation:
            continue
        if stored[0].generation != 0 and stored[0].key != record.key:
            # Rows correspond between servers only for the version's items. Otherwise, the higher count stays.
            is_same_row = max(stored[0].key, record.key) < parts.items.known_count or stored[0].generation < generation
            is_higher = log_counts[CLAIM_SCALE] > _get_log_counts(stored)[CLAIM_SCALE]
            if record.generation == 0 or not (is_same_row or is_higher):
                continue
        record.generation = generation if record.generation != 0 else 0
        _replace_part(parts, shard, records[number:])
    _finish_merges(parts, has_removals)
