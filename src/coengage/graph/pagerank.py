"""Personalized PageRank on the typed graph, by deterministic propagation over two hops with a beam."""

from collections.abc import Sequence
from enum import IntEnum
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.core.rows import NO_INDEX, NeighborLists, Rows
from coengage.graph.budgets import ListBudget, get_lengths
from coengage.graph.lists import concatenate_lists, repeat_rows, scale_rows, sum_rows, take_rows, truncate_rows
from coengage.graph.packing import pack_operand
from coengage.graph.products import Operand, References, multiply_capped

CROSS_TYPE_PROBABILITY = 0.25  # That a step follows a U-I edge, at a node that also has same-type edges.


class NodeType(IntEnum):
    USER = 0
    ITEM = 1


class SourceNodes(NamedTuple):
    """Nodes of one type with their outgoing edges."""

    node_type: NodeType
    indexes: NDArray[np.uint32]
    degrees: NDArray[np.uint32]
    edges: Sequence[NeighborLists]  # By the targets' NodeType.


def compute_transition_factors(nodes: SourceNodes) -> NDArray[np.float64]:
    """Return the factors, by target type and node, that turn edge weights into transition probabilities."""
    sums = np.array([sum_rows(edges.weights, edges.offsets) for edges in nodes.edges], np.float64)
    shares = (sums > 0) * CROSS_TYPE_PROBABILITY
    shares[nodes.node_type] *= 1 / CROSS_TYPE_PROBABILITY - 1
    return np.divide(shares, sums * shares.sum(axis=0), out=np.ones_like(sums), where=sums > 0)


def pack_transitions(nodes: SourceNodes, budget: ListBudget) -> list[Rows]:
    """Return the operand rows of `nodes`, by target type: their most probable transitions."""
    return [
        pack_operand(scale_rows(truncate_rows(edges, budget.operand_edges), factors))
        for edges, factors in zip(nodes.edges, compute_transition_factors(nodes), strict=True)
    ]


def _merge_frontiers(frontiers: Sequence[NeighborLists], user_count: int) -> References:
    """Join each source's user and item frontier. An operand has the rows of all users, then those of all items."""
    source_count = len(frontiers[0].offsets) - 1
    interleaved_rows = np.arange(2 * source_count).reshape(2, source_count).T.ravel()
    merged = take_rows(concatenate_lists(frontiers), interleaved_rows, NO_INDEX)
    rows = repeat_rows(np.tile([0, user_count], source_count), merged.offsets)
    rows += merged.indexes
    return References(merged.offsets[::2], rows, merged.weights)


def compute_pagerank(
    nodes: SourceNodes,
    target_type: NodeType,
    transitions: Operand,
    user_count: int,
    restart_probability: float,
    budget: ListBudget,
) -> NeighborLists:
    """Return each node's top neighbors of `target_type`, without itself. Scores are lower bounds of PageRank.

    `transitions` holds the rows of `pack_transitions` for `target_type`: of all users, then of all items.
    """
    is_item_list = nodes.node_type == target_type == NodeType.ITEM
    first_hop_factors = compute_transition_factors(nodes) * restart_probability * (1 - restart_probability)
    beams = [budget.beam, budget.item_beam if is_item_list else budget.beam]
    if nodes.node_type == target_type:  # Paths through the other type take two improbable steps.
        beams[1 - target_type] = -(-budget.beam // 4)
    frontiers = [
        scale_rows(truncate_rows(edges, beam), factors * (1 - restart_probability))
        for edges, beam, factors in zip(nodes.edges, beams, first_hop_factors, strict=True)
    ]
    limits = (budget.min_item_neighbors, budget.max_item_neighbors) if is_item_list else (budget.neighbors,) * 2
    return multiply_capped(
        _merge_frontiers(frontiers, user_count),
        transitions,
        get_lengths(nodes.degrees, *limits),
        excluded=nodes.indexes if nodes.node_type == target_type else NO_INDEX,
        addend=scale_rows(nodes.edges[target_type], first_hop_factors[target_type]),
    )
