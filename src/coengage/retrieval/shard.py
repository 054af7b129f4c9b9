"""One server's part of a version: all items, and the users of its shard. No read leaves this server."""

import mmap
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from coengage.core.ids import get_slots, hash_rows
from coengage.core.manifest import Manifest
from coengage.core.memory_division import LiveLimits
from coengage.core.rows import Rows
from coengage.core.slots import SLOT_COUNT
from coengage.events.schema import MAX_ID_BYTES
from coengage.index.encoded_ids import COPY_SIZE, MAX_ENCODED_SIZE, decode_ids
from coengage.index.formats import ITEM_IDS, TABLE_NAMES
from coengage.index.lists import DecodedList
from coengage.index.shard_files import ShardFiles
from coengage.index.tables import Table
from coengage.jit.memory import map_huge_pages, touch_resident_pages
from coengage.jit.types import Array, Bytes, UInt8, UInt32
from coengage.live.feedback.state import NO_FEEDBACK, FeedbackOptions
from coengage.live.items import write_new_ids
from coengage.live.state import map_live_state
from coengage.retrieval.graph import create_graph
from coengage.retrieval.graph_reads import read_degrees, read_ids, read_lists, read_nodes
from coengage.retrieval.requests import MAX_BATCH_SIZE, MAX_COUNT

WeightedIndexes = tuple[NDArray[np.uint32], NDArray[np.float64]]
# A batch of responses whose IDs are the longest, with each byte escaped as six. Replies are smaller.
_OUTPUT_CAPACITY = MAX_BATCH_SIZE * (MAX_COUNT + 1) * (6 * MAX_ID_BYTES + 32)
_DEFAULT_LIVE_LIMITS = LiveLimits()


class Shard:
    def __init__(
        self,
        manifest: Manifest,
        number: int,
        files_path: Path,
        live_path: Path | None = None,
        *,
        pool_window: float = 900.0,
        live_limits: LiveLimits = _DEFAULT_LIVE_LIMITS,
        feedback: FeedbackOptions = NO_FEEDBACK,
    ) -> None:
        """Processes share the live state by passing the same, initially empty `live_path` and the same options."""
        self.manifest, self.number, self.feedback_options = manifest, number, feedback
        self.files = ShardFiles(manifest, number, files_path)
        self.graph = create_graph(self.files)
        self.live, self._live_regions = map_live_state(
            self.files, number, live_path, pool_window, live_limits, feedback
        )
        self.output = map_huge_pages(_OUTPUT_CAPACITY)
        self.output_bytes: Bytes = Array(UInt8, self.output)

    def touch_pages(self) -> None:
        for arrays in self.files.files:
            for array in arrays.values():
                array.ravel().view(np.uint8)[:: mmap.PAGESIZE].sum()
        for region in self._live_regions:
            touch_resident_pages(region)

    def find_blocked(self, keys: NDArray[np.uint32]) -> NDArray[np.bool_]:
        return read_bits(self.live.items.blocked.values, keys)

    def find_shards(self, ids: Rows) -> NDArray[np.uint16]:
        return get_slots(hash_rows(ids, 0)).astype(np.uint16) * self.manifest.shard_count // SLOT_COUNT

    def find_nodes(self, table: int, ids: Rows) -> NDArray[np.void]:
        """Return a Node for each of `ids`. Users must belong to this shard."""
        return read_nodes(self._get_table(table), ids)

    def read_ids(self, table: int, indexes: NDArray[np.uint32]) -> list[str]:
        return read_ids(self._get_table(table), indexes)

    def read_item_ids(self, keys: NDArray[np.uint32]) -> list[str]:
        """Return the IDs of items of the version, and of new items."""
        ids, is_new = np.empty(len(keys), object), keys >= self.live.items.known_count
        new_keys = keys[is_new]
        new_ids = bytearray(MAX_ENCODED_SIZE * len(new_keys) + COPY_SIZE)
        write_new_ids(self.live.items, Array(UInt32, new_keys), Array(UInt8, new_ids))
        ids[is_new] = np.array(list(decode_ids(new_ids, len(new_keys))), object)
        ids[~is_new] = np.array(self.read_ids(ITEM_IDS, keys[~is_new]), object)
        return ids.tolist()

    def read_degrees(self, items: NDArray[np.uint32]) -> NDArray[np.uint32]:
        return read_degrees(self.graph.item_ids, items)

    def count_item_users(self, items: NDArray[np.uint32]) -> tuple[NDArray[np.uint32], bool]:
        """Return the degrees, and whether they are exact.

        Format version 2 has none. The result then omits other shards' users, and truncated history entries.
        """
        if (counts := self.files.history_counts) is None:
            return self.read_degrees(items), True
        return counts[items], self.manifest.shard_count == 1 and bool(counts[self.files.item_count] == 0)

    def read_lists(self, table: int, indexes: NDArray[np.uint32]) -> list[DecodedList]:
        return read_lists(self._get_table(table), indexes)

    def _get_table(self, table: int) -> Table:
        return getattr(self.graph, TABLE_NAMES[table])


def read_bits(bitmap: NDArray[np.uint8], indexes: NDArray[np.uint32]) -> NDArray[np.bool_]:
    return (bitmap[indexes >> 3] >> (indexes & 7)) & 1 == 1
