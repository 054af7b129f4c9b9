"""Each item's recent engagement at several time scales, from which a version's trending counts start."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.graph.aggregation import EventGains, Histories
from coengage.graph.float_math import compute_exp2
from coengage.graph.gather import take_elements
from coengage.graph.influence import compute_trend_weights
from coengage.graph.lists import repeat_weights
from coengage.graph.sorting import PREFETCH_DISTANCE
from coengage.jit.arrays import prefetch_element
from coengage.jit.intrinsics import compile_entry
from coengage.jit.types import Array, Float32, UInt32

TREND_HALF_LIVES_MS = 900_000, 14_400_000, 259_200_000, 2_592_000_000  # 15 minutes, 4 hours, 3 days and 30 days.
NO_TIME = 0xFFFFFFFF
_SCALE_COUNT = len(TREND_HALF_LIVES_MS)
_MAX_HALF_LIFE_COUNT = 50  # Products of two decay factors stay normal float32 values.


class TrendCounts(NamedTuple):
    """Covers only engagements that have a known time and are not a bot's."""

    first_times: NDArray[np.uint32]  # Unix seconds of the item's oldest event, or NO_TIME.
    counts: NDArray[np.float32]  # By item and half-life: the decayed sum of its pairs' counts.


def compute_trend_decay(ages_ms: NDArray[np.int64]) -> NDArray[np.float32]:
    """Return the decay factors by age and half-life."""
    exponents = ages_ms.astype(np.float32) * (-1 / np.array(TREND_HALF_LIVES_MS, np.float32)[:, None])
    return compute_exp2(np.maximum(exponents, -_MAX_HALF_LIFE_COUNT, out=exponents)).T


@compile_entry
def _add_terms(
    items: Array[UInt32],
    times: Array[UInt32],
    weights: Array[Float32],
    terms: Array[Float32],
    first_times: Array[UInt32],
    counts: Array[Float32],
) -> None:
    for row in range(len(items)):
        next_item, item, weight = items[min(row + PREFETCH_DISTANCE, len(items) - 1)], items[row], weights[row]
        prefetch_element(first_times, next_item)
        prefetch_element(counts, _SCALE_COUNT * next_item)
        first_times[item] = min(first_times[item], times[row] if weight else NO_TIME)
        for scale in range(_SCALE_COUNT):
            counts[_SCALE_COUNT * item + scale] += weight * terms[scale * len(items) + row]


def sum_trend_counts(items: NDArray[np.uint32], terms: TrendCounts, weights: NDArray[np.float32]) -> TrendCounts:
    """Combine the weighted `terms` of each item. A term with a weight of 0 has no time either."""
    item_count = int(items.max(initial=0)) + bool(len(items))
    sums = TrendCounts(np.full(item_count, NO_TIME, np.uint32), np.zeros((item_count, _SCALE_COUNT), np.float32))
    _add_terms(
        Array.convert(UInt32, items),
        Array.convert(UInt32, terms.first_times),
        Array.convert(Float32, weights),
        Array.convert(Float32, terms.counts.T),
        Array(UInt32, sums.first_times),
        Array(Float32, sums.counts),
    )
    return sums


def count_trends(events: EventGains, histories: Histories, last_time: int) -> TrendCounts:
    """Return the items' counts at `last_time`, which no engagement may follow."""
    weights = repeat_weights(compute_trend_weights(np.diff(histories.offsets)), events.offsets)
    weights *= events.gains
    weights *= events.times > 0
    terms = TrendCounts((events.times // 1000).astype(np.uint32), compute_trend_decay(last_time - events.times))
    return sum_trend_counts(take_elements(histories.items, events.pairs), terms, weights)
