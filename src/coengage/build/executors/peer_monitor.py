"""One worker's view of the others: which are healthy, and how long its requests wait for each."""

import asyncio
import contextlib
import statistics
import time
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Collection
from dataclasses import dataclass, field

from coengage.transport.hedging import PeerError

_MIN_WAIT_SHARE = 0.25  # Of the time since the last report, for a peer to be reported as slow.
_MIN_WAIT_RATIO = 3  # Relative to the median peer.


@dataclass
class _PeerRequests:
    timeouts: set[asyncio.Timeout] = field(default_factory=set)  # One for each pending request.
    read_count: int = 0  # The pending requests that are reads.
    wait_seconds: float = 0.0  # With at least one pending read, until `updated_at`.
    updated_at: float = 0.0

    def update_wait_seconds(self) -> None:
        now = time.monotonic()
        if self.read_count:
            self.wait_seconds += now - self.updated_at
        self.updated_at = now


class PeerMonitor:
    def __init__(self) -> None:
        self.responsive: frozenset[str] = frozenset()
        self.healthy: frozenset[str] = frozenset()  # Responsive, and not quarantined.
        self._requests: dict[str, _PeerRequests] = defaultdict(_PeerRequests)
        self._reported_at = time.monotonic()
        self._slow_peers: dict[str, float] = {}  # With their wait seconds.
        self._received_bytes: Counter[str] = Counter()
        self._peak_rate = 1.0  # Bytes per second.

    def set_peers(self, responsive: Collection[str], healthy: Collection[str]) -> None:
        """Apply the controller's decision, and fail the pending requests to peers that are no longer healthy."""
        for peer in self.healthy.difference(healthy):
            for timeout in self._requests.pop(peer, _PeerRequests()).timeouts:
                timeout.reschedule(0)
        self.responsive, self.healthy = frozenset(responsive), frozenset(healthy)

    @contextlib.asynccontextmanager
    async def track_request(self, peer: str, *, is_read: bool) -> AsyncIterator[None]:
        """Raise PeerError once `peer` is not healthy. Only reads are timed, since only their bytes are counted."""
        if peer in self.healthy:
            requests = self._requests[peer]
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(None) as timeout:
                    requests.update_wait_seconds()
                    requests.timeouts.add(timeout)
                    requests.read_count += is_read
                    try:
                        yield
                        return
                    finally:
                        requests.update_wait_seconds()
                        requests.timeouts.remove(timeout)
                        requests.read_count -= is_read
        raise PeerError(f"worker {peer} is unresponsive or quarantined")

    def report_slow_peers(self, received_bytes: Counter[str]) -> dict[str, float]:
        """Return the peers with much longer waits than the others, in both of the last two intervals between calls.

        A value is the rate received from that peer, as a share of this worker's peak rate from all peers together.
        `received_bytes` holds the totals by peer so far.
        """
        start_time, self._reported_at = self._reported_at, time.monotonic()
        seconds = self._reported_at - start_time
        new_bytes, self._received_bytes = received_bytes - self._received_bytes, received_bytes.copy()
        self._peak_rate = max(self._peak_rate, new_bytes.total() / seconds)
        previous_slow_peers, self._slow_peers = self._slow_peers, self._collect_slow_peers(seconds)
        return {
            peer: new_bytes[peer] / wait_seconds / self._peak_rate
            for peer, wait_seconds in self._slow_peers.items()
            if peer in previous_slow_peers
        }

    def _collect_slow_peers(self, interval: float) -> dict[str, float]:
        wait_seconds = {}
        for peer, requests in self._requests.items():
            requests.update_wait_seconds()
            wait_seconds[peer], requests.wait_seconds = requests.wait_seconds, 0.0
        median_seconds = statistics.median_low(wait_seconds.values() or [0])
        min_seconds = max(_MIN_WAIT_SHARE * interval, _MIN_WAIT_RATIO * median_seconds)
        return {peer: seconds for peer, seconds in wait_seconds.items() if seconds > min_seconds}
