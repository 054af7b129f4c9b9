"""A reread that is out of time and has no used event yet reads extra rounds. See docs/history.md."""

import contextlib
from dataclasses import replace

import pytest

from coengage.log.read.retractions import EventRange
from coengage.publication.progress import BuildError
from tests.controller.test_aggregates import Builder, append_day
from tests.controller.test_unused_types import append_impressions, create_config
from tests.support.memory_log import MemoryCut, MemoryLog


def fail_segments(monkeypatch, offsets, is_outage=False):
    """With `is_outage`, `skip_damaged` doesn't help, as when a holder is unreachable."""

    def read_intact_rows(cut, slots):
        segments = [segment for segment in cut.event_segments if segment.last_offset not in offsets]
        if segments != cut.event_segments and (is_outage or not cut.skip_damaged):
            raise BuildError("merge", "cannot read a segment")
        return read_rows(replace(cut, event_segments=segments), slots)

    read_rows = MemoryCut.read_rows
    monkeypatch.setattr(MemoryCut, "read_rows", read_intact_rows)


@pytest.mark.parametrize("is_outage", [False, True])
@pytest.mark.parametrize("unreadable_offsets", [{1}, {1, 2}])
def test_unreadable_extra_round_publishes_no_empty_graph(tmp_path, monkeypatch, unreadable_offsets, is_outage):
    builder, config = Builder(tmp_path, log := MemoryLog()), create_config(100)
    builder.update_aggregates(config, now_ms := max(append_day(log, day, event_count=100) for day in range(2)))
    log.retract_events(EventRange(2, 2))
    fail_segments(monkeypatch, unreadable_offsets, is_outage)
    with pytest.raises(BuildError, match="cannot read most rows"):
        builder.update_aggregates(config, now_ms, has_time=lambda: False, is_overdue=True)


def test_extra_round_keeps_its_readable_events(tmp_path, monkeypatch):
    builder, config = Builder(tmp_path, log := MemoryLog()), create_config(100)
    now_ms = max(append_day(log, day, event_count=count) for day, count in enumerate([10, 90, 100]))
    builder.update_aggregates(config, now_ms)
    log.retract_events(EventRange(3, 3))
    fail_segments(monkeypatch, {1})
    builder.update_aggregates(config, now_ms, has_time=lambda: False, is_overdue=True)
    assert builder.aggregates.used_event_count == 90
    assert builder.aggregates.unread_offset == 2


def test_reread_without_time_publishes_no_empty_graph_after_unused_events(tmp_path):
    builder, config = Builder(tmp_path, log := MemoryLog()), create_config(100)
    now_ms = max(append_day(log, day, event_count=50) for day in range(2))
    for _ in range(5):
        append_impressions(log, 1, count=100)
    builder.update_aggregates(config, now_ms)
    log.retract_events(EventRange(2, 2))
    with contextlib.suppress(BuildError):  # A failed build keeps the served graph.
        builder.update_aggregates(config, now_ms, has_time=lambda: False)
    assert builder.aggregates.used_event_count > 0
