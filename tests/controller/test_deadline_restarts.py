"""Deadline control restarts the builds that would be late, also resumed ones, and no others."""

import asyncio
from dataclasses import fields, replace
from unittest.mock import AsyncMock, Mock

import pytest

from coengage.build.pipeline import STAGE_SHARES
from coengage.config import Config
from coengage.core.aggregates import RetentionRule, StoredAggregates
from coengage.etcd.membership import Members
from coengage.publication.progress import StageProgress
from coengage.publication.records import BuildInputs
from coengage.roles.controller import build_runner
from coengage.roles.controller.deadline import BuildBudget

TASK_COUNT = 10
INPUTS = replace(BuildInputs(*[0] * len(fields(BuildInputs))), build_id="build", attempt_id="build", budget_scale=1.0)
INPUTS = replace(INPUTS, aggregates=StoredAggregates(RetentionRule(0, {})))


def create_runner(monkeypatch, stage_names, cached_names=()):
    """Return a runner in which one task ends before each deadline check. All of STAGE_SHARES take 1,000 s."""
    clock, executors = Mock(return_value=0.0), []

    def create_executor(_, attempt_id, on_progress):
        def run_tasks():
            for name in stage_names:
                for count in range(1, TASK_COUNT + 1):
                    if name in cached_names and attempt_id == INPUTS.attempt_id:
                        shares[name] = count / TASK_COUNT
                    else:
                        clock.return_value += 1000 * STAGE_SHARES[name] / TASK_COUNT
                    yield on_progress(StageProgress(name, TASK_COUNT, 0, count))
            result.set_result(Mock(attribute_offset=0, model_copy=lambda update: Mock(memory=None, event_count=0)))

        async def run_build(_):
            return await result

        shares, result = {}, asyncio.Future()
        executors.append(Mock(run_build=run_build, resumed_shares=shares, tasks=run_tasks()))
        return executors[-1]

    replacements = {
        "PROJECTION_INTERVAL": 0,
        "DaskExecutor": create_executor,
        "WorkerDisks": lambda *_: AsyncMock(),
        "read_clock": clock,
        "list_nodes": AsyncMock(),
        "read_members": AsyncMock(return_value=Members([], [])),
        "encode_record": lambda record: record,
        "decode_record": lambda record, _: record,
    }
    for name, value in replacements.items():
        monkeypatch.setattr(build_runner, name, value)
    scheduler = AsyncMock(find_cached_attempts=AsyncMock(return_value={"digest": {0: "worker"}}))
    runner = build_runner.BuildRunner(Config(), AsyncMock(), scheduler, Mock(get_newest_age=lambda: 0))
    runner._check_retractions = AsyncMock(side_effect=lambda: next(executors[-1].tasks, None))
    runner._publish_or_hold = AsyncMock()
    return runner


async def test_repeated_stages_do_not_restart_a_timely_build(monkeypatch):
    runner, budget = create_runner(monkeypatch, ["aggregate", "index", *STAGE_SHARES]), BuildBudget(1300, None)
    await runner._build_graph(INPUTS, budget, 0, 0, None, {})
    assert (budget.scale, budget.estimate_full_seconds(1200)) == (1, pytest.approx(1200, abs=5))


@pytest.mark.parametrize("budget_scale", [1.0, 0.9])
@pytest.mark.parametrize(("remaining_seconds", "is_lowered"), [(750, True), (850, False)])
async def test_resumed_build_is_lowered_only_if_it_would_be_late(
    monkeypatch, budget_scale, remaining_seconds, is_lowered
):
    runner = create_runner(monkeypatch, STAGE_SHARES, cached_names=["aggregate", "index"])
    event_age = Config().build.freshness_deadline - remaining_seconds
    assert await runner._resume_build(replace(INPUTS, event_age=event_age, budget_scale=budget_scale))
    assert runner.status.budget_scale < budget_scale if is_lowered else runner.status.budget_scale == budget_scale
