"""The routes that append to the event log."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from typing import Annotated, TypeVar

from msgspec import Meta, Struct
from prometheus_client import Counter, Histogram

from coengage.core.results import MAX_DIRECTIVE_IDS, Acknowledgement
from coengage.events.decoding import JSON_MEDIA_TYPE, decode_events
from coengage.events.schema import MAX_BODY_BYTES, MAX_TIMESTAMP, UNKNOWN_TIMESTAMP
from coengage.events.validation import validate_id
from coengage.retrieval.options import NodeId
from coengage.roles.server.app.context import ServerContext
from coengage.roles.server.app.order_routes import get_origin
from coengage.roles.server.http.parser import HttpRequest

Decoded = TypeVar("Decoded")

_MAX_INLINE_BODY_BYTES = 1 << 18  # Up to this size, the switch to a thread would cost more than it saves.
_DECODER_POOL = ThreadPoolExecutor(2, "event-decoder")

SAVED_EVENTS = Counter("coengage_saved_events", "Events that this server has acknowledged.")
INGEST_FAILURES = Counter("coengage_ingest_failures", "Valid batches that this server could not save.")
INGEST_DURATION = Histogram("coengage_ingest_duration_seconds", "Time to save a validated batch.")

DirectiveIds = Annotated[list[NodeId], Meta(min_length=1, max_length=MAX_DIRECTIVE_IDS)]


class EventsQuery(Struct, forbid_unknown_fields=True):
    backfill: Annotated[bool, Meta(description="The events are history, and don't make their users active.")] = False
    default_timestamp: (
        Annotated[int, Meta(ge=0, le=MAX_TIMESTAMP, description="Unix milliseconds for events without a timestamp.")]
        | None
    ) = None


class ItemIds(Struct, forbid_unknown_fields=True):
    item_ids: DirectiveIds


class UserIds(Struct, forbid_unknown_fields=True):
    user_ids: DirectiveIds


def load_event_decoder() -> None:
    """PyArrow's first conversion imports pandas if it is installed, which would block the event loop for 1 s."""
    decode_events(b'[{"user_id": 1, "item_id": 1}]', JSON_MEDIA_TYPE, None, UNKNOWN_TIMESTAMP)


async def decode_request(request: HttpRequest, body_limit: int, decode: Callable[[bytes, str], Decoded]) -> Decoded:
    """Call `decode` with the decompressed body and its content type."""

    def decode_body() -> Decoded:
        return decode(request.decode_body(body_limit), request.headers.get(b"content-type", b"").decode("latin-1"))

    if len(request.body) <= _MAX_INLINE_BODY_BYTES and not request.is_compressed():
        return decode_body()
    return await asyncio.get_running_loop().run_in_executor(_DECODER_POOL, decode_body)


async def send_events(context: ServerContext, request: HttpRequest, query: EventsQuery) -> Acknowledgement:
    """Save a batch of events, whole or not at all. The response follows an fsync on a storage majority."""
    origin = get_origin(request)
    if query.default_timestamp is not None:
        default_timestamp = query.default_timestamp
    elif query.backfill:
        default_timestamp = UNKNOWN_TIMESTAMP
    else:  # The cluster's clock dates deletions too, so a server's clock doesn't lose a returning user's event.
        with INGEST_FAILURES.count_exceptions():
            await context.log_writer.clock.read_agreed_time()
        default_timestamp = context.log_writer.clock.convert_time(request.received_at).latest_ms
        origin = replace(origin, arrival_ms=default_timestamp)
    weights = context.config.events.weights
    events = await decode_request(
        request,
        MAX_BODY_BYTES,
        lambda body, content_type: decode_events(body, content_type, weights, default_timestamp),
    )
    with INGEST_FAILURES.count_exceptions(), INGEST_DURATION.time():
        offset = await context.log_writer.append_events(events, backfill=query.backfill, origin=origin)
    SAVED_EVENTS.inc(len(events))
    return Acknowledgement(len(events), offset)


def _validate_ids(values: list[NodeId], field: str) -> list[str]:
    return [validate_id(value, field, row) for row, value in enumerate(values)]


async def hide_items(context: ServerContext, request: HttpRequest, body: ItemIds) -> Acknowledgement:
    """Remove items from all responses, within a second and without a build."""
    ids = _validate_ids(body.item_ids, "item_ids")
    return Acknowledgement(len(ids), await context.log_writer.append_hides(ids, origin=get_origin(request)))


async def unhide_items(context: ServerContext, request: HttpRequest, body: ItemIds) -> Acknowledgement:
    """Serve hidden items again."""
    ids = _validate_ids(body.item_ids, "item_ids")
    offset = await context.log_writer.append_hides(ids, is_hidden=False, origin=get_origin(request))
    return Acknowledgement(len(ids), offset)


async def delete_users(context: ServerContext, request: HttpRequest, body: UserIds) -> Acknowledgement:
    """Remove the users' events so far from responses, from later versions and from the log."""
    ids = _validate_ids(body.user_ids, "user_ids")
    return Acknowledgement(len(ids), await context.log_writer.append_deletions(ids, origin=get_origin(request)))
