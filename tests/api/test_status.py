from unittest.mock import AsyncMock, Mock

import pytest

from coengage.core.errors import UnavailableError
from coengage.publication.records import BuildStatus, ControllerStatus, Holding, ServerReport, VersionRecord
from coengage.roles.server.app.monitoring_routes import ReadinessCheck
from coengage.roles.server.app.status import NodeStatus, Status, list_problems

CURRENT = VersionRecord(1, Mock(shard_count=2), {})


def test_problems_name_an_unserved_shard_and_missing_roles():
    reports = [
        ServerReport("server-0", "", {1: Holding(0, "ready"), 2: Holding(1)}),
        ServerReport("server-1", "", {1: Holding(1, "ready")}),
    ]
    nodes = [NodeStatus("server-0", "server", "", "up"), NodeStatus("server-1", "server", "", "down")]
    controller = ControllerStatus(None, CURRENT, None, BuildStatus(), reports)
    status = Status(
        version=1, shard_count=2, server="", leader=None, event_types=[], log=None, build=BuildStatus(), nodes=nodes
    )
    assert list_problems(status, controller) == ("no server for shard 1", "no controller", "no worker", "node is down")
    status.leader, nodes[1].state = "controller-0", "up"
    nodes.append(NodeStatus("worker-0", "worker", "", "up"))
    assert list_problems(status, controller) == ()


async def test_readiness_needs_the_other_shards_only_at_start(monkeypatch):
    reports = [ServerReport("a", "", {1: Holding(0, "ready")}), ServerReport("b", "", {1: Holding(1, "mapped")})]
    controller = ControllerStatus(None, CURRENT, None, BuildStatus(), reports)
    monkeypatch.setattr("coengage.roles.server.app.monitoring_routes.read_status", AsyncMock(return_value=controller))
    context = AsyncMock()
    readiness = ReadinessCheck(context)
    with pytest.raises(UnavailableError, match="no server for shard 1"):
        await readiness.check_ready()
    reports[1].holdings[1] = Holding(1, "ready")
    await readiness.check_ready()
    reports.pop()
    await readiness.check_ready()
    context.check_ready.side_effect = UnavailableError("no lease")
    with pytest.raises(UnavailableError, match="no lease"):
        await readiness.check_ready()
