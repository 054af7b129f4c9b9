"""Applies the activities of all shards to the pool, the item queues and the counters."""

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from coengage.core.rows import Rows
from coengage.index.encoded_ids import encode_ids
from coengage.index.formats import NO_INDEX
from coengage.jit.memory import allocate_array
from coengage.jit.types import Array, Float32, UInt8, UInt16, UInt32, get_dtype
from coengage.live.activities import (
    IN_VERSION,
    KEYS_PER_ACTIVITY,
    REMOVAL,
    TRUNCATED,
    Activity,
    ItemReferences,
    apply_activities,
    translate_keys,
)
from coengage.live.activity_log import ACTIVITY_BYTES, ActivityBlock, ActivityFrame, ActivityLog
from coengage.live.activity_order import take_ordered_blocks
from coengage.live.count_errors import clear_accurate_keys, create_count_errors
from coengage.live.counters import load_item_counts
from coengage.live.item_queues import RemovedOwner
from coengage.live.pool import Pool, clear_pool
from coengage.live.pool_history import create_scratch_pool
from coengage.live.removal_backlog import MAX_STEP_COUNT, ActivityBatch, RemovalBacklog
from coengage.live.user_deletions import delete_users
from coengage.live.user_updates import (
    UserWriter,
)
from coengage.retrieval.shard import Shard

_MIN_REMOVAL_CAPACITY = 1 << 16


def reserve_activities(users: UserWriter, count: int) -> None:
    users.activities = Array(Activity, np.zeros(count, get_dtype(Activity)))
    users.keys = Array(UInt32, np.full(KEYS_PER_ACTIVITY * count, NO_INDEX, np.uint32))
    users.activity_count = 0


class TableWriter:
    """The only writer of the shared tables. Its writes must not overlap."""

    def __init__(self, shard: Shard) -> None:
        self._shard, self._live = shard, shard.live
        self.activity_log = ActivityLog(shard.live, shard.manifest.shard_count)
        self._references, self._backlog = self._create_references(), RemovalBacklog()
        # The activities above the complete offset. They arrive out of order: deletions precede earlier events of other
        # users, and each stripe of a large segment repeats that segment's offsets.
        self._pending_blocks: list[ActivityBlock] = []

    @property
    def has_unknown_types(self) -> bool:
        """Whether this server or its version has skipped events of an unknown type. Subscribers learn it."""
        return self.activity_log.has_unknown_types

    @has_unknown_types.setter
    def has_unknown_types(self, value: bool) -> None:
        self.activity_log.has_unknown_types = value

    def set_clock(self, now_ms: int) -> None:
        """Set the time of all readers. The first call also loads the version's counts."""
        self._live.clock.now_ms = now_ms
        if self._live.clock.epoch == 0:
            self._live.clock.epoch = max(now_ms // 1000, 1)
            self._load_item_counts()

    def add_activities(self, activities: Array[Activity], keys: Array[UInt32], offsets: NDArray[np.int64]) -> None:
        """Take this shard's activities, one per element of `offsets`."""
        count, key_rows = len(offsets), keys.values.reshape(-1, KEYS_PER_ACTIVITY)
        self._pending_blocks.append(
            ActivityBlock(offsets, key_rows[:count], activities.values.view(ACTIVITY_BYTES)[:count])
        )

    def apply_activities(self, activities: Array[Activity], keys: Array[UInt32]) -> None:
        apply_activities(self._live, activities, keys, 0, self._references)

    def apply_deletions(self, users: UserWriter, deletions: pa.Table) -> None:
        """Apply `deletions` in DELETION_SCHEMA before any later event. `resolve_removals` must follow."""
        ids, offsets = Rows.from_arrow(deletions["user_id"]), deletions["offset"].to_numpy()
        rows = np.flatnonzero(
            (self._shard.find_shards(ids) == self._shard.number) & (offsets > self._shard.manifest.log_offset)
        )
        user_ids, offsets, capacity = encode_ids(ids, rows), offsets[rows], _MIN_REMOVAL_CAPACITY
        while len(offsets):
            reserve_activities(users, capacity)
            ends = np.empty(len(offsets), np.int64)
            user_count, size = delete_users(users, Array(UInt8, user_ids), Array(int, ends))
            activity_counts = np.diff(ends[:user_count], prepend=0)
            self.add_activities(users.activities, users.keys, np.repeat(offsets[:user_count], activity_counts))
            user_ids, offsets = user_ids[size:], offsets[user_count:]
            capacity = _MIN_REMOVAL_CAPACITY if user_count else 2 * capacity

    def resolve_removals(self) -> None:
        """Give the removals of the version's engagements their items' numbers of users."""
        for block in self._pending_blocks:
            activities = block.activities.view(get_dtype(Activity))
            rows = np.flatnonzero((activities["flags"] & IN_VERSION != 0) & (activities["cluster"] == 0))
            if len(rows):
                activities["cluster"][rows], is_exact = self._shard.count_item_users(block.keys[rows, 0])
                activities["flags"][rows] |= 0 if is_exact else TRUNCATED

    def complete_offset(self, offset: int) -> None:
        """Record that all events and deletions up to `offset` are applied, and append their activities to the log."""
        for block in take_ordered_blocks(self._pending_blocks, offset):
            self.activity_log.append_block(block)
        self.activity_log.complete_offset = offset

    def apply_frame(self, frame: ActivityFrame, now_ms: int, may_defer: bool = False) -> None:
        """With `may_defer`, the backlog may grow: call `apply_deferred_step` later, while `has_deferred_removals`."""
        live, keys = self._live, Array[int](UInt32, frame.keys)
        if frame.has_dropped_events:
            live.status.has_dropped_events = True
        self.set_clock(max(now_ms, live.clock.now_ms))
        translate_keys(live, keys, Array(UInt8, frame.new_ids))
        batch = ActivityBatch(
            keys.values.reshape(-1, KEYS_PER_ACTIVITY),
            np.frombuffer(frame.activities, ACTIVITY_BYTES),
            frame.clock_difference,
        )
        max_step_count = MAX_STEP_COUNT if may_defer else len(self._backlog.steps)
        self._apply_batch(self._backlog.defer_removals(batch) if max_step_count else batch)
        while len(self._backlog.steps) > max_step_count:
            self.apply_deferred_step()

    def has_deferred_removals(self) -> bool:
        """Any thread may call this during a write."""
        return bool(self._backlog.steps)

    def apply_deferred_step(self) -> None:
        if steps := self._backlog.steps:
            self._apply_batch(steps[0])
            steps.popleft()

    def update_inexact_items(self) -> None:
        """Later events and decay bring the errors of removals back within the tolerance."""
        status, references = self._live.status, self._references
        if status.inexact_item_count:
            errors, shard_counts = references.count_errors, references.shard_counts
            status.inexact_item_count -= clear_accurate_keys(errors, self._live.counters, shard_counts)

    def clear_activities(self) -> None:
        """Undo all frames, so that they can be applied again. Orphaned items stay blocked meanwhile."""
        live = self._live
        counters, queues = live.counters, live.item_queues
        clear_pool(live.pool)
        live.pool_history.entry_count = live.status.inexact_item_count = 0
        self._backlog.steps.clear()
        counters.items.values[: live.items.known_count + live.items.totals.new_count].view(np.int64).fill(0)
        for array in (counters.leaders, counters.floors, queues.words, queues.stamps):
            array.values.fill(0)
        counters.version_part_count, queues.evicted_count, self._references = 0, 0, self._create_references()
        self._load_item_counts()

    def _apply_batch(self, batch: ActivityBatch) -> None:
        live, fields = self._live, batch.get_fields()
        if removal_count := np.count_nonzero(fields["pool_level"][fields["flags"] & REMOVAL != 0]):
            live.item_queues.removed_owners = allocate_array(RemovedOwner, 8 << int(removal_count).bit_length())
            live.pool_history.scratch_pool = create_scratch_pool(live.pool)
        activities, keys = Array[Activity](Activity, fields), Array[int](UInt32, batch.keys.ravel())
        apply_activities(live, activities, keys, batch.clock_difference, self._references)
        if removal_count:
            live.pool_history.scratch_pool = Pool()

    def _create_references(self) -> ItemReferences:
        items = self._live.items
        return ItemReferences(
            deleted_counts=allocate_array(UInt32, items.known_count),
            shard_counts=allocate_array(UInt16, items.known_count + len(items.new_positions)),
            removal_owners=allocate_array(UInt32, items.known_count + len(items.new_positions)),
            count_errors=create_count_errors(self._live.counters, items.known_count + len(items.new_positions)),
        )

    def _load_item_counts(self) -> None:
        for *columns, log_counts in self._shard.files.get_item_counts():
            items, user_counts, first_times = (Array[int](UInt32, column) for column in columns)
            cut_time = self._shard.manifest.cut_time_ms // 1000
            load_item_counts(self._live.counters, items, user_counts, first_times, Array(Float32, log_counts), cut_time)
