"""The nodes' states and the cluster's problems, as pure functions of what etcd and the storage nodes report."""

import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cached_property
from typing import Literal, NamedTuple, get_args

from msgspec import Struct

from coengage.config import Config
from coengage.config.cluster import Role
from coengage.etcd.membership import Members, NodeInfo, group_by_setting
from coengage.follow.status import SiteStatus
from coengage.log.metadata.catalog import MAX_SEGMENT_COUNT
from coengage.log.metadata.restore_state import RestoreState
from coengage.log.metadata.status import MERGED_DISK_FAULT, LogStatus, StorageHealth
from coengage.publication.progress import EMPTY_LOG_CAUSE, INPUT_STAGE
from coengage.publication.records import ControllerStatus, ServerReport, VersionRecord

HealthState = Literal["up", "loading", "leaving", "failing", "down"]
Operation = Literal["reads", "writes", "builds"]
_MIN_CRASH_LOOP_LENGTH = 2
_STABLE_SECONDS = 60.0  # A process that has run this long ends a crash loop.
_MAX_IDLE_DEADLINE_SHARE = 0.75  # Both the schedule and a hold start a build earlier.
_MIN_RETAINED_SHARE, _MIN_LIST_SHARE = 0.5, 0.15  # Recall is measured down to a fifth of the list entries.


class NodeStatus(Struct):
    name: str
    role: Role
    address: str
    state: HealthState
    detail: str = ""
    public_address: str | None = None  # Of a running server's HTTP API.


class Problem(NamedTuple):
    text: str
    stopped_operations: tuple[Operation, ...] = ()


@dataclass(frozen=True)
class ClusterState:
    config: Config
    controller: ControllerStatus
    members: Members
    log: LogStatus | None = None
    restore: RestoreState | None = None
    is_stale: bool = False
    is_pool_degraded: bool = False  # On the server that answers.
    storage_health: dict[str, StorageHealth | None] = field(default_factory=dict)  # By address. None: no answer.
    degradation_cause: str | None = None  # On the server that answers.
    graph_age_seconds: float | None = None
    newest_offset: int = 0
    silent_shards: tuple[int, ...] = ()  # Their ready servers still have leases.
    site: SiteStatus = field(default_factory=SiteStatus)

    @cached_property
    def nodes(self) -> list[NodeStatus]:
        """Every live or down node. A storage node that has never registered is named by its address."""
        nodes = [_describe_live_node(node, self.controller) for node in self.members.live]
        down_nodes = [node for node in self.members.down if node.role != "storage"]
        nodes += [NodeStatus(node.name, node.role, node.address, "down") for node in down_nodes]
        by_age = sorted(self.members.down, key=lambda node: node.started_at)
        storage_names = {node.address: node.name for node in by_age if node.role == "storage"}
        for address in set(self.config.cluster.storage_nodes) - {node.address for node in self.members.live}:
            nodes.append(NodeStatus(storage_names.get(address, address), "storage", address, "down"))
        for node in nodes:
            if node.role == "storage" and node.address in self.storage_health:
                _apply_storage_health(node, self.storage_health[node.address])
        return sorted(nodes, key=lambda node: (get_args(Role).index(node.role), len(node.name), node.name))

    def list_names(self, role: Role, *states: HealthState) -> list[str]:
        return [node.name for node in self.nodes if node.role == role and node.state in states]


def _describe_live_node(node: NodeInfo, controller: ControllerStatus) -> NodeStatus:
    status = NodeStatus(node.name, node.role, node.address, "up", public_address=node.public_address)
    if node.fault:
        status.state, status.detail = "failing", node.fault
    elif node.role == "server":
        reports = (report for report in controller.servers if report.name == node.name)
        status.state, status.detail = _describe_server(next(reports, ServerReport("", "")), controller.current)
        if status.state == "loading" and node.crash_count >= _MIN_CRASH_LOOP_LENGTH:
            status.state, status.detail = "failing", f"is loading again after {node.crash_count} crashes"
        elif status.state == "loading" and node.warning:
            status.state, status.detail = "failing", node.warning
    elif node.name == controller.leader:
        status.detail = "leader"
    return status


def _apply_storage_health(node: NodeStatus, health: StorageHealth | None) -> None:
    """Correct the state from the node's lease, which outlasts a crash and the replacement of its disk."""
    if health and health.pending_step:
        node.name, node.state, node.detail = health.name, "loading", health.pending_step
    elif health is None and node.state == "up":
        node.state, node.detail = "down", "does not answer this server"


def _describe_server(report: ServerReport, current: VersionRecord | None) -> tuple[HealthState, str]:
    detail = "; ".join(
        f"version {version} shard {load_state.shard}: {load_state.error or load_state.phase}"
        for version, load_state in sorted(report.load_states.items())
    )
    load_state = report.load_states.get(current.version) if current else None
    if report.leaving:
        return "leaving", detail
    if current is None or (load_state and load_state.phase == "ready"):
        return "up", detail
    return "failing" if load_state and load_state.error else "loading", detail


def describe_unserved_shards(current: VersionRecord | None, reports: list[ServerReport]) -> list[str]:
    if current is None:
        return []
    load_states = [report.load_states.get(current.version) for report in reports]
    served_shards = {load_state.shard for load_state in load_states if load_state and load_state.phase == "ready"}
    return [f"no server for shard {shard}" for shard in range(current.graph.shard_count) if shard not in served_shards]


def _check_log(state: ClusterState) -> Iterator[Problem]:
    if state.site.successor and (refusal := state.site.describe_refusal()):
        yield Problem(refusal, ("reads", "writes") if state.site.role == "retired" else ("writes",))
    yield from map(Problem, state.site.list_problems(state.config))
    if state.restore:
        yield Problem(state.restore.describe_progress(), ("writes", "builds"))
    cluster, up_count = state.config.cluster, len(state.list_names("storage", "up"))
    up_count += sum(node.detail.startswith(MERGED_DISK_FAULT) for node in state.nodes)
    if up_count < cluster.majority:
        text = f"{up_count} of {len(cluster.storage_nodes)} storage nodes can save events, {cluster.majority} needed"
        can_read = len(state.list_names("storage", "up", "failing")) >= cluster.majority
        yield Problem(text, ("writes",) if can_read else ("writes", "builds"))
    if state.log and state.log.segment_count >= MAX_SEGMENT_COUNT:
        yield Problem(f"the log is full: segment_count={state.log.segment_count}", ("writes",))
    if state.log and (erasure := state.log.erasure) and erasure.due_at and erasure.due_at < time.time():
        yield Problem(f"the erasure of deleted users is overdue: {erasure.pending_deletion_count} are pending")
    if state.log and state.log.erasure and state.log.erasure.pending_deletion_count:
        for departed_node in state.members.departed:
            absence = "is outside the storage set" if departed_node.role == "storage" else "has left"
            yield Problem(
                f"{departed_node.name} {absence}, and its disk may hold deleted users: start it, "
                f"or delete its data directory and run `coengage remove-node {departed_node.name}`"
            )
    for segment in state.log.damaged_segments if state.log else ():
        yield Problem(
            f"segment {segment.name} with {segment.row_count} {segment.record_type} rows has no intact copy: "
            f"put one back, or run `coengage recover --without-segment {segment.name}`"
        )
    if state.log and state.log.merge_error:
        yield Problem(f"merges of the log are failing: {state.log.merge_error}")
    for node in state.members.live:
        if node.stray_paths:
            yield Problem(
                f"{node.name} has files from which deleted users are not erased: {', '.join(node.stray_paths)}. "
                "Delete them, or move them elsewhere, unless another cluster uses them"
            )
    if state.log and state.log.archive and state.log.archive.error:
        yield Problem(f"the archive is failing: {state.log.archive.error}")


def _check_serving(state: ClusterState) -> Iterator[Problem]:
    up_names = state.list_names("server", "up")
    reports = [report for report in state.controller.servers if report.name in up_names]
    for text in describe_unserved_shards(state.controller.current, reports):
        yield Problem(text, ("reads",))
    for shard in state.silent_shards:
        yield Problem(f"no server of shard {shard} answers {state.config.node.name}", ("reads",))
    if state.is_stale:
        yield Problem("graph is stale", ("reads",) if state.config.serving.stale_policy == "refuse" else ())
    if state.is_pool_degraded or state.degradation_cause:
        yield Problem(": ".join(filter(None, ("pool is degraded", state.degradation_cause))))
    for report in reports:
        for version, load_state in report.load_states.items():
            if load_state.error:
                yield Problem(f"{report.name} cannot load version {version}: {load_state.error}")


def _check_memory(state: ClusterState) -> Iterator[Problem]:
    servers = [node for node in state.members.live + state.members.down if node.graph_memory]
    for host in sorted({server.location.host for server in servers}):
        group = [server for server in servers if server.location.host == host]
        if (limit_sum := sum(server.memory_limit for server in group)) > max(server.memory_bytes for server in group):
            yield Problem(
                f"the servers on {host} declare more memory than it has, {limit_sum >> 20} MiB: set serving.memory"
            )
    if not (servers and state.controller.current and (memory := (graph := state.controller.current.graph).memory)):
        return
    remedy = f"add shards, or memory to {min(servers, key=lambda server: server.graph_memory).name}"
    if memory.limit and memory.table_bytes + memory.unprunable_bytes > memory.limit:
        yield Problem(f"the last day's events alone exceed the {memory.limit >> 20} MiB of a version: {remedy}")
    elif memory.limits_events and graph.retained_share < _MIN_RETAINED_SHARE:
        yield Problem(f"the servers' memory retains only {graph.retained_share:.1%} of the events: {remedy}")
    if (list_share := graph.replicated_list_share) is not None and list_share < _MIN_LIST_SHARE:
        yield Problem(
            f"only {list_share:.1%} of the item lists' entries fit: raise serving.replicated_memory if it is set, "
            f"or else {remedy}"
        )


def _check_builds(state: ClusterState) -> Iterator[Problem]:
    if state.controller.leader is None:
        yield Problem("no controller", ("builds",))
    if not state.list_names("worker", "up"):
        yield Problem("no worker", ("builds",))
    server_count = len(state.list_names("server", "up", "loading", "failing"))
    shard_count = state.controller.build.shard_count or state.config.serving.shards
    if server_count < shard_count:
        yield Problem(f"too few servers for a new version: {server_count=}, {shard_count=}", ("builds",))
    if (error := state.controller.build.last_error) and error.cause != EMPTY_LOG_CAUSE:
        text = error.cause if error.stage == INPUT_STAGE else "build failed"
        yield Problem(text, ("builds",) if state.controller.build.state == "idle" else ())
    for node in state.nodes:
        if node.state == "up" and node.address in state.controller.build.isolated_workers:
            yield Problem(f"the last build left out {node.name}, which was cut off from other nodes")
    if hold := state.controller.build.hold:
        yield Problem(
            f"a new graph is held back until {time.strftime('%F %T', time.gmtime(hold.expires_at))} UTC: "
            f"{'; '.join(hold.deviations)}. Run `coengage retract` if the new events are wrong, or `coengage publish`"
        )


def _check_freshness(state: ClusterState) -> Iterator[Problem]:
    """The events after the newest published cut are at most as old as that cut, also after a rollback."""
    controller, deadline = state.controller, state.config.build.freshness_deadline
    build, log_offset, age = controller.build, 0, state.graph_age_seconds or 0.0
    if current := controller.current:
        graph = max(current.graph, (controller.previous or current).graph, key=lambda graph: graph.log_offset)
        log_offset, age = graph.log_offset, age - (graph.cut_time_ms - current.graph.cut_time_ms) / 1000
    if state.newest_offset <= log_offset or (build.last_error and build.last_error.stage == INPUT_STAGE):
        return
    setting = f"build.freshness_deadline={deadline:g}s"
    if age > deadline:
        yield Problem(f"{setting} is missed: no version has the events after offset {log_offset}")
    elif build.is_late and controller.leader and not build.hold:
        yield Problem(f"{setting} is going to be missed: the running build is too slow")
    elif build.state == "idle" and not build.hold and age > _MAX_IDLE_DEADLINE_SHARE * deadline:
        yield Problem(f"{setting} is going to be missed: no build is running")


def _check_nodes(state: ClusterState) -> Iterator[Problem]:
    for node in state.nodes:
        if node.state == "down":
            yield Problem(f"{node.name} is down")
        elif node.state == "failing":
            yield Problem(f"{node.name} is failing: {node.detail}")
        elif node.role == "storage" and node.state == "loading":
            yield Problem(f"{node.name} has not caught up: {node.detail}")
    up_names = [*state.list_names("server", "up"), *state.list_names("storage", "up")]
    for member in state.members.live:
        is_listed = member.name == state.config.node.name and state.degradation_cause
        if member.warning and member.name in up_names and not is_listed:
            yield Problem(f"{member.name} {member.warning}")
        is_looping = (
            member.crash_count > _MIN_CRASH_LOOP_LENGTH and abs(time.time() - member.started_at) < _STABLE_SECONDS
        )
        # A storage node never leaves, so each of its stops counts as a crash.
        if is_looping and member.role != "storage" and member.name in state.list_names(member.role, "up"):
            yield Problem(f"{member.name} has restarted after {member.crash_count} crashes")


def _check_zones(state: ClusterState) -> Iterator[Problem]:
    """A single node on a host without `node.zone` is not reported, because that is no fault of the placement."""
    members = state.members.live + state.members.down
    if len({node.location.zone for node in members}) < 2:
        return
    current, live = state.controller.current, state.members.live
    storage_nodes = [node for node in live if node.name in state.list_names("storage", "up")]
    groups = {"the storage majority": (storage_nodes, state.config.cluster.majority)}
    for shard in range(current.graph.shard_count) if current else ():
        groups[f"shard {shard}"] = [node for node in live if current and current.assignments.get(node.name) == shard], 1
    losses: dict[str, list[str]] = {}
    for description, (nodes, min_count) in groups.items():
        for zone, count in Counter(node.location.zone for node in nodes).items():
            if len(nodes) - count < min_count <= len(nodes) and (count > 1 or any(node.zone for node in nodes)):
                losses.setdefault(zone, []).append(description)
    for zone, descriptions in sorted(losses.items()):
        yield Problem(f"the loss of zone {zone} would take {', '.join(descriptions)}")


def _check_settings(state: ClusterState) -> Iterator[Problem]:
    for name, groups in group_by_setting(state.members.live).items():
        if len(groups) > 1:
            *others, majority = sorted(groups.values(), key=len)
            node_names = ", ".join(node_name for group in others for node_name in group)
            yield Problem(f"{name} on {node_names} differs from that on {majority[0]}")


def list_problems(state: ClusterState) -> list[Problem]:
    """Return the problems that stop an operation first."""
    checks = _check_log, _check_serving, _check_builds, _check_freshness, _check_memory, _check_nodes
    problems = (problem for check in (*checks, _check_zones, _check_settings) for problem in check(state))
    return sorted(problems, key=lambda problem: not problem.stopped_operations)
