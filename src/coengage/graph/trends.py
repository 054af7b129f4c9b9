"""Each item's recent engagement at several time scales, from which a version's trending counts start."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.graph.aggregation import EventGains
from coengage.graph.sorting import Integers

TREND_HALF_LIVES_MS = 900_000, 14_400_000, 259_200_000, 2_592_000_000  # 15 minutes, 4 hours, 3 days and 30 days.
NO_TIME = np.iinfo(np.int64).max
_MAX_HALF_LIFE_COUNT = 50  # Products of two decay factors stay normal float32 values.


class TrendCounts(NamedTuple):
    """Covers only engagements that have a known time and are not a bot's."""

    first_times: NDArray[np.int64]  # Unix milliseconds of the item's oldest event, or NO_TIME.
    counts: NDArray[np.float32]  # By item and half-life: the decayed sum of EventGains.gains.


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


def count_trends(events: EventGains, last_time: int) -> TrendCounts:
    """Return the counts at `last_time`, which no engagement may follow."""
    is_counted = (events.times > 0) & (events.gains > 0)
    terms = compute_trend_decay(np.maximum(last_time - events.times, 0))
    terms *= (events.gains * is_counted)[:, None]
    return sum_trend_counts(events.items, TrendCounts(np.where(is_counted, events.times, NO_TIME), terms))
