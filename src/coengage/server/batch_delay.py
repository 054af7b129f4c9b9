"""Decides how long the first request of a batch waits for others. See journal/request-batching.md."""

from collections.abc import Sequence

_MIN_DELAY = 0.001  # The resolution of the event loop's timers.
_PROBE_INTERVAL = 0.2
_MIN_EXPECTED_BATCH_SIZE = 3


class BatchDelay:
    """Keeps a delay only while requests continue to arrive during it.

    The arrival rate alone can't decide that: clients that wait for each response before they send
    the next request reach a high rate too, and a delay only slows them down.
    """

    def __init__(self, max_delay: float) -> None:
        self.seconds = 0.0
        self._max_delay = max_delay
        self._interval_start = 0.0
        self._request_count = 0
        self._has_concurrency = False

    def observe_batch(self, arrival_times: Sequence[float], overlaps_previous: bool) -> None:
        first_arrival, last_arrival = arrival_times[0], arrival_times[-1]
        if self.seconds:
            useful_delay = 2 * (last_arrival - first_arrival)
            self.seconds = min(useful_delay, self._max_delay) if useful_delay >= _MIN_DELAY else 0.0
        self._request_count += len(arrival_times)
        self._has_concurrency |= overlaps_previous or len(arrival_times) > 1
        if (elapsed := last_arrival - self._interval_start) >= _PROBE_INTERVAL:
            if self._has_concurrency and self._request_count / elapsed * self._max_delay >= _MIN_EXPECTED_BATCH_SIZE:
                self.seconds = self._max_delay
            self._interval_start, self._request_count, self._has_concurrency = last_arrival, 0, False
