"""The writer's kernels: they apply events and directives to the live state."""

import numpy as np

from coengage.index.formats import ENTRY_SIZE, LEVEL_OFFSET, MAX_LEVEL, NO_INDEX, TIE_FLAG
from coengage.index.tables import LOOKUP, LOOKUP_BLOCK_SIZE, LOOKUP_SIZE, get_code
from coengage.index.texts import get_text_size, hash_text
from coengage.jit.intrinsics import (
    compile_entry,
    compile_helper,
    copy_bytes,
    load_i64,
    load_u32,
    store_i64,
    store_release,
    store_u8,
    store_u32,
    to_int64,
    view_struct,
)
from coengage.jit.memory import define_struct
from coengage.retrieval.context import CONTEXT
from coengage.retrieval.id_set import set_membership
from coengage.retrieval.live_state import (
    EVENT_COUNT_OFFSET,
    LIVE_STATE,
    MAX_LIVE_EVENTS,
    RETAINED_LIVE_EVENTS,
    USER,
    USER_HEADER_SIZE,
    get_hash_cluster,
    get_home_cluster,
    locate_identities,
)
from coengage.retrieval.pool import add_to_pool, is_local_user, prefetch_queue, remove_from_pool
from coengage.retrieval.profiles import find_users
from coengage.retrieval.record_store import (
    RECORD,
    RECORD_HEADER_SIZE,
    allocate_record,
    find_record,
    get_live_key,
    needs_relocation,
    publish_record,
    remove_record,
)

# `time` is the acknowledgement time in seconds. `is_new` is false if the version has read the event.
EVENT = define_struct(
    "timestamp",
    "time",
    item_index=np.uint32,
    item_code=np.uint32,
    type_number=np.uint8,
    level=np.uint8,
    is_new=np.bool_,
)
EVENT_SIZE = EVENT.itemsize
# A user's activity counts events and halves every period. Beyond BUSY_ACTIVITY, the weight of the user's
# pool entries falls with its square.
ACTIVITY_PERIOD = 900
BUSY_ACTIVITY = 64
_TYPE_BITS = 8
_IDENTITY_SIZE = 8


@compile_helper
def _intern_id(store: int, text: int) -> int:
    """Return a record that holds only the ID."""
    id_hash = hash_text(text)
    record, bucket = find_record(store, id_hash, text)
    if record == 0 or needs_relocation(store, record):
        record = allocate_record(store, id_hash, text, RECORD_HEADER_SIZE + get_text_size(text))
        publish_record(bucket, record)
    return record


@compile_helper
def _reserve_event(users: int, user_hash: int, text: int) -> int:
    """Return the user's record with room for one event. Readers may hold the old record, so it is copied."""
    old_address, bucket = find_record(users, user_hash, text)
    old, count = view_struct(old_address, USER), 0
    if old_address != 0:
        if old.event_count < old.capacity and not needs_relocation(users, old_address):
            return old_address
        count = old.event_count if old.event_count < MAX_LIVE_EVENTS else RETAINED_LIVE_EVENTS
    capacity, entries_offset = min(max(4, 3 * count), MAX_LIVE_EVENTS), USER_HEADER_SIZE + get_text_size(text)
    address = allocate_record(users, user_hash, text, entries_offset + (ENTRY_SIZE + _IDENTITY_SIZE) * capacity)
    user = view_struct(address, USER)
    user.max_timestamp, user.inferred_code, user.activity, user.activity_period = -(1 << 62), NO_INDEX, 0, 0
    if old_address != 0:
        copy_bytes(
            address + RECORD_HEADER_SIZE, old_address + RECORD_HEADER_SIZE, USER_HEADER_SIZE - RECORD_HEADER_SIZE
        )
    user.event_count, user.capacity, user.entries_offset = count, capacity, entries_offset
    if count != 0:
        first = old.event_count - count
        copy_bytes(address + entries_offset, old_address + entries_offset + ENTRY_SIZE * first, ENTRY_SIZE * count)
        old_identities = locate_identities(old_address) + _IDENTITY_SIZE * first
        copy_bytes(locate_identities(address), old_identities, _IDENTITY_SIZE * count)
    publish_record(bucket, address)
    return address


@compile_helper
def _append_event(user_address: int, event_address: int, key: int) -> bool:
    """Append the event to the user's record. Return false if it is a retry."""
    user, event = view_struct(user_address, USER), view_struct(event_address, EVENT)
    entries, identities, count = user_address + user.entries_offset, locate_identities(user_address), user.event_count
    identity, is_tied = (event.timestamp << _TYPE_BITS) | event.type_number, False
    if event.timestamp <= user.max_timestamp and count != 0:
        for row in range(count):
            if load_i64(identities + _IDENTITY_SIZE * row) == identity and load_u32(entries + ENTRY_SIZE * row) == key:
                return False
        is_tied = (load_i64(identities + _IDENTITY_SIZE * (count - 1)) ^ identity) >> _TYPE_BITS == 0
    user.max_timestamp = max(user.max_timestamp, event.timestamp)
    store_i64(identities + _IDENTITY_SIZE * count, identity)
    store_u32(entries + ENTRY_SIZE * count, key)
    store_u8(entries + ENTRY_SIZE * count + LEVEL_OFFSET, event.level | (TIE_FLAG * is_tied))
    store_release(user_address + EVENT_COUNT_OFFSET, count + 1)
    return True


@compile_helper
def _apply_event(live_state_address: int, lookup_address: int, event_address: int, item_text: int) -> None:
    live_state, lookup = view_struct(live_state_address, LIVE_STATE), view_struct(lookup_address, LOOKUP)
    event = view_struct(event_address, EVENT)
    key = choice = to_int64(event.item_index)
    if key == NO_INDEX:
        item = _intern_id(live_state.new_items, item_text)
        key, choice = get_live_key(item), view_struct(item, RECORD).id_hash
    lookup.record = _reserve_event(live_state.users, lookup.id_hash, lookup.text)
    if event.is_new and not _append_event(lookup.record, event_address, key):
        return
    user = view_struct(lookup.record, USER)
    if user.inferred_code == NO_INDEX:
        user.inferred_code = event.item_code
    period = max(user.activity_period, event.time // ACTIVITY_PERIOD)
    user.activity = (user.activity >> min(31, period - user.activity_period)) + 1
    user.activity_period = period
    level = max(1, MAX_LEVEL * BUSY_ACTIVITY // max(BUSY_ACTIVITY, user.activity))
    cluster = get_home_cluster(live_state.pool, lookup_address)
    add_to_pool(live_state.pool, cluster, lookup.id_hash, key, choice, level, event.time)


@compile_entry
def apply_event_records(context_address: int, events: int, count: int, user_text: int, item_text: int) -> None:
    """Apply `count` EVENT records, whose users' and items' texts are consecutive. Skip other shards' users."""
    context = view_struct(context_address, CONTEXT)
    pool = view_struct(context.live_state, LIVE_STATE).pool
    for start in range(0, count, LOOKUP_BLOCK_SIZE):
        block_count = min(LOOKUP_BLOCK_SIZE, count - start)
        user_text = find_users(context_address, user_text, block_count)
        lookups = range(context.lookups, context.lookups + LOOKUP_SIZE * block_count, LOOKUP_SIZE)
        for lookup in lookups:
            if get_code(lookup, 0) != NO_INDEX:
                prefetch_queue(pool, get_code(lookup, 0), view_struct(lookup, LOOKUP).id_hash)
        for lookup in lookups:
            if is_local_user(pool, view_struct(lookup, LOOKUP).id_hash):
                _apply_event(context.live_state, lookup, events, item_text)
            events, item_text = events + EVENT_SIZE, item_text + get_text_size(item_text)


@compile_entry
def remove_live_user(context_address: int, text: int) -> None:
    context = view_struct(context_address, CONTEXT)
    live_state, lookup = view_struct(context.live_state, LIVE_STATE), view_struct(context.lookups, LOOKUP)
    find_users(context_address, text, to_int64(1))
    lookup.record, bucket = find_record(live_state.users, lookup.id_hash, text)
    pool = live_state.pool
    for cluster in (get_home_cluster(pool, context.lookups), get_hash_cluster(pool, lookup.id_hash)):
        if cluster != NO_INDEX:
            remove_from_pool(pool, cluster, lookup.id_hash)
    if lookup.record != 0:
        remove_record(bucket)


@compile_entry
def set_new_item_hidden(live_state_address: int, text: int, is_hidden: bool) -> bool:
    """Return whether the item was hidden before."""
    return set_membership(view_struct(live_state_address, LIVE_STATE).hidden_new_items, text, is_hidden)
