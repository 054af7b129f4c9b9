"""Kernels that apply the events of a shard's own users, and derive their activities."""

import math

import numpy as np

from coengage.core.slots import SLOTS_PER_STRIPE
from coengage.index.encoded_ids import get_encoded_size, get_slot
from coengage.index.formats import NO_INDEX
from coengage.index.histories import (
    HISTORY_LIMIT,
    LEVEL_MASK,
    TYPES_SHIFT,
    estimate_detail,
    get_detail,
    get_earned_factor,
    get_entry_time,
    get_fingerprints,
    get_history_items,
    view_history_header,
)
from coengage.index.strengths import STRENGTHS, quantize_strength
from coengage.index.tables import Lookup, find_part, get_code
from coengage.jit.arrays import order_memory
from coengage.jit.intrinsics import compile_entry, compile_helper, compile_inline
from coengage.jit.types import Array, Bytes, Float32, Struct, UInt8, UInt32
from coengage.live.activities import (
    FIRST_OF_PAIR,
    INFERRED_CLUSTER,
    KEYS_PER_ACTIVITY,
    KNOWN_LEVEL_DIVISOR,
    Activity,
)
from coengage.live.id_map import NO_POSITION, Arena
from coengage.live.items import intern_new_item
from coengage.live.pool import MAX_POOL_LEVEL, OWNER_MASK, get_uncoded_cluster
from coengage.live.state import LiveState
from coengage.live.user_events import (
    MAX_BLOCK_COUNT,
    LiveEvent,
    append_row,
    find_key,
    find_live_event,
    find_newest_block,
    get_block,
    get_block_events,
    get_block_keys,
    get_event_time_ms,
    reserve_event,
)
from coengage.retrieval.graph import Graph
from coengage.retrieval.graph_reads import Node
from coengage.retrieval.profiles import Profile, find_profiles, get_home_cluster

# A user's activity counts events and halves every period. Beyond BUSY_ACTIVITY, the user's weight in the pool and in
# the counters falls with its square.
ACTIVITY_PERIOD = 900
BUSY_ACTIVITY = 64
_MAX_SEARCHED_ITEMS = 32  # Of the live events, and of the history, for an event's previous items.
# Of the arena. No build frees the blocks of events that the version has read, so they must never fill it.
_MAX_READ_EVENT_BYTES, _MAX_READ_EVENT_SHARE = 16 << 20, 0.125
_WEIGHTS = np.expm1(STRENGTHS)  # By level.


class EventType(Struct):
    weight: Float32  # In units of `get_weight_unit`. Events count only if it is above 0.
    mask: UInt8  # The type's bit in a history, or 0 if the version has read no event of this type.


class EventColumns(Struct):
    user_ids: Bytes  # Consecutive encoded IDs.
    item_ids: Bytes
    items: Array[Node]
    timestamps: Array[int]
    fingerprints: Array[UInt32]
    acknowledged_at: Array[int]
    type_indexes: Array[UInt32]
    types: Array[EventType]
    value_factors: Array[float]  # Empty if no event has a value.
    first_unread_row: int  # The version has read the earlier rows.


class Event(Struct):
    key: int
    event_type: EventType
    weight: float  # With the factor of its value.
    time_ms: int
    user_activity: int  # Including this event.
    fingerprint: UInt32


class UserWriter(Struct):
    graph: Graph
    live: LiveState
    established_degree: int
    lookups: Array[Lookup]
    profiles: Array[Profile]
    event: Event  # The one that is being applied.
    # The output.
    activities: Array[Activity]
    keys: Array[UInt32]  # KEYS_PER_ACTIVITY for each activity, initially NO_INDEX.
    activity_count: int


@compile_inline
def add_activity(writer: UserWriter, profile: Profile, key: int, flags: int) -> Activity:
    activity = writer.activities[writer.activity_count]
    writer.keys[KEYS_PER_ACTIVITY * writer.activity_count], activity.flags = key, flags
    activity.owner, activity.stripe = profile.id_hash & OWNER_MASK, get_slot(profile.id_hash) // SLOTS_PER_STRIPE
    writer.activity_count += 1
    return activity


@compile_helper
def _has_live_copy(arena: Arena, position: int, event: Event) -> bool:
    for _ in range(MAX_BLOCK_COUNT):
        if position == NO_POSITION:
            break
        block, keys = get_block(arena, position), get_block_keys(arena, position)
        row = find_key(keys, 0, block.length, event.key)
        while row < block.length:
            if get_block_events(arena, position)[row].fingerprint == event.fingerprint:
                return True
            row = find_key(keys, row + 1, block.length, event.key)
        position = block.previous_position
    return False


@compile_inline
def find_history_item(history: Bytes, key: int) -> int:
    """Return the item's position, or -1."""
    item_count = view_history_header(history, 0).item_count
    position = find_key(get_history_items(history), 0, item_count, key)
    return position if position < item_count else -1


@compile_helper
def _may_be_stored(writer: UserWriter, user: Lookup, history: Bytes, detail: int) -> bool:
    """Return whether the version may have read `writer.event`, whose item has `detail` in the user's history."""
    event = writer.event
    if (detail >> TYPES_SHIFT) & event.event_type.mask == 0:
        return False
    if event.time_ms // 1000 <= get_entry_time(history, detail):
        return True
    part = find_part(writer.graph.histories, user.index)
    offsets = part.offsets[user.index - part.first_index :]
    count = len(get_fingerprints(history[: offsets[1] - offsets[0]]))
    return find_key(get_fingerprints(history), 0, count, event.fingerprint) < count


@compile_inline
def _append_live_event(arena: Arena, position: int, event: Event, time_ms: int, level: int) -> LiveEvent:
    block = get_block(arena, position)
    record = get_block_events(arena, position)[block.length]
    record.seconds, record.milliseconds = divmod(time_ms, 1000)
    record.fingerprint, record.level = event.fingerprint, level
    block.max_time_ms, block.max_level = max(block.max_time_ms, time_ms), max(block.max_level, level)
    append_row(arena, position, event.key)
    return record


@compile_helper
def _append_event(writer: UserWriter, user: Lookup, profile: Profile, activity: Activity) -> bool:
    """Append an engagement, by the rules of graph/aggregation.py, and fill the activity's counts.

    Return false for an event that may be a retry.
    """
    arena, history, event = writer.live.users.arena, profile.history, writer.event
    earlier_position, earlier_row = find_live_event(arena, profile.block_position, event.key)
    history_position = find_history_item(history, event.key)
    detail = estimate_detail(history, history_position) if history_position >= 0 else 0
    may_be_stored = _may_be_stored(writer, user, history, detail)
    # Beyond HISTORY_LIMIT, only a live event excludes its item from the responses.
    if (may_be_stored and history_position < HISTORY_LIMIT) or _has_live_copy(arena, earlier_position, event):
        return False
    earlier = get_block_events(arena, earlier_position)[earlier_row]  # The record at NO_POSITION is all zeros.
    level, time_ms = earlier.level, get_event_time_ms(earlier)
    if level == 0 and history_position >= 0:
        has_detail = history_position < view_history_header(history, 0).detail_count
        level, time_ms = detail & LEVEL_MASK, 1000 * get_entry_time(history, detail) if has_detail else 0
    elif level == 0:
        activity.flags |= FIRST_OF_PAIR
    gain = 0.0 if may_be_stored else math.log1p(event.weight / (1 + _WEIGHTS[level]))
    level = quantize_strength(STRENGTHS[level] + gain)
    record = _append_live_event(arena, profile.block_position, event, max(time_ms, event.time_ms), level)
    influence = _get_level_factor(writer, profile, writer.established_degree) ** 2
    record.count_time = activity.event_time
    record.count_level = activity.count_level = 0 if may_be_stored else quantize_strength(gain * influence)
    if earlier.level != 0:
        order_memory()
        earlier.level = 0
    return True


@compile_inline
def _get_level_factor(writer: UserWriter, profile: Profile, established_degree: int) -> float:
    """Return the square root of the user's influence. It is earned by the history that the version has read."""
    activity = writer.event.user_activity
    return get_earned_factor(profile.history, established_degree) * (BUSY_ACTIVITY / max(BUSY_ACTIVITY, activity))


@compile_inline
def _add_previous_item(keys: Array[UInt32], key: int) -> None:
    if key != keys[0] and key != keys[1]:
        keys[1 if keys[1] == NO_INDEX else 2] = key


@compile_helper
def _find_previous_items(arena: Arena, profile: Profile, keys: Array[UInt32], time_ms: int) -> None:
    """Add to an activity's `keys` the user's last two other items up to `time_ms`: live ones, then the history's."""
    position, remaining_count = profile.block_position, _MAX_SEARCHED_ITEMS
    while position != NO_POSITION and remaining_count > 0:
        block, events = get_block(arena, position), get_block_events(arena, position)
        for row in range(block.length - 1, max(block.length - remaining_count, 0) - 1, -1):
            if get_event_time_ms(events[row]) <= time_ms:
                _add_previous_item(keys, get_block_keys(arena, position)[row])
            if keys[2] != NO_INDEX:
                return
        position, remaining_count = block.previous_position, remaining_count - block.length
    history, header = profile.history, view_history_header(profile.history, 0)
    start = find_history_item(history, keys[0]) + 1  # The version may have read the event.
    for row in range(start, min(start + _MAX_SEARCHED_ITEMS, header.item_count)):
        if row >= header.detail_count or 1000 * get_entry_time(history, get_detail(history, row)) <= time_ms:
            _add_previous_item(keys, get_history_items(history)[row])
        if keys[2] != NO_INDEX:
            return


@compile_inline
def _increment_activity(count: int, period: int, event_period: int) -> tuple[int, int]:
    return (count >> min(31, max(event_period - period, 0))) + 1, max(period, event_period)


@compile_inline
def _count_activity(live: LiveState, user: Lookup, profile: Profile, event_period: int) -> int:
    """Add an event to the user's activity, and return that."""
    if user.index == NO_INDEX and profile.block_position == NO_POSITION:
        return 1
    block = get_block(live.users.arena, profile.block_position)
    if block.activity_period == 0 and user.index != NO_INDEX:  # The block is new, or the user has none.
        earlier = live.read_activities[user.index - live.first_user_index]
        if profile.block_position == NO_POSITION:
            earlier.count, earlier.period = _increment_activity(earlier.count, earlier.period, event_period)
            return earlier.count
        block.activity, block.activity_period = earlier.count, earlier.period
    block.activity, block.activity_period = _increment_activity(block.activity, block.activity_period, event_period)
    return block.activity


@compile_inline
def has_inferred_cluster(live: LiveState, profile: Profile) -> bool:
    if get_code(profile.codes, 0) != NO_INDEX or profile.block_position == NO_POSITION:
        return False
    return get_block(live.users.arena, profile.block_position).inferred_code != NO_INDEX


@compile_inline
def _can_infer_cluster(arena: Arena, profile: Profile) -> bool:
    """Return whether an event that the version has read gets a block for the cluster of a user without a code."""
    if get_code(profile.codes, 0) != NO_INDEX:
        return False
    return arena.usage.size < min(_MAX_READ_EVENT_SHARE * len(arena.data), _MAX_READ_EVENT_BYTES)


@compile_inline
def _apply_event(writer: UserWriter, user: Lookup, profile: Profile, events: EventColumns, row: int, key: int) -> None:
    live, event_type, timestamp = writer.live, events.types[events.type_indexes[row]], events.timestamps[row]
    activity, time_ms = add_activity(writer, profile, key, 0), max(min(timestamp, events.acknowledged_at[row]), 0)
    is_read = row < events.first_unread_row and event_type.mask != 0
    if not event_type.weight > 0:
        return
    # An earlier event among the same lookups may have added a block.
    profile.block_position = find_newest_block(live.users, user)
    needs_block = not is_read or profile.block_position != NO_POSITION or _can_infer_cluster(live.users.arena, profile)
    if needs_block:
        profile.block_position = reserve_event(live.users, user, profile.block_position)
    if (needs_block and profile.block_position == NO_POSITION) or key == NO_INDEX:
        live.status.has_dropped_events = True
        return
    activity.acknowledged_at, activity.event_time = events.acknowledged_at[row] // 1000, time_ms // 1000
    block = get_block(live.users.arena, profile.block_position)
    event = writer.event
    event.key, event.event_type, event.time_ms = key, event_type, time_ms
    event.weight = event_type.weight * (events.value_factors[row] if len(events.value_factors) else 1.0)
    event.fingerprint = events.fingerprints[row]
    event.user_activity = _count_activity(live, user, profile, activity.acknowledged_at // ACTIVITY_PERIOD)
    if not is_read and not _append_event(writer, user, profile, activity):
        block.activity -= 1
    # A deletion finds a user's entries in the item queues by the history and the live events.
    if activity.flags & FIRST_OF_PAIR or (is_read and find_history_item(profile.history, key) >= 0):
        keys = writer.keys[KEYS_PER_ACTIVITY * (writer.activity_count - 1) :]
        _find_previous_items(live.users.arena, profile, keys, time_ms)
    if needs_block and block.inferred_code == NO_INDEX:
        block.inferred_code = events.items[row].code
        activity.flags |= INFERRED_CLUSTER if has_inferred_cluster(live, profile) else 0
    # A new item depends on its first users, so any history in the version gives them full influence in the queues.
    is_new_item, has_history = key >= live.items.known_count, view_history_header(profile.history, 0).item_count != 0
    level_factor = _get_level_factor(writer, profile, 1 if is_new_item and has_history else writer.established_degree)
    level = MAX_POOL_LEVEL * level_factor * math.sqrt(min(event.weight, 1))
    activity.pool_level = math.ceil(level if is_new_item else level / KNOWN_LEVEL_DIVISOR)
    cluster = get_home_cluster(live, profile)
    activity.cluster = cluster if cluster != NO_INDEX else get_uncoded_cluster(live.pool, profile.id_hash)


@compile_entry
def apply_user_events(writer: UserWriter, events: EventColumns, end_row: int) -> None:
    """Add one activity per event, from row `writer.activity_count` to `end_row`. Remove their IDs from `events`."""
    user_ids, item_ids, block_length = events.user_ids, events.item_ids, len(writer.lookups)
    for start in range(writer.activity_count, end_row, block_length):
        lookups = writer.lookups[: end_row - start]
        user_ids = user_ids[find_profiles(writer.graph, writer.live, user_ids, lookups, writer.profiles) :]
        for number in range(len(lookups)):
            key = events.items[start + number].index
            if key == NO_INDEX and events.types[events.type_indexes[start + number]].weight > 0:
                key = intern_new_item(writer.live.items, item_ids)
            _apply_event(writer, lookups[number], writer.profiles[number], events, start + number, key)
            item_ids = item_ids[get_encoded_size(item_ids) :]
    events.user_ids, events.item_ids = user_ids, item_ids
