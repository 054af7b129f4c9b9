"""One server's part of a version: answers peers' reads, and reads rows from whichever shards hold them."""

import itertools
import mmap
from collections.abc import Callable, Sequence
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from coengage.core.ids import get_slots, hash_rows
from coengage.core.manifest import Manifest
from coengage.core.rows import Buffer, Rows
from coengage.core.slots import SLOT_COUNT
from coengage.events.schema import MAX_ID_BYTES
from coengage.index.encoded_ids import COPY_SIZE, MAX_ENCODED_SIZE, decode_ids, encode_ids
from coengage.index.formats import HISTORIES, ITEM_IDS, TABLE_NAMES
from coengage.index.lists import DecodedList, decode_list
from coengage.index.shard_files import ShardFiles
from coengage.index.tables import LOOKUP_BLOCK_LENGTH, Lookup
from coengage.jit.memory import allocate_array, map_huge_pages, touch_resident_pages
from coengage.jit.types import Array, UInt8, UInt32, get_dtype
from coengage.live.items import write_new_ids
from coengage.live.state import DEFAULT_LIVE_BYTES, map_live_state
from coengage.retrieval.graph import create_graph
from coengage.retrieval.graph_reads import GraphReader, answer_read
from coengage.retrieval.messages import (
    FIND_NODES,
    READ_DEGREES,
    READ_IDS,
    READ_LISTS,
    Exchange,
    Node,
    encode_message,
    exchange_with_peers,
)
from coengage.retrieval.requests import MAX_BATCH_SIZE, MAX_COUNT

WeightedIndexes = tuple[NDArray[np.uint32], NDArray[np.float64]]
# A batch of responses whose IDs are the longest, with each byte escaped as six. Replies are smaller.
_OUTPUT_CAPACITY = MAX_BATCH_SIZE * (MAX_COUNT + 1) * (6 * MAX_ID_BYTES + 32)
_MAX_QUERY_COUNT = 16_000  # Per message, so that the longest IDs fit.


class Shard:
    def __init__(
        self,
        manifest: Manifest,
        number: int,
        files_path: Path,
        live_path: Path | None = None,
        *,
        pool_window: float = 900.0,
        live_bytes: int = DEFAULT_LIVE_BYTES,
    ) -> None:
        """Processes share the live state by passing the same, initially empty `live_path` and the same options."""
        self.manifest, self.number = manifest, number
        self.files = ShardFiles(manifest, number, files_path)
        self.graph = create_graph(self.files, number, manifest.shard_count)
        self.live, self._live_regions = map_live_state(self.files, number, live_path, pool_window, live_bytes)
        self.output = map_huge_pages(_OUTPUT_CAPACITY)
        self.reader = GraphReader(
            graph=self.graph,
            live=self.live,
            lookups=allocate_array(Lookup, LOOKUP_BLOCK_LENGTH),
            output=Array(UInt8, self.output),
        )
        if self.files.history_counts is not None:
            self.reader.history_counts = Array(UInt32, self.files.history_counts)
        self._is_replicated = [self.files.is_replicated(table) for table in range(len(TABLE_NAMES))]

    def touch_pages(self) -> None:
        for arrays in self.files.files:
            for array in arrays.values():
                array.ravel().view(np.uint8)[:: mmap.PAGESIZE].sum()
        for region in self._live_regions:
            touch_resident_pages(region)

    def answer_read(self, message: Buffer) -> bytes:
        """Raise ValueError if `message` is malformed."""
        return self.output[: answer_read(self.reader, Array(UInt8, message))]

    def find_blocked(self, keys: NDArray[np.uint32]) -> NDArray[np.bool_]:
        return read_bits(self.live.items.blocked.values, keys)

    def find_shards(self, ids: Rows) -> NDArray[np.uint16]:
        return get_slots(hash_rows(ids, 0)).astype(np.uint16) * self.manifest.shard_count // SLOT_COUNT

    def find_nodes(self, table: int, ids: Rows) -> Exchange[NDArray[np.void]]:
        """Return a Node for each of `ids`."""
        shards = np.full(ids.row_count, self.number, np.uint16) if self._is_replicated[table] else self.find_shards(ids)
        nodes = np.empty(ids.row_count, np.uint64)
        for rows, reply in (
            yield from self._send_queries(FIND_NODES, table, shards, lambda rows: encode_ids(ids, rows))
        ):
            nodes[rows] = np.frombuffer(reply, np.uint64, len(rows))
        return nodes.view(get_dtype(Node))

    def read_ids(self, table: int, indexes: NDArray[np.uint32]) -> Exchange[list[str]]:
        """A deleted user's ID is empty."""
        ids = np.empty(len(indexes), object)
        for rows, reply in (yield from self._send_indexes(READ_IDS, table, indexes)):
            ids[rows] = np.array(list(decode_ids(reply, len(rows))), object)
        return ids.tolist()

    def read_item_ids(self, keys: NDArray[np.uint32]) -> Exchange[list[str]]:
        """Return the IDs of items of the version, and of new items."""
        ids, is_new = np.empty(len(keys), object), keys >= self.live.items.known_count
        new_keys = keys[is_new]
        new_ids = bytearray(MAX_ENCODED_SIZE * len(new_keys) + COPY_SIZE)
        write_new_ids(self.live.items, Array(UInt32, new_keys), Array(UInt8, new_ids))
        ids[is_new] = np.array(list(decode_ids(new_ids, len(new_keys))), object)
        ids[~is_new] = np.array((yield from self.read_ids(ITEM_IDS, keys[~is_new])), object)
        return ids.tolist()

    def read_degrees(self, items: NDArray[np.uint32]) -> Exchange[NDArray[np.uint32]]:
        degrees = np.empty(len(items), np.uint32)
        for rows, reply in (yield from self._send_indexes(READ_DEGREES, ITEM_IDS, items)):
            degrees[rows] = np.frombuffer(reply, np.uint32, len(rows))
        return degrees

    def count_item_users(self, items: NDArray[np.uint32]) -> Exchange[tuple[NDArray[np.uint32], bool]]:
        """Return the degrees, and whether they are exact. In format version 2, they omit truncated history entries."""
        if self.files.history_counts is None:
            return (yield from self.read_degrees(items)), True
        shard_count = self.manifest.shard_count
        indexes = np.tile(np.append(items, np.uint32(self.files.item_count)), shard_count)
        shards, counts = np.arange(shard_count).repeat(len(items) + 1), np.empty(len(indexes), np.uint32)
        for rows, reply in (
            yield from self._send_queries(READ_DEGREES, HISTORIES, shards, lambda rows: indexes[rows].tobytes())
        ):
            counts[rows] = np.frombuffer(reply, np.uint32, len(rows))
        totals = counts.reshape(shard_count, -1).sum(axis=0, dtype=np.uint32)
        return totals[:-1], bool(totals[-1] == 0)

    def read_lists(self, table: int, indexes: NDArray[np.uint32]) -> Exchange[Sequence[DecodedList]]:
        lists, coding = {}, getattr(self.graph, TABLE_NAMES[table]).coding
        for rows, reply in (yield from self._send_indexes(READ_LISTS, table, indexes)):
            words = np.frombuffer(reply, np.uint32)
            for row in rows.tolist():
                lists[row], words = decode_list(coding, words[1:], int(words[0])), words[2 + words[0] :]
        return [lists[row] for row in range(len(indexes))]

    def _send_indexes(
        self, kind: int, table: int, indexes: NDArray[np.uint32]
    ) -> Exchange[list[tuple[NDArray[np.int64], Buffer]]]:
        shards = np.searchsorted(self.files.get_boundaries(table), indexes, side="right") - 1
        if self._is_replicated[table]:
            shards[:] = self.number
        return self._send_queries(kind, table, shards, lambda rows: indexes[rows].tobytes())

    def _send_queries(
        self, kind: int, table: int, shards: NDArray[np.integer], encode_queries: Callable[[NDArray[np.int64]], Buffer]
    ) -> Exchange[list[tuple[NDArray[np.int64], Buffer]]]:
        """Send each row's query to its element of `shards`. Return the rows of each message, with its reply."""
        results: list[tuple[NDArray[np.int64], Buffer]] = []
        groups = _group_rows(shards)
        for start in range(0, max(map(len, groups.values()), default=0), _MAX_QUERY_COUNT):
            parts = {shard: rows[start:][:_MAX_QUERY_COUNT] for shard, rows in groups.items() if start < len(rows)}
            messages = {
                shard: encode_message(kind, table, len(rows), encode_queries(rows)) for shard, rows in parts.items()
            }
            if self.number in messages:
                results.append((parts[self.number], self.answer_read(messages.pop(self.number))))
            results += [(parts[shard], reply) for shard, reply in (yield from exchange_with_peers(messages)).items()]
        return results


def read_bits(bitmap: NDArray[np.uint8], indexes: NDArray[np.uint32]) -> NDArray[np.bool_]:
    return (bitmap[indexes >> 3] >> (indexes & 7)) & 1 == 1


def _group_rows(shards: NDArray[np.integer]) -> dict[int, NDArray[np.int64]]:
    order = np.argsort(shards, kind="stable")
    bounds = itertools.pairwise([0, *np.cumsum(np.bincount(shards)).tolist()])
    return {shard: order[start:end] for shard, (start, end) in enumerate(bounds) if start < end}
