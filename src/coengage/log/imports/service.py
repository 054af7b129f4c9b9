"""A worker's part of an import: it lists files, and converts them to segments in the archive."""

import asyncio
import contextvars
import functools
import warnings
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

import msgspec
from aiohttp import web

from coengage.config import Config
from coengage.core.errors import InvalidInputError
from coengage.core.slots import SLOT_COUNT
from coengage.core.tasks import map_concurrently
from coengage.etcd.client import EtcdClient
from coengage.events.readers.input_file import StoredInput
from coengage.events.tables import ReadReport
from coengage.log.archive.bundle import generate_segment_name
from coengage.log.archive.import_marks import check_import_upload
from coengage.log.archive.store import Archive
from coengage.log.format.tombstones import Tombstones
from coengage.log.imports.conversion import encode_segments
from coengage.log.imports.inputs import list_import_files, open_import_file, read_import_files
from coengage.log.imports.jobs import JobInput
from coengage.log.imports.messages import CONVERSION_PATH, LISTING_PATH, ConversionRequest, ListedFile, TaskResult
from coengage.log.imports.worker_pool import TASKS_PER_THREAD
from coengage.log.maintenance.compaction_plan import MAX_MERGED_BYTES
from coengage.log.metadata.catalog import read_catalog
from coengage.log.read.reader import SegmentReader
from coengage.log.tail.tombstone_cache import TombstoneCache
from coengage.transport.files.client import FileClient
from coengage.transport.long_requests import create_long_route

Request = TypeVar("Request")
Result = TypeVar("Result")

_SEGMENT_MEMORY_SHARE = 1 / 8  # Of `build.task_memory`. A task's peak is about four times its segment.
_MAX_DOWNLOAD_BYTES = 64 << 20  # Of a task's files. From a larger file, only the used columns are read.
_CONCURRENT_DOWNLOADS = 4  # Per task.
_task_warnings: contextvars.ContextVar[list[str]] = contextvars.ContextVar("task_warnings")


@functools.cache
def _redirect_warnings() -> None:
    """Add the readers' warnings to the running task's result. `catch_warnings` would mix those of all threads."""

    def show_warning(*arguments: Any, **keywords: Any) -> None:
        if (messages := _task_warnings.get(None)) is None:
            show_other_warning(*arguments, **keywords)
        elif (message := str(arguments[0])) not in messages:
            messages.append(message)

    show_other_warning, warnings.showwarning = warnings.showwarning, show_warning
    warnings.filterwarnings("always", module=r"coengage\.events")


def _is_read_failure(error: BaseException | None) -> bool:
    """Return whether a disk or S3 has failed. PyArrow raises OSError for damaged content too, but without a number."""
    return isinstance(error, OSError) and (error.errno is not None or "AWS Error" in str(error))


class ImportService:
    def __init__(
        self, config: Config, etcd: EtcdClient, files: FileClient, archive: Archive, thread_count: int
    ) -> None:
        self._etcd, self._archive = etcd, archive
        self._threads = ThreadPoolExecutor(thread_count, "import")
        self._download_threads = ThreadPoolExecutor(TASKS_PER_THREAD * thread_count, "download")
        self._max_segment_size = int(min(2 * MAX_MERGED_BYTES, _SEGMENT_MEMORY_SHARE * config.build.task_memory))
        self._tombstones = TombstoneCache(etcd, SegmentReader(files, config.cluster.storage_nodes, range(SLOT_COUNT)))
        self._tombstone_revision = 0
        self._opened_sources: dict[int, list[StoredInput]] = {}  # By the `id` of a running request.

    def create_routes(self) -> list[web.RouteDef]:
        _redirect_warnings()
        list_files, convert_files = (functools.partial(_run_task, task) for task in (self._list, self._convert))
        return [
            create_long_route(LISTING_PATH, JobInput, list_files),
            create_long_route(CONVERSION_PATH, ConversionRequest, convert_files, self._get_percentage),
        ]

    def _get_percentage(self, request: ConversionRequest) -> int:
        read_bytes = sum(min(source.position, source.size) for source in self._opened_sources.get(id(request), ()))
        return 100 * read_bytes // max(sum(file.size for file in request.files), 1)

    def _run_in_thread(self, function: Callable[..., Result], *arguments: Any) -> Awaitable[Result]:
        context = contextvars.copy_context()
        return asyncio.wrap_future(self._threads.submit(context.run, function, *arguments))

    async def _list(self, job_input: JobInput, result: TaskResult) -> None:
        result.files = await self._run_in_thread(list_import_files, job_input)

    async def _load_tombstones(self) -> Tombstones:
        catalog = await read_catalog(self._etcd, self._tombstone_revision)
        await self._tombstones.load_deletions(catalog)
        self._tombstone_revision = max(self._tombstone_revision, catalog.revision)
        return self._tombstones.snapshot or Tombstones(b"")

    async def _convert(self, request: ConversionRequest, result: TaskResult) -> None:
        """Hold one segment at a time, whatever the size of the files. Transfers leave the thread to other tasks."""

        async def open_file(file: ListedFile) -> StoredInput:
            return await asyncio.wrap_future(self._download_threads.submit(open_import_file, file, may_download))

        may_download = sum(file.size for file in request.files) <= _MAX_DOWNLOAD_BYTES
        sources = await map_concurrently(open_file, request.files, _CONCURRENT_DOWNLOADS)
        report, tombstones, mark = ReadReport(), await self._load_tombstones(), request.mark
        self._opened_sources[id(request)] = sources
        tables = read_import_files(request, sources, report)
        segments = encode_segments(tables, request.event_types, tombstones, self._max_segment_size)
        try:
            while output := await self._run_in_thread(next, segments, None):
                name = generate_segment_name(mark.directory, mark.create_revision)
                with self._archive.running_writes.track_write(name):
                    await check_import_upload(self._archive, self._etcd, mark)
                    await self._archive.write_file(name, output[1], output[0].checksum)
                result.segments.append(msgspec.structs.replace(output[0], name=name))
        finally:
            del self._opened_sources[id(request)]
        result.accepted = sum(segment.committed_rows.row_count for segment in result.segments if segment.committed_rows)
        result.skipped_causes, result.columns = dict(report.skipped_counts), report.columns


async def _run_task(task: Callable[[Request, TaskResult], Awaitable[None]], request: Request) -> TaskResult:
    result = TaskResult()
    _task_warnings.set(result.warnings)
    try:
        await task(request, result)
    except InvalidInputError as error:
        if _is_read_failure(error.__cause__):
            raise
        result.input_error = str(error)
    return result
