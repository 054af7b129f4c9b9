"""Samples U-I edges on the users' side, before the shuffle by item and before both joins.

I-I pairs only the items within a segment of a user's history, and U-U only the engagers within a window of an item.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.core.rows import NeighborLists, Rows
from coengage.graph.aggregation import Histories, hash_columns
from coengage.graph.budgets import SamplingBudget
from coengage.graph.lists import get_entry_positions, get_entry_rows, repeat_rows
from coengage.graph.packing import pack_operand
from coengage.graph.products import References
from coengage.graph.selection import select_top
from coengage.graph.sorting import Integers, mark_run_starts
from coengage.graph.weights import (
    compute_time_steps,
    compute_user_item_weights,
    compute_user_join_factors,
    find_trusted_users,
)

# At least one in this many engagers is in a window, which bounds the readers of each window.
_MAX_SAMPLING_INTERVAL = 64


class ItemFeatures(NamedTuple):
    """What sampling needs to know about each item that the histories refer to."""

    indexes: NDArray[np.uint32]
    degrees: NDArray[np.uint32]
    target_factors: NDArray[np.float32]
    first_windows: Integers  # Row numbers in the U-U operand.


class Engagements(NamedTuple):
    """Sampled U-I edges on their way to the items."""

    items: NDArray[np.uint32]
    users: NDArray[np.uint32]
    user_degrees: NDArray[np.uint32]
    segments: Integers  # Row numbers in the I-I operand.
    time_positions: NDArray[np.uint16]


class UserSample(NamedTuple):
    segments: Rows  # The I-I operand.
    engagements: Engagements
    window_references: References
    item_edges: NeighborLists


def hash_engagements(
    users: NDArray[np.uint32], items: NDArray[np.uint32], seed: int
) -> tuple[NDArray[np.float64], NDArray[np.uint32]]:
    """Return each engagement's sampling priority in [0, 1) and the hash that selects its window."""
    hashes = hash_columns(seed, users, items)
    return (hashes >> 32).astype(np.uint32) / 2**32, hashes.astype(np.uint32)


def _get_pool_sizes(degrees: NDArray[np.uint32], budget: SamplingBudget) -> NDArray[np.uint32]:
    """Return the expected engagers in all of an item's windows. A fixed count would turn them into hubs."""
    geometric_means = np.sqrt(degrees * float(budget.engager_count)).astype(np.uint32)
    return np.minimum(degrees, np.maximum(degrees // _MAX_SAMPLING_INTERVAL, geometric_means))


def count_windows(degrees: NDArray[np.uint32], budget: SamplingBudget) -> NDArray[np.uint32]:
    return (_get_pool_sizes(degrees, budget) - 1) // budget.window_length + 1


def truncate_histories(histories: Histories, max_length: int) -> Histories:
    return histories.select_entries(get_entry_positions(histories.offsets) < max_length)


def split_segments(
    offsets: NDArray[np.int64], times: NDArray[np.int64], max_length: int
) -> tuple[NDArray[np.int64], NDArray[np.uint8]]:
    """Split each history into the fewest equal parts of at most `max_length`. Return their offsets and time steps."""
    lengths = repeat_rows(np.diff(offsets), offsets)
    parts = get_entry_positions(offsets) * ((lengths - 1) // max_length + 1) // lengths
    starts, time_steps = np.flatnonzero(mark_run_starts(get_entry_rows(offsets), parts)), compute_time_steps(times)
    time_steps[starts] = 0
    return np.append(starts, offsets[-1]), time_steps


def _select_windows(
    offsets: NDArray[np.int64],
    user_degrees: NDArray[np.uint32],
    items: ItemFeatures,
    window_hashes: NDArray[np.uint32],
    budget: SamplingBudget,
) -> References:
    """Return one window of each of a user's rarest items that have another engager."""
    entries = np.flatnonzero(items.degrees > 1)
    factors = compute_user_join_factors(items.degrees[entries])
    candidates = NeighborLists(np.searchsorted(entries, offsets), entries.astype(np.uint32), factors)
    offsets, selected, factors = select_top(candidates, budget.window_count)
    # Users read another window than the one that holds them. Otherwise each window would be a closed clique.
    window_counts = count_windows(items.degrees[selected], budget)
    windows = items.first_windows[selected] + window_hashes[selected] // window_counts % window_counts
    return References(offsets, windows, factors * repeat_rows(compute_user_join_factors(user_degrees), offsets))


def sample_users(
    histories: Histories, first_user: int, features: ItemFeatures, budget: SamplingBudget, edge_cap: int, seed: int
) -> UserSample:
    """Sample the `histories` of consecutive users, whose items are rows of `features`."""
    user_degrees = np.diff(histories.offsets).astype(np.uint32)
    offsets, feature_rows, weights, times, *_ = truncate_histories(histories, budget.history_length)
    items = ItemFeatures._make(np.take(column, feature_rows) for column in features)
    users = (get_entry_rows(offsets) + first_user).astype(np.uint32)

    segment_offsets, time_steps = split_segments(offsets, times, budget.segment_length)
    distances = np.cumsum(time_steps, dtype=np.int64)
    time_positions = (distances - repeat_rows(distances[segment_offsets[:-1]], segment_offsets)).astype(np.uint16)
    segments = pack_operand(NeighborLists(segment_offsets, items.indexes, items.target_factors), time_steps)

    priorities, window_hashes = hash_engagements(users, items.indexes, seed)
    is_trusted = repeat_rows(find_trusted_users(histories), offsets)
    sampled = np.flatnonzero(is_trusted & (priorities * items.degrees < _get_pool_sizes(items.degrees, budget)))
    columns = items.indexes, users, repeat_rows(user_degrees, offsets), get_entry_rows(segment_offsets), time_positions

    ranks = np.cumsum(mark_run_starts(times), dtype=np.int64)
    ranks -= repeat_rows(ranks[offsets[:-1]], offsets)
    edges = NeighborLists(offsets, items.indexes, compute_user_item_weights(weights, ranks, items.target_factors))
    return UserSample(
        segments,
        Engagements._make(column[sampled] for column in columns),
        _select_windows(offsets, user_degrees, items, window_hashes, budget),
        select_top(edges, edge_cap),
    )
