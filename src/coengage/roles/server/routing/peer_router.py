"""Answers the reads that lagging servers forward (failover.py), on connections that PeerTransport authenticated."""

import asyncio
import contextlib
from collections.abc import AsyncGenerator

import msgspec

from coengage.core.errors import CoengageError, InvalidInputError, OverloadError, UnavailableError
from coengage.events.schema import MAX_BODY_BYTES
from coengage.retrieval.attributes.names import find_name_errors
from coengage.retrieval.requests import Request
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
from coengage.roles.server.reads.retriever import Retriever, ServingSnapshot
from coengage.roles.server.reads.runner import ReadRunner


async def _answer_probe(retriever: Retriever) -> None:
    if retriever.is_between_versions():  # The prober may have seen the switch to this server's version first.
        await retriever.confirm_snapshot(None)


async def _answer_separately(snapshot: ServingSnapshot, requests: list[Request]) -> ForwardedResponses:
    """The requests are those of different clients, so neither an invalid one nor a lost shard may fail the others."""
    errors = find_name_errors(snapshot.loaded.local_shard.live.attributes, requests)
    responses = {row: encode_error_response(error) for row, error in errors.items()}
    result = ForwardedResponses(is_stale=snapshot.is_stale(), invalid_rows=list(errors))
    valid_rows = [row for row in range(len(requests)) if row not in errors]

    async def answer_rows(rows: list[int]) -> None:
        try:
            contents, degraded_count = await snapshot.recommend(
                [requests[row] for row in rows], get_json_response_head()
            )
        except UnavailableError:
            result.unavailable_rows += rows
        else:
            responses.update(zip(rows, contents, strict=True))
            result.degraded_count += degraded_count

    groups = snapshot.loaded.engine.group_valid_requests([requests[row] for row in valid_rows])
    await asyncio.gather(*[answer_rows([valid_rows[index] for index in group.rows]) for group in groups])
    result.responses = [responses.get(row, b"") for row in range(len(requests))]
    return result


async def _answer_batch(retriever: Retriever, request: HttpRequest) -> Content:
    forwarded = msgspec.msgpack.decode(request.body, type=ForwardedBatch)
    snapshot = await retriever.confirm_snapshot(forwarded.min_version)
    try:
        responses, degraded_count = await snapshot.recommend(forwarded.requests, get_json_response_head())
        result = ForwardedResponses(responses, degraded_count, snapshot.is_stale())
    except OverloadError:
        raise
    except (InvalidInputError, UnavailableError):
        result = await _answer_separately(snapshot, forwarded.requests)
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
