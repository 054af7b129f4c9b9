"""Answers the reads that lagging servers forward (failover.py), on connections that PeerTransport authenticated."""

import contextlib
from collections.abc import AsyncGenerator

import msgspec

from coengage.core.errors import CoengageError, InvalidInputError, UnavailableError
from coengage.events.schema import MAX_BODY_BYTES
from coengage.retrieval.attributes.names import find_name_errors
from coengage.roles.server.app.routes import ROUTES
from coengage.roles.server.http.connection import Admission, HttpConnection
from coengage.roles.server.http.parser import HttpRequest
from coengage.roles.server.http.responses import Content, HttpError, encode_error_response, get_json_response_head
from coengage.roles.server.http.route import Route, RouteTable
from coengage.roles.server.reads.failover import (
    BATCH_PATH,
    LAGGING_STATUS,
    PROBE_PATH,
    ForwardedBatch,
    ForwardedResponses,
)
from coengage.roles.server.reads.retriever import Retriever
from coengage.roles.server.reads.runner import ReadRunner


async def _answer_probe(retriever: Retriever) -> None:
    if retriever.is_between_versions():  # The prober may have seen the switch to this server's version first.
        await retriever.confirm_snapshot(None)


async def _answer_batch(retriever: Retriever, request: HttpRequest) -> Content:
    forwarded = msgspec.msgpack.decode(request.body, type=ForwardedBatch)
    snapshot = await retriever.confirm_snapshot(forwarded.min_version)
    errors: dict[int, InvalidInputError] = {}
    try:
        responses, degraded_count = await snapshot.recommend(forwarded.requests, get_json_response_head())
    except InvalidInputError:  # The requests are those of different clients.
        errors = find_name_errors(snapshot.loaded.local_shard.live.attributes, forwarded.requests)
        valid_requests = [item for row, item in enumerate(forwarded.requests) if row not in errors]
        responses, degraded_count = await snapshot.recommend(valid_requests, get_json_response_head())
        for row, error in errors.items():
            responses.insert(row, encode_error_response(error))
    result = ForwardedResponses(responses, degraded_count, snapshot.is_stale(), list(errors))
    return Content([msgspec.msgpack.encode(result)], "application/msgpack")


_PEER_ROUTES = RouteTable(
    [
        Route("GET", PROBE_PATH, (), _answer_probe, "read", concurrency=64),
        Route("POST", BATCH_PATH, (), _answer_batch, "read", concurrency=4),
        *(route for route in ROUTES if route.runner == "read"),
    ]
)


class PeerRouter:
    def __init__(self, retriever: Retriever, reads: ReadRunner) -> None:
        self._retriever, self._reads = retriever, reads

    def admit_request(self, request: HttpRequest) -> Admission:
        return Admission(MAX_BODY_BYTES, is_read=True)

    def handle_request(self, request: HttpRequest, connection: HttpConnection, sequence: int) -> None:
        if request.path != PROBE_PATH or not self._retriever.is_between_versions():
            self._check_not_forwarding()
        connection.stream_response(sequence, request, self._answer_read(_PEER_ROUTES.get_route(request), request))

    def _check_not_forwarding(self) -> None:
        if self._retriever.should_forward_reads():
            raise HttpError(LAGGING_STATUS, "this server forwards its reads too")

    async def _answer_read(self, route: Route, request: HttpRequest) -> AsyncGenerator[bytes, None]:
        try:
            async with contextlib.aclosing(self._reads.answer_read(route, request)) as chunks:
                async for chunk in chunks:
                    yield chunk
        except UnavailableError:
            self._check_not_forwarding()  # The request may have waited for a switch to a version that is not ready.
            raise

    def record_refusal(self, request: HttpRequest | None, error: CoengageError) -> None:
        """The forwarding server counts the response that its client gets."""
