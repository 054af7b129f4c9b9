"""What the web application can use of its server."""

from collections.abc import Sequence
from typing import Any, NamedTuple, Protocol

from coengage.config import Config
from coengage.core.manifest import Manifest
from coengage.etcd.client import EtcdClient
from coengage.log.write.writer import LogWriter
from coengage.retrieval.requests import Request
from coengage.roles.server.metrics import RequestMetrics
from coengage.transport.files.client import FileClient


class ServingStatus(NamedTuple):
    version: int
    manifest: Manifest
    shard: int
    age_seconds: float
    stale: bool
    pool_lag_seconds: float
    pool_degraded: bool


class ServerContext(Protocol):
    config: Config
    etcd: EtcdClient
    files: FileClient
    log_writer: LogWriter

    def get_serving_status(self) -> ServingStatus | None:
        """Return the state of the version that this server answers from, or None if there is none."""

    async def check_ready(self) -> None:
        """Raise UnavailableError with the cause unless this server answers recommendation requests."""

    def read_metrics(self) -> RequestMetrics:
        """Return the totals of this server's request processes."""

    async def recommend_batch(self, requests: Sequence[Request], min_version: int | None = None) -> list[bytes]:
        """Return one JSON document per request, all from one version."""

    async def explain(self, request: Request, min_version: int | None = None) -> dict[str, Any]:
        """Return a response with the seed items and the cluster that produced each candidate."""
