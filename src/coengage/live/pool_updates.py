"""Writes one shard's stripes of the active pool."""

from typing import Any

from coengage.index.encoded_ids import get_slot
from coengage.index.formats import NO_INDEX
from coengage.jit.arrays import prefetch_element
from coengage.jit.intrinsics import compile_entry, compile_inline
from coengage.jit.types import Array, Bytes, Struct, UInt32
from coengage.jit.vectors import (
    fill_lanes,
    find_first_lane,
    find_last_lane,
    find_maximum,
    load_vector,
    replace_lanes,
    store_vector,
)
from coengage.live.activities import KEYS_PER_ACTIVITY, PREFETCH_DISTANCE, Activity
from coengage.live.changes import mark_changed
from coengage.live.counters import LiveClock
from coengage.live.pool import (
    BLOCK_LENGTH,
    EVICTED_FLAG,
    MAX_WINDOW,
    OVERFLOW_MASK,
    PROTECTED_SECONDS,
    TIME_MASK,
    TIME_SHIFT,
    Pool,
    count_overflow_blocks,
    get_word_age,
    get_word_index,
    load_block,
    prefetch_block,
)
from coengage.live.word_tables import OwnWords, get_row

ENTRIES_PER_USER = 4
OWNER_MASK = 0x100000000 - ENTRIES_PER_USER  # The bits of a user's hash that identify the user in a queue.
# The entry with the highest sum of one of these and its age is overwritten. A protected entry has only its age.
_UNPROTECTED_OVERFLOW, _UNPROTECTED, _OWNERS_OLDEST, _OWNERS_SAME_ITEM = (rank << 24 for rank in range(1, 5))


class PoolWriter(Struct):
    pool: Pool
    clock: LiveClock
    stripes: Bytes  # By slot.
    words: OwnWords
    owners: Array[UInt32]  # By row: the owner, plus the number of that user's later entries.
    first_level_words: OwnWords
    first_level_owners: Array[UInt32]
    newest_evicted_time: int  # The Unix time of the newest protected entry that one of these queues has evicted.


@compile_inline
def _get_queue(writer: PoolWriter, activity: Activity) -> tuple[int, int, int]:
    """Return the cluster, the stripe and the owner."""
    return activity.cluster, writer.stripes[get_slot(activity.user_hash)], activity.user_hash & OWNER_MASK


@compile_inline
def _locate_word(writer: PoolWriter, cluster: int, stripe: int, position: int) -> tuple[int, int]:
    """Return its index in the pool, and its row."""
    column = BLOCK_LENGTH * stripe + position % BLOCK_LENGTH
    row = get_row(writer.words.table, position // BLOCK_LENGTH, cluster, column)
    return get_word_index(writer.pool, cluster, stripe, position), row


@compile_inline
def _locate_first_level_word(writer: PoolWriter, activity: Activity, choice: int) -> tuple[int, int]:
    cluster, stripe, owner = _get_queue(writer, activity)
    group, position = cluster // writer.pool.branch_count, 1 + (owner + choice % ENTRIES_PER_USER) % (BLOCK_LENGTH - 1)
    row = get_row(writer.first_level_words.table, 0, group, BLOCK_LENGTH * stripe + position)
    return get_word_index(writer.pool, group, stripe, position), row


@compile_inline
def _prefetch_blocks(writer: PoolWriter, activity: Activity, is_header_cached: bool) -> None:
    """Prefetch a queue's first block, or else its overflow blocks."""
    if activity.pool_level != 0:
        words, (cluster, stripe, _) = writer.pool.words, _get_queue(writer, activity)
        header_index = get_word_index(writer.pool, cluster, stripe, 0)
        for block in range(is_header_cached, 1 + count_overflow_blocks(words[header_index]) if is_header_cached else 1):
            index, row = _locate_word(writer, cluster, stripe, BLOCK_LENGTH * block)
            prefetch_block(words[index:])
            prefetch_element(writer.owners, row)
            prefetch_element(writer.words.urgent_changes.bits, row >> 6)


@compile_inline
def _supersede_entries(
    block: Array[int], owners: Array[UInt32], is_overflow: bool, owner: int, key: int, now: int
) -> tuple[Any, int]:
    """Count a later entry in the owner's entries of a block. Return each lane's priority, and the young lanes."""
    (keys, levels, ages), tags = load_block(block, now), load_vector(owners, 0)
    ages = replace_lanes(replace_lanes(ages, ages >= MAX_WINDOW + 1, 0), levels == 0, TIME_MASK)
    own_lanes, later_counts = (tags & OWNER_MASK == owner) & (levels != 0), tags & (ENTRIES_PER_USER - 1)
    oldest_lanes, young_lanes = own_lanes & (later_counts == ENTRIES_PER_USER - 1), ages <= PROTECTED_SECONDS
    store_vector(owners, 0, tags + replace_lanes(fill_lanes(0), own_lanes & ~oldest_lanes, 1))
    unprotected_lanes = own_lanes | (later_counts != 0) | ~young_lanes
    if is_overflow:  # Overflow positions are reused from the front, so that the queue shrinks again.
        ages = replace_lanes(ages, unprotected_lanes & ~oldest_lanes, 0)
    ranks = replace_lanes(fill_lanes(0), unprotected_lanes, _UNPROTECTED_OVERFLOW if is_overflow else _UNPROTECTED)
    ranks = replace_lanes(ranks, oldest_lanes, _OWNERS_OLDEST)
    return replace_lanes(ranks, own_lanes & (keys == key), _OWNERS_SAME_ITEM) + ages, young_lanes


@compile_inline
def _add_to_queue(writer: PoolWriter, activity: Activity, word: int, now: int) -> None:
    pool, words, (cluster, stripe, owner) = writer.pool, writer.pool.words, _get_queue(writer, activity)
    header_index, header_row = _locate_word(writer, cluster, stripe, 0)
    header, end = words[header_index] & ~OVERFLOW_MASK, BLOCK_LENGTH + (words[header_index] & OVERFLOW_MASK)
    position, best_priority, length, key = end, -1, BLOCK_LENGTH, word & 0xFFFFFFFF
    for start in range(0, end, BLOCK_LENGTH):
        index, row = _locate_word(writer, cluster, stripe, start)
        priorities, young_lanes = _supersede_entries(words[index:], writer.owners[row:], start > 0, owner, key, now)
        used_lanes = (1 << min(BLOCK_LENGTH, end - start)) - 1 - (start == 0)
        priorities = replace_lanes(priorities, ~used_lanes, -1)
        priority = find_maximum(priorities)
        if priority > best_priority:
            position, best_priority = start + find_first_lane(priorities == priority), priority
        if young_lanes & used_lanes:
            length = max(length, start + find_last_lane(young_lanes & used_lanes) + 1)
    if best_priority < _UNPROTECTED_OVERFLOW:
        evicted_word = words[get_word_index(pool, cluster, stripe, position)]
        if end < BLOCK_LENGTH * pool.block_count:
            position = end
        elif header == 0 or get_word_age(evicted_word, now) < get_word_age(header, now):
            header = (evicted_word >> TIME_SHIFT << TIME_SHIFT) | EVICTED_FLAG
            writer.newest_evicted_time = max(writer.newest_evicted_time, now - get_word_age(evicted_word, now))
    header |= max(length, position + 1) - BLOCK_LENGTH
    if header != words[header_index]:
        words[header_index] = header
        mark_changed(writer.words.urgent_changes, header_row)
    index, row = _locate_word(writer, cluster, stripe, position)
    words[index], writer.owners[row] = word, owner
    mark_changed(writer.words.urgent_changes, row)


@compile_entry
def add_pool_entries(writer: PoolWriter, activities: Array[Activity], keys: Array[UInt32]) -> None:
    for number in range(-2 * PREFETCH_DISTANCE, len(activities)):
        if number + 2 * PREFETCH_DISTANCE < len(activities):
            _prefetch_blocks(writer, activities[number + 2 * PREFETCH_DISTANCE], False)
        if 0 <= number + PREFETCH_DISTANCE < len(activities):
            _prefetch_blocks(writer, activities[number + PREFETCH_DISTANCE], True)
        if number < 0 or activities[number].pool_level == 0 or keys[KEYS_PER_ACTIVITY * number] == NO_INDEX:
            continue
        activity, now = activities[number], activities[number].acknowledged_at
        if 1000 * now > writer.clock.now_ms:  # Readers skip an entry that is newer than the clock.
            writer.clock.now_ms = 1000 * now
        word = keys[KEYS_PER_ACTIVITY * number] | activity.pool_level << 32 | now << TIME_SHIFT
        _add_to_queue(writer, activity, word, now)
        index, row = _locate_first_level_word(writer, activity, now)
        writer.pool.first_level_words[index], writer.first_level_owners[row] = word, activity.user_hash & OWNER_MASK
        mark_changed(writer.first_level_words.other_changes, row)


@compile_entry
def remove_pool_entries(writer: PoolWriter, removals: Array[Activity]) -> None:
    pool = writer.pool
    for number in range(len(removals)):
        if removals[number].pool_level == 0:
            continue
        cluster, stripe, owner = _get_queue(writer, removals[number])
        for position in range(1, BLOCK_LENGTH + (pool.words[get_word_index(pool, cluster, stripe, 0)] & OVERFLOW_MASK)):
            index, row = _locate_word(writer, cluster, stripe, position)
            if writer.owners[row] & OWNER_MASK == owner:
                pool.words[index], writer.owners[row] = 0, 0
                mark_changed(writer.words.urgent_changes, row)
        for choice in range(ENTRIES_PER_USER):
            index, row = _locate_first_level_word(writer, removals[number], choice)
            if writer.first_level_owners[row] == owner:
                pool.first_level_words[index] = 0
            # Other servers may still have this user's word, although another user's has replaced it here.
            mark_changed(writer.first_level_words.urgent_changes, row)
