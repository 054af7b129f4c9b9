"""Attribute filters, blocked items and `soft_head_limit`.

For the last two, all candidates are examined only if a selected one is affected.
"""

import math

import numpy as np

from coengage.jit.arrays import as_uint32
from coengage.jit.intrinsics import compile_helper, compile_inline, to_int64
from coengage.jit.memory import allocate_array
from coengage.jit.types import Array, Bytes, Int32, UInt8, UInt32
from coengage.jit.vectors import LANE_COUNT, load_vector, number_lanes, replace_lanes, store_vector
from coengage.live.items import LiveItems, is_bit_set
from coengage.retrieval.attributes.conditions import get_filtered_attributes
from coengage.retrieval.attributes.matching import filter_by_attributes, filter_entries
from coengage.retrieval.context import Context, RequestState
from coengage.retrieval.graph import Graph
from coengage.retrieval.requests import DEFAULT_COUNT
from coengage.retrieval.scoring.accumulator import Accumulator
from coengage.retrieval.scoring.selection import SCORE_SHIFT, get_result_position, select_results

_ITEMS_PER_HEAD_ITEM = 100
MAX_HEAD_ITEM_COUNT = 8192


def create_head_bitmap(graph: Graph, items: LiveItems) -> Bytes:
    indexes = graph.popular_items.values[: min(items.known_count // _ITEMS_PER_HEAD_ITEM, MAX_HEAD_ITEM_COUNT)]
    bitmap = allocate_array(UInt8, len(items.blocked))
    np.bitwise_or.at(bitmap.values, indexes >> 3, (1 << (indexes & 7)).astype(np.uint8))
    return bitmap


@compile_helper
def remove_mismatches(context: Context, request: RequestState, start: int) -> None:
    """Remove the staged entries from `start` on that the request's filters, or the limits reached so far, reject."""
    accumulator, first_list_length = context.accumulator, max(request.first_list_end - start, 0)
    if get_filtered_attributes(context.conditions) != 0:
        keys, values, length = accumulator.keys[start:], accumulator.values[start:], accumulator.end - start
        count, first_list_count = filter_entries(context.conditions, keys, values, length, first_list_length)
        accumulator.end = start + count
        request.first_list_end -= first_list_length - first_list_count


@compile_helper
def remove_limited_candidates(context: Context) -> None:
    """Remove the summed candidates with a value that has reached its `max_per_value`."""
    accumulator, conditions, count = context.accumulator, context.conditions, 0
    keys, positions, scores = accumulator.selected, accumulator.sort_keys, accumulator.scores
    for position in range(1, accumulator.end):
        keys[count], positions[count] = accumulator.keys[position], position
        count += scores[position] >= 0
        accumulator.values[position], scores[position] = scores[position], -1
    attributes = conditions.limited_attributes & conditions.rejected.attributes
    for row in range(filter_by_attributes(conditions, attributes, keys, positions, count, to_int64(0))[0]):
        scores[positions[row]] = accumulator.values[positions[row]]


@compile_helper
def _find_member(keys: Array[UInt32], bitmap: Bytes, skipped_count: int) -> int:
    """Return the index of the first key in `bitmap` after `skipped_count` others, or the number of `keys`."""
    for row in range(len(keys)):
        skipped_count -= is_bit_set(bitmap, keys[row])
        if skipped_count < 0:
            return row
    return len(keys)


@compile_helper
def remove_blocked(accumulator: Accumulator, blocked: Bytes) -> None:
    keys, scores = accumulator.keys, accumulator.scores
    for position in range(1, accumulator.end):
        scores[position] |= -int(is_bit_set(blocked, keys[position]))


@compile_helper
def _demote_head_items(accumulator: Accumulator, head_items: Bytes, first_position: int) -> None:
    """Set the score of the head item at `first_position`, and of all that rank after it, to zero."""
    keys, scores, words, end = accumulator.keys, accumulator.scores, accumulator.selected, accumulator.end
    tied_score = scores[first_position] >> SCORE_SHIFT
    for position in range(1, end):
        words[position] = as_uint32(head_items)[keys[position] >> 5]
    for block in range(0, end, LANE_COUNT):
        values = load_vector(scores, block)
        head_lanes = (load_vector(words, block) >> (load_vector(keys, block) & 31)) & 1 != 0
        later_ties = (values >> SCORE_SHIFT <= tied_score) & (number_lanes(block) >= first_position)
        demoted_lanes = head_lanes & ((values >> SCORE_SHIFT <= tied_score - 1) | later_ties)
        store_vector(scores, block, replace_lanes(values, demoted_lanes, 0))


@compile_inline
def get_head_quota(limit: float, result_count: int) -> int:
    return math.ceil(limit * result_count - 1e-9)


@compile_helper
def select_filtered(context: Context, max_count: int, keys: Array[UInt32], values: Array[Int32]) -> int:
    """Write up to `max_count` results, and return their number. They are a prefix of those for any larger count."""
    accumulator, items = context.accumulator, context.live.items
    head_limit = get_head_quota(context.ranking.soft_head_limit, DEFAULT_COUNT)
    may_exceed_limit, may_be_blocked = context.ranking.soft_head_limit < 1, items.totals.blocked_count != 0
    while True:
        count = select_results(accumulator, max_count, keys, values)
        if may_be_blocked and _find_member(keys[:count], items.blocked, 0) < count:
            remove_blocked(accumulator, items.blocked)
            may_be_blocked = False
            continue
        rank = _find_member(keys[:count], context.head_items, head_limit) if may_exceed_limit else count
        if rank == count:
            return count
        if may_be_blocked:
            remove_blocked(accumulator, items.blocked)
        _demote_head_items(accumulator, context.head_items, get_result_position(accumulator, rank))
        may_exceed_limit = may_be_blocked = False
