"""Each item's recent engagement at several time scales, from which a version's trending counts start."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.graph.aggregation import EventGains, Histories
from coengage.graph.sorting import Integers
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


def sum_trend_counts(items: Integers, terms: TrendCounts) -> TrendCounts:
    """Combine the `terms` of each item."""
    items = items.astype(np.int64)
    counts = np.stack([np.bincount(items, column) for column in terms.counts.T], axis=1, dtype=np.float32)
    first_times = np.full(len(counts), NO_TIME)
    np.minimum.at(first_times, items, terms.first_times)
    return TrendCounts(first_times, counts)


@compile_kernel()
def _sum_pair_counts(events: EventGains, pair_times: NDArray[np.int64]) -> NDArray[np.float32]:
    """Return the gains by pair and half-life, decayed to the pair's newest event."""
    counts = np.zeros((len(pair_times), len(TREND_HALF_LIVES_MS)), np.float32)
    for row, pair in enumerate(events.pairs):
        age = pair_times[pair] - events.times[row]
        for scale, half_life in enumerate(TREND_HALF_LIVES_MS):
            counts[pair, scale] += events.gains[row] * (2.0 ** (-age / half_life) if age else 1.0)
    return counts


def count_trends(events: EventGains, histories: Histories, last_time: int) -> TrendCounts:
    """Return the items' counts at `last_time`, which no engagement may follow."""
    pair_counts = _sum_pair_counts(events, histories.timestamps)
    first_times = np.full(len(pair_counts), NO_TIME)
    np.minimum.at(first_times, events.pairs, np.where((events.times > 0) & (events.gains > 0), events.times, NO_TIME))
    terms = compute_trend_decay(np.maximum(last_time - histories.timestamps, 0))
    terms *= pair_counts
    terms[first_times == NO_TIME] = 0
    return sum_trend_counts(histories.items, TrendCounts(first_times, terms))
