"""Selects and orders the best candidates of an accumulator, by a threshold search and a bitonic sort."""

import math

import numpy as np

from coengage.jit.intrinsics import (
    compile_helper,
    compile_inline,
    fill_bytes,
    load_u8,
    load_u32,
    store_u32,
    to_int64,
    view_array,
    view_struct,
)
from coengage.jit.lane_compression import store_lanes
from coengage.jit.memory import define_struct
from coengage.jit.vectors import (
    LANE_COUNT,
    VECTOR_SIZE,
    count_lanes,
    limit_lanes,
    load_vector,
    number_lanes,
    order_vectors,
    reverse_lanes,
    sort_bitonic_lanes,
    sort_lanes,
    store_vector,
)
from coengage.retrieval.accumulator import ACCUMULATOR

# A result's score is the accumulated score without its low SCORE_SHIFT bits, plus one, in millionths.
SCORE_SHIFT = 10
TOTAL_SCORE = 990_000 << SCORE_SHIFT  # Leaves room for the quantization error of normalized lists.
SOURCE_BIT_COUNT = 3
RESULT = define_struct("text", key=np.uint32, score_and_sources=np.int32)
RESULT_SIZE = RESULT.itemsize
_MAX_SCORE = 999_999
_MAX_SURPLUS = 56  # Candidates beyond `count` that are cheaper to sort than to exclude by another pass.
_ORDER_BITS = 11


@compile_inline
def _count_at_least(scores: int, length: int, threshold: int) -> int:
    count = 0
    for block in range(0, length, LANE_COUNT):
        count += count_lanes(load_vector(scores + 4 * block) >= threshold << SCORE_SHIFT)
    return count


@compile_helper
def _find_threshold(scores: int, length: int, count: int, guess: int) -> tuple[int, int]:
    """Return a score that `count` candidates reach (or 0), and the number of candidates known to exceed it."""
    low, high, high_count, step_count = 0, 1 << (31 - SCORE_SHIFT), 0, 0
    while high - low > 1:
        if step_count >= 4 or not low < guess < high:
            guess = min(high - 1, int(math.sqrt((low + 1) * min(high, 4 * low + 4096))))
        guess_count = _count_at_least(scores, length, guess)
        if guess_count < count:
            high, high_count = guess, guess_count
        else:
            low = guess
            if guess_count <= count + _MAX_SURPLUS:
                break
        # Scores fall roughly with the inverse of their rank.
        guess, step_count = guess * (guess_count + 1) // (count + _MAX_SURPLUS // 2), step_count + 1
    return low, high_count


@compile_helper
def _select_positions(address: int, count: int) -> int:
    """Store the best `count` candidates, and up to _MAX_SURPLUS more, and return their number.

    Their positions go to `selected`, and their scores to `sort_keys`.
    """
    accumulator = view_struct(address, ACCUMULATOR)
    scores, selected, best_scores, end = (
        accumulator.scores,
        accumulator.selected,
        accumulator.sort_keys,
        accumulator.end,
    )
    store_u32(scores, -1)
    fill_bytes(scores + 4 * end, VECTOR_SIZE, 0xFF)
    threshold, better_count = _find_threshold(scores, end, count, accumulator.threshold)
    accumulator.threshold, selected_count = (7 * accumulator.threshold + threshold) >> 3, 0
    for block in range(0, end, LANE_COUNT):
        block_scores = load_vector(scores + 4 * block)
        mask = block_scores >= threshold << SCORE_SHIFT
        store_lanes(selected + 4 * selected_count, number_lanes(block), mask)
        store_lanes(best_scores + 4 * selected_count, block_scores, mask)
        selected_count += count_lanes(mask)
    if selected_count <= count + _MAX_SURPLUS:
        return selected_count
    kept_count, tie_count = 0, 0
    for index in range(selected_count):
        is_tied = load_u32(best_scores + 4 * index) >> SCORE_SHIFT == threshold
        tie_count += is_tied
        store_u32(selected + 4 * kept_count, load_u32(selected + 4 * index))
        store_u32(best_scores + 4 * kept_count, load_u32(best_scores + 4 * index))
        kept_count += (not is_tied) | (better_count + tie_count <= count)
    return kept_count


@compile_helper
def _sort_descending(values: int, length: int) -> None:
    """Sort positive int32 values, which are padded with zeros to a power of two."""
    size = VECTOR_SIZE
    while size < 4 * length:
        size *= 2
    fill_bytes(values + 4 * length, size - 4 * length, 0)
    for address in range(values, values + size, VECTOR_SIZE):
        store_vector(address, sort_lanes(load_vector(address)))
    run_size = VECTOR_SIZE
    while run_size < size:
        for pair in range(0, size >> 1, VECTOR_SIZE):
            left = pair + (pair & -run_size)
            right = left ^ (2 * run_size - VECTOR_SIZE)
            larger, smaller = order_vectors(load_vector(values + left), reverse_lanes(load_vector(values + right)))
            store_vector(values + left, larger)
            store_vector(values + right, reverse_lanes(smaller))
        distance = run_size >> 1
        while distance >= VECTOR_SIZE:
            for pair in range(0, size >> 1, VECTOR_SIZE):
                left = values + pair + (pair & -distance)
                larger, smaller = order_vectors(load_vector(left), load_vector(left + distance))
                store_vector(left, larger)
                store_vector(left + distance, smaller)
            distance >>= 1
        for address in range(values, values + size, VECTOR_SIZE):
            store_vector(address, sort_bitonic_lanes(load_vector(address)))
        run_size *= 2


@compile_inline
def _decode_position(selected: int, sort_key: int) -> int:
    return load_u32(selected + 4 * (~sort_key & ((1 << _ORDER_BITS) - 1)))


@compile_inline
def get_result_position(address: int, rank: int) -> int:
    """Return the accumulator position of a result of the last `select_results` call."""
    accumulator = view_struct(address, ACCUMULATOR)
    return _decode_position(accumulator.selected, load_u32(accumulator.sort_keys + 4 * rank))


@compile_helper
def select_results(address: int, count: int, results: int) -> int:
    """Write up to `count` RESULT records without `text`, best first, and return their number."""
    accumulator = view_struct(address, ACCUMULATOR)
    selected, sort_keys = accumulator.selected, view_array(accumulator.sort_keys, np.int32)
    selected_count = _select_positions(address, count)
    for block in range(0, selected_count, LANE_COUNT):
        scores = limit_lanes((load_vector(accumulator.sort_keys + 4 * block) >> SCORE_SHIFT) + 1, _MAX_SCORE)
        store_vector(accumulator.sort_keys + 4 * block, (scores + 1) * (1 << _ORDER_BITS) - number_lanes(block + 1))
    _sort_descending(accumulator.sort_keys, selected_count)
    keys, sources = accumulator.keys, accumulator.sources
    for rank in range(min(count, selected_count)):
        result, sort_key = view_struct(results + RESULT_SIZE * rank, RESULT), sort_keys[rank]
        position = _decode_position(selected, to_int64(sort_key))
        result.key = load_u32(keys + 4 * position)
        result.score_and_sources = (sort_key >> _ORDER_BITS << SOURCE_BIT_COUNT) | load_u8(sources + position)
    return min(count, selected_count)
