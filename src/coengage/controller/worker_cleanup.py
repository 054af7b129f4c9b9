"""Removes the manifests and worker files that no version needs, and export files from nearly full disks."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

import structlog

from coengage.cluster.etcd import Delete
from coengage.cluster.file_client import FileClient
from coengage.controller.leadership import Leadership
from coengage.controller.publication import PublicationLoop
from coengage.controller.store import MANIFESTS_PREFIX, read_manifest
from coengage.core.errors import UnavailableError
from coengage.core.files import FileReference

# A worker loses a version's export files once its free space is below this share of their size. The threshold
# thus grows with the rate at which a build writes.
_MIN_FREE_SHARE = 0.5

logger = structlog.get_logger(__name__)


class _BuildFiles(NamedTuple):
    """A published build's file sizes, by worker and name."""

    serving: dict[str, dict[str, int]]
    export: dict[str, dict[str, int]]


class WorkerCleanup:
    def __init__(self, leadership: Leadership, client: FileClient, publication_loop: PublicationLoop) -> None:
        self._leadership = leadership
        self._client = client
        self._publication_loop = publication_loop
        self._builds: dict[str, _BuildFiles] = {}  # The builds that versions need, oldest first.
        self._evictions: set[tuple[str, str]] = set()  # (build ID, worker)

    async def delete_unused_manifests(self) -> None:
        """Call this only between builds."""
        keep = {record.graph.build_id for record in self._publication_loop.publication.get_records()}
        chunks = await self._leadership.etcd.range(MANIFESTS_PREFIX, prefix=True, keys_only=True)
        if unused := {_get_build_id(item.key.removeprefix(MANIFESTS_PREFIX)) for item in chunks.items} - keep:
            await self._leadership.write([Delete(f"{MANIFESTS_PREFIX}{name}/", prefix=True) for name in unused])

    async def delete_unused_files(self, workers: Collection[str], running_build_id: str | None) -> None:
        """Remove all but the files of `running_build_id` and the copies that the versions' manifests list.

        The caller must cancel this before it starts another build.
        """
        graphs = [record.graph for record in self._publication_loop.publication.get_records()]
        self._builds = {
            graph.build_id: self._builds.get(graph.build_id) or await self._read_build_files(graph.build_id)
            for graph in sorted(graphs, key=lambda graph: (graph.log_offset, graph.cut_time_ms))
        }
        self._evictions = {eviction for eviction in self._evictions if eviction[0] in self._builds}
        await asyncio.gather(*(self._clean_worker(worker, running_build_id) for worker in workers))

    async def evict_export_files(self, free_bytes: Mapping[str, int]) -> None:
        """Delete the oldest export files of each worker with few `free_bytes`, so that the running build can finish."""
        await asyncio.gather(*(self._evict_oldest_files(*entry) for entry in free_bytes.items()))

    async def _read_build_files(self, build_id: str) -> _BuildFiles:
        manifest = await read_manifest(self._leadership.etcd, build_id)
        serving_files = (file for files in (manifest.common_files, *manifest.shard_files) for file in files)
        return _BuildFiles(_group_by_worker(serving_files), _group_by_worker(manifest.export_files))

    async def _clean_worker(self, worker: str, running_build_id: str | None) -> None:
        with contextlib.suppress(UnavailableError):
            names = set(await self._client.list_files(worker))
            unused_builds = set(map(_get_build_id, names)) - {*self._builds, running_build_id}
            for files in self._builds.values():
                names.difference_update(files.serving[worker], files.export[worker])
            # Downloaded copies, outputs of duplicate attempts, and deletions that the worker missed.
            unlisted_names = [name for name in names if _get_build_id(name) in self._builds]
            await self._delete_files(worker, unlisted_names, unused_builds)

    async def _evict_oldest_files(self, worker: str, free_bytes: int) -> None:
        for build_id, files in self._builds.items():
            if (build_id, worker) in self._evictions:
                continue
            max_size = max(sum(other.export[worker].values()) for other in self._builds.values())
            if free_bytes >= _MIN_FREE_SHARE * max_size:
                return
            logger.warning("deleting export files", build_id=build_id, worker=worker, free_bytes=free_bytes)
            with contextlib.suppress(UnavailableError):
                await self._delete_files(worker, files.export[worker].keys() - files.serving[worker].keys())
                self._evictions.add((build_id, worker))
            return

    async def _delete_files(self, worker: str, names: Collection[str], build_ids: Collection[str] = ()) -> None:
        # The workers don't check the fence, so an empty write checks it for them.
        if (names or build_ids) and await self._leadership.write([]):
            await self._client.delete(worker, names)
            for build_id in build_ids:
                await self._client.delete(worker, prefix=f"{build_id}/")


def _get_build_id(file_name: str) -> str:
    return file_name.partition("/")[0]


def _group_by_worker(files: Iterable[FileReference]) -> dict[str, dict[str, int]]:
    sizes: dict[str, dict[str, int]] = defaultdict(dict)
    for file in files:
        for address in file.addresses:
            sizes[address][file.name] = file.size
    return sizes
