"""The format of serving files. See journal/decisions/memory/serving-files.md.

A file holds parts of one or more tables. A part covers a contiguous index range, and its arrays are named
"<table>.<array>". Every part has `range`: its first index and its end.

- A row table has int64 `offsets` into the bytes of `data`. histories.py defines its rows.
- lists.py defines the tables of item, user and cluster lists.
- An ID table has the arrays of id_cells.py. `directory` maps hash buckets to rows, and `slots` is the first slot and
  the slot count. A row of `codes` has a user's clusters, or one word with an item's degree above CLUSTER_BITS bits of
  its cluster. From LARGE_DEGREE on, the degree is in `large_degrees`, and the item's row in `large_degree_rows`.
- `item_counts` has the columns of an ItemCounts for the items with the most recent engagements.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.core import rows
from coengage.graph.trends import TREND_HALF_LIVES_MS

FORMAT_VERSION = 7  # migrations/serving_files.py converts the earlier ones.

TABLE_NAMES = ("item_ids", "user_ids", "item_lists", "user_lists", "histories", "cluster_lists")
ITEM_IDS, USER_IDS, ITEM_LISTS, USER_LISTS, HISTORIES, CLUSTER_LISTS = range(len(TABLE_NAMES))
ITEM_COUNTS_NAME = "item_counts"

NO_INDEX = rows.NO_INDEX
CODE_COUNT = 4  # A user's home cluster and probe clusters.
CLUSTER_BITS = 20
CLUSTER_MASK = (1 << CLUSTER_BITS) - 1  # Also the value of these bits without a cluster.
LARGE_DEGREE = NO_INDEX >> CLUSTER_BITS
# A 32-bit item key is an index, or else the item count plus the number of an item that the version does not know.
MAX_ITEM_COUNT = 3 << 30
ROW_PADDING = 80  # Bytes after the last row, because kernels read 16 entries at a time.

POPULAR_LENGTH = 1 << 20
FUSED_POPULAR_LENGTH = 200
COUNT_HALF_LIVES = tuple(half_life / 1000 for half_life in TREND_HALF_LIVES_MS)  # In seconds.


class ItemCounts(NamedTuple):
    items: NDArray[np.uint32]
    user_counts: NDArray[np.uint32]
    first_times: NDArray[np.uint32]  # Unix seconds.
    log_counts: NDArray[np.float32]  # Per item and half-life: log2 of its decayed strengths at the log cut.
