import asyncio
import itertools
import os

import pytest

from coengage.jit.memory import HUGE_PAGE_SIZE, map_aligned_file
from coengage.roles.server.pacing import BYTES_PER_CORE_SECOND, Pacer
from tests.support.waiting import wait_until_async

FILE_SIZE = 3 * HUGE_PAGE_SIZE


async def create_pacer(is_busy):
    pacer = Pacer(itertools.count(step=10**9 * is_busy).__next__, process_count=1, refresh_interval=1e6)
    await asyncio.sleep(0.26)
    return pacer


@pytest.fixture(autouse=True)
def slow_release(monkeypatch):
    """Without new allocations, a busy server frees one huge page during a test."""
    monkeypatch.setattr("coengage.roles.server.pacing.MIN_RELEASE_BYTE_RATE", 1)


def create_file(pacer):
    file = pacer.create_file("pacing-test")
    file.path.write_bytes(b"\1" * FILE_SIZE)
    return file


def is_open(file):
    return "pacing-test" in os.path.realpath(file.path)


async def wait_for_size(file, size):
    async def has_shrunk():
        return file.get_allocated_size() == size

    await wait_until_async(has_shrunk, f"an allocated {size=}")


@pytest.mark.parametrize("is_busy", [False, True])
async def test_only_a_busy_server_limits_its_downloads(is_busy):
    pacer = await create_pacer(is_busy)
    wait = asyncio.create_task(pacer.wait_for_bytes(600 * BYTES_PER_CORE_SECOND * os.cpu_count()))
    await asyncio.sleep(0.01)
    assert wait.cancel() == is_busy


async def test_idle_server_frees_memory_at_once():
    pacer = await create_pacer(is_busy=False)
    pacer.release_memory(file := create_file(pacer))

    async def is_closed():
        return not is_open(file)

    await wait_until_async(is_closed, "the file to close")


async def test_busy_server_frees_unmapped_memory_gradually():
    file = create_file(pacer := await create_pacer(is_busy=True))
    memory = map_aligned_file(file.path, writable=False)
    pacer.release_memory(file)
    await asyncio.sleep(0.3)
    assert file.get_allocated_size() == FILE_SIZE
    assert memory.all()
    del memory
    await wait_for_size(file, FILE_SIZE - HUGE_PAGE_SIZE)
    assert is_open(file)
    with pytest.raises(BlockingIOError):
        map_aligned_file(file.path, writable=False)
    await pacer.finish_releases()
    assert not is_open(file)


@pytest.mark.parametrize("steps", [["download"], ["copy"], ["download", "copy"]])
async def test_busy_server_frees_as_much_as_the_next_load_allocates(steps):
    file = create_file(pacer := await create_pacer(is_busy=True))
    pacer.release_memory(file)
    await wait_for_size(file, FILE_SIZE - HUGE_PAGE_SIZE)
    next_file, size = pacer.create_file("next"), 3 * HUGE_PAGE_SIZE // 2
    if "download" in steps:
        await pacer.wait_for_bytes(size)
    if "copy" in steps:  # It reuses the page cache of a download.
        next_file.path.write_bytes(bytes(size))
    await wait_for_size(file, FILE_SIZE - 2 * HUGE_PAGE_SIZE)
    await asyncio.sleep(0.2)
    assert file.get_allocated_size() == FILE_SIZE - 2 * HUGE_PAGE_SIZE
    pacer.release_memory(next_file)
    await pacer.finish_releases()
