"""Incremental backups of the log in a directory or on S3, and their restoration."""

import re
import secrets
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Literal, TypeAlias

import msgspec
import pyarrow as pa
from pyarrow import fs

from coengage.config import Config
from coengage.core.errors import CorruptFileError, InvalidInputError
from coengage.core.files import compute_checksum, write_atomically
from coengage.core.rows import Buffer
from coengage.core.slots import SLOT_COUNT
from coengage.etcd.client import Compare, EtcdClient, Put, Range
from coengage.events.schema import EVENT_SCHEMA, MAX_BATCH_ROWS
from coengage.log.catalog import COMMIT_COUNTER_KEY, read_catalog
from coengage.log.hash_key import get_hash_key
from coengage.log.legacy_directives import convert_directives
from coengage.log.records import ROW_SCHEMAS, RecordType, remove_superseded
from coengage.log.segment import Segment, decode_blocks
from coengage.log.tombstones import Tombstones
from coengage.log.write.writer import LogWriter
from coengage.transport.files.client import FileClient, MissingFileError

_LOG_ID_KEY = "/log/id"  # A random value that the first backup assigns.
_MANIFEST_NAME = "coengage-backup.json"
_SEGMENT_SUFFIX = ".coengage-segment"
_BLOCKS_PER_BATCH = 16
_MIN_RESTORE_ROWS = 50_000

_ReportProgress: TypeAlias = Callable[[int, int], None]  # Finished and total bytes.


class BackupManifest(msgspec.Struct, frozen=True):
    format_version: Literal[1]
    log_id: str
    offset: int  # The backup holds every commit up to this offset.
    segments: list[Segment]
    hash_key: bytes = b""


class BackupLocation:
    def __init__(self, location: str) -> None:
        if location.startswith("s3://"):
            try:
                self._filesystem, self._directory = fs.FileSystem.from_uri(location)
            except pa.ArrowInvalid as error:
                raise InvalidInputError(f"invalid S3 URL: {error}") from error
        elif re.match(r"\w+://", location):
            raise InvalidInputError(f"expected a directory or an s3:// URL, got {location!r}")
        else:
            self._filesystem, self._directory = fs.LocalFileSystem(), str(Path(location).absolute())

    def list_files(self) -> dict[str, int]:
        entries = self._filesystem.get_file_info(fs.FileSelector(self._directory, allow_not_found=True))
        return {entry.base_name: entry.size for entry in entries if entry.is_file}

    def write_file(self, name: str, content: Buffer) -> None:
        if isinstance(self._filesystem, fs.LocalFileSystem):
            write_atomically(Path(self._directory, name), [content])
        else:
            with self._filesystem.open_output_stream(f"{self._directory}/{name}") as stream:
                stream.write(content)

    def read_file(self, name: str) -> bytes:
        with self._filesystem.open_input_file(f"{self._directory}/{name}") as stream:
            return stream.read()

    def delete_file(self, name: str) -> None:
        self._filesystem.delete_file(f"{self._directory}/{name}")

    def read_manifest(self) -> BackupManifest:
        try:
            return msgspec.json.decode(self.read_file(_MANIFEST_NAME), type=BackupManifest)
        except FileNotFoundError as error:
            raise InvalidInputError(f"{self._directory} holds no backup: {_MANIFEST_NAME} is missing") from error
        except msgspec.DecodeError as error:
            raise CorruptFileError(f"cannot read {self._directory}/{_MANIFEST_NAME}: {error}") from error

    def read_rows(self, segment: Segment) -> Iterator[pa.Table]:
        content = memoryview(self.read_file(_get_file_name(segment)))
        if compute_checksum([content]) != segment.checksum:
            raise CorruptFileError(f"backup file {_get_file_name(segment)} fails its checksum")
        all_blocks = segment.find_blocks(range(SLOT_COUNT))
        for start in range(0, len(all_blocks), _BLOCKS_PER_BATCH):
            blocks = all_blocks[start : start + _BLOCKS_PER_BATCH]
            yield decode_blocks(blocks, [content[block.start : block.end] for block in blocks], range(SLOT_COUNT))


async def back_up_log(config: Config, destination: str, report_progress: _ReportProgress) -> BackupManifest:
    """Copy the segments that `destination` lacks. Its previous backup stays usable until the new one is complete."""
    location = BackupLocation(destination)
    sizes = location.list_files()
    async with EtcdClient(config) as etcd, FileClient(config) as files:
        log_id = await _get_log_id(etcd)
        if _MANIFEST_NAME in sizes and location.read_manifest().log_id != log_id:
            raise InvalidInputError("the destination holds the backup of another cluster: choose a new destination")

        async def copy_segments(segments: Sequence[Segment]) -> None:
            finished_size, total_size = 0, sum(segment.size for segment in segments)
            for segment in reversed(segments):  # The newest are replaced by compaction soonest.
                if sizes.get(name := _get_file_name(segment)) != segment.size:
                    location.write_file(name, await files.get(segment.get_file(config.cluster.storage_nodes)))
                    sizes[name] = segment.size
                report_progress(finished_size := finished_size + segment.size, total_size)

        catalog = await read_catalog(etcd)
        hash_key = await get_hash_key(etcd) if catalog.deletion_segments else b""
        manifest = BackupManifest(1, log_id, catalog.revision, catalog.segments, hash_key)
        while True:
            try:
                await copy_segments(manifest.segments)
                break
            except MissingFileError:
                catalog = await read_catalog(etcd)
                segments = [segment for segment in catalog.segments if segment.first_offset <= manifest.offset]
                if segments == manifest.segments:
                    raise
                manifest = msgspec.structs.replace(manifest, segments=segments)
    location.write_file(_MANIFEST_NAME, msgspec.json.encode(manifest))
    for name in sizes.keys() - set(map(_get_file_name, manifest.segments)):
        if name.endswith(_SEGMENT_SUFFIX):
            location.delete_file(name)
    return manifest


async def restore_log(config: Config, source: str, report_progress: _ReportProgress, *, force: bool) -> tuple[int, int]:
    """Append a backup's hides, then its events as backfill. Return the event count and the last offset."""
    location = BackupLocation(source)
    manifest = location.read_manifest()
    segments = manifest.segments

    def read_records(record_type: RecordType) -> pa.Table:
        tables = [ROW_SCHEMAS[record_type].empty_table()]
        for segment in segments:
            for rows in location.read_rows(segment) if segment.holds_records(record_type) else ():
                is_typed = segment.record_type == record_type
                tables.append(rows if is_typed else convert_directives(rows, record_type, manifest.hash_key))
        return remove_superseded(record_type, pa.concat_tables(tables))

    hides, tombstones = read_records(RecordType.HIDE), Tombstones(manifest.hash_key, read_records(RecordType.DELETION))
    event_count = offset = 0

    def read_events() -> Iterator[pa.Table]:
        finished_size, total_size = 0, sum(segment.size for segment in segments)
        for segment in segments:
            for rows in location.read_rows(segment) if segment.record_type == RecordType.EVENT else ():
                yield tombstones.remove_deleted(rows).select(EVENT_SCHEMA.names)
            report_progress(finished_size := finished_size + segment.size, total_size)

    async with EtcdClient(config) as etcd, FileClient(config) as files, LogWriter(config, etcd, files) as writer:
        if not force and await etcd.get(COMMIT_COUNTER_KEY):
            raise InvalidInputError("the cluster's log is not empty: restore into a new cluster, or pass --force")
        ids = hides["item_id"].filter(hides["is_hidden"])
        for start in range(0, len(ids), MAX_BATCH_ROWS):
            offset = await writer.append_hides(ids.slice(start, MAX_BATCH_ROWS).to_pylist())
        for events in _combine_small_tables(read_events()):
            offset = await writer.append_events(events, backfill=True)
            event_count += len(events)
    return event_count, offset


def _combine_small_tables(tables: Iterator[pa.Table]) -> Iterator[pa.Table]:
    """Save a commit per segment: a backup of a busy log has hundreds of segments with a few events each."""
    pending, row_count = [], 0
    for table in tables:
        pending.append(table)
        if (row_count := row_count + len(table)) >= _MIN_RESTORE_ROWS:
            yield pa.concat_tables(pending)
            pending, row_count = [], 0
    if row_count:
        yield pa.concat_tables(pending)


def _get_file_name(segment: Segment) -> str:
    return segment.name.replace("/", "-") + _SEGMENT_SUFFIX


async def _get_log_id(etcd: EtcdClient) -> str:
    is_unassigned, read = Compare(_LOG_ID_KEY, "version", "==", 0), Range(_LOG_ID_KEY)
    assignment = Put(_LOG_ID_KEY, secrets.token_hex(16).encode())
    result = await etcd.txn([is_unassigned], [assignment, read], [read], idempotent=True)
    return result.ranges[0].items[0].value.decode()
