import asyncio
import itertools
import os

import pytest

from coengage.retrieval.memory import HUGE_PAGE_SIZE, map_aligned_file
from coengage.server.pacing import BYTES_PER_CORE_SECOND, Pacer
from coengage.server.shared_memory import SharedFile
from tests.support.waiting import wait_until_async

FILE_SIZE = 3 * HUGE_PAGE_SIZE


async def create_pacer(is_busy):
    pacer = Pacer(itertools.count(step=10**9 * is_busy).__next__, process_count=1, refresh_interval=1e6)
    await asyncio.sleep(0.26)
    return pacer


@pytest.fixture
def file(monkeypatch):
    """A file of which a busy server frees one huge page during a test."""
    monkeypatch.setattr("coengage.server.pacing.MIN_RELEASE_BYTE_RATE", 1)
    file = SharedFile("pacing-test")
    file.path.write_bytes(b"\1" * FILE_SIZE)
    return file


def is_open(file):
    return "pacing-test" in os.path.realpath(file.path)


@pytest.mark.parametrize("is_busy", [False, True])
async def test_only_a_busy_server_limits_its_downloads(is_busy):
    pacer = await create_pacer(is_busy)
    wait = asyncio.create_task(pacer.wait_for_bytes(600 * BYTES_PER_CORE_SECOND * os.cpu_count()))
    await asyncio.sleep(0.01)
    assert wait.cancel() == is_busy


async def test_idle_server_frees_memory_at_once(file):
    await (await create_pacer(is_busy=False)).release_memory(file)

    async def is_closed():
        return not is_open(file)

    await wait_until_async(is_closed, "the file to close")


async def test_busy_server_frees_unmapped_memory_gradually_until_the_next_load(file):
    pacer, memory = await create_pacer(is_busy=True), map_aligned_file(file.path, writable=False)
    await pacer.release_memory(file)
    await asyncio.sleep(0.3)
    assert file.get_allocated_size() == FILE_SIZE
    assert memory.all()
    del memory

    async def has_shrunk():
        return file.get_allocated_size() == FILE_SIZE - HUGE_PAGE_SIZE

    await wait_until_async(has_shrunk, "the first step")
    assert is_open(file)
    with pytest.raises(BlockingIOError):
        map_aligned_file(file.path, writable=False)
    await pacer.finish_releases()
    assert not is_open(file)
