"""Applies a shard's activities to its own part of the shared tables. See journal/decisions/live/changed-words.md."""

import functools
from collections.abc import Callable

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from coengage.core.rows import Rows
from coengage.index.encoded_ids import encode_ids
from coengage.index.formats import NO_INDEX
from coengage.jit.types import Array, Float32, UInt8, UInt32, get_dtype
from coengage.live.activities import KEYS_PER_ACTIVITY, TRUNCATED, Activity
from coengage.live.counter_parts import add_counts, merge_own_rows, subtract_counts
from coengage.live.counters import EPOCH_STEP, load_item_counts
from coengage.live.item_queue_updates import add_queue_entries, remove_queue_entries
from coengage.live.own_tables import create_counter_parts, create_queue_writers, create_removed_items
from coengage.live.pool_updates import add_pool_entries, remove_pool_entries
from coengage.live.removed_items import count_item_users, update_orphans
from coengage.live.user_deletions import delete_users
from coengage.live.user_updates import UserWriter
from coengage.retrieval.shard import Shard

_MIN_REMOVAL_CAPACITY = 1 << 16


def reserve_activities(users: UserWriter, count: int) -> None:
    users.activities = Array(Activity, np.zeros(count, get_dtype(Activity)))
    users.keys = Array(UInt32, np.full(KEYS_PER_ACTIVITY * count, NO_INDEX, np.uint32))
    users.activity_count = 0


class TableWriter:
    """The only writer of a live state's shared tables. Only the writes of one `list_writes` call may overlap."""

    def __init__(self, shard: Shard) -> None:
        self.shard, self._live = shard, shard.live
        self.pool, self.queues = create_queue_writers(shard.live, shard.number, shard.manifest.shard_count)
        self.counter_parts = create_counter_parts(shard.live, shard.number, shard.manifest.shard_count)
        self.removed_items = create_removed_items(self.counter_parts)
        self.deletion_offset = 0  # Of the last deletion of one of this shard's users.
        self.activity_count = 0
        self.is_obsolete = False  # The log no longer has some deletions or events that these tables need.
        # Since the last frame: the keys of removed live events. Other servers may have a part that this one has lost.
        self.removed_keys: list[NDArray[np.uint32]] = []

    def set_clock(self, now_ms: int) -> None:
        """Set the time of all readers. The first call also loads the version's counts."""
        self._live.clock.now_ms = now_ms
        if self._live.clock.epoch == 0:
            self._live.clock.epoch = EPOCH_STEP * (now_ms // 1000 // EPOCH_STEP + 1)
            self._load_item_counts()

    def list_writes(self, activities: Array[Activity], keys: Array[UInt32]) -> list[Callable[[], None]]:
        """Return independent calls that apply the activities of events, in the order of their numbers."""

        def write_counters() -> None:
            count_item_users(self.removed_items, activities, keys)
            add_counts(self.counter_parts, activities, keys)

        self.activity_count += len(activities)
        write_pool = functools.partial(add_pool_entries, self.pool, activities, keys)
        return [write_counters, write_pool, functools.partial(add_queue_entries, self.queues, activities, keys)]

    def merge_counters(self) -> None:
        """Show the counts of the events so far to readers and frames. One call after a backlog sums each item once."""
        merge_own_rows(self.counter_parts, False)

    def apply_deletions(self, users: UserWriter, deletions: pa.Table) -> None:
        """Apply `deletions` in DELETION_SCHEMA before any later event."""
        ids, offsets = Rows.from_arrow(deletions["user_id"]), deletions["offset"].to_numpy()
        is_own = self.shard.find_shards(ids) == self.shard.number
        rows = np.flatnonzero(is_own & (offsets > self.shard.manifest.log_offset))
        self.deletion_offset = int(offsets[rows].max(initial=self.deletion_offset))
        user_ids, remaining_count, capacity = encode_ids(ids, rows), len(rows), _MIN_REMOVAL_CAPACITY
        while remaining_count:
            reserve_activities(users, capacity)
            user_count, size = delete_users(users, Array(UInt8, user_ids), remaining_count)
            self._apply_removals(users.activities.values[: users.activity_count], users.keys)
            user_ids, remaining_count = user_ids[size:], remaining_count - user_count
            capacity = _MIN_REMOVAL_CAPACITY if user_count else 2 * capacity

    def update_orphans(self, keys: NDArray[np.uint32]) -> None:
        """Call this after a change in the deleted or the live users of the items with `keys`."""
        if self.removed_items.used_count and len(keys := keys[keys < self._live.items.known_count]):
            degrees, is_exact = self.shard.count_item_users(keys)
            has_abandoned_item = update_orphans(self.removed_items, Array(UInt32, keys), Array(UInt32, degrees))
            self._live.status.has_inexact_removal |= self.removed_items.is_full or (has_abandoned_item and not is_exact)

    def expire_trending(self) -> None:
        """Readers cache that list. It must lack a deleted user's items as soon as their responses lack the flag."""
        self._live.items.totals.change_count += 1

    def _apply_removals(self, fields: NDArray[np.void], keys: Array[UInt32]) -> None:
        removals, item_keys = Array[Activity](Activity, fields), keys.values[::KEYS_PER_ACTIVITY][: len(fields)]
        self.activity_count += len(removals)
        self._live.status.has_inexact_removal |= bool((fields["flags"] & TRUNCATED).any())
        remove_pool_entries(self.pool, removals)
        remove_queue_entries(self.queues, removals, keys)
        count_item_users(self.removed_items, removals, keys)
        self.merge_counters()
        subtract_counts(self.counter_parts, removals, keys)
        merge_own_rows(self.counter_parts, True)
        self.update_orphans(item_keys)
        self.expire_trending()
        if self.shard.manifest.shard_count > 1:
            self.removed_keys.append(np.unique(item_keys[fields["count_level"] != 0]))

    def _load_item_counts(self) -> None:
        for *columns, log_counts in self.shard.files.get_item_counts():
            items, user_counts, first_times = (Array[int](UInt32, column) for column in columns)
            cut_time = self.shard.manifest.cut_time_ms // 1000
            load_item_counts(self._live.counters, items, user_counts, first_times, Array(Float32, log_counts), cut_time)
