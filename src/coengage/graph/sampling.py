"""Samples U-I edges on the users' side, before the shuffle by item and before both joins.

I-I pairs only the items within a segment of a user's history, and U-U only the engagers within a window of an item.
Every random choice is a hash of the user's and the item's ID. See journal/measurements/build/sampling-accuracy.md.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.config.ranking import RankingConfig
from coengage.core.ids import mix_bits
from coengage.core.rows import NeighborLists, Rows
from coengage.events.checksum import get_initial_hash
from coengage.graph.aggregation import Histories
from coengage.graph.budgets import SamplingBudget
from coengage.graph.float_math import compute_powers
from coengage.graph.lists import get_entry_positions
from coengage.graph.packing import pack_operand, round_weights
from coengage.graph.products import References
from coengage.graph.selection import ListArrays, TopLists, allocate_top_lists, append_top, pad_weights
from coengage.graph.sorting import PREFETCH_DISTANCE, Integers, sort_lexically
from coengage.graph.weights import (
    ItemStatistics,
    LogSummary,
    compute_decay,
    compute_edge_levels,
    compute_item_join_factors,
    compute_popularity_terms,
    compute_recency_factors,
    compute_target_factors,
    compute_user_join_factor,
    raise_degrees,
)
from coengage.graph.windows import (
    TIE_BITS,
    WindowCandidate,
    WindowReferences,
    assign_window,
    count_windows,
    get_pool_sizes,
    select_windows,
)
from coengage.jit.arrays import prefetch_element
from coengage.jit.casts import to_float32
from coengage.jit.columns import allocate_struct, create_struct, list_columns
from coengage.jit.intrinsics import compile_entry, compile_inline, to_int64
from coengage.jit.types import Array, Bytes, Float32, Struct, UInt32, get_dtype
from coengage.jit.vectors import LANE_COUNT

_MAX_SAMPLE_GROWTH = 32  # An item's largest I-I sample, relative to `engager_count`.
_LOW_WORD = 0xFFFFFFFF


class ItemFeatures(NamedTuple):
    """What sampling needs to know about each item that the histories refer to."""

    indexes: NDArray[np.uint32]
    degrees: NDArray[np.uint32]
    target_factors: NDArray[np.float32]
    first_windows: NDArray[np.int64]  # Row numbers in the U-U operand.
    # An engagement enters the I-I join with the larger of `min_probabilities` and its popularity term times the scale.
    min_probabilities: NDArray[np.float32]
    probability_scales: NDArray[np.float32]


class _FeatureColumns(Struct):
    indexes: Array[UInt32]
    degrees: Array[UInt32]
    target_factors: Array[Float32]
    first_windows: Array[int]
    min_probabilities: Array[Float32]
    probability_scales: Array[Float32]
    pool_sizes: Array[UInt32]


class _Item(Struct):
    """A row of ItemFeatures, which takes one cache miss."""

    index: UInt32
    degree: UInt32
    target_factor: Float32
    first_window: int
    min_probability: Float32
    probability_scale: Float32
    pool_size: UInt32


class Engagements(NamedTuple):
    """Sampled U-I edges on their way to the items, ordered by item and user."""

    items: NDArray[np.uint32]
    users: NDArray[np.uint32]
    user_degrees: NDArray[np.uint32]  # 0 if the user is in no window of the item.
    window_keys: NDArray[np.uint32]  # The window among those of the item, then TIE_BITS.
    segments: Integers  # Row numbers in the I-I operand.
    time_positions: NDArray[np.uint32]  # The distinct times before the entry in its segment.
    weights: NDArray[np.float32]  # The source's factor in I-I terms.
    probabilities: NDArray[np.float32]  # Of entering the I-I join, or 0 if the engagement did not.


class _Engagement(Struct):
    item: UInt32
    user: UInt32
    user_degree: UInt32
    window_key: UInt32
    segment: UInt32
    time_position: UInt32
    weight: Float32
    probability: Float32


_ENGAGEMENT_WORDS = len(Engagements._fields)


class UserSample(NamedTuple):
    segments: Rows  # The I-I operand.
    engagements: Engagements
    window_references: References
    item_edges: NeighborLists


class _Users(Struct):
    """Histories, and the factors that NumPy computes faster than a kernel."""

    offsets: Array[int]
    items: Array[UInt32]
    times: Array[int]
    strengths: Array[Float32]
    hashes: Array[UInt32]
    decay: Array[Float32]
    popularity_terms: Array[Float32]
    edge_levels: Array[Float32]
    user_factors: Array[Float32]
    recency_factors: Array[Float32]  # By rank.


class _Settings(Struct):
    history_length: int
    segment_length: int
    engager_count: int
    window_length: int
    user_term_count: int
    pair_count: int
    established_degree: int
    first_user: int
    edge_cap: int
    initial_hash: int


class _Scratch(Struct):
    """By position among one user's entries that make edges."""

    entries: Array[int]
    positions: Array[UInt32]
    edge_weights: Array[Float32]
    priorities: Array[Float32]  # Negative for an item without another engager.
    candidates: Array[WindowCandidate]


class _Output(Struct):
    segments: ListArrays
    time_steps: Bytes  # By entry of `segments`: 1 if its time differs from that of the segment's previous entry.
    engagements: Array[_Engagement]
    engagement_items: Array[UInt32]
    segment_count: int
    engagement_count: int


def create_item_features(
    statistics: ItemStatistics, pair_count: int, ranking: RankingConfig, budget: SamplingBudget
) -> tuple[ItemFeatures, int]:
    """Return the features of consecutive items, and the number of their windows."""
    degrees, paired_degrees = statistics.degrees, np.maximum(statistics.paired_degrees, 1)
    sample_sizes = budget.engager_count * np.sqrt(paired_degrees / budget.engager_count).clip(1, _MAX_SAMPLE_GROWTH)
    scales = sample_sizes * (sample_sizes < paired_degrees) / (statistics.paired_popularity + 1e-30)
    window_counts = count_windows(degrees, budget)
    features = ItemFeatures(
        np.arange(len(degrees), dtype=np.uint32),
        degrees,
        round_weights(compute_target_factors(statistics, pair_count, ranking)),
        np.cumsum(window_counts, dtype=np.int64) - window_counts,
        round_weights(np.minimum(sample_sizes / paired_degrees, 1, dtype=np.float32)),
        round_weights(scales.astype(np.float32)),
    )
    return features, int(window_counts.sum())


def truncate_histories(histories: Histories, max_length: int) -> Histories:
    return histories.select_entries(get_entry_positions(histories.offsets) < max_length)


@compile_inline
def _sample_entries(
    users: _Users, items: Array[_Item], settings: _Settings, scratch: _Scratch, output: _Output, user: int, count: int
) -> None:
    """Split the user's `count` entries into the fewest equal segments, and fill `scratch`."""
    segments, first_entry = output.segments, output.segments.offsets[output.segment_count]
    user_degree, user_factor = users.offsets[user + 1] - users.offsets[user], users.user_factors[user]
    part_count, engagement_count = -(-count // settings.segment_length), output.engagement_count
    rank, previous_time = 0, users.times[scratch.entries[0]] if count else 0
    for part in range(part_count):
        start, end, first_rank = -(-part * count // part_count), -(-(part + 1) * count // part_count), 0
        for position in range(start, end):
            entry = scratch.entries[position]
            prefetch_element(items, users.items[min(entry + PREFETCH_DISTANCE, len(users.items) - 1)])
            item, time = items[users.items[entry]], users.times[entry]
            index, degree, pool_size, is_older = item.index, item.degree, item.pool_size, time != previous_time
            rank, previous_time = rank + is_older, time
            first_rank = rank if position == start else first_rank
            source_factor, target_factor = compute_item_join_factors(
                users.strengths[entry], users.decay[entry], user_degree, degree, settings.established_degree
            )
            segments.indexes[first_entry + position] = index
            segments.weights[first_entry + position] = target_factor * item.target_factor
            output.time_steps[first_entry + position] = is_older & (position > start)
            scratch.edge_weights[position] = users.edge_levels[entry] * users.recency_factors[rank] * item.target_factor

            first_hash = mix_bits(np.uint64(settings.initial_hash ^ users.hashes[entry]))
            second_hash = to_int64(mix_bits(np.uint64(settings.initial_hash) ^ first_hash))
            window_bits = to_int64(first_hash) >> 32 & _LOW_WORD
            share = (to_int64(first_hash) & _LOW_WORD) / 2**32
            probability = max(users.popularity_terms[entry] * item.probability_scale, item.min_probability)
            is_joined, is_in_window = (share < probability) & (user_degree > 1), share * degree < pool_size
            window_count = np.uint32(pool_size + settings.window_length - 1) // np.uint32(settings.window_length)
            engagement = output.engagements[engagement_count]
            output.engagement_items[engagement_count] = engagement.item = index
            engagement.user, engagement.user_degree = settings.first_user + user, user_degree * is_in_window
            window_key = assign_window(window_bits, int(window_count)) << TIE_BITS | window_bits & (1 << TIE_BITS) - 1
            engagement.window_key, engagement.segment = window_key, output.segment_count + part
            engagement.time_position, engagement.weight = rank - first_rank, source_factor * user_factor
            engagement.probability = min(probability, to_float32(1)) * to_float32(is_joined)
            engagement_count += is_joined | is_in_window

            # With the hash that assigns users to windows, a window would be a clique.
            candidate, priority_share = (
                scratch.candidates[position],
                to_float32(((second_hash & _LOW_WORD) + 1) / 2**32),
            )
            candidate.window = item.first_window + assign_window(second_hash >> 32 & _LOW_WORD, int(window_count))
            candidate.degree, candidate.window_length = (
                degree,
                to_int64(np.uint32(pool_size) // np.uint32(window_count)),
            )
            scratch.priorities[position] = compute_user_join_factor(degree) / priority_share if degree > 1 else -1
        segments.offsets[output.segment_count + part + 1] = first_entry + end
    output.segment_count, output.engagement_count = output.segment_count + part_count, engagement_count


@compile_entry
def _sample_users(
    users: _Users,
    items: Array[_Item],
    settings: _Settings,
    scratch: _Scratch,
    output: _Output,
    edges: TopLists,
    ranked: TopLists,
    windows: WindowReferences,
) -> None:
    for user in range(len(users.offsets) - 1):
        start, degree, count = users.offsets[user], users.offsets[user + 1] - users.offsets[user], 0
        for entry in range(start, start + min(degree, settings.history_length)):  # A bot's entries make no edges.
            scratch.entries[count] = entry
            count += users.strengths[entry] > 0
        indexes = output.segments.indexes[output.segments.offsets[output.segment_count] :]
        _sample_entries(users, items, settings, scratch, output, user, count)
        append_top(edges, user, indexes, pad_weights(scratch.edge_weights, count), min(count, settings.edge_cap))
        cap = count if settings.user_term_count else 0
        append_top(ranked, to_int64(0), scratch.positions, pad_weights(scratch.priorities, count), cap)
        select_windows(ranked, scratch.candidates, degree, settings.user_term_count, settings.pair_count, windows, user)


@compile_entry
def _interleave_features(features: _FeatureColumns, items: Array[_Item]) -> None:
    for row in range(len(items)):
        item = items[row]
        item.index, item.degree, item.pool_size = features.indexes[row], features.degrees[row], features.pool_sizes[row]
        item.target_factor, item.first_window = features.target_factors[row], features.first_windows[row]
        item.min_probability, item.probability_scale = features.min_probabilities[row], features.probability_scales[row]


@compile_entry
def _transpose_engagements(words: Array[UInt32], rows: Array[int], columns: Array[UInt32]) -> None:
    for position in range(len(rows)):
        prefetch_element(words, _ENGAGEMENT_WORDS * rows[min(position + PREFETCH_DISTANCE, len(rows) - 1)])
        engagement = words[_ENGAGEMENT_WORDS * rows[position] :]
        for word in range(_ENGAGEMENT_WORDS):
            columns[word * len(rows) + position] = engagement[word]


def _sort_engagements(output: _Output) -> Engagements:
    order = sort_lexically(output.engagement_items.values[: output.engagement_count])
    words, columns = output.engagements.values.view(np.uint32), np.empty((_ENGAGEMENT_WORDS, len(order)), np.uint32)
    _transpose_engagements(Array(UInt32, words), Array(int, order), Array(UInt32, columns))
    return Engagements._make([*columns[:-2], *round_weights(columns[-2:].view(np.float32))])


def _convert_references(windows: WindowReferences) -> References:
    offsets, *columns = list_columns(windows)
    rows, weights, intervals, prior_weights = (column[: offsets[-1]] for column in columns)
    # The unbiased factor, `intervals`, has too much variance.
    repeat_weights = round_weights(weights * compute_powers(intervals, 1 / 3))
    return References(
        offsets, rows, round_weights(weights), repeat_weights=repeat_weights, prior_weights=round_weights(prior_weights)
    )


def sample_users(
    histories: Histories,
    first_user: int,
    features: ItemFeatures,
    log: LogSummary,
    ranking: RankingConfig,
    budget: SamplingBudget,
    edge_cap: int,
    seed: int,
) -> UserSample:
    """Sample the `histories` of consecutive users, whose items are rows of `features`."""
    offsets, items, weights, times, _, strengths, hashes = histories
    degrees, decay = np.diff(offsets), compute_decay(times, log.newest_time, ranking)
    lengths = np.minimum(degrees, budget.history_length)
    max_length, size = int(lengths.max(initial=0)) + LANE_COUNT, int(lengths.sum()) + LANE_COUNT
    entry_factors = decay, compute_popularity_terms(histories, decay), compute_edge_levels(weights, log)
    factors = *entry_factors, raise_degrees(degrees, ranking.user_exponent), compute_recency_factors(max_length)
    users = create_struct(_Users, offsets, items, times, strengths, hashes, *factors)
    item_records = Array[_Item](_Item, np.empty(len(features.indexes), get_dtype(_Item)))
    _interleave_features(
        create_struct(_FeatureColumns, *features, get_pool_sizes(features.degrees, budget)), item_records
    )
    numbers = log.pair_count, log.established_degree, first_user, edge_cap, int(get_initial_hash(seed).view(np.int64))

    scratch, windows = allocate_struct(_Scratch, max_length), allocate_struct(WindowReferences, size)
    scratch.positions.values[:], windows.offsets = np.arange(max_length), Array(int, np.zeros(len(offsets), np.int64))
    segments = allocate_struct(ListArrays, size)
    segments.offsets.values[0] = 0
    arrays = np.empty(size, np.uint8), np.empty(size, get_dtype(_Engagement)), np.empty(size, np.uint32)
    output = create_struct(_Output, segments, *arrays)
    edges, ranked = allocate_top_lists(np.minimum(lengths, edge_cap)), allocate_top_lists(np.array([max_length]))
    settings = create_struct(_Settings, *budget, *numbers)
    _sample_users(users, item_records, settings, scratch, output, edges, ranked, windows)
    del users, factors, entry_factors, decay, item_records

    segment_offsets = segments.offsets.values[: output.segment_count + 1]
    indexes, targets, steps = (
        column.values[: segment_offsets[-1]] for column in (segments.indexes, segments.weights, output.time_steps)
    )
    operand = pack_operand(NeighborLists(segment_offsets, indexes, targets), steps)
    return UserSample(operand, _sort_engagements(output), _convert_references(windows), edges.get_lists())
