"""Prepares a chunk of the log for user_updates.py. This writes nothing to the live state, so chunks may overlap."""

from collections.abc import Mapping

import numpy as np
import pyarrow as pa

from coengage.config.events import get_type_mask, get_weight_unit
from coengage.core.fingerprints import compute_fingerprints
from coengage.core.ids import hash_bytes
from coengage.core.manifest import Manifest
from coengage.core.rows import Rows
from coengage.events.schema import list_sparse_columns
from coengage.events.values import compute_value_factors, encode_values
from coengage.index.encoded_ids import COPY_SIZE, MAX_ENCODED_SIZE, write_id
from coengage.index.formats import NO_INDEX
from coengage.index.tables import LOOKUP_BLOCK_LENGTH, Lookup, Table, find_nodes, get_code
from coengage.jit.intrinsics import compile_entry, compile_inline, to_int64
from coengage.jit.types import Array, Bytes, Float32, Struct, UInt8, UInt32, get_dtype, get_size
from coengage.live.items import LiveItems, find_new_key, intern_new_item, prefetch_new_item
from coengage.live.users import get_partition

LACKS_KEY = 0x80  # In `EventColumns.partitions`.


class IdColumn(Struct):
    offsets: Array[int]
    data: Bytes


class EventType(Struct):
    weight: Float32  # In units of `get_weight_unit`. Events count only if it is above 0.
    mask: UInt8  # The type's bit in a history, or 0 if the version has read no event of this type.
    fingerprint: UInt32  # Its term of an event's fingerprint.


class Event(Struct):
    time_ms: int
    weight: float  # With the factor of its value.
    key: UInt32
    item_code: UInt32
    fingerprint: UInt32
    acknowledged_at: UInt32  # Unix seconds.
    type_mask: UInt8
    is_read: bool  # By the version.


class EventColumns(Struct):
    user_ids: IdColumn
    item_ids: IdColumn
    timestamps: Array[int]
    acknowledged_at: Array[int]
    type_indexes: Array[UInt32]
    types: Array[EventType]
    value_factors: Array[float]  # Empty if no event has a value.
    first_unread_row: int  # The version has read the earlier rows.
    first_number: int  # The rows of all earlier writes.
    # The output of `resolve_events`, by row.
    events: Array[Event]
    partitions: Bytes  # Of the users.


class IdBlock(Struct):
    """Scratch memory for the lookups of LOOKUP_BLOCK_LENGTH IDs."""

    encoded_ids: Bytes
    lookups: Array[Lookup]


def create_id_block() -> IdBlock:
    return IdBlock(
        encoded_ids=Array(UInt8, np.empty(LOOKUP_BLOCK_LENGTH * MAX_ENCODED_SIZE + COPY_SIZE, np.uint8)),
        lookups=Array(Lookup, np.zeros(LOOKUP_BLOCK_LENGTH * get_size(Lookup), np.uint8)),
    )


@compile_inline
def encode_id(column: IdColumn, row: int, target: Bytes) -> int:
    return write_id(target, column.data[column.offsets[row] : column.offsets[row + 1]])


@compile_inline
def _fill_event(columns: EventColumns, row: int, item: Lookup, items: LiveItems) -> None:
    event, event_type = columns.events[row], columns.types[columns.type_indexes[row]]
    event.time_ms = max(min(columns.timestamps[row], columns.acknowledged_at[row]), 0)
    event.weight = event_type.weight * (columns.value_factors[row] if len(columns.value_factors) else 1.0)
    event.fingerprint = item.id_hash + event_type.fingerprint + columns.timestamps[row]
    event.acknowledged_at, event.item_code = columns.acknowledged_at[row] // 1000, get_code(item.codes, 0)
    event.type_mask, event.is_read = event_type.mask, row < columns.first_unread_row and event_type.mask != 0
    event.key = find_new_key(items, item.encoded_id) if item.index == NO_INDEX else item.index
    users = columns.user_ids
    user_hash = to_int64(hash_bytes(users.data, users.offsets[row], users.offsets[row + 1], 0))  # type: ignore[arg-type]
    columns.partitions[row] = get_partition(user_hash) | LACKS_KEY * (event.key == NO_INDEX and event.weight > 0)


@compile_entry
def resolve_events(columns: EventColumns, table: Table, items: LiveItems, block: IdBlock, start: int, end: int) -> None:
    """Fill the output's rows from `start` to `end`. `table` has the version's item IDs."""
    for first_row in range(start, end, LOOKUP_BLOCK_LENGTH):
        lookups, size = block.lookups[: end - first_row], 0
        for number in range(len(lookups)):
            size += encode_id(columns.item_ids, first_row + number, block.encoded_ids[size:])
        find_nodes(table, block.encoded_ids, lookups)
        for is_bucket_cached in (False, True):
            for number in range(len(lookups)):
                if lookups[number].index == NO_INDEX:
                    prefetch_new_item(items, lookups[number].id_hash, is_bucket_cached)
        for number in range(len(lookups)):
            _fill_event(columns, first_row + number, lookups[number], items)


@compile_entry
def intern_event_items(columns: EventColumns, items: LiveItems, block: IdBlock, start: int, end: int) -> int:
    """Give the new items of these rows their keys, as the only writer. Return the last row that got none, or -1."""
    dropped_row = -1
    for row in range(start, end):
        if columns.partitions[row] & LACKS_KEY:
            encode_id(columns.item_ids, row, block.encoded_ids)
            columns.partitions[row] &= ~LACKS_KEY
            columns.events[row].key = key = intern_new_item(items, block.encoded_ids)
            dropped_row = row if key == NO_INDEX else dropped_row
    return dropped_row


def _create_id_column(ids: pa.ChunkedArray) -> IdColumn:
    rows = Rows.from_arrow(ids)
    return IdColumn(offsets=Array(int, rows.offsets), data=Array(UInt8, rows.data))


class EventEncoder:
    def __init__(self, manifest: Manifest, event_weights: Mapping[str, float]) -> None:
        """Events have the version's weights. `event_weights` adds the types that the version lacks."""
        self._manifest, version_weights = manifest, manifest.event_weights
        weights = {**event_weights, **version_weights}
        names, zeros = list(weights), np.zeros(len(weights), np.int64)
        fingerprints = compute_fingerprints(zeros.astype(np.uint64), names, np.arange(len(names)), zeros)
        self._types = {
            name: (weight / get_weight_unit(version_weights), get_type_mask(name, version_weights), fingerprint)
            for (name, weight), fingerprint in zip(weights.items(), fingerprints, strict=True)
        }
        self.skipped_types = [name for name, weight in weights.items() if weight <= 0]  # They are no engagements.
        # Whether the build or this server has skipped an event for its type.
        self.has_unknown_types = any(event_weights.get(name, 0) != 0 for name in manifest.ignored_event_counts)

    def create_columns(self, events: pa.Table, now_ms: int, not_before_ms: int) -> EventColumns:
        """Acknowledgement times are clamped to [`not_before_ms`, `now_ms`], against wrong clocks."""
        types, value_factors = events["event_type"].combine_chunks(), np.empty(0)
        type_names, type_indexes = types.dictionary.to_pylist(), types.indices.to_numpy()
        first_unread_row = events["offset"].to_numpy().searchsorted(self._manifest.log_offset, "right")
        unknown_types = [index for index, name in enumerate(type_names) if name not in self._types]
        if unknown_types and np.isin(type_indexes[first_unread_row:], unknown_types).any():
            self.has_unknown_types = True
        if "value" in list_sparse_columns(events):
            medians = {name: retained.median_value for name, retained in self._manifest.retained_events.items()}
            value_factors = compute_value_factors(encode_values(events), type_indexes, type_names, medians)
        return EventColumns(
            user_ids=_create_id_column(events["user_id"]),
            item_ids=_create_id_column(events["item_id"]),
            timestamps=Array(int, events["timestamp"].to_numpy()),
            acknowledged_at=Array(int, events["acknowledged_at"].to_numpy().clip(not_before_ms, now_ms)),
            type_indexes=Array.convert(UInt32, type_indexes),
            types=Array.convert(EventType, [self._types.get(name, (np.nan, 0, 0)) for name in type_names]),
            value_factors=Array(float, value_factors),
            first_unread_row=first_unread_row,
            events=Array(Event, np.empty(len(events), get_dtype(Event))),
            partitions=Array(UInt8, np.empty(len(events), np.uint8)),
        )
