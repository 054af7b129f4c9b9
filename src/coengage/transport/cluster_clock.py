"""The median time of the storage nodes, which no single wrong clock changes. See journal/cluster-clock.md."""

import asyncio
import contextlib
import math
import time
from collections import deque
from statistics import median_high, median_low
from typing import NamedTuple, NoReturn

import msgspec
import structlog
from aiohttp import web

from coengage.config import Config
from coengage.config.cluster import compute_majority
from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.core.tasks import start_task
from coengage.transport.files.client import FileClient

_SYNC_INTERVAL, _MAX_SYNC_AGE = 5.0, 15.0
SYNC_TIMEOUT = 3.0
_DISAGREEMENT_TIMEOUT = 0.5  # How long a majority that disagrees waits for the other nodes.
_MAX_SKEW = 1.0
_STEP_RETENTION = 120.0  # Longer than a user counts as active.

logger = structlog.get_logger(__name__)


class ClusterTime(NamedTuple):
    """Unix milliseconds. The true time is between the bounds if at least half of the nodes that answered are right."""

    earliest_ms: int
    latest_ms: int
    expiry_ms: int  # Data expires by this time: `earliest_ms` without the forward steps of the last two minutes.

    def estimate_time(self) -> int:
        """Return this machine's time, limited to the bounds. It is exact even after a slow round trip."""
        return min(max(time.time_ns() // 1_000_000, self.earliest_ms), self.latest_ms)


class _Offsets(NamedTuple):
    """The seconds to add to `read_clock` for each field of ClusterTime."""

    earliest: float
    latest: float
    expiry: float


class ClockService:
    """Reports a storage node's wall clock."""

    def __init__(self) -> None:
        self.route = web.get("/v1/clock", self._handle_request)
        self._reports: deque[tuple[float, float]] = deque()  # (monotonic time, wall clock offset), both ascending.

    def report_time(self) -> tuple[float, float]:
        """Return the Unix time, and the seconds by which it has stepped forward since a recent report."""
        unix_time, now = time.time(), read_clock()
        offset = unix_time - now
        while self._reports and self._reports[-1][1] >= offset:
            self._reports.pop()
        self._reports.append((now, offset))
        while self._reports[0][0] < now - _STEP_RETENTION:
            self._reports.popleft()
        return unix_time, offset - self._reports[0][1]

    async def _handle_request(self, _: web.Request) -> web.Response:
        return web.Response(body=msgspec.msgpack.encode(self.report_time()))


class ClusterClock:
    def __init__(self, config: Config, files: FileClient) -> None:
        self._addresses, self._files = config.cluster.storage_nodes, files
        self._majority = compute_majority(len(self._addresses))
        self._lock = asyncio.Lock()
        self._reads: list[asyncio.Task[_Offsets | None]] = []
        self._offsets = _Offsets(0.0, 0.0, 0.0)
        self._synced_at = -math.inf

    async def read_time(self) -> ClusterTime:
        """Raise UnavailableError if no majority answers, and none has in the last seconds."""
        if read_clock() - self._synced_at >= _MAX_SYNC_AGE:
            await self._synchronize_offsets()
        elif read_clock() - self._synced_at >= _SYNC_INTERVAL and not self._lock.locked():
            start_task(self._synchronize_in_background())  # A busy writer's commits don't wait for it.
        return self._get_time()

    def estimate_time(self) -> int:
        """Return Unix milliseconds without waiting: this machine's time, corrected by a recent synchronization."""
        is_synchronized = read_clock() - self._synced_at < _MAX_SYNC_AGE
        return self._get_time().estimate_time() if is_synchronized else time.time_ns() // 1_000_000

    async def run(self) -> NoReturn:
        """Keep `estimate_time` synchronized."""
        while True:
            await self._synchronize_in_background()
            await asyncio.sleep(_SYNC_INTERVAL)

    def _get_time(self) -> ClusterTime:
        return ClusterTime(*(int(1000 * (read_clock() + offset)) for offset in self._offsets))

    async def _synchronize_in_background(self) -> None:
        with contextlib.suppress(UnavailableError):
            await self._synchronize_offsets()

    async def _synchronize_offsets(self) -> None:
        async with self._lock:
            if read_clock() - self._synced_at >= _SYNC_INTERVAL:
                earliest, latest, expiry = zip(*await self._read_majority(), strict=True)
                self._offsets = _Offsets(median_low(earliest), median_high(latest), median_low(expiry))
                self._synced_at = read_clock()

    async def _read_majority(self) -> list[_Offsets]:
        # The slower reads continue in the background, because a cancellation would close their connections.
        self._reads = [asyncio.create_task(self._read_offsets(address)) for address in self._addresses]
        pending, timeout = set(self._reads), None
        samples: list[_Offsets] = []
        while pending:
            done, pending = await asyncio.wait(pending, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
            if not done:
                break
            samples += filter(None, (read.result() for read in done))
            if len(samples) >= self._majority:
                if _compute_skew(samples) <= _MAX_SKEW:
                    return samples
                timeout = _DISAGREEMENT_TIMEOUT
        if len(samples) < self._majority:
            raise UnavailableError(f"no majority of the {len(self._addresses)} storage nodes reported the time")
        logger.warning("the clocks of the storage nodes disagree", skew_seconds=round(_compute_skew(samples), 1))
        return samples

    async def _read_offsets(self, address: str) -> _Offsets | None:
        send_time = read_clock()
        try:
            async with asyncio.timeout(SYNC_TIMEOUT):
                unix_time, forward_step = await self._files.read_clock(address)
        except (UnavailableError, TimeoutError):
            return None
        if (receive_time := read_clock()) - send_time > SYNC_TIMEOUT:  # This process was paused.
            return None
        return _Offsets(unix_time - receive_time, unix_time - send_time, unix_time - receive_time - forward_step)


def _compute_skew(samples: list[_Offsets]) -> float:
    return max(sample.earliest for sample in samples) - min(sample.latest for sample in samples)
