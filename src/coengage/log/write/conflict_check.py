"""Keeps a delayed hide, unhide or deletion from following a later one of the same ID. See journal/late-writes.md.

Each such commit stores a marker with the hashes of its keys, under its time. It requires that its writer has compared
its keys with all markers since its arrival, so a transaction that waited in a paused process fails.
"""

from typing import Literal

import msgspec
import numpy as np
import pyarrow as pa

from coengage.core.errors import UnavailableError
from coengage.core.ids import hash_ids
from coengage.etcd.client import Compare, Delete, EtcdClient, Operation, Put, get_prefix_end
from coengage.transport.cluster_clock import ClusterClock

_MARKERS_PREFIX = "/log/fences/"  # + commit time/file name.
_MARKERS_END = get_prefix_end(_MARKERS_PREFIX)
_CONCURRENCY_MS = 300  # A commit within this time of a request's arrival is concurrent with that request.
_RETENTION_MS = 120_000
_MAX_CLOCK_ERROR_MS = 3000
_MAX_KEY_COUNT = 20_000  # A larger commit conflicts with all keys.


class _Marker(msgspec.Struct, array_like=True):
    key_hashes: bytes | None
    format_version: Literal[1] = 1


class ConflictCheck:
    def __init__(self, keys: pa.ChunkedArray, arrival_ms: int) -> None:
        """`keys` are item IDs or keyed user hashes. `arrival_ms` is the cluster's time of the oldest request."""
        self._key_hashes, self._arrival_ms = hash_ids(keys), arrival_ms
        self._checked_revision = 0

    @property
    def condition(self) -> Compare:
        return Compare(_get_key(self._arrival_ms), "mod_revision", "<", self._checked_revision + 1, _MARKERS_END)

    def create_marker(self, name: str, time_ms: int) -> list[Operation]:
        marker = _Marker(self._key_hashes.tobytes() if len(self._key_hashes) <= _MAX_KEY_COUNT else None)
        expiry = Delete(_MARKERS_PREFIX, end=_get_key(time_ms - _RETENTION_MS))
        return [Put(_get_key(time_ms) + name, msgspec.msgpack.encode(marker)), expiry]

    async def check_new_markers(self, etcd: EtcdClient, clock: ClusterClock) -> bool:
        """Make `condition` hold again, or raise UnavailableError. Return False if it already held."""
        first_key = _get_key(self._arrival_ms)
        result = await etcd.range(first_key, end=_MARKERS_END, min_mod_revision=self._checked_revision + 1)
        now_ms = (await clock.read_time()).latest_ms
        if now_ms - self._arrival_ms > _RETENTION_MS:
            raise UnavailableError(f"the request arrived {now_ms - self._arrival_ms} ms ago")
        # A marker in the future is from before the clocks were set back.
        start, end = _get_key(self._arrival_ms + _CONCURRENCY_MS), _get_key(now_ms + _MAX_CLOCK_ERROR_MS)
        if any(start <= item.key < end and self._has_common_key(item.value) for item in result.items):
            raise UnavailableError("a later deletion, hide or unhide was saved while the request waited: send it again")
        self._checked_revision = result.revision
        return bool(result.items)

    def _has_common_key(self, encoded_marker: bytes) -> bool:
        key_hashes = msgspec.msgpack.decode(encoded_marker, type=_Marker).key_hashes
        return key_hashes is None or bool(np.isin(self._key_hashes, np.frombuffer(key_hashes, np.uint64)).any())


def _get_key(time_ms: int) -> str:
    return f"{_MARKERS_PREFIX}{max(time_ms, 0):015d}/"
