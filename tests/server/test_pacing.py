import asyncio
import os

import pytest

from coengage.core.resources import read_core_count
from coengage.jit.memory import HUGE_PAGE_SIZE, map_aligned_file
from coengage.roles.server.runtime.pacing import (
    BUSY_RESPONSE_RATE,
    BYTES_PER_CORE_SECOND,
    MIN_RATE_SHARE,
    Pacer,
    count_load_threads,
)
from coengage.roles.server.versions.allocator import MIN_RELEASE_BYTE_RATE, SharedFileAllocator
from tests.support.clocks import use_virtual_time

PAGE_COUNT = 8
SECONDS_PER_PAGE = HUGE_PAGE_SIZE / MIN_RELEASE_BYTE_RATE


async def create_pacer(is_busy):
    read_time, response_rate = asyncio.get_running_loop().time, BUSY_RESPONSE_RATE * (1.1 if is_busy else 0.9)
    pacer = Pacer(lambda: response_rate * read_time(), 1, read_time)
    await asyncio.sleep(1)
    return pacer


def create_file(pacer, refresh_interval=3600):
    allocator = SharedFileAllocator(pacer, refresh_interval)
    file = allocator.create_file("pacing-test")
    file.path.write_bytes(b"\1" * PAGE_COUNT * HUGE_PAGE_SIZE)
    return allocator, file


def is_open(file):
    return "pacing-test" in os.path.realpath(file.path)


def count_freed_pages(file):
    return PAGE_COUNT - file.get_allocated_size() / HUGE_PAGE_SIZE


async def measure_rate_share(pacer, seconds):
    """Return the share of the highest rate at which three downloads advance together."""
    loop, block_size = asyncio.get_running_loop(), 0.001 * BYTES_PER_CORE_SECOND * read_core_count()
    end_time, block_count = loop.time() + seconds, 0
    while loop.time() < end_time:
        await asyncio.gather(*(pacer.wait_for_bytes(block_size) for _ in range(3)))
        block_count += 3
    return 0.001 * block_count / seconds


@pytest.mark.parametrize(("is_busy", "is_serving"), [(False, True), (True, False)])
@use_virtual_time
async def test_server_that_is_idle_or_out_of_service_loads_at_full_speed(is_busy, is_serving):
    pacer, loop = await create_pacer(is_busy), asyncio.get_running_loop()
    pacer.is_serving, start_time = lambda: is_serving, loop.time()
    await pacer.wait_for_bytes(1 << 40)
    assert loop.time() == start_time
    assert pacer.choose_thread_count() == count_load_threads(read_core_count(), 1, is_busy=False)


@pytest.mark.parametrize("signal", ["log", "responses"])
@use_virtual_time
async def test_busy_server_limits_the_sum_of_its_downloads_and_backs_off_during_congestion(signal):
    pacer, loop = await create_pacer(is_busy=True), asyncio.get_running_loop()
    await measure_rate_share(pacer, 50)
    assert await measure_rate_share(pacer, 5) == pytest.approx(1, rel=0.01)
    if signal == "log":
        pacer.is_log_late = lambda: True
    else:
        pacer.count_delayed_responses = lambda: 0.02 * BUSY_RESPONSE_RATE * loop.time()
    await measure_rate_share(pacer, 2)
    assert await measure_rate_share(pacer, 10) == pytest.approx(MIN_RATE_SHARE, rel=0.01)


@use_virtual_time
async def test_idle_server_frees_memory_at_once():
    allocator, file = create_file(await create_pacer(is_busy=False))
    allocator.release_file(file)
    await asyncio.sleep(0.001)
    assert not is_open(file)


@use_virtual_time
async def test_busy_server_frees_no_memory_until_it_is_unmapped():
    allocator, file = create_file(await create_pacer(is_busy=True))
    memory = map_aligned_file(file.path, writable=False)
    allocator.release_file(file)
    await asyncio.sleep(60)
    assert count_freed_pages(file) == 0
    assert memory.all()
    del memory
    await asyncio.sleep(SECONDS_PER_PAGE / 2)
    assert count_freed_pages(file) == 1
    with pytest.raises(BlockingIOError):
        map_aligned_file(file.path, writable=False)
    await allocator.finish_releases()
    assert not is_open(file)


@use_virtual_time
async def test_busy_server_frees_memory_at_a_constant_rate():
    allocator, file = create_file(await create_pacer(is_busy=True))
    allocator.release_file(file)
    await asyncio.sleep(SECONDS_PER_PAGE / 2)
    for expected_count in range(1, PAGE_COUNT):
        assert count_freed_pages(file) == expected_count
        await asyncio.sleep(SECONDS_PER_PAGE)
    assert not is_open(file)


@use_virtual_time
async def test_release_ends_within_a_short_refresh_interval():
    refresh_interval = PAGE_COUNT * SECONDS_PER_PAGE
    allocator, file = create_file(await create_pacer(is_busy=True), refresh_interval)
    allocator.release_file(file)
    await asyncio.sleep(refresh_interval / 3)
    assert not is_open(file)


@pytest.mark.parametrize("steps", [["download"], ["copy"], ["download", "copy"]])
@use_virtual_time
async def test_busy_server_frees_as_much_as_the_next_load_allocates(steps):
    allocator, file = create_file(pacer := await create_pacer(is_busy=True))
    allocator.release_file(file)
    await asyncio.sleep(SECONDS_PER_PAGE / 4)
    assert count_freed_pages(file) == 1
    next_file, size = allocator.create_file("next"), 13 * HUGE_PAGE_SIZE // 4
    download = asyncio.create_task(pacer.wait_for_bytes(size if "download" in steps else 0))
    if "copy" in steps:  # A copy reuses the page cache of a download.
        next_file.path.write_bytes(bytes(size))
    await asyncio.sleep(SECONDS_PER_PAGE / 2)
    assert count_freed_pages(file) == 4
    await download
    allocator.release_file(next_file)
    await allocator.finish_releases()


@use_virtual_time
async def test_mapped_file_does_not_delay_the_release_of_later_ones():
    allocator, mapped_file = create_file(await create_pacer(is_busy=True))
    memory, later_file = map_aligned_file(mapped_file.path, writable=False), allocator.create_file("later")
    later_file.path.write_bytes(b"\1" * (4 << 20))
    with later_file.path.open("rb") as later_content:
        for file in (mapped_file, later_file):
            allocator.release_file(file)
        await asyncio.sleep(10)
        assert memory.all() and not later_content.read(1)
    await allocator.finish_releases()
