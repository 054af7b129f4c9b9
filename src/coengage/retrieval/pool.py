"""The active pool: each cluster's recent engagements, in shared memory (journal/active-pool.md).

A cluster has one queue per stripe, a fixed sixteenth of the user hash space, so what a request reads
does not depend on the shard count. An entry is one atomic word: an item key, a level and a time.
A queue is a block of a header and 15 entries. It extends into overflow blocks only to keep each user's
latest entry for PROTECTED_SECONDS. First-level clusters and the trending sample are lossy: an entry
overwrites the one at its hash position.
"""

from typing import Any

from coengage.core.slots import SLOTS_PER_STRIPE
from coengage.index.formats import CODE_COUNT, ENTRY_SIZE, FIRST_LIVE_KEY, LEVEL_OFFSET, NO_INDEX
from coengage.index.texts import get_slot
from coengage.jit.intrinsics import (
    compile_helper,
    compile_inline,
    load_acquire,
    load_u32,
    prefetch,
    store_release,
    store_u8,
    store_u32,
    to_int64,
    view_struct,
)
from coengage.jit.lane_compression import store_packed
from coengage.jit.memory import CACHE_LINE_SIZE, define_struct
from coengage.jit.vectors import count_lanes, find_first_lane, find_last_lane, load_halves, load_vector

# `clock` is the address of the writer's time in seconds. Only the writer reads `owners`, which has
# 30 bits of the user's hash and the number of that user's later entries for each word of `words`,
# and `trending_owners`, which has those bits for each of `trending_words`.
POOL = define_struct(
    *("clock", "window", "words", "owners", "first_level_words", "trending_words", "trending_owners"),
    *("cluster_count", "branch_count", "block_count", "first_stripe", "stripe_count", "first_slot", "slot_count"),
)
BLOCK_LENGTH = 16
BLOCK_SIZE = 8 * BLOCK_LENGTH
TRENDING_ENTRIES_PER_SLOT = 32
ENTRIES_PER_USER = 4
PROTECTED_SECONDS = 60

_TRENDING_HALF_LIFE = 2 * 86_400
_DECAY_RATE = (2**0.5 - 1) / _TRENDING_HALF_LIFE
_MIN_TRENDING_LEVEL = 64  # Drops old entries, and those of very busy users.
# In a queue, an item that the version knows weighs a sixteenth, because the other sources already cover it.
_KNOWN_LEVEL_FACTOR = 64
_TIME_SHIFT = 40
_TIME_MASK = (1 << 24) - 1
MAX_WINDOW = _TIME_MASK >> 1
# A header holds the overflow length, and the flag and time of the newest protected entry that was evicted.
_OVERFLOW_MASK = 0xFFFF
EVICTED_FLAG = 1 << 16


@compile_inline
def _get_age(word: int, now: int) -> int:
    """Return the entry's age in seconds, which is negative if the entry is newer than `now`."""
    return ((now - (word >> _TIME_SHIFT)) << _TIME_SHIFT) >> _TIME_SHIFT


@compile_inline
def is_local_user(pool_address: int, user_hash: int) -> bool:
    pool = view_struct(pool_address, POOL)
    return 0 <= get_slot(user_hash) - pool.first_slot < pool.slot_count


@compile_inline
def _get_queue(pool_address: int, cluster: int, user_hash: int) -> int:
    pool = view_struct(pool_address, POOL)
    return cluster * pool.stripe_count + get_slot(user_hash) // SLOTS_PER_STRIPE - pool.first_stripe


@compile_inline
def _get_word_index(pool_address: int, queue: int, position: int) -> int:
    """All first blocks are adjacent, so the pages of unused overflow blocks are never touched."""
    pool = view_struct(pool_address, POOL)
    block = position // BLOCK_LENGTH * pool.cluster_count * pool.stripe_count + queue
    return block * BLOCK_LENGTH + position % BLOCK_LENGTH


@compile_inline
def _get_owner(user_hash: int) -> int:
    return user_hash & (0x100000000 - ENTRIES_PER_USER)


@compile_inline
def _get_lossy_indexes(pool_address: int, cluster: int, user_hash: int, choice: int) -> tuple[int, int]:
    """Return the index of the user's `choice`-th word in `first_level_words` and in `trending_words`."""
    pool = view_struct(pool_address, POOL)
    position = user_hash & 0xFFFFFF
    queue = _get_queue(pool_address, cluster // pool.branch_count, user_hash)
    first_sample = (get_slot(user_hash) - pool.first_slot) * TRENDING_ENTRIES_PER_SLOT
    return (
        BLOCK_LENGTH * queue + 1 + (position + choice % ENTRIES_PER_USER) % (BLOCK_LENGTH - 1),
        first_sample + (position + choice) % TRENDING_ENTRIES_PER_SLOT,
    )


@compile_inline
def prefetch_queue(pool_address: int, cluster: int, user_hash: int) -> None:
    pool = view_struct(pool_address, POOL)
    index = BLOCK_LENGTH * _get_queue(pool_address, cluster, user_hash)
    prefetch(pool.words + 8 * index)
    prefetch(pool.words + 8 * index + CACHE_LINE_SIZE)
    prefetch(pool.owners + 4 * index)


@compile_inline
def _inspect_block(pool_address: int, index: int, owner: int, now: int) -> tuple[int, int, int]:
    """Return the lanes of the block at word `index` that are `owner`'s, that are superseded, and that are young."""
    pool = view_struct(pool_address, POOL)
    (keys, times_and_levels), tags = load_halves(pool.words + 8 * index), load_vector(pool.owners + 4 * index)
    ages = (now - (times_and_levels >> 8)) & _TIME_MASK
    young_lanes = ((ages <= PROTECTED_SECONDS) | (ages >= MAX_WINDOW + 1)) & ((keys != 0) | (times_and_levels != 0))
    return ~(tags & -ENTRIES_PER_USER != owner), tags & (ENTRIES_PER_USER - 1) != 0, young_lanes


@compile_inline
def _supersede_entry(pool_address: int, index: int, key: int, rank: int) -> int:
    """Count a later entry of the same user with `key`. Return this entry's `rank` for replacement, or a higher one."""
    pool = view_struct(pool_address, POOL)
    tag = load_u32(pool.owners + 4 * index)
    is_last = tag % ENTRIES_PER_USER == ENTRIES_PER_USER - 1
    store_u32(pool.owners + 4 * index, tag + (not is_last))
    return 4 if load_u32(pool.words + 8 * index) == key else 3 if is_last else rank


@compile_helper
def _choose_position(pool_address: int, queue: int, owner: int, key: int, now: int) -> tuple[int, int]:
    """Mark the owner's entries as superseded. Return the position to overwrite and the length in use.

    If every entry is protected and the queue can't grow, the position is that of the oldest, negated.
    """
    pool = view_struct(pool_address, POOL)
    end = BLOCK_LENGTH + (load_acquire(pool.words + BLOCK_SIZE * queue) & _OVERFLOW_MASK)
    is_full, length = end == BLOCK_LENGTH * pool.block_count, BLOCK_LENGTH
    best_position, best_priority = end, -1
    for start in range(0, end, BLOCK_LENGTH):
        index = _get_word_index(pool_address, queue, start)
        own_lanes, superseded_lanes, young_lanes = _inspect_block(pool_address, index, owner, now)
        used_lanes = (1 << min(BLOCK_LENGTH, end - start)) - 1 - (start == 0)
        free_lanes = own_lanes | superseded_lanes | ~young_lanes
        if young_lanes & used_lanes:
            length = max(length, start + find_last_lane(young_lanes & used_lanes) + 1)
        # After a block with a free entry, only the owner's entries can be better.
        lanes = used_lanes & (own_lanes if best_priority > _TIME_MASK else ~0 if is_full else free_lanes)
        while lanes != 0:
            lane, lanes = find_first_lane(lanes), lanes & (lanes - 1)
            word, rank = load_acquire(pool.words + 8 * (index + lane)), (free_lanes >> lane & 1) * (1 if start else 2)
            if own_lanes >> lane & 1:
                rank = _supersede_entry(pool_address, index + lane, key, rank)
            # Overflow positions are reused from the front, so that the queue shrinks again.
            age = 0 if rank == 1 else max(0, _get_age(word, now)) if word != 0 else _TIME_MASK
            priority = rank * (_TIME_MASK + 1) + age
            best_position = start + lane if priority > best_priority else best_position
            best_priority = max(best_priority, priority)
    return (-best_position if is_full and best_priority <= _TIME_MASK else best_position), length


@compile_helper
def add_to_pool(pool_address: int, cluster: int, user_hash: int, key: int, choice: int, level: int, now: int) -> None:
    """Record an engagement at time `now`. `choice` is any number that is constant for the item."""
    pool = view_struct(pool_address, POOL)
    queue_level = level if key >= FIRST_LIVE_KEY else (level * _KNOWN_LEVEL_FACTOR + 255) >> 8
    queue, word = _get_queue(pool_address, cluster, user_hash), key | (queue_level << 32) | (now << _TIME_SHIFT)
    position, length = _choose_position(pool_address, queue, _get_owner(user_hash), key, now)
    index = _get_word_index(pool_address, queue, abs(position))
    header_address = pool.words + BLOCK_SIZE * queue
    header = load_acquire(header_address) & ~_OVERFLOW_MASK
    evicted_word = load_acquire(pool.words + 8 * index)
    if position < 0 and (header == 0 or _get_age(evicted_word, now) < _get_age(header, now)):
        header = (evicted_word >> _TIME_SHIFT << _TIME_SHIFT) | EVICTED_FLAG
    store_release(header_address, header | (max(length, position + 1) - BLOCK_LENGTH))
    store_release(pool.words + 8 * index, word)
    store_u32(pool.owners + 4 * index, _get_owner(user_hash))
    first_level_index, trending_index = _get_lossy_indexes(pool_address, cluster, user_hash, choice & 0xFFFF)
    store_release(pool.first_level_words + 8 * first_level_index, word)
    store_release(pool.trending_words + 8 * trending_index, word + ((level - queue_level) << 32))
    store_u32(pool.trending_owners + 4 * trending_index, _get_owner(user_hash))


@compile_helper
def remove_from_pool(pool_address: int, cluster: int, user_hash: int) -> None:
    pool = view_struct(pool_address, POOL)
    queue = _get_queue(pool_address, cluster, user_hash)
    for position in range(1, BLOCK_LENGTH + (load_acquire(pool.words + BLOCK_SIZE * queue) & _OVERFLOW_MASK)):
        index = _get_word_index(pool_address, queue, position)
        if _get_owner(load_u32(pool.owners + 4 * index)) == _get_owner(user_hash):
            store_release(pool.words + 8 * index, 0)
            store_u32(pool.owners + 4 * index, 0)
    for choice in range(TRENDING_ENTRIES_PER_SLOT):
        first_level_index, trending_index = _get_lossy_indexes(pool_address, cluster, user_hash, choice)
        store_release(pool.first_level_words + 8 * first_level_index, 0)
        if load_u32(pool.trending_owners + 4 * trending_index) == _get_owner(user_hash):
            store_release(pool.trending_words + 8 * trending_index, 0)


@compile_inline
def _find_recent_lanes(times_and_levels: Any, now: int, max_age: int) -> int:
    return (times_and_levels & 0xFF != 0) & ((now - (times_and_levels >> 8)) & _TIME_MASK <= max_age)


@compile_inline
def _copy_block(target: int, block: int, mask: int, now: int, max_age: int, level_factor: int) -> int:
    """Copy the entries in `mask` that are at most `max_age` old. A vector load doesn't tear an aligned word."""
    keys, times_and_levels = load_halves(block)
    levels = times_and_levels & 0xFF
    mask &= _find_recent_lanes(times_and_levels, now, max_age)
    store_packed(target, keys, (levels * level_factor + 255) >> 8, mask)
    return target + ENTRY_SIZE * count_lanes(mask)


@compile_inline
def _locate_blocks(pool_address: int, codes: int, column: int) -> int:
    """Return the first blocks of a code, or of the first-level cluster after the last code, or 0."""
    pool = view_struct(pool_address, POOL)
    if column == CODE_COUNT:
        return pool.first_level_words + BLOCK_SIZE * pool.stripe_count * (load_u32(codes) // pool.branch_count)
    cluster = load_u32(codes + 4 * column)
    return pool.words + BLOCK_SIZE * pool.stripe_count * cluster if cluster != NO_INDEX else 0


@compile_inline
def _locate_overflow_block(pool_address: int, queue: int, header: int, choice: int) -> int:
    """Return the overflow block that `choice` selects, or 0 if the queue has none."""
    block_count = ((header & _OVERFLOW_MASK) + BLOCK_LENGTH - 1) // BLOCK_LENGTH
    if block_count == 0:
        return 0
    index = _get_word_index(pool_address, queue, BLOCK_LENGTH * (1 + choice % block_count))
    return view_struct(pool_address, POOL).words + 8 * index


@compile_inline
def _prefetch_blocks(blocks: int, stripe_mask: int) -> None:
    while stripe_mask != 0 and blocks != 0:
        prefetch(blocks + BLOCK_SIZE * find_first_lane(stripe_mask))
        prefetch(blocks + BLOCK_SIZE * find_first_lane(stripe_mask) + CACHE_LINE_SIZE)
        stripe_mask &= stripe_mask - 1


@compile_inline
def prefetch_home_blocks(pool: int, codes: int) -> None:
    _prefetch_blocks(_locate_blocks(pool, codes, to_int64(0)), (1 << view_struct(pool, POOL).stripe_count) - 1)


@compile_helper
def prefetch_other_blocks(pool_address: int, codes: int, salt: int) -> None:
    """Prefetch what `read_queues` reads after the home cluster's first blocks, which should already be cached."""
    pool, short_stripes = view_struct(pool_address, POOL), to_int64(0)
    now = load_acquire(pool.clock)
    for stripe in range(pool.stripe_count):
        queue = load_u32(codes) * pool.stripe_count + stripe
        block = pool.words + BLOCK_SIZE * queue
        _, times_and_levels = load_halves(block)
        short_stripes |= (
            count_lanes(_find_recent_lanes(times_and_levels, now, pool.window) | 1) < BLOCK_LENGTH
        ) << stripe
        _prefetch_blocks(_locate_overflow_block(pool_address, queue, load_acquire(block), salt + now), to_int64(1))
    for column in range(1, CODE_COUNT + 1):
        _prefetch_blocks(_locate_blocks(pool_address, codes, column), short_stripes)


@compile_helper
def read_queues(pool_address: int, codes: int, salt: int, probe_factor: int, target: int) -> tuple[int, bool]:
    """Copy the entries that a request of the CODE_COUNT `codes` draws. Return their end, and the degradation.

    One overflow block is drawn, by `salt` and the time.
    A short stripe is filled from the probe and first-level clusters, at `probe_factor / 256` of the level.
    """
    pool = view_struct(pool_address, POOL)
    now, window, is_degraded, unscaled = load_acquire(pool.clock), pool.window, False, to_int64(256)
    for stripe in range(pool.stripe_count):
        queue, full_target = load_u32(codes) * pool.stripe_count + stripe, target + ENTRY_SIZE * (BLOCK_LENGTH - 1)
        target = _copy_block(target, pool.words + BLOCK_SIZE * queue, to_int64(~1), now, window, unscaled)
        header = load_acquire(pool.words + BLOCK_SIZE * queue)
        is_degraded |= (header & EVICTED_FLAG != 0) & (_get_age(header, now) <= PROTECTED_SECONDS)
        block = _locate_overflow_block(pool_address, queue, header, salt + now)
        if block != 0:
            max_age = min(window, PROTECTED_SECONDS)
            target = _copy_block(target, block, to_int64(~0), now, max_age, unscaled)
        column = to_int64(1)
        while target < full_target and column <= CODE_COUNT and probe_factor != 0:
            blocks = _locate_blocks(pool_address, codes, column)
            if blocks != 0:
                end = _copy_block(target, blocks + BLOCK_SIZE * stripe, to_int64(~1), now, window, probe_factor)
                target = min(full_target, end)
            column += 1
    return target, is_degraded


@compile_helper
def read_trending_sample(pool_address: int, target: int) -> int:
    """Copy the sample with decayed levels. It outlasts the pool window, which holds too little at low traffic."""
    pool = view_struct(pool_address, POOL)
    now = load_acquire(pool.clock)
    for index in range(pool.slot_count * TRENDING_ENTRIES_PER_SLOT):
        word = load_acquire(pool.trending_words + 8 * index)
        # The weight, which is the squared level, halves at the half-life and then falls with the squared age.
        level = int(((word >> 32) & 0xFF) / (1 + _DECAY_RATE * (_get_age(word, now) & _TIME_MASK)) + 0.5)
        store_u32(target, word)
        store_u8(target + LEVEL_OFFSET, level)
        target += ENTRY_SIZE * (level >= _MIN_TRENDING_LEVEL)
    return target
