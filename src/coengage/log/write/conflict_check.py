"""Keeps a delayed write from following a later one of the same key. See journal/decisions/log/write-order.md.

Each commit stores a marker with the hashes of its keys, under the arrival time of its last request. It requires
that its writer has compared its keys with all later markers, so a transaction that waited in a paused process fails.
"""

import asyncio
import math
import secrets
from collections.abc import Sequence
from typing import Literal, NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.core.ids import hash_ids
from coengage.core.rows import compute_offsets
from coengage.etcd.client import Compare, Delete, EtcdClient, KeyValue, Operation, Put, get_prefix_end
from coengage.log.format.records import KEY_COLUMNS, RecordType
from coengage.log.format.segment import Segment, omit_rows
from coengage.log.read.reader import SegmentReader
from coengage.log.write.commit_checks import CommitCheck
from coengage.log.write.origin import CONCURRENCY_SECONDS, SettledWritesError, WriteOrigin
from coengage.transport.cluster_clock import ClusterClock

# + arrival time/random name. Each kind has its own markers, so that its rate delays no other kind.
MARKER_PREFIXES = {
    RecordType.HIDE: "/log/fences/",
    RecordType.ATTRIBUTE: "/log/attribute-fences/",
    RecordType.DELETION: "/log/deletion-fences/",
    RecordType.RETRACTION: "/log/retraction-fences/",
}
COMMAND_MARKERS_PREFIX = "/log/command-fences/"
_RETENTION_MS = 120_000
_CONCURRENCY_MS = int(1000 * CONCURRENCY_SECONDS)
_MAX_CLOCK_ERROR_MS = 3000
_MAX_STORED_KEY_COUNT = 4000  # The marker of a larger commit refers to its segment.
_ODD_MULTIPLIER = 0x9E3779B97F4A7C15
_REFUSAL_MESSAGE = "a later change of the same ID was saved while the request waited: send it again"


class _Marker(msgspec.Struct, array_like=True):
    key_hashes: bytes | None
    format_version: Literal[1, 2] = 2
    segment: Segment | None = None  # Version 1 lacks it, and then conflicts with all keys.
    arrivals: list[tuple[int, int]] = []  # Per write: a lower bound of its arrival time, and its number of keys.


class MarkerKeys(NamedTuple):
    """Sorted by hash and time. The times differ if the marker doesn't tell which of its writes had a key."""

    hashes: NDArray[np.uint64]
    min_arrival_times: NDArray[np.int64]
    max_arrival_times: NDArray[np.int64]


class KeyedWrite(NamedTuple):
    origin: WriteOrigin
    key_hashes: NDArray[np.uint64]  # Sorted.


def hash_row_keys(record_type: RecordType, rows: pa.Table) -> NDArray[np.uint64]:
    """All retractions have one key, because different ranges can overlap."""
    if record_type == RecordType.RETRACTION:
        return np.zeros(len(rows), np.uint64)
    if record_type == RecordType.ATTRIBUTE:
        return hash_ids(rows["item_id"]) * np.uint64(_ODD_MULTIPLIER) + hash_ids(rows["attribute"])
    return hash_ids(rows[KEY_COLUMNS[record_type]])


def hash_keys(record_type: RecordType, rows: pa.Table) -> NDArray[np.uint64]:
    """Return sorted hashes."""
    return np.sort(hash_row_keys(record_type, rows))


def _find_common_keys(hashes: NDArray[np.uint64], other_hashes: NDArray[np.uint64]) -> NDArray[np.uint64]:
    shorter, longer = sorted([hashes, other_hashes], key=len)
    return shorter[longer.take(longer.searchsorted(shorter), mode="clip") == shorter]


def has_common_key(hashes: NDArray[np.uint64], other_hashes: NDArray[np.uint64]) -> bool:
    """Both arrays are sorted."""
    return len(_find_common_keys(hashes, other_hashes)) > 0


def _get_marker_key(prefix: str, time_ms: int) -> str:
    return f"{prefix}{max(time_ms, 0):015d}/"


def create_marker_expiry(prefix: str, now_ms: int) -> Delete:
    return Delete(prefix, end=_get_marker_key(prefix, now_ms - _RETENTION_MS))


class MarkerStore(NamedTuple):
    """The markers of one kind of write. `reader` covers all slots."""

    etcd: EtcdClient
    reader: SegmentReader
    clock: ClusterClock
    prefix: str

    def get_key(self, time_ms: int) -> str:
        return _get_marker_key(self.prefix, time_ms)

    def remove_future_markers(self, items: list[KeyValue]) -> list[KeyValue]:
        """Those predate a step back of the clocks."""
        end_key = self.get_key(self.clock.convert_time(read_clock()).latest_ms + _MAX_CLOCK_ERROR_MS)
        return [item for item in items if item.key < end_key]

    async def read_keys(self, encoded_marker: bytes) -> MarkerKeys:
        marker = msgspec.msgpack.decode(encoded_marker, type=_Marker)
        times, counts = np.array(marker.arrivals or [(0, len(marker.key_hashes or b"") // 8)]).T
        if marker.key_hashes is not None:
            hashes = np.frombuffer(marker.key_hashes, np.uint64)
            order = np.lexsort((times := times.repeat(counts), hashes))
            return MarkerKeys(hashes[order], times[order], times[order])
        if marker.segment is None:
            raise UnavailableError("a server of an earlier release saved a large, later write: send the request again")
        record_type = marker.segment.record_type
        rows = await self.reader.read_rows([marker.segment], record_type)
        hashes = await asyncio.to_thread(hash_keys, record_type, rows)
        return MarkerKeys(hashes, np.full(len(hashes), times.min()), np.full(len(hashes), times.max()))


class ClockContinuity:
    """Finds the markers whose times no step of the clocks separates from this process's."""

    def __init__(self, markers: MarkerStore) -> None:
        self._markers, self._read_at = markers, -math.inf
        self._revision = math.inf

    async def read_start_revision(self) -> float:
        """Return the revision above which they start. That is at least the revision of the first call."""
        start_time = self._markers.clock.continuous_since
        if (now := read_clock()) <= start_time:
            return math.inf
        if self._read_at <= start_time:
            self._revision, self._read_at = (await self._markers.etcd.range(self._markers.prefix)).revision, now
        return self._revision


class ConflictCheck(CommitCheck):
    def __init__(
        self, markers: MarkerStore, writes: Sequence[KeyedWrite], stored_hashes: NDArray[np.uint64] | None = None
    ) -> None:
        """The clock must be synchronized. The marker has the keys of `writes`, or the `stored_hashes` of a sole one."""
        self._markers, self._writes = markers, writes
        self._stored_hashes = [write.key_hashes for write in writes] if stored_hashes is None else [stored_hashes]
        convert_time = markers.clock.convert_time
        self._arrivals = [convert_time(origin.received_at) for origin, _ in writes]
        self._min_arrival_times = [convert_time(origin.min_received_at).earliest_ms for origin, _ in writes]
        self._refusal_keys = [markers.get_key(time_ms + _CONCURRENCY_MS) for time_ms in self._min_arrival_times]
        self._first_key = min(markers.get_key(min(self._arrivals).latest_ms + 1), *self._refusal_keys)
        self._end_key, self._checked_revision = get_prefix_end(markers.prefix), 0

    def get_conditions(self) -> list[Compare]:
        return [Compare(self._first_key, "mod_revision", "<", self._checked_revision + 1, self._end_key)]

    def create_operations(self, segment: Segment | None) -> list[Operation]:
        counts, last_arrival_ms = list(map(len, self._stored_hashes)), max(self._arrivals).latest_ms
        is_large = sum(counts) > _MAX_STORED_KEY_COUNT
        marker = _Marker(None, segment=segment) if is_large else _Marker(np.concatenate(self._stored_hashes).tobytes())
        marker.arrivals = list(zip(self._min_arrival_times, counts, strict=True))
        key = self._markers.get_key(last_arrival_ms) + secrets.token_hex(8)
        return [Put(key, msgspec.msgpack.encode(marker)), create_marker_expiry(self._markers.prefix, last_arrival_ms)]

    async def refresh_conditions(self) -> bool:
        markers, min_revision = self._markers, self._checked_revision + 1
        result = await markers.etcd.range(self._first_key, end=self._end_key, min_mod_revision=min_revision)
        age_ms = (await markers.clock.read_agreed_time()).latest_ms - min(self._arrivals).earliest_ms
        if age_ms > _RETENTION_MS:
            raise UnavailableError(f"the request arrived {age_ms} ms ago")
        refusals: dict[int, int | Exception] = {}
        for item in markers.remove_future_markers(result.items):
            keys = await markers.read_keys(item.value)
            for index in range(len(self._writes)):
                if not await self._can_follow_marker(index, item, keys):
                    refusals[index] = UnavailableError(_REFUSAL_MESSAGE)
        if refusals:
            raise SettledWritesError(refusals)
        self._checked_revision = result.revision
        return bool(result.items)

    async def _can_follow_marker(self, index: int, item: KeyValue, keys: MarkerKeys) -> bool:
        if not len(hashes := _find_common_keys(self._writes[index].key_hashes, keys.hashes)):
            return True
        rows, arrival_ms = keys.hashes.searchsorted(hashes, "right") - 1, self._arrivals[index].latest_ms
        is_later = keys.min_arrival_times[rows] > arrival_ms
        may_be_later = (keys.max_arrival_times[rows] > arrival_ms) | (item.key >= self._refusal_keys[index])
        if (may_be_later & ~is_later).any():
            return False
        return not is_later.any() or await self._omit_keys(index, hashes[is_later], item)

    async def _omit_keys(self, index: int, hashes: NDArray[np.uint64], item: KeyValue) -> bool:
        """Return whether a write can be saved without the keys that the later marker `item` has."""
        return False


class RowConflictCheck(ConflictCheck):
    """Omits the overtaken rows, which has the same result as if the commit had preceded the later writes.

    A write that is CONCURRENCY_SECONDS late and has no row left is refused.
    """

    def __init__(
        self,
        markers: MarkerStore,
        continuity: ClockContinuity,
        origins: Sequence[WriteOrigin],
        row_hashes: Sequence[NDArray[np.uint64]],
        slots: NDArray[np.uint8],
    ) -> None:
        """`row_hashes` has each write's result of `hash_row_keys`, and `slots` covers the rows of all writes."""
        super().__init__(markers, list(map(KeyedWrite, origins, map(np.sort, row_hashes))))
        self._continuity, self._slots = continuity, slots
        starts = compute_offsets(list(map(len, row_hashes)))[:-1]
        self._sorted_rows = [start + hashes.argsort() for start, hashes in zip(starts, row_hashes, strict=True)]
        self._is_omitted, self._is_synchronized = np.zeros(len(slots), np.bool_), False

    def revise_segment(self, segment: Segment) -> Segment:
        return omit_rows(segment, self._slots, self._is_omitted) if self._is_omitted.any() else segment

    async def _omit_keys(self, index: int, hashes: NDArray[np.uint64], item: KeyValue) -> bool:
        # After a step of the clocks, an earlier write can look later. A refusal is then safe, but an omission is not.
        if not self._is_synchronized and await self._markers.clock.has_stepped():
            return False
        self._is_synchronized = True
        if item.mod_revision <= await self._continuity.read_start_revision():
            return False
        is_overtaken = pc.is_in(pa.array(self._writes[index].key_hashes), pa.array(hashes))
        self._is_omitted[self._sorted_rows[index][is_overtaken.to_numpy(zero_copy_only=False)]] = True
        return item.key < self._refusal_keys[index] or not self._is_omitted[self._sorted_rows[index]].all()
