"""Sorted sets of distinct events, whose merge is associative and idempotent."""

from collections.abc import Sequence
from typing import Any, NamedTuple, cast

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from coengage.core.ids import mix_bits
from coengage.events.checksum import get_initial_hash, hash_columns
from coengage.events.values import encode_values
from coengage.graph.gather import (
    concatenate_elements,
    create_zero_column,
    find_ranges,
    omit_zeros,
    take_columns,
    take_elements,
    take_ranges,
)
from coengage.graph.sorting import mark_run_starts, sort_lexically
from coengage.graph.vocabularies import Vocabulary, encode_ids, merge_vocabularies, select_used_ids
from coengage.jit.columns import create_struct
from coengage.jit.intrinsics import compile_entry, compile_inline, to_int64
from coengage.jit.types import Array, Struct, UInt16, UInt32

_INITIAL_HASH = get_initial_hash(0)
_TIE_SHIFT = 40


class Entries(NamedTuple):
    """Ordered by user, newest time, a hash of the user and the item, item, type and skew.

    The last three may be zero columns (gather.py).
    """

    users: NDArray[np.uint32]
    items: NDArray[np.uint32]
    types: NDArray[np.uint32]
    times: NDArray[np.int64]  # The timestamp, clipped to [0, acknowledged_at].
    skews: NDArray[np.int64]  # The timestamp minus `times`.
    epochs: NDArray[np.int64]  # The acknowledgement epoch of the latest copy, or 0 without a history window.
    values: NDArray[np.uint16]  # The highest code (events/values.py) among the copies of that epoch.


class EntryArrays(Struct):
    """Entries, as a kernel receives them. A zero column is empty."""

    users: Array[UInt32]
    items: Array[UInt32]
    types: Array[UInt32]
    times: Array[int]
    skews: Array[int]
    epochs: Array[int]
    values: Array[UInt16]


def convert_entries(entries: Entries) -> EntryArrays:
    return create_struct(EntryArrays, *entries[:4], *(omit_zeros(column) for column in entries[4:]))


class EventSet(NamedTuple):
    users: Vocabulary
    items: Vocabulary
    types: Vocabulary
    entries: Entries  # Its first three columns index the vocabularies.

    def select_entries(self, selection: NDArray[np.bool_] | NDArray[np.int64] | slice) -> "EventSet":
        """Keep the vocabularies, which may then have unused IDs."""
        if isinstance(selection, slice):
            return self._replace(entries=Entries._make(column[selection] for column in self.entries))
        if selection.dtype != np.bool_:
            return self._replace(entries=take_columns(self.entries, cast(NDArray[np.int64], selection)))
        return self if selection.all() else self.select_ranges(*find_ranges(cast(NDArray[np.bool_], selection)))

    def select_ranges(self, starts: NDArray[np.int64], ends: NDArray[np.int64]) -> "EventSet":
        return self._replace(entries=Entries._make(take_ranges(column, starts, ends) for column in self.entries))


@compile_inline
def hash_values(first: int, second: int) -> int:
    """Equals `hash_columns` with seed 0, so that pair hashes continue into checksums."""
    return to_int64(mix_bits(mix_bits(_INITIAL_HASH ^ np.uint64(first)) ^ np.uint64(second)))


def _compute_tie_keys(events: EventSet) -> NDArray[np.uint64]:
    """Return the keys that put a user's items of equal time in pseudorandom order."""
    hashes = (take_elements(ids.hashes, column) for ids, column in zip(events[:2], events.entries[:2], strict=True))
    return hash_columns(0, *hashes) >> np.uint64(_TIE_SHIFT) << np.uint64(32) | events.entries.items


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
    optional = (
        column if column.any() else create_zero_column(len(rows), column.dtype) for column in (skews, epochs, values)
    )
    entries = Entries._make([user_indexes, item_indexes, type_indexes, times, *optional])
    events = EventSet(users, items, types, entries)
    events = events.select_entries(sort_lexically(user_indexes, times.max(initial=0) - times))
    is_first = mark_run_starts(events.entries.users, events.entries.times)
    rows = np.flatnonzero(~(is_first & np.append(is_first[1:], True)))  # Usually, few events share a user and a time.
    tied = events.select_entries(rows)
    _, _, tied_types, _, skews, epochs, values = tied.entries
    keys = _compute_tie_keys(tied), tied_types, skews.view(np.uint64), epochs.max(initial=0) - epochs
    tied = tied.select_entries(sort_lexically(np.cumsum(is_first[rows]), *keys, values.max(initial=0) - values))
    columns: list[tuple[Any, ...]] = list(zip(events.entries, tied.entries, strict=True))
    for column, tied_column in columns:
        if column.flags.writeable:  # A zero column is not.
            column[rows] = tied_column
    is_first[rows] = mark_run_starts(*tied.entries[:5])
    return events.select_entries(is_first)


def _renumber_ids(union: Vocabulary, new_indexes: NDArray[np.uint32], column: NDArray[np.uint32]) -> NDArray[np.uint32]:
    return column if len(new_indexes) == len(union.hashes) else take_elements(new_indexes, column)


def _share_vocabularies(left: EventSet, right: EventSet) -> tuple[EventSet, EventSet]:
    """Return both sets with the unions of their vocabularies. Each stays sorted, since its IDs keep their order."""
    vocabularies, *typed_indexes = zip(*map(merge_vocabularies, left[:3], right[:3]), strict=True)
    left, right = (
        EventSet._make(
            [*vocabularies, Entries._make([*map(_renumber_ids, vocabularies, indexes, entries[:3]), *entries[3:]])]
        )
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
    return left._replace(entries=Entries._make(map(concatenate_elements, columns)))


@compile_inline
def get_optional(column: Any, row: int) -> int:
    return column[row] if len(column) else 0


@compile_inline
def _get_tie_key(
    entries: EntryArrays, row: int, user_hashes: Array[int], item_hashes: Array[int]
) -> tuple[np.uint64, int, int, np.uint64]:
    """Return what orders the entries of one user and time. Only copies of an event have equal keys."""
    pair_hash = np.uint64(hash_values(user_hashes[entries.users[row]], item_hashes[entries.items[row]]))
    skew = np.uint64(get_optional(entries.skews, row))
    return pair_hash >> np.uint64(_TIE_SHIFT), entries.items[row], entries.types[row], skew


@compile_entry
def _merge_rows(
    entries: EntryArrays, middle: int, user_hashes: Array[int], item_hashes: Array[int], ranges: Array[int]
) -> None:
    """Merge the sorted rows before and after `middle`, with the latest copy of each event.

    For each row from `middle` on, `ranges` receives the start and end of the rows before it, and its own.
    """
    users, times, epochs, values = entries.users, entries.times, entries.epochs, entries.values
    left = 0
    for right in range(middle, len(users)):
        row, user, time, start, is_copy = right, users[right], times[right], left, False
        while left < middle and users[left] < user:
            left += 1
        while left < middle and users[left] == user and times[left] >= time:
            if times[left] == time:
                left_key = _get_tie_key(entries, left, user_hashes, item_hashes)
                right_key = _get_tie_key(entries, right, user_hashes, item_hashes)
                if left_key >= right_key:
                    is_copy = left_key == right_key
                    break
            left += 1
        if is_copy and (get_optional(epochs, left), get_optional(values, left)) > (
            get_optional(epochs, right),
            get_optional(values, right),
        ):
            row = left
        output = ranges[4 * (right - middle) :]
        output[0], output[1], output[2], output[3], left = start, left, row, row + 1, left + is_copy
    ranges[len(ranges) - 2], ranges[len(ranges) - 1] = left, middle


def merge_sets(stored: Sequence[EventSet], new: EventSet) -> EventSet:
    """Return the union. The users of each of `stored` precede those of the next."""
    events, new_count = concatenate_sets([concatenate_sets(stored), new]) if stored else new, len(new.entries.users)
    if not (middle := len(events.entries.users) - new_count) or not new_count:
        return events
    user_hashes, item_hashes = (Array[int](int, ids.hashes.view(np.int64)) for ids in events[:2])
    ranges = np.empty((2 * new_count + 1, 2), np.int64)
    _merge_rows(convert_entries(events.entries), middle, user_hashes, item_hashes, Array(int, ranges))
    return events.select_ranges(*ranges.T)


def remove_unused_ids(events: EventSet) -> EventSet:
    vocabularies, columns = zip(*map(select_used_ids, events[:3], events.entries[:3]), strict=True)
    return EventSet._make([*vocabularies, Entries._make([*columns, *events.entries[3:]])])


def mark_distinct_events(events: EventSet, *, latest: bool) -> NDArray[np.bool_]:
    """Mark the earliest or `latest` entry of each event. Copies with a future timestamp differ in their times."""
    users, items, types, times, skews = events.entries[:5]
    is_marked = np.ones(len(users), np.bool_)
    if (is_future := omit_zeros(skews) > 0).any():
        is_candidate = np.isin(users, users[is_future]) & np.isin(items, items[is_future]) & (skews >= 0)
        rows = np.flatnonzero(is_candidate)[:: 1 if latest else -1]
        keys = users[rows], items[rows], types[rows], times[rows] + skews[rows]
        order = sort_lexically(*keys)
        is_marked[rows[order]] = mark_run_starts(*(key[order] for key in keys))
    return is_marked


def advance_future_times(events: EventSet, max_skew_ms: int) -> tuple[EventSet, NDArray[np.int64] | slice]:
    """Move up to `max_skew_ms` from each skew to its time. Return the sorted entries, and their rows in `events`."""
    users, _, types, times, skews = events.entries[:5]
    if not (is_future := omit_zeros(skews) > 0).any():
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
