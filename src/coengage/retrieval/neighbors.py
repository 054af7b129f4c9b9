"""Similar items and similar users: a node's PageRank neighbors."""

import numpy as np
from numpy.typing import NDArray

from coengage.core.rows import Rows
from coengage.events.schema import MAX_ID_BYTES
from coengage.index.formats import ITEM_IDS, ITEM_LISTS, NO_INDEX, USER_IDS, USER_LISTS
from coengage.retrieval.messages import Exchange
from coengage.retrieval.requests import MAX_COUNT, Neighbors, check_range
from coengage.retrieval.shard import Shard, read_bits


def _find_index(shard: Shard, table: int, node_id: bytes, count: int) -> Exchange[NDArray[np.uint32]]:
    check_range("byte length of the ID", len(node_id), 1, MAX_ID_BYTES)
    check_range("count", count, 1, MAX_COUNT)
    return (yield from shard.find_nodes(table, Rows.from_buffers([node_id])))["index"]


def _round_scores(weights: NDArray[np.float64]) -> list[float]:
    return [float(f"{weight:.4g}") for weight in weights.tolist()]


def find_similar_items(shard: Shard, item_id: bytes, count: int) -> Exchange[Neighbors]:
    """A hidden item's page needs alternatives. An orphaned item gets none, as they are deleted users' items."""
    index = yield from _find_index(shard, ITEM_IDS, item_id, count)
    if index[0] == NO_INDEX or read_bits(shard.live.items.orphaned.values, index)[0]:
        return Neighbors([], [])
    ((indexes, weights),) = yield from shard.read_lists(ITEM_LISTS, index)
    rows = np.flatnonzero(~shard.find_blocked(indexes))[:count]
    return Neighbors((yield from shard.read_ids(ITEM_IDS, indexes[rows])), _round_scores(weights[rows]))


def find_similar_users(shard: Shard, user_id: bytes, count: int) -> Exchange[Neighbors]:
    index = yield from _find_index(shard, USER_IDS, user_id, count)
    if index[0] == NO_INDEX:
        return Neighbors([], [])
    ((indexes, weights),) = yield from shard.read_lists(USER_LISTS, index)
    own_id, *ids = yield from shard.read_ids(USER_IDS, np.concatenate([index, indexes]))
    rows = [row for row, neighbor_id in enumerate(ids) if own_id and neighbor_id][:count]
    return Neighbors([ids[row] for row in rows], _round_scores(weights[rows]))
