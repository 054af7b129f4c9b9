"""A server's appends to the log. A relay commits live events without a write ID, and the server all else."""

import asyncio
import functools
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NoReturn, Self

import pyarrow as pa

from coengage.config import Config
from coengage.config.storage_nodes import MAX_SET_SIZE
from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.core.slots import SLOT_COUNT
from coengage.core.tasks import cancel_tasks, wait_for_event
from coengage.etcd.client import EtcdClient, Put
from coengage.log.format.records import RecordType, add_slots
from coengage.log.metadata.epoch import CommitRejectedError, Epoch, start_epoch
from coengage.log.read.cut import read_newest_offset
from coengage.log.read.reader import SegmentReader
from coengage.log.read.retractions import EventRange, create_retraction
from coengage.log.relay.channel import APPEND_PATH, AppendRequest, AppendResponse, RelayChannel
from coengage.log.write.backpressure import Backpressure
from coengage.log.write.commands import save_command
from coengage.log.write.commit_checks import CommitCheck
from coengage.log.write.commit_queue import BACKLOG_BYTES, Batch, CommitQueue, Group, concatenate_batches
from coengage.log.write.committer import Committer, SegmentWrite, encode_segment
from coengage.log.write.conflict_check import COMMAND_MARKERS_PREFIX, MARKER_PREFIXES, MarkerStore
from coengage.log.write.deletion_locks import UnlockedUsersCheck, find_locked_tables, read_exclusive_locks
from coengage.log.write.deletion_queue import DeletionQueue
from coengage.log.write.deletion_times import wait_for_deletion_times
from coengage.log.write.direct_queues import AttributeQueue, DirectQueue, HideQueue, RetractionQueue
from coengage.log.write.origin import SettledWritesError, WriteOrigin
from coengage.log.write.quorum import QuorumUploader
from coengage.log.write.stalled_events import StalledEventCheck, find_conflict_starts
from coengage.log.write.user_scan import UserScan
from coengage.log.write.write_ids import cancel_write_ids
from coengage.transport.cluster_clock import ClusterClock
from coengage.transport.files.client import FileClient

# No commit starts later than this after a batch arrived, because its client has timed out.
MAX_BATCH_AGE, MAX_BACKFILL_AGE, MAX_RETRACTION_AGE = 10.0, 60.0, 55.0
_MAX_EPOCH_AGE = 60.0  # Garbage collection may have ended an older epoch, which would delay the relay's commit.
_MAX_INLINE_BYTES = 1 << 20  # Larger groups are encoded in a thread.
_MANY_BATCHES, _ARRIVAL_GAP = 100, 0.015  # After such a group, an unpaced commit waits for a gap between arrivals.
_LOCK_POLL_INTERVAL = 0.05
_SET_CHECK_INTERVAL = 10.0
_MIN_COMMIT_SECONDS = 1.5  # A deferred batch with less time is refused, because its group would share its deadline.


class LogWriter:
    """A server's writer. Each kind of batch has its own queue, so an import does not delay live events."""

    def __init__(self, config: Config, etcd: EtcdClient, files: FileClient) -> None:
        self._etcd = etcd
        self._uploader = QuorumUploader(files)
        self._backpressure = Backpressure(etcd)
        self._relay = RelayChannel(config, APPEND_PATH, AppendResponse)
        self.clock = ClusterClock(config, files)

        def create_committer() -> Committer:
            return Committer(etcd, self._uploader, config.cluster.storage_nodes, self.clock)

        reader = SegmentReader(files, config.cluster.storage_nodes, range(SLOT_COUNT))
        markers = {kind: MarkerStore(etcd, reader, self.clock, prefix) for kind, prefix in MARKER_PREFIXES.items()}
        self._deletion_markers = markers[RecordType.DELETION]
        self._command_markers = MarkerStore(etcd, reader, self.clock, COMMAND_MARKERS_PREFIX)
        self._live_queue = _LiveQueue(config, self._relay, markers[RecordType.DELETION])
        self._backfill_queue = _DirectEventQueue(config, create_committer(), self._deletion_markers, is_live=False)
        self._write_id_queue = _DirectEventQueue(config, create_committer(), self._deletion_markers, is_live=True)
        self._attribute_queue = AttributeQueue(create_committer(), markers[RecordType.ATTRIBUTE], MAX_BATCH_AGE)
        self._hide_queue = HideQueue(create_committer(), markers[RecordType.HIDE], MAX_BATCH_AGE)
        self._deletion_queue = DeletionQueue(
            create_committer(), markers[RecordType.DELETION], MAX_BATCH_AGE, UserScan(config, etcd, files)
        )
        self._retraction_queue = RetractionQueue(create_committer(), markers[RecordType.RETRACTION], MAX_RETRACTION_AGE)

    async def __aenter__(self) -> Self:
        queues = self._live_queue, self._backfill_queue, self._hide_queue, self._deletion_queue, self._retraction_queue
        loops = [
            self._backpressure.run(),
            self.clock.run(),
            *(queue.run() for queue in (*queues, self._attribute_queue, self._write_id_queue)),
        ]
        self._tasks = [asyncio.create_task(loop) for loop in loops]
        return self

    async def __aexit__(self, *_: object) -> None:
        await cancel_tasks(*self._tasks)
        await self._relay.close()
        await self._uploader.close()

    async def append_events(
        self, events: pa.Table, *, backfill: bool = False, origin: WriteOrigin | None = None
    ) -> int:
        """Save `events` (EVENT_SCHEMA) and return their offset. After UnavailableError, they may be saved or not."""
        origin = origin or WriteOrigin()
        if backfill:
            await self._backpressure.wait_for_compaction()
        return await self._append_rows(self._choose_event_queue(origin, backfill), events, origin)

    def submit_events(
        self, events: pa.Table, row_range: range, byte_count: int, origin: WriteOrigin
    ) -> asyncio.Future[int]:
        """Like `append_events` for some live events of a shared table, without the cost of a task."""
        return self._choose_event_queue(origin, backfill=False).append(events, row_range, byte_count, origin)

    def _choose_event_queue(self, origin: WriteOrigin, backfill: bool) -> CommitQueue:
        self._backpressure.check_segment_count()
        if backfill:
            return self._backfill_queue
        # A relay commits whole groups, so it can't leave out one batch's copy.
        return self._write_id_queue if origin.write_id else self._live_queue

    async def append_attributes(self, rows: pa.Table, *, origin: WriteOrigin | None = None) -> int:
        """Save `rows` (ATTRIBUTE_SCHEMA) and return their offset."""
        self._backpressure.check_segment_count()
        return await self._append_rows(self._attribute_queue, rows, origin)

    async def append_hides(
        self, item_ids: Sequence[str], *, is_hidden: bool = True, origin: WriteOrigin | None = None
    ) -> int:
        rows = pa.table({"item_id": pa.array(item_ids, pa.string()), "is_hidden": pa.repeat(is_hidden, len(item_ids))})
        return await self._append_rows(self._hide_queue, rows, origin)

    async def append_deletions(self, user_ids: Sequence[str], *, origin: WriteOrigin | None = None) -> int:
        rows = pa.table({"user_id": pa.array(user_ids, pa.string())})
        offset = await self._append_rows(self._deletion_queue, rows, origin)
        await wait_for_deletion_times(self._deletion_markers)
        return offset

    async def cancel_writes(self, write_ids: Sequence[str]) -> int:
        """Return an offset above which none of the writes is saved. A deletion among them may already be."""
        offset = await cancel_write_ids(self._etcd, write_ids, await self.clock.read_time())
        await wait_for_deletion_times(self._deletion_markers)
        return offset

    async def append_retraction(
        self, events: EventRange, *, is_undo: bool = False, origin: WriteOrigin | None = None
    ) -> int:
        return await self._append_rows(self._retraction_queue, create_retraction(events, is_undo), origin)

    async def save_command(
        self, request: Put, *, origin: WriteOrigin, is_build: bool = False, context: bytes = b""
    ) -> int:
        """Store a request to the controller, and return its revision. `context` is stored with its write ID."""
        return await save_command(self._command_markers, request, origin, MAX_BATCH_AGE, is_build, context)

    async def _append_rows(self, queue: CommitQueue, rows: pa.Table, origin: WriteOrigin | None) -> int:
        if rows.num_rows == 0:
            return await read_newest_offset(self._etcd)
        return await queue.append(rows, range(len(rows)), rows.get_total_buffer_size(), origin or WriteOrigin())


class _DirectEventQueue(DirectQueue):
    def __init__(self, config: Config, committer: Committer, deletion_markers: MarkerStore, *, is_live: bool) -> None:
        max_batch_age = MAX_BATCH_AGE if is_live else MAX_BACKFILL_AGE
        super().__init__(committer, deletion_markers, max_batch_age, config.log.commit_interval if is_live else 0.0)
        self._is_live = is_live
        self._config, self._lock_check = config, UnlockedUsersCheck(deletion_markers.etcd, deletion_markers.clock)

    async def _encode_batches(self, batches: Sequence[Batch]) -> SegmentWrite:
        return await _encode_events(self._config, batches, is_live=self._is_live)

    async def _commit_batches(self, batches: Sequence[Batch], checks: Sequence[CommitCheck]) -> int:
        row_count = sum(len(batch.row_range) for batch in batches)
        with self._lock_check.start_commit(row_count, lambda: concatenate_batches(batches)):
            stall_check = _create_stall_check(self._markers, batches)
            return await super()._commit_batches(batches, [*checks, self._lock_check, stall_check])


def _create_stall_check(deletion_markers: MarkerStore, batches: Sequence[Batch]) -> StalledEventCheck:
    start_times = find_conflict_starts(batches, deletion_markers.clock)
    return StalledEventCheck(deletion_markers, start_times, lambda index: batches[index].rows)


async def _wait_for_arrival_gap(group: Group, deadline: float) -> None:
    while not group.is_full.is_set():
        if (delay := min(group.last_arrival_time + _ARRIVAL_GAP, deadline) - read_clock()) < 0.001:
            return
        await wait_for_event(group.is_full, delay)


@dataclass
class _Sender:
    """Has one request at a time. Its epoch makes a retry at another relay idempotent."""

    relay: RelayChannel[AppendResponse]
    epoch: Epoch | None = None
    epoch_usable_until: float = 0.0


class _LiveQueue(CommitQueue):
    """Sends groups to a relay, on the relay's schedule. While that is busy, a backlog goes to the other relays."""

    def __init__(self, config: Config, relay: RelayChannel[AppendResponse], deletion_markers: MarkerStore) -> None:
        super().__init__(MAX_BATCH_AGE)
        self._config, self._first_sender, self._markers = config, _Sender(relay), deletion_markers
        self._etcd, self._clock = deletion_markers.etcd, deletion_markers.clock
        self._paced_until = self._next_commit_time = 0.0
        self._waited_seconds = 0.0  # For the commit interval, or 0 if the group filled.
        self._last_batch_count = 0

    async def run(self) -> NoReturn:
        rotations = range(1, max(MAX_SET_SIZE, len(self._config.cluster.storage_nodes)))
        tasks = [asyncio.create_task(self._save_backlogs(rotation)) for rotation in rotations]
        try:
            await super().run()
        finally:
            await cancel_tasks(*tasks)

    async def _save_backlogs(self, rotation: int) -> NoReturn:
        while rotation >= len(self._config.cluster.storage_nodes):
            await asyncio.sleep(_SET_CHECK_INTERVAL)
        while self._group.byte_count < BACKLOG_BYTES:  # Most servers never need the connections.
            await self._group.has_backlog.wait()
        relay = RelayChannel(self._config, APPEND_PATH, AppendResponse, rotation)
        try:
            save_group = functools.partial(self._save_group, sender=_Sender(relay))
            await self._save_groups(lambda group: group.has_backlog.wait(), save_group)
        finally:
            await relay.close()

    async def _wait_until_due(self, group: Group) -> None:
        await group.is_nonempty.wait()
        now = read_clock()
        delay = (self._next_commit_time - now) % self._config.log.commit_interval if now < self._paced_until else 0.0
        if delay:
            await wait_for_event(group.is_full, delay)
        elif self._last_batch_count >= _MANY_BATCHES:  # Their clients are now sending their next batches.
            await _wait_for_arrival_gap(group, now + self._config.log.commit_interval / 2)
        self._waited_seconds, self._last_batch_count = 0.0 if group.is_full.is_set() else delay, len(group.batches)

    async def _save_group(self, group: Group, sender: _Sender | None = None) -> None:
        sender, checked_revision = sender or self._first_sender, 0
        if group.has_deferred_batches:
            await self._defer_locked_batches(group)
        while batches := self._remove_finished(group.batches):
            write = await _encode_events(self._config, batches, SLOT_COUNT)
            start_time = read_clock()
            try:
                offset = await self._send_to_relay(sender, group, write, batches, checked_revision)
            except CommitRejectedError:  # Garbage collection may have ended the epoch.
                offset = await self._send_to_relay(sender, group, write, batches, checked_revision)
            finally:
                self._limit_queue(group.byte_count, read_clock() - start_time)
            if offset:
                group.set_outcome(offset)
                return
            check = _create_stall_check(self._markers, batches)  # The relay can't tell which batches conflict.
            try:
                await check.refresh_conditions()
            except SettledWritesError as error:
                for index, refusal in error.outcomes.items():
                    batches[index].set_outcome(refusal)
            checked_revision = check.checked_revision
            await self._defer_locked_batches(group)

    async def _defer_locked_batches(self, group: Group) -> None:
        """Move the batches that a pending deletion has locked to the next group, so that no other waits for it."""
        locks, batches = await read_exclusive_locks(self._etcd, self._clock), self._remove_finished(group.batches)
        if not (locks and batches):
            return
        locked_indexes = await asyncio.to_thread(find_locked_tables, locks, [batch.rows for batch in batches])
        group.batches = [batch for index, batch in enumerate(batches) if index not in locked_indexes]
        next_group = self._group
        for batch in (batches[index] for index in sorted(locked_indexes)):
            if self._get_deadline([batch]) - read_clock() < _MIN_COMMIT_SECONDS:
                batch.set_outcome(UnavailableError("a user of the batch is being deleted: send it again"))
                continue
            next_group.batches.append(batch)
            next_group.byte_count += batch.byte_count
            next_group.has_deferred_batches, next_group.last_arrival_time = True, read_clock()
        if next_group.has_deferred_batches:
            asyncio.get_running_loop().call_later(_LOCK_POLL_INTERVAL, next_group.is_nonempty.set)

    async def _send_to_relay(
        self, sender: _Sender, group: Group, write: SegmentWrite, batches: Sequence[Batch], checked_revision: int
    ) -> int:
        """Return the offset, or 0 if a deletion above `checked_revision` may conflict with a batch."""
        if sender.epoch is None or read_clock() > sender.epoch_usable_until:
            sender.epoch = await start_epoch(self._etcd, sender.epoch)
        sender.epoch_usable_until = 0.0  # After a failure, this group's commit must not acknowledge the next group.
        await self._clock.read_time()
        is_paced = sender is self._first_sender
        timing = self._waited_seconds if is_paced else 0.0, read_clock() - group.last_arrival_time
        start_ms = min(filter(None, find_conflict_starts(batches, self._clock)), default=0)
        request = AppendRequest(
            sender.epoch, write.segment, memoryview(write.content), *timing, start_ms, checked_revision
        )
        response, send_time = await sender.relay.send_request(request, self._get_deadline(batches))
        if response.offset == 0:
            return 0
        if response.offset is None:
            raise CommitRejectedError(f"epoch {sender.epoch.epoch_id} ended before its commit")
        now = read_clock()
        sender.epoch, sender.epoch_usable_until = Epoch(sender.epoch.epoch_id, response.offset), now + _MAX_EPOCH_AGE
        if is_paced:
            self._next_commit_time = send_time + response.next_commit_delay
            self._paced_until = now + response.paced_seconds
        return response.offset


async def _encode_events(
    config: Config, batches: Sequence[Batch], block_width: int | None = None, *, is_live: bool = False
) -> SegmentWrite:
    def encode_group() -> SegmentWrite:
        rows = add_slots(concatenate_batches(batches).combine_chunks())
        return encode_segment(rows, is_live=is_live, configured_types=config.events.weights, block_width=block_width)

    is_small = sum(batch.byte_count for batch in batches) < _MAX_INLINE_BYTES
    return encode_group() if is_small else await asyncio.to_thread(encode_group)
