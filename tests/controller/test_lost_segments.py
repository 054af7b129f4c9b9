"""Builds after the log has lost events, or while some are unreadable."""

from dataclasses import replace

import msgspec
import pytest

from coengage.config import parse_config
from coengage.core.errors import UnavailableError
from coengage.log.metadata.losses import Loss
from coengage.publication.progress import BuildError
from coengage.roles.controller.aggregate_update import sum_read_rows
from tests.controller.test_aggregates import Builder, append_day
from tests.support.memory_log import MemoryCut, MemoryLog

CONFIG = parse_config({"build": {"event_budget": 100_000}})


@pytest.fixture
def builder(tmp_path):
    """It has built three segments of 2,000 events."""
    builder = Builder(tmp_path, MemoryLog())
    builder.update_aggregates(CONFIG, [append_day(builder.log, day) for day in range(3)][-1])
    return builder


def test_aggregates_with_more_events_than_the_log_are_discarded(builder):
    del builder.log.tables[next(iter(builder.log.tables))]
    builder.update_aggregates(CONFIG, append_day(builder.log, 3))
    assert len(builder.read_graph_events()) == builder.cut.row_count == 6000


def test_recorded_loss_discards_the_aggregates_once_and_stays_in_the_totals(builder, monkeypatch):
    log, create_cut = builder.log, builder.log.create_cut
    del log.tables[segment := next(iter(log.tables))]
    now_ms = append_day(log, 2)  # These retries keep the log's row count at that of the aggregates.
    loss = Loss(segment.record_type, 2000, segment.last_offset, segment.acknowledged_at, log.offset)
    monkeypatch.setattr(log, "create_cut", lambda *arguments: replace(create_cut(*arguments), losses=[loss]))
    for expects_reads in True, False:
        builder.update_aggregates(CONFIG, now_ms)
        assert (len(builder.read_graph_events()), bool(log.reads)) == (4000, expects_reads)
        assert sum_read_rows(builder.cut, builder.aggregates).lost_count == 2000


def test_overdue_reread_omits_only_the_damaged_block(builder, monkeypatch):
    def read_rows(cut, slots):
        for segment, rows in zip(cut.event_segments, read_all_rows(cut, slots), strict=True):
            if segment.first_offset != 2:
                yield rows
            elif not cut.skip_damaged:
                raise BuildError("merge", "a block fails its checksum")

    read_all_rows, builder.aggregates = MemoryCut.read_rows, None
    with monkeypatch.context() as patch:
        patch.setattr(MemoryCut, "read_rows", read_rows)
        builder.update_aggregates(CONFIG, now_ms := append_day(builder.log, 3), is_overdue=True)
    assert (len(builder.read_graph_events()), builder.aggregates.unread_offset) == (6000, 3)
    builder.update_aggregates(CONFIG, now_ms)
    assert (len(builder.read_graph_events()), builder.aggregates.unread_offset) == (8000, 0)


def test_no_task_reads_a_stalled_archive(builder, monkeypatch):
    def check_archive(_):
        raise UnavailableError("log.archive has not answered")

    log, builder.aggregates = builder.log, None
    bundle = msgspec.structs.replace(segment := next(iter(log.tables)), name="bundle-1/1.index")
    log.tables = {bundle: log.tables.pop(segment)} | log.tables
    monkeypatch.setattr(MemoryCut, "check_archive", check_archive, raising=False)
    now_ms = append_day(log, 3)
    with pytest.raises(BuildError, match="has not answered"):
        builder.update_aggregates(CONFIG, now_ms)
    builder.update_aggregates(CONFIG, now_ms, is_overdue=True)
    assert bundle not in dict(log.reads)
    assert (len(builder.read_graph_events()), builder.aggregates.unread_offset) == (6000, 1)


@pytest.mark.parametrize("is_outage", [False, True])
def test_deletion_without_new_events_is_published_behind_damage_but_not_an_outage(builder, monkeypatch, is_outage):
    def read_rows(cut, slots):
        if cut.event_segments and (is_outage or not cut.skip_damaged):
            raise BuildError("merge", "a block is unreadable")
        return read_all_rows(cut, slots)

    read_all_rows, builder.aggregates = MemoryCut.read_rows, None
    monkeypatch.setattr(MemoryCut, "read_rows", read_rows)
    user_ids = [user_id for rows in builder.log.tables.values() for user_id in rows["user_id"].to_pylist()]
    builder.log.delete_user(user_ids[0], now_ms := builder.cut.cut_time_ms)
    if is_outage:
        with pytest.raises(BuildError, match="unreadable"):
            builder.update_aggregates(CONFIG, now_ms, is_overdue=True)
    else:
        builder.update_aggregates(CONFIG, now_ms, is_overdue=True)
        assert len(builder.read_graph_events()) == len(user_ids) - user_ids.count(user_ids[0])
