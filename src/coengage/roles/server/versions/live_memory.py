"""Keeps the live events within the memory that leaves room for the next version. See journal/server-memory.md."""

import asyncio
import contextlib
from typing import NoReturn

from coengage.core.errors import UnavailableError
from coengage.core.resources import Memory, compute_version_memory, read_memory
from coengage.etcd.client import Compare, EtcdClient, Put
from coengage.publication.commands import read_status
from coengage.publication.store import BUILD_REQUEST_KEY
from coengage.roles.server.versions.version_loader import VersionLoader

_CHECK_INTERVAL = 5.0
_MIN_LIMIT = 512 << 20
_SERVED_SHARE = 0.7  # Of two versions' memory for events. The next version gets the events that follow its log cut.
_MIN_AVAILABLE_SHARE = 0.02  # Below that of the standby, which is released first.


def compute_event_limit(memory: Memory, other_bytes: int, event_bytes: int) -> int:
    """Return the limit on the `event_bytes` of a version whose files and other live state take `other_bytes`."""
    limit = int(2 * _SERVED_SHARE * (compute_version_memory(memory.total_bytes) - other_bytes))
    if memory.available_bytes < _MIN_AVAILABLE_SHARE * memory.total_bytes:  # Other processes share the host.
        limit = min(limit, event_bytes)
    return max(limit, _MIN_LIMIT)


async def request_successor(etcd: EtcdClient, version: int) -> None:
    """Request a build if `version` is current, and no build is running, requested or waiting for its retry."""
    status = await read_status(etcd)
    build = status.build
    if status.current and status.current.version == version and build.state == "idle" and not build.failure_count:
        is_answered = Compare(BUILD_REQUEST_KEY, "mod_revision", "<", build.completed_request_id + 1)
        await etcd.txn([is_answered], [Put(BUILD_REQUEST_KEY, b"")])


async def limit_live_memory(host: VersionLoader, etcd: EtcdClient, configured_limit: int) -> NoReturn:
    """Request a build when a version's events reach half of their limit, and refuse further events at the limit."""
    while True:
        await asyncio.sleep(_CHECK_INTERVAL)
        for version in [version for version in host.versions if _apply_limit(host, version, configured_limit) >= 0.5]:
            with contextlib.suppress(UnavailableError):
                await request_successor(etcd, version)


def _apply_limit(host: VersionLoader, version: int, limit: int) -> float:
    """Return the share of their limit that the events of `version` use."""
    loaded = host.versions[version]
    usage = loaded.local_shard.live.users.arena.usage
    if usage.size >= _MIN_LIMIT / 2 and (live_size := host.get_live_size(version)):
        file_size = sum(file.size for file in loaded.manifest.get_serving_files(loaded.shard))
        limit = min(limit, compute_event_limit(read_memory(), file_size + live_size - usage.size, usage.size))
    if usage.size >= limit:
        usage.is_full = True
    return usage.size / limit
