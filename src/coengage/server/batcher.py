"""Groups recommendation requests into batches, and sheds those that exceed the process's capacity."""

import asyncio
import time

from coengage.core.errors import UnavailableError
from coengage.retrieval.requests import MAX_BATCH_SIZE, Request
from coengage.server.batch_interval import BatchInterval
from coengage.server.direct_sockets import DirectSockets
from coengage.server.request_queue import MAX_QUEUE_LENGTH, Batch, ReplyAddress, RequestQueue
from coengage.server.responder import OVERLOAD_DETAIL, Responder
from coengage.server.tasks import start_task

_MAX_RUNNING_REQUESTS = 2 * MAX_BATCH_SIZE
# A burst may wait for long. Once the queue has not been empty for _OVERLOAD_SECONDS, its delay is limited.
_OVERLOAD_SECONDS = 0.25
_OVERLOAD_QUEUE_DELAY = 0.025


class Batcher:
    """Without load, it reads sockets when they become readable. Under load, it reads them twice per interval."""

    def __init__(self, sockets: DirectSockets, responder: Responder, max_interval: float) -> None:
        self._sockets = sockets
        self._responder = responder
        self._loop = asyncio.get_running_loop()
        self._interval = BatchInterval(max_interval)
        self._queue = RequestQueue()
        self._running_count = 0
        self._read_at = self._emptied_at = 0.0
        self._is_watching = self._is_scheduled = False
        self._watch_sockets(True)

    def submit_request(self, address: ReplyAddress, request: Request, min_version: int | None) -> None:
        if self._queue.length >= MAX_QUEUE_LENGTH:
            raise UnavailableError(OVERLOAD_DETAIL)
        self._queue.append_request(address, request, min_version)
        if not self._is_scheduled:
            self._is_scheduled = True
            self._read_at = self._emptied_at = time.monotonic()
            self._loop.call_soon(self._run_cycle)

    def _watch_sockets(self, is_watching: bool) -> None:
        if is_watching and not self._is_watching:
            self._loop.add_reader(self._sockets.epoll.fileno(), self._handle_readable)
        elif self._is_watching and not is_watching:
            self._loop.remove_reader(self._sockets.epoll.fileno())
        self._is_watching = is_watching

    def _handle_readable(self) -> None:
        if not self._is_scheduled:
            self._is_scheduled = True
            self._read_at = self._emptied_at = time.monotonic()
            self._run_cycle()

    def _read_requests(self) -> None:
        now = time.monotonic()
        self._sockets.read_requests(self._queue, arrival_time=(self._read_at + now) / 2)
        self._read_at = now

    def _finish_first_half(self, interval_end: float) -> None:
        self._read_requests()
        self._loop.call_later(interval_end - time.monotonic(), self._run_cycle, True)

    def _run_cycle(self, ends_interval: bool = False) -> None:
        queue, interval = self._queue, self._interval
        early_count, previous_read_at = queue.length, self._read_at
        self._read_requests()
        if ends_interval:
            late_share = (self._read_at - previous_read_at) / (self._read_at - self._emptied_at)
            is_full = queue.length > MAX_BATCH_SIZE or queue.length + self._running_count == self._sockets.socket_count
            interval.observe_interval(queue.length, queue.length - early_count, late_share, is_full)
        if queue.length:
            interval.observe_batch(self._read_at, queue.length, self._running_count > 0)
            self._start_batch()
        self._is_scheduled = queue.length > 0 or interval.seconds > 0
        self._watch_sockets(not self._is_scheduled)
        if queue.length:
            self._loop.call_later(0 if self._running_count < _MAX_RUNNING_REQUESTS else 0.001, self._run_cycle)
            return
        self._emptied_at = self._read_at
        if seconds := interval.seconds:
            # Intervals end at multiples of the system time. All servers then exchange their messages together,
            # which takes fewer wakeups, and no message waits while its receiver ranks a batch.
            delay = seconds / 4 + -(time.time() + seconds / 4) % seconds
            self._loop.call_later(delay / 2, self._finish_first_half, time.monotonic() + delay)

    def _start_batch(self) -> None:
        queue, now = self._queue, self._read_at
        batch = queue.pop_batch(MAX_BATCH_SIZE if self._running_count < _MAX_RUNNING_REQUESTS else 0)
        shed_batch = None
        if now - self._emptied_at > _OVERLOAD_SECONDS and (count := queue.count_older(now - _OVERLOAD_QUEUE_DELAY)):
            shed_batch = queue.pop_batch(count)
        self._running_count += len(batch.records)
        start_task(self._answer_batch(batch, shed_batch))

    async def _answer_batch(self, batch: Batch, shed_batch: Batch | None) -> None:
        try:
            if len(batch.records):
                await self._responder.answer_batch(batch)
        finally:
            self._running_count -= len(batch.records)
        if shed_batch:  # On a pipelined connection, these responses follow those of `batch`.
            self._responder.shed_batch(shed_batch)
