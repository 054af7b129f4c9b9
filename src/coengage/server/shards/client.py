"""Reads from other shards: one message per shard and round, hedged to another replica."""

import asyncio
import random
import time
from collections.abc import Mapping, Sequence

from coengage.cluster.peer_transport import PeerTransport
from coengage.core.config import Config
from coengage.core.errors import UnavailableError
from coengage.core.rows import Buffer
from coengage.server.metrics import Counter, SharedMetrics
from coengage.server.shards.peer import HEDGE_DELAY, ShardPeer
from coengage.server.shards.service import LAGGING, REFUSED
from coengage.server.versions.routes import ShardRoute

READ_TIMEOUT = 2.0


class _Round:
    """The concurrent reads of one round."""

    def __init__(
        self, version: int, kind: int, messages: Mapping[int, Buffer], replicas: Sequence[Sequence[ShardPeer]]
    ) -> None:
        self._version, self._kind, self._messages, self._replicas = version, kind, messages, replicas
        self._tried_peers: set[ShardPeer] = set()
        self._outstanding_counts = dict.fromkeys(messages, 0)
        self._rotation = random.getrandbits(16)
        self._loop = asyncio.get_running_loop()
        self._completion: asyncio.Future[None] = self._loop.create_future()
        self.replies: dict[int, Buffer] = {}
        self.is_lagging = False

    @property
    def message_count(self) -> int:
        return len(self._tried_peers)

    async def run(self) -> None:
        # The timeout is counted in timer expirations, so that a pause of this process doesn't exhaust it.
        self._timer = self._loop.call_later(HEDGE_DELAY, self._hedge_reads, round(READ_TIMEOUT / HEDGE_DELAY))
        try:
            for shard in self._messages:
                self._send_read(shard)
            await self._completion
        finally:
            self._timer.cancel()

    def _send_read(self, shard: int) -> None:
        """Send to an untried replica: a healthy one, else a responsive one, else any if no read is outstanding."""
        replicas, now = self._replicas[shard], time.monotonic()
        is_outstanding = self._outstanding_counts[shard] > 0
        chosen_peer = None
        for index in range(len(replicas)):
            peer = replicas[(self._rotation + index) % len(replicas)]
            if peer in self._tried_peers:
                continue
            if peer.check_health(now):
                chosen_peer = peer
                break
            if not is_outstanding or peer.is_responsive(now):
                chosen_peer = chosen_peer if chosen_peer and chosen_peer.is_responsive(now) else peer
        if chosen_peer:
            self._tried_peers.add(chosen_peer)
            self._outstanding_counts[shard] += 1
            chosen_peer.send_read(self._version, shard, self._kind, self._messages[shard], self._receive_reply)
        elif not is_outstanding:
            self._fail(shard)

    def _receive_reply(self, shard: int, kind: int, payload: Buffer) -> None:
        self._outstanding_counts[shard] -= 1
        if shard in self.replies or self._completion.done():
            return
        if kind == REFUSED:
            self._send_read(shard)
            return
        self.replies[shard] = payload
        self.is_lagging |= kind == LAGGING
        if len(self.replies) == len(self._messages):
            self._completion.set_result(None)

    def _hedge_reads(self, remaining_count: int) -> None:
        self._timer = self._loop.call_later(HEDGE_DELAY, self._hedge_reads, remaining_count - 1)
        for shard in self._messages.keys() - self.replies.keys():
            if remaining_count > 0:
                self._send_read(shard)
            else:
                self._fail(shard)

    def _fail(self, shard: int) -> None:
        if not self._completion.done():
            error = UnavailableError(f"no replica of shard {shard} answered for version {self._version}")
            self._completion.set_exception(error)


class ShardClient:
    def __init__(self, config: Config, metrics: SharedMetrics) -> None:
        self._transport = PeerTransport(config)
        self._metrics = metrics
        self._peers: dict[str, ShardPeer] = {}
        self._replicas: dict[int, list[list[ShardPeer]]] = {}  # By version and shard.

    def set_routes(self, routes: Mapping[int, Sequence[ShardRoute]]) -> None:
        addresses = {address for shards in routes.values() for route in shards for address in route.mapped}
        for address in self._peers.keys() - addresses:
            asyncio.get_running_loop().call_later(2 * READ_TIMEOUT, self._peers.pop(address).close)
        for address in addresses - self._peers.keys():
            self._peers[address] = ShardPeer(address, self._transport)
        self._replicas = {
            version: [[self._peers[address] for address in route.ready or route.mapped] for route in shards]
            for version, shards in routes.items()
        }

    async def read_shards(
        self, version: int, kind: int, messages: Mapping[int, Buffer]
    ) -> tuple[dict[int, Buffer], bool]:
        """Return every shard's reply, and whether any came from a replica whose live state lags."""
        if version not in self._replicas:
            raise UnavailableError(f"version {version} is no longer loaded")
        read_round = _Round(version, kind, messages, self._replicas[version])
        await read_round.run()
        self._metrics.increment(Counter.SHARD_READS, read_round.message_count)
        self._metrics.increment(Counter.HEDGED_SHARD_READS, read_round.message_count - len(messages))
        self._metrics.increment(Counter.SHARD_READ_BYTES, sum(map(len, read_round.replies.values())))
        return read_round.replies, read_round.is_lagging
