"""The rule by which retractions remove events. The events stay in the log. See journal/decisions/log/retractions.md."""

from collections.abc import Iterable, Sequence
from typing import Annotated

import msgspec
import numpy as np
import pyarrow as pa
from msgspec import Meta, Struct
from numpy.typing import NDArray

from coengage.etcd.client import EtcdClient
from coengage.events.schema import MAX_TIMESTAMP
from coengage.log.format.records import RecordType, remove_superseded
from coengage.log.format.segment import Segment
from coengage.log.metadata.catalog import NEWEST_RETRACTION_KEY
from coengage.log.read.reader import SegmentReader

MAX_OFFSET = (1 << 53) - 1  # JSON readers that use floats keep it exact.


class EventRange(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """The events that meet all conditions. Times are those of the acknowledgement, in Unix milliseconds."""

    first_offset: Annotated[int, Meta(ge=0, le=MAX_OFFSET)] = 0
    last_offset: Annotated[int, Meta(ge=0, le=MAX_OFFSET, description="Inclusive.")] = MAX_OFFSET
    start_time: Annotated[int, Meta(ge=0, le=MAX_TIMESTAMP)] = 0
    end_time: Annotated[int, Meta(ge=0, le=MAX_TIMESTAMP, description="Exclusive.")] = MAX_TIMESTAMP
    backfill_only: bool = False

    def select_segments(self, segments: Iterable[Segment]) -> list[Segment]:
        """Return the `segments` that may hold an event of this range."""
        return [
            segment
            for segment in segments
            if max(segment.first_offset, self.first_offset) <= min(segment.last_offset, self.last_offset)
            and segment.acknowledged_at >= self.start_time
        ]

    def covers_segment(self, segment: Segment, first_time_ms: int) -> bool:
        """Return whether all events of `segment` match, if none was acknowledged before `first_time_ms`."""
        return (
            self.first_offset <= segment.first_offset <= segment.last_offset <= self.last_offset
            and self.start_time <= first_time_ms <= segment.acknowledged_at < self.end_time
            and not (self.backfill_only and segment.holds_live_events)
        )

    def match_events(self, events: pa.Table) -> NDArray[np.bool_]:
        offsets, times = events["offset"].to_numpy(), events["acknowledged_at"].to_numpy()
        is_match = (offsets >= self.first_offset) & (offsets <= self.last_offset)
        is_match &= (times >= self.start_time) & (times < self.end_time)
        return is_match & events["backfill"].to_numpy() if self.backfill_only and is_match.any() else is_match

    def limit_offsets(self, last_offset: int) -> "EventRange":
        return msgspec.structs.replace(self, last_offset=min(self.last_offset, last_offset))


class CopiedRange(EventRange, frozen=True):
    """A follower's copy of a range. It covers copies by their offsets in the cluster that saved the retraction.

    So it also covers the events that the follower commits later.
    """

    source_column: str = ""
    first_source_offset: int = 0
    last_source_offset: int = MAX_OFFSET

    def covers_segment(self, segment: Segment, first_time_ms: int) -> bool:
        return False

    def match_events(self, events: pa.Table) -> NDArray[np.bool_]:
        if self.source_column not in events.column_names:
            return np.zeros(len(events), np.bool_)
        offsets = events[self.source_column].fill_null(-1).to_numpy()
        is_match = (offsets >= self.first_source_offset) & (offsets <= self.last_source_offset)
        return is_match & EventRange.match_events(self, events)


def _decode_range(text: str, offset: int) -> EventRange:
    copied = msgspec.json.decode(text, type=CopiedRange)
    return copied if copied.source_column else msgspec.json.decode(text, type=EventRange).limit_offsets(offset)


def copy_range(text: str, offset: int, source_column: str) -> CopiedRange:
    """Return the stored range of the primary's retraction at `offset`, for events with offsets in `source_column`."""
    if isinstance(events := _decode_range(text, offset), CopiedRange):
        return events
    conditions = events.start_time, events.end_time, events.backfill_only
    return CopiedRange(0, MAX_OFFSET, *conditions, source_column, events.first_offset, events.last_offset)


class Retraction(Struct, frozen=True):
    """It covers the `events` that precede `offset`. The last retraction that covers an event decides on it."""

    events: EventRange
    is_undo: bool
    offset: int
    acknowledged_at: int


def create_retraction(events: EventRange, is_undo: bool) -> pa.Table:
    """Return a record without the columns that a commit adds."""
    return pa.table({"event_range": [msgspec.json.encode(events).decode()], "is_undo": [is_undo]})


def decode_retractions(rows: pa.Table) -> list[Retraction]:
    """Return the retractions in log order. Within a commit, the order is one that no merge changes."""
    ordered_rows = remove_superseded(RecordType.RETRACTION, rows).sort_by("event_range").sort_by("offset")
    return [
        Retraction(
            _decode_range(row["event_range"], row["offset"]),
            row["is_undo"],
            row["offset"],
            row["acknowledged_at"],
        )
        for row in ordered_rows.to_pylist()
    ]


async def read_retractions(reader: SegmentReader, segments: Sequence[Segment]) -> list[Retraction]:
    """`reader` must cover all slots."""
    return decode_retractions(await reader.read_rows(segments, RecordType.RETRACTION)) if segments else []


async def read_retraction_offset(etcd: EtcdClient) -> int:
    """Return the offset of the newest retraction or undo, or 0."""
    item = await etcd.get(NEWEST_RETRACTION_KEY)
    return item.mod_revision if item else 0


def may_retract_cut(
    retractions: Iterable[Retraction], segments: Sequence[Segment], log_offset: int, cut_time_ms: int
) -> bool:
    """Return whether a retraction after a cut may cover one of its events, even one that has left `segments`."""
    return any(
        events.start_time <= cut_time_ms or events.select_segments(segments)
        for retraction in retractions
        if retraction.offset > log_offset and not retraction.is_undo
        if (events := retraction.events.limit_offsets(log_offset)).first_offset <= log_offset
    )


def exclude_retracted_segments(
    segments: Sequence[Segment], retractions: Sequence[Retraction], *, is_overlap_enough: bool = False
) -> list[Segment]:
    """Omit the `segments` that one retraction covers wholly, or with `is_overlap_enough` in part.

    That is an estimate, and must not filter events.
    A descriptor has only its latest time, so the earliest time of several commits is taken from the previous segment.
    """
    remaining, previous_time_ms = [], 0
    for segment in segments:
        is_retracted, first_time_ms = False, segment.acknowledged_at
        if segment.first_offset < segment.last_offset:
            first_time_ms = min(first_time_ms, previous_time_ms)
        for retraction in retractions:
            if retraction.is_undo:
                is_retracted &= not retraction.events.select_segments([segment])
            elif is_overlap_enough:
                events = retraction.events
                is_retracted |= bool(events.select_segments([segment])) and first_time_ms < events.end_time
            else:
                is_retracted |= retraction.events.covers_segment(segment, first_time_ms)
        if not is_retracted:
            remaining.append(segment)
        previous_time_ms = segment.acknowledged_at
    return remaining


def match_unretracted(events: pa.Table, retractions: Sequence[Retraction]) -> NDArray[np.bool_]:
    is_kept = np.ones(len(events), np.bool_)
    if not retractions or events.num_rows == 0:
        return is_kept
    offsets = events["offset"].to_numpy()
    first_offset, last_offset = offsets.min(), offsets.max()
    for retraction in retractions:
        if retraction.events.first_offset <= last_offset and retraction.events.last_offset >= first_offset:
            is_kept[retraction.events.match_events(events)] = retraction.is_undo
    return is_kept


def remove_retracted(events: pa.Table, retractions: Sequence[Retraction]) -> pa.Table:
    is_kept = match_unretracted(events, retractions)
    return events if is_kept.all() else events.filter(is_kept)
