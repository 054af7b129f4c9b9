"""Each item's recent engagement at several time scales, from which a version's trending counts start."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.graph.aggregation import EventGains, Histories
from coengage.graph.gather import sum_by_index
from coengage.jit.compile import compile_kernel

TREND_HALF_LIVES_MS = 900_000, 14_400_000, 259_200_000, 2_592_000_000  # 15 minutes, 4 hours, 3 days and 30 days.
NO_TIME = np.iinfo(np.int64).max
_MAX_HALF_LIFE_COUNT = 50  # Products of two decay factors stay normal float32 values.


class TrendCounts(NamedTuple):
    """Covers only engagements that have a known time and are not a bot's."""

    first_times: NDArray[np.int64]  # Unix milliseconds of the item's oldest event, or NO_TIME.
    counts: NDArray[np.float32]  # By item and half-life: the decayed sum of its pairs' counts.


def compute_trend_decay(ages_ms: NDArray[np.int64]) -> NDArray[np.float32]:
    """Return the decay factors by age and half-life."""
    exponents = ages_ms.astype(np.float32) / -np.array(TREND_HALF_LIVES_MS, np.float32)[:, None]
    return np.exp2(np.maximum(exponents, -_MAX_HALF_LIFE_COUNT)).T


@compile_kernel()
def _find_first_times(items: NDArray[np.uint32], times: NDArray[np.int64], item_count: int) -> NDArray[np.int64]:
    first_times = np.full(item_count, NO_TIME)
    for row, item in enumerate(items):
        first_times[item] = min(first_times[item], times[row])
    return first_times


def sum_trend_counts(items: NDArray[np.uint32], terms: TrendCounts) -> TrendCounts:
    """Combine the `terms` of each item."""
    counts = sum_by_index(items, terms.counts.T).T
    return TrendCounts(_find_first_times(items, terms.first_times, len(counts)), counts)


@compile_kernel()
def _sum_pair_counts(events: EventGains, pair_times: NDArray[np.int64]) -> TrendCounts:
    """Return the counts by pair, decayed to the pair's newest event."""
    first_times = np.full(len(pair_times), NO_TIME)
    counts = np.zeros((len(TREND_HALF_LIVES_MS), len(pair_times)), np.float32).T
    for row, pair in enumerate(events.pairs):
        age = pair_times[pair] - events.times[row]
        if events.times[row] > 0 and events.gains[row] > 0:
            first_times[pair] = min(first_times[pair], events.times[row])
        for scale, half_life in enumerate(TREND_HALF_LIVES_MS):
            counts[pair, scale] += events.gains[row] * (2.0 ** (-age / half_life) if age else 1.0)
    return TrendCounts(first_times, counts)


def count_trends(events: EventGains, histories: Histories, last_time: int) -> TrendCounts:
    """Return the items' counts at `last_time`, which no engagement may follow."""
    first_times, pair_counts = _sum_pair_counts(events, histories.timestamps)
    terms = compute_trend_decay(np.maximum(last_time - histories.timestamps, 0))
    terms *= pair_counts
    terms[first_times == NO_TIME] = 0
    return sum_trend_counts(histories.items, TrendCounts(first_times, terms))
