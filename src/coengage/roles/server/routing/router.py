"""Sends each request of the public port to the batcher, the read runner, the ingest process or the main process."""

import asyncio
import contextlib
import functools
import time
from collections.abc import AsyncGenerator
from dataclasses import dataclass

from coengage.core.errors import (
    OVERLOAD_DETAIL,
    AuthenticationError,
    CoengageError,
    OverloadError,
    PermissionDeniedError,
    UnavailableError,
)
from coengage.core.write_ids import ROLE_HEADER
from coengage.roles.server.batching.batcher import Batcher
from coengage.roles.server.http.access import AccessPolicy
from coengage.roles.server.http.connection import Admission, HttpConnection
from coengage.roles.server.http.parser import HttpRequest
from coengage.roles.server.http.responses import HttpError, decode_flags, decode_status
from coengage.roles.server.http.route import ANY_KEY, Route, RouteTable
from coengage.roles.server.http.write_arrival import check_client, date_write
from coengage.roles.server.http.write_forms import WriteForm, WriteHandler, create_write_form
from coengage.roles.server.ingest.channel import ORIGIN_HEADERS, IngestClient, WriteHead, WriteResponse
from coengage.roles.server.processes.main_requests import MainProcessClient
from coengage.roles.server.reads.failover import PeerRefusalError, ReadForwarder
from coengage.roles.server.reads.retriever import Retriever
from coengage.roles.server.reads.runner import ReadRunner
from coengage.roles.server.runtime.metrics import UNKNOWN_ROUTE, Counter, SharedMetrics
from coengage.roles.server.runtime.request_log import SLOW_SECONDS, log_response

_IGNORED_BODY = Admission(body_limit=32 << 10, is_read=True)
_ROLE_HEADER_NAME = ROLE_HEADER.lower().encode()


@dataclass
class Router:
    routes: RouteTable
    access: AccessPolicy
    retriever: Retriever
    batcher: Batcher
    reads: ReadRunner
    forwarder: ReadForwarder
    main_process: MainProcessClient
    ingest: IngestClient
    metrics: SharedMetrics

    def admit_request(self, request: HttpRequest) -> Admission:
        route = self.routes.find_route(request)
        self.access.check_access(route.scopes if route else ANY_KEY, request.headers)
        self._check_role(route, request)
        if route and route.method == "POST":
            return Admission(route.body_limit, is_read=not route.is_write())
        return _IGNORED_BODY

    def _check_role(self, route: Route | None, request: HttpRequest) -> None:
        """This only spares a write its upload: the conditions of its commit decide."""
        state = self.retriever.serving_state.read()
        is_ingest = route is not None and route.runner == "ingest"
        # A replaced primary answers its clients' reads until the successor can.
        if is_ingest or (_ROLE_HEADER_NAME in request.headers and state.get_role() != "replaced"):
            state.check_primary()

    def handle_request(self, request: HttpRequest, connection: HttpConnection, sequence: int) -> None:
        route = self.routes.get_route(request)
        if route.runner == "batcher":
            if connection.match_assembled_request(request, sequence):
                return
            arguments = route.handler(self.retriever, **route.parse_arguments(request))
            if self._allow_repetition(route, request):
                connection.learn_template(request, *arguments)
            if sequence == 0 and self.batcher.is_too_late(connection.opened_at):
                raise OverloadError(OVERLOAD_DETAIL)
            self.batcher.submit_request(connection.get_reply_address(sequence), *arguments)
        elif route.runner == "read":
            connection.stream_response(sequence, request, self._answer_read(route, request))
        elif route.runner == "ingest":
            handle_write = functools.partial(self._handle_write, route, WriteHead.from_request(request))
            handle_write(request, connection, sequence)
            connection.learn_write_form(lambda: self._create_write_form(route, request, handle_write))
        else:
            if route.is_write():
                date_write(request, connection)
            connection.stream_response(sequence, request, self._answer_in_main_process(route, request, connection))

    def _allow_repetition(self, route: Route, request: HttpRequest) -> bool:
        """Requests that match a template or form are not checked, and a reload may have followed this head."""
        try:
            self.access.check_access(route.scopes, request.headers)
        except (AuthenticationError, PermissionDeniedError):
            return False
        request.access_headers = (*self.access.list_read_headers(request.headers), _ROLE_HEADER_NAME)
        return True

    def record_refusal(self, request: HttpRequest | None, error: CoengageError) -> None:
        route = self.routes.find_route(request) if request else None
        self._record_response(route, request.get_request_id() if request else b"", error.status, str(error))
        self.metrics.increment(Counter.SHED_REQUESTS, isinstance(error, OverloadError))

    def _record_response(self, route: Route | None, request_id: bytes, status: int, cause: str) -> None:
        if route and route.is_retrieval():
            self.metrics.increment(status)
        else:
            self.metrics.count_route_response(self.routes.indexes[route] if route else UNKNOWN_ROUTE, status)
        if status >= 400 and (route is None or route.scopes):  # A failing /readyz is no refusal.
            log_response(route.path if route else "unknown", status, request_id, cause=cause)

    async def _answer_read(self, route: Route, request: HttpRequest) -> AsyncGenerator[bytes, None]:
        arrival_time = time.monotonic()
        try:
            first_chunk, chunks = await self._start_read(route, request)
        finally:
            self.metrics.record_latency(arrival_time)
        if (seconds := time.monotonic() - arrival_time) > SLOW_SECONDS and (request_id := request.get_request_id()):
            log_response(route.path, 200, request_id, seconds)
        async with contextlib.aclosing(chunks):
            self.metrics.increment(200)
            is_stale, is_degraded = decode_flags(first_chunk)
            self.metrics.increment(Counter.STALE_RESPONSES, is_stale)
            self.metrics.increment(Counter.DEGRADED_RESPONSES, is_degraded)
            yield first_chunk
            async for chunk in chunks:
                yield chunk

    async def _start_read(self, route: Route, request: HttpRequest) -> tuple[bytes, AsyncGenerator[bytes, None]]:
        """Return the first and the other chunks of the response, from a current server if this one lags."""
        was_between_versions = self.retriever.is_between_versions()
        if self.retriever.should_forward_reads():
            chunks = self.forwarder.forward_read(request, is_bulk=route.response_limit > 0)
            try:
                first_chunk = await anext(chunks)
            except UnavailableError as error:
                if was_between_versions and isinstance(
                    error, PeerRefusalError
                ):  # No local version can validate `request`.
                    raise HttpError(error.problem.status, error.problem.detail) from None
            else:
                self.metrics.increment(Counter.FORWARDED_READS)
                return first_chunk, chunks
        chunks = self.reads.answer_read(route, request)
        try:
            return await anext(chunks), chunks
        except UnavailableError:
            if was_between_versions or not self.retriever.is_between_versions():
                raise
        return await self._start_read(route, request)  # The request has waited for the switch.

    def _create_write_form(self, route: Route, request: HttpRequest, handle_write: WriteHandler) -> WriteForm | None:
        if not request.headers.keys().isdisjoint(ORIGIN_HEADERS) or not self._allow_repetition(route, request):
            return None
        request.access_headers += (b"content-type", *ORIGIN_HEADERS)
        return create_write_form(request, handle_write)

    def _handle_write(
        self, route: Route, head: WriteHead, request: HttpRequest, connection: HttpConnection, sequence: int
    ) -> None:
        self.retriever.serving_state.read().check_primary()  # A write that matches a form is not admitted first.
        has_client_closed = date_write(request, connection)
        if connection.is_next_response(sequence):
            check_client(request, has_client_closed)
            callback = functools.partial(self._answer_write, route, request.get_request_id(), connection, sequence)
            self.ingest.submit_write(request, head, callback)
        else:  # The writes of a connection take effect in order.
            connection.stream_response(
                sequence, request, self._answer_pipelined_write(route, head, request, connection)
            )

    def _answer_write(
        self, route: Route, request_id: bytes, connection: HttpConnection, sequence: int, response: WriteResponse
    ) -> None:
        self._record_response(route, request_id, response.status, response.cause)
        connection.send_response(sequence, response.data)

    async def _answer_pipelined_write(
        self, route: Route, head: WriteHead, request: HttpRequest, connection: HttpConnection
    ) -> AsyncGenerator[bytes, None]:
        check_client(request, connection.has_client_closed())
        result = asyncio.Future[WriteResponse]()
        self.ingest.submit_write(request, head, result.set_result)
        response = await asyncio.shield(result)
        self._record_response(route, request.get_request_id(), response.status, response.cause)
        yield response.data

    async def _answer_in_main_process(
        self, route: Route, request: HttpRequest, connection: HttpConnection
    ) -> AsyncGenerator[bytes, None]:
        if route.is_write():
            check_client(request, connection.has_client_closed())
        async with contextlib.aclosing(self.main_process.send_request(request, connection.has_client_closed)) as chunks:
            first_chunk = await anext(chunks)
            self._record_response(route, request.get_request_id(), *decode_status(first_chunk))
            yield first_chunk
            async for chunk in chunks:
                yield chunk
