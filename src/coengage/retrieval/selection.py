"""Selects and orders the best candidates of an accumulator, in loops that the compiler vectorizes."""

import math

import numpy as np

from coengage.core.intrinsics import (
    compile_helper,
    compile_inline,
    load_u8,
    load_u32,
    to_int64,
    view_array,
    view_struct,
)
from coengage.retrieval.accumulator import ACCUMULATOR
from coengage.retrieval.memory import define_struct

# A result's score is the accumulated score without its low SCORE_SHIFT bits, plus one, in millionths.
SCORE_SHIFT = 10
TOTAL_SCORE = 990_000 << SCORE_SHIFT  # Leaves room for the quantization error of normalized lists.
SOURCE_BIT_COUNT = 3
RESULT = define_struct("text", key=np.uint32, score_and_sources=np.int32)
RESULT_SIZE = RESULT.itemsize
_MAX_SCORE = 999_999
_MAX_SURPLUS = 24  # Candidates beyond `count` that are cheaper to sort than to exclude by another pass.
_ORDER_BITS = 11
_VECTOR_BLOCK = 64


@compile_inline
def _count_at_least(values_address: int, length: int, threshold: int) -> int:
    values, limit, count = view_array(values_address, np.int32), np.int32(threshold), np.int32(0)
    for index in range(length & -_VECTOR_BLOCK):
        count = np.int32(count + np.int32(values[index] >= limit))
    return to_int64(count)


@compile_inline
def _pad_values(values_address: int, length: int, value: int) -> int:
    values = view_array(values_address, np.int32)
    for index in range(_VECTOR_BLOCK):
        values[length + index] = value
    return length + _VECTOR_BLOCK - 1


@compile_helper
def _find_threshold(scores: int, length: int, count: int) -> tuple[int, int]:
    """Return a score that `count` candidates reach (or 0), and the number of candidates known to exceed it."""
    low, high, high_count = 0, 1 << (31 - SCORE_SHIFT), 0
    while high - low > 1:
        middle = min(high - 1, int(math.sqrt((low + 1) * high)))
        middle_count = _count_at_least(scores, length, middle << SCORE_SHIFT)
        if middle_count < count:
            high, high_count = middle, middle_count
        else:
            low = middle
            if middle_count <= count + _MAX_SURPLUS:
                break
    return low, high_count


@compile_helper
def _select_positions(address: int, count: int) -> int:
    """Store the positions of the best `count` candidates, and up to _MAX_SURPLUS more. Return their number."""
    accumulator = view_struct(address, ACCUMULATOR)
    scores, selected = view_array(accumulator.scores, np.int32), view_array(accumulator.selected, np.int32)
    scores[0], end = -1, accumulator.end
    threshold, better_count = _find_threshold(accumulator.scores, _pad_values(accumulator.scores, end, 0), count)
    selected_count = 0
    for position in range(end):
        selected[selected_count] = position
        selected_count += scores[position] >= threshold << SCORE_SHIFT
    if selected_count <= count + _MAX_SURPLUS:
        return selected_count
    kept_count, tie_count = 0, 0
    for index in range(selected_count):
        is_tied = scores[selected[index]] >> SCORE_SHIFT == threshold
        tie_count += is_tied
        selected[kept_count] = selected[index]
        kept_count += (not is_tied) | (better_count + tie_count <= count)
    return kept_count


@compile_helper
def select_results(address: int, count: int, results: int) -> int:
    """Write up to `count` RESULT records without `text`, best first, and return their number."""
    accumulator = view_struct(address, ACCUMULATOR)
    scores, selected = view_array(accumulator.scores, np.int32), view_array(accumulator.selected, np.int32)
    sort_keys, selected_count = view_array(accumulator.sort_keys, np.int32), _select_positions(address, count)
    for index in range(selected_count):
        score = min((scores[selected[index]] >> SCORE_SHIFT) + 1, _MAX_SCORE)
        sort_keys[index] = ((score + 1) << _ORDER_BITS) - 1 - index
    padded_count = _pad_values(accumulator.sort_keys, selected_count, 0)
    for index in range(selected_count):
        rank = _count_at_least(accumulator.sort_keys, padded_count, sort_keys[index] + 1)
        if rank < count:
            result, position = view_struct(results + RESULT_SIZE * rank, RESULT), selected[index]
            result.key = load_u32(accumulator.keys + 4 * position)
            score = sort_keys[index] >> _ORDER_BITS
            result.score_and_sources = (score << SOURCE_BIT_COUNT) | load_u8(accumulator.sources + position)
    return min(count, selected_count)
