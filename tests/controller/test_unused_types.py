"""Events whose type has no positive weight take only the part of the event budget that the others leave."""

import pytest

from coengage.build.tuning import planning
from coengage.config import parse_config
from tests.controller.test_aggregates import DAY_MS, Builder, append_day, count_reads
from tests.support.graph_reference import ACKNOWLEDGED_AT, create_events
from tests.support.memory_log import MemoryLog


def create_config(event_budget, impression_weight=0):
    weights = {"click": 1, "like": 2, "share": 3, "purchase": 4, "impression": impression_weight}
    return parse_config({"build": {"event_budget": event_budget}, "events": {"weights": weights}})


def append_impressions(log, day, count=3000):
    time_ms = ACKNOWLEDGED_AT + day * DAY_MS
    log.append_events(create_events(range(count), range(count), ["impression"] * count, [time_ms] * count), time_ms)


def count_impressions(builder):
    return sum(event[2] == "impression" for event in builder.read_graph_events())


@pytest.mark.parametrize("event_budget", [3000, 9000])
def test_unused_events_evict_no_others_and_cause_no_reread(tmp_path, event_budget):
    builder, reference = (Builder(tmp_path / name, MemoryLog()) for name in ("builder", "reference"))
    for day in range(4):
        append_impressions(builder.log, day)
        for target in builder, reference:
            target.update_aggregates(create_config(event_budget), append_day(target.log, day))
        events = [event for event in builder.read_graph_events() if event[2] != "impression"]
        assert events == reference.read_graph_events()
        assert {offset for offset, _ in count_reads(builder.log)} == {2 * day + 1, 2 * day + 2}
    assert sum(part.event_count for part in builder.aggregates.parts) <= 1.5 * event_budget + 6000


def test_evicted_unused_events_return_with_a_positive_weight(tmp_path):
    builder = Builder(tmp_path, log := MemoryLog())
    append_impressions(log, 0)
    now_ms, counts = append_day(log, 0), []
    for weight in 0, 0, 1:
        builder.update_aggregates(create_config(3000, weight), now_ms)
        counts.append(count_impressions(builder))
    assert counts == [0, 0, 3000]


def test_impressions_never_enter_the_aggregates_and_return_without_their_duration(tmp_path):
    builder, plain_config = Builder(tmp_path, log := MemoryLog()), create_config(9000)
    events = {"weights": plain_config.events.weights, "seen_durations": {"impression": "24h"}}
    seen_config = parse_config({"build": {"event_budget": 9000}, "events": events})
    append_impressions(log, 0)
    now_ms, counts = append_day(log, 0), []
    for config in seen_config, plain_config, seen_config:
        builder.update_aggregates(config, now_ms)
        counts.append(builder.aggregates.event_count)
    assert counts == [2000, 5000, 2000]


def test_unused_events_do_not_start_tuning(tmp_path, monkeypatch):
    monkeypatch.setattr(planning, "_MIN_EVENT_COUNT", 4000)
    builder = Builder(tmp_path, log := MemoryLog())
    append_impressions(log, 0)
    builder.update_aggregates(create_config(9000), append_day(log, 0))
    manifest = builder.build_graph()
    assert (manifest.event_count, manifest.is_budget_binding, manifest.tuning) == (5000, False, None)


def test_aggregates_follow_the_budget_after_a_type_is_removed(tmp_path):
    builder = Builder(tmp_path, log := MemoryLog())
    append_impressions(log, 0, 30_000)
    now_ms, new_config = append_day(log, 0), parse_config({"build": {"event_budget": 3000}})
    for config in create_config(3000), new_config, new_config:
        builder.update_aggregates(config, now_ms)
    assert sum(part.event_count for part in builder.aggregates.parts) <= 1.5 * 3000
    assert builder.build_graph().ignored_event_counts == {"impression": 30_000}


@pytest.mark.parametrize(("impression_count", "expects_reread"), [(4000, False), (5000, True)])
def test_events_of_a_removed_type_return_with_it(tmp_path, impression_count, expects_reread):
    builder = Builder(tmp_path, log := MemoryLog())
    append_impressions(log, 0, impression_count)
    now_ms = append_day(log, 0)
    for _ in range(2):
        builder.update_aggregates(parse_config({"build": {"event_budget": 9000}}), now_ms)
    assert builder.aggregates.event_count == 2000 + impression_count * (not expects_reread)
    builder.update_aggregates(create_config(9000, impression_weight=1), now_ms)
    assert (count_impressions(builder), bool(log.reads)) == (impression_count, expects_reread)
    assert builder.build_graph().ignored_event_counts == {}
