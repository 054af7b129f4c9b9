"""The cluster's status, as one server sees it."""

import asyncio
import time
from typing import Annotated, Literal, get_args

from msgspec import Meta, Struct

from coengage.config.cluster import Role
from coengage.etcd.membership import NodeInfo, list_nodes
from coengage.log.status import LogStatus, read_log_status
from coengage.publication.commands import read_status
from coengage.publication.records import BuildStatus, ControllerStatus, ServerReport, VersionRecord
from coengage.roles.server.context import ServerContext

NodeState = Literal["up", "loading", "leaving", "down"]


class NodeStatus(Struct):
    name: str
    role: Role
    address: str
    state: NodeState
    detail: str = ""


class Status(Struct, kw_only=True):
    """The fields that describe the graph are null before the first version."""

    version: int | None = None
    log_offset: int | None = None
    event_count: Annotated[int | None, Meta(description="Distinct events that the version has read.")] = None
    event_checksum: str | None = None
    user_count: int | None = None
    item_count: int | None = None
    shard_count: int | None = None
    budget_scale: Annotated[float | None, Meta(description="Below 1 if the build was cut to meet its deadline.")] = None
    graph_age_seconds: float | None = None
    stale: bool = False
    pool_degraded: bool = False
    pool_lag_seconds: float | None = None
    server: Annotated[str, Meta(description="The server that answered. The pool fields are its own.")]
    leader: Annotated[str | None, Meta(description="The leading controller.")]
    event_types: list[str]
    log: LogStatus | None
    build: BuildStatus
    nodes: list[NodeStatus]
    problems: Annotated[tuple[str, ...], Meta(description="What needs an operator's attention, worst first.")] = ()


def describe_server(report: ServerReport | None, controller: ControllerStatus) -> tuple[NodeState, str]:
    holdings = report.holdings if report else {}
    detail = "; ".join(
        f"version {version} shard {holding.shard}: {holding.error or holding.phase}"
        for version, holding in sorted(holdings.items())
    )
    if report and report.leaving:
        return "leaving", detail
    ready_versions = [version for version, holding in holdings.items() if holding.phase == "ready"]
    return "up" if not controller.current or controller.current.version in ready_versions else "loading", detail


def describe_nodes(
    members: list[NodeInfo], controller: ControllerStatus, storage_addresses: tuple[str, ...]
) -> list[NodeStatus]:
    """List the registered nodes, and as down the storage nodes and assigned servers that are not registered."""
    reports = {report.name: report for report in controller.servers}
    nodes = {member.name: NodeStatus(member.name, member.role, member.address, "up") for member in members}
    for node in nodes.values():
        if node.role == "server":
            node.state, node.detail = describe_server(reports.get(node.name), controller)
        elif node.name == controller.leader:
            node.detail = "leader"
    for address in set(storage_addresses) - {member.address for member in members}:
        nodes[address] = NodeStatus(address, "storage", address, "down")
    for name in controller.current.assignments if controller.current else ():
        nodes.setdefault(name, NodeStatus(name, "server", "", "down"))
    return sorted(nodes.values(), key=lambda node: (get_args(Role).index(node.role), len(node.name), node.name))


def describe_unserved_shards(current: VersionRecord | None, reports: list[ServerReport]) -> list[str]:
    if current is None:
        return []
    holdings = [report.holdings.get(current.version) for report in reports]
    served_shards = {holding.shard for holding in holdings if holding and holding.phase == "ready"}
    return [f"no server for shard {shard}" for shard in range(current.graph.shard_count) if shard not in served_shards]


def list_problems(status: Status, controller: ControllerStatus) -> tuple[str, ...]:
    up_nodes = {node.name: node.role for node in status.nodes if node.state == "up"}
    reports = [report for report in controller.servers if report.name in up_nodes]
    conditions = {
        **dict.fromkeys(describe_unserved_shards(controller.current, reports), True),
        "graph is stale": status.stale,
        "pool is degraded": status.pool_degraded,
        "build failed": status.build.last_error is not None,
        "no controller": status.leader is None,
        "no worker": "worker" not in up_nodes.values(),
        "node is down": any(node.state == "down" for node in status.nodes),
    }
    return tuple(problem for problem, is_present in conditions.items() if is_present)


def set_version_fields(status: Status, current: VersionRecord, context: ServerContext) -> None:
    status.version = current.version
    for name, value in vars(current.graph).items():
        if name in Status.__struct_fields__:
            setattr(status, name, value)
    serving = context.get_serving_status()
    if serving and serving.version == status.version:
        status.graph_age_seconds = serving.age_seconds
    else:
        status.graph_age_seconds = time.time() - current.graph.cut_time_ms / 1000
    status.stale = status.graph_age_seconds > context.config.serving.stale_after
    status.pool_degraded = serving is None or serving.pool_degraded
    status.pool_lag_seconds = serving.pool_lag_seconds if serving else None


async def read_cluster_status(context: ServerContext) -> Status:
    etcd = context.etcd
    controller, members, log = await asyncio.gather(read_status(etcd), list_nodes(etcd), read_log_status(etcd))
    status = Status(
        server=context.config.node.name,
        leader=controller.leader,
        event_types=list(context.config.events.weights),
        log=log,
        build=controller.build,
        nodes=describe_nodes(members, controller, context.config.cluster.storage_nodes),
    )
    if controller.current:
        set_version_fields(status, controller.current, context)
    status.problems = list_problems(status, controller)
    return status


class StatusReader:
    """Runs one read at a time. Without a bound, the TLS handshakes of waiting reads keep etcd from recovering."""

    def __init__(self, context: ServerContext) -> None:
        self._context = context
        self._lock = asyncio.Lock()
        self._next_read: asyncio.Task[Status] | None = None

    async def read_status(self) -> Status:
        """Return the result of a read that starts after this call. Concurrent callers share it."""
        self._next_read = self._next_read or asyncio.create_task(self._read_exclusively())
        return await asyncio.shield(self._next_read)

    async def _read_exclusively(self) -> Status:
        async with self._lock:
            self._next_read = None
            return await read_cluster_status(self._context)
