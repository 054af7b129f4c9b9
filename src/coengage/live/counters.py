"""Each item's engagements, decayed with each of COUNT_HALF_LIVES, and the items with the highest counts.

A count is stored as its logarithm at the time `epoch`, in units of 1 / LOG_UNIT octaves. So it changes only with an
event. A counter is the sum of the version's part and each shard's (see counter_parts.py). A catalog with more items
than counters shares them, and the item with the highest count has the counter.
"""

from typing import Any

import numpy as np

from coengage.index.formats import COUNT_HALF_LIVES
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
from coengage.live.items import LiveItems, is_bit_set

SCALE_COUNT = len(COUNT_HALF_LIVES)
LOG_UNIT = 1 << 14
LEADER_BUCKET_COUNT = 256
LEADER_COUNT = LANE_COUNT * LEADER_BUCKET_COUNT  # Per half-life.
CLAIM_SCALE = 1  # The half-life whose count decides between items that share a counter.
# Each half-life divides it, so counts convert exactly between servers with different epochs.
EPOCH_STEP = int(max(COUNT_HALF_LIVES))
_LOG_OF_ONE = 1 << 30  # Zero, the value of an unused counter, is then negligible.
_RATES = LOG_UNIT / np.array(COUNT_HALF_LIVES)
_MAX_DISTANCE = 32 * LOG_UNIT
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
    epoch: int  # Unix seconds, a multiple of EPOCH_STEP.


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
def sum_counts(left: Any, right: Any) -> Any:
    """Add vectors of stored counts."""
    larger, smaller = order_vectors(left, right)
    ratios = decode_counts(0 - limit_lanes(larger - smaller, _MAX_DISTANCE))
    slopes = _evaluate_polynomial(_LOGARITHM_TERMS, ratios, LOG_UNIT)
    return larger + convert_to_integers(multiply_lanes_add(slopes, ratios, fill_floats(0.5)))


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


@compile_inline
def claim_counter(counters: Counters, key: int, log_counts: Any) -> bool:
    """Store the vector `log_counts`, unless another item keeps the counter. `refill_leaders` must follow.

    Only an item that may become a leader takes the counter of one that may be.
    """
    counter, stored = get_counter(counters, key), get_log_counts(counters, key)
    previous_key, previous_counts = counter.key, load_quarter(stored, 0)
    floors = load_quarter(_get_floors(counters, key), 0)
    scales = (log_counts - 1 >= floors) & ((1 << SCALE_COUNT) - 1)
    may_be_leader = (previous_counts >= floors) & (previous_counts != 0) != 0
    if previous_key != key:
        if (log_counts <= previous_counts) & (1 << CLAIM_SCALE) or (may_be_leader and scales == 0):
            return False
        counter.key, counter.version_row = key, 0
    store_quarter(stored, 0, log_counts)
    if may_be_leader and (previous_key != key or (log_counts + 1 <= previous_counts) != 0):
        update_leader(counters, previous_key)
    while scales != 0:
        _set_leader(counters, find_first_lane(scales), key, stored[find_first_lane(scales)])
        scales &= scales - 1
    return True


@compile_helper
def refill_leaders(counters: Counters, items: LiveItems) -> None:
    key_count = items.known_count + items.totals.new_count
    for bucket in range(LEADER_BUCKET_COUNT):
        end = min(key_count, len(counters.items)) if counters.needs_refill[bucket] else 0
        counters.needs_refill[bucket] = 0
        for index in range(bucket, end, LEADER_BUCKET_COUNT):
            for scale in range(SCALE_COUNT):
                log_count = get_log_counts(counters, index)[scale]
                if log_count > _get_floors(counters, index)[scale]:
                    _set_leader(counters, scale, counters.items[index].key, log_count)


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
        counts = fill_lanes(0)
        for scale in range(SCALE_COUNT):
            count = encode_count(counters, scale, cut_time, log_counts[SCALE_COUNT * row + scale])
            counts = replace_lanes(counts, 1 << scale, count)
        if claim_counter(counters, keys[row], counts):
            counter = get_counter(counters, keys[row])
            counters.version_part_count += 1
            counter.user_count, counter.first_time = user_counts[row], first_times[row]
            counter.version_row = counters.version_part_count
            counters.version_parts[counter.version_row] = counter
