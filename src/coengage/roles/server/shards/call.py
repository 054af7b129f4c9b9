"""One message to one shard, which is repeated on another replica after a failure or a delay."""

import asyncio
from collections.abc import Callable, Sequence

from coengage.core.clock import read_clock
from coengage.core.errors import OVERLOAD_DETAIL, OverloadError, UnavailableError
from coengage.core.replica_choice import choose_replica
from coengage.core.retry_budget import RetryBudget
from coengage.core.rows import Buffer
from coengage.roles.server.shards.hedge_delay import MAX_HEDGE_DELAY
from coengage.roles.server.shards.link_kernels import DEGRADED, FRESH, LAGGING, OVERLOADED, READ
from coengage.roles.server.shards.peer import (
    AVOIDED,
    HEALTHY,
    OVERDUE,
    OVERDUE_SECONDS,
    UNRESPONSIVE,
    SentMessage,
    ShardPeer,
)

READ_TIMEOUT = 2.0


class ShardCall:
    """When `on_finished` is called, either `error` or `reply` is set.

    Hedges, and repetitions of a shed message, draw on `budget`. Those after an outage add no load, and don't.
    """

    def __init__(
        self,
        version: int,
        shard: int,
        message: Buffer,
        replicas: Sequence[ShardPeer],
        budget: RetryBudget,
        on_finished: Callable[["ShardCall"], None],
    ) -> None:
        """The first of `replicas` is preferred."""
        self.shard, self._version, self._message = shard, version, message
        self._replicas, self._budget = replicas, budget
        self._tried_peers: list[ShardPeer] = []
        self._outstanding_count = 0
        self._loop = asyncio.get_running_loop()
        self._on_finished, self._is_finished = on_finished, False
        self._lagging_reply: Buffer | None = None  # Used unless a fresh one arrives promptly.
        self._is_shed = False
        self.error: UnavailableError | None = None
        self.reply: Buffer = b""
        self.is_lagging = False  # Whether `reply` is from a replica whose live state lags.

    @property
    def message_count(self) -> int:
        return len(self._tried_peers)

    def start(self, hedge_delay: float, sent: SentMessage | None = None) -> None:
        self._budget.record_read(now := read_clock())
        delay = max(sent.sent_at + hedge_delay - now, 0) if sent else hedge_delay
        # The timeout is counted in timer expirations, so that a pause of this process doesn't exhaust it.
        self._timer: asyncio.Handle = self._loop.call_later(delay, self._hedge_message, hedge_delay)
        if sent:
            self._tried_peers, self._outstanding_count = [sent.get_peer()], 1
            sent.get_peer().expect_reply(sent.call_id, sent.sent_at, self._receive_reply)
        elif not self._send_message(UNRESPONSIVE):
            self._fail()

    def _send_message(self, worst_health: int, needs_budget: bool = False) -> bool:
        """Send it to one of the healthiest untried replicas. Return False if none has `worst_health` or better."""
        now = read_clock()
        ranks = {peer: peer.get_rank(now) for peer in self._replicas if peer not in self._tried_peers}
        if not ranks or (best_rank := min(ranks.values()))[0] > worst_health:
            return False
        if needs_budget and not self._budget.acquire_retry():
            return False
        peer = choose_replica([peer for peer, rank in ranks.items() if rank == best_rank], self._replicas[0])
        self._tried_peers.append(peer)
        self._outstanding_count += 1
        peer.send_read(self._version, self.shard, READ, self._message, self._receive_reply)
        return True

    def _receive_reply(self, kind: int, reply: Buffer) -> None:
        self._outstanding_count -= 1
        if self._is_finished:
            return
        if kind in (FRESH, DEGRADED):
            self._accept_reply(reply, is_lagging=kind == DEGRADED)
            return
        if kind == LAGGING:
            self._lagging_reply = reply
        self._is_shed |= kind == OVERLOADED
        worst_health = HEALTHY if self._is_shed else UNRESPONSIVE if self._lagging_reply is None else OVERDUE
        if self._outstanding_count or self._send_message(worst_health, needs_budget=self._is_shed):
            return
        if self._lagging_reply is None:
            self._fail()
        else:
            self._accept_reply(self._lagging_reply, is_lagging=True)

    def _hedge_message(self, elapsed: float) -> None:
        delay = min(elapsed, MAX_HEDGE_DELAY)
        self._timer = self._loop.call_later(delay, self._hedge_message, elapsed + delay)
        if elapsed < OVERDUE_SECONDS:
            self._send_message(OVERDUE, needs_budget=True)
        elif self._lagging_reply is not None:
            self._accept_reply(self._lagging_reply, is_lagging=True)
        elif elapsed < READ_TIMEOUT:
            is_silent = self._tried_peers[-1].check_health(read_clock()) == UNRESPONSIVE
            self._send_message(AVOIDED, needs_budget=not is_silent)
        else:
            self._fail()

    def _accept_reply(self, reply: Buffer, is_lagging: bool) -> None:
        self.reply, self.is_lagging = reply, is_lagging
        self._finish()

    def _fail(self) -> None:
        detail = f"no replica of shard {self.shard} answered for version {self._version}"
        self.error = OverloadError(OVERLOAD_DETAIL) if self._is_shed else UnavailableError(detail)
        self._finish()

    def _finish(self) -> None:
        if not self._is_finished:
            self._is_finished = True
            self._timer.cancel()
            self._on_finished(self)
