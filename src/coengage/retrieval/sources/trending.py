"""Fallback: the items with the highest decayed counts."""

from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.vectors import LANE_COUNT, load_halves, replace_lanes, store_vector
from coengage.retrieval.context import Context, RequestState
from coengage.retrieval.live.counters import LEADER_COUNT, LOG_UNIT, encode_count
from coengage.retrieval.requests import FALLBACK
from coengage.retrieval.scoring.accumulator import (
    stage_weighted_keys,
)
from coengage.retrieval.scoring.filters import remove_blocked
from coengage.retrieval.scoring.selection import SCORE_SHIFT, SOURCE_BIT_COUNT, select_results

BIT = FALLBACK
MAX_ENTRIES = 200
# Lower counts are normalized as if they had this sum, that of about 256 clicks, so that a few users weigh little.
MIN_TOTAL_COUNT = 180.0
SCALE_LIMIT = 3  # Longer half-lives don't describe a trend.


@compile_inline
def get_weight(context: Context) -> float:
    return context.ranking.trending_weight


@compile_inline
def plan_reads(context: Context, request: RequestState) -> None:
    """The list is cached."""


@compile_inline
def stage_entries(context: Context, request: RequestState, share: float) -> None:
    trending = context.trending
    stage_weighted_keys(context.accumulator, trending.keys[: trending.length], trending.weights, share)


@compile_helper
def _select_leaders(context: Context, scale: int) -> float:
    """Write the best items with a count of at least 1, with their counts as weights. Return the sum of those."""
    accumulator, trending, counters = context.accumulator, context.trending, context.live.counters
    value_of_one = encode_count(counters, scale, counters.clock.now_ms // 1000, 0.0)
    for row in range(0, LEADER_COUNT, LANE_COUNT):
        keys, values = load_halves(counters.leaders, LEADER_COUNT * scale + row)
        scores = replace_lanes((values - value_of_one) * (1 << SCORE_SHIFT), values <= value_of_one - 1, -1)
        store_vector(accumulator.keys, 1 + row, keys)
        store_vector(accumulator.scores, 1 + row, scores)
    accumulator.scores[0], accumulator.end, threshold = -1, 1 + LEADER_COUNT, accumulator.threshold
    if context.live.items.totals.blocked_count != 0:
        remove_blocked(accumulator, context.live.items.blocked)
    trending.length = select_results(accumulator, MAX_ENTRIES, trending.keys, accumulator.values)
    accumulator.threshold, total = threshold, 0.0
    for row in range(trending.length):
        trending.weights[row] = 2 ** (((accumulator.values[row] >> SOURCE_BIT_COUNT) - 1) / LOG_UNIT)
        total += trending.weights[row]
    return total


@compile_helper
def refresh_trending(context: Context) -> None:
    """Use the shortest half-life whose best items reach MIN_TOTAL_COUNT."""
    total = 0.0
    for scale in range(SCALE_LIMIT):
        total = _select_leaders(context, scale)
        if total >= MIN_TOTAL_COUNT:
            break
    for row in range(context.trending.length):
        context.trending.weights[row] /= max(total, MIN_TOTAL_COUNT)
