"""Activities: what a user's shard derives from the log, and every server applies to its pool, queues and counters."""

from coengage.index.encoded_ids import get_encoded_size, measure_ids
from coengage.index.formats import NO_INDEX
from coengage.index.strengths import LEVELS_PER_OCTAVE
from coengage.jit.intrinsics import compile_entry, compile_helper, compile_inline
from coengage.jit.types import Array, Bytes, Struct, UInt8, UInt16, UInt32
from coengage.live.count_errors import CountErrors, get_dither_offset, record_errors, update_inexact_key
from coengage.live.counters import (
    count_engagement,
    precedes_takeover,
    prefetch_counter,
    refill_leaders,
    remove_engagement,
    remove_live_part,
    update_leader,
)
from coengage.live.item_queues import (
    AFTER_NEXT,
    MAX_QUEUE_LEVEL,
    MAX_STAGED_COUNT,
    NEXT,
    PREVIOUS,
    ROLE_COUNT,
    get_queue_id,
    remove_from_queue,
    restore_evicted_entries,
    stage_queue_entry,
    write_staged_entries,
)
from coengage.live.items import (
    intern_new_item,
    is_bit_set,
    prefetch_new_items,
    set_blocking_bit,
)
from coengage.live.pool import (
    STRIPE_COUNT,
    add_to_pool,
    prefetch_overflow,
    prefetch_queue,
    remove_from_pool,
)
from coengage.live.pool_history import record_pool_entry, record_pool_removal, replay_pool_history
from coengage.live.state import LiveState

# The flags of an activity.
FIRST_OF_PAIR = 1  # The user's first engagement with the item.
REMOVAL = 2  # Reverts an engagement of a deleted user.
IN_VERSION = 4  # The removed engagement precedes the log cut. The version's counts keep it.
SAMPLED = 8  # Stands for SAMPLING_STEP engagements.
ONLY_OF_SHARD = 16  # The shard has no other counted live engagement with the item.
TRUNCATED = 32  # A removal from truncated histories: the user's own without a key, or else those behind the degree.
INFERRED_CLUSTER = 64  # The engagement has set the user's cluster, or the removal is from such a cluster.
KEYS_PER_ACTIVITY = 3  # The item's key, then those of the user's two previous items or NO_INDEX.
# In the pool, an item that the version knows weighs a sixteenth, because the other sources already cover it.
KNOWN_LEVEL_DIVISOR = 4
_SAMPLING_BITS = 4
SAMPLING_STEP = 1 << _SAMPLING_BITS
_GROUP_LENGTH = MAX_STAGED_COUNT // ROLE_COUNT  # Activities whose cache misses overlap.
_ALL_USERS = 0xFFFFFFFF


class Activity(Struct):
    """Its keys are in a parallel array."""

    owner: UInt32
    cluster: UInt32  # With IN_VERSION, the item's number of users in the version instead.
    acknowledged_at: UInt32  # Unix seconds.
    event_time: UInt32
    number: UInt32  # Of the event, or of the removed one, among all rows that the writer has applied. It wraps.
    flags: UInt8
    stripe: UInt8
    pool_level: UInt8  # 0 if it doesn't affect the pool.
    count_level: UInt8  # 0 if it doesn't affect the counters.


class ItemReferences(Struct):
    """Whether each item still has a user. Unlike the counters, these are neither sampled nor shared between items."""

    deleted_counts: Array[UInt32]  # By index: the item's deleted users in the version, or _ALL_USERS.
    shard_counts: Array[UInt16]  # By key: the shards that have a counted live engagement with the item.
    removal_owners: Array[UInt32]  # By key: the owner of the latest deleted user who engaged with the item.
    count_errors: CountErrors


@compile_inline
def _get_dither(live: LiveState, activity: Activity, key: int) -> int:
    """The result is equal on all servers, so it can't depend on the key of a new item."""
    return ((activity.owner >> 16) + min(key, live.items.known_count)) & 0xFFFF


@compile_inline
def _mark_removed_keys(references: ItemReferences, activities: Array[Activity], keys: Array[UInt32], row: int) -> None:
    """The removals of a user's items directly follow the user's last pool removal. `row` follows a pool removal."""
    while row < len(activities) and activities[row].flags & REMOVAL and activities[row].pool_level == 0:
        if keys[KEYS_PER_ACTIVITY * row] != NO_INDEX:
            references.removal_owners[keys[KEYS_PER_ACTIVITY * row]] = activities[row].owner
        row += 1


@compile_helper
def _apply_removal(live: LiveState, references: ItemReferences, activity: Activity, key: int, time: int) -> None:
    is_live, is_truncated = activity.flags & IN_VERSION == 0, activity.flags & TRUNCATED != 0
    if activity.pool_level != 0:
        remove_from_pool(live.pool, activity.cluster, activity.stripe, activity.owner)
        record_pool_removal(live.pool_history, live.item_queues, activity.cluster, activity.stripe, activity.owner)
        live.status.has_inexact_removal |= is_truncated
    if key == NO_INDEX:
        return
    remove_from_queue(live.item_queues, get_queue_id(live.items, key), activity.owner, references.removal_owners)
    errors, key_count = references.count_errors, live.items.known_count + live.items.totals.new_count
    if is_live and not precedes_takeover(live.counters, key, key_count, time):
        level, dither = activity.count_level, _get_dither(live, activity, key)
        record_errors(errors, live.counters, key, time, level, dither)
        remove_engagement(live.counters, key, time, level, activity.flags & FIRST_OF_PAIR, dither)
    deleted_counts, shard_counts = references.deleted_counts, references.shard_counts
    if activity.flags & ONLY_OF_SHARD and shard_counts[key] != 0:
        shard_counts[key] -= 1
    if not is_live:
        deleted_counts[key] = _ALL_USERS if deleted_counts[key] + 1 >= activity.cluster else deleted_counts[key] + 1
        live.status.has_inexact_removal |= is_truncated and deleted_counts[key] == _ALL_USERS
    if shard_counts[key] == 0:
        remove_live_part(live.counters, key)
        if key < len(deleted_counts) and deleted_counts[key] == _ALL_USERS:
            set_blocking_bit(live.items, live.items.orphaned, key, True)
    live.status.inexact_item_count += update_inexact_key(errors, live.counters, key, shard_counts[key] != 0)
    update_leader(live.counters, key)


@compile_inline
def _stage_item_pairs(live: LiveState, activity: Activity, keys: Array[UInt32]) -> None:
    queues, items, owner, time = live.item_queues, live.items, activity.owner, activity.event_time
    level = min(activity.pool_level * (KNOWN_LEVEL_DIVISOR if keys[0] < items.known_count else 1), MAX_QUEUE_LEVEL)
    if level != 0 and keys[1] != NO_INDEX:
        stage_queue_entry(queues, get_queue_id(items, keys[0]), owner, PREVIOUS, keys[1], level, time)
        stage_queue_entry(queues, get_queue_id(items, keys[1]), owner, NEXT, keys[0], level, time)
        if keys[2] != NO_INDEX:
            stage_queue_entry(queues, get_queue_id(items, keys[2]), owner, AFTER_NEXT, keys[0], level, time)


@compile_inline
def _prepare_activity(live: LiveState, activity: Activity, keys: Array[UInt32]) -> None:
    if activity.pool_level != 0:
        if STRIPE_COUNT * activity.cluster >= live.pool.queue_count or activity.stripe >= STRIPE_COUNT:
            raise ValueError("an activity's cluster or stripe is out of range")
        prefetch_queue(live.pool, activity.cluster, activity.stripe, activity.owner, activity.acknowledged_at)
        if keys[0] != NO_INDEX:
            _stage_item_pairs(live, activity, keys)
    prefetch_counter(live.counters, keys[0])


@compile_inline
def _apply_engagement(
    live: LiveState, references: ItemReferences, activity: Activity, key: int, time: int, acknowledged_at: int
) -> None:
    if activity.pool_level != 0:
        cluster, stripe, owner = activity.cluster, activity.stripe, activity.owner
        word = add_to_pool(live.pool, cluster, stripe, owner, key, activity.pool_level, acknowledged_at)
        record_pool_entry(live.pool_history, cluster, stripe, owner, word)
    if activity.count_level != 0:
        octaves = _SAMPLING_BITS if activity.flags & SAMPLED else 0
        level, user_count = (
            activity.count_level + LEVELS_PER_OCTAVE * octaves,
            (activity.flags & FIRST_OF_PAIR) << octaves,
        )
        offset = get_dither_offset(references.count_errors, live.counters, key) if live.status.has_deleted_users else 0
        count_engagement(live.counters, key, time, level, user_count, _get_dither(live, activity, key), offset)
    if activity.flags & ONLY_OF_SHARD:
        references.shard_counts[key] += 1
        if live.status.has_deleted_users and is_bit_set(live.items.orphaned, key):
            set_blocking_bit(live.items, live.items.orphaned, key, False)
            update_leader(live.counters, key)


@compile_entry
def translate_keys(live: LiveState, keys: Array[UInt32], new_ids: Bytes) -> None:
    """Replace the sender's keys of new items with this server's."""
    known_count, new_count = live.items.known_count, 0
    for row in range(len(keys)):
        new_count += (known_count <= keys[row]) & (keys[row] < NO_INDEX)
    measure_ids(new_ids, new_count)
    row = 0
    for number in range(new_count):
        if number % _GROUP_LENGTH == 0:
            prefetch_new_items(live.items, new_ids, min(new_count - number, _GROUP_LENGTH))
        while not known_count <= keys[row] < NO_INDEX:
            row += 1
        keys[row] = intern_new_item(live.items, new_ids)
        new_ids = new_ids[get_encoded_size(new_ids) :]
        if keys[row] == NO_INDEX:
            live.status.has_dropped_events = True
        row += 1


@compile_entry
def apply_activities(
    live: LiveState,
    activities: Array[Activity],
    keys: Array[UInt32],
    clock_difference: int,
    references: ItemReferences,
) -> None:
    """`clock_difference` is the local time minus the sender's. Removals need `removed_owners` and `scratch_pool`."""
    now, count = live.clock.now_ms // 1000, min(len(activities), len(keys) // KEYS_PER_ACTIVITY)
    end, has_removals = 0, False
    while end < count:
        # Queue entries are written first, so removals end their group: the user may return in a later activity.
        start, is_last = end, False
        while not is_last:
            _prepare_activity(live, activities[end], keys[KEYS_PER_ACTIVITY * end :])
            end += 1
            is_last = (
                end == min(start + _GROUP_LENGTH, count)
                or activities[end - 1].flags & ~activities[end].flags & REMOVAL != 0
            )
        for row in range(start, end):
            if activities[row].pool_level != 0:
                prefetch_overflow(live.pool, activities[row].cluster, activities[row].stripe)
        write_staged_entries(live.item_queues)
        for row in range(start, end):
            activity, key = activities[row], keys[KEYS_PER_ACTIVITY * row]
            time = min(max(activity.event_time + clock_difference, 0), now)
            if activity.flags & REMOVAL:
                live.status.has_deleted_users = has_removals = True
                if activity.pool_level != 0:
                    _mark_removed_keys(references, activities[:count], keys, row + 1)
                _apply_removal(live, references, activity, key, time)
            elif key != NO_INDEX:
                acknowledged_at = min(activity.acknowledged_at + clock_difference, now)
                _apply_engagement(live, references, activity, key, time, acknowledged_at)
    if has_removals:
        restore_evicted_entries(live.item_queues, references.removal_owners)
        replay_pool_history(live.pool, live.pool_history, live.item_queues, now)
        refill_leaders(live.counters, live.items.known_count + live.items.totals.new_count)
