"""A pause or an overload during a deletion's scan must not count as a log that is too large to read."""

import asyncio
import math

import pytest

from coengage.core.errors import UnavailableError
from coengage.log.write import user_scan
from tests.support.event_log import FUTURE_MS


async def test_retry_restores_nothing_after_a_scan_that_timed_out_once(log, monkeypatch):
    async def stall_once(*_):
        monkeypatch.setattr(user_scan, "read_catalog", read_catalog)
        await asyncio.Event().wait()

    events, read_catalog = log.generate_events(1, "user", timestamp=FUTURE_MS), user_scan.read_catalog
    await log.writer.append_events(events)
    monkeypatch.setattr(user_scan, "read_catalog", stall_once)
    monkeypatch.setattr(user_scan, "_SCAN_TIMEOUT", 0.1)
    monkeypatch.setattr(user_scan, "_RESCAN_TIMEOUT", 60)
    await log.writer.append_deletions(["user"])
    await log.writer.append_events(events)
    assert await log.read_all_rows() == []


async def test_small_scan_that_times_out_fails_its_deletion_instead_of_missing_events(log, monkeypatch):
    async def stall(*_):
        await asyncio.Event().wait()

    await log.writer.append_events(events := log.generate_events(1, "user", timestamp=FUTURE_MS))
    with monkeypatch.context() as patch:
        patch.setattr(user_scan, "expand_bundles", stall)
        patch.setattr(user_scan, "_SCAN_TIMEOUT", 0.1)
        patch.setattr(user_scan, "_RESCAN_TIMEOUT", 0.1)
        with pytest.raises(UnavailableError, match="send the deletion again"):
            await log.writer.append_deletions(["user"])
    await log.writer.append_deletions(["user"])
    await log.writer.append_events(events)
    assert await log.read_all_rows() == []


async def test_scan_continues_beyond_its_timeout_while_it_makes_progress(log, monkeypatch):
    async def read_slowly(reader, segments):
        async for group in read_groups(reader, segments):
            for _ in range(25):
                await asyncio.sleep(0.2)
                yield group[0], group[1][:0]
            yield group

    await log.writer.append_events(events := log.generate_events(1, "user", timestamp=FUTURE_MS))
    scan, read_groups = user_scan.UserScan(log.config, log.etcd, log.files), user_scan.SegmentReader.read_groups
    monkeypatch.setattr(user_scan.SegmentReader, "read_groups", read_slowly)
    result = await scan.find_events(events["user_id"].combine_chunks(), 0, 0, math.inf)
    assert result.is_complete and len(result.events) == 1
