"""Kernels that apply the events of a shard's own users, and derive their activities."""

import math

import numpy as np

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
from coengage.index.tables import LOOKUP_BLOCK_LENGTH, Lookup, find_part
from coengage.jit.arrays import order_memory, prefetch_element
from coengage.jit.intrinsics import compile_entry, compile_helper, compile_inline
from coengage.jit.memory import allocate_array
from coengage.jit.types import Array, Bytes, Struct, UInt32
from coengage.live.activities import (
    FIRST_OF_PAIR,
    KEYS_PER_ACTIVITY,
    KNOWN_LEVEL_DIVISOR,
    Activity,
)
from coengage.live.event_columns import Event, EventColumns, IdBlock, create_id_block, encode_id
from coengage.live.pool import MAX_POOL_LEVEL, get_uncoded_cluster
from coengage.live.ring import NO_POSITION, is_retained
from coengage.live.state import LiveState
from coengage.live.user_events import append_event, find_key, find_live_event, get_event_time_ms, read_block
from coengage.live.users import LiveUser, open_user
from coengage.retrieval.graph import Graph
from coengage.retrieval.profiles import Profile, find_profiles, get_home_cluster

# A user's activity counts events and halves every period. Beyond BUSY_ACTIVITY, the user's weight in the pool and in
# the counters falls with its square.
ACTIVITY_PERIOD = 900
BUSY_ACTIVITY = 64
_MAX_ACTIVITY = 0xFFFF
_MAX_PERIOD_DELAY = 1024  # Periods have 16 bits, so this tells an earlier period from a much later one.
_MAX_SEARCHED_ITEMS = 32  # Of the live events, and of the history, for an event's previous items.
_WEIGHTS = np.expm1(STRENGTHS)  # By level.


class UserWriter(Struct):
    """The state of one thread."""

    graph: Graph
    live: LiveState
    established_degree: int
    block: IdBlock
    profiles: Array[Profile]
    rows: Array[int]  # Of the events of `block`.
    # The output.
    activities: Array[Activity]
    keys: Array[UInt32]  # KEYS_PER_ACTIVITY for each activity, initially NO_INDEX.
    activity_count: int


def create_user_writer(graph: Graph, live: LiveState, established_degree: int) -> UserWriter:
    return UserWriter(
        graph=graph,
        live=live,
        established_degree=established_degree,
        block=create_id_block(),
        profiles=allocate_array(Profile, LOOKUP_BLOCK_LENGTH),
        rows=allocate_array(int, LOOKUP_BLOCK_LENGTH + 1),
    )


@compile_inline
def add_activity(writer: UserWriter, profile: Profile, key: int, flags: int) -> Activity:
    activity = writer.activities[writer.activity_count]
    writer.keys[KEYS_PER_ACTIVITY * writer.activity_count], activity.flags = key, flags
    activity.user_hash = profile.id_hash
    writer.activity_count += 1
    return activity


@compile_inline
def find_history_item(history: Bytes, key: int) -> int:
    """Return the item's position, or -1."""
    item_count = view_history_header(history, 0).item_count
    position = find_key(get_history_items(history), 0, item_count, key)
    return position if position < item_count else -1


@compile_helper
def _may_be_stored(writer: UserWriter, user: Lookup, history: Bytes, event: Event, detail: int) -> bool:
    """Return whether the version may have read `event`, whose item has `detail` in the user's history."""
    if (detail >> TYPES_SHIFT) & event.type_mask == 0:
        return False
    if event.time_ms // 1000 <= get_entry_time(history, detail):
        return True
    part = find_part(writer.graph.histories, user.index)
    offsets = part.offsets[user.index - part.first_index :]
    count = len(get_fingerprints(history[: offsets[1] - offsets[0]]))
    return find_key(get_fingerprints(history), 0, count, event.fingerprint) < count


@compile_helper
def _append_event(
    writer: UserWriter, user: Lookup, state: LiveUser, profile: Profile, event: Event, activity: Activity
) -> bool:
    """Append an engagement, by the rules of graph/aggregation.py, and fill the activity's counts.

    Return false for an event that may be a retry.
    """
    ring, history = profile.ring, profile.history
    earlier_position, earlier_row, has_copy = find_live_event(ring, state.block_position, event.key, event.fingerprint)
    history_position = find_history_item(history, event.key)
    detail = estimate_detail(history, history_position) if history_position >= 0 else 0
    may_be_stored = _may_be_stored(writer, user, history, event, detail)
    # Beyond HISTORY_LIMIT, only a live event excludes its item from the responses.
    if (may_be_stored and history_position < HISTORY_LIMIT) or has_copy:
        return False
    level, time_ms, earlier_events = 0, 0, read_block(ring, earlier_position)[1][earlier_row:]
    if earlier_position != NO_POSITION:
        level, time_ms = earlier_events[0].level, get_event_time_ms(earlier_events[0])
    elif history_position >= 0:
        has_detail = history_position < view_history_header(history, 0).detail_count
        level, time_ms = detail & LEVEL_MASK, 1000 * get_entry_time(history, detail) if has_detail else 0
    else:
        activity.flags |= FIRST_OF_PAIR
    gain = 0.0 if may_be_stored else math.log1p(event.weight / (1 + _WEIGHTS[level]))
    level = quantize_strength(STRENGTHS[level] + gain)
    record = append_event(ring, state, event.key, event.fingerprint, max(time_ms, event.time_ms), level)
    influence = _get_level_factor(state, profile, writer.established_degree) ** 2
    record.count_time, record.number = activity.event_time, activity.number
    record.count_level = activity.count_level = 0 if may_be_stored else quantize_strength(gain * influence)
    if is_retained(ring, earlier_position):
        order_memory()
        earlier_events[0].level = 0
    return True


@compile_inline
def _get_level_factor(state: LiveUser, profile: Profile, established_degree: int) -> float:
    """Return the square root of the user's influence. It is earned by the history that the version has read."""
    return get_earned_factor(profile.history, established_degree) * (BUSY_ACTIVITY / max(BUSY_ACTIVITY, state.activity))


@compile_inline
def _add_previous_item(keys: Array[UInt32], key: int) -> None:
    if key != keys[0] and key != keys[1]:
        keys[1 if keys[1] == NO_INDEX else 2] = key


@compile_helper
def _find_previous_items(profile: Profile, position: int, keys: Array[UInt32], time_ms: int) -> None:
    """Add to an activity's `keys` the user's last two other items up to `time_ms`: live ones, then the history's."""
    remaining_count = _MAX_SEARCHED_ITEMS
    while position != NO_POSITION and remaining_count > 0:
        block_keys, events, position = read_block(profile.ring, position)
        for row in range(len(events) - 1, max(len(events) - remaining_count, 0) - 1, -1):
            if get_event_time_ms(events[row]) <= time_ms:
                _add_previous_item(keys, block_keys[row])
            if keys[2] != NO_INDEX:
                return
        remaining_count -= len(events)
    history, header = profile.history, view_history_header(profile.history, 0)
    start = find_history_item(history, keys[0]) + 1  # The version may have read the event.
    for row in range(start, min(start + _MAX_SEARCHED_ITEMS, header.item_count)):
        if row >= header.detail_count or 1000 * get_entry_time(history, get_detail(history, row)) <= time_ms:
            _add_previous_item(keys, get_history_items(history)[row])
        if keys[2] != NO_INDEX:
            return


@compile_inline
def _count_activity(state: LiveUser, period: int) -> None:
    elapsed = ((period - state.activity_period + _MAX_PERIOD_DELAY) & 0xFFFF) - _MAX_PERIOD_DELAY
    if elapsed > 0 or state.activity == 0:
        state.activity_period = period
    state.activity = min((state.activity >> min(max(elapsed, 0), 16)) + 1, _MAX_ACTIVITY)


@compile_inline
def _apply_event(writer: UserWriter, user: Lookup, profile: Profile, event: Event) -> None:
    live, keys = writer.live, writer.keys[KEYS_PER_ACTIVITY * writer.activity_count :]
    activity, key = add_activity(writer, profile, event.key if event.weight > 0 else NO_INDEX, 0), event.key
    if keys[0] == NO_INDEX:
        return
    activity.acknowledged_at, activity.event_time = event.acknowledged_at, event.time_ms // 1000
    state = open_user(live.users, user, not event.is_read)
    _count_activity(state, event.acknowledged_at // ACTIVITY_PERIOD)
    is_retry = not event.is_read and not _append_event(writer, user, state, profile, event, activity)
    # A deletion finds a user's entries in the item queues by the history and the live events.
    if activity.flags & FIRST_OF_PAIR or (event.is_read and find_history_item(profile.history, key) >= 0):
        _find_previous_items(profile, state.block_position, keys, event.time_ms)
    if not 0 < state.cluster_number <= live.pool.first_uncoded_cluster:
        # A wrap loses a node without a block silently, so a deletion must be able to derive that user's cluster.
        has_code = event.item_code != NO_INDEX and (user.index != NO_INDEX or not event.is_read)
        state.cluster_number = 1 + (event.item_code if has_code else get_uncoded_cluster(live.pool, profile.id_hash))
    profile.cluster_number = state.cluster_number
    # A new item depends on its first users, so any history in the version gives them full influence in the queues.
    is_new_item, has_history = key >= live.items.known_count, view_history_header(profile.history, 0).item_count != 0
    level_factor = _get_level_factor(state, profile, 1 if is_new_item and has_history else writer.established_degree)
    level = MAX_POOL_LEVEL * level_factor * math.sqrt(min(event.weight, 1))
    activity.pool_level = math.ceil(level if is_new_item else level / KNOWN_LEVEL_DIVISOR)
    activity.cluster = get_home_cluster(profile)
    state.activity -= is_retry


@compile_entry
def apply_user_events(writer: UserWriter, columns: EventColumns, start: int, end: int, partition_mask: int) -> None:
    """Apply the rows from `start` to `end` whose partitions have a bit in `partition_mask`. Write their activities."""
    rows, block = writer.rows, writer.block
    while start < end:
        count, size = 0, 0
        while start < end and count < LOOKUP_BLOCK_LENGTH:
            rows[count] = start
            start, count = start + 1, count + (partition_mask >> columns.partitions[start] & 1)
        for number in range(count):
            prefetch_element(columns.events, rows[number])
            prefetch_element(writer.activities, rows[number])
            prefetch_element(writer.keys, KEYS_PER_ACTIVITY * rows[number])
            size += encode_id(columns.user_ids, rows[number], block.encoded_ids[size:])
        find_profiles(writer.graph, writer.live, block.encoded_ids, block.lookups[:count], writer.profiles)
        for number in range(count):
            writer.activity_count = rows[number]
            writer.activities[rows[number]].number = columns.first_number + rows[number]
            _apply_event(writer, block.lookups[number], writer.profiles[number], columns.events[rows[number]])
