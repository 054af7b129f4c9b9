"""The time range of a replay, and the conversion of acknowledgement times to a live state's steady clock."""

import copy
import time
from collections import deque
from collections.abc import Callable
from typing import Self

import numpy as np
import pyarrow as pa

from coengage.core.clock import SteadyClock, read_clock
from coengage.log.format.records import replace_column
from coengage.log.read.reader import Window
from coengage.transport.cluster_clock import ClusterClock


class PollHistory:
    """The revisions that polls returned in the last `max_age` seconds. A higher offset was acknowledged later."""

    def __init__(self, max_age: float, clock: ClusterClock, local_clock: SteadyClock) -> None:
        self._max_age, self._clock, self.local_clock = max_age, clock, local_clock
        self._clock_error_ms = 0  # How far `local_clock` is ahead of the cluster's.
        self._polls: deque[tuple[int, float]] = deque()

    async def copy_with_cluster_time(self) -> Self:
        """Return a history that shares the polls, and whose `local_clock` starts at the cluster's time."""
        now, history = await self._clock.read_time(), copy.copy(self)
        # The bounds are far apart only after a tie of the storage clocks. A version must load even then.
        unix_time = min(max(time.time(), now.earliest_ms / 1000), now.latest_ms / 1000)
        history.local_clock = SteadyClock(unix_time - read_clock())
        return history

    def copy_with_min_age(self, min_age: float) -> Self:
        """Return a history that shares the polls, and whose windows span at least `min_age` seconds."""
        history = copy.copy(self)
        history._max_age = max(self._max_age, min_age)
        return history

    def record_poll(self, revision: int, started_at: float) -> None:
        self._polls.append((revision, started_at))
        self._remove_expired_polls()

    async def create_window(self, offset: int) -> Window:
        """Return the window of the commits above `offset`, or within `max_age` by their times or by the polls."""
        now_ms = (await self._clock.read_time()).expiry_ms
        self._clock_error_ms = self.local_clock.get_time_ms() - now_ms
        self._remove_expired_polls()
        return Window(min(offset, self._polls[0][0]) if self._polls else offset, now_ms - 1000 * self._max_age)

    def create_correction(self) -> Callable[[pa.Table], pa.Table]:
        """Return a function for any thread, and for the events of the polls so far.

        It converts `acknowledged_at` to `local_clock`, and raises it to the last poll that missed the event.
        """
        revisions, error_ms = np.array([revision for revision, _ in self._polls]), self._clock_error_ms
        bounds = np.array([0, *(self.local_clock.convert_time(started_at) for _, started_at in self._polls)])

        def correct_times(events: pa.Table) -> pa.Table:
            poll_counts = revisions.searchsorted(events["offset"].to_numpy())
            times = np.maximum(events["acknowledged_at"].to_numpy() + error_ms, bounds[poll_counts])
            return replace_column(events, "acknowledged_at", pa.array(times))

        return correct_times

    def _remove_expired_polls(self) -> None:
        while self._polls and self._polls[0][1] < read_clock() - self._max_age:
            self._polls.popleft()
