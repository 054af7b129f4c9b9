"""Runs build stages on Dask workers, with retries, speculative duplicates, and the recomputation of lost files."""

import asyncio
import itertools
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
from coengage.build.executors.lineage import Lineage, StageCall, find_slow_holders, has_single_copy
from coengage.build.executors.remote_store import RemoteStore
from coengage.build.executors.speculation import (
    Attempt,
    Quarantine,
    plan_attempts,
    plan_last_duplicates,
    select_reserved_workers,
)
from coengage.core.files import FileReference
from coengage.publication.progress import BuildError, StageProgress

_MAX_TASK_FAILURES = 5
_NO_WORKER_TIMEOUT = 60.0
# The wait for a holder of a file to return is a share of the build's time so far, which a restart would repeat.
_HOLDER_TIMEOUT_SHARE = 0.25
_MIN_HOLDER_TIMEOUT = 3.0

logger = structlog.get_logger(__name__)


class FilesLostError(BuildError):
    """All copies of a file are lost, and its task can't be repeated. So all stages must run again."""


@dataclass
class _StageRun:
    call: StageCall
    indexes: set[int]
    stage: Stage
    progress: StageProgress
    speculate: bool
    recomputation_count: int  # The executor's, when `stage` was pickled.
    is_recomputation: bool = False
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
        self._homes: dict[int, list[str]] = {}  # By task count and index: the worker that last ran such a task.
        self._penalties: Counter[str] = Counter()  # Consecutive failed or overtaken attempts.
        self._covering_workers: set[str] = set()  # Every file in `store.files` has a holder among them.
        self._cached_attempts: CachedAttempts | None = None
        self._lineage, self._call_numbers = Lineage(self.store.files), itertools.count()
        self._recomputation_lock, self._recomputation_count = asyncio.Lock(), 0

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
        call, count = StageCall(next(self._call_numbers), name, task, inputs, task_count), self._recomputation_count
        progress = StageProgress(name, task_count, time.time())
        run = _StageRun(call, set(range(task_count)), self._create_stage(call, digest), progress, speculate, count)
        asyncio.run_coroutine_threadsafe(self._run_stage(run), self.store.exchange.loop).result()
        return [pickle.loads(run.outcomes[index].pickled_result) for index in range(task_count)]

    def _create_stage(self, call: StageCall, digest: str | None) -> Stage:
        content = zlib.compress(self.store.pickle_value((call.task, call.inputs)), level=1)
        return Stage(self.store.build_id, content, digest, self._lineage.avoided_holders)

    async def _run_stage(self, run: _StageRun) -> None:
        self._on_progress(run.progress)
        try:
            self._resume_attempts(run)
            free_threads = await self._wait_for_holders(run)
            while len(run.outcomes) < len(run.indexes) and not self._is_obsolete(run):
                if run.recomputation_count < self._recomputation_count:
                    await self._restart_attempts(run)
                else:
                    self._start_attempts(run, free_threads)
                    tasks = {*run.running, *self._scheduler.attempts}
                    await asyncio.wait(tasks, timeout=POLL_INTERVAL, return_when=asyncio.FIRST_COMPLETED)
                    self._collect_attempts(run)
                free_threads = await self._wait_for_holders(run)
            self._cancel_attempts(run)
        finally:
            self._scheduler.remove_stage(run.stage)

    def _collect_attempts(self, run: _StageRun) -> None:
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
            self._on_progress(_summarize_stage(run.progress, run.outcomes.values(), time.monotonic() - run.start_time))

    def _cancel_attempts(self, run: _StageRun) -> None:
        if run.stage.digest:
            self._scheduler.discard_duplicates(run.stage, run.used_workers)
        self._scheduler.remove_stage(run.stage)

    async def _restart_attempts(self, run: _StageRun) -> None:
        """Give the workers the addresses of recomputed files. Failures so far may be due to their former holder."""
        run.running = {
            task: attempt
            for task, attempt in run.running.items()
            if task.done() and isinstance(task.result(), TaskOutcome)
        }
        self._collect_attempts(run)
        self._cancel_attempts(run)
        run.failures.clear()
        self._penalties.clear()
        run.recomputation_count = self._recomputation_count
        run.stage = await asyncio.to_thread(self._create_stage, run.call, run.stage.digest)

    def _get_avoided_holders(self) -> set[str]:
        """Return none if no other worker could recompute their files."""
        holders = self._lineage.avoided_holders
        return set() if holders.issuperset(self._scheduler.get_free_threads()) else holders

    def _find_lost_outputs(self) -> tuple[StageCall, dict[str, int]] | None:
        workers, get_metric = self._scheduler.get_responsive_workers().keys(), self._scheduler.get_metric
        slow_holders = find_slow_holders(get_metric("blocking_peers").values(), get_metric("service_rates"))
        self._lineage.avoid_holders(slow_holders, workers)
        return self._lineage.find_lost_outputs(workers - self._get_avoided_holders())

    def _is_obsolete(self, run: _StageRun) -> bool:
        """Return whether `run` recomputes files that are available or deleted, or whose task has lost an input."""
        return run.is_recomputation and not ((lost := self._find_lost_outputs()) and lost[0] is run.call)

    async def _recompute_files(self) -> None:
        """Repeat the tasks of lost files, stage by stage. Meanwhile, other stages start no attempt."""
        async with self._recomputation_lock:
            while lost := self._find_lost_outputs():
                (call, indexes_by_name), indexes = lost, set(lost[1].values())
                logger.warning("recomputing the files of slow or lost workers", stage=call.name, tasks=len(indexes))
                progress = StageProgress(f"{call.name}-again", len(indexes), time.time())
                stage = await asyncio.to_thread(self._create_stage, call, None)
                run = _StageRun(call, indexes, stage, progress, True, self._recomputation_count, is_recomputation=True)
                await self._run_stage(run)
                self._recomputation_count += bool(run.outcomes)
                # A file that was rounded differently, such as on another CPU, has another name and is no substitute.
                self._lineage.remove_outputs(
                    {
                        name
                        for name, index in indexes_by_name.items()
                        if index in run.outcomes and name not in run.outcomes[index].files
                    }
                )

    def _resume_attempts(self, run: _StageRun) -> None:
        if self._cached_attempts and run.stage.digest and not self._is_closed:
            workers = self._scheduler.get_responsive_workers()
            for index, worker in self._cached_attempts.get(run.stage.digest, {}).items():
                if worker in workers:
                    run.resumed_workers[index] = worker
                    self._start_attempt(run, Attempt(index, worker, time.monotonic()))

    async def _wait_for_holders(self, run: _StageRun) -> dict[str, int]:
        """Return the free threads by usable worker, once there is one and the inputs are on responsive workers."""
        start_time, stage = time.monotonic(), run.call.name
        holder_timeout = max(_HOLDER_TIMEOUT_SHARE * (start_time - self._start_time), _MIN_HOLDER_TIMEOUT)
        while not self._is_closed:
            if not run.is_recomputation:
                await self._recompute_files()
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
        """Leave out the files that can be recomputed."""
        if not workers >= self._covering_workers:
            files = self.store.files.copy().values()  # The build's threads delete files concurrently.
            if not (lost_files := [file for file in files if workers.isdisjoint(file.addresses)]):
                self._covering_workers = workers
            return next(itertools.filterfalse(self._lineage.can_recompute, lost_files), None)
        return None

    def _start_attempts(self, run: _StageRun, free_threads: Mapping[str, int]) -> None:
        now, running = time.monotonic(), run.running.values()
        self._quarantine.observe_attempts(running, run.durations, now)
        healthy = self._quarantine.select_healthy(free_threads, self._lineage.avoided_holders)
        if excluded := self.store.exchange.healthy_peers.difference(healthy):
            logger.info("avoiding slow or unresponsive workers", stage=run.progress.name, workers=sorted(excluded))
        self._scheduler.announce_peers(healthy)
        if not (homes := self._homes.get(count := run.call.task_count)):
            # Ranges of tasks share a home, so that a task that covers adjacent partitions runs where their files are.
            names = sorted(free_threads)
            homes = self._homes[count] = [names[index * len(names) // count] for index in range(count)]
        if run.is_recomputation:
            avoided = self._get_avoided_holders()
            free_threads = {worker: count for worker, count in free_threads.items() if worker not in avoided}
            healthy = [worker for worker in healthy if worker not in avoided] or list(free_threads)
        usable_threads = run.get_usable_threads(free_threads, healthy)
        all_attempts = self._scheduler.attempts.values()
        usable_threads |= dict.fromkeys(select_reserved_workers(all_attempts, len(healthy)), 0)
        indexes = run.indexes - run.outcomes.keys()
        if not run.speculate:  # Missed heartbeats cause no duplicate either, because a task may hold the GIL.
            indexes -= {attempt.index for attempt in running}
        # Quarantined workers get the tasks that still wait, so that they can show that they have recovered.
        for workers in healthy, free_threads.keys() - healthy:
            threads = {worker: usable_threads[worker] for worker in workers}
            if max(threads.values(), default=0) > 0:
                for attempt in plan_attempts(indexes, running, threads, run.durations, self._penalties, now, homes):
                    self._start_attempt(run, replace(attempt, is_only_task=count == 1))
            indexes -= {attempt.index for attempt in running}
        idle_workers = set(filter(usable_threads.get, healthy)) - {attempt.worker for attempt in all_attempts}
        if run.speculate and run.durations and idle_workers:
            unfinished = [attempt for attempt in running if attempt.index not in run.outcomes]
            finished = list(zip(run.used_workers.values(), run.durations, strict=True))
            threads = {worker: usable_threads[worker] for worker in idle_workers}
            for attempt in plan_last_duplicates(unfinished, threads, finished, now):
                self._start_attempt(run, attempt)

    def _start_attempt(self, run: _StageRun, attempt: Attempt) -> None:
        run.running[self._scheduler.start_attempt(attempt, run.stage)] = attempt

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
        if homes := self._homes.get(run.call.task_count):
            homes[attempt.index] = attempt.worker
        if run.is_recomputation:
            self._add_recomputed_files(outcome.files.values())
        else:
            self.store.files.update(outcome.files)
        self._lineage.add_outputs(run.call, attempt.index, outcome.files.values())
        self._covering_workers.add(attempt.worker)
        del self._penalties[attempt.worker]
        for other in run.running.values():
            if other.index == attempt.index and other.started_at < attempt.started_at:
                self._penalties[other.worker] += 1
                self._quarantine.observe_overtaking(other, run.durations, now)

    def _add_recomputed_files(self, files: Collection[FileReference]) -> None:
        """The former holder remains an alternative. The manifest keeps the first addresses of the other files."""
        for file in filter(has_single_copy, files):
            if former := self.store.files.get(file.name):
                addresses = tuple(dict.fromkeys(file.addresses + former.addresses))
                self.store.files[file.name] = replace(file, addresses=addresses)
        self.store.delete_files([file for file in files if file.name not in self.store.files])

    def _record_failure(self, run: _StageRun, attempt: Attempt, error: Exception) -> None:
        stage = run.call.name
        logger.warning("task failed", stage=stage, index=attempt.index, worker=attempt.worker, exc_info=error)
        run.failures.append(attempt)
        if isinstance(error, UnreadableFileError):
            self._scheduler.has_failed_read = True
            self._lineage.record_failed_read(attempt.worker, error.holders)
        self._penalties[attempt.worker] += 1
        if sum(failure.index == attempt.index for failure in run.failures) >= _MAX_TASK_FAILURES:
            error_type = FilesLostError if isinstance(error, UnreadableFileError) else BuildError
            raise error_type(stage, f"task {attempt.index}: {type(error).__name__}: {error}") from error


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
