"""The commits of user deletions. Each lists the saved events of its users whose timestamps follow its own time."""

import asyncio
import contextlib
from collections.abc import Sequence
from dataclasses import replace
from typing import NoReturn

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from coengage.core.clock import read_clock
from coengage.core.errors import CoengageError, UnavailableError
from coengage.core.tasks import cancel_tasks
from coengage.events.schema import concatenate_events
from coengage.log.format.records import RecordType
from coengage.log.format.tombstones import add_future_events, create_deletions
from coengage.log.metadata.hash_key import get_hash_key
from coengage.log.write.commit_checks import CommitCheck
from coengage.log.write.commit_queue import Batch
from coengage.log.write.committer import Committer
from coengage.log.write.conflict_check import MarkerStore
from coengage.log.write.deletion_locks import DeletionLock, LockLostError
from coengage.log.write.deletion_times import DeletionTimeMarker
from coengage.log.write.direct_queues import RecordQueue
from coengage.log.write.origin import SettledWritesError, WriteOrigin
from coengage.log.write.pending_deletions import PendingDeletionLock
from coengage.log.write.user_scan import IncompleteScanMark, ScanResult, UserScan

_LOCK_TIMEOUTS = (0.5, 1.0, 2.0, 4.0)  # By attempt. A commit of events waits this long for the deletion.
_MAX_CALL_AGE_MS = 3_600_000


class DeletionQueue(RecordQueue):
    _record_type = RecordType.DELETION
    _max_batch_count = 100  # The lock of their IDs must fit into one request to etcd.

    def __init__(self, committer: Committer, markers: MarkerStore, max_batch_age: float, scan: UserScan) -> None:
        super().__init__(committer, markers, max_batch_age)
        self._scan, self._lock = scan, DeletionLock(markers.etcd)
        self._pending_lock = PendingDeletionLock(markers)

    def append(self, table: pa.Table, row_range: range, byte_count: int, origin: WriteOrigin) -> asyncio.Future[int]:
        offset = super().append(table, row_range, byte_count, origin)
        self._pending_lock.add_batch(self._group.batches[-1])
        return offset

    async def run(self) -> NoReturn:
        lock_task = asyncio.create_task(self._pending_lock.run())
        try:
            await super().run()
        finally:
            await cancel_tasks(lock_task)

    async def _commit_batches(self, batches: Sequence[Batch], checks: Sequence[CommitCheck]) -> int:
        etcd, clock, lock = self._markers.etcd, self._markers.clock, self._lock
        user_ids = pa.concat_tables(batch.rows for batch in batches)["user_id"]
        times, after_revision = [self._get_deletion_time(batch.origin) for batch in batches], 0
        time_marker, deadline = DeletionTimeMarker(self._markers, max(times)), self._get_deadline(batches)
        scans: list[ScanResult] = []
        for timeout in _LOCK_TIMEOUTS:
            now_ms = clock.convert_time(read_clock()).latest_ms
            await lock.lock_users(user_ids, min(times), now_ms, timeout)
            try:
                scan = await self._scan.find_events(user_ids.combine_chunks(), min(times), after_revision, deadline)
                if scan.needs_retry:
                    refusal = UnavailableError("the read of the users' saved events timed out: send the deletion again")
                    raise SettledWritesError(dict.fromkeys(range(len(batches)), refusal))
                self._refuse_overtaken_batches(batches, scan.events)
                if not scan.is_complete:
                    await self._check_recent_events(batches, user_ids.combine_chunks())
                scans.append(scan)
                events = concatenate_events([scan.events for scan in scans])
                records = await asyncio.to_thread(_create_records, batches, times, events, await get_hash_key(etcd))
                marks = [] if all(scan.is_complete for scan in scans) else [IncompleteScanMark()]
                return await super()._commit_batches(records, [*checks, lock, time_marker, *marks])
            except LockLostError:
                after_revision = lock.revision
            except SettledWritesError:
                with contextlib.suppress(UnavailableError):
                    await lock.release_users()
                raise
        raise UnavailableError("events of the users were saved during each attempt of the deletion: send it again")

    def _get_deletion_time(self, origin: WriteOrigin) -> int:
        """It precedes every timestamp that the client can read after its call, even if that has failed."""
        arrival_ms = self._markers.clock.convert_time(origin.received_at).latest_ms
        return max(min(origin.call_time_ms or arrival_ms, arrival_ms), arrival_ms - _MAX_CALL_AGE_MS)

    async def _check_recent_events(self, batches: Sequence[Batch], user_ids: pa.Array) -> None:
        """An incomplete scan may have missed an event that has overtaken a batch without a write ID."""
        arrivals = {index: batch.origin.received_at for index, batch in enumerate(batches) if not batch.origin.write_id}
        if not arrivals:
            return
        convert_time = self._markers.clock.convert_time
        start_ms, now_ms = convert_time(min(arrivals.values())).latest_ms, convert_time(read_clock()).latest_ms
        try:
            events = await self._scan.find_recent_events(user_ids, start_ms, now_ms)
        except (CoengageError, TimeoutError) as error:
            refusal = UnavailableError(f"cannot read the events that were saved while the request waited: {error!r}")
            raise SettledWritesError(dict.fromkeys(arrivals, refusal)) from error
        self._refuse_overtaken_batches(batches, events)

    def _refuse_overtaken_batches(self, batches: Sequence[Batch], events: pa.Table) -> None:
        """A client without write IDs can't cancel a deletion before it sends the user's next events."""
        convert_time, times = self._markers.clock.convert_time, events["acknowledged_at"].to_numpy()
        is_past = times <= convert_time(read_clock()).latest_ms
        times = np.where(is_past, np.minimum(times, events["timestamp"].to_numpy()), 0)
        refusals: dict[int, int | Exception] = {
            index: UnavailableError("a later event of the user was saved while the request waited: send it again")
            for index, batch in enumerate(batches)
            if not batch.origin.write_id
            and _select_users(events.filter(times > convert_time(batch.origin.received_at).latest_ms), batch)
        }
        if refusals:
            raise SettledWritesError(refusals)


def _create_records(batches: Sequence[Batch], times: Sequence[int], events: pa.Table, hash_key: bytes) -> list[Batch]:
    def convert_batch(batch: Batch, time_ms: int) -> Batch:
        deletions = create_deletions(batch.rows["user_id"], hash_key)
        deletions = add_future_events(deletions, _select_users(events, batch), hash_key)
        deletions = deletions.append_column("acknowledged_at", pa.repeat(time_ms, len(deletions)))
        return replace(batch, table=deletions, row_range=range(len(deletions)))

    return list(map(convert_batch, batches, times))


def _select_users(events: pa.Table, batch: Batch) -> pa.Table:
    return events and events.filter(pc.is_in(events["user_id"], batch.rows["user_id"].combine_chunks()))
