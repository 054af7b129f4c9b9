import json

import pytest
from click.testing import CliRunner
from hypothesis import given
from hypothesis import strategies as st

from coengage.api.capacity import Machine, Workload, estimate_build_seconds, plan_capacity
from coengage.cli.plan import command
from coengage.core.errors import InvalidInputError

MACHINE = Machine(32, 256 << 30, 3e9)


@given(st.floats(1, 1e9), st.floats(1, 2e9), st.floats(0, 4e10), st.floats(0, 1e6))
def test_plan_is_the_smallest_that_meets_its_constraints(user_count, item_count, events_per_day, request_rate):
    workload = Workload(user_count, item_count, events_per_day, 86_400, request_rate)
    plan = plan_capacity(workload, MACHINE, 2, 1200)
    worker_count, server_count = plan.roles["worker"].machine_count, plan.roles["server"].machine_count
    assert plan.build_seconds <= 1200 and plan.server_memory_bytes < MACHINE.memory_bytes
    assert worker_count == 2 or estimate_build_seconds(workload, MACHINE, worker_count - 1, plan.shard_count) > 1200
    assert (server_count - plan.shard_count) * MACHINE.core_count > plan.serving_cores


def test_graph_that_fits_no_shard_count_is_refused():
    with pytest.raises(InvalidInputError, match="does not fit"):
        plan_capacity(Workload(9e8, 2e9, 4e10, 86_400, 1), Machine(2, 2 << 30, 1e9), 2, 1200)


def test_longer_history_needs_more_storage_disk():
    def get_disk_bytes(history):
        arguments = f"--users 1e6 --items 1e6 --events-per-day 1e9 --requests-per-second 1 --history {history} --json"
        return json.loads(CliRunner().invoke(command, arguments).stdout)["roles"]["storage"]["disk_bytes"]

    assert get_disk_bytes("30d") > 20 * get_disk_bytes("1d")
