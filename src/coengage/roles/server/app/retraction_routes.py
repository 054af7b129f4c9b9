"""The routes that retract events, and list the retractions."""

from typing import Annotated

from msgspec import Meta, Struct, convert

from coengage.core.clock import read_clock
from coengage.core.errors import InvalidInputError
from coengage.core.slots import SLOT_COUNT
from coengage.log.catalog import read_catalog
from coengage.log.range_summary import RangeSummary, summarize_range
from coengage.log.reader import SegmentReader
from coengage.log.retractions import EventRange, Retraction, read_retractions
from coengage.roles.server.context import ServerContext
from coengage.roles.server.http.parser import HttpRequest

_MIN_TIME_MS = 10**11  # In 1973. A lower value is in seconds, and as `start_time` would retract the whole log.


class RetractionRequest(EventRange, frozen=True):
    """At least one bound is required. Times are those of the acknowledgement, in Unix milliseconds."""

    undo: Annotated[bool, Meta(description="Count the events again.")] = False
    dry_run: bool = False


class RetractionResult(RangeSummary):
    offset: Annotated[int | None, Meta(description="Null for a dry run.")]


class RetractionList(Struct):
    retractions: list[Retraction]


def _validate_range(events: EventRange) -> None:
    if events == EventRange(backfill_only=events.backfill_only):
        raise InvalidInputError("a retraction needs a bound: first_offset, last_offset, start_time or end_time")
    for name, time_ms in ("start_time", events.start_time), ("end_time", events.end_time):
        if 0 < time_ms < _MIN_TIME_MS:
            raise InvalidInputError(f"{name} must be in Unix milliseconds, not seconds, got {time_ms}")
    if events.first_offset > events.last_offset:
        raise InvalidInputError(f"first_offset={events.first_offset} is above last_offset={events.last_offset}")
    if events.start_time >= events.end_time:
        raise InvalidInputError(f"start_time={events.start_time} is not before end_time={events.end_time}")


async def retract_events(context: ServerContext, request: HttpRequest, body: RetractionRequest) -> RetractionResult:
    """Leave a range of the events saved so far out of the live state and of later versions."""
    events, offset = convert(body, EventRange, from_attributes=True), None
    _validate_range(events)
    request_age = read_clock() - request.received_at
    # This read can fail. After the write, that would make the client repeat the retraction over newer events.
    summary = await summarize_range(context.config, context.etcd, context.files, events)
    if not body.dry_run:
        received_at = read_clock() - request_age  # A slow read must not expire the write.
        offset = await context.log_writer.append_retraction(events, is_undo=body.undo, received_at=received_at)
    return RetractionResult(summary.event_count, summary.is_estimate, summary.example_item_ids, offset)


async def list_retractions(context: ServerContext) -> RetractionList:
    """Return the retractions and undos in log order. The last one that covers an event decides on it."""
    reader = SegmentReader(context.files, context.config.cluster.storage_nodes, range(SLOT_COUNT))
    return RetractionList(await read_retractions(reader, (await read_catalog(context.etcd)).retraction_segments))
