"""Converts the list tables of serving files up to format version 6, in memory, when they are loaded.

A row of such a table has a float32 scale, a uint16 length, and entries that weigh `scale * level**2`. An entry is a
uint32 with the level above `index_bits` bits of index. If `index_bits` is 32, the level is a fifth byte.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from coengage.core.array_file import Arrays
from coengage.core.rows import NeighborLists, compute_offsets
from coengage.index.lists import encode_lists

LIST_HEADER_SIZE = 6
_WIDE_INDEX_BITS = 32


def _decode_table(offsets: NDArray[np.int64], data: NDArray[np.uint8], index_bits: int) -> NeighborLists:
    entry_size, header_positions = (
        4 + (index_bits == _WIDE_INDEX_BITS),
        offsets[:-1, None] + np.arange(LIST_HEADER_SIZE),
    )
    is_entry = np.ones(offsets[-1], np.bool_)
    is_entry[header_positions] = False
    entries = data[: offsets[-1]][is_entry].reshape(-1, entry_size)
    words, lengths = entries[:, :4].copy().view(np.uint32).ravel(), (np.diff(offsets) - LIST_HEADER_SIZE) // entry_size
    levels = entries[:, 4] if index_bits == _WIDE_INDEX_BITS else words >> index_bits
    weights = np.repeat(data[header_positions[:, :4]].view(np.float32), lengths) * levels.astype(np.float32) ** 2
    return NeighborLists(compute_offsets(lengths), words & np.uint32((1 << index_bits) - 1), weights)


def decode_old_list(data: NDArray[np.uint8]) -> tuple[NDArray[np.uint32], NDArray[np.float32]]:
    """Return the indexes and the weights of the row of 5-byte entries that starts `data`."""
    size = LIST_HEADER_SIZE + 5 * int(data[4:LIST_HEADER_SIZE].view(np.uint16)[0])
    return _decode_table(np.array([0, size]), data, _WIDE_INDEX_BITS)[1:]


def convert_list_tables(arrays: dict[str, NDArray[Any]], common: Arrays) -> None:
    item_bits, user_bits = map(int, common.get("index_bits", [_WIDE_INDEX_BITS] * 2))  # Format version 2 lacks them.
    items, users = (item_bits, common["item_boundaries"][-1]), (user_bits, common["user_boundaries"][-1])
    for name, (index_bits, index_count) in {"item_lists": items, "cluster_lists": items, "user_lists": users}.items():
        if f"{name}.data" in arrays:
            lists = _decode_table(arrays.pop(f"{name}.offsets"), arrays.pop(f"{name}.data"), index_bits)
            arrays |= {f"{name}.{key}": array for key, array in encode_lists(lists, index_count).items()}
