"""The cluster's status, as one server sees it."""

import asyncio
import dataclasses
import functools
import time
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from coengage.core.errors import UnavailableError
from coengage.core.manifest import RetainedEvents, RowTotals, VersionMemory
from coengage.etcd.membership import probe_unconfirmed_nodes, read_members
from coengage.follow.status import SiteStatus, read_site_status
from coengage.log.metadata.restore_state import read_restore_state
from coengage.log.metadata.status import LogStatus, combine_log_status, read_log_status, read_storage_health
from coengage.log.read.cut import read_newest_offset
from coengage.publication.commands import read_status
from coengage.publication.records import BuildStatus, VersionRecord
from coengage.roles.server.app.context import ServerContext
from coengage.roles.server.app.health import ClusterState, NodeStatus, list_problems
from coengage.roles.server.app.shard_probe import find_silent_shards
from coengage.transport.peer_transport import PeerTransport

_LIVE_NODE_TIMEOUT, _DOWN_NODE_TIMEOUT = 1.0, 0.1


class Availability(Struct, frozen=True):
    available: bool = True
    cause: Annotated[str | None, Meta(description="Why some or all such operations fail.")] = None


class Status(Struct, kw_only=True):
    """The fields that describe the graph are null before the first version."""

    version: int | None = None
    log_offset: int | None = None
    cut_time_ms: Annotated[int | None, Meta(description="Identifies the graph in build.recent_graphs.")] = None
    event_count: Annotated[int | None, Meta(description="Distinct events in the version.")] = None
    event_checksum: str | None = None
    ignored_event_counts: Annotated[
        dict[str, int] | None, Meta(description="Events that the version omits, by their type that is not configured.")
    ] = None
    rows_read: Annotated[RowTotals | None, Meta(description="The saved rows that the version has read.")] = None
    history_complete: Annotated[bool | None, Meta(description="False while older events are read again.")] = None
    event_budget: int | None = None
    retained_share: Annotated[float | None, Meta(description="Of the read rows. Below 1 if the budget binds.")] = None
    retained_events: Annotated[dict[str, RetainedEvents] | None, Meta(description="By event type.")] = None
    user_count: int | None = None
    item_count: int | None = None
    replicated_memory: Annotated[
        int | None, Meta(description="The most bytes of the version that every server holds.")
    ] = None
    replicated_list_share: Annotated[
        float | None, Meta(description="The share of the item lists' entries that pruning keeps.")
    ] = None
    memory: Annotated[VersionMemory | None, Meta(description="The bytes of the version on a server.")] = None
    shard_count: int | None = None
    budget_scale: Annotated[float | None, Meta(description="Below 1 if the build was cut to meet its deadline.")] = None
    graph_age_seconds: float | None = None
    stale: bool = False
    pool_degraded: bool = False
    pool_lag_seconds: float | None = None
    server: Annotated[str, Meta(description="The server that answered. The pool fields are its own.")]
    time: Annotated[float, Meta(description="Unix seconds on that server.")]
    leader: Annotated[str | None, Meta(description="The leading controller.")]
    event_types: Annotated[list[str], Meta(description="The types that any running server accepts.")]
    newest_offset: Annotated[int, Meta(description="Every event that is saved later has a higher offset.")] = 0
    site: SiteStatus = msgspec.field(default_factory=SiteStatus)
    log: LogStatus | None
    build: BuildStatus
    nodes: list[NodeStatus]
    reads: Availability = Availability()
    writes: Availability = Availability()
    builds: Availability = Availability()
    problems: Annotated[tuple[str, ...], Meta(description="What needs an operator's attention, worst first.")] = ()


def set_version_fields(status: Status, current: VersionRecord, context: ServerContext) -> None:
    status.version = current.version
    for field in dataclasses.fields(current.graph):
        if field.name in Status.__struct_fields__:
            setattr(status, field.name, getattr(current.graph, field.name))
    serving = context.get_serving_status()
    if serving and serving.version == status.version:
        status.graph_age_seconds = serving.age_seconds
    else:
        status.graph_age_seconds = time.time() - current.graph.cut_time_ms / 1000
    status.stale = status.graph_age_seconds > context.config.serving.stale_after
    status.pool_degraded = serving is None or serving.pool_degraded
    status.pool_lag_seconds = serving.pool_lag_seconds if serving else None


def set_health_fields(status: Status, state: ClusterState) -> None:
    problems = list_problems(state)
    status.nodes, status.problems = state.nodes, tuple(problem.text for problem in problems)
    if status.version is None:
        status.reads = Availability(False, "no version is published yet")
    for problem in reversed(problems):  # The first problem that stops an operation is its cause.
        for operation in problem.stopped_operations:
            setattr(status, operation, Availability(False, problem.text))
    if refusal := state.site.describe_refusal():
        status.writes = Availability(False, refusal)


@functools.cache
def _get_transport(context: ServerContext) -> PeerTransport:
    return PeerTransport(context.config)


async def read_cluster_status(context: ServerContext) -> Status:
    etcd, config = context.etcd, context.config
    try:
        controller, members, log, restore, newest_offset, site = await asyncio.gather(
            read_status(etcd),
            read_members(etcd),
            read_log_status(etcd),
            read_restore_state(etcd),
            read_newest_offset(etcd),
            read_site_status(etcd),
        )
    except UnavailableError as error:
        raise UnavailableError(
            f"{config.node.name} cannot reach a majority of the storage nodes, so it refuses writes, builds "
            f"and reads without min_version ({error})"
        ) from error
    # Only a node that still has its lease is worth the full timeout.
    live_addresses, addresses = {node.address for node in members.live}, config.cluster.storage_nodes
    timeouts = {
        address: _LIVE_NODE_TIMEOUT if address in live_addresses else _DOWN_NODE_TIMEOUT for address in addresses
    }
    members, storage_health, silent_shards = await asyncio.gather(
        probe_unconfirmed_nodes(members, _get_transport(context)),
        read_storage_health(context.files, timeouts),
        find_silent_shards(config, _get_transport(context), controller, live_addresses),
    )
    if log and controller.leader is None:  # Nothing measures the erasure.
        log = dataclasses.replace(log, erasure=None)
    log = combine_log_status(storage_health, log)
    # During a rolling restart, a client must not skip a type as invalid that another server accepts.
    event_types = [*config.events.weights, *(name for node in members.live for name in node.event_types)]
    status = Status(
        server=config.node.name,
        time=time.time(),
        leader=controller.leader,
        event_types=list(dict.fromkeys(event_types)),
        newest_offset=newest_offset,
        site=site,
        log=log,
        build=controller.build,
        nodes=[],
    )
    if controller.current:
        set_version_fields(status, controller.current, context)
    state = ClusterState(config, controller, members, log, restore, status.stale, status.pool_degraded, storage_health)
    state = dataclasses.replace(state, degradation_cause=context.get_degradation_cause(), silent_shards=silent_shards)
    state = dataclasses.replace(state, graph_age_seconds=status.graph_age_seconds, newest_offset=newest_offset)
    state = dataclasses.replace(state, site=site)
    set_health_fields(status, state)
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
