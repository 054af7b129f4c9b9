"""Refuses the requests of direct sockets in a thread, so that the event loop doesn't even read them.

See journal/decisions/requests/overload.md.
"""

import ctypes
import time
from collections import deque
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple, Protocol

from coengage.core.errors import OVERLOAD_DETAIL, OverloadError
from coengage.jit.arrays import copy_elements, get_array_address
from coengage.jit.atomics import compare_and_swap
from coengage.jit.intrinsics import compile_entry, compile_inline
from coengage.jit.memory import allocate_array
from coengage.jit.system_calls import EVENT_SIZE
from coengage.jit.types import Array, Bytes, Struct, UInt8
from coengage.roles.server.http.direct_sockets import DirectSockets, create_poller
from coengage.roles.server.http.request_ids import copy_with_request_ids
from coengage.roles.server.http.request_queue import (
    MAX_DECODED_INPUT_BYTES,
    MAX_INPUT_BYTES,
    MAX_INPUT_REQUESTS,
    RECORD_SIZE,
    QueueMemory,
)
from coengage.roles.server.http.responses import REQUEST_ID_PREFIX, encode_error_response
from coengage.roles.server.http.socket_kernels import (
    HELD_BY_SESSION,
    OWNED_BY_LOOP,
    OWNED_BY_THREAD,
    READABLE,
    SHED,
    Poller,
    decode_event,
    poll_sockets,
    receive_input,
    repeat_event,
    send_responses,
)

OVERLOAD_ERROR = OverloadError(OVERLOAD_DETAIL)
_MAX_REFUSAL_BYTES = 512  # Without the request ID.
_RECLAIM_INTERVAL = 50e-6


class ShedConnection(Protocol):
    def send_response(self, sequence: int, response: bytes) -> None: ...

    def handle_mismatch(self, data: bytes) -> None: ...


class _Refusals(Struct):
    """The memory of the thread."""

    poller: Poller
    request_id_prefix: Bytes
    responses: Bytes
    vectors: Array[int]
    count: int  # Of all refusals so far.


class _Remainder(NamedTuple):
    """What the event loop must do for a socket that the thread could not finish."""

    connection_id: int
    descriptor: int
    unsent_responses: list[tuple[int, bytes]]  # With their sequence numbers.
    unmatched_input: bytes


@compile_inline
def _change_owner(poller: Poller, descriptor: int, expected: int, owner: int) -> int:
    """Return the previous owner."""
    return compare_and_swap(get_array_address(poller.owners[descriptor:]), expected, owner)


@compile_entry
def _take_events(poller: Poller, count: int, shed_events: Bytes) -> int:
    """Move the `count` oldest events, and those of closed connections, to `shed_events`. Return their size."""
    size, end = 0, poller.next_event + count
    for index in range(poller.next_event, poller.event_count):
        event = poller.events[EVENT_SIZE * index :]
        flags, descriptor = decode_event(event)
        client = poller.clients[descriptor]
        if index >= end and flags == READABLE:
            continue
        # The thread must be the only user of a socket, so one with unanswered requests waits.
        is_answered = client.request_count == client.response_count and descriptor != poller.unmatched_descriptor
        if client.connection_id and is_answered and poller.owners[descriptor] == OWNED_BY_LOOP:
            copy_elements(shed_events[size:], event, EVENT_SIZE)
            size += EVENT_SIZE
            _change_owner(poller, descriptor, OWNED_BY_LOOP, SHED)
        elif client.connection_id:
            repeat_event(poller, event)
        copy_elements(event, poller.events[EVENT_SIZE * poller.next_event :], EVENT_SIZE)
        poller.next_event += 1
    return size


@compile_entry
def _refuse_requests(refusals: _Refusals, events: Bytes, start: int, response: Bytes) -> int:
    """Answer the sockets of `events[start:]` with `response`. Return the offset of one that has a remainder, or -1."""
    poller, queue, vectors = refusals.poller, refusals.poller.queue, refusals.vectors
    for offset in range(start, len(events), EVENT_SIZE):
        flags, descriptor = decode_event(events[offset:])
        if _change_owner(poller, descriptor, SHED, OWNED_BY_THREAD) != SHED:
            continue
        queue.end_row = queue.id_size = 0
        is_complete = receive_input(poller, flags, descriptor, 0.0)
        records = queue.records[: RECORD_SIZE * queue.end_row]
        for row in range(queue.end_row):
            vectors[2 * row], vectors[2 * row + 1] = get_array_address(response), len(response)
        copy_with_request_ids(records, vectors, refusals.request_id_prefix, refusals.responses)
        refusals.count += queue.end_row
        if send_responses(poller, records, vectors) < queue.end_row or not is_complete:
            poller.unmatched_descriptor = descriptor
            return offset
        _change_owner(poller, descriptor, OWNED_BY_THREAD, OWNED_BY_LOOP)
    return -1


@compile_entry
def _cancel_refusal(poller: Poller, descriptor: int) -> bool:
    """Return whether the event loop owns the socket now."""
    return _change_owner(poller, descriptor, SHED, OWNED_BY_LOOP) != OWNED_BY_THREAD


class SocketShedder:
    """A socket passes from OWNED_BY_LOOP to SHED to OWNED_BY_THREAD and back. Only its owner reads and writes it."""

    def __init__(self, sockets: DirectSockets, connections: Mapping[int, ShedConnection]) -> None:
        self._sockets, self._poller, self._connections = sockets, sockets.poller, connections
        self._owners = sockets.poller.owners.values.data
        self._shed_events = allocate_array(UInt8, len(sockets.poller.events.values))
        queue = QueueMemory(
            records=allocate_array(UInt8, MAX_INPUT_REQUESTS * RECORD_SIZE),
            ids=allocate_array(UInt8, MAX_DECODED_INPUT_BYTES),
        )
        self._refusals = _Refusals(
            poller=create_poller(queue, clients=sockets.poller.clients, owners=sockets.poller.owners),
            request_id_prefix=Array(UInt8, REQUEST_ID_PREFIX),
            responses=allocate_array(UInt8, MAX_INPUT_BYTES + MAX_INPUT_REQUESTS * _MAX_REFUSAL_BYTES),
            vectors=allocate_array(int, 2 * MAX_INPUT_REQUESTS),
        )
        self._executor = ThreadPoolExecutor(1)
        self._remainders: deque[_Remainder] = deque()
        self._submitted_count = self._finished_count = self._reported_count = 0
        # Calls without work compile the kernels before the first request.
        self.count_readable()
        self.shed_sockets(0)
        self._refuse_requests(b"")
        self._finished_count = 0
        _cancel_refusal(self._poller, 0)

    def count_readable(self) -> int:
        return poll_sockets(self._poller)

    def shed_sockets(self, count: int) -> None:
        """Refuse the requests of the `count` sockets that became readable first, and those of closed connections."""
        if size := _take_events(self._poller, count, self._shed_events):
            self._submitted_count += 1
            self._executor.submit(self._refuse_requests, self._shed_events.values[:size].tobytes())

    def is_active(self) -> bool:
        """Return whether `finish_refusals` must be called again."""
        is_running = self._finished_count < self._submitted_count
        return is_running or bool(self._remainders) or self._reported_count < self._refusals.count

    def finish_refusals(self) -> int:
        """Do what the thread has left, and return the number of its refusals since the last call."""
        self._handle_remainders()
        previous_count, self._reported_count = self._reported_count, self._refusals.count
        return self._reported_count - previous_count

    def reclaim_socket(self, descriptor: int) -> None:
        """Make the event loop the owner. That may pass input to the connection, and may end its direct mode."""
        while not _cancel_refusal(self._poller, descriptor):
            time.sleep(0 if self._remainders else _RECLAIM_INTERVAL)
            self._handle_remainders()

    def _handle_remainders(self) -> None:
        while self._remainders:
            connection_id, descriptor, unsent_responses, unmatched_input = self._remainders.popleft()
            self._owners[descriptor], connection = OWNED_BY_LOOP, self._connections[connection_id]
            for sequence, response in unsent_responses:
                connection.send_response(sequence, response)
            connection.handle_mismatch(unmatched_input)

    def _refuse_requests(self, events: bytes) -> None:
        event_array: Bytes = Array(UInt8, events)
        response: Bytes = Array(UInt8, encode_error_response(OVERLOAD_ERROR))
        start = 0
        while (offset := _refuse_requests(self._refusals, event_array, start, response)) >= 0:
            self._remainders.append(self._copy_remainder())
            start = offset + EVENT_SIZE
        self._finished_count += 1

    def _copy_remainder(self) -> _Remainder:
        poller = self._refusals.poller
        descriptor, row_count = poller.unmatched_descriptor, poller.queue.end_row
        connection_id, _, request_count, *_ = poller.clients.values.item(descriptor)
        vectors = self._refusals.vectors.values[: 2 * row_count].reshape(-1, 2).tolist()
        unsent_responses = [
            (sequence, b"" if size == HELD_BY_SESSION else ctypes.string_at(address, size))
            for sequence, (address, size) in enumerate(vectors, request_count - row_count)
            if size
        ]
        unmatched_input = poller.buffer.values[poller.unmatched_start : poller.unmatched_end].tobytes()
        return _Remainder(connection_id, descriptor, unsent_responses, unmatched_input)
