"""A log in time order, and the queries that replay it: each predicts the items that its user engages with next."""

from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from coengage.core.ids import hash_ids
from coengage.events.schema import EVENT_SCHEMA, select_event_columns

NO_ITEM = -1
Indexes = NDArray[np.int64]


class ReplayLog(NamedTuple):
    """All arrays are by row of `events`. Users and items are numbered in the order of their first events."""

    events: pa.Table
    item_ids: pa.Array
    users: Indexes
    items: Indexes
    times: Indexes
    is_first: NDArray[np.bool_]  # The user's first event with the item.
    is_new_user: NDArray[np.bool_]  # The user has no event with an earlier time.

    def count_earlier_events(self, rows: Indexes) -> Indexes:
        """Return the number of events that a query for each of `rows` sees. So it never sees its own basket."""
        return np.searchsorted(self.times, self.times[rows])

    def count_earlier_users(self, rows: Indexes) -> Indexes:
        """Return the number of users who engaged with the item of each of `rows` in an earlier row."""
        first_rows = np.flatnonzero(self.is_first)
        keys, items = np.sort(self.items[first_rows] << 32 | first_rows), self.items[rows]
        return np.searchsorted(keys, items << 32 | rows) - np.searchsorted(keys, items << 32)

    def sample_queries(self, start: int, end: int, known_user_count: int, new_user_count: int) -> Indexes:
        """Return ascending random rows of `range(start, end)` whose item is new to their user."""
        rows = np.random.default_rng(0).permutation(start + np.flatnonzero(self.is_first[start:end]))
        is_new_user = self.is_new_user[rows]
        return np.sort(np.concatenate([rows[~is_new_user][:known_user_count], rows[is_new_user][:new_user_count]]))

    def find_next_items(self, rows: Indexes, count: int) -> Indexes:
        """Return the item of each of the ascending queries, and its user's next new items, padded with NO_ITEM."""
        later_rows = rows[0] + np.flatnonzero(self.is_first[rows[0] :])
        keys = np.sort(self.users[later_rows] << 32 | later_rows)
        positions = np.searchsorted(keys, self.users[rows] << 32 | rows)[:, None] + np.arange(count)
        next_keys = np.append(keys, np.full(count, -1 << 32))[positions]
        return np.where(next_keys >> 32 == self.users[rows, None], self.items[next_keys & 0xFFFFFFFF], NO_ITEM)


def create_replay_log(events: pa.Table) -> ReplayLog:
    """Order the distinct `events` by time, and those of equal time by their hash."""
    times, hashes = events["timestamp"].to_numpy(), hash_ids(events["event_type"].cast(pa.string()))
    hashes += hash_ids(events["user_id"], 1) * (hash_ids(events["item_id"], 2) | 1)
    order = np.lexsort([hashes, times])
    order = order[(np.diff(times[order], prepend=-1) != 0) | (np.diff(hashes[order].view(np.int64), prepend=0) != 0)]
    events = select_event_columns(events, EVENT_SCHEMA.names).take(order).combine_chunks()
    encoded = [events[name].combine_chunks().dictionary_encode() for name in ("user_id", "item_id")]
    users, items = (column.indices.to_numpy().astype(np.int64) for column in encoded)
    times, is_first = events["timestamp"].to_numpy(), np.zeros(len(events), np.bool_)
    is_first[np.unique(users << 32 | items, return_index=True)[1]] = True
    first_times = times[np.unique(users, return_index=True)[1]]
    return ReplayLog(events, encoded[1].dictionary, users, items, times, is_first, first_times[users] == times)
