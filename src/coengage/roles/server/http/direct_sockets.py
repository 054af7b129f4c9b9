"""Client sockets that kernels read and write directly, while their requests match a pattern."""

import select
import time
from collections.abc import Callable
from typing import Any

from coengage.jit.memory import allocate_array
from coengage.jit.system_calls import EVENT_SIZE
from coengage.jit.types import Array, UInt8
from coengage.retrieval.requests import Request
from coengage.roles.server.http.match_kernels import Client, Template
from coengage.roles.server.http.openssl import OUTPUT_CAPACITY
from coengage.roles.server.http.request_queue import (
    MAX_INPUT_BYTES,
    MAX_QUEUE_LENGTH,
    Batch,
    QueueMemory,
    RequestQueue,
    create_batch,
)
from coengage.roles.server.http.socket_kernels import (
    ALL_READ,
    EVENT_MASK,
    HAS_MORE_EVENTS,
    Poller,
    match_buffer,
    receive_requests,
    send_responses,
    set_template,
)

DESCRIPTOR_LIMIT = 1 << 16
_EVENT_CAPACITY = 1 << 14


def create_poller(queue: QueueMemory, **fields: Any) -> Poller:
    buffer, ciphertext = allocate_array(UInt8, MAX_INPUT_BYTES), allocate_array(UInt8, OUTPUT_CAPACITY)
    return Poller(queue=queue, buffer=buffer, ciphertext=ciphertext, **fields)


class DirectSockets:
    def __init__(self) -> None:
        self.epoll, self.queue = select.epoll(), RequestQueue()
        self.poller = create_poller(
            self.queue.memory,
            epoll=self.epoll.fileno(),
            clients=allocate_array(Client, DESCRIPTOR_LIMIT),
            owners=allocate_array(int, DESCRIPTOR_LIMIT),
            events=allocate_array(UInt8, _EVENT_CAPACITY * EVENT_SIZE),
            buffer_client=Client(descriptor=DESCRIPTOR_LIMIT),
        )
        self._clients, self._buffer = self.poller.clients.values, self.poller.buffer.values.data
        self._registrations: dict[int, tuple[Template, Callable[[bytes], None]]] = {}
        # Calls without work compile the kernels before the first request.
        template = Template()
        set_template(self.poller, 0, template)
        self.match_input(b"", template, 0, 0)
        self.read_requests(0.0)
        self.write_responses(create_batch([]), allocate_array(int, 0))
        create_batch([Request()]).list_min_versions()

    @property
    def socket_count(self) -> int:
        return len(self._registrations)

    def add_socket(
        self,
        descriptor: int,
        connection_id: int,
        counts: tuple[int, int],
        template: Template,
        on_mismatch: Callable[[bytes], None],
        tls_session: int = 0,
    ) -> None:
        """`counts` is as in `get_counts`. `on_mismatch` gets the unmatched input, and must remove the socket."""
        self._clients[descriptor] = connection_id, descriptor, *counts, tls_session, 0
        set_template(self.poller, descriptor, template)
        self._registrations[descriptor] = template, on_mismatch
        self.epoll.register(descriptor, EVENT_MASK)

    def remove_socket(self, descriptor: int) -> None:
        self.epoll.unregister(descriptor)
        self._clients[descriptor] = 0
        del self._registrations[descriptor]

    def get_counts(self, descriptor: int) -> tuple[int, int]:
        """Return the numbers of the socket's received requests and sent responses."""
        _, _, request_count, response_count, *_ = self._clients.item(descriptor)
        return request_count, response_count

    def read_requests(self, arrival_time: float) -> None:
        """Append the requests that have arrived to the queue. If that fills, a later call reads the other sockets."""
        poller, queue = self.poller, self.queue
        while queue.length < MAX_QUEUE_LENGTH:
            result = receive_requests(poller, MAX_QUEUE_LENGTH - queue.length, arrival_time)
            queue.adopt_records()
            if result == ALL_READ:
                return
            if result != HAS_MORE_EVENTS:
                poller.unmatched_descriptor = 0
                _, on_mismatch = self._registrations[result]
                on_mismatch(self._buffer[poller.unmatched_start : poller.unmatched_end].tobytes())

    def match_input(self, data: bytes, template: Template, connection_id: int, sequence: int) -> tuple[int, bytes]:
        """Append the leading requests of `data` that match `template` to the queue. Return their count and the rest."""
        queue, initial_length = self.queue, self.queue.length
        if len(data) > MAX_INPUT_BYTES or initial_length >= MAX_QUEUE_LENGTH:
            return 0, data
        self._buffer[: len(data)] = data
        size = match_buffer(self.poller, len(data), template, connection_id, sequence, time.monotonic())
        queue.adopt_records()
        return queue.length - initial_length, data[size:]

    def write_responses(self, batch: Batch, vectors: Array[int]) -> bool:
        """Send what is possible of the (address, size) pairs in `vectors`, in place. Return whether that was all."""
        return send_responses(self.poller, batch.data, vectors) == batch.size
