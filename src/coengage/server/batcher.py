"""Groups recommendation requests into batches, and sheds those that exceed the process's capacity."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from typing import NamedTuple

from coengage.retrieval.requests import Request
from coengage.server.batch_delay import BatchDelay
from coengage.server.metrics import Counter, SharedMetrics
from coengage.server.problems import JSON_RESPONSE_HEAD, HttpError, convert_error, encode_error_response
from coengage.server.retriever import Retriever, Snapshot
from coengage.server.tasks import start_task

BATCH_SIZE = 256
_MAX_RUNNING_REQUESTS = 4 * BATCH_SIZE
# A burst may fill the long queue. A queue that has not been empty for _OVERLOAD_SECONDS is kept short.
_BURST_QUEUE_LENGTH = 8192
_OVERLOAD_QUEUE_LENGTH = 2 * BATCH_SIZE
_OVERLOAD_SECONDS = 0.25
_OVERLOAD_RESPONSE = encode_error_response(HttpError(503, "the server is overloaded"))


class QueuedRequest(NamedTuple):
    request: bytes | Request
    min_version: int | None
    arrival_time: float
    send_response: Callable[[int, bytes], None]
    sequence: int


class Batcher:
    def __init__(self, retriever: Retriever, metrics: SharedMetrics) -> None:
        self._retriever = retriever
        self._metrics = metrics
        self._loop = asyncio.get_running_loop()
        self._delay = BatchDelay(retriever.config.max_batch_delay)
        self._queue: list[QueuedRequest] = []
        self._nonempty_since = 0.0
        self._running_count = 0
        self._timer: asyncio.Handle | None = None

    def submit(
        self, request: bytes | Request, min_version: int | None, respond: Callable[[int, bytes], None], sequence: int
    ) -> None:
        """Queue `request`. `respond` is called with `sequence` and the HTTP response."""
        now, length = time.monotonic(), len(self._queue)
        if length == 0:
            self._nonempty_since = now
            self._schedule_batch(self._delay.seconds)
        elif length == BATCH_SIZE - 1:
            self._schedule_batch(0)
        elif length >= (
            _OVERLOAD_QUEUE_LENGTH if now - self._nonempty_since > _OVERLOAD_SECONDS else _BURST_QUEUE_LENGTH
        ):
            self._metrics.increment(Counter.SHED_REQUESTS)
            self._metrics.increment(503)
            respond(sequence, _OVERLOAD_RESPONSE)
            return
        self._queue.append(QueuedRequest(request, min_version, now, respond, sequence))

    def _schedule_batch(self, delay: float) -> None:
        if self._timer:
            self._timer.cancel()
        self._timer = self._loop.call_later(delay, self._start_batch)

    def _start_batch(self) -> None:
        self._timer = None
        if self._running_count >= _MAX_RUNNING_REQUESTS:
            return
        batch, self._queue = self._queue[:BATCH_SIZE], self._queue[BATCH_SIZE:]
        if len(batch) < BATCH_SIZE:
            self._delay.observe_batch([entry.arrival_time for entry in batch], self._running_count > 0)
        if self._queue:
            self._schedule_batch(0)
        self._running_count += len(batch)
        self._dispatch_batch(batch)

    def _dispatch_batch(self, batch: list[QueuedRequest]) -> None:
        """Start one task for the requests that can be answered now, and one per `min_version` that must wait."""
        groups = defaultdict(list)
        for entry in batch:
            groups[entry.min_version].append(entry)
        permitted, newest_snapshot = [], None
        for min_version, group in groups.items():
            if snapshot := self._retriever.get_snapshot(min_version):
                permitted += group
                newest_snapshot = snapshot
            else:
                start_task(self._answer_batch(group, None))
        if permitted:
            start_task(self._answer_batch(permitted, newest_snapshot))

    async def _answer_batch(self, batch: Sequence[QueuedRequest], snapshot: Snapshot | None) -> None:
        requests, min_versions, arrival_times, senders, sequences = zip(*batch, strict=True)
        try:
            snapshot = snapshot or await self._retriever.confirm_snapshot(min_versions[0])
            responses, degraded_count = await snapshot.recommend(requests, JSON_RESPONSE_HEAD)
            self._metrics.increment(200, len(batch))
            self._metrics.increment(Counter.DEGRADED_RESPONSES, degraded_count)
            self._metrics.increment(Counter.STALE_RESPONSES, len(batch) * snapshot.is_stale())
        except Exception as error:
            refusal = convert_error(error)
            responses = [encode_error_response(refusal)] * len(batch)
            self._metrics.increment(refusal.status, len(batch))
        for send_response, sequence, response in zip(senders, sequences, responses, strict=True):
            send_response(sequence, response)
        self._metrics.increment(Counter.BATCHES)
        self._metrics.record_latencies(sorted(arrival_times))
        self._running_count -= len(batch)
        if self._queue and self._timer is None:
            self._schedule_batch(0)
