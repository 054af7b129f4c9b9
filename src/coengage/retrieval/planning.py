"""Turns a batch of requests into each round's messages."""

import numpy as np

from coengage.core.slots import SLOT_BITS
from coengage.events.schema import MAX_ID_BYTES
from coengage.index.formats import CLUSTER_LISTS, ITEM_IDS, ITEM_LISTS, NO_INDEX, USER_IDS
from coengage.index.tables import (
    LOCAL,
    PART,
    find_hot_row,
    find_part,
    get_table,
    locate_hot_entry,
    locate_offset,
    locate_row,
)
from coengage.index.texts import copy_text, get_slot, hash_text, write_text
from coengage.jit.intrinsics import (
    compile_entry,
    compile_helper,
    compile_inline,
    copy_bytes,
    load_u32,
    prefetch_pointers,
    store_u16,
    store_u32,
    to_int64,
    view_array,
    view_struct,
)
from coengage.jit.memory import define_struct
from coengage.retrieval.context import CONTEXT
from coengage.retrieval.live_lists import LIVE_LIST
from coengage.retrieval.messages import (
    CODES_SIZE,
    LIST_QUERY,
    LIST_QUERY_SIZE,
    READ_IDS,
    READ_LISTS,
    READ_PROFILES,
    append_query,
    append_queue_query,
    reset_outbox,
)
from coengage.retrieval.profiles import PROFILE_HEADER_SIZE, SEED, SEED_SIZE, locate_seen_items
from coengage.retrieval.requests import DEFAULT_COUNT, FALLBACK, MAX_COUNT, U2I2I, U2U2I
from coengage.retrieval.selection import RESULT, RESULT_SIZE

_OPTION_FIELDS = ("count", "sources", "exclude_seen")
PACKED_REQUEST = define_struct(*_OPTION_FIELDS, "user_id_length", user_id=f"S{MAX_ID_BYTES}")
_USER_ID_OFFSET = PACKED_REQUEST.itemsize - MAX_ID_BYTES
# `request_profile` (or 0) holds the request's own item lists. `codes` is 0 if no cluster is read.
REQUEST = define_struct(
    *_OPTION_FIELDS,
    "request_profile",
    *("user_hash", "profile", "codes", "cluster_list", "second_cluster_list"),
    *("lists", "lists_end", "results", "results_end", "is_degraded"),
)
# A seed's list. `row` is 0 while it is on the shard of `part`.
SEED_LIST = define_struct("row", "part", index=np.uint32, weight=np.float32, length=np.int64)
REQUEST_SIZE, SEED_LIST_SIZE = REQUEST.itemsize, SEED_LIST.itemsize
MAX_ENTRY_BUDGET = 32768
MIN_PREFIX_LENGTH = 4
_PREFETCHED_REQUESTS = 16
_ROUNDING_OFFSET = 0.2371  # Far from simple fractions, so that a rounding error never changes a prefix length.


@compile_inline
def _get_shard(id_hash: int, shard_count: int) -> int:
    return (get_slot(id_hash) * shard_count) >> SLOT_BITS


@compile_entry
def plan_profile_reads(context_address: int, requests: int, request_count: int, records: int, stride: int) -> bool:
    """Start a batch from PACKED_REQUEST `records`. Return false if one is out of range."""
    context = view_struct(context_address, CONTEXT)
    reset_outbox(context_address, READ_PROFILES, USER_IDS, False)
    text = context.lookups
    for row in range(request_count):
        request = view_struct(requests + REQUEST_SIZE * row, REQUEST)
        record = view_struct(records + stride * row, PACKED_REQUEST)
        if not (0 <= record.user_id_length <= MAX_ID_BYTES and 1 <= record.count <= MAX_COUNT):
            return False
        request.count, request.sources, request.exclude_seen = record.count, record.sources, record.exclude_seen != 0
        size = write_text(text, records + stride * row + _USER_ID_OFFSET, record.user_id_length) - text
        request.user_hash, request.request_profile = hash_text(text), 0
        copy_text(append_query(context.outbox, _get_shard(request.user_hash, context.shard_count), size), text)
    return True


@compile_helper
def _add_seeds(context_address: int, profile: int, target: int) -> int:
    """Until `_route_seeds`, each `row` is the address that it will read."""
    context = view_struct(context_address, CONTEXT)
    table, rank_weights = get_table(context.tables, ITEM_LISTS), view_array(context.rank_weights, np.float32)
    for seed_address in range(profile + PROFILE_HEADER_SIZE, locate_seen_items(profile), SEED_SIZE):
        seed, seed_list, index = view_struct(seed_address, SEED), view_struct(target, SEED_LIST), load_u32(seed_address)
        seed_list.index, seed_list.weight = index, np.float32(seed.level) * rank_weights[seed.newer_count]
        seed_list.part = part = find_part(table, index)
        is_local = view_struct(part, PART).shard == LOCAL
        seed_list.row = locate_offset(part, index) if is_local else locate_hot_entry(context.hot_table, index)
        target += SEED_LIST_SIZE
    return target


@compile_helper
def _route_seeds(context_address: int, request_address: int) -> None:
    """Divide the entry budget among the seeds by weight. Locate the local lists and request the others."""
    context, request = view_struct(context_address, CONTEXT), view_struct(request_address, REQUEST)
    lists, lists_end, total_weight = request.lists, request.lists_end, 0.0
    # Without the fallback, a small budget would shorten the response although the lists have more items.
    budget = context.entry_budget * max(1.0, request.count / DEFAULT_COUNT) if request.sources & FALLBACK else np.inf
    for address in range(lists, lists_end, SEED_LIST_SIZE):
        total_weight += view_struct(address, SEED_LIST).weight
    entries_per_weight = min(budget, MAX_ENTRY_BUDGET) / total_weight
    for address in range(lists, lists_end, SEED_LIST_SIZE):
        seed_list = view_struct(address, SEED_LIST)
        index, shard = to_int64(seed_list.index), view_struct(seed_list.part, PART).shard
        seed_list.length = max(MIN_PREFIX_LENGTH, int(seed_list.weight * entries_per_weight + _ROUNDING_OFFSET))
        seed_list.row = locate_row(seed_list.part, index) if shard == LOCAL else find_hot_row(context.hot_table, index)
        if seed_list.row == 0:
            query = view_struct(append_query(context.outbox, shard, LIST_QUERY_SIZE), LIST_QUERY)
            query.index, query.length = index, seed_list.length


@compile_helper
def _plan_cluster_reads(context_address: int, request_address: int) -> None:
    context, request = view_struct(context_address, CONTEXT), view_struct(request_address, REQUEST)
    codes = request.profile if load_u32(request.profile) != NO_INDEX else request.request_profile
    request.codes = request.cluster_list = request.second_cluster_list = 0
    if request.sources & U2U2I and codes != 0 and load_u32(codes) != NO_INDEX:
        table, second_code = get_table(context.tables, CLUSTER_LISTS), load_u32(codes + CODES_SIZE - 4)
        if second_code != NO_INDEX:
            request.second_cluster_list = locate_row(find_part(table, second_code), second_code)
        request.codes, request.cluster_list = codes, locate_row(find_part(table, load_u32(codes)), load_u32(codes))
        for shard in range(context.shard_count):
            query = append_queue_query(context.outbox, shard)
            copy_bytes(query, codes, CODES_SIZE)
            store_u16(query + CODES_SIZE, request.user_hash)


@compile_entry
def plan_list_reads(
    context_address: int, requests: int, request_count: int, reply_cursors: int, lists: int, with_trending: bool
) -> None:
    """Read the profiles from the replies, and write each request's SEED_LIST records from `lists` on."""
    context = view_struct(context_address, CONTEXT)
    reset_outbox(context_address, READ_LISTS, ITEM_LISTS, with_trending)
    cursors = view_array(reply_cursors, np.int64)
    addresses = range(requests, requests + REQUEST_SIZE * request_count, REQUEST_SIZE)
    for address in addresses:
        request = view_struct(address, REQUEST)
        shard = _get_shard(request.user_hash, context.shard_count)
        request.profile, request.lists = cursors[shard], lists
        seen_items = locate_seen_items(request.profile)
        cursors[shard] = seen_items + view_struct(seen_items, LIVE_LIST).byte_count
        for profile in (request.request_profile, request.profile):
            if profile != 0 and request.sources & U2I2I:
                lists = _add_seeds(context_address, profile, lists)
        request.lists_end = lists
    for row, address in enumerate(addresses):
        if row % _PREFETCHED_REQUESTS == 0:
            last_request = view_struct(
                requests + REQUEST_SIZE * (min(row + _PREFETCHED_REQUESTS, request_count) - 1), REQUEST
            )
            prefetch_pointers(view_struct(address, REQUEST).lists, last_request.lists_end, SEED_LIST_SIZE, 0)
        _route_seeds(context_address, address)
    for address in addresses:
        _plan_cluster_reads(context_address, address)


@compile_entry
def plan_id_reads(context_address: int, results: int, results_end: int) -> None:
    """Request the IDs of the results without a text."""
    context = view_struct(context_address, CONTEXT)
    reset_outbox(context_address, READ_IDS, ITEM_IDS, False)
    for address in range(results, results_end, RESULT_SIZE):
        result = view_struct(address, RESULT)
        if result.text < 0:
            store_u32(append_query(context.outbox, ~result.text, 4), result.key)
