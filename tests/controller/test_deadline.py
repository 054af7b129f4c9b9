"""The schedule and deadline control together, on a simulated clock in seconds."""

import pytest

from coengage.roles.controller.deadline import BuildBudget, get_allowed_seconds
from coengage.roles.controller.schedule import Schedule

HOUR = 3600
DEADLINE = 4 * HOUR
STEP = 10


def simulate_builds(full_hours, *, fixed_share=0.5, deadline=DEADLINE, refresh_interval=HOUR):
    """Return each build's budget scale, and the hours for which its oldest new event waited for publication."""
    schedule, estimate, scales, delays = Schedule(refresh_interval), None, [], []
    now = published_cut = 0
    for hours in full_hours:
        while not schedule.get_build_reason(now, now - published_cut, False, False):
            now += STEP
        cut, progress = now, 0
        budget = BuildBudget(get_allowed_seconds(deadline, cut - published_cut), estimate)
        while progress < 1:
            now += STEP
            progress += STEP / (hours * HOUR * (fixed_share + (1 - fixed_share) * budget.scale))
            if progress < 1 and budget.observe_progress(now - cut, progress):
                progress = 0
        scales.append(budget.scale)
        delays.append((now - published_cut) / HOUR)
        estimate, published_cut = budget.estimate_full_seconds(now - cut), cut
    return scales, delays


def test_timely_builds_keep_the_full_budget():
    scales, delays = simulate_builds([1] * 20)
    assert set(scales) == {1} and max(delays) < 2.1


@pytest.mark.parametrize(("fixed_share", "hours"), [(0.2, 2.9), (0.5, 2.9), (0.6, 2.9), (0.7, 2.6)])
def test_repeated_overruns_meet_the_deadline(fixed_share, hours):
    full_hours = [1] + [hours] * 30
    assert max(simulate_builds(full_hours, fixed_share=fixed_share, deadline=float("inf"))[1]) > 2 * hours - 0.1
    scales, delays = simulate_builds(full_hours, fixed_share=fixed_share)
    assert max(delays[3:]) <= 4 and max(scales[1:]) < 1


def test_overruns_beyond_any_budget_do_not_compound():
    _, delays = simulate_builds([8] * 30)
    assert max(delays[2:]) - min(delays[2:]) < 0.01 and delays[-1] < 9


def test_budget_recovers_after_the_overruns():
    scales, _ = simulate_builds([3] * 5 + [1] * 3)
    assert scales[4] < 0.3 and scales[7] == 1


def test_short_build_keeps_its_budget_after_a_long_outage():
    assert BuildBudget(get_allowed_seconds(DEADLINE, 24 * HOUR), 300).scale == 1


def test_late_build_continues_if_a_restart_would_finish_later():
    budget = BuildBudget(get_allowed_seconds(DEADLINE, HOUR), None)
    assert not budget.observe_progress(3 * HOUR, 0.75)
    assert (budget.scale, budget.projected_seconds) == (1, 4 * HOUR)
