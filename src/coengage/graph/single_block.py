"""The typed graph of histories that fit in memory, from the same kernels as a partitioned build."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from coengage.config.ranking import RankingConfig
from coengage.core.row_gather import select_rows
from coengage.core.rows import NO_INDEX, NeighborLists, Rows
from coengage.graph.aggregation import Histories
from coengage.graph.budgets import ListBudget, SamplingBudget
from coengage.graph.coengagement import ItemSample, compute_item_edges, compute_user_edges, group_engagements
from coengage.graph.influence import get_established_degree
from coengage.graph.lists import take_rows
from coengage.graph.packing import concatenate_rows
from coengage.graph.pagerank import NodeType, SourceNodes, compute_pagerank, pack_transitions
from coengage.graph.products import Operand
from coengage.graph.sampling import UserSample, create_item_features, sample_users
from coengage.graph.sorting import Integers
from coengage.graph.weights import LogSummary, compute_item_statistics, find_newest_time


def create_operand(rows: Rows, column_count: int) -> Operand:
    return Operand(lambda indexes: select_rows(rows, indexes), column_count)


@dataclass(frozen=True)
class TypedGraph:
    nodes: Sequence[SourceNodes]  # By NodeType.
    ranking: RankingConfig
    budget: ListBudget

    @cached_property
    def transitions(self) -> list[Operand]:
        """The PageRank operands, by target type."""
        parts = [pack_transitions(nodes, self.budget) for nodes in self.nodes]
        return [
            create_operand(concatenate_rows([part[target] for part in parts]), len(self.nodes[target].indexes))
            for target in NodeType
        ]

    def select_nodes(self, node_type: NodeType, indexes: Integers) -> SourceNodes:
        nodes = self.nodes[node_type]
        edges = [take_rows(lists, indexes, NO_INDEX) for lists in nodes.edges]
        return SourceNodes(node_type, nodes.indexes[indexes], nodes.degrees[indexes], edges)

    def compute_neighbors(self, sources: SourceNodes, target_type: NodeType) -> NeighborLists:
        user_count, restart_probability = len(self.nodes[NodeType.USER].indexes), self.ranking.restart_probability
        transitions = self.transitions[target_type]
        return compute_pagerank(sources, target_type, transitions, user_count, restart_probability, self.budget)


def summarize_log(histories: Histories, newest_time: int) -> LogSummary:
    degrees, pair_count = np.diff(histories.offsets), len(histories.items)
    established_degree = get_established_degree(pair_count, len(degrees), int(np.sum(degrees == 1)))
    return LogSummary(newest_time, pair_count, established_degree, weight_unit=1.0)


def sample_graph(
    histories: Histories, log: LogSummary, ranking: RankingConfig, sampling: SamplingBudget, edge_cap: int
) -> tuple[NDArray[np.uint32], UserSample, ItemSample]:
    """Return the item degrees and the operands of both joins."""
    statistics = compute_item_statistics(histories, log.newest_time, ranking)
    features, _ = create_item_features(statistics, log.pair_count, ranking, sampling)
    users = sample_users(histories, 0, features, log, ranking, sampling, edge_cap, seed=0)
    return features.degrees, users, group_engagements(users.engagements, 0, features.degrees, sampling, edge_cap)


def build_typed_graph(
    histories: Histories,
    ranking: RankingConfig,
    sampling: SamplingBudget,
    budget: ListBudget,
    log: LogSummary | None = None,
) -> TypedGraph:
    """Build all edges. Every user and every item index below the largest must occur in `histories`."""
    log = log or summarize_log(histories, find_newest_time(histories.timestamps, ranking))
    item_degrees, user_sample, item_sample = sample_graph(histories, log, ranking, sampling, budget.cross_type_edges)
    user_degrees = np.diff(histories.offsets).astype(np.uint32)
    users, items = (np.arange(len(degrees), dtype=np.uint32) for degrees in (user_degrees, item_degrees))
    segments, windows = (
        create_operand(user_sample.segments, len(items)),
        create_operand(item_sample.windows, len(users)),
    )
    item_edges = compute_item_edges(items, item_degrees, item_sample.segment_references, segments, ranking, budget)
    user_edges = compute_user_edges(users, user_sample.window_references, windows, budget)
    nodes = (
        SourceNodes(NodeType.USER, users, user_degrees, (user_edges, user_sample.item_edges)),
        SourceNodes(NodeType.ITEM, items, item_degrees, (item_sample.user_edges, item_edges)),
    )
    return TypedGraph(nodes, ranking, budget)
