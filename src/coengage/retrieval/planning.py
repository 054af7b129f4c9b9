"""The steps of a batch before its ranking: finding its users, their seeds and those seeds' lists."""

from coengage.index.encoded_ids import COPY_SIZE, ID_HEADER_SIZE, copy_id, get_encoded_size, measure_ids
from coengage.index.formats import NO_INDEX, ROW_PADDING
from coengage.index.strengths import STRENGTHS
from coengage.index.tables import find_nodes, find_part, get_code, get_list, prefetch_list
from coengage.jit.arrays import as_uint16, order_memory
from coengage.jit.intrinsics import compile_entry, compile_helper, compile_inline
from coengage.jit.types import Array, Bytes, UInt32
from coengage.live.item_queues import get_queue_id
from coengage.live.items import find_new_key, prefetch_new_item
from coengage.retrieval.context import Batch, Context, RequestState
from coengage.retrieval.feedback import prefetch_feedback, remove_disliked_seeds
from coengage.retrieval.messages import HEADER_SIZE, MAX_MESSAGE_SIZE, view_message_header
from coengage.retrieval.profiles import find_profiles, get_home_cluster
from coengage.retrieval.requests import (
    MAX_COUNT,
    MAX_EXCLUDE_ITEMS,
    MAX_SEED_ITEMS,
    MAX_TERM_BYTES,
    MAX_TERM_COUNT,
    U2I2I,
)
from coengage.retrieval.routing import OPTIONS_SIZE, REQUEST_HEADER_SIZE, view_options
from coengage.retrieval.seeds import MAX_QUEUE_SEEDS, QueueSeed, Seed, get_age_weight, select_seeds
from coengage.retrieval.sources.item_queues import has_queue_entries

_USER_SEED_RATIO = 0.25  # The summed weight of a user's own seeds, relative to that of a request's seed items.


@compile_inline
def _split_terms(data: Bytes, count: int) -> tuple[Bytes, Bytes]:
    """Return the first `count` encoded terms of `data`, and the rest."""
    size = 0
    for _ in range(count):
        term_size = get_encoded_size(data[size:])
        size += term_size
        if count > 2 * MAX_TERM_COUNT or term_size > ID_HEADER_SIZE + MAX_TERM_BYTES or size + COPY_SIZE > len(data):
            raise ValueError("a list of terms is malformed")
    return data[:size], data[size:]


@compile_entry
def open_batch(context: Context, batch: Batch, message: Bytes) -> None:
    """Read the requests of `message`, and find their users."""
    if not HEADER_SIZE + ROW_PADDING <= len(message) <= MAX_MESSAGE_SIZE or view_message_header(message, 0).count > len(
        batch.requests
    ):
        raise ValueError("the size or the count is out of range")
    batch.request_count, data = view_message_header(message, 0).count, message[HEADER_SIZE:]
    user_ids, listed_keys = context.user_ids, batch.listed_keys
    for row in range(batch.request_count):
        request, lengths = batch.requests[row], as_uint16(data[OPTIONS_SIZE:])
        seed_count, excluded_count = lengths[0], lengths[1]
        request.options, request.profile, data = view_options(data, 0), batch.profiles[row], data[REQUEST_HEADER_SIZE:]
        if (
            not 1 <= request.options.count <= MAX_COUNT
            or seed_count > MAX_SEED_ITEMS
            or excluded_count > MAX_EXCLUDE_ITEMS
        ):
            raise ValueError("a request exceeds a limit")
        listed_count = seed_count + excluded_count
        size, user_id_size = measure_ids(data, 1 + listed_count), copy_id(user_ids, data)
        request.listed_ids, request.listed_keys = data[user_id_size:], listed_keys[:listed_count]
        request.listed_seed_count, request.is_binary = seed_count, request.options.is_binary
        request.is_similar = request.options.is_similar and seed_count == 1 and request.options.sources == U2I2I
        data, user_ids, listed_keys = data[size:], user_ids[user_id_size:], listed_keys[listed_count:]
        request.filter, data = _split_terms(data, lengths[2])
        request.exclude_filter, data = _split_terms(data, lengths[3] + lengths[4])  # With the scenario's.
        request.max_per_value, data = _split_terms(data, lengths[5])
    user_ids = context.user_ids
    for start in range(0, batch.request_count, len(context.lookups)):
        lookups = context.lookups[: batch.request_count - start]
        user_ids = user_ids[find_profiles(context.graph, context.live, user_ids, lookups, batch.profiles[start:]) :]
    if context.live.feedback.is_used:
        prefetch_feedback(context.user_feedback, context.live, batch.profiles[: batch.request_count])
    batch.peer_new_ids = message[:0]


@compile_inline
def _is_first_occurrence(keys: Array[UInt32], row: int) -> bool:
    is_first = True
    for earlier_row in range(row):
        is_first &= keys[earlier_row] != keys[row]
    return is_first


@compile_helper
def is_new_seed(context: Context, keys: Array[UInt32], row: int) -> bool:
    """Return whether the seed item at `row` counts toward `new_seed_count`."""
    live = context.live
    if not (live.items.known_count <= keys[row] < NO_INDEX and _is_first_occurrence(keys, row)):
        return False
    return has_queue_entries(live.item_queues, get_queue_id(live.items, keys[row]))


@compile_helper
def resolve_added_items(context: Context, request: RequestState) -> bool:
    """Fill the `listed_keys` of items that have got a key since the last attempt, and return whether there are any."""
    item_ids, keys, has_added_items = request.listed_ids, request.listed_keys, False
    order_memory()
    if request.new_item_count == context.live.items.totals.new_count:
        return False
    request.new_item_count = context.live.items.totals.new_count
    order_memory()
    for row in range(len(keys)):
        if keys[row] == NO_INDEX:
            keys[row] = find_new_key(context.live.items, item_ids)
            has_added_items |= keys[row] != NO_INDEX
        item_ids = item_ids[get_encoded_size(item_ids) :]
    return has_added_items


@compile_helper
def _resolve_listed_items(context: Context, request: RequestState, seeds: Array[Seed]) -> int:
    """Fill `listed_keys`. Write the distinct seed items that the version knows to `seeds`, and return their number."""
    item_ids, keys, seed_count = request.listed_ids, request.listed_keys, 0
    request.new_item_count = context.live.items.totals.new_count
    order_memory()
    for start in range(0, len(keys), len(context.lookups)):
        lookups = context.lookups[: len(keys) - start]
        item_ids = item_ids[find_nodes(context.graph.item_ids, item_ids, lookups) :]
        for are_buckets_cached in (False, True):
            for row in range(len(lookups)):
                if lookups[row].index == NO_INDEX:
                    prefetch_new_item(context.live.items, lookups[row].id_hash, are_buckets_cached)
        for row in range(start, start + len(lookups)):
            lookup = lookups[row - start]
            is_known, code = lookup.index != NO_INDEX, get_code(lookup.codes, 0)
            keys[row] = lookup.index if is_known else find_new_key(context.live.items, lookup.encoded_id)
            is_seed = row < request.listed_seed_count and keys[row] < context.graph.item_ids.row_count
            if is_seed and _is_first_occurrence(keys, row):
                seed, seed_count = seeds[seed_count], seed_count + 1
                seed.key, seed.weight = keys[row], 1.0
                request.cluster = code if request.cluster == NO_INDEX else request.cluster
    request.new_seed_count = 0
    for row in range(request.listed_seed_count):
        request.new_seed_count += is_new_seed(context, keys, row)
    return seed_count


@compile_helper
def _choose_queue_seeds(context: Context, request: RequestState, seeds: Array[QueueSeed]) -> None:
    """Use the user's newest items, which `select_seeds` has just found, and the request's first seed items."""
    selector, items, now_ms = context.seed_selector, context.live.items, context.live.clock.now_ms
    count, user_weight = selector.newest_count, 0.0
    request.newest_time_ms = selector.newest_items[0].time_ms if count else 0
    for rank in range(count):
        item = selector.newest_items[rank]
        weight = STRENGTHS[item.level] * get_age_weight(selector, now_ms - item.time_ms) / (rank + 1) ** 2
        seeds[rank].queue_id, seeds[rank].weight = get_queue_id(items, item.key), weight
        user_weight += weight
    keys = request.listed_keys
    for row in range(min(request.listed_seed_count, MAX_QUEUE_SEEDS)):
        if keys[row] != NO_INDEX and _is_first_occurrence(keys, row):
            seeds[count].queue_id, seeds[count].weight = get_queue_id(items, keys[row]), 1.0
            count, request.newest_time_ms = count + 1, now_ms
    listed_count = count - selector.newest_count
    for rank in range(selector.newest_count if listed_count else 0):
        seeds[rank].weight *= _USER_SEED_RATIO * listed_count / user_weight
    request.queue_seeds = seeds[:count]


@compile_helper
def _append_user_seeds(context: Context, request: RequestState, seeds: Array[Seed], listed_count: int) -> int:
    """Append the user's seeds to the first `listed_count` of `seeds`, and return the number of all."""
    end = listed_count + select_seeds(context.seed_selector, context.live, request.profile, seeds[listed_count:])
    if context.live.feedback.is_used:
        user, selector = context.user_feedback, context.seed_selector
        end = listed_count + remove_disliked_seeds(
            user, context.live, request.profile, selector, seeds[listed_count:end]
        )
    if listed_count + request.new_seed_count != 0:
        user_weight = 0.0
        for row in range(listed_count, end):
            user_weight += seeds[row].weight
        for row in range(listed_count, end):
            seeds[row].weight *= _USER_SEED_RATIO * (listed_count + request.new_seed_count) / user_weight
    return end


@compile_helper
def _locate_lists(context: Context, seeds: Array[Seed]) -> None:
    for row in range(len(seeds)):
        seed = seeds[row]
        seed.words, seed.length = get_list(find_part(context.graph.item_lists, seed.key), seed.key)


@compile_inline
def _prefetch_lists(context: Context, seeds: Array[Seed]) -> None:
    for row in range(len(seeds)):
        prefetch_list(find_part(context.graph.item_lists, seeds[row].key), seeds[row].key)


@compile_entry
def choose_seeds(context: Context, batch: Batch) -> None:
    """Choose each request's cluster and seeds. Each request's lists are located while the next one's are prefetched."""
    free_seeds = batch.seeds
    for row in range(batch.request_count + 1):
        if row < batch.request_count:
            request = batch.requests[row]
            request.cluster = get_home_cluster(request.profile)
            seed_count = _resolve_listed_items(context, request, free_seeds)
            if request.options.sources & U2I2I:
                seed_count = _append_user_seeds(context, request, free_seeds, seed_count)
            request.seeds = free_seeds[: seed_count if request.options.sources & U2I2I else 0]
            free_seeds = free_seeds[len(request.seeds) :]
            _prefetch_lists(context, request.seeds)
            if request.options.sources & U2I2I:
                _choose_queue_seeds(context, request, batch.queue_seeds[2 * MAX_QUEUE_SEEDS * row :])
        if row > 0:
            _locate_lists(context, batch.requests[row - 1].seeds)
