"""The stages that sample U-I edges, and join them into I-I and U-U edges. Also PageRank's reads of that graph."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property, partial
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from coengage.build.executor import RowFiles, Store
from coengage.build.plan import Plan
from coengage.build.stages.indexes import AggregateResult, IndexResult, Nodes
from coengage.build.tables import (
    concatenate_columns,
    fetch_rows,
    read_columns,
    read_lists,
    read_messages,
    read_shuffle,
    write_columns,
    write_lists,
    write_messages,
    write_shuffle,
)
from coengage.core.files import FileReference
from coengage.core.rows import NeighborLists, Rows, compute_offsets
from coengage.graph.aggregation import Histories
from coengage.graph.coengagement import compute_item_edges, compute_user_edges, group_engagements
from coengage.graph.gather import take_elements
from coengage.graph.pagerank import NodeType, SourceNodes, compute_pagerank, pack_transitions
from coengage.graph.products import Operand, References
from coengage.graph.records import get_record_count, sample_edges
from coengage.graph.sampling import Engagements, ItemFeatures, sample_users


def get_table_name(source_type: NodeType, target_type: NodeType, kind: str) -> str:
    return f"{source_type.name}-{target_type.name}-{kind}".lower()


class _PartitionedTable(NamedTuple):
    files: RowFiles
    boundaries: NDArray[np.int64]  # Each file's first row, then the row count.


def _describe_table(files: Sequence[FileReference], row_counts: ArrayLike) -> _PartitionedTable:
    return _PartitionedTable(RowFiles(files), compute_offsets(row_counts))


def _open_operand(store: Store, plan: Plan, table: _PartitionedTable, column_type: NodeType) -> Operand:
    fetch = store.cache_rows(table.files, int(table.boundaries[-1]), partial(fetch_rows, store, *table))
    return Operand(fetch, plan.get_node_count(column_type), plan.block_size)


def _read_degrees(store: Store, nodes: FileReference) -> NDArray[np.uint32]:
    return store.read_arrays(nodes)["degrees"]


@dataclass(frozen=True)
class SampleInputs:
    plan: Plan
    aggregates: Sequence[AggregateResult]
    indexes: Sequence[IndexResult]

    @cached_property
    def features(self) -> RowFiles:
        return RowFiles([result.features for result in self.indexes])

    @cached_property
    def first_windows(self) -> NDArray[np.int64]:
        return compute_offsets([result.window_count for result in self.indexes])[:-1]


class _ItemIndexes(NamedTuple):
    indexes: NDArray[np.uint32]


class HistoryFiles(NamedTuple):
    histories: FileReference
    item_indexes: FileReference  # The index of each item position that `histories` holds.


def read_histories(store: Store, files: HistoryFiles) -> Histories:
    [histories] = read_messages(store, [files.histories], 0, Histories)
    [items] = read_messages(store, [files.item_indexes], 0, _ItemIndexes)
    return histories._replace(items=take_elements(items.indexes, histories.items))


class SampleResult(NamedTuple):
    histories: HistoryFiles
    segments: FileReference
    engagements: FileReference  # Their segments are relative to the partition.
    window_references: FileReference
    item_edges: FileReference
    segment_count: int


def _read_item_features(store: Store, inputs: SampleInputs, partition: int) -> ItemFeatures:
    features, offsets = read_shuffle(store, inputs.features, partition, ItemFeatures)
    lengths = np.diff(offsets)
    return features._replace(
        indexes=features.indexes + np.repeat(inputs.plan.boundaries[NodeType.ITEM][:-1].astype(np.uint32), lengths),
        first_windows=features.first_windows + np.repeat(inputs.first_windows, lengths),
    )


def sample_partition(store: Store, inputs: SampleInputs, partition: int) -> SampleResult:
    plan = inputs.plan
    features = _read_item_features(store, inputs, partition)
    history_file = inputs.aggregates[partition].histories
    [histories] = read_messages(store, [history_file], 0, Histories)
    first_user = plan.get_first_index(NodeType.USER, partition)
    sample = sample_users(
        histories,
        first_user,
        features,
        plan.log,
        plan.ranking,
        plan.sampling,
        plan.lists.cross_type_edges,
        plan.config.seed,
    )
    engagements = sample.engagements
    offsets = np.searchsorted(engagements.items, plan.boundaries[NodeType.ITEM])
    return SampleResult(
        HistoryFiles(history_file, write_messages(store, "item-indexes", partition, [_ItemIndexes(features.indexes)])),
        write_columns(store, "segments", partition, sample.segments),
        write_shuffle(store, "engagements", partition, engagements, offsets),
        write_messages(store, "window-references", partition, [sample.window_references]),
        write_lists(store, get_table_name(NodeType.USER, NodeType.ITEM, "edges"), partition, sample.item_edges),
        sample.segments.row_count,
    )


class GraphFiles(NamedTuple):
    """The outgoing edges of one node type and partition. Lists are by the targets' NodeType."""

    nodes: FileReference
    edges: list[FileReference]
    transitions: list[FileReference]
    degrees: FileReference  # A row file.
    ids: FileReference  # A row file.
    sampled_edges: FileReference


def _write_edges(store: Store, nodes: SourceNodes, target_type: NodeType, partition: int) -> FileReference:
    name = get_table_name(nodes.node_type, target_type, "edges")
    return write_lists(store, name, partition, nodes.edges[target_type])


def _write_graph(
    store: Store,
    plan: Plan,
    nodes: SourceNodes,
    partition: int,
    node_file: FileReference,
    edge_files: list[FileReference],
) -> GraphFiles:
    """Write what PageRank and training read, in addition to the nodes and edges."""
    transitions = [
        write_columns(store, get_table_name(nodes.node_type, target_type, "transitions"), partition, rows)
        for target_type, rows in zip(NodeType, pack_transitions(nodes, plan.lists), strict=True)
    ]
    degree_rows = Rows(np.arange(len(nodes.degrees) + 1) * nodes.degrees.itemsize, nodes.degrees.view(np.uint8))
    generator = np.random.default_rng([plan.config.seed, partition, nodes.node_type])
    node_count = sum(map(plan.get_node_count, NodeType))
    total_record_count = plan.config.record_count or get_record_count(node_count, plan.config.task_memory)
    record_count = -(-total_record_count // (len(NodeType) ** 2 * plan.partition_count))
    edges = concatenate_columns([sample_edges(nodes, target_type, record_count, generator) for target_type in NodeType])
    type_name = nodes.node_type.name.lower()
    degree_file = write_columns(store, f"{type_name}-degrees", partition, degree_rows)
    id_file = write_columns(store, f"{type_name}-id-rows", partition, read_columns(store, node_file, Nodes).ids)
    sample_file = write_messages(store, f"{type_name}-sampled-edges", partition, [edges])
    return GraphFiles(node_file, edge_files, transitions, degree_file, id_file, sample_file)


@dataclass(frozen=True)
class ItemJoinInputs:
    plan: Plan
    nodes: Sequence[FileReference]
    samples: Sequence[SampleResult]

    @cached_property
    def engagements(self) -> RowFiles:
        return RowFiles([sample.engagements for sample in self.samples])

    @cached_property
    def segments(self) -> _PartitionedTable:
        row_counts = [sample.segment_count for sample in self.samples]
        return _describe_table([sample.segments for sample in self.samples], row_counts)


class ItemJoinResult(NamedTuple):
    graph: GraphFiles
    windows: FileReference
    window_count: int


def _read_engagements(store: Store, inputs: ItemJoinInputs, partition: int) -> Engagements:
    engagements, offsets = read_shuffle(store, inputs.engagements, partition, Engagements)
    shifts = np.repeat(inputs.segments.boundaries[:-1], np.diff(offsets))
    return engagements._replace(segments=engagements.segments + shifts)


def join_items(store: Store, inputs: ItemJoinInputs, partition: int) -> ItemJoinResult:
    plan, node_files = inputs.plan, inputs.nodes
    items, degrees = plan.get_indexes(NodeType.ITEM, partition), _read_degrees(store, node_files[partition])
    windows, references, user_edges = group_engagements(
        _read_engagements(store, inputs, partition),
        plan.get_first_index(NodeType.ITEM, partition),
        degrees,
        plan.sampling,
        plan.lists.cross_type_edges,
    )
    segments = _open_operand(store, plan, inputs.segments, NodeType.ITEM)
    item_edges = compute_item_edges(items, degrees, references, segments, plan.ranking, plan.lists)
    nodes = SourceNodes(NodeType.ITEM, items, degrees, (user_edges, item_edges))
    edge_files = [_write_edges(store, nodes, target_type, partition) for target_type in NodeType]
    graph = _write_graph(store, plan, nodes, partition, node_files[partition], edge_files)
    return ItemJoinResult(graph, write_columns(store, "windows", partition, windows), windows.row_count)


@dataclass(frozen=True)
class UserJoinInputs:
    plan: Plan
    nodes: Sequence[FileReference]
    samples: Sequence[SampleResult]
    item_joins: Sequence[ItemJoinResult]

    @cached_property
    def windows(self) -> _PartitionedTable:
        row_counts = [join.window_count for join in self.item_joins]
        return _describe_table([join.windows for join in self.item_joins], row_counts)


def join_users(store: Store, inputs: UserJoinInputs, partition: int) -> GraphFiles:
    plan, node_file, sample = inputs.plan, inputs.nodes[partition], inputs.samples[partition]
    windows = _open_operand(store, plan, inputs.windows, NodeType.USER)
    users = plan.get_indexes(NodeType.USER, partition)
    [references] = read_messages(store, [sample.window_references], 0, References)
    edges = compute_user_edges(users, references, windows, plan.lists), read_lists(store, sample.item_edges)
    nodes = SourceNodes(NodeType.USER, users, _read_degrees(store, node_file), edges)
    edge_files = [_write_edges(store, nodes, NodeType.USER, partition), sample.item_edges]
    return _write_graph(store, plan, nodes, partition, node_file, edge_files)


@dataclass(frozen=True)
class PageRankInputs:
    plan: Plan
    graphs: Sequence[Sequence[GraphFiles]]  # By NodeType and partition.

    @cached_property
    def transitions(self) -> list[_PartitionedTable]:
        """By the targets' NodeType. The rows of the users precede those of the items."""
        graphs, row_counts = (
            [graph for graphs in self.graphs for graph in graphs],
            np.diff(self.plan.boundaries).ravel(),
        )
        return [_describe_table([graph.transitions[target] for graph in graphs], row_counts) for target in NodeType]


def compute_neighbors(store: Store, inputs: PageRankInputs, nodes: SourceNodes, target_type: NodeType) -> NeighborLists:
    plan = inputs.plan
    operand = _open_operand(store, plan, inputs.transitions[target_type], target_type)
    user_count = plan.get_node_count(NodeType.USER)
    return compute_pagerank(nodes, target_type, operand, user_count, plan.ranking.restart_probability, plan.lists)


def read_source_nodes(
    store: Store, node_type: NodeType, first_index: int, nodes: FileReference, edges: Sequence[FileReference]
) -> SourceNodes:
    degrees = _read_degrees(store, nodes)
    indexes = np.arange(first_index, first_index + len(degrees), dtype=np.uint32)
    return SourceNodes(node_type, indexes, degrees, [read_lists(store, file) for file in edges])
