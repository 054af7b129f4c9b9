"""Replay and tailing of the live events of a range of slots, and of all directives."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple, NoReturn, Self, TypeAlias

import pyarrow as pa
import pyarrow.compute as pc
import structlog

from coengage.cluster.etcd import EtcdClient
from coengage.cluster.file_client import FileClient
from coengage.core.config import Config
from coengage.core.errors import UnavailableError
from coengage.core.events import DIRECTIVE_SCHEMA, LOGGED_EVENT_SCHEMA
from coengage.core.slots import SLOT_COUNT
from coengage.core.timestamps import get_time_ms
from coengage.log.catalog import COMMIT_COUNTER_KEY, RECENT_PREFIX, Catalog, decode_catalog, read_catalog
from coengage.log.directives import decode_directives, remove_deleted, select_deletions
from coengage.log.reader import SegmentReader, Window

MAX_CHUNK_ROWS = 250_000
_MAX_POLL_INTERVAL = 0.2
_POLLS_PER_MAX_LAG = 5
_NO_DIRECTIVES, _NO_EVENTS = DIRECTIVE_SCHEMA.empty_table(), LOGGED_EVENT_SCHEMA.empty_table()

logger = structlog.get_logger(__name__)


class LogChunk(NamedTuple):
    directives: pa.Table  # DIRECTIVE_SCHEMA. They apply before `events`.
    events: pa.Table  # LOGGED_EVENT_SCHEMA in offset order, without backfill and without deleted events.
    read_at: float | None  # If set, the log is applied up to this monotonic time once this chunk is.


_Apply: TypeAlias = Callable[[LogChunk], Awaitable[None]]


class _Poll(NamedTuple):
    started_at: float
    after_revision: int
    catalog: Catalog  # The segments that hold the offsets above `after_revision`.


class LogTailer:
    """Polls etcd for new segments, once per interval for all its subscriptions."""

    def __init__(self, config: Config, etcd: EtcdClient, files: FileClient) -> None:
        self._config, self._etcd, self._files = config, etcd, files
        self._interval = min(_MAX_POLL_INTERVAL, config.serving.pool_max_lag / _POLLS_PER_MAX_LAG)
        self._poll_task: asyncio.Task[_Poll | None] | None = None
        self._started_at = -math.inf
        self._revision = self._commit_count = 0

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        if self._poll_task:
            self._poll_task.cancel()
            await asyncio.wait([self._poll_task])

    def subscribe(self, slots: range, log_offset: int) -> "Subscription":
        """Subscribe to the events above `log_offset` or within the pool window."""
        window = Window(log_offset, get_time_ms() - self._config.serving.pool_window * 1000)
        storage_nodes = self._config.cluster.storage_nodes
        event_reader = SegmentReader(self._files, storage_nodes, slots)
        directive_reader = SegmentReader(self._files, storage_nodes, range(SLOT_COUNT))
        return Subscription(self._wait_for_segments, event_reader, directive_reader, window)

    async def _wait_for_segments(self, after_revision: int) -> _Poll:
        poll = None
        while poll is None:
            if self._poll_task is None or self._poll_task.done():
                self._poll_task = asyncio.create_task(self._poll_after_interval())
            poll = await asyncio.shield(self._poll_task)
        if poll.after_revision <= after_revision:
            return poll
        return _Poll(time.monotonic(), after_revision, await read_catalog(self._etcd, after_revision))

    async def _poll_after_interval(self) -> _Poll | None:
        await asyncio.sleep(self._started_at + self._interval - time.monotonic())
        self._started_at = time.monotonic()
        try:
            result = await self._etcd.range(RECENT_PREFIX, prefix=True, min_mod_revision=self._revision + 1)
        except UnavailableError as error:
            logger.warning("cannot poll the log", error=str(error))
            return None
        items = {item.key: item for item in result.items}
        counter = items.pop(COMMIT_COUNTER_KEY, None)
        commit_count = counter.version if counter else self._commit_count
        # If recent descriptors were overwritten, the poll covers no offsets, and subscriptions read the catalog.
        is_complete = len(items) == commit_count - self._commit_count
        after_revision = self._revision if is_complete else result.revision
        self._revision, self._commit_count = result.revision, commit_count
        return _Poll(self._started_at, after_revision, decode_catalog(result.revision, items.values()))


class Subscription:
    def __init__(
        self,
        wait_for_segments: Callable[[int], Awaitable[_Poll]],
        event_reader: SegmentReader,
        directive_reader: SegmentReader,
        window: Window,
    ) -> None:
        self.applied_at = -math.inf  # The monotonic start time of the last read that was fully applied.
        self.caught_up = asyncio.Event()
        self._wait_for_segments, self._window = wait_for_segments, window
        self._event_reader, self._directive_reader = event_reader, directive_reader
        self._event_offset = self._directive_offset = 0  # Everything up to these offsets is applied.
        self._deletions = _NO_DIRECTIVES  # The applied deletions above `_event_offset`, newest first.

    async def run(self, apply: _Apply) -> NoReturn:
        """Pass the log to `apply` until cancelled. A failed read is repeated, because it may have met compaction."""
        while True:
            try:
                poll = await self._wait_for_segments(self._event_offset)
                await self._apply_directives(poll.catalog, apply)
                await self._apply_events(poll.catalog, apply)
                await apply(LogChunk(_NO_DIRECTIVES, _NO_EVENTS, poll.started_at))
            except UnavailableError as error:
                logger.warning("cannot read the log", offset=self._event_offset, error=str(error))
            else:
                self.applied_at = poll.started_at
                self.caught_up.set()

    async def _apply_directives(self, catalog: Catalog, apply: _Apply) -> None:
        unapplied = Window(self._directive_offset)
        if segments := unapplied.select_segments(catalog.directive_segments):
            rows = await self._directive_reader.read_rows(segments)
            directives = await asyncio.to_thread(decode_directives, unapplied.select_rows(rows))
            for chunk in _split_table(directives):
                await apply(LogChunk(chunk, _NO_EVENTS, None))
            self._deletions = pa.concat_tables([select_deletions(directives), self._deletions])
        self._directive_offset = max(self._directive_offset, catalog.revision)

    async def _apply_events(self, catalog: Catalog, apply: _Apply) -> None:
        segments = self._window.select_segments(Window(self._event_offset).select_segments(catalog.event_segments))
        for group in self._event_reader.group_segments(segment for segment in segments if segment.holds_live_events):
            rows = await self._event_reader.read_group(group)
            if group[0].is_merged:
                rows = await asyncio.to_thread(self._select_merged_rows, rows)
            for chunk in _split_table(remove_deleted(rows, self._deletions).drop_columns("slot")):
                await apply(LogChunk(_NO_DIRECTIVES, chunk, None))
            self._event_offset = group[-1].last_offset
        self._event_offset = max(self._event_offset, catalog.revision)
        if self._event_offset >= self._directive_offset:
            self._deletions = _NO_DIRECTIVES

    def _select_merged_rows(self, rows: pa.Table) -> pa.Table:
        selected_rows = self._window.select_rows(Window(self._event_offset).select_rows(rows))
        return selected_rows.filter(pc.invert(selected_rows["backfill"])).sort_by("offset")


def _split_table(table: pa.Table) -> Sequence[pa.Table]:
    return [table.slice(start, MAX_CHUNK_ROWS).combine_chunks() for start in range(0, len(table), MAX_CHUNK_ROWS)]
