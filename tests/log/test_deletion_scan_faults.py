"""Deletions beside an unavailable archive, other deletions and backups."""

import asyncio
import functools
from unittest.mock import AsyncMock

import pytest

from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.core.write_ids import generate_write_id
from coengage.events.timestamps import get_time_ms
from coengage.log.maintenance.deletion_completion import DeletionCompleter
from coengage.log.read.reader import SegmentReader
from coengage.log.write import user_scan
from coengage.log.write.deletion_locks import DeletionLock, read_exclusive_locks
from coengage.log.write.origin import WriteOrigin
from tests.log.test_deletion_scans import count_locks, delete_without_scan, wait_for_lock_count
from tests.support.archived_log import open_empty_log
from tests.support.backups import back_up, empty_log, read_backup_events, restore
from tests.support.cluster_storage import StorageCluster
from tests.support.event_log import FUTURE_MS
from tests.support.waiting import wait_until_async


def complete_deletions(log):
    return DeletionCompleter(log.config, log.etcd, log.files, log.clock).complete_deletions()


async def test_completion_waits_for_an_unmounted_archive(tmp_path):
    (archive := tmp_path / "archive").mkdir()
    with StorageCluster(tmp_path, config={"log": {"archive": str(archive)}}) as storage:
        async with open_empty_log(storage.config) as log:
            events = log.generate_events(1, "user", timestamp=FUTURE_MS)
            await log.writer.append_events(events, backfill=True)
            await log.add_bundle(10)
            mounted_directory = archive.rename(tmp_path / "mounted")
            archive.mkdir()
            await log.delete_user("user")
            with pytest.raises(UnavailableError, match="every node must reach the same directory"):
                await complete_deletions(log)
            mounted_directory.replace(archive)
            await complete_deletions(log)
            await log.writer.append_events(events)
            assert await log.read_all_rows() == log.get_expected_rows()


@pytest.mark.parametrize("concurrent_step", [None, "merge", "completion"])
async def test_backup_lists_the_events_of_an_incomplete_deletion(log, tmp_path, monkeypatch, concurrent_step):
    async def fetch_after_step(reader, group, is_bulk):
        if concurrent_step == "completion" or (concurrent_step == "merge" and is_bulk):
            monkeypatch.setattr(SegmentReader, "_fetch_blocks", fetch_blocks)
            await (log.compact_log() if is_bulk else complete_deletions(log))
            await log.collect_garbage()
        return await fetch_blocks(reader, group, is_bulk)

    events, fetch_blocks = await delete_without_scan(log, monkeypatch), SegmentReader._fetch_blocks
    await log.append_events(2, user_id="user", timestamp=FUTURE_MS, event_types=["purchase"])
    monkeypatch.setattr(SegmentReader, "_fetch_blocks", fetch_after_step)
    await back_up(log, tmp_path)
    await empty_log(log)
    await restore(log, tmp_path)
    await log.writer.append_events(events)
    assert len(await log.read_all_rows()) == len(read_backup_events(tmp_path)) == 2


@pytest.mark.parametrize("has_write_id", [False, True])
async def test_deletion_that_has_waited_ends_its_scan_before_its_deadline(log, monkeypatch, has_write_id):
    async def stall_once(*_):
        results = [UnavailableError("stalled")] * 2 + [[]] * 2  # The check for overtaking events selects no bundle.
        monkeypatch.setattr(user_scan, "expand_bundles", AsyncMock(side_effect=results[0] if has_write_id else results))
        await asyncio.Event().wait()

    monkeypatch.setattr(user_scan, "expand_bundles", stall_once)
    monkeypatch.setattr(user_scan, "_SCAN_TIMEOUT", 30)
    monkeypatch.setattr(user_scan, "_COMMIT_SECONDS", 20)
    monkeypatch.setattr(log.writer._deletion_queue, "_max_batch_age", 60)
    origin = WriteOrigin(read_clock() - 35, generate_write_id(get_time_ms() + 90_000) if has_write_id else "")
    offset = await log.writer.append_deletions(["user"], origin=origin)
    assert list((await user_scan.read_incomplete_offsets(log.etcd)).values()) == [offset]


async def test_deletion_without_a_write_id_of_an_active_user_can_wait_for_another(log, monkeypatch):
    async def append_during_scan(*arguments):
        monkeypatch.setattr(user_scan.UserScan, "find_events", find_events)
        tasks.append(asyncio.create_task(log.writer.append_deletions(["user"], origin=WriteOrigin(read_clock() - 5))))
        await wait_for_lock_count(log, {2})
        tasks.append(asyncio.create_task(log.append_events(1, user_id="user", timestamp=FUTURE_MS)))
        await asyncio.wait(tasks[1:], timeout=0.5)
        return await find_events(*arguments)

    tasks, find_events = [], user_scan.UserScan.find_events
    monkeypatch.setattr("coengage.log.write.deletion_queue._LOCK_TIMEOUTS", [60.0])
    monkeypatch.setattr("coengage.log.write.pending_deletions._LOCK_TIMEOUT", 60.0)
    monkeypatch.setattr(log.writer._deletion_queue, "_max_batch_age", 60)
    monkeypatch.setattr(user_scan.UserScan, "find_events", append_during_scan)
    await log.writer.append_deletions(["other"], origin=WriteOrigin(write_id=generate_write_id(get_time_ms() + 90_000)))
    assert await tasks[0] < await tasks[1]


@pytest.mark.parametrize("backfill", [False, True])
async def test_deletion_without_a_write_id_of_an_active_user_survives_a_slow_scan(log, monkeypatch, backfill):
    async def stall_first_scan(*arguments):
        if not tasks:
            await wait_for_lock_count(log, {2})
            tasks.append(
                asyncio.create_task(log.append_events(1, user_id="user", timestamp=FUTURE_MS, backfill=backfill))
            )
            for _ in range(3):  # The first shares the group of the locked batch.
                other_event = log.append_events(1, user_id="other", timestamp=FUTURE_MS)
                other_offsets.append(await asyncio.create_task(other_event))
            await asyncio.wait(tasks, timeout=5)
            await wait_until_async(functools.partial(has_renewed_lock, get_time_ms()), "a renewal of the lock")
            is_renewed.set()
        return await scan_log(*arguments)

    async def has_renewed_lock(min_time_ms):
        return any(lock.created_at_ms > min_time_ms for lock in await read_exclusive_locks(log.etcd, log.writer.clock))

    tasks, other_offsets, is_renewed, scan_log = [], [], asyncio.Event(), user_scan.UserScan._scan_log
    monkeypatch.setattr(user_scan, "_SCAN_TIMEOUT", 60)
    monkeypatch.setattr("coengage.log.write.pending_deletions._LOCK_TIMEOUT", 60.0)
    for queue in log.writer._deletion_queue, log.writer._live_queue:
        monkeypatch.setattr(queue, "_max_batch_age", 120)
    monkeypatch.setattr(user_scan.UserScan, "_scan_log", stall_first_scan)
    offset = await log.writer.append_deletions(["user"], origin=WriteOrigin(read_clock() - 5))
    assert is_renewed.is_set() and other_offsets[2] < offset < await tasks[0]
    assert await log.read_all_rows() == log.get_expected_rows()


@pytest.mark.parametrize("backfill", [False, True])
async def test_events_remove_an_exclusive_lock_that_is_not_renewed(log, backfill):
    user_ids = log.generate_events(1, "user")["user_id"]
    await DeletionLock(log.etcd, is_exclusive=True).lock_users(user_ids, 0, get_time_ms(), 1.0)
    await log.append_events(1, user_id="user", timestamp=FUTURE_MS, backfill=backfill)
    assert await count_locks(log) == 0


async def test_locked_batch_is_refused_alone_before_its_deadline(log, monkeypatch):
    monkeypatch.setattr("coengage.log.write.writer._MIN_COMMIT_SECONDS", 60)
    monkeypatch.setattr("coengage.log.write.deletion_locks._MAX_AGE_MS", 600_000)
    user_ids = log.generate_events(1, "user")["user_id"]
    await DeletionLock(log.etcd, is_exclusive=True).lock_users(user_ids, 0, get_time_ms(), 600)
    appends = (log.append_events(1, user_id=user_id, timestamp=FUTURE_MS) for user_id in ("first", "user", "last"))
    first_offset, refusal, last_offset = await asyncio.gather(*appends, return_exceptions=True)
    assert "is being deleted" in str(refusal) and first_offset == last_offset > 0
