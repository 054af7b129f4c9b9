"""Activities: what a user's shard derives from the log, and every server applies to its pool and counters."""

from coengage.index.encoded_ids import measure_ids
from coengage.index.formats import NO_INDEX
from coengage.index.strengths import LEVELS_PER_OCTAVE
from coengage.jit.intrinsics import compile_entry, compile_helper, compile_inline
from coengage.jit.types import Array, Bytes, Struct, UInt8, UInt32
from coengage.retrieval.live.counters import count_engagement, get_counter, prefetch_counter, remove_engagement
from coengage.retrieval.live.items import intern_new_item, is_bit_set, set_blocking_bit
from coengage.retrieval.live.pool import STRIPE_COUNT, add_to_pool, prefetch_queue, remove_from_pool
from coengage.retrieval.live.state import LiveState

# The flags of an activity.
FIRST_OF_PAIR = 1  # The user's first engagement with the item.
REMOVAL = 2  # Reverts an engagement of a deleted user.
IN_VERSION = 4  # The removed engagement precedes the log cut.
SAMPLED = 8  # Stands for SAMPLING_STEP engagements.
UNKNOWN_USER = 16  # The sender has applied no event of the deleted user, but another replica may have.
_SAMPLING_BITS = 4
SAMPLING_STEP = 1 << _SAMPLING_BITS
_PREFETCH_DISTANCE = 16
_ALL_USERS = 0xFFFFFFFF


class Activity(Struct):
    """Its item's key is in a parallel array."""

    owner: UInt32
    cluster: UInt32  # With IN_VERSION, the item's number of users in the version instead.
    acknowledged_at: UInt32  # Unix seconds.
    event_time: UInt32
    flags: UInt8
    stripe: UInt8
    pool_level: UInt8  # 0 if it doesn't affect the pool.
    count_level: UInt8  # 0 if it doesn't affect the counters.


@compile_helper
def _apply_removal(live: LiveState, activity: Activity, key: int, time: int, deleted_counts: Array[UInt32]) -> None:
    if activity.pool_level != 0:
        remove_from_pool(live.pool, activity.cluster, activity.stripe, activity.owner)
    if key == NO_INDEX:
        return
    is_live, counter = activity.flags & IN_VERSION == 0, get_counter(live.counters, key)
    remove_engagement(live.counters, key, time, activity.count_level, activity.flags & FIRST_OF_PAIR, is_live)
    if key < len(deleted_counts):
        if not is_live:
            deleted_counts[key] = _ALL_USERS if deleted_counts[key] + 1 >= activity.cluster else deleted_counts[key] + 1
        if deleted_counts[key] == _ALL_USERS and (counter.key != key or counter.live_user_count == 0):
            set_blocking_bit(live.items, live.items.orphaned, key, True)


@compile_inline
def _apply_engagement(live: LiveState, activity: Activity, key: int, time: int, acknowledged_at: int) -> None:
    if activity.pool_level != 0:
        add_to_pool(
            live.pool, activity.cluster, activity.stripe, activity.owner, key, activity.pool_level, acknowledged_at
        )
    if activity.count_level != 0:
        octaves = _SAMPLING_BITS if activity.flags & SAMPLED else 0
        level, user_count = (
            activity.count_level + LEVELS_PER_OCTAVE * octaves,
            (activity.flags & FIRST_OF_PAIR) << octaves,
        )
        count_engagement(live.counters, key, time, level, user_count, ((activity.owner >> 16) + key) & 0xFFFF)
        if live.status.has_deleted_users and is_bit_set(live.items.orphaned, key):
            set_blocking_bit(live.items, live.items.orphaned, key, False)


@compile_helper
def _translate_keys(live: LiveState, keys: Array[UInt32], new_ids: Bytes) -> None:
    """Replace the sender's keys of new items with this server's."""
    for row in range(len(keys)):
        if live.items.known_count <= keys[row] < NO_INDEX:
            size = measure_ids(new_ids, 1)
            keys[row], new_ids = intern_new_item(live.items, new_ids), new_ids[size:]
            if keys[row] == NO_INDEX:
                live.status.has_dropped_events = True


@compile_entry
def apply_activities(
    live: LiveState,
    activities: Array[Activity],
    keys: Array[UInt32],
    new_ids: Bytes,
    clock_difference: int,
    deleted_counts: Array[UInt32],
) -> None:
    """`clock_difference` is this server's time minus the sender's. `deleted_counts` has deleted users by item index."""
    _translate_keys(live, keys, new_ids)
    now, count = live.clock.now_ms // 1000, min(len(activities), len(keys))
    for row in range(-_PREFETCH_DISTANCE, count):
        if row + _PREFETCH_DISTANCE < count:
            activity = activities[row + _PREFETCH_DISTANCE]
            if activity.pool_level != 0:
                if STRIPE_COUNT * activity.cluster >= live.pool.queue_count or activity.stripe >= STRIPE_COUNT:
                    raise ValueError("an activity's cluster or stripe is out of range")
                prefetch_queue(live.pool, activity.cluster, activity.stripe)
            prefetch_counter(live.counters, keys[row + _PREFETCH_DISTANCE])
        if row >= 0:
            activity = activities[row]
            time = min(max(activity.event_time + clock_difference, 0), now)
            if activity.flags & REMOVAL:
                live.status.has_deleted_users = True
                _apply_removal(live, activity, keys[row], time, deleted_counts)
            elif keys[row] != NO_INDEX:
                _apply_engagement(
                    live, activity, keys[row], time, min(activity.acknowledged_at + clock_difference, now)
                )


@compile_entry
def remove_unknown_users(live: LiveState, activities: Array[Activity]) -> None:
    """Search all clusters for the deleted users whose cluster the sender does not know."""
    for row in range(len(activities)):
        if activities[row].flags & UNKNOWN_USER:
            for cluster in range(live.pool.queue_count // STRIPE_COUNT):
                remove_from_pool(live.pool, cluster, activities[row].stripe % STRIPE_COUNT, activities[row].owner)
