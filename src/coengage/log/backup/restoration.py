"""Restoring a backup into an empty log, as merged segments with new offsets and the original times.

Each commit advances the RestoreState in etcd, and requires that it is unchanged. So a repeated or a concurrent restore
commits each part once.
"""

import asyncio
import contextlib
import functools
from collections.abc import Collection, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa

from coengage.config import Config
from coengage.core.clock import read_clock
from coengage.core.errors import CoengageError, CorruptFileError, InvalidInputError, UnavailableError
from coengage.etcd.client import Compare, Delete, EtcdClient, KeyValue, Operation, Put, Range
from coengage.events.attributes import list_used_names
from coengage.log.archive.bundle import get_directory
from coengage.log.archive.location import Location
from coengage.log.archive.state import read_archive_state
from coengage.log.backup.contents import SegmentContent, reduce_records, rewrite_segments
from coengage.log.backup.manifest import BackupFile, BackupManifest, read_backup
from coengage.log.backup.verification import ReportProgress, add_losses, describe_losses, read_segment
from coengage.log.format.records import KEY_COLUMNS, ROW_SCHEMAS, RecordType, add_slots, keep_last_rows, replace_column
from coengage.log.format.segment import MERGED_DIRECTORY, Segment, encode_merged_segment
from coengage.log.format.tombstones import Tombstones
from coengage.log.maintenance.erasure import ErasureState, encode_erasure_state
from coengage.log.maintenance.erasure_monitor import encode_erased_offset
from coengage.log.metadata.attribute_names import NAMES_KEY, read_names
from coengage.log.metadata.catalog import (
    BUNDLES_PREFIX,
    COMMIT_COUNTER_KEY,
    NEWEST_KEY,
    NEWEST_RETRACTION_KEY,
    SEGMENTS_PREFIX,
    TIMES_CHECKED_KEY,
    read_catalog,
)
from coengage.log.metadata.epoch import CommitRejectedError, Epoch, start_epoch
from coengage.log.metadata.hash_key import encode_hash_key, get_hash_key
from coengage.log.metadata.read_only import check_primary
from coengage.log.metadata.restore_state import RESTORE_KEY, RESTORED_KEY, RestoreState
from coengage.log.read.retractions import EventRange, create_retraction, decode_retractions, match_unretracted
from coengage.log.write.quorum import QuorumUploader
from coengage.migrations.directives import convert_directives
from coengage.transport.files.client import FileClient

_PART_BYTES = 4 << 20  # Smaller files share a commit up to this decoded size. A busy log has hundreds of them.
_RETRY_INTERVAL = 0.25
_STREAMED_TYPES = (RecordType.EVENT, RecordType.ATTRIBUTE)  # Restored part by part, and never read whole.
_EVENT_FILTER_TYPES = (RecordType.DELETION, RecordType.RETRACTION)
_MIN_BYTES_PER_SECOND = 1e4  # No client waits for a restore, and the file client detects a stall.
_OUTAGE_TIMEOUT = 60.0


class RestoreResult(NamedTuple):
    event_count: int
    offset: int
    lost_counts: dict[str, int]  # By record type.


class BackupReader:
    """Reads the newest backup at `source`. With `skip_damaged`, it leaves out the damaged blocks. Methods block."""

    def __init__(self, source: str, *, skip_damaged: bool = False) -> None:
        self._location, self._skip_damaged = Location(source), skip_damaged
        self.manifest, self.damaged_manifest_names = read_backup(self._location)

    def read_files(self, files: Sequence[BackupFile]) -> list[SegmentContent]:
        contents = [read_segment(self._location, file) for file in files]
        for file, content in zip(files, contents, strict=True):
            if content.is_intact:
                continue
            if read_backup(self._location).manifest.backup_id != self.manifest.backup_id:
                raise CoengageError("a newer backup has replaced this one: repeat the restore with --force")
            if not self._skip_damaged:
                raise CorruptFileError(
                    f"backup file {file.name} is missing or fails its checksum, which loses "
                    f"{describe_losses(add_losses({}, content))}. `coengage backup --verify` lists all damaged files. "
                    "Replace them and repeat the restore, or pass --skip-damaged"
                )
        return contents


async def restore_log(
    config: Config, reader: BackupReader, report_progress: ReportProgress, *, force: bool = False
) -> RestoreResult:
    """Start or resume the restore. With `force`, it discards an incomplete restore."""
    async with (
        EtcdClient(config) as etcd,
        FileClient(config) as files,
        contextlib.AsyncExitStack() as stack,
    ):
        uploader = QuorumUploader(files, _MIN_BYTES_PER_SECOND)
        stack.push_async_callback(uploader.close)
        parts = _plan_parts(reader.manifest)
        await _begin_restore(etcd, reader.manifest, len(parts), force)
        restorer = _Restorer(config, etcd, uploader, reader)
        await restorer.read_records()
        return await restorer.restore_parts(parts, report_progress)


class _Part(NamedTuple):
    """The records of one commit."""

    record_type: RecordType
    files: list[BackupFile]


def _plan_parts(manifest: BackupManifest) -> list[_Part]:
    """The events come after the deletions, so that they have higher offsets than those that they survived.

    Retractions name the old offsets. So the retracted events of a part get an offset of their own, and new retractions
    of those offsets follow the last part.
    """
    parts = [_Part(record_type, []) for record_type in KEY_COLUMNS if record_type != RecordType.RETRACTION]
    part_size = _PART_BYTES
    for file in manifest.files:
        if (record_type := file.segment.record_type) in _STREAMED_TYPES:
            if part_size + file.segment.decoded_size >= _PART_BYTES or record_type != parts[-1].record_type:
                parts.append(_Part(record_type, []))
                part_size = 0
            parts[-1].files.append(file)
            part_size += file.segment.decoded_size
    return parts


def _get_published_time(manifest: BackupManifest) -> int:
    """Return the time before which the source had published all events. The newest ones count as unpublished."""
    times = (file.segment.acknowledged_at for file in manifest.files if file.segment.record_type == RecordType.EVENT)
    newest_time = max(times, default=0)
    return newest_time if manifest.published_time_ms is None else min(newest_time, manifest.published_time_ms)


async def _read_state(etcd: EtcdClient) -> tuple[RestoreState, KeyValue] | None:
    """Return the state of the incomplete or the completed restore, and its key."""
    for result in (await etcd.txn([], [Range(RESTORE_KEY), Range(RESTORED_KEY)])).ranges:
        for item in result.items:
            return msgspec.json.decode(item.value, type=RestoreState), item
    return None


async def _begin_restore(etcd: EtcdClient, manifest: BackupManifest, part_count: int, force: bool) -> None:
    """Return once etcd has a state for `manifest`. With `force`, that is a new one, unless the restore is complete."""
    await check_primary(etcd)
    while True:
        stored = await _read_state(etcd)
        if stored and stored[0].backup_id == manifest.backup_id and (not force or stored[1].key == RESTORED_KEY):
            return
        if await etcd.get(COMMIT_COUNTER_KEY):
            raise InvalidInputError("the cluster's log is not empty: restore into a new cluster before it gets writes")
        if stored and not force:
            raise InvalidInputError("the restore of another backup is incomplete: repeat that one, or pass --force")
        state = RestoreState(
            manifest.backup_id,
            part_count,
            published_time_ms=_get_published_time(manifest),
            has_discarded_restore=bool(stored),
        )
        is_unchanged = Compare(RESTORE_KEY, "mod_revision", "==", stored[1].mod_revision if stored else 0)
        is_empty = Compare(COMMIT_COUNTER_KEY, "version", "==", 0)
        archive_state, catalog = await read_archive_state(etcd), await read_catalog(etcd)
        archive_state.mark_directories(map(get_directory, catalog.bundles), catalog.revision)
        operations: list[Operation] = [Delete(prefix, prefix=True) for prefix in (SEGMENTS_PREFIX, BUNDLES_PREFIX)]
        operations += [Delete(NAMES_KEY), Put(RESTORE_KEY, msgspec.json.encode(state))]
        if manifest.hash_key:
            operations.append(encode_hash_key(manifest.hash_key))
        with contextlib.suppress(CommitRejectedError):
            await archive_state.commit_changes(operations, [is_unchanged, is_empty])
            return


class _Restorer:
    def __init__(self, config: Config, etcd: EtcdClient, uploader: QuorumUploader, reader: BackupReader) -> None:
        self._storage_nodes = config.cluster.storage_nodes
        self._etcd, self._uploader, self._reader = etcd, uploader, reader
        self._epoch: Epoch | None = None

    async def read_records(self) -> None:
        """Read all records other than events and attributes."""
        files = [file for file in self._reader.manifest.files if file.segment.record_type not in _STREAMED_TYPES]
        self._record_contents = self._reader.read_files(files)
        has_deletions = any(file.segment.holds_records(RecordType.DELETION) for file in files)
        hash_key = await get_hash_key(self._etcd) if has_deletions else b""
        self._records = {kind: _decode_records(self._record_contents, kind, hash_key) for kind in KEY_COLUMNS}
        self._tombstones = Tombstones(hash_key, self._records[RecordType.DELETION])
        self._retractions = decode_retractions(self._records[RecordType.RETRACTION])

    async def restore_parts(self, parts: list[_Part], report_progress: ReportProgress) -> RestoreResult:
        outage_start = None
        while True:
            try:
                stored = await _read_state(self._etcd)
                if stored is None or stored[0].backup_id != self._reader.manifest.backup_id:
                    raise CoengageError("the restore of another backup has replaced this one")
                state, item = stored
                if item.key == RESTORED_KEY:
                    return RestoreResult(state.event_count, item.mod_revision, state.lost_counts)
                report_progress(state.finished_count, len(parts))
                is_unchanged = Compare(RESTORE_KEY, "mod_revision", "==", item.mod_revision)
                if state.finished_count < len(parts):
                    await self._commit_part(parts[state.finished_count], state, is_unchanged)
                elif state.retracted_ranges:
                    await self._commit_retractions(state, is_unchanged)
                else:
                    await self._finish_restore(state, is_unchanged)
                outage_start = None
            except UnavailableError as error:
                outage_start = outage_start or read_clock()
                if read_clock() - outage_start > _OUTAGE_TIMEOUT:
                    raise UnavailableError(f"{error}. Repeat the restore to resume it") from error
                await asyncio.sleep(_RETRY_INTERVAL)

    async def _commit_part(self, part: _Part, state: RestoreState, is_unchanged: Compare) -> None:
        retracted_count = 0

        def set_offset(rows: pa.Table) -> pa.Table:
            return replace_column(rows, "offset", pa.repeat(offset, len(rows)))

        def convert_events(rows: pa.Table) -> pa.Table:
            nonlocal retracted_count
            events = self._tombstones.remove_deleted(rows)
            is_kept = match_unretracted(events, self._retractions)
            retracted_count += len(events) - int(is_kept.sum())
            events = replace_column(events, "offset", pa.array(np.where(is_kept, first_offset, offset)))
            return replace_column(events, "backfill", pa.repeat(True, len(events)))

        def convert_attributes(rows: pa.Table) -> pa.Table:
            attribute_names.update(list_used_names(last_rows := keep_last_rows(RecordType.ATTRIBUTE, rows)))
            return set_offset(last_rows)

        attribute_names: set[str] = set()
        contents = await asyncio.to_thread(self._reader.read_files, part.files)
        state = _add_losses(msgspec.structs.replace(state, finished_count=state.finished_count + 1), contents)
        is_event_part = part.record_type == RecordType.EVENT
        state = self._add_record_losses(state, _EVENT_FILTER_TYPES if is_event_part else [part.record_type])
        # The epoch starts after the previous part's commit, so its revision is above all earlier offsets.
        epoch = self._epoch = await start_epoch(self._etcd, self._epoch)
        first_offset = epoch.revision
        if is_event_part and self._retractions:  # A second revision is the offset of the retracted events.
            epoch = self._epoch = await start_epoch(self._etcd, epoch)
        name, offset = epoch.get_next_name(MERGED_DIRECTORY), epoch.revision
        if part.record_type == RecordType.EVENT:
            segment, blocks = await asyncio.to_thread(
                rewrite_segments, contents, convert_events, name, (first_offset, offset)
            )
            state = _add_events(state, segment, retracted_count)
        elif part.record_type == RecordType.ATTRIBUTE:
            segment, blocks = await asyncio.to_thread(
                rewrite_segments, contents, convert_attributes, name, (offset, offset)
            )
        elif rows := self._records[part.record_type]:
            segment, blocks = encode_merged_segment(name, part.record_type, set_offset(rows))
        else:
            await self._etcd.txn([is_unchanged], [Put(RESTORE_KEY, msgspec.json.encode(state))], idempotent=True)
            return
        operations = [Put(RESTORE_KEY, msgspec.json.encode(state))]
        if attribute_names:  # With those that the source had released, they may exceed the limit until a build.
            operations.append((await read_names(self._etcd)).value.add_names(attribute_names).encode_put())
        if part.record_type == RecordType.DELETION:  # No ID or event of these users is restored.
            operations.append(encode_erasure_state(ErasureState(purged_offset=offset)))
            if not state.has_discarded_restore:
                operations.append(encode_erased_offset(offset))
        await self._uploader.upload_file(segment.get_file(self._storage_nodes), blocks)
        await epoch.commit_segment(self._etcd, segment, operations, [is_unchanged])

    async def _commit_retractions(self, state: RestoreState, is_unchanged: Compare) -> None:
        epoch = self._epoch = await start_epoch(self._etcd, self._epoch)
        rows = pa.concat_tables(create_retraction(EventRange(*bounds), False) for bounds in state.retracted_ranges)
        time_ms = max((retraction.acknowledged_at for retraction in self._retractions), default=0)
        for column, value in ("offset", epoch.revision), ("acknowledged_at", time_ms):
            rows = rows.append_column(column, pa.repeat(value, len(rows)))
        segment, blocks = encode_merged_segment(
            epoch.get_next_name(MERGED_DIRECTORY), RecordType.RETRACTION, add_slots(rows)
        )
        state = msgspec.structs.replace(state, retracted_ranges=())
        operations = [Put(RESTORE_KEY, msgspec.json.encode(state)), Put(NEWEST_RETRACTION_KEY, b"")]
        await self._uploader.upload_file(segment.get_file(self._storage_nodes), blocks)
        await epoch.commit_segment(self._etcd, segment, operations, [is_unchanged])

    def _add_record_losses(self, state: RestoreState, record_types: Collection[RecordType]) -> RestoreState:
        """Count the losses of the files of `record_types` that a commit uses. A later run may find them intact."""
        contents = [
            content
            for content in self._record_contents
            if not content.is_intact
            and content.segment.checksum not in state.counted_checksums
            and any(map(content.segment.holds_records, record_types))
        ]
        checksums = state.counted_checksums.union(content.segment.checksum for content in contents)
        return _add_losses(msgspec.structs.replace(state, counted_checksums=checksums), contents)

    async def _finish_restore(self, state: RestoreState, is_unchanged: Compare) -> None:
        state = self._add_record_losses(state, KEY_COLUMNS)
        final_state = Put(RESTORED_KEY, msgspec.json.encode(state))
        operations: list[Operation] = [Delete(RESTORE_KEY), final_state, Put(COMMIT_COUNTER_KEY, b"")]
        operations.append(Delete(TIMES_CHECKED_KEY))  # The restored descriptors have the times of their rows.
        if state.event_count:
            operations.append(Put(NEWEST_KEY, b""))  # The controller starts its first build once this key exists.
        await self._etcd.txn([is_unchanged], operations, idempotent=True)


def _add_events(state: RestoreState, segment: Segment, retracted_count: int) -> RestoreState:
    """Record a part, whose retracted events have the last offset of `segment`. Adjacent ranges are joined."""
    if kept_count := segment.row_count - retracted_count:
        state = msgspec.structs.replace(
            state, event_count=state.event_count + kept_count, last_kept_offset=segment.first_offset
        )
    ranges = list(state.retracted_ranges)
    if retracted_count:
        is_adjacent = bool(ranges) and ranges[-1][1] > state.last_kept_offset
        first_offset = segment.last_offset if kept_count else segment.first_offset
        ranges.append((ranges.pop()[0] if is_adjacent else first_offset, segment.last_offset))
    return msgspec.structs.replace(state, retracted_ranges=tuple(ranges), format_version=3)


def _add_losses(state: RestoreState, contents: list[SegmentContent]) -> RestoreState:
    return msgspec.structs.replace(state, lost_counts=functools.reduce(add_losses, contents, state.lost_counts))


def _decode_records(contents: list[SegmentContent], record_type: RecordType, hash_key: bytes) -> pa.Table:
    tables = [ROW_SCHEMAS[record_type].empty_table()]
    for content in contents:
        if content.intact_blocks and content.segment.holds_records(record_type):
            rows, is_legacy = content.decode_rows(), content.segment.record_type == RecordType.DIRECTIVE
            tables.append(convert_directives(rows, record_type, hash_key) if is_legacy else rows)
    return reduce_records(record_type, pa.concat_tables(tables))
