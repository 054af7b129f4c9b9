"""Long IDs get more partitions, so that a task stays within `build.task_memory`."""

import msgspec
import pytest

from coengage.build.index_assignment import assign_bounded_indexes
from coengage.config import parse_config
from tests.controller.test_aggregates import Builder
from tests.support.graph_reference import ACKNOWLEDGED_AT, create_events
from tests.support.memory_log import MemoryLog


@pytest.mark.parametrize(("id_length", "expected_count"), [(10, 1), (250, 8)])
def test_partition_count_follows_the_length_of_the_ids(tmp_path, id_length, expected_count):
    builder, ids = Builder(tmp_path, log := MemoryLog()), [f"{index:0{id_length}}" for index in range(3000)]
    users, items = sorted(ids[:60] * 50), ids[:50] * 60  # Too few nodes to need more partitions.
    log.append_events(create_events(users, items), ACKNOWLEDGED_AT)
    size = len(ids) * (15 + 2 * id_length)
    log.tables = {msgspec.structs.replace(segment, decoded_size=size): rows for segment, rows in log.tables.items()}
    config = parse_config({"build": {"task_memory": "1.25MiB", "event_budget": 10_000}})
    for _ in range(2):  # From the log, and then from the stored aggregates.
        builder.update_aggregates(config, ACKNOWLEDGED_AT)
        assert len(builder.aggregates.parts) == expected_count
    indexed, _ = assign_bounded_indexes(builder.executor, builder.aggregates, config, None, 1)
    assert indexed.plan.partition_count == expected_count
