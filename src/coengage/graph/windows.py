"""The sample of the U-U join. An item's engagers are split into windows, and a user reads at most one of them."""

import numpy as np
from numpy.typing import NDArray

from coengage.core.rows import NeighborLists, compute_offsets
from coengage.graph.budgets import SamplingBudget
from coengage.graph.lists import repeat_weights, sum_rows, truncate_rows
from coengage.graph.products import References
from coengage.graph.selection import select_top
from coengage.graph.sorting import Integers
from coengage.graph.weights import LogSummary, compute_user_join_factors

# At least one in this many engagers is in a window, which bounds the readers of each window.
_MAX_SAMPLING_INTERVAL = 64
_LONG_HISTORY_LENGTH = 128  # From this length, a user's term limit grows in proportion, like the cost of the I-I join.
_POOL_FACTOR = 4  # Up to this multiple of `engager_count`, all of an item's engagers are in its windows.


def get_pool_sizes(degrees: NDArray[np.uint32], budget: SamplingBudget) -> NDArray[np.uint32]:
    """Return the expected engagers in all of an item's windows. A fixed count would turn them into hubs."""
    min_size, sizes = _POOL_FACTOR * budget.engager_count, degrees.copy()
    sampled = np.flatnonzero(degrees > min_size)
    sizes[sampled] = np.maximum(degrees[sampled] // _MAX_SAMPLING_INTERVAL, np.sqrt(degrees[sampled] * float(min_size)))
    return sizes


def count_windows(degrees: NDArray[np.uint32], budget: SamplingBudget) -> NDArray[np.uint32]:
    return (get_pool_sizes(degrees, budget) + budget.window_length - 1) // budget.window_length


def assign_windows(hashes: NDArray[np.uint32], window_counts: NDArray[np.uint32]) -> NDArray[np.int64]:
    """Windows are hash ranges, so most of a window's users stay together when the item gains a window."""
    return hashes * window_counts.astype(np.int64) >> 32


def _sample_by_priority(
    priorities: NeighborLists, window_lengths: NDArray[np.uint32], budget: SamplingBudget
) -> tuple[NeighborLists, NDArray[np.float32]]:
    """Return each row's highest priorities that fit the budget, and the row's next priority, or 0 if none is left."""
    term_limits = (
        budget.user_term_count * np.diff(priorities.offsets).clip(_LONG_HISTORY_LENGTH) // _LONG_HISTORY_LENGTH
    )
    ranked = select_top(priorities, term_limits + 1)
    starts, ends = ranked.offsets[:-1], ranked.offsets[1:]
    term_offsets = compute_offsets(window_lengths[ranked.indexes])
    lengths = np.minimum(np.searchsorted(term_offsets, term_offsets[starts] + term_limits), ends) - starts
    thresholds = np.append(ranked.weights, np.float32(0))[np.where(starts + lengths < ends, starts + lengths, -1)]
    return truncate_rows(ranked, lengths), thresholds


def select_windows(
    offsets: NDArray[np.int64],
    user_degrees: NDArray[np.uint32],
    item_degrees: NDArray[np.uint32],
    first_windows: Integers,
    priority_bits: NDArray[np.uint32],
    reader_hashes: NDArray[np.uint32],
    log: LogSummary,
    budget: SamplingBudget,
) -> References:
    """Return the windows that each user reads. `offsets` delimits the users' entries in the four entry arrays.

    Items with another engager are drawn in proportion to their U-U factor, by priority sampling.
    """
    entries = np.flatnonzero(item_degrees > 1)
    offsets, degrees = np.searchsorted(entries, offsets), item_degrees[entries]
    factors, window_counts = compute_user_join_factors(degrees), count_windows(degrees, budget)
    window_lengths = get_pool_sizes(degrees, budget) // window_counts
    priorities = factors * 2**32 / (priority_bits[entries].astype(np.float32) + 1)
    candidates = NeighborLists(offsets, np.arange(len(entries), dtype=np.uint32), priorities)
    sample, thresholds = _sample_by_priority(candidates, window_lengths, budget)
    selected, user_factors = sample.indexes.astype(np.int64), compute_user_join_factors(user_degrees)

    # A candidate with `d` items is expected to have an unread item with probability `d * degree / pair_count`.
    unread_terms = factors * degrees.astype(np.float32)
    unread_terms[selected] = 0
    prior_weights = sum_rows(unread_terms, offsets) * user_factors / max(log.pair_count, 1)

    factors = factors[selected]
    intervals = np.maximum(repeat_weights(thresholds, sample.offsets) / factors, 1)
    intervals *= degrees[selected] / window_lengths[selected]
    weights = factors * repeat_weights(user_factors, sample.offsets)
    return References(
        sample.offsets,
        # `reader_hashes` differ from the hashes that assign users to windows. Otherwise a window would be a clique.
        (first_windows[entries] + assign_windows(reader_hashes[entries], window_counts))[selected],
        weights,
        repeat_weights=weights * np.cbrt(intervals),  # The unbiased factor, `intervals`, has too much variance.
        prior_weights=repeat_weights(prior_weights, sample.offsets),
    )
