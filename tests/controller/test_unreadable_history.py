"""The controller reaches the archive, but the workers can't read its segments."""

import contextlib
from dataclasses import replace
from unittest.mock import Mock

import msgspec
import pyarrow as pa
import pytest

from coengage.core.errors import UnavailableError
from coengage.log.format.records import RecordType
from coengage.log.read.retractions import EventRange, Retraction, exclude_retracted_segments
from coengage.publication.progress import BuildError
from tests.controller.test_aggregates import Builder, append_day
from tests.controller.test_event_copies import create_config
from tests.controller.test_unused_types import append_impressions
from tests.controller.test_unused_types import create_config as create_impression_config
from tests.support.graph_reference import ACKNOWLEDGED_AT, create_topic_events
from tests.support.memory_log import MemoryCut, MemoryLog, describe_segment


def test_only_new_events_publish_a_graph_without_most_rows(tmp_path, monkeypatch):
    def read_newest_rows(cut, slots):
        segments = [segment for segment in cut.event_segments if segment.last_offset >= offset]
        if len(segments) < len(cut.event_segments) and not cut.skip_damaged:
            raise BuildError("merge", "log.archive lacks a file")
        return read_rows(replace(cut, event_segments=segments), slots)

    builder, config = Builder(tmp_path, log := MemoryLog()), create_config(100_000)
    builder.update_aggregates(config, now_ms := max(append_day(log, day) for day in range(4)))
    offset, read_rows = log.offset, MemoryCut.read_rows
    log.retract_events(EventRange(offset, offset))
    monkeypatch.setattr(MemoryCut, "read_rows", read_newest_rows)
    with pytest.raises(BuildError, match="cannot read most rows"):
        builder.update_aggregates(config, now_ms, is_overdue=True)
    builder.update_aggregates(config, append_day(log, 4), is_overdue=True)
    assert builder.aggregates.unread_offset > 0
    assert builder.aggregates.event_count > 0


@pytest.mark.parametrize(("has_unpublished_rows", "is_unmounted"), [(False, False), (True, False), (True, True)])
def test_retraction_in_an_outage_publishes_no_empty_graph(tmp_path, monkeypatch, has_unpublished_rows, is_unmounted):
    def read_local_rows(cut, slots):
        if any(segment.is_bundle for segment in cut.event_segments):
            raise BuildError("merge", "cannot use log.archive")
        return read_rows(cut, slots)

    builder, config = Builder(tmp_path, log := MemoryLog()), create_config(100_000)
    append_day(log, 0)
    log.tables = {msgspec.structs.replace(key, name="bundle-1/1.index"): rows for key, rows in log.tables.items()}
    builder.update_aggregates(config, now_ms := append_day(log, 1))
    offset, read_rows = log.offset, MemoryCut.read_rows
    if has_unpublished_rows:
        now_ms = append_day(log, 2)
    log.retract_events(EventRange(offset, log.offset))
    monkeypatch.setattr(MemoryCut, "read_rows", read_local_rows)
    archive_error = UnavailableError("no valid owner.json") if is_unmounted else None
    monkeypatch.setattr(MemoryCut, "check_archive", Mock(side_effect=archive_error))
    with pytest.raises(BuildError, match="no valid owner" if is_unmounted else "cannot read most rows"):
        builder.update_aggregates(config, now_ms, is_overdue=True)
    builder.update_aggregates(config, append_day(log, 3), is_overdue=True)
    assert builder.aggregates.event_count > 0


def fail_first_segment(monkeypatch):
    def read_later_rows(cut, slots):
        segments = [segment for segment in cut.event_segments if segment.first_offset > 1]
        if segments != cut.event_segments and not cut.skip_damaged:
            raise BuildError("merge", "log.archive lacks a file")
        return read_rows(replace(cut, event_segments=segments), slots)

    read_rows = MemoryCut.read_rows
    monkeypatch.setattr(MemoryCut, "read_rows", read_later_rows)


@pytest.mark.parametrize("is_unmounted", [False, True])
def test_unused_events_justify_no_graph_without_the_archive(tmp_path, monkeypatch, is_unmounted):
    builder, config = Builder(tmp_path, log := MemoryLog()), create_impression_config(100_000)
    now_ms = append_day(log, 0)
    log.tables = {msgspec.structs.replace(key, name="bundle-1/1.index"): rows for key, rows in log.tables.items()}
    builder.update_aggregates(config, now_ms)
    builder.lose_parts(lambda index: True)
    append_impressions(log, 0)
    fail_first_segment(monkeypatch)
    archive_error = UnavailableError("no valid owner.json") if is_unmounted else None
    monkeypatch.setattr(MemoryCut, "check_archive", Mock(side_effect=archive_error))
    with pytest.raises(BuildError, match="no valid owner" if is_unmounted else "cannot read most rows"):
        builder.update_aggregates(config, now_ms, is_overdue=True)


def test_retraction_that_keeps_most_events_does_not_wait_for_unreadable_copies(tmp_path, monkeypatch):
    builder, config = Builder(tmp_path, log := MemoryLog()), create_config(100_000)
    events = create_topic_events(200, 100, 2000, seed=0)
    log.append_events(pa.concat_tables([events] * 3), ACKNOWLEDGED_AT)
    log.append_events(events, ACKNOWLEDGED_AT)
    builder.update_aggregates(config, now_ms := append_day(log, 1, event_count=100))
    event_count = builder.aggregates.event_count
    log.retract_events(EventRange(log.offset, log.offset))
    fail_first_segment(monkeypatch)
    builder.update_aggregates(config, now_ms, is_overdue=True)
    assert builder.aggregates.event_count == event_count - 100


@pytest.mark.parametrize("is_undone", [False, True])
def test_retraction_does_not_wait_for_unreadable_rows_that_are_retracted(tmp_path, monkeypatch, is_undone):
    builder, config = Builder(tmp_path, log := MemoryLog()), create_config(100_000)
    append_day(log, 0)
    builder.update_aggregates(config, now_ms := append_day(log, 1, event_count=100))
    log.retract_events(EventRange(1, 1))
    if is_undone:
        log.retract_events(EventRange(1, 1), is_undo=True)
    fail_first_segment(monkeypatch)
    with pytest.raises(BuildError, match="cannot read most rows") if is_undone else contextlib.nullcontext():
        builder.update_aggregates(config, now_ms, is_overdue=True)
        assert builder.aggregates.event_count == 100


@pytest.mark.parametrize("bound", ["first_offset", "start_time"])
def test_reread_without_time_skips_retracted_segments_to_keep_events(tmp_path, bound):
    builder, config = Builder(tmp_path, log := MemoryLog()), create_config(100)
    times = [append_day(log, day, event_count=100) for day in range(8)]
    builder.update_aggregates(config, times[-1])
    log.retract_events(EventRange(**{bound: 2 if bound == "first_offset" else list(log.tables)[1].acknowledged_at}))
    builder.update_aggregates(config, times[-1], has_time=lambda: False)
    assert builder.aggregates.used_event_count == 100
    assert builder.aggregates.unread_offset == 7
    assert {segment.last_offset for segment, _ in log.reads} == {1, 8}
    events = builder.read_graph_events()
    builder.update_aggregates(config, times[-1])
    assert builder.aggregates.unread_offset == 0
    assert builder.read_graph_events() == events


@pytest.mark.parametrize(
    ("events", "expected_offsets"),
    [
        (EventRange(11, 30), [10]),
        (EventRange(12, 29), [10, 20, 30]),
        (EventRange(start_time=100), [10]),
        (EventRange(start_time=101), [10, 20]),
        (EventRange(end_time=200), [20, 30]),
        (EventRange(backfill_only=True), [20]),
    ],
)
def test_only_wholly_retracted_segments_are_excluded(events, expected_offsets):
    segments = [
        msgspec.structs.replace(
            describe_segment(RecordType.EVENT, 1, 10 * offset, offset),
            first_offset=offset - 9,
            holds_live_events=offset == 20,
        )
        for offset in (10, 20, 30)
    ]
    remaining = exclude_retracted_segments(segments, [Retraction(events, False, 31, 0)])
    assert [segment.last_offset for segment in remaining] == expected_offsets


def test_retraction_does_not_wait_for_the_retracted_rows_of_an_unreadable_merged_segment(tmp_path, monkeypatch):
    builder, config = Builder(tmp_path, log := MemoryLog()), create_config(100_000)
    append_day(log, 0, event_count=10)
    append_day(log, 1)
    log.merge_last_segments()
    builder.update_aggregates(config, now_ms := append_day(log, 2, event_count=100))
    log.retract_events(EventRange(2, 2))
    fail_first_segment(monkeypatch)
    builder.update_aggregates(config, now_ms, is_overdue=True)
    assert builder.aggregates.event_count == 100
