"""The graph memory that a version takes on a server: its files, and the live tables whose size follows from them."""

import math

from coengage.core.cluster_counts import get_level_sizes
from coengage.core.manifest import Manifest
from coengage.index.shard_files import compute_image_offsets
from coengage.jit.types import UInt32, get_size
from coengage.live.counter_parts import CounterPart, OwnCounts, get_part_row_count
from coengage.live.counters import ItemCounter
from coengage.live.feedback.state import estimate_feedback_bytes
from coengage.live.item_queue_updates import CellOwner
from coengage.live.item_queues import QUEUE_LENGTH
from coengage.live.pool import BLOCK_LENGTH, get_stripe_count
from coengage.live.removed_items import get_removed_word_count
from coengage.live.table_layout import (
    MAX_UNCODED_CLUSTER_COUNT,
    get_counter_count,
    get_item_queue_count,
)
from coengage.live.users import LiveUser

_WORD_BYTES, _OWNER_BYTES = get_size(int), get_size(UInt32)


def estimate_table_bytes(user_count: int, item_count: int, shard_count: int) -> int:
    """Return the size of the tables on one server. The pool's overflow blocks take live memory instead."""
    cluster_count = math.prod(get_level_sizes(user_count))
    cluster_count += min(cluster_count, MAX_UNCODED_CLUSTER_COUNT)
    stripe_count = get_stripe_count(shard_count)
    own_share = math.ceil(stripe_count / shard_count) / stripe_count
    part_row_bytes = get_size(OwnCounts) + shard_count * get_size(CounterPart)
    return (
        round((_WORD_BYTES + own_share * _OWNER_BYTES) * BLOCK_LENGTH * stripe_count * cluster_count)
        + round((_WORD_BYTES + own_share * get_size(CellOwner)) * QUEUE_LENGTH * get_item_queue_count(item_count))
        + get_size(ItemCounter) * min(item_count, get_counter_count(item_count))
        + part_row_bytes * min(item_count, get_part_row_count(item_count, shard_count))
        + (2 * _WORD_BYTES + _OWNER_BYTES) * get_removed_word_count(item_count, shard_count)
        + item_count  # The counts of live events.
        + 3 * item_count // 8  # The bitmaps of hidden, orphaned and blocked items.
        + get_size(LiveUser) * user_count // shard_count
    )


def compute_image_bytes(manifest: Manifest, shard: int) -> int:
    return compute_image_offsets(manifest.get_serving_files(shard))[-1]


def estimate_version_bytes(manifest: Manifest, shard: int) -> int:
    table_bytes = estimate_table_bytes(manifest.user_count, manifest.item_count, manifest.shard_count)
    return compute_image_bytes(manifest, shard) + table_bytes + estimate_feedback_bytes(manifest)
