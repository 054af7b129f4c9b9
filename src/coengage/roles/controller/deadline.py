"""Deadline control: the share of the event, sampling and PageRank budgets with which a build finishes in time.

It has no I/O or clocks. See journal/decisions/build/deadline-control.md.
"""

import math

# An event that just misses a cut waits for the next cut, for one build that fails, and for one that succeeds.
BUILDS_PER_DEADLINE = 3
MIN_BUDGET_SCALE = 0.1
FIXED_TIME_SHARE = 0.5  # The share of a full build's time that no budget changes, such as reading the events.
REREAD_TIME_SHARE = 0.5  # Of the allowed time, after which a build starts no further round of rereading the log.
SAFETY_FACTOR = 0.8  # Allows for a wrong estimate.
RESUME_SAFETY_FACTOR = 0.5  # Lower, since only a lower bound of an interrupted build's duration is known.
MIN_PROJECTION_PROGRESS = 0.1  # Start-up costs dominate a projection from less.


def get_cut_interval(refresh_interval: float, freshness_deadline: float, build_seconds: float | None) -> float:
    """Return the time between scheduled cuts. It leaves time for two builds like the last, of `build_seconds`."""
    interval = min(freshness_deadline - 2 * (build_seconds or math.inf) / SAFETY_FACTOR, freshness_deadline / 2)
    return min(refresh_interval, max(interval, freshness_deadline / BUILDS_PER_DEADLINE))


def get_allowed_seconds(
    freshness_deadline: float, graph_age: float, elapsed_seconds: float = 0.0, cut_interval: float = 0.0
) -> float:
    """Return the time left for a build, `elapsed_seconds` after its cut. `graph_age` is the last cut's age then."""
    # After an outage the deadline is missed anyway, and a short build keeps its full budget.
    max_seconds = min((freshness_deadline - cut_interval) / 2, freshness_deadline / BUILDS_PER_DEADLINE)
    remaining_seconds = min(freshness_deadline - graph_age, max_seconds) - elapsed_seconds
    return max(remaining_seconds, freshness_deadline / 16)


def should_resume_build(freshness_deadline: float, event_age: float, build_seconds: float) -> bool:
    """Return whether an interrupted build can still meet the deadline, while a new one of `build_seconds` may not."""
    return event_age < freshness_deadline < event_age + build_seconds / RESUME_SAFETY_FACTOR


def get_relative_duration(budget_scale: float) -> float:
    """Return the duration of a build at `budget_scale`, relative to one at 1."""
    return FIXED_TIME_SHARE + (1 - FIXED_TIME_SHARE) * budget_scale


def choose_budget_scale(full_budget_seconds: float, allowed_seconds: float) -> float:
    if full_budget_seconds <= max(allowed_seconds, 0):
        return 1.0
    relative_duration = SAFETY_FACTOR * allowed_seconds / full_budget_seconds
    budget_scale = (relative_duration - FIXED_TIME_SHARE) / (1 - FIXED_TIME_SHARE)
    return round(min(max(budget_scale, MIN_BUDGET_SCALE), 1.0), 2)


class BuildBudget:
    """The budget of the stages after the merge. Its times are seconds since their start."""

    def __init__(
        self, allowed_seconds: float, full_budget_seconds: float | None, resumed_scale: float | None = None
    ) -> None:
        """`full_budget_seconds` is the previous build's estimate. A resumed build starts with its `resumed_scale`."""
        self._allowed_seconds = allowed_seconds
        self._assumed_seconds = full_budget_seconds or 0.0
        self._has_restarted = False
        self._observed_at = 0.0
        self._start_attempt(resumed_scale or choose_budget_scale(self._assumed_seconds, allowed_seconds), 0.0)

    def _start_attempt(self, scale: float, now: float) -> None:
        self.scale = scale
        self._excluded_seconds = now  # Outside the stages of this attempt.
        self._progress, self._progress_time = 0.0, now
        self._stall_seconds = self._stall_progress = 0.0  # The longest wait for progress, and the step that ended it.
        self.projected_seconds = self._project_from_estimate(now)

    def repeat_stages(self, now: float) -> None:
        self._start_attempt(self.scale, now)

    def _project_from_estimate(self, now: float) -> float | None:
        return now + self._assumed_seconds * get_relative_duration(self.scale) if self._assumed_seconds else None

    def observe_tuning(self, now: float) -> None:
        """Record that none of the stages ran since the last observation. That time says nothing about their speed."""
        self._excluded_seconds += now - self._observed_at
        self._observed_at = self._progress_time = now
        if self._progress == 0:
            self.projected_seconds = self._project_from_estimate(now)

    def _measure_stage_seconds(self, now: float, progress: float) -> float | None:
        """Return the duration of all stages at their speed so far. One stall is not expected to repeat."""
        if progress > self._progress:
            if (seconds := self._observed_at - self._progress_time) > self._stall_seconds:
                self._stall_seconds, self._stall_progress = seconds, progress - self._progress
            self._progress_time = now
        self._progress, self._observed_at = progress, now
        stall_seconds, stall_progress = max((self._stall_seconds, self._stall_progress), (now - self._progress_time, 0))
        if progress - stall_progress < MIN_PROJECTION_PROGRESS:
            return None
        return (now - self._excluded_seconds - stall_seconds) / (progress - stall_progress)

    def observe_progress(self, now: float, progress: float, resumed_progress: float = 0.0) -> bool:
        """Project the finish. Return True, at most once, if the build must restart with the lowered `scale`.

        `resumed_progress` is the part of `progress` from cached attempts, which says nothing about the speed.
        """
        if (stage_seconds := self._measure_stage_seconds(now, round(progress - resumed_progress, 9))) is None:
            return False
        self.projected_seconds = now + (1 - progress) * stage_seconds
        if self._has_restarted or self.projected_seconds <= self._allowed_seconds:
            return False
        full_budget_seconds = self._convert_to_full_budget(stage_seconds)
        scale = choose_budget_scale(full_budget_seconds, self._allowed_seconds - now)
        if now + full_budget_seconds * get_relative_duration(scale) >= self.projected_seconds:
            return False
        self._has_restarted, self._assumed_seconds = True, full_budget_seconds
        self._start_attempt(scale, now)
        return True

    def estimate_full_seconds(self, finish_time: float) -> float:
        """Return how long this build would take with its full budget and no tuning, if it ends at `finish_time`."""
        return self._convert_to_full_budget(finish_time - self._excluded_seconds)

    def _convert_to_full_budget(self, stage_seconds: float) -> float:
        seconds = stage_seconds / get_relative_duration(self.scale)
        # A lowered budget rises in steps. Otherwise a wrong FIXED_TIME_SHARE would restart every build.
        return seconds if self.scale == 1 else max(seconds, math.sqrt(max(seconds, 0) * self._assumed_seconds))
