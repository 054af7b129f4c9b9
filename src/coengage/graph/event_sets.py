"""Sorted sets of distinct events, whose merge is associative and idempotent."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from coengage.core.ids import hash_ids
from coengage.core.rows import Rows, compute_offsets
from coengage.events.checksum import hash_columns
from coengage.events.values import encode_values
from coengage.graph.sorting import mark_run_starts, sort_lexically
from coengage.jit.compile import compile_kernel


class Vocabulary(NamedTuple):
    """Distinct IDs in index order: by hash, then by bytes."""

    ids: Rows
    hashes: NDArray[np.uint64]

    def decode_ids(self) -> list[str]:
        return [value.decode() for value in self.ids.to_arrow().to_pylist()]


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
        if isinstance(selection, np.ndarray) and selection.dtype == np.bool_ and selection.all():
            return self
        return self._replace(entries=Entries._make(column[selection] for column in self.entries))

    def hash_pairs(self) -> NDArray[np.uint64]:
        return hash_columns(0, self.users.hashes[self.entries.users], self.items.hashes[self.entries.items])


def encode_ids(ids: pa.ChunkedArray) -> tuple[Vocabulary, NDArray[np.uint32]]:
    """Return the vocabulary of `ids` and the index of each. IDs are compared by their bytes."""
    encoded = ids.cast(pa.large_binary()).combine_chunks().dictionary_encode()
    hashes = hash_ids(encoded.dictionary)
    order = sort_lexically(hashes)
    if not mark_run_starts(hashes[order]).all():
        table = pa.table({"hash": hashes, "id": encoded.dictionary})
        order = pc.sort_indices(table, [("hash", "ascending"), ("id", "ascending")]).to_numpy()
    ranks = np.empty(len(order), np.uint32)
    ranks[order] = np.arange(len(order), dtype=np.uint32)
    return Vocabulary(Rows.from_arrow(encoded.dictionary.take(order)), hashes[order]), ranks[encoded.indices.to_numpy()]


def _compute_tie_keys(events: EventSet) -> NDArray[np.uint64]:
    """Return the keys that put a user's items of equal time in pseudorandom order."""
    return events.hash_pairs() >> np.uint64(40) << np.uint64(32) | events.entries.items


def _remove_copies(events: EventSet) -> EventSet:
    return events.select_entries(mark_run_starts(*events.entries[:5]))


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
    return _remove_copies(events.select_entries(order))


def concatenate_sets(sets: Sequence[EventSet]) -> EventSet:
    """Unite the vocabularies. The result is sorted if each set's users precede those of the next."""
    if len(nonempty_sets := [events for events in sets if len(events.entries.users)]) <= 1:
        return (nonempty_sets or sets)[0]
    *typed_vocabularies, entries = zip(*nonempty_sets, strict=True)
    vocabularies, columns = [], list(zip(*entries, strict=True))
    for column, parts in enumerate(typed_vocabularies):
        vocabulary, indexes = encode_ids(pa.chunked_array([part.ids.to_arrow() for part in parts]))
        starts = compute_offsets([len(part.hashes) for part in parts])[:-1]
        columns[column] = tuple(indexes[start:][part] for start, part in zip(starts, columns[column], strict=True))
        vocabularies.append(vocabulary)
    return EventSet._make([*vocabularies, Entries._make(map(np.concatenate, columns))])


@compile_kernel()
def _merge_runs(entries: Entries, tie_keys: NDArray[np.uint64], middle: int) -> NDArray[np.int64]:
    """Return the order of `entries`, which are sorted before and from `middle`. An event's latest copy is first."""
    users, _, types, times, skews, epochs, values = entries

    def get_key(row: int) -> tuple[int, int, int, int, np.uint64, int]:
        copy_key = -(epochs[row] << 16 | np.int64(values[row]))
        return users[row], -times[row], tie_keys[row], types[row], np.uint64(skews[row]), copy_key

    order, left, right = np.empty(len(users), np.int64), 0, middle
    for index in range(len(order)):
        is_left = right == len(order) or (left < middle and get_key(left) < get_key(right))
        order[index] = left if is_left else right
        left, right = left + is_left, right + (not is_left)
    return order


def merge_sets(stored: Sequence[EventSet], new: EventSet) -> EventSet:
    """Return the union. The users of each of `stored` precede those of the next."""
    events = concatenate_sets([*stored, new])
    middle = len(events.entries.users) - len(new.entries.users)
    if middle in (0, len(events.entries.users)):
        return events
    return _remove_copies(events.select_entries(_merge_runs(events.entries, _compute_tie_keys(events), middle)))


def remove_unused_ids(events: EventSet) -> EventSet:
    vocabularies, columns = list(events[:3]), list[NDArray[Any]](events.entries._asdict().values())
    for column, (ids, hashes) in enumerate(events[:3]):
        is_used = np.zeros(len(hashes), np.bool_)
        is_used[columns[column]] = True
        if not is_used.all():
            vocabularies[column] = Vocabulary(ids.take(np.flatnonzero(is_used)), hashes[is_used])
            columns[column] = compute_offsets(is_used).astype(np.uint32)[columns[column]]
    return EventSet._make([*vocabularies, Entries._make(columns)])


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
