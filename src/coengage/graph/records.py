"""Edge-centric records: edges with everything that a reader needs to know about their endpoints."""

from collections.abc import Callable, Iterable, Sequence
from enum import IntEnum
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from coengage.core.rows import NO_INDEX, NeighborLists, Rows
from coengage.graph.lists import concatenate_lists, get_entry_rows, take_rows
from coengage.graph.pagerank import NodeType, SourceNodes
from coengage.graph.sorting import Integers, find_distinct, sort_lexically

_MIN_RECORD_COUNT = 300_000
_NODES_PER_RECORD = 40
_BYTES_PER_RECORD = 3000  # Peak memory of training.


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


class NodesWithIds(NodeFeatures):
    """Reads IDs on demand, during the call that receives these nodes. Unlike indexes, IDs outlast a build."""

    fetch_ids: Callable[[NDArray[np.int64]], Rows]  # Receives sorted, distinct node keys.

    @cached_property
    def ids(self) -> pa.LargeStringArray:
        return self._read_ids(self.is_item.astype(np.int64) << 32 | self.indexes)

    def read_item_ids(self, indexes: Integers) -> pa.LargeStringArray:
        return self._read_ids(NodeType.ITEM << 32 | np.asarray(indexes, np.int64))

    def read_user_ids(self, indexes: Integers) -> pa.LargeStringArray:
        return self._read_ids(NodeType.USER << 32 | np.asarray(indexes, np.int64))

    def __reduce__(self) -> tuple[Any, ...]:
        """Pickle only the arrays, because another process can't read the build's files."""
        return NodeFeatures, tuple(self)

    def _read_ids(self, keys: NDArray[np.int64]) -> pa.LargeStringArray:
        distinct_keys, positions = find_distinct(keys)
        return self.fetch_ids(distinct_keys).to_arrow().cast(pa.large_string()).take(positions)


def attach_ids(features: NodeFeatures, fetch_ids: Callable[[NDArray[np.int64]], Rows]) -> NodesWithIds:
    nodes = NodesWithIds(*features)
    nodes.fetch_ids = fetch_ids
    return nodes


class EdgeRecords(NamedTuple):
    """A self-contained batch of edges. Their endpoints are dictionary-encoded as rows of `nodes`."""

    edge_types: NDArray[np.uint8]
    weights: NDArray[np.float32]
    source_rows: NDArray[np.uint32]
    target_rows: NDArray[np.uint32]
    nodes: NodeFeatures


class Edges(NamedTuple):
    """Directed edges. An endpoint is a node key: `NodeType << 32 | index`."""

    sources: NDArray[np.int64]
    targets: NDArray[np.int64]
    weights: NDArray[np.float32]


_EDGE_TYPE_BY_ITEM_COUNT = np.array([EdgeType.USER_USER, EdgeType.USER_ITEM, EdgeType.ITEM_ITEM], np.uint8)


def get_max_record_count(task_memory: int) -> int:
    """Return how many edges, and as many anchors, training can hold."""
    return task_memory // _BYTES_PER_RECORD


def get_record_count(node_count: int, task_memory: int) -> int:
    """Return how many edges the encoder trains on by default."""
    return min(max(node_count // _NODES_PER_RECORD, _MIN_RECORD_COUNT), get_max_record_count(task_memory))


def _take_edges(
    nodes: SourceNodes, target_type: NodeType, rows: NDArray[np.int64], entries: NDArray[np.int64]
) -> Edges:
    lists = nodes.edges[target_type]
    sources = nodes.indexes[rows] + np.int64(nodes.node_type << 32)
    return Edges(sources, lists.indexes[entries] + np.int64(target_type << 32), lists.weights[entries])


def sample_edges(nodes: SourceNodes, target_type: NodeType, count: int, generator: np.random.Generator) -> Edges:
    """Return all edges to `target_type`, or `count` of them: from uniform sources, preferring their heavy edges."""
    offsets = nodes.edges[target_type].offsets
    if offsets[-1] <= count:
        return _take_edges(nodes, target_type, get_entry_rows(offsets), np.arange(offsets[-1]))
    lengths = np.diff(offsets)
    rows = generator.choice(np.flatnonzero(lengths), count)
    positions = (generator.random(count) ** 2 * lengths[rows]).astype(np.int64)
    return _take_edges(nodes, target_type, rows, offsets[rows] + positions)


def concatenate_features(parts: Sequence[NodeFeatures]) -> NodeFeatures:
    is_item, indexes, degrees, item_neighbors, user_neighbors = zip(*parts, strict=True)
    columns = np.concatenate(is_item), np.concatenate(indexes), np.concatenate(degrees)
    return NodeFeatures(*columns, concatenate_lists(item_neighbors), concatenate_lists(user_neighbors))


def join_records(edges: Edges, fetch_features: Callable[[NodeType, NDArray[np.uint32]], NodeFeatures]) -> EdgeRecords:
    """Attach the features of both endpoints to `edges`. `fetch_features` receives sorted, distinct indexes."""
    keys, rows = find_distinct(np.concatenate([edges.sources, edges.targets]))
    features = [fetch_features(node_type, keys[keys >> 32 == node_type].astype(np.uint32)) for node_type in NodeType]
    source_rows, target_rows = np.split(rows.astype(np.uint32), 2)
    edge_types = _EDGE_TYPE_BY_ITEM_COUNT[(edges.sources >> 32) + (edges.targets >> 32)]
    return EdgeRecords(edge_types, edges.weights, source_rows, target_rows, concatenate_features(features))


def _select_features(nodes: NodeFeatures, rows: NDArray[np.int64]) -> NodeFeatures:
    lists = (take_rows(neighbors, rows, NO_INDEX) for neighbors in (nodes.item_neighbors, nodes.user_neighbors))
    return NodeFeatures(nodes.is_item[rows], nodes.indexes[rows], nodes.degrees[rows], *lists)


def merge_records(batches: Iterable[EdgeRecords]) -> EdgeRecords:
    """Concatenate the edges of `batches`, keeping the features of each node once. Only one batch is held at a time."""
    node_keys, features, columns = np.empty(0, np.int64), [], []
    for edge_types, weights, source_rows, target_rows, nodes in batches:
        keys = nodes.is_item.astype(np.int64) << 32 | nodes.indexes
        new_rows = np.flatnonzero(np.isin(keys, node_keys, assume_unique=True, invert=True))
        node_keys = np.append(node_keys, keys[new_rows])
        features.append(_select_features(nodes, new_rows))
        columns.append((edge_types, weights, keys[source_rows], keys[target_rows]))
    edge_types, weights, *endpoints = map(np.concatenate, zip(*columns, strict=True))
    order = sort_lexically(node_keys)
    source_rows, target_rows = order[np.searchsorted(node_keys[order], endpoints)].astype(np.uint32)
    return EdgeRecords(edge_types, weights, source_rows, target_rows, concatenate_features(features))
