"""The typed graph of histories that fit in memory, from the same kernels as a partitioned build."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from coengage.config.ranking import RankingConfig
from coengage.core.row_gather import locate_rows
from coengage.core.rows import NeighborLists, Rows, compute_offsets
from coengage.graph.aggregation import Histories
from coengage.graph.budgets import ListBudget, SamplingBudget
from coengage.graph.coengagement import ItemSample, compute_item_edges, compute_user_edges, group_engagements
from coengage.graph.lists import take_rows
from coengage.graph.packing import concatenate_rows
from coengage.graph.pagerank import NodeType, SourceNodes, compute_pagerank, pack_transitions
from coengage.graph.products import NO_INDEX, Operand
from coengage.graph.sampling import ItemFeatures, UserSample, count_windows, sample_users
from coengage.graph.sorting import Integers
from coengage.graph.weights import compute_item_statistics, compute_target_factors, find_newest_time


def create_operand(rows: Rows, column_count: int) -> Operand:
    return Operand(lambda indexes: locate_rows([(rows, indexes)]), column_count)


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


def sample_graph(
    histories: Histories, ranking: RankingConfig, sampling: SamplingBudget, edge_cap: int, seed: int = 0
) -> tuple[NDArray[np.uint32], UserSample, ItemSample]:
    """Return the item degrees and the operands of both joins."""
    statistics = compute_item_statistics(histories, find_newest_time(histories.timestamps, ranking), ranking)
    degrees, target_factors = statistics.degrees, compute_target_factors(statistics, len(histories.items), ranking)
    first_windows = compute_offsets(count_windows(degrees, sampling))[:-1]
    features = ItemFeatures(np.arange(len(degrees), dtype=np.uint32), degrees, target_factors, first_windows)
    users = sample_users(histories, 0, features, sampling, edge_cap, seed)
    return degrees, users, group_engagements(users.engagements, 0, degrees, ranking, sampling, edge_cap, seed)


def build_typed_graph(
    histories: Histories, ranking: RankingConfig, sampling: SamplingBudget, budget: ListBudget, seed: int = 0
) -> TypedGraph:
    """Build all edges. Every user and every item index below the largest must occur in `histories`."""
    item_degrees, user_sample, item_sample = sample_graph(histories, ranking, sampling, budget.cross_type_edges, seed)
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
