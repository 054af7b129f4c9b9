"""Groups recommendation requests into batches, and sheds those that exceed the process's capacity."""

import asyncio
import math
import time

import numpy as np

from coengage.core.errors import OVERLOAD_DETAIL, OverloadError
from coengage.retrieval.requests import MAX_BATCH_SIZE, Request
from coengage.roles.server.batching.direct import DirectResponder
from coengage.roles.server.batching.interval import BatchInterval
from coengage.roles.server.batching.peer_turns import PeerTurns
from coengage.roles.server.batching.responder import Responder
from coengage.roles.server.batching.sender import ResponseSender
from coengage.roles.server.batching.slice_kernels import SLICE_LENGTH
from coengage.roles.server.http.connection_group import ConnectionGroup
from coengage.roles.server.http.request_queue import MAX_QUEUE_LENGTH, ReplyAddress
from coengage.roles.server.http.shedding import OVERLOAD_ERROR
from coengage.roles.server.runtime.admission import MAX_WAIT_SECONDS, AdmissionRule, compute_max_wait

_MAX_RUNNING_BATCHES = 2
_OVERLOAD_BATCH_COUNT = 4  # An overloaded queue is served in this many batches, between which other work runs.
_STALL_SECONDS = 0.03
# The longest interval between batches at a moderate CPU utilization, without and with messages to other shards.
_LOCAL_INTERVAL, _REMOTE_INTERVAL = 0.002, 0.008
_MIN_FORWARDED_SHARE = 0.25


class Batcher:
    """Without load, it reads sockets when they become readable. Under load, once or twice per interval."""

    def __init__(
        self,
        clients: ConnectionGroup,
        direct: DirectResponder,
        responder: Responder,
        peers: PeerTurns,
        interval: BatchInterval,
    ) -> None:
        self._connections, self._sockets = clients.connections, clients.sockets
        clients.on_queued_requests = self._request_cycle
        self._direct, self._responder, self._peers = direct, responder, peers
        self._shedder, self._sender = clients.shedder, ResponseSender(clients)
        self._admission = AdmissionRule(compute_max_wait(clients.config.max_batch_delay))
        self._loop = asyncio.get_running_loop()
        self._interval = interval
        self._queue = clients.sockets.queue
        self._read_at = self._checked_at = self._interval_start = 0.0
        self._is_watching = self._is_scheduled = False
        self._watch_sockets(True)

    def submit_request(self, address: ReplyAddress, request: Request, min_version: int | None) -> None:
        if self._queue.length >= MAX_QUEUE_LENGTH:
            raise OverloadError(OVERLOAD_DETAIL)
        self._queue.append_request(address, request, min_version)
        self._request_cycle()

    def is_too_late(self, waiting_since: float) -> bool:
        """Return whether a request must be refused that has waited outside the queue since that monotonic time."""
        return self._admission.is_overloaded(now := time.monotonic()) and now - waiting_since > MAX_WAIT_SECONDS

    def _request_cycle(self) -> None:
        if not self._is_scheduled:
            self._is_scheduled = True
            self._read_at = time.monotonic()
            self._loop.call_soon(self._run_cycle)

    def _watch_sockets(self, is_watching: bool) -> None:
        if is_watching and not self._is_watching:
            self._loop.add_reader(self._sockets.epoll.fileno(), self._handle_readable)
        elif self._is_watching and not is_watching:
            self._loop.remove_reader(self._sockets.epoll.fileno())
        self._is_watching = is_watching

    def _handle_readable(self) -> None:
        if not self._is_scheduled:
            self._read_at = time.monotonic()
            if self._answer_readable(self._read_at):
                self._peers.follow_batcher(math.inf)
            else:
                self._is_scheduled = True
                self._run_cycle()

    def _answer_readable(self, now: float) -> bool:
        """Return whether one kernel call could replace `_run_cycle`."""
        if now - self._checked_at > _STALL_SECONDS or not self._direct.answer_readable((self._read_at + now) / 2):
            return False
        self._read_at = self._checked_at = now
        return True

    def _read_requests(self) -> None:
        now = time.monotonic()
        if self._admission.is_overloaded(now):
            length = self._queue.length + self._shedder.count_readable()
            self._shedder.shed_sockets(self._admission.count_excess(length, now))
        self._sockets.read_requests(arrival_time=(self._read_at + now) / 2)
        self._read_at = now
        if now - self._checked_at > _STALL_SECONDS:
            self._backdate_arrivals(now)
        self._checked_at = now

    def _backdate_arrivals(self, now: float) -> None:
        """Count the wait in the sockets as latency, if this process was stalled rather than idle.

        The socket that became readable first tells the longest wait, and the other arrivals are spread over it.
        """
        records = self._queue.get_records()
        if len(records) and (connection := self._connections.get(records["connection_id"][0])):
            times = np.linspace(now - connection.measure_input_age(), now, len(records), endpoint=False)
            records["arrival_time"] = np.minimum(records["arrival_time"], times)

    def _finish_first_half(self, interval_end: float) -> None:
        self._read_requests()
        self._loop.call_later(interval_end - time.monotonic(), self._finish_interval)

    def _finish_interval(self) -> None:
        early_count, previous_read_at = self._queue.length, self._read_at
        self._read_requests()
        count = self._queue.length
        late_share = (self._read_at - previous_read_at) / (self._read_at - self._interval_start)
        is_full = count > MAX_BATCH_SIZE or count == self._sockets.socket_count
        self._interval.observe_interval(count, count - early_count, late_share, is_full)
        self._dispatch_requests()

    def _finish_unobserved_interval(self) -> None:
        if self._answer_readable(time.monotonic()):
            self._schedule_cycle()
        else:
            self._run_cycle()

    def _run_cycle(self) -> None:
        self._read_requests()
        self._dispatch_requests()

    def _dispatch_requests(self) -> None:
        queue, responder, now = self._queue, self._responder, self._read_at
        self._sender.finish_shedding()
        # The excess of a burst, of pipelined requests, and of the requests that Python has parsed.
        if excess_count := self._admission.count_excess(queue.length, now):
            self._sender.refuse_requests(queue.pop_batch(excess_count), OVERLOAD_ERROR)
        try:
            if queue.length and responder.running_count < _MAX_RUNNING_BATCHES:
                self._answer_batch(now)
        finally:
            self._schedule_cycle()

    def _answer_batch(self, now: float) -> None:
        queue, responder = self._queue, self._responder
        self._interval.observe_arrivals(*self._direct.take_arrivals())
        self._interval.observe_batch(now, queue.length, responder.running_count > 0)
        admission, length, started_at = self._admission, queue.length, time.monotonic()
        batch_count = _OVERLOAD_BATCH_COUNT if admission.is_overloaded(now) else 1
        max_count = min(max(admission.capacity // batch_count, SLICE_LENGTH), MAX_BATCH_SIZE)
        remaining_count = min(length, max_count) - self._direct.answer_queued(max_count)
        if remaining_count > 0:
            responder.answer_batch(queue.pop_batch(remaining_count))
        admission.record_service(length - queue.length, started_at, time.monotonic(), queue.length > 0)
        forwarded_share = (responder if remaining_count > 0 else self._direct).forwarded_share
        self._interval.set_limit(_REMOTE_INTERVAL if forwarded_share > _MIN_FORWARDED_SHARE else _LOCAL_INTERVAL)

    def _schedule_cycle(self) -> None:
        # Watching the sockets again takes Linux time in proportion to their number, so a busy process polls instead.
        is_polling = self._queue.length > 0 or self._admission.is_overloaded(self._read_at) or self._shedder.is_active()
        seconds, interval_end = self._interval.seconds, math.inf
        self._is_scheduled = is_polling or seconds > 0
        self._watch_sockets(not self._is_scheduled)
        if is_polling:
            can_start = self._queue.length and self._responder.running_count < _MAX_RUNNING_BATCHES
            self._loop.call_later(0 if can_start else 0.001, self._run_cycle)
        elif seconds:
            # Intervals end at multiples of the system time. All servers then exchange their messages together,
            # so that no message waits while its receiver ranks a batch.
            delay = seconds / 4 + -(time.time() + seconds / 4) % seconds
            self._interval_start, interval_end = self._read_at, time.monotonic() + delay
            if self._interval.start_interval():
                self._loop.call_later(delay / 2, self._finish_first_half, interval_end)
            else:
                self._loop.call_later(delay, self._finish_unobserved_interval)
        self._peers.follow_batcher(interval_end)
