"""What the handlers of the main process and of the ingest process can use."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from coengage.config import Config
from coengage.core.errors import UnavailableError
from coengage.core.manifest import Manifest
from coengage.etcd.client import EtcdClient
from coengage.log.write.writer import LogWriter
from coengage.retrieval.requests import Request
from coengage.roles.server.http.route import Route
from coengage.roles.server.reads.retriever import Retriever
from coengage.roles.server.runtime.metrics import SharedMetrics
from coengage.transport.files.client import FileClient


class ServingStatus(NamedTuple):
    version: int
    manifest: Manifest
    shard: int
    age_seconds: float
    stale: bool
    pool_lag_seconds: float
    pool_degraded: bool


class IngestContext(NamedTuple):
    config: Config
    log_writer: LogWriter


@dataclass(eq=False)
class ServerContext:
    config: Config
    etcd: EtcdClient
    files: FileClient
    log_writer: LogWriter
    retriever: Retriever
    metrics: SharedMetrics
    routes: Sequence[Route]
    get_degradation_cause: Callable[[], str | None] = lambda: None
    is_leaving: bool = False

    def __post_init__(self) -> None:
        self.scenario_names = tuple(self.config.scenarios)  # See ProcessSettings.

    def get_serving_status(self) -> ServingStatus | None:
        """Return the state of the version that this server answers from, or None if there is none."""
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
            pool_degraded=snapshot.is_degraded(Request()),
        )

    async def check_ready(self) -> None:
        """Raise UnavailableError with the cause unless this server should get recommendation requests."""
        if self.is_leaving:
            raise UnavailableError("this server is shutting down")
        (await self.retriever.confirm_snapshot(None)).check_staleness()
