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
from coengage.graph.aggregation import Histories
from coengage.graph.budgets import ListBudget, SamplingBudget, get_lengths, get_list_budget, get_sampling_budget
from coengage.graph.coengagement import MAX_DEGREE_WITH_USER_EDGES, compute_item_edges
from coengage.graph.lists import get_entry_rows, repeat_rows, scale_rows, truncate_rows
from coengage.graph.packing import pack_operand
from coengage.graph.pagerank import NodeType, SourceNodes, compute_transition_factors
from coengage.graph.products import Operand, References
from coengage.graph.sampling import (
    create_item_features,
    draw_random_bits,
    sample_item_join,
    select_graph_entries,
    split_segments,
)
from coengage.graph.single_block import TypedGraph, build_typed_graph, create_operand, summarize_log
from coengage.graph.sorting import sort_lexically
from coengage.graph.weights import (
    ItemStatistics,
    LogSummary,
    compute_decay,
    compute_item_join_factors,
    compute_item_statistics,
    compute_popularity_terms,
    compute_target_factors,
    find_newest_time,
    sharpen_edges,
)

_MAX_PAGERANK_EDGES = 2_000_000  # In a denser graph the first hop ranks almost alike, at half a trial's cost.
_BYTES_PER_PAGERANK_EDGE = 100
_BLOCK_COUNT = 4


class SharedJoin(NamedTuple):
    """The operands of the I-I join, without the weights that a ranking determines."""

    uses_pagerank: NDArray[np.bool_]  # One element.
    histories: Histories  # The entries that make edges.
    references: References  # Of the validation users' items only, for source factors of 1.
    reference_entries: NDArray[np.int64]  # In `histories`.
    segment_offsets: NDArray[np.int64]
    time_steps: NDArray[np.uint8]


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


def prepare_join(sample: ValidationSample, task_memory: float = np.inf) -> SharedJoin:
    sampling, budget = get_budgets(sample)
    statistics = compute_item_statistics(sample.histories, 0, RankingConfig())
    features, _ = create_item_features(statistics, len(sample.histories.items), RankingConfig(), sampling)
    histories, degrees = select_graph_entries(sample.histories, sampling), statistics.degrees
    terms = compute_popularity_terms(histories, np.ones_like(histories.strengths))
    probabilities = sample_item_join(
        select_columns(features, histories.items), terms, draw_random_bits(histories, 0)[0]
    )
    entries = np.flatnonzero(probabilities * _mark_seeds(sample)[histories.items])
    entries = entries[sort_lexically(histories.items[entries])]

    segment_offsets, time_steps, time_positions = split_segments(
        histories.offsets, histories.timestamps, sampling.segment_length
    )
    segments = get_entry_rows(segment_offsets)
    term_counts = np.bincount(histories.items, np.diff(segment_offsets)[segments] - 1, len(degrees))
    caps = get_lengths(degrees, budget.min_item_edges, budget.max_item_edges).clip(max=len(degrees))
    offsets = compute_offsets(np.bincount(histories.items[entries], minlength=len(degrees)))
    weights = np.ones(len(entries), np.float32)
    max_edge_count = min(_MAX_PAGERANK_EDGES, task_memory / _BYTES_PER_PAGERANK_EDGE)
    return SharedJoin(
        np.minimum(term_counts, caps).sum(keepdims=True) <= max_edge_count,
        histories,
        References(offsets, segments[entries], weights, time_positions[entries], weights / probabilities[entries]),
        entries,
        segment_offsets,
        time_steps,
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
    ranking, histories = rankings[0], join.histories
    newest_time = find_newest_time(np.append(sample.histories.timestamps, sample.held_out_times), ranking)
    log = summarize_log(sample.histories, newest_time)
    if join.uses_pagerank[0]:
        return [ListBlock(0, partial(_compute_pagerank_lists, sample, log, rankings))]
    user_degrees = repeat_rows(np.diff(sample.histories.offsets).astype(np.uint32), histories.offsets)
    decay = compute_decay(histories.timestamps, newest_time, ranking)
    source_factors, target_factors = compute_item_join_factors(
        histories, user_degrees, statistics.degrees[histories.items], decay, log, ranking
    )
    weights = source_factors[join.reference_entries]
    references = join.references._replace(weights=weights, repeat_weights=weights * join.references.repeat_weights)
    factors = compute_target_factors(statistics, log.pair_count, ranking)
    targets = NeighborLists(join.segment_offsets, histories.items, target_factors * factors[histories.items])
    segments = create_operand(pack_operand(targets, join.time_steps), len(factors))
    compute_lists = partial(
        _compute_first_hops, references, segments, statistics.degrees, rankings, get_budgets(sample)[1]
    )
    boundaries = split_evenly(len(factors), _BLOCK_COUNT).tolist()
    return [ListBlock(start, partial(compute_lists, start, end)) for start, end in pairwise(boundaries)]
