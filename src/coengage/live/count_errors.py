"""Bounds on the errors that removals leave in the counters.

See journal/bugs/live/bulk-deletion-rounding-errors.md.
"""

import math

from coengage.index.strengths import LEVELS_PER_OCTAVE, UNIT_LEVEL
from coengage.jit.intrinsics import compile_entry, compile_helper, compile_inline
from coengage.jit.memory import allocate_array
from coengage.jit.types import Array, Bytes, Int32, Struct, UInt8, UInt16
from coengage.live.counters import LOG_UNIT, SCALE_COUNT, Counters, encode_count, get_counter, get_log_counts
from coengage.live.items import is_bit_set, set_bit

# Shares of a count. Times are rounded to seconds, and the random errors of n sums grow with the square root of n.
_TIME_ERROR, _SUM_ERROR = 1e-3, 4e-5
_LOG_TOLERANCE = -2 * LOG_UNIT  # A quarter of a count.
_MIN_TOLERANCE_OCTAVES = -1.0  # Less than one click.
_OFFSET_STEP = 49471  # 2**16 over the plastic ratio.
_BLOCK_LENGTH = 1 << 15


class CountErrors(Struct):
    total_errors: Array[Int32]  # By counter and half-life, stored like a count: the errors of its live part.
    inexact_keys: Bytes  # A bitmap of the items with a bound above the tolerance.
    may_have_inexact_key: Bytes  # By _BLOCK_LENGTH keys, so that a search skips most of a large catalog.


def create_count_errors(counters: Counters, key_count: int) -> CountErrors:
    return CountErrors(
        total_errors=allocate_array(Int32, SCALE_COUNT * len(counters.items)),
        inexact_keys=allocate_array(UInt8, key_count // 8 + _BLOCK_LENGTH // 8),
        may_have_inexact_key=allocate_array(UInt8, key_count // _BLOCK_LENGTH + 1),
    )


@compile_inline
def _get_min_tolerance(counters: Counters, scale: int) -> int:
    return encode_count(counters, scale, counters.clock.now_ms // 1000, _MIN_TOLERANCE_OCTAVES)


@compile_inline
def _get_total_errors(errors: CountErrors, counters: Counters, key: int) -> Array[Int32]:
    return errors.total_errors[SCALE_COUNT * (key & (len(counters.items) - 1)) :]


@compile_inline
def get_dither_offset(errors: CountErrors, counters: Counters, key: int) -> int:
    """Return 0, or a value that removals change. They lower the user count, so its dithers alone would repeat."""
    return _get_total_errors(errors, counters, key)[0] * _OFFSET_STEP


@compile_inline
def _add_errors(left: int, right: int, dither: int) -> int:
    increment = LOG_UNIT * math.log2(1 + 2.0 ** (-abs(left - right) / LOG_UNIT))
    return max(left, right) + math.floor(increment + dither / 65536)


@compile_helper
def record_errors(errors: CountErrors, counters: Counters, key: int, time: int, level: int, dither: int) -> None:
    """Call this before `remove_engagement`."""
    counter, total_errors = get_counter(counters, key), _get_total_errors(errors, counters, key)
    if counter.key != key:
        return
    log_share = int(LOG_UNIT * math.log2(_TIME_ERROR + _SUM_ERROR * math.sqrt(counter.user_count)))
    for scale in range(SCALE_COUNT):
        error = get_log_counts(counters, key)[scale] + log_share
        addend = encode_count(counters, scale, time, (level - UNIT_LEVEL) / LEVELS_PER_OCTAVE)
        # A live part can grow again, so the errors of its subtrahends add up.
        total_errors[scale] = max(_add_errors(total_errors[scale], min(addend + log_share, error), dither), error)


@compile_helper
def update_inexact_key(errors: CountErrors, counters: Counters, key: int, has_live_part: bool) -> int:
    """Call this after a removal. Return the change in the number of `inexact_keys`. A part without users is exact."""
    counter, is_inexact, was_inexact = get_counter(counters, key), False, is_bit_set(errors.inexact_keys, key)
    if counter.key != key:
        set_bit(errors.inexact_keys, key, False)
        return -int(was_inexact)
    for scale in range(SCALE_COUNT):
        error = _get_total_errors(errors, counters, key)[scale]
        if error != 0 and not has_live_part:
            _get_total_errors(errors, counters, key)[scale] = error = 0
        if error > get_log_counts(counters, key)[scale] + _LOG_TOLERANCE:
            is_inexact |= error > _get_min_tolerance(counters, scale)
    if is_inexact != was_inexact:
        set_bit(errors.inexact_keys, key, is_inexact)
        errors.may_have_inexact_key[key // _BLOCK_LENGTH] = 1
    return int(is_inexact) - int(was_inexact)


@compile_entry
def clear_accurate_keys(errors: CountErrors, counters: Counters, shard_counts: Array[UInt16]) -> int:
    """Clear `inexact_keys` up to the first whose bound still exceeds the tolerance. Return how many were cleared."""
    cleared_count = 0
    for block in range(len(errors.may_have_inexact_key)):
        if errors.may_have_inexact_key[block] == 0:
            continue
        for key in range(_BLOCK_LENGTH * block, _BLOCK_LENGTH * (block + 1)):
            if is_bit_set(errors.inexact_keys, key):
                if update_inexact_key(errors, counters, key, shard_counts[key] != 0) == 0:
                    return cleared_count
                cleared_count += 1
        errors.may_have_inexact_key[block] = 0
    return cleared_count
