"""Copying the log to a backup, without the IDs and events of deleted users."""

import asyncio
import contextlib

import pyarrow as pa
import pyarrow.compute as pc

from coengage.config import Config
from coengage.core.errors import CoengageError, InvalidInputError, UnavailableError
from coengage.core.rows import Buffer
from coengage.core.slots import SLOT_COUNT
from coengage.core.tasks import map_concurrently
from coengage.etcd.client import EtcdClient, Put, Range
from coengage.log.archive.bundle import expand_bundles
from coengage.log.archive.claim import has_foreign_claim
from coengage.log.archive.location import Location
from coengage.log.archive.store import Archive
from coengage.log.backup.contents import SegmentContent, list_steps, reduce_records, rewrite_segments
from coengage.log.backup.continuity import has_backup_writes
from coengage.log.backup.manifest import (
    SEGMENT_SUFFIX,
    BackupFile,
    BackupManifest,
    find_backup,
    finish_generation,
    get_generation,
    record_base,
    start_generation,
    write_manifest,
)
from coengage.log.backup.verification import ReportProgress, read_segment
from coengage.log.format.records import KEY_COLUMNS, RecordType
from coengage.log.format.segment import MERGED_DIRECTORY, Segment, encode_merged_segment
from coengage.log.format.tombstones import Tombstones
from coengage.log.maintenance.deletion_completion import DeletionCompleter
from coengage.log.metadata.catalog import Catalog, read_catalog
from coengage.log.metadata.hash_key import get_hash_key
from coengage.log.metadata.losses import read_loss_offsets
from coengage.log.metadata.restore_state import check_no_restore
from coengage.log.read.reader import SegmentReader, Window
from coengage.transport.cluster_clock import ClusterClock
from coengage.transport.files.client import FileClient, MissingFileError

_CONCURRENT_COPIES = 4
_COUNTERS_PREFIX = "/log/backups/"  # + the generation that created the key, with an empty value.


async def back_up_log(
    config: Config, destination: str, report_progress: ReportProgress, published_time_ms: int | None = None
) -> BackupManifest:
    """Copy what `destination` lacks or has damaged. Its previous backup stays usable until the new one is complete."""
    location = Location(destination)
    async with EtcdClient(config) as etcd, FileClient(config) as files:
        cluster_id = await etcd.read_cluster_id()
        loss_offsets = await read_loss_offsets(etcd)
        _check_no_lost_writes(previous := _read_own_manifest(location, cluster_id), loss_offsets)
        await check_no_restore(etcd)
        if previous.files:
            await _check_archive_claim(config, etcd)
        if await _predates_backup(etcd, previous) or not await has_backup_writes(
            config, etcd, files, location, previous
        ):
            raise InvalidInputError(
                "the cluster continues from disks that predate the backup at the destination, which may be the only "
                "copy of later writes: keep it, and choose a new destination"
            )
        generation = start_generation(location)
        store = _SegmentStore(location, generation, _read_own_manifest(location, cluster_id))
        record_base(location, generation, store.previous)
        copier = _LogCopier(config, etcd, files, store, report_progress)
        catalog = await read_catalog(etcd)
        await check_no_restore(etcd, catalog.revision)
        counter_key, counter_version = await _increment_counter(etcd, store.previous, generation)
        hash_key, backup_files = await copier.copy_log(catalog)
        _check_no_lost_writes(store.previous, await read_loss_offsets(etcd))
    manifest = BackupManifest(
        cluster_id,
        generation,
        catalog.revision,
        hash_key,
        backup_files,
        published_time_ms=published_time_ms,
        loss_keys=tuple(loss_offsets),
        counter_key=counter_key,
        counter_version=counter_version,
    )
    write_manifest(location, manifest)
    newest = _read_own_manifest(location, cluster_id)
    if not finish_generation(location, newest, store.initial_names) or newest.offset < catalog.revision:
        raise CoengageError(
            "another backup to this destination overlapped this one, so replaced files remain: "
            "let it finish, or back up again"
        )
    return newest


def _read_own_manifest(location: Location, cluster_id: str) -> BackupManifest:
    """Return the newest manifest, or an empty one."""
    backup = find_backup(location)
    if backup and backup.manifest.cluster_id != cluster_id:
        raise InvalidInputError("the destination holds the backup of another cluster: choose a new destination")
    return backup.manifest if backup else BackupManifest(cluster_id, "", 0, b"", [])


def _check_no_lost_writes(previous: BackupManifest, loss_offsets: dict[str, int]) -> None:
    """Raise InvalidInputError if `previous` may be the only copy of some writes."""
    last_offset = max((file.segment.last_offset for file in previous.files), default=-1)
    new_offsets = (offset for key, offset in loss_offsets.items() if key not in previous.loss_keys)
    # A key is absent if the cluster continues from a disk that missed that recovery. Their offsets aren't comparable.
    if any(offset <= last_offset for offset in new_offsets) or set(previous.loss_keys) - loss_offsets.keys():
        raise InvalidInputError(
            "the backup at the destination may be the only copy of writes that `coengage recover` has given up: "
            "keep it, and choose a new destination"
        )


async def _check_archive_claim(config: Config, etcd: EtcdClient) -> None:
    """Raise InvalidInputError if the archive's claim shows an undeclared clone of the storage disks."""
    with contextlib.suppress(UnavailableError):  # The backup then fails too, if the archive has any events.
        archive = Archive(config)
        if await archive.has_owner(await etcd.read_cluster_id()) and await has_foreign_claim(archive, etcd):
            raise InvalidInputError(
                "another copy or a later state of the storage disks has used log.archive, and the destination may hold "
                "its backup: choose a new destination, or first resolve the archive's error in the status"
            )


async def _predates_backup(etcd: EtcdClient, previous: BackupManifest) -> bool:
    """Return whether etcd's state has returned to one before `previous`, without `coengage recover`."""
    counter = await etcd.range(previous.counter_key or _COUNTERS_PREFIX)
    version = counter.items[0].version if counter.items else 0
    has_later_offset = any(file.segment.last_offset > counter.revision for file in previous.files)
    return version < previous.counter_version or has_later_offset


async def _increment_counter(etcd: EtcdClient, previous: BackupManifest, generation: str) -> tuple[str, int]:
    """Return the next manifest's `counter_key` and `counter_version`."""
    key = previous.counter_key or _COUNTERS_PREFIX + generation
    with contextlib.suppress(UnavailableError):  # A backup must work while etcd refuses writes.
        result = await etcd.txn([], [Put(key, b""), Range(key)], idempotent=True)
        return key, result.ranges[0].items[0].version
    return previous.counter_key, previous.counter_version


class _SegmentStore:
    """The files that a generation may use, by checksum: those of `previous`, of interrupted runs, and its own."""

    def __init__(self, location: Location, generation: str, previous: BackupManifest) -> None:
        self.previous = previous
        self._location, self._generation = location, generation
        self._names = {file.segment.checksum: file.name for file in previous.files}
        self.initial_names = sorted(location.list_files())
        for name in self.initial_names:
            if name.endswith(SEGMENT_SUFFIX) and get_generation(name) > previous.generation:
                self._names[name.removesuffix(SEGMENT_SUFFIX).rpartition("-")[2]] = name

    def read_intact(self, segment: Segment) -> SegmentContent | None:
        name = self._names.get(segment.checksum)
        content = read_segment(self._location, BackupFile(name, segment)) if name else None
        return content if content and content.is_intact else None

    def get_name(self, segment: Segment) -> str:
        return self._names[segment.checksum]

    def save_segment(self, segment: Segment, content: Buffer) -> None:
        if not self.read_intact(segment):
            name = f"{self._generation}-{segment.checksum}{SEGMENT_SUFFIX}"
            self._location.write_file(name, content)
            self._names[segment.checksum] = name


class _EventFilter:
    def __init__(self, hash_key: bytes, deletions: pa.Table, previous: BackupManifest) -> None:
        times = (
            file.segment.acknowledged_at for file in previous.files if file.segment.record_type == RecordType.DELETION
        )
        unapplied = Window(previous.offset, max(times, default=0) + 1)  # Offsets can repeat after `coengage recover`.
        self._tombstones = Tombstones(hash_key, deletions)
        self._slots = set(pc.unique(deletions["slot"]).to_pylist())
        self._new_slots = set(pc.unique(unapplied.select_rows(deletions)["slot"]).to_pylist())

    def remove_deleted(self, source: SegmentContent, is_previous_copy: bool) -> tuple[Segment, Buffer]:
        """Return `source` without deleted users' events. It is encoded again only if it has any."""
        segment, deleted_slots = source.segment, self._new_slots if is_previous_copy else self._slots
        if segment.record_type != RecordType.EVENT:
            return segment, source.content
        steps = (slots for slots in list_steps(segment.block_width) if not deleted_slots.isdisjoint(slots))
        if all(len(self._tombstones.remove_deleted(rows)) == len(rows) for rows in map(source.decode_rows, steps)):
            return segment, source.content
        offsets = segment.first_offset, segment.last_offset
        segment, blocks = rewrite_segments([source], self._tombstones.remove_deleted, MERGED_DIRECTORY, offsets)
        return segment, b"".join(blocks)


class _LogCopier:
    def __init__(
        self, config: Config, etcd: EtcdClient, files: FileClient, store: _SegmentStore, report_progress: ReportProgress
    ) -> None:
        self._storage_nodes, self._archive = config.cluster.storage_nodes, Archive(config)
        self._etcd, self._files, self._store, self._report_progress = etcd, files, store, report_progress
        self._completer = DeletionCompleter(config, etcd, files, ClusterClock(config, files))
        self._previous_segments = {file.source_name: file.segment for file in store.previous.files}
        self._copies: dict[str, BackupFile] = {}  # Of event and attribute segments, by source name.

    async def copy_log(self, catalog: Catalog) -> tuple[bytes, list[BackupFile]]:
        """Copy the segments of `catalog`, or those that replace them meanwhile. Return the hash key and the files."""
        while True:
            try:
                hash_key = await get_hash_key(self._etcd) if catalog.deletion_segments else b""
                records = {kind: await self._read_records(catalog, kind, hash_key) for kind in KEY_COLUMNS}
                if deletions := records[RecordType.DELETION]:
                    records[RecordType.DELETION] = await self._completer.amend_deletions(deletions, hash_key)
                event_filter = _EventFilter(hash_key, records[RecordType.DELETION], self._store.previous)
                event_segments = await expand_bundles(self._archive, catalog.history_segments)
                copies = await self._copy_segments(event_segments + catalog.attribute_segments, event_filter)
                return hash_key, [self._save_records(kind, rows) for kind, rows in records.items() if rows] + copies
            except MissingFileError:
                current = await read_catalog(self._etcd)
                # A merge may have dropped attribute records in favor of those in later merged segments.
                later_segments = {segment for segment in current.attribute_segments if segment.is_merged}
                segments = [
                    segment
                    for segment in current.segments
                    if segment.first_offset <= catalog.revision or segment in later_segments
                ]
                bundles = tuple(bundle for bundle in current.bundles if bundle.first_offset <= catalog.revision)
                if (segments, bundles) == (catalog.segments, catalog.bundles):
                    raise
                catalog = Catalog(catalog.revision, segments, bundles)

    async def _read_records(self, catalog: Catalog, record_type: RecordType, hash_key: bytes) -> pa.Table:
        segments = [segment for segment in catalog.segments if segment.holds_records(record_type)]
        reader = SegmentReader(self._files, self._storage_nodes, range(SLOT_COUNT))
        return reduce_records(record_type, await reader.read_rows(segments, record_type, hash_key))

    def _save_records(self, record_type: RecordType, rows: pa.Table) -> BackupFile:
        segment, blocks = encode_merged_segment(MERGED_DIRECTORY, record_type, rows)
        self._store.save_segment(segment, b"".join(blocks))
        return BackupFile(self._store.get_name(segment), segment)

    async def _copy_segments(self, segments: list[Segment], event_filter: _EventFilter) -> list[BackupFile]:
        finished_size, total_size = 0, sum(segment.size for segment in segments)

        async def copy_segment(segment: Segment) -> None:
            nonlocal finished_size
            if segment.name not in self._copies:
                self._copies[segment.name] = await self._copy_segment(segment, event_filter)
            self._report_progress(finished_size := finished_size + segment.size, total_size)

        newest_first = sorted(segments, key=lambda segment: -segment.first_offset)  # Merges replace those soonest.
        await map_concurrently(copy_segment, newest_first, _CONCURRENT_COPIES)
        return [self._copies[segment.name] for segment in segments]

    async def _fetch_segment(self, segment: Segment) -> Buffer:
        if segment.is_archived:
            return await self._archive.read_file(segment.name, segment.checksum, segment.size)
        return await self._files.get(segment.get_file(self._storage_nodes))

    async def _copy_segment(self, source: Segment, event_filter: _EventFilter) -> BackupFile:
        previous = self._previous_segments.get(source.name)
        stored = await asyncio.to_thread(self._store.read_intact, previous or source)
        content = stored or SegmentContent.verify_blocks(source, await self._fetch_segment(source))
        segment, data = await asyncio.to_thread(event_filter.remove_deleted, content, bool(stored and previous))
        if not stored or segment != stored.segment:
            await asyncio.to_thread(self._store.save_segment, segment, data)
        return BackupFile(self._store.get_name(segment), segment, source.name)
