"""Lower bounds on acknowledgement times, so that a wrong clock doesn't expire recent events from the pool."""

import time
from collections import deque

import numpy as np
import pyarrow as pa

_CLOCK_OFFSET = time.time() - time.monotonic()


def convert_monotonic_time(monotonic_time: float) -> int:
    """Return Unix milliseconds by a clock that ignores steps of the system clock since the process started."""
    return int(1000 * (_CLOCK_OFFSET + monotonic_time))


class PollHistory:
    """The revisions that polls returned in the last `max_age` seconds. A higher offset was acknowledged later."""

    def __init__(self, max_age: float) -> None:
        self._max_age = max_age
        self._polls: deque[tuple[int, float]] = deque()

    def record_poll(self, revision: int, started_at: float) -> None:
        self._polls.append((revision, started_at))
        self._remove_expired_polls()

    def limit_offset(self, offset: int) -> int:
        """Return `offset`, or a lower one above which every commit is known to be within `max_age`."""
        self._remove_expired_polls()
        return min(offset, self._polls[0][0]) if self._polls else offset

    def correct_times(self, events: pa.Table) -> pa.Table:
        """Raise each event's `acknowledged_at` to the start of the last poll that did not return it."""
        poll_counts = np.searchsorted([revision for revision, _ in self._polls], events["offset"].to_numpy())
        bounds = np.array([0, *(convert_monotonic_time(started_at) for _, started_at in self._polls)])
        times = np.maximum(events["acknowledged_at"].to_numpy(), bounds[poll_counts])
        return events.set_column(events.schema.get_field_index("acknowledged_at"), "acknowledged_at", [times])

    def _remove_expired_polls(self) -> None:
        while self._polls and self._polls[0][1] < time.monotonic() - self._max_age:
            self._polls.popleft()
