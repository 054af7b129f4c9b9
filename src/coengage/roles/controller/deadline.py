"""Deadline control: the share of the event, sampling and PageRank budgets with which a build finishes in time.

It has no I/O or clocks. See journal/deadline-control.md.
"""

MIN_BUDGET_SCALE = 0.1
FIXED_TIME_SHARE = 0.5  # The share of a full build's time that no budget changes, such as reading the events.
REREAD_TIME_SHARE = 0.4  # Of the allowed time, after which a build starts no further round of rereading the log.
SAFETY_FACTOR = 0.8  # Allows for a wrong estimate.
MIN_PROJECTION_PROGRESS = 0.1  # Start-up costs dominate a projection from less.


def get_allowed_seconds(freshness_deadline: float, graph_age: float, elapsed_seconds: float = 0.0) -> float:
    """Return the time left for a build, `elapsed_seconds` after its cut. `graph_age` is the last cut's age then."""
    # An event that just misses a cut waits for that build and the next, so each gets at most half of the
    # deadline. After an outage the deadline is missed anyway, and a short build keeps its full budget.
    remaining_seconds = min(freshness_deadline - graph_age, freshness_deadline / 2) - elapsed_seconds
    return max(remaining_seconds, freshness_deadline / 16)


def get_relative_duration(budget_scale: float) -> float:
    """Return the duration of a build at `budget_scale`, relative to one at 1."""
    return FIXED_TIME_SHARE + (1 - FIXED_TIME_SHARE) * budget_scale


def choose_budget_scale(full_budget_seconds: float, allowed_seconds: float) -> float:
    relative_duration = SAFETY_FACTOR * allowed_seconds / full_budget_seconds
    budget_scale = (relative_duration - FIXED_TIME_SHARE) / (1 - FIXED_TIME_SHARE)
    return round(min(max(budget_scale, MIN_BUDGET_SCALE), 1.0), 2)


class BuildBudget:
    """The budget of the stages after the merge. Its times are seconds since their start."""

    def __init__(self, allowed_seconds: float, full_budget_seconds: float | None) -> None:
        """`full_budget_seconds` is the previous build's estimate."""
        self._allowed_seconds = allowed_seconds
        self._restart_time = 0.0
        self._assumed_seconds = full_budget_seconds or 0.0
        self.scale = choose_budget_scale(full_budget_seconds, self._allowed_seconds) if full_budget_seconds else 1.0
        self.projected_seconds: float | None = None

    def observe_progress(self, now: float, progress: float) -> bool:
        """Project the finish. Return True, at most once, if the build must restart with the lowered `scale`."""
        if progress < MIN_PROJECTION_PROGRESS:
            return False
        self.projected_seconds = self._restart_time + (now - self._restart_time) / progress
        if self._restart_time or self.projected_seconds <= self._allowed_seconds:
            return False
        full_budget_seconds = self.estimate_full_seconds(self.projected_seconds)
        scale = choose_budget_scale(full_budget_seconds, self._allowed_seconds - now)
        if now + full_budget_seconds * get_relative_duration(scale) >= self.projected_seconds:
            return False
        self.scale, self._restart_time, self._assumed_seconds = scale, now, full_budget_seconds
        return True

    def estimate_full_seconds(self, finish_time: float) -> float:
        """Return how long this build would take with its full budget, given that it ends at `finish_time`."""
        seconds = (finish_time - self._restart_time) / get_relative_duration(self.scale)
        # A lowered budget rises in steps. Otherwise a wrong FIXED_TIME_SHARE would restart every build.
        return seconds if self.scale == 1 else max(seconds, (seconds + self._assumed_seconds) / 2)
