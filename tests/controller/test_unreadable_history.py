"""The controller reaches the archive, but the workers can't read its segments."""

from dataclasses import replace

import pytest

from coengage.log.retractions import EventRange
from coengage.publication.progress import BuildError
from tests.controller.test_aggregates import Builder, append_day
from tests.controller.test_event_copies import create_config
from tests.support.memory_log import MemoryCut, MemoryLog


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
