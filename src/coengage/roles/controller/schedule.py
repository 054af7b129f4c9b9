"""When the next build starts: a state machine without I/O or clocks."""

from dataclasses import dataclass

FIRST_BUILD_IDLE_SECONDS = 2.0
FIRST_BUILD_MAX_DELAY = 60.0
MIN_RETRY_DELAY = 2.0
MAX_RETRY_DELAY = 300.0


@dataclass
class Schedule:
    """Consulted only while no build runs, so missed refreshes and repeated requests lead to one build."""

    refresh_interval: float
    _log_offset: int = 0
    _first_event_time: float = float("inf")
    _last_event_time: float = float("inf")
    _is_importing: bool = False
    _retry_time: float | None = None
    _earliest_refresh_time: float = float("-inf")
    _held_start_time: float = float("-inf")

    @property
    def has_observed_events(self) -> bool:
        return self._log_offset > 0

    def observe_log(self, log_offset: int, now: float, log_age: float = 0.0, is_importing: bool = False) -> None:
        """Record the offset of the newest event, or 0 if there is none. Needed only before the first version.

        The first build waits for a running import on workers, for at most `refresh_interval`. It would take the
        import's workers, and delay the build that has all of the events.
        """
        self._is_importing = is_importing
        if log_offset != self._log_offset:
            self._log_offset, self._last_event_time = log_offset, now
            self._first_event_time = min(self._first_event_time, now - log_age)

    def record_outcome(self, failure_count: int, now: float) -> None:
        """Record the end of a build. `failure_count` is the number of consecutive failures."""
        delay = min(MIN_RETRY_DELAY * 2 ** min(failure_count - 1, 16), MAX_RETRY_DELAY, self.refresh_interval)
        self._retry_time = now + delay if failure_count else None

    def skip_retry_delay(self, now: float) -> None:
        if self._retry_time is not None:
            self._retry_time = now

    def record_hold(self, start_time: float, expiry_time: float) -> None:
        """Count the held build from `start_time` as a refresh. If it is discarded, one is due by `expiry_time`."""
        self._held_start_time = start_time
        self._earliest_refresh_time = min(start_time + self.refresh_interval, expiry_time)

    def get_build_reason(
        self,
        now: float,
        graph_age: float | None,
        is_requested: bool,
        is_shard_lost: bool,
        history_complete: bool = True,
        has_new_retraction: bool = False,
        has_server_request: bool = False,
    ) -> str | None:
        """Return why a build is due, if it is. `graph_age` is None before the first version."""
        if is_requested:
            return "request"
        if graph_age is None and self._log_offset == 0:
            self._retry_time = None  # A build that was requested too early needs no retry.
        if self._retry_time is not None:
            return "retry" if now >= self._retry_time else None
        if is_shard_lost:
            return "lost shard"
        if not history_complete:
            return "incomplete history"
        if has_new_retraction:
            return "retraction"
        if graph_age is not None:
            would_repeat_hold = now - graph_age < self._held_start_time and now < self._earliest_refresh_time
            if has_server_request and not would_repeat_hold:
                return "server request"
            return "refresh" if graph_age >= self.refresh_interval and now >= self._earliest_refresh_time else None
        due_time = min(self._last_event_time + FIRST_BUILD_IDLE_SECONDS, self._first_event_time + FIRST_BUILD_MAX_DELAY)
        if self._is_importing:
            due_time = self._first_event_time + self.refresh_interval
        return "first events" if now >= due_time else None
