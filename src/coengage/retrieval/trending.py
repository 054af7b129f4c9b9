"""Merges the shards' samples of live events into the trending list."""

import math

import numpy as np

from coengage.index.formats import (
    ENTRY_SIZE,
    FIRST_LIVE_KEY,
    LEVEL_OFFSET,
    MAX_LEVEL,
)
from coengage.jit.intrinsics import (
    compile_helper,
    load_u32,
    store_u8,
    store_u32,
    to_bool,
    to_int64,
    view_array,
    view_struct,
)
from coengage.retrieval.accumulator import (
    ACCUMULATOR,
    get_hashed_text,
    reset_accumulator,
    stage_live_list,
    sum_entries,
)
from coengage.retrieval.context import CONTEXT
from coengage.retrieval.live_lists import (
    HASH_SIZE,
    LIVE_LIST,
    LIVE_LIST_HEADER_SIZE,
    write_hashed_text,
    write_live_list_header,
)
from coengage.retrieval.selection import RESULT, RESULT_SIZE, SCORE_SHIFT, SOURCE_BIT_COUNT, select_results

TRENDING_LENGTH = 200
FULL_VALUE = float(MAX_LEVEL**2)  # Of one user's fresh entry.
_MIN_TOTAL_USERS = 256  # A smaller sample is normalized as if it had this size, so that a few users weigh little.
_MIN_SAMPLE_SHARE = 1 / 2048
_CONFIDENT_USERS = 4  # With fewer users, an item's weight is discounted.
_MAX_NEW_SHARE = 0.7


@compile_helper
def stage_replies(context_address: int) -> bool:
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
def refresh_trending(context_address: int, results: int) -> None:
    """Write the context's trending list. It weighs more as items that the version lacks take over the traffic."""
    context = view_struct(context_address, CONTEXT)
    accumulator, total_users = view_struct(context.accumulator, ACCUMULATOR), 0.0
    reset_accumulator(context.accumulator)
    stage_replies(context_address)
    for row in range(1, accumulator.end):
        total_users += load_u32(accumulator.values + 4 * row) / FULL_VALUE
    sum_entries(context.accumulator, accumulator.end, accumulator.end, accumulator.end)
    count = select_results(context.accumulator, to_int64(TRENDING_LENGTH), results)
    entries_end, max_weight, new_weight = context.trending + LIVE_LIST_HEADER_SIZE, 0.0, 0.0
    for row in range(count):
        result = view_struct(results + RESULT_SIZE * row, RESULT)
        users = (((result.score_and_sources >> SOURCE_BIT_COUNT) - 1) << SCORE_SHIFT) / FULL_VALUE
        if users <= max(1.0, total_users * _MIN_SAMPLE_SHARE):
            count = row
            break
        weight, is_new = users * min(1.0, users / _CONFIDENT_USERS), result.key >= context.item_count
        max_weight, new_weight = max(max_weight, weight), new_weight + weight * is_new
        store_u32(entries_end, FIRST_LIVE_KEY if is_new else result.key)
        store_u8(entries_end + LEVEL_OFFSET, math.ceil(MAX_LEVEL * math.sqrt(weight / max_weight)))
        entries_end += ENTRY_SIZE
    end = entries_end
    for row in range(count):
        key = to_int64(view_struct(results + RESULT_SIZE * row, RESULT).key)
        if key >= context.item_count:
            hashed_text = get_hashed_text(context.accumulator, key)
            end = write_hashed_text(end, load_u32(hashed_text), hashed_text + HASH_SIZE)
    write_live_list_header(context.trending, entries_end, end, to_bool(False))
    context.min_trending_weight = _MIN_TOTAL_USERS / max_weight
    context.trending_factor = 1 / (1 - min(new_weight / max(total_users, _MIN_TOTAL_USERS), _MAX_NEW_SHARE)) ** 4
