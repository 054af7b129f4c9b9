"""The routes that append to the event log."""

import asyncio
import datetime
import functools
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Annotated, Any, Literal

import msgspec
from fastapi import FastAPI, Request, Response
from msgspec import Meta, Struct
from prometheus_client import Counter, Histogram

from coengage.core.clock import read_clock
from coengage.core.results import MAX_DIRECTIVE_IDS, Acknowledgement
from coengage.events.decoding import ARROW_MEDIA_TYPE, JSON_MEDIA_TYPE, NDJSON_MEDIA_TYPE, decode_events
from coengage.events.schema import DEFAULT_EVENT_TYPE, MAX_BATCH_ROWS, UNKNOWN_TIMESTAMP
from coengage.events.timestamps import MAX_TIMESTAMP, MIN_TIMESTAMP
from coengage.events.validation import validate_id
from coengage.roles.server.app.openapi import create_json_response, describe_operation
from coengage.roles.server.context import ServerContext
from coengage.roles.server.http.parameters import NodeId, parse_body, parse_query
from coengage.roles.server.http.problems import convert_error, encode_error_response, encode_json_response
from coengage.roles.server.http.proxy import MAX_SMALL_BODY_BYTES, RECEIVED_AT_HEADER

_DECODER_POOL = ThreadPoolExecutor(2, "event-decoder")

SAVED_EVENTS = Counter("coengage_saved_events", "Events that this server has acknowledged.")
INGEST_FAILURES = Counter("coengage_ingest_failures", "Valid batches that this server could not save.")
INGEST_DURATION = Histogram("coengage_ingest_duration_seconds", "Time to save a validated batch.")

DirectiveIds = Annotated[list[NodeId], Meta(min_length=1, max_length=MAX_DIRECTIVE_IDS)]
Timestamp = Annotated[float, Meta(ge=MIN_TIMESTAMP, le=MAX_TIMESTAMP)] | Annotated[datetime.datetime, Meta(tz=True)]


class EventsQuery(Struct, forbid_unknown_fields=True):
    backfill: Annotated[bool, Meta(description="The events are history, and don't make their users active.")] = False


class ItemIds(Struct, forbid_unknown_fields=True):
    item_ids: DirectiveIds


class UserIds(Struct, forbid_unknown_fields=True):
    user_ids: DirectiveIds


def describe_event_bodies(event_types: tuple[str, ...]) -> dict[str, Any]:
    description = "RFC 3339 or Unix milliseconds. Defaults to now, or to unknown for backfill. Retries need it."
    fields: list[Any] = [
        ("user_id", NodeId),
        ("item_id", NodeId),
        ("event_type", Literal[event_types] | None, DEFAULT_EVENT_TYPE),
        ("timestamp", Annotated[Timestamp | None, Meta(description=description)], None),
    ]
    event: Any = msgspec.defstruct("Event", fields)
    events = Annotated[list[event], Meta(max_length=MAX_BATCH_ROWS)]
    return {JSON_MEDIA_TYPE: events, NDJSON_MEDIA_TYPE: event, ARROW_MEDIA_TYPE: bytes}


def get_arrival_time(request: Request) -> float:
    return float(request.headers[RECEIVED_AT_HEADER])


async def save_events(
    context: ServerContext, query: bytes, content_type: str, body: bytes, received_at: float
) -> Acknowledgement:
    backfill = parse_query(query, EventsQuery).backfill
    # The cluster's clock dates deletions too, so a server with a slow clock doesn't lose a returning user's event.
    arrival_ms = context.log_writer.clock.estimate_time() - int(1000 * (read_clock() - received_at))
    default_timestamp = UNKNOWN_TIMESTAMP if backfill else arrival_ms
    decode = functools.partial(decode_events, body, content_type, context.config.events.weights, default_timestamp)
    if len(body) <= MAX_SMALL_BODY_BYTES:  # The switch to a thread would cost more than it saves.
        events = decode()
    else:
        events = await asyncio.get_running_loop().run_in_executor(_DECODER_POOL, decode)
    with INGEST_FAILURES.count_exceptions(), INGEST_DURATION.time():
        offset = await context.log_writer.append_events(events, backfill=backfill, received_at=received_at)
    SAVED_EVENTS.inc(len(events))
    return Acknowledgement(len(events), offset)


async def handle_event_call(context: ServerContext, *arguments: Any) -> bytes:
    """Return the HTTP response to a batch that a request process sent over its control channel."""
    try:
        return encode_json_response(await save_events(context, *arguments))
    except Exception as error:
        return encode_error_response(convert_error(error))


def add_event_routes(app: FastAPI, context: ServerContext) -> None:
    event_types = tuple(context.config.events.weights)
    # PyArrow's first conversion imports pandas if it is installed. Later, that would block the event loop for 1 s.
    decode_events(b'[{"user_id": 1, "item_id": 1}]', JSON_MEDIA_TYPE, None, UNKNOWN_TIMESTAMP)
    operation = describe_operation(
        Acknowledgement, query=EventsQuery, body=describe_event_bodies(event_types), error_statuses=[413, 415]
    )

    @app.post("/v1/events", openapi_extra=operation)
    async def send_events(request: Request) -> Response:
        """Save a batch of events, whole or not at all. The response follows an fsync on a storage majority."""
        query, content_type = request.scope["query_string"], request.headers.get("content-type", "")
        body, received_at = await request.body(), get_arrival_time(request)
        return create_json_response(await save_events(context, query, content_type, body, received_at))

    async def append_records(
        request: Request, append: Callable[..., Awaitable[int]], values: list[NodeId], field: str
    ) -> Response:
        ids = [validate_id(value, field, row) for row, value in enumerate(values)]
        offset = await append(ids, received_at=get_arrival_time(request))
        return create_json_response(Acknowledgement(len(ids), offset))

    @app.post("/v1/items/hide", openapi_extra=describe_operation(Acknowledgement, body=ItemIds))
    async def hide_items(request: Request) -> Response:
        """Remove items from all responses, within a second and without a build."""
        body = parse_body(await request.body(), ItemIds)
        return await append_records(request, context.log_writer.append_hides, body.item_ids, "item_ids")

    @app.post("/v1/items/unhide", openapi_extra=describe_operation(Acknowledgement, body=ItemIds))
    async def unhide_items(request: Request) -> Response:
        """Serve hidden items again."""
        body = parse_body(await request.body(), ItemIds)
        append_unhides = functools.partial(context.log_writer.append_hides, is_hidden=False)
        return await append_records(request, append_unhides, body.item_ids, "item_ids")

    @app.post("/v1/users/delete", openapi_extra=describe_operation(Acknowledgement, body=UserIds))
    async def delete_users(request: Request) -> Response:
        """Remove the users' events so far from responses, from later versions and from the log."""
        body = parse_body(await request.body(), UserIds)
        return await append_records(request, context.log_writer.append_deletions, body.user_ids, "user_ids")
