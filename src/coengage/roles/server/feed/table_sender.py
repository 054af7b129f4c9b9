"""Sends a shard's part of the shared tables to its subscribers among the other shards' servers.

A subscriber first gets the time of the live state, and then frames without sections, which show this replica's
progress. After it has sent a start message, it gets all changes, and a snapshot between them. A busy server
paces that, unless the subscriber's last start message was urgent.
"""

import asyncio
import contextlib
import math
from collections import deque
from collections.abc import Callable

import msgspec
from aiohttp import web

from coengage.core.clock import SteadyClock, read_clock
from coengage.core.tasks import cancel_tasks, wait_for_event
from coengage.live.frame_encoding import encode_frame
from coengage.live.frame_writer import FrameWriter
from coengage.live.frames import Frame
from coengage.live.table_writer import TableWriter
from coengage.roles.server.feed.write_queue import WriteQueue

TABLES_PATH = "/v1/live-tables"
START_MESSAGE, URGENT_START_MESSAGE = "start", "start urgently"
KEEP_MESSAGE, _NEED_TIMEOUT = "keep", 2.0  # A subscriber repeats it while it receives another replica's snapshot.
_PACED_BYTES_PER_SECOND = 60e6  # Of the snapshots of all shards together, before compression.
CONNECT_TIMEOUT = 2.0
_MAX_QUEUED_BYTES, _MAX_QUEUED_FRAMES = 64 << 20, 1000  # A subscriber that is further behind needs another snapshot.
MAX_INLINE_BYTES = 200_000  # Of a frame. That is under 1 ms of work.


class _Subscriber:
    def __init__(self, socket: web.WebSocketResponse, transport: asyncio.Transport) -> None:
        self._socket, self.transport = socket, transport
        self.needs_snapshot = self.is_urgent = self.is_started = False
        self.needed_until = 0.0
        self.frames: deque[bytes] = deque()  # Writes append to it, so it has the order in which the tables were read.
        self.has_work = asyncio.Event()
        self.receiver = asyncio.create_task(self._receive_messages())
        self.receiver.add_done_callback(lambda _: self.has_work.set())

    async def send_frames(self, is_done: Callable[[], bool], deadline: float = math.inf) -> None:
        """Send the queued frames, and later ones until `is_done`, the `deadline` or the end of the connection."""
        while True:
            self.has_work.clear()
            while self.frames:
                await self._socket.send_bytes(self.frames.popleft())
            if is_done() or read_clock() >= deadline or self.receiver.done():
                return
            await wait_for_event(self.has_work, min(deadline - read_clock(), _NEED_TIMEOUT))

    async def _receive_messages(self) -> None:
        with contextlib.suppress(OSError):  # From the answer to a ping.
            async for message in self._socket:
                if message.data == KEEP_MESSAGE:
                    self.needed_until = read_clock() + _NEED_TIMEOUT
                elif message.data in (START_MESSAGE, URGENT_START_MESSAGE):
                    self.needs_snapshot, self.is_urgent = True, message.data == URGENT_START_MESSAGE
                    self.has_work.set()


class TableSender:
    def __init__(
        self, tables: TableWriter, clock: SteadyClock, writes: WriteQueue, is_busy: Callable[[], bool]
    ) -> None:
        self._tables, self._frames, self._clock, self._writes = tables, FrameWriter(tables), clock, writes
        self._is_busy = is_busy
        self.subscribers: set[_Subscriber] = set()
        self._header: Frame | None = None  # Of the last frame of changes. The replay precedes the first.
        self._frame_size = 0  # Of the last frame.
        self._is_closed = self._has_urgent_changes = False

    def close(self) -> None:
        self._is_closed = True
        for subscriber in list(self.subscribers):  # A write to a paused one would keep the live state mapped.
            subscriber.transport.abort()

    async def send_changes(self, offset: int, is_small: bool) -> None:
        """Call this whenever a read of the log has been applied, up to `offset`."""
        self._has_urgent_changes = True
        while self._has_urgent_changes:
            await self._writes.write_log(
                lambda: self._queue_changes(offset), is_small and self._frame_size <= MAX_INLINE_BYTES
            )
            self._notify_subscribers()

    def is_being_replaced(self) -> bool:
        """Return whether a subscriber needs this sender until another replica's snapshot is complete."""
        return any(read_clock() < subscriber.needed_until for subscriber in self.subscribers)

    async def serve_subscriber(self, socket: web.WebSocketResponse, transport: asyncio.Transport) -> None:
        if self._is_closed:
            return
        self.subscribers.add(subscriber := _Subscriber(socket, transport))
        if self._header:
            subscriber.frames.append(encode_frame(self._header))
        try:
            await socket.send_str(str(self._clock.get_time_ms()))
            await subscriber.send_frames(lambda: subscriber.needs_snapshot)
            await self._send_snapshot(subscriber)
            await subscriber.send_frames(lambda: False)
        finally:
            self.subscribers.discard(subscriber)
            await cancel_tasks(subscriber.receiver)

    async def _send_snapshot(self, subscriber: _Subscriber) -> None:
        sections, is_complete, due_time = self._frames.generate_snapshot(), False, 0.0
        byte_rate = _PACED_BYTES_PER_SECOND / (self._tables.counter_parts.shard_count - 1)

        def queue_section() -> None:
            nonlocal is_complete, due_time
            subscriber.is_started = True
            if section := next(sections, None):
                subscriber.frames.append(encode_frame(self._frames.create_frame(0, [section], True)))
                due_time = read_clock() + section.get_size() / byte_rate
            is_complete = section is None

        while not is_complete and not subscriber.receiver.done():
            await self._writes.write_snapshot(queue_section)
            await subscriber.send_frames(lambda: subscriber.is_urgent or not self._is_busy(), due_time)

    def _queue_changes(self, offset: int) -> None:
        previous_header = self._header
        if any(subscriber.is_started for subscriber in list(self.subscribers)):
            sections, self._has_urgent_changes = self._frames.collect_changes(read_clock())
        else:
            sections, self._has_urgent_changes = [], False
            self._frames.discard_changes()
        frame = self._frames.create_frame(0 if self._has_urgent_changes else offset, sections)
        self._header, self._frame_size = msgspec.structs.replace(frame, sections=[]), frame.get_size()
        if frame != previous_header:
            messages = encode_frame(self._header), encode_frame(frame)
            for subscriber in list(self.subscribers):  # One that the event loop adds later gets the new header.
                subscriber.frames.append(messages[subscriber.is_started])

    def _notify_subscribers(self) -> None:
        for subscriber in self.subscribers:
            frames = subscriber.frames.copy()  # A snapshot's write may be appending to it.
            if len(frames) > _MAX_QUEUED_FRAMES or sum(map(len, frames)) > _MAX_QUEUED_BYTES:
                subscriber.transport.abort()
            if subscriber.frames:
                subscriber.has_work.set()


class TableService:
    def __init__(self) -> None:
        # By version and shard. After a retraction, two versions of one graph have different tables.
        self.senders: dict[tuple[int, int], TableSender] = {}

    async def handle_subscription(self, request: web.Request) -> web.StreamResponse:
        sender = self.senders.get((int(request.query["version"]), int(request.query["shard"])))
        if sender is None or (transport := request.transport) is None:
            raise web.HTTPNotFound
        socket = web.WebSocketResponse(compress=False, timeout=CONNECT_TIMEOUT)
        with contextlib.suppress(OSError):
            await socket.prepare(request)
            await sender.serve_subscriber(socket, transport)
        return socket if socket.prepared else web.Response()  # aiohttp can't close it after a failed handshake.
