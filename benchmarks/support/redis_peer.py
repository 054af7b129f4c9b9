"""The peer: precomputed neighbor lists in Redis behind FastAPI. One GET, one MGET and a NumPy merge per request.

It has no live events, cluster queues or versions, and takes integer IDs only.
"""

import gc
import os

import numpy as np
import orjson
from fastapi import FastAPI, Response
from redis.asyncio import Redis

NEIGHBOR_DTYPE = np.dtype([("item", "<u8"), ("weight", "<f4")])
HISTORY_LENGTH = 1000
SEED_COUNT = 32
LIST_LENGTH = 100
ENTRY_BUDGET = 2048
SEED_WEIGHTS = np.arange(1, SEED_COUNT + 1, dtype=np.float32) ** -0.25
EXCLUSION_WEIGHTS = np.full(HISTORY_LENGTH, -np.inf, np.float32)

app = FastAPI()
redis = Redis(host="127.0.0.1", port=int(os.environ.get("REDIS_PORT", "0")), max_connections=4096, socket_timeout=None)
gc.freeze()
gc.set_threshold(50_000)


@app.get("/readyz")
async def check_readiness():
    return await redis.ping()


def merge_lists(rows, history, count):
    """Return the best `count` items of the seeds' lists that are not in `history`, and their scores."""
    prefix_size = ENTRY_BUDGET // max(len(rows), 1) * NEIGHBOR_DTYPE.itemsize
    rows = [row[:prefix_size] for row in rows]
    neighbors = np.frombuffer(b"".join(rows), NEIGHBOR_DTYPE)
    seed_weights = SEED_WEIGHTS[: len(rows)].repeat([len(row) // NEIGHBOR_DTYPE.itemsize for row in rows])
    items = np.concatenate([neighbors["item"], history])
    weights = np.concatenate([neighbors["weight"] * seed_weights, EXCLUSION_WEIGHTS[: len(history)]])
    order = items.argsort()
    items, is_first = items[order], np.ones(len(items), bool)
    np.not_equal(items[1:], items[:-1], out=is_first[1:])
    (starts,) = is_first.nonzero()
    scores = np.add.reduceat(weights[order], starts)
    best = scores.argpartition(-count)[-count:] if len(scores) > count else np.arange(len(scores))
    best = best[scores[best].argsort()[::-1]]
    best = best[scores[best] > 0]
    return items[starts[best]], scores[best]


@app.get("/v1/recommendations")
async def recommend_items(user_id: str, count: int = 200):
    history = np.frombuffer(await redis.get(f"user:{user_id}") or b"", np.uint64)
    rows = await redis.mget([b"item:%d" % item for item in history[:SEED_COUNT].tolist()]) if len(history) else []
    items, scores = merge_lists(rows, history, count)
    sources = [1] * len(items)
    if len(items) < count:
        popular = np.frombuffer(await redis.get("popular"), np.uint64)
        fallback = np.setdiff1d(popular, np.concatenate([history, items]), assume_unique=True)[: count - len(items)]
        items, scores = np.concatenate([items, fallback]), np.concatenate([scores, np.zeros(len(fallback), np.float32)])
        sources += [4] * len(fallback)
    body = {"version": 1, "stale": False, "pool_degraded": False, "items": items, "scores": scores, "sources": sources}
    return Response(orjson.dumps(body, option=orjson.OPT_SERIALIZE_NUMPY), media_type="application/json")
