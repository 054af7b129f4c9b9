"""Fuses the candidate sources of each request of a batch, and selects the results."""

import numpy as np

from coengage.index.formats import (
    ENTRY_SIZE,
    FUSED_POPULAR_LENGTH,
    ITEM_IDS,
    POPULAR_LENGTH,
    ROW_HEADER,
    ROW_HEADER_SIZE,
)
from coengage.index.tables import PART, find_part, get_table, locate_cell
from coengage.jit.intrinsics import (
    compile_entry,
    compile_helper,
    compile_inline,
    load_acquire,
    load_i64,
    prefetch,
    prefetch_pointers,
    to_int64,
    view_array,
    view_struct,
)
from coengage.jit.memory import CACHE_LINE_SIZE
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
from coengage.retrieval.filters import select_filtered
from coengage.retrieval.live_lists import (
    HASH_SIZE,
)
from coengage.retrieval.live_state import LIVE_STATE
from coengage.retrieval.planning import REQUEST, REQUEST_SIZE, SEED_LIST, SEED_LIST_SIZE
from coengage.retrieval.profiles import locate_seen_items
from coengage.retrieval.requests import FALLBACK, MAX_COUNT
from coengage.retrieval.response_json import prefetch_ids, reset_writer, write_response
from coengage.retrieval.selection import RESULT, RESULT_SIZE, TOTAL_SCORE
from coengage.retrieval.trending import FULL_VALUE, refresh_trending, stage_replies

MAX_CLUSTER_LIST_LENGTH = 1024
# The last code is the user's second interest. A prefix of its list gets a share of cluster_weight.
SECOND_LIST_LENGTH = 64
SECOND_LIST_SHARE = 0.3
_REPLY_LINES_PER_REQUEST = 48
MIN_POOL_WEIGHT = 32  # A lighter pool is normalized as if it had this many full entries, so that a few weigh little.


@compile_helper
def _stage_row(accumulator: int, row: int, max_length: int, weight: float) -> None:
    header = view_struct(row, ROW_HEADER)
    stage_entries(accumulator, row + ROW_HEADER_SIZE, min(max_length, to_int64(header.length)), weight * header.scale)


@compile_helper
def _gather_lists(context_address: int, request_address: int) -> None:
    """Locate the request's remote lists in the replies, and prefetch the headers of all its lists."""
    context, request = view_struct(context_address, CONTEXT), view_struct(request_address, REQUEST)
    cursors = view_array(context.reply_cursors, np.int64)
    for address in range(request.lists, request.lists_end, SEED_LIST_SIZE):
        seed_list = view_struct(address, SEED_LIST)
        if seed_list.row == 0:
            shard = view_struct(seed_list.part, PART).shard
            seed_list.row = cursors[shard]
            cursors[shard] += ROW_HEADER_SIZE + ENTRY_SIZE * view_struct(seed_list.row, ROW_HEADER).length
    for line in range(1, 4 + _REPLY_LINES_PER_REQUEST // context.shard_count):
        prefetch_pointers(
            context.reply_cursors, context.reply_cursors + 16 * context.shard_count, 8, CACHE_LINE_SIZE * line
        )
    prefetch(request.cluster_list)
    prefetch(request.second_cluster_list)
    prefetch_pointers(request.lists, request.lists_end, SEED_LIST_SIZE, 0)


@compile_inline
def _prefetch_entries(row: int, max_length: int) -> None:
    for offset in range(0, ENTRY_SIZE * min(max_length, view_struct(row, ROW_HEADER).length), CACHE_LINE_SIZE):
        prefetch(row + CACHE_LINE_SIZE + offset)


@compile_helper
def _stage_seed_lists(context_address: int, request_address: int, share: float) -> None:
    context, request = view_struct(context_address, CONTEXT), view_struct(request_address, REQUEST)
    for row, length in (
        (request.cluster_list, MAX_CLUSTER_LIST_LENGTH),
        (request.second_cluster_list, SECOND_LIST_LENGTH),
    ):
        if row != 0:
            _prefetch_entries(row, length)
    max_scale = 1e-100
    for address in range(request.lists, request.lists_end, SEED_LIST_SIZE):
        seed_list = view_struct(address, SEED_LIST)
        header = view_struct(seed_list.row, ROW_HEADER)
        max_scale = max(max_scale, np.float64(seed_list.weight) * header.scale)
        _prefetch_entries(seed_list.row, seed_list.length)
    for address in range(request.lists, request.lists_end, SEED_LIST_SIZE):
        seed_list = view_struct(address, SEED_LIST)
        _stage_row(context.accumulator, seed_list.row, seed_list.length, seed_list.weight * (MAX_FACTOR / max_scale))
    normalize_values(context.accumulator, to_int64(1), share, 0.0)


@compile_helper
def _stage_cluster_lists(accumulator: int, request_address: int, share: float) -> None:
    request = view_struct(request_address, REQUEST)
    if request.second_cluster_list != 0:
        _stage_row(accumulator, request.second_cluster_list, to_int64(SECOND_LIST_LENGTH), share * SECOND_LIST_SHARE)
        share *= 1 - SECOND_LIST_SHARE
    _stage_row(accumulator, request.cluster_list, to_int64(MAX_CLUSTER_LIST_LENGTH), share)


@compile_helper
def _stage_trending(context_address: int, share: float) -> None:
    context = view_struct(context_address, CONTEXT)
    start = view_struct(context.accumulator, ACCUMULATOR).end
    stage_live_list(context.accumulator, context.trending)
    normalize_values(context.accumulator, start, share, context.min_trending_weight * FULL_VALUE)


@compile_helper
def _rank_request(context_address: int, request_address: int) -> int:
    context, request = view_struct(context_address, CONTEXT), view_struct(request_address, REQUEST)
    accumulator = view_struct(context.accumulator, ACCUMULATOR)
    reset_accumulator(context.accumulator)
    trending_weight = context.trending_weight * context.trending_factor
    unit = TOTAL_SCORE / (1 + context.cluster_weight + context.pool_weight + trending_weight + context.popular_weight)
    _stage_seed_lists(context_address, request_address, unit)
    u2i2i_end, request.is_degraded = accumulator.end, False
    if request.codes != 0:
        request.is_degraded = stage_replies(context_address)
        normalize_values(context.accumulator, u2i2i_end, unit * context.pool_weight, MIN_POOL_WEIGHT * FULL_VALUE)
        _stage_cluster_lists(context.accumulator, request_address, unit * context.cluster_weight)
    u2u2i_end, can_fill = accumulator.end, request.sources & FALLBACK != 0
    if can_fill and trending_weight > 0:
        _stage_trending(context_address, unit * trending_weight)
    if can_fill and context.popular_weight > 0:
        _stage_row(context.accumulator, context.popular, to_int64(FUSED_POPULAR_LENGTH), unit * context.popular_weight)
    hidden_count = load_acquire(view_struct(context.live_state, LIVE_STATE).hidden_count)
    while True:
        fallback_end = accumulator.end
        for profile in (request.profile * request.exclude_seen, request.request_profile):
            if profile != 0:
                stage_live_list(context.accumulator, locate_seen_items(profile))
        fill_length = min(request.count + accumulator.end - fallback_end + hidden_count, POPULAR_LENGTH)
        sum_entries(context.accumulator, u2i2i_end, u2u2i_end, fallback_end)
        count = select_filtered(context_address, request.count, request.results, hidden_count != 0)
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
            result.text = locate_cell(find_part(table, key), key)
        else:
            result.text = get_hashed_text(context.accumulator, key) + HASH_SIZE


@compile_inline
def _open_replies(context_address: int, cursors_address: int, is_first: bool) -> None:
    context, cursors = view_struct(context_address, CONTEXT), view_array(cursors_address, np.int64)
    context.reply_cursors, context.queue_cursors = cursors_address, cursors_address + 8 * context.shard_count
    for shard in range(context.shard_count):
        if is_first and cursors[shard] != 0:
            cursors[context.shard_count + shard] = cursors[shard] + load_i64(cursors[shard])
            cursors[shard] += 8


@compile_entry
def rank_requests(
    context_address: int,
    cursors: int,
    requests: int,
    start: int,
    end: int,
    results: int,
    with_trending: bool,
    writer: int,
) -> int:
    """Score the requests from row `start` to `end`, from the replies to `plan_list_reads`.

    With a `writer`, write their responses. With 0, keep their consecutive results and return the end of those.
    """
    _open_replies(context_address, cursors, start == 0)
    if with_trending:
        refresh_trending(context_address, results)
    if writer != 0:
        reset_writer(writer)
    # Each request is ranked while the next one's lists and the previous one's IDs are loaded into the cache.
    for row in range(start - 1, end + 1):
        address = requests + REQUEST_SIZE * row
        if row + 1 < end:
            _gather_lists(context_address, address + REQUEST_SIZE)
        if start <= row < end:
            request = view_struct(address, REQUEST)
            request.results = results + RESULT_SIZE * MAX_COUNT * (row & (writer != 0))
            request.results_end = request.results + RESULT_SIZE * _rank_request(context_address, address)
            _locate_texts(context_address, request.results, request.results_end)
            if writer == 0:
                results = request.results_end
            else:
                prefetch_ids(writer, address)
        if row > start and writer != 0:
            write_response(writer, address - REQUEST_SIZE)
    return results
