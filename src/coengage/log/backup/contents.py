"""Verification, decoding and rewriting of whole segments in memory."""

import contextlib
import sys
from collections.abc import Callable, Sequence
from typing import NamedTuple, Self

import pyarrow as pa

from coengage.core.errors import CorruptFileError
from coengage.core.files import compute_checksum
from coengage.core.rows import Buffer
from coengage.core.slots import SLOT_COUNT, SLOTS_PER_STRIPE
from coengage.events.schema import concatenate_events
from coengage.log.format.records import ROW_SCHEMAS, RecordType, remove_superseded
from coengage.log.format.segment import (
    Block,
    MergedSegmentEncoder,
    Segment,
    choose_block_width,
    decode_blocks,
    unite_event_types,
)
from coengage.log.format.tombstones import erase_user_ids


class SegmentContent(NamedTuple):
    segment: Segment
    content: memoryview
    intact_blocks: list[Block]
    is_intact: bool

    @classmethod
    def verify_blocks(cls, segment: Segment, content: Buffer) -> Self:
        view, blocks, intact_blocks = memoryview(content), segment.find_blocks(range(SLOT_COUNT)), []
        for block in blocks:
            with contextlib.suppress(CorruptFileError):
                block.verify(view[block.start : block.end])
                intact_blocks.append(block)
        is_intact = len(intact_blocks) == len(blocks) and compute_checksum([view]) == segment.checksum
        return cls(segment, view, intact_blocks, is_intact)

    def decode_rows(self, slots: range = range(SLOT_COUNT)) -> pa.Table:
        """Return the rows of `slots` in the intact blocks."""
        first_slots = range(slots.start - self.segment.block_width + 1, slots.stop)
        blocks = [block for block in self.intact_blocks if block.first_slot in first_slots]
        if not blocks:
            return ROW_SCHEMAS[self.segment.record_type].empty_table()
        return decode_blocks(blocks, [self.content[block.start : block.end] for block in blocks], slots)

    def count_lost_rows(self) -> int:
        intact_count = sum(len(self.decode_rows(slots)) for slots in list_steps(self.segment.block_width))
        return self.segment.row_count - intact_count


def list_steps(block_width: int) -> list[range]:
    """Return slot ranges of whole blocks. Decoding one at a time bounds the memory."""
    step = max(block_width, SLOTS_PER_STRIPE)
    return [range(first_slot, first_slot + step) for first_slot in range(0, SLOT_COUNT, step)]


def rewrite_segments(
    inputs: Sequence[SegmentContent], transform: Callable[[pa.Table], pa.Table], name: str, offsets: tuple[int, int]
) -> tuple[Segment, list[Buffer]]:
    """Return one merged segment with the transformed rows of `inputs`, and the first and last of `offsets`."""
    segments = [source.segment for source in inputs]
    row_count = sum(segment.row_count for segment in segments)
    block_width = choose_block_width(row_count)
    event_types = unite_event_types(segment.event_types for segment in segments)
    encoder = MergedSegmentEncoder(segments[0].record_type, event_types, block_width)
    for slots in list_steps(block_width):
        encoder.add_rows(transform(concatenate_events(source.decode_rows(slots) for source in inputs)), slots)
    decoded_size = sum(segment.decoded_size for segment in segments) * encoder.row_count // max(row_count, 1)
    return encoder.finish_segment(name, decoded_size, *offsets)


def reduce_records(record_type: RecordType, rows: pa.Table) -> pa.Table:
    """Return the records that are in force, without the IDs of deleted users."""
    last_rows = remove_superseded(record_type, rows)
    return erase_user_ids(last_rows, sys.maxsize) if record_type == RecordType.DELETION else last_rows
