"""Deadline control: the sampling and PageRank budget with which a build finishes in time.

See journal/deadline-control.md.
"""

MIN_BUDGET_SCALE = 0.1
FIXED_TIME_SHARE = 0.5  # The share of a full build's time that no budget changes, such as reading the events.
SAFETY_FACTOR = 0.8  # Allows for a wrong estimate.
MIN_PROJECTION_PROGRESS = 0.1  # Start-up costs dominate a projection from less.


def get_relative_duration(budget_scale: float) -> float:
    """Return the duration of a build at `budget_scale`, relative to one at 1."""
    return FIXED_TIME_SHARE + (1 - FIXED_TIME_SHARE) * budget_scale


def compute_allowed_seconds(freshness_deadline: float, graph_age: float) -> float:
    """Return how long a build may take that starts when the newest published cut is `graph_age` seconds old.

    An event that just misses a cut waits for that build and the next, so each gets at most half of the
    deadline. After an outage the deadline is missed anyway, and a short build keeps its full budget.
    """
    return max(min(freshness_deadline - graph_age, freshness_deadline / 2), freshness_deadline / 16)


def choose_budget_scale(full_budget_seconds: float | None, allowed_seconds: float) -> float:
    if not full_budget_seconds:
        return 1.0
    relative_duration = SAFETY_FACTOR * allowed_seconds / full_budget_seconds
    budget_scale = (relative_duration - FIXED_TIME_SHARE) / (1 - FIXED_TIME_SHARE)
    return round(min(max(budget_scale, MIN_BUDGET_SCALE), 1.0), 2)


def project_duration(elapsed_seconds: float, progress: float) -> float | None:
    return elapsed_seconds / progress if progress >= MIN_PROJECTION_PROGRESS else None


def choose_restart_scale(
    budget_scale: float, elapsed_seconds: float, projected_seconds: float | None, allowed_seconds: float
) -> float | None:
    """Return a lower budget scale if the running build would be late, and a restart would finish sooner."""
    if projected_seconds is None or projected_seconds <= allowed_seconds:
        return None
    full_budget_seconds = projected_seconds / get_relative_duration(budget_scale)
    restart_scale = choose_budget_scale(full_budget_seconds, allowed_seconds - elapsed_seconds)
    restart_seconds = full_budget_seconds * get_relative_duration(restart_scale)
    return restart_scale if elapsed_seconds + restart_seconds < projected_seconds else None
