"""Merging of consecutive segments into one compressed segment. It runs on a storage node."""

import asyncio
from collections.abc import Sequence

import msgspec
import pyarrow.compute as pc

from coengage.core.rows import Buffer
from coengage.core.slots import SLOT_COUNT
from coengage.log.directives import decode_directives, remove_deleted, remove_superseded, select_deletions
from coengage.log.reader import SegmentReader, Window
from coengage.log.segment import Segment, choose_block_width, describe_blocks, encode_blocks, unite_event_types
from coengage.transport.files.client import FileClient

_SLOTS_PER_STEP = 16  # Only this many slots of the inputs are decoded at a time.
_SINGLE_STEP_BYTES = 32 << 20


class MergeRequest(msgspec.Struct, frozen=True):
    name: str
    inputs: list[Segment]
    deletion_segments: list[Segment]
    purged_offset: int | None = None  # If set, merge only if a deletion above this offset removes an event.


async def merge_segments(
    files: FileClient, storage_nodes: Sequence[str], request: MergeRequest
) -> tuple[Segment, list[Buffer]]:
    """Return the merged segment, without deleted users' events and superseded directives."""
    inputs = request.inputs
    event_types = unite_event_types(segment.event_types for segment in inputs)
    input_row_count = sum(segment.row_count for segment in inputs)
    input_size = sum(segment.decoded_size for segment in inputs)
    block_width = choose_block_width(input_row_count)
    step = SLOT_COUNT if input_size <= _SINGLE_STEP_BYTES else max(block_width, _SLOTS_PER_STEP)
    blocks: list[Buffer] = []
    row_count = 0
    for first_slot in range(0, SLOT_COUNT, step):
        slots = range(first_slot, first_slot + step)
        reader = SegmentReader(files, storage_nodes, slots)
        rows = await reader.read_rows(inputs)
        if inputs[0].holds_directives:
            rows = await asyncio.to_thread(remove_superseded, rows)
        elif request.deletion_segments:
            rows = await asyncio.to_thread(remove_deleted, rows, await reader.read_deletions(request.deletion_segments))
        blocks += await asyncio.to_thread(encode_blocks, rows, event_types, slots, block_width, is_merged=True)
        row_count += len(rows)
    segment = Segment(
        *await asyncio.to_thread(describe_blocks, request.name, blocks),
        event_types=event_types,
        holds_directives=inputs[0].holds_directives,
        holds_live_events=any(segment.holds_live_events for segment in inputs),
        row_count=row_count,
        decoded_size=input_size * row_count // max(input_row_count, 1),
        acknowledged_at=max(segment.acknowledged_at for segment in inputs),
        first_offset=inputs[0].first_offset,
        last_offset=inputs[-1].last_offset,
    )
    return segment, blocks


async def is_merge_needed(files: FileClient, storage_nodes: Sequence[str], request: MergeRequest) -> bool:
    """Evaluate the condition of `request.purged_offset`, reading only the slots of the deleted users."""
    if request.purged_offset is None:
        return True
    rows = await SegmentReader(files, storage_nodes, range(SLOT_COUNT)).read_rows(request.deletion_segments)
    rows = Window(request.purged_offset).select_rows(rows)
    for slot in pc.unique(rows["slot"]).to_pylist():
        if deletions := select_deletions(decode_directives(rows.filter(pc.equal(rows["slot"], slot)))):
            events = await SegmentReader(files, storage_nodes, range(slot, slot + 1)).read_rows(request.inputs)
            if len(remove_deleted(events, deletions)) < len(events):
                return True
    return False
