"""Reads from other shards: one message per shard and round, hedged to another replica."""

import asyncio
import functools
from collections.abc import Callable, Mapping, Sequence

from coengage.config import Config
from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.core.rows import Buffer
from coengage.retrieval.messages import Exchange, Finished, advance_exchange
from coengage.roles.server.runtime.metrics import Counter, SharedMetrics
from coengage.roles.server.shards.hedge_delay import MAX_HEDGE_DELAY, HedgeDelay
from coengage.roles.server.shards.peer import (
    AVOIDED,
    DEGRADED,
    FRESH,
    HEALTHY,
    LAGGING,
    READ,
    SLOW,
    SLOW_SECONDS,
    UNRESPONSIVE,
    ShardPeer,
)
from coengage.roles.server.versions.routes import ShardRoute, order_by_group
from coengage.transport.peer_transport import PeerTransport

READ_TIMEOUT = 2.0
_REORDER_INTERVAL = 0.1
_LATENCY_DECAY = 0.95  # Per reordering, so that a replica that was slow is tried again.
_GROUP_PREFERENCE = 2.0  # Another replica group's server is used only if its latency is lower by this factor.


class _Round:
    """The concurrent reads of one round."""

    def __init__(
        self,
        version: int,
        messages: Mapping[int, Buffer],
        replicas: Sequence[Sequence[ShardPeer]],
        on_finished: Callable[["_Round"], None],
    ) -> None:
        self._version, self._messages, self._replicas = version, messages, replicas
        self._tried_peers: set[ShardPeer] = set()
        self._outstanding_counts = dict.fromkeys(messages, 0)
        self._loop = asyncio.get_running_loop()
        self._on_finished, self._is_finished = on_finished, False
        self.error: UnavailableError | None = None
        self.replies = dict[int, Buffer]()
        self._lagging_replies: dict[int, Buffer] = {}  # Used unless a fresh one arrives promptly.
        self.is_lagging, self.byte_count = False, 0

    @property
    def message_count(self) -> int:
        return len(self._tried_peers)

    def start(self, hedge_delay: float) -> None:
        # The timeout is counted in timer expirations, so that a pause of this process doesn't exhaust it.
        self._timer: asyncio.Handle = self._loop.call_later(hedge_delay, self._hedge_reads, hedge_delay)
        for shard in self._messages:
            if not (self._replicas and self._send_read(shard, UNRESPONSIVE)):
                self._fail(shard)

    def _send_read(self, shard: int, worst_health: int) -> bool:
        """Read from the healthiest untried replica. Return False if none has `worst_health` or better."""
        now, chosen_peer = read_clock(), None
        for peer in self._replicas[shard]:
            if peer not in self._tried_peers and (health := peer.check_health(now)) <= worst_health:
                chosen_peer, worst_health = peer, health - 1
                if health == HEALTHY:
                    break
        if chosen_peer is None:
            return False
        self._tried_peers.add(chosen_peer)
        self._outstanding_counts[shard] += 1
        chosen_peer.send_read(self._version, shard, READ, self._messages[shard], self._receive_reply)
        return True

    def _receive_reply(self, shard: int, kind: int, reply: Buffer) -> None:
        self.byte_count += len(reply)
        self._outstanding_counts[shard] -= 1
        if shard in self.replies or self._is_finished:
            return
        if kind in (FRESH, DEGRADED):
            self._accept_reply(shard, reply, is_lagging=kind == DEGRADED)
            return
        if kind == LAGGING:
            self._lagging_replies[shard] = reply
        has_fallback = shard in self._lagging_replies
        if self._outstanding_counts[shard] or self._send_read(shard, SLOW if has_fallback else UNRESPONSIVE):
            return
        if has_fallback:
            self._accept_reply(shard, self._lagging_replies[shard], is_lagging=True)
        else:
            self._fail(shard)

    def _accept_reply(self, shard: int, reply: Buffer, is_lagging: bool) -> None:
        self.replies[shard] = reply
        self.is_lagging |= is_lagging
        if len(self.replies) == len(self._messages):
            self._finish(None)

    def _hedge_reads(self, elapsed: float) -> None:
        delay = min(elapsed, MAX_HEDGE_DELAY)
        self._timer = self._loop.call_later(delay, self._hedge_reads, elapsed + delay)
        for shard in self._messages.keys() - self.replies.keys():
            if elapsed < SLOW_SECONDS:
                self._send_read(shard, SLOW)
            elif shard in self._lagging_replies:
                self._accept_reply(shard, self._lagging_replies[shard], is_lagging=True)
            elif elapsed < READ_TIMEOUT:
                self._send_read(shard, AVOIDED)
            else:
                self._fail(shard)

    def _fail(self, shard: int) -> None:
        self._finish(UnavailableError(f"no replica of shard {shard} answered for version {self._version}"))

    def _finish(self, error: UnavailableError | None) -> None:
        if not self._is_finished:
            self._is_finished, self.error = True, error
            self._timer.cancel()
            self._on_finished(self)


class ShardClient:
    def __init__(self, config: Config, metrics: SharedMetrics) -> None:
        self._transport = PeerTransport(config)
        self._metrics = metrics
        self._own_address = config.node.address
        self._addresses: dict[int, list[list[str]]] = {}  # By version and shard, with this server's group first.
        self._peers: dict[str, ShardPeer] = {}
        self._replicas: dict[int, list[list[ShardPeer]]] = {}  # By version and shard, in order of preference.
        self._reordered_at = 0.0
        self._hedge_delay = HedgeDelay()

    def set_routes(self, routes: Mapping[int, Sequence[ShardRoute]]) -> None:
        addresses = {address for shards in routes.values() for route in shards for address in route.mapped}
        for address in self._peers.keys() - addresses:
            asyncio.get_running_loop().call_later(2 * READ_TIMEOUT, self._peers.pop(address).close)
        for address in addresses - self._peers.keys():
            self._peers[address] = ShardPeer(address, self._transport, self._hedge_delay)
        self._addresses = {version: order_by_group(shards, self._own_address) for version, shards in routes.items()}
        self._replicas = {
            version: [
                [self._peers[address] for address in addresses if address in (route.ready or route.mapped)]
                for route, addresses in zip(shards, self._addresses[version], strict=True)
            ]
            for version, shards in routes.items()
        }
        self._group = {replicas[0] for shards in self._replicas.values() for replicas in shards if replicas}

    def get_addresses(self, version: int, shard: int) -> list[str]:
        """Return the servers that have mapped the shard, starting with that of this server's replica group."""
        return self._addresses[version][shard] if version in self._addresses else []

    async def read_shards(self, version: int, messages: Mapping[int, Buffer]) -> tuple[Mapping[int, Buffer], bool]:
        """Return every shard's reply, and whether any came from a replica whose live state lags."""
        finished_rounds: asyncio.Queue[_Round] = asyncio.Queue()
        self._start_round(version, messages, finished_rounds.put_nowait)
        if (read_round := await finished_rounds.get()).error:
            raise read_round.error
        return read_round.replies, read_round.is_lagging

    def start_exchange(self, version: int, exchange: Exchange[None], on_lag: Callable[[], None] = lambda: None) -> None:
        """Run `exchange` up to its first round, and resume it from the callback of each round's last reply.

        A failed round raises UnavailableError in `exchange`. `on_lag` precedes replies from a lagging live state.
        """
        if not isinstance(step := advance_exchange(exchange, None), Finished):
            self._start_round(version, step, functools.partial(self._resume_exchange, version, exchange, on_lag))

    def _resume_exchange(
        self, version: int, exchange: Exchange[None], on_lag: Callable[[], None], read_round: _Round
    ) -> None:
        if read_round.is_lagging and not read_round.error:
            on_lag()
        if not isinstance(step := advance_exchange(exchange, read_round.error or read_round.replies), Finished):
            self._start_round(version, step, functools.partial(self._resume_exchange, version, exchange, on_lag))

    def _start_round(self, version: int, messages: Mapping[int, Buffer], on_finished: Callable[[_Round], None]) -> None:
        def finish_round(read_round: _Round) -> None:
            self._metrics.increment(Counter.SHARD_READS, read_round.message_count)
            self._metrics.increment(Counter.HEDGED_SHARD_READS, max(read_round.message_count - len(messages), 0))
            self._metrics.increment(Counter.SHARD_READ_BYTES, read_round.byte_count)
            on_finished(read_round)

        if (now := read_clock()) - self._reordered_at > _REORDER_INTERVAL:
            self._reordered_at = now
            self._reorder_replicas(now)
        _Round(version, messages, self._replicas.get(version, ()), finish_round).start(self._hedge_delay.seconds)

    def _reorder_replicas(self, now: float) -> None:
        def get_cost(peer: ShardPeer) -> tuple[bool, float]:
            factor = 1 if peer in self._group else _GROUP_PREFERENCE
            return now < peer.degraded_until, (peer.mean_latency + 0.001) * factor

        for peer in self._peers.values():
            peer.mean_latency *= _LATENCY_DECAY
        for shards in self._replicas.values():
            for replicas in shards:
                replicas.sort(key=get_cost)
