"""Applies the log to one server's live state."""

import functools
import itertools
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

import pyarrow as pa

from coengage.core.rows import Rows
from coengage.events.schema import MAX_TIMESTAMP
from coengage.events.type_values import remove_event_types
from coengage.index.encoded_ids import encode_ids, get_encoded_size
from coengage.index.formats import ITEM_IDS, NO_INDEX
from coengage.jit.intrinsics import compile_entry
from coengage.jit.types import Array, Bytes, UInt8, UInt32
from coengage.live.activities import KEYS_PER_ACTIVITY, Activity
from coengage.live.counters import refill_leaders, update_leader
from coengage.live.event_columns import EventColumns, EventEncoder, create_id_block, intern_event_items, resolve_events
from coengage.live.feedback.dislikes import apply_dislikes, delete_dislikes, load_feedback
from coengage.live.fill_monitor import FillMonitor
from coengage.live.id_map import get_node_size
from coengage.live.items import find_new_key, intern_new_item, is_bit_set, set_blocking_bit
from coengage.live.ring_pages import RingPages
from coengage.live.state import LiveState
from coengage.live.table_writer import TableWriter, reserve_activities
from coengage.live.threads import MAX_THREAD_COUNT, count_threads, run_in_parallel
from coengage.live.user_updates import apply_user_events, create_user_writer
from coengage.live.users import PARTITION_COUNT, read_ring_ends
from coengage.retrieval.attributes.updates import prepare_attribute_rows
from coengage.retrieval.graph_reads import Node
from coengage.retrieval.shard import Shard

_MAX_REPLAY_STEP = 1024


@compile_entry
def set_items_hidden(live: LiveState, nodes: Array[Node], item_ids: Bytes, is_hidden: Array[bool]) -> None:
    """A full live state may refuse a new item's key. That item is never served, so it needs no bit."""
    items = live.items
    for row in range(len(nodes)):
        key = nodes[row].index
        if key == NO_INDEX:
            key = intern_new_item(items, item_ids) if is_hidden[row] else find_new_key(items, item_ids)
            if key != NO_INDEX and is_hidden[row] != is_bit_set(items.hidden, key):
                size = get_node_size(items.new_keys, items.new_positions[key - items.known_count])
                items.totals.hidden_bytes += size if is_hidden[row] else -size
        if key != NO_INDEX:
            set_blocking_bit(items, items.hidden, key, is_hidden[row])
            update_leader(live.counters, key)
        item_ids = item_ids[get_encoded_size(item_ids) :]
    refill_leaders(live.counters, items)


class EventWrite(NamedTuple):
    """The steps that apply a chunk. Chunks must pass each step in order."""

    add_items: Callable[[], None]
    write_users: Callable[[], None]  # It may overlap all other writes except deletions.
    write_tables: Callable[[], None]

    def __call__(self) -> None:
        for step in self:
            step()


class LiveWriter:
    """The only writer of a live state. Its writes must not overlap, but any number of `prepare` calls may."""

    def __init__(self, shard: Shard, event_weights: Mapping[str, float]) -> None:
        """Events have the version's weights. `event_weights` adds the types that the version lacks."""
        self._shard, self._live, self._encoder = shard, shard.live, EventEncoder(shard.manifest, event_weights)
        self.tables, self.fill_monitor = TableWriter(shard), FillMonitor(shard.live, shard.manifest)
        self._live.status.has_unknown_types = self._encoder.has_unknown_types
        load_feedback(shard)
        degree = shard.manifest.established_degree
        self._user_writers = [create_user_writer(shard.graph, shard.live, degree) for _ in range(MAX_THREAD_COUNT)]
        self._users, self._row_count, self._ring_pages = self._user_writers[0], 0, RingPages(shard.live.users)

    def set_clock(self, now_ms: int) -> None:
        self.tables.set_clock(now_ms)

    def prepare_events(
        self, events: pa.Table, now_ms: int, not_before_ms: int = 0, max_thread_count: int = 1
    ) -> EventWrite:
        """Return the write of `events`: live events of this shard's users in LOGGED_EVENT_SCHEMA, ordered by offset.

        Acknowledgement times are clamped to [`not_before_ms`, `now_ms`]. The result is the same for any thread count.
        """

        def write_dislikes() -> None:
            if not apply_dislikes(self._shard, all_events):
                self.fill_monitor.record_dropped_event(all_events["offset"][-1].as_py())

        all_events, events = events, remove_event_types(events, self._encoder.skipped_types)
        if not events:
            return EventWrite(lambda: None, write_dislikes, lambda: None)
        offsets, thread_count = events["offset"].to_numpy(), count_threads(len(events), max_thread_count)
        columns = self._resolve_events(events, now_ms, not_before_ms, thread_count)

        outputs: list[Array[Any]] = []

        def add_items() -> None:
            if (dropped_row := intern_event_items(columns, self._live.items, create_id_block(), 0, len(offsets))) >= 0:
                self.fill_monitor.record_dropped_event(int(offsets[dropped_row]))

        def write_users() -> None:
            write_dislikes()
            ends = read_ring_ends(self._live.users)
            self.fill_monitor.record_events(int(offsets[-1]), int(columns.acknowledged_at.values[-1]), ends)
            self._ring_pages.allocate_pages(ends)
            reserve_activities(self._users, len(offsets))
            self._apply_user_events(columns, 0, len(offsets), thread_count)
            outputs[:] = self._users.activities, self._users.keys

        def write_tables() -> None:
            activities, keys = outputs
            self._apply_activities(activities, keys, thread_count)

        return EventWrite(add_items, write_users, write_tables)

    def prepare_replay(self, events: pa.Table) -> Callable[[int], None]:
        """Return a function that applies `events` and their activities up to a row. The version has one shard."""
        columns, applied_count = self._resolve_events(events, MAX_TIMESTAMP, 0, 1), 0
        reserve_activities(self._users, len(events))
        activities, keys = self._users.activities.values, self._users.keys.values.reshape(-1, KEYS_PER_ACTIVITY)

        def apply_events(end_row: int) -> None:
            nonlocal applied_count
            while applied_count < end_row:
                rows = slice(applied_count, applied_count := min(applied_count + _MAX_REPLAY_STEP, end_row))
                intern_event_items(columns, self._live.items, self._users.block, rows.start, rows.stop)
                self._apply_user_events(columns, rows.start, rows.stop, 1)
                step_keys, step = Array[int](UInt32, keys[rows].data), Array[Activity](Activity, activities[rows].data)
                self._apply_activities(step, step_keys, 1)
                self.tables.merge_counters()

        return apply_events

    def prepare_hides(self, hides: pa.Table) -> Callable[[], None]:
        """Return the write of `hides`, which are in HIDE_SCHEMA."""
        item_ids, is_hidden = Rows.from_arrow(hides["item_id"]), Array[bool](bool, hides["is_hidden"].to_numpy())
        nodes = Array[Node](Node, self._shard.find_nodes(ITEM_IDS, item_ids))
        return lambda: set_items_hidden(self._live, nodes, Array(UInt8, encode_ids(item_ids)), is_hidden)

    def prepare_attributes(self, attributes: pa.Table) -> Callable[[], None]:
        """Return the write of `attributes`, which are in ATTRIBUTE_SCHEMA."""
        return functools.partial(self.fill_monitor.record_upserts, prepare_attribute_rows(self._shard, attributes))

    def apply_deletions(self, deletions: pa.Table) -> None:
        """Apply `deletions` in DELETION_SCHEMA before any later event."""
        self.tables.apply_deletions(self._users, deletions)
        delete_dislikes(self._shard, deletions)

    def _resolve_events(self, events: pa.Table, now_ms: int, not_before_ms: int, thread_count: int) -> EventColumns:
        columns = self._encoder.create_columns(events, now_ms, not_before_ms)
        self._live.status.has_unknown_types = self._encoder.has_unknown_types
        resolve = functools.partial(resolve_events, columns, self._shard.graph.item_ids, self._live.items)
        ranges = itertools.pairwise(len(events) * thread // thread_count for thread in range(thread_count + 1))
        run_in_parallel([functools.partial(resolve, create_id_block(), start, end) for start, end in ranges])
        return columns

    def _apply_activities(self, activities: Array[Activity], keys: Array[UInt32], thread_count: int) -> None:
        writes = self.tables.list_writes(activities, keys)
        for calls in [writes] if thread_count > 1 else [[write] for write in writes]:
            run_in_parallel(calls)

    def _apply_user_events(self, columns: EventColumns, start: int, end: int, thread_count: int) -> None:
        """Write the activities to those of `self._users`."""
        columns.first_number, self._row_count = self._row_count - start, self._row_count + end - start
        calls = []
        for thread, writer in enumerate(self._user_writers[:thread_count]):
            if writer is not self._users:
                writer.activities, writer.keys = self._users.activities, self._users.keys
            partition_mask = sum(1 << partition for partition in range(thread, PARTITION_COUNT, thread_count))
            calls.append(functools.partial(apply_user_events, writer, columns, start, end, partition_mask))
        run_in_parallel(calls)
