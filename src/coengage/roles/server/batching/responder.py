"""Answers a batch of recommendation requests on the connections that they came from."""

import asyncio
import ctypes
import time
from collections import deque
from concurrent.futures import Future
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.core.errors import OVERLOAD_DETAIL, CoengageError, OverloadError, UnavailableError
from coengage.core.tasks import start_task
from coengage.jit.intrinsics import get_address
from coengage.retrieval.engine import RequestGroup
from coengage.roles.server.failover import ReadForwarder
from coengage.roles.server.http.connection_group import ConnectionGroup
from coengage.roles.server.http.request_queue import NO_MIN_VERSION, Batch
from coengage.roles.server.http.responses import ResponseEdit, convert_error, decode_status, encode_error_response
from coengage.roles.server.metrics import Counter
from coengage.roles.server.request_log import SLOW_SECONDS, log_response
from coengage.roles.server.retriever import Retriever, ServingSnapshot

_PATH = "/v1/recommendations"
_OVERLOAD_ERROR = OverloadError(OVERLOAD_DETAIL)


class _ShedRequests(NamedTuple):
    batch: Batch
    vectors: NDArray[np.int64]
    is_written: Future[bool]
    preceding_batch_count: int
    response: bytes  # `vectors` point into it.


def _repeat_response(response: bytes, count: int) -> NDArray[np.int64]:
    return np.full((count, 2), (get_address(response), len(response)))


def _describe_responses(responses: list[bytes]) -> NDArray[np.int64]:
    return np.array([(get_address(response), len(response)) for response in responses])


def _decode_min_version(value: int) -> int | None:
    return None if value == NO_MIN_VERSION else value


class Responder:
    def __init__(self, retriever: Retriever, clients: ConnectionGroup, forwarder: ReadForwarder) -> None:
        self._forwarder = forwarder
        self._retriever = retriever
        self._clients = clients
        self._metrics = clients.metrics
        self._shed_requests: deque[_ShedRequests] = deque()
        self._started_batch_count = self._finished_batch_count = 0
        self._metrics.record_latencies(np.zeros(0))  # Compiles its kernel before the first request.

    async def answer_batch(self, batch: Batch) -> None:
        self._started_batch_count += 1
        try:
            if self._retriever.is_lagging():
                min_versions = batch.records["min_version"]
                groups = {value: batch.select_rows(min_versions == value) for value in set(min_versions.tolist())}
                await asyncio.gather(*map(self._forward_group, groups.values(), groups))
            else:
                await self._answer_by_version(batch)
        finally:
            self._finished_batch_count += 1
            self._finish_shedding()

    def shed_batch(self, batch: Batch) -> None:
        """Refuse `batch` from another thread. A call of `answer_batch` must follow, which sends what that could not."""
        response = encode_error_response(_OVERLOAD_ERROR)
        vectors = _repeat_response(response, len(batch.records))
        is_written = self._clients.sockets.write_in_background(batch.records, vectors)
        self._shed_requests.append(_ShedRequests(batch, vectors, is_written, self._started_batch_count, response))
        self._metrics.increment(Counter.SHED_REQUESTS, len(batch.records))

    def _finish_shedding(self) -> None:
        """Send the refusals that had to wait for an earlier response on their connection, or that need Python."""
        while self._shed_requests and self._shed_requests[0].preceding_batch_count <= self._finished_batch_count:
            shed = self._shed_requests.popleft()
            shed.is_written.result()
            self._send_responses(shed.batch.records, shed.vectors, 503)

    async def _forward_group(self, batch: Batch, min_version: int) -> None:
        try:
            result = await self._forwarder.forward_batch(batch, _decode_min_version(min_version))
        except UnavailableError:
            await self._answer_by_version(batch)
            return
        vectors = _describe_responses(result.responses)
        self._send_responses(batch.records, vectors, 200)
        self._metrics.increment(Counter.FORWARDED_READS, len(vectors))
        self._metrics.increment(Counter.DEGRADED_RESPONSES, result.degraded_count)
        self._metrics.increment(Counter.STALE_RESPONSES, len(vectors) * result.is_stale)

    async def _answer_by_version(self, batch: Batch) -> None:
        """Answer together all requests that need no confirmation of the version, and the others by `min_version`."""
        min_versions = batch.records["min_version"]
        newest_snapshot, waiting_values = None, []
        for value in set(min_versions.tolist()):
            if snapshot := self._retriever.get_snapshot(_decode_min_version(value)):
                newest_snapshot = snapshot
            else:
                waiting_values.append(value)
        for value in waiting_values:
            # They wait in the background, so that an outage of etcd doesn't delay the requests that don't need it.
            start_task(self._answer_after_confirmation(batch.select_rows(min_versions == value), value))
        if newest_snapshot:
            permitted = batch.select_rows(~np.isin(min_versions, waiting_values)) if waiting_values else batch
            await self._answer_group(permitted, newest_snapshot)

    async def _answer_after_confirmation(self, batch: Batch, min_version: int) -> None:
        try:
            snapshot = await self._retriever.confirm_snapshot(_decode_min_version(min_version))
        except Exception as error:
            self._refuse_requests(batch.records, convert_error(error))
        else:
            await self._answer_group(batch, snapshot)

    async def _answer_group(self, batch: Batch, snapshot: ServingSnapshot) -> None:
        """Other shards' users are answered in the background, so that no request waits for another one's peer."""
        groups, own_shard = snapshot.loaded.engine.group_requests(batch.records), snapshot.loaded.shard
        own_groups = [group for group in groups if group.shard == own_shard]
        if len(own_groups) < len(groups):
            for group in groups:
                if group.shard != own_shard:
                    start_task(self._answer_shard_group(batch, group, snapshot))
            await asyncio.sleep(0)  # Their messages are sent first.
        for group in own_groups:
            await self._answer_shard_group(batch, group, snapshot)
        self._metrics.increment(Counter.BATCHES)

    async def _answer_shard_group(self, batch: Batch, group: RequestGroup, snapshot: ServingSnapshot) -> None:
        records = batch.records if len(group.rows) == len(batch.records) else batch.records.take(group.rows)
        try:
            responses = await snapshot.respond(group)
        except Exception as error:
            self._refuse_requests(records, convert_error(error))
        else:
            self._send_responses(records, responses.vectors, 200)
            self._metrics.increment(Counter.DEGRADED_RESPONSES, responses.degraded_count)
            self._metrics.increment(Counter.STALE_RESPONSES, len(records) * snapshot.is_stale())

    def _refuse_requests(self, records: NDArray[np.void], error: CoengageError) -> None:
        response = encode_error_response(error)
        self._send_responses(records, _repeat_response(response, len(records)), error.status)
        log_response(_PATH, error.status, b"", cause=str(error))

    def _send_responses(self, records: NDArray[np.void], vectors: NDArray[np.int64], status: int) -> None:
        """Send one response per record. `vectors` has the address and size of each."""
        shed_count = 0
        if not self._clients.sockets.write_responses(records, vectors):
            edited_responses = self._add_request_ids(records, vectors, status)
            if edited_responses:
                self._clients.sockets.write_responses(records, vectors)
            shed_count = self._write_through_transports(records, vectors, status)
        self._metrics.increment(status, len(records) - shed_count)
        self._metrics.record_latencies(records["arrival_time"])

    def _add_request_ids(self, records: NDArray[np.void], vectors: NDArray[np.int64], status: int) -> list[bytes]:
        """Point `vectors` at copies that return the requests' IDs. The caller must keep the returned copies alive."""
        responses, spans = [], records["request_id"]
        if len(rows := spans["length"].nonzero()[0]):
            request_ids = [ctypes.string_at(*span) for span in spans[rows].tolist()]
            for request_id, vector in zip(request_ids, vectors[rows].tolist(), strict=True):
                responses.append(ResponseEdit(request_id).apply_to(ctypes.string_at(*vector)))
            vectors[rows], spans["length"] = _describe_responses(responses), 0
            if (seconds := time.monotonic() - records["arrival_time"].item(rows[0])) > SLOW_SECONDS or status != 200:
                log_response(_PATH, status, request_ids[0], seconds, decode_status(responses[0])[1])
        return responses

    def _write_through_transports(self, records: NDArray[np.void], vectors: NDArray[np.int64], status: int) -> int:
        """Send what no kernel could. Return the number of responses that became refusals for lack of memory."""
        clients, shed_count = self._clients, 0
        replies = zip(records["connection_id"].tolist(), records["sequence"].tolist(), vectors.tolist(), strict=True)
        for connection_id, sequence, (address, size) in replies:
            if size and (connection := clients.connections.get(connection_id)):
                # A kernel has sent no part of a response that follows a backlog.
                if connection.has_backlog() and status == 200 and clients.read_memory.is_low():
                    connection.send_response(sequence, encode_error_response(_OVERLOAD_ERROR))
                    shed_count += 1
                else:
                    connection.send_response(sequence, ctypes.string_at(address, size))
        self._metrics.increment(503, shed_count)
        self._metrics.increment(Counter.SHED_REQUESTS, shed_count)
        return shed_count
