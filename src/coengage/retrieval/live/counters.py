"""Each item's engagements, decayed with each of COUNT_HALF_LIVES, and the items with the highest counts.

A count is stored as its logarithm at the time `epoch`, in units of 1 / LOG_UNIT octaves. So it changes only with an
event, and the order of events doesn't matter. A catalog with more items than counters shares them, and an item takes
a counter over with a probability that falls with that counter's value.
"""

import math

import numpy as np

from coengage.index.formats import COUNT_HALF_LIVES
from coengage.index.strengths import LEVELS_PER_OCTAVE, UNIT_LEVEL
from coengage.jit.arrays import as_int32, prefetch_element
from coengage.jit.intrinsics import compile_entry, compile_helper, compile_inline
from coengage.jit.types import Array, Float32, Int32, Struct, UInt32, get_field_offset
from coengage.jit.vectors import LANE_COUNT, find_first_lane, find_maximum, load_halves

SCALE_COUNT = len(COUNT_HALF_LIVES)
LOG_UNIT = 1 << 14
LEADER_BUCKET_COUNT = 256
LEADER_COUNT = LANE_COUNT * LEADER_BUCKET_COUNT  # Per half-life.
_LOG_OF_ONE = 1 << 30  # Zero, the value of an unused counter, is then negligible.
_RATES = LOG_UNIT / np.array(COUNT_HALF_LIVES)
_STEP_BITS = 9
_MAX_DISTANCE = 32 * LOG_UNIT
# By the distance of two logarithms, what the smaller adds to the larger, in 1 / 65,536 units.
_INCREMENTS = (
    65536 * LOG_UNIT * np.logaddexp2(0, -np.arange(0, _MAX_DISTANCE + 1024, 1 << _STEP_BITS) / LOG_UNIT)
).astype(np.int32)


class ItemCounter(Struct):
    key: UInt32
    user_count: UInt32
    live_user_count: UInt32  # Those whose first engagement follows the log cut.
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
    floors: Array[Int32]  # A lower bound on each bucket's log counts.


_FIRST_LOG_COUNT = get_field_offset(ItemCounter, "first_log_count") // 4


@compile_inline
def get_counter(counters: Counters, key: int) -> ItemCounter:
    """The counter belongs to the item only if it has that `key`."""
    return counters.items[key & (len(counters.items) - 1)]


@compile_inline
def get_log_counts(counters: Counters, key: int) -> Array[Int32]:
    return as_int32(counters.items[key & (len(counters.items) - 1) :])[_FIRST_LOG_COUNT:]


@compile_inline
def prefetch_counter(counters: Counters, key: int) -> None:
    prefetch_element(counters.items, key & (len(counters.items) - 1))


@compile_inline
def encode_count(counters: Counters, scale: int, time: int, octaves: float) -> int:
    """Return the stored value of a count of `2**octaves` at Unix second `time`."""
    value = _LOG_OF_ONE + 0.5 + (time - counters.clock.epoch) * _RATES[scale] + octaves * LOG_UNIT
    return int(min(max(value, 1.0), 2.0**31 - 2 * _MAX_DISTANCE))


@compile_inline
def _add_counts(left: int, right: int, dither: int) -> int:
    """Add two stored counts. The 16 random bits of `dither` keep increments below one unit from being lost."""
    distance = min(abs(left - right), _MAX_DISTANCE)
    step, fraction = np.uint64(distance >> _STEP_BITS), distance & ((1 << _STEP_BITS) - 1)
    increment = _INCREMENTS[step] + ((_INCREMENTS[step + np.uint64(1)] - _INCREMENTS[step]) * fraction >> _STEP_BITS)
    return max(left, right) + ((increment + dither) >> 16)


@compile_inline
def _get_bucket(scale: int, key: int) -> int:
    return LEADER_BUCKET_COUNT * scale + key % LEADER_BUCKET_COUNT


@compile_inline
def _set_leader(counters: Counters, bucket: int, key: int, log_count: int) -> None:
    keys, log_counts = load_halves(counters.leaders, LANE_COUNT * bucket)
    lanes = keys == key
    if lanes == 0:
        counters.floors[bucket] = floor = -find_maximum(0 - log_counts)
        lanes = log_counts == floor if log_count > floor else 0
    if lanes != 0:
        counters.leaders[LANE_COUNT * bucket + find_first_lane(lanes)] = log_count << 32 | key


@compile_inline
def _add_count(counters: Counters, key: int, scale: int, value: int, dither: int) -> None:
    log_counts, bucket = get_log_counts(counters, key), _get_bucket(scale, key)
    log_counts[scale] = log_count = _add_counts(log_counts[scale], value, dither)
    if log_count > counters.floors[bucket]:
        _set_leader(counters, bucket, key, log_count)


@compile_inline
def _claim_counter(counters: Counters, key: int, time: int, value: int, dither: int) -> bool:
    """Return whether the item has its counter. `value` is what it would add at the second half-life."""
    counter, log_counts = get_counter(counters, key), get_log_counts(counters, key)
    if counter.key != key or log_counts[SCALE_COUNT - 1] == 0:
        if dither >= 65536 >> min(max(log_counts[1] - value, 0) // LOG_UNIT, 17):
            return False
        counter.key, counter.user_count, counter.live_user_count, counter.first_time = key, 0, 0, time
        for scale in range(SCALE_COUNT):
            log_counts[scale] = 0
    return True


@compile_inline
def count_engagement(counters: Counters, key: int, time: int, level: int, new_user_count: int, dither: int) -> None:
    """Add the strength of `level` at Unix second `time`."""
    counter, octaves = get_counter(counters, key), (level - UNIT_LEVEL) * (1 / LEVELS_PER_OCTAVE)
    if _claim_counter(counters, key, time, encode_count(counters, 1, time, octaves), dither):
        counter.first_time = min(counter.first_time, time)
        counter.user_count += new_user_count
        counter.live_user_count += new_user_count
        for scale in range(SCALE_COUNT):
            _add_count(counters, key, scale, encode_count(counters, scale, time, octaves), dither)


@compile_helper
def remove_engagement(counters: Counters, key: int, time: int, level: int, user_count: int, is_live: bool) -> None:
    counter, log_counts = get_counter(counters, key), get_log_counts(counters, key)
    if counter.key != key:
        return
    counter.user_count = max(counter.user_count - user_count, 0)
    counter.live_user_count = max(counter.live_user_count - (user_count if is_live else 0), 0)
    for scale in range(SCALE_COUNT):
        distance = log_counts[scale] - encode_count(counters, scale, time, (level - UNIT_LEVEL) / LEVELS_PER_OCTAVE)
        log_counts[scale] += round(LOG_UNIT * math.log2(max(1 - 2 ** (-distance / LOG_UNIT), 1e-3)))
        log_counts[scale], bucket = max(log_counts[scale], 0) if counter.user_count else 0, _get_bucket(scale, key)
        _set_leader(counters, bucket, key, log_counts[scale])
        counters.floors[bucket] = 0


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
        key, octaves = keys[row], log_counts[SCALE_COUNT * row :]
        if _claim_counter(counters, key, first_times[row], encode_count(counters, 1, cut_time, octaves[1]), 65535):
            get_counter(counters, key).user_count = user_counts[row]
            for scale in range(SCALE_COUNT):
                _add_count(counters, key, scale, encode_count(counters, scale, cut_time, octaves[scale]), 0)
