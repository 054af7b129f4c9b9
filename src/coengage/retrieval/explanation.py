"""Explains a response by the seed items and the cluster behind it. This is off the hot path."""

import itertools
from collections.abc import Mapping
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from coengage.core.ids import hash_rows
from coengage.core.rows import Buffer, Rows
from coengage.index.formats import ITEM_IDS, ITEM_LISTS, NO_INDEX
from coengage.index.lists import DecodedList
from coengage.jit.types import Bytes
from coengage.live.item_queues import MAX_QUEUE_COUNT, MAX_QUEUE_LEVEL, NEW_ITEM_FLAG, QUEUE_LENGTH
from coengage.live.state import LiveState
from coengage.retrieval.engine import Engine, RequestGroup
from coengage.retrieval.hop import HOP_SEED_COUNT
from coengage.retrieval.messages import EXPLAIN_REQUEST, encode_message
from coengage.retrieval.requests import ALL_SOURCES, U2I2I, Envelope, Request
from coengage.retrieval.routing import pack_requests
from coengage.retrieval.shard import Shard, WeightedIndexes

_REASON_COUNT = 3


def request_explanation(engine: Engine, request: Request) -> dict[int, bytes]:
    """Return the message for the shard of the request's user. Raise InvalidInputError for an invalid request."""
    (group,) = engine.group_valid_requests([request])
    return {group.shard: encode_message(EXPLAIN_REQUEST, msgspec.msgpack.encode(request))}


def read_explanation(replies: Mapping[int, Buffer], envelope: Envelope) -> dict[str, Any]:
    (explanation,) = map(msgspec.msgpack.decode, replies.values())
    is_degraded = explanation["pool_degraded"] or envelope.pool_degraded
    return explanation | {"version": envelope.version, "stale": envelope.stale, "pool_degraded": is_degraded}


def _group_request(engine: Engine, request: Request) -> RequestGroup:
    buffers: list[Bytes] = []
    (group,) = engine.group_requests(pack_requests([request], buffers))
    if group.shard != engine.shard.number:
        raise ValueError(f"the user belongs to shard {group.shard}")
    return group


def _read_new_item_queue(live: LiveState, item_id: bytes) -> WeightedIndexes:
    """Return the distinct keys in a new item's queue, and their shares of its weight."""
    queue_id = NEW_ITEM_FLAG + int(hash_rows(Rows.from_buffers([item_id]), 0)[0]) % NEW_ITEM_FLAG
    words = live.item_queues.words.values.reshape(-1, QUEUE_LENGTH)[queue_id % live.item_queues.queue_count].copy()
    tags, levels = np.divmod(words.view(np.uint32)[1::2], MAX_QUEUE_LEVEL + 1)
    is_own = (tags == queue_id // MAX_QUEUE_COUNT) & (levels != 0)
    keys, rows = np.unique(words[is_own].astype(np.uint32), return_inverse=True)
    weights = np.bincount(rows, levels[is_own] ** 2.0)
    return keys, weights / (weights.sum() or 1)


def _extend_list(shard: Shard, item: int, item_list: DecodedList) -> WeightedIndexes:
    """Return the list of `item`. If it is pruned, add its first neighbors' lists (see hop.py)."""
    keys, weights, pruned_share = item_list
    if not pruned_share:
        return keys, weights
    factors = pruned_share * weights[:HOP_SEED_COUNT] / weights[:HOP_SEED_COUNT].sum()
    lists = shard.read_lists(ITEM_LISTS, keys[:HOP_SEED_COUNT])
    keys, rows = np.unique(np.concatenate([keys, *(neighbors.indexes for neighbors in lists)]), return_inverse=True)
    terms = [weights, *(factor * neighbors.weights for factor, neighbors in zip(factors, lists, strict=True))]
    return keys[keys != item], np.bincount(rows, np.concatenate(terms))[keys != item]


def _list_reasons(
    item_keys: NDArray[np.uint32], seed_ids: list[str], seed_lists: list[WeightedIndexes]
) -> list[list[str]]:
    """Return the seeds whose lists weigh most for each item. Their IDs break ties."""
    if not (seed_ids and len(item_keys)):
        return [[] for _ in item_keys]
    seed_order, item_order = sorted(range(len(seed_ids)), key=seed_ids.__getitem__), np.argsort(item_keys)
    keys, weights = map(np.concatenate, zip(*[seed_lists[seed] for seed in seed_order], strict=True))
    seeds = np.repeat(seed_order, [len(seed_lists[seed][0]) for seed in seed_order])
    rows = item_order.take(np.searchsorted(item_keys[item_order], keys), mode="clip")
    entries = np.flatnonzero(item_keys[rows] == keys)
    entries = entries[np.lexsort((-weights[entries], rows[entries].astype(np.uint16)))]
    names = np.array(seed_ids, object)[seeds[entries]].tolist()
    bounds = itertools.pairwise(np.searchsorted(rows[entries], np.arange(len(item_keys) + 1)).tolist())
    return [names[start:end][:_REASON_COUNT] for start, end in bounds]


def explain(engine: Engine, request: Request) -> dict[str, Any]:
    """Return the response for a user of this shard with `cluster`, `seeds`, `hidden_seed_count` and `reasons`.

    An item's reasons are the seeds that weigh most for it.
    """
    shard = engine.shard
    seed_group = _group_request(engine, request._replace(sources=ALL_SOURCES))
    cluster, all_seeds, all_weights, new_keys = engine.read_seeds(seed_group)
    is_new_hidden = shard.find_blocked(new_keys)
    new_ids = shard.read_item_ids(new_keys[~is_new_hidden])
    is_visible = ~shard.find_blocked(np.array(all_seeds, np.uint32))
    seeds, seed_weights = np.array(all_seeds, np.uint32)[is_visible], np.array(all_weights)[is_visible]
    seed_ids = shard.read_ids(ITEM_IDS, seeds)
    included_terms, excluded_terms, _ = request.list_terms()
    has_hop, seed_lists = request.seed_items or included_terms or excluded_terms, []
    for seed, seed_list in zip(seeds.tolist(), shard.read_lists(ITEM_LISTS, seeds), strict=True):
        seed_lists.append(_extend_list(shard, seed, seed_list) if has_hop else seed_list[:2])
    responses = engine.collect_responses([_group_request(engine, request)], {}, Envelope(0))
    response = msgspec.json.decode(responses.bodies[0])

    item_ids = Rows.from_buffers([item_id.encode() for item_id in response["items"]])
    item_keys = shard.find_nodes(ITEM_IDS, item_ids)["index"]
    seed_lists = [(keys, weight * weights) for weight, (keys, weights) in zip(seed_weights, seed_lists, strict=True)]
    for seed_id in dict.fromkeys(new_ids):
        keys, shares = _read_new_item_queue(shard.live, seed_id.encode())
        if len(keys):
            seed_ids.append(seed_id)
            # A new seed is listed, or among the user's newest items.
            seed_lists.append((keys, shares * max(all_weights, default=1.0)))
            keys_by_id = dict(zip(shard.read_item_ids(keys), keys.tolist(), strict=True))
            item_keys = np.array(list(map(keys_by_id.get, response["items"], item_keys)), np.uint32)
    item_keys[np.array(response["sources"], np.uint8) & U2I2I == 0] = NO_INDEX
    return response | {
        "cluster": None if cluster == NO_INDEX else cluster,
        "seeds": seed_ids,
        "hidden_seed_count": int(np.count_nonzero(~is_visible)) + len(np.unique(new_keys[is_new_hidden])),
        "reasons": _list_reasons(item_keys, seed_ids, seed_lists),
    }
