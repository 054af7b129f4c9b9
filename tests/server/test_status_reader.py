import asyncio

from coengage.roles.server.app.status import StatusReader


async def test_callers_share_the_read_after_the_running_one(monkeypatch):
    reads = asyncio.Queue()

    async def read_cluster_status(_context):
        reads.put_nowait(result := asyncio.Future())
        return await result

    monkeypatch.setattr("coengage.roles.server.app.status.read_cluster_status", read_cluster_status)
    reader = StatusReader(None)
    first_call = asyncio.create_task(reader.read_status())
    first_read = await reads.get()
    later_calls = asyncio.gather(*(reader.read_status() for _ in range(10)))
    await asyncio.sleep(0.01)
    assert reads.empty()
    first_read.set_result("old")
    (await reads.get()).set_result("new")
    assert (await first_call, await later_calls) == ("old", ["new"] * 10)
