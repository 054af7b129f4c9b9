"""Checks that the log has a backup's writes, which it lacks after a return to disk snapshots.

A log that has a commit also had all earlier ones. So only the files after the last unmodified segment are compared.
"""

import asyncio
import itertools

import pyarrow as pa
import pyarrow.compute as pc

from coengage.config import Config
from coengage.core.slots import SLOT_COUNT
from coengage.etcd.client import EtcdClient
from coengage.log.archive.bundle import expand_bundles
from coengage.log.archive.location import Location
from coengage.log.archive.store import Archive
from coengage.log.backup.contents import SegmentContent, list_steps
from coengage.log.backup.manifest import BackupFile, BackupManifest
from coengage.log.backup.verification import read_segment
from coengage.log.format.records import ATTRIBUTE_KEY, KEY_COLUMNS, RecordType
from coengage.log.format.segment import Segment
from coengage.log.format.tombstones import Tombstones
from coengage.log.maintenance.retention import get_max_age, read_expiry_time
from coengage.log.metadata.catalog import Catalog, read_catalog
from coengage.log.metadata.hash_key import get_hash_key
from coengage.log.read.reader import SegmentReader, Window
from coengage.migrations.directives import convert_directives
from coengage.transport.cluster_clock import ClusterClock
from coengage.transport.files.client import FileClient, MissingFileError

_SINGLE_STEP_BYTES = 64 << 20
_EVENT_KEY = ["offset", "acknowledged_at", "user_id", "slot"]


async def has_backup_writes(
    config: Config, etcd: EtcdClient, files: FileClient, location: Location, manifest: BackupManifest
) -> bool:
    """Return whether the log has every record of `manifest` that it has not deleted, superseded or expired."""
    catalog = await read_catalog(etcd)
    while True:
        hash_key = await get_hash_key(etcd) if catalog.deletion_segments else b""
        try:
            return await _Comparison(config, etcd, files, location, catalog, hash_key).has_files(manifest.files)
        except MissingFileError:
            old_catalog, catalog = catalog, await read_catalog(etcd)
            if (catalog.segments, catalog.bundles) == (old_catalog.segments, old_catalog.bundles):
                raise


class _Comparison:
    def __init__(
        self, config: Config, etcd: EtcdClient, files: FileClient, location: Location, catalog: Catalog, hash_key: bytes
    ) -> None:
        self._config, self._etcd, self._files, self._location = config, etcd, files, location
        self._catalog, self._hash_key, self._archive = catalog, hash_key, Archive(config)

    async def has_files(self, files: list[BackupFile]) -> bool:
        names = {segment.name for segment in self._catalog.segments}
        for record_type in RecordType.EVENT, RecordType.ATTRIBUTE, *KEY_COLUMNS:
            typed_files = [file for file in reversed(files) if file.segment.holds_records(record_type)]
            if not (last_files := list(itertools.takewhile(lambda file: file.source_name not in names, typed_files))):
                continue
            is_event = record_type == RecordType.EVENT
            if not await (self._has_last_event(last_files) if is_event else self._has_keys(record_type, last_files)):
                return False
        return True

    async def _has_last_event(self, files: list[BackupFile]) -> bool:
        """Look up the last event that no deletion removes. `files` has descending offsets."""
        deletions = await self._read_rows(self._catalog.deletion_segments, RecordType.DELETION, range(SLOT_COUNT))
        tombstones = Tombstones(self._hash_key, deletions)
        for file in files:
            content = await asyncio.to_thread(read_segment, self._location, file)
            if not (event := await asyncio.to_thread(_find_last_event, content, tombstones)):
                continue
            offset, acknowledged_at, _, slot = (column[0].as_py() for column in event.columns)
            segments = await expand_bundles(self._archive, _select_holders(self._catalog.history_segments, offset))
            if any(segment.name == file.source_name for segment in segments):
                return True
            rows = await self._read_rows(_select_holders(segments, offset), RecordType.EVENT, range(slot, slot + 1))
            if rows.select(_EVENT_KEY).join(event, _EVENT_KEY, join_type="left semi", use_threads=False):
                return True
            return bool(min(acknowledged_at, file.segment.acknowledged_at) < await self._read_expiry_time())
        return True

    async def _has_keys(self, record_type: RecordType, files: list[BackupFile]) -> bool:
        """Return whether the log has the key of each row in `files`, at its offset or a later one."""
        key = ATTRIBUTE_KEY if record_type == RecordType.ATTRIBUTE else [KEY_COLUMNS[record_type]]
        segments = Window(files[-1].segment.first_offset - 1).select_segments(self._catalog.segments)
        segments = [segment for segment in segments if segment.holds_records(record_type)]
        contents = [await asyncio.to_thread(read_segment, self._location, file) for file in files]
        size = sum(segment.decoded_size for segment in [*segments, *(file.segment for file in files)])
        for slots in list_steps(SLOT_COUNT if size <= _SINGLE_STEP_BYTES else 1):
            logged = await self._read_rows(segments, record_type, slots)
            last_offsets = logged.group_by(key, use_threads=False).aggregate([("offset", "max")])
            stored = pa.concat_tables(self._decode_rows(content, record_type, slots) for content in contents)
            pairs = stored.select([*key, "offset"]).join(last_offsets, key, use_threads=False)
            if pairs.filter(pc.greater(pairs["offset"], pairs["offset_max"].fill_null(-1))):
                return False
        return True

    def _decode_rows(self, content: SegmentContent, record_type: RecordType, slots: range) -> pa.Table:
        rows, is_typed = content.decode_rows(slots), content.segment.record_type == record_type
        return rows if is_typed else convert_directives(rows, record_type, self._hash_key)

    async def _read_rows(self, segments: list[Segment], record_type: RecordType, slots: range) -> pa.Table:
        reader = SegmentReader(self._files, self._config.cluster.storage_nodes, slots, archive=self._archive)
        return await reader.read_rows(segments, record_type, self._hash_key)

    async def _read_expiry_time(self) -> float:
        """Return the Unix milliseconds from which log.retention has deleted no event."""
        stored_ms = await read_expiry_time(self._etcd)  # Release 0.5.0 stored none.
        if (max_age := get_max_age(self._config)) is None:
            return stored_ms
        return max(stored_ms, (await ClusterClock(self._config, self._files).read_time()).latest_ms - 1000 * max_age)


def _select_holders(segments: list[Segment], offset: int) -> list[Segment]:
    return [segment for segment in segments if segment.first_offset <= offset <= segment.last_offset]


def _find_last_event(content: SegmentContent, tombstones: Tombstones) -> pa.Table:
    """Return at most one row, with the columns of _EVENT_KEY."""

    def select_last_row(rows: pa.Table) -> pa.Table:
        keys = rows.select(_EVENT_KEY)
        return keys.take([keys["offset"].to_numpy().argmax()]) if keys else keys

    parts = (tombstones.remove_deleted(content.decode_rows(slots)) for slots in list_steps(content.segment.block_width))
    return select_last_row(pa.concat_tables(map(select_last_row, parts)))
