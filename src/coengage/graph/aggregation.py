"""Aggregates one partition's distinct events into weighted U-I edges."""

from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from coengage.config.events import get_type_mask, get_weight_unit
from coengage.core.rows import compute_offsets
from coengage.events.checksum import hash_columns
from coengage.graph.event_sets import EventSet, Vocabulary, create_event_set, remove_future_copies, remove_unused_ids
from coengage.graph.influence import compute_influence
from coengage.graph.lists import repeat_weights
from coengage.graph.retention import mark_listed_types
from coengage.jit.compile import compile_kernel

_MIN_WEIGHT, _MAX_WEIGHT = 1e-30, 1e30


class Histories(NamedTuple):
    """Each user's distinct items, newest first. Items with equal times are in pseudorandom order."""

    offsets: NDArray[np.int64]
    items: NDArray[np.uint32]
    weights: NDArray[np.float32]  # Summed over the pair's distinct events.
    timestamps: NDArray[np.int64]  # Unix milliseconds of the pair's latest event; 0 if unknown.
    # A bit for each type of the pair's events, by position in the sorted configured types. Later types share bit 7.
    event_types: NDArray[np.uint8] = np.empty(0, np.uint8)
    # The pair's weight in other users' candidates, in [0, 1]: that of its heaviest event relative to the heaviest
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

    items: NDArray[np.uint32]
    times: NDArray[np.int64]
    gains: NDArray[np.float32]  # 0 for a bot.


class Aggregate(NamedTuple):
    users: Vocabulary
    items: Vocabulary
    histories: Histories  # Indexes into `users` and `items`.
    ignored_event_counts: dict[str, int]  # The distinct events of each type that is not configured.
    event_count: int
    event_checksum: int  # The sum of the distinct events' hashes, modulo CHECKSUM_MODULUS.
    event_gains: EventGains


@compile_kernel()
def _number_pairs(
    users: NDArray[np.uint32], items: NDArray[np.uint32], item_count: int
) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Return each event's pair, and each pair's first event. A user's events are consecutive."""
    pairs, first_rows = np.empty(len(users), np.int64), np.empty(len(users), np.int64)
    last_pairs = np.full(item_count, -1)  # By item.
    pair_count = first_user_pair = 0
    for row, item in enumerate(items):
        if row and users[row] != users[row - 1]:
            first_user_pair = pair_count
        if last_pairs[item] < first_user_pair:
            last_pairs[item], first_rows[pair_count] = pair_count, row
            pair_count += 1
        pairs[row] = last_pairs[item]
    return pairs, first_rows[:pair_count]


@compile_kernel()
def _compute_weight_ratios(
    pairs: NDArray[np.int64], weights: NDArray[np.float64], influence: NDArray[np.float32], weight_unit: float
) -> NDArray[np.float32]:
    """Return each event's weight over the unit plus its pair's earlier weights. A pair's newest event is its first."""
    totals, ratios = np.full(len(influence), weight_unit), np.empty(len(pairs), np.float32)
    for row in range(len(pairs) - 1, -1, -1):
        ratios[row] = weights[row] / totals[pairs[row]] if influence[pairs[row]] > 0 else 0
        totals[pairs[row]] += weights[row]
    return ratios


def fold_pairs(events: EventSet, event_weights: Mapping[str, float]) -> Aggregate:
    """Aggregate the `events` whose type has a weight. `remove_future_copies` must have been applied."""
    is_listed = mark_listed_types(events, event_weights)
    ignored_counts = zip(events.types.decode_ids(), np.bincount(events.entries.types[~is_listed]), strict=False)
    ignored_event_counts = {name: int(count) for name, count in ignored_counts if count}
    events = remove_unused_ids(events.select_entries(is_listed))
    users, items, types, times, skews = events.entries[:5]

    pair_hashes = events.hash_pairs()
    checksum = int(hash_columns(0, pair_hashes, events.types.hashes[types], times + skews).sum())
    names = events.types.decode_ids()
    weights = np.array([event_weights[name] for name in names], np.float64)[types]
    type_bits = np.array([get_type_mask(name, event_weights) for name in names], np.uint8)
    pairs, first_rows = _number_pairs(users, items, len(events.items.hashes))

    def reduce_pairs(function: np.ufunc, values: NDArray[Any]) -> NDArray[Any]:
        results = np.zeros(len(first_rows), values.dtype)
        function.at(results, pairs, values)
        return results

    offsets = compute_offsets(np.bincount(users[first_rows]))
    influence = repeat_weights(compute_influence(offsets, np.append(first_rows, len(times))[offsets], times), offsets)
    strengths = (reduce_pairs(np.maximum, weights) / max(event_weights.values())).clip(_MIN_WEIGHT) * influence
    histories = Histories(
        offsets,
        items[first_rows],
        reduce_pairs(np.add, weights).clip(_MIN_WEIGHT, _MAX_WEIGHT).astype(np.float32),
        times[first_rows],
        reduce_pairs(np.bitwise_or, type_bits[types]),
        strengths.astype(np.float32),
        pair_hashes[first_rows].astype(np.uint32),
    )
    gains = np.log1p(_compute_weight_ratios(pairs, weights, influence, float(get_weight_unit(event_weights))))
    event_gains = EventGains(items, times, gains)
    return Aggregate(events.users, events.items, histories, ignored_event_counts, len(users), checksum, event_gains)


def aggregate_events(events: pa.Table, event_weights: Mapping[str, float]) -> Aggregate:
    """Aggregate the `events` (LOGGED_EVENT_SCHEMA) whose type has a weight. Their order doesn't affect the result."""
    return fold_pairs(remove_future_copies(create_event_set(events)), event_weights)
