import pytest

from coengage.log.read import range_summary
from coengage.log.read.retractions import EventRange


async def test_count_is_exact_within_the_read_limit_and_estimated_beyond(log, monkeypatch):
    async def count_events(events):
        summary = await range_summary.summarize_range(log.config, log.etcd, log.files, events)
        return summary.event_count, summary.is_estimate

    assert await count_events(EventRange()) == (0, False)
    offsets = [await log.append_events(3000, backfill=backfill) for backfill in (False, True, False)]
    await log.compact_log()
    assert await count_events(EventRange(offsets[1])) == (6000, False)
    assert await count_events(EventRange(backfill_only=True)) == (3000, False)
    monkeypatch.setattr(range_summary, "MAX_READ_ROWS", 2000)
    assert await count_events(EventRange(offsets[1])) == (pytest.approx(6000, rel=0.1), True)
