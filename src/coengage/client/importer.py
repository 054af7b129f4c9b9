"""Streaming upload of events and items."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Iterable, Iterator

import msgspec
import pyarrow as pa
import pyarrow.compute as pc

from coengage.client.connection import Request
from coengage.client.json_events import read_clock_offset, read_monotonic_ms
from coengage.client.threads import read_input, run_callback, run_in_thread
from coengage.core.errors import BatchTooLargeError, InvalidEventError
from coengage.core.results import Acknowledgement, ImportProgress, ImportResult
from coengage.core.tasks import create_task_group, map_concurrently
from coengage.events.decoding import ARROW_MEDIA_TYPE, encode_events
from coengage.events.ipc import write_stream
from coengage.events.item_tables import read_items
from coengage.events.read_options import EventInput, ItemReadOptions, ReadOptions
from coengage.events.readers.input_file import StoredInput
from coengage.events.schema import MIN_TIMESTAMP, UNKNOWN_TIMESTAMP
from coengage.events.tables import ReadReport, Source, list_sources, read_source

BATCH_BYTES = 6 << 20  # An event takes at least 22 bytes, so a batch is within the server's row limit too.
ITEM_BATCH_BYTES = 2 << 20
CONCURRENT_FILES = 4
CONCURRENT_BATCHES = 8
FAST_BATCH_SECONDS = 3.0  # Each faster upload allows one more at once. On a slow link, all would time out together.
MAX_INLINE_RECORDS = 1000
_PENDING_TIMESTAMP = MIN_TIMESTAMP - 1  # Stands for the cluster's time, which is requested only if an event needs it.

Batch = tuple[pa.Table, bytes]  # Rows, and their request body.
Send = Callable[[Request], Awaitable[bytes]]
OnProgress = Callable[[ImportProgress], None] | None


def is_short_record_list(events: EventInput) -> bool:
    if isinstance(events, list | tuple):
        return len(events) <= MAX_INLINE_RECORDS and all(isinstance(event, dict) for event in events[:1])
    return isinstance(events, dict)


class _Uploader:
    """The state of one call that sends tables."""

    def __init__(
        self, send: Send, target: str, batch_bytes: int, encode: Callable[[pa.Table], bytes], on_progress: OnProgress
    ) -> None:
        self._send, self._target, self._batch_bytes, self._encode = send, target, batch_bytes, encode
        self._on_progress = on_progress
        self._total = Acknowledgement(0, 0)
        self._files: list[StoredInput] = []
        self._report = ReadReport()

    def _encode_batches(self, tables: Iterable[pa.Table]) -> Iterator[Batch]:
        for table in tables:
            if table.nbytes > self._batch_bytes and len(table) > 1:
                yield from self._encode_batches([table[: len(table) // 2], table[len(table) // 2 :]])
            else:
                yield table, self._encode(table)

    async def _send_batch(self, batch: Batch) -> None:
        rows, body = batch
        try:
            response = await self._send(Request("POST", self._target, body, ARROW_MEDIA_TYPE))
        except BatchTooLargeError:  # A proxy may have a lower limit than the servers: nginx allows 1 MiB by default.
            if len(rows) == 1:
                raise
            self._batch_bytes = min(self._batch_bytes, rows.nbytes * 3 // 4)
            for part in self._encode_batches([rows]):
                await self._send_batch(part)
            return
        self._total = self._total.combine(msgspec.json.decode(response, type=Acknowledgement))
        if self._on_progress:
            read_bytes, total_bytes = sum(file.position for file in self._files), sum(file.size for file in self._files)
            progress = ImportProgress(self._total.accepted, read_bytes, total_bytes, [*self._report.columns])
            await run_callback(self._on_progress, progress)


class Importer(_Uploader):
    """Several files are read while several batches are in flight."""

    def __init__(
        self, send: Send, read_time: Callable[[], Awaitable[int]], backfill: bool, on_progress: OnProgress
    ) -> None:
        super().__init__(send, "/v1/events" + "?backfill=true" * backfill, BATCH_BYTES, encode_events, on_progress)
        self._default_timestamp = UNKNOWN_TIMESTAMP if backfill else _PENDING_TIMESTAMP
        self._read_time, self._time_ms, self._time_lock = read_time, 0, asyncio.Lock()
        # An iterator's event is below _PENDING_TIMESTAMP by the monotonic time at which it was yielded.
        self._stream_clock = None if backfill else lambda: _PENDING_TIMESTAMP - read_monotonic_ms()
        self._semaphore, self._concurrency, self._has_failed = asyncio.Semaphore(), 1, False

    async def send_events(
        self, events: EventInput, options: ReadOptions, get_event_types: Callable[[], Awaitable[list[str]]]
    ) -> ImportResult:
        # A key of `event_type_map` matches in another letter case only what is no type of the cluster.
        if not is_short_record_list(events) or options.event_type_map or not await self._send_inline(events, options):
            sources = await read_input(list_sources, events, options)
            await self._send_sources(sources, options, await get_event_types())
        return self._report.create_result(self._total.accepted, self._total.offset)

    async def _send_batch(self, batch: Batch) -> None:
        rows = batch[0]
        if pc.any(is_pending := pc.less_equal(rows["timestamp"], _PENDING_TIMESTAMP)).as_py():
            if pc.min(rows["timestamp"]).as_py() < _PENDING_TIMESTAMP:
                times = pc.subtract(_PENDING_TIMESTAMP + await read_clock_offset(self._read_time), rows["timestamp"])
            else:
                async with self._time_lock:
                    times = self._time_ms = self._time_ms or await self._read_time()
            index = rows.schema.get_field_index("timestamp")
            rows = rows.set_column(index, rows.field(index), pc.if_else(is_pending, times, rows[index]))
            batch = rows, self._encode(rows)
        await super()._send_batch(batch)

    async def _send_inline(self, events: EventInput, options: ReadOptions) -> bool:
        """Send few events without a thread and without the cluster's event types. Return False if those are needed."""
        (source,) = list_sources(events, options)
        for batch in self._read_batches(source, options, None):
            try:
                await self._send_batch(batch)
            except InvalidEventError:  # Only an unknown event type passes the client's validation.
                self._report, self._total = ReadReport(), Acknowledgement(0, 0)
                return False
        return True

    async def _send_sources(self, sources: list[Source], options: ReadOptions, event_types: list[str]) -> None:
        self._files = [source for source in sources if isinstance(source, StoredInput)]

        async def upload_batch(batch: Batch) -> None:
            started_at = time.monotonic()
            try:
                await self._send_batch(batch)
            except BaseException:
                self._has_failed = True
                raise
            finally:
                self._semaphore.release()
            if self._concurrency < CONCURRENT_BATCHES and time.monotonic() - started_at < FAST_BATCH_SECONDS:
                self._concurrency += 1
                self._semaphore.release()

        async def send_source(source: Source) -> None:
            batches = self._read_batches(source, options, event_types)
            while batch := await (run_in_thread if self._files else read_input)(next, batches, None):
                await self._semaphore.acquire()
                if self._has_failed:  # `uploads` is about to raise the error, and accepts no task.
                    return
                uploads.create_task(upload_batch(batch))

        async with create_task_group() as uploads:
            await map_concurrently(send_source, sources, CONCURRENT_FILES)

    def _read_batches(self, source: Source, options: ReadOptions, event_types: list[str] | None) -> Iterator[Batch]:
        tables = read_source(source, options, event_types, self._default_timestamp, self._report, self._stream_clock)
        return self._encode_batches(tables)


class ItemImporter(_Uploader):
    """Sends one batch at a time, because an item's last row must win."""

    def __init__(self, send: Send, on_progress: OnProgress) -> None:
        super().__init__(send, "/v1/items", ITEM_BATCH_BYTES, write_stream, on_progress)

    async def send_items(self, items: EventInput, options: ItemReadOptions) -> ImportResult:
        sources = await read_input(list_sources, items, options)
        self._files = [source for source in sources if isinstance(source, StoredInput)]
        batches = self._encode_batches(read_items(sources, options, self._report))
        while batch := await read_input(next, batches, None):
            await self._send_batch(batch)
        return self._report.create_result(self._total.accepted, self._total.offset)
