"""Copies another shard's part of the shared tables from the frames of its replicas.

Replicas place entries differently, so each subscription starts with a snapshot and has a higher generation. Until that
is complete, the previous subscription continues: it keeps the groups of words that the snapshot has not reached.
"""

import numpy as np
from numpy.typing import NDArray

from coengage.jit.types import Array, UInt32, get_dtype
from coengage.live.counter_parts import CounterPart, store_parts
from coengage.live.frames import (
    COUNTER_PARTS,
    ITEM_QUEUES,
    REMOVED_ITEMS,
    Frame,
    Section,
    import_keys,
    split_words,
)
from coengage.live.own_tables import create_word_tables
from coengage.live.removed_items import KEY_MASK, LIVE_USER_FLAG, list_shard_words, store_removed_words
from coengage.live.table_writer import TableWriter
from coengage.live.word_tables import count_rows, replace_groups, shift_times, store_words


class FrameReader:
    """Its methods are writes of the tables. The first generation needs no snapshot if it starts with empty tables."""

    def __init__(self, tables: TableWriter, shard: int) -> None:
        self._tables, self._live, self.shard = tables, tables.shard.live, shard
        self._word_tables = create_word_tables(self._live, shard, tables.shard.manifest.shard_count)
        self.generation, self._end_groups = 1, [table.group_count for table in self._word_tables]
        self.is_incomplete = False

    def has_snapshot(self, table: int = ITEM_QUEUES) -> bool:
        """Return whether the snapshot of the newest generation has passed a word table, by default the last."""
        return self._end_groups[table] == self._word_tables[table].group_count

    def start_generation(self) -> None:
        self.generation, self._end_groups = self.generation + 1, [0] * len(self._word_tables)
        removed = self._tables.removed_items
        words, indexes = removed.words.values, list_shard_words(removed, self.shard)
        indexes = indexes[words[indexes] & LIVE_USER_FLAG != 0]
        words[indexes] &= ~LIVE_USER_FLAG  # The new source may never have seen these users, if they are deleted.
        self._tables.update_orphans(words[indexes].astype(np.uint32))

    def apply_frame(self, frame: Frame, generation: int = 1, clock_difference: int = 0) -> None:
        """`clock_difference` is this server's time minus the sender's, in seconds."""
        if generation < self.generation and self.has_snapshot():
            return
        for section in frame.sections:
            if section.table == REMOVED_ITEMS:
                self._store_removed_words(section, generation)
            elif section.table == COUNTER_PARTS:
                self._store_parts(section, generation, clock_difference, frame.epoch)
            else:
                self._store_words(section, generation, clock_difference)
        if frame.is_snapshot and self.has_snapshot():
            self._clear_earlier_parts()
        is_incomplete = frame.is_incomplete or (self.is_incomplete and not self.has_snapshot())
        self._live.status.incomplete_shard_count += is_incomplete - self.is_incomplete
        self.is_incomplete = is_incomplete

    def _import_keys(self, section: Section, keys: NDArray[np.uint32], has_key: NDArray[np.bool_]) -> NDArray[np.int64]:
        if len(refused_rows := import_keys(self._live.items, section, keys, has_key)):
            self._live.status.has_dropped_events = True
        return refused_rows

    def _store_words(self, section: Section, generation: int, clock_difference: int) -> None:
        table, end_group = self._word_tables[section.table], self._end_groups[section.table]
        rows, words = np.frombuffer(section.rows, np.uint32), np.frombuffer(section.values, np.int64).copy()
        if len(rows) != len(words) or (len(rows) and rows.max() >= count_rows(table)):
            raise ValueError(f"a section of table={section.table} has rows outside of shard={self.shard}")
        words[self._import_keys(section, *split_words(words))] = 0
        if section.table != ITEM_QUEUES:
            shift_times(Array(int, words), clock_difference, self._live.clock.now_ms // 1000)
        if section.end_group:
            self._end_groups[section.table] = min(section.end_group, table.group_count)
            replace_groups(table, end_group, self._end_groups[section.table], Array(UInt32, rows), Array(int, words))
            return
        if not self.has_snapshot():
            is_kept = (rows // table.column_count % table.group_count < end_group) == (generation == self.generation)
            rows, words = rows[is_kept], words[is_kept]
        store_words(table, Array(UInt32, rows), Array(int, words))

    def _store_parts(self, section: Section, generation: int, clock_difference: int, epoch: int) -> None:
        parts = np.frombuffer(section.values, np.uint8).copy().view(get_dtype(CounterPart))
        self._import_keys(section, parts["key"], np.ones(len(parts), np.bool_))
        parts["first_time"] = (parts["first_time"] + np.int64(clock_difference)).clip(0)
        self._replace_parts(parts, generation, epoch + clock_difference - self._live.clock.epoch, section.has_removals)

    def _replace_parts(
        self, parts: NDArray[np.void], generation: int, epoch_difference: int, has_removals: bool
    ) -> None:
        displaced_keys = self._list_displaced_keys(parts["key"])
        store_parts(
            self._tables.counter_parts,
            self.shard,
            Array(CounterPart, parts),
            generation,
            epoch_difference,
            has_removals,
        )
        self._tables.update_orphans(np.concatenate([parts["key"][parts["generation"] == 0], displaced_keys]))
        if has_removals:
            self._tables.expire_trending()

    def _list_displaced_keys(self, keys: NDArray[np.uint32]) -> NDArray[np.uint32]:
        """Return the items whose rows `keys` may take during a snapshot. Its source may never send their deletions."""
        if self.has_snapshot() or not self._tables.removed_items.used_count:
            return keys[:0]
        parts = self._tables.counter_parts
        stored = parts.parts.values[self.shard :: parts.shard_count][keys % len(parts.own_counts.values)]
        displaced_keys: NDArray[np.uint32] = stored["key"][(stored["generation"] != 0) & (stored["key"] != keys)]
        return displaced_keys

    def _clear_earlier_parts(self) -> None:
        parts, items = self._tables.counter_parts, self._live.items
        stored = parts.parts.values[self.shard :: parts.shard_count][: items.known_count + items.totals.new_count]
        earlier_parts = stored[(stored["generation"] != 0) & (stored["generation"] < self.generation)]
        earlier_parts["generation"] = 0
        self._replace_parts(earlier_parts, self.generation, 0, True)

    def _store_removed_words(self, section: Section, generation: int) -> None:
        words = np.frombuffer(section.values, np.int64)
        if (words & KEY_MASK >= self._live.items.known_count).any():
            raise ValueError(f"a removed item of shard={self.shard} is not in the version")
        flag_mask = LIVE_USER_FLAG if generation == self.generation else 0
        store_removed_words(self._tables.removed_items, self.shard, Array(int, words), flag_mask)
        self._tables.update_orphans(words.astype(np.uint32))
