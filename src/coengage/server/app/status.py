"""The cluster's status, as one server sees it."""

import asyncio
import time
from typing import Annotated, Literal, get_args

from msgspec import Meta, Struct

from coengage.cluster.membership import NodeInfo, list_nodes
from coengage.controller.commands import read_status
from coengage.controller.records import BuildStatus, ControllerStatus, ServerReport
from coengage.core.config.cluster import Role
from coengage.log.status import LogStatus, read_log_status
from coengage.server.context import ServerContext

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
    if controller.current is None:
        return status
    status.version = controller.current.version
    for name, value in vars(controller.current.graph).items():
        if name in Status.__struct_fields__:
            setattr(status, name, value)
    serving = context.get_serving_status()
    if serving and serving.version == status.version:
        status.graph_age_seconds = serving.age_seconds
    else:
        status.graph_age_seconds = time.time() - controller.current.graph.cut_time_ms / 1000
    status.stale = status.graph_age_seconds > context.config.serving.stale_after
    status.pool_degraded = serving is None or serving.pool_degraded
    status.pool_lag_seconds = serving.pool_lag_seconds if serving else None
    return status
