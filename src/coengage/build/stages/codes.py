"""The stages that assign codes, and write the serving files that depend on them."""

import threading
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.build.executor import RowFiles, Store
from coengage.build.plan import Plan, find_overlapping_parts
from coengage.build.stages.edges import read_histories
from coengage.build.stages.indexes import Nodes
from coengage.build.stages.lists import ListInputs, ListResult, ShardFile, split_shards
from coengage.build.stages.models import (
    Models,
    RecordInputs,
    add_node_ids,
    create_encoder_features,
    read_encoder,
    read_quantizer,
)
from coengage.build.tables import (
    fetch_common_rows,
    read_columns,
    read_lists,
    restore_columns,
    slice_ids,
    write_columns,
    write_lists,
)
from coengage.config.ranking import RankingConfig
from coengage.core.files import FileReference
from coengage.core.ids import hash_rows
from coengage.core.row_gather import copy_rows
from coengage.core.rows import NeighborLists, Rows
from coengage.core.slots import SLOT_COUNT
from coengage.graph.aggregation import Histories
from coengage.graph.budgets import SamplingBudget
from coengage.graph.lists import (
    repeat_rows,
    take_rows,
)
from coengage.graph.packing import concatenate_rows, unpack_lists
from coengage.graph.pagerank import NodeType
from coengage.graph.selection import select_top
from coengage.graph.sorting import find_distinct, sort_lexically
from coengage.graph.weights import compute_decay, compute_popularity_terms, find_trusted_users
from coengage.index.encoders import (
    encode_cluster_lists,
    encode_item_ids,
    encode_user_ids,
)
from coengage.model.interface import Encoder, encode_nodes
from coengage.model.quantizer import NO_CODE, Quantizer, assign_item_codes, assign_user_codes

_MODEL_LOCK = threading.Lock()


class Embeddings(NamedTuple):
    vectors: NDArray[np.float16]


class Codes(NamedTuple):
    codes: NDArray[np.uint32]  # A user has a row, which starts with the home cluster.


class ClusterTerms(NamedTuple):
    clusters: NDArray[np.uint32]
    items: NDArray[np.uint32]
    weights: NDArray[np.float32]


@dataclass(frozen=True)
class EncodeInputs:
    graph: ListInputs
    ranks: Sequence[ListResult]
    models: Models
    records: RecordInputs
    _loaded_models: list[tuple[Encoder | None, Quantizer]] = field(default_factory=list)

    def load_models(self, store: Store) -> tuple[Encoder, Quantizer]:
        """A worker's tasks share one copy, except of a custom encoder, which need not be thread-safe."""
        plan, files = self.graph.plan, self.models.files
        with _MODEL_LOCK:
            if not self._loaded_models:
                encoder = None if plan.config.has_custom_encoder else read_encoder(store, plan, files.encoder)
                self._loaded_models.append((encoder, read_quantizer(store, files)))
        [(encoder, quantizer)] = self._loaded_models
        return encoder or read_encoder(store, plan, files.encoder), quantizer


class TermFile(NamedTuple):
    file: FileReference  # One list for each cluster.
    boundaries: NDArray[np.int64]  # Splits the clusters into ranges with equal shares of the terms.


class EncodeResult(NamedTuple):
    codes: list[FileReference]  # By NodeType.
    embeddings: list[FileReference]  # Only those of a custom encoder, which an export can't run.
    cluster_terms: TermFile


def get_cluster_boundaries(terms: Sequence[TermFile]) -> NDArray[np.int64]:
    """Return the first cluster of each task that ranks clusters' items, then the cluster count."""
    means = np.mean([part.boundaries for part in terms], axis=0)
    boundaries = np.interp(np.linspace(0, 1, len(terms) + 1), np.linspace(0, 1, len(means)), means)
    return np.unique(boundaries.astype(np.int64))


def compute_cluster_terms(
    histories: Histories, codes: NDArray[np.uint32], newest_time: int, ranking: RankingConfig, budget: SamplingBudget
) -> ClusterTerms:
    """Return the contributions of the users' newest items to their clusters' top items, ordered by cluster."""
    weights = compute_popularity_terms(histories, compute_decay(histories.timestamps, newest_time, ranking))
    users = np.flatnonzero(find_trusted_users(histories) & (codes != NO_CODE))
    users = users[sort_lexically(codes[users])]
    terms = take_rows(NeighborLists(histories.offsets, histories.items, weights), users, budget.segment_length)
    return ClusterTerms(repeat_rows(codes[users], terms.offsets), terms.indexes, terms.weights)


def rank_cluster_items(terms: ClusterTerms, clusters: range, list_length: int) -> NeighborLists:
    keys, positions = find_distinct(terms.clusters.astype(np.int64) << 32 | terms.items)
    offsets = np.searchsorted(keys, np.arange(clusters.start, clusters.stop + 1) << 32)
    sums = NeighborLists(offsets, keys.astype(np.uint32), np.bincount(positions, terms.weights).astype(np.float32))
    return select_top(sums, list_length)


def _write_cluster_terms(store: Store, inputs: EncodeInputs, codes: NDArray[np.uint32], partition: int) -> TermFile:
    plan, histories = inputs.graph.plan, read_histories(store, inputs.graph.histories[partition])
    terms = compute_cluster_terms(histories, codes, plan.newest_time, plan.ranking, plan.sampling)
    clusters = np.arange(inputs.models.cluster_count + 1)
    lists = NeighborLists(np.searchsorted(terms.clusters, clusters), terms.items, terms.weights)
    costs = lists.offsets + clusters
    boundaries = np.searchsorted(costs, np.linspace(0, costs[-1], min(plan.partition_count, SLOT_COUNT) + 1))
    return TermFile(write_lists(store, "cluster-terms", partition, lists), boundaries)


def encode_partition(store: Store, inputs: EncodeInputs, partition: int) -> EncodeResult:
    def embed_nodes(node_type: NodeType) -> tuple[Nodes, NDArray[np.float32]]:
        nodes = read_columns(store, inputs.graph.get_node_file(node_type, partition), Nodes)
        files, indexes = inputs.ranks[partition].neighbors[node_type], plan.get_indexes(node_type, partition)
        features = create_encoder_features(
            plan.config, node_type, indexes, nodes.degrees, lambda target: read_lists(store, files[target])
        )
        vectors = encode_nodes(encoder, add_node_ids(store, inputs.records, features))
        if plan.config.has_custom_encoder:
            embedding_files.append(write_embeddings(store, node_type, partition, vectors))
        return nodes, vectors

    plan, (encoder, quantizer) = inputs.graph.plan, inputs.load_models(store)
    embedding_files: list[FileReference] = []
    item_codes = assign_item_codes(quantizer, embed_nodes(NodeType.ITEM)[1])
    users, vectors = embed_nodes(NodeType.USER)
    user_codes = assign_user_codes(quantizer, vectors, hash_rows(users.ids, 0))
    code_files = [
        write_columns(store, f"{node_type.name.lower()}-codes", partition, Codes(codes))
        for node_type, codes in zip(NodeType, (user_codes, item_codes), strict=True)
    ]
    # A user without an embedding has an arbitrary cluster, whose top items that user must not affect.
    term_codes = np.where(vectors.any(axis=1), user_codes[:, 0], NO_CODE)
    return EncodeResult(code_files, embedding_files, _write_cluster_terms(store, inputs, term_codes, partition))


def write_embeddings(store: Store, node_type: NodeType, partition: int, vectors: NDArray[np.float32]) -> FileReference:
    embeddings = Embeddings(vectors.astype(np.float16))
    return write_columns(store, f"{node_type.name.lower()}-embeddings", partition, embeddings)


class IdInputs(NamedTuple):
    plan: Plan
    node_type: NodeType
    shard_count: int  # 1 for the items.
    nodes: Sequence[FileReference]
    codes: Sequence[FileReference]


def write_id_tables(store: Store, inputs: IdInputs, task: int) -> list[ShardFile]:
    """Cover one partition, or all partitions of one slot, because an ID table covers whole slots."""
    plan, node_type, files = inputs.plan, inputs.node_type, []
    partitions = find_overlapping_parts(task, min(plan.partition_count, SLOT_COUNT), plan.partition_count)
    parts = [restore_columns(Nodes, store.read_arrays(inputs.nodes[partition])) for partition in partitions]
    ids = Rows._make(np.require(array, requirements="W") for array in concatenate_rows([part.ids for part in parts]))
    degrees = np.concatenate([part.degrees for part in parts])
    codes = np.concatenate([store.read_arrays(inputs.codes[partition])["codes"] for partition in partitions])
    codes[degrees == 0] = NO_CODE
    for shard, start, end in split_shards(ids, inputs.shard_count):
        part = plan.get_first_index(node_type, partitions[0]) + start, slice_ids(ids, start, end), codes[start:end]
        arrays = encode_user_ids(*part) if node_type == NodeType.USER else encode_item_ids(*part, degrees[start:end])
        name = f"{node_type.name.lower()}-ids/{partitions[0]}-{shard}"
        files.append(ShardFile(shard, end - start, store.write_arrays(name, arrays)))
    return files


class ClusterInputs(NamedTuple):
    terms: RowFiles
    boundaries: NDArray[np.int64]
    list_length: int
    item_count: int


def write_cluster_lists(store: Store, inputs: ClusterInputs, task: int) -> FileReference:
    clusters = range(*inputs.boundaries[task : task + 2])
    rows = np.array(clusters, np.uint32)
    lists = unpack_lists(copy_rows(fetch_common_rows(store, inputs.terms, clusters)))
    terms = ClusterTerms(
        repeat_rows(np.tile(rows, len(inputs.terms.files)), lists.offsets), lists.indexes, lists.weights
    )
    top_items = rank_cluster_items(terms, clusters, inputs.list_length)
    return store.write_arrays(
        f"cluster-lists/{task}", encode_cluster_lists(clusters.start, top_items, inputs.item_count)
    )
