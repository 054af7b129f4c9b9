"""A persistent connection to another server's shard port, and that server's health."""

import asyncio
import itertools
import math
from collections.abc import Callable
from typing import NamedTuple, TypeAlias, cast

from coengage.core.clock import read_clock
from coengage.core.replica_choice import Replica
from coengage.core.rows import Buffer
from coengage.core.tasks import start_task
from coengage.roles.server.shards.hedge_delay import HedgeDelay
from coengage.roles.server.shards.link import LinkGroup, ShardLink
from coengage.roles.server.shards.link_kernels import DEGRADED, FRESH, OVERLOADED, PING, REFUSED
from coengage.transport.peer_transport import PeerTransport

SHARD_PORT_OFFSET = 1
# Called with the reply's kind and payload. A lost connection counts as REFUSED.
ReplyCallback: TypeAlias = Callable[[int, Buffer], None]

# In order of preference. An AVOIDED peer is new, or has recently refused or shed a read or reported lag.
HEALTHY, OVERDUE, AVOIDED, UNRESPONSIVE = range(4)
OVERDUE_SECONDS = 0.025  # For this long, waiting for an overdue fresh reply is preferred to a degraded response.
_CONNECT_TIMEOUT = 2.0
_SILENCE_TIMEOUT = 5.0  # A new connection recovers from a partition sooner than TCP's retransmission does.
_AVOIDANCE_SECONDS = 0.25
_MAX_SAMPLE_COUNT = 8  # The mean latency of the replies that kernels have handled counts as at most this many samples.


class SentMessage(NamedTuple):
    """A message that a kernel has sent, and whose reply Python will handle."""

    link: ShardLink
    call_id: int
    sent_at: float

    def get_peer(self) -> "ShardPeer":
        return cast(_Connection, self.link).peer


class _Connection(ShardLink):
    def __init__(self, peer: "ShardPeer", group: LinkGroup | None) -> None:
        super().__init__(group, is_service=False)
        self.peer = peer

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self.peer.use_connection(self)

    def receive_frame(self, call_id: int, version: int, shard: int, kind: int, payload: memoryview) -> None:
        if self._group and not self.peer.has_call(call_id):
            self._group.adopt_calls(self.descriptor)
        self.peer.receive_reply(call_id, kind, payload)

    def connection_lost(self, error: Exception | None) -> None:
        super().connection_lost(error)
        self.peer.fail_calls()


class ShardPeer(Replica):
    def __init__(
        self, address: str, transport: PeerTransport, links: LinkGroup | None, hedge_delay: HedgeDelay
    ) -> None:
        """`address` is the "host:port" of the peer's file service."""
        super().__init__()
        self._host, _, port = address.rpartition(":")
        self._port = int(port) + SHARD_PORT_OFFSET
        self._transport, self._links = transport, links
        self._hedge_delay = hedge_delay
        self.degraded_until = 0.0  # Until then, the other replicas are preferred.
        self._connection: _Connection | None = None
        self._is_connecting = False
        self._call_ids = itertools.count()
        self._calls: dict[int, tuple[ReplyCallback, float]] = {}  # With the send time, or 0 before the connection.
        self._unsent_frames: list[tuple[int, int, int, int, Buffer]] = []
        self._silent_since = 0.0  # Meaningful only while calls are outstanding.
        self._avoided_until = 0.0

    def check_health(self, now: float) -> int:
        """Return one of HEALTHY to UNRESPONSIVE. Reconnect in the background if necessary."""
        if self._connection is None:
            if not self._is_connecting and now >= self._avoided_until:
                self.send_read(0, 0, PING, b"", lambda *_: None)
            return UNRESPONSIVE
        overdue_seconds = now - self._silent_since - self._hedge_delay.seconds if self._calls else 0
        if overdue_seconds < OVERDUE_SECONDS:
            return AVOIDED if now < self._avoided_until else OVERDUE if overdue_seconds > 0 else HEALTHY
        if overdue_seconds > _SILENCE_TIMEOUT:
            self.close()
        return UNRESPONSIVE

    def get_rank(self, now: float) -> tuple[int, bool]:
        """Return a key by which the best peers sort first."""
        return self.check_health(now), now < self.degraded_until

    def has_call(self, call_id: int) -> bool:
        return call_id in self._calls

    def expect_reply(self, call_id: int, sent_at: float, callback: ReplyCallback) -> None:
        if not self._calls:
            self._silent_since = sent_at
        self._calls[call_id] = callback, sent_at if self._connection else 0.0
        self.outstanding_count = len(self._calls)

    def collect_replies(self) -> int:
        """Record the replies that kernels have handled since the last call, and return their number."""
        if not self._connection or not (count := (link := self._connection.state).reply_count):
            return 0
        latency = link.latency_sum / count
        for _ in range(min(count, _MAX_SAMPLE_COUNT)):
            self.record_latency(latency)
        self._hedge_delay.observe_replies(count, link.late_count)
        link.reply_count, link.late_count, link.latency_sum = 0, 0, 0.0
        return count

    def offer_link(self, now: float) -> int:
        """Return the descriptor on which kernels may send to this peer, or 0."""
        if not self._connection:
            return 0
        self._connection.state.accepts_degraded = now < self.degraded_until
        return self._connection.descriptor

    def send_read(self, version: int, shard: int, kind: int, message: Buffer, callback: ReplyCallback) -> None:
        self.expect_reply(call_id := next(self._call_ids), read_clock(), callback)
        if self._connection:
            self._connection.send_frame(call_id, version, shard, kind, message)
            return
        self._unsent_frames.append((call_id, version, shard, kind, message))
        if not self._is_connecting:
            self._is_connecting = True
            self._avoided_until = math.inf  # Until its first reply: a paused server still accepts connections.
            start_task(self._connect())

    def receive_reply(self, call_id: int, kind: int, payload: Buffer) -> None:
        self._silent_since = received_at = read_clock()
        self._avoided_until = 0.0 if kind in (FRESH, DEGRADED) else received_at + _AVOIDANCE_SECONDS
        if kind == DEGRADED:
            self.degraded_until = received_at + _AVOIDANCE_SECONDS
        callback, sent_at = self._calls.pop(call_id)
        self.outstanding_count = len(self._calls)
        if sent_at and kind not in (REFUSED, OVERLOADED):
            self.record_latency(received_at - sent_at)
            self._hedge_delay.observe_latency(received_at - sent_at)
        callback(kind, payload)

    def fail_calls(self) -> None:
        calls, self._calls, self.outstanding_count = self._calls, {}, 0
        self._connection, self._is_connecting = None, False
        self._unsent_frames.clear()
        self._avoided_until = read_clock() + _AVOIDANCE_SECONDS
        for callback, _ in calls.values():
            callback(REFUSED, b"")

    def use_connection(self, connection: _Connection) -> None:
        self._connection, self._is_connecting = connection, False
        for frame in self._unsent_frames:
            connection.send_frame(*frame)
        self._unsent_frames.clear()

    def close(self) -> None:
        if self._connection:
            self._connection.transport.abort()

    async def _connect(self) -> None:
        try:
            async with asyncio.timeout(_CONNECT_TIMEOUT):
                await self._transport.connect(lambda: _Connection(self, self._links), self._host, self._port)
        except OSError:
            self.fail_calls()
