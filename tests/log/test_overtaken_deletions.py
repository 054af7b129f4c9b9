"""Deletions without a write ID, and the events that arrive while they wait or scan."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.log.metadata.epoch import Epoch
from coengage.log.read.reader import SegmentReader
from coengage.log.write import user_scan
from coengage.log.write.deletion_locks import LOCKS_PREFIX, DeletionLock
from coengage.log.write.origin import WriteOrigin
from tests.support.event_log import FUTURE_MS
from tests.support.waiting import wait_until_async


@pytest.mark.parametrize("scan_state", ["large", "truncated", "failed"])
async def test_overtaken_deletion_is_refused_after_any_scan(log, monkeypatch, scan_state):
    async def append_after_scan(*arguments):
        result = await find_events(*arguments)
        patch.setattr(user_scan.UserScan, "find_events", find_events)
        await log.append_events(1, user_id="user", timestamp=FUTURE_MS, backfill=True)
        if scan_state == "truncated":
            patch.setattr(user_scan, "MAX_SCAN_BYTES", 0)
        if scan_state == "failed":
            patch.setattr(SegmentReader, "_fetch_blocks", AsyncMock(side_effect=UnavailableError("no copy")))
        return result

    find_events = user_scan.UserScan.find_events
    await log.append_events(1, user_id="other", timestamp=FUTURE_MS)
    with monkeypatch.context() as patch:
        patch.setattr(log.writer._deletion_queue, "_max_batch_age", 120)
        patch.setattr("coengage.log.write.pending_deletions._LOCK_TIMEOUT", 0)  # As if the server were paused.
        patch.setattr(user_scan, "_estimate_size", lambda *_: 5 << 20 if scan_state == "large" else 1)
        patch.setattr(user_scan.UserScan, "find_events", append_after_scan)
        with pytest.raises(UnavailableError, match="while the request waited"):
            await log.writer.append_deletions(["user"], origin=WriteOrigin(read_clock() - 5))
    assert await log.read_all_rows() == log.get_expected_rows()


async def test_event_waits_beyond_the_lock_timeout_while_a_scan_advances(log, monkeypatch):
    async def has_renewed_lock():
        items = (await log.etcd.range(LOCKS_PREFIX, prefix=True)).items
        return any(item.mod_revision != log.writer._deletion_queue._lock.revision for item in items)

    async def append_during_scan(*arguments):
        monkeypatch.setattr(user_scan.UserScan, "find_events", find_events)
        await wait_until_async(has_renewed_lock, "the lock of the pending deletion")
        tasks.append(asyncio.create_task(log.append_events(1, user_id="user", timestamp=FUTURE_MS, backfill=True)))
        await asyncio.wait(tasks, timeout=1.5)
        return await find_events(*arguments)

    tasks, find_events = [], user_scan.UserScan.find_events
    monkeypatch.setattr("coengage.log.write.pending_deletions._LOCK_TIMEOUT", 60.0)
    monkeypatch.setattr(log.writer._deletion_queue, "_max_batch_age", 120)
    monkeypatch.setattr(user_scan.UserScan, "find_events", append_during_scan)
    assert await log.writer.append_deletions(["user"], origin=WriteOrigin(read_clock() - 5)) < await tasks[0]


async def test_new_locks_do_not_starve_a_commit_of_events(log, monkeypatch):
    async def commit_after_new_lock(*arguments):
        assert len(tasks) < 10, "each transaction was rejected"
        now_ms = log.writer.clock.convert_time(read_clock()).latest_ms
        tasks.append(asyncio.create_task(DeletionLock(log.etcd).lock_users(user_ids, 0, now_ms, 0.5)))
        await asyncio.wait(tasks, timeout=0.5)
        return await commit_segment(*arguments)

    tasks, commit_segment, user_ids = [], Epoch.commit_segment, log.generate_events(1, "other")["user_id"]
    monkeypatch.setattr("coengage.log.write.deletion_locks._PRIORITY_TIMEOUT", 60.0, raising=False)
    monkeypatch.setattr(Epoch, "commit_segment", commit_after_new_lock)
    assert await log.append_events(1, user_id="user", backfill=True) > 0
    await asyncio.wait_for(asyncio.gather(*tasks), 30)


async def test_deletion_removes_the_priority_of_a_failed_writer(log):
    await log.etcd.put("/log/event-commit-priority", b"")
    await log.delete_user("user")
    assert await log.etcd.get("/log/event-commit-priority") is None
