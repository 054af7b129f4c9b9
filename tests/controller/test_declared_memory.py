"""Servers divide their memory, and the controller builds versions that fit the smallest."""

import asyncio
import datetime
from dataclasses import replace
from unittest.mock import Mock

import msgspec
import pyarrow as pa
import pytest
from hypothesis import given
from hypothesis import strategies as st

from coengage import Client
from coengage.cli.node_files import share_host
from coengage.config import Config, parse_config
from coengage.core.errors import InvalidInputError
from coengage.core.manifest import Manifest, VersionMemory
from coengage.core.memory_division import MIN_GRAPH_BYTES, divide_memory
from coengage.etcd.client import EtcdClient
from coengage.etcd.membership import KNOWN_NODES_PREFIX, Members, NodeInfo
from coengage.publication.records import BuildInputs, BuildStatus, ControllerStatus, VersionRecord
from coengage.roles.controller.server_memory import (
    add_restarting_servers,
    choose_memory_budget,
    choose_repeat_budget,
    choose_repeat_inputs,
    choose_swap_shard_count,
    compute_version_memory,
)
from coengage.roles.server.app.health import ClusterState, list_problems
from tests.support.cluster import LocalCluster
from tests.support.publication_simulation import create_graph

MIB, GIB = 1 << 20, 1 << 30


def create_server(name, graph_memory, host=None):
    address = f"{host or name}:1"
    return NodeInfo(name, "server", address, 0, memory_bytes=16 * GIB, memory_limit=10 * GIB, graph_memory=graph_memory)


@given(
    st.integers(256 * MIB, 4096 * GIB), st.integers(0, 8 * GIB), st.none() | st.integers(64 * MIB, 64 * GIB), st.data()
)
def test_versions_that_share_the_memory_leave_the_slack(limit, process_bytes, event_bytes, data):
    memory = divide_memory(limit, process_bytes, event_bytes)
    version_bytes = data.draw(st.integers(0, memory.graph_bytes))
    version_limit = memory.get_version_limit(version_bytes)
    assert version_limit > version_bytes
    total_bytes = memory.process_bytes + version_limit * 2 // memory.count_halves(version_bytes)
    assert total_bytes <= 0.9 * limit or (memory.is_overcommitted() and memory.graph_bytes == MIN_GRAPH_BYTES)


def test_ring_of_a_small_server_holds_90_million_events_beside_the_largest_version():
    memory = divide_memory(int(23.5 * GIB), 2 * GIB)
    assert memory.get_live_limits(memory.graph_bytes).divide_memory().ring_bytes > 40 * 90e6


def test_version_still_takes_a_half_after_a_restart_with_larger_processes():
    version_bytes = divide_memory(2 * GIB, 400 * MIB).graph_bytes // 2
    assert divide_memory(2 * GIB, 420 * MIB).count_halves(version_bytes) == 1


@pytest.mark.parametrize(("value", "expected_gib"), [("100%", 16), ("12.5%", 2), ("3GiB", 3), ("1TiB", 16)])
def test_limit_is_a_size_or_a_share_within_the_cgroup(value, expected_gib):
    assert parse_config({"serving": {"memory": value}}).serving.compute_memory_limit(16 * GIB) == expected_gib * GIB


@pytest.mark.parametrize("value", ["0%", "150%", "0.5", 1000])
def test_limit_that_no_server_can_have_is_refused(value):
    with pytest.raises(InvalidInputError, match=r"serving\.memory"):
        parse_config({"serving": {"memory": value}})


@pytest.mark.parametrize(("server_count", "node_count", "expected"), [(4, 10, "12.5%"), (3, 3, "33.3%"), (1, 4, "50%")])
def test_servers_share_their_host_unless_the_limit_is_set(server_count, node_count, expected):
    assert share_host(Config(), server_count, node_count).serving.memory == expected
    assert share_host(parse_config({"serving": {"memory": "2GiB"}}), server_count, node_count).serving.memory == 2 * GIB


def test_smallest_server_counts_even_while_it_is_down():
    worker = NodeInfo("worker", "worker", "w:1", 0)
    assert compute_version_memory(Members([worker], []), 2) is None
    members = Members([worker, create_server("a", 8 * GIB)], [create_server("b", 6 * GIB)])
    assert [compute_version_memory(members, count) for count in (1, 2)] == [6 * GIB, 3 * GIB]


def test_swaps_start_with_four_replicas_and_end_with_another_shard_count_or_below_three():
    servers = [create_server(str(index), GIB) for index in range(8)]
    assert choose_swap_shard_count(Members(servers[:7], []), 2, 0) == 0
    assert choose_swap_shard_count(Members(servers[:7], servers[7:]), 2, 0) == 2
    assert choose_swap_shard_count(Members(servers[:2], servers[2:6]), 2, 2) == 2
    assert choose_swap_shard_count(Members(servers[:5], [], servers[5:]), 2, 2) == 0
    assert choose_swap_shard_count(Members(servers, []), 4, 2) == 0


def test_restarts_change_neither_the_swaps_nor_the_version_memory():
    servers = [create_server(str(index), (index + 1) * GIB) for index in range(9)]
    current = VersionRecord(1, create_graph("build", 2), {server.name: 0 for server in servers[1:]})
    members = add_restarting_servers(Members([], [], servers), current)  # After a full stop. The first has long left.
    assert (choose_swap_shard_count(members, 2, 2), compute_version_memory(members, 1)) == (2, 2 * GIB)


@pytest.mark.parametrize(
    ("limit", "version_memory", "expected"),
    [(1000, 980, None), (1000, None, None), (2000, 1100, None), (1000, 800, (800, 5000)), (None, 400, (400, 562))],
)
def test_build_is_repeated_for_a_smaller_server_that_has_joined_meanwhile(limit, version_memory, expected):
    fields = {"memory": VersionMemory(100, 500, 400, limit), "event_count": 1000, "replicated_list_share": 0.5}
    inputs = BuildInputs(*["build"] * 2, *[0] * 12, Mock(level_counts=[0]), 5000, 1.0, limit)
    repeat_inputs = choose_repeat_inputs(Manifest.model_construct(**fields), inputs, version_memory)
    assert (repeat_inputs and (repeat_inputs.version_memory, repeat_inputs.event_budget)) == expected


def test_event_budget_follows_a_graph_that_is_near_the_limit():
    def choose_budget(unprunable_mib, shard_count=2, limits_events=False):
        memory = VersionMemory(200 * MIB, 0, unprunable_mib * MIB, 0, limits_events)
        graph = replace(create_graph("build", 2), event_count=1000, memory=memory)
        return choose_memory_budget(graph, shard_count, 1000 * MIB)

    assert [choose_budget(size) for size in (100, 400, 600, 750)] == [None, 1500, 1000, 800]
    assert choose_budget(400, shard_count=1) == 750
    assert choose_budget(100, limits_events=True) == 6000


@pytest.mark.parametrize(
    ("unprunable_bytes", "list_share", "last_day_count", "attempt_id", "expected_budget"),
    [
        (900, 0.1, 0, "build", None),
        (950, 1, 0, "build", None),
        (950, 0.1, 0, "build", 789),
        (950, 0.1, 0, "build-1000", 500),
        (1500, 1, 0, "build", 500),
        (1500, 0, 1000, "build", None),
    ],
)
def test_build_is_repeated_if_its_lists_get_almost_no_memory(
    unprunable_bytes, list_share, last_day_count, attempt_id, expected_budget
):
    manifest = Mock(
        memory=VersionMemory(100, 0, unprunable_bytes, 1100), event_count=1000, replicated_list_share=list_share
    )
    inputs = Mock(
        build_id="build", attempt_id=attempt_id, event_budget=5000, aggregates=Mock(level_counts=[last_day_count])
    )
    assert choose_repeat_budget(manifest, inputs) == expected_budget


@pytest.mark.parametrize(
    ("unprunable_bytes", "fields", "expected_text"),
    [
        (50, {"retained_share": 0.6, "replicated_list_share": 0.2}, None),
        (50, {"retained_share": 0.4}, "retains only 40.0% of the events: add shards, or memory to b"),
        (50, {"replicated_list_share": 0.1}, "only 10.0% of the item lists"),
        (50, {"replicated_list_share": 0.0}, "raise serving.replicated_memory"),
        (200, {}, "the last day's events alone exceed"),
    ],
)
def test_low_share_is_a_problem(unprunable_bytes, fields, expected_text):
    graph = replace(create_graph("build", 1), memory=VersionMemory(10, 10, unprunable_bytes, 100, True), **fields)
    controller = ControllerStatus("controller", VersionRecord(1, graph, {}), None, BuildStatus(), [])
    members = Members([create_server("a", 2 * GIB), create_server("b", GIB)], [])
    texts = [problem.text for problem in list_problems(ClusterState(Config(), controller, members))]
    assert [expected_text in text for text in texts if "memory" in text] == [True] * bool(expected_text)


def test_servers_that_overcommit_their_host_are_a_problem():
    members = Members([create_server(name, GIB, host) for name, host in zip("abc", "xxy", strict=True)], [])
    state = ClusterState(Config(), ControllerStatus("controller", None, None, BuildStatus(), []), members)
    assert [problem.text[:16] for problem in list_problems(state) if "memory" in problem.text] == ["the servers on x"]


def create_old_events(first_user, user_count):
    users = range(first_user, first_user + user_count)
    times = [datetime.datetime(2020, 1, 1, tzinfo=datetime.UTC) + datetime.timedelta(hours=user) for user in users]
    user_ids, item_ids = [f"user-{user:x>250}" for user in users], [f"item-{user % 100}" for user in users]
    return pa.table({"user_id": user_ids, "item_id": item_ids, "timestamp": times})


def test_build_evicts_old_events_until_the_version_fits_the_smallest_server(tmp_path):
    async def declare_server(version_memory):
        async with EtcdClient(cluster.config) as etcd:
            await etcd.put(
                KNOWN_NODES_PREFIX + "small", msgspec.json.encode(create_server("small", 2 * version_memory))
            )

    def build_and_check():
        client.build()
        memory = (status := client.get_status())["memory"]
        assert memory["limit"] is None or memory["table_bytes"] + memory["unprunable_bytes"] <= memory["limit"]
        return status

    options = {"shards": 1, "replicas": 1, "storage_nodes": 1, "workers": 1}
    with LocalCluster(tmp_path, {"ranking": {"tune": False}}, **options) as cluster, Client(cluster.url) as client:
        client.send_events(create_old_events(0, 1000), backfill=True)
        memory = build_and_check()["memory"]
        asyncio.run(declare_server(memory["table_bytes"] + 8 * memory["unprunable_bytes"]))
        client.send_events(create_old_events(1000, 19_000), backfill=True)
        status = build_and_check()
        assert 1000 < status["event_count"] < 10_000 and status["memory"]["limits_events"]
        assert any("retains only" in problem and "small" in problem for problem in status["problems"])
        client.send_events(create_old_events(20_000, 1000), backfill=True)
        next_status = build_and_check()
        assert 0.5 < next_status["event_count"] / status["event_count"] < 2
