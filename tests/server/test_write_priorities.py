"""The order of a live state's writes, and the threads that run them."""

import asyncio
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from coengage.live.threads import run_in_parallel
from coengage.roles.server.feed.write_queue import WriteQueue
from coengage.roles.server.processes.request_process import lower_background_priority
from tests.server.test_live_feed import cluster  # noqa: F401

TIMEOUT = 120


async def block_writes(writes):
    """Start a frame's write that lasts until the returned event is set. Also return its task."""
    has_started, may_end = threading.Event(), threading.Event()
    task = asyncio.create_task(writes.write_frame(lambda: (has_started.set(), may_end.wait(TIMEOUT))))
    assert await asyncio.to_thread(has_started.wait, TIMEOUT)
    return may_end, task


async def test_log_waits_for_one_frame_and_a_frame_for_one_snapshot_section():
    writes, names = WriteQueue(lambda: None), []
    may_end, task = await block_writes(writes)
    calls = ["snapshot"] * 3 + ["frame"] * 3 + ["log"] * 2
    results = asyncio.gather(*(getattr(writes, f"write_{n}")(lambda n=n: names.append(n), True) for n in calls))
    await asyncio.sleep(0)
    may_end.set()
    await asyncio.gather(task, results)
    assert names == ["log", "snapshot", "log", "frame", "frame", "frame", "snapshot", "snapshot"]


async def test_queued_writes_run_while_the_event_loop_is_blocked():
    writes, events = WriteQueue(lambda: None), [threading.Event() for _ in range(3)]
    results = asyncio.gather(*(writes.write_frame(event.set) for event in events))
    await asyncio.sleep(0)
    assert events[-1].wait(TIMEOUT)
    await results


async def test_cancelled_write_happens_only_for_the_log():
    writes, names = WriteQueue(lambda: None), []
    may_end, first_task = await block_writes(writes)
    tasks = [
        asyncio.create_task(writes.write_frame(lambda: names.append("frame"))),
        asyncio.create_task(writes.write_log(lambda: names.append("log"))),
    ]
    await asyncio.sleep(0)
    for task in tasks:
        task.cancel()
    await asyncio.wait(tasks)
    may_end.set()
    await asyncio.gather(first_task, writes.write_frame(lambda: names.append("last")))
    assert names == ["log", "last"]


async def test_failed_write_raises_in_its_caller_and_later_writes_run():
    writes, names = WriteQueue(lambda: None), []
    with pytest.raises(ZeroDivisionError):
        await writes.write_frame(lambda: 1 / 0)
    await writes.write_log(lambda: names.append("log"))
    assert names == ["log"]


async def test_writes_have_normal_priority_once_the_log_is_replayed(cluster):  # noqa: F811
    """The replay's thread must pass even the writes that are already queued."""
    lower_background_priority()
    server, values = await cluster.start_server(0), []
    writes = server.feed._writes
    await writes.write_log(lambda: values.append(os.nice(0)))
    may_end, task = await block_writes(writes)
    server.loaded.set_applied_time(1.0)
    result = asyncio.ensure_future(writes.write_log(lambda: values.append(os.nice(0))))
    await asyncio.sleep(0)
    may_end.set()
    await asyncio.gather(task, result)
    assert values == [await asyncio.to_thread(os.nice, 0), os.nice(0)]


def test_parallel_calls_have_the_niceness_of_their_caller():
    def list_niceness_values():
        values = []
        run_in_parallel([lambda: values.append(os.nice(0))] * 3)
        return values

    with ThreadPoolExecutor(1, initializer=os.nice, initargs=(1,)) as executor:
        assert executor.submit(list_niceness_values).result() == [min(os.nice(0) + 1, 19)] * 3
    assert list_niceness_values() == [os.nice(0)] * 3
