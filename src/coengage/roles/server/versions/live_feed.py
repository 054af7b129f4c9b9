"""Applies the log to the live state of one version."""

import asyncio
import functools
from collections import deque
from collections.abc import Callable, Mapping
from typing import Generic, NamedTuple, TypeVar

import pyarrow as pa
import structlog

from coengage.core.clock import SteadyClock, read_clock
from coengage.core.errors import UnavailableError
from coengage.core.rows import Buffer
from coengage.core.tasks import cancel_tasks
from coengage.log.tail.tailer import LogChunk
from coengage.retrieval.live_writer import LiveWriter
from coengage.retrieval.messages import Exchange
from coengage.roles.server.pacing import Pacer
from coengage.roles.server.shards.client import ShardClient
from coengage.roles.server.shards.read_kernels import GRAPH_READ
from coengage.roles.server.versions.loaded_version import LoadedVersion

Result = TypeVar("Result")

_MAX_PENDING_CHUNKS = 3  # A replay decodes, prepares and writes different chunks at once.
_RETRY_DELAY = 0.25
_MAX_INLINE_EVENTS = 20_000  # About 10 ms of work. For less, the switch to a thread is a large part of the cost.
_logger = structlog.get_logger(__name__)


class _Finished(NamedTuple, Generic[Result]):
    result: Result


def _advance_exchange(
    exchange: Exchange[Result], replies: Mapping[int, Buffer] | None
) -> Mapping[int, Buffer] | _Finished[Result]:
    """Return the messages of the next round, or the result at the end."""
    try:
        return next(exchange) if replies is None else exchange.send(replies)
    except StopIteration as stop:
        return _Finished(stop.value)


class LiveFeed:
    def __init__(self, loaded: LoadedVersion, shards: ShardClient, clock: SteadyClock, pacer: Pacer) -> None:
        """The engine of `loaded` runs in other threads, so nothing else may use it."""
        self._loaded = loaded
        self._writer = LiveWriter(loaded.engine)
        self._shards = shards
        self._clock = clock
        self._pacer = pacer
        # An event that the previous log read missed was acknowledged after it, whatever its writer's clock said.
        self._previous_read_ms = 0
        self._pending: deque[asyncio.Task[None]] = deque()
        self._prepare_lock, self._write_lock = asyncio.Lock(), asyncio.Lock()  # They are fair, which keeps the order.
        self._version = loaded.version
        self._is_active = asyncio.Event()
        self._is_active.set()

    def pause(self) -> None:
        """Block the next call of `apply_chunk`, and the retries of the current one."""
        self._is_active.clear()

    def resume(self, version: int) -> None:
        """Continue with reads from the peers of `version`, which must have the same graph."""
        self._version = version
        self._is_active.set()

    async def apply_chunk(self, chunk: LogChunk) -> None:
        """Large chunks of events may be applied in the background, in order, and before any other kind of chunk."""
        await self._is_active.wait()
        if chunk.hides.num_rows:
            await self._wait_for_pending_chunks(0)
            await self._run_until_applied(lambda: self._writer.apply_hides(chunk.hides), is_inline=False)
        if chunk.deletions.num_rows:
            await self._wait_for_pending_chunks(0)
            await self._run_until_applied(lambda: self._writer.apply_deletions(chunk.deletions), is_inline=False)
        if chunk.events.num_rows > _MAX_INLINE_EVENTS or (chunk.events.num_rows and self._pending):
            await self._wait_for_pending_chunks(_MAX_PENDING_CHUNKS - 1)
            self._pending.append(asyncio.create_task(self._apply_in_threads(chunk.events)))
            # The overlap takes about two cores, and delays requests. See journal/rollback.md.
            if self._pacer.is_busy() or self._pacer.choose_thread_count() == 1:
                await self._wait_for_pending_chunks(0)
        elif chunk.events.num_rows:
            (await self._prepare_events(chunk.events, is_inline=True))()
        if chunk.read_at is not None:
            await self._wait_for_pending_chunks(0)
            self._writer.set_clock(self._clock.get_time_ms())
            self._loaded.set_applied_time(chunk.read_at)
            self._previous_read_ms = self._clock.get_time_ms() - int(1000 * (read_clock() - chunk.read_at))

    async def close(self) -> None:
        await cancel_tasks(*self._pending)
        self._pending.clear()

    async def _wait_for_pending_chunks(self, max_count: int) -> None:
        while len(self._pending) > max_count:
            await self._pending.popleft()

    async def _apply_in_threads(self, events: pa.Table) -> None:
        async with self._prepare_lock:
            write_events = await self._prepare_events(events, is_inline=False)
        async with self._write_lock:
            await asyncio.to_thread(write_events)

    async def _prepare_events(self, events: pa.Table, is_inline: bool) -> Callable[[], None]:
        return await self._run_until_applied(
            lambda: self._writer.prepare_events(events, self._clock.get_time_ms(), self._previous_read_ms), is_inline
        )

    async def _run_until_applied(self, create_exchange: Callable[[], Exchange[Result]], is_inline: bool) -> Result:
        while True:
            try:
                return await self._run_exchange(create_exchange(), is_inline)
            except UnavailableError as error:
                _logger.warning("cannot apply the log", version=self._version, error=str(error))
                await asyncio.sleep(_RETRY_DELAY)
                await self._is_active.wait()

    async def _run_exchange(self, exchange: Exchange[Result], is_inline: bool) -> Result:
        replies = None
        while True:
            advance = functools.partial(_advance_exchange, exchange, replies)
            if isinstance(step := advance() if is_inline else await asyncio.to_thread(advance), _Finished):
                return step.result
            replies, _ = await self._shards.read_shards(self._version, GRAPH_READ, step)
