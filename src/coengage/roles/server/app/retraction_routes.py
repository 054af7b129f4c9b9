"""The routes that retract events, and list the retractions."""

import asyncio
from typing import Annotated

from msgspec import Meta, Struct, convert

from coengage.core.clock import read_clock
from coengage.core.errors import InvalidInputError, UnavailableError
from coengage.core.slots import SLOT_COUNT
from coengage.log.metadata.catalog import read_catalog
from coengage.log.read.range_summary import RangeSummary, summarize_range
from coengage.log.read.reader import SegmentReader
from coengage.log.read.retractions import EventRange, Retraction, read_retractions
from coengage.log.write.origin import WriteOrigin
from coengage.roles.server.app.context import ServerContext
from coengage.roles.server.app.log_scans import limit_log_scans
from coengage.roles.server.app.order_routes import MIN_TIME_MS, get_origin
from coengage.roles.server.http.parser import HttpRequest

_COUNT_TIMEOUT = 45.0  # Leaves time for the commit within MAX_RETRACTION_AGE.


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
        if 0 < time_ms < MIN_TIME_MS:  # As `start_time`, it would retract the whole log.
            raise InvalidInputError(f"{name} must be in Unix milliseconds, not seconds, got {time_ms}")
    if events.first_offset > events.last_offset:
        raise InvalidInputError(f"first_offset={events.first_offset} is above last_offset={events.last_offset}")
    if events.start_time >= events.end_time:
        raise InvalidInputError(f"start_time={events.start_time} is not before end_time={events.end_time}")


async def _limit_to_arrival(context: ServerContext, events: EventRange, origin: WriteOrigin) -> EventRange:
    """Return `events` without those that are saved after the request's arrival."""
    catalog, clock = await read_catalog(context.etcd), context.log_writer.clock
    await clock.read_agreed_time()
    arrival_ms, now = clock.convert_time(origin.received_at).latest_ms, read_clock()
    now_ms = clock.convert_time(now).latest_ms  # A later time is from a wrong clock.
    segments = events.select_segments(catalog.history_segments)
    later = [segment for segment in segments if arrival_ms < segment.acknowledged_at - segment.time_error_ms <= now_ms]
    if not later:
        return events.limit_offsets(catalog.revision)
    # After a merge, a long wait or a step of the clocks, a shorter range could miss earlier events.
    is_suffix = later == segments[-len(later) :] and not any(segment.is_merged for segment in later)
    if not is_suffix or now > origin.received_at + origin.concurrency_seconds or await clock.has_stepped():
        raise UnavailableError("events in the range were saved while the request waited: check it, and send it again")
    return events.limit_offsets(later[0].first_offset - 1)


@limit_log_scans
async def _count_events(context: ServerContext, events: EventRange) -> RangeSummary:
    return await summarize_range(context.config, context.etcd, context.files, events)


async def retract_events(context: ServerContext, request: HttpRequest, body: RetractionRequest) -> RetractionResult:
    """Leave a range of the events saved so far out of the live state and of later versions."""
    events, offset = convert(body, EventRange, from_attributes=True), None
    _validate_range(events)
    origin = get_origin(request)
    if not body.dry_run:
        events = await _limit_to_arrival(context, events, origin)
    # This read can fail. After the write, that would make the client repeat the retraction over newer events.
    try:
        async with asyncio.timeout(_COUNT_TIMEOUT):
            summary = await _count_events(context, events)
    except TimeoutError:
        raise UnavailableError(f"the log or its archive did not return the range within {_COUNT_TIMEOUT:g} s") from None
    if not body.dry_run:
        offset = await context.log_writer.append_retraction(events, is_undo=body.undo, origin=origin)
    return RetractionResult(summary.event_count, summary.is_estimate, summary.example_item_ids, offset)


@limit_log_scans
async def list_retractions(context: ServerContext) -> RetractionList:
    """Return the retractions and undos in log order. The last one that covers an event decides on it."""
    reader = SegmentReader(context.files, context.config.cluster.storage_nodes, range(SLOT_COUNT))
    return RetractionList(await read_retractions(reader, (await read_catalog(context.etcd)).retraction_segments))
