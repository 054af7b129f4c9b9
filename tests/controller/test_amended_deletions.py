from coengage.config import parse_config
from coengage.log.format.records import RecordType, add_slots
from coengage.log.format.tombstones import add_future_events, create_amendments, create_deletions
from tests.controller.test_aggregates import DAY_MS, Builder
from tests.support.graph_reference import ACKNOWLEDGED_AT, create_events
from tests.support.memory_log import HASH_KEY, MemoryLog, describe_segment


def test_amendment_removes_only_the_copy_from_the_stored_aggregates(tmp_path):
    def build_item_ids():
        builder.update_aggregates(parse_config({"build": {"event_budget": 100}}), ACKNOWLEDGED_AT)
        return sorted(event[1] for event in builder.read_graph_events())

    builder = Builder(tmp_path, log := MemoryLog())
    events = create_events(["user"] * 2, ["copy", "new"], ["click"] * 2, [ACKNOWLEDGED_AT + DAY_MS] * 2)
    log.append_events(events[:1], ACKNOWLEDGED_AT)
    log.delete_user("user", ACKNOWLEDGED_AT)
    log.append_events(events, ACKNOWLEDGED_AT)
    assert build_item_ids() == ["copy", "new"]
    log.offset += 1
    rows = add_future_events(create_amendments(add_slots(create_deletions(["user"], HASH_KEY))), events[:1], HASH_KEY)
    rows = rows.append_column("offset", [[log.offset]]).append_column("acknowledged_at", [[ACKNOWLEDGED_AT]])
    (deletion,) = log.deletions.values()
    log.deletions[describe_segment(RecordType.DELETION, 1, ACKNOWLEDGED_AT, log.offset)] = rows.select(
        deletion.column_names
    )
    log.reads.clear()
    assert build_item_ids() == ["new"] and not log.reads
