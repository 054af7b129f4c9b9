"""Top-k selection in linear time, by a two-digit radix sort without data-dependent branches."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.core.rows import NeighborLists, compute_offsets
from coengage.graph.packing import SCORE_SHIFT
from coengage.graph.sorting import Integers
from coengage.jit.compile import compile_kernel
from coengage.jit.intrinsics import compile_helper

# A candidate's sort key is the distance of its score from the best score. It saturates at a ratio of 2^-32.
_LOW_BITS = 6
_LOW_COUNT = 1 << _LOW_BITS
_HIGH_COUNT = 128
_MAX_DISTANCE = _HIGH_COUNT * _LOW_COUNT - 1


class Candidates(NamedTuple):
    """The input and scratch space of `write_top`."""

    indexes: NDArray[np.uint32]
    scores: NDArray[np.uint32]  # The bits of positive float32 weights.
    scratch: NDArray[np.uint64]
    high_counts: NDArray[np.uint32]
    low_counts: NDArray[np.uint32]


def allocate_candidates(capacity: int) -> Candidates:
    indexes, scores = np.empty((2, capacity + 1), np.uint32)
    counts = np.empty(_HIGH_COUNT, np.uint32), np.empty(_LOW_COUNT, np.uint32)
    return Candidates(indexes, scores, np.empty(capacity + 1, np.uint64), *counts)


@compile_helper
def _convert_to_distances(scores: NDArray[np.uint32], count: int) -> int:
    """Replace `scores` by their sort keys, and return the best score."""
    best_bits = np.uint32(0)
    for position in range(count):
        best_bits = max(best_bits, scores[position])
    best_score = np.int64(best_bits) >> SCORE_SHIFT
    for position in range(count):
        scores[position] = min(best_score - (scores[position] >> SCORE_SHIFT), _MAX_DISTANCE)
    return int(best_score)


@compile_helper
def _convert_to_starts(counts: NDArray[np.uint32], limit: int) -> int:
    """Replace `counts` by their exclusive prefix sums until these reach `limit`, and return the last digit."""
    total = 0
    for digit in range(len(counts)):
        count = counts[digit]
        counts[digit] = total
        total += count
        if total >= limit:
            return digit
    return len(counts) - 1


@compile_helper
def write_top(
    candidates: Candidates,
    count: int,
    output_indexes: NDArray[np.uint32],
    output_bits: NDArray[np.uint32],
    start: int,
    length: int,
) -> None:
    """Write the heaviest `length` of `count` candidates at `start`. Equal scores keep their order."""
    indexes, distances, scratch, high_counts, low_counts = candidates
    best_score = _convert_to_distances(distances, count)
    for digit in range(_HIGH_COUNT):
        high_counts[digit] = 0
    for digit in range(_LOW_COUNT):
        low_counts[digit] = 0
    for position in range(count):
        high_counts[distances[position] >> _LOW_BITS] += 1
    last_digit = _convert_to_starts(high_counts, length)

    kept_count = 0
    for position in range(count):
        distance = distances[position]
        indexes[np.uint64(kept_count)], distances[np.uint64(kept_count)] = indexes[position], distance
        kept_count += distance >> _LOW_BITS <= last_digit
    for position in range(kept_count):
        low_counts[distances[position] & (_LOW_COUNT - 1)] += 1
    _convert_to_starts(low_counts, kept_count)
    for position in range(kept_count):
        low_digit = distances[position] & (_LOW_COUNT - 1)
        target = low_counts[low_digit]
        low_counts[low_digit] = target + 1
        scratch[target] = np.uint64(distances[position]) << np.uint64(32) | np.uint64(indexes[position])
    for position in range(kept_count):
        word = scratch[position]
        high_digit = word >> np.uint64(32 + _LOW_BITS)
        target = high_counts[high_digit]
        high_counts[high_digit] = target + 1
        indexes[target], distances[target] = np.uint32(word), word >> np.uint64(32)
    for position in range(length):
        output_indexes[np.uint64(start + position)] = indexes[position]
        output_bits[np.uint64(start + position)] = (best_score - distances[position]) << SCORE_SHIFT


@compile_kernel()
def _select_rows(lists: NeighborLists, candidates: Candidates, output: NeighborLists) -> None:
    weight_bits, output_bits = lists.weights.view(np.uint32), output.weights.view(np.uint32)
    for row in range(len(lists.offsets) - 1):
        start, count = lists.offsets[row], lists.offsets[row + 1] - lists.offsets[row]
        for position in range(count):
            candidates.indexes[position] = lists.indexes[np.uint64(start + position)]
            candidates.scores[position] = weight_bits[np.uint64(start + position)]
        length = output.offsets[row + 1] - output.offsets[row]
        write_top(candidates, count, output.indexes, output_bits, output.offsets[row], length)


def select_top(lists: NeighborLists, caps: Integers | int) -> NeighborLists:
    """Return the heaviest `caps` entries of each unordered row of `lists`, heaviest first."""
    lengths = np.diff(lists.offsets)
    offsets = compute_offsets(np.minimum(lengths, caps))
    output = NeighborLists(offsets, np.empty(offsets[-1], np.uint32), np.empty(offsets[-1], np.float32))
    _select_rows(lists, allocate_candidates(lengths.max(initial=0)), output)
    return output
