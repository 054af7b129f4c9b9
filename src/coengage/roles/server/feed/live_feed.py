"""Applies the log to the live state of one version."""

import asyncio
import functools
from collections import deque
from collections.abc import Awaitable, Callable, Iterator
from concurrent.futures import Executor, ThreadPoolExecutor
from typing import TypeVar

import pyarrow as pa

from coengage.core.clock import read_clock
from coengage.core.resources import read_core_count
from coengage.core.tasks import cancel_tasks
from coengage.live.writer import LiveWriter
from coengage.log.tail.subscription import LogChunk
from coengage.retrieval.attributes.updates import load_built_attributes
from coengage.roles.server.feed.resources import FeedResources
from coengage.roles.server.feed.table_exchange import TableExchange
from coengage.roles.server.feed.write_queue import WriteQueue
from coengage.roles.server.versions.loaded_version import LoadedVersion

Result = TypeVar("Result")

_MAX_PENDING_CHUNKS = 6  # They are in different steps of an EventWrite.
_MAX_STEP_EVENTS = 1 << 16  # So that the steps of one large log read overlap too.
_MAX_INLINE_EVENTS = 1000  # Under 1 ms of work. For less, the switch to a thread is a large part of the cost.
_executor = ThreadPoolExecutor(12, "live-feed")  # Each feed has up to three calls at a time.


class LiveFeed:
    """A new feed is paused until `resume` is called."""

    def __init__(self, loaded: LoadedVersion, resources: FeedResources) -> None:
        """The kernels of `loaded` run in other threads, so nothing else may use it."""
        self._loaded = loaded
        self._clock, self._pacer = resources.clock, resources.pacer
        load_built_attributes(loaded.local_shard)
        self._writer, self._core_count = LiveWriter(loaded.local_shard, resources.event_weights), read_core_count()
        self._writer.set_clock(self._clock.get_time_ms())
        self.fill_monitor = self._writer.fill_monitor
        # An event that the previous log read missed was acknowledged after it, whatever its writer's clock said.
        self._previous_read_ms = 0
        self._read_event_count = 0  # Of the current log read.
        self._pending: deque[asyncio.Task[None]] = deque()
        # They are fair, which keeps the order.
        self._prepare_lock, self._user_lock = asyncio.Lock(), asyncio.Lock()
        self._writes = WriteQueue(self._get_executor)
        self._is_active = asyncio.Event()
        self._impressions, self._applied_at, self._copy_lag = resources.impressions, 0.0, 0.0
        self.exchange = TableExchange(loaded, resources, self._writer.tables, self._writes)

    def pause(self) -> None:
        """Stop the streams, and block the next call of `apply_chunk`."""
        self._is_active.clear()
        if self._impressions:
            self._impressions.listeners.discard(self._publish_applied_time)
        self.exchange.pause()

    def resume(self, version: int) -> None:
        """Continue with the peers of `version`, which must have the same graph."""
        self._is_active.set()
        if self._impressions:
            self._impressions.listeners.add(self._publish_applied_time)
        self.exchange.resume(version)

    def has_inexact_removal(self) -> bool:
        return self._writer.tables.is_obsolete or self._loaded.local_shard.live.status.has_inexact_removal

    def list_degradations(self) -> Iterator[str]:
        """Yield each cause for which some responses now have `pool_degraded`."""
        loaded, live = self._loaded, self._loaded.local_shard.live
        if self._writer.tables.is_obsolete:
            yield "the log no longer has some deletions or events after this version's cut"
        elif loaded.is_lagging() and self._impressions and self._impressions.applied_at < self._applied_at:
            yield "the impressions of events.seen_durations are not yet read from the log"
        elif loaded.is_lagging() and loaded.get_log_lag() <= loaded.max_lag:
            yield f"this cluster's log trails that of the primary by over serving.pool_max_lag={loaded.max_lag:g} s"
        elif loaded.is_lagging():
            yield f"the log is applied over serving.pool_max_lag={loaded.max_lag:g} s late"
        if live.status.has_unknown_types:
            yield "the log has events of a type that events.weights lacks on this server, or lacked in this build"
        if live.status.has_dropped_events:
            yield "events were dropped, because dislikes, or the IDs of new and hidden items, fill the live memory"
        if self.fill_monitor.has_lost_events():
            yield "some users' oldest events since the cut were overwritten, because the events fill the live memory"
        if live.attributes.totals.incomplete_attributes or live.attributes.totals.has_dropped_names:
            yield "some filters are incomplete, because the attributes exceed their part of the live memory"
        yield from self.exchange.list_degradations()

    async def apply_chunk(self, chunk: LogChunk) -> None:
        """Attributes and large chunks of events may be applied in the background, in order, before any other chunk."""
        await self._is_active.wait()
        if chunk.hides.num_rows:
            await self._wait_for_pending_chunks(0)
            await self._writes.write_log(await self._call(lambda: self._writer.prepare_hides(chunk.hides), False))
        if chunk.attributes.num_rows:
            await self._apply_in_background(lambda: self._apply_attributes(chunk))
        if chunk.deletions.num_rows:
            await self._wait_for_pending_chunks(0)
            await self._writes.write_log(lambda: self._writer.apply_deletions(chunk.deletions))
        self._read_event_count += chunk.events.num_rows
        for start in range(0, chunk.events.num_rows, _MAX_STEP_EVENTS):
            events = chunk.events.slice(start, _MAX_STEP_EVENTS)
            if events.num_rows > _MAX_INLINE_EVENTS or self._pending:
                await self._apply_in_background(functools.partial(self._apply_events, events, is_inline=False))
            else:
                await self._apply_events(events, is_inline=True)
        if chunk.read_at is not None:
            is_large, self._read_event_count = self._read_event_count > _MAX_STEP_EVENTS, 0
            finish = functools.partial(self._finish_read, chunk, chunk.read_at, [*self._pending])
            if is_large and self._loaded.is_replayed():  # The next read is fetched and prepared meanwhile.
                await self._apply_in_background(finish)
            else:
                await finish()
                await self._wait_for_pending_chunks(0)

    async def close(self) -> None:
        self.pause()
        await cancel_tasks(*self._pending)
        await self.exchange.close()
        self._pending.clear()

    async def _finish_read(self, chunk: LogChunk, read_at: float, earlier_tasks: list[asyncio.Task[None]]) -> None:
        await asyncio.gather(*earlier_tasks)
        self._writer.tables.is_obsolete = chunk.is_obsolete
        self._writer.set_clock(self._clock.get_time_ms())
        await self.exchange.finish_read(chunk.offset, read_at, chunk.copy_lag)
        self._copy_lag = chunk.copy_lag
        # An obsolete version counts as lagging, so that its reads go to other servers or get the flag.
        self._applied_at = max(read_at - 2 * self._loaded.max_lag, 1e-9) if chunk.is_obsolete else read_at
        self._publish_applied_time()
        self._previous_read_ms = self._clock.get_time_ms() - int(1000 * (read_clock() - read_at + chunk.copy_lag))

    def _publish_applied_time(self) -> None:
        """The version lags while the server's impressions do."""
        applied_at, copied_until = self._applied_at, self._applied_at - self._copy_lag
        if self._impressions:
            limit = max(self._impressions.applied_at, 1e-9)
            applied_at, copied_until = min(applied_at, limit), min(copied_until, limit - self._impressions.copy_lag)
        self._loaded.set_applied_time(applied_at, applied_at - copied_until)

    def _get_executor(self) -> Executor | None:
        """Requests preempt the default executor's threads. After the replay, the flag depends on this work."""
        return _executor if self._loaded.is_replayed() else None

    async def _call(self, function: Callable[[], Result], is_inline: bool) -> Result:
        if is_inline:
            return function()
        return await asyncio.get_running_loop().run_in_executor(self._get_executor(), function)

    async def _wait_for_pending_chunks(self, max_count: int) -> None:
        while len(self._pending) > max_count:
            await self._pending.popleft()

    async def _apply_in_background(self, apply: Callable[[], Awaitable[None]]) -> None:
        await self._wait_for_pending_chunks(_MAX_PENDING_CHUNKS - 1)
        self._pending.append(asyncio.ensure_future(apply()))
        if self._choose_thread_count() == 1:
            await self._wait_for_pending_chunks(0)

    def _choose_thread_count(self) -> int:
        """A replay leaves most cores to requests. Later, the log sets the work, and more threads only end it sooner."""
        return self._core_count if self._loaded.is_replayed() else self._pacer.choose_thread_count()

    async def _apply_attributes(self, chunk: LogChunk) -> None:
        async with self._prepare_lock:
            write = await self._call(lambda: self._writer.prepare_attributes(chunk.attributes), False)
        await self._writes.write_log(write)

    async def _apply_events(self, events: pa.Table, is_inline: bool) -> None:
        async with self._prepare_lock:
            arguments = events, self._clock.get_time_ms(), self._previous_read_ms, self._choose_thread_count()
            write = await self._call(lambda: self._writer.prepare_events(*arguments), is_inline)
            await self._writes.write_log(write.add_items, is_inline)
        async with self._user_lock:
            await self._call(write.write_users, is_inline)
        await self._writes.write_log(write.write_tables, is_inline)
