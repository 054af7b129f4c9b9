"""Group commit of events and directives."""

import asyncio
import contextlib
import functools
import time
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import Literal, NoReturn, Self, get_args

import msgspec
import pyarrow as pa
import structlog

from coengage.cluster.etcd import EtcdClient, Put
from coengage.cluster.file_client import FileClient
from coengage.core.config import Config
from coengage.core.errors import UnavailableError
from coengage.core.events import Action
from coengage.core.ids import get_slots, hash_ids
from coengage.core.rows import Buffer
from coengage.core.slots import SLOT_COUNT
from coengage.core.timestamps import get_time_ms
from coengage.log.catalog import COMMIT_COUNTER_KEY, NEWEST_KEY
from coengage.log.commit_pacing import CommitPacer
from coengage.log.cut import read_newest_offset
from coengage.log.directives import encode_directives
from coengage.log.epoch import CommitRejectedError, Epoch, start_epoch
from coengage.log.quorum import QuorumUploader
from coengage.log.segment import (
    WRITTEN_DIRECTORY,
    Segment,
    choose_block_width,
    describe_blocks,
    encode_blocks,
    unite_event_types,
)

MAX_QUEUED_BYTES = 64 << 20
_FULL_GROUP_BYTES = 2 << 20  # The fixed cost of a commit is negligible at this size, so it starts at once.
_MAX_INLINE_BYTES = 1 << 20  # Larger groups are encoded in a thread.
_RECENT_COUNT = 4  # Descriptors per writer under RECENT_PREFIX.

_Kind = Literal["live", "backfill", "directives"]

logger = structlog.get_logger(__name__)


class LogWriter:
    """A server's writer. Each kind of batch has its own queue, so an import does not delay live events."""

    def __init__(self, config: Config, etcd: EtcdClient, files: FileClient) -> None:
        self._etcd = etcd
        self._uploader = QuorumUploader(files)
        self._queues = {kind: _CommitQueue(kind, config, etcd, self._uploader) for kind in get_args(_Kind)}

    async def __aenter__(self) -> Self:
        await asyncio.to_thread(hash_ids, pa.array(["compile the kernel"]))
        self._tasks = [asyncio.create_task(queue.run()) for queue in self._queues.values()]
        return self

    async def __aexit__(self, *_: object) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.wait(self._tasks)
        await self._uploader.close()

    async def append_events(self, events: pa.Table, *, backfill: bool = False) -> int:
        """Save `events` (EVENT_SCHEMA) and return their offset. After UnavailableError, they may be saved or not."""
        return await self._append_rows("backfill" if backfill else "live", events)

    async def append_directives(self, action: Action, ids: Sequence[str]) -> int:
        return await self._append_rows("directives", encode_directives(action, ids))

    async def _append_rows(self, kind: _Kind, rows: pa.Table) -> int:
        return await (self._queues[kind].append(rows) if rows.num_rows else read_newest_offset(self._etcd))


def encode_segment(
    tables: Sequence[pa.Table], kind: _Kind, configured_types: Iterable[str]
) -> tuple[Segment, list[Buffer]]:
    """Return a descriptor, still without a name and a time, and the blocks."""
    rows = pa.concat_tables(tables).combine_chunks()
    rows = rows.append_column("slot", pa.array(get_slots(hash_ids(rows["user_id"]))))
    used_types = rows["event_type"].chunk(0).dictionary.to_pylist()
    # Readers need not remap the type indexes of segments that list the same types.
    event_types = unite_event_types([() if kind == "directives" else configured_types, used_types])
    blocks = encode_blocks(rows, event_types, range(SLOT_COUNT), choose_block_width(len(rows)), is_merged=False)
    segment = Segment(
        *describe_blocks("", blocks),
        event_types=event_types,
        holds_directives=kind == "directives",
        holds_live_events=kind == "live",
        row_count=len(rows),
        decoded_size=sum(map(len, blocks)),
        acknowledged_at=0,
    )
    return segment, blocks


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
    def __init__(self, kind: _Kind, config: Config, etcd: EtcdClient, uploader: QuorumUploader) -> None:
        self._kind, self._config, self._etcd, self._uploader = kind, config, etcd, uploader
        self._pacer = CommitPacer(config.log.commit_interval)
        self._group = _Group()
        self._epoch: Epoch | None = None
        self._is_epoch_usable = False
        self._commit_count = 0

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
                await self._collect_batches(group)
                self._group = _Group()
                group.set_outcome(await self._save_group(group))
            except asyncio.CancelledError:
                for unfinished_group in (group, self._group):
                    unfinished_group.set_outcome(UnavailableError("the log writer is shutting down"))
                raise
            except Exception as error:
                logger.warning("log commit failed", kind=self._kind, error=repr(error))
                group.set_outcome(error)

    async def _collect_batches(self, group: _Group) -> None:
        await group.is_nonempty.wait()
        wait_start = time.monotonic()
        if delay := self._pacer.get_delay(wait_start):
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(delay):
                    await group.is_full.wait()
        self._pacer.record_commit(wait_start, group.last_arrival_time, time.monotonic())

    async def _save_group(self, group: _Group) -> int:
        encode = functools.partial(encode_segment, group.tables, self._kind, self._config.events.weights)
        segment, blocks = encode() if group.byte_count <= _MAX_INLINE_BYTES else await asyncio.to_thread(encode)
        try:
            return await self._save_segment(segment, blocks)
        except CommitRejectedError:  # Garbage collection ended the epoch, and may have deleted the file.
            return await self._save_segment(segment, blocks)

    async def _save_segment(self, unnamed_segment: Segment, blocks: list[Buffer]) -> int:
        if self._epoch is None or not self._is_epoch_usable:
            self._epoch = await start_epoch(self._etcd, self._epoch)
        self._is_epoch_usable = False  # After a failure, the file name must not be used for other content.
        name = self._epoch.get_next_name(WRITTEN_DIRECTORY)
        segment = msgspec.structs.replace(unnamed_segment, name=name)
        await self._uploader.upload_file(segment.get_file(self._config.cluster.storage_nodes), blocks)
        segment = msgspec.structs.replace(segment, acknowledged_at=get_time_ms())
        recent_key = f"{self._epoch.recent_prefix}{self._commit_count % _RECENT_COUNT}"
        operations = [Put(recent_key, msgspec.msgpack.encode(segment)), Put(COMMIT_COUNTER_KEY, b"")]
        if not segment.holds_directives or segment.holds_deletions:
            operations.append(Put(NEWEST_KEY, b""))
        offset = await self._epoch.commit_segment(self._etcd, segment, operations)
        self._is_epoch_usable = True
        self._commit_count += 1
        return offset
