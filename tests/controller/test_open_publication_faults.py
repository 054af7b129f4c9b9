"""Graphs that are wrongly published or held."""

import contextlib
from unittest.mock import Mock

import msgspec

from coengage.core.errors import UnavailableError
from coengage.log.format.segment import INDEX_SUFFIX
from coengage.log.read.retractions import EventRange
from coengage.publication.progress import BuildError
from tests.controller.test_aggregates import Builder, append_day
from tests.controller.test_event_copies import create_config
from tests.support.memory_log import MemoryCut, MemoryLog


def test_retraction_without_new_events_keeps_the_events_of_an_unavailable_archive(tmp_path, monkeypatch):
    builder, config = Builder(tmp_path, log := MemoryLog()), create_config(100_000)
    append_day(log, 0)
    log.tables = {msgspec.structs.replace(key, name=key.name + INDEX_SUFFIX): rows for key, rows in log.tables.items()}
    builder.update_aggregates(config, now_ms := append_day(log, 1))
    log.retract_events(EventRange(log.offset, log.offset))
    monkeypatch.setattr(MemoryCut, "check_archive", Mock(side_effect=UnavailableError("log.archive lacks a file")))
    with contextlib.suppress(BuildError):
        builder.update_aggregates(config, now_ms, is_overdue=True)
    assert sum(part.event_count for part in builder.aggregates.parts) > 0
