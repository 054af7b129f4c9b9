"""The stages that write the users' lists and the common file. They run while the models are trained."""

from collections.abc import Iterator, Sequence
from itertools import pairwise
from typing import NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from coengage.build.executor import Store
from coengage.build.plan import Plan
from coengage.build.stages.edges import HistoryFiles, PageRankResult, read_histories
from coengage.build.stages.indexes import Nodes, ScoredItems, TrendingItems
from coengage.build.stages.item_lists import ItemListInputs, count_list_words
from coengage.build.tables import (
    concatenate_columns,
    read_columns,
    read_lists,
    read_messages,
    select_columns,
)
from coengage.core.cluster_counts import get_level_sizes
from coengage.core.files import FileReference
from coengage.core.ids import get_slots, hash_rows
from coengage.core.rows import NeighborLists, Rows, compute_offsets
from coengage.core.slots import get_shard_slots
from coengage.graph.aggregation import EventFingerprints, Histories
from coengage.graph.budgets import get_lengths
from coengage.graph.lists import (
    slice_rows,
    truncate_rows,
)
from coengage.graph.pagerank import NodeType
from coengage.graph.selection import select_top
from coengage.index.encoders import (
    encode_common,
    encode_item_counts,
    encode_user_lists,
)
from coengage.index.formats import POPULAR_LENGTH, ItemCounts

UserRows = TypeVar("UserRows", Histories, EventFingerprints)


class ListInputs(NamedTuple):
    plan: Plan
    shard_count: int
    weight_unit: float
    nodes: Sequence[Sequence[FileReference]]  # By NodeType and partition.
    histories: Sequence[HistoryFiles]
    ranks: Sequence[PageRankResult]
    item_lists: ItemListInputs


class ShardFile(NamedTuple):
    shard: int
    node_count: int
    file: FileReference


class ListResult(NamedTuple):
    users: list[ShardFile]
    item_word_counts: NDArray[np.uint32]  # By priority.


def split_shards(ids: Rows, shard_count: int) -> Iterator[tuple[int, int, int]]:
    """Yield the shard, start and end of each shard's non-empty range of `ids`, which are in index order."""
    first_slots = [get_shard_slots(shard, shard_count).start for shard in range(shard_count + 1)]
    ranges = enumerate(pairwise(np.searchsorted(get_slots(hash_rows(ids, 0)), first_slots).tolist()))
    return ((shard, start, end) for shard, (start, end) in ranges if end > start)


def _slice_histories(histories: UserRows, start: int, end: int) -> UserRows:
    offsets = histories.offsets[start : end + 1]
    return select_columns(histories, slice(offsets[0], offsets[-1]))._replace(offsets=offsets - offsets[0])


def _write_user_lists(store: Store, inputs: ListInputs, partition: int) -> list[ShardFile]:
    plan, nodes = inputs.plan, read_columns(store, inputs.nodes[NodeType.USER][partition], Nodes)
    neighbors = read_lists(store, inputs.ranks[partition].neighbors[NodeType.USER][NodeType.USER])
    neighbors = truncate_rows(neighbors, get_lengths(nodes.degrees, plan.lists.min_served_users, plan.lists.neighbors))
    histories = read_histories(store, inputs.histories[partition])
    [fingerprints] = read_messages(store, [inputs.histories[partition].histories], 1, EventFingerprints)
    files = []
    for shard, start, end in split_shards(nodes.ids, inputs.shard_count):
        arrays = encode_user_lists(
            plan.get_first_index(NodeType.USER, partition) + start,
            _slice_histories(histories, start, end),
            slice_rows(neighbors, start, end),
            plan.get_node_count(NodeType.USER),
            inputs.weight_unit,
            plan.ranking.seed_rank_limit,
            _slice_histories(fingerprints, start, end),
        )
        files.append(ShardFile(shard, end - start, store.write_arrays(f"user-lists/{partition}-{shard}", arrays)))
    return files


def write_list_files(store: Store, inputs: ListInputs, partition: int) -> ListResult:
    word_counts = count_list_words(store, inputs.item_lists, partition)
    return ListResult(_write_user_lists(store, inputs, partition), word_counts)


class CommonInputs(NamedTuple):
    plan: Plan
    shard_count: int
    user_files: Sequence[ShardFile]
    popular: Sequence[FileReference]
    trends: Sequence[FileReference]  # Each partition's TrendingItems.


def _get_shard_boundaries(files: Sequence[ShardFile], shard_count: int) -> NDArray[np.int64]:
    node_counts = np.zeros(shard_count, np.int64)
    for file in files:
        node_counts[file.shard] += file.node_count
    return compute_offsets(node_counts)


def _read_item_counts(store: Store, inputs: CommonInputs, partition: int) -> ItemCounts:
    trends = read_columns(store, inputs.trends[partition], TrendingItems)
    items = trends.items.astype(np.uint32) + np.uint32(inputs.plan.get_first_index(NodeType.ITEM, partition))
    first_times = (trends.first_times // 1000).astype(np.uint32)
    return ItemCounts(items, trends.degrees.astype(np.uint32), first_times, trends.log_counts.astype(np.float32))


def write_common_file(store: Store, inputs: CommonInputs, task: int) -> FileReference:
    messages = read_messages(store, inputs.popular, 0, ScoredItems)
    for sender, message in enumerate(messages):
        message.items[:] += inputs.plan.get_first_index(NodeType.ITEM, sender)
    popular = concatenate_columns(messages)
    parent_count, branch_count = get_level_sizes(inputs.plan.get_node_count(NodeType.USER))
    arrays = encode_common(
        user_boundaries=_get_shard_boundaries(inputs.user_files, inputs.shard_count),
        item_boundaries=[0, inputs.plan.get_node_count(NodeType.ITEM)],
        cluster_count=parent_count * branch_count,
        branch_count=branch_count,
        popular=select_top(NeighborLists(np.array([0, len(popular.items)]), *popular), POPULAR_LENGTH),
    )
    counts = [_read_item_counts(store, inputs, partition) for partition in range(len(inputs.trends))]
    all_items = range(inputs.plan.get_node_count(NodeType.ITEM))
    return store.write_arrays(
        f"common/{task}", {**arrays, **encode_item_counts(all_items, concatenate_columns(counts))}
    )
