"""The rule by which every queue of a request process sheds load. See journal/decisions/requests/overload.md."""

import math

MAX_WAIT_SECONDS = 0.02
MIN_CAPACITY = 128  # More than the Python client's outstanding reads per server.
BURST_SECONDS = 0.1
_OVERLOAD_SECONDS = 0.1  # Without it, the queue would refill for BURST_SECONDS after each refusal.
_RETEST_SECONDS = 3.0  # Closed-loop clients could fit the whole capacity, and would otherwise be shed forever.
_AVERAGING_SECONDS = 0.05
_INITIAL_REQUEST_SECONDS = 40e-6


def compute_max_wait(max_batch_delay: float) -> float:
    """Return the `max_wait` of a queue whose requests arrive in batches."""
    return max(MAX_WAIT_SECONDS, 1.25 * max_batch_delay)


class AdmissionRule:
    """A queue holds the requests that it can serve within `max_wait` seconds, and more for up to BURST_SECONDS.

    While it sheds, it holds half of that, because a longer queue would add only latency and hedges.

    Its capacity follows the measured service rate. So it counts the cost of its requests, the time that the process
    spends on its other queues, and a slow machine.
    """

    def __init__(self, max_wait: float = MAX_WAIT_SECONDS) -> None:
        self._max_wait = max_wait
        self._seconds, self._count = _AVERAGING_SECONDS, _AVERAGING_SECONDS / _INITIAL_REQUEST_SECONDS
        self._busy_since = self._backlog_since = math.inf
        self._overloaded_until = self._halved_until = -math.inf

    @property
    def capacity(self) -> int:
        return max(MIN_CAPACITY, int(self._max_wait * self._count / self._seconds))

    def is_overloaded(self, now: float) -> bool:
        return now < self._overloaded_until

    def record_service(self, count: int, started_at: float, now: float, has_backlog: bool) -> None:
        """Record that `count` requests were served. With `has_backlog`, the time until the next call counts too."""
        seconds = now - (started_at if self._busy_since == math.inf else self._busy_since)
        decay = math.exp(-min(seconds / _AVERAGING_SECONDS, 1))
        self._seconds, self._count = decay * self._seconds + seconds, decay * self._count + count
        self._busy_since = now
        if not has_backlog:
            self._busy_since = self._backlog_since = math.inf
            self._halved_until = -math.inf

    def count_excess(self, length: int, now: float) -> int:
        """Return how many of `length` waiting requests must be refused."""
        is_halved = now < min(self._overloaded_until, self._halved_until)
        excess_count = length - (max(self.capacity // 2, MIN_CAPACITY) if is_halved else self.capacity)
        if excess_count <= 0:
            self._backlog_since = math.inf
            return 0
        self._backlog_since = min(self._backlog_since, now)
        elapsed = now - self._backlog_since
        # The service rate of a large backlog is known only after a part of it was served.
        remaining_seconds = excess_count * self._seconds / self._count if elapsed > self._max_wait else 0.0
        if not self.is_overloaded(now) and elapsed + remaining_seconds < BURST_SECONDS:
            return 0
        self._overloaded_until = now + _OVERLOAD_SECONDS
        if not is_halved:
            self._halved_until = now + _RETEST_SECONDS
        return excess_count
