"""The stages that write edge-centric records and train the encoder and the quantizer on them."""

import json
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cached_property, partial
from typing import NamedTuple

import numpy as np
import structlog
from numpy.typing import NDArray

from coengage.build.executor import RowFiles, Store
from coengage.build.plan import Plan, get_max_task_nodes
from coengage.build.stages.edges import GraphFiles, PageRankInputs, compute_neighbors
from coengage.build.stages.lists import ENCODER_NEIGHBOR_COUNTS, ListResult
from coengage.build.tables import (
    concatenate_columns,
    fetch_rows,
    iterate_messages,
    read_columns,
    read_messages,
    read_pieces,
    read_shared_files,
    read_shuffle,
    select_columns,
    write_columns,
    write_messages,
    write_pieces,
    write_shuffle,
)
from coengage.config.build import BuildConfig
from coengage.core.cluster_counts import get_level_sizes
from coengage.core.files import FileReference, compute_checksum
from coengage.core.manifest import ModelFiles
from coengage.core.row_gather import copy_rows
from coengage.core.rows import NeighborLists, Rows
from coengage.graph.lists import create_empty_lists, truncate_rows
from coengage.graph.packing import unpack_lists
from coengage.graph.pagerank import NodeType, SourceNodes
from coengage.graph.records import (
    EdgeRecords,
    Edges,
    NodeFeatures,
    NodesWithIds,
    attach_ids,
    join_records,
    merge_records,
)
from coengage.graph.sorting import sort_lexically
from coengage.model.interface import Encoder, encode_nodes, fit_encoder, load_encoder_class, restore_encoder
from coengage.model.quantizer import (
    SAMPLES_PER_CENTROID,
    Quantizer,
    find_parents,
    get_sample_size,
    train_first_level,
    train_second_level,
)

FORMAT_VERSION = 1  # Of the model files. A build ignores those of another version.
MAX_MODEL_TASKS = 16

logger = structlog.get_logger(__name__)


@dataclass(frozen=True)
class RecordInputs:
    plan: Plan
    graphs: Sequence[Sequence[GraphFiles]]  # By NodeType and partition.
    ranks: Sequence[ListResult] | None  # If None, tasks compute the PageRank lists that they need.

    @cached_property
    def ids(self) -> RowFiles:
        return RowFiles([graph.ids for graphs in self.graphs for graph in graphs])

    @cached_property
    def pagerank(self) -> PageRankInputs:
        return PageRankInputs(self.plan, self.graphs)


def check_encoder(store: Store, config: BuildConfig, task: int) -> None:
    load_encoder_class(config)


def compute_fingerprint(config: BuildConfig) -> str:
    """A build starts from the previous version's models only if their fingerprint is its own."""
    settings = config.model_dump(mode="json", include={"encoder", "encoder_options", "seed"})
    return f"{FORMAT_VERSION}-{compute_checksum([json.dumps(settings, sort_keys=True).encode()])}"


def add_node_ids(store: Store, inputs: RecordInputs, features: NodeFeatures) -> NodesWithIds:
    user_boundaries, item_boundaries = inputs.plan.boundaries
    key_boundaries = np.append(user_boundaries[:-1], NodeType.ITEM << 32 | item_boundaries)
    return attach_ids(features, lambda keys: copy_rows(fetch_rows(store, inputs.ids, key_boundaries, keys)))


def create_encoder_features(
    config: BuildConfig,
    node_type: NodeType,
    indexes: NDArray[np.uint32],
    degrees: NDArray[np.uint32],
    read_neighbors: Callable[[NodeType], NeighborLists],
) -> NodeFeatures:
    """Return an encoder's input, from the PageRank lists of each target type. The default one reads only items."""
    user_neighbors = read_neighbors(NodeType.USER) if config.has_custom_encoder else create_empty_lists(len(indexes))
    return NodeFeatures(
        np.full(len(indexes), node_type == NodeType.ITEM),
        indexes,
        degrees,
        truncate_rows(read_neighbors(NodeType.ITEM), ENCODER_NEIGHBOR_COUNTS[NodeType.ITEM]),
        truncate_rows(user_neighbors, ENCODER_NEIGHBOR_COUNTS[NodeType.USER]),
    )


def _fetch_features(
    store: Store, inputs: RecordInputs, node_type: NodeType, indexes: NDArray[np.uint32]
) -> NodeFeatures:
    def fetch_table(files: Sequence[FileReference]) -> Rows:
        return copy_rows(fetch_rows(store, RowFiles(files), inputs.plan.boundaries[node_type], indexes))

    def fetch_neighbors(target: NodeType) -> NeighborLists:
        return unpack_lists(fetch_table([result.neighbors[node_type][target] for result in inputs.ranks or ()]))

    config, graphs = inputs.plan.config, inputs.graphs[node_type]
    degrees = fetch_table([graph.degrees for graph in graphs]).data.view(np.uint32)
    if inputs.ranks is not None:
        return create_encoder_features(config, node_type, indexes, degrees, fetch_neighbors)
    edges = [unpack_lists(fetch_table([graph.edges[target] for graph in graphs])) for target in NodeType]
    read_neighbors = partial(compute_neighbors, store, inputs.pagerank, SourceNodes(node_type, indexes, degrees, edges))
    return create_encoder_features(config, node_type, indexes, degrees, read_neighbors)


def write_records(store: Store, inputs: RecordInputs, task: int) -> FileReference:
    files = [graph.sampled_edges for graphs in inputs.graphs for graph in graphs[task::MAX_MODEL_TASKS]]
    edges = concatenate_columns(read_messages(store, files, 0, Edges))
    return write_messages(store, "records", task, [join_records(edges, partial(_fetch_features, store, inputs))])


class TrainInputs(NamedTuple):
    graph: RecordInputs
    records: Sequence[FileReference]
    previous: ModelFiles | None


class TrainResult(NamedTuple):
    encoder: list[FileReference]
    first_level: FileReference
    previous_second_level: FileReference  # The previous version's clusters, relative to `first_level`. May be empty.


class Models(NamedTuple):
    files: ModelFiles
    cluster_count: int
    branch_count: int


class Codebook(NamedTuple):
    centroids: NDArray[np.float32]


class _Residuals(NamedTuple):
    parents: NDArray[np.uint32]
    vectors: NDArray[np.float32]


def read_encoder(store: Store, plan: Plan, pieces: Sequence[FileReference]) -> Encoder:
    return restore_encoder(plan.config, read_pieces(store, pieces))


def read_quantizer(store: Store, models: ModelFiles) -> Quantizer:
    second_level = concatenate_columns([Codebook(**arrays) for arrays in read_shared_files(store, models.second_level)])
    return Quantizer(read_columns(store, models.first_level, Codebook).centroids, second_level.centroids)


def _embed_users(store: Store, graph: RecordInputs, encoder: Encoder, start: int, end: int) -> NDArray[np.float32]:
    """Return the nonzero embeddings of a range of users. Indexes are in hash order, so a range is a random sample."""
    parts, block_size = [], get_max_task_nodes(graph.plan.config, graph.plan.lists)
    for users in np.array_split(np.arange(start, end, dtype=np.uint32), (end - start) // block_size + 1):
        vectors = encode_nodes(encoder, add_node_ids(store, graph, _fetch_features(store, graph, NodeType.USER, users)))
        parts.append(vectors[vectors.any(axis=1)])
    return np.concatenate(parts)


def _read_previous_models(
    store: Store, plan: Plan, files: ModelFiles | None
) -> tuple[Encoder, Quantizer] | tuple[None, None]:
    if files is not None and files.fingerprint == compute_fingerprint(plan.config):
        try:
            return read_encoder(store, plan, files.encoder), read_quantizer(store, files)
        except Exception as error:  # The files are lost, or a custom `from_arrays` has changed.
            logger.warning("training without the previous version's models", error=repr(error))
    return None, None


def train_encoder(store: Store, inputs: TrainInputs, task: int) -> TrainResult:
    """Train the encoder, and the quantizer's first level on its output. No other task reads `inputs.previous`."""
    plan, user_count = inputs.graph.plan, inputs.graph.plan.get_node_count(NodeType.USER)
    previous_encoder, previous_quantizer = _read_previous_models(store, plan, inputs.previous)
    records = merge_records(iterate_messages(store, inputs.records, 0, EdgeRecords))
    records = records._replace(nodes=add_node_ids(store, inputs.graph, records.nodes))
    encoder = fit_encoder(plan.config, records, previous_encoder)
    del records, previous_encoder
    parent_count, _ = get_level_sizes(user_count)
    sample = _embed_users(store, inputs.graph, encoder, 0, min(user_count, parent_count * SAMPLES_PER_CENTROID))
    first_level, previous_second_level = train_first_level(sample, parent_count, plan.config.seed, previous_quantizer)
    return TrainResult(
        write_pieces(store, "encoder", encoder.to_arrays()),
        write_columns(store, "first-level", task, Codebook(first_level)),
        write_columns(store, "previous-second-level", task, Codebook(previous_second_level)),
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
    return write_shuffle(store, "residuals", task, residuals, np.searchsorted(residuals.parents, parent_boundaries))


class CodebookInputs(NamedTuple):
    residuals: Sequence[FileReference]
    previous_second_level: FileReference
    parent_boundaries: NDArray[np.int64]
    branch_count: int
    seed: int


def train_codebooks(store: Store, inputs: CodebookInputs, task: int) -> FileReference:
    (parents, vectors), _ = read_shuffle(store, RowFiles(inputs.residuals), task, _Residuals)
    start, end = inputs.parent_boundaries[task : task + 2].tolist()
    previous = Codebook(**store.read_arrays(inputs.previous_second_level)).centroids[start:end]
    centroids = train_second_level(vectors, parents - start, end - start, inputs.branch_count, inputs.seed, previous)
    return write_columns(store, "second-level", task, Codebook(centroids))
