"""Runs build stages on Dask workers, with retries and speculative duplicates."""

import asyncio
import pickle
import statistics
import time
import zlib
from collections import Counter
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, field, replace

import structlog

from coengage.build.executor import Executor, Inputs, Result, Store
from coengage.build.executors.attempt_cache import compute_digest
from coengage.build.executors.dask_scheduler import POLL_INTERVAL, AttemptTask, BuildScheduler, CachedAttempts, Stage
from coengage.build.executors.dask_settings import SPARE_THREAD_COUNT
from coengage.build.executors.dask_task import TaskOutcome
from coengage.build.executors.file_exchange import UnreadableFileError
from coengage.build.executors.remote_store import COPY_COUNT, RemoteStore
from coengage.build.executors.speculation import Attempt, Quarantine, plan_attempts
from coengage.core.files import FileReference
from coengage.publication.progress import BuildError, StageProgress

_MAX_TASK_FAILURES = 5
_MIN_BROADCAST_GAIN = 1.3  # In bytes. Unlike row reads, a broadcast does not overlap with computation.
_NO_WORKER_TIMEOUT = 60.0
# The wait for a holder of a file to return is a share of the build's time so far, which a restart would repeat.
_HOLDER_TIMEOUT_SHARE = 0.25
_MIN_HOLDER_TIMEOUT = 3.0

logger = structlog.get_logger(__name__)


class FilesLostError(BuildError):
    """All copies of a file are lost. The inputs of its task may be deleted, so all stages must run again."""


@dataclass
class _StageRun:
    stage: Stage
    progress: StageProgress
    speculate: bool
    outcomes: dict[int, TaskOutcome] = field(default_factory=dict)
    used_workers: dict[int, str] = field(default_factory=dict)  # Of the attempts in `outcomes`.
    durations: list[float] = field(default_factory=list)  # Of the attempts in `outcomes`, dispatch included.
    running: dict[AttemptTask, Attempt] = field(default_factory=dict)
    failures: list[Attempt] = field(default_factory=list)
    resumed_workers: dict[int, str] = field(default_factory=dict)  # Of the cached attempts.
    start_time: float = field(default_factory=time.monotonic)

    def get_usable_threads(self, free_threads: Mapping[str, int], healthy: Collection[str]) -> dict[str, int]:
        """Add a spare thread where only other stages run, and remove the threads of workers with more failures."""
        own_workers = {attempt.worker for attempt in self.running.values()}
        failure_counts = Counter(attempt.worker for attempt in self.failures)
        # One extra failure is tolerated, since a peer may have caused it.
        max_failure_count = min(failure_counts[worker] for worker in healthy) + 1
        return {
            worker: (count if count or worker in own_workers else SPARE_THREAD_COUNT)
            * (failure_counts[worker] <= max_failure_count)
            for worker, count in free_threads.items()
        }


class DaskExecutor:
    def __init__(self, scheduler: BuildScheduler, build_id: str, on_progress: Callable[[StageProgress], None]) -> None:
        self.store = RemoteStore(scheduler.exchange, build_id)
        self.resumed_shares: dict[str, float] = {}  # By stage: the share of its tasks that cached attempts finished.
        self._scheduler = scheduler
        self._on_progress = on_progress
        self._start_time = time.monotonic()
        self._is_closed = False
        self._quarantine = Quarantine()
        self._home_workers: list[str] = []  # Fixed for the whole build.
        self._penalties: Counter[str] = Counter()  # Consecutive failed or overtaken attempts.
        self._covering_workers: set[str] = set()  # Every file in `store.files` has a holder among them.
        self._cached_attempts: CachedAttempts | None = None

    def enable_resumption(self, cached_attempts: CachedAttempts) -> None:
        """Have the workers cache all attempts, and use the `cached_attempts` of an earlier executor of this build."""
        self._cached_attempts = cached_attempts

    def require_files(self, files: Sequence[FileReference]) -> None:
        """Raise FilesLostError also for the loss of these inputs, which another executor wrote."""
        self.store.files.update({file.name: file for file in files})
        self._covering_workers.update(address for file in files for address in file.addresses)

    async def run_build(self, build: Callable[[Executor], Result]) -> Result:
        """Call `build` in a thread. Cancellation makes its current and later stages fail."""
        try:
            return await asyncio.to_thread(build, self)
        finally:
            self._is_closed = True
            self.store.exchange.disk.delete(prefix=f"{self.store.build_id}/")

    def run_stage(
        self,
        name: str,
        task: Callable[[Store, Inputs, int], Result],
        inputs: Inputs,
        task_count: int,
        *,
        speculate: bool = True,
    ) -> list[Result]:
        digest = None if self._cached_attempts is None else compute_digest((self.store.build_id, name, task, inputs))
        stage = Stage(self.store.build_id, zlib.compress(pickle.dumps((task, inputs)), level=1), digest)
        run = _StageRun(stage, StageProgress(name, task_count, time.time()), speculate)
        asyncio.run_coroutine_threadsafe(self._run_stage(run), self.store.exchange.loop).result()
        return [pickle.loads(run.outcomes[index].pickled_result) for index in range(task_count)]

    def broadcast_files(self, files: Sequence[FileReference], reads_per_row: float) -> None:
        if should_broadcast(len(self._home_workers), reads_per_row):
            self.run_stage("broadcast", _cache_files, files, len(self._home_workers))

    async def _run_stage(self, run: _StageRun) -> None:
        self._on_progress(run.progress)
        try:
            self._resume_attempts(run)
            free_threads = await self._wait_for_holders(run.progress.name)
            while len(run.outcomes) < run.progress.task_count:
                self._start_attempts(run, free_threads)
                tasks = {*run.running, *self._scheduler.attempts}
                await asyncio.wait(tasks, timeout=POLL_INTERVAL, return_when=asyncio.FIRST_COMPLETED)
                finished_count = len(run.outcomes)
                for task in [task for task in run.running if task.done()]:
                    attempt, outcome = run.running.pop(task), task.result()
                    if isinstance(outcome, TaskOutcome):
                        self._record_outcome(run, attempt, outcome)
                    elif attempt.index not in run.outcomes:
                        self._record_failure(run, attempt, outcome)
                if len(run.outcomes) > finished_count:
                    resumed_count = len(run.resumed_workers.items() & run.used_workers.items())
                    self.resumed_shares[run.progress.name] = resumed_count / run.progress.task_count
                    seconds = time.monotonic() - run.start_time
                    self._on_progress(_summarize_stage(run.progress, run.outcomes.values(), seconds))
                free_threads = await self._wait_for_holders(run.progress.name)
            if run.stage.digest:
                self._scheduler.discard_duplicates(run.stage, run.used_workers)
        finally:
            self._scheduler.remove_stage(run.stage)

    def _resume_attempts(self, run: _StageRun) -> None:
        if self._cached_attempts and run.stage.digest and not self._is_closed:
            workers = self._scheduler.get_responsive_workers()
            for index, worker in self._cached_attempts.get(run.stage.digest, {}).items():
                if worker in workers:
                    attempt, run.resumed_workers[index] = Attempt(index, worker, time.monotonic()), worker
                    run.running[self._scheduler.start_attempt(attempt, run.stage)] = attempt

    async def _wait_for_holders(self, stage: str) -> dict[str, int]:
        """Return the free threads by usable worker, once there is one and every file is on a responsive worker."""
        start_time = time.monotonic()
        holder_timeout = max(_HOLDER_TIMEOUT_SHARE * (start_time - self._start_time), _MIN_HOLDER_TIMEOUT)
        while not self._is_closed:
            free_threads, seconds = self._scheduler.get_free_threads(), time.monotonic() - start_time
            if file := self._find_lost_file(set(self._scheduler.get_responsive_workers())):
                if seconds > min(holder_timeout, _NO_WORKER_TIMEOUT):
                    raise FilesLostError(stage, f"workers {file.addresses}, which hold {file.name}, are unresponsive")
            elif free_threads:
                return free_threads
            elif seconds > _NO_WORKER_TIMEOUT:
                raise BuildError(stage, f"no worker connected within timeout={_NO_WORKER_TIMEOUT:g} s")
            await asyncio.sleep(POLL_INTERVAL)
        raise BuildError(stage, "the build was cancelled")

    def _find_lost_file(self, workers: set[str]) -> FileReference | None:
        if not workers >= self._covering_workers:
            for file in self.store.files.copy().values():  # The build's threads delete files concurrently.
                if workers.isdisjoint(file.addresses):
                    return file
            self._covering_workers = workers
        return None

    def _start_attempts(self, run: _StageRun, free_threads: Mapping[str, int]) -> None:
        now, running = time.monotonic(), run.running.values()
        self._quarantine.observe_attempts(running, run.durations, now)
        healthy = self._quarantine.select_healthy(free_threads)
        if excluded := self.store.exchange.healthy_peers.difference(healthy):
            logger.info("avoiding slow or unresponsive workers", stage=run.progress.name, workers=sorted(excluded))
        self._scheduler.announce_peers(healthy)
        self._home_workers = self._home_workers or sorted(free_threads)
        usable_threads = run.get_usable_threads(free_threads, healthy)
        task_count, worker_count = run.progress.task_count, len(self._home_workers)
        # Ranges of tasks share a home, so that a task that covers adjacent partitions runs where their files are.
        homes = [self._home_workers[index * worker_count // task_count] for index in range(task_count)]
        indexes = set(range(task_count)) - run.outcomes.keys()
        if not run.speculate:  # Missed heartbeats cause no duplicate either, because a task may hold the GIL.
            indexes -= {attempt.index for attempt in running}
        # Quarantined workers get the tasks that still wait, so that they can show that they have recovered.
        for workers in healthy, free_threads.keys() - healthy:
            threads = {worker: usable_threads[worker] for worker in workers}
            if max(threads.values(), default=0) > 0:
                for attempt in plan_attempts(indexes, running, threads, run.durations, self._penalties, now, homes):
                    run.running[self._scheduler.start_attempt(attempt, run.stage)] = attempt
            indexes -= {attempt.index for attempt in running}

    def _record_outcome(self, run: _StageRun, attempt: Attempt, outcome: TaskOutcome) -> None:
        now, is_used = time.monotonic(), run.outcomes.setdefault(attempt.index, outcome) is outcome
        logger.debug(
            "attempt finished",
            stage=run.progress.name,
            index=attempt.index,
            worker=attempt.worker,
            start_seconds=round(attempt.started_at - self._start_time, 3),
            seconds=round(outcome.seconds, 3),
            cpu_seconds=round(outcome.cpu_seconds, 3),
            network_bytes=outcome.network_bytes,
            is_used=is_used,
        )
        self._quarantine.observe_result(attempt, run.durations, now)
        if not is_used:
            return
        run.durations.append(max(now - attempt.started_at, outcome.seconds))  # A cached attempt began earlier.
        run.used_workers[attempt.index] = attempt.worker
        self.store.files.update(outcome.files)
        self._covering_workers.add(attempt.worker)
        del self._penalties[attempt.worker]
        for other in run.running.values():
            if other.index == attempt.index and other.started_at < attempt.started_at:
                self._penalties[other.worker] += 1
                self._quarantine.observe_overtaking(other, run.durations, now)

    def _record_failure(self, run: _StageRun, attempt: Attempt, error: Exception) -> None:
        stage = run.progress.name
        logger.warning("task failed", stage=stage, index=attempt.index, worker=attempt.worker, exc_info=error)
        run.failures.append(attempt)
        self._scheduler.has_failed_read |= isinstance(error, UnreadableFileError)
        self._penalties[attempt.worker] += 1
        if sum(failure.index == attempt.index for failure in run.failures) >= _MAX_TASK_FAILURES:
            error_type = FilesLostError if isinstance(error, UnreadableFileError) else BuildError
            raise error_type(stage, f"task {attempt.index}: {type(error).__name__}: {error}") from error


def should_broadcast(worker_count: int, reads_per_row: float) -> bool:
    return COPY_COUNT < worker_count < reads_per_row / _MIN_BROADCAST_GAIN


def _cache_files(store: Store, files: Sequence[FileReference], index: int) -> None:
    assert isinstance(store, RemoteStore)
    store.cache_files(files)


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
