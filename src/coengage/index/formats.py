"""The format of serving files.

A file holds parts of one or more tables. A part covers a contiguous index range, and its arrays
are named "<table>.<array>". Every part has `range`: its first index and its end.

- A row table has `offsets` (int64) into `data`. A row is a ROW_HEADER and 5-byte entries: a uint32
  index and a level. In a list, an entry's weight is `scale * level**2`, heaviest first. In a
  history, entries are newest first and the level is a seed level, with TIE_FLAG.
- An ID table has fixed-width `cells`, so that reading an ID is one cache miss. A cell holds a text,
  or a zero header and the 48-bit distance to a text after the last cell. `directory` maps hash
  buckets to rows, `shape` is (cell size, first slot, slot count), and `codes` has a row per ID.
"""

import numpy as np
from numpy.typing import ArrayLike, NDArray

from coengage.core.rows import Buffer

FORMAT_VERSION = 2

TABLE_NAMES = ("item_ids", "user_ids", "item_lists", "user_lists", "histories", "cluster_lists")
ITEM_IDS, USER_IDS, ITEM_LISTS, USER_LISTS, HISTORIES, CLUSTER_LISTS = range(len(TABLE_NAMES))

NO_INDEX = 0xFFFFFFFF  # Also the absent cluster code.
CODE_COUNT = 4  # A user's home cluster and probe clusters.
# A 32-bit item key is an index, or else refers to an item that the version does not know.
FIRST_LIVE_KEY = 0xC0000000
MAX_ITEM_COUNT = FIRST_LIVE_KEY - (1 << 16)

ROW_HEADER = np.dtype([("scale", "<f4"), ("length", "<u2")])
ROW_HEADER_SIZE = ROW_HEADER.itemsize
ENTRY = np.dtype([("index", "<u4"), ("level", "u1")])
ENTRY_SIZE = ENTRY.itemsize
LEVEL_OFFSET = 4
MAX_LEVEL = 255
MAX_ROW_LENGTH = 0xFFFF
ROW_PADDING = 16 * ENTRY_SIZE  # Follows the last row, because entries are read 16 at a time.

HISTORY_LIMIT = 1000
TIE_FLAG = 0x80  # The next older entry has the same timestamp.
SEED_LEVEL_MASK = TIE_FLAG - 1
SEED_LEVEL_SCALE = 24

POPULAR_LENGTH = 8192
FUSED_POPULAR_LENGTH = 200


def compute_seed_levels(event_weights: ArrayLike) -> NDArray[np.uint8]:
    """Quantize `log1p(event_weights)` to 7 bits."""
    return np.clip(np.rint(np.log1p(event_weights) * SEED_LEVEL_SCALE), 1, SEED_LEVEL_MASK).astype(np.uint8)


def decode_row(data: Buffer, offset: int = 0) -> tuple[NDArray[np.uint32], NDArray[np.float64]]:
    """Return the indexes and weights of the list at `offset`."""
    scale, length = np.frombuffer(data, ROW_HEADER, 1, offset)[0].item()
    entries = np.frombuffer(data, ENTRY, length, offset + ROW_HEADER_SIZE)
    return entries["index"], scale * entries["level"].astype(np.float64) ** 2
