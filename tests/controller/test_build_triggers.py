"""What makes the leading controller start a build."""

import asyncio
from dataclasses import replace
from unittest.mock import AsyncMock, Mock

import pytest

from coengage.config import parse_config
from coengage.core.clock import read_clock
from coengage.publication.records import BuildStatus, PublicationState, VersionRecord
from coengage.publication.store import PUBLICATION_KEY, encode_record
from coengage.roles.controller.job_scheduler import JobScheduler
from coengage.roles.controller.switch_driver import SwitchDriver
from coengage.roles.server.versions.build_requests import request_successor
from tests.support.publication_simulation import create_graph


async def create_scheduler(etcd, graph_age=1, is_rolled_back=False, **settings):
    previous, current = (replace(create_graph(str(offset), 1), log_offset=offset) for offset in (1, 2))
    if is_rolled_back:
        previous, current = current, previous
    driver = SwitchDriver(leadership := Mock(etcd=etcd), None, None)
    driver.publication = PublicationState(VersionRecord(3, current, {}), VersionRecord(2, previous, {}))
    driver.get_newest_age = lambda: graph_age
    await etcd.put(PUBLICATION_KEY, encode_record(driver.publication))
    return JobScheduler(parse_config({"build": settings}), leadership, driver, AsyncMock(status=BuildStatus()))


async def list_started_builds(scheduler):
    """Return the reason and the operator's request ID of each."""
    await scheduler._read_keys()
    async with asyncio.TaskGroup() as scheduler._tasks:
        await scheduler._start_job()
    return [call.args for call in scheduler._runner.run_build.call_args_list]


@pytest.mark.parametrize(("is_rolled_back", "expected_builds"), [(False, [("server request", 0)]), (True, [])])
async def test_servers_request_is_no_operators_and_keeps_a_rollback(etcd, is_rolled_back, expected_builds):
    scheduler = await create_scheduler(etcd, is_rolled_back=is_rolled_back)
    await request_successor(etcd, 3)
    assert await list_started_builds(scheduler) == expected_builds


async def test_servers_request_does_not_repeat_a_held_build(etcd):
    scheduler = await create_scheduler(etcd)
    scheduler._schedule.record_hold(read_clock(), read_clock() + 3600)
    await request_successor(etcd, 3)
    assert await list_started_builds(scheduler) == []


@pytest.mark.parametrize(("build_seconds", "due_age"), [(None, 10), (1, 15), (7.2, 12), (50, 10)])
async def test_schedule_follows_a_short_deadline(etcd, build_seconds, due_age):
    for graph_age, expected_builds in (due_age - 0.1, []), (due_age + 0.1, [("refresh", 0)]):
        scheduler = await create_scheduler(etcd, graph_age, freshness_deadline="30s")
        scheduler._runner.status = BuildStatus(last_build_seconds=build_seconds)
        assert await list_started_builds(scheduler) == expected_builds


async def test_retraction_does_not_wait_for_a_retry(etcd):
    scheduler = await create_scheduler(etcd)
    scheduler._schedule.record_outcome(20, read_clock())
    assert await list_started_builds(scheduler) == []
    scheduler._switch_driver.switch.retraction_offset = 5
    assert await list_started_builds(scheduler) == [("retry", 0)]
