"""Client sockets that kernels read and write directly, while their requests match a pattern."""

import functools
import select
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

import numpy as np
from numpy.typing import NDArray

from coengage.jit.intrinsics import get_address
from coengage.jit.memory import fill_struct
from coengage.jit.system_calls import EVENT_SIZE
from coengage.retrieval.requests import Request
from coengage.roles.server.http.request_queue import (
    MAX_QUEUE_LENGTH,
    QUEUED_REQUEST,
    ReplyAddress,
    RequestQueue,
    create_record,
)
from coengage.roles.server.http.socket_kernels import (
    DESCRIPTOR_LIMIT,
    EVENT_CAPACITY,
    POLLER,
    RECEIVE_BYTES,
    SOCKET,
    receive_requests,
    send_responses,
)

_EVENT_MASK = select.EPOLLIN | select.EPOLLRDHUP | select.EPOLLET


class RequestTemplate:
    """A pattern, and the record from which those of the matching requests are copied."""

    def __init__(self, pattern: bytes, options: Request, min_version: int | None) -> None:
        record = create_record(ReplyAddress(0, 0, 0), options, min_version)
        self._pattern, self._prototype = pattern, np.array(record, QUEUED_REQUEST).tobytes()
        self.fields = get_address(pattern), len(pattern), get_address(self._prototype)


# Connections share their templates, which then stay in the CPU's cache.
get_template = functools.lru_cache(256)(RequestTemplate)


class DirectSockets:
    def __init__(self) -> None:
        self.epoll = select.epoll()
        self._sockets = np.zeros(DESCRIPTOR_LIMIT, SOCKET)
        self._events = np.zeros(EVENT_CAPACITY * EVENT_SIZE, np.uint8)
        self._buffer = np.zeros(RECEIVE_BYTES, np.uint8)
        self._sockets_address = self._sockets.ctypes.data
        addresses = {"events": self._events.ctypes.data, "buffer": self._buffer.ctypes.data}
        poller = fill_struct(POLLER, epoll=self.epoll.fileno(), sockets=self._sockets_address, **addresses)
        self._poller, self._poller_address = poller[0], poller.ctypes.data
        # With cold caches, a memoryview is much cheaper to read than a NumPy record. See journal/low-rates.md.
        self._unmatched_descriptor, self._next_event, self._event_count = (
            poller[name].data for name in ("unmatched_descriptor", "next_event", "event_count")
        )
        self._registrations: dict[int, tuple[RequestTemplate, Callable[[bytes], None]]] = {}
        self._executor = ThreadPoolExecutor(1)
        self._background_write: Future[bool] | None = None
        # Calls without work compile the kernels before the first request.
        receive_requests(self._poller_address, 0, 0, 0.0)
        self.write_responses(0, np.zeros((0, 2), np.int64))

    @property
    def socket_count(self) -> int:
        return len(self._registrations)

    def add_socket(
        self,
        descriptor: int,
        connection_id: int,
        counts: tuple[int, int],
        template: RequestTemplate,
        on_mismatch: Callable[[bytes], None],
    ) -> None:
        """`counts` is as in `get_counts`. `on_mismatch` gets the unmatched input, and must remove the socket."""
        self._wait_for_background_write()
        self._sockets[descriptor] = connection_id, *counts, *template.fields
        self._registrations[descriptor] = template, on_mismatch
        self.epoll.register(descriptor, _EVENT_MASK)

    def remove_socket(self, descriptor: int) -> None:
        self._wait_for_background_write()
        self.epoll.unregister(descriptor)
        self._sockets[descriptor] = 0
        del self._registrations[descriptor]

    def get_counts(self, descriptor: int) -> tuple[int, int]:
        """Return the numbers of the socket's received requests and sent responses."""
        self._wait_for_background_write()
        _, request_count, response_count, *_ = self._sockets.item(descriptor)
        return request_count, response_count

    def read_requests(self, queue: RequestQueue, arrival_time: float) -> None:
        """Append the requests that have arrived to `queue`, as far as it has space."""
        poller = self._poller
        while (free_count := MAX_QUEUE_LENGTH - queue.length) > 0:
            queue.length += receive_requests(self._poller_address, queue.end_address, free_count, arrival_time)
            if (descriptor := self._unmatched_descriptor[0]) >= 0:
                _, on_mismatch = self._registrations[descriptor]
                on_mismatch(self._buffer[poller["unmatched_start"] : poller["unmatched_end"]].tobytes())
            if self._next_event[0] >= self._event_count[0]:
                return
        # The queue is full. Have the unread sockets reported again.
        descriptors = self._events.view(np.int32).reshape(EVENT_CAPACITY, -1)[:, -2]
        for descriptor in descriptors[poller["next_event"] : poller["event_count"]].tolist():
            if descriptor in self._registrations:
                self.epoll.modify(descriptor, _EVENT_MASK)
        poller["event_count"] = 0

    def write_responses(self, records_address: int, vectors: NDArray[np.int64]) -> bool:
        """Send what is possible of the (address, size) pairs in `vectors`, in place. Return whether that was all."""
        count = len(vectors)
        return send_responses(self._sockets_address, records_address, count, get_address(vectors)) == count

    def write_in_background(self, records: NDArray[np.void], vectors: NDArray[np.int64]) -> Future[bool]:
        """Run `write_responses` in a thread.

        The event loop may write meanwhile, because only the holder of a socket's next response writes to it.
        """
        self._background_write = self._executor.submit(lambda: self.write_responses(records.ctypes.data, vectors))
        return self._background_write

    def _wait_for_background_write(self) -> None:
        if self._background_write:
            self._background_write.result()
            self._background_write = None
