"""Which events an event budget retains: those with the lowest max(rank, 8) * (age + 1 hour) / lifetime.

An event's rank counts its user's events of the same type that are at least as new, and that leave the history window no
earlier. Rank and age never decrease, so select(select(A) | B) == select(A | B).
See journal/decisions/build/stored-aggregates.md.
An event dates from its timestamp, but at most from a day after its acknowledgement. So its copies have the same level,
unless it was further ahead. Only the latest copy counts: with the earliest, merging older segments would lower ranks.
"""

from collections.abc import Collection, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.core.aggregates import MAX_LEVEL, MAX_USED_LEVEL, RetentionRule
from coengage.graph.event_sets import EntryArrays, EventSet, advance_future_times, convert_entries, mark_distinct_events
from coengage.graph.gather import omit_zeros, take_elements
from coengage.graph.sorting import PREFETCH_DISTANCE, find_distinct, mark_run_starts, sort_lexically
from coengage.jit.arrays import prefetch_element
from coengage.jit.columns import allocate_struct
from coengage.jit.intrinsics import compile_entry
from coengage.jit.types import Array, Struct, UInt16

_HOUR_MS = 3_600_000
_MIN_RANK = 8  # Keeps a short session whole.
_PROTECTED_AGE_MS, _PROTECTED_RANK = 24 * _HOUR_MS, 1000  # Events within both have level 0, and always stay.
_MAX_SKEW_MS = 24 * _HOUR_MS  # Covers wrong time zones. Without a limit, events of a wrong year would always stay.
# A level is the exponent and 3 mantissa bits of the float32 cost in hours, counted from a cost of 2^-16.
_LEVEL_SHIFT, _LEVEL_BIAS = 20, (127 - 16) << 3
_BATCH_SIZE = 512


class EventLimit(NamedTuple):
    """Selects the events below `level`, and `share` of the events at `level`."""

    level: int = MAX_LEVEL
    share: float = 1.0


class _Batch(Struct):
    ranks: Array[int]
    lifetimes: Array[float]


@compile_entry
def _compute_levels(
    entries: EntryArrays,
    is_counted: Array[bool],
    cut_time_ms: int,
    type_lifetimes: Array[float],
    type_states: Array[int],
    batch: _Batch,
    levels: Array[UInt16],
) -> None:
    """`type_states` has for each type the user, and for each epoch that user's entries of this epoch or a later one."""
    users, types, times, epochs = entries.users, entries.types, entries.times, entries.epochs
    stride = len(type_states) // max(len(type_lifetimes), 1)
    ranks, lifetimes = batch.ranks, batch.lifetimes
    for start in range(0, len(levels), len(ranks)):
        count = min(len(levels) - start, len(ranks))
        for row in range(start, start + count):
            state, lifetimes[row - start] = type_states[types[row] * stride :], type_lifetimes[types[row]]
            mask, state[0] = -(state[0] == users[row]), users[row]
            if len(epochs):
                for epoch in range(stride - 1):
                    state[1 + epoch] = (state[1 + epoch] & mask) + (is_counted[row] & (epoch <= epochs[row]))
                ranks[row - start] = state[1 + epochs[row]]
            else:
                ranks[row - start] = state[1] = (state[1] & mask) + is_counted[row]
        for index in range(count):  # This loop is vectorized.
            rank, age_ms = ranks[index], max(cut_time_ms - times[start + index], 0)
            cost = np.float32(max(rank, _MIN_RANK) * (age_ms / _HOUR_MS + 1) / lifetimes[index])
            level = min(max(int(cost.view(np.int32) >> _LEVEL_SHIFT) - _LEVEL_BIAS, 1), MAX_USED_LEVEL)
            level *= (age_ms > _PROTECTED_AGE_MS) | (rank > _PROTECTED_RANK)
            levels[start + index] = level if lifetimes[index] else MAX_LEVEL


def _compute_sorted_levels(events: EventSet, is_counted: NDArray[np.bool_], rule: RetentionRule) -> NDArray[np.uint16]:
    lifetimes = [rule.lifetimes.get(name, 1) for name in events.types.decode_ids()]
    epochs = omit_zeros(events.entries.epochs)
    if rule.epoch_ms:  # All epochs before the window leave it together, at the next build.
        _, epochs = find_distinct(np.maximum(epochs - rule.first_epoch + 1, 0))
    states, levels = (
        np.zeros(len(lifetimes) * (epochs.max(initial=0) + 2), np.int64),
        np.empty(len(is_counted), np.uint16),
    )
    _compute_levels(
        convert_entries(events.entries._replace(epochs=epochs)),
        Array.convert(bool, is_counted),
        rule.cut_time_ms,
        Array.convert(float, lifetimes),
        Array(int, states),
        allocate_struct(_Batch, _BATCH_SIZE),
        Array(UInt16, levels),
    )
    return levels


def _compute_advanced_levels(
    events: EventSet, is_counted: NDArray[np.bool_], rule: RetentionRule
) -> tuple[EventSet, NDArray[np.int64] | slice, NDArray[np.uint16]]:
    """Return the result of `advance_future_times`, and the levels in that order."""
    advanced, order = advance_future_times(events, _MAX_SKEW_MS)
    levels = _compute_sorted_levels(advanced, is_counted[order], rule)
    if advanced is not events:  # Future timestamps must not take the protection of the events that followed them.
        levels[_compute_sorted_levels(events, is_counted, rule)[order] == 0] = 0
    return advanced, order, levels


def compute_levels(events: EventSet, rule: RetentionRule) -> tuple[NDArray[np.uint16], NDArray[np.bool_]]:
    """Return each entry's level, and whether it counts. Another copy's level is at least that of the counted one."""
    is_counted = mark_distinct_events(events, latest=True)
    _, order, advanced_levels = _compute_advanced_levels(events, is_counted, rule)
    levels = np.empty(len(is_counted), np.uint16)
    levels[order] = advanced_levels
    return levels, is_counted


@compile_entry
def _count_levels(
    entries: EntryArrays,
    levels: Array[UInt16],
    is_counted: Array[bool],
    user_sizes: Array[UInt16],
    item_sizes: Array[UInt16],
    totals: Array[int],
) -> None:
    users, items = entries.users, entries.items
    for row in range(len(levels)):
        prefetch_element(item_sizes, items[min(row + PREFETCH_DISTANCE, len(items) - 1)])
        totals[levels[row]] += is_counted[row]
        totals[MAX_LEVEL + 1 + levels[row]] += is_counted[row] * (user_sizes[users[row]] + item_sizes[items[row]])


def count_levels(events: EventSet, levels: NDArray[np.uint16], is_counted: NDArray[np.bool_]) -> NDArray[np.int64]:
    """Return the number of counted events by level, and the summed lengths of their user and item IDs."""
    user_sizes, item_sizes = (Array.convert(UInt16, np.diff(vocabulary.ids.offsets)) for vocabulary in events[:2])
    totals, entries = np.zeros((2, MAX_LEVEL + 1), np.int64), convert_entries(events.entries)
    _count_levels(entries, Array(UInt16, levels), Array(bool, is_counted), user_sizes, item_sizes, Array(int, totals))
    return totals


def mark_listed_types(events: EventSet, event_types: Collection[str]) -> NDArray[np.bool_]:
    is_listed = np.array([name in event_types for name in events.types.decode_ids()], np.bool_)
    if is_listed.all() or not is_listed.any():
        return np.full(len(events.entries.types), is_listed.all())
    return take_elements(is_listed, events.entries.types)


def count_unlisted_types(events: EventSet, event_types: Collection[str]) -> dict[str, int]:
    counts = np.bincount(events.entries.types[np.flatnonzero(~mark_listed_types(events, event_types))])
    return {name: int(count) for name, count in zip(events.types.decode_ids(), counts, strict=False) if count}


def find_limit(level_counts: Sequence[int], event_budget: float) -> EventLimit:
    """Return the limit that selects `event_budget` events, but at least all of level 0."""
    totals = np.cumsum(level_counts)
    if (level := int(np.searchsorted(totals, event_budget, "right"))) == len(totals):
        return EventLimit()
    return EventLimit(level, float(event_budget - totals[level - 1]) / level_counts[level] if level else 1.0)


def select_retained(events: EventSet, rule: RetentionRule, limit: EventLimit, event_types: Collection[str]) -> EventSet:
    """Apply `limit`. Its share counts only `event_types`, and goes to pseudorandom users."""
    if limit == EventLimit():
        return events
    is_counted = mark_distinct_events(events, latest=True)
    advanced, order, levels = _compute_advanced_levels(events, is_counted, rule)
    is_counted, is_retained = is_counted[order], levels <= limit.level
    if limit.share < 1:
        rows = np.flatnonzero((levels == limit.level) & is_counted & mark_listed_types(advanced, event_types))
        rows = rows[sort_lexically(advanced.users.hashes[advanced.entries.users[rows]].astype(np.uint32))]
        is_retained &= is_counted | (levels < limit.level)
        is_retained[rows[int(limit.share * len(rows)) :]] = False
        if not is_counted.all():  # Copies with the same advanced time stay or leave with the first of them.
            is_first = mark_run_starts(*advanced.entries[:5])
            is_retained = is_retained[is_first][np.cumsum(is_first) - 1] & (levels <= limit.level)
    is_selected = np.empty_like(is_retained)
    is_selected[order] = is_retained
    return events.select_entries(is_selected)
