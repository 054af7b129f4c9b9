"""Runs build stages on Dask workers, with retries and speculative duplicates."""

import asyncio
import contextlib
import pickle
import random
import shutil
import statistics
import time
import uuid
from collections import Counter
from collections.abc import AsyncIterator, Callable, Collection, Sequence
from dataclasses import dataclass, field, replace

import structlog
from distributed import Client, Scheduler
from distributed.core import Server
from distributed.scheduler import heartbeat_interval

from coengage.build.dask_settings import SCHEDULER_KEY, configure_dask
from coengage.build.executor import Executor, Inputs, Result, Store
from coengage.build.progress import BuildError, StageProgress
from coengage.build.remote_store import COPY_COUNT, FileExchange, RemoteStore
from coengage.build.speculation import Attempt, Quarantine, plan_attempts
from coengage.build.worker_node import TaskOutcome, execute_task
from coengage.cluster.etcd import EtcdClient
from coengage.cluster.file_client import FileClient
from coengage.cluster.file_store import FileStore
from coengage.cluster.membership import list_nodes
from coengage.core.config import Config
from coengage.core.errors import UnavailableError
from coengage.core.files import FileReference

_POLL_INTERVAL = 0.2
_MISSED_HEARTBEATS = 3  # After these, a worker's tasks are duplicated and it gets no new ones.
_MAX_TASK_FAILURES = 5
_MIN_BROADCAST_GAIN = 1.3  # In bytes. Unlike row reads, a broadcast does not overlap with computation.
_WORKER_WAIT_SECONDS = 5.0  # For registered workers to connect before a build starts without them.
_NO_WORKER_TIMEOUT = 60.0

logger = structlog.get_logger(__name__)


@dataclass
class BuildScheduler:
    """The leading controller's Dask scheduler. A worker's name is the address of its file service."""

    scheduler: Scheduler
    client: Client
    etcd: EtcdClient
    exchange: FileExchange
    # Includes attempts whose result is no longer needed: they occupy a thread until they end.
    attempts: dict[asyncio.Task[TaskOutcome | Exception], Attempt] = field(default_factory=dict)

    async def run_build(
        self, build_id: str, build: Callable[[Executor], Result], on_progress: Callable[[StageProgress], None]
    ) -> Result:
        """Call `build` in a thread. Cancellation makes its current and later stages fail."""
        await self.announce_address()
        registered = {node.address for node in await list_nodes(self.etcd, "worker")}
        deadline = time.monotonic() + _WORKER_WAIT_SECONDS
        while registered - self.get_free_threads().keys() and time.monotonic() < deadline:
            await asyncio.sleep(_POLL_INTERVAL)
        executor = DaskExecutor(self, RemoteStore(self.exchange, build_id, list(self.get_free_threads())), on_progress)
        try:
            return await asyncio.to_thread(build, executor)
        finally:
            executor.is_closed = True
            self.exchange.disk.delete(prefix=f"{build_id}/")

    async def announce_address(self) -> None:
        """Point the workers at this scheduler, unless they already are."""
        current = await self.etcd.get(SCHEDULER_KEY)
        if current is None or current.value.decode() != self.scheduler.address:
            await self.etcd.put(SCHEDULER_KEY, self.scheduler.address.encode())

    async def delete_builds(self, keep: Collection[str]) -> None:
        """Remove the files of all builds but those in `keep` from the responsive workers."""

        async def clean_worker(address: str) -> None:
            with contextlib.suppress(UnavailableError):
                names = await self.exchange.client.list_files(address)
                for build_id in {name.partition("/")[0] for name in names} - set(keep):
                    await self.exchange.client.delete(address, prefix=f"{build_id}/")

        await asyncio.gather(*map(clean_worker, self.get_free_threads()))

    def get_free_threads(self) -> dict[str, int]:
        """Return the number of idle threads of each responsive worker."""
        workers = self.scheduler.workers.values()
        # Relative to the newest heartbeat, so that a pause or clock jump of this process suspects nobody.
        newest_heartbeat = max((worker.last_seen for worker in workers), default=0)
        timeout = _MISSED_HEARTBEATS * heartbeat_interval(len(workers))
        busy_threads = Counter(attempt.worker for task, attempt in self.attempts.items() if not task.done())
        return {
            str(worker.name): worker.nthreads - busy_threads[str(worker.name)]
            for worker in workers
            if newest_heartbeat - worker.last_seen < timeout
        }

    def start_attempt(
        self, attempt: Attempt, pickled_stage: bytes, store: RemoteStore
    ) -> asyncio.Task[TaskOutcome | Exception]:
        task = asyncio.create_task(self._run_attempt(attempt, pickled_stage, store))
        self.attempts[task] = attempt
        task.add_done_callback(self.attempts.pop)
        return task

    async def _run_attempt(self, attempt: Attempt, pickled_stage: bytes, store: RemoteStore) -> TaskOutcome | Exception:
        arguments = pickled_stage, attempt.index, store.build_id, store.peers
        future = self.client.submit(execute_task, *arguments, key=f"task-{uuid.uuid4().hex}", workers=attempt.worker)
        outcome = asyncio.ensure_future(future)
        try:
            while attempt.worker in self.scheduler.aliases:
                if (await asyncio.wait([outcome], timeout=1))[0]:
                    return outcome.result()
            return UnavailableError(f"worker {attempt.worker} disconnected")
        except Exception as error:
            return error
        finally:
            outcome.cancel()
            future.release()


@dataclass
class DaskExecutor:
    scheduler: BuildScheduler
    store: RemoteStore
    on_progress: Callable[[StageProgress], None]
    is_closed: bool = False
    _quarantine: Quarantine = field(default_factory=Quarantine)
    _home_workers: list[str] = field(default_factory=list)  # Fixed for the whole build.
    _penalties: Counter[str] = field(default_factory=Counter)  # Consecutive failed or overtaken attempts.

    def run_stage(
        self, name: str, task: Callable[[Store, Inputs, int], Result], inputs: Inputs, task_count: int
    ) -> list[Result]:
        stage = self._run_stage(StageProgress(name, task_count, time.time()), pickle.dumps((task, inputs)))
        outcomes = asyncio.run_coroutine_threadsafe(stage, self.scheduler.exchange.loop).result()
        return [pickle.loads(outcomes[index].pickled_result) for index in range(task_count)]

    def broadcast_files(self, files: Sequence[FileReference], reads_per_row: float) -> None:
        if COPY_COUNT < len(self._home_workers) < reads_per_row / _MIN_BROADCAST_GAIN:
            self.run_stage("broadcast", _cache_files, files, len(self._home_workers))

    async def _run_stage(self, progress: StageProgress, pickled_stage: bytes) -> dict[int, TaskOutcome]:
        outcomes: dict[int, TaskOutcome] = {}
        running: dict[asyncio.Task[TaskOutcome | Exception], Attempt] = {}
        failures: list[Attempt] = []
        start_time = time.monotonic()
        self.on_progress(progress)
        while unfinished := set(range(progress.task_count)) - outcomes.keys():
            # A single task queues on a busy worker, so that a concurrent stage can't starve it.
            min_threads = int(progress.task_count == 1 and not running)
            free_threads = await self._wait_for_workers(progress.name, failures, min_threads)
            durations = [outcome.seconds for outcome in outcomes.values()]
            now = time.monotonic()
            self._quarantine.observe_attempts(running.values(), durations, now)
            task_store = replace(self.store, peers=list(free_threads))
            self._home_workers = self._home_workers or sorted(free_threads)
            for attempt in plan_attempts(
                unfinished, running.values(), free_threads, durations, self._penalties, now, self._home_workers
            ):
                running[self.scheduler.start_attempt(attempt, pickled_stage, task_store)] = attempt
            tasks = {*running, *self.scheduler.attempts}
            finished, _ = await asyncio.wait(tasks, timeout=_POLL_INTERVAL, return_when=asyncio.FIRST_COMPLETED)
            for task in finished & running.keys():
                attempt, outcome = running.pop(task), task.result()
                if isinstance(outcome, Exception):
                    if attempt.index not in outcomes:
                        self._record_failure(progress.name, attempt, outcome, failures)
                elif outcomes.setdefault(attempt.index, outcome) is outcome:
                    del self._penalties[attempt.worker]
                    for other in running.values():
                        if other.index == attempt.index and other.started_at < attempt.started_at:
                            self._penalties[other.worker] += 1
                            self._quarantine.add_straggler(other, now)
                    self.on_progress(_summarize_stage(progress, outcomes.values(), time.monotonic() - start_time))
        return outcomes

    async def _wait_for_workers(self, stage: str, failures: Collection[Attempt], min_threads: int) -> dict[str, int]:
        """Return the free threads by healthy worker. Only the workers with the fewest `failures` have any."""
        for _ in range(int(_NO_WORKER_TIMEOUT / _POLL_INTERVAL)):
            if self.is_closed:
                raise BuildError(stage, "the build was cancelled")
            if free_threads := self.scheduler.get_free_threads():
                self.store.peers = list(free_threads)
                healthy_workers = self._quarantine.select_healthy(free_threads, time.monotonic())
                free_threads = {worker: free_threads[worker] for worker in healthy_workers}
                if max(free_threads.values()) < min_threads:
                    free_threads = dict.fromkeys(free_threads, min_threads)
                counts = Counter(attempt.worker for attempt in failures)
                min_count = min(counts[worker] for worker in free_threads)
                # One extra failure is tolerated, since a peer may have caused it.
                return {worker: count * (counts[worker] <= min_count + 1) for worker, count in free_threads.items()}
            await asyncio.sleep(_POLL_INTERVAL)
        raise BuildError(stage, f"no worker connected within timeout={_NO_WORKER_TIMEOUT:g} s")

    def _record_failure(self, stage: str, attempt: Attempt, error: Exception, failures: list[Attempt]) -> None:
        logger.warning("task failed", stage=stage, index=attempt.index, worker=attempt.worker, exc_info=error)
        failures.append(attempt)
        self._penalties[attempt.worker] += 1
        if sum(failure.index == attempt.index for failure in failures) >= _MAX_TASK_FAILURES:
            raise BuildError(stage, f"task {attempt.index}: {type(error).__name__}: {error}") from error


def _cache_files(store: Store, files: Sequence[FileReference], index: int) -> None:
    assert isinstance(store, RemoteStore)
    store.cache_files(random.Random(index).sample(files, len(files)))  # Different orders spread the senders' load.


def _summarize_stage(progress: StageProgress, outcomes: Collection[TaskOutcome], seconds: float) -> StageProgress:
    return replace(
        progress,
        finished_count=len(outcomes),
        seconds=seconds,
        cpu_seconds=sum(outcome.cpu_seconds for outcome in outcomes),
        median_task_seconds=statistics.median(outcome.seconds for outcome in outcomes),
        max_task_seconds=max(outcome.seconds for outcome in outcomes),
        network_bytes=sum(outcome.network_bytes for outcome in outcomes),
    )


@contextlib.asynccontextmanager
async def _run_dask_scheduler(scheduler: Scheduler) -> AsyncIterator[Scheduler]:
    await scheduler.start()
    try:
        yield scheduler
    finally:
        try:
            await scheduler.close()
        except RuntimeError:  # Dask cancelled a pending connection twice, and still holds its port.
            await Server.close(scheduler)


@contextlib.asynccontextmanager
async def start_scheduler(config: Config, etcd: EtcdClient, files: FileClient) -> AsyncIterator[BuildScheduler]:
    options = configure_dask(config)
    directory = config.node.data_directory / "downloads"
    shutil.rmtree(directory, ignore_errors=True)
    disk = FileStore(directory, config.node.reserved_disk_mib << 20, {})
    async with (
        _run_dask_scheduler(Scheduler(**options)) as scheduler,
        Client(scheduler.address, security=options["security"], asynchronous=True, set_as_default=False) as client,
    ):
        build_scheduler = BuildScheduler(scheduler, client, etcd, FileExchange(files, disk, None))
        await build_scheduler.announce_address()
        yield build_scheduler
