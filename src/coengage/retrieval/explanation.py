"""Explains a response by the seed items and the cluster behind it. This is off the hot path."""

from collections.abc import Callable
from typing import Any

import msgspec
import numpy as np

from coengage.core.rows import Rows
from coengage.index.formats import CODE_COUNT, ITEM_IDS, ITEM_LISTS, NO_INDEX, USER_IDS
from coengage.index.texts import encode_texts
from coengage.retrieval.engine import Engine
from coengage.retrieval.messages import READ_PROFILES, Exchange, encode_message
from coengage.retrieval.profiles import PROFILE_HEADER_SIZE, SEED
from coengage.retrieval.request_profiles import encode_request_profiles
from coengage.retrieval.requests import U2I2I, Envelope, Request

_REASON_COUNT = 3


def explain(
    engine: Engine, request: Request, get_envelope: Callable[[], Envelope], now_ms: int
) -> Exchange[dict[str, Any]]:
    """Return the response with `cluster`, `seeds`, and `reasons`: the seeds that weigh most for each item."""
    shard = engine.shard
    responses = yield from engine.recommend([request], lambda: get_envelope()._replace(http_head=b""), now_ms)
    response = msgspec.json.decode(responses.bodies[0])

    user_ids = Rows.from_buffers([request.user_id])
    message = encode_message(READ_PROFILES, USER_IDS, 1, encode_texts(user_ids))
    profiles = [*(yield from shard.exchange({int(shard.find_shards(user_ids)[0]): message})).values()]
    profiles += (yield from encode_request_profiles(shard, {0: request})).values()
    headers = [np.frombuffer(profile, np.uint32, CODE_COUNT + 1).tolist() for profile in profiles]
    seeds = np.concatenate(
        [
            np.frombuffer(profile, SEED, header[-1], PROFILE_HEADER_SIZE)
            for profile, header in zip(profiles, headers, strict=True)
        ]
    )
    seeds = seeds[~shard.live_state.read_bits("hidden_items", seeds["index"])]
    seed_ids = yield from shard.read_ids(ITEM_IDS, seeds["index"])
    seed_lists = yield from shard.read_lists(ITEM_LISTS, seeds["index"])
    seed_weights = seeds["level"] * engine.rank_weights[seeds["newer_count"]]

    item_ids = Rows.from_buffers([item_id.encode() for item_id in response["items"]])
    item_indexes = (yield from shard.find_nodes(ITEM_IDS, item_ids))["index"].tolist()
    contributions: dict[int, list[tuple[float, str]]] = {index: [] for index in item_indexes}
    for seed_id, seed_weight, (indexes, weights) in zip(seed_ids, seed_weights, seed_lists, strict=True):
        for index, weight in zip(indexes.tolist(), (seed_weight * weights).tolist(), strict=True):
            if index in contributions:
                contributions[index].append((-weight, seed_id))
    reasons = [
        [seed_id for _, seed_id in sorted(contributions[index])[:_REASON_COUNT]] if sources & U2I2I else []
        for index, sources in zip(item_indexes, response["sources"], strict=True)
    ]
    cluster = next((header[0] for header in headers if header[0] != NO_INDEX), None)
    return response | {"cluster": cluster, "seeds": seed_ids, "reasons": reasons}
