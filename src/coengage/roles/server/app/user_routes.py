"""The route that returns a user's saved events."""

import asyncio
import contextlib
from typing import Annotated, Any

from msgspec import Meta, Struct, convert, defstruct

from coengage.core.clock import read_clock
from coengage.events.schema import EVENT_FIELDS, UNKNOWN_TIMESTAMP
from coengage.events.validation import validate_id
from coengage.log.read.user_events import read_user_events
from coengage.retrieval.options import NodeId
from coengage.roles.server.app.context import ServerContext
from coengage.roles.server.app.log_scans import limit_log_scans

# A page ends with the first group of segments that reaches either limit.
_PAGE_SECONDS, _PAGE_EVENT_COUNT = 1.0, 10_000


class UserEventsQuery(Struct, forbid_unknown_fields=True):
    user_id: NodeId
    after_offset: Annotated[int, Meta(ge=0, le=1 << 62, description="The previous page's next_offset.")] = 0


class _DenseFields(Struct):
    user_id: str
    item_id: str
    event_type: str
    timestamp: Annotated[int | None, Meta(description="Unix milliseconds, or null if the import had none.")]
    acknowledged_at: Annotated[int, Meta(description="Unix milliseconds.")]
    offset: int
    backfill: bool

    def __post_init__(self) -> None:
        if self.timestamp == UNKNOWN_TIMESTAMP:
            self.timestamp = None


SavedEvent: Any = defstruct(
    "SavedEvent",
    [(field.name, field.openapi_type | None, None) for field in EVENT_FIELDS if field.is_sparse],
    bases=(_DenseFields,),
    omit_defaults=True,
)


class UserEventsPage(Struct):
    events: list[SavedEvent]
    next_offset: Annotated[int | None, Meta(description="Null on the last page. Any page can be empty.")] = None


@limit_log_scans
async def export_user(context: ServerContext, body: UserEventsQuery) -> UserEventsPage:
    """Return a page of a user's saved events in log order, including archived events and the copies of retries."""
    user_id = validate_id(body.user_id, "user_id")
    page, deadline = UserEventsPage([]), None
    tables = read_user_events(context.config, context.etcd, context.files, user_id, body.after_offset)
    async with contextlib.aclosing(tables):
        async for events, offset in tables:
            page.events += convert(await asyncio.to_thread(events.to_pylist), list[SavedEvent])
            deadline = deadline or read_clock() + _PAGE_SECONDS  # Excludes the read of the catalog.
            if offset and (len(page.events) >= _PAGE_EVENT_COUNT or read_clock() >= deadline):
                page.next_offset = offset
                break
    return page
