"""Drives the engines of all shards in one process."""

import threading
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa

from coengage.config.ranking import RankingConfig
from coengage.core.manifest import Manifest
from coengage.core.rows import Rows, compute_offsets
from coengage.retrieval.engine import Candidates, Engine
from coengage.retrieval.explanation import explain
from coengage.retrieval.live_state import DEFAULT_LIVE_BYTES
from coengage.retrieval.live_writer import LiveWriter
from coengage.retrieval.messages import Exchange, Result
from coengage.retrieval.requests import Envelope, Neighbors, Request

_BATCH_SIZE = 128


def _get_envelope() -> Envelope:
    return Envelope(version=0)


class LocalEngine:
    """Serves a manifest's files from `directory`. Calls from several threads are serialized."""

    def __init__(
        self, manifest: Manifest, directory: Path, *, pool_window: float = 900.0, live_bytes: int = DEFAULT_LIVE_BYTES
    ) -> None:
        self.engines = [
            Engine(manifest, shard, directory, pool_window=pool_window, live_bytes=live_bytes)
            for shard in range(manifest.shard_count)
        ]
        self._writers = [LiveWriter(engine) for engine in self.engines]
        self._front = self.engines[0]
        self._lock = threading.Lock()

    def run(self, exchange: Exchange[Result]) -> Result:
        """Answer the messages of a generator of any of the engines, and return its result."""
        with self._lock:
            try:
                messages = next(exchange)
                while True:
                    messages = exchange.send({shard: self.engines[shard].answer(messages[shard]) for shard in messages})
            except StopIteration as stop:
                return stop.value

    def set_ranking(self, ranking: RankingConfig) -> None:
        with self._lock:
            for engine in self.engines:
                engine.set_ranking(ranking)

    def recommend(self, requests: Sequence[bytes | Request], now_ms: int) -> list[bytes]:
        """Return each request's JSON response."""
        batches = self._prepare_batches(requests, now_ms)
        return [
            body for batch in batches for body in self.run(self._front.recommend(batch, _get_envelope, now_ms)).bodies
        ]

    def rank(self, requests: Sequence[bytes | Request], now_ms: int) -> Candidates:
        results = [self.run(self._front.rank(batch, now_ms)) for batch in self._prepare_batches(requests, now_ms)]
        offsets, *columns = zip(*results, strict=True)
        return Candidates(
            compute_offsets(np.concatenate([np.diff(part) for part in offsets])), *map(np.concatenate, columns)
        )

    def explain(self, request: Request, now_ms: int) -> dict[str, Any]:
        self._set_clock(now_ms)
        return self.run(explain(self._front, request, _get_envelope, now_ms))

    def find_similar_items(self, item_id: bytes, count: int) -> Neighbors:
        return self.run(self._front.find_similar_items(item_id, count))

    def find_similar_users(self, user_id: bytes, count: int) -> Neighbors:
        return self.run(self._front.find_similar_users(user_id, count))

    def apply_events(self, events: pa.Table, now_ms: int) -> None:
        self._front.expire_trending()
        if len(self._writers) == 1:
            self.run(self._writers[0].apply_events(events, now_ms))
            return
        shards = self._front.shard.find_shards(Rows.from_arrow(events["user_id"]))
        for shard, writer in enumerate(self._writers):
            self.run(writer.apply_events(events.filter(shards == shard), now_ms))

    def apply_hides(self, hides: pa.Table) -> None:
        self._front.expire_trending()
        for writer in self._writers:
            self.run(writer.apply_hides(hides))

    def apply_deletions(self, deletions: pa.Table) -> None:
        self._front.expire_trending()
        for writer in self._writers:
            self.run(writer.apply_deletions(deletions))

    def _set_clock(self, now_ms: int) -> None:
        for writer in self._writers:
            writer.set_clock(now_ms)

    def _prepare_batches(self, requests: Sequence[bytes | Request], now_ms: int) -> list[Sequence[bytes | Request]]:
        self._set_clock(now_ms)
        return [requests[start : start + _BATCH_SIZE] for start in range(0, max(1, len(requests)), _BATCH_SIZE)]
