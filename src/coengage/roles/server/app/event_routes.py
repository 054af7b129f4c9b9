"""The routes that append to the event log."""

from typing import Annotated

import pyarrow as pa
from msgspec import Meta, Struct

from coengage.core.results import MAX_DIRECTIVE_IDS, Acknowledgement
from coengage.events.decoding import decode_events
from coengage.events.schema import MAX_BODY_BYTES, MAX_TIMESTAMP, UNKNOWN_TIMESTAMP
from coengage.events.validation import validate_id
from coengage.retrieval.options import NodeId
from coengage.roles.server.app.body_decoders import decode_request
from coengage.roles.server.app.context import IngestContext, ServerContext
from coengage.roles.server.app.order_routes import get_origin
from coengage.roles.server.http.event_bodies import decode_json_bodies, has_json_lines
from coengage.roles.server.http.parser import HttpRequest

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


async def send_events(context: IngestContext, request: HttpRequest, query: EventsQuery) -> Acknowledgement:
    """Save a batch of events, whole or not at all. The response follows an fsync on a storage majority."""
    origin, event_types = get_origin(request), tuple(context.config.events.weights)
    if query.default_timestamp is not None:
        default_timestamp = query.default_timestamp
    elif query.backfill:
        default_timestamp = UNKNOWN_TIMESTAMP
    else:  # The cluster's clock dates deletions too, so a server's clock doesn't lose a returning user's event.
        await context.log_writer.clock.read_agreed_time()
        default_timestamp = origin.arrival_ms = context.log_writer.clock.convert_time(request.received_at).latest_ms

    def decode_body(body: bytes, content_type: str) -> pa.Table:
        if (has_lines := has_json_lines(content_type)) is not None:
            events, _ = decode_json_bodies([(body, has_lines, default_timestamp)], event_types)
            if events:
                return events
        return decode_events(body, content_type, event_types, default_timestamp)

    events = await decode_request(request, MAX_BODY_BYTES, decode_body)
    offset = await context.log_writer.append_events(events, backfill=query.backfill, origin=origin)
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
