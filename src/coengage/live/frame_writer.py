"""Collects the changes of a shard's part of the shared tables, and snapshots of it. Both are writes of the tables."""

import math
from collections.abc import Iterator

import msgspec
import numpy as np
from numpy.typing import NDArray

from coengage.jit.types import Array, UInt32, get_dtype, get_size
from coengage.live.changes import ROWS_PER_BLOCK, ChangeSet, take_changes
from coengage.live.counter_parts import CounterPart
from coengage.live.frames import (
    COUNTER_PARTS,
    FIRST_LEVEL_POOL,
    ITEM_QUEUES,
    POOL,
    REMOVED_ITEMS,
    Frame,
    Section,
    export_keys,
    split_words,
)
from coengage.live.removed_items import list_shard_words
from coengage.live.table_writer import TableWriter
from coengage.live.word_tables import load_groups, load_words

RECEIVED_BYTES_PER_SECOND = 16e6  # By one server, from all shards. Only the pool and deletions can exceed it.
_MIN_OTHER_SHARE = 1 / 2  # Of a stream's bytes. Counters and item queues get this however busy the pool is.
_MAX_BURST_SECONDS = 0.5
MAX_SECTION_LENGTH = 1 << 18  # In rows. It bounds the time for which a section delays other writes.
_WORD_BYTES = get_size(int) + get_size(UInt32)
# In this order, each table's other changes get a share of the bytes that are left. What one leaves goes to the next.
_SHARES = (COUNTER_PARTS, 2 / 3), (FIRST_LEVEL_POOL, 1 / 4), (ITEM_QUEUES, 1)
_PART_BYTES = np.dtype((np.void, get_size(CounterPart)))  # NumPy copies these faster than records with fields.


class FrameWriter:
    def __init__(self, tables: TableWriter) -> None:
        self._tables, self._live, self._parts = tables, tables.shard.live, tables.counter_parts
        self._words = [tables.pool.words, tables.pool.first_level_words, tables.queues.words]
        self._own_parts = self._parts.parts.values.view(_PART_BYTES)[self._parts.shard :: self._parts.shard_count]
        self._urgent_changes = {table: words.urgent_changes for table, words in enumerate(self._words)}
        self._urgent_changes[REMOVED_ITEMS] = tables.removed_items.changes
        self._other_changes = {table: words.other_changes for table, words in enumerate(self._words)}
        self._other_changes[COUNTER_PARTS] = self._parts.unsent_rows
        self._rows = np.empty(MAX_SECTION_LENGTH + ROWS_PER_BLOCK, np.uint32)
        self._row_array = Array[int](UInt32, self._rows)
        self._collection_time, self._excess_bytes = -math.inf, dict.fromkeys(self._other_changes, 0.0)

    def create_frame(self, offset: int, sections: list[Section], is_snapshot: bool = False) -> Frame:
        status = self._live.status
        is_incomplete = status.has_dropped_events or status.has_unknown_types or status.has_inexact_removal
        is_incomplete = is_incomplete or self._tables.is_obsolete
        return Frame(offset, self._tables.deletion_offset, is_incomplete, self._live.clock.epoch, sections, is_snapshot)

    def discard_changes(self) -> None:
        for changes in [*self._urgent_changes.values(), *self._other_changes.values()]:
            while len(self._take_rows(changes, MAX_SECTION_LENGTH)):
                pass
        self._tables.removed_keys.clear()

    def collect_changes(self, now: float) -> tuple[list[Section], bool]:
        """Return the changes that fit the stream's bytes until `now`, in seconds, and whether urgent ones are left."""
        sections, has_urgent_changes = self.collect_urgent_changes()
        byte_rate = RECEIVED_BYTES_PER_SECOND / (self._parts.shard_count - 1)
        max_bytes, self._collection_time = byte_rate * min(now - self._collection_time, _MAX_BURST_SECONDS), now
        max_bytes = max(max_bytes - sum(map(Section.get_size, sections)), _MIN_OTHER_SHARE * max_bytes)
        return sections + self.collect_other_changes(max_bytes), has_urgent_changes

    def collect_urgent_changes(self) -> tuple[list[Section], bool]:
        """Return changes of the pool and those of deletions, and whether more are left."""
        sections, has_more = [], False
        for table, changes in self._urgent_changes.items():
            if len(rows := self._take_rows(changes, MAX_SECTION_LENGTH)):
                sections.append(self._load_rows(table, rows))
                has_more |= len(rows) >= MAX_SECTION_LENGTH
        if removed_keys := self._tables.removed_keys:
            keys = np.unique(np.concatenate(removed_keys))
            removed_keys[:] = [keys[MAX_SECTION_LENGTH:]] if len(keys) > MAX_SECTION_LENGTH else []
            sections.append(self._load_item_parts(keys[:MAX_SECTION_LENGTH]))
        return sections, has_more or bool(removed_keys)

    def collect_other_changes(self, max_bytes: float) -> list[Section]:
        """A table can exceed its share by a block of rows, which later calls deduct. The other changes wait."""
        sections = []
        for table, share in _SHARES:
            free_bytes, max_bytes = share * max_bytes - self._excess_bytes[table], (1 - share) * max_bytes
            row_count = math.ceil(free_bytes / (_PART_BYTES.itemsize if table == COUNTER_PARTS else _WORD_BYTES))
            if len(rows := self._take_rows(self._other_changes[table], min(row_count, MAX_SECTION_LENGTH))):
                sections.append(self._load_rows(table, rows))
                free_bytes -= sections[-1].get_size()
            self._excess_bytes[table], max_bytes = max(-free_bytes, 0), max_bytes + max(free_bytes, 0)
        return sections

    def generate_snapshot(self) -> Iterator[Section]:
        """Yield all values, the pool's first and the item queues' last. Other writes may run between the sections."""
        yield from self._generate_groups(POOL)
        removed, row_count = self._tables.removed_items, len(self._own_parts)
        for start in range(0, removed.used_count, MAX_SECTION_LENGTH):
            indexes = list_shard_words(removed, self._parts.shard, slice(start, start + MAX_SECTION_LENGTH))
            yield self._load_rows(REMOVED_ITEMS, indexes)
        used_count = min(self._live.items.known_count + self._live.items.totals.new_count, row_count)
        for start in range(0, used_count, step := max(MAX_SECTION_LENGTH // 2, 1)):
            parts = self._own_parts[start : min(start + step, used_count)].view(get_dtype(CounterPart))
            yield self._load_rows(COUNTER_PARTS, start + np.flatnonzero(parts["generation"]).astype(np.uint32))
        yield from self._generate_groups(FIRST_LEVEL_POOL)
        yield from self._generate_groups(ITEM_QUEUES)

    def _take_rows(self, changes: ChangeSet, min_count: int) -> NDArray[np.uint32]:
        """The result is valid until the next call."""
        return self._rows[: take_changes(changes, self._row_array, min_count)]

    def _load_rows(self, table: int, rows: NDArray[np.uint32]) -> Section:
        if table == REMOVED_ITEMS:
            return Section(table, self._tables.removed_items.words.values[rows].data)
        if table == COUNTER_PARTS:
            return self._export_parts(self._own_parts[rows].view(get_dtype(CounterPart)))
        words = np.empty(len(rows), np.int64)
        load_words(self._words[table].table, Array(UInt32, rows), Array(int, words))
        return export_keys(self._live.items, Section(table, words.data, rows.copy().data), *split_words(words))

    def _load_item_parts(self, keys: NDArray[np.uint32]) -> Section:
        """An item whose row another item has taken gets an empty part."""
        parts = self._own_parts[keys % len(self._own_parts)].view(get_dtype(CounterPart))
        parts["generation"][parts["key"] != keys] = 0
        parts["key"] = keys
        return msgspec.structs.replace(self._export_parts(parts), has_removals=True)

    def _export_parts(self, parts: NDArray[np.void]) -> Section:
        section = Section(COUNTER_PARTS, parts.view(np.uint8).data)
        return export_keys(self._live.items, section, parts["key"], np.ones(len(parts), np.bool_))

    def _generate_groups(self, number: int) -> Iterator[Section]:
        table, end_group = self._words[number].table, 0
        capacity = max(MAX_SECTION_LENGTH, table.block_count * table.column_count)
        while end_group < table.group_count:
            rows, words = np.empty(capacity, np.uint32), np.empty(capacity, np.int64)
            end_group, count = load_groups(table, end_group, Array(UInt32, rows), Array(int, words))
            section = Section(number, words[:count].data, rows[:count].data, end_group=end_group)
            yield export_keys(self._live.items, section, *split_words(words[:count]))
