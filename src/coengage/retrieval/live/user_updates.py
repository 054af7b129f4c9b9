"""Kernels that apply the events and deletions of a shard's own users, and derive their activities."""

import math

import numpy as np

from coengage.core.slots import SLOTS_PER_STRIPE
from coengage.index.encoded_ids import get_encoded_size, get_slot
from coengage.index.formats import NO_INDEX
from coengage.index.histories import (
    HISTORY_LIMIT,
    LEVEL_MASK,
    TYPES_SHIFT,
    get_detail,
    get_entry_time,
    get_history_items,
    view_history_header,
)
from coengage.index.strengths import STRENGTHS, quantize_strength
from coengage.index.tables import Lookup
from coengage.jit.arrays import order_memory
from coengage.jit.intrinsics import compile_entry, compile_helper, compile_inline
from coengage.jit.types import Array, Bytes, Float32, Struct, UInt8, UInt32
from coengage.retrieval.graph import Graph
from coengage.retrieval.live.activities import (
    FIRST_OF_PAIR,
    IN_VERSION,
    KEYS_PER_ACTIVITY,
    KNOWN_LEVEL_DIVISOR,
    REMOVAL,
    UNKNOWN_USER,
    Activity,
)
from coengage.retrieval.live.id_map import NO_POSITION, Arena, find_position, get_node
from coengage.retrieval.live.items import intern_new_item, set_bit
from coengage.retrieval.live.pool import MAX_POOL_LEVEL, OWNER_MASK, get_uncoded_cluster
from coengage.retrieval.live.state import LiveState
from coengage.retrieval.live.user_events import (
    MAX_BLOCK_COUNT,
    MAX_LIVE_EVENTS,
    find_key,
    find_newest_block,
    get_block,
    get_block_events,
    get_block_keys,
    get_event_time_ms,
    reserve_event,
)
from coengage.retrieval.messages import Node
from coengage.retrieval.profiles import Profile, find_profiles, get_home_cluster

# A user's activity counts events and halves every period. Beyond BUSY_ACTIVITY, the user's weight in the pool and in
# the counters falls with its square.
ACTIVITY_PERIOD = 900
BUSY_ACTIVITY = 64
MAX_REMOVALS_PER_USER = HISTORY_LIMIT + MAX_LIVE_EVENTS + 2
_MIN_EARNED_FACTOR = 1 / 8  # A new account weighs at least the square of this.
_MAX_SEARCHED_ITEMS = 32  # Of the live events, and of the history, for an event's previous items.
_WEIGHTS = np.expm1(STRENGTHS)  # By level.
_RETRY = -1


class EventType(Struct):
    weight: Float32  # In units of `get_weight_unit`. Events of weight 0 are ignored.
    fingerprint: UInt32
    mask: UInt8  # The type's bit in a history.


class EventColumns(Struct):
    user_ids: Bytes  # Consecutive encoded IDs.
    item_ids: Bytes
    items: Array[Node]
    timestamps: Array[int]
    acknowledged_at: Array[int]
    type_indexes: Array[UInt32]
    types: Array[EventType]
    first_unread_row: int  # The version has read the earlier rows.


class UserWriter(Struct):
    graph: Graph
    live: LiveState
    established_degree: int
    lookups: Array[Lookup]
    profiles: Array[Profile]
    # The output.
    activities: Array[Activity]
    keys: Array[UInt32]  # KEYS_PER_ACTIVITY for each activity, initially NO_INDEX.
    activity_count: int


@compile_inline
def _add_activity(writer: UserWriter, profile: Profile, key: int, flags: int) -> Activity:
    activity = writer.activities[writer.activity_count]
    writer.keys[KEYS_PER_ACTIVITY * writer.activity_count], activity.flags = key, flags
    activity.owner, activity.stripe = profile.id_hash & OWNER_MASK, get_slot(profile.id_hash) // SLOTS_PER_STRIPE
    writer.activity_count += 1
    return activity


@compile_helper
def _find_live_event(arena: Arena, position: int, key: int, fingerprint: int) -> tuple[int, int]:
    """Return the block and the row of the newest event with `key`, else NO_POSITION, or _RETRY for an equal event."""
    newest_position, newest_row = NO_POSITION, 0
    for _ in range(MAX_BLOCK_COUNT):
        if position == NO_POSITION:
            break
        block, keys, events = (
            get_block(arena, position),
            get_block_keys(arena, position),
            get_block_events(arena, position),
        )
        row = find_key(keys, 0, block.length, key)
        while row < block.length:
            if events[row].fingerprint == fingerprint:
                return _RETRY, 0
            if events[row].level != 0:
                newest_position, newest_row = position, row
            row = find_key(keys, row + 1, block.length, key)
        position = block.previous_position
    return newest_position, newest_row


@compile_helper
def _append_event(
    writer: UserWriter,
    profile: Profile,
    activity: Activity,
    key: int,
    event_type: EventType,
    timestamp: int,
    time_ms: int,
) -> bool:
    """Append the event to the user's newest block, and fill the activity's counts. Return false for a retry."""
    arena = writer.live.users.arena
    fingerprint = (timestamp + event_type.fingerprint) & 0xFFFFFFFF  # Distinct for one type within 49 days.
    earlier_position, earlier_row = _find_live_event(arena, profile.block_position, key, fingerprint)
    if earlier_position == _RETRY:
        return False
    history, earlier_level = profile.history, 0
    length = view_history_header(history, 0).length
    history_position = find_key(get_history_items(history), 0, length, key)
    if history_position < length:
        detail = get_detail(history, history_position)
        if time_ms // 1000 <= get_entry_time(history, detail) and (detail >> TYPES_SHIFT) & event_type.mask:
            return False  # The version has read this event, or a later one of its type.
        earlier_level, time_ms = detail & LEVEL_MASK, max(time_ms, 1000 * get_entry_time(history, detail))
    if earlier_position != NO_POSITION:
        earlier = get_block_events(arena, earlier_position)[earlier_row]
        earlier_level, time_ms = earlier.level, max(time_ms, get_event_time_ms(earlier))

    block = get_block(arena, profile.block_position)
    event, earlier_weight = get_block_events(arena, profile.block_position)[block.length], _WEIGHTS[earlier_level]
    gain = math.log1p(event_type.weight / (1 + earlier_weight))
    event.seconds, event.milliseconds = divmod(time_ms, 1000)
    event.fingerprint, event.level = fingerprint, quantize_strength(STRENGTHS[earlier_level] + gain)
    event.count_level = activity.count_level = quantize_strength(gain * _get_level_factor(writer, profile) ** 2)
    activity.flags = FIRST_OF_PAIR if earlier_level == 0 else 0
    get_block_keys(arena, profile.block_position)[block.length] = key
    block.max_time_ms, block.max_level = max(block.max_time_ms, time_ms), max(block.max_level, event.level)
    order_memory()
    block.length += 1
    if earlier_position != NO_POSITION:
        order_memory()
        get_block_events(arena, earlier_position)[earlier_row].level = 0
    return True


@compile_inline
def _get_level_factor(writer: UserWriter, profile: Profile) -> float:
    """Return the square root of the user's influence. It is earned by the history that the version has read."""
    earned_factor = max(view_history_header(profile.history, 0).length, 1) / writer.established_degree
    activity = get_block(writer.live.users.arena, profile.block_position).activity
    return min(max(earned_factor, _MIN_EARNED_FACTOR), 1.0) * (BUSY_ACTIVITY / max(BUSY_ACTIVITY, activity))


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
    history, length = profile.history, view_history_header(profile.history, 0).length
    own_row = find_key(get_history_items(history), 0, length, keys[0])  # The version may have read the event.
    start = own_row + 1 if own_row < length else 0
    for row in range(start, min(start + _MAX_SEARCHED_ITEMS, length)):
        if 1000 * get_entry_time(history, get_detail(history, row)) <= time_ms:
            _add_previous_item(keys, get_history_items(history)[row])
        if keys[2] != NO_INDEX:
            return


@compile_inline
def _apply_event(writer: UserWriter, user: Lookup, profile: Profile, events: EventColumns, row: int, key: int) -> None:
    live, event_type, timestamp = writer.live, events.types[events.type_indexes[row]], events.timestamps[row]
    activity, time_ms = _add_activity(writer, profile, key, 0), max(min(timestamp, events.acknowledged_at[row]), 0)
    if event_type.weight == 0:
        return
    # An earlier event among the same lookups may have added a block.
    profile.block_position = reserve_event(live.users, user, find_newest_block(live.users, user))
    if profile.block_position == NO_POSITION or key == NO_INDEX:
        live.status.has_dropped_events = True
        return
    activity.acknowledged_at, activity.event_time = events.acknowledged_at[row] // 1000, time_ms // 1000
    block = get_block(live.users.arena, profile.block_position)
    period = max(block.activity_period, activity.acknowledged_at // ACTIVITY_PERIOD)
    block.activity, block.activity_period = (block.activity >> min(31, period - block.activity_period)) + 1, period
    if row >= events.first_unread_row and not _append_event(
        writer, profile, activity, key, event_type, timestamp, time_ms
    ):
        block.activity -= 1
    if row < events.first_unread_row or activity.flags & FIRST_OF_PAIR:
        keys = writer.keys[KEYS_PER_ACTIVITY * (writer.activity_count - 1) :]
        _find_previous_items(live.users.arena, profile, keys, time_ms)
    if block.inferred_code == NO_INDEX:
        block.inferred_code = events.items[row].code
    level = MAX_POOL_LEVEL * _get_level_factor(writer, profile) * math.sqrt(min(event_type.weight, 1))
    activity.pool_level = math.ceil(level if key >= live.items.known_count else level / KNOWN_LEVEL_DIVISOR)
    activity.cluster = get_home_cluster(live, profile)


@compile_entry
def apply_user_events(writer: UserWriter, events: EventColumns) -> None:
    """Add one activity per event."""
    user_ids, item_ids, block_length = events.user_ids, events.item_ids, len(writer.lookups)
    for start in range(0, len(events.items), block_length):
        lookups = writer.lookups[: len(events.items) - start]
        user_ids = user_ids[find_profiles(writer.graph, writer.live, user_ids, lookups, writer.profiles) :]
        for number in range(len(lookups)):
            key = events.items[start + number].index
            if key == NO_INDEX:
                key = intern_new_item(writer.live.items, item_ids)
            _apply_event(writer, lookups[number], writer.profiles[number], events, start + number, key)
            item_ids = item_ids[get_encoded_size(item_ids) :]


@compile_helper
def _add_removals(writer: UserWriter, profile: Profile) -> None:
    live, position, history = writer.live, profile.block_position, profile.history
    arena = live.users.arena
    home_cluster = get_home_cluster(live, profile)
    for cluster in (home_cluster, get_uncoded_cluster(live.pool, profile.id_hash)):
        if cluster != NO_INDEX:
            activity = _add_activity(
                writer, profile, NO_INDEX, REMOVAL | UNKNOWN_USER if home_cluster == NO_INDEX else REMOVAL
            )
            activity.cluster, activity.pool_level = cluster, MAX_POOL_LEVEL
    length = view_history_header(history, 0).length
    for row in range(length):
        activity = _add_activity(writer, profile, get_history_items(history)[row], REMOVAL | IN_VERSION | FIRST_OF_PAIR)
        detail = get_detail(history, row)
        activity.event_time, activity.count_level = get_entry_time(history, detail), detail & LEVEL_MASK
    for _ in range(MAX_BLOCK_COUNT):
        if position == NO_POSITION:
            break
        for row in range(get_block(arena, position).length):
            key, event = get_block_keys(arena, position)[row], get_block_events(arena, position)[row]
            is_pair = event.level != 0 and find_key(get_history_items(history), 0, length, key) == length
            activity = _add_activity(writer, profile, key, REMOVAL | FIRST_OF_PAIR if is_pair else REMOVAL)
            activity.event_time, activity.count_level = event.seconds, event.count_level
        position = get_block(arena, position).previous_position


@compile_entry
def delete_users(writer: UserWriter, user_ids: Bytes, activity_ends: Array[int]) -> tuple[int, int]:
    """Delete a user per element of `activity_ends` until the output is full. Return their count and their IDs' size."""
    live, user, profile, size = writer.live, writer.lookups[0], writer.profiles[0], 0
    live.status.has_deleted_users = True
    for row in range(len(activity_ends)):
        if writer.activity_count + 2 * MAX_REMOVALS_PER_USER > len(writer.activities):
            return row, size
        size += find_profiles(writer.graph, live, user_ids[size:], writer.lookups[:1], writer.profiles)
        _add_removals(writer, profile)
        if user.index != NO_INDEX:
            set_bit(live.deleted_users, user.index, True)
        if profile.block_position != NO_POSITION:
            get_node(live.users, find_position(live.users, user.encoded_id, user.id_hash)).value = NO_POSITION
        activity_ends[row] = writer.activity_count
    return len(activity_ends), size
