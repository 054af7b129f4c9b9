"""Applies the log to the live state of one version."""

import asyncio
import functools
import time
from collections.abc import Callable, Mapping

import structlog

from coengage.core.errors import UnavailableError
from coengage.core.rows import Buffer
from coengage.log.tailer import LogChunk
from coengage.retrieval.live_writer import LiveWriter
from coengage.retrieval.messages import Exchange
from coengage.server.node_state import SteadyClock
from coengage.server.shards.client import ShardClient
from coengage.server.shards.read_kernels import GRAPH_READ
from coengage.server.versions.loaded_version import LoadedVersion

_RETRY_DELAY = 0.25
_MAX_INLINE_EVENTS = 20_000  # About 10 ms of work. For less, the switch to a thread is a large part of the cost.
_logger = structlog.get_logger(__name__)


def _advance_exchange(exchange: Exchange[None], replies: Mapping[int, Buffer] | None) -> Mapping[int, Buffer] | None:
    """Return the messages of the next round, or None at the end."""
    try:
        return next(exchange) if replies is None else exchange.send(replies)
    except StopIteration:
        return None


class LiveFeed:
    def __init__(self, loaded: LoadedVersion, shards: ShardClient, clock: SteadyClock) -> None:
        """The engine of `loaded` runs in other threads, so nothing else may use it."""
        self._loaded = loaded
        self._writer = LiveWriter(loaded.engine)
        self._shards = shards
        self._clock = clock
        # An event that the previous log read missed was acknowledged after it, whatever its writer's clock said.
        self._previous_read_ms = 0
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
        await self._is_active.wait()
        if chunk.directives.num_rows:
            await self._run_until_applied(lambda: self._writer.apply_directives(chunk.directives), is_inline=False)
        if chunk.events.num_rows:
            await self._run_until_applied(
                lambda: self._writer.apply_events(chunk.events, self._clock.get_time_ms(), self._previous_read_ms),
                is_inline=chunk.events.num_rows <= _MAX_INLINE_EVENTS,
            )
        if chunk.read_at is not None:
            self._writer.set_clock(self._clock.get_time_ms())
            self._loaded.set_applied_time(chunk.read_at)
            self._previous_read_ms = self._clock.get_time_ms() - int(1000 * (time.monotonic() - chunk.read_at))

    async def _run_until_applied(self, create_exchange: Callable[[], Exchange[None]], is_inline: bool) -> None:
        while True:
            try:
                return await self._run_exchange(create_exchange(), is_inline)
            except UnavailableError as error:
                _logger.warning("cannot apply the log", version=self._version, error=str(error))
                await asyncio.sleep(_RETRY_DELAY)
                await self._is_active.wait()

    async def _run_exchange(self, exchange: Exchange[None], is_inline: bool) -> None:
        replies = None
        while True:
            advance = functools.partial(_advance_exchange, exchange, replies)
            if (messages := advance() if is_inline else await asyncio.to_thread(advance)) is None:
                return
            replies, _ = await self._shards.read_shards(self._version, GRAPH_READ, messages)
