"""Aggregates one partition's distinct events into weighted U-I edges."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from typing import NamedTuple, TypeAlias

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from coengage.config.events import get_type_mask, get_weight_unit
from coengage.core.fingerprints import compute_fingerprints
from coengage.core.ids import mix_bits
from coengage.core.rows import compute_offsets
from coengage.events.checksum import CHECKSUM_MODULUS
from coengage.events.values import MAX_FACTOR, compute_median_value, compute_value_factors, count_value_codes
from coengage.graph.event_sets import (
    EntryArrays,
    EventSet,
    convert_entries,
    create_event_set,
    get_optional,
    hash_values,
    remove_future_copies,
)
from coengage.graph.float_math import compute_log1p
from coengage.graph.gather import omit_zeros, take_columns
from coengage.graph.influence import compute_influence
from coengage.graph.lists import repeat_weights
from coengage.graph.retention import count_unlisted_types, mark_listed_types
from coengage.graph.sorting import PREFETCH_DISTANCE
from coengage.graph.vocabularies import Vocabulary, select_marked_ids
from coengage.jit.arrays import prefetch_element
from coengage.jit.columns import allocate_struct, create_struct, list_columns
from coengage.jit.intrinsics import compile_entry, to_int64
from coengage.jit.types import Array, Bytes, Float32, Struct, UInt32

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

    offsets: NDArray[np.int64]  # By user.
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


class _Types(Struct):
    hashes: Array[int]
    weights: Array[float]
    masks: Bytes
    weight_unit: float
    max_weight: float


class _Pairs(Struct):
    """The columns of Histories."""

    items: Array[UInt32]
    weights: Array[Float32]
    timestamps: Array[int]
    event_types: Bytes
    strengths: Array[Float32]
    hashes: Array[UInt32]


class _Engagements(Struct):
    pairs: Array[UInt32]
    times: Array[int]
    ratios: Array[Float32]  # The weight, over the unit plus the pair's earlier weights.


class _UserScratch(Struct):
    event_weights: Array[float]
    weight_sums: Array[float]
    max_weights: Array[float]


class _Fold(Struct):
    user_hashes: Array[int]
    item_hashes: Array[int]
    row_offsets: Array[int]  # By user, like the next two, which the kernel fills.
    pair_offsets: Array[int]
    event_offsets: Array[int]
    pair_ends: Array[UInt32]  # By item: its last pair plus 1.
    value_factors: Array[float]  # By entry, or empty.
    is_future: Array[bool]  # By entry, or empty: whether the timestamp is later than its pair's time.


@compile_entry
def _fold_events(
    entries: EntryArrays, types: _Types, fold: _Fold, scratch: _UserScratch, pairs: _Pairs, events: _Engagements
) -> int:
    """Fill `pairs` in the order of their first events, and `events`. Return the checksum."""
    items, item_hashes, pair_ends = entries.items, fold.item_hashes, fold.pair_ends
    event_weights, weight_sums, max_weights = scratch.event_weights, scratch.weight_sums, scratch.max_weights
    checksum = pair_count = event_count = 0
    for user in range(len(fold.user_hashes)):
        first_pair, first_event, user_hash = pair_count, event_count, fold.user_hashes[user]
        for row in range(fold.row_offsets[user], fold.row_offsets[user + 1]):
            next_item = items[min(row + PREFETCH_DISTANCE, len(items) - 1)]
            prefetch_element(item_hashes, next_item)
            prefetch_element(pair_ends, next_item)
            item, event_type, time = items[row], entries.types[row], entries.times[row]
            pair_hash, timestamp = hash_values(user_hash, item_hashes[item]), time + get_optional(entries.skews, row)
            checksum += to_int64(mix_bits(np.uint64(hash_values(pair_hash, types.hashes[event_type]) ^ timestamp)))
            if types.weights[event_type] <= 0:
                continue
            # A known pair leaves these writes to the next new one.
            pairs.items[pair_count], pairs.timestamps[pair_count], pairs.hashes[pair_count] = item, time, pair_hash
            pairs.event_types[pair_count] = 0
            weight_sums[pair_count - first_pair] = max_weights[pair_count - first_pair] = 0
            is_new = pair_ends[item] <= first_pair
            pair_count += is_new
            pair_ends[item] = pair_end = max(pair_ends[item], is_new * pair_count)
            pairs.event_types[pair_end - 1] |= types.masks[event_type]
            factor = fold.value_factors[row] if len(fold.value_factors) else 1.0
            event_weights[event_count - first_event] = types.weights[event_type] * factor
            events.pairs[event_count], events.times[event_count], event_count = pair_end - 1, time, event_count + 1
            if timestamp > time:
                fold.is_future[row] = timestamp // 1000 > pairs.timestamps[pair_end - 1] // 1000
        for event in range(event_count - 1, first_event - 1, -1):
            pair, weight = events.pairs[event] - first_pair, event_weights[event - first_event]
            events.ratios[event] = weight / (types.weight_unit + weight_sums[pair])
            weight_sums[pair], max_weights[pair] = weight_sums[pair] + weight, max(max_weights[pair], weight)
        for pair in range(pair_count - first_pair):
            pairs.weights[first_pair + pair] = min(max(weight_sums[pair], _MIN_WEIGHT), _MAX_WEIGHT)
            pairs.strengths[first_pair + pair] = min(max(max_weights[pair] / types.max_weight, _MIN_WEIGHT), MAX_FACTOR)
        fold.pair_offsets[user + 1], fold.event_offsets[user + 1] = pair_count, event_count
    return checksum


def count_values(events: EventSet) -> ValueCounts:
    types, values = events.entries.types, events.entries.values
    return {name: count_value_codes(values[types == index]) for index, name in enumerate(events.types.decode_ids())}


def compute_median_values(partition_counts: Iterable[ValueCounts]) -> dict[str, float | None]:
    totals: dict[str, Counter[int]] = defaultdict(Counter)
    for counts in partition_counts:
        for name, code_counts in counts.items():
            totals[name].update(code_counts)
    return {name: compute_median_value(code_counts) for name, code_counts in totals.items()}


def _compute_fingerprints(events: EventSet, rows: NDArray[np.int64], offsets: NDArray[np.int64]) -> EventFingerprints:
    _, items, types, times, skews, *_ = take_columns(events.entries, rows)
    values = compute_fingerprints(events.items.hashes[items], events.types.decode_ids(), types, times + skews)
    return EventFingerprints(rows.searchsorted(offsets), values)


def _describe_types(types: Vocabulary, event_weights: Mapping[str, float]) -> _Types:
    weights = [event_weights.get(name, 0) for name in types.decode_ids()]
    masks = [get_type_mask(name, event_weights) if event_weights.get(name, 0) > 0 else 0 for name in types.decode_ids()]
    numbers = get_weight_unit(event_weights), max(event_weights.values())
    return create_struct(_Types, types.hashes.view(np.int64), weights, masks, *numbers)


def fold_pairs(
    events: EventSet, event_weights: Mapping[str, float], median_values: Mapping[str, float | None]
) -> Aggregate:
    """Aggregate the `events` whose type has a weight above 0. `remove_future_copies` must have been applied.

    The events of the other configured types add only to `event_count` and `event_checksum`.
    """
    ignored_event_counts = count_unlisted_types(events, event_weights)
    events = events.select_entries(mark_listed_types(events, event_weights))
    entries, user_count, event_count = events.entries, len(events.users.hashes), len(events.entries.users)
    factors = np.empty(0)
    if omit_zeros(entries.values).any():
        factors = compute_value_factors(entries.values, entries.types, events.types.decode_ids(), median_values)
    row_offsets = entries.users.searchsorted(np.arange(user_count + 1, dtype=np.uint32))
    offsets, event_offsets = np.zeros((2, user_count + 1), np.int64)
    pair_ends, is_future = np.zeros(len(events.items.hashes), np.uint32), np.zeros(len(omit_zeros(entries.skews)), bool)
    hashes = (vocabulary.hashes.view(np.int64) for vocabulary in events[:2])
    fold = create_struct(_Fold, *hashes, row_offsets, offsets, event_offsets, pair_ends, factors, is_future)
    scratch = allocate_struct(_UserScratch, np.diff(row_offsets).max(initial=0))
    pairs, engagements = allocate_struct(_Pairs, event_count), allocate_struct(_Engagements, event_count)
    types = _describe_types(events.types, event_weights)
    checksum = _fold_events(convert_entries(entries), types, fold, scratch, pairs, engagements) % CHECKSUM_MODULUS

    engaged_users = np.flatnonzero(np.diff(offsets))
    row_offsets, offsets, event_offsets = (
        column[np.append(engaged_users, user_count)] for column in (row_offsets, offsets, event_offsets)
    )
    histories = Histories._make([offsets, *(column[: offsets[-1]] for column in list_columns(pairs))])
    items, item_indexes = select_marked_ids(events.items, pair_ends > 0, histories.items)
    event_pairs, times, ratios = (column[: event_offsets[-1]] for column in list_columns(engagements))
    influence = compute_influence(offsets, event_offsets, times)
    if np.any(influence < 1):
        histories.strengths[:] *= repeat_weights(influence, offsets)
        ratios *= repeat_weights(influence > 0, event_offsets)
    return Aggregate(
        events.users.take(engaged_users),
        items,
        histories._replace(items=item_indexes),
        ignored_event_counts,
        event_count,
        checksum,
        EventGains(event_offsets, event_pairs, times, compute_log1p(ratios)),
        _compute_fingerprints(events, np.flatnonzero(is_future), row_offsets),
    )


def aggregate_events(events: pa.Table, event_weights: Mapping[str, float]) -> Aggregate:
    """Aggregate the `events` (LOGGED_EVENT_SCHEMA) whose type has a weight. Their order doesn't affect the result."""
    event_set = remove_future_copies(create_event_set(events))
    return fold_pairs(event_set, event_weights, compute_median_values([count_values(event_set)]))
