"""Each shard's activities, from one of its replicas to every other shard's servers.

See journal/decisions/live/live-broadcast.md.
"""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable, Sequence

import aiohttp
import msgspec
from aiohttp import web

from coengage.core.clock import SteadyClock, read_clock
from coengage.live.activity_log import ActivityFrame, ActivityLog

ACTIVITIES_PATH = "/v1/activities"
CONNECT_TIMEOUT = 2.0
_HEARTBEAT_INTERVAL = 5.0  # An idle sender detects a closed connection only by a write.
_RETRY_DELAY = 0.1
_MAX_TIMEOUT_DOUBLINGS = 4
_DECODER = msgspec.msgpack.Decoder(ActivityFrame)


class ActivitySender:
    """Streams one ActivityLog to its subscribers."""

    def __init__(self, log: ActivityLog, clock: SteadyClock) -> None:
        self._log, self._clock = log, clock
        self._is_replayed = self._is_closed = False
        self._progress = asyncio.Event()
        self.transports: set[asyncio.Transport] = set()  # Of the subscribers.
        self._cached_offsets, self._cached_frame = (-1, -1), b""  # Current subscribers all get the same frame.

    def notify_subscribers(self) -> None:
        """Call this whenever a read of the log has been applied."""
        self._is_replayed, self._cached_offsets = True, (-1, -1)  # A frame has the flags of its encoding time.
        self._progress.set()
        self._progress.clear()

    def close(self) -> None:
        self._is_closed = True
        self._progress.set()
        for transport in list(self.transports):  # A write to a paused subscriber would keep the live state mapped.
            transport.abort()

    async def send_frames(self, socket: web.WebSocketResponse, offset: int) -> None:
        """A text message with the time of the live state precedes the frames."""
        await socket.send_str(str(self._clock.get_time_ms()))
        heartbeat_time = 0.0
        while not self._is_closed:
            is_behind = not self._is_replayed or offset > self._log.complete_offset  # It has no checksum for `offset`.
            if is_behind or (offset == self._log.complete_offset and read_clock() < heartbeat_time):
                await self._progress.wait()
                continue
            if self._cached_offsets != (offset, self._log.complete_offset):
                frame = self._log.read_frame(offset)
                self._cached_offsets, self._cached_frame = (offset, frame.end_offset), msgspec.msgpack.encode(frame)
            offset, heartbeat_time = self._cached_offsets[1], read_clock() + _HEARTBEAT_INTERVAL
            await socket.send_bytes(self._cached_frame)
            if offset < self._log.complete_offset:
                await asyncio.sleep(0)  # `send_bytes` yields only when the socket's buffer is full.


class ActivityService:
    def __init__(self) -> None:
        # By version and shard. After a retraction, two versions of one graph have different activities.
        self.senders: dict[tuple[int, int], ActivitySender] = {}

    async def handle_subscription(self, request: web.Request) -> web.StreamResponse:
        sender = self.senders.get((int(request.query["version"]), int(request.query["shard"])))
        if sender is None or (transport := request.transport) is None:
            raise web.HTTPNotFound
        socket = web.WebSocketResponse(compress=False, timeout=CONNECT_TIMEOUT)
        sender.transports.add(transport)
        try:
            with contextlib.suppress(OSError):
                await socket.prepare(request)
                await sender.send_frames(socket, int(request.query["offset"]))
        finally:
            sender.transports.discard(transport)
        return socket if socket.prepared else web.Response()  # aiohttp can't close it after a failed handshake.


class ActivityStream:
    """Receives one shard's frames, each offset once, from whichever replica keeps up."""

    def __init__(
        self,
        session: aiohttp.ClientSession,
        shard: int,
        clock: SteadyClock,
        get_replicas: Callable[[], Sequence[str]],
        apply_frame: Callable[[ActivityFrame], Awaitable[None]],
    ) -> None:
        """`apply_frame` must take effect even if it is cancelled."""
        self.shard, self.applied_offset = shard, 0
        self.has_diverged = (
            False  # A replica's earlier activities differ from the applied ones, so the stream has ended.
        )
        self.has_unknown_types = False
        self._checksum = 0
        self._clock, self._clock_difference = clock, 0
        self.is_unreachable = False
        self.is_incomplete = False  # The last applied frame came from a replica that has dropped events.
        self._refused_frame_count = 0
        self._session, self._query = session, {"shard": str(shard)}
        self._get_replicas, self._apply_frame = get_replicas, apply_frame
        self._received_offset = self._failure_count = 0
        self._backlog_failure_count = 0  # Since the stream was last current. A backlog counts as the maximum.
        self._progress_time = 0.0  # Of the last connection attempt, or frame of a backlog.
        self._interruption: asyncio.Timeout | None = None  # Set while the stream waits for its replica.

    def leave_replica(self, timeout: float) -> None:
        """Continue with the next replica, unless this one was chosen or sent a backlog within `timeout` seconds."""
        doubling_count = self._backlog_failure_count // max(len(self._get_replicas()), 1)
        if self.is_incomplete:  # The other replicas have dropped different events, so a change only forces a rebuild.
            doubling_count = _MAX_TIMEOUT_DOUBLINGS
        timeout *= 2 ** min(doubling_count, _MAX_TIMEOUT_DOUBLINGS)
        if self._interruption and not self._interruption.expired() and read_clock() - self._progress_time > timeout:
            self._interruption.reschedule(0)

    async def run(self, version: int, on_progress: Callable[[], None]) -> None:
        self._query["version"], self.is_unreachable, self._failure_count = str(version), False, 0
        attempt_count = 0
        while not self.has_diverged:
            replicas, self._progress_time = self._get_replicas(), read_clock()
            is_connected = bool(replicas) and await self._receive_from(
                replicas[attempt_count % len(replicas)], on_progress
            )
            self._failure_count, attempt_count = self._failure_count + 1, attempt_count + 1
            self._backlog_failure_count += 1
            if self._failure_count >= len(replicas):
                self.is_unreachable = not is_connected
                await asyncio.sleep(_RETRY_DELAY)

    def _accept_frame(self, frame: ActivityFrame) -> bool:
        """Accept a frame of a replica that has dropped events only after trying the other replicas."""
        if frame.has_dropped_events and self._refused_frame_count < len(self._get_replicas()) - 1:
            self._refused_frame_count += 1
            return False
        self.is_incomplete = frame.has_dropped_events
        if not self.is_incomplete:
            self._refused_frame_count = 0
        return True

    def _update_clock_difference(self, request_time_ms: int, sender_time_ms: int) -> None:
        """Keep the difference unless the round trip disproves it, because a removal needs its engagement's shift."""
        min_difference = math.floor((request_time_ms - sender_time_ms) / 1000)
        max_difference = math.ceil((self._clock.get_time_ms() - sender_time_ms) / 1000)
        self._clock_difference = min(max(self._clock_difference, min_difference), max_difference)

    async def _receive_from(self, address: str, on_progress: Callable[[], None]) -> bool:
        """Apply frames until the connection fails or is left. Return whether it was established."""
        socket, request_time_ms = None, self._clock.get_time_ms()
        try:
            async with asyncio.timeout(None) as interruption:
                self._interruption = interruption
                query = self._query | {"offset": str(self._received_offset)}
                socket = await self._session.ws_connect(
                    f"http://{address}{ACTIVITIES_PATH}",
                    params=query,
                    max_msg_size=0,
                    timeout=aiohttp.ClientWSTimeout(ws_close=0),
                )
                self.is_unreachable = False
                async for message in socket:
                    if message.type == aiohttp.WSMsgType.TEXT:
                        self._update_clock_difference(request_time_ms, int(message.data))
                        continue
                    if message.type != aiohttp.WSMsgType.BINARY:
                        break
                    frame = _DECODER.decode(message.data)
                    if not self._accept_frame(frame):
                        break
                    if frame.start_checksum != self._checksum:
                        self.has_diverged = True
                        on_progress()
                        break
                    self._checksum, self.has_unknown_types = frame.end_checksum, frame.has_unknown_types
                    self._interruption, self._received_offset, self._failure_count = None, frame.end_offset, 0
                    frame.clock_difference = self._clock_difference
                    await self._apply_frame(frame)
                    self._interruption, self.applied_offset = interruption, frame.end_offset
                    if frame.is_last:
                        self._backlog_failure_count = 0
                    else:
                        self._progress_time = read_clock()
                        self._backlog_failure_count = _MAX_TIMEOUT_DOUBLINGS * len(self._get_replicas())
                    on_progress()
        except (aiohttp.ClientError, OSError):
            pass
        finally:
            self._interruption = None
            if socket:
                await socket.close()
        return socket is not None
