"""Periodic linearizable reads of the newly committed segments."""

import asyncio
import math
import time
from collections.abc import Callable, Coroutine
from typing import Any, NamedTuple

import structlog

from coengage.cluster.etcd import EtcdClient
from coengage.core.config import Config
from coengage.core.errors import UnavailableError
from coengage.core.tasks import cancel_tasks
from coengage.log.catalog import COMMIT_COUNTER_KEY, RECENT_PREFIX, Catalog, decode_catalog, read_catalog

_MAX_POLL_INTERVAL = 0.2
_POLLS_PER_MAX_LAG = 5

logger = structlog.get_logger(__name__)


class Poll(NamedTuple):
    started_at: float  # Monotonic. Every commit that was acknowledged earlier is at or below `catalog.revision`.
    after_revision: int
    catalog: Catalog  # The segments that hold the offsets above `after_revision`.


class EtcdPoller:
    def __init__(self, config: Config, etcd: EtcdClient) -> None:
        self.interval = min(_MAX_POLL_INTERVAL, config.serving.pool_max_lag / _POLLS_PER_MAX_LAG)
        self._etcd = etcd
        self._started_at = -math.inf
        self._revision = self._commit_count = 0

    async def read_poll(self, after_revision: int) -> Poll:
        """Wait until `interval` after the previous read, and read. An `after_revision` of 0 asks for no segments."""
        await asyncio.sleep(self._started_at + self.interval - time.monotonic())
        self._started_at = time.monotonic()
        result = await self._etcd.range(RECENT_PREFIX, prefix=True, min_mod_revision=self._revision + 1)
        items = {item.key: item for item in result.items}
        counter = items.pop(COMMIT_COUNTER_KEY, None)
        commit_count = counter.version if counter else self._commit_count
        # The counts differ if recent descriptors were overwritten since the previous read.
        is_complete = len(items) == commit_count - self._commit_count and self._revision == after_revision
        self._revision, self._commit_count = result.revision, commit_count
        if not after_revision:
            return Poll(self._started_at, result.revision, Catalog(result.revision, [], []))
        if is_complete:
            return Poll(self._started_at, after_revision, decode_catalog(result.revision, items.values()))
        return Poll(self._started_at, after_revision, await read_catalog(self._etcd, after_revision))


class SharedPolls:
    """Calls `read_poll` once for all waiting callers, each time with the revision of the previous poll."""

    def __init__(self, read_poll: Callable[[int], Coroutine[Any, Any, Poll]]) -> None:
        self._read_poll = read_poll
        self._task: asyncio.Task[Poll] | None = None
        self._revision = 0

    async def wait_for_poll(self) -> Poll:
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._read_with_retries())
        return await asyncio.shield(self._task)

    async def close(self) -> None:
        await cancel_tasks(self._task)

    async def _read_with_retries(self) -> Poll:
        while True:
            try:
                poll = await self._read_poll(self._revision)
            except UnavailableError as error:
                logger.warning("cannot poll the log", error=str(error))
            else:
                self._revision = poll.catalog.revision
                return poll
