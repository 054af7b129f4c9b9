"""Answers or forwards requests in kernels, from the sockets to the sockets.

See journal/decisions/requests/direct-responses.md.
"""

from typing import Any

from coengage.jit.calls import get_machine_code
from coengage.retrieval.engine import Engine
from coengage.retrieval.local_responses import rank_message
from coengage.roles.server.batching.forwarded_calls import ForwardedCalls
from coengage.roles.server.batching.peer_kernels import receive_frames, send_replies
from coengage.roles.server.batching.permit_kernels import is_valid
from coengage.roles.server.batching.sender import ResponseSender
from coengage.roles.server.batching.slice_kernels import NO_PERMIT, SLICE_LENGTH, Slice, finish_slice, start_slice
from coengage.roles.server.http.connection_group import ConnectionGroup
from coengage.roles.server.reads.retriever import Retriever

DIRECT_KERNELS: tuple[Any, ...] = (rank_message, start_slice, finish_slice, receive_frames, send_replies, is_valid)


def compile_direct_kernels() -> None:
    for kernel in DIRECT_KERNELS:
        get_machine_code(kernel)


class DirectResponder:
    """Handles the requests that need no decision of Python, and leaves all others in the queue."""

    def __init__(self, retriever: Retriever, clients: ConnectionGroup, calls: ForwardedCalls) -> None:
        self._versions, self._calls = retriever.versions, calls
        self._queue, self._sender = clients.sockets.queue, ResponseSender(clients)
        self._state = Slice(calls=calls.memory)
        self._arrival_count, self._has_concurrency = 0, False
        self.forwarded_share = 0.0  # Of the recent requests.

    def answer_readable(self, arrival_time: float) -> bool:
        """Read the sockets while the queue is empty. Return whether that gave requests, and all were handled."""
        if self._queue.length or not (loaded := self._versions.get(self._calls.version)):
            return False
        if (count := self._handle_slice(loaded.engine, 0, arrival_time)) <= 0:
            self._queue.adopt_records()
            return False
        self._arrival_count += count
        self._has_concurrency |= count > 1
        return True

    def answer_queued(self, max_count: int) -> int:
        """Handle about `max_count` of the queue's first requests or fewer, and return their number."""
        total_count = 0
        while self._queue.length and total_count < max_count:
            count = self._handle_queued_slice()
            if count == NO_PERMIT and self._calls.renew_permit():
                count = self._handle_queued_slice()
            if count <= 0:
                break
            total_count += count
        return total_count

    def take_arrivals(self) -> tuple[int, bool]:
        """Return how many requests `answer_readable` has handled since the last call, and whether any overlapped."""
        arrivals, self._arrival_count, self._has_concurrency = (self._arrival_count, self._has_concurrency), 0, False
        return arrivals

    def _handle_queued_slice(self) -> int:
        loaded = self._versions.get(self._calls.version)
        return self._handle_slice(loaded.engine, self._queue.length, 0.0) if loaded else NO_PERMIT

    def _handle_slice(self, engine: Engine, queue_length: int, arrival_time: float) -> int:
        steps = engine.local_steps
        count, own_count = get_machine_code(start_slice)(self._state, steps, queue_length, arrival_time)
        if count <= 0:
            return count
        if own_count < count:
            self._calls.links.flush_links()
        if own_count:
            get_machine_code(rank_message)(steps, steps.message)
        is_sent = get_machine_code(finish_slice)(self._state, steps, queue_length == 0)
        if not is_sent:
            self._queue.adopt_records()
            self._sender.send_responses(self._queue.pop_batch(count).select_rows(range(own_count)), engine.vectors, 200)
        elif queue_length:
            self._queue.pop_batch(count)
        if own_count < count:
            self._calls.adopt_unsent_calls()
        self.forwarded_share += (count - own_count - count * self.forwarded_share) / (2 * SLICE_LENGTH)
        return count
