"""Decides which item files every server holds, and copies the most read lists if not all of them fit."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from coengage.build.executor import Store
from coengage.build.stages.indexes import Nodes
from coengage.build.stages.lists import ListInputs, ListResult
from coengage.build.tables import read_columns
from coengage.core.files import FileReference
from coengage.core.rows import Rows
from coengage.graph.packing import concatenate_rows
from coengage.graph.pagerank import NodeType
from coengage.graph.sorting import sort_lexically
from coengage.index.encoders import encode_hot_lists
from coengage.index.lists import choose_index_bits, get_list_size
from coengage.model.quantizer import get_level_sizes

# The lists of about 1% of the items, which get a large share of the reads, have priority over the item IDs.
_HOT_BYTE_SHARE = 0.04
_MAX_HOT_BYTES = 200 << 20
_MIN_BUDGET = 128 << 20  # Less would save nothing that matters.
# The live state: every cluster's queues, the counters and queues of a bounded number of items, and a shard's events.
_LIVE_BYTES_PER_CLUSTER = 4096
_LIVE_BYTES_PER_ITEM, _MAX_LIVE_ITEM_BYTES = 64, 512 << 20
_LIVE_BYTES_PER_USER_BYTE = 2


class Replication(NamedTuple):
    has_item_ids: bool
    list_share: float  # Of the bytes of all item lists.


def _count_clusters(inputs: ListInputs) -> int:
    return int(np.prod(get_level_sizes(inputs.plan.get_node_count(NodeType.USER))))


def _sum_item_sizes(lists: Sequence[ListResult]) -> tuple[int, int]:
    """Return the bytes of all item IDs, and of all item lists."""
    return sum(part.item_id_size for part in lists), sum(file.file.size for part in lists for file in part.items)


def derive_budget(inputs: ListInputs, lists: Sequence[ListResult], version_memory: int) -> int:
    """Return what is left of `version_memory` after a shard's own files and the estimated live state."""
    user_size = sum(file.file.size for part in lists for file in part.users) // inputs.shard_count
    live_item_size = min(_LIVE_BYTES_PER_ITEM * inputs.plan.get_node_count(NodeType.ITEM), _MAX_LIVE_ITEM_BYTES)
    live_size = (
        _LIVE_BYTES_PER_CLUSTER * _count_clusters(inputs) + live_item_size + _LIVE_BYTES_PER_USER_BYTE * user_size
    )
    budget, item_size = version_memory - user_size - live_size, sum(_sum_item_sizes(lists))
    return max(budget if item_size <= budget else budget - item_size // inputs.shard_count, _MIN_BUDGET)


def plan_replication(inputs: ListInputs, lists: Sequence[ListResult], common_size: int, budget: float) -> Replication:
    """Fill `budget` bytes. The common file and the cluster lists are replicated even beyond it."""
    plan, item_count = inputs.plan, inputs.plan.get_node_count(NodeType.ITEM)
    cluster_count = _count_clusters(inputs)
    budget -= common_size + cluster_count * (8 + get_list_size(plan.lists.cluster_items, choose_index_bits(item_count)))
    id_size, list_size = _sum_item_sizes(lists)
    if inputs.shard_count == 1 or id_size + list_size <= max(budget, 0):
        return Replication(True, 1.0)
    budget -= item_count // 4  # The ranks of the hot lists.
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
