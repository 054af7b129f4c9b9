"""Answers requests in one kernel call, from the sockets to the sockets.

See journal/decisions/requests/direct-responses.md.
"""

import functools
import time
from collections.abc import Callable
from typing import Any

from coengage.core.clock import CLOCK_ID, read_clock
from coengage.jit.arrays import get_array_address
from coengage.jit.compile import get_declared_types
from coengage.jit.intrinsics import compile_entry, compile_helper
from coengage.jit.memory import allocate_array
from coengage.jit.system_calls import clock_gettime
from coengage.jit.types import Array, Bytes, Struct, UInt8
from coengage.retrieval.local_responses import NOT_LOCAL, LocalSteps, respond_locally
from coengage.retrieval.requests import Envelope
from coengage.roles.server.batching.sender import ResponseSender
from coengage.roles.server.http.connection_group import ConnectionGroup
from coengage.roles.server.http.request_queue import ARRIVAL_TIME_OFFSET, RECORD_SIZE, REPLY_OFFSET, view_reply
from coengage.roles.server.http.responses import get_json_response_head
from coengage.roles.server.http.socket_kernels import ALL_READ, Poller, receive_requests, send_responses
from coengage.roles.server.reads.retriever import Retriever
from coengage.roles.server.runtime.metrics import BATCH_COLUMN, DEGRADED_COLUMN, add_latencies
from coengage.roles.server.versions.state import encode_state

_SLICE_LENGTH = 64  # The responses of this many requests stay in the CPU's cache until they are sent.
_MAX_PERMIT_SECONDS = 0.25  # Bounds the age of the Date header, and the delay of the batcher's observations.
_NO_PERMIT = -1


class DirectState(Struct):
    poller: Poller
    metrics: Array[int]
    timespec: Array[int]
    # The permit: `version` may answer without flags until `deadline`, unless the server's ServingState changes.
    version: int
    deadline: float
    permitted_state: Bytes
    serving_state: Bytes
    is_sent: bool  # All responses of the last slice.
    # Of the requests that `DirectResponder.take_arrivals` has not returned yet.
    arrival_count: int
    has_concurrency: bool


@compile_helper
def _read_seconds(state: DirectState, clock_id: int) -> float:
    clock_gettime(clock_id, get_array_address(state.timespec))
    return state.timespec[0] + 1e-9 * state.timespec[1]


@compile_helper
def _has_permit(state: DirectState) -> bool:
    is_unchanged = True
    for index in range(len(state.permitted_state)):
        is_unchanged &= state.permitted_state[index] == state.serving_state[index]
    return is_unchanged and _read_seconds(state, CLOCK_ID) < state.deadline


@compile_helper
def _answer_records(state: DirectState, steps: LocalSteps, records: Bytes) -> int:
    if not _has_permit(state):  # The version must be current after the requests have arrived.
        return _NO_PERMIT
    for offset in range(REPLY_OFFSET, len(records), RECORD_SIZE):
        if view_reply(records, offset).min_version > state.version:
            return 0
    degraded_count = respond_locally(steps, records, RECORD_SIZE)
    if degraded_count == NOT_LOCAL:
        return 0
    count = len(records) // RECORD_SIZE
    state.is_sent = send_responses(state.poller, records, steps.writer.vectors) == count
    state.metrics[BATCH_COLUMN] += 1
    state.metrics[DEGRADED_COLUMN] += degraded_count
    if state.is_sent:
        state.metrics[200] += count
        now = _read_seconds(state, time.CLOCK_MONOTONIC)
        add_latencies(state.metrics, records, RECORD_SIZE, ARRIVAL_TIME_OFFSET, now)
    return count


@compile_entry
def _answer_slice(state: DirectState, steps: LocalSteps, queue_length: int, arrival_time: float) -> int:
    """Answer the queue's first requests, and return their number or _NO_PERMIT.

    An empty queue is first filled from the sockets. It is empty again if all those requests' responses were sent.
    """
    queue, length = state.poller.queue, queue_length
    start_row, id_size = queue.end_row - queue_length, queue.id_size
    if queue_length == 0:
        is_complete = receive_requests(state.poller, _SLICE_LENGTH, arrival_time) == ALL_READ
        length = queue.end_row - start_row
        if not (is_complete and 0 < length <= _SLICE_LENGTH):
            return 0
    records = queue.records[RECORD_SIZE * start_row :][: RECORD_SIZE * min(length, _SLICE_LENGTH)]
    count = _answer_records(state, steps, records)
    if queue_length == 0 and count > 0:
        state.arrival_count += count
        state.has_concurrency |= count > 1
        if state.is_sent:
            queue.end_row, queue.id_size = start_row, id_size
    return count


DIRECT_KERNELS: tuple[Any, ...] = (_answer_slice,)


@functools.cache  # Compiling takes a lock that all processes of the machine share.
def compile_direct_kernel() -> Callable[[DirectState, LocalSteps, int, float], int]:
    """Return the machine code of `_answer_slice`. Calling that skips numba's dispatch by argument types."""
    return _answer_slice.compile(get_declared_types(_answer_slice))  # type: ignore[attr-defined]


class DirectResponder:
    """Answers the own shard's users while the server is healthy. It leaves all other requests in the queue."""

    def __init__(self, retriever: Retriever, clients: ConnectionGroup) -> None:
        self._retriever, self._versions, self._version = retriever, retriever.versions, 0
        self._queue, self._sender = clients.sockets.queue, ResponseSender(clients)
        self._state = DirectState(
            poller=clients.sockets.poller,
            metrics=clients.metrics.row_array,
            timespec=allocate_array(int, 2),
            serving_state=Array(UInt8, retriever.serving_state.memory),
        )

    def answer_readable(self, arrival_time: float) -> bool:
        """Read the sockets while the queue is empty. Return whether that gave requests, and all were answered."""
        if self._queue.length or not (loaded := self._versions.get(self._version)):
            return False
        count = self._answer_slice(self._state, loaded.engine.local_steps, 0, arrival_time)
        if count > 0 and self._state.is_sent:
            return True
        self._queue.adopt_records()
        if count > 0:
            self._sender.send_responses(self._queue.pop_batch(count), loaded.engine.vectors, 200)
        return count > 0

    def answer_queued(self, max_count: int) -> int:
        """Answer about `max_count` of the queue's first requests or fewer, and return their number."""
        total_count = 0
        while self._queue.length and total_count < max_count:
            count = self._answer_queued_slice()
            if count == _NO_PERMIT and self._renew_permit():
                count = self._answer_queued_slice()
            if count <= 0:
                break
            total_count += count
        return total_count

    def take_arrivals(self) -> tuple[int, bool]:
        """Return how many requests `answer_readable` has answered since the last call, and whether any overlapped."""
        state = self._state
        arrivals, state.arrival_count, state.has_concurrency = (state.arrival_count, state.has_concurrency), 0, False
        return arrivals

    def _answer_queued_slice(self) -> int:
        if not (loaded := self._versions.get(self._version)):
            return _NO_PERMIT
        count = self._answer_slice(self._state, loaded.engine.local_steps, self._queue.length, 0.0)
        if count > 0:
            batch = self._queue.pop_batch(count)
            if not self._state.is_sent:
                self._sender.send_responses(batch, loaded.engine.vectors, 200)
        return count

    def _renew_permit(self) -> bool:
        snapshot, now, state = self._retriever.get_snapshot(None), read_clock(), self._state
        if not snapshot or (seconds := snapshot.get_healthy_seconds()) <= 0:
            return False
        self._answer_slice = compile_direct_kernel()
        self._version = state.version = snapshot.state.version
        state.deadline = now + min(seconds, _MAX_PERMIT_SECONDS)
        state.permitted_state = Array(UInt8, encode_state(snapshot.state))
        snapshot.loaded.engine.set_local_envelope(Envelope(self._version, http_head=get_json_response_head()))
        return True
