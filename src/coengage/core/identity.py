"""The cluster that this process belongs to. See journal/decisions/storage/cluster-identity.md."""

import asyncio
import hashlib
import math
import time
from dataclasses import dataclass, field
from typing import NamedTuple

from coengage.core.errors import UnavailableError

NEW_ORIGIN = "new"
_POLL_INTERVAL = 0.02
_SHARED_PREFIX_LENGTH = 16  # A declared copy keeps this part of its original's cluster ID.


class ClusterIdentity(NamedTuple):
    """An empty field is unknown, and conflicts with no value."""

    cluster_id: str = ""
    # etcd's own cluster ID if a release before 0.5.0 created the cluster, else NEW_ORIGIN.
    # It identifies the disks of such a release, which have no `cluster_id`.
    origin: str = ""

    def conflicts_with(self, other: "ClusterIdentity") -> bool:
        return any(left and right and left != right for left, right in zip(self, other, strict=True))


UNKNOWN_IDENTITY = ClusterIdentity()


def derive_copy_id(original_id: str, name: str) -> str:
    """Return the cluster ID of a declared copy. Its storage nodes compute the same one without communicating."""
    digest = hashlib.sha256(f"{original_id} {name}".encode(errors="replace")).hexdigest()
    return original_id[:_SHARED_PREFIX_LENGTH] + digest[:_SHARED_PREFIX_LENGTH]


def are_related(cluster_id: str, other_id: str) -> bool:
    """Return whether the IDs are equal, or belong to declared copies of one cluster or to that cluster itself."""
    return cluster_id[:_SHARED_PREFIX_LENGTH] == other_id[:_SHARED_PREFIX_LENGTH]


@dataclass
class ProcessMembership:
    """Only a node's processes change it. Any other process has an unknown identity, and never joins."""

    identity: ClusterIdentity = UNKNOWN_IDENTITY
    is_joining: bool = False  # No quorum has confirmed yet that the node's directories belong to its cluster.
    follows_orderly_stop: bool = False  # The node's previous process ended on request.
    stray_paths: tuple[str, ...] = ()  # Some of the node's files and directories that erasure doesn't reach.
    handover_time: float = 0.0  # The last `time.monotonic` at which a stopping server waited for its successor.
    original_id: str = ""  # See DirectoryOwner.
    # After `coengage recover`, the process's offsets and versions may belong to writes that the cluster has given up.
    is_restart_requested: asyncio.Event = field(default_factory=asyncio.Event)

    async def wait_until_joined(self, timeout: float = math.inf) -> None:
        deadline = time.monotonic() + timeout
        while self.is_joining:
            if time.monotonic() >= deadline:
                raise UnavailableError("this node has not reached a quorum of the storage nodes since it started")
            await asyncio.sleep(_POLL_INTERVAL)


process_membership = ProcessMembership()
