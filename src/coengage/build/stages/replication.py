"""Decides which item files every server holds, and copies the most read lists if not all of them fit."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from coengage.build.executor import Store
from coengage.build.stages.indexes import Nodes
from coengage.build.stages.lists import ListInputs, ListResult
from coengage.build.tables import read_columns
from coengage.core.cluster_counts import get_level_sizes
from coengage.core.files import FileReference
from coengage.core.rows import Rows
from coengage.graph.packing import concatenate_rows
from coengage.graph.pagerank import NodeType
from coengage.graph.sorting import sort_lexically
from coengage.index.encoders import encode_hot_lists
from coengage.index.lists import choose_index_bits, get_list_size

# The lists of about 1% of the items, which get a large share of the reads, have priority over the item IDs.
_HOT_BYTE_SHARE = 0.04
_MAX_HOT_BYTES = 200 << 20
BYTES_PER_ATTRIBUTE = 8  # Per item: a 4-byte cell, and its share of the values and their lists of items.
REFERENCE_BYTES_PER_ITEM = 6  # The exact counts of an item's live events and of their shards, for deletions.
_MIN_BUDGET = 128 << 20  # Less would save nothing that matters.
# The live state: every cluster's queues, the counters and queues of a bounded number of items, and a shard's events.
_LIVE_BYTES_PER_CLUSTER = 4096
_LIVE_BYTES_PER_ITEM, _MAX_LIVE_ITEM_BYTES = 64, 512 << 20
_LIVE_BYTES_PER_USER_BYTE = 2
_MAX_EVENT_SHARE = 0.1  # Of a version's memory. A server whose live events need more requests an earlier build.


class Replication(NamedTuple):
    has_item_ids: bool
    list_share: float  # Of the bytes of all item lists.


class GraphSizes(NamedTuple):
    shard_count: int
    user_count: int
    item_count: int
    cluster_list_length: int
    user_list_bytes: int
    item_id_bytes: int
    item_list_bytes: int

    @property
    def cluster_count(self) -> int:
        return math.prod(get_level_sizes(self.user_count))


def sum_graph_sizes(inputs: ListInputs, lists: Sequence[ListResult]) -> GraphSizes:
    return GraphSizes(
        inputs.shard_count,
        inputs.plan.get_node_count(NodeType.USER),
        inputs.plan.get_node_count(NodeType.ITEM),
        inputs.plan.lists.cluster_items,
        sum(file.file.size for part in lists for file in part.users),
        sum(part.item_id_size for part in lists),
        sum(file.file.size for part in lists for file in part.items),
    )


def derive_budget(sizes: GraphSizes, version_memory: int, attribute_count: int = 0) -> int:
    """Return what is left of `version_memory` after a shard's own files and the estimated live state."""
    user_size, item_size = sizes.user_list_bytes // sizes.shard_count, sizes.item_id_bytes + sizes.item_list_bytes
    live_size = (
        _LIVE_BYTES_PER_CLUSTER * sizes.cluster_count
        + (BYTES_PER_ATTRIBUTE * attribute_count + REFERENCE_BYTES_PER_ITEM) * sizes.item_count
        + min(_LIVE_BYTES_PER_ITEM * sizes.item_count, _MAX_LIVE_ITEM_BYTES)
        + min(_LIVE_BYTES_PER_USER_BYTE * user_size, int(_MAX_EVENT_SHARE * version_memory))
    )
    budget = version_memory - user_size - live_size
    return max(budget if item_size <= budget else budget - item_size // sizes.shard_count, _MIN_BUDGET)


def plan_replication(sizes: GraphSizes, common_size: int, budget: float) -> Replication:
    """Fill `budget` bytes. The common file and the cluster lists are replicated even beyond it."""
    cluster_list_size = 8 + get_list_size(sizes.cluster_list_length, choose_index_bits(sizes.item_count))
    budget -= common_size + sizes.cluster_count * cluster_list_size
    id_size, list_size = sizes.item_id_bytes, sizes.item_list_bytes
    if sizes.shard_count == 1 or id_size + list_size <= max(budget, 0):
        return Replication(True, 1.0)
    budget -= sizes.item_count // 4  # The ranks of the hot lists.
    has_item_ids = id_size + min(_HOT_BYTE_SHARE * list_size, _MAX_HOT_BYTES) <= budget
    return Replication(has_item_ids, max(budget - id_size * has_item_ids, 0) / list_size)


class HotListInputs(NamedTuple):
    graph: ListInputs
    lists: Sequence[ListResult]
    list_share: float


def write_hot_lists(store: Store, inputs: HotListInputs, partition: int) -> FileReference:
    """Copy the lists of the items with the most users, which are the most frequent seeds."""
    degrees = read_columns(store, inputs.graph.nodes[NodeType.ITEM][partition], Nodes).degrees
    tables = [store.read_arrays(part.file) for part in inputs.lists[partition].items]
    parts = [
        Rows(table["item_lists.offsets"], table["item_lists.data"][: table["item_lists.offsets"][-1]])
        for table in tables
    ]
    rows, order = concatenate_rows([Rows.from_buffers([]), *parts]), sort_lexically(degrees)[::-1]
    sizes = np.diff(rows.offsets)[order] + rows.offsets.itemsize
    hot_rows = np.sort(order[np.cumsum(sizes) <= inputs.list_share * sizes.sum()])
    first_item = inputs.graph.plan.get_first_index(NodeType.ITEM, partition)
    arrays = encode_hot_lists(range(first_item, first_item + len(degrees)), first_item + hot_rows, rows.take(hot_rows))
    return store.write_arrays(f"hot-lists/{partition}", arrays)
