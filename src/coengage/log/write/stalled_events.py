"""Keeps a stalled event with a future timestamp from following a later deletion of its user.

Readers drop an event whose timestamp or acknowledgement time precedes the deletion. So this check concerns only
the deletions that arrived between the event's arrival and its acknowledgement time, and only later timestamps.
"""

import asyncio
from collections.abc import Callable, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from coengage.core.errors import UnavailableError
from coengage.core.rows import compute_offsets
from coengage.etcd.client import Compare, Operation
from coengage.log.hash_key import get_hash_key
from coengage.log.records import RecordType
from coengage.log.segment import Segment
from coengage.log.tombstones import create_deletions
from coengage.log.write.commit_queue import Batch
from coengage.log.write.conflict_check import MarkerStore, has_common_key, hash_keys
from coengage.log.write.origin import CONCURRENCY_SECONDS, SettledWritesError
from coengage.transport.cluster_clock import ClusterClock

REFUSAL_MESSAGE = "a user with a future timestamp was deleted while the request waited: send it again"


def find_conflict_start(batches: Sequence[Batch], clock: ClusterClock) -> int:
    """Return the cluster time from which a deletion conflicts with one of `batches`, or 0 if none can."""
    timestamps = pa.chunked_array([chunk for batch in batches for chunk in batch.rows["timestamp"].chunks]).to_numpy()
    first_rows = compute_offsets(np.array([len(batch.rows) for batch in batches]))[:-1]
    arrival_times = np.array([batch.origin.received_at for batch in batches])
    start_times = (1000 * arrival_times).astype(np.int64) + clock.convert_time(CONCURRENCY_SECONDS).earliest_ms
    return min(start_times[np.maximum.reduceat(timestamps, first_rows) > start_times].tolist(), default=0)


class StalledEventCheck:
    def __init__(self, markers: MarkerStore, start_times: Sequence[int], get_events: Callable[[int], pa.Table]) -> None:
        """`markers` are those of deletions. Each write has a result of `find_conflict_start`, and events by index."""
        self._markers, self._get_events = markers, get_events
        self._start_times = {index: start_ms for index, start_ms in enumerate(start_times) if start_ms}
        self._first_key = self._end_key = markers.get_key(min(self._start_times.values(), default=0))
        self._checked_revision = 0

    def get_conditions(self) -> list[Compare]:
        condition = Compare(self._first_key, "mod_revision", "<", self._checked_revision + 1, self._end_key)
        return [condition] if self._first_key < self._end_key else []

    def create_operations(self, segment: Segment | None) -> list[Operation]:
        if segment and self._start_times:
            self._end_key, self._checked_revision = self._markers.get_key(segment.acknowledged_at), 0
        return []

    async def refresh_conditions(self) -> bool:
        if not self.get_conditions():
            return False
        markers, min_revision = self._markers, self._checked_revision + 1
        result = await markers.etcd.range(self._first_key, end=self._end_key, min_mod_revision=min_revision)
        deletions = {item.key: await markers.read_key_hashes(item.value) for item in result.items}
        refusals: dict[int, int | Exception] = {}
        for index in self._start_times if deletions else ():
            if await asyncio.to_thread(self._has_conflict, index, deletions, await get_hash_key(markers.etcd)):
                refusals[index] = UnavailableError(REFUSAL_MESSAGE)
        if refusals:
            raise SettledWritesError(refusals)
        self._checked_revision = result.revision
        return bool(deletions)

    def _has_conflict(self, index: int, deletions: dict[str, np.ndarray], hash_key: bytes) -> bool:
        events, start_ms = self._get_events(index), self._start_times[index]
        user_ids = events["user_id"].filter(pc.greater(events["timestamp"], start_ms))
        hashes = hash_keys(RecordType.DELETION, create_deletions(user_ids, hash_key))
        first_key = self._markers.get_key(start_ms)
        return any(key >= first_key and has_common_key(hashes, deleted) for key, deleted in deletions.items())
