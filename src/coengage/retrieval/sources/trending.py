"""Fallback: the items with the highest decayed counts, mixed over the half-lives by `ranking.trending_shares`.

A request with a `filter` also gets the lists of its values.
"""

import numpy as np

from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.types import Array, UInt32
from coengage.jit.vectors import LANE_COUNT, load_halves, replace_lanes, store_vector
from coengage.live.counters import LEADER_COUNT, LOG_UNIT, SCALE_COUNT, encode_count, get_counter
from coengage.retrieval.context import Context, RequestState
from coengage.retrieval.requests import FALLBACK
from coengage.retrieval.scoring.accumulator import reset_accumulator, stage_weighted_keys, sum_entries
from coengage.retrieval.scoring.filters import remove_blocked
from coengage.retrieval.scoring.item_order import sort_by_item
from coengage.retrieval.scoring.selection import (
    SCORE_SHIFT,
    SOURCE_BIT_COUNT,
    TOTAL_SCORE,
    get_result_position,
    select_results,
)
from coengage.retrieval.sources.value_lists import LIST_LENGTH, MIN_COUNT_OCTAVES, stage_value_lists

BIT = FALLBACK
MAX_LENGTH = 512
MAX_ENTRIES = MAX_LENGTH + LIST_LENGTH
VALUE_LIST_WEIGHT = 0.01  # Little beside the other sources, unless a narrow filter has removed most of their weight.
_ENTRIES_PER_WEIGHT = 200  # A request reads this many, and as many again for each unit of `trending_weight`.
# Lower counts are normalized as if they had this sum, that of about 256 clicks, so that a few users weigh little.
MIN_TOTAL_COUNT = 180.0
_MIN_TRAFFIC_COUNTS = 0.0, 0.0, 16.0, MIN_TOTAL_COUNT  # By half-life, for `Context.has_traffic`.


@compile_inline
def get_weight(context: Context) -> float:
    return context.ranking.trending_weight + (VALUE_LIST_WEIGHT if context.value_lists.code_count else 0.0)


@compile_inline
def plan_reads(context: Context, request: RequestState) -> None:
    """The list is cached."""


@compile_inline
def stage_entries(context: Context, request: RequestState, share: float) -> None:
    trending, weight = context.trending, context.ranking.trending_weight
    length, own_share = (
        int(min(trending.length, _ENTRIES_PER_WEIGHT * (1 + weight))),
        share * weight / get_weight(context),
    )
    stage_weighted_keys(context.accumulator, trending.keys[:length], trending.weights, own_share)
    stage_value_lists(context, share - own_share)


@compile_helper
def _select_leaders(context: Context, best_keys: Array[UInt32]) -> int:
    """Select MAX_LENGTH entries. Their positions vary by server, so the items' order breaks a tie at the cutoff."""
    accumulator = context.accumulator
    keys, scores = accumulator.keys, accumulator.scores
    length = select_results(accumulator, MAX_LENGTH, best_keys, accumulator.values)
    if length < MAX_LENGTH:
        return length
    min_score, end = scores[get_result_position(accumulator, length - 1)], 1
    for position in range(1, accumulator.end):
        keys[end], scores[end] = keys[position], scores[position]
        end += scores[position] >= min_score
    if end > 1 + length:
        accumulator.end = end
        sort_by_item(accumulator, context.live.items)
        select_results(accumulator, MAX_LENGTH, best_keys, accumulator.values)
    return length


@compile_helper
def _append_leaders(context: Context, scale: int) -> float:
    """Append the best items of a half-life to `context.leaders`, with their counts as weights. Return their sum."""
    accumulator, leaders, counters = context.accumulator, context.leaders, context.live.counters
    min_value = encode_count(counters, scale, counters.clock.now_ms // 1000, MIN_COUNT_OCTAVES)
    for row in range(0, LEADER_COUNT, LANE_COUNT):
        keys, values = load_halves(counters.leaders, LEADER_COUNT * scale + row)
        scores = replace_lanes((values - min_value) * (1 << SCORE_SHIFT), values <= min_value - 1, -1)
        store_vector(accumulator.keys, 1 + row, keys)
        store_vector(accumulator.scores, 1 + row, scores)
    accumulator.scores[0], accumulator.end = -1, 1 + LEADER_COUNT
    if context.live.items.totals.blocked_count != 0:
        remove_blocked(accumulator, context.live.items.blocked)
    best_keys, min_users, total = context.trending.keys, context.ranking.trending_min_users, 0.0
    for row in range(_select_leaders(context, best_keys)):
        if min_users == 1 or get_counter(counters, best_keys[row]).user_count >= min_users:
            count = np.exp2(((accumulator.values[row] >> SOURCE_BIT_COUNT) - 1) / LOG_UNIT + MIN_COUNT_OCTAVES)
            leaders.keys[leaders.length], leaders.weights[leaders.length] = best_keys[row], count
            leaders.length, total = leaders.length + 1, total + count
    return total


@compile_helper
def refresh_trending(context: Context) -> None:
    accumulator, leaders, trending = context.accumulator, context.leaders, context.trending
    leaders.length, context.has_traffic, threshold = 0, True, accumulator.threshold
    for scale in range(SCALE_COUNT):
        share, start = context.trending_shares[scale], leaders.length
        is_needed = share > 0 or len(context.fusion.output_weights) != 0  # Only the network needs `has_traffic`.
        total = _append_leaders(context, scale) if is_needed else 0.0
        context.has_traffic &= total >= _MIN_TRAFFIC_COUNTS[scale]
        leaders.length = leaders.length if share > 0 else start
        for row in range(start, leaders.length):
            leaders.weights[row] *= share / max(total, MIN_TOTAL_COUNT)
    reset_accumulator(accumulator)
    stage_weighted_keys(accumulator, leaders.keys[: leaders.length], leaders.weights, TOTAL_SCORE)
    sum_entries(accumulator, accumulator.end)
    sort_by_item(accumulator, context.live.items)
    trending.length = select_results(accumulator, MAX_LENGTH, trending.keys, accumulator.values)
    for rank in range(trending.length):
        trending.weights[rank] = accumulator.scores[get_result_position(accumulator, rank)] / TOTAL_SCORE
    accumulator.threshold = threshold
