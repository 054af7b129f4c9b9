"""A deletion lists every saved event with a later timestamp, whenever that was saved and however large the log is."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from coengage.core.clock import SteadyClock, read_clock
from coengage.core.errors import UnavailableError
from coengage.events.timestamps import get_time_ms
from coengage.log.maintenance.deletion_completion import DeletionCompleter
from coengage.log.maintenance.erasure import read_erasure_state
from coengage.log.metadata.catalog import read_catalog
from coengage.log.read.reader import SegmentReader
from coengage.log.tail.tailer import LogTailer
from coengage.log.write.deletion_locks import LOCKS_PREFIX, DeletionLock
from coengage.log.write.origin import WriteOrigin
from coengage.log.write.user_scan import UserScan, read_incomplete_offsets
from tests.log.test_tailer import run_consumer
from tests.support.event_log import FUTURE_MS, start_maintenance
from tests.support.waiting import wait_until_async


async def count_locks(log):
    return len((await log.etcd.range(LOCKS_PREFIX, prefix=True)).items)


async def wait_for_lock_count(log, expected_counts):
    async def has_expected_count():
        return await count_locks(log) in expected_counts

    await wait_until_async(has_expected_count, f"a lock count in {expected_counts}")


async def delete_without_scan(log, monkeypatch):
    """Return the events with future timestamps that the deletion has missed."""
    monkeypatch.setattr("coengage.log.write.user_scan.MAX_SCAN_BYTES", 0)
    events = log.generate_events(6, "user", event_types=["click"], timestamp=FUTURE_MS)
    await log.writer.append_events(events[:3])
    await log.compact_log()
    await log.writer.append_events(events[3:])
    await log.delete_user("user")
    return events


async def test_controller_completes_a_deletion_before_erasure(log, monkeypatch):
    events = await delete_without_scan(log, monkeypatch)
    await log.append_events(2, user_id="user", timestamp=FUTURE_MS, event_types=["purchase"])
    await log.writer.append_events(events[::2])
    for _ in range(4):
        await log.compact_log()
    assert (await read_erasure_state(log.etcd)).target_offset == 0
    async with start_maintenance(log), asyncio.timeout(60):
        while await read_incomplete_offsets(log.etcd):
            await asyncio.sleep(0.05)
    for _ in range(2):
        await log.writer.append_events(events)
        await log.append_events(1, user_id="user", timestamp=10**12)  # The amendment must not supersede the deletion.
        assert await log.read_all_rows() == log.get_expected_rows() != []
        await log.compact_log()
    async with asyncio.timeout(60):
        while len(await log.reader.read_rows((await read_catalog(log.etcd)).event_segments)) > 2:
            await log.compact_log()


async def test_completion_rereads_a_segment_that_a_merge_has_replaced(log, monkeypatch):
    async def fetch_after_merge(reader, group, is_bulk):
        if is_bulk and not merges:
            merges.append(await log.compact_log())
            await log.collect_garbage()
        return await fetch_blocks(reader, group, is_bulk)

    events, merges, fetch_blocks = await delete_without_scan(log, monkeypatch), [], SegmentReader._fetch_blocks
    monkeypatch.setattr(SegmentReader, "_fetch_blocks", fetch_after_merge)
    completer = DeletionCompleter(log.config, log.etcd, log.files, log.clock)
    with pytest.raises(UnavailableError):
        await completer.complete_deletions()
    await completer.complete_deletions()
    await log.writer.append_events(events)
    assert await log.read_all_rows() == []


@pytest.mark.parametrize("backfill", [False, True])
async def test_event_that_arrives_during_a_deletion_follows_it(log, monkeypatch, backfill):
    async def append_after_scan(*arguments):
        result = await find_events(*arguments)
        await log.append_events(1, user_id="other", timestamp=FUTURE_MS, backfill=backfill)
        tasks.append(asyncio.create_task(log.append_events(1, user_id="user", timestamp=FUTURE_MS, backfill=backfill)))
        await asyncio.wait(tasks, timeout=0.3)
        return result

    tasks, find_events = [], UserScan.find_events
    monkeypatch.setattr("coengage.log.write.deletion_queue._LOCK_TIMEOUTS", [60.0])
    monkeypatch.setattr(UserScan, "find_events", append_after_scan)
    assert await log.writer.append_deletions(["user"]) < await tasks[0]
    assert await log.read_all_rows() == log.get_expected_rows()
    await wait_for_lock_count(log, {0})


async def test_stalled_deletion_without_a_write_id_does_not_erase_a_later_event(log, monkeypatch):
    async def append_after_scan(*arguments):
        result = await find_events(*arguments)
        monkeypatch.setattr(UserScan, "find_events", find_events)
        await asyncio.sleep(0.5)  # The relay dates the event before it waits for the lock.
        await log.append_events(1, user_id="user", timestamp=FUTURE_MS)
        return result

    find_events = UserScan.find_events
    monkeypatch.setattr(UserScan, "find_events", append_after_scan)
    monkeypatch.setattr("coengage.log.write.pending_deletions._LOCK_TIMEOUT", 0)  # As if the server were paused.
    with pytest.raises(UnavailableError, match="a later event of the user"):
        await log.delete_user("user")
    assert await log.read_all_rows() == log.get_expected_rows()
    await wait_for_lock_count(log, {0})


@pytest.mark.parametrize(("user_id", "age_ms"), [("user", 0), ("other", 60_000)])
async def test_events_remove_the_lock_of_a_failed_server(log, user_id, age_ms):
    user_ids = log.generate_events(1, "user")["user_id"]
    await DeletionLock(log.etcd).lock_users(user_ids, 0, get_time_ms() - age_ms, 0.1)
    await log.append_events(1, user_id=user_id, timestamp=FUTURE_MS)
    assert await count_locks(log) == 0


async def test_deletion_refuses_only_the_overtaken_batch_of_a_live_group(log):
    await log.append_events(1, user_id="other")
    origin = WriteOrigin(read_clock() - 1)
    await log.delete_user("user")
    writes = ("user", origin), ("other", origin), ("user", WriteOrigin(read_clock() + 1))
    refusal, *offsets = await asyncio.gather(
        *(
            log.writer.append_events(log.generate_events(1, user, timestamp=FUTURE_MS), origin=origin)
            for user, origin in writes
        ),
        return_exceptions=True,
    )
    assert "was deleted while the request waited" in str(refusal) and offsets[0] == offsets[1] > 0


async def test_tailer_applies_an_amendment_without_deleting_the_returning_user(log, monkeypatch):
    events = await delete_without_scan(log, monkeypatch)
    await log.append_events(2, user_id="user", timestamp=FUTURE_MS, event_types=["purchase"])
    async with (
        LogTailer(log.config, log.etcd, log.files, SteadyClock.start()) as tailer,
        run_consumer(tailer) as consumer,
    ):
        await consumer.wait_for_rows()
        await DeletionCompleter(log.config, log.etcd, log.files, log.clock).complete_deletions()
        await log.writer.append_events(events)
        assert await consumer.wait_for_rows() == log.get_expected_rows()
        assert consumer.deleted_ids == ["user"] and not consumer.subscription._is_obsolete


async def test_failed_deletions_leave_at_most_one_lock(log, monkeypatch):
    monkeypatch.setattr(log.writer._uploader, "upload_file", AsyncMock(side_effect=UnavailableError("disks are full")))
    for _ in range(3):
        with pytest.raises(UnavailableError, match="disks are full"):
            await log.delete_user("user")
    await wait_for_lock_count(log, {0, 1})
