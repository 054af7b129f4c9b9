"""The stages that write edge-centric records and train the encoder and the quantizer on them."""

from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.build.executor import Store
from coengage.build.plan import Plan
from coengage.build.stages.edges import GraphFiles, PageRankInputs, PageRankResult, compute_neighbors
from coengage.build.tables import (
    concatenate_columns,
    fetch_rows,
    iterate_messages,
    read_columns,
    read_messages,
    read_pieces,
    read_shared_files,
    select_columns,
    split_columns,
    write_columns,
    write_messages,
    write_pieces,
)
from coengage.core.files import FileReference
from coengage.core.row_gather import copy_rows
from coengage.core.rows import NeighborLists, Rows
from coengage.graph.lists import truncate_rows
from coengage.graph.packing import unpack_lists
from coengage.graph.pagerank import NodeType, SourceNodes
from coengage.graph.records import EdgeRecords, Edges, NodeFeatures, join_records, merge_records
from coengage.graph.sorting import sort_lexically
from coengage.model.encoder import Encoder, encode_nodes, load_encoder_class
from coengage.model.quantizer import (
    SAMPLES_PER_CENTROID,
    Quantizer,
    find_parents,
    get_level_sizes,
    get_sample_size,
    train_codebook,
    train_second_level,
)

MAX_MODEL_TASKS = 16
_ENCODER_ITEM_NEIGHBORS = 32
_ENCODER_USER_NEIGHBORS = 8


class RecordInputs(NamedTuple):
    plan: Plan
    graphs: Sequence[Sequence[GraphFiles]]  # By NodeType and partition.
    ranks: Sequence[PageRankResult] | None  # If None, tasks compute the PageRank lists that they need.


def create_encoder_features(
    node_type: NodeType, indexes: NDArray[np.uint32], degrees: NDArray[np.uint32], neighbors: Sequence[NeighborLists]
) -> NodeFeatures:
    """Return an encoder's input. `neighbors` holds PageRank lists by the targets' NodeType."""
    return NodeFeatures(
        np.full(len(indexes), node_type == NodeType.ITEM),
        indexes,
        degrees,
        truncate_rows(neighbors[NodeType.ITEM], _ENCODER_ITEM_NEIGHBORS),
        truncate_rows(neighbors[NodeType.USER], _ENCODER_USER_NEIGHBORS),
    )


def _fetch_features(
    store: Store, inputs: RecordInputs, node_type: NodeType, indexes: NDArray[np.uint32]
) -> NodeFeatures:
    def fetch_table(files: Sequence[FileReference]) -> Rows:
        return copy_rows(fetch_rows(store, files, inputs.plan.boundaries[node_type], indexes))

    def fetch_lists(files: Sequence[Sequence[FileReference]]) -> list[NeighborLists]:
        return [unpack_lists(fetch_table(typed_files)) for typed_files in zip(*files, strict=True)]

    plan, graphs, ranks = inputs
    degrees = fetch_table([graph.degrees for graph in graphs[node_type]]).data.view(np.uint32)
    if ranks is None:
        nodes = SourceNodes(node_type, indexes, degrees, fetch_lists([graph.edges for graph in graphs[node_type]]))
        neighbors = [compute_neighbors(store, PageRankInputs(plan, graphs), nodes, target) for target in NodeType]
    else:
        neighbors = fetch_lists([result.neighbors[node_type] for result in ranks])
    return create_encoder_features(node_type, indexes, degrees, neighbors)


def write_records(store: Store, inputs: RecordInputs, task: int) -> FileReference:
    files = [graph.sampled_edges for graphs in inputs.graphs for graph in graphs[task::MAX_MODEL_TASKS]]
    edges = concatenate_columns(read_messages(store, files, 0, Edges))
    return write_messages(store, "records", task, [join_records(edges, partial(_fetch_features, store, inputs))])


class TrainInputs(NamedTuple):
    graph: RecordInputs
    records: Sequence[FileReference]


class TrainResult(NamedTuple):
    encoder: Sequence[FileReference]
    first_level: FileReference


class Models(NamedTuple):
    encoder: Sequence[FileReference]
    first_level: FileReference
    second_level: Sequence[FileReference]  # For consecutive ranges of first-level centroids.
    cluster_count: int
    branch_count: int


class Codebook(NamedTuple):
    centroids: NDArray[np.float32]


class _Residuals(NamedTuple):
    parents: NDArray[np.uint32]
    vectors: NDArray[np.float32]


def read_encoder(store: Store, plan: Plan, pieces: Sequence[FileReference]) -> Encoder:
    return load_encoder_class(plan.config.encoder).from_arrays(read_pieces(store, pieces))


def read_quantizer(store: Store, models: Models) -> Quantizer:
    second_level = concatenate_columns([Codebook(**arrays) for arrays in read_shared_files(store, models.second_level)])
    return Quantizer(read_columns(store, models.first_level, Codebook).centroids, second_level.centroids)


def _embed_users(store: Store, graph: RecordInputs, encoder: Encoder, start: int, end: int) -> NDArray[np.float32]:
    """Return the nonzero embeddings of a range of users. Indexes are in hash order, so a range is a random sample."""
    vectors = encode_nodes(
        encoder, _fetch_features(store, graph, NodeType.USER, np.arange(start, end, dtype=np.uint32))
    )
    return vectors[vectors.any(axis=1)]


def train_encoder(store: Store, inputs: TrainInputs, task: int) -> TrainResult:
    """Train the encoder, and the quantizer's first level on its output."""
    config, user_count = inputs.graph.plan.config, inputs.graph.plan.get_node_count(NodeType.USER)
    encoder = load_encoder_class(config.encoder).fit(
        merge_records(iterate_messages(store, inputs.records, 0, EdgeRecords)), config.seed
    )
    parent_count, _ = get_level_sizes(user_count)
    sample = _embed_users(store, inputs.graph, encoder, 0, min(user_count, parent_count * SAMPLES_PER_CENTROID))
    return TrainResult(
        write_pieces(store, "encoder", encoder.to_arrays()),
        write_columns(store, "first-level", task, Codebook(train_codebook(sample, parent_count, config.seed))),
    )


class ResidualInputs(NamedTuple):
    graph: RecordInputs
    trained: TrainResult
    parent_boundaries: NDArray[np.int64]  # The first parent of each task that trains codebooks, then their count.


def write_residuals(store: Store, inputs: ResidualInputs, task: int) -> FileReference:
    graph, trained, parent_boundaries = inputs
    sample_size, task_count = get_sample_size(graph.plan.get_node_count(NodeType.USER)), len(parent_boundaries) - 1
    start, end = (index * sample_size // task_count for index in (task, task + 1))
    vectors = _embed_users(store, graph, read_encoder(store, graph.plan, trained.encoder), start, end)
    first_level = read_columns(store, trained.first_level, Codebook).centroids
    parents = find_parents(first_level, vectors, 1).ravel()
    residuals = select_columns(_Residuals(parents, vectors - first_level[parents]), sort_lexically(parents))
    messages = split_columns(residuals, np.searchsorted(residuals.parents, parent_boundaries))
    return write_messages(store, "residuals", task, messages)


class CodebookInputs(NamedTuple):
    residuals: Sequence[FileReference]
    parent_boundaries: NDArray[np.int64]
    branch_count: int
    seed: int


def train_codebooks(store: Store, inputs: CodebookInputs, task: int) -> FileReference:
    parents, vectors = concatenate_columns(read_messages(store, inputs.residuals, task, _Residuals))
    start, end = inputs.parent_boundaries[task : task + 2].tolist()
    centroids = train_second_level(vectors, parents - start, end - start, inputs.branch_count, inputs.seed)
    return write_columns(store, "second-level", task, Codebook(centroids))
