"""Answers the requests that direct.py leaves, because they may wait for other servers or for etcd."""

import asyncio
import functools
from collections import defaultdict
from collections.abc import Mapping

from coengage.core.errors import InvalidInputError, UnavailableError
from coengage.core.rows import Buffer
from coengage.core.slots import compute_slot, get_shard_slots
from coengage.core.tasks import start_task
from coengage.retrieval.attributes.names import find_name_errors
from coengage.retrieval.engine import RequestGroup
from coengage.retrieval.requests import MAX_BATCH_SIZE
from coengage.roles.server.batching.sender import ResponseSender
from coengage.roles.server.http.connection_group import ConnectionGroup
from coengage.roles.server.http.request_queue import NO_MIN_VERSION, Batch
from coengage.roles.server.http.responses import convert_error, decode_status
from coengage.roles.server.http.shedding import OVERLOAD_ERROR
from coengage.roles.server.reads.failover import ReadForwarder
from coengage.roles.server.reads.retriever import Retriever, ServingSnapshot
from coengage.roles.server.runtime.metrics import Counter
from coengage.roles.server.shards.call import ShardCall
from coengage.roles.server.shards.peer import SentMessage

_MAX_WAITING_REQUESTS = 4 * MAX_BATCH_SIZE  # For the answers of one other shard.


def _decode_min_version(value: int) -> int | None:
    return None if value == NO_MIN_VERSION else value


class Responder:
    def __init__(self, retriever: Retriever, clients: ConnectionGroup, forwarder: ReadForwarder) -> None:
        self._retriever, self._forwarder = retriever, forwarder
        self._sender, self._metrics = ResponseSender(clients), clients.metrics
        self.forwarded_share = 0.0  # Of the latest batch.
        self.running_count = 0  # Of the batches for which further batches should wait.
        self._waiting_counts: dict[int, int] = defaultdict(int)  # By shard.

    def answer_batch(self, batch: Batch) -> None:
        if self._retriever.should_forward_reads():
            self.running_count += 1
            start_task(self._forward_batch(batch))
        else:
            self._answer_by_version(batch)

    async def _forward_batch(self, batch: Batch) -> None:
        forwards = [
            self._forward_requests(requests, value, is_own_shard)
            for value in batch.list_min_versions()
            for is_own_shard, requests in self._split_own_users(batch.select_min_versions([value]), value).items()
        ]
        try:
            await asyncio.gather(*forwards)
        finally:
            self.running_count -= 1

    def _split_own_users(self, batch: Batch, min_version: int) -> dict[bool, Batch]:
        """Return the requests by whether this server can rank them, if no other replica of its shard is current."""
        if not (snapshot := self._retriever.get_snapshot(_decode_min_version(min_version))):
            return {False: batch}
        slots, rows = get_shard_slots(snapshot.loaded.shard, snapshot.loaded.manifest.shard_count), defaultdict(list)
        for row, user_id in enumerate(batch.list_user_ids()):
            rows[bool(user_id) and compute_slot(user_id) in slots].append(row)
        return {is_own_shard: batch.select_rows(rows[is_own_shard]) for is_own_shard in rows}

    async def _forward_requests(self, batch: Batch, min_version: int, is_own_shard: bool = False) -> None:
        try:
            result = await self._forwarder.forward_batch(batch, _decode_min_version(min_version), is_own_shard)
        except UnavailableError:
            self._answer_by_version(batch, may_forward=False)
            return
        self._metrics.increment(Counter.FORWARDED_READS, batch.size - len(result.unavailable_rows))
        responses = result.responses
        if result.unavailable_rows:
            self._answer_by_version(batch.select_rows(result.unavailable_rows), may_forward=False)
        if failed_rows := {*result.invalid_rows, *result.unavailable_rows}:
            errors = {row: InvalidInputError(decode_status(responses[row])[1]) for row in result.invalid_rows}
            self._refuse_invalid_rows(batch, errors)
            rows = [row for row in range(batch.size) if row not in failed_rows]
            batch, responses = batch.select_rows(rows), [responses[row] for row in rows]
        if batch.size:
            self._sender.send_copies(batch, responses)
        self._count_flags(result.degraded_count, batch.size * result.is_stale)

    def _answer_by_version(self, batch: Batch, may_forward: bool = True) -> None:
        """Answer together all requests that need no confirmation of the version, and the others by `min_version`."""
        newest_snapshot, waiting_values = None, []
        for value in batch.list_min_versions():
            if snapshot := self._retriever.get_snapshot(_decode_min_version(value)):
                newest_snapshot = snapshot
            else:
                waiting_values.append(value)
        for value in waiting_values:
            # They wait in the background, so that an outage of etcd doesn't delay the requests that don't need it.
            start_task(self._answer_after_confirmation(batch.select_min_versions([value]), value, may_forward))
        if newest_snapshot:
            if waiting_values:
                batch = batch.select_min_versions(set(batch.list_min_versions()) - set(waiting_values))
            self._answer_from_snapshot(batch, newest_snapshot)

    async def _answer_after_confirmation(self, batch: Batch, min_version: int, may_forward: bool) -> None:
        try:
            snapshot = await self._retriever.confirm_snapshot(_decode_min_version(min_version))
        except Exception as error:
            if may_forward and self._retriever.is_between_versions():  # It has waited for the switch.
                await self._forward_requests(batch, min_version)
            else:
                self._sender.refuse_requests(batch, convert_error(error))
        else:
            self._answer_from_snapshot(batch, snapshot)

    def _answer_from_snapshot(self, batch: Batch, snapshot: ServingSnapshot) -> None:
        """Each shard's group is answered when its reply arrives, so that no request waits for another one's peer."""
        engine, own_shard = snapshot.loaded.engine, snapshot.loaded.shard
        self._metrics.increment(Counter.BATCHES)
        groups = engine.group_requests(batch.records)
        if engine.has_unknown_name():
            errors = find_name_errors(engine.shard.live.attributes, batch.list_requests())
            batch = self._refuse_invalid_rows(batch, errors)
            groups = engine.group_requests(batch.records)
        remote_count = sum([len(group.rows) for group in groups if group.shard != own_shard])
        self.forwarded_share = remote_count / max(batch.size, 1)
        for group in sorted(groups, key=lambda group: group.shard == own_shard):  # The messages are sent first.
            requests = batch if len(groups) == 1 else batch.select_rows(group.rows)
            if group.shard == own_shard:
                self._answer_group(requests, group, snapshot)
            else:
                self.forward_group(requests, group, snapshot)

    def forward_group(
        self, batch: Batch, group: RequestGroup, snapshot: ServingSnapshot, sent: SentMessage | None = None
    ) -> None:
        """Answer another shard's requests, whose message a kernel may have `sent`."""
        if sent or self._waiting_counts[group.shard] < _MAX_WAITING_REQUESTS:
            self._waiting_counts[group.shard] += batch.size
            snapshot.send_group(group, functools.partial(self._answer_from_call, batch, group, snapshot), sent)
        else:
            self._sender.refuse_requests(batch, OVERLOAD_ERROR)

    def _refuse_invalid_rows(self, batch: Batch, errors: Mapping[int, InvalidInputError]) -> Batch:
        """Return the other requests."""
        for row, error in errors.items():
            self._sender.refuse_requests(batch.select_rows([row]), error)
        return batch.select_rows(row for row in range(batch.size) if row not in errors)

    def _answer_from_call(self, batch: Batch, group: RequestGroup, snapshot: ServingSnapshot, call: ShardCall) -> None:
        self._waiting_counts[group.shard] -= batch.size
        if call.error:
            self._sender.refuse_requests(batch, convert_error(call.error))
        else:
            self._answer_group(batch, group, snapshot, call.reply, call.is_lagging)

    def _answer_group(
        self,
        batch: Batch,
        group: RequestGroup,
        snapshot: ServingSnapshot,
        reply: Buffer | None = None,
        is_peer_lagging: bool = False,
    ) -> None:
        engine = snapshot.loaded.engine
        try:
            degraded_count = engine.respond(group, snapshot.create_http_envelope(is_peer_lagging), reply)
        except Exception as error:
            self._sender.refuse_requests(batch, convert_error(error))
        else:
            self._sender.send_responses(batch, engine.vectors, 200)
            self._count_flags(degraded_count, batch.size * snapshot.is_stale())

    def _count_flags(self, degraded_count: int, stale_count: int) -> None:
        if degraded_count or stale_count:
            self._metrics.increment(Counter.DEGRADED_RESPONSES, degraded_count)
            self._metrics.increment(Counter.STALE_RESPONSES, stale_count)
