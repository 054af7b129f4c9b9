import msgspec

from coengage.config import parse_config
from tests.controller.test_aggregates import DAY_MS, Builder
from tests.support.graph_reference import ACKNOWLEDGED_AT, create_events
from tests.support.memory_log import MemoryLog


def test_event_of_a_corrected_future_segment_leaves_the_history_window(tmp_path):
    def append_and_build(user_id, acknowledged_day, cut_day):
        events = create_events([user_id], ["item"], ["click"], [ACKNOWLEDGED_AT])
        for _ in range(2):  # A build discards aggregates that have more events than the log has rows.
            log.append_events(events, ACKNOWLEDGED_AT + acknowledged_day * DAY_MS)
        builder.update_aggregates(config, ACKNOWLEDGED_AT + cut_day * DAY_MS)
        return [event[0] for event in builder.read_graph_events()]

    builder, config = (
        Builder(tmp_path, log := MemoryLog()),
        parse_config({"build": {"history_window": "8d", "event_budget": 100}}),
    )
    assert append_and_build("a", acknowledged_day=365, cut_day=0) == ["a"]
    time_ms = ACKNOWLEDGED_AT + DAY_MS
    log.tables = {msgspec.structs.replace(key, acknowledged_at=time_ms): rows for key, rows in log.tables.items()}
    assert append_and_build("b", acknowledged_day=1, cut_day=1) == ["a", "b"]
    assert append_and_build("c", acknowledged_day=10, cut_day=10) == ["c"]
