"""Streaming upload of events: several files are read while several batches are in flight."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Iterator

import msgspec
import pyarrow as pa

from coengage.client.connection import Request
from coengage.core.results import Acknowledgement, ImportProgress
from coengage.core.tasks import create_task_group, map_concurrently
from coengage.events.decoding import ARROW_MEDIA_TYPE, encode_events
from coengage.events.read_options import EventInput, ReadOptions
from coengage.events.readers.paths import InputFile
from coengage.events.schema import UNKNOWN_TIMESTAMP
from coengage.events.tables import Source, list_sources, read_events, read_source
from coengage.events.timestamps import get_time_ms

BATCH_BYTES = 6 << 20  # An event takes at least 22 bytes, so a batch is within the server's row limit too.
CONCURRENT_FILES = 4
CONCURRENT_BATCHES = 8
MAX_INLINE_RECORDS = 1000


def encode_batches(tables: Iterable[pa.Table]) -> Iterator[bytes]:
    for table in tables:
        if table.nbytes > BATCH_BYTES and len(table) > 1:
            yield from encode_batches([table[: len(table) // 2], table[len(table) // 2 :]])
        else:
            yield encode_events(table)


def is_short_record_list(events: EventInput) -> bool:
    if isinstance(events, list | tuple):
        return len(events) <= MAX_INLINE_RECORDS and all(isinstance(event, dict) for event in events[:1])
    return isinstance(events, dict)


class Importer:
    """The state of one `send_events` call."""

    def __init__(
        self,
        send: Callable[[Request], Awaitable[bytes]],
        backfill: bool,
        on_progress: Callable[[ImportProgress], None] | None,
    ) -> None:
        self._send = send
        self._target = "/v1/events?backfill=true" if backfill else "/v1/events"
        self._default_timestamp = UNKNOWN_TIMESTAMP if backfill else get_time_ms()
        self._on_progress = on_progress
        self._semaphore = asyncio.Semaphore(CONCURRENT_BATCHES)
        self._total = Acknowledgement(0, 0)
        self._files: list[InputFile] = []

    async def send_events(
        self, events: EventInput, options: ReadOptions, get_event_types: Callable[[], Awaitable[list[str]]]
    ) -> Acknowledgement:
        if is_short_record_list(events):
            # One batch needs no thread, and the server's row number for an unknown event type is the caller's.
            for body in encode_batches(read_events(events, options, default_timestamp=self._default_timestamp)):
                await self._send_batch(body)
            return self._total
        sources = await asyncio.to_thread(list_sources, events)
        self._files = [source for source in sources if isinstance(source, InputFile)]
        event_types = await get_event_types()

        async def send_source(source: Source) -> None:
            bodies = encode_batches(read_source(source, options, event_types, self._default_timestamp))
            while body := await asyncio.to_thread(next, bodies, b""):
                await self._semaphore.acquire()
                uploads.create_task(self._send_batch(body)).add_done_callback(lambda _: self._semaphore.release())

        async with create_task_group() as uploads:
            await map_concurrently(send_source, sources, CONCURRENT_FILES)
        return self._total

    async def _send_batch(self, body: bytes) -> None:
        response = await self._send(Request("POST", self._target, body, ARROW_MEDIA_TYPE))
        self._total = self._total.combine(msgspec.json.decode(response, type=Acknowledgement))
        if self._on_progress:
            read_bytes = sum(file.position for file in self._files)
            self._on_progress(ImportProgress(self._total.accepted, read_bytes, sum(file.size for file in self._files)))
