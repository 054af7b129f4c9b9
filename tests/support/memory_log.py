"""A log in this process, with the cuts, merges, deletions and retractions of a real one."""

from dataclasses import dataclass, field

import msgspec
import pyarrow as pa
import pyarrow.compute as pc

from coengage.events.checksum import CHECKSUM_MODULUS, hash_events
from coengage.events.schema import add_log_columns
from coengage.log.format.records import RecordType, add_slots
from coengage.log.format.segment import CommittedRows, Segment
from coengage.log.format.tombstones import Tombstones, create_deletions
from coengage.log.read.cut import LogCut, select_window
from coengage.log.read.retractions import create_retraction, decode_retractions

HASH_KEY = b"key"


def describe_segment(record_type, row_count, time_ms, offset):
    return Segment(3, f"log/{offset}", 0, "", b"", (), record_type, False, row_count, 0, time_ms, offset, offset)


@dataclass(frozen=True)
class MemoryCut(LogCut):
    log: "MemoryLog"

    def read_rows(self, slots):
        for segment in self.event_segments:
            self.log.reads.append((segment, slots))
            yield self.log.tables[segment].filter((pc.field("slot") >= slots.start) & (pc.field("slot") < slots.stop))

    async def _read_deletions(self, slots):
        return pa.concat_tables(self.log.deletions.values())


@dataclass
class MemoryLog:
    offset: int = 0
    tables: dict = field(default_factory=dict)  # By segment.
    deletions: dict = field(default_factory=dict)
    retractions: list = field(default_factory=list)
    reads: list = field(default_factory=list)  # (segment, slots)

    def append_events(self, events, time_ms):
        self.offset += 1
        segment = describe_segment(RecordType.EVENT, len(events), time_ms, self.offset)
        self.tables[segment] = add_slots(add_log_columns(events, self.offset, time_ms))

    def delete_user(self, user_id, time_ms):
        self.offset += 1
        rows = create_deletions([user_id], HASH_KEY)
        rows = rows.append_column("offset", [[self.offset]]).append_column("acknowledged_at", [[time_ms]])
        self.deletions[describe_segment(RecordType.DELETION, 1, time_ms, self.offset)] = rows

    def retract_events(self, event_range, is_undo=False):
        self.offset += 1
        rows = create_retraction(event_range, is_undo)
        self.retractions.append(rows.append_column("offset", [[self.offset]]).append_column("acknowledged_at", [[0]]))

    def merge_last_segments(self):
        inputs = {segment: self.tables.pop(segment) for segment in list(self.tables)[-2:]}
        totals = [
            segment.committed_rows or (len(rows), int(hash_events(rows).sum())) for segment, rows in inputs.items()
        ]
        row_count, checksum = map(sum, zip(*totals, strict=True))
        deletions = pa.concat_tables(self.deletions.values()) if self.deletions else None
        rows = Tombstones(HASH_KEY, deletions).remove_deleted(pa.concat_tables(inputs.values()))
        segment = msgspec.structs.replace(
            list(inputs)[-1],
            first_offset=next(iter(inputs)).first_offset,
            acknowledged_at=max(segment.acknowledged_at for segment in inputs),
            row_count=len(rows),
            committed_rows=CommittedRows(row_count, checksum % CHECKSUM_MODULUS),
        )
        self.tables[segment] = rows

    def create_cut(self, config, published_offset, time_ms):
        window, segments = select_window(config, list(self.tables), published_offset, time_ms)
        retractions = decode_retractions(pa.concat_tables(self.retractions)) if self.retractions else ()
        fields = config, self.offset, time_ms, window, segments, list(self.deletions), HASH_KEY
        return MemoryCut(*fields, self, retractions=retractions)
