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
from coengage.graph.event_sets import Entries, EventSet, advance_future_times, mark_distinct_events
from coengage.graph.gather import take_elements
from coengage.graph.sorting import find_distinct, mark_run_starts, sort_lexically
from coengage.jit.compile import compile_kernel

_HOUR_MS = 3_600_000
_MIN_RANK = 8  # Keeps a short session whole.
_PROTECTED_AGE_MS, _PROTECTED_RANK = 24 * _HOUR_MS, 1000  # Events within both have level 0, and always stay.
_MAX_SKEW_MS = 24 * _HOUR_MS  # Covers wrong time zones. Without a limit, events of a wrong year would always stay.
# A level is the exponent and 3 mantissa bits of the float32 cost in hours, counted from a cost of 2^-16.
_LEVEL_SHIFT, _LEVEL_BIAS = 20, (127 - 16) << 3


class EventLimit(NamedTuple):
    """Selects the events below `level`, and `share` of the events at `level`."""

    level: int = MAX_LEVEL
    share: float = 1.0


@compile_kernel()
def _compute_levels(
    entries: Entries,
    is_counted: NDArray[np.bool_],
    epochs: NDArray[np.int64],
    epoch_count: int,
    cut_time_ms: int,
    lifetimes: NDArray[np.float64],
) -> NDArray[np.uint16]:
    users, types, times = entries.users, entries.types, entries.times
    levels = np.zeros(len(users), np.uint16)
    ranks = np.zeros((len(lifetimes), epoch_count), np.int64)  # By type: the entries of this epoch or a later one.
    rank_users = np.full(len(lifetimes), -1)  # By type: whose entries `ranks` counts.
    for row, event_type in enumerate(types):
        if rank_users[event_type] != users[row]:
            rank_users[event_type], ranks[event_type] = users[row], 0
        for epoch in range(epochs[row] + 1):
            ranks[event_type, epoch] += is_counted[row]
        rank, age_ms = ranks[event_type, epochs[row]], max(cut_time_ms - times[row], 0)
        if lifetimes[event_type] == 0:
            levels[row] = MAX_LEVEL
        elif age_ms > _PROTECTED_AGE_MS or rank > _PROTECTED_RANK:
            cost = np.float32(max(rank, _MIN_RANK) * (age_ms / _HOUR_MS + 1) / lifetimes[event_type])
            levels[row] = min(max(int(cost.view(np.int32) >> _LEVEL_SHIFT) - _LEVEL_BIAS, 1), MAX_USED_LEVEL)
    return levels


def _compute_sorted_levels(events: EventSet, is_counted: NDArray[np.bool_], rule: RetentionRule) -> NDArray[np.uint16]:
    lifetimes = np.array([rule.lifetimes.get(name, 1) for name in events.types.decode_ids()], np.float64)
    epochs = events.entries.epochs
    if rule.epoch_ms:  # All epochs before the window leave it together, at the next build.
        _, epochs = find_distinct(np.maximum(epochs - rule.first_epoch + 1, 0))
    epoch_count = int(epochs.max(initial=0)) + 1
    return _compute_levels(events.entries, is_counted, epochs, epoch_count, rule.cut_time_ms, lifetimes)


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


def mark_listed_types(events: EventSet, event_types: Collection[str]) -> NDArray[np.bool_]:
    is_listed = np.array([name in event_types for name in events.types.decode_ids()], np.bool_)
    return (
        np.ones(len(events.entries.types), np.bool_)
        if is_listed.all()
        else take_elements(is_listed, events.entries.types)
    )


def count_unlisted_types(events: EventSet, event_types: Collection[str]) -> dict[str, int]:
    counts = np.bincount(events.entries.types[~mark_listed_types(events, event_types)])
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
