"""The layout of the shared tables: the pool, the item queues and the counters."""

import math
from typing import Any

from coengage.index.shard_files import ShardFiles
from coengage.jit.memory import (
    allocate_array,
)
from coengage.jit.types import Array, Int32, UInt8
from coengage.live.counters import (
    LEADER_BUCKET_COUNT,
    LEADER_COUNT,
    SCALE_COUNT,
    Counters,
    ItemCounter,
    LiveClock,
)
from coengage.live.item_queues import MAX_QUEUE_COUNT, QUEUE_LENGTH, ItemQueues
from coengage.live.pool import BLOCK_LENGTH, MAX_WINDOW, Pool, get_stripe_count

MAX_COUNTER_COUNT = 1 << 23
_EXPECTED_NEW_ITEM_COUNT = 1 << 20
_MIN_NEW_ITEM_QUEUE_COUNT = 2048
MAX_UNCODED_CLUSTER_COUNT = 4096


def round_up_to_power_of_two(count: int) -> int:
    return 1 << (count - 1).bit_length()


def get_item_queue_count(item_count: int) -> int:
    return min(round_up_to_power_of_two(item_count + _MIN_NEW_ITEM_QUEUE_COUNT), MAX_QUEUE_COUNT)


def get_counter_count(item_count: int) -> int:
    return min(round_up_to_power_of_two(item_count + _EXPECTED_NEW_ITEM_COUNT), MAX_COUNTER_COUNT)


def _create_pool(files: ShardFiles, pool_window: float) -> Pool:
    shard_count, block_count = (
        len(files.common["user_boundaries"]) - 1,
        min(max((1 << 18) // files.cluster_count, 8), 64),
    )
    stripes_per_shard = get_stripe_count(shard_count) / shard_count
    pool = Pool(
        stripe_count=get_stripe_count(shard_count),
        # A shard with fewer stripes than the mean needs longer queues.
        block_count=math.ceil(block_count * stripes_per_shard / math.floor(stripes_per_shard)),
        branch_count=files.branch_count,
        window=min(math.ceil(pool_window), MAX_WINDOW),
        first_uncoded_cluster=files.cluster_count + -files.cluster_count % files.branch_count,
        uncoded_cluster_count=min(files.cluster_count, MAX_UNCODED_CLUSTER_COUNT),
    )
    cluster_count = pool.first_uncoded_cluster + pool.uncoded_cluster_count
    pool.queue_count = pool.stripe_count * cluster_count
    return pool


def describe_tables(files: ShardFiles, pool_window: float) -> dict[str, tuple[Any, int, int]]:
    """Return each array's element type, length, and the length that is accessed densely."""
    pool, item_count = _create_pool(files, pool_window), files.item_count
    cluster_count = pool.queue_count // pool.stripe_count
    word_count = BLOCK_LENGTH * pool.queue_count
    first_level_word_count = BLOCK_LENGTH * pool.stripe_count * math.ceil(cluster_count / files.branch_count)
    counter_count, cell_count = get_counter_count(item_count), QUEUE_LENGTH * get_item_queue_count(item_count)
    return {
        "words": (int, word_count * pool.block_count, word_count),
        "first_level_words": (int, first_level_word_count, first_level_word_count),
        "queue_words": (int, cell_count, cell_count),
        "counters": (ItemCounter, counter_count, min(item_count, counter_count)),
        "version_parts": (ItemCounter, 1 + sum(len(counts.items) for counts in files.get_item_counts()), 0),
        "leaders": (int, SCALE_COUNT * LEADER_COUNT, 0),
        "floors": (Int32, SCALE_COUNT * LEADER_BUCKET_COUNT, 0),
    }


def create_tables(
    files: ShardFiles, pool_window: float, clock: LiveClock, arrays: dict[str, Array[Any]]
) -> dict[str, Any]:
    """Return the tables' fields of a LiveState."""
    pool = _create_pool(files, pool_window)
    pool.words, pool.first_level_words = arrays["words"], arrays["first_level_words"]
    return {
        "pool": pool,
        "counters": Counters(
            clock=clock,
            items=arrays["counters"],
            needs_refill=allocate_array(UInt8, LEADER_BUCKET_COUNT),
            **{name: arrays[name] for name in ("leaders", "floors", "blocked", "version_parts")},
        ),
        "item_queues": ItemQueues(queue_count=get_item_queue_count(files.item_count), words=arrays["queue_words"]),
    }
