"""Finds the events of users who are about to be deleted, in the few segments that a deletion's time doesn't cover."""

import asyncio
import contextlib
from collections.abc import Callable, Sequence

import pyarrow as pa
import pyarrow.compute as pc
import structlog

from coengage.config import Config
from coengage.core.errors import CoengageError
from coengage.core.ids import get_slots, hash_ids
from coengage.core.slots import SLOT_COUNT
from coengage.etcd.client import EtcdClient
from coengage.events.schema import concatenate_events
from coengage.log.archive.bundle import expand_bundles
from coengage.log.archive.store import Archive
from coengage.log.catalog import read_catalog
from coengage.log.reader import SegmentReader
from coengage.log.records import ROW_SCHEMAS, RecordType
from coengage.log.segment import Segment
from coengage.transport.files.client import FileClient

# A deletion must not wait for a large log, a damaged segment or the archive.
MAX_SCAN_BYTES, _SCAN_TIMEOUT = 128 << 20, 4.0
_MAX_RANGE_COUNT = 16  # For more slots, one read of whole segments is cheaper.

logger = structlog.get_logger(__name__)


def _estimate_size(segment: Segment, slot_ranges: Sequence[range]) -> int:
    width = 1 if segment.is_bundle else segment.block_width
    return segment.decoded_size * sum(max(len(slots), width) for slots in slot_ranges) // SLOT_COUNT


class UserScan:
    def __init__(self, config: Config, etcd: EtcdClient, files: FileClient) -> None:
        self._config, self._etcd, self._files = config, etcd, files

    async def find_events(self, user_ids: pa.Array, is_relevant: Callable[[Segment], bool]) -> pa.Table:
        """Return the users' events in the relevant segments. Within the limits, the newest segments come first."""
        slots = sorted(set(get_slots(hash_ids(user_ids)).tolist()))
        ranges = [range(slot, slot + 1) for slot in slots] if len(slots) <= _MAX_RANGE_COUNT else [range(SLOT_COUNT)]
        tables: list[pa.Table] = []
        try:
            async with asyncio.timeout(_SCAN_TIMEOUT):
                try:
                    await self._scan_log(user_ids, is_relevant, ranges, tables)
                except CoengageError:  # A merge may have replaced a segment.
                    await self._scan_log(user_ids, is_relevant, ranges, tables)
        except (CoengageError, TimeoutError) as error:
            logger.warning("a deletion could not read all events with future timestamps", error=repr(error))
        return concatenate_events(tables) if tables else ROW_SCHEMAS[RecordType.EVENT].empty_table()

    async def _scan_log(
        self, user_ids: pa.Array, is_relevant: Callable[[Segment], bool], ranges: list[range], tables: list[pa.Table]
    ) -> None:
        def select_events(rows: pa.Table) -> pa.Table:
            return rows.filter(pc.is_in(rows["user_id"], user_ids))

        local_segments: list[Segment] = []
        bundles: list[Segment] = []
        size, archive = 0, Archive(self._config)
        for segment in filter(is_relevant, reversed((await read_catalog(self._etcd)).history_segments)):
            if size < MAX_SCAN_BYTES:
                (bundles if segment.is_bundle else local_segments).append(segment)
            size += _estimate_size(segment, ranges)
        for part in local_segments, bundles:
            segments = list(filter(is_relevant, await expand_bundles(archive, part)))
            for slots in ranges:
                reader = SegmentReader(self._files, self._config.cluster.storage_nodes, slots, archive=archive)
                async with contextlib.aclosing(reader.read_groups(segments)) as groups:
                    async for _, rows in groups:
                        if events := await asyncio.to_thread(select_events, rows):
                            tables.append(events)
