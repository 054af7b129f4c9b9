"""The leading controller's part of an import: it plans tasks and bundles, and commits the bundles."""

import asyncio
import functools
import itertools
import math
from collections import Counter
from collections.abc import Iterable, Sequence
from typing import NoReturn, TypeVar

import msgspec
import structlog
from msgspec.structs import replace

from coengage.config import Config
from coengage.core.errors import CoengageError, UnavailableError
from coengage.core.tasks import cancel_tasks, create_task_group, map_concurrently, run_isolated
from coengage.etcd.client import Compare, EtcdClient, Operation, Put
from coengage.log.archive.archiver import Archiver, check_visibility
from coengage.log.archive.bundle import write_index
from coengage.log.archive.import_marks import ImportMark, create_import_mark, generate_import_directory
from coengage.log.archive.store import Archive
from coengage.log.format.segment import Segment
from coengage.log.imports.jobs import ImportJob, ImportStatus, JobInput, read_next_job
from coengage.log.imports.messages import CONVERSION_PATH, LISTING_PATH, ConversionRequest, ListedFile, TaskResult
from coengage.log.imports.saved_files import encode_saved_files, read_saved_offsets
from coengage.log.imports.worker_pool import TASKS_PER_THREAD, TaskFailedError, WorkerPool
from coengage.log.metadata.catalog import BUNDLES_PREFIX, COMMIT_COUNTER_KEY, NEWEST_KEY
from coengage.log.metadata.epoch import CommitRejectedError
from coengage.log.metadata.read_only import WRITABLE_CONDITIONS, check_writable
from coengage.log.write.deletion_locks import UnlockedBundleCheck
from coengage.transport.cluster_clock import ClusterClock

Element = TypeVar("Element")
Task = list[ListedFile]

# 40 MiB of Parquet give about one full segment. Smaller segments cost builds more requests to the archive.
_MIN_TASK_BYTES, _MAX_TASK_BYTES, _MAX_TASK_FILES = 4 << 20, 40 << 20, 256
# A failed leader loses the uncommitted bundles, and each bundle stays in etcd.
_TARGET_BUNDLE_COUNT, _MAX_BUNDLE_TASKS = 16, 64
_POLL_INTERVAL, _RETRY_DELAY = 0.5, 2.0
_MAX_MESSAGE_COUNT = 20

logger = structlog.get_logger(__name__)


def _split_by_size(
    elements: Sequence[Element], sizes: Iterable[int], size: float, max_count: int
) -> list[list[Element]]:
    """Return runs of consecutive `elements` whose summed `sizes` are closest to `size`."""
    runs: list[list[Element]] = []
    run_size = math.inf
    for element, element_size in zip(elements, sizes, strict=True):
        if run_size + element_size / 2 > size or len(runs[-1]) == max_count:
            runs.append([])
            run_size = 0
        runs[-1].append(element)
        run_size += element_size
    return runs


def _sum_sizes(files: Iterable[ListedFile]) -> int:
    return sum(file.size for file in files)


def plan_bundles(files: Sequence[ListedFile], thread_count: int) -> list[list[Task]]:
    """Return the tasks of each bundle."""
    task_bytes = min(max(_sum_sizes(files) / thread_count, _MIN_TASK_BYTES), _MAX_TASK_BYTES)
    tasks = _split_by_size(files, (file.size for file in files), task_bytes, _MAX_TASK_FILES)
    bundle_bytes = min(_sum_sizes(files) / _TARGET_BUNDLE_COUNT, _MAX_BUNDLE_TASKS * _MAX_TASK_BYTES)
    return _split_by_size(tasks, map(_sum_sizes, tasks), bundle_bytes, _MAX_BUNDLE_TASKS)


def _add_results(status: ImportStatus, results: Sequence[TaskResult]) -> ImportStatus:
    def add_distinct(values: list[Element], additions: Iterable[list[Element]]) -> list[Element]:
        values = list(values)
        for value in itertools.chain(*additions):
            values += [value] if value not in values and len(values) < _MAX_MESSAGE_COUNT else []
        return values

    skipped_causes = sum((Counter(result.skipped_causes) for result in results), Counter(status.skipped_causes))
    return replace(
        status,
        accepted=status.accepted + sum(result.accepted for result in results),
        skipped_causes=dict(skipped_causes),
        columns=add_distinct(status.columns, (result.columns for result in results)),
        warnings=add_distinct(status.warnings, (result.warnings for result in results)),
    )


async def run_imports(
    config: Config, etcd: EtcdClient, leader_condition: Compare, clock: ClusterClock, archiver: Archiver
) -> NoReturn:
    """Run one job at a time, until cancelled."""
    while True:
        try:
            if queued := await read_next_job(etcd):
                await run_isolated(_ImportRun(config, leader_condition, clock, archiver, *queued).run_job())
            else:
                await asyncio.sleep(_POLL_INTERVAL)
        except UnavailableError as error:
            logger.warning("import interrupted", error=str(error))
            await asyncio.sleep(_RETRY_DELAY)


class _ImportRun:
    """One attempt of a job. Its first write rejects the delayed commits of all earlier attempts."""

    def __init__(
        self,
        config: Config,
        leader_condition: Compare,
        clock: ClusterClock,
        archiver: Archiver,
        job: ImportJob,
        job_input: JobInput,
    ) -> None:
        self._config, self._etcd, self._leader_condition, self._clock = config, job.etcd, leader_condition, clock
        self._archiver, self._archive, self._job, self._input = archiver, Archive(config), job, job_input
        self._workers, self._lock_check = WorkerPool(config, job.etcd), UnlockedBundleCheck(job.etcd, clock)
        self._status_lock = asyncio.Lock()
        self._read_bytes = job.status.read_bytes
        self._offset = 0  # The highest of the files that are saved so far.

    async def run_job(self) -> None:
        """Return once the job has ended. After UnavailableError, another attempt resumes it."""
        await self._update_status(state="running")
        try:
            await self._check_log()
            try:
                async with create_task_group() as tasks:
                    progress_task = tasks.create_task(self._report_progress())
                    await self._import_files()
                    async with self._status_lock:
                        await cancel_tasks(progress_task)
            except TaskFailedError:
                await self._check_log()  # The job outlasts an outage of the archive.
                raise
        except UnavailableError as error:
            await self._update_status(error=str(error))
            raise
        except CoengageError as error:
            await self._update_status(state="failed", error=str(error))
        else:
            await self._update_status(state="finished", error=None, offset=self._offset)
        logger.info("import ended", state=self._job.status.state, row_count=self._job.status.accepted)

    async def _check_log(self) -> None:
        await check_writable(self._etcd)
        await self._archiver.check_claim()

    async def _update_status(self, **changes: object) -> None:
        async with self._status_lock:
            await self._save_status(replace(self._job.status, read_bytes=self._read_bytes, **changes))

    async def _save_status(
        self, status: ImportStatus, operations: Sequence[Operation] = (), conditions: Sequence[Compare] = ()
    ) -> None:
        """The caller holds `_status_lock`."""
        if not await self._job.save_status(status, operations, [self._leader_condition, *conditions]):
            raise CommitRejectedError("the import was cancelled, or the log has changed during its commit")

    async def _report_progress(self) -> NoReturn:
        while True:
            await asyncio.sleep(_POLL_INTERVAL)
            await self._update_status(error=self._workers.waiting_cause)

    async def _import_files(self) -> None:
        listing = await self._workers.run_task(LISTING_PATH, self._input)
        job_offset, now_ms = self._job.status.first_offset, (await self._clock.read_time()).latest_ms
        saved_offsets = await read_saved_offsets(self._config, self._etcd, job_offset, now_ms)
        offsets = [saved_offsets[file.key] for file in listing.files if file.key in saved_offsets]
        new_files = [file for file in listing.files if file.key not in saved_offsets]
        self._offset, self._read_bytes = max(offsets, default=0), _sum_sizes(listing.files) - _sum_sizes(new_files)
        await self._update_status(
            total_bytes=_sum_sizes(listing.files),
            repeated_file_count=sum(offset < job_offset for offset in offsets),
            warnings=_add_results(self._job.status, [listing]).warnings,
        )
        bundles = plan_bundles(new_files, thread_count := self._workers.thread_count)
        # Enough to keep all threads busy. An earlier mark would let more deletions fall between it and the commit.
        task_count = (TASKS_PER_THREAD + 1) * thread_count
        open_count = _TARGET_BUNDLE_COUNT + task_count * len(bundles) // max(sum(map(len, bundles)), 1)
        await map_concurrently(self._import_bundle, bundles, open_count)

    async def _import_bundle(self, tasks: list[Task]) -> None:
        self._archiver.import_directories.add(directory := generate_import_directory())
        try:
            mark = await create_import_mark(self._etcd, directory)
            results = await map_concurrently(functools.partial(self._convert_files, mark), tasks, len(tasks))
            if not (segments := [segment for result in results for segment in result.segments]):
                async with self._status_lock:
                    await self._save_status(_add_results(self._job.status, results))
                return
            bundle = await write_index(self._archive, segments, mark.create_revision)
            # The workers have read their segments back. The storage nodes would limit the import's rate.
            await check_visibility(self._config, self._archive, self._config.cluster.storage_nodes, segments, [bundle])
            operations = [encode_saved_files(directory, itertools.chain(*tasks)), Put(mark.key, b"")]
            async with self._status_lock:
                status = _add_results(self._job.status, results)
                await self._commit_bundle(bundle, status, operations, mark.unchanged_condition)
        finally:
            self._archiver.import_directories.remove(directory)

    async def _convert_files(self, mark: ImportMark, files: Task) -> TaskResult:
        read_bytes = 0

        def record_percentage(percentage: int) -> None:
            nonlocal read_bytes
            previous_bytes, read_bytes = read_bytes, _sum_sizes(files) * percentage // 100
            self._read_bytes += read_bytes - previous_bytes

        request = ConversionRequest(files, self._input.request.options, self._input.event_types, mark)
        result = await self._workers.run_task(CONVERSION_PATH, request, _sum_sizes(files), record_percentage)
        record_percentage(100)
        return result

    async def _commit_bundle(
        self, bundle: Segment, status: ImportStatus, operations: Sequence[Operation], condition: Compare
    ) -> None:
        operations = [*operations, Put(COMMIT_COUNTER_KEY, b""), Put(NEWEST_KEY, b"")]
        with (lock_check := self._lock_check).start_bundle(bundle):
            while True:
                bundle = replace(bundle, acknowledged_at=(await self._clock.read_agreed_time()).latest_ms)
                put = Put(BUNDLES_PREFIX + bundle.name, msgspec.msgpack.encode(bundle))
                conditions = [condition, *WRITABLE_CONDITIONS, *lock_check.get_conditions()]
                try:
                    await self._save_status(status, [put, *operations, *lock_check.create_operations(None)], conditions)
                    break
                except CommitRejectedError:
                    if not await lock_check.refresh_conditions():
                        raise
        self._offset = self._job.revision
        logger.info("imported bundle", name=bundle.name, row_count=bundle.row_count, offset=self._offset)
