"""Copies of events with future timestamps use neither the event budget nor a user's ranks."""

import random

import msgspec
import pytest

from coengage.config import parse_config
from coengage.core.aggregates import StoredAggregates
from tests.controller.test_aggregates import DAY_MS, HOUR_MS, Builder
from tests.support.graph_reference import ACKNOWLEDGED_AT, create_events
from tests.support.memory_log import MemoryLog


def create_config(event_budget):
    return parse_config({"build": {"event_budget": event_budget}})


def append_old_events(log):
    timestamps = [ACKNOWLEDGED_AT - (2 + index) * DAY_MS for index in range(30)]
    log.append_events(create_events(range(30), range(30), timestamps=timestamps), ACKNOWLEDGED_AT)


def test_repeated_import_evicts_nothing(tmp_path):
    builder = Builder(tmp_path, log := MemoryLog())
    append_old_events(log)
    future_events = create_events([0] * 600, range(100, 700), timestamps=[ACKNOWLEDGED_AT + 2 * HOUR_MS] * 600)
    selections = []
    for time_ms in range(ACKNOWLEDGED_AT, ACKNOWLEDGED_AT + 3):
        log.append_events(future_events, time_ms)
        builder.update_aggregates(create_config(620), time_ms)
        selections.append(builder.read_graph_events())
    assert len(selections[0]) == 620 and selections[0] == selections[1] == selections[2]


@pytest.mark.parametrize("seed", range(10))
def test_copies_of_events_up_to_a_day_ahead_change_nothing_under_a_binding_budget(tmp_path, seed):
    generator, now_ms, events = random.Random(seed), ACKNOWLEDGED_AT, []
    builder, reference = (Builder(tmp_path / name, MemoryLog()) for name in ("copies", "reference"))
    for step in range(20):
        now_ms += generator.randrange(12 * HOUR_MS)
        skews = generator.choices([-HOUR_MS, 0, 2 * HOUR_MS, 14 * HOUR_MS, DAY_MS], k=20)
        new_events = [(generator.randrange(3), item, "click", now_ms + skew) for item, skew in enumerate(skews)]
        events += new_events
        for target, rows in (builder, new_events + generator.choices(events[-60:], k=20)), (reference, new_events):
            target.log.append_events(create_events(*zip(*rows, strict=True)), now_ms)
            target.update_aggregates(create_config(170), now_ms)
        assert builder.read_graph_events() == reference.read_graph_events(), f"{step=}"
    assert len(builder.read_graph_events()) < len(events)


def test_events_far_ahead_are_evicted(tmp_path):
    builder = Builder(tmp_path, log := MemoryLog())
    timestamps = [ACKNOWLEDGED_AT + 999 * DAY_MS] * 30
    log.append_events(create_events(range(30), range(30), timestamps=timestamps), ACKNOWLEDGED_AT)
    builder.update_aggregates(create_config(15), ACKNOWLEDGED_AT + 3 * DAY_MS)
    assert len(builder.read_graph_events()) == 15


def test_aggregates_of_release_0_5_0_that_evicted_events_are_reread_once(tmp_path):
    builder = Builder(tmp_path, log := MemoryLog())
    append_old_events(log)
    builder.update_aggregates(create_config(10), ACKNOWLEDGED_AT)
    names = "rule", "log_offset", "parts", "max_level", "level_counts", "segment_checksums"
    fields = msgspec.to_builtins(builder.aggregates)
    builder.aggregates = msgspec.convert({name: fields[name] for name in names}, StoredAggregates)
    for expects_reread in True, False:
        builder.update_aggregates(create_config(10), ACKNOWLEDGED_AT)
        assert bool(log.reads) == expects_reread


@pytest.mark.xfail(strict=True, reason="builds-3: eviction dates an event that was over a day ahead by its latest copy")
def test_much_later_copy_does_not_change_which_events_are_evicted(tmp_path):
    builder, now_ms = Builder(tmp_path, log := MemoryLog()), ACKNOWLEDGED_AT
    future_event = create_events([99], [99], timestamps=[now_ms + DAY_MS])
    log.append_events(future_event, now_ms - 99 * DAY_MS)
    append_old_events(log)
    builder.update_aggregates(create_config(10), now_ms)
    expected_events = builder.read_graph_events()
    log.append_events(future_event, now_ms)
    builder.update_aggregates(create_config(10), now_ms)
    assert builder.read_graph_events() == expected_events
