"""Keeps a stalled event with a future timestamp from following a later deletion of its user.

Readers drop the events with earlier timestamps, so those need no check.
"""

import asyncio
from collections.abc import Callable, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from coengage.core.errors import UnavailableError
from coengage.core.rows import compute_offsets
from coengage.etcd.client import Compare, get_prefix_end
from coengage.log.format.records import RecordType
from coengage.log.format.tombstones import create_deletions
from coengage.log.metadata.hash_key import get_hash_key
from coengage.log.write.commit_checks import CommitCheck
from coengage.log.write.commit_queue import Batch, concatenate_batches
from coengage.log.write.conflict_check import MarkerStore, has_common_key, hash_keys
from coengage.log.write.origin import CONCURRENCY_SECONDS, SettledWritesError
from coengage.transport.cluster_clock import ClusterClock

REFUSAL_MESSAGE = "a user with a future timestamp was deleted while the request waited: send it again"


def find_conflict_starts(batches: Sequence[Batch], clock: ClusterClock) -> list[int]:
    """Return the cluster time from which a deletion conflicts with each of `batches`, or 0 if none can."""
    timestamps = concatenate_batches(batches)["timestamp"].to_numpy()
    first_rows = compute_offsets(np.array([len(batch.row_range) for batch in batches]))[:-1]
    arrival_times = np.array([1000 * batch.origin.received_at for batch in batches]).astype(np.int64)
    # A default timestamp is no future one, even if a synchronization has since lowered the clock's upper bound.
    default_timestamps = [batch.origin.arrival_ms for batch in batches]
    start_times = np.maximum(arrival_times + clock.convert_time(0).latest_ms + 1, default_timestamps)
    start_times = np.minimum(start_times, arrival_times + clock.convert_time(CONCURRENCY_SECONDS).earliest_ms)
    return np.where(np.maximum.reduceat(timestamps, first_rows) > start_times, start_times, 0).tolist()


class StalledEventCheck(CommitCheck):
    def __init__(
        self,
        markers: MarkerStore,
        start_times: Sequence[int],
        get_events: Callable[[int], pa.Table],
        checked_revisions: Sequence[int] = (),
    ) -> None:
        """`markers` are those of deletions. Each write has a result of `find_conflict_starts`, and events by index."""
        self._markers, self._get_events = markers, get_events
        self._checked_revisions = checked_revisions or [0] * len(start_times)
        self._start_times = {index: start_ms for index, start_ms in enumerate(start_times) if start_ms}
        self._first_key = markers.get_key(min(self._start_times.values(), default=0))
        self._end_key, self.checked_revision = get_prefix_end(markers.prefix), 0
        self._user_hashes: dict[int, NDArray[np.uint64]] = {}  # Computed only if a deletion has overtaken a write.

    def get_conditions(self) -> list[Compare]:
        condition = Compare(self._first_key, "mod_revision", "<", self.checked_revision + 1, self._end_key)
        return [condition] if self._start_times else []

    async def refresh_conditions(self) -> bool:
        if not self._start_times:
            return False
        markers, min_revision = self._markers, self.checked_revision + 1
        result = await markers.etcd.range(self._first_key, end=self._end_key, min_mod_revision=min_revision)
        if items := markers.remove_future_markers(result.items):
            self._user_hashes = self._user_hashes or await asyncio.to_thread(
                self._hash_users, await get_hash_key(markers.etcd)
            )
        refusals: dict[int, int | Exception] = {}
        for item in items:
            deleted_hashes = (await markers.read_keys(item.value)).hashes
            for index, start_ms in self._start_times.items():
                is_later = item.key >= markers.get_key(start_ms) and item.mod_revision > self._checked_revisions[index]
                if is_later and has_common_key(self._user_hashes[index], deleted_hashes):
                    refusals[index] = UnavailableError(REFUSAL_MESSAGE)
        self.checked_revision = result.revision
        if refusals:
            raise SettledWritesError(refusals)
        return bool(result.items)

    def _hash_users(self, hash_key: bytes) -> dict[int, NDArray[np.uint64]]:
        user_hashes = {}
        for index, start_ms in self._start_times.items():
            events = self._get_events(index)
            user_ids = events["user_id"].filter(pc.greater(events["timestamp"], start_ms))
            user_hashes[index] = hash_keys(RecordType.DELETION, create_deletions(user_ids, hash_key))
        return user_hashes
