"""The routes and the header by which a client keeps its writes in order."""

from typing import Annotated

from msgspec import Meta, Struct

from coengage.core.errors import InvalidInputError
from coengage.core.results import Acknowledgement, CurrentTime
from coengage.core.write_ids import CALL_TIME_HEADER, MAX_CANCELLED_IDS, WRITE_ID_HEADER
from coengage.log.write.origin import WriteOrigin
from coengage.log.write.write_ids import ID_PATTERN, validate_write_id
from coengage.roles.server.app.context import ServerContext
from coengage.roles.server.http.parser import HttpRequest

MIN_TIME_MS = 10**11  # In 1973. A lower value is in seconds.
_HEADER_NAME = WRITE_ID_HEADER.lower().encode()
_CALL_TIME_NAME = CALL_TIME_HEADER.lower().encode()
_WriteId = Annotated[str, Meta(pattern=f"^{ID_PATTERN.pattern}$")]


class WriteIds(Struct, forbid_unknown_fields=True):
    write_ids: Annotated[list[_WriteId], Meta(min_length=1, max_length=MAX_CANCELLED_IDS)]


def get_origin(request: HttpRequest) -> WriteOrigin:
    write_id = request.headers.get(_HEADER_NAME, b"").strip().decode("latin-1")
    concurrency_seconds = request.concurrent_until - request.received_at
    call_time = request.headers.get(_CALL_TIME_NAME, b"0").strip()
    if not call_time.isdigit() or len(call_time) > 15 or 0 < int(call_time) < MIN_TIME_MS:
        raise InvalidInputError(
            f"{CALL_TIME_HEADER} must be in Unix milliseconds, got {call_time.decode('latin-1')!r:.100}"
        )
    write_id = write_id and validate_write_id(write_id)
    return WriteOrigin(request.received_at, write_id, concurrency_seconds, int(call_time), request.path)


async def get_time(context: ServerContext) -> CurrentTime:
    """Return the time of the storage nodes' clocks. It is later than that of every acknowledged deletion."""
    return CurrentTime((await context.log_writer.clock.read_agreed_time()).latest_ms)


async def cancel_writes(context: ServerContext, body: WriteIds) -> Acknowledgement:
    """Refuse all further copies of the requests with these write IDs. One that is already saved stays."""
    return Acknowledgement(len(body.write_ids), await context.log_writer.cancel_writes(body.write_ids))
