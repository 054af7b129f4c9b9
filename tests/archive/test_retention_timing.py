"""log.retention deletes an event neither early nor much later, on the storage nodes and in the archive."""

import random
import time
from unittest.mock import AsyncMock

import pytest

from coengage.cli.node_files import override_config
from coengage.core.aggregates import RetentionRule, StoredAggregates
from coengage.core.clock import read_clock
from coengage.log.archive.archiver import Archiver
from coengage.log.maintenance import clock_gaps
from coengage.log.maintenance.clock_gaps import ClockGaps
from coengage.log.maintenance.compaction import Compactor
from coengage.log.metadata.catalog import read_catalog
from coengage.transport.cluster_clock import ClusterTime
from tests.support.archived_log import ALL_OFFSETS
from tests.support.waiting import wait_until_async

DAY_MS = 86_400_000


class FixedClock:
    def __init__(self, time_ms):
        self.time_ms = time_ms

    async def read_time(self):
        return ClusterTime(*[self.time_ms] * len(ClusterTime._fields))


async def apply_retention(log, time_ms, read_aggregates=None):
    """Act as a new leader at the cluster time `time_ms`, and return the remaining events."""
    config = override_config(log.config, log={"retention": "30d"}, build={"history_window": "28d"})
    log.clock = FixedClock(time_ms)
    log.compactor = Compactor(config, log.etcd, log.leader_condition, log.clock, read_aggregates=read_aggregates)
    await log.compact_log(ALL_OFFSETS)
    if (await read_catalog(log.etcd)).bundles:
        assert await log.maintain_archive(config=config, read_aggregates=read_aggregates) is None
    return await log.read_all_rows()


@pytest.mark.parametrize("is_archived", [False, True])
async def test_step_of_the_clocks_expires_nothing_but_elapsed_time_does(log, monkeypatch, is_archived):
    await (log.add_bundle if is_archived else log.append_merged_events)(100)
    now_ms = time.time_ns() // 1_000_000
    for day_count in 0, 40, 0:
        assert await apply_retention(log, now_ms + day_count * DAY_MS) == log.get_expected_rows()
    monkeypatch.setattr(clock_gaps, "read_clock", lambda: read_clock() + 31 * 86_400)
    assert await apply_retention(log, now_ms + 31 * DAY_MS) == []


@pytest.mark.parametrize("is_archived", [False, True])
async def test_expired_events_leave_a_segment_that_also_has_newer_ones(log, is_archived):
    async def append_later_events():
        await log.append_events(10, backfill=True)
        return (await read_catalog(log.etcd)).segments[-1].acknowledged_at > old_time_ms

    await log.append_events(100, backfill=True)
    old_time_ms = (await read_catalog(log.etcd)).segments[0].acknowledged_at
    await wait_until_async(append_later_events, "a later acknowledgement time")
    old_offset = (await read_catalog(log.etcd)).segments[-2].last_offset
    await (log.add_bundle if is_archived else log.append_merged_events)(10)
    rows = await apply_retention(log, old_time_ms + 30 * DAY_MS + 1)
    assert rows == log.get_expected_rows(after_offset=old_offset) != []


@pytest.mark.parametrize("seed", range(20))
def test_no_sequence_of_steps_and_reboots_overstates_an_age(seed):
    generator, retention_ms = random.Random(seed), 10 * DAY_MS
    state, true_ms, error_ms, events = ClockGaps(0, "0", 0.0), 0, 0, []
    for index in range(140):
        true_ms += generator.randrange(DAY_MS // 4, DAY_MS)
        has_faults = index < 100
        if has_faults and generator.random() < 0.2:
            error_ms = generator.choice([0, generator.randrange(-40, 40) * DAY_MS])
        boot_id = str(index) if has_faults and generator.random() < 0.1 else state.boot_id
        state = state.advance_time(true_ms + error_ms, boot_id, true_ms / 1000)
        events.append((true_ms, true_ms + error_ms))
        start_ms = state.subtract_age(retention_ms)
        assert all(time_ms >= start_ms for saved_ms, time_ms in events if true_ms - saved_ms < retention_ms)
    assert start_ms == state.time_ms - retention_ms


@pytest.mark.parametrize("is_archived", [False, True])
@pytest.mark.parametrize(
    ("window_days", "start_days", "after_offset", "is_kept"),
    [
        (28, -1, ALL_OFFSETS, True),
        (28, 1, 0, True),
        (28, 1, None, True),
        (14, -1, ALL_OFFSETS, True),
        (28, 1, ALL_OFFSETS, False),
        (56, -1, 0, False),
        (0, -1, 0, False),
    ],
)
async def test_newest_graphs_window_stays_unless_the_setting_was_lowered(
    log, monkeypatch, is_archived, window_days, start_days, after_offset, is_kept
):
    await (log.add_bundle if is_archived else log.append_merged_events)(100)
    monkeypatch.setattr(Archiver, "_maintain_checkpoint", AsyncMock())
    now_ms, epoch_ms = time.time_ns() // 1_000_000, window_days * DAY_MS // 32
    first_epoch = (now_ms + start_days * DAY_MS) // epoch_ms if epoch_ms else 0
    stored = StoredAggregates(RetentionRule(now_ms, {}, epoch_ms, first_epoch, after_offset=after_offset))
    rows = await apply_retention(log, now_ms + 31 * DAY_MS, AsyncMock(return_value=stored))
    assert rows == (log.get_expected_rows() if is_kept else [])
