"""The stages that assign codes and write the serving files."""

from collections.abc import Iterator, Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.build.edge_stages import PageRankResult
from coengage.build.executor import Store
from coengage.build.index_stages import Nodes, ScoredItems
from coengage.build.model_stages import Models, create_encoder_features, read_encoder, read_quantizer
from coengage.build.plan import Plan, split_evenly
from coengage.build.tables import (
    concatenate_columns,
    read_columns,
    read_lists,
    read_messages,
    select_columns,
    slice_ids,
    split_columns,
    write_columns,
    write_messages,
)
from coengage.core.config.ranking import RankingConfig
from coengage.core.files import FileReference
from coengage.core.ids import get_slots, hash_rows
from coengage.core.rows import NeighborLists, compute_offsets
from coengage.core.slots import get_shard_slots
from coengage.graph.aggregation import Histories
from coengage.graph.budgets import SamplingBudget, get_lengths
from coengage.graph.lists import (
    concatenate_lists,
    get_entry_positions,
    repeat_rows,
    slice_rows,
    take_rows,
    truncate_rows,
)
from coengage.graph.pagerank import NodeType
from coengage.graph.selection import select_top
from coengage.graph.sorting import find_distinct, sort_lexically
from coengage.graph.weights import compute_decay, compute_popularity_terms
from coengage.model.quantizer import Quantizer, assign_item_codes, assign_user_codes
from coengage.retrieval.encoders import (
    encode_cluster_lists,
    encode_common,
    encode_item_ids,
    encode_item_lists,
    encode_users,
)
from coengage.retrieval.formats import POPULAR_LENGTH

_HOT_SHARE = 0.01
_MAX_HOT_ITEMS = 250_000


class Embeddings(NamedTuple):
    vectors: NDArray[np.float16]
    codes: NDArray[np.uint32]


class ClusterTerms(NamedTuple):
    clusters: NDArray[np.uint32]
    items: NDArray[np.uint32]
    weights: NDArray[np.float32]


class _HotLists(NamedTuple):
    items: NDArray[np.uint32]
    lists: NeighborLists


class EncodeInputs(NamedTuple):
    plan: Plan
    shard_count: int
    nodes: Sequence[Sequence[FileReference]]  # By NodeType and partition.
    histories: Sequence[FileReference]
    ranks: Sequence[PageRankResult]
    models: Models


class ShardFile(NamedTuple):
    shard: int
    node_count: int
    file: FileReference


class EncodedUsers(NamedTuple):
    records: list[ShardFile]
    embeddings: FileReference
    cluster_terms: FileReference


class EncodedItems(NamedTuple):
    ids: list[ShardFile]
    lists: list[ShardFile]
    embeddings: FileReference
    hot_lists: FileReference


def _split_shards(hashes: NDArray[np.uint64], shard_count: int) -> Iterator[tuple[int, int, int]]:
    """Yield the shard, start and end of each shard's non-empty range of the sorted `hashes`."""
    first_slots = [get_shard_slots(shard, shard_count).start for shard in range(shard_count + 1)]
    ranges = enumerate(pairwise(np.searchsorted(get_slots(hashes), first_slots).tolist()))
    return ((shard, start, end) for shard, (start, end) in ranges if end > start)


def get_cluster_boundaries(plan: Plan, models: Models) -> NDArray[np.int64]:
    """Return the first cluster of each task that ranks clusters' items, then the cluster count."""
    return split_evenly(models.cluster_count, plan.partition_count)


def _embed_partition(
    store: Store, inputs: EncodeInputs, node_type: NodeType, partition: int
) -> tuple[Nodes, NeighborLists, NDArray[np.float32]]:
    """Return a partition's nodes, their same-type PageRank lists and their embeddings."""
    nodes = read_columns(store, inputs.nodes[node_type][partition], Nodes)
    neighbors = [read_lists(store, file) for file in inputs.ranks[partition].neighbors[node_type]]
    encoder = read_encoder(store, inputs.plan, inputs.models.encoder)
    indexes = inputs.plan.get_indexes(node_type, partition)
    vectors = encoder.encode(create_encoder_features(node_type, indexes, nodes.degrees, neighbors))
    return nodes, neighbors[node_type], vectors


def compute_cluster_terms(
    histories: Histories, codes: NDArray[np.uint32], newest_time: int, ranking: RankingConfig, budget: SamplingBudget
) -> ClusterTerms:
    """Return the contributions of the users' newest items to their clusters' top items, ordered by cluster."""
    weights = compute_popularity_terms(histories, compute_decay(histories.timestamps, newest_time, ranking))
    terms = ClusterTerms(repeat_rows(codes, histories.offsets), histories.items, weights)
    entries = np.flatnonzero((get_entry_positions(histories.offsets) < budget.segment_length) & (weights > 0))
    return select_columns(terms, entries[sort_lexically(terms.clusters[entries])])


def rank_cluster_items(terms: ClusterTerms, clusters: range, list_length: int) -> NeighborLists:
    keys, positions = find_distinct(terms.clusters.astype(np.int64) << 32 | terms.items)
    offsets = np.searchsorted(keys, np.arange(clusters.start, clusters.stop + 1) << 32)
    sums = NeighborLists(offsets, keys.astype(np.uint32), np.bincount(positions, terms.weights).astype(np.float32))
    return select_top(sums, list_length)


def _split_cluster_terms(inputs: EncodeInputs, histories: Histories, codes: NDArray[np.uint32]) -> list[ClusterTerms]:
    plan = inputs.plan
    terms = compute_cluster_terms(histories, codes, plan.newest_time, plan.ranking, plan.sampling)
    return split_columns(terms, np.searchsorted(terms.clusters, get_cluster_boundaries(plan, inputs.models)))


def _encode_users(store: Store, inputs: EncodeInputs, quantizer: Quantizer, partition: int) -> EncodedUsers:
    plan = inputs.plan
    nodes, neighbors, vectors = _embed_partition(store, inputs, NodeType.USER, partition)
    neighbors = truncate_rows(neighbors, get_lengths(nodes.degrees, plan.lists.min_served_users, plan.lists.neighbors))
    hashes = hash_rows(nodes.ids, 0)
    codes = assign_user_codes(quantizer, vectors, hashes)
    histories = read_columns(store, inputs.histories[partition], Histories)
    files = []
    for shard, start, end in _split_shards(hashes, inputs.shard_count):
        offsets = histories.offsets[start : end + 1]
        arrays = encode_users(
            plan.get_first_index(NodeType.USER, partition) + start,
            slice_ids(nodes.ids, start, end),
            codes[start:end],
            select_columns(histories, slice(offsets[0], offsets[-1]))._replace(offsets=offsets - offsets[0]),
            slice_rows(neighbors, start, end),
        )
        files.append(ShardFile(shard, end - start, store.write_arrays(f"users/{partition}-{shard}", arrays)))
    return EncodedUsers(
        files,
        write_columns(store, "user-embeddings", partition, Embeddings(vectors.astype(np.float16), codes[:, 0])),
        write_messages(store, "cluster-terms", partition, _split_cluster_terms(inputs, histories, codes[:, 0])),
    )


def _encode_items(store: Store, inputs: EncodeInputs, quantizer: Quantizer, partition: int) -> EncodedItems:
    nodes, neighbors, vectors = _embed_partition(store, inputs, NodeType.ITEM, partition)
    codes = assign_item_codes(quantizer, vectors)
    first_item = inputs.plan.get_first_index(NodeType.ITEM, partition)
    id_files, list_files = [], []
    for shard, start, end in _split_shards(hash_rows(nodes.ids, 0), inputs.shard_count):
        ids = slice_ids(nodes.ids, start, end)
        arrays = encode_item_ids(first_item + start, ids, codes[start:end], nodes.degrees[start:end])
        id_files.append(ShardFile(shard, end - start, store.write_arrays(f"item-ids/{partition}-{shard}", arrays)))
        arrays = encode_item_lists(first_item + start, slice_rows(neighbors, start, end))
        list_files.append(ShardFile(shard, end - start, store.write_arrays(f"item-lists/{partition}-{shard}", arrays)))
    hot_count = min(int(len(codes) * _HOT_SHARE), _MAX_HOT_ITEMS // inputs.plan.partition_count)
    hot_rows = sort_lexically(nodes.degrees)[::-1][: hot_count if inputs.shard_count > 1 else 0]
    hot_lists = take_rows(neighbors, hot_rows, inputs.plan.lists.max_item_neighbors)
    return EncodedItems(
        id_files,
        list_files,
        write_columns(store, "item-embeddings", partition, Embeddings(vectors.astype(np.float16), codes)),
        write_messages(
            store, "hot-lists", partition, [_HotLists((hot_rows + first_item).astype(np.uint32), hot_lists)]
        ),
    )


def encode_partition(store: Store, inputs: EncodeInputs, partition: int) -> tuple[EncodedUsers, EncodedItems]:
    quantizer = read_quantizer(store, inputs.models)
    return _encode_users(store, inputs, quantizer, partition), _encode_items(store, inputs, quantizer, partition)


class CommonInputs(NamedTuple):
    plan: Plan
    shard_count: int
    models: Models
    users: Sequence[EncodedUsers]
    items: Sequence[EncodedItems]
    popular: Sequence[FileReference]


def write_cluster_lists(store: Store, inputs: CommonInputs, task: int) -> FileReference:
    files = [users.cluster_terms for users in inputs.users]
    terms = concatenate_columns(read_messages(store, files, task, ClusterTerms))
    first_cluster, end_cluster = get_cluster_boundaries(inputs.plan, inputs.models)[task : task + 2].tolist()
    top_items = rank_cluster_items(terms, range(first_cluster, end_cluster), inputs.plan.lists.cluster_items)
    return store.write_arrays(f"cluster-lists/{task}", encode_cluster_lists(first_cluster, top_items))


def _get_shard_boundaries(files: Sequence[ShardFile], shard_count: int) -> NDArray[np.int64]:
    node_counts = np.zeros(shard_count, np.int64)
    for file in files:
        node_counts[file.shard] += file.node_count
    return compute_offsets(node_counts)


def write_common_file(store: Store, inputs: CommonInputs, task: int) -> FileReference:
    messages = read_messages(store, inputs.popular, 0, ScoredItems)
    for sender, message in enumerate(messages):
        message.items[:] += inputs.plan.get_first_index(NodeType.ITEM, sender)
    popular = concatenate_columns(messages)
    hot_parts = read_messages(store, [items.hot_lists for items in inputs.items], 0, _HotLists)
    user_files = [file for users in inputs.users for file in users.records]
    item_files = [file for items in inputs.items for file in items.lists]
    arrays = encode_common(
        user_boundaries=_get_shard_boundaries(user_files, inputs.shard_count),
        item_boundaries=_get_shard_boundaries(item_files, inputs.shard_count),
        cluster_count=inputs.models.cluster_count,
        branch_count=inputs.models.branch_count,
        popular=select_top(NeighborLists(np.array([0, len(popular.items)]), *popular), POPULAR_LENGTH),
        hot_items=np.concatenate([part.items for part in hot_parts]),
        hot_lists=concatenate_lists([part.lists for part in hot_parts]),
    )
    return store.write_arrays(f"common/{task}", arrays)
