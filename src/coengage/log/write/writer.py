"""A server's appends to the log."""

import asyncio
from collections.abc import Sequence
from typing import Self

import pyarrow as pa

from coengage.config import Config
from coengage.core.clock import read_clock
from coengage.core.slots import SLOT_COUNT
from coengage.core.tasks import cancel_tasks, wait_for_event
from coengage.etcd.client import EtcdClient
from coengage.log.cut import read_newest_offset
from coengage.log.hash_key import get_hash_key
from coengage.log.records import KEY_COLUMNS, RecordType, add_slots
from coengage.log.relay_channel import APPEND_PATH, AppendRequest, AppendResponse, RelayChannel
from coengage.log.tombstones import create_deletions
from coengage.log.write.backpressure import Backpressure
from coengage.log.write.commit_pacing import TRIAL_SECONDS, CommitPacer
from coengage.log.write.commit_queue import CommitQueue, Group
from coengage.log.write.committer import Committer, SegmentWrite, encode_segment
from coengage.log.write.conflict_check import ConflictCheck
from coengage.log.write.quorum import QuorumUploader
from coengage.transport.cluster_clock import ClusterClock
from coengage.transport.files.client import FileClient

# No commit starts later than this after a batch arrived, because its client has timed out.
MAX_BATCH_AGE, MAX_BACKFILL_AGE = 10.0, 60.0
# Direct commits by many servers overload the storage nodes, and then keep them overloaded. So after a slow commit,
# unpaced groups use the relay too. See journal/full-load.md.
_SLOW_COMMIT_SECONDS = 0.03
_RELAY_PROBE_INTERVAL = 1.0  # An unpaced group uses the relay this often, to learn whether to align commits.
_MAX_EPOCH_AGE = 60.0  # Garbage collection may have ended an older epoch, which would delay the relay's commit.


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

        self._live_queue = _EventQueue(config, create_committer(), self._relay, is_live=True)
        self._backfill_queue = _EventQueue(config, create_committer(), self._relay, is_live=False)
        self._hide_queue = _RecordQueue(RecordType.HIDE, etcd, create_committer())
        self._deletion_queue = _RecordQueue(RecordType.DELETION, etcd, create_committer())

    async def __aenter__(self) -> Self:
        queues = self._live_queue, self._backfill_queue, self._hide_queue, self._deletion_queue
        loops = [self._backpressure.run(), self.clock.run(), *(queue.run() for queue in queues)]
        self._tasks = [asyncio.create_task(loop) for loop in loops]
        return self

    async def __aexit__(self, *_: object) -> None:
        await cancel_tasks(*self._tasks)
        await self._relay.close()
        await self._uploader.close()

    async def append_events(self, events: pa.Table, *, backfill: bool = False, received_at: float | None = None) -> int:
        """Save `events` (EVENT_SCHEMA) and return their offset. After UnavailableError, they may be saved or not.

        `received_at` is the monotonic time at which the request arrived, if that was before this call.
        """
        if backfill:
            await self._backpressure.wait_for_compaction()
        self._backpressure.check_segment_count()
        return await self._append_rows(self._backfill_queue if backfill else self._live_queue, events, received_at)

    async def append_hides(
        self, item_ids: Sequence[str], *, is_hidden: bool = True, received_at: float | None = None
    ) -> int:
        rows = pa.table({"item_id": pa.array(item_ids, pa.string()), "is_hidden": pa.repeat(is_hidden, len(item_ids))})
        return await self._append_rows(self._hide_queue, rows, received_at)

    async def append_deletions(self, user_ids: Sequence[str], *, received_at: float | None = None) -> int:
        rows = pa.table({"user_id": pa.array(user_ids, pa.string())})
        return await self._append_rows(self._deletion_queue, rows, received_at)

    async def _append_rows(self, queue: CommitQueue, rows: pa.Table, received_at: float | None) -> int:
        if rows.num_rows == 0:
            return await read_newest_offset(self._etcd)
        return await queue.append(rows, received_at or read_clock())


def combine_batches(tables: Sequence[pa.Table]) -> pa.Table:
    """Return one chunk with a `slot` column."""
    return add_slots(pa.concat_tables(tables).combine_chunks())


class _RecordQueue(CommitQueue):
    """Commits hides or deletions."""

    def __init__(self, record_type: RecordType, etcd: EtcdClient, committer: Committer) -> None:
        super().__init__(committer, MAX_BATCH_AGE)
        self._record_type, self._etcd = record_type, etcd

    async def _save_group(self, group: Group) -> int:
        arrival_ms = await self._committer.convert_time(group.received_at)
        rows = pa.concat_tables(group.tables)
        if self._record_type == RecordType.DELETION:
            rows = await asyncio.to_thread(create_deletions, rows["user_id"], await get_hash_key(self._etcd))
        return await self._save_segment(group, await asyncio.to_thread(self._encode_rows, rows, arrival_ms))

    def _encode_rows(self, rows: pa.Table, arrival_ms: int) -> SegmentWrite:
        conflict_check = ConflictCheck(rows[KEY_COLUMNS[self._record_type]], arrival_ms)
        return encode_segment(add_slots(rows), self._record_type)._replace(conflict_check=conflict_check)


class _EventQueue(CommitQueue):
    def __init__(
        self, config: Config, committer: Committer, relay: RelayChannel[AppendResponse], *, is_live: bool
    ) -> None:
        super().__init__(committer, MAX_BATCH_AGE if is_live else MAX_BACKFILL_AGE)
        self._is_live, self._relay = is_live, relay
        self._event_types = config.events.weights
        self._pacer = CommitPacer(config.log.commit_interval)
        self._next_probe_time = 0.0
        self._waited_seconds = 0.0  # For the commit interval, or 0 if the group filled.

    async def _wait_until_due(self, group: Group) -> None:
        await group.is_nonempty.wait()
        wait_start = read_clock()
        if delay := self._pacer.get_delay(wait_start):
            await wait_for_event(group.is_full, delay)
        self._pacer.record_commit(wait_start, group.last_arrival_time, read_clock())
        self._waited_seconds = 0.0 if group.is_full.is_set() else delay

    async def _save_group(self, group: Group) -> int:
        def encode_group(block_width: int | None = None) -> SegmentWrite:
            rows, types = combine_batches(group.tables), self._event_types
            return encode_segment(rows, is_live=self._is_live, configured_types=types, block_width=block_width)

        epoch = self._committer.get_recent_epoch(_MAX_EPOCH_AGE)
        if epoch and self._prefers_relay(group):
            segment, block, _ = encode_group(SLOT_COUNT)
            pacing = self._pacer.has_wait_helped, self._waited_seconds
            if offset := await self._send_to_relay(AppendRequest(epoch, segment, memoryview(block), *pacing)):
                return offset
        write = await asyncio.to_thread(encode_group) if group.is_full.is_set() else encode_group()
        return await self._save_segment(group, write)

    def _prefers_relay(self, group: Group) -> bool:
        if not self._is_live or not self._relay.is_connected():
            return False
        is_probe = read_clock() >= self._next_probe_time and not group.is_full.is_set()
        is_slow = self._commit_seconds > _SLOW_COMMIT_SECONDS
        return self._waited_seconds > 0 or is_probe or self._relay.is_spread or is_slow

    async def _send_to_relay(self, request: AppendRequest) -> int | None:
        self._next_probe_time = read_clock() + _RELAY_PROBE_INTERVAL
        response, _ = await self._relay.send_request(request) or (None, 0)
        if not response or not response.offset:
            return None
        self._committer.record_relayed_commit(response.offset)
        self._pacer.advance_schedule(response.lateness)
        self._pacer.align_commits(max(response.aligned_seconds, TRIAL_SECONDS * self._relay.is_spread))
        return response.offset
