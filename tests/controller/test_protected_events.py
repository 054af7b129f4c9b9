"""A user's newest 1,000 events stay, also after earlier ones with future timestamps."""

import random

import pytest

from tests.controller.test_aggregates import DAY_MS, HOUR_MS, Builder
from tests.controller.test_event_copies import create_config
from tests.support.graph_reference import ACKNOWLEDGED_AT, create_events
from tests.support.memory_log import MemoryLog


@pytest.mark.parametrize("seed", range(6))
def test_newest_events_stay_and_incremental_builds_equal_those_of_the_whole_log(tmp_path, seed):
    generator, now_ms, times = random.Random(seed), ACKNOWLEDGED_AT, {}
    builder, config = Builder(tmp_path / "incremental", log := MemoryLog()), create_config(500 * (seed + 1))
    for step in range(8):
        now_ms += generator.randrange(HOUR_MS, 9 * HOUR_MS)
        items = range(len(times), len(times) + generator.randrange(20, 1500))
        skew_ms = 0 if step % 2 else generator.choice([14 * HOUR_MS, 365 * DAY_MS])
        timestamps = [now_ms + skew_ms - item for item in items]
        times |= {str(item): min(timestamp, now_ms) for item, timestamp in zip(items, timestamps, strict=True)}
        log.append_events(create_events([0] * len(items), items, timestamps=timestamps), now_ms)
        reference = Builder(tmp_path / f"reference-{step}", log)
        for target in builder, reference:
            target.update_aggregates(config, now_ms)
        events = builder.read_graph_events()
        min_time = max([now_ms - DAY_MS, *sorted(times.values())[:-1000]])
        assert {item for item, time_ms in times.items() if time_ms > min_time} <= {event[1] for event in events}
        assert events == reference.read_graph_events()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="builds-3: a user's newest 1,000 follow the latest copies"
)
def test_copies_of_future_events_take_no_protection(tmp_path):
    builder = Builder(tmp_path, log := MemoryLog())
    future_events = create_events([0] * 1000, range(1000), timestamps=[ACKNOWLEDGED_AT + HOUR_MS] * 1000)
    for delay_ms, events in enumerate(
        [future_events, create_events([0], [1000], timestamps=[ACKNOWLEDGED_AT + 1]), future_events]
    ):
        log.append_events(events, ACKNOWLEDGED_AT + delay_ms)
    builder.update_aggregates(create_config(500), ACKNOWLEDGED_AT + 3)
    assert "1000" in {event[1] for event in builder.read_graph_events()}
