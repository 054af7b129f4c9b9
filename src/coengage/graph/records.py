"""Edge-centric records: edges with everything that a reader needs to know about their endpoints."""

from enum import IntEnum
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.core.rows import NeighborLists


class EdgeType(IntEnum):
    USER_ITEM = 0
    USER_USER = 1
    ITEM_ITEM = 2


class NodeFeatures(NamedTuple):
    is_item: NDArray[np.bool_]
    indexes: NDArray[np.uint32]  # In the namespace of the node's type.
    degrees: NDArray[np.uint32]  # In the unsampled U-I graph.
    item_neighbors: NeighborLists  # By Personalized PageRank.
    user_neighbors: NeighborLists


class EdgeRecords(NamedTuple):
    """A self-contained batch of edges. Their endpoints are dictionary-encoded as rows of `nodes`."""

    edge_types: NDArray[np.uint8]
    weights: NDArray[np.float32]
    source_rows: NDArray[np.uint32]
    target_rows: NDArray[np.uint32]
    nodes: NodeFeatures
