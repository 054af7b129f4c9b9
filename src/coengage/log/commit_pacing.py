"""The choice between committing at once and waiting for more batches."""

import math

_RESEND_TIME = 0.03  # A client that waited for an acknowledgement sends its next batch within this time.
_ALIGNED_INTERVAL_COUNT = 8
_INITIAL_BACKOFF, _MAX_BACKOFF, _BACKOFF_FACTOR = 16, 256, 4


class CommitPacer:
    """Spaces commits by `interval` for as long as that makes them larger. Times are monotonic seconds.

    Waiting gains nothing if every client is itself waiting for an acknowledgement. After a wait
    during which no further batch arrived, an exponentially growing number of commits is immediate.
    """

    def __init__(self, interval: float) -> None:
        self._interval = interval
        self._last_commit_time = self._aligned_until = -math.inf
        self.has_wait_helped = False  # Whether the last commit's group grew while it waited.
        self._backoff = self._immediate_count = _INITIAL_BACKOFF

    def get_delay(self, now: float) -> float:
        if now < self._aligned_until:
            return self._interval - (now - self._last_commit_time) % self._interval
        return 0.0 if self._immediate_count else max(0.0, self._last_commit_time + self._interval - now)

    def align_commits(self) -> None:
        """For a while, commit only at multiples of the interval, so that other servers' commits include these."""
        self._aligned_until = self._last_commit_time + _ALIGNED_INTERVAL_COUNT * self._interval

    def advance_schedule(self, seconds: float) -> None:
        self._last_commit_time -= seconds

    def record_commit(self, wait_start: float, last_arrival_time: float, now: float) -> None:
        """Record that a commit starts at `now`, and could have started at `wait_start`."""
        self._last_commit_time = now
        self.has_wait_helped = last_arrival_time > wait_start + _RESEND_TIME
        if self._immediate_count:
            self._immediate_count -= 1
        elif self.has_wait_helped:
            self._backoff = 0
        elif now > wait_start + 2 * _RESEND_TIME:
            self._backoff = self._immediate_count = min(max(1, self._backoff * _BACKOFF_FACTOR), _MAX_BACKOFF)
