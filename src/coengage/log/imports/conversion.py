"""Conversion of validated events to the segments of an import. Functions block."""

import sys
from collections.abc import Iterable, Iterator

import pyarrow as pa

from coengage.core.slots import SLOT_COUNT
from coengage.events.checksum import CHECKSUM_MODULUS, hash_events
from coengage.events.schema import ID_FIELDS, concatenate_events
from coengage.log.format.records import RecordType, add_slots
from coengage.log.format.segment import (
    CommittedRows,
    Segment,
    choose_block_width,
    describe_blocks,
    encode_blocks,
    find_max_timestamp,
)
from coengage.log.format.tombstones import Tombstones

_FIXED_ROW_BYTES = 16  # With the ID columns, this gives the `decoded_size` that a writer's segment would have.


class _SegmentEncoder:
    def __init__(self, event_types: tuple[str, ...], tombstones: Tombstones) -> None:
        self._event_types, self._tombstones = event_types, tombstones
        self._tables: list[pa.Table] = []
        self.read_count = self.decoded_size = self._checksum = 0

    def add_events(self, events: pa.Table) -> None:
        self.read_count += len(events)
        self._checksum += int(hash_events(events).sum())
        future_commit = pa.repeat(sys.maxsize, len(events))  # It follows all deletions so far.
        rows = events.append_column("offset", future_commit).append_column("acknowledged_at", future_commit)
        rows = add_slots(self._tombstones.remove_deleted(rows).select(events.column_names))
        self.decoded_size += rows.select(ID_FIELDS).nbytes + _FIXED_ROW_BYTES * len(rows)
        self._tables.append(rows)

    def finish_segment(self) -> tuple[Segment, bytes]:
        rows = concatenate_events(self._tables).combine_chunks()
        self._tables.clear()
        blocks = encode_blocks(rows, self._event_types, range(SLOT_COUNT), choose_block_width(len(rows)))
        segment = Segment(
            *describe_blocks("", blocks),
            event_types=self._event_types,
            stored_type=RecordType.EVENT,
            holds_live_events=False,
            row_count=len(rows),
            decoded_size=self.decoded_size,
            acknowledged_at=0,
            committed_rows=CommittedRows(self.read_count, self._checksum % CHECKSUM_MODULUS),
            max_timestamp=find_max_timestamp(rows, RecordType.EVENT),
        )
        return segment, b"".join(blocks)


def encode_segments(
    tables: Iterable[pa.Table], event_types: tuple[str, ...], tombstones: Tombstones, max_size: int
) -> Iterator[tuple[Segment, bytes]]:
    """Yield unnamed segments without deleted users' events. Each ends with the table that reaches `max_size` bytes.

    The blocks have no offsets and times: readers take those from the descriptor.
    """
    encoder = _SegmentEncoder(event_types, tombstones)
    for events in tables:
        encoder.add_events(events)
        if encoder.decoded_size >= max_size:
            yield encoder.finish_segment()
            encoder = _SegmentEncoder(event_types, tombstones)
    if encoder.read_count:
        yield encoder.finish_segment()
