import asyncio

from coengage.roles.server.feed.table_sender import Writes


async def test_log_waits_for_one_frame_and_a_frame_for_one_snapshot_section():
    lock, names = asyncio.Lock(), []

    async def write(function, _):
        async with lock:
            await asyncio.sleep(0)
            function()

    writes = Writes.from_write(write)
    calls = ["snapshots"] * 3 + ["frames"] * 3 + ["log"]
    await asyncio.gather(*(getattr(writes, name)(lambda name=name: names.append(name), False) for name in calls))
    assert names == ["snapshots", "log", "frames", "frames", "frames", "snapshots", "snapshots"]
