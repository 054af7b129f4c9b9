"""The choice between committing at once and waiting for more batches."""

import math
from collections.abc import Sequence

_RESEND_TIME = 0.03  # A client that waited for an acknowledgement sends its next batch within this time.
TRIAL_SECONDS, _MAX_ALIGNED_SECONDS, _MIN_ALIGNED_SECONDS = 1.6, 10.0, 0.5
_MIN_TRIAL_INTERVAL, _MAX_TRIAL_INTERVAL = 2.0, 30.0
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

    def align_commits(self, seconds: float) -> None:
        """For `seconds`, commit only at multiples of the interval, so that other servers' commits include these."""
        self._aligned_until = self._last_commit_time + seconds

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


class AlignmentPolicy:
    """A relay's decision for all its servers, each of which may get too few batches to see that waiting helps."""

    def __init__(self, interval: float) -> None:
        self.aligned_seconds = 0.0  # For how long a server should keep the relay's schedule.
        self._interval, self._trial_interval = interval, _MIN_TRIAL_INTERVAL
        self._last_arrival_time = self._last_commit_time = self._next_trial_time = -math.inf

    def record_commit(self, waits: Sequence[tuple[float, float]], has_wait_helped: bool, now: float) -> None:
        """`waits` has the times at which each group got its first batch and was sent."""
        self._last_arrival_time = max(self._last_arrival_time, *(start for start, _ in waits))
        wait_starts = [start for start, end in waits if end > start + 2 * _RESEND_TIME]
        if has_wait_helped or any(self._last_arrival_time > start + _RESEND_TIME for start in wait_starts):
            self.aligned_seconds = min(2 * max(self.aligned_seconds, TRIAL_SECONDS), _MAX_ALIGNED_SECONDS)
            self._trial_interval = _MIN_TRIAL_INTERVAL
        elif wait_starts:
            self.aligned_seconds = self.aligned_seconds / 2 if self.aligned_seconds > _MIN_ALIGNED_SECONDS else 0.0
        elif not self.aligned_seconds and self._next_trial_time <= now < self._last_commit_time + self._interval / 2:
            self.aligned_seconds, self._next_trial_time = TRIAL_SECONDS, now + self._trial_interval
            self._trial_interval = min(_BACKOFF_FACTOR * self._trial_interval, _MAX_TRIAL_INTERVAL)
        self._last_commit_time = now
