"""Explains a response by the seed items and the cluster behind it. This is off the hot path."""

from collections.abc import Callable
from typing import Any

import msgspec
import numpy as np

from coengage.core.rows import Rows
from coengage.index.formats import ITEM_IDS, ITEM_LISTS, NO_INDEX
from coengage.jit.types import Bytes
from coengage.retrieval.engine import Engine
from coengage.retrieval.messages import READ_SEEDS, Exchange, exchange_with_peers
from coengage.retrieval.neighbors import extend_list, read_new_item_queue
from coengage.retrieval.requests import ALL_SOURCES, U2I2I, Envelope, Request
from coengage.retrieval.routing import pack_requests

_REASON_COUNT = 3


def _read_seeds(engine: Engine, request: Request) -> Exchange[tuple[int, list[int], list[float], list[str]]]:
    """Return the request's cluster, its seeds' indexes and weights, and the IDs of its new, visible seeds."""
    buffers: list[Bytes] = []
    ((shard, _, message),) = engine.group_requests(pack_requests([request._replace(sources=ALL_SOURCES)], buffers))
    message = bytes([READ_SEEDS]) + message[1:]
    if shard == engine.shard.number:
        return msgspec.msgpack.decode((yield from engine.answer(message)))
    return msgspec.msgpack.decode((yield from exchange_with_peers({shard: message}))[shard])


def explain(engine: Engine, request: Request, get_envelope: Callable[[], Envelope]) -> Exchange[dict[str, Any]]:
    """Return the response with `cluster`, `seeds`, and `reasons`: the seeds that weigh most for each item."""
    shard = engine.shard
    cluster, all_seeds, all_weights, new_ids = yield from _read_seeds(engine, request)
    is_visible = ~shard.find_blocked(np.array(all_seeds, np.uint32))
    seeds, seed_weights = np.array(all_seeds, np.uint32)[is_visible], np.array(all_weights)[is_visible]
    seed_ids = yield from shard.read_ids(ITEM_IDS, seeds)
    has_hop, seed_lists = request.seed_items or request.filter or request.exclude_filter, []
    for seed, seed_list in zip(seeds.tolist(), (yield from shard.read_lists(ITEM_LISTS, seeds)), strict=True):
        seed_lists.append((yield from extend_list(shard, seed, seed_list)) if has_hop else seed_list[:2])
    responses = yield from engine.recommend([request], lambda: get_envelope()._replace(http_head=b""))
    response = msgspec.json.decode(responses.bodies[0])

    item_ids = Rows.from_buffers([item_id.encode() for item_id in response["items"]])
    item_indexes = (yield from shard.find_nodes(ITEM_IDS, item_ids))["index"].tolist()
    contributions: dict[int, list[tuple[float, str]]] = {index: [] for index in item_indexes}
    for seed_id, seed_weight, (indexes, weights) in zip(seed_ids, seed_weights, seed_lists, strict=True):
        for index, weight in zip(indexes.tolist(), (seed_weight * weights).tolist(), strict=True):
            if index in contributions:
                contributions[index].append((-weight, seed_id))
    contributions_by_id = {
        item_id: [*contributions[index]] for item_id, index in zip(response["items"], item_indexes, strict=True)
    }
    for seed_id in dict.fromkeys(new_ids):
        keys, shares = read_new_item_queue(shard.live, seed_id.encode())
        if len(keys):
            seed_ids.append(seed_id)
        weights = shares * max(all_weights, default=1.0)  # A new seed is listed, or among the user's newest items.
        for item_id, weight in zip((yield from shard.read_item_ids(keys)), weights.tolist(), strict=True):
            if item_id in contributions_by_id:
                contributions_by_id[item_id].append((-weight, seed_id))
    reasons = [
        [seed_id for _, seed_id in sorted(contributions_by_id[item_id])[:_REASON_COUNT]] if sources & U2I2I else []
        for item_id, sources in zip(response["items"], response["sources"], strict=True)
    ]
    return response | {"cluster": None if cluster == NO_INDEX else cluster, "seeds": seed_ids, "reasons": reasons}
