"""Writes the responses of queued requests to the connections that they came from, and counts them."""

import ctypes
import time

import numpy as np
from numpy.typing import NDArray

from coengage.core.errors import CoengageError, OverloadError
from coengage.jit.intrinsics import get_address
from coengage.jit.types import Array, UInt8
from coengage.roles.server.http.connection_group import ConnectionGroup
from coengage.roles.server.http.request_ids import RequestIdWriter
from coengage.roles.server.http.request_queue import ARRIVAL_TIME_OFFSET, RECORD_SIZE, Batch
from coengage.roles.server.http.responses import decode_status, encode_error_response
from coengage.roles.server.http.shedding import OVERLOAD_ERROR
from coengage.roles.server.http.socket_kernels import HELD_BY_SESSION
from coengage.roles.server.runtime.metrics import Counter
from coengage.roles.server.runtime.request_log import SLOW_SECONDS, log_response

_PATH = "/v1/recommendations"


def _repeat_response(response: bytes, count: int) -> Array[int]:
    return Array(int, np.full((count, 2), (get_address(response), len(response))))


def _describe_responses(responses: list[bytes]) -> Array[int]:
    return Array.convert(int, [(get_address(response), len(response)) for response in responses])


class ResponseSender:
    def __init__(self, clients: ConnectionGroup) -> None:
        self._clients, self._metrics = clients, clients.metrics
        self._request_ids = RequestIdWriter()
        self._metrics.record_latencies(Array(UInt8, b""), 1, 0)  # Compiles its kernel before the first request.

    def finish_shedding(self) -> None:
        """Complete and count the refusals of the shedding thread."""
        if count := self._clients.shedder.finish_refusals():
            self._metrics.increment(OVERLOAD_ERROR.status, count)
            self._metrics.increment(Counter.SHED_REQUESTS, count)
            log_response(_PATH, OVERLOAD_ERROR.status, b"", cause=OVERLOAD_ERROR.args[0])

    def send_copies(self, batch: Batch, responses: list[bytes]) -> None:
        self.send_responses(batch, _describe_responses(responses), 200)

    def refuse_requests(self, batch: Batch, error: CoengageError) -> None:
        response = encode_error_response(error)
        self.send_responses(batch, _repeat_response(response, batch.size), error.status)
        self._metrics.increment(Counter.SHED_REQUESTS, batch.size * isinstance(error, OverloadError))
        log_response(_PATH, error.status, b"", cause=str(error))

    def send_responses(self, batch: Batch, vectors: Array[int], status: int) -> None:
        """Send one response per record. `vectors` starts with the address and size of each."""
        shed_count = 0
        if not self._clients.sockets.write_responses(batch, vectors):
            has_request_ids = self._add_request_ids(batch, vectors, status)
            if not (has_request_ids and self._clients.sockets.write_responses(batch, vectors)):
                pairs = vectors.values.reshape(-1, 2)[: batch.size]
                shed_count = self._write_through_transports(batch.records, pairs, status)
        self._metrics.increment(status, batch.size - shed_count)
        self._metrics.record_latencies(batch.data, RECORD_SIZE, ARRIVAL_TIME_OFFSET)

    def _add_request_ids(self, batch: Batch, vectors: Array[int], status: int) -> bool:
        """Return whether any request has an ID. Log the first such request if it was slow or is refused."""
        records = batch.records
        rows = records["request_id"]["length"].nonzero()[0]
        if not len(rows):
            return False
        record = records[rows[0]]
        if (seconds := time.monotonic() - float(record["arrival_time"])) > SLOW_SECONDS or status != 200:
            response = ctypes.string_at(*vectors.values.reshape(-1, 2)[rows[0]].tolist())
            request_id = ctypes.string_at(*record["request_id"].tolist())
            log_response(_PATH, status, request_id, seconds, decode_status(response)[1])
        self._request_ids.add_request_ids(batch.data, vectors)
        return True

    def _write_through_transports(self, records: NDArray[np.void], vectors: NDArray[np.int64], status: int) -> int:
        """Send what no kernel could. Return the number of responses that became refusals for lack of memory."""
        clients, shed_count = self._clients, 0
        replies = zip(records["connection_id"].tolist(), records["sequence"].tolist(), vectors.tolist(), strict=True)
        for connection_id, sequence, (address, size) in replies:
            if size and (connection := clients.connections.get(connection_id)):
                # A kernel has sent no part of a response that follows a backlog.
                if connection.has_backlog() and status == 200 and clients.read_memory.is_low():
                    connection.send_response(sequence, encode_error_response(OVERLOAD_ERROR))
                    shed_count += 1
                else:
                    connection.send_response(
                        sequence, b"" if size == HELD_BY_SESSION else ctypes.string_at(address, size)
                    )
        self._metrics.increment(503, shed_count)
        self._metrics.increment(Counter.SHED_REQUESTS, shed_count)
        return shed_count
