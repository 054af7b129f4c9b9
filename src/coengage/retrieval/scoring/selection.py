"""Selects and orders the best candidates of an accumulator, by a threshold search and a bitonic sort."""

import math

from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.lane_compression import store_lanes
from coengage.jit.lane_sorting import sort_descending
from coengage.jit.types import Array, Int32, UInt32
from coengage.jit.vectors import (
    LANE_COUNT,
    count_lanes,
    fill_lanes,
    find_last_lane,
    limit_lanes,
    load_vector,
    number_lanes,
    store_vector,
)
from coengage.retrieval.requests import ALL_SOURCES, MAX_COUNT
from coengage.retrieval.scoring.accumulator import Accumulator

# A result's score is the accumulated score without its low SCORE_SHIFT bits, plus one, in millionths.
SCORE_SHIFT = 10
MAX_SCORE = 999_999
TOTAL_SCORE = 990_000 << SCORE_SHIFT  # Leaves room for the quantization error of normalized lists.
SOURCE_BIT_COUNT = ALL_SOURCES.bit_length()
_MAX_SURPLUS = 56  # Candidates beyond `count` that are cheaper to sort than to exclude by another pass.
_ORDER_BITS = (MAX_COUNT + _MAX_SURPLUS + LANE_COUNT).bit_length()
assert (MAX_SCORE + 1) << max(_ORDER_BITS, SOURCE_BIT_COUNT) < 1 << 31, "a sort key and a result must fit in an int32"


@compile_inline
def _count_at_least(scores: Array[Int32], length: int, threshold: int) -> int:
    count = 0
    for block in range(0, length, LANE_COUNT):
        count += count_lanes(load_vector(scores, block) >= threshold << SCORE_SHIFT)
    return count


@compile_helper
def _find_threshold(scores: Array[Int32], length: int, count: int, max_count: int, guess: int) -> int:
    """Return a score that `count` candidates reach (or 0), and at most `max_count` unless ties prevent that."""
    low, high, step_count = 0, 1 << (31 - SCORE_SHIFT), 0
    while high - low > 1:
        if step_count >= 4 or not low < guess < high:
            guess = min(high - 1, int(math.sqrt((low + 1) * min(high, 4 * low + 4096))))
        guess_count = _count_at_least(scores, length, guess)
        if guess_count < count:
            high = guess
        else:
            low = guess
            if guess_count <= max_count:
                break
        # Scores fall roughly with the inverse of their rank.
        guess, step_count = guess * (guess_count + 1) // ((count + max_count + 1) // 2), step_count + 1
    return low


@compile_helper
def _select_positions(accumulator: Accumulator, count: int) -> int:
    """Store the best `count` candidates, and up to _MAX_SURPLUS more, and return their number.

    Their positions go to `selected`, and their scores to `sort_keys`.
    """
    scores, selected, best_scores, end = (
        accumulator.scores,
        accumulator.selected,
        accumulator.sort_keys,
        accumulator.end,
    )
    store_vector(scores, end, fill_lanes(-1))
    threshold = selected_count = 0
    if end - 1 > count + _MAX_SURPLUS:
        threshold = _find_threshold(scores, end, count, count + _MAX_SURPLUS, accumulator.threshold)
        accumulator.threshold = (7 * accumulator.threshold + threshold) >> 3
    for block in range(0, end, LANE_COUNT):
        block_scores = load_vector(scores, block)
        lanes = block_scores >= threshold << SCORE_SHIFT
        store_lanes(selected, selected_count, number_lanes(block), lanes)
        store_lanes(best_scores, selected_count, block_scores, lanes)
        selected_count += count_lanes(lanes)
    sorted_length = 2 << find_last_lane((count - 1) | _MAX_SURPLUS)  # A surplus must not double the length of the sort.
    if selected_count <= min(count + _MAX_SURPLUS, sorted_length):
        return selected_count
    store_vector(best_scores, selected_count, fill_lanes(-1))
    guess = max(threshold, 1) * selected_count // count
    threshold = _find_threshold(best_scores, selected_count, count, count, guess)
    if _count_at_least(best_scores, selected_count, threshold) == count:  # No tie at the cutoff.
        kept_count = 0
        for block in range(0, selected_count, LANE_COUNT):
            block_scores, positions = load_vector(best_scores, block), load_vector(selected, block)
            lanes = block_scores >= threshold << SCORE_SHIFT
            store_lanes(selected, kept_count, positions, lanes)
            store_lanes(best_scores, kept_count, block_scores, lanes)
            kept_count += count_lanes(lanes)
        return count
    better_count = _count_at_least(best_scores, selected_count, threshold + 1)
    kept_count, tie_count = 0, 0
    for index in range(selected_count):
        score = best_scores[index] >> SCORE_SHIFT
        is_tied = score == threshold
        tie_count += is_tied
        selected[kept_count], best_scores[kept_count] = selected[index], best_scores[index]
        kept_count += (score > threshold) | (is_tied & (better_count + tie_count <= count))
    return kept_count


@compile_inline
def _decode_position(selected: Array[UInt32], sort_key: int) -> int:
    return selected[~sort_key & ((1 << _ORDER_BITS) - 1)]


@compile_inline
def get_result_position(accumulator: Accumulator, rank: int) -> int:
    """Return the accumulator position of a result of the last `select_results` call."""
    return _decode_position(accumulator.selected, accumulator.sort_keys[rank])


@compile_helper
def select_results(
    accumulator: Accumulator, count: int, result_keys: Array[UInt32], result_values: Array[Int32]
) -> int:
    """Write up to `count` results, best first, and return their number."""
    keys, sources, selected, sort_keys = (
        accumulator.keys,
        accumulator.sources,
        accumulator.selected,
        accumulator.sort_keys,
    )
    selected_count = _select_positions(accumulator, count)
    for block in range(0, selected_count, LANE_COUNT):
        scores = limit_lanes((load_vector(sort_keys, block) >> SCORE_SHIFT) + 1, MAX_SCORE)
        store_vector(sort_keys, block, (scores + 1) * (1 << _ORDER_BITS) - number_lanes(block + 1))
    sort_descending(sort_keys, selected_count)
    for rank in range(min(count, selected_count)):
        position, score = _decode_position(selected, sort_keys[rank]), sort_keys[rank] >> _ORDER_BITS
        result_keys[rank], result_values[rank] = keys[position], score << SOURCE_BIT_COUNT | sources[position]
    return min(count, selected_count)
