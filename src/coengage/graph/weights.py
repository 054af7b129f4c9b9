"""The formulas of all edge weights. A node's degree counts its distinct U-I edges before sampling."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.config.ranking import RankingConfig
from coengage.core.rows import NeighborLists
from coengage.graph.aggregation import Histories
from coengage.graph.float_math import compute_exp2, compute_log1p, compute_powers
from coengage.graph.gather import sum_by_index
from coengage.graph.influence import compute_earned_influence
from coengage.graph.lists import repeat_weights, sum_rows
from coengage.graph.packing import round_weights
from coengage.graph.sorting import PREFETCH_DISTANCE, Integers, mark_run_starts
from coengage.jit.arrays import prefetch_element
from coengage.jit.casts import to_float32
from coengage.jit.columns import create_struct
from coengage.jit.intrinsics import compile_entry, compile_inline
from coengage.jit.types import Array, Float32, Struct, UInt32, get_dtype

DECAY_FLOOR = 1e-3
_HEAVIEST_TYPE_UNITS = 4  # With the default weights, a click is one unit.
# I-I terms are proportional to strengths below this, and saturate above it.
# See journal/decisions/build/edge-weights.md.
_SATURATION_STRENGTH = 1 / 16
# A time is an outlier if the half-life before it has less than this share of a typical half-life's engagements.
_MIN_TRAFFIC_SHARE = 0.1
_MAX_OUTLIER_SHARE = 0.05
# An item is a hub if its degree exceeds both MIN_HUB_DEGREE and HUB_SHARE of all U-I edges.
MIN_HUB_DEGREE = 4096
HUB_SHARE = 0.002
_RECENT_SEED_SHARE, _RECENCY_STEP_COUNT, _MAX_RECENCY_SAMPLE_SIZE = 0.9, 16, 8192
_RECENCY_SEARCH_DISTANCES = 8, 4, 2, 1
_MAX_TRAFFIC_SAMPLE_SIZE = 1 << 16
_MAX_DISTANCE = 256
_MIN_FACTOR = 1e-15  # Keeps the products of factors from underflowing.


class LogSummary(NamedTuple):
    """What the formulas need to know about the whole log."""

    newest_time: int  # From which decay counts.
    pair_count: int
    established_degree: int
    weight_unit: float


class ItemStatistics(NamedTuple):
    """Sums over an item's engagers. All fields after `seed_rates` are decayed to one reference time.

    The `paired_` fields cover only the engagers who have another item.
    """

    degrees: NDArray[np.uint32]
    paired_degrees: NDArray[np.uint32]
    seed_rates: NDArray[np.float32]  # Estimates how often the item is a seed. Its total is that of `degrees`.
    decayed_degrees: NDArray[np.float32]
    popularity: NDArray[np.float32]
    paired_popularity: NDArray[np.float32]


def raise_degrees(degrees: Integers, exponent: float) -> NDArray[np.float32]:
    return np.maximum(degrees, 1).astype(np.float32) ** np.float32(-exponent)


def _sample_times(times: NDArray[np.int64], max_count: int) -> NDArray[np.int64]:
    return times[:: len(times) // max_count + 1]


def find_newest_time(times: NDArray[np.int64], ranking: RankingConfig) -> int:
    """Return the time from which decay counts. A few events long after an old log must not decay all the others."""
    if ranking.half_life is None or len(times) == 0:
        return int(times.max(initial=0))
    times = np.sort(_sample_times(times, _MAX_TRAFFIC_SAMPLE_SIZE))
    recent_counts = np.arange(1, len(times) + 1) - np.searchsorted(times, times - 1000 * ranking.half_life)
    outlier_count = np.argmax(recent_counts[::-1] >= _MIN_TRAFFIC_SHARE * np.median(recent_counts))
    return int(times[-1 - outlier_count] if outlier_count <= _MAX_OUTLIER_SHARE * len(times) else times[-1])


def compute_decay(times: NDArray[np.int64], newest_time: int, ranking: RankingConfig) -> NDArray[np.float32]:
    if ranking.half_life is None:
        return np.ones(len(times), np.float32)
    return compute_exp2(((times - newest_time).astype(np.float32) / (1000 * ranking.half_life)).clip(-40, 0))


def find_trusted_users(histories: Histories) -> NDArray[np.bool_]:
    """Mark all users but crawlers and click fraud, whose events then shape no other user's candidates."""
    return sum_rows(histories.strengths, histories.offsets) > 0


def compute_popularity_terms(histories: Histories, decay: NDArray[np.float32]) -> NDArray[np.float32]:
    """Return each history entry's contribution to the popular list and to its cluster's top items."""
    user_factors = repeat_weights(raise_degrees(np.diff(histories.offsets), 0.5), histories.offsets)
    terms = compute_log1p(_HEAVIEST_TYPE_UNITS * histories.strengths)
    terms *= user_factors
    terms *= decay
    return terms


class _ItemSums(Struct):
    """A row of ItemStatistics, which takes one cache miss."""

    degree: UInt32
    paired_degree: UInt32
    recency: Float32
    decayed_degree: Float32
    popularity: Float32
    paired_popularity: Float32


class _Terms(Struct):
    offsets: Array[int]
    items: Array[UInt32]
    times: Array[int]
    decay: Array[Float32]
    popularity: Array[Float32]
    recency_bounds: Array[int]  # The times between the _RECENCY_STEP_COUNT equal shares of the engagements.
    recency_terms: Array[Float32]


@compile_entry
def _sum_terms(terms: _Terms, items: Array[_ItemSums]) -> None:
    indexes, bounds = terms.items, terms.recency_bounds
    for user in range(len(terms.offsets) - 1):
        is_paired = terms.offsets[user + 1] - terms.offsets[user] > 1
        for entry in range(terms.offsets[user], terms.offsets[user + 1]):
            prefetch_element(items, indexes[min(entry + PREFETCH_DISTANCE, len(indexes) - 1)])
            sums, popularity, step = items[indexes[entry]], terms.popularity[entry], 0
            for distance in _RECENCY_SEARCH_DISTANCES:
                step += distance * (bounds[step + distance - 1] < terms.times[entry])
            sums.degree += 1
            sums.paired_degree += is_paired
            sums.recency += terms.recency_terms[step]
            sums.decayed_degree += terms.decay[entry]
            sums.popularity += popularity
            sums.paired_popularity += popularity * to_float32(is_paired)


def sum_item_statistics(items: NDArray[np.uint32], terms: ItemStatistics, decay: NDArray[np.float32]) -> ItemStatistics:
    """Combine the `terms` of each item. `decay` converts each term to the reference time."""
    degrees, weights = np.stack(terms[:2]), np.stack(terms[2:])
    weights[1:] *= decay
    return ItemStatistics(*sum_by_index(items, degrees), *sum_by_index(items, weights))


def compute_item_statistics(
    histories: Histories, newest_time: int, ranking: RankingConfig, item_count: int = 0
) -> ItemStatistics:
    """The recent part of an engagement's seed rate halves with each tenth of the engagements that are newer."""
    offsets, items, _, times, *_ = histories
    shares, sampled_times = np.linspace(0, 1, _RECENCY_STEP_COUNT + 1), _sample_times(times, _MAX_RECENCY_SAMPLE_SIZE)
    bounds = np.quantile(sampled_times, shares[1:-1], method="lower") if len(times) else ()
    decay = compute_decay(times, newest_time, ranking)
    factors = decay, compute_popularity_terms(histories, decay), bounds, np.exp2(10 * shares)
    sums = np.zeros(max(int(items.max(initial=0)) + bool(len(items)), item_count), get_dtype(_ItemSums))
    _sum_terms(create_struct(_Terms, offsets, items, times, *factors), Array(_ItemSums, sums))
    degrees, paired_degrees, recency, *columns = (sums[name].copy() for name in _ItemSums.__annotations__)
    recency *= _RECENT_SEED_SHARE * len(items) / max(recency.sum(dtype=np.float64), 1)
    recency += np.multiply(degrees, 1 - _RECENT_SEED_SHARE, dtype=np.float32)
    return ItemStatistics(degrees, paired_degrees, recency, *columns)


def compute_target_factors(statistics: ItemStatistics, pair_count: int, ranking: RankingConfig) -> NDArray[np.float32]:
    """Return the factor in (0, 1] of every edge into an item: popularity correction, recency and hub damping."""
    degrees = np.maximum(statistics.degrees, 1)
    recency = np.sqrt(np.maximum(statistics.decayed_degrees / degrees, DECAY_FLOOR))
    damping = np.minimum(max(MIN_HUB_DEGREE, HUB_SHARE * pair_count) / degrees, 1)
    return (raise_degrees(degrees, ranking.popularity_exponent) * recency * damping).astype(np.float32)


@compile_inline
def compute_item_join_factors(
    strength: float, decay: float, user_degree: int, item_degree: int, established_degree: int
) -> tuple[float, float]:
    """Return a history entry's factor in the I-I terms whose source it is, and in those whose target it is.

    The first is further divided by `user_degree ** user_exponent`. With the item's target factor, a term decays by the
    geometric mean of the target entry's decay and the mean decay of the target item's engagers, which has less variance
    than the entry's decay alone.
    """
    saturated = strength * to_float32(1 + _SATURATION_STRENGTH) / (strength + to_float32(_SATURATION_STRENGTH))
    source_factor = saturated * compute_earned_influence(user_degree, item_degree, established_degree)
    return max(source_factor, to_float32(_MIN_FACTOR)), saturated * max(np.sqrt(decay), to_float32(DECAY_FLOOR))


def sharpen_edges(edges: NeighborLists, ranking: RankingConfig) -> NeighborLists:
    """Return the final I-I weights: relative to the source's heaviest edge, to the power `edge_exponent`."""
    offsets = edges.offsets[mark_run_starts(edges.offsets)]  # Without the empty rows.
    heaviest_weights = repeat_weights(edges.weights[offsets[:-1]], offsets)
    return edges._replace(
        weights=round_weights(compute_powers(edges.weights / heaviest_weights, ranking.edge_exponent))
    )


def compute_proximity(ranking: RankingConfig) -> NDArray[np.float32]:
    """Return the factor of an I-I term by how many entries older its target is than its source. The ends extend."""
    distances = np.arange(-_MAX_DISTANCE, _MAX_DISTANCE + 1)
    factors = np.maximum(np.abs(distances), 1) ** -float(ranking.proximity_exponent)
    return (factors * np.where(distances > 0, ranking.backward_weight, 1)).astype(np.float32)


@compile_inline
def compute_user_join_factor(degree: int) -> float:
    """Return a node's factor in a U-U term: the same for the source, the common item and the target."""
    return to_float32(1) / np.sqrt(to_float32(degree))


def compute_edge_levels(weights: NDArray[np.float32], log: LogSummary) -> NDArray[np.float32]:
    """A U-I edge's weight is this level of its summed event `weights`, times its recency and its item's factor."""
    levels = compute_log1p(np.divide(weights, np.float64(log.weight_unit), out=np.empty_like(weights)))
    return np.maximum(levels, np.float32(_MIN_FACTOR), out=levels)


def compute_recency_factors(rank_count: int) -> NDArray[np.float32]:
    """The newest item has rank 0."""
    return raise_degrees(np.arange(1, rank_count + 1), 0.25)
