"""Answers the reads that lagging servers forward (failover.py), on connections that PeerTransport authenticated."""

import msgspec

from coengage.core.errors import CoengageError
from coengage.events.schema import MAX_BODY_BYTES
from coengage.roles.server.app.routes import ROUTES
from coengage.roles.server.failover import BATCH_PATH, LAGGING_STATUS, PROBE_PATH, ForwardedBatch, ForwardedResponses
from coengage.roles.server.http.connection import Admission, HttpConnection
from coengage.roles.server.http.parser import HttpRequest
from coengage.roles.server.http.responses import Content, HttpError, get_json_response_head
from coengage.roles.server.http.route import Route, RouteTable
from coengage.roles.server.reads import ReadRunner
from coengage.roles.server.retriever import Retriever


async def _answer_probe(retriever: Retriever) -> None:
    if retriever.lacks_memory():  # The prober may have seen the switch to this server's version first.
        await retriever.confirm_snapshot(None)


async def _answer_batch(retriever: Retriever, request: HttpRequest) -> Content:
    forwarded = msgspec.msgpack.decode(request.body, type=ForwardedBatch)
    snapshot = await retriever.confirm_snapshot(forwarded.min_version)
    result = ForwardedResponses(
        *await snapshot.recommend(forwarded.requests, get_json_response_head()), snapshot.is_stale()
    )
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
        needs_confirmation = request.path == PROBE_PATH and self._retriever.lacks_memory()
        if self._retriever.should_forward_reads() and not needs_confirmation:
            raise HttpError(LAGGING_STATUS, "this server forwards its reads too")
        connection.stream_response(sequence, request, self._reads.answer_read(_PEER_ROUTES.get_route(request), request))

    def record_refusal(self, request: HttpRequest | None, error: CoengageError) -> None:
        """The forwarding server counts the response that its client gets."""
