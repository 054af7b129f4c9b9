"""Sorted sets of distinct events, whose merge is associative and idempotent."""

from collections.abc import Sequence
from typing import Any, NamedTuple, cast

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from coengage.core.ids import mix_bits
from coengage.events.values import encode_values
from coengage.graph.gather import take_columns, take_elements
from coengage.graph.sorting import mark_run_starts, sort_lexically
from coengage.graph.vocabularies import Vocabulary, encode_ids, merge_vocabularies, select_used_ids
from coengage.jit.intrinsics import compile_entry, compile_inline

_PAIR_SEED = np.uint64(0x9E3779B97F4A7C15)  # That of `hash_columns`, so that pair hashes continue into checksums.
_TIE_SHIFT = np.uint64(40)


class Entries(NamedTuple):
    """Ordered by user, newest time, a hash of the user and the item, item, type and skew."""

    users: NDArray[np.uint32]
    items: NDArray[np.uint32]
    types: NDArray[np.uint32]
    times: NDArray[np.int64]  # The timestamp, clipped to [0, acknowledged_at].
    skews: NDArray[np.int64]  # The timestamp minus `times`.
    epochs: NDArray[np.int64]  # The acknowledgement epoch of the latest copy, or 0 without a history window.
    values: NDArray[np.uint16]  # The highest code (events/values.py) among the copies of that epoch.


class EventSet(NamedTuple):
    users: Vocabulary
    items: Vocabulary
    types: Vocabulary
    entries: Entries  # Its first three columns index the vocabularies.

    def select_entries(self, selection: NDArray[np.bool_] | NDArray[np.int64] | slice) -> "EventSet":
        """Keep the vocabularies, which may then have unused IDs."""
        if isinstance(selection, slice):
            return self._replace(entries=Entries._make(column[selection] for column in self.entries))
        if selection.dtype == np.bool_ and selection.all():
            return self
        rows = np.flatnonzero(selection) if selection.dtype == np.bool_ else cast(NDArray[np.int64], selection)
        return self._replace(entries=take_columns(self.entries, rows))

    def hash_pairs(self) -> NDArray[np.uint64]:
        _hash_pairs(
            self.users.hashes, self.entries.users, hashes := take_elements(self.items.hashes, self.entries.items)
        )
        return hashes


@compile_inline
def _hash_pair(user_hash: np.uint64, item_hash: np.uint64) -> np.uint64:
    return mix_bits(mix_bits(_PAIR_SEED ^ user_hash) ^ item_hash)


@compile_entry
def _hash_pairs(user_hashes: NDArray[np.uint64], users: NDArray[np.uint32], hashes: NDArray[np.uint64]) -> None:
    """Replace the items' `hashes` by those of their pairs."""
    for row in range(len(hashes)):
        hashes[row] = _hash_pair(user_hashes[users[row]], hashes[row])


def _compute_tie_keys(events: EventSet) -> NDArray[np.uint64]:
    """Return the keys that put a user's items of equal time in pseudorandom order."""
    return events.hash_pairs() >> _TIE_SHIFT << np.uint64(32) | events.entries.items


def create_event_set(rows: pa.Table, epoch_ms: int = 0) -> EventSet:
    """Return the distinct events of `rows`, which have the columns of EVENT_SCHEMA and `acknowledged_at`."""
    (users, user_indexes), (items, item_indexes) = encode_ids(rows["user_id"]), encode_ids(rows["item_id"])
    event_types = rows["event_type"].unify_dictionaries().combine_chunks()
    types, type_ranks = encode_ids(pa.chunked_array([event_types.dictionary]))
    type_indexes = type_ranks[event_types.indices.to_numpy()]
    timestamps, acknowledged_at = rows["timestamp"].to_numpy(), rows["acknowledged_at"].to_numpy()
    times = np.clip(timestamps, 0, acknowledged_at)
    skews, epochs = timestamps - times, acknowledged_at // epoch_ms if epoch_ms else np.zeros_like(times)
    values = encode_values(rows)
    entries = Entries(user_indexes, item_indexes, type_indexes, times, skews, epochs, values)
    events = EventSet(users, items, types, entries)
    order = sort_lexically(
        user_indexes,
        times.max(initial=0) - times,
        _compute_tie_keys(events),
        type_indexes,
        skews.view(np.uint64),
        epochs.max(initial=0) - epochs,
        values.max(initial=0) - values,
    )
    events = events.select_entries(order)
    return events.select_entries(mark_run_starts(*events.entries[:5]))


def _share_vocabularies(left: EventSet, right: EventSet) -> tuple[EventSet, EventSet]:
    """Return both sets with the unions of their vocabularies. Each stays sorted, since its IDs keep their order."""
    vocabularies, *typed_indexes = zip(*map(merge_vocabularies, left[:3], right[:3]), strict=True)
    left, right = (
        EventSet._make([*vocabularies, Entries._make([*map(take_elements, indexes, entries[:3]), *entries[3:]])])
        for indexes, entries in zip(typed_indexes, (left.entries, right.entries), strict=True)
    )
    return left, right


def concatenate_sets(sets: Sequence[EventSet]) -> EventSet:
    """Unite the vocabularies. The result is sorted if each set's users precede those of the next."""
    if len(nonempty_sets := [events for events in sets if len(events.entries.users)]) <= 1:
        return (nonempty_sets or sets)[0]
    middle = len(nonempty_sets) // 2
    left, right = _share_vocabularies(
        concatenate_sets(nonempty_sets[:middle]), concatenate_sets(nonempty_sets[middle:])
    )
    columns: list[tuple[Any, ...]] = list(zip(left.entries, right.entries, strict=True))
    return left._replace(entries=Entries._make(map(np.concatenate, columns)))


@compile_inline
def _get_tie_key(
    entries: Entries, row: int, user_hashes: NDArray[np.uint64], item_hashes: NDArray[np.uint64]
) -> tuple[np.uint64, np.uint32, np.uint32, np.uint64]:
    """Return what orders the entries of one user and time. Only copies of an event have equal keys."""
    pair_hash = _hash_pair(user_hashes[entries.users[row]], item_hashes[entries.items[row]])
    return pair_hash >> _TIE_SHIFT, entries.items[row], entries.types[row], np.uint64(entries.skews[row])


@compile_inline
def _copy_entry(source: Entries, source_row: int, target: Entries, target_row: int) -> None:
    row, index = np.uint64(source_row), np.uint64(target_row)
    target.users[index], target.items[index] = source.users[row], source.items[row]
    target.types[index], target.times[index] = source.types[row], source.times[row]
    target.skews[index], target.epochs[index] = source.skews[row], source.epochs[row]
    target.values[index] = source.values[row]


@compile_entry
def _merge_entries(
    left: Entries, right: Entries, user_hashes: NDArray[np.uint64], item_hashes: NDArray[np.uint64], output: Entries
) -> int:
    """Write the union, with the latest copy of each event, and return its size."""
    left_row = right_row = count = len(output.users) - len(left.users) - len(right.users)  # Zero, but no literal.
    while left_row < len(left.users) or right_row < len(right.users):
        is_left, is_copy = right_row == len(right.users), False
        if left_row < len(left.users) and not is_left:
            left_key, right_key = (
                (left.users[left_row], -left.times[left_row]),
                (right.users[right_row], -right.times[right_row]),
            )
            is_left = left_key < right_key
            if left_key == right_key:
                left_tie = _get_tie_key(left, left_row, user_hashes, item_hashes)
                right_tie = _get_tie_key(right, right_row, user_hashes, item_hashes)
                is_left, is_copy = left_tie < right_tie, left_tie == right_tie
        if is_copy:
            is_left = (left.epochs[left_row], left.values[left_row]) > (
                right.epochs[right_row],
                right.values[right_row],
            )
        if is_left:
            _copy_entry(left, left_row, output, count)
        else:
            _copy_entry(right, right_row, output, count)
        left_row, right_row, count = left_row + (is_left or is_copy), right_row + (not is_left or is_copy), count + 1
    return count


def merge_sets(stored: Sequence[EventSet], new: EventSet) -> EventSet:
    """Return the union. The users of each of `stored` precede those of the next."""
    if not (len(new.entries.users) and any(len(events.entries.users) for events in stored)):
        return concatenate_sets([*stored, new])
    left, right = _share_vocabularies(concatenate_sets(stored), new)
    capacity = len(left.entries.users) + len(right.entries.users)
    output = Entries._make(np.empty(capacity, column.dtype) for column in left.entries)
    count = _merge_entries(left.entries, right.entries, left.users.hashes, left.items.hashes, output)
    return left._replace(entries=output).select_entries(slice(count))


def remove_unused_ids(events: EventSet) -> EventSet:
    vocabularies, columns = zip(*map(select_used_ids, events[:3], events.entries[:3]), strict=True)
    return EventSet._make([*vocabularies, Entries._make([*columns, *events.entries[3:]])])


def mark_distinct_events(events: EventSet, *, latest: bool) -> NDArray[np.bool_]:
    """Mark the earliest or `latest` entry of each event. Copies with a future timestamp differ in their times."""
    users, items, types, times, skews = events.entries[:5]
    is_marked = np.ones(len(users), np.bool_)
    if (is_future := skews > 0).any():
        is_candidate = np.isin(users, users[is_future]) & np.isin(items, items[is_future]) & (skews >= 0)
        rows = np.flatnonzero(is_candidate)[:: 1 if latest else -1]
        keys = users[rows], items[rows], types[rows], times[rows] + skews[rows]
        order = sort_lexically(*keys)
        is_marked[rows[order]] = mark_run_starts(*(key[order] for key in keys))
    return is_marked


def advance_future_times(events: EventSet, max_skew_ms: int) -> tuple[EventSet, NDArray[np.int64] | slice]:
    """Move up to `max_skew_ms` from each skew to its time. Return the sorted entries, and their rows in `events`."""
    users, _, types, times, skews = events.entries[:5]
    if not (is_future := skews > 0).any():
        return events, slice(None)
    shifts = np.clip(skews, 0, max_skew_ms)
    times, skews = times + shifts, skews - shifts
    events = events._replace(entries=events.entries._replace(times=times, skews=skews))
    rows, order = np.flatnonzero(np.isin(users, users[is_future])), np.arange(len(users))
    keys = users, times.max() - times, _compute_tie_keys(events), types, skews.view(np.uint64)
    order[rows] = rows[sort_lexically(*(key[rows] for key in keys))]
    return events.select_entries(order), order


def remove_future_copies(events: EventSet) -> EventSet:
    """Keep the earliest copy of each event with a future timestamp."""
    return events.select_entries(mark_distinct_events(events, latest=False))
