"""Hidden items and the limit on head items. All candidates are examined only if a selected one is affected."""

import math

import numpy as np
from numpy.typing import NDArray

from coengage.index.formats import (
    decode_row,
)
from coengage.jit.intrinsics import (
    compile_helper,
    load_u32,
    store_u32,
    to_int64,
    view_struct,
)
from coengage.jit.memory import map_private_memory
from coengage.jit.vectors import LANE_COUNT, invalidate_lanes, load_vector, number_lanes, store_vector
from coengage.retrieval.accumulator import (
    ACCUMULATOR,
    ENTRY_CAPACITY,
    get_hashed_text,
)
from coengage.retrieval.context import CONTEXT
from coengage.retrieval.id_set import contains_id
from coengage.retrieval.live_lists import (
    HASH_SIZE,
)
from coengage.retrieval.live_state import LIVE_STATE, is_bit_set
from coengage.retrieval.selection import RESULT, RESULT_SIZE, SCORE_SHIFT, get_result_position, select_results

_ITEMS_PER_HEAD_ITEM = 100


def create_head_bitmap(popular: NDArray[np.uint8], item_count: int) -> NDArray[np.uint8]:
    indexes = decode_row(popular.data)[0][: item_count // _ITEMS_PER_HEAD_ITEM]
    bitmap = np.frombuffer(map_private_memory((item_count + ENTRY_CAPACITY) // 8), np.uint8)  # Covers new items too.
    np.bitwise_or.at(bitmap, indexes >> 3, (1 << (indexes & 7)).astype(np.uint8))
    return bitmap


@compile_helper
def _is_hidden(context_address: int, key: int) -> bool:
    context = view_struct(context_address, CONTEXT)
    live_state = view_struct(context.live_state, LIVE_STATE)
    if key < context.item_count:
        return is_bit_set(live_state.hidden_items, key)
    text = get_hashed_text(context.accumulator, key) + HASH_SIZE
    return contains_id(live_state.hidden_new_items, text)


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


@compile_helper
def _demote_from(context_address: int, first_position: int) -> None:
    """Set the score of the head item at `first_position`, and of all that rank after it, to zero."""
    context = view_struct(context_address, CONTEXT)
    accumulator, bitmap = view_struct(context.accumulator, ACCUMULATOR), context.head_items
    keys, scores, words, end = accumulator.keys, accumulator.scores, accumulator.sort_keys, accumulator.end
    tied_score, position = load_u32(scores + 4 * first_position) >> SCORE_SHIFT, 0
    while position < end:
        store_u32(words + 4 * position, load_u32(bitmap + 4 * (load_u32(keys + 4 * position) >> 5)))
        position += 1
    for block in range(0, end, LANE_COUNT):
        values = load_vector(scores + 4 * block)
        head_lanes = (load_vector(words + 4 * block) >> (load_vector(keys + 4 * block) & 31)) & 1 != 0
        later_ties = (values >> SCORE_SHIFT <= tied_score) & (number_lanes(block) >= first_position)
        mask = head_lanes & ((values >> SCORE_SHIFT <= tied_score - 1) | later_ties)
        store_vector(scores + 4 * block, invalidate_lanes(values - 1, mask) + 1)


@compile_helper
def _demote_head(context_address: int, results: int, count: int, limit: int) -> bool:
    """Demote all head items after the best `limit`, if one of them is among the results."""
    context = view_struct(context_address, CONTEXT)
    for row in range(count):
        limit -= is_bit_set(context.head_items, to_int64(view_struct(results + RESULT_SIZE * row, RESULT).key))
        if limit < 0:
            _demote_from(context_address, get_result_position(context.accumulator, row))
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
