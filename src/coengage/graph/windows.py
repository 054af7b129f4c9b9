"""The sample of the U-U join. An item's engagers are split into windows, and a user reads at most one of them."""

import numpy as np
from numpy.typing import NDArray

from coengage.graph.budgets import SamplingBudget
from coengage.graph.selection import TopLists
from coengage.graph.weights import compute_user_join_factor
from coengage.jit.casts import to_float32
from coengage.jit.intrinsics import compile_inline
from coengage.jit.types import Array, Float32, Struct, UInt32

TIE_BITS = 12  # The low bits of a window key. They give a window's users a pseudorandom order.
# At least one in this many engagers is in a window, which bounds the readers of each window.
_MAX_SAMPLING_INTERVAL = 64
_LONG_HISTORY_LENGTH = 128  # From this length, a user's term limit grows in proportion, like the cost of the I-I join.
_POOL_FACTOR = 4  # Up to this multiple of `engager_count`, all of an item's engagers are in its windows.


class WindowCandidate(Struct):
    """The window that a user may read for one item of the history."""

    window: int  # A row number in the U-U operand.
    degree: UInt32
    window_length: UInt32


class WindowReferences(Struct):
    """What References (products.py) are made of."""

    offsets: Array[int]
    rows: Array[int]
    weights: Array[Float32]
    intervals: Array[Float32]  # The inverse probabilities of the terms.
    prior_weights: Array[Float32]


def get_pool_sizes(degrees: NDArray[np.uint32], budget: SamplingBudget) -> NDArray[np.uint32]:
    """Return the expected engagers in all of an item's windows. A fixed count would turn them into hubs."""
    min_size, sizes = _POOL_FACTOR * budget.engager_count, degrees.copy()
    sampled = np.flatnonzero(degrees > min_size)
    sizes[sampled] = np.maximum(degrees[sampled] // _MAX_SAMPLING_INTERVAL, np.sqrt(degrees[sampled] * float(min_size)))
    return sizes


def count_windows(degrees: NDArray[np.uint32], budget: SamplingBudget) -> NDArray[np.uint32]:
    return (get_pool_sizes(degrees, budget) + budget.window_length - 1) // budget.window_length


@compile_inline
def assign_window(random_bits: int, window_count: int) -> int:
    """Windows are hash ranges, so most of a window's users stay together when the item gains a window."""
    return random_bits * window_count >> 32


@compile_inline
def select_windows(
    ranked: TopLists,
    candidates: Array[WindowCandidate],
    user_degree: int,
    user_term_count: int,
    pair_count: int,
    output: WindowReferences,
    user: int,
) -> None:
    """Append the windows of the highest priorities that fit the budget. The only row of `ranked` has all candidates.

    This is priority sampling, so items with another engager are drawn in proportion to their U-U factor.
    """
    candidate_count, start, count = ranked.offsets[1], output.offsets[user], 0
    term_budget = user_term_count * max(candidate_count, _LONG_HISTORY_LENGTH) // _LONG_HISTORY_LENGTH
    while count < candidate_count and term_budget > 0:
        term_budget, count = term_budget - candidates[ranked.indexes[count]].window_length, count + 1
    threshold = ranked.weights[count] if count < candidate_count else 0.0
    user_factor, unread_terms = compute_user_join_factor(user_degree), 0.0
    # A candidate with `d` items is expected to have an unread item with probability `d * degree / pair_count`.
    for rank in range(count, candidate_count):
        degree = candidates[ranked.indexes[rank]].degree
        unread_terms += compute_user_join_factor(degree) * to_float32(degree)
    for rank in range(count):
        candidate = candidates[ranked.indexes[rank]]
        factor = compute_user_join_factor(candidate.degree)
        output.rows[start + rank], output.weights[start + rank] = candidate.window, factor * user_factor
        output.intervals[start + rank] = max(threshold / factor, 1) * candidate.degree / candidate.window_length
        output.prior_weights[start + rank] = unread_terms * user_factor / max(pair_count, 1)
    output.offsets[user + 1] = start + count
