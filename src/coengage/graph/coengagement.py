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
from coengage.graph.selection import ListArrays, select_top
from coengage.graph.sorting import sort_lexically
from coengage.graph.weights import compute_proximity, compute_user_join_factor, sharpen_edges
from coengage.graph.windows import TIE_BITS, count_windows
from coengage.jit.arrays import prefetch_element
from coengage.jit.columns import allocate_struct, create_struct, list_columns
from coengage.jit.intrinsics import compile_entry
from coengage.jit.types import Array, Float32, Struct, UInt16, UInt32

# The few users that a larger item could link to would enter the PageRank lists of all of its engagers.
MAX_DEGREE_WITH_USER_EDGES = 2048


class ItemSample(NamedTuple):
    windows: Rows  # The U-U operand.
    segment_references: References
    user_edges: NeighborLists


class _Engagements(Struct):
    items: Array[UInt32]
    users: Array[UInt32]
    user_degrees: Array[UInt32]
    window_keys: Array[int]  # Here, windows are numbered across items.
    segments: Array[int]
    time_positions: Array[UInt32]
    weights: Array[Float32]
    probabilities: Array[Float32]


class _SegmentReferences(Struct):
    rows: Array[int]
    weights: Array[Float32]
    time_positions: Array[UInt16]
    repeat_weights: Array[Float32]


@compile_entry
def _distribute_engagements(
    engagements: _Engagements,
    order: Array[int],
    engagers: ListArrays,
    references: _SegmentReferences,
    reference_counts: Array[int],
) -> None:
    """`engagers.offsets` receives the windows' lengths."""
    engager_count = reference_count = 0
    for position in range(len(order)):
        row = order[position]
        # Each sender's rows are read in order, but there are too many senders for the hardware.
        for column in engagements.items, engagements.users, engagements.user_degrees, engagements.time_positions:
            prefetch_element(column, row + 16)
        for wide_column in engagements.window_keys, engagements.segments:
            prefetch_element(wide_column, row + 16)
        for weight_column in engagements.weights, engagements.probabilities:
            prefetch_element(weight_column, row + 16)
        degree, weight, probability = (
            engagements.user_degrees[row],
            engagements.weights[row],
            engagements.probabilities[row],
        )
        engagers.indexes[engager_count] = engagements.users[row]
        engagers.weights[engager_count] = compute_user_join_factor(degree)
        engagers.offsets[engagements.window_keys[row] >> TIE_BITS] += degree > 0
        engager_count += degree > 0
        references.rows[reference_count], references.weights[reference_count] = engagements.segments[row], weight
        references.time_positions[reference_count] = engagements.time_positions[row]
        references.repeat_weights[reference_count] = weight / probability
        reference_counts[engagements.items[row]] += probability > 0
        reference_count += probability > 0


def group_engagements(
    engagements: Engagements, first_item: int, degrees: NDArray[np.uint32], budget: SamplingBudget, edge_cap: int
) -> ItemSample:
    """Group the `engagements` of consecutive items. Each item's engagements must be ordered by user."""
    items, first_windows = engagements.items - np.uint32(first_item), compute_offsets(count_windows(degrees, budget))
    # Equal weights keep their order, so a random order within windows keeps low indexes from becoming hubs.
    keys = take_elements(first_windows << TIE_BITS, items)
    keys += engagements.window_keys
    columns = create_struct(_Engagements, items, *engagements[1:3], keys, *engagements[4:])
    window_lengths, reference_counts = np.zeros(first_windows[-1], np.int64), np.zeros(len(degrees), np.int64)
    users, factors = np.empty(len(items), np.uint32), np.empty(len(items), np.float32)
    engagers, joined = (
        create_struct(ListArrays, window_lengths, users, factors),
        allocate_struct(_SegmentReferences, len(items)),
    )
    _distribute_engagements(columns, Array(int, sort_lexically(keys)), engagers, joined, Array(int, reference_counts))

    window_offsets, offsets = compute_offsets(window_lengths), compute_offsets(reference_counts)
    windows = NeighborLists(window_offsets, users[: window_offsets[-1]], factors[: window_offsets[-1]])
    references = References(offsets, *(column[: offsets[-1]] for column in list_columns(joined)))
    edge_caps = np.where(degrees > MAX_DEGREE_WITH_USER_EDGES, 0, edge_cap)
    user_edges = select_top(windows._replace(offsets=window_offsets[first_windows]), edge_caps)
    return ItemSample(pack_operand(windows), references, user_edges)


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
