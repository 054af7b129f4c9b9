"""The active pool: each cluster's recent engagements. See journal/decisions/live/active-pool.md.

A cluster has one queue per stripe, a fixed sixteenth of the user hash space. An entry is one atomic word: an item key,
a level and a time. A queue is a block of a header and 15 entries. It extends into overflow blocks only to keep each
user's latest entry for PROTECTED_SECONDS. In the queues of first-level clusters, an entry overwrites the one at its
hash position.
"""

from typing import Any

from coengage.core.slots import SLOT_COUNT, SLOTS_PER_STRIPE
from coengage.jit.arrays import prefetch_element
from coengage.jit.intrinsics import compile_entry, compile_helper, compile_inline
from coengage.jit.types import Array, Struct, UInt32
from coengage.jit.vectors import (
    LANE_COUNT,
    fill_lanes,
    find_first_lane,
    find_last_lane,
    find_maximum,
    load_halves,
    load_vector,
    replace_lanes,
    store_vector,
)

STRIPE_COUNT = SLOT_COUNT // SLOTS_PER_STRIPE
BLOCK_LENGTH = LANE_COUNT
MAX_POOL_LEVEL = 255
ENTRIES_PER_USER = 4
OWNER_MASK = 0x100000000 - ENTRIES_PER_USER  # The bits of a user's hash that identify the user in a queue.
PROTECTED_SECONDS = 60
_TIME_SHIFT = 40
_TIME_MASK = (1 << 24) - 1
MAX_WINDOW = _TIME_MASK >> 1
# A header holds the overflow length, and the flag and time of the newest protected entry that was evicted.
_OVERFLOW_MASK = 0xFFFF
_EVICTED_FLAG = 1 << 16
# The entry with the highest sum of one of these and its age is overwritten. A protected entry has only its age.
_UNPROTECTED_OVERFLOW, _UNPROTECTED, _OWNERS_OLDEST, _OWNERS_SAME_ITEM = (rank << 24 for rank in range(1, 5))


class Pool(Struct):
    words: Array[int]
    owners: Array[UInt32]  # Per word, for the writer: the owner, plus the number of that user's later entries.
    first_level_words: Array[int]
    first_level_owners: Array[UInt32]
    queue_count: int
    block_count: int  # Per queue, at most.
    branch_count: int
    window: int
    # Users without a code share clusters of their own, so that they don't influence unrelated users.
    first_uncoded_cluster: int
    uncoded_cluster_count: int
    newest_evicted_time: int  # For the writer: the Unix time of the newest protected entry that any queue has evicted.


@compile_inline
def get_uncoded_cluster(pool: Pool, user_hash: int) -> int:
    return pool.first_uncoded_cluster + (user_hash & 0xFFFFFFFF) % pool.uncoded_cluster_count


@compile_inline
def get_word_index(pool: Pool, cluster: int, stripe: int, position: int) -> int:
    """All first blocks are adjacent, so the pages of unused overflow blocks are never touched."""
    return (
        (position & -BLOCK_LENGTH) * pool.queue_count
        + BLOCK_LENGTH * (STRIPE_COUNT * cluster + stripe)
        + position % BLOCK_LENGTH
    )


@compile_inline
def get_first_level_block(pool: Pool, cluster: int, stripe: int) -> Array[int]:
    return pool.first_level_words[get_word_index(pool, cluster // pool.branch_count, stripe, 0) :]


@compile_inline
def get_first_level_index(pool: Pool, cluster: int, stripe: int, owner: int, choice: int) -> int:
    position = 1 + (owner + choice % ENTRIES_PER_USER) % (BLOCK_LENGTH - 1)
    return get_word_index(pool, cluster // pool.branch_count, stripe, 0) + position


@compile_inline
def get_word_time(word: int) -> int:
    """Return the low 24 bits of the entry's Unix time."""
    return (word >> _TIME_SHIFT) & _TIME_MASK


@compile_inline
def _get_age(word: int, now: int) -> int:
    """Return the entry's age in seconds, which is negative if the entry is newer than `now`."""
    return ((now - (word >> _TIME_SHIFT)) << _TIME_SHIFT) >> _TIME_SHIFT


@compile_inline
def has_evicted_active_user(header: int, now: int) -> bool:
    return (header & _EVICTED_FLAG != 0) & (_get_age(header, now) <= PROTECTED_SECONDS)


@compile_inline
def count_overflow_blocks(header: int) -> int:
    return ((header & _OVERFLOW_MASK) + BLOCK_LENGTH - 1) // BLOCK_LENGTH


@compile_inline
def load_block(block: Array[int], now: int) -> tuple[Any, Any, Any]:
    """Return the keys, levels and ages. An empty entry has level 0. A vector load doesn't tear an aligned word."""
    keys, times_and_levels = load_halves(block, 0)
    return keys, times_and_levels & 0xFF, (now - (times_and_levels >> 8)) & _TIME_MASK


@compile_inline
def prefetch_block(block: Array[int]) -> None:
    prefetch_element(block, 0)
    prefetch_element(block, BLOCK_LENGTH // 2)


@compile_inline
def prefetch_queue(pool: Pool, cluster: int, stripe: int, owner: int, now: int) -> None:
    prefetch_block(pool.words[get_word_index(pool, cluster, stripe, 0) :])
    prefetch_element(pool.owners, get_word_index(pool, cluster, stripe, 0))
    index = get_first_level_index(pool, cluster, stripe, owner, now)
    prefetch_element(pool.first_level_words, index)
    prefetch_element(pool.first_level_owners, index)


@compile_inline
def prefetch_overflow(pool: Pool, cluster: int, stripe: int) -> None:
    """Prefetch the overflow blocks of a queue whose header is cached."""
    for block in range(count_overflow_blocks(pool.words[get_word_index(pool, cluster, stripe, 0)])):
        index = get_word_index(pool, cluster, stripe, BLOCK_LENGTH * (1 + block))
        prefetch_block(pool.words[index:])
        prefetch_element(pool.owners, index)


@compile_inline
def _supersede_entries(pool: Pool, index: int, is_overflow: bool, owner: int, key: int, now: int) -> tuple[Any, int]:
    """Count a later entry in the owner's entries of a block. Return each lane's priority, and the young lanes."""
    (keys, levels, ages), tags = load_block(pool.words[index:], now), load_vector(pool.owners, index)
    ages = replace_lanes(replace_lanes(ages, ages >= MAX_WINDOW + 1, 0), levels == 0, _TIME_MASK)
    own_lanes, later_counts = (tags & OWNER_MASK == owner) & (levels != 0), tags & (ENTRIES_PER_USER - 1)
    oldest_lanes, young_lanes = own_lanes & (later_counts == ENTRIES_PER_USER - 1), ages <= PROTECTED_SECONDS
    store_vector(pool.owners, index, tags + replace_lanes(fill_lanes(0), own_lanes & ~oldest_lanes, 1))
    unprotected_lanes = own_lanes | (later_counts != 0) | ~young_lanes
    if is_overflow:  # Overflow positions are reused from the front, so that the queue shrinks again.
        ages = replace_lanes(ages, unprotected_lanes & ~oldest_lanes, 0)
    ranks = replace_lanes(fill_lanes(0), unprotected_lanes, _UNPROTECTED_OVERFLOW if is_overflow else _UNPROTECTED)
    ranks = replace_lanes(ranks, oldest_lanes, _OWNERS_OLDEST)
    return replace_lanes(ranks, own_lanes & (keys == key), _OWNERS_SAME_ITEM) + ages, young_lanes


@compile_inline
def add_to_queue(pool: Pool, cluster: int, stripe: int, owner: int, word: int, now: int) -> None:
    words, header_index = pool.words, get_word_index(pool, cluster, stripe, 0)
    header, end = words[header_index] & ~_OVERFLOW_MASK, BLOCK_LENGTH + (words[header_index] & _OVERFLOW_MASK)
    position, best_priority, length, start = end, -1, BLOCK_LENGTH, 0
    while start < end:
        index = get_word_index(pool, cluster, stripe, start)
        priorities, young_lanes = _supersede_entries(pool, index, start > 0, owner, word & 0xFFFFFFFF, now)
        used_lanes = (1 << min(BLOCK_LENGTH, end - start)) - 1 - (start == 0)
        priorities = replace_lanes(priorities, ~used_lanes, -1)
        priority = find_maximum(priorities)
        if priority > best_priority:
            position, best_priority = start + find_first_lane(priorities == priority), priority
        if young_lanes & used_lanes:
            length = max(length, start + find_last_lane(young_lanes & used_lanes) + 1)
        start += BLOCK_LENGTH
    if best_priority < _UNPROTECTED_OVERFLOW:
        evicted_word = words[get_word_index(pool, cluster, stripe, position)]
        if end < BLOCK_LENGTH * pool.block_count:
            position = end
        elif header == 0 or _get_age(evicted_word, now) < _get_age(header, now):
            header = (evicted_word >> _TIME_SHIFT << _TIME_SHIFT) | _EVICTED_FLAG
            pool.newest_evicted_time = max(pool.newest_evicted_time, now - _get_age(evicted_word, now))
    index = get_word_index(pool, cluster, stripe, position)
    words[header_index] = header | (max(length, position + 1) - BLOCK_LENGTH)
    words[index], pool.owners[index] = word, owner


@compile_inline
def add_to_pool(pool: Pool, cluster: int, stripe: int, owner: int, key: int, level: int, now: int) -> int:
    """Record an engagement at time `now`, and return its word."""
    index, word = get_first_level_index(pool, cluster, stripe, owner, now), key | level << 32 | now << _TIME_SHIFT
    add_to_queue(pool, cluster, stripe, owner, word, now)
    pool.first_level_words[index], pool.first_level_owners[index] = word, owner
    return word


@compile_inline
def get_end_position(pool: Pool, cluster: int, stripe: int) -> int:
    return BLOCK_LENGTH + (pool.words[get_word_index(pool, cluster, stripe, 0)] & _OVERFLOW_MASK)


@compile_helper
def remove_from_pool(pool: Pool, cluster: int, stripe: int, owner: int) -> None:
    for position in range(1, get_end_position(pool, cluster, stripe)):
        index = get_word_index(pool, cluster, stripe, position)
        if pool.owners[index] & OWNER_MASK == owner:
            pool.words[index], pool.owners[index] = 0, 0
    for choice in range(ENTRIES_PER_USER):
        index = get_first_level_index(pool, cluster, stripe, owner, choice)
        if pool.first_level_owners[index] == owner:
            pool.first_level_words[index] = 0


@compile_helper
def has_all_entries(other: Pool, pool: Pool, cluster: int, stripe: int, now: int) -> bool:
    """Return whether a queue of `other` has each entry that requests read from that queue of `pool`."""
    for position in range(1, get_end_position(pool, cluster, stripe)):
        word = pool.words[get_word_index(pool, cluster, stripe, position)]
        is_young = _get_age(word, now) <= PROTECTED_SECONDS
        is_missing = word != 0 and _get_age(word, now) <= pool.window and (is_young or position < BLOCK_LENGTH)
        for other_position in range(1, get_end_position(other, cluster, stripe) if is_young else BLOCK_LENGTH):
            is_missing &= other.words[get_word_index(other, cluster, stripe, other_position)] != word
        if is_missing:
            return False
    return True


@compile_helper
def replace_queue(pool: Pool, source: Pool, cluster: int, stripe: int) -> None:
    """Copy a queue's entries from `source`. Its header keeps the record of an eviction."""
    end = max(get_end_position(pool, cluster, stripe), get_end_position(source, cluster, stripe))
    for position in range(1, end + -end % BLOCK_LENGTH):
        index = get_word_index(pool, cluster, stripe, position)
        pool.words[index], pool.owners[index] = source.words[index], source.owners[index]
    index = get_word_index(pool, cluster, stripe, 0)
    pool.words[index] = pool.words[index] & ~_OVERFLOW_MASK | source.words[index] & _OVERFLOW_MASK


@compile_entry
def clear_pool(pool: Pool) -> None:
    for queue in range(pool.queue_count):
        cluster, stripe = divmod(queue, STRIPE_COUNT)
        end = get_end_position(pool, cluster, stripe)
        for position in range(end + -end % BLOCK_LENGTH):
            index = get_word_index(pool, cluster, stripe, position)
            pool.words[index], pool.owners[index] = 0, 0
    for index in range(len(pool.first_level_words)):
        pool.first_level_words[index] = 0
