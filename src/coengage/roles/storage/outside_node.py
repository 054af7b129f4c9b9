"""A storage node outside the set. It waits for its addition, and erases its disk after a removal."""

import asyncio
import contextlib
from typing import NoReturn

import structlog

from coengage.config import Config
from coengage.core.errors import UnavailableError
from coengage.core.identity import process_membership
from coengage.etcd.client import Compare, Delete, EtcdClient, Range
from coengage.etcd.membership import DEPARTED_NODES_PREFIX, KNOWN_NODES_PREFIX, decode_node
from coengage.roles.storage.etcd_admin import VOTERS_KEY, EtcdAdmin
from coengage.roles.storage.etcd_disk import EtcdDisk
from coengage.roles.storage.peers import StoragePeers
from coengage.transport.files.store import FileStore

_POLL_INTERVAL = 0.5

logger = structlog.get_logger(__name__)


class OutsideNode:
    def __init__(
        self, config: Config, disk: EtcdDisk, peers: StoragePeers, admin: EtcdAdmin, etcd: EtcdClient, store: FileStore
    ) -> None:
        self._address, self._disk, self._peers = config.node.address, disk, peers
        self._admin, self._etcd, self._store = admin, etcd, store

    async def wait_until_admitted(self) -> None:
        """Return once the node is in the set, or is joining it. Until a removal is complete, it serves its files."""
        if not self._disk.keeps_log(self._address):
            logger.warning(f"this node is not in the storage set: `coengage storage add {self._address}` adds it")
        is_erased = False
        while not self._disk.keeps_log(self._address):
            with contextlib.suppress(UnavailableError, OSError):
                await self._peers.collect_reports()
                is_erased = is_erased or (self._is_removed() and await self._erase_disk())
            await asyncio.sleep(_POLL_INTERVAL)

    async def restart_after_removal(self) -> NoReturn:
        while True:
            await asyncio.sleep(_POLL_INTERVAL)
            if self._peers.own_index in self._disk.record.outside:  # No node tells it that its addition was cancelled.
                with contextlib.suppress(UnavailableError, OSError):
                    await self._peers.collect_reports()
            if not self._disk.keeps_log(self._address):
                process_membership.is_restart_requested.set()

    def _is_removed(self) -> bool:
        index, record = self._peers.own_index, self._disk.record
        return index in record.outside and not record.is_changing(index)

    async def _erase_disk(self) -> bool:
        """Return whether the cluster knows of the erasure. Only a committed record can cause it."""
        result = await self._etcd.txn([], [Range(VOTERS_KEY), Range(DEPARTED_NODES_PREFIX, prefix=True)])
        record, mod_revision = self._admin.adopt_record(result.ranges[0])
        if record.version != self._disk.record.version or not self._is_removed():
            return False
        await asyncio.to_thread(self._store.delete, prefix="")
        await asyncio.to_thread(self._disk.erase_members)
        names = [node.name for node in map(decode_node, result.ranges[1].items) if node.address == self._address]
        deletions = [Delete(prefix + name) for name in names for prefix in (DEPARTED_NODES_PREFIX, KNOWN_NODES_PREFIX)]
        is_unchanged = Compare(VOTERS_KEY, "mod_revision", "==", mod_revision)
        if is_confirmed := (await self._etcd.txn([is_unchanged], deletions, idempotent=True)).succeeded:
            logger.warning("this node was removed from the storage set, and has erased its log: stop it")
        return is_confirmed
