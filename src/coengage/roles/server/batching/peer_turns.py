"""Decides when the links to other shards are read, and runs the kernels that do that."""

import asyncio
import math
import time

from coengage.jit.calls import copy_field_bytes, get_machine_code
from coengage.jit.memory import allocate_array
from coengage.jit.system_calls import EVENT_SIZE
from coengage.jit.types import UInt8
from coengage.retrieval.local_responses import rank_message
from coengage.roles.server.batching.forwarded_calls import ForwardedCalls
from coengage.roles.server.batching.peer_kernels import (
    ALL_HANDLED,
    HAS_LAST_BATCH,
    MAX_MERGED_COUNT,
    NEEDS_PYTHON,
    MergedCall,
    PeerTurn,
    receive_frames,
    send_replies,
)
from coengage.roles.server.batching.permit import PermitIssuer
from coengage.roles.server.batching.sender import ResponseSender
from coengage.roles.server.http.connection_group import ConnectionGroup
from coengage.roles.server.http.request_queue import Batch
from coengage.roles.server.reads.retriever import Retriever
from coengage.roles.server.runtime.admission import MAX_WAIT_SECONDS
from coengage.roles.server.shards.link import MAX_LINK_INPUT_BYTES, LinkGroup
from coengage.roles.server.shards.service import MessageQueue, get_reply_kind, reject_message
from coengage.roles.server.versions.loaded_version import LoadedVersion

_EVENT_CAPACITY = 1024
_POLL_SECONDS, _IDLE_POLL_SECONDS = 0.002, 0.004  # While replies are expected, and while none is.
_TIMER_RESOLUTION = 0.001


class PeerTurns:
    """A link wakes an idle process. While the batcher has an interval, links are polled, so that wakeups are shared."""

    def __init__(
        self,
        retriever: Retriever,
        clients: ConnectionGroup,
        links: LinkGroup,
        permits: PermitIssuer,
        calls: ForwardedCalls,
        queue: MessageQueue,
    ) -> None:
        self._versions, self._serving_state = retriever.versions, retriever.serving_state
        self._links, self._permits, self._calls, self._queue = links, permits, calls, queue
        self._sender, self._loop = ResponseSender(clients), asyncio.get_running_loop()
        self._turn = PeerTurn(
            calls=calls.memory,
            events=allocate_array(UInt8, _EVENT_CAPACITY * EVENT_SIZE),
            message=allocate_array(UInt8, 2 * MAX_LINK_INPUT_BYTES),
            merged_calls=allocate_array(MergedCall, MAX_MERGED_COUNT),
        )
        self._timer: asyncio.Handle | None = None
        self._next_batch_at = 0.0
        self.follow_batcher(math.inf)

    def follow_batcher(self, next_batch_at: float) -> None:
        """The batcher calls this after each batch, with the monotonic time of its next one, or infinity."""
        was_watching, self._next_batch_at = self._next_batch_at == math.inf, next_batch_at
        if next_batch_at == math.inf:
            if not was_watching:
                self._loop.add_reader(self._links.epoll.fileno(), self._run_turn)
            self._start_timer()
            return
        if was_watching:
            self._loop.remove_reader(self._links.epoll.fileno())
        if self._timer:
            self._timer.cancel()
        self._handle_timer()

    def _handle_timer(self) -> None:
        self._timer = None
        self._run_turn()

    def _start_timer(self) -> None:
        if self._timer:
            return
        has_calls = self._calls.memory.active_count > 0
        if self._next_batch_at < math.inf:
            delay = _POLL_SECONDS if has_calls else _IDLE_POLL_SECONDS
            if time.monotonic() + delay + _TIMER_RESOLUTION < self._next_batch_at:
                self._timer = self._loop.call_later(delay, self._handle_timer)
        elif has_calls:
            self._timer = self._loop.call_later(self._calls.timeout / 2, self._handle_timer)

    def _run_turn(self) -> None:
        try:
            if not self._links.links:
                return
            if loaded := self._versions.get(self._serving_state.read().version):
                if self._calls.memory.active_count and not self._permits.is_current():
                    self._calls.renew_permit()
                self._read_links(loaded)
                self._calls.finish_turn(self._turn.oldest_sent_at)
            else:
                self._calls.adopt_all_calls()
                self._links.release_readable_links()
        finally:
            self._start_timer()

    def _read_links(self, loaded: LoadedVersion) -> None:
        """Requests that exceed MAX_WAIT_SECONDS go to the queue, which sheds.

        That is longer than a batch of the own clients. So where all servers are overloaded, they refuse requests
        before forwarding them.
        """
        turn, steps, version = self._turn, loaded.engine.local_steps, loaded.version
        deadline, is_start, accepts_requests = time.monotonic() + MAX_WAIT_SECONDS, True, loaded.is_replayed()
        while True:
            accepts_requests &= not self._queue.messages
            try:
                result = get_machine_code(receive_frames)(turn, steps, version, is_start, accepts_requests)
            except ValueError as error:
                reject_message(self._links.links[self._links.memory.descriptor], error)
                result = NEEDS_PYTHON
            if result == ALL_HANDLED:
                return
            if result == NEEDS_PYTHON:
                if records := copy_field_bytes(self._calls.memory, "undelivered_records"):
                    self._sender.send_responses(Batch(bytearray(records), []), loaded.engine.vectors, 200)
                self._links.pass_input()
            else:
                self._answer_merged_calls(loaded)
                if result == HAS_LAST_BATCH:
                    return
                accepts_requests &= time.monotonic() < deadline
            is_start = False

    def _answer_merged_calls(self, loaded: LoadedVersion) -> None:
        turn, steps, kind = self._turn, loaded.engine.local_steps, get_reply_kind(loaded, uses_pool=True)
        try:
            get_machine_code(rank_message)(steps, turn.message)
        except ValueError as error:
            for descriptor in set(turn.merged_calls.values["descriptor"][: turn.merged_count].tolist()):
                reject_message(self._links.links[descriptor], error)
            turn.merged_count = 0
        else:
            get_machine_code(send_replies)(turn, steps, loaded.version, kind)
            self._links.flush_links()
