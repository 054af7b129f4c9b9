"""Receives another shard's part of the shared tables, from whichever replica keeps up.

While its source is late, leaving, incomplete or not the preferred replica, the stream also watches others. The first
that is current becomes the successor, and replaces the source once its snapshot is complete.
"""

import asyncio
import contextlib
import functools
import math
from collections.abc import AsyncIterator, Callable, Sequence
from dataclasses import dataclass, field

import aiohttp

from coengage.core.clock import read_clock
from coengage.core.tasks import cancel_tasks, wait_for_event
from coengage.live.frame_encoding import decode_frame
from coengage.live.frame_reader import FrameReader
from coengage.live.frames import POOL, Frame
from coengage.live.table_writer import TableWriter
from coengage.roles.server.feed.resources import FeedResources
from coengage.roles.server.feed.table_sender import (
    CONNECT_TIMEOUT,
    KEEP_MESSAGE,
    MAX_INLINE_BYTES,
    START_MESSAGE,
    TABLES_PATH,
    URGENT_START_MESSAGE,
)
from coengage.roles.server.feed.write_queue import WriteQueue

_CONNECT_INTERVAL = 0.05  # Between replicas, so that the first in the order of preference usually wins.
_RETRY_DELAY = 0.1
_REPORT_INTERVAL = 0.25
_PING_INTERVAL = 2.0  # A connection ends after twice this time without a message.
# A change of source doubles the delay before the next. After a quiet period, the preferred replica is tried again.
_MIN_CHANGE_DELAY, _MAX_CHANGE_DELAY, _QUIET_PERIOD = 0.25, 16.0, 30.0
# A stream returns only to a replica that it has watched for the first period, and has not seen late for the second.
_WATCH_PERIOD, _AVOIDANCE_PERIOD = 5.0, 300.0
_LATE_PERIOD = (
    1.0  # A source stays late for this long while its frames are applied, so that other replicas can connect.
)
_MAX_INLINE_MESSAGE_BYTES = 500_000  # Decoding that takes about 1 ms.


@dataclass(eq=False)
class _Connection:
    address: str
    generation: int = 0
    offset: int = 0
    is_waiting: bool = True  # For the replica, and not for this server's writes.
    is_urgent: bool = False  # The source is late, or was during the pool's part of this successor's snapshot.
    start_time: float = field(default_factory=read_clock)
    task: asyncio.Task[None] = field(init=False)
    socket: aiohttp.ClientWebSocketResponse = field(init=False)

    async def send_message(self, message: str) -> None:
        with contextlib.suppress(aiohttp.ClientError, OSError):  # `task` then ends.
            await self.socket.send_str(message)


class TableStream:
    def __init__(
        self,
        tables: TableWriter,
        shard: int,
        resources: FeedResources,
        writes: WriteQueue,
        on_progress: Callable[[], None],
    ) -> None:
        self.shard, self._tables, self._reader = shard, tables, FrameReader(tables, shard)
        self._resources, self._writes, self._on_progress = resources, writes, on_progress
        self.applied_offset = 0  # The tables have the shard's pool words and deletions up to it.
        self._deletion_offset = 0  # Of the last deletion that a source has sent.
        self._overdue_offset = self._successor_offset = self._clock_difference = self._version = 0
        self.snapshot_bytes = 0  # Of all snapshots so far.
        self._connections: dict[str, _Connection] = {}
        self._source: _Connection | None = None
        self._successor: _Connection | None = None
        self._retry_times: dict[str, float] = {}
        self._late_times: dict[str, float] = {}  # By address: when a replica was last late, within _AVOIDANCE_PERIOD.
        self._unreachable_addresses: set[str] = set()
        self._change_time, self._change_delay = -math.inf, 0.0
        self._has_work = asyncio.Event()
        self.may_return = False  # To the preferred replica.

    def is_unreachable(self) -> bool:
        return self._source is None and self._unreachable_addresses.issuperset(self._get_replicas())

    def is_incomplete(self) -> bool:
        return self._reader.is_incomplete

    def is_behind(self, offset: int) -> bool:
        return self._source is not None and self._source.offset < offset

    def set_overdue_offset(self, offset: int, successor_offset: int = 0) -> None:
        """A source is late if it has not sent `offset`. Its successor must also have sent `successor_offset`."""
        self._overdue_offset, self._successor_offset = offset, max(successor_offset, offset)
        now = read_clock()
        self._late_times = {key: time for key, time in self._late_times.items() if now < time + _AVOIDANCE_PERIOD}
        for connection in self._connections.values():
            if self.applied_offset and connection.is_waiting and 0 < connection.offset < offset:
                self._late_times[connection.address] = now
        if self._list_candidates():
            self._has_work.set()

    def abandon_successor(self, min_offset: int) -> None:
        """Start again with another replica if the successor has not sent `min_offset`, while the source is current."""
        source, successor = self._source, self._successor
        if source and successor and successor.is_waiting and successor.offset < min_offset:
            has_alternative = any(address != successor.address for address in self._get_replicas())
            if has_alternative and source.offset >= max(self._overdue_offset, min_offset):
                successor.task.cancel()

    def start(self, version: int) -> asyncio.Task[None]:
        self._version = version
        self._unreachable_addresses.clear()
        return self._resources.tasks.create_task(self._maintain_connections())

    async def _maintain_connections(self) -> None:
        try:
            while True:
                self._has_work.clear()
                self._update_connections(candidates := self._list_candidates())
                if self._successor:
                    await self._report_needs(self._successor)
                    await wait_for_event(self._has_work, _REPORT_INTERVAL)
                elif candidates or not self._source:
                    await asyncio.sleep(_CONNECT_INTERVAL)
                else:
                    await self._has_work.wait()
        finally:
            await cancel_tasks(*(connection.task for connection in self._connections.values()))

    async def _report_needs(self, successor: _Connection) -> None:
        """A snapshot is urgent only while responses depend on it."""
        is_late = self._source is not None and self._is_late(self._source)
        successor.is_urgent = is_late or (successor.is_urgent and not self._reader.has_snapshot(POOL))
        is_urgent = self.applied_offset and (self._source is None or successor.is_urgent)
        await successor.send_message(URGENT_START_MESSAGE if is_urgent else START_MESSAGE)
        if self._source:
            await self._source.send_message(KEEP_MESSAGE)

    def _get_replicas(self) -> Sequence[str]:
        return self._resources.shards.get_addresses(self._version, self.shard)

    def _is_late(self, source: _Connection) -> bool:
        was_late = read_clock() < self._late_times.get(source.address, -math.inf) + _LATE_PERIOD
        return source.offset < self._overdue_offset and (source.is_waiting or was_late)

    def _list_candidates(self) -> Sequence[str]:
        source, replicas, quiet_seconds = self._source, self._get_replicas(), read_clock() - self._change_time
        if self._successor:
            return []
        if source and source.address in replicas:
            if not ((self._is_late(source) or self.is_incomplete()) and quiet_seconds >= self._change_delay):
                may_return = self.may_return and quiet_seconds >= _QUIET_PERIOD and replicas[0] not in self._late_times
                replicas = replicas[:1] if may_return else []
            replicas = [address for address in replicas if address != source.address]
        return sorted(replicas, key=lambda address: self._late_times.get(address, -math.inf))

    def _update_connections(self, candidates: Sequence[str]) -> None:
        for connection in self._connections.values():
            if connection not in (self._source, self._successor) and connection.address not in candidates:
                connection.task.cancel()
        for address in candidates:
            if address not in self._connections and self._retry_times.get(address, 0) <= read_clock():
                self._connections[address] = connection = _Connection(address)
                connection.task = self._resources.tasks.create_task(self._follow_replica(connection))
                connection.task.add_done_callback(functools.partial(self._remove_connection, connection))
                return

    def _remove_connection(self, connection: _Connection, _: object) -> None:
        del self._connections[connection.address]
        self._retry_times[connection.address] = read_clock() + _RETRY_DELAY
        if connection is self._successor:
            self._retry_times[connection.address] += self._change_delay
            self._replace_source(None)  # It has skipped the groups that the snapshot has replaced.
        elif connection is self._source:
            self._source = None
        self._has_work.set()

    def _replace_source(self, connection: _Connection | None) -> None:
        if self._source:
            self._source.task.cancel()
        self._source, self._successor = connection, None

    def _can_succeed(self, connection: _Connection, frame: Frame) -> bool:
        """The replica must have passed every event and deletion that this server has applied."""
        source, has_deletions = self._source, max(frame.offset, frame.deletion_offset) >= self._deletion_offset
        if connection.address not in self._list_candidates() or frame.offset < self.applied_offset or not has_deletions:
            return False
        if source is None or source.address not in self._get_replicas():
            return True
        if self._is_late(source):
            return frame.offset >= self._successor_offset
        is_watched = self.is_incomplete() or read_clock() >= connection.start_time + _WATCH_PERIOD
        return is_watched and frame.offset >= self._overdue_offset and not frame.is_incomplete

    async def _follow_replica(self, connection: _Connection) -> None:
        """Apply frames until the connection fails or is cancelled."""
        url, request_time_ms = f"http://{connection.address}{TABLES_PATH}", self._resources.clock.get_time_ms()
        query, timeout = {"version": self._version, "shard": self.shard}, aiohttp.ClientWSTimeout(ws_close=0)
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT):
                connection.socket = socket = await self._resources.session.ws_connect(
                    url, params=query, max_msg_size=0, timeout=timeout, autoping=False
                )
        except (aiohttp.ClientError, OSError):
            self._unreachable_addresses.add(connection.address)
            return
        self._unreachable_addresses.discard(connection.address)
        with contextlib.suppress(aiohttp.ClientError, OSError):
            async with socket:
                async for message in _receive_messages(socket):
                    if isinstance(message, str):
                        self._update_clock_difference(request_time_ms, int(message))
                    elif connection.generation:
                        await self._apply_frame(connection, message)
                    elif self._can_succeed(connection, frame := decode_frame(message)):
                        await self._start_snapshot(connection, frame)
                    else:
                        connection.offset = max(connection.offset, frame.offset)

    def _update_clock_difference(self, request_time_ms: int, sender_time_ms: int) -> None:
        """Keep the difference unless the round trip disproves it. Live states start at the cluster's time."""
        min_difference = math.floor((request_time_ms - sender_time_ms) / 1000)
        max_difference = math.ceil((self._resources.clock.get_time_ms() - sender_time_ms) / 1000)
        self._clock_difference = min(max(self._clock_difference, min_difference), max_difference)

    async def _start_snapshot(self, connection: _Connection, frame: Frame) -> None:
        is_quiet = read_clock() >= self._change_time + _QUIET_PERIOD
        self._change_delay = 0 if is_quiet else min(max(2 * self._change_delay, _MIN_CHANGE_DELAY), _MAX_CHANGE_DELAY)
        self._successor, self._change_time, connection.offset = connection, read_clock(), frame.offset
        self._has_work.set()
        await self._report_needs(connection)
        await self._writes.write_frame(self._reader.start_generation)
        connection.generation = self._reader.generation

    async def _apply_frame(self, connection: _Connection, message: bytes) -> None:
        def apply_frame() -> None:
            self._tables.set_clock(max(self._resources.clock.get_time_ms(), self._tables.shard.live.clock.now_ms))
            self._reader.apply_frame(frame, connection.generation, self._clock_difference)

        connection.is_waiting, is_small = False, len(message) <= _MAX_INLINE_MESSAGE_BYTES
        frame = decode_frame(message) if is_small else await asyncio.to_thread(decode_frame, message)
        self._deletion_offset = max(self._deletion_offset, frame.deletion_offset)
        write = self._writes.write_snapshot if frame.is_snapshot else self._writes.write_frame
        await write(apply_frame, not frame.is_snapshot and frame.get_size() <= MAX_INLINE_BYTES)
        connection.offset, connection.is_waiting = max(connection.offset, frame.offset), True
        if connection is self._successor and self._reader.has_snapshot():
            self._replace_source(connection)
        offset = min(max(self._source.offset if self._source else 0, self.applied_offset), connection.offset)
        if connection is not self._successor:
            offset = min(offset, self._successor.offset) if self._successor else offset
        elif self.applied_offset and self._reader.has_snapshot(POOL) and frame.deletion_offset <= offset:
            offset = connection.offset  # The other tables lack no deletion.
        self.applied_offset = max(self.applied_offset, offset)
        self.snapshot_bytes += frame.get_size() if frame.is_snapshot else 0
        self._on_progress()
        if frame.is_snapshot and not self.applied_offset:  # The server still answers from another version.
            await self._resources.pacer.wait_for_bytes(frame.get_size())


async def _receive_messages(socket: aiohttp.ClientWebSocketResponse) -> AsyncIterator[str | bytes]:
    """A replica with a long backlog sends nothing, but still answers pings."""
    has_pinged = False
    while True:
        try:
            message, has_pinged = await socket.receive(_PING_INTERVAL), False
        except TimeoutError:
            if has_pinged:
                return
            await socket.ping()
            has_pinged = True
            continue
        if message.type in (aiohttp.WSMsgType.TEXT, aiohttp.WSMsgType.BINARY):
            yield message.data
        elif message.type != aiohttp.WSMsgType.PONG:
            return
