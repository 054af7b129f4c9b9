"""The list of live nodes: each node keeps one etcd key under a lease."""

import asyncio
import contextlib
import time
from typing import Any

import msgspec
import structlog

from coengage.cluster.etcd import Compare, EtcdClient, Put, RangeResult
from coengage.core.config import Config
from coengage.core.config.cluster import Role
from coengage.core.errors import UnavailableError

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
    http_port: int
    started_at: float  # Unix seconds.
    status: dict[str, Any]
    format_version: int = FORMAT_VERSION


def decode_nodes(result: RangeResult) -> list[NodeInfo]:
    return [msgspec.json.decode(item.value, type=NodeInfo) for item in result.items]


async def list_nodes(etcd: EtcdClient, role: Role | None = None) -> list[NodeInfo]:
    """Return the live nodes, ordered by name."""
    return [node for node in decode_nodes(await etcd.range(NODES_PREFIX, prefix=True)) if role in (None, node.role)]


class Registration:
    def __init__(self, etcd: EtcdClient, config: Config, role: Role, status: dict[str, Any] | None = None) -> None:
        node = config.node
        self._etcd = etcd
        self._key = NODES_PREFIX + node.name
        self._info = NodeInfo(node.name, role, node.address, node.http_port, time.time(), status or {})
        self._changed = asyncio.Event()
        self._lease = 0
        self._revision = 0
        self._stored_value = b""

    def set_status(self, status: dict[str, Any]) -> None:
        if status != self._info.status:
            self._info.status = msgspec.to_builtins(status)  # A copy, so that the caller may reuse `status`.
            self._changed.set()

    async def run(self) -> None:
        """Keep the node registered until cancelled."""
        try:
            while True:
                self._changed.clear()
                try:
                    await self._refresh_key()
                except UnavailableError as error:
                    logger.warning("registration failed", cause=str(error))
                    await asyncio.sleep(_RETRY_INTERVAL)
                    continue
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(_RENEWAL_INTERVAL):
                        await self._changed.wait()
        finally:
            if self._lease:
                with contextlib.suppress(UnavailableError):
                    await self._etcd.revoke_lease(self._lease, timeout=0.5)

    async def _refresh_key(self) -> None:
        if not self._lease or not await self._etcd.renew_lease(self._lease):
            self._lease, self._stored_value = await self._etcd.grant_lease(LEASE_TTL_SECONDS), b""
        while (value := msgspec.json.encode(self._info)) != self._stored_value:
            self._stored_value = b""
            # The condition keeps a delayed duplicate from overwriting a newer status.
            is_latest = Compare(self._key, "mod_revision", "<", self._revision + 1)
            result = await self._etcd.txn([is_latest], [Put(self._key, value, self._lease)], idempotent=True)
            self._revision = result.revision
            if result.succeeded:
                self._stored_value = value
