"""Answers the writes of all request processes.

Small JSON bodies of live events are decoded together, and take no task. Every other write, and any body that the kernel
refuses, runs its route's handler, which defines the result and the errors of both paths.
"""

import asyncio
import functools
import itertools
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from coengage.core.clock import read_clock
from coengage.core.errors import CoengageError, InvalidInputError, OverloadError, UnavailableError
from coengage.core.results import Acknowledgement
from coengage.core.tasks import start_task
from coengage.log.write.origin import WriteOrigin
from coengage.roles.server.app.context import IngestContext
from coengage.roles.server.app.event_routes import EventsQuery
from coengage.roles.server.app.order_routes import get_origin
from coengage.roles.server.app.storage_outage import explain_refusal
from coengage.roles.server.http.event_bodies import decode_json_bodies, has_json_lines
from coengage.roles.server.http.parameters import parse_query
from coengage.roles.server.http.responses import convert_error, encode_error_response, encode_response
from coengage.roles.server.http.route import RouteTable
from coengage.roles.server.ingest.channel import IngestConnection, Throttle, Write, WriteHead
from coengage.roles.server.runtime.metrics import Counter, SharedMetrics

_EVENTS_PATH = "/v1/events"
_MAX_COMBINED_BODY_BYTES = 1 << 18
_DECODING_INTERVAL = 0.008
_SMALL_BODY_HEADROOM = 1.25  # Above the limit on all bodies, so that imports leave room for live events.


class _BodyOptions(NamedTuple):
    has_lines: bool
    default_timestamp: int | None
    has_origin_headers: bool


@functools.lru_cache(256)
def _parse_head(head: WriteHead) -> _BodyOptions | None:
    """Return None unless the write has uncompressed JSON of live events, and a valid query."""
    headers = dict(head.headers)
    has_lines = has_json_lines(headers.pop(b"content-type", b"").decode("latin-1"))
    if head.path != _EVENTS_PATH or has_lines is None or b"content-encoding" in headers:
        return None
    try:
        query = parse_query(head.query, EventsQuery)
    except InvalidInputError:
        return None
    return None if query.backfill else _BodyOptions(has_lines, query.default_timestamp, bool(headers))


@functools.lru_cache(256)  # The batches of a commit share their offset.
def _encode_acknowledgement(accepted: int, offset: int, _second: int) -> bytes:
    return encode_response(Acknowledgement(accepted, offset))[0]


class IngestService:
    def __init__(
        self,
        routes: RouteTable,
        context: IngestContext,
        metrics: SharedMetrics,
        find_cause: Callable[[], Awaitable[str | None]],
        max_body_bytes: int,
    ) -> None:
        """`max_body_bytes` limits the writes that have no response yet. A single write may exceed it."""
        self._max_body_bytes, self._body_bytes = max_body_bytes, 0
        self._routes, self._context, self._metrics, self._find_cause = routes, context, metrics, find_cause
        self._small_writes: list[tuple[IngestConnection, Write, _BodyOptions, WriteOrigin]] = []
        self._throttle = Throttle(_DECODING_INTERVAL, lambda: start_task(self._submit_small_writes()))

    def handle_write(self, connection: IngestConnection, write: Write) -> None:
        previous_bytes, self._body_bytes = self._body_bytes, self._body_bytes + write.estimate_size()
        headroom = _SMALL_BODY_HEADROOM if write.body_size <= _MAX_COMBINED_BODY_BYTES else 1
        if previous_bytes and self._body_bytes > headroom * self._max_body_bytes:
            refusal = OverloadError(f"ingest is overloaded: writes of {previous_bytes} bytes are in progress")
            return self._send_refusal(connection, write, refusal)
        if (options := _parse_head(write.head)) is None or write.body_size > _MAX_COMBINED_BODY_BYTES:
            return start_task(self._run_handler(connection, write))
        origin = WriteOrigin(write.received_at, "", write.concurrent_until - write.received_at, 0, _EVENTS_PATH)
        try:
            origin = get_origin(write.create_request()) if options.has_origin_headers else origin
        except InvalidInputError as error:
            return start_task(self._refuse_write(connection, write, error))
        self._small_writes.append((connection, write, options, origin))
        return self._throttle.request_flush()

    async def _submit_small_writes(self) -> None:
        writes, self._small_writes, writer = self._small_writes, [], self._context.log_writer
        try:
            await writer.clock.read_agreed_time()
            bodies = []
            for _, write, (has_lines, default_timestamp, _), origin in writes:
                if default_timestamp is None:
                    default_timestamp = origin.arrival_ms = writer.clock.convert_time(write.received_at).latest_ms
                bodies.append((write.body, has_lines, default_timestamp))
            events, bounds = decode_json_bodies(bodies, tuple(self._context.config.events.weights))
        except Exception as error:
            for connection, write, *_ in writes:
                start_task(self._refuse_write(connection, write, error))
            return
        row_bytes = events.get_total_buffer_size() // max(len(events), 1)
        for (connection, write, _, origin), (start, end) in zip(writes, itertools.pairwise(bounds), strict=True):
            if end == start:
                start_task(self._run_handler(connection, write))
                continue
            try:
                offset = writer.submit_events(events, range(start, end), row_bytes * (end - start), origin)
                offset.add_done_callback(functools.partial(self._answer_small_write, connection, write, end - start))
            except UnavailableError as error:
                start_task(self._refuse_write(connection, write, error))

    def _answer_small_write(
        self, connection: IngestConnection, write: Write, accepted: int, offset: asyncio.Future[int]
    ) -> None:
        if isinstance(error := offset.exception(), Exception):
            start_task(self._refuse_write(connection, write, error))
        else:
            self._acknowledge_write(connection, write, accepted, offset.result())

    async def _run_handler(self, connection: IngestConnection, write: Write) -> None:
        try:
            route = self._routes.get_route(request := write.create_request())
            result = await route.handler(self._context, **route.parse_arguments(request))
        except Exception as error:
            await self._refuse_write(connection, write, error)
        else:
            self._acknowledge_write(connection, write, result.accepted, result.offset)

    def _acknowledge_write(self, connection: IngestConnection, write: Write, accepted: int, offset: int) -> None:
        now, has_events = read_clock(), write.head.path == _EVENTS_PATH
        self._metrics.increment(Counter.SAVED_EVENTS if has_events else Counter.SAVED_ITEMS, accepted)
        if has_events:
            self._metrics.record_ingest_duration(now - write.received_at)
        self._send_response(connection, write, _encode_acknowledgement(accepted, offset, int(now)))

    async def _refuse_write(self, connection: IngestConnection, write: Write, error: Exception) -> None:
        refusal = await explain_refusal(convert_error(error), write.head.path, self._find_cause)
        self._send_refusal(connection, write, refusal)

    def _send_refusal(self, connection: IngestConnection, write: Write, refusal: CoengageError) -> None:
        self._metrics.increment(Counter.INGEST_FAILURES, refusal.status >= 500 and write.head.path == _EVENTS_PATH)
        self._send_response(connection, write, encode_error_response(refusal))

    def _send_response(self, connection: IngestConnection, write: Write, response: bytes) -> None:
        self._body_bytes -= write.estimate_size()
        connection.send_response(write, response)
