"""Runs an import's tasks on the workers' threads, and repeats those that fail."""

import asyncio
import contextlib
import itertools
import math
from collections import Counter
from collections.abc import AsyncIterator, Callable

import structlog

from coengage.config import Config
from coengage.core.clock import read_clock
from coengage.core.errors import CoengageError, InvalidInputError, UnavailableError
from coengage.core.tasks import wait_for_event
from coengage.etcd.client import EtcdClient
from coengage.etcd.membership import list_nodes
from coengage.log.archive.store import MIN_BYTES_PER_SECOND
from coengage.log.imports.messages import TaskResult
from coengage.transport.long_requests import send_long_request

RETRY_DELAYS = (0.25, 0.5, 1, 2, 4, 8, 16, 32)  # Their sum outlasts a worker's lease, and a restart.
TASK_TIMEOUT = 300.0  # A worker whose mount has stalled still sends heartbeats.
TASKS_PER_THREAD = 2  # One is converted while the other downloads its files, or uploads its segment.
_POLL_INTERVAL = 0.5

logger = structlog.get_logger(__name__)


class TaskFailedError(CoengageError):
    """Every attempt of a task has failed."""


class WorkerPool:
    def __init__(self, config: Config, etcd: EtcdClient) -> None:
        self._config, self._etcd = config, etcd
        self._thread_counts: dict[str, int] = {}  # By address, like the other counts and times.
        self._running_counts, self._failure_counts = Counter[str](), Counter[str]()
        self._retry_times: dict[str, float] = {}
        self._poll_time = -math.inf
        self._queue_locks = asyncio.Lock(), asyncio.Lock()  # A retry doesn't wait for all new tasks.
        self._has_free_thread = asyncio.Event()
        self._task_errors: dict[int, str] = {}  # By the `id` of a request that is being repeated.

    @property
    def thread_count(self) -> int:
        return max(sum(self._thread_counts.values()), 1)

    @property
    def waiting_cause(self) -> str | None:
        return next(iter(self._task_errors.values()), None) if self._thread_counts else "no worker is running"

    async def run_task(
        self, path: str, request: object, size: int = 0, on_percentage: Callable[[int], None] = lambda _: None
    ) -> TaskResult:
        """Tasks start in the order of the calls. Their `size` extends the timeout.

        Raise InvalidInputError for a fault of the files.
        """
        try:
            for attempt in itertools.count():
                timeout = (TASK_TIMEOUT + size / MIN_BYTES_PER_SECOND) * (attempt + 1)
                try:
                    async with self._take_thread(is_retry=attempt > 0) as address:
                        result = await self._send_task(address, path, request, timeout, on_percentage)
                    break
                except TaskFailedError as error:
                    if attempt == len(RETRY_DELAYS):
                        raise
                    logger.warning("import task failed", error=str(error))
                    self._task_errors[id(request)] = str(error)
                    await asyncio.sleep(RETRY_DELAYS[attempt])
        finally:
            self._task_errors.pop(id(request), None)
        if result.input_error:
            raise InvalidInputError(result.input_error)
        return result

    async def _send_task(
        self, address: str, path: str, request: object, timeout: float, on_percentage: Callable[[int], None]
    ) -> TaskResult:
        arguments = self._config, address, path, request, TaskResult, f"worker {address} cannot import"
        try:
            result = await send_long_request(*arguments, timeout, on_percentage)
        except UnavailableError as error:
            if self._retry_times.get(address, 0) <= read_clock():  # Concurrent tasks fail together.
                delay = RETRY_DELAYS[min(self._failure_counts[address], len(RETRY_DELAYS) - 1)]
                self._retry_times[address] = read_clock() + 2 * delay  # So the task tries another worker first.
                self._failure_counts[address] += 1
            raise TaskFailedError(str(error)) from error
        del self._failure_counts[address]
        return result

    @contextlib.asynccontextmanager
    async def _take_thread(self, is_retry: bool) -> AsyncIterator[str]:
        async with self._queue_locks[is_retry]:
            while (address := await self._choose_worker()) is None:
                self._has_free_thread.clear()
                await wait_for_event(self._has_free_thread, _POLL_INTERVAL)
        self._running_counts[address] += 1
        try:
            yield address
        finally:
            self._running_counts[address] -= 1
            self._has_free_thread.set()

    async def _choose_worker(self) -> str | None:
        if read_clock() >= self._poll_time:
            self._thread_counts = {node.address: node.thread_count for node in await list_nodes(self._etcd, "worker")}
            self._poll_time = read_clock() + _POLL_INTERVAL
        loads = {
            address: self._running_counts[address] / thread_count
            for address, thread_count in self._thread_counts.items()
            if self._running_counts[address] < TASKS_PER_THREAD * thread_count
            and self._retry_times.get(address, 0) <= read_clock()
        }
        return min(loads, key=loads.__getitem__, default=None)
