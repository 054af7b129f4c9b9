"""A subscription of a version that is no longer retained reports that the log has lost records that it needs."""

import asyncio

import pytest

from coengage.cli.node_files import override_config
from coengage.core.clock import SteadyClock, read_clock
from coengage.log.tail.tailer import LogTailer
from tests.support.event_log import ALL_SLOTS, run_in_background
from tests.support.waiting import wait_until_async


@pytest.mark.parametrize("record_type", ["deletion", "event"])
@pytest.mark.parametrize("is_paused", [True, False], ids=["paused", "current"])
async def test_subscription_is_obsolete_only_if_it_has_missed_a_record(log, record_type, is_paused):
    reads, pause = [], asyncio.Lock()

    async def apply_chunk(chunk):
        if chunk.read_at is not None:
            reads.append(chunk)
            async with pause:
                pass

    async def wait_for_read(min_time):
        async def has_read():
            return reads and reads[-1].read_at >= min_time

        reads.clear()
        await wait_until_async(has_read, "a read of the log")

    async with LogTailer(
        override_config(log.config, serving={"pool_window": "1ms"}), log.etcd, log.files, SteadyClock.start()
    ) as tailer:
        subscription = tailer.subscribe(ALL_SLOTS, (await log.add_bundle(10)).last_offset)
        async with run_in_background(subscription.run(apply_chunk)):
            if is_paused:
                await pause.acquire()
            await wait_for_read(0)
            offset = await (
                log.append_merged_events(10) if record_type == "event" else log.writer.append_deletions(["user-1"])
            )
            if not is_paused:
                await wait_for_read(read_clock())
            await log.compact_log(offset)
            assert await log.maintain_archive() is None
            if is_paused:
                pause.release()
            await wait_for_read(read_clock())
    assert reads[-1].is_obsolete == is_paused
