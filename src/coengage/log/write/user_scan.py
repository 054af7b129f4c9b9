"""Finds the events of users who are about to be deleted, in the few segments that a deletion's time doesn't cover."""

import asyncio
import contextlib
import functools
import math
import secrets
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import structlog
from numpy.typing import NDArray

from coengage.config import Config
from coengage.core.clock import read_clock
from coengage.core.errors import CoengageError
from coengage.core.ids import get_slots, hash_ids
from coengage.core.slots import SLOT_COUNT
from coengage.etcd.client import Compare, EtcdClient, Operation, Put
from coengage.events.schema import concatenate_events
from coengage.log.archive.bundle import expand_bundles
from coengage.log.archive.store import Archive
from coengage.log.format.records import ROW_SCHEMAS, RecordType, replace_column
from coengage.log.format.segment import Segment
from coengage.log.metadata.catalog import read_catalog
from coengage.log.read.reader import SegmentReader, Window
from coengage.log.write.commit_checks import CommitCheck
from coengage.log.write.origin import CONCURRENCY_SECONDS
from coengage.transport.files.client import FileClient

# A deletion must not wait for a large log, a damaged segment or the archive. The controller reads the rest.
MAX_SCAN_BYTES = 128 << 20
_SCAN_TIMEOUT = 4.0  # Without progress.
# Only an overload or an outage keeps a scan within these limits from finishing, so its deletion is sent again.
_MAX_SMALL_BYTES, _MAX_SMALL_SEGMENT_COUNT = 8 << 20, 256
_RESCAN_TIMEOUT = 1.0  # Of a second attempt, because a pause or an outage may have ended the first.
_COMMIT_SECONDS = 2.0  # A scan leaves this long for the deletion's commit.
_MAX_RANGE_COUNT = 16  # For more slots, one read of whole segments is cheaper.
_MERGED_TIME_ERROR_MS = int(1000 * CONCURRENCY_SECONDS)  # A merge doesn't keep the measured errors.
_MAX_CLOCK_ERROR_MS = 3000  # A segment with a later time predates a step of the clocks.
INCOMPLETE_PREFIX = "/log/incomplete-deletions-v1/"  # + random name. Its mod_revision is the offset of the deletions.

logger = structlog.get_logger(__name__)


def _estimate_size(segment: Segment, slot_ranges: Sequence[range]) -> int:
    width = 1 if segment.is_bundle else segment.block_width
    return segment.decoded_size * sum(max(len(slots), width) for slots in slot_ranges) // SLOT_COUNT


def list_slot_ranges(slots: NDArray[np.uint8]) -> list[range]:
    ranges = [range(slot, slot + 1) for slot in np.unique(slots).tolist()]
    return ranges if len(ranges) <= _MAX_RANGE_COUNT else [range(SLOT_COUNT)]


def may_have_later_events(segment: Segment, after_timestamp: int) -> bool:
    return segment.max_timestamp is None or segment.max_timestamp > after_timestamp


class IncompleteScanMark(CommitCheck):
    """Has the controller finish the scan of a commit's deletions."""

    def get_conditions(self) -> list[Compare]:
        return []

    def create_operations(self, segment: Segment | None) -> list[Operation]:
        return [Put(INCOMPLETE_PREFIX + secrets.token_hex(8), b"")]

    async def refresh_conditions(self) -> bool:
        return False


async def read_incomplete_offsets(etcd: EtcdClient) -> dict[str, int]:
    """Return the offset of each IncompleteScanMark, by its key."""
    return {item.key: item.mod_revision for item in (await etcd.range(INCOMPLETE_PREFIX, prefix=True)).items}


class ScanResult(NamedTuple):
    events: pa.Table  # Their `acknowledged_at` is a lower bound.
    is_complete: bool
    needs_retry: bool  # A small scan has timed out.


@dataclass
class _ScanState:
    tables: list[pa.Table] = field(default_factory=lambda: [ROW_SCHEMAS[RecordType.EVENT].empty_table()])
    is_small: bool = True  # Until the catalog shows otherwise.
    report_progress: Callable[[], None] = lambda: None


def _extend_timeout(timer: asyncio.Timeout, deadline: float) -> None:
    """Restart _SCAN_TIMEOUT, but not beyond `deadline`, a time of `read_clock`."""
    expiry_time = asyncio.get_running_loop().time() + min(_SCAN_TIMEOUT, deadline - read_clock())
    if not timer.expired() and expiry_time > (timer.when() or math.inf):
        timer.reschedule(expiry_time)


class UserScan:
    def __init__(self, config: Config, etcd: EtcdClient, files: FileClient) -> None:
        self._config, self._etcd, self._files = config, etcd, files

    async def find_events(
        self, user_ids: pa.Array, after_timestamp: int, after_revision: int, commit_deadline: float
    ) -> ScanResult:
        """Find the users' events that follow both bounds. Within the limits, the newest segments come first."""
        state = _ScanState()
        scan_log = functools.partial(self._scan_log, user_ids, after_timestamp, after_revision, state, MAX_SCAN_BYTES)
        deadline = commit_deadline - _RESCAN_TIMEOUT - _COMMIT_SECONDS
        for timeout in min(_SCAN_TIMEOUT, max(deadline - read_clock(), _RESCAN_TIMEOUT)), _RESCAN_TIMEOUT:
            try:
                async with asyncio.timeout(timeout) as timer:
                    state.report_progress = functools.partial(_extend_timeout, timer, deadline)
                    try:
                        is_complete = await scan_log()
                    except CoengageError:  # A merge may have replaced a segment.
                        is_complete = await scan_log()
                return ScanResult(concatenate_events(state.tables), is_complete, needs_retry=False)
            except (CoengageError, TimeoutError) as error:
                logger.warning("a deletion could not read all events with future timestamps", error=repr(error))
                needs_retry = state.is_small and isinstance(error, TimeoutError)
            await self._etcd.get(INCOMPLETE_PREFIX)  # During an outage, this waits for its end or fails the deletion.
        return ScanResult(concatenate_events(state.tables), False, needs_retry)

    async def find_recent_events(self, user_ids: pa.Array, start_ms: int, now_ms: int) -> pa.Table:
        """Find at least the users' events that were dated and saved after `start_ms`, or raise an error."""

        def is_recent(segment: Segment) -> bool:
            return start_ms < segment.acknowledged_at <= now_ms + _MAX_CLOCK_ERROR_MS

        async with asyncio.timeout(_SCAN_TIMEOUT):
            await self._scan_log(user_ids, start_ms, 0, state := _ScanState(), math.inf, is_recent)
        return concatenate_events(state.tables)

    async def _scan_log(
        self,
        user_ids: pa.Array,
        after_timestamp: int,
        after_revision: int,
        state: _ScanState,
        max_bytes: float,
        is_selected: Callable[[Segment], bool] = lambda _: True,
    ) -> bool:
        """Append the events to `state`, and return whether `max_bytes` sufficed."""

        def select_events(rows: pa.Table) -> pa.Table:
            rows = rows.filter(pc.greater(rows["timestamp"], after_timestamp))
            if rows := rows and rows.filter(pc.is_in(rows["user_id"], user_ids)):
                errors_ms = [time_errors.get(offset, _MERGED_TIME_ERROR_MS) for offset in rows["offset"].to_pylist()]
                rows = replace_column(
                    rows, "acknowledged_at", pc.subtract(rows["acknowledged_at"], pa.array(errors_ms))
                )
            return rows

        local_segments: list[Segment] = []
        bundles: list[Segment] = []
        size, archive, ranges = 0, Archive(self._config), list_slot_ranges(get_slots(hash_ids(user_ids)))
        is_relevant = functools.partial(may_have_later_events, after_timestamp=after_timestamp)
        catalog = await read_catalog(self._etcd)
        candidates = Window(after_revision).select_segments(catalog.history_segments)
        candidates = [segment for segment in candidates if is_relevant(segment) and is_selected(segment)]
        time_errors = {segment.last_offset: segment.time_error_ms for segment in candidates if not segment.is_merged}
        for segment in reversed(candidates):
            if size < max_bytes:
                (bundles if segment.is_bundle else local_segments).append(segment)
                size += _estimate_size(segment, ranges)
        state.is_small = not bundles and size <= _MAX_SMALL_BYTES and len(candidates) <= _MAX_SMALL_SEGMENT_COUNT
        for part in local_segments, bundles:
            state.report_progress()
            segments = list(filter(is_relevant, await expand_bundles(archive, part)))
            for slots in ranges:
                reader = SegmentReader(self._files, self._config.cluster.storage_nodes, slots, archive=archive)
                async with contextlib.aclosing(reader.read_groups(segments)) as groups:
                    async for _, rows in groups:
                        if events := await asyncio.to_thread(select_events, rows):
                            state.tables.append(events)
                        state.report_progress()
        return len(local_segments) + len(bundles) == len(candidates)
