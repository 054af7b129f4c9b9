"""Finds out why the storage nodes have no quorum, so that a server's refusals name the node that they wait for."""

import asyncio
import math
from collections.abc import Awaitable, Callable

from coengage.config.cluster import ClusterConfig
from coengage.core.clock import read_clock
from coengage.core.errors import CoengageError, OverloadError, UnavailableError
from coengage.log.metadata.status import read_storage_health
from coengage.transport.files.client import FileClient

_REQUEST_TIMEOUT = 0.25
_CACHE_SECONDS = 1.0


class StorageOutageCheck:
    def __init__(self, cluster: ClusterConfig, files: FileClient) -> None:
        self._cluster, self._files = cluster, files
        self._lock = asyncio.Lock()
        self._reason: str | None = None
        self._expiry_time = -math.inf

    async def find_cause(self) -> str | None:
        """Return None unless the storage nodes wait for another one. Call this after a request has failed."""
        async with self._lock:
            if read_clock() >= self._expiry_time:
                health = await read_storage_health(
                    self._files, dict.fromkeys(self._cluster.storage_nodes, _REQUEST_TIMEOUT)
                )
                nodes = list(filter(None, health.values()))
                up_count = sum(not node.pending_step and not node.outage_reason for node in nodes)
                reasons = [node.outage_reason for node in nodes if node.outage_reason]
                self._reason = reasons[0] if reasons and up_count < self._cluster.majority else None
                self._expiry_time = read_clock() + _CACHE_SECONDS
        return self._reason and f"the storage nodes have no quorum: {self._reason}"


async def explain_refusal(
    error: CoengageError, path: str, find_cause: Callable[[], Awaitable[str | None]]
) -> CoengageError:
    """Return the refusal of a request to `path`, with the result of `find_cause` if an outage can explain it."""
    is_explained = path.startswith("/v1/") and isinstance(error, UnavailableError)
    if not is_explained or isinstance(error, OverloadError) or not (cause := await find_cause()):
        return error
    is_recovery = path == "/v1/recover"  # It has its own causes, such as the clocks.
    return UnavailableError(f"{error}. So far, {cause}" if is_recovery else cause)
