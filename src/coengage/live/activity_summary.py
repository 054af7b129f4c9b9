"""What a shard's activities amount to, after its removals. See journal/decisions/live/user-removal.md."""

from coengage.index.formats import NO_INDEX
from coengage.jit.arrays import prefetch_element
from coengage.jit.intrinsics import compile_entry, compile_inline
from coengage.jit.types import Array, UInt32
from coengage.live.activities import (
    FIRST_OF_PAIR,
    IN_VERSION,
    INFERRED_CLUSTER,
    KEYS_PER_ACTIVITY,
    ONLY_OF_SHARD,
    REMOVAL,
    Activity,
)
from coengage.live.item_queues import get_queue_id
from coengage.live.items import LiveItems

_MULTIPLIER = 0x2545F4914F6CDD1D
_PREFETCH_DISTANCE = 16


@compile_inline
def _hash_effect(activity: Activity, flags: int, value: int) -> int:
    """Return a hash of the user, `flags` and the 40 bits of `value`, which is negated for a removal."""
    result = 0
    for word in (activity.owner << 8 | activity.stripe, value << 8 | flags, value):
        result = (result ^ word) * _MULTIPLIER
        result ^= (result >> 32) & 0xFFFFFFFF
    return -result if activity.flags & REMOVAL else result


@compile_entry
def summarize_activities(
    items: LiveItems, event_counts: Array[UInt32], activities: Array[Activity], keys: Array[UInt32], terms: Array[int]
) -> None:
    """Update `event_counts` by key, set ONLY_OF_SHARD, and add each activity's part of the checksum to `terms`.

    An engagement and its removal cancel out. Times and levels are left out, because they vary slightly by replica.
    """
    for row in range(len(activities)):
        if row + _PREFETCH_DISTANCE < len(activities):
            prefetch_element(event_counts, keys[KEYS_PER_ACTIVITY * (row + _PREFETCH_DISTANCE)])
        activity, key = activities[row], keys[KEYS_PER_ACTIVITY * row]
        if activity.flags & INFERRED_CLUSTER:
            terms[row] += _hash_effect(activity, INFERRED_CLUSTER, activity.cluster)
        if key == NO_INDEX or (activity.count_level == 0 and activity.flags & IN_VERSION == 0):
            continue
        terms[row] += _hash_effect(activity, activity.flags & (FIRST_OF_PAIR | IN_VERSION), get_queue_id(items, key))
        if activity.flags & IN_VERSION == 0:
            previous_count = event_counts[key]
            event_counts[key] += -1 if activity.flags & REMOVAL else 1
            if previous_count == 0 or event_counts[key] == 0:
                activity.flags |= ONLY_OF_SHARD
