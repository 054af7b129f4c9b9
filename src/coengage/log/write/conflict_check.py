"""Keeps a delayed write from following a later one of the same key. See journal/write-order.md.

Each commit stores a marker with the hashes of its keys, under the arrival time of its last request. It requires
that its writer has compared its keys with all later markers, so a transaction that waited in a paused process fails.
"""

import secrets
from collections.abc import Sequence
from typing import Literal, NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.core.ids import hash_ids
from coengage.etcd.client import Compare, Delete, EtcdClient, KeyValue, Operation, Put, get_prefix_end
from coengage.log.reader import SegmentReader
from coengage.log.records import KEY_COLUMNS, RecordType
from coengage.log.segment import Segment
from coengage.log.write.origin import SettledWritesError, WriteOrigin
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
_MAX_CLOCK_ERROR_MS = 3000
_MAX_STORED_KEY_COUNT = 4000  # The marker of a larger commit refers to its segment.


class _Marker(msgspec.Struct, array_like=True):
    key_hashes: bytes | None
    format_version: Literal[1, 2] = 2
    segment: Segment | None = None  # Version 1 lacks it, and then conflicts with all keys.


class KeyedWrite(NamedTuple):
    origin: WriteOrigin
    key_hashes: NDArray[np.uint64]  # Sorted.


def hash_keys(record_type: RecordType, rows: pa.Table) -> NDArray[np.uint64]:
    """Return distinct, sorted hashes. All retractions have one key, because different ranges can overlap."""
    if record_type == RecordType.RETRACTION:
        return np.zeros(1, np.uint64)
    column = "item_id" if record_type == RecordType.ATTRIBUTE else KEY_COLUMNS[record_type]
    return np.sort(hash_ids(rows[column].unique()))


def has_common_key(hashes: NDArray[np.uint64], other_hashes: NDArray[np.uint64]) -> bool:
    """Both arrays are sorted."""
    shorter, longer = sorted([hashes, other_hashes], key=len)
    return bool((longer.take(longer.searchsorted(shorter), mode="clip") == shorter).any())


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

    async def read_key_hashes(self, encoded_marker: bytes) -> NDArray[np.uint64]:
        marker = msgspec.msgpack.decode(encoded_marker, type=_Marker)
        if marker.key_hashes is not None:
            return np.sort(np.frombuffer(marker.key_hashes, np.uint64))
        if marker.segment is None:
            raise UnavailableError("a server of an earlier release saved a large, later write: send the request again")
        record_type = marker.segment.record_type
        return hash_keys(record_type, await self.reader.read_rows([marker.segment], record_type))


class ConflictCheck:
    def __init__(
        self, markers: MarkerStore, writes: Sequence[KeyedWrite], stored_hashes: NDArray[np.uint64] | None = None
    ) -> None:
        """The clock must be synchronized. The commit's own marker has `stored_hashes`, or else the keys of `writes`."""
        self._markers, self._writes = markers, writes
        all_hashes = np.concatenate([write.key_hashes for write in writes])
        self._stored_hashes = all_hashes if stored_hashes is None else stored_hashes
        convert_time = markers.clock.convert_time
        self._arrival_ms = convert_time(min(write.origin.received_at for write in writes)).earliest_ms
        self._last_arrival_ms = convert_time(max(write.origin.received_at for write in writes)).latest_ms
        self._first_keys = [
            markers.get_key(convert_time(origin.received_at + origin.concurrency_seconds).earliest_ms)
            for origin, _ in writes
        ]
        self._first_key, self._end_key = min(self._first_keys), get_prefix_end(markers.prefix)
        self._checked_revision = 0

    def get_conditions(self) -> list[Compare]:
        return [Compare(self._first_key, "mod_revision", "<", self._checked_revision + 1, self._end_key)]

    def create_operations(self, segment: Segment | None) -> list[Operation]:
        is_large = len(self._stored_hashes) > _MAX_STORED_KEY_COUNT
        marker = _Marker(None, segment=segment) if is_large else _Marker(self._stored_hashes.tobytes())
        key = self._markers.get_key(self._last_arrival_ms) + secrets.token_hex(8)
        expiry = create_marker_expiry(self._markers.prefix, self._last_arrival_ms)
        return [Put(key, msgspec.msgpack.encode(marker)), expiry]

    async def refresh_conditions(self) -> bool:
        markers, min_revision = self._markers, self._checked_revision + 1
        result = await markers.etcd.range(self._first_key, end=self._end_key, min_mod_revision=min_revision)
        now_ms = (await markers.clock.read_agreed_time()).latest_ms
        if now_ms - self._arrival_ms > _RETENTION_MS:
            raise UnavailableError(f"the request arrived {now_ms - self._arrival_ms} ms ago")
        refusal = UnavailableError("a later change of the same ID was saved while the request waited: send it again")
        refusals: dict[int, int | Exception] = {}
        for item in markers.remove_future_markers(result.items):
            later_hashes = await markers.read_key_hashes(item.value)
            for index, write in enumerate(self._writes):
                if item.key >= self._first_keys[index] and has_common_key(write.key_hashes, later_hashes):
                    refusals[index] = refusal
        if refusals:
            raise SettledWritesError(refusals)
        self._checked_revision = result.revision
        return bool(result.items)
