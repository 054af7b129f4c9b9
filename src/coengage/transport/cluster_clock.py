"""The median time of the storage nodes, which no single wrong clock changes.

See journal/decisions/storage/cluster-clock.md.
"""

import asyncio
import contextlib
import math
import time
from collections import deque
from typing import NamedTuple, NoReturn

import msgspec
import structlog
from aiohttp import web

from coengage.config import Config
from coengage.config.storage_nodes import compute_majority
from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.core.tasks import cancel_tasks
from coengage.transport.files.client import FileClient

_SYNC_INTERVAL, _MAX_SYNC_AGE = 5.0, 15.0
SYNC_TIMEOUT = 3.0
_DISAGREEMENT_TIMEOUT = 0.5  # How long a majority that disagrees waits for the other nodes.
_MAX_SKEW = 1.0
_NEGLIGIBLE_SKEW = 0.01  # A majority whose clocks are further apart waits for the other nodes, to find the median.
_MAX_DRIFT = 0.0005  # Between two clocks, in seconds per second.
_STEP_RETENTION = 120.0  # Longer than a user counts as active.

logger = structlog.get_logger(__name__)


class ClusterTime(NamedTuple):
    """Unix milliseconds. The true time is between the bounds if a majority of the storage nodes is right."""

    earliest_ms: int
    latest_ms: int
    expiry_ms: int  # Data expires by this time: the median without the recent steps, if that is lower.


class _Offsets(NamedTuple):
    """The seconds to add to `read_clock` for each field of ClusterTime."""

    earliest: float
    latest: float
    expiry: float

    def add_drift(self, seconds: float) -> "_Offsets":
        error = _MAX_DRIFT * seconds
        return _Offsets(self.earliest - error, self.latest + error, self.expiry - error)

    def measure_skew(self, other: "_Offsets") -> float:
        """Return the distance between the bounds, which is negative if they overlap."""
        return _compute_skew([self, other])


class _Report(NamedTuple):
    unix_time: float
    step: float  # The net change of the wall clock in the last _STEP_RETENTION seconds.
    agreed_time: float = 0.0  # By the node's own ClusterClock, or 0 if that has never seen an agreement.


class _Sample(NamedTuple):
    offsets: _Offsets  # Of one node's wall clock.
    agreed_offsets: _Offsets | None
    received_at: float


class ClockService:
    """Reports a storage node's wall clock, and the time of its `clock` for processes that start during a tie."""

    def __init__(self, clock: "ClusterClock | None" = None) -> None:
        self._clock = clock
        self.route = web.get("/v1/clock", self._handle_request)
        self._reports: deque[tuple[float, float]] = deque()  # (monotonic time, wall clock offset), oldest first.

    def report_time(self) -> tuple[float, float]:
        """Return the Unix time, and its net step in seconds since the oldest recent report. A backward one is negative.

        All nodes measure over the same period, so the median of their times less their steps is an earlier median.
        """
        unix_time, now = time.time(), read_clock()
        offset = unix_time - now
        self._reports.append((now, offset))
        while self._reports[0][0] < now - _STEP_RETENTION:
            self._reports.popleft()
        return unix_time, offset - self._reports[0][1]

    async def _handle_request(self, _: web.Request) -> web.Response:
        report = _Report(*self.report_time(), self._clock.extrapolate_agreed_time() if self._clock else 0.0)
        return web.Response(body=msgspec.msgpack.encode(report))


class ClusterClock:
    def __init__(self, config: Config, files: FileClient) -> None:
        self._addresses, self._files = config.cluster.storage_nodes, files
        self._majority = 0  # Of the nodes that the last synchronization asked.
        self._synchronization: asyncio.Task[None] | None = None
        self._reads: list[asyncio.Task[_Sample | None]] = []
        self._last_samples: dict[str, _Sample] = {}  # By address.
        self._offsets = _Offsets(0.0, 0.0, 0.0)
        self._agreed_offsets: _Offsets | None = None
        self._synced_at = self._agreed_at = -math.inf
        self.continuous_since = -math.inf  # The `read_clock` time by which all processes have seen the last step.

    async def read_time(self) -> ClusterTime:
        """Raise UnavailableError if no majority answers, and none has in the last seconds.

        After a tie that no earlier synchronization breaks, the bounds are as far apart as the clocks.
        """
        if (age := read_clock() - self._synced_at) >= _SYNC_INTERVAL:
            synchronization = self._start_synchronization()
            if age >= _MAX_SYNC_AGE:  # A busy writer's commits don't wait for it.
                await asyncio.shield(synchronization)
        return self.convert_time(read_clock())

    async def read_agreed_time(self) -> ClusterTime:
        """Return a time that can be stored: like `read_time`, but raise UnavailableError after such a tie."""
        if self._agreed_at < self._synced_at:
            await asyncio.shield(self._start_synchronization())
        now = await self.read_time()
        if self._agreed_at < self._synced_at:
            raise UnavailableError(
                f"the clocks of the storage nodes that answer differ by {(now.latest_ms - now.earliest_ms) / 1000:.1f} "
                "s, and no majority agrees: correct the clocks, or start the other storage nodes"
            )
        return now

    async def has_stepped(self) -> bool:
        """Synchronize, and return whether other processes may still store times from before a step of the clocks."""
        await asyncio.shield(self._start_synchronization())
        return read_clock() <= self.continuous_since

    def convert_time(self, clock_time: float) -> ClusterTime:
        """Return the time at a `read_clock` value. A read of the time must precede this."""
        earliest, latest, expiry = self._offsets
        return ClusterTime(
            int(1000 * (clock_time + earliest)), int(1000 * (clock_time + latest)), int(1000 * (clock_time + expiry))
        )

    def extrapolate_agreed_time(self) -> float:
        """Return the Unix time by the last agreement, however old that is, or 0 if there was none."""
        return read_clock() + self._agreed_offsets.latest if self._agreed_offsets else 0.0

    async def run(self) -> NoReturn:
        """Keep the clock synchronized, so that no read waits and a tie has an earlier synchronization."""
        try:
            while True:
                with contextlib.suppress(UnavailableError):
                    await asyncio.shield(self._start_synchronization())
                await asyncio.sleep(_SYNC_INTERVAL if self._agreed_offsets else _DISAGREEMENT_TIMEOUT)
        finally:
            await cancel_tasks(self._synchronization, *self._reads)

    def _start_synchronization(self) -> asyncio.Task[None]:
        """Concurrent callers share one, so that they don't time out in turn during an outage."""
        if self._synchronization is None or self._synchronization.done():
            self._synchronization = asyncio.create_task(self._synchronize_offsets())
            self._synchronization.add_done_callback(lambda task: task.cancelled() or task.exception())
        return self._synchronization

    async def _synchronize_offsets(self) -> None:
        samples = await self._read_majority()
        now, medians = read_clock(), self._find_possible_medians(samples)
        earliest, latest, expiry = map(sorted, zip(*(sample.offsets for sample in samples), strict=True))
        lower_bound = earliest[-self._majority]
        bounds = _Offsets(lower_bound, latest[self._majority - 1], lower_bound)
        agreed_offsets: _Offsets | None = bounds
        if _compute_skew(medians) > _MAX_SKEW:
            own_offsets = self._agreed_offsets and self._agreed_offsets.add_drift(now - self._agreed_at)
            agreed_offsets = _break_tie(medians, [own_offsets, *(sample.agreed_offsets for sample in samples)])
        offsets = agreed_offsets or bounds
        offsets = offsets._replace(expiry=min(offsets.earliest, expiry[self._majority - 1]))
        if self._offsets.add_drift(now - self._synced_at).measure_skew(offsets) > 0:
            self.continuous_since = now + 2 * _MAX_SYNC_AGE
        self._offsets, self._synced_at = offsets, now
        if agreed_offsets:
            self._agreed_offsets, self._agreed_at = agreed_offsets, now

    def _find_possible_medians(self, samples: list[_Sample]) -> list[_Offsets]:
        """Return the clocks that can be the median of all nodes, whatever the absent nodes show. They are ascending."""
        return sorted(sample.offsets for sample in samples)[-self._majority : self._majority]

    async def _read_majority(self) -> list[_Sample]:
        # The slower reads continue in the background, because a cancellation would close their connections.
        self._reads = [asyncio.create_task(self._read_sample(address)) for address in self._addresses]
        pending, timeout, self._majority = set(self._reads), None, compute_majority(len(self._reads))
        samples: list[_Sample] = []
        while pending:
            done, pending = await asyncio.wait(pending, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
            if not done:
                break
            samples += filter(None, (read.result() for read in done))
            if len(samples) >= self._majority:
                skew = _compute_skew([sample.offsets for sample in samples])
                expiry_offsets = [sample.offsets.expiry for sample in samples]
                if skew <= _NEGLIGIBLE_SKEW and max(expiry_offsets) - min(expiry_offsets) <= _MAX_SKEW:
                    return samples
                timeout = _DISAGREEMENT_TIMEOUT
        if len(samples) < self._majority:
            raise UnavailableError(
                f"no majority of the {len(self._addresses)} storage nodes reported the time of their clocks"
            )
        if skew > _MAX_SKEW:
            logger.warning("the clocks of the storage nodes disagree", skew_seconds=round(skew, 1))
        return samples

    async def _read_sample(self, address: str) -> _Sample | None:
        send_time = read_clock()
        try:
            async with asyncio.timeout(SYNC_TIMEOUT):
                unix_time, step, agreed_time = _Report(*await self._files.read_clock(address))
        except (UnavailableError, TimeoutError):
            return None
        if (receive_time := read_clock()) - send_time > SYNC_TIMEOUT:  # This process was paused.
            return None
        earliest, latest = unix_time - receive_time, unix_time - send_time
        if last_sample := self._last_samples.get(address):  # It narrows the bounds of a slow round trip.
            known = last_sample.offsets.add_drift(receive_time - last_sample.received_at)
            if known.earliest <= latest and earliest <= known.latest:
                earliest, latest = max(earliest, known.earliest), min(latest, known.latest)
        error = unix_time - agreed_time
        agreed_offsets = _Offsets(earliest - error, latest - error, earliest - error) if agreed_time else None
        sample = _Sample(_Offsets(earliest, latest, earliest - step), agreed_offsets, receive_time)
        self._last_samples[address] = sample
        return sample


def _compute_skew(clocks: list[_Offsets]) -> float:
    return max(clock.earliest for clock in clocks) - min(clock.latest for clock in clocks)


def _break_tie(medians: list[_Offsets], earlier_agreements: list[_Offsets | None]) -> _Offsets | None:
    """Return the clock that continues the first usable agreement, or that agreement if it is between the clocks."""
    for agreement in filter(None, earlier_agreements):
        nearest = min(medians, key=agreement.measure_skew)
        if agreement.measure_skew(nearest) <= _MAX_SKEW:
            return nearest
        if medians[0] < agreement < medians[-1]:  # The median's node is absent.
            middle = (agreement.earliest + agreement.latest) / 2
            return _Offsets(middle, middle, middle)
    return None
