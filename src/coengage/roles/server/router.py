"""Sends each request to the batcher, the engine or the main process."""

import time
from collections.abc import AsyncGenerator
from typing import Literal

from coengage.events.schema import MAX_BODY_BYTES
from coengage.roles.server.batching.batcher import Batcher
from coengage.roles.server.http.access import AccessPolicy
from coengage.roles.server.http.connection import HttpConnection
from coengage.roles.server.http.parameters import (
    ListOptions,
    RecommendationBody,
    RecommendationQuery,
    SimilarItemsQuery,
    SimilarUsersQuery,
    encode_id,
    parse_body,
    parse_query,
)
from coengage.roles.server.http.parser import HttpRequest
from coengage.roles.server.http.problems import HttpError, convert_error, encode_error_response, encode_json_response
from coengage.roles.server.http.proxy import ApplicationProxy
from coengage.roles.server.metrics import Counter, SharedMetrics
from coengage.roles.server.retriever import Retriever

MAX_RETRIEVAL_BODY_BYTES = 2 << 20
_RETRIEVAL_METHODS = {
    "/v1/recommendations": ("GET", "POST"),
    "/v1/similar-items": ("GET",),
    "/v1/similar-users": ("GET",),
}


class Router:
    def __init__(
        self,
        access: AccessPolicy,
        retriever: Retriever,
        batcher: Batcher,
        proxy: ApplicationProxy,
        metrics: SharedMetrics,
    ) -> None:
        self._access = access
        self._retriever = retriever
        self._proxy = proxy
        self._metrics = metrics
        self._batcher = batcher

    def admit_request(self, request: HttpRequest) -> int:
        self._access.check_access(request.path, request.headers)
        return MAX_RETRIEVAL_BODY_BYTES if request.path in _RETRIEVAL_METHODS else MAX_BODY_BYTES

    def handle_request(self, request: HttpRequest, connection: HttpConnection, sequence: int) -> None:
        methods = _RETRIEVAL_METHODS.get(request.path)
        try:
            if methods is None:
                connection.send_response(sequence, self._proxy.forward_request(request, connection.has_client_closed))
            elif request.method not in methods:
                raise HttpError(405, f"method {request.method} is not allowed", f"allow: {', '.join(methods)}\r\n")
            elif request.path == "/v1/recommendations":
                parameters = _parse_recommendation(request)
                arguments = parameters.to_request(), parameters.min_version
                connection.learn_template(request, *arguments)
                self._batcher.submit_request(connection.get_reply_address(sequence), *arguments)
            else:
                connection.send_response(sequence, self._find_similar(*_parse_similarity(request)))
        except Exception as error:
            response = self._encode_error(error)
            if request.method == "HEAD":
                response = response[: response.index(b"\r\n\r\n") + 4]
            connection.send_response(sequence, response)

    async def _find_similar(
        self, namespace: Literal["items", "users"], node_id: bytes, options: ListOptions
    ) -> AsyncGenerator[bytes, None]:
        arrival_time = time.monotonic()
        try:
            snapshot = await self._retriever.confirm_snapshot(options.min_version)
            result = await snapshot.find_similar(namespace, node_id, options.count)
            response = encode_json_response(result)
            self._metrics.increment(200)
            self._metrics.increment(Counter.STALE_RESPONSES, result["stale"])
        except Exception as error:
            response = self._encode_error(error)
        self._metrics.record_latency(arrival_time)
        yield response

    def _encode_error(self, error: Exception) -> bytes:
        refusal = convert_error(error)
        self._metrics.increment(refusal.status)
        return encode_error_response(refusal)


def _parse_recommendation(request: HttpRequest) -> RecommendationQuery | RecommendationBody:
    if request.method == "GET":
        return parse_query(request.query, RecommendationQuery)
    if request.query:
        raise HttpError(400, "POST /v1/recommendations takes its parameters in the JSON body, not in the query")
    return parse_body(request.body, RecommendationBody)


def _parse_similarity(request: HttpRequest) -> tuple[Literal["items", "users"], bytes, ListOptions]:
    if request.path == "/v1/similar-items":
        item_query = parse_query(request.query, SimilarItemsQuery)
        return "items", encode_id(item_query.item_id, "item_id"), item_query
    user_query = parse_query(request.query, SimilarUsersQuery)
    return "users", encode_id(user_query.user_id, "user_id"), user_query
