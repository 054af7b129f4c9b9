"""Hidden items and the limit on head items. All candidates are examined only if a selected one is affected."""

import math

import numpy as np
from numpy.typing import NDArray

from coengage.core.intrinsics import (
    compile_helper,
    compile_inline,
    load_u32,
    store_u32,
    to_int64,
    view_array,
    view_struct,
)
from coengage.retrieval.accumulator import (
    ACCUMULATOR,
    get_hashed_text,
)
from coengage.retrieval.context import CONTEXT
from coengage.retrieval.formats import (
    decode_row,
)
from coengage.retrieval.live_lists import (
    HASH_SIZE,
)
from coengage.retrieval.live_state import LIVE_STATE, is_bit_set
from coengage.retrieval.memory import map_private_memory
from coengage.retrieval.record_store import find_record
from coengage.retrieval.selection import RESULT, RESULT_SIZE, SCORE_SHIFT, SOURCE_BIT_COUNT, select_results
from coengage.retrieval.texts import hash_text

_ITEMS_PER_HEAD_ITEM = 100


def create_head_bitmap(popular: NDArray[np.uint8], item_count: int) -> NDArray[np.uint8]:
    indexes = decode_row(popular.data)[0][: item_count // _ITEMS_PER_HEAD_ITEM]
    bitmap = np.frombuffer(map_private_memory(item_count // 8 + 1), np.uint8)
    np.bitwise_or.at(bitmap, indexes >> 3, (1 << (indexes & 7)).astype(np.uint8))
    return bitmap


@compile_helper
def _is_hidden(context_address: int, key: int) -> bool:
    context = view_struct(context_address, CONTEXT)
    live_state = view_struct(context.live_state, LIVE_STATE)
    if key < context.item_count:
        return is_bit_set(live_state.hidden_items, key)
    text = get_hashed_text(context.accumulator, key) + HASH_SIZE
    return find_record(live_state.hidden_new_items, hash_text(text), text)[0] != 0


@compile_helper
def _remove_hidden(context_address: int, results: int, count: int) -> bool:
    accumulator = view_struct(view_struct(context_address, CONTEXT).accumulator, ACCUMULATOR)
    for row in range(count):
        if _is_hidden(context_address, to_int64(view_struct(results + RESULT_SIZE * row, RESULT).key)):
            for position in range(1, accumulator.end):
                score = accumulator.scores + 4 * position
                if load_u32(score) < 1 << 31 and _is_hidden(context_address, load_u32(accumulator.keys + 4 * position)):
                    store_u32(score, -1)
            return True
    return False


@compile_inline
def _is_head(context_address: int, key: int) -> bool:
    context = view_struct(context_address, CONTEXT)
    return key < context.item_count and is_bit_set(context.head_items, key)


@compile_helper
def _demote_head(context_address: int, results: int, count: int, limit: int) -> bool:
    """Set the scores of all head items after the best `limit` to zero."""
    accumulator = view_struct(view_struct(context_address, CONTEXT).accumulator, ACCUMULATOR)
    scores = view_array(accumulator.scores, np.int32)
    for row in range(count):
        result = view_struct(results + RESULT_SIZE * row, RESULT)
        limit -= _is_head(context_address, to_int64(result.key))
        if limit < 0:
            # Among equal scores, only the positions from this result's on are demoted.
            min_kept_score = (result.score_and_sources >> SOURCE_BIT_COUNT) - 1
            for position in range(1, accumulator.end):
                key = load_u32(accumulator.keys + 4 * position)
                if scores[position] >= 0 and _is_head(context_address, key):
                    min_kept_score += key == result.key
                    scores[position] *= scores[position] >> SCORE_SHIFT >= min_kept_score
            return True
    return False


@compile_helper
def select_filtered(context_address: int, max_count: int, results: int, has_hidden_items: bool) -> int:
    """Write up to `max_count` results, and return their number."""
    context = view_struct(context_address, CONTEXT)
    limit = math.ceil(context.head_limit * max_count - 1e-9)
    while True:
        count = select_results(context.accumulator, max_count, results)
        if has_hidden_items and _remove_hidden(context_address, results, count):
            has_hidden_items = False
        elif limit < count and _demote_head(context_address, results, count, limit):
            limit = max_count
        else:
            return count
