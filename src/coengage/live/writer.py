"""Applies the log to one server's live state."""

from collections.abc import Callable, Mapping

import numpy as np
import pyarrow as pa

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
from coengage.jit.types import Array, Bytes, UInt8, UInt32
from coengage.live.activities import (
    KEYS_PER_ACTIVITY,
    Activity,
)
from coengage.live.counters import refill_leaders, update_leader
from coengage.live.id_map import get_node_size
from coengage.live.items import find_new_key, intern_new_item, is_bit_set, set_blocking_bit
from coengage.live.state import LiveState
from coengage.live.table_writer import TableWriter, reserve_activities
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
        self.tables = TableWriter(shard)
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
        self.tables.has_unknown_types = any(
            event_weights.get(name, 0) > 0 for name in shard.manifest.ignored_event_counts
        )

    def set_clock(self, now_ms: int) -> None:
        self.tables.set_clock(now_ms)

    def prepare_events(self, events: pa.Table, now_ms: int, not_before_ms: int = 0) -> Callable[[], None]:
        """Return the write of `events`: live events of this shard's users in LOGGED_EVENT_SCHEMA, ordered by offset.

        Acknowledgement times are clamped to [`not_before_ms`, `now_ms`], against wrong clocks.
        """
        columns, offsets = self._encode_events(events, now_ms, not_before_ms), events["offset"].to_numpy()

        def write_events() -> None:
            reserve_activities(self._users, len(offsets))
            apply_user_events(self._users, columns, len(offsets))
            self.tables.add_activities(self._users.activities, self._users.keys, offsets)

        return write_events

    def prepare_replay(self, events: pa.Table) -> Callable[[int], None]:
        """Return a function that applies `events` and their activities up to a row. The version has one shard."""
        columns = self._encode_events(events, MAX_TIMESTAMP, 0)
        reserve_activities(self._users, len(events))
        activities, keys = self._users.activities.values, self._users.keys.values.reshape(-1, KEYS_PER_ACTIVITY)

        def apply_events(end_row: int) -> None:
            for start in range(self._users.activity_count, end_row, _MAX_REPLAY_STEP):
                rows = slice(start, min(start + _MAX_REPLAY_STEP, end_row))
                apply_user_events(self._users, columns, rows.stop)
                step_keys, step = Array[int](UInt32, keys[rows].data), Array[Activity](Activity, activities[rows].data)
                self.tables.apply_activities(step, step_keys)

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
        """Apply `deletions` in DELETION_SCHEMA before any later event. `tables.resolve_removals` must follow."""
        self.tables.apply_deletions(self._users, deletions)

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
            self.tables.has_unknown_types |= bool(np.isin(type_indexes[first_unread_row:], unknown_types).any())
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
