"""A relay's choice between committing at once and at multiples of the commit interval."""

import math
from collections.abc import Sequence

_RESEND_TIME = 0.03  # A client that waited for an acknowledgement sends its next batch within this time.
_TRIAL_SECONDS, _MAX_PACED_SECONDS, _MIN_PACED_SECONDS = 1.6, 10.0, 0.5
_MIN_TRIAL_INTERVAL, _MAX_TRIAL_INTERVAL, _BACKOFF_FACTOR = 2.0, 30.0, 4
_BURST_SECONDS = 0.5  # After a pause of this length, commits stay immediate for this long.


class CommitPacer:
    """Paces commits for as long as that makes them larger. A state machine without I/O or clocks.

    Waiting gains nothing if every client is itself waiting for an acknowledgement. So frequent commits only start a
    trial, which continues while batches arrive during the waits. See journal/decisions/log/log-commit-cost.md.
    """

    def __init__(self, interval: float) -> None:
        self.paced_seconds = 0.0  # For how long a server should send only at multiples of the interval.
        self._interval, self._trial_interval = interval, _MIN_TRIAL_INTERVAL
        self._last_arrival_time = self._last_commit_time = self._next_trial_time = -math.inf

    def record_arrival(self, arrival_time: float) -> None:
        """Record that a server received a batch at `arrival_time`."""
        self._last_arrival_time = max(self._last_arrival_time, arrival_time)

    def record_commit(self, waits: Sequence[tuple[float, float]], now: float) -> None:
        """`waits` has the start and end of each request's wait for the interval."""
        wait_starts = [start for start, end in waits if end > start + 2 * _RESEND_TIME]
        if wait_starts and self._last_arrival_time > min(wait_starts) + _RESEND_TIME:
            self.paced_seconds = min(2 * max(self.paced_seconds, _TRIAL_SECONDS), _MAX_PACED_SECONDS)
            self._trial_interval = _MIN_TRIAL_INTERVAL
        elif wait_starts:
            self.paced_seconds = self.paced_seconds / 2 if self.paced_seconds > _MIN_PACED_SECONDS else 0.0
        elif now > self._last_commit_time + _BURST_SECONDS:
            self.paced_seconds, self._next_trial_time = 0.0, max(self._next_trial_time, now + _BURST_SECONDS)
        elif not self.paced_seconds and self._next_trial_time <= now < self._last_commit_time + self._interval / 2:
            self.paced_seconds, self._next_trial_time = _TRIAL_SECONDS, now + self._trial_interval
            self._trial_interval = min(_BACKOFF_FACTOR * self._trial_interval, _MAX_TRIAL_INTERVAL)
        self._last_commit_time = now
