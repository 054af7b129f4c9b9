"""Removal of the archive's unused files, and detection of its missing ones.

The archive has the only copies, and after `coengage recover` etcd may be older than the archive. So absence from the
catalog is not enough to delete a complete bundle: ArchiveState must also mark its directory.
"""

import contextlib
import math

import structlog

from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.core.tasks import map_concurrently
from coengage.etcd.client import Compare, EtcdClient
from coengage.log.archive.bundle import describe_bundle, get_directory, list_missing_names, read_index
from coengage.log.archive.checkpoint import CHECKPOINT_PREFIX
from coengage.log.archive.state import ArchiveState, read_archive_state
from coengage.log.archive.store import CONCURRENT_REQUESTS, Archive
from coengage.log.catalog import PIN_KEY, Catalog, read_catalog
from coengage.log.epoch import get_name_revision
from coengage.log.segment import BUNDLE_PREFIX, INDEX_SUFFIX, Segment

_SWEEP_INTERVAL = 3600.0  # Between listings of all directories, which find lost files and a paused node's late uploads.

logger = structlog.get_logger(__name__)


class ArchiveCollector:
    """It must not run concurrently with this leader's writes of bundles."""

    def __init__(self, archive: Archive, etcd: EtcdClient, leader_condition: Compare) -> None:
        self._archive, self._etcd, self._leader_condition = archive, etcd, leader_condition
        self._sweep_time = -math.inf
        self.problems: dict[str, str] = {}  # By directory. Each call checks these directories again.

    async def collect_garbage(self, catalog: Catalog) -> None:
        state = await read_archive_state(self._etcd, self._leader_condition)
        directories = {*state.dirty_directories, *self.problems}
        if is_sweep := read_clock() - self._sweep_time >= _SWEEP_INTERVAL:
            directories.update(map(get_directory, catalog.bundles))
            directories.update([state.checkpoint.directory] if state.checkpoint else [])
            prefixes = BUNDLE_PREFIX, CHECKPOINT_PREFIX
            directories.update(name for name in await self._archive.list_directories() if name.startswith(prefixes))
        if names := sorted(directories):
            listings = await map_concurrently(self._archive.list_files, names, CONCURRENT_REQUESTS)
            await self._clean_directories(state, dict(zip(names, listings, strict=True)))
        if is_sweep:
            self._sweep_time = read_clock()

    async def _clean_directories(self, state: ArchiveState, listings: dict[str, dict[str, int]]) -> None:
        await state.commit_changes()  # From here on, no earlier attempt can commit a listed file.
        catalog, pin = await read_catalog(self._etcd), await self._etcd.get(PIN_KEY)
        if pin and not pin.value:
            return
        pinned_revisions = set(pin.value.decode().splitlines() if pin else ())
        bundles = {get_directory(bundle): bundle for bundle in catalog.bundles}
        for directory, sizes in listings.items():
            bundle, is_dirty = bundles.get(directory), directory in state.dirty_directories
            other_indexes = {name for name in sizes if name.endswith(INDEX_SUFFIX)} - {bundle.name if bundle else ""}
            if not pinned_revisions.isdisjoint(map(get_name_revision, other_indexes)):
                continue
            if bundle and not await self._clean_bundle(bundle, sizes, is_dirty):
                self.problems[directory] = f"files of {directory} are missing or truncated in log.archive"
                await self._adopt_index(state, bundle, other_indexes, sizes)
            elif not bundle and not is_dirty and 0 < len(other_indexes) < len(sizes):
                self.problems[directory] = (
                    f"{directory} in log.archive is not part of the log, probably since `coengage recover`: "
                    "move or delete it"
                )
            else:
                checkpoint = state.checkpoint if state.checkpoint and state.checkpoint.directory == directory else None
                if checkpoint and sum(sizes.values()) < checkpoint.size:
                    checkpoint = state.checkpoint = None  # The Archiver writes a new one.
                if not (bundle or checkpoint):
                    await self._archive.delete_directory(directory)
                self.problems.pop(directory, None)
                state.dirty_directories.pop(directory, None)
        await state.commit_changes()

    async def _clean_bundle(self, bundle: Segment, sizes: dict[str, int], is_dirty: bool) -> bool:
        """Return whether `sizes` has all files of `bundle`. If so, delete the other files."""
        if bundle.name not in sizes:
            return False
        if not is_dirty and sum(sizes.values()) == sizes[bundle.name] + bundle.size:
            return True
        segments = await read_index(self._archive, bundle.name)
        if list_missing_names(segments, sizes):
            return False
        for name in sizes.keys() - {bundle.name, *(segment.name for segment in segments)}:
            await self._archive.delete_file(name)
        return True

    async def _adopt_index(self, state: ArchiveState, bundle: Segment, names: set[str], sizes: dict[str, int]) -> None:
        """Commit a complete index among `names`. An erasure wrote it, and `coengage recover` has lost its commit."""
        for name in sorted((name for name in names if name > bundle.name), reverse=True):
            with contextlib.suppress(UnavailableError):
                segments = await read_index(self._archive, name)
                if not list_missing_names(segments, sizes):
                    state.mark_directories([get_directory(bundle)], state.revision)
                    await state.commit_bundle(describe_bundle(name, segments), [bundle])
                    logger.warning("adopted a newer index of an archived bundle", name=name)
                    return
