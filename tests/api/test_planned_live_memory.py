"""The planner and the default replication budget count what a live state now holds."""

import pytest

from coengage.build.stages.replication import GraphSizes, derive_budget
from coengage.cli.capacity.model import Layout, Machine, Scenario, Workload


def test_live_event_takes_20_bytes_where_the_recorded_runs_had_17():
    workload = Workload(1e6, 1e6, history_event_count=1e7, events_per_second=1e4)
    recorded, current = (Scenario(workload, Machine(), Layout(), has_fingerprints=value) for value in (False, True))
    assert current.live_event_bytes / recorded.live_event_bytes == pytest.approx(20 / 17, rel=0.01)


def test_replication_budget_leaves_room_for_the_counts_of_each_item():
    smaller, larger = (
        derive_budget(GraphSizes(2, 1000, item_count, 10, 0, 0, 0), 100 << 30) for item_count in (10**9, 2 * 10**9)
    )
    assert smaller - larger == 6 * 10**9
