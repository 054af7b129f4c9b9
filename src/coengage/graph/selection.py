"""Top-k selection by a threshold search and a bitonic sort, on vectors of scores."""

import numpy as np

from coengage.core.errors import InvalidInputError
from coengage.core.rows import NeighborLists
from coengage.graph.lists import get_entry_rows, slice_rows, truncate_rows
from coengage.graph.packing import SCORE_SHIFT
from coengage.graph.sorting import Integers, sort_lexically
from coengage.jit.arrays import as_int32, copy_elements
from coengage.jit.columns import allocate_struct, create_struct
from coengage.jit.intrinsics import compile_entry, compile_helper, compile_inline
from coengage.jit.lane_compression import store_lanes
from coengage.jit.lane_sorting import sort_descending
from coengage.jit.types import Array, Float32, Int32, Struct, UInt32
from coengage.jit.vectors import (
    LANE_COUNT,
    count_lanes,
    fill_lanes,
    find_last_lane,
    find_maximum,
    load_vector,
    number_lanes,
    order_vectors,
    store_vector,
)

# A score is a weight's bits without the lowest SCORE_SHIFT. Those below 2^-32 of a row's best are raised to that.
_SCORE_RANGE = 1 << 13
_POSITION_BITS = 18  # Below the score in a sort key.
MAX_LIST_LENGTH = (1 << _POSITION_BITS - 1) - 1
_FIRST_STEP = 1 << 10  # Of the threshold search: a factor of 16.


class ListArrays(Struct):
    """NeighborLists, as a kernel receives them."""

    offsets: Array[int]
    indexes: Array[UInt32]
    weights: Array[Float32]


class TopLists(Struct):
    """The output of `append_top`, and its scratch space."""

    offsets: Array[int]
    indexes: Array[UInt32]
    weights: Array[Float32]
    sort_keys: Array[Int32]
    selected: Array[UInt32]

    def get_lists(self) -> NeighborLists:
        lists = NeighborLists(self.offsets.values, self.indexes.values, self.weights.values)
        return slice_rows(lists, 0, len(self.offsets) - 1)


def allocate_top_lists(max_lengths: Integers) -> TopLists:
    if (max_length := int(max_lengths.max(initial=0))) > MAX_LIST_LENGTH:
        raise InvalidInputError(f"a selected list's length must be at most {MAX_LIST_LENGTH}, got {max_length}")
    size, scratch_size = max_lengths.sum(), 2 * (max_length + LANE_COUNT) + LANE_COUNT
    lists = np.zeros(len(max_lengths) + 1, np.int64), np.empty(size, np.uint32), np.empty(size, np.float32)
    return create_struct(TopLists, *lists, np.empty(scratch_size, np.int32), np.empty(scratch_size, np.uint32))


@compile_inline
def round_up_to_power_of_two(count: int) -> int:
    """The result is at least LANE_COUNT."""
    return 2 << find_last_lane(max(count, LANE_COUNT) - 1)


@compile_inline
def pad_weights(weights: Array[Float32], count: int) -> Array[Float32]:
    """Return the first `count` weights, after filling their last vector with negative values."""
    store_vector(weights, count, fill_lanes(-1))
    return weights[: count + LANE_COUNT - 1 & -LANE_COUNT]


@compile_inline
def count_heavy_weights(weights: Array[Float32], min_score: int) -> int:
    count = 0
    for block in range(0, len(weights), LANE_COUNT):
        count += count_lanes(load_vector(weights, block) >= min_score << SCORE_SHIFT)
    return count


@compile_helper
def find_threshold(weights: Array[Float32], min_count: int, max_count: int) -> tuple[int, int, int]:
    """Return a score that `min_count` weights reach, or 0. At most `max_count` do, unless ties prevent that.

    Also return a higher score that fewer than `min_count` reach, and the lowest score of a result.
    """
    maxima = fill_lanes(0)
    for block in range(0, len(weights), LANE_COUNT):
        maxima = order_vectors(maxima, load_vector(weights, block))[0]
    high = (find_maximum(maxima) >> SCORE_SHIFT) + 1
    low = min_score = max(high - _SCORE_RANGE, 0)
    count = len(weights)
    while high - low > 1 and count > max_count:
        guess = max(high - _FIRST_STEP, low + high >> 1)
        guess_count = count_heavy_weights(weights, guess)
        low, high, count = (guess, high, guess_count) if guess_count >= min_count else (low, guess, count)
    return low if low > min_score else 0, high, min_score


@compile_helper
def append_top(lists: TopLists, row: int, indexes: Array[UInt32], padded_weights: Array[Float32], cap: int) -> None:
    """Write the heaviest `cap` candidates as `row`, after the previous row. Equal scores keep their order."""
    sort_keys, selected, count = lists.sort_keys, lists.selected, 0
    capacity = round_up_to_power_of_two(cap + 1)
    low, high, min_score = find_threshold(padded_weights, cap, capacity)
    for first_score, end_score in (high, 1 << 31 - SCORE_SHIFT), (low, high):
        for block in range(0, len(padded_weights), LANE_COUNT):
            scores = load_vector(padded_weights, block) >> SCORE_SHIFT
            lanes = (scores >= first_score) & (scores <= end_score - 1)
            store_lanes(sort_keys, count, scores, lanes)
            store_lanes(selected, count, load_vector(indexes, block), lanes)
            count = min(count + count_lanes(lanes), capacity)
    for block in range(0, count, LANE_COUNT):
        scores = order_vectors(load_vector(sort_keys, block) - min_score, fill_lanes(0))[0]
        store_vector(sort_keys, block, (scores + 1) * (1 << _POSITION_BITS) - number_lanes(block + 1))
    sort_descending(sort_keys, count)
    start = lists.offsets[row]
    lists.offsets[row + 1] = start + min(count, cap)
    output_indexes, output_bits = lists.indexes[start:], as_int32(lists.weights)[start:]
    for rank in range(min(count, cap)):
        output_indexes[rank] = selected[~sort_keys[rank] & (1 << _POSITION_BITS) - 1]
        output_bits[rank] = (sort_keys[rank] >> _POSITION_BITS) + min_score << SCORE_SHIFT


@compile_entry
def _select_rows(lists: ListArrays, caps: Array[int], scratch: ListArrays, output: TopLists) -> None:
    for row in range(len(caps)):
        start, count = lists.offsets[row], lists.offsets[row + 1] - lists.offsets[row]
        copy_elements(scratch.indexes, lists.indexes[start:], count)
        copy_elements(scratch.weights, lists.weights[start:], count)
        append_top(output, row, scratch.indexes, pad_weights(scratch.weights, count), caps[row])


def select_top(lists: NeighborLists, caps: Integers | int) -> NeighborLists:
    """Return the heaviest `caps` entries of each unordered row of `lists`, heaviest first."""
    lengths = np.diff(lists.offsets)
    caps, size = np.minimum(lengths, caps), lengths.max(initial=0) + LANE_COUNT
    if caps.max(initial=0) > MAX_LIST_LENGTH:  # The popular list.
        scores = lists.weights.view(np.uint32) >> SCORE_SHIFT
        order = sort_lexically(get_entry_rows(lists.offsets), scores.max() - scores)
        weights = (scores[order] << SCORE_SHIFT).view(np.float32)
        return truncate_rows(NeighborLists(lists.offsets, lists.indexes[order], weights), caps)
    output, scratch = allocate_top_lists(caps), allocate_struct(ListArrays, size)
    _select_rows(create_struct(ListArrays, *lists), Array.convert(int, caps), scratch, output)
    return output.get_lists()
