"""Similar items: an item's PageRank neighbors."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from coengage.config.ranking import RankingConfig
from coengage.core.ids import hash_rows
from coengage.core.rows import Rows
from coengage.events.schema import MAX_ID_BYTES
from coengage.index.formats import ITEM_IDS, ITEM_LISTS, NO_INDEX
from coengage.index.lists import DecodedList
from coengage.live.item_queues import MAX_QUEUE_COUNT, MAX_QUEUE_LEVEL, NEW_ITEM_FLAG, QUEUE_LENGTH
from coengage.live.state import LiveState
from coengage.retrieval.attributes.matching import find_permitted_rows
from coengage.retrieval.attributes.names import check_attribute_names
from coengage.retrieval.hop import HOP_SEED_COUNT
from coengage.retrieval.requests import DEFAULT_COUNT, MAX_COUNT, Neighbors, Request, check_range
from coengage.retrieval.shard import Shard, WeightedIndexes, read_bits

# Keeps the correction from favoring items with a few users. See journal/decisions/ranking/similar-items.md.
_DEGREE_SHRINKAGE = 50.0
# The hop extends a list to this length before the item's queue, whose new items are better than its further ones.
_EXTENDED_LENGTH = 160


def check_neighbor_request(node_id: bytes, count: int) -> None:
    check_range("byte length of the ID", len(node_id), 1, MAX_ID_BYTES)
    check_range("count", count, 1, MAX_COUNT)


def round_scores(weights: NDArray[np.float64]) -> list[float]:
    return [float(f"{weight:.4g}") for weight in weights.tolist()]


def _correct_popularity(
    weights: NDArray[np.float64], degrees: NDArray[np.uint32], ranking: RankingConfig
) -> NDArray[np.float64]:
    """Replace the list's popularity correction, which is tuned to predict a user's next item. The sum is kept."""
    factors = np.maximum(degrees, 1.0) ** ranking.popularity_exponent
    factors /= (degrees + _DEGREE_SHRINKAGE) ** ranking.similar_popularity_exponent
    corrected_weights = weights * factors**ranking.edge_exponent
    return corrected_weights * (weights.sum() / (corrected_weights.sum() or 1))


def _read_item_queue(live: LiveState, queue_id: int) -> WeightedIndexes:
    """Return the distinct keys in an item's queue, and their shares of its weight."""
    words = live.item_queues.words.values.reshape(-1, QUEUE_LENGTH)[queue_id % live.item_queues.queue_count].copy()
    tags, levels = np.divmod(words.view(np.uint32)[1::2], MAX_QUEUE_LEVEL + 1)
    is_own = (tags == queue_id // MAX_QUEUE_COUNT) & (levels != 0)
    keys, first_rows, rows = np.unique(words[is_own].astype(np.uint32), return_index=True, return_inverse=True)
    weights, order = np.bincount(rows, levels[is_own] ** 2.0), np.argsort(first_rows)  # New items' keys vary by server.
    return keys[order], weights[order] / (weights.sum() or 1)


def read_new_item_queue(live: LiveState, item_id: bytes) -> WeightedIndexes:
    id_hash = int(hash_rows(Rows.from_buffers([item_id]), 0)[0])
    return _read_item_queue(live, NEW_ITEM_FLAG + id_hash % NEW_ITEM_FLAG)


def extend_list(shard: Shard, item: int, item_list: DecodedList) -> WeightedIndexes:
    """Return the list of `item`. If it is pruned, add its first neighbors' lists (see hop.py)."""
    keys, weights, pruned_share = item_list
    if not pruned_share:
        return keys, weights
    factors = pruned_share * weights[:HOP_SEED_COUNT] / weights[:HOP_SEED_COUNT].sum()
    lists = shard.read_lists(ITEM_LISTS, keys[:HOP_SEED_COUNT])
    keys, rows = np.unique(np.concatenate([keys, *(neighbors.indexes for neighbors in lists)]), return_inverse=True)
    terms = [weights, *(factor * neighbors.weights for factor, neighbors in zip(factors, lists, strict=True))]
    return keys[keys != item], np.bincount(rows, np.concatenate(terms))[keys != item]


def _append_lighter_items(
    first: WeightedIndexes, keys: NDArray[np.uint32], shares: NDArray[np.float64]
) -> WeightedIndexes:
    """Append those of `keys` that `first` lacks, with their `shares` of its lowest weight."""
    first_keys, weights = first
    is_added = ~np.isin(keys, first_keys)
    return np.append(first_keys, keys[is_added]), np.append(weights, shares[is_added] * weights.min(initial=1))


def find_similar_items(shard: Shard, item_id: bytes, count: int = DEFAULT_COUNT, **options: Any) -> Neighbors:
    """Return the item's list, and then the other items of its queue. `options` are fields of a Request.

    A hidden item's page needs alternatives. An orphaned item gets none, as they are deleted users' items.
    """
    check_attribute_names(shard.live.attributes, Request(**options))
    check_neighbor_request(item_id, count)
    index, live = shard.find_nodes(ITEM_IDS, Rows.from_buffers([item_id]))["index"], shard.live
    keys, weights, length = index[:0], np.zeros(0), 0
    if index[0] != NO_INDEX:
        if read_bits(live.items.orphaned.values, index)[0]:
            return Neighbors([], [])
        (item_list,) = shard.read_lists(ITEM_LISTS, index)
        keys, weights = extend_list(shard, index[0], item_list)
        weights = _correct_popularity(weights, shard.read_degrees(keys), shard.manifest.ranking)
        length = max(len(item_list.indexes), _EXTENDED_LENGTH)
    head, tail = np.split(np.argsort(-weights, kind="stable"), [length])
    is_new = index[0] == NO_INDEX
    queue = read_new_item_queue(live, item_id) if is_new else _read_item_queue(live, int(index[0]))
    leading_items = _append_lighter_items((keys[head], weights[head]), *queue)
    keys, weights = _append_lighter_items(leading_items, keys[tail], weights[tail] / weights[head].min(initial=1))
    order = np.argsort(-weights, kind="stable")
    rows = order[~shard.find_blocked(keys[order])]
    rows = rows[find_permitted_rows(live.attributes, Request(**options), keys[rows])[:count]]
    return Neighbors(shard.read_item_ids(keys[rows]), round_scores(weights[rows]))
