"""What the status says about builds, silent shards and differing settings."""

import asyncio
import socket
from dataclasses import replace

import pytest

from coengage.config import Config, parse_config
from coengage.config.usage import compute_setting_digests
from coengage.etcd.membership import Members, NodeInfo
from coengage.publication import records
from coengage.publication.switch import REASSIGNMENT_TIMEOUT, SwitchStateMachine
from coengage.roles.server.app.health import ClusterState, list_problems
from coengage.roles.server.app.shard_probe import find_silent_shards
from coengage.transport.peer_transport import PeerTransport

VERSION = records.VersionRecord(1, records.GraphSummary("build", 1, 0, 1, "0", 1, 1, 2, 1.0), {"server-0": 0})


def create_node(name, **settings):
    role = name.partition("-")[0]
    return NodeInfo(name, role, name, 0, setting_digests=compute_setting_digests(parse_config(settings), role))


def create_report(shard, address=""):
    return records.ServerReport(f"server-{shard}", address, {1: records.ShardLoadState(shard, "ready")})


def create_state(*nodes, **build):
    controller = records.ControllerStatus("controller-0", VERSION, None, records.BuildStatus(**build), [])
    return ClusterState(
        Config(), controller, Members([*map(create_node, ["storage-0", "worker-0", "server-0"]), *nodes], [])
    )


def list_causes(state, operation):
    return [problem.text for problem in list_problems(state) if operation in problem.stopped_operations]


def test_builds_depend_on_the_leaders_shard_count():
    assert list_causes(create_state(shard_count=1), "builds") == []
    assert "shard_count=3" in list_causes(create_state(create_node("server-1"), shard_count=3), "builds")[0]


@pytest.mark.parametrize(("state", "expected"), [("idle", ["build failed"]), ("building", [])])
def test_builds_are_available_while_one_runs(state, expected):
    error = records.BuildFailure("cut", "etcd does not answer", 0, 0)
    assert list_causes(create_state(shard_count=1, state=state, last_error=error), "builds") == expected


@pytest.mark.parametrize(("next_shard_count", "needs_build"), [(1, True), (2, False)])
def test_build_is_due_if_it_makes_the_graph_servable(next_shard_count, needs_build):
    switch = SwitchStateMachine()
    switch.next_shard_count = next_shard_count
    snapshot = records.Snapshot(records.PublicationState(VERSION), 1, {"instance": create_report(0)})
    for now, expected in (0, False), (REASSIGNMENT_TIMEOUT, needs_build):
        switch.decide_change(snapshot, ["server-0"], None, now)
        assert switch.is_shard_lost == expected


@pytest.mark.parametrize(
    ("storage_zones", "server_zones", "expected"),
    [
        ("abc", "abca", []),
        ("aaa", "aaaa", []),  # One machine, or one zone on purpose.
        ("aab", "abbb", ["zone a would take the storage majority", "zone b would take shard 1"]),
        ("abc", "aaa", ["zone a would take shard 0, shard 1"]),
    ],
)
@pytest.mark.parametrize("has_zones", [True, False])
def test_status_names_what_the_loss_of_one_zone_would_take(storage_zones, server_zones, expected, has_zones):
    nodes = [
        NodeInfo(
            f"{role}-{index}", role, f"{zone}{f'-{index}' * has_zones}:{index}", 0, zone=zone if has_zones else None
        )
        for role, zones in (("storage", storage_zones), ("server", server_zones))
        for index, zone in enumerate(zones)
    ]
    current = records.VersionRecord(1, VERSION.graph, {f"server-{index}": index // 2 for index in range(4)})
    config = parse_config({"cluster": {"storage_nodes": [node.address for node in nodes[:3]]}})
    state = ClusterState(config, replace(create_state().controller, current=current), Members(nodes, []))
    texts = [problem.text.removeprefix("the loss of ") for problem in list_problems(state) if "zone" in problem.text]
    assert texts == (expected if has_zones or len(server_zones) == 4 else ["zone a would take shard 0"])


def test_only_shared_settings_are_compared():
    node = create_node("worker-1", log={"archive": "/archive"}, node={"threads": 3}, serving={"shards": 5})
    texts = [problem.text for problem in list_problems(create_state(node)) if "differs" in problem.text]
    assert texts == ["log.archive on worker-1 differs from that on storage-0"]


async def test_shard_is_silent_only_if_none_of_its_servers_answers(first_port):
    paused, running = (f"127.0.0.1:{port}" for port in (first_port, first_port + 4))
    reports = [create_report(0, paused), create_report(0, running), create_report(1, paused)]
    state, transport = create_state(), PeerTransport(Config())
    with socket.create_server(("127.0.0.1", first_port + 1)):
        server = await transport.listen(asyncio.Protocol, socket.create_server(("127.0.0.1", first_port + 5)))
        shards = await find_silent_shards(
            Config(), transport, replace(state.controller, servers=reports), {paused, running}
        )
        server.close()
    assert shards == (1,)
    assert "no server of shard 1 answers node" in list_causes(replace(state, silent_shards=shards), "reads")
