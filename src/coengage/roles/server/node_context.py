"""The ServerContext of a running server."""

import asyncio
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from coengage.config import Config
from coengage.etcd.client import EtcdClient
from coengage.log.write.writer import LogWriter
from coengage.retrieval.requests import MAX_BATCH_SIZE, Request
from coengage.roles.server.context import ServingStatus
from coengage.roles.server.metrics import RequestMetrics, SharedMetrics
from coengage.roles.server.retriever import Retriever
from coengage.transport.files.client import FileClient


@dataclass
class NodeContext:
    config: Config
    etcd: EtcdClient
    files: FileClient
    log_writer: LogWriter
    retriever: Retriever
    metrics: SharedMetrics

    def get_serving_status(self) -> ServingStatus | None:
        snapshot = self.retriever.get_snapshot(min_version=0)
        if snapshot is None:
            return None
        loaded = snapshot.loaded
        return ServingStatus(
            version=loaded.version,
            manifest=loaded.manifest,
            shard=loaded.shard,
            age_seconds=snapshot.state.get_age(),
            stale=snapshot.is_stale(),
            pool_lag_seconds=loaded.get_pool_lag(),
            pool_degraded=loaded.is_lagging(),
        )

    async def check_ready(self) -> None:
        (await self.retriever.confirm_snapshot(None)).check_staleness()

    def read_metrics(self) -> RequestMetrics:
        return self.metrics.read_totals()

    async def recommend_batch(self, requests: Sequence[Request], min_version: int | None = None) -> list[bytes]:
        snapshot = await self.retriever.confirm_snapshot(min_version)
        bodies: list[bytes] = []
        for start in range(0, len(requests), MAX_BATCH_SIZE):
            bodies += (await snapshot.recommend(requests[start : start + MAX_BATCH_SIZE])).bodies
            await asyncio.sleep(0)  # With one shard, nothing above yields to ingest or to the version agent.
        return bodies

    async def explain(self, request: Request, min_version: int | None = None) -> dict[str, Any]:
        return await (await self.retriever.confirm_snapshot(min_version)).explain(request)
