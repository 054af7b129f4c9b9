"""The graph memory that a version takes on a server: its files, and the live tables whose size follows from them."""

import math

from coengage.core.cluster_counts import get_level_sizes
from coengage.core.manifest import Manifest
from coengage.index.shard_files import compute_image_offsets
from coengage.jit.types import get_size
from coengage.live.counters import ItemCounter
from coengage.live.item_queues import QUEUE_LENGTH
from coengage.live.pool import BLOCK_LENGTH, STRIPE_COUNT
from coengage.live.table_layout import MAX_COUNTER_COUNT, MAX_UNCODED_CLUSTER_COUNT, get_item_queue_count
from coengage.live.users import LiveUser

PRIVATE_BYTES_PER_ITEM = 6  # In the writer's process: the counts of an item's live events and of their shards.
_FIXED_BYTES = 32 << 20  # The rings of evicted entries.
_POOL_ENTRY_BYTES, _QUEUE_ENTRY_BYTES = 12, 16


def estimate_table_bytes(user_count: int, item_count: int, shard_count: int) -> int:
    """Return the size of the tables on one server. The pool's overflow blocks take live memory instead."""
    cluster_count = math.prod(get_level_sizes(user_count))
    pool_entry_count = BLOCK_LENGTH * STRIPE_COUNT * (cluster_count + min(cluster_count, MAX_UNCODED_CLUSTER_COUNT))
    return (
        _FIXED_BYTES
        + _POOL_ENTRY_BYTES * pool_entry_count
        + _QUEUE_ENTRY_BYTES * QUEUE_LENGTH * get_item_queue_count(item_count)
        + get_size(ItemCounter) * min(item_count, MAX_COUNTER_COUNT)
        + PRIVATE_BYTES_PER_ITEM * item_count
        + 3 * item_count // 8  # The bitmaps of hidden, orphaned and blocked items.
        + get_size(LiveUser) * user_count // shard_count
    )


def compute_image_bytes(manifest: Manifest, shard: int) -> int:
    return compute_image_offsets(manifest.get_serving_files(shard))[-1]


def estimate_version_bytes(manifest: Manifest, shard: int) -> int:
    table_bytes = estimate_table_bytes(manifest.user_count, manifest.item_count, manifest.shard_count)
    return compute_image_bytes(manifest, shard) + table_bytes
