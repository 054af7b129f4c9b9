"""The freshness deadline: its schedule, its reserve for a failed build, its projection and its report."""

import asyncio
from dataclasses import replace
from unittest.mock import AsyncMock, Mock

import pytest

from coengage.config import Config
from coengage.etcd.membership import Members
from coengage.publication.records import BuildStatus, ControllerStatus, VersionRecord
from coengage.roles.controller import build_runner
from coengage.roles.controller.deadline import BuildBudget, get_allowed_seconds, get_relative_duration
from coengage.roles.server.app.health import ClusterState, list_problems
from tests.controller.test_deadline import simulate_builds
from tests.support.publication_simulation import create_graph

HOUR = 3600
DEADLINE = 4 * HOUR


@pytest.mark.parametrize("full_hours", [1, 1.3, 1.4, 1.6, 2, 2.4])
def test_budget_leaves_time_for_a_failed_build(full_hours):
    scale = BuildBudget(get_allowed_seconds(DEADLINE, HOUR), full_hours * HOUR).scale
    assert 3 * full_hours * get_relative_duration(scale) <= 4 and (scale == 1) == (3 * full_hours <= 4)


@pytest.mark.parametrize(("tuning_seconds", "stall_seconds"), [(600, 0), (0, 600), (300, 300)])
def test_tuning_or_a_stall_does_not_restart_a_timely_build(tuning_seconds, stall_seconds):
    budget = BuildBudget(1000, None)
    if tuning_seconds:
        budget.observe_tuning(tuning_seconds)
    steps = [*range(30), *[30] * stall_seconds, *range(30, 200)]
    assert not any(budget.observe_progress(tuning_seconds + now, step / 200) for now, step in enumerate(steps))
    assert budget.projected_seconds == pytest.approx(800, abs=1)


def test_tuning_does_not_lower_the_next_budget():
    budget = BuildBudget(1000, None)
    budget.observe_tuning(900)
    budget.observe_progress(1100, 0.99)
    budget.observe_tuning(2000)
    assert budget.estimate_full_seconds(2000) == 200


@pytest.mark.parametrize(("task_hours", "is_failed"), [(3, False), (5, True)])
async def test_only_the_deadline_bounds_a_running_task(monkeypatch, task_hours, is_failed):
    is_checked = asyncio.Event()
    monkeypatch.setattr(build_runner, "DaskExecutor", lambda *_: Mock(run_build=lambda _: is_checked.wait()))
    monkeypatch.setattr(build_runner, "WorkerDisks", lambda *_: AsyncMock())
    monkeypatch.setattr(build_runner, "read_clock", lambda: task_hours * HOUR)
    runner = build_runner.BuildRunner(Config(), Mock(), Mock(), Mock())
    stages = runner._run_stages("build", None, None, lambda _: is_checked.set())
    [result] = await asyncio.gather(stages, return_exceptions=True)
    assert isinstance(result, TimeoutError if is_failed else bool)


@pytest.mark.parametrize(
    ("age_hours", "build", "newest_offset", "expected_text"),
    [
        (2, BuildStatus("building"), 2, None),
        (2, BuildStatus("building", is_late=True), 2, "is going to be missed"),
        (3.1, BuildStatus(), 2, "no build is running"),
        (4.1, BuildStatus("building"), 2, "is missed"),
        (4.1, BuildStatus("building", is_late=True), 1, None),
    ],
)
def test_late_events_are_a_problem(age_hours, build, newest_offset, expected_text):
    def list_deadline_problems(controller):
        state = ClusterState(Config(), controller, Members([], []))
        state = replace(state, graph_age_seconds=age_hours * HOUR, newest_offset=newest_offset)
        return [problem.text for problem in list_problems(state) if "freshness_deadline" in problem.text]

    controller = ControllerStatus("leader", VersionRecord(3, create_graph("served", 1), {}), None, build, [])
    assert [expected_text in text for text in list_deadline_problems(controller)] == [True] * bool(expected_text)
    rolled_back = VersionRecord(2, replace(create_graph("later", 1, 1000), log_offset=2), {})
    assert list_deadline_problems(replace(controller, previous=rolled_back)) == []


@pytest.mark.xfail(strict=True, reason="recovery-5: work that a fault destroys is repeated, and builds don't overlap")
def test_builds_that_no_budget_shortens_leave_time_for_a_failed_one():
    _, delays = simulate_builds([1.45] * 5, fixed_share=1)
    assert max(delays) + 1.45 <= 4
