"""The stages that run PageRank, and write the users' lists and the common file. They need no trained model."""

from collections.abc import Iterator, Sequence
from itertools import pairwise
from typing import NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from coengage.build.executor import Store
from coengage.build.plan import Plan
from coengage.build.stages.edges import (
    HistoryFiles,
    PageRankInputs,
    compute_neighbors,
    get_table_name,
    read_histories,
    read_source_nodes,
)
from coengage.build.stages.indexes import Nodes, ScoredItems, TrendingItems
from coengage.build.stages.item_lists import count_list_words
from coengage.build.tables import (
    concatenate_columns,
    read_columns,
    read_messages,
    select_columns,
    write_lists,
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

ENCODER_NEIGHBOR_COUNTS = {NodeType.USER: 8, NodeType.ITEM: 32}  # The default encoder reads only the items.


class ListInputs(NamedTuple):
    graph: PageRankInputs
    shard_count: int
    histories: Sequence[HistoryFiles]
    statistics: Sequence[FileReference]  # Each partition's ItemStatistics.

    @property
    def plan(self) -> Plan:
        return self.graph.plan

    def get_node_file(self, node_type: NodeType, partition: int) -> FileReference:
        return self.graph.graphs[node_type][partition].nodes


class ShardFile(NamedTuple):
    shard: int
    node_count: int
    file: FileReference


class ListResult(NamedTuple):
    neighbors: list[dict[NodeType, FileReference]]  # By the sources' and the targets' NodeType.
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


def _write_user_lists(store: Store, inputs: ListInputs, partition: int, neighbors: NeighborLists) -> list[ShardFile]:
    plan, nodes = inputs.plan, read_columns(store, inputs.get_node_file(NodeType.USER, partition), Nodes)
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
            plan.log.weight_unit,
            plan.ranking.seed_rank_limit,
            _slice_histories(fingerprints, start, end),
        )
        files.append(ShardFile(shard, end - start, store.write_arrays(f"user-lists/{partition}-{shard}", arrays)))
    return files


def rank_partition(store: Store, inputs: ListInputs, partition: int) -> ListResult:
    """Write only the PageRank entries that later stages read. An export computes the whole lists again."""

    def rank_nodes(node_type: NodeType, target_type: NodeType) -> NeighborLists:
        graph, first_index = inputs.graph.graphs[node_type][partition], plan.get_first_index(node_type, partition)
        nodes = read_source_nodes(store, node_type, first_index, graph.nodes, graph.edges)
        lists = compute_neighbors(store, inputs.graph, nodes, target_type)
        if target_type == NodeType.ITEM or plan.config.has_custom_encoder:
            is_served = node_type == target_type == NodeType.ITEM
            stored = lists if is_served else truncate_rows(lists, ENCODER_NEIGHBOR_COUNTS[target_type])
            name = get_table_name(node_type, target_type, "neighbors")
            files[node_type][target_type] = write_lists(store, name, partition, stored)
        return lists

    plan = inputs.plan
    files: list[dict[NodeType, FileReference]] = [{} for _ in NodeType]
    # The transitions to items are read most often, so they come first and get a worker's row cache.
    word_counts = count_list_words(store, plan, rank_nodes(NodeType.ITEM, NodeType.ITEM), inputs.statistics[partition])
    rank_nodes(NodeType.USER, NodeType.ITEM)
    user_files = _write_user_lists(store, inputs, partition, rank_nodes(NodeType.USER, NodeType.USER))
    if plan.config.has_custom_encoder:
        rank_nodes(NodeType.ITEM, NodeType.USER)
    return ListResult(files, user_files, word_counts)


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
    return ItemCounts(items, trends.degrees.astype(np.uint32), trends.first_times, trends.log_counts.astype(np.float32))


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
