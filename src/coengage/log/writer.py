"""Group commit of events and directives."""

import asyncio
import contextlib
import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NoReturn, Self, get_args

import pyarrow as pa
import structlog

from coengage.cluster.etcd import EtcdClient
from coengage.cluster.file_client import FileClient
from coengage.core.config import Config
from coengage.core.errors import UnavailableError
from coengage.core.events import Action
from coengage.core.ids import get_slots, hash_ids
from coengage.core.rows import Buffer
from coengage.core.slots import SLOT_COUNT
from coengage.log.backpressure import Backpressure
from coengage.log.commit_pacing import CommitPacer
from coengage.log.committer import Committer, SegmentKind, encode_segment
from coengage.log.cut import read_newest_offset
from coengage.log.directives import encode_directives
from coengage.log.quorum import QuorumUploader
from coengage.log.relay_channel import APPEND_PATH, AppendRequest, AppendResponse, RelayChannel
from coengage.log.segment import (
    Segment,
)

MAX_QUEUED_BYTES = 64 << 20
_FULL_GROUP_BYTES = 1 << 20  # A group of this size outweighs a commit's fixed cost, so it is committed at once.
_RELAY_TIMEOUT = 0.5
_MAX_EPOCH_AGE = 60.0  # A commit without the relay then keeps garbage collection from ending the epoch.

logger = structlog.get_logger(__name__)


class LogWriter:
    """A server's writer. Each kind of batch has its own queue, so an import does not delay live events."""

    def __init__(self, config: Config, etcd: EtcdClient, files: FileClient) -> None:
        self._etcd = etcd
        self._uploader = QuorumUploader(files)
        self._backpressure = Backpressure(etcd)
        self._relay = RelayChannel(config, APPEND_PATH, AppendResponse)
        self._queues = {
            kind: _CommitQueue(kind, config, Committer(etcd, self._uploader, config.cluster.storage_nodes), self._relay)
            for kind in get_args(SegmentKind)
        }

    async def __aenter__(self) -> Self:
        await asyncio.to_thread(hash_ids, pa.array(["compile the kernel"]))
        self._tasks = [asyncio.create_task(queue.run()) for queue in self._queues.values()]
        return self

    async def __aexit__(self, *_: object) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.wait(self._tasks)
        await self._relay.close()
        await self._uploader.close()

    async def append_events(self, events: pa.Table, *, backfill: bool = False) -> int:
        """Save `events` (EVENT_SCHEMA) and return their offset. After UnavailableError, they may be saved or not."""
        if backfill:
            await self._backpressure.wait_for_compaction()
        return await self._append_rows("backfill" if backfill else "live", events)

    async def append_directives(self, action: Action, ids: Sequence[str]) -> int:
        return await self._append_rows("directives", encode_directives(action, ids))

    async def _append_rows(self, kind: SegmentKind, rows: pa.Table) -> int:
        return await (self._queues[kind].append(rows) if rows.num_rows else read_newest_offset(self._etcd))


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

    def append(self, rows: pa.Table) -> asyncio.Future[int]:
        group = self._group
        if group.byte_count >= MAX_QUEUED_BYTES:
            raise UnavailableError(f"ingest is overloaded: {group.byte_count} bytes are waiting for a commit")
        group.tables.append(rows)
        group.offsets.append(asyncio.get_running_loop().create_future())
        group.byte_count += rows.get_total_buffer_size()
        group.last_arrival_time = time.monotonic()
        group.is_nonempty.set()
        if group.byte_count >= _FULL_GROUP_BYTES:
            group.is_full.set()
        return group.offsets[-1]

    async def run(self) -> NoReturn:
        while True:
            group = self._group
            try:
                is_paced = await self._collect_batches(group)
                self._group = _Group()
                group.set_outcome(await self._save_group(group, is_paced))
            except asyncio.CancelledError:
                for unfinished_group in (group, self._group):
                    unfinished_group.set_outcome(UnavailableError("the log writer is shutting down"))
                raise
            except Exception as error:
                logger.warning("log commit failed", kind=self._kind, error=repr(error))
                group.set_outcome(error)

    async def _collect_batches(self, group: _Group) -> bool:
        """Wait until the group is due. Return whether it waited for the commit interval."""
        await group.is_nonempty.wait()
        wait_start = time.monotonic()
        if delay := self._pacer.get_delay(wait_start):
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(delay):
                    await group.is_full.wait()
        self._pacer.record_commit(wait_start, group.last_arrival_time, time.monotonic())
        return delay > 0 and not group.is_full.is_set()

    async def _save_group(self, group: _Group, is_paced: bool) -> int:
        def encode_group(block_width: int | None = None) -> tuple[Segment, list[Buffer]]:
            return encode_segment(combine_batches(group.tables), self._kind, self._event_types, block_width)

        epoch = self._committer.get_recent_epoch(_MAX_EPOCH_AGE)
        if is_paced and epoch and self._kind == "live" and self._relay.ensure_connection():
            segment, (block,) = encode_group(SLOT_COUNT)
            request = AppendRequest(epoch, segment, memoryview(block))
            if response := await self._relay.send_request(request, _RELAY_TIMEOUT):
                self._pacer.advance_schedule(response.lateness)
                return response.offset
        segment, blocks = await asyncio.to_thread(encode_group) if group.is_full.is_set() else encode_group()
        return await self._committer.save_segment(segment, blocks)
