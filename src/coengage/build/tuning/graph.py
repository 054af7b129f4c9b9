"""The item lists of a tuning trial, from the kernels of a build and the part of the I-I join that all trials share."""

from collections.abc import Callable, Sequence
from functools import partial
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.build.plan import split_evenly
from coengage.build.tables import select_columns
from coengage.build.tuning.sample import ValidationSample
from coengage.config.ranking import RankingConfig
from coengage.core.rows import NO_INDEX, NeighborLists, compute_offsets
from coengage.graph.budgets import ListBudget, SamplingBudget, get_lengths, get_list_budget, get_sampling_budget
from coengage.graph.coengagement import MAX_DEGREE_WITH_USER_EDGES, compute_item_edges
from coengage.graph.lists import scale_rows, truncate_rows
from coengage.graph.packing import MIN_ENTRY_BYTES
from coengage.graph.pagerank import NodeType, SourceNodes, compute_transition_factors
from coengage.graph.products import Operand, References
from coengage.graph.sampling import UserSample, create_item_features, sample_users
from coengage.graph.single_block import TypedGraph, build_typed_graph, create_operand, summarize_log
from coengage.graph.weights import (
    ItemStatistics,
    LogSummary,
    compute_item_statistics,
    find_newest_time,
    raise_degrees,
    sharpen_edges,
)

_MAX_PAGERANK_EDGES = 2_000_000  # In a denser graph the first hop ranks almost alike, at half a trial's cost.
_BYTES_PER_PAGERANK_EDGE = 100
_BLOCK_COUNT = 4


class SharedJoin(NamedTuple):
    """The operands of the I-I join, without the weights that a ranking determines."""

    uses_pagerank: NDArray[np.bool_]  # One element.
    references: References  # Of the validation users' items only, for a `user_exponent` of 0.
    user_degrees: NDArray[np.uint32]  # By reference.


class ListBlock(NamedTuple):
    """Consecutive items, whose lists can be computed independently of the other blocks."""

    first_item: int
    compute_lists: Callable[[], list[NeighborLists]]  # By ranking.


def get_budgets(sample: ValidationSample) -> tuple[SamplingBudget, ListBudget]:
    offsets, items, *_ = sample.histories
    sampling = get_sampling_budget(len(items))._replace(user_term_count=0)  # No U-U edges.
    return sampling, get_list_budget(len(offsets) - 1 + sample.item_ids.row_count)


def _mark_seeds(sample: ValidationSample) -> NDArray[np.bool_]:
    return np.bincount(sample.user_histories.items, minlength=sample.item_ids.row_count) > 0


def _sample_users(
    sample: ValidationSample, statistics: ItemStatistics, log: LogSummary, ranking: RankingConfig
) -> UserSample:
    sampling, _ = get_budgets(sample)
    features, _ = create_item_features(statistics, log.pair_count, ranking, sampling)
    return sample_users(sample.histories, 0, features, log, ranking, sampling, edge_cap=0, seed=0)


def prepare_join(sample: ValidationSample, task_memory: float = np.inf) -> SharedJoin:
    ranking, budget = RankingConfig(user_exponent=0), get_budgets(sample)[1]
    statistics = compute_item_statistics(sample.histories, 0, ranking)
    users, degrees = _sample_users(sample, statistics, summarize_log(sample.histories, 0), ranking), statistics.degrees
    joined = select_columns(users.engagements, np.flatnonzero(users.engagements.probabilities))
    segment_lengths = np.diff(users.segments.offsets) // MIN_ENTRY_BYTES
    term_counts = np.bincount(joined.items, segment_lengths[joined.segments] - 1, len(degrees))
    caps = get_lengths(degrees, budget.min_item_edges, budget.max_item_edges).clip(max=len(degrees))
    joined = select_columns(joined, np.flatnonzero(_mark_seeds(sample)[joined.items]))
    offsets, time_positions = compute_offsets(np.bincount(joined.items, minlength=len(degrees))), joined.time_positions
    max_edge_count = min(_MAX_PAGERANK_EDGES, task_memory / _BYTES_PER_PAGERANK_EDGE)
    weights = joined.weights
    return SharedJoin(
        np.minimum(term_counts, caps).sum(keepdims=True) <= max_edge_count,
        References(offsets, joined.segments, weights, time_positions.astype(np.uint16), weights / joined.probabilities),
        np.diff(sample.histories.offsets).astype(np.uint32)[joined.users],
    )


def _change_edge_exponent(items: SourceNodes, previous: RankingConfig, ranking: RankingConfig) -> SourceNodes:
    if ranking is previous:
        return items
    ratio = ranking.model_copy(update={"edge_exponent": ranking.edge_exponent / previous.edge_exponent})
    return items._replace(edges=(items.edges[NodeType.USER], sharpen_edges(items.edges[NodeType.ITEM], ratio)))


def _compute_pagerank_lists(
    sample: ValidationSample, log: LogSummary, rankings: Sequence[RankingConfig]
) -> list[NeighborLists]:
    graph = build_typed_graph(sample.histories, rankings[0], *get_budgets(sample), log)
    max_lengths, lists = _mark_seeds(sample) * NO_INDEX, []
    for ranking in rankings:
        items = _change_edge_exponent(graph.nodes[NodeType.ITEM], rankings[0], ranking)
        seeds = items._replace(edges=[truncate_rows(edges, max_lengths) for edges in items.edges])
        sharpened_graph = TypedGraph((graph.nodes[NodeType.USER], items), ranking, graph.budget)
        lists.append(sharpened_graph.compute_neighbors(seeds, NodeType.ITEM))
    return lists


def _compute_first_hops(
    references: References,
    segments: Operand,
    degrees: NDArray[np.uint32],
    rankings: Sequence[RankingConfig],
    budget: ListBudget,
    start: int,
    end: int,
) -> list[NeighborLists]:
    items, degrees = np.arange(start, end, dtype=np.uint32), degrees[start:end]
    edges = compute_item_edges(items, degrees, references.slice_sources(start, end), segments, rankings[0], budget)
    # Only the presence of I-U edges affects the first hop.
    offsets = compute_offsets(degrees <= MAX_DEGREE_WITH_USER_EDGES)
    user_edges = NeighborLists(offsets, np.zeros(offsets[-1], np.uint32), np.ones(offsets[-1], np.float32))
    nodes = SourceNodes(NodeType.ITEM, items, degrees, (user_edges, edges))
    return [
        scale_rows(variant.edges[NodeType.ITEM], compute_transition_factors(variant)[NodeType.ITEM])
        for variant in (_change_edge_exponent(nodes, rankings[0], ranking) for ranking in rankings)
    ]


def plan_item_lists(
    sample: ValidationSample, join: SharedJoin, statistics: ItemStatistics, rankings: Sequence[RankingConfig]
) -> list[ListBlock]:
    """Plan the lists of the validation users' items. `rankings` differ only in `edge_exponent`, and share one join."""
    ranking = rankings[0]
    newest_time = find_newest_time(np.append(sample.histories.timestamps, sample.held_out_times), ranking)
    log = summarize_log(sample.histories, newest_time)
    if join.uses_pagerank[0]:
        return [ListBlock(0, partial(_compute_pagerank_lists, sample, log, rankings))]
    references, factors = join.references, raise_degrees(join.user_degrees, ranking.user_exponent)
    references = references._replace(
        weights=factors * references.weights, repeat_weights=factors * references.repeat_weights
    )
    segments = create_operand(_sample_users(sample, statistics, log, ranking).segments, len(statistics.degrees))
    compute_lists = partial(
        _compute_first_hops, references, segments, statistics.degrees, rankings, get_budgets(sample)[1]
    )
    boundaries = split_evenly(len(statistics.degrees), _BLOCK_COUNT).tolist()
    return [ListBlock(start, partial(compute_lists, start, end)) for start, end in pairwise(boundaries)]
