"""Removal of the archive's unused files, and detection of its missing ones.

The archive has the only copies, and after `coengage recover` etcd may be older than the archive. So absence from the
catalog is not enough to delete a complete bundle: ArchiveState must also mark its directory.
"""

import contextlib
import math

import structlog

from coengage.config import Config
from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.core.tasks import map_concurrently
from coengage.etcd.client import Compare, EtcdClient
from coengage.etcd.membership import read_members
from coengage.log.archive.bundle import (
    INDEX_COPY_SUFFIX,
    describe_bundle,
    get_directory,
    list_missing_names,
    read_index,
    repair_index,
)
from coengage.log.archive.checkpoint import CHECKPOINT_PREFIX
from coengage.log.archive.import_marks import read_import_marks
from coengage.log.archive.state import ArchiveState, read_archive_state
from coengage.log.archive.store import CONCURRENT_REQUESTS, Archive
from coengage.log.format.segment import BUNDLE_PREFIX, IMPORT_PREFIX, INDEX_SUFFIX, Segment
from coengage.log.maintenance.damage import KnownDamage
from coengage.log.metadata.catalog import PIN_KEY, Catalog, read_bundles
from coengage.log.metadata.epoch import get_name_revision
from coengage.log.metadata.running_writes import read_running_writes
from coengage.transport.files.client import CopyError

_SWEEP_INTERVAL = 3600.0  # Between listings of all directories, which find lost files and damaged indexes.

logger = structlog.get_logger(__name__)


class ArchiveCollector:
    """It must not run concurrently with this leader's writes of bundles."""

    def __init__(
        self, config: Config, archive: Archive, etcd: EtcdClient, leader_condition: Compare, damage: KnownDamage
    ) -> None:
        self._config, self._archive, self._etcd, self._leader_condition = config, archive, etcd, leader_condition
        self._damage = damage
        self._sweep_time = -math.inf
        self._idle_revision = 0  # At this revision of the state, the marked directories only waited for their writers.
        self.problems: dict[str, str] = {}  # By directory. Each call checks these directories again.
        self.repair_notice: str | None = None  # It lasts until the next listing of all directories.

    async def collect_garbage(self, catalog: Catalog) -> None:
        state = await read_archive_state(self._etcd, self._leader_condition)
        is_idle = state.revision == self._idle_revision
        if state.dirty_directories and not is_idle:
            await state.commit_changes()  # From here on, no node starts an upload that was requested earlier.
        open_directories = await self._find_open_directories(state)
        directories = {*state.dirty_directories.keys() - (open_directories if is_idle else ()), *self.problems}
        if is_sweep := read_clock() - self._sweep_time >= _SWEEP_INTERVAL:
            self.repair_notice = None
            directories.update(map(get_directory, catalog.bundles))
            directories.update([state.checkpoint.directory] if state.checkpoint else [])
            prefixes = BUNDLE_PREFIX, CHECKPOINT_PREFIX
            directories.update(name for name in await self._archive.list_directories() if name.startswith(prefixes))
        if directories:  # An import marks a directory before its first file, so the marks are read after the listing.
            directories -= {mark.directory for mark in await read_import_marks(self._etcd)}
        if names := sorted(directories):
            listings = await map_concurrently(self._archive.list_files, names, CONCURRENT_REQUESTS)
            is_sweep &= await self._clean_directories(state, dict(zip(names, listings, strict=True)), open_directories)
        if is_sweep:
            self._sweep_time = read_clock()

    async def _find_open_directories(self, state: ArchiveState) -> set[str]:
        """Return the marked directories to which an abandoned upload, as of a paused node, may still add a file."""
        open_directories: set[str] = set()
        for role, prefixes in ("storage", (BUNDLE_PREFIX,)), ("worker", (CHECKPOINT_PREFIX, IMPORT_PREFIX)):
            if not (directories := {name for name in state.dirty_directories if name.startswith(prefixes)}):
                continue
            addresses = list(self._config.cluster.storage_nodes)
            if role == "worker":
                members = await read_members(self._etcd)
                addresses = [node.address for node in members.live + members.down if node.role == role]
            names = await read_running_writes(self._config, addresses)
            open_directories |= directories if names is None else directories & {name.split("/")[0] for name in names}
        return open_directories

    async def _clean_directories(
        self, state: ArchiveState, listings: dict[str, dict[str, int]], open_directories: set[str]
    ) -> bool:
        """Return False if a cut has pinned all files, or etcd's members differ. The `open_directories` stay marked."""
        await state.commit_changes()  # From here on, no earlier attempt can commit a listed file.
        (state_revision, committed_bundles, pin), *votes = await self._etcd.read_from_majority(_read_references)
        if pin == b"" or state_revision != state.revision or set(votes) - {(state_revision, committed_bundles, pin)}:
            return False
        has_pinned_files = False
        pinned_revisions = set(pin.decode().splitlines() if pin else ())
        bundles = {get_directory(bundle): bundle for bundle in committed_bundles}
        for directory, sizes in listings.items():
            bundle, is_dirty = bundles.get(directory), directory in state.dirty_directories
            other_indexes = {name for name in sizes if name.endswith(INDEX_SUFFIX)} - {bundle.name if bundle else ""}
            if not pinned_revisions.isdisjoint(map(get_name_revision, other_indexes)):
                has_pinned_files = True
                continue
            if bundle and not await self._clean_bundle(bundle, sizes):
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
                if directory not in open_directories:
                    state.dirty_directories.pop(directory, None)
        await state.commit_changes()
        self._idle_revision = 0 if has_pinned_files else state.revision
        return True

    async def _clean_bundle(self, bundle: Segment, sizes: dict[str, int]) -> bool:
        """Return whether the index is readable, and `sizes` has all its segments. If so, delete the other files."""
        try:
            repaired_name = await repair_index(self._archive, bundle.name)
            segments = await read_index(self._archive, bundle.name)
        except CopyError:
            self._damage.suspected_names.add(bundle.name)
            return False
        if repaired_name in (bundle.name, *sizes):  # Release 0.5.0 wrote no second copy.
            self.repair_notice = f"{repaired_name} was missing or damaged, and was restored from its other copy"
        if missing_names := list_missing_names(segments, sizes):
            self._damage.suspected_names.update(missing_names)
            return False
        used_names = {bundle.name, bundle.name + INDEX_COPY_SUFFIX, *(segment.name for segment in segments)}
        for name in sizes.keys() - used_names:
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


async def _read_references(member: EtcdClient) -> tuple[int, tuple[Segment, ...], bytes | None]:
    """Return one member's revision of the state, its bundles and its pin."""
    state, bundles, pin = await read_archive_state(member), await read_bundles(member), await member.get(PIN_KEY)
    return state.revision, bundles, pin.value if pin else None
