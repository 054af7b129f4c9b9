"""Encoding, upload and commit of new segments."""

from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import Executor
from typing import NamedTuple

import msgspec
import pyarrow as pa

from coengage.core.rows import Buffer
from coengage.core.slots import SLOT_COUNT
from coengage.etcd.client import EtcdClient, Operation, Put
from coengage.events.schema import EVENT_SCHEMA
from coengage.log.format.compact_blocks import compact_blocks, expand_blocks
from coengage.log.format.records import RecordType, add_slots
from coengage.log.format.segment import (
    WRITTEN_DIRECTORY,
    Segment,
    choose_block_width,
    describe_blocks,
    encode_blocks,
    find_max_timestamp,
    regroup_blocks,
    unite_event_types,
)
from coengage.log.metadata.catalog import COMMIT_COUNTER_KEY, NEWEST_DELETION_KEY, NEWEST_KEY, NEWEST_RETRACTION_KEY
from coengage.log.metadata.epoch import AttachedRead, CommitRejectedError, Epoch, start_epoch
from coengage.log.metadata.read_only import WRITABLE_CONDITIONS, check_writable
from coengage.log.write.commit_checks import CommitCheck, collect_conditions, collect_operations, refresh_checks
from coengage.log.write.quorum import QuorumUploader
from coengage.transport.cluster_clock import ClusterClock

_RECENT_COUNT = 4  # Descriptors per epoch under RECENT_PREFIX.
_MIN_COMPACT_ROWS = 12_288  # With fewer, the fixed costs of a commit exceed those of its bytes.


class SegmentWrite(NamedTuple):
    segment: Segment  # It has no name and no time yet.
    content: Buffer  # Separate blocks would take a system call each, for each copy.
    checks: Sequence[CommitCheck] = ()


def _choose_written_width(record_type: RecordType, row_count: int) -> int:
    if record_type == RecordType.ATTRIBUTE and row_count < 16_384:  # Every server decodes all blocks, at 0.4 ms each.
        return SLOT_COUNT
    if record_type != RecordType.EVENT or row_count < 12_288:
        return choose_block_width(row_count)
    # Each task of a build reads one slot, so the build reads every block as often as the block is wide.
    return 4 if row_count < 49_152 else 1


def encode_segment(
    rows: pa.Table,
    record_type: RecordType = RecordType.EVENT,
    *,
    is_live: bool = False,
    configured_types: Iterable[str] = (),
    block_width: int | None = None,
    is_copy: bool = False,
    executor: Executor | None = None,
) -> SegmentWrite:
    """Encode one chunk of records with a `slot` column."""
    holds_events = record_type == RecordType.EVENT
    used_types = rows["event_type"].chunk(0).dictionary.to_pylist() if holds_events else ()
    # Readers need not remap the type indexes of segments that list the same types.
    event_types = unite_event_types([configured_types, used_types])
    width = block_width or _choose_written_width(record_type, len(rows))
    is_packed = holds_events and not is_copy
    blocks = encode_blocks(rows, event_types, range(SLOT_COUNT), width, is_packed=is_packed, executor=executor)
    segment = Segment(
        *describe_blocks("", blocks),
        event_types=event_types,
        stored_type=record_type,
        holds_live_events=is_live,
        row_count=len(rows),
        decoded_size=sum(map(len, blocks)) if holds_events else rows.nbytes,
        acknowledged_at=0,
        max_timestamp=find_max_timestamp(rows, record_type),
    )
    return SegmentWrite(msgspec.structs.replace(segment, format_version=5) if is_copy else segment, b"".join(blocks))


def concatenate_segments(segments: Sequence[Segment], contents: Sequence[Buffer]) -> SegmentWrite:
    """Combine unsaved segments of live events, which have one block each, without decoding them."""
    row_count = sum(segment.row_count for segment in segments)
    event_types, blocks = regroup_blocks(segments, contents, _choose_written_width(RecordType.EVENT, row_count))
    decoded_size, is_compact = sum(map(len, blocks)), row_count >= _MIN_COMPACT_ROWS
    blocks = compact_blocks(blocks) if is_compact else blocks
    segment = Segment(
        4 if is_compact else 3,
        *describe_blocks("", blocks)[1:],
        event_types=event_types,
        stored_type=RecordType.EVENT,
        holds_live_events=True,
        row_count=row_count,
        decoded_size=decoded_size,
        acknowledged_at=0,
        max_timestamp=max(segment.max_timestamp or 0 for segment in segments),
    )
    return SegmentWrite(segment, b"".join(blocks))


def load_segment_kernels() -> None:
    """Each kernel's load and PyArrow's first conversion hold the GIL for long, which would later delay commits."""
    event = {"user_id": "user", "item_id": "item", "event_type": "click", "timestamp": 0}
    expand_blocks(compact_blocks([encode_segment(add_slots(pa.Table.from_pylist([event], EVENT_SCHEMA))).content]))


class Committer:
    """Saves one segment at a time."""

    def __init__(
        self,
        etcd: EtcdClient,
        uploader: QuorumUploader,
        storage_nodes: Sequence[str],
        clock: ClusterClock,
        attach_read: Callable[[], AttachedRead | None] = lambda: None,
    ) -> None:
        self._etcd, self._uploader, self._storage_nodes = etcd, uploader, storage_nodes
        self._clock, self._attach_read = clock, attach_read
        self._epoch: Epoch | None = None
        self._is_epoch_usable = False
        self._commit_count = 0

    async def save_segment(self, write: SegmentWrite) -> int:
        """Return the offset."""
        try:
            return await self.attempt_save(write)
        except CommitRejectedError:  # Garbage collection may have ended the epoch and deleted the file.
            return await self.attempt_save(write)

    async def attempt_save(self, write: SegmentWrite, senders: Sequence[Epoch] = ()) -> int:
        """Return the offset. The commit requires that the epochs in `senders` are unchanged, and advances them."""
        if self._epoch is None or not self._is_epoch_usable:
            self._epoch = await start_epoch(self._etcd, self._epoch)
        self._is_epoch_usable = False  # After a failure, the file name must not be used for other content.
        segment = msgspec.structs.replace(write.segment, name=self._epoch.get_next_name(WRITTEN_DIRECTORY))
        await self._uploader.upload_file(segment.get_file(self._storage_nodes), [write.content])
        now = await self._clock.read_agreed_time()
        time_error_ms = now.latest_ms - now.earliest_ms
        segment = msgspec.structs.replace(segment, acknowledged_at=now.latest_ms, time_error_ms=time_error_ms)
        recent_key = f"{self._epoch.recent_prefix}{self._commit_count % _RECENT_COUNT}"
        operations: list[Operation] = [Put(COMMIT_COUNTER_KEY, b"")]
        if segment.record_type not in (RecordType.HIDE, RecordType.ATTRIBUTE):
            operations.append(Put(NEWEST_KEY, b""))
        if segment.record_type == RecordType.RETRACTION:
            operations.append(Put(NEWEST_RETRACTION_KEY, b""))
        if segment.record_type == RecordType.DELETION:
            operations.append(Put(NEWEST_DELETION_KEY, b""))
        operations += [sender.relayed_commit_operation for sender in senders]
        conditions = [sender.unchanged_condition for sender in senders]
        conditions += () if segment.is_copy else WRITABLE_CONDITIONS
        offset = 0
        while not offset:
            for check in write.checks:
                segment = check.revise_segment(segment)
            all_operations = [Put(recent_key, msgspec.msgpack.encode(segment)), *operations]
            all_operations += collect_operations(write.checks, segment)
            all_conditions = conditions + collect_conditions(write.checks)
            try:
                offset = await self._epoch.commit_segment(
                    self._etcd, segment, all_operations, all_conditions, self._attach_read()
                )
            except CommitRejectedError:
                if not segment.is_copy:
                    await check_writable(self._etcd)
                if not await refresh_checks(write.checks):
                    raise
        self._is_epoch_usable = True
        self._commit_count += 1
        return offset
