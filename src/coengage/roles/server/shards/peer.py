"""A persistent connection to another server's shard port, and that server's health."""

import asyncio
import itertools
import math
import socket
from collections.abc import Callable
from typing import TypeAlias

from coengage.core.clock import read_clock
from coengage.core.rows import Buffer
from coengage.core.tasks import start_task
from coengage.roles.server.shards.handover import SocketHandover
from coengage.roles.server.shards.hedge_delay import HedgeDelay
from coengage.roles.server.shards.read_kernels import FRESH, PING, REFUSED
from coengage.roles.server.shards.service import SHARD_PORT_OFFSET
from coengage.roles.server.shards.streams import PeerStreams, ReceivedReplies
from coengage.transport.peer_transport import PeerTransport

# Called with the shard, and the reply's kind, frame address and payload size. A lost connection counts as REFUSED.
ReplyCallback: TypeAlias = Callable[[int, int, int, int], None]

# In order of preference. An AVOIDED peer is new, or has recently refused a read or reported lag.
HEALTHY, SLOW, AVOIDED, UNRESPONSIVE = range(4)
SLOW_SECONDS = 0.025  # For this long, waiting for an overdue fresh reply is preferred to a degraded response.
_LATENCY_SMOOTHING = 0.2
_CONNECT_TIMEOUT = 2.0
_SILENCE_TIMEOUT = 5.0  # A new connection recovers from a partition sooner than TCP's retransmission does.
_AVOIDANCE_SECONDS = 0.25


def _discard_reply(shard: int, kind: int, frame: int, payload_size: int) -> None:
    ReceivedReplies().frames.append(frame)


class ShardPeer:
    def __init__(self, address: str, transport: PeerTransport, streams: PeerStreams, hedge_delay: HedgeDelay) -> None:
        """`address` is the "host:port" of the peer's file service."""
        self._host, _, port = address.rpartition(":")
        self._port = int(port) + SHARD_PORT_OFFSET
        self._transport = transport
        self._hedge_delay = hedge_delay
        self.mean_latency = 0.0
        self._streams = streams
        self._stream: int | None = None
        self._is_connecting = False
        self._call_ids = itertools.count()
        self._calls: dict[int, tuple[int, ReplyCallback, float]] = {}  # Shard, callback and send time.
        self._unsent_frames: list[tuple[int, int, int, int, Buffer]] = []
        self._silent_since = 0.0  # Meaningful only while calls are outstanding.
        self._avoided_until = 0.0

    def check_health(self, now: float) -> int:
        """Return one of HEALTHY to UNRESPONSIVE. Reconnect in the background if necessary."""
        if self._stream is None:
            if not self._is_connecting and now >= self._avoided_until:
                self.queue_read(0, 0, PING, b"", _discard_reply)
            return UNRESPONSIVE
        overdue_seconds = now - self._silent_since - self._hedge_delay.seconds if self._calls else 0
        if overdue_seconds < SLOW_SECONDS:
            return AVOIDED if now < self._avoided_until else SLOW if overdue_seconds > 0 else HEALTHY
        if overdue_seconds > _SILENCE_TIMEOUT:
            self.close()
        return UNRESPONSIVE

    def queue_read(self, version: int, shard: int, kind: int, message: Buffer, callback: ReplyCallback) -> None:
        """`PeerStreams.send_queued_reads` must follow."""
        now = read_clock()
        if not self._calls:
            self._silent_since = now
        call_id = next(self._call_ids)
        self._calls[call_id] = shard, callback, now
        if self._stream:
            self._streams.queue_read(self._stream, call_id, version, shard, kind, message)
            return
        self._unsent_frames.append((call_id, version, shard, kind, message))
        if not self._is_connecting:
            self._is_connecting = True
            self._avoided_until = math.inf  # Until its first reply: a paused server still accepts connections.
            start_task(self._connect())

    def receive_reply(self, call_id: int, kind: int, frame: int, payload_size: int, received_at: float) -> None:
        self._silent_since = received_at
        self._avoided_until = 0.0 if kind == FRESH else received_at + _AVOIDANCE_SECONDS
        shard, callback, sent_at = self._calls.pop(call_id)
        latency = min(received_at - sent_at, 4 * self._hedge_delay.seconds)
        self.mean_latency += _LATENCY_SMOOTHING * (latency - self.mean_latency)
        self._hedge_delay.observe_latency(latency)
        callback(shard, kind, frame, payload_size)

    def fail_calls(self) -> None:
        calls, self._calls = self._calls, {}
        self._stream = None
        self._unsent_frames.clear()
        self._avoided_until = read_clock() + _AVOIDANCE_SECONDS
        for shard, callback, _ in calls.values():
            callback(shard, REFUSED, 0, 0)

    def close(self) -> None:
        if self._stream:
            self._streams.shut_down_stream(self._stream)

    async def _connect(self) -> None:
        sockets: list[socket.socket] = []
        try:
            async with asyncio.timeout(_CONNECT_TIMEOUT):
                await self._transport.connect(lambda: SocketHandover(sockets.append), self._host, self._port)
            self._stream = self._streams.add_stream(sockets.pop(), self)
        except OSError:
            self._stream = None
        self._is_connecting = False
        if self._stream is None:
            self.fail_calls()
        else:
            for frame in self._unsent_frames:
                self._streams.queue_read(self._stream, *frame)
            self._unsent_frames.clear()
        self._streams.send_queued_reads()
