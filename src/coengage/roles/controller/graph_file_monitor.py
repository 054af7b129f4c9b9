"""Finds whether any server or worker still has files of a graph that predates a deletion."""

import asyncio
import contextlib
from collections.abc import Callable

from coengage.core.errors import UnavailableError
from coengage.etcd.client import EtcdClient
from coengage.etcd.membership import NodeInfo, read_members
from coengage.publication.records import GraphSummary
from coengage.transport.files.client import FileClient

_LISTING_TIMEOUT = 5.0


class GraphFileMonitor:
    def __init__(self, etcd: EtcdClient, files: FileClient, get_kept_graphs: Callable[[], list[GraphSummary]]) -> None:
        self._etcd, self._files, self._get_kept_graphs = etcd, files, get_kept_graphs
        self._offset = 0
        # By node name and start time: the directories that may predate `_offset`. Any that appears later is newer.
        self._old_directories: dict[tuple[str, float], set[str]] = {}

    async def has_graphs_before(self, offset: int) -> bool:
        """Return whether a disk may have a graph or aggregates of a cut before `offset`, as that of a down node may."""
        graphs = self._get_kept_graphs()
        if not graphs or any(graph.log_offset < offset for graph in graphs):
            return True
        if offset != self._offset:
            self._offset, self._old_directories = offset, {}
        members = await read_members(self._etcd)
        if members.departed:  # Only the operator knows whether their disks were erased.
            return True
        nodes = [node for node in members.live + members.down if node.role in ("server", "worker")]
        build_ids = tuple(graph.build_id for graph in graphs)
        return any(await asyncio.gather(*(self._has_old_directories(node, build_ids) for node in nodes)))

    async def _has_old_directories(self, node: NodeInfo, build_ids: tuple[str, ...]) -> bool:
        key = node.name, node.started_at
        if self._old_directories.get(key) != set():
            with contextlib.suppress(UnavailableError, TimeoutError):
                async with asyncio.timeout(_LISTING_TIMEOUT):
                    names = await self._files.list_files(node.address, include_unreadable=True)
                directories = {name.split("/")[0] for name in names if "/" in name and not name.startswith(build_ids)}
                self._old_directories[key] = directories & self._old_directories.get(key, directories)
        return self._old_directories.get(key) != set()
