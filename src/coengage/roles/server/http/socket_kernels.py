"""Kernels that receive requests from sockets and send responses to them.

See journal/decisions/requests/request-path.md.
"""

import select

from coengage.jit.arrays import as_uint32, get_array_address
from coengage.jit.intrinsics import compile_entry, compile_helper, compile_inline
from coengage.jit.system_calls import EPOLL_CTL_MOD, EVENT_SIZE, SEND_FLAGS, epoll_ctl, epoll_wait, recv, send, writev
from coengage.jit.types import Array, Bytes, Struct
from coengage.roles.server.http.match_kernels import Client, Template, match_requests
from coengage.roles.server.http.openssl import MAX_RECORD_BYTES, decrypt_input, encrypt_output, return_output
from coengage.roles.server.http.request_queue import (
    MAX_DECODED_INPUT_BYTES,
    RECORD_SIZE,
    REPLY_OFFSET,
    QueueMemory,
    view_reply,
)

_EVENT_DATA_OFFSET = EVENT_SIZE - 8
_MAX_VECTOR_COUNT = 1024  # IOV_MAX
READABLE = select.EPOLLIN
EVENT_MASK = select.EPOLLIN | select.EPOLLRDHUP | select.EPOLLET
OWNED_BY_LOOP, SHED, OWNED_BY_THREAD = range(3)  # See shedding.py.
ALL_READ, HAS_MORE_EVENTS = -1, -2
HELD_BY_SESSION = -1  # The size in the vector of a response whose unsent end is already encrypted.


class Poller(Struct):
    epoll: int
    clients: Array[Client]  # By file descriptor. An unused one has `connection_id` 0.
    owners: Array[int]  # By file descriptor.
    events: Bytes
    next_event: int  # The events from here to `event_count` remain from the last epoll_wait call.
    event_count: int
    buffer: Bytes
    buffer_client: Client  # For input that Python has read.
    ciphertext: Bytes
    unmatched_descriptor: int  # No socket is read until the caller has handled this one, and has reset it to 0.
    unmatched_start: int
    unmatched_end: int
    queue: QueueMemory


@compile_inline
def decode_event(event: Bytes) -> tuple[int, int]:
    """Return the flags and the descriptor."""
    return int(as_uint32(event)[0]), int(as_uint32(event[_EVENT_DATA_OFFSET:])[0])


@compile_helper
def repeat_event(poller: Poller, event: Bytes) -> None:
    """Have a later epoll_wait call report the socket again, if it is still readable."""
    as_uint32(event)[0] = EVENT_MASK
    epoll_ctl(poller.epoll, EPOLL_CTL_MOD, decode_event(event)[1], get_array_address(event))


@compile_entry
def poll_sockets(poller: Poller) -> int:
    """Return the number of remaining events, oldest first. Fetch new ones if none remains."""
    if poller.next_event >= poller.event_count:
        count = epoll_wait(poller.epoll, get_array_address(poller.events), len(poller.events) // EVENT_SIZE, 0)
        poller.next_event, poller.event_count = 0, max(count, 0)
    return poller.event_count - poller.next_event


@compile_helper
def receive_input(poller: Poller, flags: int, descriptor: int, arrival_time: float) -> bool:
    """Append the socket's matching requests to the queue. Return False if the event loop must take the socket."""
    client, max_size = poller.clients[descriptor], len(poller.buffer) - MAX_RECORD_BYTES
    size = max(0, recv(descriptor, get_array_address(poller.buffer), max_size, 0))
    # Events are edge-triggered, so a socket that may have more to read, or its end, must go to the event loop.
    is_drained = 0 < size < max_size and flags == READABLE
    if client.tls_session:
        size, is_data = decrypt_input(client.tls_session, poller.buffer, size)
        is_drained &= is_data
    matched_size = match_requests(client, poller.buffer[:size], poller.queue, arrival_time)
    poller.unmatched_start, poller.unmatched_end = matched_size, size
    return matched_size == size and is_drained


@compile_entry
def receive_requests(poller: Poller, free_count: int, arrival_time: float) -> int:
    """Append the requests of readable sockets to the queue, until `free_count` is reached or its `ids` are nearly full.

    Return ALL_READ, HAS_MORE_EVENTS, or the descriptor of a socket that has failed, closed or sent unmatched input.
    """
    if poller.unmatched_descriptor:
        return poller.unmatched_descriptor
    queue = poller.queue
    end_row = queue.end_row + free_count
    poll_sockets(poller)
    while poller.next_event < poller.event_count:
        if queue.end_row >= end_row or queue.id_size > len(queue.ids) - MAX_DECODED_INPUT_BYTES:
            return HAS_MORE_EVENTS
        event = poller.events[EVENT_SIZE * poller.next_event :]
        poller.next_event += 1
        flags, descriptor = decode_event(event)
        if poller.clients[descriptor].connection_id == 0:  # It was removed after the epoll_wait call.
            continue
        if poller.owners[descriptor] != OWNED_BY_LOOP:
            repeat_event(poller, event)
        elif not receive_input(poller, flags, descriptor, arrival_time):
            poller.unmatched_descriptor = descriptor
            return descriptor
    return ALL_READ


@compile_entry
def set_template(poller: Poller, descriptor: int, template: Template) -> None:
    poller.clients[descriptor].template = template


@compile_entry
def match_buffer(
    poller: Poller, size: int, template: Template, connection_id: int, sequence: int, arrival_time: float
) -> int:
    """Append the leading requests of `poller.buffer[:size]` to the queue, and return their size."""
    client = poller.buffer_client
    client.template, client.connection_id, client.request_count = template, connection_id, sequence
    return match_requests(client, poller.buffer[:size], poller.queue, arrival_time)


@compile_helper
def _count_sendable(client: Client, records: Bytes) -> int:
    """Return the number of leading `records` that are the client's next responses, and need no request ID added."""
    max_count = min(len(records) // RECORD_SIZE, _MAX_VECTOR_COUNT)
    for row in range(max_count):
        reply = view_reply(records, RECORD_SIZE * row + REPLY_OFFSET)
        is_next = reply.connection_id == client.connection_id and reply.sequence == client.response_count + row
        if not is_next or len(reply.request_id):
            return row
    return max_count


@compile_helper
def _advance_vectors(vectors: Array[int], size: int) -> int:
    """Remove the first `size` bytes from the (address, size) pairs in `vectors`, and return how many became empty."""
    for index in range(0, len(vectors), 2):
        step = min(size, vectors[index + 1])
        vectors[index] += step
        vectors[index + 1] -= step
        size -= step
        if vectors[index + 1]:
            return index // 2
    return len(vectors) // 2


@compile_helper
def _send_encrypted(client: Client, vectors: Array[int], buffer: Bytes) -> int:
    """Return the number of complete responses."""
    for index in range(0, len(vectors), 2):
        size = encrypt_output(client.tls_session, vectors[index], vectors[index + 1], buffer)
        if size == 0:
            return index // 2
        sent_size = max(0, send(client.descriptor, get_array_address(buffer), size, SEND_FLAGS))
        if sent_size < size:
            return_output(client.tls_session, buffer[sent_size:size])
            vectors[index + 1] = HELD_BY_SESSION
            return index // 2
        vectors[index + 1] = 0
    return len(vectors) // 2


@compile_helper
def _send_plain(client: Client, vectors: Array[int]) -> int:
    """Return the number of complete responses."""
    if len(vectors) == 2:
        size = send(client.descriptor, vectors[0], vectors[1], SEND_FLAGS)
    else:
        size = writev(client.descriptor, get_array_address(vectors), len(vectors) // 2)
    return _advance_vectors(vectors, max(0, size))


@compile_entry
def send_responses(poller: Poller, records: Bytes, vectors: Array[int]) -> int:
    """Send each record's response, and advance its `struct iovec` in `vectors` past the sent bytes.

    Return the number of complete responses. One that is out of order, or not for one of the clients, is skipped.
    """
    row = sent_count = 0
    while row < len(records) // RECORD_SIZE:
        descriptor = view_reply(records, RECORD_SIZE * row + REPLY_OFFSET).descriptor
        client = poller.clients[descriptor % len(poller.clients)]
        count = _count_sendable(client, records[RECORD_SIZE * row :])
        own_vectors = vectors[2 * row : 2 * (row + count)]
        row += max(1, count)
        if count == 0:
            continue
        if client.tls_session:
            complete_count = _send_encrypted(client, own_vectors, poller.ciphertext)
        else:
            complete_count = _send_plain(client, own_vectors)
        client.response_count += complete_count
        sent_count += complete_count
    return sent_count
