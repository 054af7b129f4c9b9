"""Reads that scan the log run one at a time, within a timeout, and only while their client waits."""

import asyncio

import pytest

from coengage.core.errors import OverloadError, UnavailableError
from coengage.roles.server.log_scans import MAX_QUEUED_SCANS, QUEUE_TIMEOUT, SCAN_TIMEOUT, limit_log_scans
from tests.support.clocks import use_virtual_time


@use_virtual_time
async def test_excess_scans_are_refused_and_the_others_leave_idle_time():
    start_times, read_time = [], asyncio.get_running_loop().time

    @limit_log_scans
    async def scan_log():
        start_times.append(read_time())
        await asyncio.sleep(0.2)

    scans = [asyncio.create_task(scan_log()) for _ in range(2 * MAX_QUEUED_SCANS)]
    await asyncio.sleep(0.1)
    assert sum(not scan.done() for scan in scans) == MAX_QUEUED_SCANS + 1
    results = await asyncio.gather(*scans, return_exceptions=True)
    assert [time - start_times[0] for time in start_times] == pytest.approx(
        [0.4 * index for index in range(int(QUEUE_TIMEOUT / 0.4) + 1)], abs=0.05
    )
    assert all(isinstance(result, OverloadError) for result in results[len(start_times) :])


@use_virtual_time
async def test_stalled_scan_ends_and_admits_the_next():
    scan_log = limit_log_scans(asyncio.sleep)
    with pytest.raises(UnavailableError, match="did not end"):
        await scan_log(2 * SCAN_TIMEOUT)
    assert await scan_log(1, "result") == "result"
