"""Fuses the candidate sources of each request of a batch, and selects the results."""

import math

import numpy as np

from coengage.core.intrinsics import (
    compile_entry,
    compile_helper,
    compile_inline,
    load_acquire,
    load_i64,
    load_u32,
    prefetch,
    store_u8,
    store_u32,
    to_int64,
    view_array,
    view_struct,
)
from coengage.retrieval.accumulator import (
    ACCUMULATOR,
    MAX_FACTOR,
    get_hashed_text,
    normalize_values,
    reset_accumulator,
    stage_entries,
    stage_live_list,
    sum_entries,
)
from coengage.retrieval.context import CONTEXT
from coengage.retrieval.formats import (
    ENTRY_SIZE,
    FIRST_LIVE_KEY,
    FUSED_POPULAR_LENGTH,
    ITEM_IDS,
    LEVEL_OFFSET,
    MAX_LEVEL,
    POPULAR_LENGTH,
    ROW_HEADER,
    ROW_HEADER_SIZE,
)
from coengage.retrieval.live_lists import (
    HASH_SIZE,
    LIVE_LIST,
    LIVE_LIST_HEADER_SIZE,
    write_hashed_text,
    write_live_list_header,
)
from coengage.retrieval.live_state import LIVE_STATE, is_bit_set
from coengage.retrieval.memory import CACHE_LINE_SIZE
from coengage.retrieval.planning import REQUEST, REQUEST_SIZE, SEED_LIST, SEED_LIST_SIZE
from coengage.retrieval.profiles import locate_seen_items
from coengage.retrieval.record_store import find_record
from coengage.retrieval.requests import FALLBACK
from coengage.retrieval.selection import RESULT, RESULT_SIZE, SCORE_SHIFT, SOURCE_BIT_COUNT, select_results
from coengage.retrieval.tables import LOCAL, PART, find_part, get_table, locate_cell
from coengage.retrieval.texts import hash_text

TRENDING_LENGTH = 200
MAX_CLUSTER_LIST_LENGTH = 1024
# Live sources are normalized as if they had at least this many full entries, so that a few weigh little.
MIN_POOL_WEIGHT = 32
MIN_TRENDING_WEIGHT = 256
TRENDING_USER_DISCOUNT = 2  # An item trends by the number of its users beyond these.

_FULL_VALUE = float(MAX_LEVEL**2)


@compile_helper
def _stage_replies(context_address: int) -> bool:
    """Stage the next live list of every shard, and return whether one is degraded."""
    context = view_struct(context_address, CONTEXT)
    cursors, is_degraded = view_array(context.queue_cursors, np.int64), False
    for shard in range(context.shard_count):
        header = view_struct(cursors[shard], LIVE_LIST)
        stage_live_list(context.accumulator, cursors[shard])
        is_degraded |= header.is_degraded
        cursors[shard] += header.byte_count
    return is_degraded


@compile_helper
def _stage_row(accumulator: int, row: int, max_length: int, weight: float) -> None:
    header = view_struct(row, ROW_HEADER)
    stage_entries(accumulator, row + ROW_HEADER_SIZE, min(max_length, to_int64(header.length)), weight * header.scale)


@compile_helper
def _refresh_trending(context_address: int, results: int) -> None:
    """Merge the shards' trending samples into the context's trending list."""
    context = view_struct(context_address, CONTEXT)
    accumulator = context.accumulator
    reset_accumulator(accumulator)
    _stage_replies(context_address)
    end = view_struct(accumulator, ACCUMULATOR).end
    sum_entries(accumulator, end, end, end)
    count = select_results(accumulator, to_int64(TRENDING_LENGTH), results)
    entries_end, max_weight = context.trending + LIVE_LIST_HEADER_SIZE, 0.0
    for row in range(count):
        result = view_struct(results + RESULT_SIZE * row, RESULT)
        score = ((result.score_and_sources >> SOURCE_BIT_COUNT) - 1) << SCORE_SHIFT
        weight = score / _FULL_VALUE - TRENDING_USER_DISCOUNT
        if weight <= 0:
            count = row
            break
        max_weight = max(max_weight, weight)
        store_u32(entries_end, result.key if result.key < context.item_count else FIRST_LIVE_KEY)
        store_u8(entries_end + LEVEL_OFFSET, int(math.ceil(MAX_LEVEL * math.sqrt(weight / max_weight))))  # noqa: RUF046
        entries_end += ENTRY_SIZE
    end = entries_end
    for row in range(count):
        key = to_int64(view_struct(results + RESULT_SIZE * row, RESULT).key)
        if key >= context.item_count:
            hashed_text = get_hashed_text(accumulator, key)
            end = write_hashed_text(end, load_u32(hashed_text), hashed_text + HASH_SIZE)
    write_live_list_header(context.trending, entries_end, end, False)
    context.min_trending_weight = MIN_TRENDING_WEIGHT / max_weight


@compile_helper
def _gather_lists(context_address: int, request_address: int) -> None:
    """Locate the request's remote lists in the replies, and prefetch the headers of all its lists."""
    request = view_struct(request_address, REQUEST)
    cursors = view_array(view_struct(context_address, CONTEXT).reply_cursors, np.int64)
    prefetch(request.cluster_list)
    for address in range(request.lists, request.lists_end, SEED_LIST_SIZE):
        seed_list = view_struct(address, SEED_LIST)
        if seed_list.row == 0:
            shard = view_struct(seed_list.part, PART).shard
            seed_list.row = cursors[shard]
            cursors[shard] += ROW_HEADER_SIZE + ENTRY_SIZE * view_struct(seed_list.row, ROW_HEADER).length
        prefetch(seed_list.row)


@compile_inline
def _prefetch_entries(row: int, length: int) -> None:
    for offset in range(0, ENTRY_SIZE * length, CACHE_LINE_SIZE):
        prefetch(row + CACHE_LINE_SIZE + offset)


@compile_helper
def _stage_seed_lists(context_address: int, request_address: int) -> None:
    context, request = view_struct(context_address, CONTEXT), view_struct(request_address, REQUEST)
    max_scale = 1e-100
    for address in range(request.lists, request.lists_end, SEED_LIST_SIZE):
        seed_list = view_struct(address, SEED_LIST)
        header = view_struct(seed_list.row, ROW_HEADER)
        max_scale = max(max_scale, np.float64(seed_list.weight) * header.scale)
        _prefetch_entries(seed_list.row, min(seed_list.length, to_int64(header.length)))
    for address in range(request.lists, request.lists_end, SEED_LIST_SIZE):
        seed_list = view_struct(address, SEED_LIST)
        _stage_row(context.accumulator, seed_list.row, seed_list.length, seed_list.weight * (MAX_FACTOR / max_scale))
    normalize_values(context.accumulator, to_int64(1), context.item_share, 0.0)


@compile_helper
def _stage_trending(context_address: int, share: float) -> None:
    context = view_struct(context_address, CONTEXT)
    start = view_struct(context.accumulator, ACCUMULATOR).end
    stage_live_list(context.accumulator, context.trending)
    normalize_values(context.accumulator, start, share, context.min_trending_weight * _FULL_VALUE)


@compile_helper
def _is_hidden(context_address: int, key: int) -> bool:
    context = view_struct(context_address, CONTEXT)
    live_state = view_struct(context.live_state, LIVE_STATE)
    if key < context.item_count:
        return is_bit_set(live_state.hidden_items, key)
    text = get_hashed_text(context.accumulator, key) + HASH_SIZE
    return find_record(live_state.hidden_new_items, hash_text(text), text)[0] != 0


@compile_helper
def _select_visible(context_address: int, request_address: int, hidden_count: int) -> int:
    """Select the results. All candidates are checked only if a result is hidden."""
    context, request = view_struct(context_address, CONTEXT), view_struct(request_address, REQUEST)
    accumulator = view_struct(context.accumulator, ACCUMULATOR)
    count = select_results(context.accumulator, request.count, request.results)
    for row in range(count if hidden_count != 0 else 0):
        if _is_hidden(context_address, to_int64(view_struct(request.results + RESULT_SIZE * row, RESULT).key)):
            for position in range(1, accumulator.end):
                if _is_hidden(context_address, load_u32(accumulator.keys + 4 * position)):
                    store_u32(accumulator.scores + 4 * position, -1)
            return select_results(context.accumulator, request.count, request.results)
    return count


@compile_helper
def _rank_request(context_address: int, request_address: int) -> int:
    context, request = view_struct(context_address, CONTEXT), view_struct(request_address, REQUEST)
    accumulator = view_struct(context.accumulator, ACCUMULATOR)
    reset_accumulator(context.accumulator)
    _stage_seed_lists(context_address, request_address)
    u2i2i_end, request.is_degraded = accumulator.end, False
    if request.codes != 0:
        request.is_degraded = _stage_replies(context_address)
        normalize_values(context.accumulator, u2i2i_end, context.pool_share, MIN_POOL_WEIGHT * _FULL_VALUE)
        _stage_row(context.accumulator, request.cluster_list, to_int64(MAX_CLUSTER_LIST_LENGTH), context.cluster_share)
    u2u2i_end, can_fill = accumulator.end, request.sources & FALLBACK != 0
    if can_fill and context.trending_share > 0:
        _stage_trending(context_address, context.trending_share)
    if can_fill and context.popular_share > 0:
        _stage_row(context.accumulator, context.popular, to_int64(FUSED_POPULAR_LENGTH), context.popular_share)
    hidden_count = load_acquire(view_struct(context.live_state, LIVE_STATE).hidden_count)
    while True:
        fallback_end = accumulator.end
        for profile in (request.profile * request.exclude_seen, request.request_profile):
            if profile != 0:
                stage_live_list(context.accumulator, locate_seen_items(profile))
        fill_length = min(request.count + accumulator.end - fallback_end + hidden_count, POPULAR_LENGTH)
        sum_entries(context.accumulator, u2i2i_end, u2u2i_end, fallback_end)
        count = _select_visible(context_address, request_address, hidden_count)
        if count == request.count or not can_fill:
            return count
        _stage_trending(context_address, 0.0)
        _stage_row(context.accumulator, context.popular, fill_length, 0.0)
        can_fill = False


@compile_helper
def _locate_texts(context_address: int, results: int, results_end: int) -> None:
    """Set each result's `text` to its cell or text, or to the complement of the shard that has it."""
    context = view_struct(context_address, CONTEXT)
    table, item_count = get_table(context.tables, ITEM_IDS), context.item_count
    for address in range(results, results_end, RESULT_SIZE):
        result = view_struct(address, RESULT)
        key = to_int64(result.key)
        if key < item_count:
            part = find_part(table, key)
            shard = view_struct(part, PART).shard
            result.text = locate_cell(part, key) if shard == LOCAL else ~shard
        else:
            result.text = get_hashed_text(context.accumulator, key) + HASH_SIZE


@compile_entry
def rank_requests(context_address: int, requests: int, request_count: int, results: int, with_trending: bool) -> int:
    """Score the requests from the replies to `plan_list_reads`. Return the end of their consecutive results."""
    context = view_struct(context_address, CONTEXT)
    cursors = view_array(context.reply_cursors, np.int64)
    for shard in range(context.shard_count):
        if cursors[shard] != 0:
            view_array(context.queue_cursors, np.int64)[shard] = cursors[shard] + load_i64(cursors[shard])
            cursors[shard] += 8
    if with_trending:
        _refresh_trending(context_address, results)
    requests_end = requests + REQUEST_SIZE * request_count
    for address in range(requests - REQUEST_SIZE, requests_end, REQUEST_SIZE):
        if address + REQUEST_SIZE < requests_end:
            _gather_lists(context_address, address + REQUEST_SIZE)
        if address >= requests:
            request = view_struct(address, REQUEST)
            request.results = results
            results += RESULT_SIZE * _rank_request(context_address, address)
            request.results_end = results
            _locate_texts(context_address, request.results, results)
    return results
