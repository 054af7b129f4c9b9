"""The items' side of the joins: I-I edges, I-U edges, and the engager windows that U-U reads."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.config.ranking import RankingConfig
from coengage.core.rows import NeighborLists, Rows, compute_offsets
from coengage.graph.budgets import ListBudget, SamplingBudget, get_lengths
from coengage.graph.gather import take_elements
from coengage.graph.packing import pack_operand
from coengage.graph.products import Operand, References, multiply_capped
from coengage.graph.sampling import Engagements
from coengage.graph.selection import select_top
from coengage.graph.sorting import sort_lexically
from coengage.graph.weights import compute_proximity, compute_user_join_factors, sharpen_edges
from coengage.graph.windows import assign_windows, count_windows

# The few users that a larger item could link to would enter the PageRank lists of all of its engagers.
MAX_DEGREE_WITH_USER_EDGES = 2048


class ItemSample(NamedTuple):
    windows: Rows  # The U-U operand.
    segment_references: References
    user_edges: NeighborLists


def group_engagements(
    engagements: Engagements, first_item: int, degrees: NDArray[np.uint32], budget: SamplingBudget, edge_cap: int
) -> ItemSample:
    """Group the `engagements` of consecutive items. Each item's engagements must be ordered by user."""
    rows = engagements.items.astype(np.int64) - first_item
    window_counts = count_windows(degrees, budget)
    first_windows = compute_offsets(window_counts)
    windows = first_windows[rows] + assign_windows(engagements.window_hashes, window_counts[rows])
    # Equal weights keep their order, so a random order within windows keeps low indexes from becoming hubs.
    order = sort_lexically(windows << 12 | engagements.window_hashes & 0xFFF)

    targets = order.compress(take_elements(engagements.user_degrees > 0, order))
    window_offsets = compute_offsets(np.bincount(take_elements(windows, targets), minlength=first_windows[-1]))
    factors = compute_user_join_factors(take_elements(engagements.user_degrees, targets))
    engagers = NeighborLists(window_offsets, take_elements(engagements.users, targets), factors)

    joined = order.compress(take_elements(engagements.probabilities > 0, order))
    offsets, weights = (
        compute_offsets(np.bincount(take_elements(rows, joined), minlength=len(degrees))),
        take_elements(engagements.weights, joined),
    )
    repeat_weights = weights / take_elements(engagements.probabilities, joined)
    edge_caps = np.where(degrees > MAX_DEGREE_WITH_USER_EDGES, 0, edge_cap)
    return ItemSample(
        pack_operand(engagers),
        References(
            offsets,
            take_elements(engagements.segments, joined),
            weights,
            take_elements(engagements.time_positions, joined),
            repeat_weights,
        ),
        select_top(engagers._replace(offsets=window_offsets[first_windows]), edge_caps),
    )


def compute_item_edges(
    items: NDArray[np.uint32],
    degrees: NDArray[np.uint32],
    references: References,
    segments: Operand,
    ranking: RankingConfig,
    budget: ListBudget,
) -> NeighborLists:
    caps = get_lengths(degrees, budget.min_item_edges, budget.max_item_edges)
    edges = multiply_capped(references, segments, caps, excluded=items, proximity=compute_proximity(ranking))
    return sharpen_edges(edges, ranking)


def compute_user_edges(
    users: NDArray[np.uint32], references: References, windows: Operand, budget: ListBudget
) -> NeighborLists:
    return multiply_capped(references, windows, budget.user_edges, excluded=users)
