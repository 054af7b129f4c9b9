import json

import pytest
from click.testing import CliRunner
from hypothesis import given, settings
from hypothesis import strategies as st

from benchmarks.capacity_fit import create_scenario, fit_coefficients, load_runs
from coengage.build.plan import EVENTS_PER_USER
from coengage.cli.capacity.model import Layout, Machine, Scenario, Workload, load_coefficients
from coengage.cli.capacity.planner import WORKER_COUNTS, plan_capacity
from coengage.cli.plan import command
from coengage.core.errors import InvalidInputError
from coengage.core.memory_division import MemoryDivision

MACHINE = Machine(32, 256 << 30, 3e9)


def run_plan(options):
    arguments = f"--users 1e6 --items 1e6 --events-per-day 1e9 --requests-per-second 1e5 --json {options}"
    return json.loads(CliRunner().invoke(command, arguments, catch_exceptions=False).stdout)


@settings(max_examples=20)
@given(st.floats(1, 1e9), st.floats(1, 2e9), st.floats(0, 4e10), st.floats(0, 1e6))
def test_plan_has_the_fewest_workers_that_meet_its_constraints(user_count, item_count, event_count, request_rate):
    workload = Workload(user_count, item_count, event_count, event_count / 86_400, request_rate)
    plan = plan_capacity(workload, MACHINE, 2, 1500)
    worker_count, server_count = plan.roles["worker"].machine_count, plan.roles["server"].machine_count
    assert plan.build_seconds <= 1500
    assert max(plan.server_memory_bytes, plan.worker_memory_bytes) < MACHINE.memory_bytes
    assert (server_count - plan.shard_count) * MACHINE.core_count > plan.serving_cores
    min_budget = min(EVENTS_PER_USER * user_count, plan.history_event_count)
    smaller_count = max((count for count in WORKER_COUNTS if count < worker_count), default=1)
    smaller_plan = plan_capacity(workload, MACHINE, 2, 1, worker_count=smaller_count, shard_count=plan.shard_count)
    is_late = smaller_plan.build_seconds >= 1500 or smaller_plan.live_memory >= 0.75 * smaller_plan.live_memory_limit
    assert worker_count == 2 or is_late or smaller_plan.event_budget < min_budget


def test_coefficients_are_the_fit_of_the_recorded_runs():
    expected = {quantity: pytest.approx(terms, rel=0.01) for quantity, terms in fit_coefficients().items()}
    assert load_coefficients() == expected


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (
            "--items 2e9 --cores 1 --memory-gib 2 --events-per-user 0 --build-time 9d",
            "the bottleneck is the servers' memory. At best, with 256 shards",
        ),
        ("--build-time 1s", r"At best, \d+ workers and \d+ shards take \d+ s; the bottleneck is the"),
        ("--events-per-user 1e9 --history 99999d", "the bottleneck is the event budget"),
        ("--worker-writes-tb 0", "the bottleneck is the workers' disks"),
        ("--servers 3 --shards 4", "server_count=3"),
        ("--refresh-interval 0s", "must be positive"),
        ("--max-batch-delay 0s", "must be positive"),
    ],
)
def test_impossible_plan_is_refused(options, message):
    with pytest.raises(InvalidInputError, match=message):
        run_plan(options)


def test_only_a_worker_that_fetches_operands_needs_memory_for_their_rows():
    local, *fetching = (
        run_plan(f"--cores 4 --memory-gib 16 --workers {count} --history 1d --shards 8")["worker_memory_bytes"]
        for count in (2, 16, 64)
    )
    assert local < min(fetching) and max(fetching) < 16 << 30


def test_disks_hold_the_measured_peak_of_a_small_graph():
    """The peaks are those of `journal.experiments.disk_use`."""
    plan = plan_capacity(Workload(310e3, 690e3, 16e6), MACHINE, 2, 1200, worker_count=4, shard_count=2, server_count=4)
    for role, peak_bytes in ("worker", 6287e6), ("server", 2434e6):
        assert peak_bytes < 4 * plan.roles[role].disk_bytes < 2 * peak_bytes


def test_event_budget_bounds_everything_but_the_log():
    month, year = (run_plan(f"--event-budget 4e9 --archive --history {history}") for history in ("30d", "300d"))
    assert month["retained_share"] == pytest.approx(4 / 30) == pytest.approx(10 * year["retained_share"])
    assert month | {name: year[name] for name in ("retained_share", "history_event_count")} == year


def test_write_limit_adds_workers_or_lengthens_the_refresh_interval():
    workload = "--users 900e6 --items 2e9 --events-per-day 40e9 --shards 20"
    hourly, chosen = run_plan(f"{workload} --refresh-interval 1h"), run_plan(workload)
    assert (run_plan("")["refresh_seconds"], chosen["refresh_seconds"]) == (3600, 7200)
    assert chosen["roles"]["worker"]["machine_count"] < hourly["roles"]["worker"]["machine_count"]
    assert all(5e12 < plan["roles"]["worker"]["daily_write_bytes"] <= 10e12 for plan in (hourly, chosen))


def test_only_a_graph_that_fits_is_complete():
    small, large = run_plan("--shards 16 --history 1d"), run_plan("--shards 16 --items 2e9 --event-budget 200e9")
    assert (small["replicated_list_share"], small["larger_clusters"]) == (1, [])
    larger_shares = [cluster["replicated_list_share"] for cluster in large["larger_clusters"]]
    assert large["replicated_list_share"] < min(larger_shares) < max(larger_shares) < 1


def test_servers_follow_the_list_share_and_the_resident_versions():
    workload = "--users 900e6 --items 2e9 --events-per-day 40e9"
    default, fuller = run_plan(workload), run_plan(f"{workload} --list-share 0.25")
    assert default["resident_version_count"] == 1 and default["event_budget"] >= 147e9
    assert 0.2 <= default["replicated_list_share"] < 0.25 <= fuller["replicated_list_share"]
    assert default["shard_count"] < fuller["shard_count"]
    with pytest.raises(InvalidInputError, match="the bottleneck is the servers' memory"):
        run_plan(f"{workload} --resident-versions 2")


def test_server_memory_is_that_of_the_measured_run():
    """The figures are those of the last version of `tests.faults.growth_run`, with that run's division."""
    workload = Workload(775e3, 1725e3, 40.4e6, 1000, 100, refresh_seconds=100)
    memory = MemoryDivision(*(mib << 20 for mib in (2048, 531, 256, 1056, 512)))
    scenario = create_scenario({"memory": memory}, workload, Machine(4, 2 << 30), Layout(2, 4))
    assert scenario.server_memory_bytes == pytest.approx(1724 << 20, rel=0.1)
    assert scenario.list_share == pytest.approx(0.31, abs=0.1)


def test_server_memory_and_list_share_are_those_of_the_run_with_40_servers():
    runs = [run for run in load_runs(load_coefficients()) if run[0].startswith("150M nodes, 40 servers")]
    for quantity in "server_memory_bytes", "list_share":
        [(scenario, expected)] = [(scenario, values[quantity]) for _, scenario, values in runs if quantity in values]
        assert getattr(scenario, quantity) == pytest.approx(expected, rel=0.1)


def test_half_of_the_replicas_carry_all_requests_only_in_a_swap():
    layout = "--shards 1 --workers 8 --processes 2 --history 1d --requests-per-second 60000"  # The load of 5 servers.
    beside, swapped = (run_plan(f"{layout} --items {item_count}") for item_count in (1e6, 3e9))
    assert (beside["roles"]["server"]["machine_count"], swapped["roles"]["server"]["machine_count"]) == (6, 10)
    assert 3 * swapped["min_server_disk_bytes"] == pytest.approx(swapped["roles"]["server"]["disk_bytes"])


def test_ring_requests_no_build_before_one_is_due():
    def has_live_memory(due_share, build_seconds):
        scenario = Scenario(Workload(1, 1, 1, 1e6), MACHINE, Layout())
        limit = scenario.estimate_ring_bytes(scenario.workload.refresh_seconds) / due_share
        known_values = {"live_event_limit": limit, "build_seconds": build_seconds}
        return create_scenario(known_values, scenario.workload, MACHINE, Layout()).has_live_memory

    assert has_live_memory(0.7, 500)
    assert not has_live_memory(0.7, 700) and not has_live_memory(0.8, 1)


def test_attributes_take_memory_on_every_server():
    without, with_four = (run_plan(f"--shards 16 --history 1d --items 1e7 --attributes {count}") for count in (0, 4))
    assert with_four["server_memory_bytes"] - without["server_memory_bytes"] == pytest.approx(2 * 4 * 4 * 1e7, rel=0.01)
    without, with_one = (
        run_plan(f"--shards 16 --items 2e9 --event-budget 90e9 --attributes {count}") for count in (0, 1)
    )
    assert with_one["replicated_list_share"] < without["replicated_list_share"]


def test_longer_history_needs_more_storage_disk():
    day, month = (run_plan(f"--history {history}")["roles"]["storage"]["disk_bytes"] for history in ("1d", "30d"))
    assert month > 20 * day


@pytest.mark.parametrize("option", ["--no-routing", "--servers 48", "--refresh-interval 10m"])
def test_option_raises_the_serving_cores_of_a_fixed_layout(option):
    layout = "--items 2e9 --shards 8 --servers 24 --processes 1 --workers 4 --storage-nodes 3 --max-batch-delay 25ms"
    plan = run_plan(layout)
    assert [role["machine_count"] for role in plan["roles"].values()] == [3, 2, 4, 24]
    assert run_plan(f"{layout} {option}")["serving_cores"] > plan["serving_cores"]


def test_impressions_take_the_servers_memory_and_the_log_but_no_events():
    plain, plan = run_plan("--shards 2"), run_plan("--shards 2 --impressions-per-day 2e9 --seen-duration 12h")
    assert plain["impression_memory"] == 0 and plan["event_budget"] == plain["event_budget"]
    assert 4 * 0.5e9 < plan["server_memory_bytes"] - plain["server_memory_bytes"] < 8 * 0.5e9
    assert plan["impression_memory"] == pytest.approx(
        2 * (plan["server_memory_bytes"] - plain["server_memory_bytes"]), 0.01
    )
    assert plan["roles"]["storage"]["disk_bytes"] > 2.9 * plain["roles"]["storage"]["disk_bytes"]
