"""The active pool: each cluster's recent engagements. See journal/decisions/live/active-pool.md.

A cluster has one queue per stripe, a range of the user hashes of one shard. An entry is one atomic word: an item key,
a level and a time. A queue is a block of a header and 15 entries. It extends into overflow blocks only to keep each
user's latest entry for PROTECTED_SECONDS. In the queues of first-level clusters, an entry overwrites the one at its
hash position.
"""

from typing import Any

from coengage.core.slots import SLOT_COUNT, SLOTS_PER_STRIPE
from coengage.jit.arrays import prefetch_element
from coengage.jit.intrinsics import compile_inline
from coengage.jit.types import Array, Struct
from coengage.jit.vectors import (
    LANE_COUNT,
    load_halves,
)

STRIPE_COUNT = SLOT_COUNT // SLOTS_PER_STRIPE  # A request draws from this many. Only more shards need more.
BLOCK_LENGTH = LANE_COUNT
MAX_POOL_LEVEL = 255
PROTECTED_SECONDS = 60
TIME_SHIFT = 40
TIME_MASK = (1 << 24) - 1
MAX_WINDOW = TIME_MASK >> 1
# A header holds the overflow length, and the flag and time of the newest protected entry that was evicted.
OVERFLOW_MASK = 0xFFFF
EVICTED_FLAG = 1 << 16


class Pool(Struct):
    words: Array[int]
    first_level_words: Array[int]
    stripe_count: int
    queue_count: int
    block_count: int  # Per queue, at most.
    branch_count: int
    window: int
    # Users without a code share clusters of their own, so that they don't influence unrelated users.
    first_uncoded_cluster: int
    uncoded_cluster_count: int


def get_stripe_count(shard_count: int) -> int:
    return max(shard_count, STRIPE_COUNT)


def get_shard_stripes(shard: int, shard_count: int) -> range:
    stripe_count = get_stripe_count(shard_count)
    return range(shard * stripe_count // shard_count, (shard + 1) * stripe_count // shard_count)


@compile_inline
def get_uncoded_cluster(pool: Pool, user_hash: int) -> int:
    return pool.first_uncoded_cluster + (user_hash & 0xFFFFFFFF) % pool.uncoded_cluster_count


@compile_inline
def get_word_index(pool: Pool, cluster: int, stripe: int, position: int) -> int:
    """All first blocks are adjacent, so the pages of unused overflow blocks are never touched."""
    return (
        (position & -BLOCK_LENGTH) * pool.queue_count
        + BLOCK_LENGTH * (pool.stripe_count * cluster + stripe)
        + position % BLOCK_LENGTH
    )


@compile_inline
def get_first_level_block(pool: Pool, cluster: int, stripe: int) -> Array[int]:
    return pool.first_level_words[get_word_index(pool, cluster // pool.branch_count, stripe, 0) :]


@compile_inline
def get_word_age(word: int, now: int) -> int:
    """Return the entry's age in seconds, which is negative if the entry is newer than `now`."""
    return ((now - (word >> TIME_SHIFT)) << TIME_SHIFT) >> TIME_SHIFT


@compile_inline
def has_evicted_active_user(header: int, now: int) -> bool:
    return (header & EVICTED_FLAG != 0) & (get_word_age(header, now) <= PROTECTED_SECONDS)


@compile_inline
def count_overflow_blocks(header: int) -> int:
    return ((header & OVERFLOW_MASK) + BLOCK_LENGTH - 1) // BLOCK_LENGTH


@compile_inline
def load_block(block: Array[int], now: int) -> tuple[Any, Any, Any]:
    """Return the keys, levels and ages. An empty entry has level 0. A vector load doesn't tear an aligned word."""
    keys, times_and_levels = load_halves(block, 0)
    return keys, times_and_levels & 0xFF, (now - (times_and_levels >> 8)) & TIME_MASK


@compile_inline
def prefetch_block(block: Array[int]) -> None:
    prefetch_element(block, 0)
    prefetch_element(block, BLOCK_LENGTH // 2)
