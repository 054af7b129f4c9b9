"""Group commit of events and directives."""

import asyncio
import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NoReturn, Self, get_args

import pyarrow as pa
import structlog

from coengage.config import Config
from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.core.ids import get_slots, hash_ids
from coengage.core.rows import Buffer
from coengage.core.slots import SLOT_COUNT
from coengage.core.tasks import cancel_tasks, wait_for_event
from coengage.etcd.client import EtcdClient
from coengage.events.schema import Action
from coengage.log.cut import read_newest_offset
from coengage.log.directives import encode_directives
from coengage.log.relay_channel import APPEND_PATH, AppendRequest, AppendResponse, RelayChannel
from coengage.log.segment import Segment
from coengage.log.write.backpressure import Backpressure
from coengage.log.write.commit_pacing import TRIAL_SECONDS, CommitPacer
from coengage.log.write.committer import Committer, SegmentKind, encode_segment
from coengage.log.write.fence import FencedWrite
from coengage.log.write.quorum import QuorumUploader
from coengage.transport.cluster_clock import ClusterClock
from coengage.transport.files.client import FileClient

MAX_QUEUED_BYTES = 64 << 20
# No commit starts later than this after a batch arrived: its client has timed out, and may have sent a directive since.
MAX_BATCH_AGES: dict[SegmentKind, float] = {"live": 10.0, "directives": 10.0, "backfill": 60.0}
_FULL_GROUP_BYTES = 1 << 20  # A group of this size outweighs a commit's fixed cost, so it is committed at once.
# Direct commits by many servers overload the storage nodes, and then keep them overloaded. So after a slow commit,
# unpaced groups use the relay too. See journal/full-load.md.
_SLOW_COMMIT_SECONDS = 0.03
_RELAY_PROBE_INTERVAL = 1.0  # An unpaced group uses the relay this often, to learn whether to align commits.
_MAX_EPOCH_AGE = 60.0  # Garbage collection may have ended an older epoch, which would delay the relay's commit.

logger = structlog.get_logger(__name__)


class LogWriter:
    """A server's writer. Each kind of batch has its own queue, so an import does not delay live events."""

    def __init__(self, config: Config, etcd: EtcdClient, files: FileClient) -> None:
        self._etcd = etcd
        self._uploader = QuorumUploader(files)
        self._backpressure = Backpressure(etcd)
        self._relay = RelayChannel(config, APPEND_PATH, AppendResponse)
        storage_nodes, clock = config.cluster.storage_nodes, ClusterClock(config, files)
        self._queues = {
            kind: _CommitQueue(kind, config, Committer(etcd, self._uploader, storage_nodes, clock), self._relay)
            for kind in get_args(SegmentKind)
        }

    async def __aenter__(self) -> Self:
        self._tasks = [asyncio.create_task(queue.run()) for queue in self._queues.values()]
        self._tasks.append(asyncio.create_task(self._backpressure.run()))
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
        return await self._append_rows("backfill" if backfill else "live", events, received_at)

    async def append_directives(self, action: Action, ids: Sequence[str], received_at: float | None = None) -> int:
        return await self._append_rows("directives", encode_directives(action, ids), received_at)

    async def _append_rows(self, kind: SegmentKind, rows: pa.Table, received_at: float | None) -> int:
        if rows.num_rows == 0:
            return await read_newest_offset(self._etcd)
        return await self._queues[kind].append(rows, (received_at or read_clock()) + MAX_BATCH_AGES[kind])


def combine_batches(tables: Sequence[pa.Table]) -> pa.Table:
    """Return one chunk with a `slot` column."""
    rows = pa.concat_tables(tables).combine_chunks()
    return rows.append_column("slot", pa.array(get_slots(hash_ids(rows["user_id"]))))


@dataclass
class _Group:
    """The batches of one commit."""

    tables: list[pa.Table] = field(default_factory=list)
    offsets: list[asyncio.Future[int]] = field(default_factory=list)
    byte_count: int = 0
    last_arrival_time: float = 0.0
    deadline: float = math.inf  # The earliest of its batches.
    is_nonempty: asyncio.Event = field(default_factory=asyncio.Event)
    is_full: asyncio.Event = field(default_factory=asyncio.Event)

    def set_outcome(self, outcome: int | Exception) -> None:
        for offset in self.offsets:
            if offset.done():
                continue
            if isinstance(outcome, int):
                offset.set_result(outcome)
            else:
                offset.set_exception(outcome)


class _CommitQueue:
    def __init__(
        self, kind: SegmentKind, config: Config, committer: Committer, relay: RelayChannel[AppendResponse]
    ) -> None:
        self._kind, self._committer, self._relay = kind, committer, relay
        self._event_types = config.events.weights
        self._pacer = CommitPacer(config.log.commit_interval)
        self._group = _Group()
        self._commit_seconds = 0.0  # The duration of the last commit.
        self._next_probe_time = 0.0

    def append(self, rows: pa.Table, deadline: float) -> asyncio.Future[int]:
        self._check_deadline(deadline)
        group = self._group
        if group.byte_count >= MAX_QUEUED_BYTES:
            raise UnavailableError(f"ingest is overloaded: {group.byte_count} bytes are waiting for a commit")
        group.tables.append(rows)
        group.offsets.append(asyncio.get_running_loop().create_future())
        group.byte_count += rows.get_total_buffer_size()
        group.last_arrival_time = read_clock()
        group.deadline = min(group.deadline, deadline)
        group.is_nonempty.set()
        if group.byte_count >= _FULL_GROUP_BYTES:
            group.is_full.set()
        return group.offsets[-1]

    async def run(self) -> NoReturn:
        while True:
            group = self._group
            try:
                waited_seconds = await self._collect_batches(group)
                self._group = _Group()
                start_time = read_clock()
                group.set_outcome(await self._save_group(group, waited_seconds))
                self._commit_seconds = read_clock() - start_time
            except asyncio.CancelledError:
                for unfinished_group in (group, self._group):
                    unfinished_group.set_outcome(UnavailableError("the log writer is shutting down"))
                raise
            except Exception as error:
                logger.warning("log commit failed", kind=self._kind, error=repr(error))
                self._committer.discard_epoch()
                group.set_outcome(error)

    async def _collect_batches(self, group: _Group) -> float:
        """Wait until the group is due. Return the seconds that it waited for the commit interval, or 0 if it filled."""
        await group.is_nonempty.wait()
        wait_start = read_clock()
        if delay := self._pacer.get_delay(wait_start):
            await wait_for_event(group.is_full, delay)
        self._pacer.record_commit(wait_start, group.last_arrival_time, read_clock())
        return 0.0 if group.is_full.is_set() else delay

    async def _save_group(self, group: _Group, waited_seconds: float) -> int:
        def encode_group(block_width: int | None = None) -> tuple[Segment, list[Buffer]]:
            return encode_segment(combine_batches(group.tables), self._kind, self._event_types, block_width)

        self._check_deadline(group.deadline)
        arrival_ms = await self._committer.convert_time(group.deadline - MAX_BATCH_AGES[self._kind])
        epoch = self._committer.get_recent_epoch(_MAX_EPOCH_AGE)
        if epoch and self._prefers_relay(group, waited_seconds):
            segment, (block,) = encode_group(SLOT_COUNT)
            pacing = self._pacer.has_wait_helped, waited_seconds
            if offset := await self._send_to_relay(
                AppendRequest(epoch, segment, memoryview(block), arrival_ms, *pacing)
            ):
                return offset
        segment, blocks = await asyncio.to_thread(encode_group) if group.is_full.is_set() else encode_group()
        try:
            async with asyncio.timeout(group.deadline - read_clock()):
                return await self._committer.save_segment(FencedWrite(segment, blocks, arrival_ms))
        except TimeoutError:
            raise self._create_deadline_error() from None

    def _prefers_relay(self, group: _Group, waited_seconds: float) -> bool:
        if self._kind != "live" or not self._relay.is_connected():
            return False
        is_probe = read_clock() >= self._next_probe_time and not group.is_full.is_set()
        return waited_seconds > 0 or is_probe or self._relay.is_spread or self._commit_seconds > _SLOW_COMMIT_SECONDS

    async def _send_to_relay(self, request: AppendRequest) -> int | None:
        self._next_probe_time = read_clock() + _RELAY_PROBE_INTERVAL
        response, _ = await self._relay.send_request(request) or (None, 0)
        if not response or not response.offset:
            return None
        self._committer.record_relayed_commit(response.offset)
        self._pacer.advance_schedule(response.lateness)
        self._pacer.align_commits(max(response.aligned_seconds, TRIAL_SECONDS * self._relay.is_spread))
        return response.offset

    def _check_deadline(self, deadline: float) -> None:
        if read_clock() > deadline:
            raise self._create_deadline_error()

    def _create_deadline_error(self) -> UnavailableError:
        return UnavailableError(f"the batch was not confirmed within {MAX_BATCH_AGES[self._kind]:g} s of its arrival")
