"""The peer: precomputed neighbor lists in Redis behind FastAPI. One GET, one MGET and a NumPy merge per request.

It has no live events, cluster queues or versions, and takes integer IDs only.
"""

import os

import numpy as np
import orjson
from fastapi import FastAPI, Response
from redis.asyncio import Redis

NEIGHBOR_DTYPE = np.dtype([("item", "<u8"), ("weight", "<f4")])
SEED_COUNT = 32
LIST_LENGTH = 100
SEED_WEIGHTS = np.arange(1, SEED_COUNT + 1, dtype=np.float32) ** -0.25

app = FastAPI()
redis = Redis(host="127.0.0.1", port=int(os.environ.get("REDIS_PORT", "0")), max_connections=4096)


@app.get("/readyz")
async def check_readiness():
    return await redis.ping()


@app.get("/v1/recommendations")
async def recommend_items(user_id: str, count: int = 200):
    history = np.frombuffer(await redis.get(f"user:{user_id}") or b"", np.uint64)
    rows = await redis.mget([f"item:{item}" for item in history[:SEED_COUNT].tolist()]) if len(history) else []
    neighbors = np.frombuffer(b"".join(rows), NEIGHBOR_DTYPE)
    seed_weights = np.repeat(SEED_WEIGHTS[: len(rows)], [len(row) // NEIGHBOR_DTYPE.itemsize for row in rows])
    items, positions = np.unique(np.concatenate([history, neighbors["item"]]), return_inverse=True)
    scores = np.bincount(positions[len(history) :], neighbors["weight"] * seed_weights, len(items))
    scores[positions[: len(history)]] = 0
    best = np.argsort(-scores)[: min(count, np.count_nonzero(scores))]
    items, scores, sources = items[best], scores[best].astype(np.float32), [1] * len(best)
    if len(best) < count:
        popular = np.frombuffer(await redis.get("popular"), np.uint64)
        fallback = np.setdiff1d(popular, np.concatenate([history, items]), assume_unique=True)[: count - len(best)]
        items, scores = np.concatenate([items, fallback]), np.concatenate([scores, np.zeros(len(fallback), np.float32)])
        sources += [4] * len(fallback)
    body = {"version": 1, "stale": False, "pool_degraded": False, "items": items, "scores": scores, "sources": sources}
    return Response(orjson.dumps(body, option=orjson.OPT_SERIALIZE_NUMPY), media_type="application/json")
