"""A node's record of the highest etcd revision that it has seen. See journal/old-disk-recovery.md."""

import asyncio
import contextlib
from typing import Literal

import msgspec

from coengage.config import Config
from coengage.config.cluster import Role
from coengage.core.errors import CoengageError
from coengage.core.files import write_atomically
from coengage.etcd.client import EtcdClient


class _Record(msgspec.Struct):
    revisions: dict[str, int]  # By cluster ID.
    format_version: Literal[1] = 1


class RevisionWitness:
    """Servers keep the record on disk, so that they also expose an old disk after a restart of all nodes."""

    def __init__(self, config: Config, etcd: EtcdClient, role: Role) -> None:
        self._etcd, self._role = etcd, role
        self._path = config.node.data_directory / "etcd-revision.json"
        if role == "server":
            with contextlib.suppress(OSError, ValueError, msgspec.DecodeError):
                etcd.saved_revisions = msgspec.json.decode(self._path.read_bytes(), type=_Record).revisions

    async def update_record(self) -> None:
        """Raise CoengageError if the node's offsets and versions belong to commits that etcd no longer has."""
        if await self._etcd.discard_lost_revisions() and self._role != "storage":
            raise CoengageError("the storage nodes have continued from an old disk: this node must restart")
        revisions = dict(self._etcd.highest_revisions)
        if self._role == "server" and revisions != self._etcd.saved_revisions:
            with contextlib.suppress(OSError):  # An older record stays valid.
                await asyncio.to_thread(write_atomically, self._path, [msgspec.json.encode(_Record(revisions))])
            self._etcd.saved_revisions = revisions
