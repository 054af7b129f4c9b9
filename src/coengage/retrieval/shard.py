"""One (version, shard): answers peers, and reads rows from whichever shards hold them."""

import itertools
import mmap
from collections.abc import Sequence
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from coengage.core.errors import InvalidInputError, UnavailableError
from coengage.core.ids import get_slots, hash_rows
from coengage.core.manifest import Manifest
from coengage.core.rows import Buffer, Rows
from coengage.core.slots import SLOT_COUNT, get_shard_slots
from coengage.index.formats import ENTRY_SIZE, ITEM_IDS, MAX_ROW_LENGTH, ROW_HEADER_SIZE, TABLE_NAMES, decode_row
from coengage.index.shard_files import ShardFiles
from coengage.index.tables import LOOKUP_BLOCK_SIZE, LOOKUP_SIZE, create_hot_table, create_tables
from coengage.index.texts import decode_texts, encode_texts
from coengage.jit.intrinsics import get_address
from coengage.jit.memory import Allocator, fill_struct, map_huge_pages, touch_resident_pages
from coengage.retrieval.context import CONTEXT
from coengage.retrieval.live_state import LiveState
from coengage.retrieval.messages import (
    FIND_NODES,
    LIST_QUERY,
    MALFORMED,
    NODE,
    OVERRUN,
    READ_IDS,
    READ_LISTS,
    Exchange,
    encode_message,
    exchange_with_peers,
)
from coengage.retrieval.profiles import SEED_TABLE_LENGTH
from coengage.retrieval.shard_reads import DRAFT_CAPACITY, OUTPUT_CAPACITY, answer_message

WeightedIndexes = tuple[NDArray[np.uint32], NDArray[np.float64]]
_MAX_LOOKUP_COUNT = 1 << 16  # IDs per round.


class Shard:
    def __init__(
        self,
        manifest: Manifest,
        number: int,
        files_path: Path,
        live_path: Path | None,
        pool_window: float,
        live_bytes: int,
    ) -> None:
        self.manifest, self.number = manifest, number
        self.slots = get_shard_slots(number, manifest.shard_count)
        self.files = ShardFiles(manifest, number, files_path)
        self.live_state = LiveState(self.files, number, self.slots, live_path, pool_window, live_bytes)
        self.allocator = Allocator()
        self.context = fill_struct(
            CONTEXT,
            shard_count=manifest.shard_count,
            item_count=manifest.item_count,
            tables=create_tables(self.files, number, self.allocator),
            hot_table=create_hot_table(self.files, self.allocator),
            popular=self.allocator.pin(self.files.common["popular"]),
            live_state=self.live_state.address,
            lookups=self.allocator.allocate(LOOKUP_SIZE * LOOKUP_BLOCK_SIZE),
            drafts=self.allocator.allocate(DRAFT_CAPACITY),
            seed_positions=self.allocator.allocate(2 * SEED_TABLE_LENGTH),
        )
        self.context_address = self.context.ctypes.data
        self.output = map_huge_pages(OUTPUT_CAPACITY)
        self.output_address = self.allocator.pin(np.frombuffer(self.output, np.uint8))
        self._is_replicated = [self.files.is_replicated(table) for table in range(len(TABLE_NAMES))]
        self.has_all_item_ids = self._is_replicated[ITEM_IDS]

    def touch_pages(self) -> None:
        for arrays in self.files.files:
            for array in arrays.values():
                array.ravel().view(np.uint8)[:: mmap.PAGESIZE].sum()
        for region in self.live_state.regions.values():
            touch_resident_pages(region)

    def answer(self, message: Buffer) -> bytes:
        size = answer_message(self.context_address, get_address(message), len(message), self.output_address)
        if size == MALFORMED:
            raise InvalidInputError(f"malformed message of size={len(message)} for shard {self.number}")
        if size == OVERRUN:
            raise UnavailableError(f"the live state of shard {self.number} was overwritten during a read")
        return self.output[:size]

    def exchange(self, messages: dict[int, bytes]) -> Exchange[dict[int, Buffer]]:
        """Run one round. This shard's own message is answered directly."""
        own_message = messages.pop(self.number, None)
        replies = dict((yield from exchange_with_peers(messages)))
        if own_message is not None:
            replies[self.number] = self.answer(own_message)
        return replies

    def find_nodes(self, table: int, ids: Rows, rows: NDArray[np.int64] | None = None) -> Exchange[NDArray[np.void]]:
        """Return a NODE for each of the distinct `rows` of `ids`, or for all."""
        rows = np.arange(ids.row_count) if rows is None else rows
        shards = None if self._is_replicated[table] else self.find_shards(ids)
        nodes = np.empty(len(rows), np.uint64)
        for start in range(0, len(rows), _MAX_LOOKUP_COUNT):
            chunk = rows[start : start + _MAX_LOOKUP_COUNT]
            groups = {self.number: np.arange(len(chunk))} if shards is None else _group_rows(shards[chunk])
            replies = yield from self.exchange(
                {
                    shard: encode_message(FIND_NODES, table, len(group), encode_texts(ids, chunk[group]))
                    for shard, group in groups.items()
                }
            )
            for shard, group in groups.items():
                nodes[start + group] = np.frombuffer(replies[shard], np.uint64, len(group))
        return nodes.view(NODE)

    def find_shards(self, ids: Rows) -> NDArray[np.uint16]:
        return get_slots(hash_rows(ids, 0)).astype(np.uint16) * self.manifest.shard_count // SLOT_COUNT

    def read_ids(self, table: int, indexes: NDArray[np.uint32]) -> Exchange[list[str]]:
        groups = self._group_indexes(table, indexes)
        replies = yield from self.exchange(
            {
                shard: encode_message(READ_IDS, table, len(rows), indexes[rows].tobytes())
                for shard, rows in groups.items()
            }
        )
        ids = [""] * len(indexes)
        for shard, rows in groups.items():
            for row, node_id in zip(rows.tolist(), decode_texts(replies[shard]), strict=False):
                ids[row] = node_id
        return ids

    def read_lists(self, table: int, indexes: NDArray[np.uint32]) -> Exchange[Sequence[WeightedIndexes]]:
        groups = self._group_indexes(table, indexes)
        queries = np.array([(index, MAX_ROW_LENGTH) for index in indexes], LIST_QUERY)
        replies = yield from self.exchange(
            {
                shard: encode_message(READ_LISTS, table, len(rows), queries[rows].tobytes())
                for shard, rows in groups.items()
            }
        )
        lists = {}
        for shard, rows in groups.items():
            offset = 8
            for row in rows.tolist():
                lists[row] = decode_row(replies[shard], offset)
                offset += ROW_HEADER_SIZE + ENTRY_SIZE * len(lists[row][0])
        return [lists[row] for row in range(len(indexes))]

    def _group_indexes(self, table: int, indexes: NDArray[np.uint32]) -> dict[int, NDArray[np.int64]]:
        if self._is_replicated[table]:
            return {self.number: np.arange(len(indexes))}
        return _group_rows(np.searchsorted(self.files.get_boundaries(table), indexes, side="right") - 1)


def _group_rows(shards: NDArray[np.integer]) -> dict[int, NDArray[np.int64]]:
    order = np.argsort(shards, kind="stable")
    bounds = itertools.pairwise([0, *np.cumsum(np.bincount(shards)).tolist()])
    return {shard: order[start:end] for shard, (start, end) in enumerate(bounds) if start < end}
