"""Release 0.5.0 could date a segment by one fast storage clock."""

from unittest.mock import AsyncMock

import pytest

from coengage.cli.node_files import override_config
from coengage.events.timestamps import get_time_ms
from coengage.log.maintenance.future_times import correct_future_times
from coengage.log.maintenance.schedule import run_maintenance
from coengage.log.metadata.catalog import read_catalog
from coengage.transport.cluster_clock import ClusterTime
from tests.support.archived_log import ALL_OFFSETS
from tests.support.event_log import FUTURE_MS, run_in_background
from tests.support.waiting import wait_until_async


async def append_future_events(log):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(log.writer.clock, "read_time", AsyncMock(return_value=ClusterTime(*[FUTURE_MS] * 3)))
        await log.append_events(10, backfill=True)


async def list_times(log):
    return [segment.acknowledged_at for segment in (await read_catalog(log.etcd)).history_segments]


async def test_future_segments_and_bundles_get_the_time_of_the_upgrade(log):
    await append_future_events(log)
    await log.add_bundle(10)
    await append_future_events(log)
    for _ in range(2):  # The last segment is not merged at first.
        await correct_future_times(log.etcd, log.leader_condition, log.clock)
        await log.compact_log()
    assert await list_times(log) == [pytest.approx(get_time_ms(), abs=600_000)] * 2
    assert await log.maintain_archive() is None
    assert await log.read_all_rows() == log.get_expected_rows()


async def test_later_step_back_of_the_clocks_changes_no_time(log):
    await log.append_merged_events(10)
    expected_times = await list_times(log)
    for clock in log.clock, AsyncMock(**{"read_agreed_time.return_value": ClusterTime(1, 1, 1)}):
        await correct_future_times(log.etcd, log.leader_condition, clock)
    assert await list_times(log) == expected_times


async def test_maintenance_expires_a_future_segment(log):
    async def is_empty():
        return not await list_times(log)

    await append_future_events(log)
    await log.compact_log()
    sections = {"build": {"history_window": "1s"}, "log": {"retention": "1s"}, "serving": {"pool_window": "1s"}}
    config = override_config(log.config, **sections)
    async with run_in_background(
        run_maintenance(config, log.etcd, log.files, log.leader_condition, lambda: ALL_OFFSETS)
    ):
        await wait_until_async(is_empty, "the expiry")
