"""The inputs of the fusion network. A change of their meaning needs a new `FusionNetwork.format_version`.

A candidate's features are logarithms: of its sum in each source, of its total, of its value in the first seed's list,
of its decayed counts, of its number of users and of its age.
"""

import math

from coengage.config.fusion import CANDIDATE_COUNT, FEATURE_COUNT
from coengage.jit.arrays import copy_elements
from coengage.jit.float_lanes import OCTAVE, ONE_BITS, convert_to_floats, fill_floats, multiply_add, zero_negative_lanes
from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.types import Array, Float32, Int32
from coengage.jit.vectors import LANE_COUNT, load_vector, replace_lanes, store_vector
from coengage.live.counters import (
    LOG_UNIT,
    SCALE_COUNT,
    encode_count,
    get_counter,
    get_log_counts,
    prefetch_counter,
)
from coengage.retrieval.context import Context, Fusion, RequestState
from coengage.retrieval.scoring.selection import TOTAL_SCORE, get_result_position
from coengage.retrieval.sources.table import SOURCES

FIRST_ROW = LANE_COUNT  # Row 0 of a column receives the entries of items that are not candidates.
COLUMN_LENGTH = FIRST_ROW + CANDIDATE_COUNT
SOURCE_COUNT = len(SOURCES)
TOTAL, FIRST_SEED, USER_COUNT, AGE, FIRST_COUNT = range(SOURCE_COUNT, SOURCE_COUNT + 5)
assert FIRST_COUNT + SCALE_COUNT == FEATURE_COUNT
_SHARE_SCALE = 3000.0  # A smaller part than the inverse of this hardly counts.
_MIN_COUNT_OCTAVES = -4.0
_AGE_UNIT = 900
_MAX_AGE = 365 * 86400
_SESSION_MS = 1_800_000
_PREFETCH_DISTANCE = 24


@compile_inline
def get_column(fusion: Fusion, feature: int) -> Array[Int32]:
    return fusion.features[COLUMN_LENGTH * feature + FIRST_ROW :]


@compile_helper
def _split_sums(context: Context, request: RequestState) -> None:
    """Divide each candidate's sum by source. The first source has most of the repeats, and gets the remainder."""
    accumulator, fusion, count = context.accumulator, context.fusion, context.fusion.rescored_count
    positions, rows, repeats = fusion.positions, fusion.rows, accumulator.repeats
    totals, first_values, remainders = get_column(fusion, TOTAL), get_column(fusion, FIRST_SEED), get_column(fusion, 0)
    values = accumulator.values
    copy_elements(totals, fusion.totals, count)
    copy_elements(remainders, fusion.totals, count)
    repeat, repeat_end = accumulator.later_repeat_start, accumulator.later_repeat_end
    for source in range(1, SOURCE_COUNT):
        start, end = context.source_ranges[source].start, context.source_ranges[source].end
        sums, padded_sums = get_column(fusion, source), fusion.features[COLUMN_LENGTH * source :]
        for block in range(0, count, LANE_COUNT):
            other_lanes = (load_vector(positions, block) <= start - 1) | (load_vector(positions, block) >= end)
            store_vector(sums, block, replace_lanes(load_vector(first_values, block), other_lanes, 0))
        while repeat < repeat_end and repeats[repeat] >> 16 < end:
            position, first = repeats[repeat] >> 16, repeats[repeat] & 0xFFFF
            padded_sums[rows[first]] += values[position] & -int(position != first)
            repeat += 1
        for block in range(0, count, LANE_COUNT):
            store_vector(remainders, block, load_vector(remainders, block) - load_vector(sums, block))
    for row in range(count):
        rows[positions[row]] = 0
    for block in range(0, count, LANE_COUNT):
        other_lanes = load_vector(positions, block) >= request.first_list_end
        store_vector(first_values, block, replace_lanes(load_vector(first_values, block), other_lanes, 0))


@compile_helper
def _read_candidates(context: Context, now: int) -> None:
    """Read the accumulator and the counters in one loop, whose work overlaps the counters' cache misses.

    An item without a counter has no users, no counts and the highest age.
    """
    fusion, counters, accumulator = context.fusion, context.live.counters, context.accumulator
    columns, keys, count = get_column(fusion, 0), fusion.keys, fusion.rescored_count
    for row in range(min(_PREFETCH_DISTANCE, count)):
        prefetch_counter(counters, keys[row])
    for row in range(count, fusion.candidate_count):
        fusion.totals[row] = accumulator.scores[get_result_position(accumulator, row)]
    for row in range(count):
        prefetch_counter(counters, keys[min(row + _PREFETCH_DISTANCE, count - 1)])
        fusion.positions[row] = position = get_result_position(accumulator, row)
        fusion.totals[row], fusion.rows[position] = accumulator.scores[position], FIRST_ROW + row
        columns[COLUMN_LENGTH * FIRST_SEED + row] = accumulator.values[position]
        counter, log_counts = get_counter(counters, keys[row]), get_log_counts(counters, keys[row])
        mask = -int(counter.key == keys[row])
        columns[COLUMN_LENGTH * USER_COUNT + row] = counter.user_count & mask
        columns[COLUMN_LENGTH * AGE + row] = min(now - (counter.first_time & mask), _MAX_AGE)
        for scale in range(SCALE_COUNT):
            columns[COLUMN_LENGTH * (FIRST_COUNT + scale) + row] = log_counts[scale] & mask


@compile_helper
def _convert_to_logarithms(fusion: Fusion, feature: int, scale: Float32) -> None:
    """Replace each integer with the float `log2(1 + scale * integer)`."""
    column = get_column(fusion, feature)
    for block in range(0, fusion.rescored_count, LANE_COUNT):
        values = convert_to_floats(zero_negative_lanes(load_vector(column, block)))
        logarithms = convert_to_floats(multiply_add(values, scale, fill_floats(1.0)) - ONE_BITS)
        store_vector(column, block, multiply_add(logarithms, 1 / OCTAVE, fill_floats(0.0)))


@compile_helper
def write_features(context: Context, request: RequestState) -> None:
    """Describe the candidates of the last selection, and write their totals to `fusion.totals`."""
    fusion, counters, now_ms = context.fusion, context.live.counters, context.live.clock.now_ms
    _read_candidates(context, now_ms // 1000)
    _split_sums(context, request)
    for source in range(SOURCE_COUNT):
        _convert_to_logarithms(fusion, source, _SHARE_SCALE / max(context.source_ranges[source].share, 1.0))
    _convert_to_logarithms(fusion, TOTAL, _SHARE_SCALE / TOTAL_SCORE)
    _convert_to_logarithms(fusion, FIRST_SEED, _SHARE_SCALE / max(context.source_ranges[0].share, 1.0))

    _convert_to_logarithms(fusion, USER_COUNT, fusion.sample_share)
    _convert_to_logarithms(fusion, AGE, 1 / _AGE_UNIT)
    min_octaves = _MIN_COUNT_OCTAVES - math.log2(fusion.sample_share)
    for scale in range(SCALE_COUNT):
        column = get_column(fusion, FIRST_COUNT + scale)
        min_value = encode_count(counters, scale, now_ms // 1000, min_octaves)
        for block in range(0, fusion.rescored_count, LANE_COUNT):
            values = convert_to_floats(zero_negative_lanes(load_vector(column, block) - min_value))
            store_vector(column, block, multiply_add(values, 1 / LOG_UNIT, fill_floats(0.0)))

    fusion.contexts[0] = 1.0
    fusion.contexts[1] = _SESSION_MS / (_SESSION_MS + max(now_ms - request.newest_time_ms, 0)) - 0.5
    fusion.contexts[2] = math.log2(1.0 + len(request.seeds)) / 4 - 0.75
    fusion.contexts[3] = len(request.queue_seeds) == 0
