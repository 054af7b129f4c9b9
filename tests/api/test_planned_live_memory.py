"""The planner counts what a live state now holds."""

import pytest

from coengage.cli.capacity.model import Layout, Machine, Scenario, Workload


def test_live_event_takes_20_bytes_where_the_recorded_runs_had_17():
    workload = Workload(1e6, 1e6, history_event_count=1e7, events_per_second=1e4)
    recorded, current = (Scenario(workload, Machine(), Layout(), has_fingerprints=value) for value in (False, True))
    assert current.live_event_bytes / recorded.live_event_bytes == pytest.approx(20 / 17, rel=0.01)
