"""The reads that Python answers take turns, and share the admission rule. Each takes 1 ms of a simulated clock."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from coengage.core.errors import OverloadError
from coengage.roles.server.http.connection_group import MemoryBudget
from coengage.roles.server.reads import runner
from coengage.roles.server.runtime.admission import MIN_CAPACITY


@pytest.fixture
def reads(monkeypatch):
    async def run_handler(*_):
        reads.finished_count += 1
        return [b"response"]

    async def read_response():
        return [chunk async for chunk in read_runner.answer_read(route, None)]

    read_runner = runner.ReadRunner(None, MemoryBudget())
    route = Mock(concurrency=64, response_limit=0, run_handler=run_handler)
    reads = SimpleNamespace(finished_count=0, start=lambda: asyncio.create_task(read_response()))
    monkeypatch.setattr(runner, "time", SimpleNamespace(monotonic=lambda: 1 + reads.finished_count / 1000))
    monkeypatch.setattr(runner, "_QUEUE_TIMEOUT", 3600)
    return reads


async def test_other_work_runs_after_every_few_reads(reads):
    tasks = [reads.start() for _ in range(100)]
    while (count := reads.finished_count) < len(tasks):
        await asyncio.sleep(0)
        assert reads.finished_count - count <= 4
    assert await asyncio.gather(*tasks) == [[b"response"]] * len(tasks)


async def test_a_lasting_excess_is_shed_while_the_other_reads_continue(reads):
    tasks = []
    while reads.finished_count < 1000:
        tasks += [reads.start() for _ in range(8)]
        await asyncio.sleep(0)
    assert sum(not task.done() for task in tasks) <= MIN_CAPACITY + 8
    assert set(map(type, await asyncio.gather(*tasks, return_exceptions=True))) == {list, OverloadError}
