"""Applies the log, and the activities of all shards, to one server's live state."""

from collections.abc import Callable, Mapping

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from coengage.config.events import get_type_mask, get_weight_unit
from coengage.core.fingerprints import compute_fingerprints
from coengage.core.ids import hash_rows
from coengage.core.rows import Rows
from coengage.events.schema import MAX_TIMESTAMP, list_sparse_columns
from coengage.events.values import compute_value_factors, encode_values
from coengage.index.encoded_ids import encode_ids, get_encoded_size
from coengage.index.formats import ITEM_IDS, NO_INDEX
from coengage.index.tables import LOOKUP_BLOCK_LENGTH, Lookup
from coengage.jit.intrinsics import compile_entry
from coengage.jit.memory import allocate_array
from coengage.jit.types import Array, Bytes, Float32, UInt8, UInt16, UInt32, get_dtype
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
from coengage.live.counters import load_item_counts, refill_leaders, update_leader
from coengage.live.id_map import get_node_size
from coengage.live.item_queues import RemovedOwner
from coengage.live.items import find_new_key, intern_new_item, is_bit_set, set_blocking_bit
from coengage.live.pool import Pool, clear_pool
from coengage.live.pool_history import create_scratch_pool
from coengage.live.removal_backlog import MAX_STEP_COUNT, ActivityBatch, RemovalBacklog
from coengage.live.state import LiveState
from coengage.live.user_deletions import delete_users
from coengage.live.user_updates import (
    Event,
    EventColumns,
    EventType,
    UserWriter,
    apply_user_events,
)
from coengage.retrieval.attributes.updates import prepare_attribute_rows
from coengage.retrieval.graph_reads import Node
from coengage.retrieval.profiles import Profile
from coengage.retrieval.shard import Shard

_NO_VALUE_FACTORS = Array[float](float, np.empty(0))
_MAX_REPLAY_STEP = 1024
_MIN_REMOVAL_CAPACITY = 1 << 16


@compile_entry
def set_items_hidden(live: LiveState, nodes: Array[Node], item_ids: Bytes, is_hidden: Array[bool]) -> None:
    """A full live state may refuse a new item's key. That item is never served, so it needs no bit."""
    items, previous_size = live.items, live.items.new_keys.arena.usage.size
    for row in range(len(nodes)):
        key = nodes[row].index
        if key == NO_INDEX:
            key = intern_new_item(items, item_ids) if is_hidden[row] else find_new_key(items, item_ids)
            if key != NO_INDEX and is_hidden[row] != is_bit_set(items.hidden, key):
                size = get_node_size(items.new_keys, items.new_positions[key - items.known_count])
                items.totals.unhidden_bytes += -size if is_hidden[row] else size
        if key != NO_INDEX:
            set_blocking_bit(items, items.hidden, key, is_hidden[row])
            update_leader(live.counters, key)
        item_ids = item_ids[get_encoded_size(item_ids) :]
    items.totals.unhidden_bytes += items.new_keys.arena.usage.size - previous_size
    refill_leaders(live.counters, items.known_count + items.totals.new_count)


class LiveWriter:
    """The only writer of a live state. Its writes must not overlap."""

    def __init__(self, shard: Shard, event_weights: Mapping[str, float]) -> None:
        """Events have the version's weights. `event_weights` adds the types that the version lacks."""
        self._shard, self._live = shard, shard.live
        self.activity_log = ActivityLog(shard.live, shard.manifest.shard_count)
        self._users = UserWriter(
            graph=shard.graph,
            live=shard.live,
            established_degree=shard.manifest.established_degree,
            lookups=allocate_array(Lookup, LOOKUP_BLOCK_LENGTH),
            profiles=allocate_array(Profile, LOOKUP_BLOCK_LENGTH),
            event=Event(),
        )
        version_weights = shard.manifest.event_weights
        self._event_types = {
            name: (
                weight / get_weight_unit(version_weights),
                get_type_mask(name, version_weights),
            )
            for name, weight in {**event_weights, **version_weights}.items()
        }
        self.activity_log.has_unknown_types = any(
            event_weights.get(name, 0) > 0 for name in shard.manifest.ignored_event_counts
        )
        self._references, self._backlog = self._create_references(), RemovalBacklog()
        # The activities above the complete offset. They arrive out of order: deletions precede earlier events of other
        # users, and each stripe of a large segment repeats that segment's offsets.
        self._pending_blocks: list[ActivityBlock] = []

    def set_clock(self, now_ms: int) -> None:
        """Set the time of all readers. The first call also loads the version's counts."""
        self._live.clock.now_ms = now_ms
        if self._live.clock.epoch == 0:
            self._live.clock.epoch = max(now_ms // 1000, 1)
            self._load_item_counts()

    def prepare_events(self, events: pa.Table, now_ms: int, not_before_ms: int = 0) -> Callable[[], None]:
        """Return the write of `events`: live events of this shard's users in LOGGED_EVENT_SCHEMA, ordered by offset.

        Acknowledgement times are clamped to [`not_before_ms`, `now_ms`], against wrong clocks.
        """
        columns, offsets = self._encode_events(events, now_ms, not_before_ms), events["offset"].to_numpy()

        def write_events() -> None:
            self._reserve_activities(len(offsets))
            apply_user_events(self._users, columns, len(offsets))
            self._pending_blocks.append(self._create_block(offsets))

        return write_events

    def prepare_replay(self, events: pa.Table) -> Callable[[int], None]:
        """Return a function that applies `events` and their activities up to a row. The version has one shard."""
        columns = self._encode_events(events, MAX_TIMESTAMP, 0)
        self._reserve_activities(len(events))
        _, keys, activities = self._create_block(events["offset"].to_numpy())

        def apply_events(end_row: int) -> None:
            for start in range(self._users.activity_count, end_row, _MAX_REPLAY_STEP):
                rows = slice(start, min(start + _MAX_REPLAY_STEP, end_row))
                apply_user_events(self._users, columns, rows.stop)
                step_keys, step = Array[int](UInt32, keys[rows].data), Array[Activity](Activity, activities[rows].data)
                apply_activities(self._live, step, step_keys, 0, self._references)

        return apply_events

    def prepare_hides(self, hides: pa.Table) -> Callable[[], None]:
        """Return the write of `hides`, which are in HIDE_SCHEMA."""
        item_ids, is_hidden = Rows.from_arrow(hides["item_id"]), Array[bool](bool, hides["is_hidden"].to_numpy())
        nodes = Array[Node](Node, self._shard.find_nodes(ITEM_IDS, item_ids))
        return lambda: set_items_hidden(self._live, nodes, Array(UInt8, encode_ids(item_ids)), is_hidden)

    def prepare_attributes(self, attributes: pa.Table) -> Callable[[], None]:
        """Return the write of `attributes`, which are in ATTRIBUTE_SCHEMA."""
        return prepare_attribute_rows(self._shard, attributes)

    def apply_deletions(self, deletions: pa.Table) -> None:
        """Apply `deletions` in DELETION_SCHEMA before any later event. `resolve_removals` must follow."""
        ids, offsets = Rows.from_arrow(deletions["user_id"]), deletions["offset"].to_numpy()
        rows = np.flatnonzero(
            (self._shard.find_shards(ids) == self._shard.number) & (offsets > self._shard.manifest.log_offset)
        )
        user_ids, offsets, capacity = encode_ids(ids, rows), offsets[rows], _MIN_REMOVAL_CAPACITY
        while len(offsets):
            self._reserve_activities(capacity)
            ends = np.empty(len(offsets), np.int64)
            user_count, size = delete_users(self._users, Array(UInt8, user_ids), Array(int, ends))
            activity_counts = np.diff(ends[:user_count], prepend=0)
            self._pending_blocks.append(self._create_block(np.repeat(offsets[:user_count], activity_counts)))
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

    def _compute_value_factors(self, events: pa.Table, types: pa.DictionaryArray) -> Array[float]:
        if "value" not in list_sparse_columns(events):
            return _NO_VALUE_FACTORS
        medians = {name: retained.median_value for name, retained in self._shard.manifest.retained_events.items()}
        type_indexes, type_names = types.indices.to_numpy(), types.dictionary.to_pylist()
        return Array(float, compute_value_factors(encode_values(events), type_indexes, type_names, medians))

    def _encode_events(self, events: pa.Table, now_ms: int, not_before_ms: int) -> EventColumns:
        offsets, types = events["offset"].to_numpy(), events["event_type"].combine_chunks()
        item_ids, timestamps = Rows.from_arrow(events["item_id"]), events["timestamp"].to_numpy()
        type_names, type_indexes = types.dictionary.to_pylist(), types.indices.to_numpy()
        first_unread_row = offsets.searchsorted(self._shard.manifest.log_offset, "right")
        if unknown_types := [index for index, name in enumerate(type_names) if name not in self._event_types]:
            self.activity_log.has_unknown_types |= bool(np.isin(type_indexes[first_unread_row:], unknown_types).any())
        return EventColumns(
            user_ids=Array(UInt8, encode_ids(Rows.from_arrow(events["user_id"]))),
            item_ids=Array(UInt8, encode_ids(item_ids)),
            items=Array(Node, self._shard.find_nodes(ITEM_IDS, item_ids)),
            timestamps=Array(int, timestamps),
            fingerprints=Array(
                UInt32, compute_fingerprints(hash_rows(item_ids, 0), type_names, type_indexes, timestamps)
            ),
            acknowledged_at=Array(int, events["acknowledged_at"].to_numpy().clip(not_before_ms, now_ms)),
            type_indexes=Array.convert(UInt32, type_indexes),
            types=Array.convert(EventType, [self._event_types.get(name, (np.nan, 0)) for name in type_names]),
            value_factors=self._compute_value_factors(events, types),
            first_unread_row=first_unread_row,
        )

    def _reserve_activities(self, count: int) -> None:
        self._users.activities = Array(Activity, np.zeros(count, get_dtype(Activity)))
        self._users.keys = Array(UInt32, np.full(KEYS_PER_ACTIVITY * count, NO_INDEX, np.uint32))
        self._users.activity_count = 0

    def _create_block(self, offsets: NDArray[np.int64]) -> ActivityBlock:
        """Return the activities of the last kernel call, which have `offsets`."""
        keys, activities = self._users.keys.values.reshape(-1, KEYS_PER_ACTIVITY), self._users.activities.values
        return ActivityBlock(offsets, keys[: len(offsets)], activities.view(ACTIVITY_BYTES)[: len(offsets)])
