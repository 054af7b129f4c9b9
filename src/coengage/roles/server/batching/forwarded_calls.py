"""The calls that kernels send. One that is late, refused or lost becomes a ShardCall, which alone repeats messages."""

import asyncio
import ctypes
import math

import numpy as np
from numpy.typing import NDArray

from coengage.core.clock import read_clock
from coengage.core.slots import SLOT_COUNT
from coengage.jit.memory import allocate_array
from coengage.jit.types import Array, UInt8
from coengage.retrieval.engine import RequestGroup
from coengage.roles.server.batching.forward_kernels import CALL_BYTES, FIRST_CALL_ID, MAX_CALL_COUNT, Call, Calls
from coengage.roles.server.batching.permit import PermitIssuer
from coengage.roles.server.batching.responder import Responder
from coengage.roles.server.http.request_queue import Batch
from coengage.roles.server.reads.retriever import Retriever, ServingSnapshot
from coengage.roles.server.shards.link import LinkGroup
from coengage.roles.server.shards.peer import SentMessage

_CHOICE_INTERVAL = 0.1
_HEDGE_MARGIN = 0.002  # A reply can wait for this long before its link is polled.


class ForwardedCalls:
    def __init__(self, retriever: Retriever, links: LinkGroup, permits: PermitIssuer, responder: Responder) -> None:
        self._retriever, self._shards, self.links = retriever, retriever.shards, links
        self._permits, self._responder, self._state = permits, responder, permits.state
        self.memory = Calls(
            outlet=permits.outlet,
            links=links.memory,
            table=allocate_array(Call, MAX_CALL_COUNT),
            memory=allocate_array(UInt8, MAX_CALL_COUNT * CALL_BYTES),
            next_id=FIRST_CALL_ID,
            reply_counts=allocate_array(int, SLOT_COUNT),
        )
        self._table, self._reply_counts = self.memory.table.values, self.memory.reply_counts.values
        self.version, self._chosen_at = 0, -math.inf
        self.timeout = self._shards.hedge_delay.seconds + _HEDGE_MARGIN
        links.adopt_calls = lambda descriptor: self._adopt_calls(self._table["descriptor"] == descriptor)

    def renew_permit(self) -> bool:
        if not self._permits.renew_permit():
            return False
        if self._permits.state.version != self.version:
            self.adopt_all_calls()
            self.links.clear_candidates()
        self._state = self._permits.state
        self.version = self.memory.version = self._state.version
        return True

    def adopt_unsent_calls(self) -> None:
        if self.memory.unsent_count:
            self.memory.unsent_count = 0
            self._adopt_calls(self._table["descriptor"] == 0)

    def finish_turn(self, oldest_sent_at: float) -> None:
        """Call this after the links were read, so that no call is late because this process was."""
        if (now := read_clock()) - oldest_sent_at > self.timeout:
            self._adopt_calls(now - self._table["sent_at"] > self.timeout)
        if now - self._chosen_at > _CHOICE_INTERVAL:
            self._chosen_at = now
            for shard in self._reply_counts.nonzero()[0].tolist():
                self._choose_candidates(shard)

    def adopt_all_calls(self) -> None:
        """Call this before their version is released."""
        self._adopt_calls(np.ones(MAX_CALL_COUNT, np.bool_))

    def _choose_candidates(self, shard: int) -> None:
        self._reply_counts[shard] = 0
        self.links.set_candidates(shard, self._shards.list_candidates(self.version, shard))
        self.memory.hedge_delay = seconds = self._shards.hedge_delay.seconds
        self.timeout = seconds + _HEDGE_MARGIN

    def _adopt_calls(self, is_selected: NDArray[np.bool_]) -> None:
        for index in np.logical_and(is_selected, self._table["call_id"]).nonzero()[0].tolist():
            call_id, descriptor, shard, sent_at, records, request_ids, message = self._table.item(index)
            self._table["call_id"][index] = 0
            self.memory.active_count -= 1
            sent_message = None
            if descriptor:
                link = self.links.links[descriptor]
                link.state.outstanding_count -= 1
                sent_message = SentMessage(link, call_id, sent_at)
            batch = _copy_batch(records, request_ids)
            group = RequestGroup(shard, range(batch.size), ctypes.string_at(*message))
            self._responder.forward_group(batch, group, ServingSnapshot(self._retriever, self._state), sent_message)
            asyncio.get_running_loop().call_soon(self._choose_candidates, shard)  # After the reply, if it has arrived.


def _copy_batch(records: tuple[int, int], request_ids: tuple[int, int]) -> Batch:
    batch = Batch(bytearray(ctypes.string_at(*records)), [])
    if request_ids[1]:
        batch.buffers.append(Array(UInt8, ctypes.string_at(*request_ids)))
        batch.records["request_id"]["address"] += batch.buffers[0].span[0] - request_ids[0]
    return batch
