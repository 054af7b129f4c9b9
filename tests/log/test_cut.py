import asyncio
import functools
import time

import pytest

from coengage.cli.node_files import override_config
from coengage.core.aggregates import RetentionRule
from coengage.core.errors import UnavailableError
from coengage.core.slots import get_shard_slots
from coengage.etcd.client import Range
from coengage.events.checksum import format_checksum, hash_events
from coengage.log.maintenance.compaction import Compactor
from coengage.log.metadata.catalog import read_catalog
from coengage.log.read import cut as cut_module
from coengage.log.read.cut import open_cut
from tests.support.clocks import shift_clock
from tests.support.event_log import LEADER_KEY, read_cut
from tests.support.waiting import wait_until_async


async def test_cut_is_unchanged_by_later_writes_and_compaction(log, monkeypatch):
    async def compact_after_reading(etcd):
        catalog = await read_catalog(etcd)
        await log.compact_log()
        await log.collect_garbage()
        return catalog

    monkeypatch.setattr("coengage.log.metadata.catalog.Range", functools.partial(Range, page_size=2))
    monkeypatch.setattr(cut_module, "read_catalog", compact_after_reading)
    for row_count in (2000, 3, 600):
        await log.append_events(row_count, backfill=row_count == 3)
    await log.delete_user("user-1")
    offset = await log.append_events(2, user_id="user-1")
    expected_rows = {slots: log.get_expected_rows(slots) for slots in (get_shard_slots(index, 5) for index in range(5))}
    async with open_cut(log.config, log.etcd, log.leader_condition, 0) as cut:
        assert offset <= cut.log_offset < await log.append_events(100)
        await log.delete_user("user-2")
        await log.compact_log()
        await log.collect_garbage()
        assert {slots: await read_cut(cut, slots) for slots in expected_rows} == expected_rows
    await wait_until_async(log.has_only_committed_files, "removal of the unpinned files")
    assert await log.read_all_rows() == log.get_expected_rows()


async def test_descriptors_keep_the_committed_totals_through_merges_and_erasure(log):
    row_count = checksum = 0
    for user in range(10):
        events = log.generate_events(600, timestamp=1)
        row_count, checksum = row_count + 2 * len(events), checksum + 2 * int(hash_events(events).sum())
        for is_backfill in False, True:
            await log.writer.append_events(events, backfill=is_backfill)
        await log.delete_user(f"user-{user}")
        await log.compact_log()
    segments = (await read_catalog(log.etcd)).event_segments
    assert len(segments) < 10 and sum(segment.row_count for segment in segments) < row_count
    assert sum(segment.committed_rows.row_count for segment in segments) == row_count
    assert format_checksum(sum(segment.committed_rows.checksum for segment in segments)) == format_checksum(checksum)


async def test_history_window_never_starts_after_the_published_cut(log):
    offsets = [await log.append_events(50) for _ in range(3)]
    await log.compact_log()
    await asyncio.sleep(0.01)
    for window, published_offset, after_offset in [
        ("1ms", 0, 0),
        ("1ms", offsets[0], offsets[0]),
        ("1h", offsets[2], 0),
    ]:
        config = override_config(log.config, build={"history_window": window})
        async with open_cut(config, log.etcd, log.leader_condition, published_offset) as cut:
            assert await read_cut(cut) == log.get_expected_rows(after_offset=after_offset)


@pytest.mark.parametrize("is_restored", [False, True])
async def test_backdated_cut_has_the_window_of_the_published_cut(log, is_restored):
    first_offset = await log.append_events(50)
    await asyncio.sleep(0.5)
    last_offset = await log.append_events(50)
    time_ms = (await read_catalog(log.etcd)).event_segments[-1].acknowledged_at
    await asyncio.sleep(0.5)
    first_epoch, after_offset = (time_ms, last_offset) if is_restored else (time_ms + 99, first_offset)
    rule = RetentionRule(time_ms + 100, {}, 1, first_epoch, after_offset=after_offset)
    config = override_config(log.config, build={"history_window": "1ms"})
    async with open_cut(config, log.etcd, log.leader_condition, last_offset, rule) as cut:
        assert cut.is_backdated and await read_cut(cut) == log.get_expected_rows(after_offset=first_offset)


async def test_controller_with_its_clock_ahead_expires_nothing(log, monkeypatch):
    config = override_config(log.config, build={"history_window": "1h"}, log={"retention": "1h"})
    log.compactor = Compactor(config, log.etcd, log.leader_condition, log.clock)
    offset, time_ms = await log.append_events(10), 1000 * time.time()
    shift_clock(monkeypatch, 36_000)
    await log.compact_log(offset)
    async with open_cut(config, log.etcd, log.leader_condition, offset) as cut:
        assert await read_cut(cut) == log.get_expected_rows()
        assert cut.cut_time_ms == pytest.approx(time_ms, abs=60_000)


async def test_former_leader_can_neither_cut_nor_compact(log):
    await log.append_events(10)
    segments = (await read_catalog(log.etcd)).segments
    await log.etcd.put(LEADER_KEY, b"successor")
    with pytest.raises(UnavailableError, match="no longer the leader"):
        await log.read_all_rows()
    await log.compact_log()
    assert (await read_catalog(log.etcd)).segments == segments
    await wait_until_async(log.has_only_committed_files, "removal of the rejected merges")
