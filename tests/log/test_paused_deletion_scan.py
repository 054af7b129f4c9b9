"""A pause during a deletion's scan must not count as a log that is too large to read."""

import asyncio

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
