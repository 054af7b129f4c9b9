"""The item lists of a tuning trial, from the kernels of a build and the part of the I-I join that all trials share."""

from collections.abc import Callable, Sequence
from functools import partial
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.build.plan import split_evenly
from coengage.build.tuning.sample import ValidationSample
from coengage.config.ranking import RankingConfig
from coengage.core.rows import NeighborLists, compute_offsets
from coengage.graph.budgets import ListBudget, SamplingBudget, get_lengths, get_list_budget, get_sampling_budget
from coengage.graph.coengagement import compute_item_edges
from coengage.graph.lists import repeat_rows, scale_rows, slice_rows, sum_rows, truncate_rows
from coengage.graph.packing import pack_operand
from coengage.graph.pagerank import NodeType, SourceNodes, compute_transition_factors
from coengage.graph.products import NO_INDEX, Operand, References
from coengage.graph.sampling import split_segments, truncate_histories
from coengage.graph.single_block import TypedGraph, build_typed_graph, create_operand, sample_graph
from coengage.graph.weights import ItemStatistics, compute_target_factors, sharpen_edges

_MAX_PAGERANK_EDGES = 2_000_000  # In a denser graph the first hop ranks almost alike, at half a trial's cost.
_BLOCK_COUNT = 4


class SharedJoin(NamedTuple):
    """The operands of the I-I join, without the weights that a ranking determines."""

    uses_pagerank: NDArray[np.bool_]  # One element.
    references: References  # Of the validation users' items only, for a `user_exponent` of 1.
    segment_offsets: NDArray[np.int64]
    segment_items: NDArray[np.uint32]
    time_steps: NDArray[np.uint8]
    user_edges: NeighborLists  # At most one per item, since only their presence affects the first hop.


class ListBlock(NamedTuple):
    """Consecutive items, whose lists can be computed independently of the other blocks."""

    first_item: int
    compute_lists: Callable[[], list[NeighborLists]]  # By ranking.


def get_budgets(sample: ValidationSample) -> tuple[SamplingBudget, ListBudget]:
    offsets, items, *_ = sample.histories
    sampling = get_sampling_budget(len(items))._replace(window_count=0)  # No U-U edges.
    return sampling, get_list_budget(len(offsets) - 1 + sample.item_ids.row_count)


def _mark_seeds(sample: ValidationSample) -> NDArray[np.bool_]:
    return np.bincount(sample.user_histories.items, minlength=sample.item_ids.row_count) > 0


def prepare_join(sample: ValidationSample) -> SharedJoin:
    sampling, budget = get_budgets(sample)
    degrees, _, item_sample = sample_graph(sample.histories, RankingConfig(user_exponent=1), sampling, edge_cap=1)
    history_offsets, items, _, times, *_ = truncate_histories(sample.histories, sampling.history_length)
    segment_offsets, time_steps = split_segments(history_offsets, times, sampling.segment_length)
    offsets, *columns = references = item_sample.segment_references
    term_counts = sum_rows(np.diff(segment_offsets)[references.rows] - 1, offsets)
    caps = get_lengths(degrees, budget.min_item_edges, budget.max_item_edges).clip(max=len(degrees))
    is_kept = repeat_rows(_mark_seeds(sample), offsets)
    return SharedJoin(
        np.minimum(term_counts, caps).sum(keepdims=True) <= _MAX_PAGERANK_EDGES,
        References._make([compute_offsets(is_kept)[offsets], *(column[is_kept] for column in columns)]),
        segment_offsets,
        items,
        time_steps,
        item_sample.user_edges,
    )


def _change_edge_exponent(items: SourceNodes, previous: RankingConfig, ranking: RankingConfig) -> SourceNodes:
    if ranking is previous:
        return items
    ratio = ranking.model_copy(update={"edge_exponent": ranking.edge_exponent / previous.edge_exponent})
    return items._replace(edges=(items.edges[NodeType.USER], sharpen_edges(items.edges[NodeType.ITEM], ratio)))


def _compute_pagerank_lists(sample: ValidationSample, rankings: Sequence[RankingConfig]) -> list[NeighborLists]:
    graph = build_typed_graph(sample.histories, rankings[0], *get_budgets(sample))
    max_lengths, lists = _mark_seeds(sample) * NO_INDEX, []
    for ranking in rankings:
        items = _change_edge_exponent(graph.nodes[NodeType.ITEM], rankings[0], ranking)
        seeds = items._replace(edges=[truncate_rows(edges, max_lengths) for edges in items.edges])
        sharpened_graph = TypedGraph((graph.nodes[NodeType.USER], items), ranking, graph.budget)
        lists.append(sharpened_graph.compute_neighbors(seeds, NodeType.ITEM))
    return lists


def _compute_first_hops(
    join: SharedJoin,
    segments: Operand,
    degrees: NDArray[np.uint32],
    rankings: Sequence[RankingConfig],
    budget: ListBudget,
    start: int,
    end: int,
) -> list[NeighborLists]:
    offsets, *columns = join.references
    entries = slice(offsets[start], offsets[end])
    references = References._make([offsets[start : end + 1] - entries.start, *(column[entries] for column in columns)])
    references = references._replace(weights=references.weights ** np.float32(rankings[0].user_exponent))
    items, degrees = np.arange(start, end, dtype=np.uint32), degrees[start:end]
    edges = compute_item_edges(items, degrees, references, segments, rankings[0], budget)
    nodes = SourceNodes(NodeType.ITEM, items, degrees, (slice_rows(join.user_edges, start, end), edges))
    return [
        scale_rows(variant.edges[NodeType.ITEM], compute_transition_factors(variant)[NodeType.ITEM])
        for variant in (_change_edge_exponent(nodes, rankings[0], ranking) for ranking in rankings)
    ]


def plan_item_lists(
    sample: ValidationSample, join: SharedJoin, statistics: ItemStatistics, rankings: Sequence[RankingConfig]
) -> list[ListBlock]:
    """Plan the lists of the validation users' items. `rankings` differ only in `edge_exponent`, and share one join."""
    if join.uses_pagerank[0]:
        return [ListBlock(0, partial(_compute_pagerank_lists, sample, rankings))]
    factors = compute_target_factors(statistics, len(sample.histories.items), rankings[0])
    targets = NeighborLists(join.segment_offsets, join.segment_items, factors[join.segment_items])
    segments = create_operand(pack_operand(targets, join.time_steps), len(factors))
    compute_lists = partial(_compute_first_hops, join, segments, statistics.degrees, rankings, get_budgets(sample)[1])
    boundaries = split_evenly(len(factors), _BLOCK_COUNT).tolist()
    return [ListBlock(start, partial(compute_lists, start, end)) for start, end in pairwise(boundaries)]
