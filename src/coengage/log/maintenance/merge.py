"""Merging of consecutive segments into one compressed segment. It runs on a storage node."""

import asyncio
import sys
from collections.abc import Sequence

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from coengage.core.resources import read_core_count
from coengage.core.rows import Buffer
from coengage.core.slots import SLOT_COUNT
from coengage.core.tasks import map_concurrently
from coengage.events.checksum import CHECKSUM_MODULUS, hash_events
from coengage.events.schema import EVENT_SCHEMA
from coengage.log.archive.store import Archive
from coengage.log.format.records import ATTRIBUTE_KEY, RecordType, remove_superseded
from coengage.log.format.segment import (
    CommittedRows,
    MergedSegmentEncoder,
    Segment,
    choose_block_width,
    encode_blocks,
    unite_event_types,
)
from coengage.log.format.tombstones import Tombstones, erase_user_ids, limit_to_listed_events
from coengage.log.maintenance.compaction_plan import MAX_MERGED_BYTES, MAX_OLD_SEGMENT_BYTES
from coengage.log.read.intact_reader import IntactBlockReader
from coengage.log.read.reader import SegmentReader, Window
from coengage.log.write.committer import load_segment_kernels
from coengage.transport.files.client import FileClient

_SLOTS_PER_STEP = 16  # A thread decodes only this many slots of the inputs at a time.
_MAX_THREAD_COUNT = 4
_SINGLE_STEP_BYTES = 32 << 20


class MergeRequest(msgspec.Struct, frozen=True):
    name: str
    inputs: list[Segment]
    deletion_segments: list[Segment]
    purged_offset: int | None = None  # If set, merge only if a deletion above this offset removes an event.
    record_type: RecordType = RecordType.EVENT
    hash_key: bytes = b""
    retained_offset: int = 0  # No retained version predates the deletions up to this offset, so their IDs are erased.
    superseding_segments: list[Segment] = []  # Later attribute records, whose keys the output omits.
    retained_window: Window | None = None  # If set, merge only if the one input has events outside it, and omit those.
    skip_damaged: bool = False  # Omit the one input's blocks that have no intact copy, also from `committed_rows`.
    complete_offset: int = sys.maxsize  # Later deletions may not list all their events. See deletion_completion.py.

    @property
    def read_size(self) -> int:
        return sum(segment.decoded_size for segment in self.inputs + self.superseding_segments)


def _choose_step(request: MergeRequest) -> int:
    """Return the number of slots to decode at a time. Every step decodes the whole of a small Parquet segment."""
    if request.read_size <= (MAX_MERGED_BYTES if request.record_type == RecordType.ATTRIBUTE else _SINGLE_STEP_BYTES):
        return SLOT_COUNT
    return _SLOTS_PER_STEP if request.read_size <= MAX_OLD_SEGMENT_BYTES else 1


def _choose_thread_count(request: MergeRequest) -> int:
    """A node's two merges leave half of its cores to commits and to etcd. Larger steps would take too much memory.

    A thread holds the GIL for a fifth of its time, so more of them would stall the relay's commits of live events.
    """
    if request.read_size > MAX_MERGED_BYTES or any(segment.holds_live_events for segment in request.inputs):
        return 1
    return min(max(read_core_count() // 4, 1), _MAX_THREAD_COUNT)


async def merge_segments(
    files: FileClient, storage_nodes: Sequence[str], request: MergeRequest, archive: Archive | None = None
) -> tuple[Segment, list[Buffer]]:
    """Return the merged segment, without deleted users' events and superseded records."""
    inputs, record_type = request.inputs, request.record_type
    event_types = unite_event_types(segment.event_types for segment in inputs if record_type == RecordType.EVENT)
    input_row_count = sum(segment.row_count for segment in inputs)
    input_size = sum(segment.decoded_size for segment in inputs)
    block_width = choose_block_width(sum(segment.row_count for segment in inputs + request.superseding_segments))
    step = max(block_width, _choose_step(request))
    encoder = MergedSegmentEncoder(record_type, event_types, block_width)
    committed = [segment.committed_rows or CommittedRows(segment.row_count, 0) for segment in inputs]
    committed = [CommittedRows(0, 0)] if request.skip_damaged else committed

    async def merge_slots(first_slot: int) -> None:
        slots = range(first_slot, first_slot + step)
        reader = SegmentReader(files, storage_nodes, slots, archive=archive)
        input_reader = (
            IntactBlockReader(files, storage_nodes, slots, archive=archive) if request.skip_damaged else reader
        )
        rows = await input_reader.read_rows(inputs, record_type, request.hash_key)
        if record_type != RecordType.EVENT:
            rows = await asyncio.to_thread(remove_superseded, record_type, rows)
        elif rows.num_rows:
            checksum = await asyncio.to_thread(_sum_new_hashes, rows, request)
            committed.append(CommittedRows(len(rows) if request.skip_damaged else 0, checksum))
            deletions = await reader.read_deletions(_select_deletion_segments(rows, request), request.hash_key)
            deletions = limit_to_listed_events(deletions, request.complete_offset)
            rows = await asyncio.to_thread(_remove_deleted, rows, deletions, request.hash_key)
            rows = request.retained_window.select_rows(rows) if request.retained_window else rows
        if request.superseding_segments:
            later_keys = (await reader.read_rows(request.superseding_segments, record_type)).select(ATTRIBUTE_KEY)
            rows = await asyncio.to_thread(_remove_keys, rows, later_keys)
        if record_type == RecordType.DELETION:
            rows = erase_user_ids(rows, request.retained_offset)
        encoder.add_blocks(rows, slots, await asyncio.to_thread(encode_blocks, rows, event_types, slots, block_width))

    await map_concurrently(merge_slots, range(0, SLOT_COUNT, step), _choose_thread_count(request))
    size = input_size * encoder.row_count // max(input_row_count, 1)
    offsets = inputs[0].first_offset, inputs[-1].last_offset
    segment, blocks = await asyncio.to_thread(encoder.finish_segment, request.name, size, *offsets)
    if record_type == RecordType.EVENT:
        committed_count, checksum = map(sum, zip(*committed, strict=True))
        segment = msgspec.structs.replace(
            segment,
            committed_rows=CommittedRows(committed_count, checksum % CHECKSUM_MODULUS),
            acknowledged_at=max(segment.acknowledged_at for segment in inputs),  # The totals expire with the last row.
        )
    return segment, blocks


def _select_deletion_segments(events: pa.Table, request: MergeRequest) -> list[Segment]:
    """A deletion that precedes all `events` by offset and by timestamp removes only the copies that it lists."""
    min_timestamp = pc.min(events["timestamp"]).as_py()
    window = Window(request.inputs[0].first_offset, min_timestamp)
    return [
        segment
        for segment in request.deletion_segments
        if window.select_segments([segment]) or (segment.max_timestamp or 0) >= min_timestamp
    ]


def _remove_keys(attributes: pa.Table, keys: pa.Table) -> pa.Table:
    indexed_keys = attributes.select(ATTRIBUTE_KEY).append_column("index", [np.arange(len(attributes))])
    return attributes.take(
        keys.join(indexed_keys, ATTRIBUTE_KEY, join_type="right anti", use_threads=False)["index"].sort()
    )


def load_merge_kernels() -> None:
    load_segment_kernels()
    event = {"user_id": "user", "item_id": "item", "event_type": "click", "timestamp": 0}
    hash_events(pa.Table.from_pylist([event], EVENT_SCHEMA))


def _sum_new_hashes(events: pa.Table, request: MergeRequest) -> int:
    """Return the checksum of the `events` whose input segment has no usable `committed_rows`."""
    inputs = request.inputs
    indexes = np.searchsorted([segment.last_offset for segment in inputs], events["offset"].to_numpy())
    is_new = np.array([segment.committed_rows is None or request.skip_damaged for segment in inputs])[indexes]
    return int(hash_events(events)[is_new].sum()) if is_new.any() else 0


async def is_merge_needed(
    files: FileClient, storage_nodes: Sequence[str], request: MergeRequest, archive: Archive
) -> bool:
    """Evaluate the condition of `request.purged_offset`, reading only the blocks of the deleted users."""
    if request.purged_offset is None:
        return True
    reader = SegmentReader(files, storage_nodes, range(SLOT_COUNT))
    deletions = await reader.read_deletions(request.deletion_segments, request.hash_key)
    deletions = Window(request.purged_offset).select_rows(deletions)
    tombstones = await asyncio.to_thread(Tombstones, request.hash_key, deletions)
    width = max(segment.block_width for segment in request.inputs)
    for first_slot in {slot - slot % width for slot in pc.unique(deletions["slot"]).to_pylist()}:
        reader = SegmentReader(files, storage_nodes, range(first_slot, first_slot + width), archive=archive)
        events = await reader.read_rows(request.inputs)
        if len(await asyncio.to_thread(tombstones.remove_deleted, events)) < len(events):
            return True
    return False


def _remove_deleted(events: pa.Table, deletions: pa.Table, hash_key: bytes) -> pa.Table:
    return Tombstones(hash_key, deletions).remove_deleted(events)
