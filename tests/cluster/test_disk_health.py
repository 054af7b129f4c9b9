import os

from coengage.transport.files import disk_health
from tests.support.event_log import run_in_background
from tests.support.waiting import wait_until_async


async def test_failing_and_stalled_disks_are_reported_until_they_recover(tmp_path):
    async def wait_for_fault(expected):
        async def has_fault():
            return monitor.get_fault() == expected

        await wait_until_async(has_fault, expected)

    monitor = disk_health.DiskMonitor(tmp_path, lambda: 1 << 30, stall_timeout=0.5, sync=True)
    (probe_path := tmp_path / "disk-probe").mkdir()
    async with run_in_background(monitor.run()):
        await wait_for_fault("disk is not writable: Is a directory")
        probe_path.rmdir()
        os.mkfifo(probe_path)  # Opening it blocks until it has a reader.
        await wait_for_fault("disk has not finished a write for over 0.5 s")
        with probe_path.open("rb"):
            probe_path.unlink()
            await wait_for_fault(None)
