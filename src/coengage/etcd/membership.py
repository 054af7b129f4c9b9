"""The cluster's nodes. Each keeps one etcd key under a lease, and a copy without a lease that outlasts a failure."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import NamedTuple

import msgspec
import structlog

from coengage.config import Config
from coengage.config.cluster import Role
from coengage.config.usage import compute_setting_digests, get_sharing_roles
from coengage.core.errors import InvalidInputError, UnavailableError
from coengage.core.identity import process_membership
from coengage.core.placement import Location, get_location
from coengage.core.resources import read_machine_memory
from coengage.etcd.client import Compare, Delete, EtcdClient, KeyValue, Operation, Put, Range
from coengage.etcd.poll_timing import get_aligned_delay
from coengage.transport.peer_transport import PeerTransport

NODES_PREFIX = "/nodes/"
KNOWN_NODES_PREFIX = "/known-nodes/"
DEPARTED_NODES_PREFIX = "/departed-nodes/"
FORMAT_VERSION = 2
LEASE_TTL_SECONDS = 10
_RENEWALS_PER_TTL = 4
_RETRY_INTERVAL = 0.25
_LEAVE_TIMEOUT = 2.0
_PROBE_TIMEOUT = 2.0
_MAX_CRASH_INTERVAL = 600.0

logger = structlog.get_logger(__name__)


class NodeInfo(msgspec.Struct, frozen=True):
    name: str
    role: Role
    address: str  # The "host:port" of the node's file service.
    started_at: float  # Unix seconds.
    fault: str | None = None  # Why the running node can't do its job, such as "disk is full".
    format_version: int = FORMAT_VERSION
    memory_bytes: int = 0  # Of the machine.
    memory_limit: int = 0  # Only of a server, like `graph_memory`. See MemoryDivision.
    graph_memory: int = 0
    thread_count: int = 0  # Only of a worker.
    disk_bytes: int = 0  # Only of a worker: its files and its disk's free space, at its start.
    stray_paths: tuple[str, ...] = ()  # Since format version 2. See ProcessMembership.
    warning: str | None = None  # What needs attention, although the node does its job.
    crash_count: int = 0  # Consecutive earlier processes that ended without leaving, soon after their start.
    setting_digests: dict[str, str] | None = None  # See compute_setting_digests. Since format version 2.
    event_types: tuple[str, ...] = ()  # Only of a server. Since format version 2.
    public_address: str | None = None  # Only of a server: the "host:port" of its HTTP API.
    raft_term: int = 0  # etcd's, at the last renewal of the node's lease.
    zone: str | None = None

    @property
    def location(self) -> Location:
        return get_location(self.address, self.zone)


class Members(NamedTuple):
    live: list[NodeInfo]
    down: list[NodeInfo]  # Their leases have ended, and they have neither left nor been removed.
    departed: Sequence[NodeInfo] = ()  # They have left or are still joining the storage set. Erasure can't reach them.
    # The nodes of `live` without a renewal since etcd's last election, which has restarted their leases.
    unconfirmed: Sequence[NodeInfo] = ()


def group_by_setting(nodes: Iterable[NodeInfo], names: Iterable[str] = ()) -> dict[str, dict[str | None, list[str]]]:
    """Return the node names by setting and digest, for `names` and all changed settings. None is a default value."""
    digests = {(node.name, node.role): node.setting_digests for node in nodes if node.setting_digests is not None}
    groups: dict[str, dict[str | None, list[str]]] = {}
    for name in sorted(set(names).union(*digests.values())):
        roles = get_sharing_roles(name)
        for (node_name, role), node_digests in digests.items():
            if role in roles:
                groups.setdefault(name, {}).setdefault(node_digests.get(name), []).append(node_name)
    return groups


def decode_node(item: KeyValue) -> NodeInfo:
    return msgspec.json.decode(item.value, type=NodeInfo)


def encode_departure(node: NodeInfo) -> Put:
    return Put(DEPARTED_NODES_PREFIX + node.name, msgspec.json.encode(node))


async def list_nodes(etcd: EtcdClient, role: Role | None = None) -> list[NodeInfo]:
    """Return the live nodes, ordered by name."""
    result = await etcd.range(NODES_PREFIX, prefix=True)
    return [node for node in map(decode_node, result.items) if role in (None, node.role)]


async def read_members(etcd: EtcdClient) -> Members:
    prefixes = NODES_PREFIX, KNOWN_NODES_PREFIX, DEPARTED_NODES_PREFIX
    result = await etcd.txn([], [Range(prefix, prefix=True) for prefix in prefixes])
    live_nodes, known_nodes, departed_nodes = (list(map(decode_node, read.items)) for read in result.ranges)
    live_names = {node.name for node in live_nodes}
    down_nodes = [node for node in known_nodes if node.name not in live_names]
    unconfirmed_nodes = [node for node in live_nodes if node.raft_term < result.raft_term]
    return Members(live_nodes, down_nodes, departed_nodes, unconfirmed_nodes)


async def probe_unconfirmed_nodes(members: Members, transport: PeerTransport) -> Members:
    """Return `members` with each unconfirmed node as down, unless it completes a handshake."""
    probes = (transport.read_identity(node.address, _PROBE_TIMEOUT) for node in members.unconfirmed)
    answers = zip(members.unconfirmed, await asyncio.gather(*probes), strict=True)
    silent_nodes = {node.name: node for node, identity in answers if identity is None}
    live_nodes = [node for node in members.live if node.name not in silent_nodes]
    return Members(live_nodes, [*members.down, *silent_nodes.values()], members.departed)


async def remove_node(etcd: EtcdClient, name: str) -> bool:
    """Stop listing a node that is down or has left. Return False if no node has `name`."""
    if (item := await etcd.get(DEPARTED_NODES_PREFIX + name) or await etcd.get(KNOWN_NODES_PREFIX + name)) is None:
        return False
    if decode_node(item).role == "storage" and item.key.startswith(KNOWN_NODES_PREFIX):
        raise InvalidInputError(f"{name} is a storage node: use `coengage storage remove` or `replace`")
    is_down = Compare(NODES_PREFIX + name, "version", "==", 0)
    deletions = [Delete(KNOWN_NODES_PREFIX + name), Delete(DEPARTED_NODES_PREFIX + name)]
    if not (await etcd.txn([is_down], deletions, idempotent=True)).succeeded:
        raise InvalidInputError(f"{name} is running: stop it with SIGTERM, and it leaves the cluster")
    return True


async def leave_cluster(config: Config) -> None:
    """Unlist this node after a requested stop. It stays listed as down if etcd doesn't answer."""
    with contextlib.suppress(UnavailableError, TimeoutError):
        async with asyncio.timeout(_LEAVE_TIMEOUT), EtcdClient(config) as etcd:
            item = await etcd.get(KNOWN_NODES_PREFIX + config.node.name)
            if item and decode_node(item).address == config.node.address:
                is_unchanged = Compare(item.key, "mod_revision", "==", item.mod_revision)
                operations: list[Operation] = [Delete(item.key), Delete(NODES_PREFIX + config.node.name)]
                if decode_node(item).role in ("server", "worker"):
                    operations.append(Put(DEPARTED_NODES_PREFIX + config.node.name, item.value))
                await etcd.txn([is_unchanged], operations, idempotent=True)


class Registration:
    def __init__(
        self,
        etcd: EtcdClient,
        config: Config,
        role: Role,
        get_fault: Callable[[], str | None] = lambda: None,
        ttl_seconds: int = LEASE_TTL_SECONDS,
        get_warning: Callable[[], str | None] = lambda: None,
        **resources: int,
    ) -> None:
        """`resources` sets further fields of NodeInfo."""
        self.is_registered = asyncio.Event()  # Until then, another running node may have this node's name.
        self._etcd = etcd
        node = config.node
        self._node = NodeInfo(
            node.name, role, node.address, time.time(), memory_bytes=read_machine_memory(), zone=node.zone
        )
        event_types = tuple(config.events.weights) if role == "server" else ()
        self._node = msgspec.structs.replace(
            self._node, setting_digests=compute_setting_digests(config, role), event_types=event_types, **resources
        )
        if role == "server":
            public_address = f"{config.node.host}:{config.node.http_port}"
            self._node = msgspec.structs.replace(self._node, public_address=public_address)
        self._storage_addresses = config.cluster.storage_nodes
        self._get_fault, self._get_warning = get_fault, get_warning
        self._ttl_seconds = ttl_seconds
        self._lease = 0
        self._stored_node: NodeInfo | None = None
        self._conflict_time: float | None = None

    async def run(self) -> None:
        """Keep the node registered until cancelled. Raise InvalidInputError if a running node has the same name."""
        try:
            while True:
                try:
                    await self._refresh_key()
                except UnavailableError as error:
                    logger.warning("registration failed", cause=str(error))
                    self._conflict_time = None  # An election extends every lease.
                    await asyncio.sleep(_RETRY_INTERVAL)
                    continue
                renewal_delay = get_aligned_delay(self._ttl_seconds / _RENEWALS_PER_TTL)
                await asyncio.sleep(renewal_delay if self._stored_node else _RETRY_INTERVAL)
        finally:
            if self._lease:
                with contextlib.suppress(UnavailableError):
                    await self._etcd.revoke_lease(self._lease, timeout=0.5)

    def set_config(self, config: Config) -> None:
        """Register reloaded settings with the next renewal."""
        digests = compute_setting_digests(config, self._node.role)
        self._node = msgspec.structs.replace(self._node, setting_digests=digests)

    async def run_when_registered(self, function: Callable[[], Awaitable[None]]) -> None:
        await self.is_registered.wait()
        await function()

    async def _refresh_key(self) -> None:
        while not (raft_term := self._lease and await self._etcd.renew_lease(self._lease)):
            self._lease, self._stored_node = await self._etcd.grant_lease(self._ttl_seconds), None
        if not (self.is_registered.is_set() or process_membership.follows_orderly_stop):
            await self._count_crashes()
        self._node = msgspec.structs.replace(self._node, raft_term=raft_term)  # Each election costs one write.
        node = msgspec.structs.replace(
            self._node, fault=self._get_fault(), stray_paths=process_membership.stray_paths, warning=self._get_warning()
        )
        key, value = NODES_PREFIX + node.name, msgspec.json.encode(node)
        while self._stored_node != node:
            item = await self._etcd.get(key)
            if item and not self._can_replace(holder := decode_node(item)):
                self._check_conflict(holder)
                return
            # The condition also keeps a delayed duplicate from attaching the key to an older lease.
            is_unchanged = Compare(key, "mod_revision", "==", item.mod_revision if item else 0)
            operations: list[Operation] = [Put(key, value, self._lease), Put(KNOWN_NODES_PREFIX + node.name, value)]
            if node.role != "storage":  # A storage node may register once more after its removal.
                operations.append(Delete(DEPARTED_NODES_PREFIX + node.name))
            if (await self._etcd.txn([is_unchanged], operations, idempotent=True)).succeeded:
                self._stored_node = node
                self.is_registered.set()

    async def _count_crashes(self) -> None:
        if item := await self._etcd.get(KNOWN_NODES_PREFIX + self._node.name):
            previous = decode_node(item)
            if 0 < self._node.started_at - previous.started_at < _MAX_CRASH_INTERVAL:
                self._node = msgspec.structs.replace(self._node, crash_count=previous.crash_count + 1)

    def _can_replace(self, holder: NodeInfo) -> bool:
        """Return whether `holder` of this node's name is an earlier process of this node."""
        has_moved = holder.role == self._node.role == "storage" and holder.address not in self._storage_addresses
        return has_moved or holder.address == self._node.address

    def _check_conflict(self, holder: NodeInfo) -> None:
        """Raise InvalidInputError once `holder` is known to run. If it has crashed, its lease expires first."""
        if self._conflict_time is None:
            self._conflict_time = time.monotonic()
            logger.warning("waiting for the lease of another node with this name", address=holder.address)
        if self.is_registered.is_set() or time.monotonic() - self._conflict_time > 1.5 * self._ttl_seconds:
            raise InvalidInputError(
                f"node.name={holder.name!r} is in use by the running {holder.role} at {holder.address}: "
                "give each node its own name"
            )
