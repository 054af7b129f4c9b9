"""The time range of a replay, and the conversion of acknowledgement times to this process's clock."""

import time
from collections import deque

import numpy as np
import pyarrow as pa

from coengage.log.reader import Window
from coengage.transport.cluster_clock import ClusterClock

_CLOCK_OFFSET = time.time() - time.monotonic()


def _convert_monotonic_time(monotonic_time: float) -> int:
    """Return Unix milliseconds by a clock that ignores steps of the system clock since the process started."""
    return int(1000 * (_CLOCK_OFFSET + monotonic_time))


class PollHistory:
    """The revisions that polls returned in the last `max_age` seconds. A higher offset was acknowledged later."""

    def __init__(self, max_age: float, clock: ClusterClock) -> None:
        self._max_age, self._clock = max_age, clock
        self._clock_error_ms = 0  # How far this process's clock is ahead of the cluster's.
        self._polls: deque[tuple[int, float]] = deque()

    def record_poll(self, revision: int, started_at: float) -> None:
        self._polls.append((revision, started_at))
        self._remove_expired_polls()

    async def create_window(self, offset: int) -> Window:
        """Return the window of the commits above `offset`, or within `max_age` by their times or by the polls."""
        now_ms = (await self._clock.read_time()).expiry_ms
        self._clock_error_ms = _convert_monotonic_time(time.monotonic()) - now_ms
        self._remove_expired_polls()
        return Window(min(offset, self._polls[0][0]) if self._polls else offset, now_ms - 1000 * self._max_age)

    def correct_times(self, events: pa.Table) -> pa.Table:
        """Convert `acknowledged_at` to this process's clock, and raise it to the last poll that missed the event."""
        poll_counts = np.searchsorted([revision for revision, _ in self._polls], events["offset"].to_numpy())
        bounds = np.array([0, *(_convert_monotonic_time(started_at) for _, started_at in self._polls)])
        times = np.maximum(events["acknowledged_at"].to_numpy() + self._clock_error_ms, bounds[poll_counts])
        return events.set_column(events.schema.get_field_index("acknowledged_at"), "acknowledged_at", [times])

    def _remove_expired_polls(self) -> None:
        while self._polls and self._polls[0][1] < time.monotonic() - self._max_age:
            self._polls.popleft()
