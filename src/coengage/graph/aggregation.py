"""Aggregates one partition's distinct events into weighted U-I edges."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from typing import NamedTuple, TypeAlias

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from coengage.config.events import get_type_mask, get_weight_unit, list_engagement_types
from coengage.core.fingerprints import compute_fingerprints
from coengage.core.rows import compute_offsets
from coengage.events.checksum import hash_columns
from coengage.events.values import MAX_FACTOR, compute_median_value, compute_value_factors, count_value_codes
from coengage.graph.event_sets import (
    Entries,
    EventSet,
    create_event_set,
    remove_future_copies,
    remove_unused_ids,
)
from coengage.graph.gather import take_elements
from coengage.graph.influence import compute_influence
from coengage.graph.lists import repeat_weights
from coengage.graph.retention import count_unlisted_types, mark_listed_types
from coengage.graph.sorting import PREFETCH_DISTANCE
from coengage.graph.vocabularies import Vocabulary
from coengage.jit.compile import compile_kernel
from coengage.jit.intrinsics import prefetch

_MIN_WEIGHT, _MAX_WEIGHT = 1e-30, 1e30
ValueCounts: TypeAlias = dict[str, dict[int, int]]  # By event type and code.


class Histories(NamedTuple):
    """Each user's distinct items, newest first. Items with equal times are in pseudorandom order."""

    offsets: NDArray[np.int64]
    items: NDArray[np.uint32]
    weights: NDArray[np.float32]  # Summed over the pair's distinct engagements.
    timestamps: NDArray[np.int64]  # Unix milliseconds of the pair's latest event; 0 if unknown.
    # A bit for each type of the pair's events, by position in the sorted configured types. Later types share bit 7.
    event_types: NDArray[np.uint8] = np.empty(0, np.uint8)
    # The pair's weight in other users' candidates, in [0, 16]: that of its heaviest event relative to the heaviest
    # configured type, times the user's influence.
    strengths: NDArray[np.float32] = np.empty(0, np.float32)
    hashes: NDArray[np.uint32] = np.empty(0, np.uint32)  # Of both IDs, so that samples don't depend on other IDs.

    def select_entries(self, is_selected: NDArray[np.bool_]) -> "Histories":
        if is_selected.all():
            return self
        return Histories._make(
            [compute_offsets(is_selected)[self.offsets], *(field[is_selected] for field in self[1:])]
        )


class EventGains(NamedTuple):
    """By event: what it adds to its pair's `log1p(weight / weight unit)`, as in a server's live counts."""

    pairs: NDArray[np.uint32]  # Indexes into the entries of the Histories.
    times: NDArray[np.int64]
    gains: NDArray[np.float32]  # 0 for a bot.


class EventFingerprints(NamedTuple):
    """Each user's engagements whose timestamp is later than their pair's time, so that a retry would seem new."""

    offsets: NDArray[np.int64]
    values: NDArray[np.uint32]


class Aggregate(NamedTuple):
    users: Vocabulary
    items: Vocabulary
    histories: Histories  # Indexes into `users` and `items`.
    ignored_event_counts: dict[str, int]  # The distinct events of each type that is not configured.
    event_count: int
    event_checksum: int  # The sum of the distinct events' hashes, modulo CHECKSUM_MODULUS.
    event_gains: EventGains
    fingerprints: EventFingerprints


class _Pairs(NamedTuple):
    """By pair of a user and an item."""

    rows: NDArray[np.int64]  # The event that gives the pair its time.
    weights: NDArray[np.float64]
    max_weights: NDArray[np.float64]
    type_masks: NDArray[np.uint8]


@compile_kernel()
def _number_pairs(
    users: NDArray[np.uint32], items: NDArray[np.uint32], item_count: int
) -> tuple[NDArray[np.uint32], int]:
    """Return each event's pair, and the number of pairs. They are in the order of their first events."""
    pairs = np.empty(len(users), np.uint32)
    pair_ends = np.zeros(item_count, np.uint32)  # By item: its last pair plus 1.
    pair_count = first_user_pair = 0
    for row, item in enumerate(items):
        prefetch(np.int64(pair_ends.ctypes.data) + 4 * np.int64(items[min(row + PREFETCH_DISTANCE, len(items) - 1)]))
        if row and users[row] != users[row - 1]:
            first_user_pair = pair_count
        is_new = pair_ends[item] <= first_user_pair
        pair_count += is_new
        pair_ends[item] = max(pair_ends[item], is_new * pair_count)
        pairs[row] = pair_ends[item] - 1
    return pairs, pair_count


@compile_kernel()
def _fold_events(
    entries: Entries,
    event_pairs: NDArray[np.uint32],
    weights: NDArray[np.float64],
    type_masks: NDArray[np.uint8],
    weight_unit: float,
    pairs: _Pairs,
) -> NDArray[np.float32]:
    """Fill `pairs`. Return each engagement's weight over the unit plus its pair's earlier weights."""
    ratios = np.empty(len(weights), np.float32)
    for row in range(len(weights) - 1, -1, -1):
        pair = event_pairs[row]
        ratios[row] = weights[row] / (weight_unit + pairs.weights[pair])
        pairs.rows[pair], pairs.max_weights[pair] = row, max(pairs.max_weights[pair], weights[row])
        pairs.weights[pair] += weights[row]
        pairs.type_masks[pair] |= type_masks[entries.types[row]]
    return ratios


def count_values(events: EventSet) -> ValueCounts:
    types, values = events.entries.types, events.entries.values
    return {name: count_value_codes(values[types == index]) for index, name in enumerate(events.types.decode_ids())}


def compute_median_values(partition_counts: Iterable[ValueCounts]) -> dict[str, float | None]:
    totals: dict[str, Counter[int]] = defaultdict(Counter)
    for counts in partition_counts:
        for name, code_counts in counts.items():
            totals[name].update(code_counts)
    return {name: compute_median_value(code_counts) for name, code_counts in totals.items()}


def _compute_future_fingerprints(
    events: EventSet, pair_times: NDArray[np.int64], event_offsets: NDArray[np.int64]
) -> EventFingerprints:
    timestamps = events.entries.times + events.entries.skews
    rows = np.flatnonzero(timestamps // 1000 > pair_times // 1000)
    item_hashes, types = events.items.hashes[events.entries.items[rows]], events.entries.types[rows]
    values = compute_fingerprints(item_hashes, events.types.decode_ids(), types, timestamps[rows])
    return EventFingerprints(rows.searchsorted(event_offsets), values)


def fold_pairs(
    events: EventSet, event_weights: Mapping[str, float], median_values: Mapping[str, float | None]
) -> Aggregate:
    """Aggregate the `events` whose type has a weight above 0. `remove_future_copies` must have been applied.

    The events of the other configured types add only to `event_count` and `event_checksum`.
    """
    ignored_event_counts = count_unlisted_types(events, event_weights)
    events = events.select_entries(mark_listed_types(events, event_weights))
    pair_hashes, timestamps = events.hash_pairs(), events.entries.times + events.entries.skews
    checksum = int(
        hash_columns(0, pair_hashes, take_elements(events.types.hashes, events.entries.types), timestamps).sum()
    )
    counts = ignored_event_counts, len(timestamps), checksum

    is_engagement = mark_listed_types(events, list_engagement_types(event_weights))
    events, pair_hashes = remove_unused_ids(events.select_entries(is_engagement)), pair_hashes[is_engagement]
    del timestamps
    (users, items, types, times), names = events.entries[:4], events.types.decode_ids()
    type_weights = np.array([event_weights[name] for name in names], np.float64)
    type_masks = np.array([get_type_mask(name, event_weights) for name in names], np.uint8)
    weights, weight_unit = take_elements(type_weights, types), float(get_weight_unit(event_weights))
    if events.entries.values.any():
        weights *= compute_value_factors(events.entries.values, types, names, median_values)
    event_pairs, pair_count = _number_pairs(users, items, len(events.items.hashes))
    pairs = _Pairs._make(np.zeros(pair_count, dtype) for dtype in (np.int64, np.float64, np.float64, np.uint8))
    ratios = _fold_events(events.entries, event_pairs, weights, type_masks, weight_unit, pairs)

    rows, event_offsets = pairs.rows, users.searchsorted(np.arange(len(events.users.hashes) + 1, dtype=np.uint32))
    offsets = rows.searchsorted(event_offsets)
    influence = compute_influence(offsets, event_offsets, times)
    strengths = (pairs.max_weights / max(event_weights.values())).clip(_MIN_WEIGHT, MAX_FACTOR)
    histories = Histories(
        offsets,
        items[rows],
        pairs.weights.clip(_MIN_WEIGHT, _MAX_WEIGHT).astype(np.float32),
        times[rows],
        pairs.type_masks,
        (strengths * repeat_weights(influence, offsets)).astype(np.float32),
        pair_hashes[rows].astype(np.uint32),
    )
    gains = EventGains(event_pairs, times, np.log1p(ratios * repeat_weights(influence > 0, event_offsets)))
    fingerprints = _compute_future_fingerprints(events, take_elements(histories.timestamps, event_pairs), event_offsets)
    return Aggregate(events.users, events.items, histories, *counts, gains, fingerprints)


def aggregate_events(events: pa.Table, event_weights: Mapping[str, float]) -> Aggregate:
    """Aggregate the `events` (LOGGED_EVENT_SCHEMA) whose type has a weight. Their order doesn't affect the result."""
    event_set = remove_future_copies(create_event_set(events))
    return fold_pairs(event_set, event_weights, compute_median_values([count_values(event_set)]))
