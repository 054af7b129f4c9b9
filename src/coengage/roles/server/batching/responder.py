"""Answers the requests that direct.py leaves, in tasks, because they may wait for other servers or for etcd."""

import asyncio
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable

import numpy as np

from coengage.core.errors import UnavailableError
from coengage.core.tasks import start_task
from coengage.retrieval.engine import RequestGroup
from coengage.retrieval.requests import MAX_BATCH_SIZE
from coengage.roles.server.batching.sender import OVERLOAD_ERROR, ResponseSender
from coengage.roles.server.failover import ReadForwarder
from coengage.roles.server.http.connection_group import ConnectionGroup
from coengage.roles.server.http.request_queue import NO_MIN_VERSION, Batch
from coengage.roles.server.http.responses import convert_error
from coengage.roles.server.metrics import Counter
from coengage.roles.server.retriever import Retriever, ServingSnapshot

# The longest interval between batches at a moderate CPU utilization, without and with messages to other shards.
LOCAL_INTERVAL, _REMOTE_INTERVAL = 0.002, 0.008
_MAX_WAITING_REQUESTS = 4 * MAX_BATCH_SIZE  # For the answers of one other shard.


def _decode_min_version(value: int) -> int | None:
    return None if value == NO_MIN_VERSION else value


class Responder:
    def __init__(self, retriever: Retriever, clients: ConnectionGroup, forwarder: ReadForwarder) -> None:
        self._retriever, self._forwarder = retriever, forwarder
        self._sender, self._metrics = ResponseSender(clients), clients.metrics
        self.interval_limit = LOCAL_INTERVAL  # For batches like the latest.
        self.running_count = 0  # Of the tasks for which further batches should wait.
        self._finished_count = 0
        self._shed_batches: deque[tuple[int, Callable[[], None]]] = deque()  # With the `_finished_count` to wait for.
        self._waiting_counts: dict[int, int] = defaultdict(int)  # By shard.

    def answer_batch(self, batch: Batch) -> None:
        if self._retriever.is_lagging():
            self._start_running(self._forward_batch(batch))
        else:
            self._answer_by_version(batch)

    def shed_batch(self, batch: Batch) -> None:
        """Refuse `batch`. A call of `finish_shedding` must follow."""
        self._shed_batches.append((self._finished_count + self.running_count, self._sender.start_shedding(batch)))

    def finish_shedding(self) -> None:
        """Send the refusals that had to wait for an earlier response on their connection, or that need Python."""
        while self._shed_batches and self._shed_batches[0][0] <= self._finished_count:
            self._shed_batches.popleft()[1]()

    def _start_running(self, work: Awaitable[None]) -> None:
        async def run_work() -> None:
            try:
                await work
            finally:
                self.running_count -= 1
                self._finished_count += 1
                self.finish_shedding()

        self.running_count += 1
        start_task(run_work())

    async def _forward_batch(self, batch: Batch) -> None:
        groups = {
            value: batch.select_rows(batch.records["min_version"] == value) for value in batch.list_min_versions()
        }
        await asyncio.gather(*map(self._forward_requests, groups.values(), groups))

    async def _forward_requests(self, batch: Batch, min_version: int) -> None:
        try:
            result = await self._forwarder.forward_batch(batch, _decode_min_version(min_version))
        except UnavailableError:
            self._answer_by_version(batch)
            return
        self._sender.send_copies(batch, result.responses)
        self._metrics.increment(Counter.FORWARDED_READS, batch.size)
        self._count_flags(result.degraded_count, batch.size * result.is_stale)

    def _answer_by_version(self, batch: Batch) -> None:
        """Answer together all requests that need no confirmation of the version, and the others by `min_version`."""
        newest_snapshot, waiting_values = None, []
        for value in batch.list_min_versions():
            if snapshot := self._retriever.get_snapshot(_decode_min_version(value)):
                newest_snapshot = snapshot
            else:
                waiting_values.append(value)
        for value in waiting_values:
            # They wait in the background, so that an outage of etcd doesn't delay the requests that don't need it.
            start_task(self._answer_after_confirmation(batch.select_rows(batch.records["min_version"] == value), value))
        if newest_snapshot:
            if waiting_values:
                batch = batch.select_rows(~np.isin(batch.records["min_version"], waiting_values))
            self._answer_from_snapshot(batch, newest_snapshot)

    async def _answer_after_confirmation(self, batch: Batch, min_version: int) -> None:
        try:
            snapshot = await self._retriever.confirm_snapshot(_decode_min_version(min_version))
        except Exception as error:
            self._sender.refuse_requests(batch, convert_error(error))
        else:
            self._answer_from_snapshot(batch, snapshot)

    def _answer_from_snapshot(self, batch: Batch, snapshot: ServingSnapshot) -> None:
        engine = snapshot.loaded.engine
        self.interval_limit = _REMOTE_INTERVAL if engine.needs_rounds else LOCAL_INTERVAL
        self._metrics.increment(Counter.BATCHES)
        self._answer_by_shard(batch, snapshot)

    def _answer_by_shard(self, batch: Batch, snapshot: ServingSnapshot) -> None:
        """Other shards' users are answered in the background, so that no request waits for another one's peer."""
        groups, own_shard = snapshot.loaded.engine.group_requests(batch.records), snapshot.loaded.shard
        if 4 * sum(len(group.rows) for group in groups if group.shard != own_shard) > batch.size:
            self.interval_limit = _REMOTE_INTERVAL
        for group in sorted(groups, key=lambda group: group.shard == own_shard):  # The messages are sent first.
            requests = batch if len(groups) == 1 else batch.select_rows(group.rows)
            if group.shard == own_shard:
                self._start_running(self._answer_group(requests, group, snapshot))
            elif self._waiting_counts[group.shard] < _MAX_WAITING_REQUESTS:
                start_task(self._answer_group(requests, group, snapshot))
            else:
                self._sender.refuse_requests(requests, OVERLOAD_ERROR)

    async def _answer_group(self, batch: Batch, group: RequestGroup, snapshot: ServingSnapshot) -> None:
        self._waiting_counts[group.shard] += len(group.rows)
        try:
            responses = await snapshot.respond(group)
        except Exception as error:
            self._sender.refuse_requests(batch, convert_error(error))
        else:
            self._send_responses(batch, responses.degraded_count, snapshot)
        finally:
            self._waiting_counts[group.shard] -= len(group.rows)

    def _send_responses(self, batch: Batch, degraded_count: int, snapshot: ServingSnapshot) -> None:
        """Send the engine's latest responses."""
        self._sender.send_responses(batch, snapshot.loaded.engine.vectors, 200)
        self._count_flags(degraded_count, batch.size * snapshot.is_stale())

    def _count_flags(self, degraded_count: int, stale_count: int) -> None:
        if degraded_count or stale_count:
            self._metrics.increment(Counter.DEGRADED_RESPONSES, degraded_count)
            self._metrics.increment(Counter.STALE_RESPONSES, stale_count)
