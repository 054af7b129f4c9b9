"""Samples U-I edges on the users' side, before the shuffle by item and before both joins.

I-I pairs only the items within a segment of a user's history, and U-U only the engagers within a window of an item.
Every random choice is a hash of the user's and the item's ID. See journal/measurements/build/sampling-accuracy.md.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.config.ranking import RankingConfig
from coengage.core.rows import NeighborLists, Rows, compute_offsets
from coengage.events.checksum import hash_columns
from coengage.graph.aggregation import Histories
from coengage.graph.budgets import SamplingBudget
from coengage.graph.gather import take_columns
from coengage.graph.lists import get_entry_positions, get_entry_rows, repeat_rows
from coengage.graph.packing import pack_operand
from coengage.graph.products import References
from coengage.graph.selection import select_top
from coengage.graph.sorting import Integers, mark_run_starts
from coengage.graph.weights import (
    ItemStatistics,
    LogSummary,
    compute_decay,
    compute_item_join_factors,
    compute_popularity_terms,
    compute_target_factors,
    compute_time_steps,
    compute_user_item_weights,
)
from coengage.graph.windows import count_windows, get_pool_sizes, select_windows

_MAX_SAMPLE_GROWTH = 32  # An item's largest I-I sample, relative to `engager_count`.


class ItemFeatures(NamedTuple):
    """What sampling needs to know about each item that the histories refer to."""

    indexes: NDArray[np.uint32]
    degrees: NDArray[np.uint32]
    target_factors: NDArray[np.float32]
    first_windows: Integers  # Row numbers in the U-U operand.
    # An engagement enters the I-I join with the larger of `min_probabilities` and its popularity term times the scale.
    min_probabilities: NDArray[np.float32]
    probability_scales: NDArray[np.float32]


class Engagements(NamedTuple):
    """Sampled U-I edges on their way to the items."""

    items: NDArray[np.uint32]
    users: NDArray[np.uint32]
    user_degrees: NDArray[np.uint32]  # 0 if the user is in no window of the item.
    window_hashes: NDArray[np.uint32]
    segments: Integers  # Row numbers in the I-I operand.
    time_positions: NDArray[np.uint16]
    weights: NDArray[np.float32]  # The source's factor in I-I terms.
    probabilities: NDArray[np.float32]  # Of entering the I-I join, or 0 if the engagement did not.


class UserSample(NamedTuple):
    segments: Rows  # The I-I operand.
    engagements: Engagements
    window_references: References
    item_edges: NeighborLists


def create_item_features(
    statistics: ItemStatistics, pair_count: int, ranking: RankingConfig, budget: SamplingBudget
) -> tuple[ItemFeatures, int]:
    """Return the features of consecutive items, and the number of their windows."""
    degrees, paired_degrees = statistics.degrees, np.maximum(statistics.paired_degrees, 1)
    sample_sizes = budget.engager_count * np.sqrt(paired_degrees / budget.engager_count).clip(1, _MAX_SAMPLE_GROWTH)
    window_counts = count_windows(degrees, budget)
    features = ItemFeatures(
        np.arange(len(degrees), dtype=np.uint32),
        degrees,
        compute_target_factors(statistics, pair_count, ranking),
        np.cumsum(window_counts, dtype=np.int64) - window_counts,
        np.minimum(sample_sizes / paired_degrees, 1, dtype=np.float32),
        np.divide(
            sample_sizes * (sample_sizes < paired_degrees), statistics.paired_popularity + 1e-30, dtype=np.float32
        ),
    )
    return features, int(window_counts.sum())


def truncate_histories(histories: Histories, max_length: int) -> Histories:
    return histories.select_entries(get_entry_positions(histories.offsets) < max_length)


def select_graph_entries(histories: Histories, budget: SamplingBudget) -> Histories:
    """Return the entries that make edges: each user's newest ones, and none of a bot."""
    is_recent = get_entry_positions(histories.offsets) < budget.history_length
    return histories.select_entries(is_recent & (histories.strengths > 0))


def split_segments(
    offsets: NDArray[np.int64], times: NDArray[np.int64], max_length: int
) -> tuple[NDArray[np.int64], NDArray[np.uint8], NDArray[np.uint16]]:
    """Split each history into the fewest equal parts of at most `max_length`.

    Return the parts' offsets, and each entry's time step and its sum of time steps within the part.
    """
    lengths = np.diff(offsets)
    part_counts = -(-lengths // max_length)
    part_offsets = compute_offsets(part_counts)
    users = get_entry_rows(part_offsets)
    starts = offsets[users] - (-get_entry_positions(part_offsets) * lengths[users] // part_counts[users])
    segment_offsets, time_steps = np.append(starts, offsets[-1]), compute_time_steps(times)
    time_steps[starts] = 0
    distances = np.cumsum(time_steps, dtype=np.uint16)
    return segment_offsets, time_steps, distances - repeat_rows(distances[starts], segment_offsets)


def draw_random_bits(histories: Histories, seed: int) -> list[NDArray[np.uint32]]:
    """Return four independent arrays of pseudorandom numbers, by entry."""
    first = hash_columns(seed, histories.hashes)
    second = hash_columns(seed, first)
    return [hashes.view(np.uint32)[half::2] for hashes in (first, second) for half in range(2)]


def sample_item_join(
    items: ItemFeatures, popularity_terms: NDArray[np.float32], random_bits: NDArray[np.uint32]
) -> NDArray[np.float32]:
    """Return each entry's probability of entering the I-I join, or 0 if it is left out."""
    probabilities = (popularity_terms * items.probability_scales).clip(items.min_probabilities, 1)
    return probabilities * (random_bits < probabilities * 2**32)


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
    user_degrees = np.diff(histories.offsets).astype(np.uint32)
    histories = select_graph_entries(histories, budget)
    offsets, times = histories.offsets, histories.timestamps
    items = take_columns(features, histories.items)
    entry_degrees = repeat_rows(user_degrees, offsets)
    sample_bits, window_hashes, priority_bits, reader_hashes = draw_random_bits(histories, seed)

    decay = compute_decay(times, log.newest_time, ranking)
    source_factors, target_factors = compute_item_join_factors(
        histories, entry_degrees, items.degrees, decay, log, ranking
    )
    segment_offsets, time_steps, time_positions = split_segments(offsets, times, budget.segment_length)
    segments = NeighborLists(segment_offsets, items.indexes, target_factors * items.target_factors)

    probabilities = sample_item_join(items, compute_popularity_terms(histories, decay), sample_bits)
    probabilities *= entry_degrees > 1
    is_in_window = sample_bits * (items.degrees / 2**32) < get_pool_sizes(items.degrees, budget)
    engagements = Engagements(
        items.indexes,
        repeat_rows(np.arange(first_user, first_user + len(user_degrees), dtype=np.uint32), offsets),
        entry_degrees * is_in_window,
        window_hashes,
        get_entry_rows(segment_offsets),
        time_positions,
        source_factors,
        probabilities,
    )
    sampled = np.flatnonzero(is_in_window | (probabilities > 0))

    ranks = np.cumsum(mark_run_starts(times), dtype=np.int64)
    ranks -= ranks[repeat_rows(offsets[:-1], offsets)]
    edge_weights = compute_user_item_weights(histories.weights, ranks, items.target_factors, log)
    return UserSample(
        pack_operand(segments, time_steps),
        take_columns(engagements, sampled),
        select_windows(
            offsets, user_degrees, items.degrees, items.first_windows, priority_bits, reader_hashes, log, budget
        ),
        select_top(NeighborLists(offsets, items.indexes, edge_weights), edge_cap),
    )
