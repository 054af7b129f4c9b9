"""Each item's engagements, decayed with each of COUNT_HALF_LIVES, and the items with the highest counts.

A count is stored as its logarithm at the time `epoch`, in units of 1 / LOG_UNIT octaves. So it changes only with an
event, and the order of events doesn't matter. A catalog with more items than counters shares them, and an item takes
a counter over with a probability that falls with that counter's value.
"""

import math
from typing import Any

import numpy as np

from coengage.index.formats import COUNT_HALF_LIVES
from coengage.index.strengths import LEVELS_PER_OCTAVE, UNIT_LEVEL
from coengage.jit.arrays import as_int32, prefetch_element
from coengage.jit.float_lanes import (
    OCTAVE,
    convert_to_floats,
    convert_to_integers,
    fill_floats,
    multiply_add,
    multiply_lanes_add,
)
from coengage.jit.intrinsics import compile_entry, compile_helper, compile_inline
from coengage.jit.lane_gather import gather_lanes
from coengage.jit.quarter_vectors import load_quarter, store_quarter
from coengage.jit.types import Array, Bytes, Float32, Int32, Struct, UInt32, get_field_offset, get_size
from coengage.jit.vectors import (
    LANE_COUNT,
    fill_lanes,
    find_first_lane,
    find_maximum,
    limit_lanes,
    load_halves,
    order_vectors,
    replace_lanes,
)
from coengage.live.items import is_bit_set

SCALE_COUNT = len(COUNT_HALF_LIVES)
LOG_UNIT = 1 << 14
LEADER_BUCKET_COUNT = 256
LEADER_COUNT = LANE_COUNT * LEADER_BUCKET_COUNT  # Per half-life.
_LOG_OF_ONE = 1 << 30  # Zero, the value of an unused counter, is then negligible.
_RATES = LOG_UNIT / np.array(COUNT_HALF_LIVES)
_MAX_DISTANCE = 32 * LOG_UNIT
_DITHER_STEP = 40503  # 2**16 over the golden ratio.
_MIN_REMAINDER = 1e-4  # Of a count after a subtraction. Less than that is rounding error.
# Polynomials for 2**x and log2(1 + x) / x on [0, 1], highest power first. Their relative errors are below 1e-4.
_POWER_TERMS, _LOGARITHM_TERMS = (
    tuple(np.polynomial.Chebyshev.interpolate(function, 4, [0, 1]).convert(kind=np.polynomial.Polynomial).coef[::-1])
    for function in (lambda x: 2**x, lambda x: np.log2(1 + x) / x)
)


class ItemCounter(Struct):
    key: UInt32
    user_count: UInt32
    version_row: UInt32  # In `Counters.version_parts`.
    first_time: UInt32
    first_log_count: Int32
    second_log_count: Int32
    third_log_count: Int32
    fourth_log_count: Int32


class LiveClock(Struct):
    now_ms: int  # The writer's time, by which all readers decay counts and expire pool entries.
    epoch: int  # Unix seconds.


class Counters(Struct):
    clock: LiveClock
    items: Array[ItemCounter]  # A power of two, indexed by the low bits of the key.
    leaders: Array[int]  # By half-life and bucket, the 16 highest values of `log count << 32 | key`.
    floors: Array[Int32]  # By bucket and half-life, a lower bound on the leaders' log counts.
    blocked: Bytes  # A bitmap by key. These items are no leaders.
    # For the writer: what the version contributes to each counter. Row 0 is all zeros.
    version_parts: Array[ItemCounter]
    version_part_count: int
    needs_refill: Bytes  # By bucket: whether another item may have a higher count than a leader.


_USER_COUNT, _FIRST_LOG_COUNT = (get_field_offset(ItemCounter, name) // 4 for name in ("user_count", "first_log_count"))
_COUNTER_WORD_COUNT = get_size(ItemCounter) // 4


@compile_inline
def get_counter(counters: Counters, key: int) -> ItemCounter:
    """The counter belongs to the item only if it has that `key`."""
    return counters.items[key & (len(counters.items) - 1)]


@compile_inline
def get_log_counts(counters: Counters, key: int) -> Array[Int32]:
    return as_int32(counters.items[key & (len(counters.items) - 1) :])[_FIRST_LOG_COUNT:]


@compile_inline
def gather_log_counts(counters: Counters, keys: Any, lanes: int, min_user_count: int) -> tuple[Any, Any, Any, Any]:
    """Return a vector per half-life for the vector `keys`. It has 0 for an item with fewer users, or no counter."""
    words, indexes = as_int32(counters.items), (keys & (len(counters.items) - 1)) * _COUNTER_WORD_COUNT
    lanes &= gather_lanes(words, 0, indexes, lanes) == keys
    if min_user_count > 1:
        lanes &= gather_lanes(words, _USER_COUNT, indexes, lanes) >= min_user_count
    return (
        gather_lanes(words, _FIRST_LOG_COUNT, indexes, lanes),
        gather_lanes(words, _FIRST_LOG_COUNT + 1, indexes, lanes),
        gather_lanes(words, _FIRST_LOG_COUNT + 2, indexes, lanes),
        gather_lanes(words, _FIRST_LOG_COUNT + 3, indexes, lanes),
    )


@compile_inline
def prefetch_counter(counters: Counters, key: int) -> None:
    prefetch_element(counters.items, key & (len(counters.items) - 1))


@compile_inline
def encode_count(counters: Counters, scale: int, time: int, octaves: float) -> int:
    """Return the stored value of a count of `2**octaves` at Unix second `time`."""
    value = _LOG_OF_ONE + 0.5 + (time - counters.clock.epoch) * _RATES[scale] + octaves * LOG_UNIT
    return int(min(max(value, 1.0), 2.0**31 - 2 * _MAX_DISTANCE))


@compile_inline
def _encode_counts(counters: Counters, time: int, octaves: Any) -> tuple[int, ...]:
    """`octaves` has an element per half-life."""
    return (
        encode_count(counters, 0, time, octaves[0]),
        encode_count(counters, 1, time, octaves[1]),
        encode_count(counters, 2, time, octaves[2]),
        encode_count(counters, 3, time, octaves[3]),
    )


@compile_inline
def _evaluate_polynomial(terms: Any, floats: Any, factor: float) -> Any:
    """Return `factor` times the polynomial's value in each lane."""
    result = fill_floats(factor * terms[0])
    for term in terms[1:]:
        result = multiply_lanes_add(result, floats, fill_floats(factor * term))
    return result


@compile_inline
def decode_counts(exponents: Any) -> Any:
    """Return the floats for a vector of binary logarithms, in units of 1 / LOG_UNIT."""
    fractions = multiply_add(convert_to_floats(exponents & (LOG_UNIT - 1)), 1 / LOG_UNIT, fill_lanes(0))
    return _evaluate_polynomial(_POWER_TERMS, fractions, 1) + (exponents & -LOG_UNIT) * (OCTAVE // LOG_UNIT)


@compile_inline
def _sum_counts(left: Any, right: Any, dither: int) -> Any:
    """Add vectors of stored counts. The 16 random bits of `dither` keep increments below one unit from being lost."""
    larger, smaller = order_vectors(left, right)
    ratios = decode_counts(0 - limit_lanes(larger - smaller, _MAX_DISTANCE))
    slopes = _evaluate_polynomial(_LOGARITHM_TERMS, ratios, 65536 * LOG_UNIT)
    return larger + (convert_to_integers(multiply_lanes_add(slopes, ratios, fill_floats(dither))) >> 16)


@compile_inline
def _get_floors(counters: Counters, key: int) -> Array[Int32]:
    return counters.floors[SCALE_COUNT * (key % LEADER_BUCKET_COUNT) :]


@compile_inline
def _get_bucket(counters: Counters, scale: int, key: int) -> Array[int]:
    return counters.leaders[LEADER_COUNT * scale + LANE_COUNT * (key % LEADER_BUCKET_COUNT) :]


@compile_inline
def _set_leader(counters: Counters, scale: int, key: int, log_count: int) -> None:
    if is_bit_set(counters.blocked, key):
        return
    bucket = _get_bucket(counters, scale, key)
    keys, log_counts = load_halves(bucket, 0)
    lanes = keys == key
    if lanes == 0:
        _get_floors(counters, key)[scale] = floor = -find_maximum(0 - log_counts)
        lanes = log_counts == floor if log_count > floor else 0
    if lanes != 0:
        bucket[find_first_lane(lanes)] = log_count << 32 | key


@compile_inline
def _add_counts(counters: Counters, key: int, time: int, counts: tuple[int, ...], dither: int) -> bool:
    """Add a stored count per half-life. Return false if another item keeps the counter."""
    counter, log_counts = get_counter(counters, key), get_log_counts(counters, key)
    # Whether the item has its counter is unpredictable, so a mask replaces the branch.
    mask = -int((counter.key == key) & (log_counts[SCALE_COUNT - 1] != 0))
    if dither | mask >= 65536 >> min(max(log_counts[1] - counts[1], 0) // LOG_UNIT, 17):
        return False
    addends = fill_lanes(0)
    for scale, count in enumerate(counts):
        addends = replace_lanes(addends, 1 << scale, count)
    sums = _sum_counts(load_quarter(log_counts, 0) & mask, addends, dither)
    counter.key, counter.first_time = key, min((counter.first_time | ~mask) & 0xFFFFFFFF, time)
    counter.user_count, counter.version_row = counter.user_count & mask, counter.version_row & mask
    store_quarter(log_counts, 0, sums)
    scales = (sums - 1 >= load_quarter(_get_floors(counters, key), 0)) & ((1 << SCALE_COUNT) - 1)
    while scales != 0:
        _set_leader(counters, find_first_lane(scales), key, log_counts[find_first_lane(scales)])
        scales &= scales - 1
    return True


@compile_inline
def count_engagement(
    counters: Counters, key: int, time: int, level: int, new_user_count: int, dither: int, dither_offset: int
) -> None:
    """Add the strength of `level` at Unix second `time`.

    A new user's dither follows the user count, so that equal engagements give equal counts in any order of the users.
    """
    counter, octaves = get_counter(counters, key), (level - UNIT_LEVEL) * (1 / LEVELS_PER_OCTAVE)
    if (counter.key == key) & (new_user_count != 0):
        dither = (counter.user_count * _DITHER_STEP + dither_offset) & 0xFFFF
    if _add_counts(counters, key, time, _encode_counts(counters, time, (octaves, octaves, octaves, octaves)), dither):
        counter.user_count += new_user_count


@compile_helper
def update_leader(counters: Counters, key: int) -> None:
    """Call this after the item's counts have fallen, or it was blocked or unblocked. `refill_leaders` must follow."""
    is_eligible = get_counter(counters, key).key == key and not is_bit_set(counters.blocked, key)
    for scale in range(SCALE_COUNT):
        bucket, log_count = (
            _get_bucket(counters, scale, key),
            get_log_counts(counters, key)[scale] if is_eligible else 0,
        )
        keys, log_counts = load_halves(bucket, 0)
        lanes = keys == key
        if lanes == 0:
            _set_leader(counters, scale, key, log_count)
        else:
            bucket[find_first_lane(lanes)], _get_floors(counters, key)[scale] = log_count << 32 | key, 0
            if log_count < -find_maximum(0 - log_counts):
                counters.needs_refill[key % LEADER_BUCKET_COUNT] = 1


@compile_helper
def refill_leaders(counters: Counters, key_count: int) -> None:
    for bucket in range(LEADER_BUCKET_COUNT):
        end = min(key_count, len(counters.items)) if counters.needs_refill[bucket] else 0
        counters.needs_refill[bucket] = 0
        for index in range(bucket, end, LEADER_BUCKET_COUNT):
            for scale in range(SCALE_COUNT):
                log_count = get_log_counts(counters, index)[scale]
                if log_count > _get_floors(counters, index)[scale]:
                    _set_leader(counters, scale, counters.items[index].key, log_count)


@compile_inline
def _subtract_count(log_count: int, subtrahend: int, dither: int) -> int:
    remainder = max(1 - 2.0 ** (min(subtrahend - log_count, 0) / LOG_UNIT), _MIN_REMAINDER)
    return max(log_count + math.floor(LOG_UNIT * math.log2(remainder) + dither / 65536), 1)


@compile_inline
def _get_version_log_counts(counters: Counters, counter: ItemCounter) -> Array[Int32]:
    return as_int32(counters.version_parts[counter.version_row :])[_FIRST_LOG_COUNT:]


@compile_inline
def precedes_takeover(counters: Counters, key: int, key_count: int, time: int) -> bool:
    """Return whether a shared counter has no engagement as old as `time`, which can differ by 1 s between replicas."""
    is_shared = (key & (len(counters.items) - 1)) + len(counters.items) < key_count
    return is_shared and time + 1 < get_counter(counters, key).first_time


@compile_helper
def remove_engagement(counters: Counters, key: int, time: int, level: int, user_count: int, dither: int) -> None:
    """Subtract the strength of `level` from the live part of a counter, and never from the version's part."""
    counter, log_counts = get_counter(counters, key), get_log_counts(counters, key)
    if counter.key != key:
        return
    version_counts = _get_version_log_counts(counters, counter)
    counter.user_count = max(counter.user_count - user_count, counters.version_parts[counter.version_row].user_count, 1)
    for scale in range(SCALE_COUNT):
        subtrahend = encode_count(counters, scale, time, (level - UNIT_LEVEL) / LEVELS_PER_OCTAVE)
        log_counts[scale] = max(_subtract_count(log_counts[scale], subtrahend, dither), version_counts[scale])


@compile_helper
def remove_live_part(counters: Counters, key: int) -> None:
    """Reset the counter to the version's part, without the rounding and sampling errors of subtractions."""
    counter = get_counter(counters, key)
    if counter.key == key:
        version_part = counters.version_parts[counter.version_row]
        counter.user_count, counter.first_time = version_part.user_count, version_part.first_time
        store_quarter(get_log_counts(counters, key), 0, load_quarter(_get_version_log_counts(counters, counter), 0))


@compile_entry
def load_item_counts(
    counters: Counters,
    keys: Array[UInt32],
    user_counts: Array[UInt32],
    first_times: Array[UInt32],
    log_counts: Array[Float32],
    cut_time: int,
) -> None:
    """Start the counters from the columns of a version's ItemCounts."""
    for row in range(len(keys)):
        counts = _encode_counts(counters, cut_time, log_counts[SCALE_COUNT * row :])
        if _add_counts(counters, keys[row], first_times[row], counts, 32768):
            counter = get_counter(counters, keys[row])
            counters.version_part_count += 1
            counter.user_count, counter.version_row = user_counts[row], counters.version_part_count
            counters.version_parts[counter.version_row] = counter
