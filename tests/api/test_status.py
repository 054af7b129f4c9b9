from unittest.mock import AsyncMock, Mock

import pytest

from coengage.config import parse_config
from coengage.core.errors import UnavailableError
from coengage.etcd.membership import Members, NodeInfo
from coengage.log.metadata.status import ErasureStatus, LogStatus, StorageHealth, combine_log_status
from coengage.publication.records import BuildStatus, ControllerStatus, ServerReport, ShardLoadState, VersionRecord
from coengage.roles.server.app.health import ClusterState, list_problems
from coengage.roles.server.app.monitoring_routes import ReadinessCheck

CURRENT = VersionRecord(1, Mock(shard_count=2, log_offset=0, cut_time_ms=0), {})
NAMES = "storage-0", "storage-1", "storage-2", "server-0", "server-1", "server-2", "controller-0", "worker-0"
NO_MAJORITY = {"1 of 3 storage nodes can save events, 2 needed": ("writes",)}


def find_problems(down=(), unregistered=(), faults=(), load_states=(), stale_policy="flag", **fields):
    """Return the stopped operations by problem. server-1 is the only replica of shard 1."""
    cluster = {"storage_nodes": [f"{name}:1" for name in NAMES[:3]]}
    config = parse_config({"cluster": cluster, "serving": {"stale_policy": stale_policy, "shards": 2}})
    members = Members([], [])
    for name in set(NAMES) - set(unregistered):
        node = NodeInfo(name, name.partition("-")[0], f"{name}:1", 0, dict(faults).get(name))
        (members.down if name in down else members.live).append(node)
    all_load_states = {f"server-{index}": {1: ShardLoadState(index % 2, "ready")} for index in range(3)} | dict(
        load_states
    )
    reports = [ServerReport(name, "", versions) for name, versions in all_load_states.items()]
    leader = None if "controller-0" in down else "controller-0"
    controller = ControllerStatus(leader, CURRENT, None, BuildStatus(), reports)
    return dict(list_problems(ClusterState(config, controller, members, **fields)))


@pytest.mark.parametrize(
    ("situation", "expected"),
    [
        ({}, {}),
        ({"down": ["storage-1", "server-0"]}, {"storage-1 is down": (), "server-0 is down": ()}),
        ({"unregistered": ["storage-1", "server-0"]}, {"storage-1:1 is down": ()}),
        ({"down": ["server-1"]}, {"no server for shard 1": ("reads",), "server-1 is down": ()}),
        (
            {"down": ["storage-0"], "faults": {"storage-2": "disk is full"}},
            NO_MAJORITY | {"storage-0 is down": (), "storage-2 is failing: disk is full": ()},
        ),
        (
            {"down": ["storage-0", "storage-2"]},
            dict.fromkeys(NO_MAJORITY, ("writes", "builds")) | {"storage-0 is down": (), "storage-2 is down": ()},
        ),
        (
            {"down": ["controller-0"], "unregistered": ["worker-0"]},
            {"no controller": ("builds",), "no worker": ("builds",), "controller-0 is down": ()},
        ),
        ({"load_states": {"server-0": {1: ShardLoadState(0)}}}, {}),
        (
            {"load_states": {"server-0": {1: ShardLoadState(0, error="no memory")}}},
            {"server-0 is failing: version 1 shard 0: no memory": ()},
        ),
        (
            {"load_states": {"server-1": {1: ShardLoadState(1, "ready"), 2: ShardLoadState(1, error="no memory")}}},
            {"server-1 cannot load version 2: no memory": ()},
        ),
        ({"log": LogStatus(1, 1, 1, {}, erasure=ErasureStatus(0, 2, due_at=1e11))}, {}),
        (
            {"log": LogStatus(1, 1, 1, {}, erasure=ErasureStatus(0, 2, due_at=1e9))},
            {"the erasure of deleted users is overdue: 2 are pending": ()},
        ),
        ({"storage_health": {"storage-1:1": None}}, {"storage-1 is down": ()}),
        (
            {"storage_health": {"storage-1:1": StorageHealth("storage-1", "copying 3 segments", None, None, 3)}},
            {"storage-1 has not caught up: copying 3 segments": ()},
        ),
        ({"is_stale": True}, {"graph is stale": ()}),
        ({"is_stale": True, "stale_policy": "refuse"}, {"graph is stale": ("reads",)}),
    ],
)
def test_problems_name_the_node_and_the_stopped_operations(situation, expected):
    assert list(find_problems(**situation).items()) == list(expected.items())


async def test_readiness_needs_the_other_shards_only_at_start(monkeypatch):
    reports = [
        ServerReport("a", "", {1: ShardLoadState(0, "ready")}),
        ServerReport("b", "", {1: ShardLoadState(1, "mapped")}),
    ]
    controller = ControllerStatus(None, CURRENT, None, BuildStatus(), reports)
    monkeypatch.setattr("coengage.roles.server.app.monitoring_routes.read_status", AsyncMock(return_value=controller))
    context = AsyncMock()
    readiness = ReadinessCheck(context)
    with pytest.raises(UnavailableError, match="no server for shard 1"):
        await readiness.check_ready()
    reports[1].load_states[1] = ShardLoadState(1, "ready")
    probe = context.retriever.confirm_snapshot.return_value.probe_other_shards
    probe.side_effect = [UnavailableError("no replica of shard 1 answered"), None]
    with pytest.raises(UnavailableError, match="no replica of shard 1"):
        await readiness.check_ready()
    await readiness.check_ready()
    reports.pop()
    await readiness.check_ready()
    context.check_ready.side_effect = UnavailableError("no lease")
    with pytest.raises(UnavailableError, match="no lease"):
        await readiness.check_ready()


def test_log_figures_come_only_from_the_storage_nodes_that_answer():
    stored = LogStatus(1, 1, 1, {"a:1": 0, "b:1": 0})
    health = {"a:1": StorageHealth("a", None, None, LogStatus(5, 6, 7, {}), 2), "b:1": None}
    assert combine_log_status(health, stored) == LogStatus(5, 6, 7, {"a:1": 2, "b:1": None})
    assert combine_log_status({"a:1": None, "b:1": None}, stored) is None
