"""The messages in which a shard sends its part of the shared tables, and the translation of their item keys."""

import msgspec
import numpy as np
from numpy.typing import NDArray

from coengage.index.encoded_ids import COPY_SIZE, MAX_ENCODED_SIZE, get_encoded_size, measure_ids
from coengage.index.formats import NO_INDEX
from coengage.jit.intrinsics import compile_entry
from coengage.jit.types import Array, Bytes, UInt8, UInt32
from coengage.live.items import LiveItems, intern_new_item, prefetch_new_items, write_new_ids

# The tables. The first three are word tables.
POOL, FIRST_LEVEL_POOL, ITEM_QUEUES, COUNTER_PARTS, REMOVED_ITEMS = range(5)
_ID_GROUP_LENGTH = 64  # IDs whose cache misses overlap.


class Section(msgspec.Struct, array_like=True):
    """Current values of one table. The key of a new item is `known_count` plus its position in `new_ids`."""

    table: int
    values: memoryview
    rows: memoryview = memoryview(b"")  # In a word table.
    new_count: int = 0
    new_ids: memoryview = memoryview(b"")
    end_group: int = 0  # In a snapshot of a word table: it has all nonzero words since the previous section's end.
    has_removals: bool = False  # Deletions have lowered these counter parts.

    def get_size(self) -> int:
        return self.values.nbytes + self.rows.nbytes + self.new_ids.nbytes


class Frame(msgspec.Struct, array_like=True):
    offset: int  # With this frame, a subscriber has all pool words and deletions up to this log offset.
    deletion_offset: int  # The sender has applied this deletion, which can be ahead of `offset`.
    is_incomplete: bool  # The sender lacks events, or could not remove a deleted user exactly.
    epoch: int
    sections: list[Section]
    is_snapshot: bool = False

    def get_size(self) -> int:
        return sum(section.get_size() for section in self.sections)


def export_keys(items: LiveItems, section: Section, keys: NDArray[np.uint32], has_key: NDArray[np.bool_]) -> Section:
    """Renumber the new items in `keys`, a view of the section's values, and add their IDs to it."""
    if len(rows := np.flatnonzero((keys >= items.known_count) & has_key)):
        new_keys, positions = np.unique(keys[rows], return_inverse=True)
        keys[rows], ids = (
            items.known_count + positions,
            np.empty(MAX_ENCODED_SIZE * len(new_keys) + COPY_SIZE, np.uint8),
        )
        size = write_new_ids(items, Array(UInt32, new_keys), Array(UInt8, ids))
        ids[size : size + COPY_SIZE] = 0
        section.new_count, section.new_ids = len(new_keys), ids[: size + COPY_SIZE].data
    return section


def import_keys(
    items: LiveItems, section: Section, keys: NDArray[np.uint32], has_key: NDArray[np.bool_]
) -> NDArray[np.int64]:
    """Undo `export_keys` with this server's keys. Return the rows whose items got none, for lack of memory."""
    rows, new_keys = np.flatnonzero((keys >= items.known_count) & has_key), np.empty(section.new_count, np.uint32)
    if len(rows):
        intern_new_ids(items, Array(UInt8, section.new_ids), Array(UInt32, new_keys))
        keys[rows] = new_keys[keys[rows] - items.known_count]
    return rows[keys[rows] == NO_INDEX]


@compile_entry
def intern_new_ids(items: LiveItems, ids: Bytes, keys: Array[UInt32]) -> None:
    measure_ids(ids, len(keys))
    for number in range(len(keys)):
        if number % _ID_GROUP_LENGTH == 0:
            prefetch_new_items(items, ids, min(len(keys) - number, _ID_GROUP_LENGTH))
        keys[number], ids = intern_new_item(items, ids), ids[get_encoded_size(ids) :]


def split_words(words: NDArray[np.int64]) -> tuple[NDArray[np.uint32], NDArray[np.bool_]]:
    """Return a view of the keys in a word table's `words`, and which have one. Headers and empty words have level 0."""
    return words.view(np.uint32)[::2], words.view(np.uint8)[4::8] != 0
