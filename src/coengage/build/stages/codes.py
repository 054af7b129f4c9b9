"""The stages that assign codes, and write the serving files that depend on them."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.build.executor import RowFiles, Store
from coengage.build.stages.edges import read_histories
from coengage.build.stages.indexes import Nodes
from coengage.build.stages.lists import ListInputs, ShardFile, split_shards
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
    select_columns,
    slice_ids,
    write_columns,
    write_lists,
)
from coengage.config.ranking import RankingConfig
from coengage.core.files import FileReference
from coengage.core.ids import hash_rows
from coengage.core.row_gather import copy_rows
from coengage.core.rows import NeighborLists
from coengage.core.slots import SLOT_COUNT
from coengage.graph.aggregation import Histories
from coengage.graph.budgets import SamplingBudget
from coengage.graph.lists import (
    get_entry_positions,
    repeat_rows,
)
from coengage.graph.packing import concatenate_rows, unpack_lists
from coengage.graph.pagerank import NodeType
from coengage.graph.selection import select_top
from coengage.graph.sorting import find_distinct, sort_lexically
from coengage.graph.weights import compute_decay, compute_popularity_terms
from coengage.index.encoders import (
    encode_cluster_lists,
    encode_item_ids,
    encode_user_ids,
)
from coengage.model.interface import Encoder, encode_nodes
from coengage.model.quantizer import NO_CODE, assign_item_codes, assign_user_codes


class Embeddings(NamedTuple):
    vectors: NDArray[np.float16]
    codes: NDArray[np.uint32]


class ClusterTerms(NamedTuple):
    clusters: NDArray[np.uint32]
    items: NDArray[np.uint32]
    weights: NDArray[np.float32]


class EncodeInputs(NamedTuple):
    graph: ListInputs
    models: Models
    records: RecordInputs


class TermFile(NamedTuple):
    file: FileReference  # One list for each cluster.
    boundaries: NDArray[np.int64]  # Splits the clusters into ranges with equal shares of the terms.


class EncodeResult(NamedTuple):
    ids: list[list[ShardFile]]  # By NodeType.
    embeddings: list[FileReference]
    cluster_terms: list[TermFile]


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
    terms = ClusterTerms(repeat_rows(codes, histories.offsets), histories.items, weights)
    is_recent = get_entry_positions(histories.offsets) < budget.segment_length
    entries = np.flatnonzero(is_recent & (weights > 0) & (terms.clusters != NO_CODE))
    return select_columns(terms, entries[sort_lexically(terms.clusters[entries])])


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


def _embed_partition(
    store: Store, inputs: EncodeInputs, encoder: Encoder, node_type: NodeType, partition: int
) -> tuple[Nodes, NDArray[np.float32]]:
    """Return a partition's nodes and their embeddings."""
    graph = inputs.graph
    nodes = read_columns(store, graph.nodes[node_type][partition], Nodes)
    files, indexes = graph.ranks[partition].neighbors[node_type], graph.plan.get_indexes(node_type, partition)
    features = create_encoder_features(
        graph.plan.config, node_type, indexes, nodes.degrees, lambda target: read_lists(store, files[target])
    )
    return nodes, encode_nodes(encoder, add_node_ids(store, inputs.records, features))


def _write_id_files(
    store: Store, graph: ListInputs, node_type: NodeType, partitions: range, nodes: Nodes, codes: NDArray[np.uint32]
) -> list[ShardFile]:
    (ids, degrees), first_partition, files = nodes, partitions[0], []
    codes[degrees == 0] = NO_CODE
    for shard, start, end in split_shards(ids, graph.shard_count if node_type == NodeType.USER else 1):
        part = (
            graph.plan.get_first_index(node_type, first_partition) + start,
            slice_ids(ids, start, end),
            codes[start:end],
        )
        arrays = encode_user_ids(*part) if node_type == NodeType.USER else encode_item_ids(*part, degrees[start:end])
        name = f"{node_type.name.lower()}-ids/{first_partition}-{shard}"
        files.append(ShardFile(shard, end - start, store.write_arrays(name, arrays)))
    return files


def encode_slots(store: Store, inputs: EncodeInputs, task: int) -> EncodeResult:
    """Encode one partition, or all partitions of one slot, because an ID table covers whole slots."""
    partition_count = max(inputs.graph.plan.partition_count // SLOT_COUNT, 1)
    partitions = range(task * partition_count, (task + 1) * partition_count)
    encoder = read_encoder(store, inputs.graph.plan, inputs.models.files.encoder)
    quantizer, result = read_quantizer(store, inputs.models.files), EncodeResult([], [], [])
    for node_type in NodeType:
        parts, codes = [], []
        for partition in partitions:
            nodes, vectors = _embed_partition(store, inputs, encoder, node_type, partition)
            parts.append(nodes)
            if node_type == NodeType.USER:
                codes.append(assign_user_codes(quantizer, vectors, hash_rows(nodes.ids, 0)))
                home_codes = codes[-1][:, 0]
                # A user without an embedding has an arbitrary cluster, whose top items that user must not affect.
                term_codes = np.where(vectors.any(axis=1), home_codes, NO_CODE)
                result.cluster_terms.append(_write_cluster_terms(store, inputs, term_codes, partition))
            else:
                codes.append(home_codes := assign_item_codes(quantizer, vectors))
            embeddings = Embeddings(vectors.astype(np.float16), home_codes)
            result.embeddings.append(
                write_columns(store, f"{node_type.name.lower()}-embeddings", partition, embeddings)
            )
        nodes = Nodes(concatenate_rows([part.ids for part in parts]), np.concatenate([part.degrees for part in parts]))
        result.ids.append(_write_id_files(store, inputs.graph, node_type, partitions, nodes, np.concatenate(codes)))
    return result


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
