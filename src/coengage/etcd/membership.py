"""The list of live nodes: each node keeps one etcd key under a lease."""

import asyncio
import contextlib
import time

import msgspec
import structlog

from coengage.config import Config
from coengage.config.cluster import Role
from coengage.core.errors import UnavailableError
from coengage.etcd.client import Compare, EtcdClient, Put
from coengage.etcd.poll_timing import get_aligned_delay

NODES_PREFIX = "/nodes/"
FORMAT_VERSION = 1
LEASE_TTL_SECONDS = 10
_RENEWAL_INTERVAL = 2.5
_RETRY_INTERVAL = 0.25

logger = structlog.get_logger(__name__)


class NodeInfo(msgspec.Struct):
    name: str
    role: Role
    address: str  # The "host:port" of the node's file service.
    started_at: float  # Unix seconds.
    format_version: int = FORMAT_VERSION


async def list_nodes(etcd: EtcdClient, role: Role | None = None) -> list[NodeInfo]:
    """Return the live nodes, ordered by name."""
    result = await etcd.range(NODES_PREFIX, prefix=True)
    nodes = [msgspec.json.decode(item.value, type=NodeInfo) for item in result.items]
    return [node for node in nodes if role in (None, node.role)]


class Registration:
    def __init__(self, etcd: EtcdClient, config: Config, role: Role) -> None:
        self._etcd = etcd
        self._key = NODES_PREFIX + config.node.name
        self._value = msgspec.json.encode(NodeInfo(config.node.name, role, config.node.address, time.time()))
        self._lease = 0
        self._revision = 0
        self._is_stored = False

    async def run(self) -> None:
        """Keep the node registered until cancelled."""
        try:
            while True:
                try:
                    await self._refresh_key()
                except UnavailableError as error:
                    logger.warning("registration failed", cause=str(error))
                    await asyncio.sleep(_RETRY_INTERVAL)
                    continue
                await asyncio.sleep(get_aligned_delay(_RENEWAL_INTERVAL))
        finally:
            if self._lease:
                with contextlib.suppress(UnavailableError):
                    await self._etcd.revoke_lease(self._lease, timeout=0.5)

    async def _refresh_key(self) -> None:
        if not self._lease or not await self._etcd.renew_lease(self._lease):
            self._lease, self._is_stored = await self._etcd.grant_lease(LEASE_TTL_SECONDS), False
        while not self._is_stored:
            # The condition keeps a delayed duplicate from attaching the key to an older lease.
            is_latest = Compare(self._key, "mod_revision", "<", self._revision + 1)
            result = await self._etcd.txn([is_latest], [Put(self._key, self._value, self._lease)], idempotent=True)
            self._revision, self._is_stored = result.revision, result.succeeded
