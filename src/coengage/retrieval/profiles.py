"""A user's profile, computed by the user's shard from the history and the live events.

A profile is CODE_COUNT uint32 codes, a uint32 seed count, that many SEED records, and the seen items
as a live list.
"""

import numpy as np

from coengage.index.formats import (
    CODE_COUNT,
    ENTRY_SIZE,
    FIRST_LIVE_KEY,
    HISTORIES,
    LEVEL_OFFSET,
    NO_INDEX,
    ROW_HEADER,
    ROW_HEADER_SIZE,
    SEED_LEVEL_MASK,
    SEED_LEVEL_SCALE,
    TIE_FLAG,
    USER_IDS,
    compute_seed_levels,
)
from coengage.index.tables import (
    LOOKUP,
    LOOKUP_SIZE,
    find_nodes,
    find_part,
    get_code,
    get_table,
    locate_offset,
    locate_row,
)
from coengage.jit.intrinsics import (
    compile_helper,
    compile_inline,
    copy_bytes,
    fill_bytes,
    load_acquire,
    load_u8,
    load_u16,
    load_u32,
    prefetch,
    store_u16,
    store_u32,
    view_struct,
)
from coengage.jit.memory import CACHE_LINE_SIZE
from coengage.retrieval.context import CONTEXT
from coengage.retrieval.live_lists import LIVE_LIST_HEADER_SIZE, finish_live_list
from coengage.retrieval.live_state import (
    EVENT_COUNT_OFFSET,
    LIVE_STATE,
    MAX_LIVE_EVENTS,
    USER,
    get_home_cluster,
    is_bit_set,
)
from coengage.retrieval.messages import CODES_SIZE
from coengage.retrieval.record_store import find_record, locate_bucket, prefetch_record

SEED = np.dtype([("index", "<u4"), ("level", "u1"), ("newer_count", "u1")])
SEED_SIZE = SEED.itemsize
PROFILE_HEADER_SIZE = CODES_SIZE + 4
MAX_SEEDS = 256
SEED_TABLE_LENGTH = 1024

_EVENT_WEIGHTS = np.expm1(np.arange(TIE_FLAG) / SEED_LEVEL_SCALE)
_SUMMED_LEVELS = compute_seed_levels(_EVENT_WEIGHTS[:, None] + _EVENT_WEIGHTS)


@compile_inline
def locate_seen_items(profile: int) -> int:
    return profile + PROFILE_HEADER_SIZE + SEED_SIZE * load_u32(profile + CODES_SIZE)


@compile_helper
def find_users(context_address: int, text: int, count: int) -> int:
    """Fill the context's lookups, without deleted users, and prefetch the live records. Return the texts' end."""
    context = view_struct(context_address, CONTEXT)
    live_state = view_struct(context.live_state, LIVE_STATE)
    end = find_nodes(get_table(context.tables, USER_IDS), text, count, context.lookups)
    has_deleted_users = load_acquire(live_state.deleted_count) != 0
    for row in range(count):
        lookup = view_struct(context.lookups + LOOKUP_SIZE * row, LOOKUP)
        prefetch(locate_bucket(live_state.users, lookup.id_hash))
        if has_deleted_users and lookup.index != NO_INDEX and is_bit_set(live_state.deleted_users, lookup.index):
            lookup.index, lookup.code_count = NO_INDEX, 0
    for row in range(count):
        prefetch_record(live_state.users, view_struct(context.lookups + LOOKUP_SIZE * row, LOOKUP).id_hash)
    return end


@compile_helper
def _write_seeds(context_address: int, seeds: int, events: int, event_count: int, history: int, length: int) -> int:
    """Merge the newest live events and then the history into distinct seeds, and return their count.

    An item's live weights are summed. The history may already hold those events, so the larger weight wins.
    """
    context = view_struct(context_address, CONTEXT)
    positions, rank_limit = context.seed_positions, context.seed_rank_limit
    fill_bytes(positions, 2 * SEED_TABLE_LENGTH, 0)
    live_count, seed_count, newer_count = min(event_count, MAX_SEEDS), 0, 0
    for step in range(live_count + length):
        is_live = step < live_count
        entry = (
            events + ENTRY_SIZE * (event_count - 1 - step) if is_live else history + ENTRY_SIZE * (step - live_count)
        )
        index, flags = load_u32(entry), load_u8(entry + LEVEL_OFFSET)
        if index < FIRST_LIVE_KEY:
            bucket, level = index % SEED_TABLE_LENGTH, flags & SEED_LEVEL_MASK
            position = load_u16(positions + 2 * bucket)
            while position != 0 and load_u32(seeds + SEED_SIZE * (position - 1)) != index:
                bucket = (bucket + 1) % SEED_TABLE_LENGTH
                position = load_u16(positions + 2 * bucket)
            if position == 0:
                seed = view_struct(seeds + SEED_SIZE * seed_count, SEED)
                seed.index, seed.level, seed.newer_count = index, level, newer_count
                seed_count += 1
                store_u16(positions + 2 * bucket, seed_count * is_live)
            else:
                seed = view_struct(seeds + SEED_SIZE * (position - 1), SEED)
                seed.level = _SUMMED_LEVELS[seed.level, level] if is_live else max(seed.level, level)
        newer_count = newer_count if flags & TIE_FLAG else seed_count
        if newer_count >= rank_limit or seed_count == MAX_SEEDS:
            break
    return seed_count


@compile_helper
def _write_profile(context_address: int, lookup_address: int, profile: int) -> int:
    context, lookup = view_struct(context_address, CONTEXT), view_struct(lookup_address, LOOKUP)
    live_state = view_struct(context.live_state, LIVE_STATE)
    events, event_count, history, length = profile, 0, profile, 0
    if lookup.record != 0:
        events = lookup.record + max(0, view_struct(lookup.record, USER).entries_offset)
        # The bounds keep a reader that the writer has overrun inside the mapping.
        event_count = min(max(0, load_acquire(lookup.record + EVENT_COUNT_OFFSET)), MAX_LIVE_EVENTS)
    if lookup.index != NO_INDEX:
        row = locate_row(lookup.part, lookup.index)
        history, length = row + ROW_HEADER_SIZE, view_struct(row, ROW_HEADER).length
    store_u32(profile, get_home_cluster(live_state.pool, lookup_address))
    for column in range(1, CODE_COUNT):
        store_u32(profile + 4 * column, get_code(lookup_address, column))
    seeds = profile + PROFILE_HEADER_SIZE
    store_u32(profile + CODES_SIZE, _write_seeds(context_address, seeds, events, event_count, history, length))
    seen_items = locate_seen_items(profile)
    live_end = seen_items + LIVE_LIST_HEADER_SIZE + ENTRY_SIZE * event_count
    copy_bytes(seen_items + LIVE_LIST_HEADER_SIZE, events, ENTRY_SIZE * event_count)
    copy_bytes(live_end, history, ENTRY_SIZE * length)
    return finish_live_list(live_state.new_items, seen_items, live_end, live_end + ENTRY_SIZE * length)


@compile_helper
def write_profiles(context_address: int, count: int, target: int) -> int:
    """Write the profiles of the users that `find_users` found, and return their end."""
    context = view_struct(context_address, CONTEXT)
    addresses = range(context.lookups, context.lookups + LOOKUP_SIZE * count, LOOKUP_SIZE)
    for address in addresses:
        lookup = view_struct(address, LOOKUP)
        if lookup.index != NO_INDEX:
            lookup.part = find_part(get_table(context.tables, HISTORIES), lookup.index)
            prefetch(locate_offset(lookup.part, lookup.index))
    for address in addresses:
        lookup = view_struct(address, LOOKUP)
        lookup.record, _ = find_record(view_struct(context.live_state, LIVE_STATE).users, lookup.id_hash, lookup.text)
        if lookup.index != NO_INDEX:
            for line in range(3):
                prefetch(locate_row(lookup.part, lookup.index) + CACHE_LINE_SIZE * line)
    for address in addresses:
        target = _write_profile(context_address, address, target)
    return target
