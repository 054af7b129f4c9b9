"""Sums integer values by item key. See journal/decisions/requests/request-kernel.md.

A request's entries are first staged in two flat arrays, `keys` and `values`. Each key's sum then goes to `scores` at
the position of its first entry, which also breaks ties. Other positions score -1. Position 0 is reserved.
"""

import itertools

import numpy as np

from coengage.index.formats import NO_INDEX
from coengage.index.lists import ListCoding, get_curve, get_scale, load_entries
from coengage.jit.arrays import as_bytes, as_uint16, copy_elements, fill_array
from coengage.jit.intrinsics import compile_helper, compile_inline, is_likely
from coengage.jit.lane_compression import store_lanes
from coengage.jit.memory import map_huge_pages
from coengage.jit.types import Array, Float32, Int32, Struct, UInt8, UInt16, UInt32, get_size
from coengage.jit.vectors import (
    LANE_COUNT,
    count_lanes,
    load_vector,
    number_lanes,
    replace_lanes,
    scale_lanes,
    store_vector,
)

POSITION_COUNT = 1 << 16  # A position is stored in 16 bits.
MAX_ENTRIES = POSITION_COUNT - 2 * LANE_COUNT
MAX_LIST_VALUE = float(1 << 30)
_FIRST_PROBE_MASK = 0x1FF  # A typical request touches only these few collision buckets.


class Accumulator(Struct):
    end: int
    first_source_end: int
    # The rows of `repeats` with the entries of all sources but the first. They have the first position of their key.
    later_repeat_start: int
    later_repeat_end: int
    threshold: int  # A running mean of the selections' lowest scores.
    collision_count: int
    max_stamp: int  # An entry's stamp is this minus its position. It exceeds the stamps of earlier requests.
    keys: Array[UInt32]
    values: Array[Int32]
    scores: Array[Int32]
    sources: Array[UInt8]
    repeats: Array[UInt32]  # `position << 16 | first position` of each entry that is not its bucket's first.
    # Each bucket's highest stamp. A key's bucket is its low bits, which are random because indexes follow a hash order.
    stamps: Array[UInt16]
    collision_buckets: Array[UInt16]
    used_buckets: Array[UInt16]
    selected: Array[UInt32]
    order_words: Array[int]  # Scratch for `sort_by_item`.
    sort_keys: Array[Int32]


def create_accumulator() -> Accumulator:
    elements = {name: field.__args__[0] for name, field in Accumulator.__annotations__.items() if field is not int}
    # The stagger keeps equal positions of different arrays from aliasing in the store buffer.
    offsets = list(
        itertools.accumulate((get_size(element) * POSITION_COUNT + 448 for element in elements.values()), initial=0)
    )
    regions = np.split(np.frombuffer(map_huge_pages(offsets[-1]), np.uint8), offsets[1:])
    return Accumulator(**{name: Array(elements[name], region) for name, region in zip(elements, regions, strict=False)})


@compile_inline
def reset_accumulator(accumulator: Accumulator) -> None:
    accumulator.keys[0], accumulator.end, accumulator.first_source_end = NO_INDEX, 1, 1


@compile_inline
def stage_list(accumulator: Accumulator, coding: ListCoding, words: Array[UInt32], length: int, weight: float) -> None:
    """Append the first `length` entries of a list, with their weights times `weight` as values."""
    keys, values = accumulator.keys[accumulator.end :], accumulator.values[accumulator.end :]
    curve, factor, position = get_curve(coding, words[0]), weight * coding.unit * get_scale(words), 0
    accumulator.end += length
    while position < length:
        indexes, list_values = load_entries(coding, words, curve, position)
        store_vector(keys, position, indexes)
        store_vector(values, position, scale_lanes(list_values, factor))
        position += LANE_COUNT


@compile_inline
def stage_keys(accumulator: Accumulator, keys: Array[UInt32]) -> None:
    """Append entries whose values are undefined."""
    copy_elements(accumulator.keys[accumulator.end :], keys, len(keys))
    accumulator.end += len(keys)


@compile_helper
def stage_weighted_keys(
    accumulator: Accumulator, keys: Array[UInt32], weights: Array[Float32], factor: Float32
) -> None:
    """Append `keys` with their `weights` times `factor` as values, and with 0 beyond the last weight."""
    values = accumulator.values[accumulator.end :]
    for row in range(len(keys)):
        values[row] = np.int32(weights[row] * factor) if row < len(weights) else 0  # type: ignore[assignment]
    stage_keys(accumulator, keys)


@compile_helper
def normalize_values(accumulator: Accumulator, start: int, share: float, min_total: float) -> None:
    """Scale the values from `start` on by `share / max(their total, min_total)`."""
    values, length, total = accumulator.values[start:], accumulator.end - start, 1
    for row in range(length):
        total += values[row]
    factor = share / max(total, min_total)
    for row in range(0, length, LANE_COUNT):
        store_vector(values, row, scale_lanes(load_vector(values, row), factor))


@compile_inline
def label_entries(accumulator: Accumulator, start: int, source_bit: int) -> None:
    """Attribute the entries from `start` on to a source."""
    fill_array(accumulator.sources[start : accumulator.end], source_bit)


@compile_helper
def _find_repeats(accumulator: Accumulator) -> None:
    """Copy the values of the buckets' first entries to `scores`, and list the other entries in `repeats`."""
    low_bits, stamps, end = as_uint16(accumulator.keys), accumulator.stamps, accumulator.end
    values, scores, repeats, repeat_count = accumulator.values, accumulator.scores, accumulator.repeats, 0
    if accumulator.max_stamp + end + LANE_COUNT >= POSITION_COUNT:
        fill_array(as_bytes(stamps), 0)
        accumulator.max_stamp = 0
    accumulator.max_stamp = max_stamp = accumulator.max_stamp + end + LANE_COUNT
    for block in range(0, end, LANE_COUNT):
        for lane in range(LANE_COUNT):
            bucket = low_bits[2 * (block + lane)]
            scores[block + lane] = stamps[bucket] = max(stamps[bucket], max_stamp - block - lane)
    for block in range(0, end, LANE_COUNT):
        positions, firsts = number_lanes(block), max_stamp - load_vector(scores, block)
        lanes = positions != firsts
        store_vector(scores, block, replace_lanes(load_vector(values, block), lanes, -1))
        store_lanes(repeats, repeat_count, positions * POSITION_COUNT + firsts, lanes)
        repeat_count += count_lanes(lanes)
    repeats[repeat_count] = 0xFFFFFFFF


@compile_helper
def _resolve_collision(accumulator: Accumulator, position: int) -> int:
    """Return the first position of the key at `position`, whose bucket starts with another key."""
    key = accumulator.keys[position]
    bucket = (key * 0x9E3779B1 >> 20) & _FIRST_PROBE_MASK
    while accumulator.collision_buckets[bucket] != 0:
        if accumulator.keys[accumulator.collision_buckets[bucket]] == key:
            return accumulator.collision_buckets[bucket]
        bucket = (bucket + (key | 1)) % POSITION_COUNT
    accumulator.collision_buckets[bucket], accumulator.used_buckets[accumulator.collision_count] = position, bucket
    accumulator.collision_count += 1
    return position


@compile_inline
def _get_first_position(accumulator: Accumulator, keys: Array[UInt32], repeat: int) -> int:
    position, first = repeat >> 16, repeat & 0xFFFF
    return first if is_likely(keys[first] == keys[position]) else _resolve_collision(accumulator, position)


@compile_helper
def sum_entries(accumulator: Accumulator, candidate_end: int) -> None:
    """Compute `scores` and `sources`. The entries from `candidate_end` on are exclusions, and are removed.

    A repeated entry adds its value plus one, which turns the score of -1 after a collision into that value.
    """
    _find_repeats(accumulator)
    keys, values, scores, sources = accumulator.keys, accumulator.values, accumulator.scores, accumulator.sources
    repeats, first_source_end, end, row = accumulator.repeats, accumulator.first_source_end, accumulator.end, 0
    while repeats[row] >> 16 < first_source_end:
        scores[_get_first_position(accumulator, keys, repeats[row])] += values[repeats[row] >> 16] + 1
        row += 1
    accumulator.later_repeat_start = row
    while repeats[row] >> 16 < candidate_end:
        first, position = _get_first_position(accumulator, keys, repeats[row]), repeats[row] >> 16
        scores[first] += values[position] + 1
        sources[first] |= sources[position]
        repeats[row] = position << 16 | first
        row += 1
    accumulator.later_repeat_end = row
    while repeats[row] >> 16 < end:
        scores[_get_first_position(accumulator, keys, repeats[row])] = -1
        row += 1
    for number in range(accumulator.collision_count):
        accumulator.collision_buckets[accumulator.used_buckets[number]] = 0
    scores[0], accumulator.collision_count, accumulator.end = -1, 0, candidate_end
