"""Scores ranking parameters on the validation sample, with the kernels that build and serve."""

import math
import tempfile
from bisect import bisect
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.build.executor import Store
from coengage.build.local_executor import LocalStore
from coengage.build.model_stages import create_encoder_features
from coengage.build.serving_stages import compute_cluster_terms, rank_cluster_items
from coengage.build.tables import concatenate_columns, read_columns
from coengage.build.tuning_sample import ValidationSample
from coengage.core.array_file import Arrays
from coengage.core.config.ranking import RankingConfig
from coengage.core.files import FileReference
from coengage.core.manifest import Manifest
from coengage.core.ranking_metrics import ItemLists, compute_head_share, find_hits
from coengage.core.rows import NeighborLists
from coengage.graph.budgets import LARGE_LISTS, LARGE_SAMPLING, get_list_budget, get_sampling_budget
from coengage.graph.lists import create_empty_lists, scale_rows, take_rows
from coengage.graph.pagerank import NodeType, compute_transition_factors
from coengage.graph.products import NO_INDEX
from coengage.graph.records import NodeFeatures, join_records, sample_edges
from coengage.graph.selection import select_top
from coengage.graph.single_block import TypedGraph, build_typed_graph
from coengage.graph.weights import compute_item_statistics
from coengage.model.encoder import NeighborEncoder
from coengage.model.quantizer import assign_user_codes, train_quantizer
from coengage.retrieval.encoders import (
    encode_cluster_lists,
    encode_common,
    encode_item_ids,
    encode_item_lists,
    encode_users,
)
from coengage.retrieval.formats import POPULAR_LENGTH
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.requests import DEFAULT_COUNT

_MAX_PAGERANK_EDGES = 2_000_000  # In a denser graph the first hop ranks almost alike, at half a trial's cost.
_THREADS_PER_GROUP = 4  # One group of a round has about ten rankings, and the others one.
_CUTOFF_WEIGHTS = {20: 0.2, 50: 0.2, 200: 0.6}
_COST_PER_BUDGET_DOUBLING = 0.003  # In units of log recall.
_MAX_HEAD_LIMIT_COST = 0.022
_COST_DEVIATION = 0.5  # Per validation user: a small sample cannot show that a cost is low.
_MAX_HEAD_RATIO = 0.95


class _Trial(NamedTuple):
    score: float  # The weighted log recall, less the cost of the requests.
    head_ratio: float  # The most popular items' share of the candidates, relative to their share of the engagements.
    user_count: int


class TrialInputs(NamedTuple):
    sample: FileReference
    codes: FileReference
    groups: Sequence[Sequence[RankingConfig]]  # A group's members differ only in what a request reads.


def write_sample_codes(store: Store, inputs: tuple[FileReference, RankingConfig], task: int) -> FileReference:
    """Cluster the sampled users once, without the held-out items."""
    histories = read_columns(store, inputs[0], ValidationSample).histories
    graph = build_typed_graph(histories, inputs[1], LARGE_SAMPLING, LARGE_LISTS)
    item_neighbors = [graph.compute_neighbors(nodes, NodeType.ITEM) for nodes in graph.nodes]

    def get_features(node_type: NodeType, indexes: NDArray[np.uint32]) -> NodeFeatures:
        neighbors = create_empty_lists(len(indexes)), take_rows(item_neighbors[node_type], indexes, NO_INDEX)
        return create_encoder_features(node_type, indexes, graph.nodes[node_type].degrees[indexes], neighbors)

    generator, users = np.random.default_rng(0), graph.nodes[NodeType.USER].indexes
    edges = [sample_edges(nodes, target, len(users), generator) for nodes in graph.nodes for target in NodeType]
    encoder = NeighborEncoder.fit(join_records(concatenate_columns(edges), get_features), 0)
    vectors = encoder.encode(get_features(NodeType.USER, users))
    codes = assign_user_codes(train_quantizer(vectors, len(users), 0), vectors, users.astype(np.uint64))
    return store.write_arrays(f"validation-codes/{task}", {"codes": codes})


def _compute_item_lists(graph: TypedGraph) -> NeighborLists:
    items = graph.nodes[NodeType.ITEM]
    if len(items.edges[NodeType.ITEM].indexes) <= _MAX_PAGERANK_EDGES:
        return graph.compute_neighbors(items, NodeType.ITEM)
    return scale_rows(items.edges[NodeType.ITEM], compute_transition_factors(items)[NodeType.ITEM])


def _encode_serving_files(sample: ValidationSample, codes: NDArray[np.uint32], ranking: RankingConfig) -> list[Arrays]:
    histories, item_count, user_count = sample.histories, sample.item_ids.row_count, len(sample.users)
    sampling = get_sampling_budget(len(histories.items))._replace(window_count=0)  # No U-U edges.
    budget = get_list_budget(len(codes) + item_count)
    graph = build_typed_graph(histories, ranking, sampling, budget)
    items, newest_time, cluster_count = graph.nodes[NodeType.ITEM], histories.timestamps.max(), codes[:, 0].max() + 1
    popularity = compute_item_statistics(histories, newest_time, ranking).popularity
    cluster_terms = compute_cluster_terms(histories, codes[:, 0], newest_time, ranking, sampling)
    return [
        encode_item_ids(0, sample.item_ids, np.zeros(item_count, np.uint32), items.degrees),
        encode_item_lists(0, _compute_item_lists(graph)),
        encode_users(0, sample.user_ids, codes[sample.users], sample.user_histories, create_empty_lists(user_count)),
        encode_cluster_lists(0, rank_cluster_items(cluster_terms, range(cluster_count), budget.cluster_items)),
        encode_common(
            user_boundaries=[0, user_count],
            item_boundaries=[0, item_count],
            cluster_count=cluster_count,
            branch_count=1,
            popular=select_top(NeighborLists(np.array([0, item_count]), items.indexes, popularity), POPULAR_LENGTH),
            hot_items=items.indexes[:0],
            hot_lists=create_empty_lists(0),
        ),
    ]


def _evaluate_ranking(manifest: Manifest, directory: Path, sample: ValidationSample, ranking: RankingConfig) -> _Trial:
    engine = LocalEngine(manifest.model_copy(update={"ranking": ranking}), directory)
    candidates = ItemLists(*engine.rank(sample.user_ids.to_arrow().to_pylist(), 0)[:2])
    hits, degrees = find_hits(candidates, sample.held_out), np.bincount(sample.histories.items)
    recall = sum(weight * math.log(hits.compute_recall(cutoff) + 1e-4) for cutoff, weight in _CUTOFF_WEIGHTS.items())
    return _Trial(
        recall - _COST_PER_BUDGET_DOUBLING * math.log2(ranking.entry_budget),
        compute_head_share(candidates.items, degrees) / compute_head_share(sample.histories.items, degrees),
        len(sample.users),
    )


@contextmanager
def _serve_sample(store: Store, inputs: TrialInputs, task: int) -> Iterator[Callable[[RankingConfig], _Trial]]:
    """Build the graph of a group, and yield the function that evaluates a ranking on it."""
    sample, rankings = read_columns(store, inputs.sample, ValidationSample), inputs.groups[task]
    serving_files = _encode_serving_files(sample, store.read_arrays(inputs.codes)["codes"], rankings[0])
    with tempfile.TemporaryDirectory(prefix="coengage-") as directory:
        trial_store = LocalStore(Path(directory), "trial")
        manifest = Manifest(
            build_id=trial_store.build_id,
            log_offset=0,
            cut_time_ms=0,
            event_count=0,
            event_checksum="",
            user_count=len(sample.users),
            item_count=sample.item_ids.row_count,
            event_weights={},
            ranking=rankings[0],
            common_files=[],
            shard_files=[[trial_store.write_arrays("serving", arrays) for arrays in serving_files]],
            export_files=[],
        )
        yield partial(_evaluate_ranking, manifest, trial_store.directory, sample)


def score_rankings(store: Store, inputs: TrialInputs, task: int) -> list[float]:
    with _serve_sample(store, inputs, task) as evaluate, ThreadPoolExecutor(_THREADS_PER_GROUP) as pool:
        return [trial.score for trial in pool.map(evaluate, inputs.groups[task])]


def limit_head_items(store: Store, inputs: TrialInputs, task: int) -> RankingConfig:
    """Set the mildest `head_limit` that ends the overexposure of popular items, unless it costs too much recall."""
    [ranking] = inputs.groups[task]

    def set_limit(item_count: int) -> RankingConfig:
        return ranking.model_copy(update={"head_limit": item_count / DEFAULT_COUNT})

    with _serve_sample(store, inputs, task) as evaluate:
        unlimited = evaluate(ranking)
        if unlimited.head_ratio <= _MAX_HEAD_RATIO:
            return ranking
        item_counts = range(1, DEFAULT_COUNT // 2)
        limited = set_limit(
            bisect(item_counts, _MAX_HEAD_RATIO, key=lambda count: evaluate(set_limit(count)).head_ratio)
        )
        cost = unlimited.score - evaluate(limited).score + _COST_DEVIATION / math.sqrt(unlimited.user_count)
        return limited if cost < _MAX_HEAD_LIMIT_COST else ranking
