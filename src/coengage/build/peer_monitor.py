"""One worker's view of the others: which are healthy, and how long its requests wait for each."""

import asyncio
import contextlib
import statistics
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Collection
from dataclasses import dataclass, field

from coengage.cluster.hedging import PeerError

_MIN_WAIT_SHARE = 0.25  # Of the time since the last report, for a peer to be reported as slow.
_MIN_WAIT_RATIO = 3  # Relative to the median peer.


@dataclass
class _PeerRequests:
    timeouts: set[asyncio.Timeout] = field(default_factory=set)  # One for each pending request.
    wait_seconds: float = 0.0  # With at least one pending request, until `updated_at`.
    updated_at: float = 0.0

    def update_wait_seconds(self) -> None:
        now = time.monotonic()
        if self.timeouts:
            self.wait_seconds += now - self.updated_at
        self.updated_at = now


class PeerMonitor:
    def __init__(self) -> None:
        self.responsive: frozenset[str] = frozenset()
        self.healthy: frozenset[str] = frozenset()  # Responsive, and not quarantined.
        self._requests: dict[str, _PeerRequests] = defaultdict(_PeerRequests)
        self._reported_at = time.monotonic()

    def set_peers(self, responsive: Collection[str], healthy: Collection[str]) -> None:
        """Apply the controller's decision, and fail the pending requests to peers that are no longer healthy."""
        for peer in self.healthy.difference(healthy):
            for timeout in self._requests.pop(peer, _PeerRequests()).timeouts:
                timeout.reschedule(0)
        self.responsive, self.healthy = frozenset(responsive), frozenset(healthy)

    @contextlib.asynccontextmanager
    async def track_request(self, peer: str) -> AsyncIterator[None]:
        """Measure the enclosed request, and raise PeerError as soon as `peer` is not healthy."""
        if peer in self.healthy:
            requests = self._requests[peer]
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(None) as timeout:
                    requests.update_wait_seconds()
                    requests.timeouts.add(timeout)
                    try:
                        yield
                        return
                    finally:
                        requests.update_wait_seconds()
                        requests.timeouts.remove(timeout)
        raise PeerError(f"worker {peer} is unresponsive or quarantined")

    def report_slow_peers(self) -> list[str]:
        """Return the peers for which requests have waited much longer than for the others since the last call."""
        wait_seconds = {}
        for peer, requests in self._requests.items():
            requests.update_wait_seconds()
            wait_seconds[peer], requests.wait_seconds = requests.wait_seconds, 0.0
        start_time, self._reported_at = self._reported_at, time.monotonic()
        min_seconds = max(
            _MIN_WAIT_SHARE * (self._reported_at - start_time),
            _MIN_WAIT_RATIO * statistics.median_low(wait_seconds.values() or [0]),
        )
        return [peer for peer, seconds in wait_seconds.items() if seconds > min_seconds]
