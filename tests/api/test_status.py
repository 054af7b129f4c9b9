from coengage.controller.records import BuildStatus, ControllerStatus, Holding, ServerReport
from coengage.server.app.status import NodeStatus, Status, list_problems


def test_problems_name_an_unserved_shard_and_missing_roles():
    reports = [
        ServerReport("server-0", "", {1: Holding(0, "ready"), 2: Holding(1)}),
        ServerReport("server-1", "", {1: Holding(1, "ready")}),
    ]
    nodes = [NodeStatus("server-0", "server", "", "up"), NodeStatus("server-1", "server", "", "down")]
    controller = ControllerStatus(None, None, None, BuildStatus(), reports)
    status = Status(
        version=1, shard_count=2, server="", leader=None, event_types=[], log=None, build=BuildStatus(), nodes=nodes
    )
    assert list_problems(status, controller) == ("no server for shard 1", "no controller", "no worker", "node is down")
    status.leader, nodes[1].state = "controller-0", "up"
    nodes.append(NodeStatus("worker-0", "worker", "", "up"))
    assert list_problems(status, controller) == ()
