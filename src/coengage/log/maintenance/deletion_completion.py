"""Finishes the scans that deletions had to end early. See journal/bugs/log/future-timestamps-restore-a-user.md.

Until then, merges keep the events that those deletions remove but don't list, and no erasure pass covers them.
"""

import asyncio
import contextlib
from dataclasses import dataclass

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from coengage.config import Config
from coengage.core.clock import read_clock
from coengage.core.slots import SLOT_COUNT
from coengage.etcd.client import Delete, EtcdClient
from coengage.log.archive.store import Archive
from coengage.log.format.records import AMENDMENT_CUTOFF, RecordType, unite_future_events
from coengage.log.format.segment import Segment
from coengage.log.format.tombstones import Tombstones, add_future_events, create_amendments, limit_to_listed_events
from coengage.log.maintenance.compaction_plan import MAX_INPUT_COUNT
from coengage.log.metadata.catalog import read_catalog
from coengage.log.metadata.hash_key import get_hash_key
from coengage.log.read.intact_reader import IntactBlockReader
from coengage.log.read.reader import SegmentReader, Window
from coengage.log.write.committer import Committer, encode_segment
from coengage.log.write.quorum import QuorumUploader
from coengage.log.write.user_scan import list_slot_ranges, may_have_later_events, read_incomplete_offsets
from coengage.transport.cluster_clock import ClusterClock
from coengage.transport.files.client import CopyError, FileClient, MissingFileError

_SEGMENTS_PER_STEP = 64  # A failed read repeats only its step.
_IDLE_RATIO = 9  # So frequent deletions keep the log and its archive busy for a tenth of the time.


@dataclass
class _Scan:
    keys: list[str]
    tombstones: Tombstones
    listed_tombstones: Tombstones
    amendments: pa.Table
    min_time_ms: int
    last_offset: int
    slot_ranges: list[range]
    cursor: int = 0  # The events up to this offset have been read.

    def add_events(self, events: pa.Table) -> None:
        events = events.filter(pc.greater(events["timestamp"], self.min_time_ms))
        events = self.listed_tombstones.remove_deleted(events)
        is_deleted = np.ones(len(events), np.bool_)
        kept_events = self.tombstones.remove_deleted(events.append_column("index", [np.arange(len(events))]))
        is_deleted[kept_events["index"].to_numpy()] = False
        if is_deleted.any():
            self.amendments = add_future_events(self.amendments, events.filter(is_deleted), self.tombstones.hash_key)

    async def read_segments(self, reader: SegmentReader, segments: list[Segment]) -> None:
        async with contextlib.aclosing(reader.read_groups(segments, is_bulk=True)) as groups:
            async for _, events in groups:
                await asyncio.to_thread(self.add_events, events)


class DeletionCompleter:
    """It needs no leader condition, because a repeated amendment changes nothing."""

    def __init__(self, config: Config, etcd: EtcdClient, files: FileClient, clock: ClusterClock) -> None:
        self._config, self._etcd, self._files, self._clock = config, etcd, files, clock
        self._storage_nodes = config.cluster.storage_nodes
        self._scan: _Scan | None = None
        self._next_start_time = 0.0

    async def complete_deletions(self) -> None:
        """After UnavailableError, the next call resumes."""
        if (start_time := read_clock()) < self._next_start_time:
            return
        scan = self._scan = self._scan or await self._start_scan()
        if scan is None:
            return
        await self._read_events(scan)
        if amendments := scan.amendments.filter(pc.greater(scan.amendments["max_timestamp"], 0)):
            await self._save_amendments(amendments)
        for start in range(0, len(scan.keys), MAX_INPUT_COUNT):
            await self._etcd.txn([], list(map(Delete, scan.keys[start : start + MAX_INPUT_COUNT])), idempotent=True)
        self._scan, self._next_start_time = None, read_clock() + _IDLE_RATIO * (read_clock() - start_time)

    async def amend_deletions(self, deletions: pa.Table, hash_key: bytes) -> pa.Table:
        """Return the saved `deletions` with the events that their amendments list or will list. It writes nothing."""
        reader = SegmentReader(self._files, self._storage_nodes, range(SLOT_COUNT))
        later, scan = Window(pc.max(deletions["offset"]).as_py()), None
        while True:
            names = await self._read_segment_names()
            try:
                if scan := scan or await self._start_scan():
                    await self._read_events(scan)
                segments = later.select_segments((await read_catalog(self._etcd)).deletion_segments)
                rows = await reader.read_deletions(segments, hash_key)
                break
            except MissingFileError:
                if names <= await self._read_segment_names():
                    raise
        sources = [deletions, rows.filter(pc.equal(rows["cutoff_ms"], AMENDMENT_CUTOFF))]
        sources += [scan.amendments] if scan else []
        return unite_future_events(deletions, pa.concat_tables(sources, promote_options="default"))

    async def _read_segment_names(self) -> set[str]:
        catalog = await read_catalog(self._etcd)
        return {segment.name for segment in (*catalog.bundles, *catalog.segments)}

    async def _check_archive(self, segments: list[Segment]) -> None:
        """The files of an unmounted archive are missing, but not lost."""
        if any(segment.is_bundle for segment in segments):
            await Archive(self._config).check_owner(await self._etcd.read_cluster_id())

    async def _start_scan(self) -> _Scan | None:
        if not (offsets := await read_incomplete_offsets(self._etcd)):
            return None
        catalog, hash_key = await read_catalog(self._etcd), await get_hash_key(self._etcd)
        segments = Window(min(offsets.values()) - 1).select_segments(catalog.deletion_segments)
        reader = SegmentReader(self._files, self._storage_nodes, range(SLOT_COUNT))
        rows = await reader.read_deletions(segments, hash_key)
        rows = rows.filter(pc.is_in(rows["offset"], pa.array(offsets.values())))
        return _Scan(
            list(offsets),
            await asyncio.to_thread(Tombstones, hash_key, rows),
            await asyncio.to_thread(Tombstones, hash_key, limit_to_listed_events(rows, 0)),
            create_amendments(rows),
            pc.min(rows["acknowledged_at"]).as_py() or 0,
            max(offsets.values()),
            list_slot_ranges(rows["slot"].to_numpy()),
        )

    async def _read_events(self, scan: _Scan) -> None:
        archive, catalog = Archive(self._config), await read_catalog(self._etcd)
        segments = [
            segment
            for segment in Window(scan.cursor).select_segments(catalog.history_segments)
            if segment.first_offset < scan.last_offset and may_have_later_events(segment, scan.min_time_ms)
        ]
        for start in range(0, len(segments), _SEGMENTS_PER_STEP):
            step = segments[start : start + _SEGMENTS_PER_STEP]
            for slots in scan.slot_ranges:
                reader_arguments = self._files, self._storage_nodes, slots
                try:
                    await scan.read_segments(SegmentReader(*reader_arguments, archive=archive), step)
                except CopyError:
                    await self._check_archive(step)
                    await scan.read_segments(IntactBlockReader(*reader_arguments, archive=archive), step)
                    await self._check_archive(step)
            # The reader also omits a segment that a merge has replaced.
            names = await self._read_segment_names()
            for segment in step:
                if segment.name not in names:
                    raise MissingFileError(f"segment {segment.name} was replaced during the scan for a deletion")
                scan.cursor = segment.last_offset

    async def _save_amendments(self, amendments: pa.Table) -> None:
        write = await asyncio.to_thread(encode_segment, amendments, RecordType.DELETION)
        uploader = QuorumUploader(self._files)
        try:
            await Committer(self._etcd, uploader, self._storage_nodes, self._clock).save_segment(write)
        finally:
            await uploader.close()
