"""Finishes the scans that deletions had to end early. See journal/known-2-future-timestamps-restore-a-user.md.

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
from coengage.core.errors import UnavailableError
from coengage.core.slots import SLOT_COUNT
from coengage.etcd.client import Delete, EtcdClient
from coengage.log.archive.store import Archive
from coengage.log.catalog import read_catalog
from coengage.log.hash_key import get_hash_key
from coengage.log.intact_reader import IntactBlockReader
from coengage.log.maintenance.compaction_plan import MAX_INPUT_COUNT
from coengage.log.reader import SegmentReader, Window
from coengage.log.records import RecordType
from coengage.log.tombstones import Tombstones, add_future_events, create_amendments, limit_to_listed_events
from coengage.log.write.committer import Committer, encode_segment
from coengage.log.write.quorum import QuorumUploader
from coengage.log.write.user_scan import list_slot_ranges, may_have_later_events, read_incomplete_offsets
from coengage.transport.cluster_clock import ClusterClock
from coengage.transport.files.client import FileClient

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
                reader = IntactBlockReader(self._files, self._storage_nodes, slots, archive=archive)
                async with contextlib.aclosing(reader.read_groups(step, is_bulk=True)) as groups:
                    async for _, events in groups:
                        await asyncio.to_thread(scan.add_events, events)
            # The reader also omits a segment that a merge has replaced.
            names = {segment.name for segment in (await read_catalog(self._etcd)).history_segments}
            for segment in step:
                if segment.name not in names:
                    raise UnavailableError(f"segment {segment.name} was replaced during the scan for a deletion")
                scan.cursor = segment.last_offset

    async def _save_amendments(self, amendments: pa.Table) -> None:
        write = await asyncio.to_thread(encode_segment, amendments, RecordType.DELETION)
        uploader = QuorumUploader(self._files)
        try:
            await Committer(self._etcd, uploader, self._storage_nodes, self._clock).save_segment(write)
        finally:
            await uploader.close()
