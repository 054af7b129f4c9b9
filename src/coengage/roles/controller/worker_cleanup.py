"""Removes the manifests and worker files that no version needs, and limits the space that export files take."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from itertools import compress
from typing import NamedTuple

import structlog

from coengage.build.export import list_user_files
from coengage.core.errors import UnavailableError
from coengage.core.files import FileReference
from coengage.etcd.client import Delete
from coengage.etcd.membership import list_nodes
from coengage.publication.store import MANIFESTS_PREFIX, read_aggregates, read_manifest
from coengage.roles.controller.leadership import Leadership
from coengage.roles.controller.switch_driver import SwitchDriver
from coengage.transport.files.client import FileClient
from coengage.transport.files.store import UNKNOWN_SIZE

# A worker loses a version's export files once its free space is below this share of their size. The threshold
# thus grows with the rate at which a build writes.
_MIN_FREE_SHARE = 0.5

logger = structlog.get_logger(__name__)


class _BuildFiles(NamedTuple):
    """A published build's files, by worker and name."""

    serving: dict[str, dict[str, FileReference]]  # Also the models, from which a later build starts.
    export: dict[str, dict[str, FileReference]]
    aggregates: dict[str, dict[str, FileReference]]
    absent_names: dict[str, set[str]]  # The export files that each worker no longer has.
    user_file_names: set[str]  # The export files that `recommend-all` reads.

    def get_export_names(self, worker: str) -> set[str]:
        """Return the files that `worker` holds, and that only exports read."""
        return self.export[worker].keys() - self.serving[worker].keys() - self.absent_names[worker]

    def select_second_copies(self, worker: str, listed_workers: Collection[str]) -> set[str]:
        """Return the export names of `worker` whose first remaining copy is on another of `listed_workers`."""

        def find_first_holder(name: str) -> str:
            addresses = filter(listed_workers.__contains__, self.export[worker][name].addresses)
            return next(address for address in addresses if name not in self.absent_names[address])

        return {name for name in self.get_export_names(worker) if find_first_holder(name) != worker}


class WorkerCleanup:
    def __init__(
        self, leadership: Leadership, client: FileClient, switch_driver: SwitchDriver, exportable_versions: int
    ) -> None:
        self._exportable_versions = exportable_versions
        self._leadership = leadership
        self._client = client
        self._switch_driver = switch_driver
        self._worker_addresses: dict[str, str] = {}  # By name, when `_builds` were read.
        self._builds: dict[str, _BuildFiles] = {}  # In the order of `get_kept_graphs`.
        self._aggregate_builds: list[_BuildFiles] = []  # Those whose aggregates a later build may read.

    async def delete_unused_manifests(self) -> None:
        """Call this only between builds."""
        keep = {graph.build_id for graph in self._switch_driver.get_kept_graphs()}
        chunks = await self._leadership.etcd.range(MANIFESTS_PREFIX, prefix=True, keys_only=True)
        if unused := {_get_build_id(item.key.removeprefix(MANIFESTS_PREFIX)) for item in chunks.items} - keep:
            await self._leadership.write([Delete(f"{MANIFESTS_PREFIX}{name}/", prefix=True) for name in unused])

    async def delete_unused_files(self, workers: Collection[str], running_ids: Collection[str] = ()) -> None:
        """Remove all but the directories in `running_ids`, the versions' files and the newest cut's aggregates.

        Only the newest build, running or published, keeps two copies of its export files.
        The caller must cancel this before it starts another build.
        """
        addresses = {node.name: node.address for node in await list_nodes(self._leadership.etcd, "worker")}
        if addresses != self._worker_addresses:  # A worker keeps its files when it restarts at another address.
            self._worker_addresses, self._builds = addresses, {}
        graphs = self._switch_driver.get_kept_graphs()
        exportable_count = self._exportable_versions + bool(self._switch_driver.hold)
        self._builds = {
            graph.build_id: self._builds.get(graph.build_id) or await self._read_build_files(graph.build_id)
            for graph in graphs
        }
        # A candidate may still be rejected, so the aggregates of the newest published cut stay too.
        published_offset = max((graph.log_offset for graph in self._switch_driver.get_published_graphs()), default=0)
        self._aggregate_builds = [
            self._builds[graph.build_id] for graph in graphs if graph.log_offset >= published_offset
        ]
        results = await asyncio.gather(*(self._clean_worker(worker, running_ids) for worker in workers))
        listed_workers = set(compress(workers, results))
        for index, build in enumerate(self._builds.values()):
            if index >= exportable_count:
                names = {worker: build.get_export_names(worker) - build.user_file_names for worker in listed_workers}
                await self._delete_copies(build, names)
            elif index or running_ids:
                names = {worker: build.select_second_copies(worker, listed_workers) for worker in listed_workers}
                await self._delete_copies(build, names)

    async def evict_export_files(self, free_bytes: Mapping[str, int]) -> None:
        """Delete last copies on the workers with few `free_bytes`, so that the running build can finish."""
        missing_bytes = {worker: self._get_min_free_bytes(worker) - count for worker, count in free_bytes.items()}
        for build_id, build in reversed(self._builds.items()):
            names = {worker: build.get_export_names(worker) for worker, count in missing_bytes.items() if count > 0}
            for worker in filter(names.get, names):
                logger.warning("deleting export files", build_id=build_id, worker=worker)
                missing_bytes[worker] -= sum(build.export[worker][name].size for name in names[worker])
            await self._delete_copies(build, names)

    async def _delete_copies(self, build: _BuildFiles, names: Mapping[str, set[str]]) -> None:
        async def delete_on_worker(worker: str) -> None:
            with contextlib.suppress(UnavailableError):
                await self._delete_files(worker, names[worker])
                build.absent_names[worker] |= names[worker]

        await asyncio.gather(*map(delete_on_worker, names))

    def _get_min_free_bytes(self, worker: str) -> float:
        sizes = (sum(file.size for file in build.export[worker].values()) for build in self._builds.values())
        return _MIN_FREE_SHARE * max(sizes, default=0)

    async def _read_build_files(self, build_id: str) -> _BuildFiles:
        manifest = await read_manifest(self._leadership.etcd, build_id)
        stored = await read_aggregates(self._leadership.etcd, build_id)
        serving, export = map(
            _group_by_worker, (manifest.serving_files + manifest.trained_files, manifest.export_files)
        )
        aggregates = _group_by_worker(stored.files if stored else ())
        user_file_names = {file.name for file in list_user_files(manifest)}
        return _BuildFiles(serving, export, aggregates, defaultdict(set), user_file_names)

    async def _clean_worker(self, worker: str, running_ids: Collection[str]) -> bool:
        """Return whether `worker` answered."""
        with contextlib.suppress(UnavailableError):
            sizes = await self._client.list_files(worker, include_unreadable=True)
            names = {name for name in sizes if not name.endswith("/")}
            unreadable_names = {name for name in names if sizes[name] == UNKNOWN_SIZE}
            aggregate_names = {name for build in self._aggregate_builds for name in build.aggregates[worker]}
            used_builds = {*self._builds, *map(_get_build_id, aggregate_names)}
            unused_builds = set(map(_get_build_id, names)) - {*used_builds, *running_ids}
            names -= aggregate_names
            for files in self._builds.values():
                files.absent_names[worker] = files.export[worker].keys() - (names - unreadable_names)
                names.difference_update(files.serving[worker], files.export[worker])
            # Downloaded copies, outputs of duplicate attempts, and deletions that the worker missed.
            unlisted_names = [name for name in names if _get_build_id(name) in used_builds]
            await self._delete_files(worker, unlisted_names, unused_builds)
            return True
        return False

    async def _delete_files(self, worker: str, names: Collection[str], build_ids: Collection[str] = ()) -> None:
        # The workers don't check the leader condition, so an empty write checks it for them.
        if (names or build_ids) and await self._leadership.write([]):
            await self._client.delete(worker, names)
            for build_id in build_ids:
                await self._client.delete(worker, prefix=f"{build_id}/")


def _get_build_id(file_name: str) -> str:
    return file_name.partition("/")[0]


def _group_by_worker(files: Iterable[FileReference]) -> dict[str, dict[str, FileReference]]:
    groups: dict[str, dict[str, FileReference]] = defaultdict(dict)
    for file in files:
        for address in file.addresses:
            groups[address][file.name] = file
    return groups
