"""Work limits of a build. Small graphs get the generous limits, because all of their work takes seconds."""

import math
from typing import NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray


class SamplingBudget(NamedTuple):
    """Bounds the co-engagement joins."""

    history_length: int  # A user's newest items that enter the graph.
    segment_length: int  # Consecutive items of a history that are paired with each other.
    engager_count: int  # Up to this many engagers, an item is not sampled. Samples then grow as a square root.
    window_length: int  # An item's expected engagers that one user reads in the U-U join.
    user_term_count: int  # Expected engagers in all windows that a user reads. A long history gets more.


class ListBudget(NamedTuple):
    """Bounds edges and PageRank. Lengths between a `min_` and a `max_` limit grow with the node's degree."""

    min_item_edges: int
    max_item_edges: int
    user_edges: int
    cross_type_edges: int
    item_beam: int  # An item's heaviest I-I edges that PageRank expands for its item list.
    beam: int  # The same for every other combination of node types.
    operand_edges: int  # Same-type edges that PageRank reads from an expanded node.
    min_item_neighbors: int
    max_item_neighbors: int
    neighbors: int  # Length of the other three PageRank lists.
    min_served_items: int  # The served item lists of rare items shrink to this, below `min_item_neighbors`.
    min_served_users: int
    cluster_items: int


Budget = TypeVar("Budget", SamplingBudget, ListBudget)

SMALL_SAMPLING = SamplingBudget(
    history_length=4096,
    segment_length=1024,
    engager_count=2048,
    window_length=128,
    user_term_count=3072,
)
LARGE_SAMPLING = SamplingBudget(
    history_length=1024, segment_length=64, engager_count=1024, window_length=96, user_term_count=1280
)
SMALL_LISTS = ListBudget(
    min_item_edges=300,
    max_item_edges=500,
    user_edges=100,
    cross_type_edges=64,
    item_beam=24,
    beam=16,
    operand_edges=100,
    min_item_neighbors=300,
    max_item_neighbors=500,
    neighbors=100,
    min_served_items=300,
    min_served_users=100,
    cluster_items=400,
)
LARGE_LISTS = ListBudget(
    min_item_edges=40,
    max_item_edges=160,
    user_edges=32,
    cross_type_edges=32,
    item_beam=8,
    beam=4,
    operand_edges=24,
    min_item_neighbors=50,
    max_item_neighbors=160,
    neighbors=50,
    min_served_items=16,
    min_served_users=16,
    cluster_items=200,
)


def _interpolate(small: Budget, large: Budget, size: int, small_size: int, large_size: int) -> Budget:
    position = min(math.log(max(size / small_size, 1), large_size / small_size), 1)
    return type(small)(*(round(high * (low / high) ** position) for high, low in zip(small, large, strict=True)))


def _scale_limits(budget: Budget, scale: float, *names: str) -> Budget:
    return budget._replace(**{name: max(round(getattr(budget, name) * scale), 3) for name in names})


def get_sampling_budget(pair_count: int, scale: float = 1.0) -> SamplingBudget:
    budget = _interpolate(SMALL_SAMPLING, LARGE_SAMPLING, pair_count, 3_000_000, 20_000_000)
    return _scale_limits(budget, scale, "segment_length", "engager_count", "user_term_count")


def get_list_budget(node_count: int, scale: float = 1.0) -> ListBudget:
    budget = _interpolate(SMALL_LISTS, LARGE_LISTS, node_count, 200_000, 2_000_000)
    return _scale_limits(budget, math.sqrt(scale), "item_beam", "beam", "operand_edges")


def get_lengths(
    degrees: NDArray[np.uint32], base_length: int, max_length: int, min_length: int = 0
) -> NDArray[np.int64]:
    """Return list lengths that grow with the square root of `degrees`, from `min_length` or else `base_length`.

    A degree of 16 gets `base_length`.
    """
    return (base_length / 4 * np.sqrt(degrees)).clip(min_length or base_length, max_length).astype(np.int64)
