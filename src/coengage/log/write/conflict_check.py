"""Keeps a delayed record other than an event from following a later one of the same key. See journal/late-writes.md.

Each such commit stores a marker with the hashes of its keys, under the arrival time of its last request. It requires
that its writer has compared its keys with all later markers, so a transaction that waited in a paused process fails.
"""

from typing import Literal

import msgspec
import numpy as np
import pyarrow as pa

from coengage.core.errors import UnavailableError
from coengage.core.ids import hash_ids
from coengage.etcd.client import Compare, Delete, EtcdClient, Operation, Put, get_prefix_end
from coengage.log.records import KEY_COLUMNS, RecordType
from coengage.transport.cluster_clock import ClusterClock

# + arrival time/file name. Attributes have their own markers, so that their rate doesn't delay hides and deletions.
_MARKERS_PREFIX, _ATTRIBUTE_MARKERS_PREFIX = "/log/fences/", "/log/attribute-fences/"
_CONCURRENCY_MS = 300  # Requests that arrive within this time of each other are concurrent.
_RETENTION_MS = 120_000
_MAX_CLOCK_ERROR_MS = 3000
_MAX_KEY_COUNT, _MAX_ATTRIBUTE_KEY_COUNT = 20_000, 4000  # A larger commit conflicts with all keys.


class _Marker(msgspec.Struct, array_like=True):
    key_hashes: bytes | None
    format_version: Literal[1] = 1


class ConflictCheck:
    def __init__(self, record_type: RecordType, rows: pa.Table, arrival_ms: int, last_arrival_time: float) -> None:
        """`arrival_ms` is the cluster's time of the first request, and `last_arrival_time` is of `read_clock`."""
        is_attribute = record_type == RecordType.ATTRIBUTE
        self._prefix = _ATTRIBUTE_MARKERS_PREFIX if is_attribute else _MARKERS_PREFIX
        self._max_key_count = _MAX_ATTRIBUTE_KEY_COUNT if is_attribute else _MAX_KEY_COUNT
        self._key_hashes = hash_ids(rows["item_id" if is_attribute else KEY_COLUMNS[record_type]].unique())
        self._arrival_ms, self._last_arrival_time = arrival_ms, last_arrival_time
        self._first_key, self._end_key = self._get_key(arrival_ms + _CONCURRENCY_MS), get_prefix_end(self._prefix)
        self._checked_revision = 0

    @property
    def condition(self) -> Compare:
        return Compare(self._first_key, "mod_revision", "<", self._checked_revision + 1, self._end_key)

    def create_marker(self, name: str, time_ms: int, read_at: float) -> list[Operation]:
        """`time_ms` is an upper bound on the cluster's time at the `read_clock` time `read_at`."""
        marker = _Marker(self._key_hashes.tobytes() if len(self._key_hashes) <= self._max_key_count else None)
        last_arrival_ms = time_ms - int(1000 * (read_at - self._last_arrival_time))
        expiry = Delete(self._prefix, end=self._get_key(last_arrival_ms - _RETENTION_MS))
        return [Put(self._get_key(last_arrival_ms) + name, msgspec.msgpack.encode(marker)), expiry]

    async def check_new_markers(self, etcd: EtcdClient, clock: ClusterClock) -> bool:
        """Make `condition` hold again, or raise UnavailableError. Return False if it already held."""
        result = await etcd.range(self._first_key, end=self._end_key, min_mod_revision=self._checked_revision + 1)
        now_ms = (await clock.read_time()).latest_ms
        if now_ms - self._arrival_ms > _RETENTION_MS:
            raise UnavailableError(f"the request arrived {now_ms - self._arrival_ms} ms ago")
        end = self._get_key(now_ms + _MAX_CLOCK_ERROR_MS)  # A later marker is from before the clocks were set back.
        if any(item.key < end and self._has_common_key(item.value) for item in result.items):
            raise UnavailableError("a later change of the same ID was saved while the request waited: send it again")
        self._checked_revision = result.revision
        return bool(result.items)

    def _has_common_key(self, encoded_marker: bytes) -> bool:
        key_hashes = msgspec.msgpack.decode(encoded_marker, type=_Marker).key_hashes
        return key_hashes is None or bool(np.isin(self._key_hashes, np.frombuffer(key_hashes, np.uint64)).any())

    def _get_key(self, time_ms: int) -> str:
        return f"{self._prefix}{max(time_ms, 0):015d}/"
