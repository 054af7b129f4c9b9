"""Sends messages to the replicas of other shards."""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence

from coengage.config import Config
from coengage.core.clock import read_clock
from coengage.core.replica_choice import list_best_replicas
from coengage.core.retry_budget import RetryBudget
from coengage.core.rows import Buffer
from coengage.roles.server.runtime.metrics import Counter, SharedMetrics
from coengage.roles.server.shards.call import READ_TIMEOUT, ShardCall
from coengage.roles.server.shards.hedge_delay import HedgeDelay
from coengage.roles.server.shards.link import LinkGroup
from coengage.roles.server.shards.peer import UNRESPONSIVE, SentMessage, ShardPeer
from coengage.roles.server.versions.routes import ShardRoute, order_by_group
from coengage.transport.peer_transport import PeerTransport


class ShardClient:
    def __init__(self, config: Config, metrics: SharedMetrics, links: LinkGroup | None = None) -> None:
        """With `links`, kernels share the connections."""
        self._transport, self._links = links.transport if links else PeerTransport(config), links
        self._metrics = metrics
        self._own_address = config.node.address
        self._addresses: dict[int, list[list[str]]] = {}  # By version and shard, with this server's group first.
        self._peers: dict[str, ShardPeer] = {}
        self._replicas: dict[int, list[list[ShardPeer]]] = {}  # Those that are ready, in the same order.
        self._budgets: dict[int, RetryBudget] = defaultdict(RetryBudget)  # By shard.
        self.hedge_delay = HedgeDelay()

    def set_routes(self, routes: Mapping[int, Sequence[ShardRoute]]) -> None:
        if self._links:
            self._links.clear_candidates()
        addresses = {address for shards in routes.values() for route in shards for address in route.mapped}
        for address in self._peers.keys() - addresses:
            asyncio.get_running_loop().call_later(2 * READ_TIMEOUT, self._peers.pop(address).close)
        for address in addresses - self._peers.keys():
            self._peers[address] = ShardPeer(address, self._transport, self._links, self.hedge_delay)
        remote_addresses = {address for shards in routes.values() for route in shards for address in route.remote}
        for address, peer in self._peers.items():
            peer.is_remote = address in remote_addresses
        self._addresses = {version: order_by_group(shards, self._own_address) for version, shards in routes.items()}
        self._replicas = {
            version: [
                [self._peers[address] for address in addresses if address in (route.ready or route.mapped)]
                for route, addresses in zip(shards, self._addresses[version], strict=True)
            ]
            for version, shards in routes.items()
        }

    def get_addresses(self, version: int, shard: int) -> list[str]:
        """Return the servers that have mapped the shard, starting with that of this server's replica group."""
        return self._addresses[version][shard] if version in self._addresses else []

    def list_candidates(self, version: int, shard: int) -> list[int]:
        """Return the links on which kernels may send the shard's messages. Without any, a ShardCall decides."""
        if not (replicas := self._get_replicas(version, shard)):
            return []
        now, counts = read_clock(), [peer.collect_replies() for peer in replicas]
        self._budgets[shard].record_read(now, total_count := sum(counts))
        for peer, count in zip(replicas, counts, strict=True):
            peer.skipped_count = 0 if count else peer.skipped_count + total_count
        ranks = {peer: peer.get_rank(now) for peer in replicas}
        if (best_rank := min(ranks.values()))[0] == UNRESPONSIVE:
            return []
        best_peers = list_best_replicas([peer for peer, rank in ranks.items() if rank == best_rank], replicas[0])
        return [peer.offer_link(now) for peer in best_peers]

    def _get_replicas(self, version: int, shard: int) -> list[ShardPeer]:
        shards = self._replicas.get(version, ())
        return shards[shard] if shard < len(shards) else []

    def send_message(
        self,
        version: int,
        shard: int,
        message: Buffer,
        on_finished: Callable[[ShardCall], None],
        sent: SentMessage | None = None,
    ) -> None:
        """`on_finished` may be called before this returns."""

        def finish_call(call: ShardCall) -> None:
            self._metrics.increment(Counter.SHARD_READS, call.message_count)
            self._metrics.increment(Counter.HEDGED_SHARD_READS, max(call.message_count - 1, 0))
            self._metrics.increment(Counter.SHARD_READ_BYTES, len(call.reply))
            on_finished(call)

        call = ShardCall(version, shard, message, self._get_replicas(version, shard), self._budgets[shard], finish_call)
        call.start(self.hedge_delay.seconds, sent)

    async def read_shards(self, version: int, messages: Mapping[int, Buffer]) -> tuple[Mapping[int, Buffer], bool]:
        """Return every shard's reply, and whether any came from a replica whose live state lags."""
        finished_calls: asyncio.Queue[ShardCall] = asyncio.Queue()
        for shard, message in messages.items():
            self.send_message(version, shard, message, finished_calls.put_nowait)
        replies, is_lagging = {}, False
        for _ in messages:
            if (call := await finished_calls.get()).error:
                raise call.error
            replies[call.shard], is_lagging = call.reply, is_lagging or call.is_lagging
        return replies, is_lagging
