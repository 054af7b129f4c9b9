"""Answers the messages that other servers send to this server's shard port."""

import asyncio
import time
from collections import deque
from collections.abc import Mapping
from typing import NamedTuple

import structlog

from coengage.retrieval.messages import EXPLAIN_REQUEST, RANK_REQUESTS, get_message_kind
from coengage.roles.server.runtime.admission import MAX_WAIT_SECONDS, AdmissionRule
from coengage.roles.server.shards.link import LinkGroup, ShardLink
from coengage.roles.server.shards.link_kernels import DEGRADED, FRESH, LAGGING, OVERLOADED, PING, REFUSED
from coengage.roles.server.versions.loaded_version import LoadedVersion

_TURN_SECONDS = 0.006  # More than a batch of the own clients takes, because a sender has already spent time on these.
logger = structlog.get_logger(__name__)


def get_reply_kind(loaded: LoadedVersion, uses_pool: bool) -> int:
    return LAGGING if loaded.is_lagging() else DEGRADED if uses_pool and loaded.is_pool_degraded() else FRESH


def reject_message(link: ShardLink, error: ValueError) -> None:
    logger.warning("a peer sent a malformed message", cause=str(error))
    link.transport.abort()


class _Message(NamedTuple):
    service: "ShardService"
    call: tuple[int, int, int]  # The call ID, the version and the shard.
    payload: memoryview

    @property
    def request_count(self) -> int:
        """The `count` of its MessageHeader. Another kind of message serves one request."""
        return int.from_bytes(self.payload[4:8], "little") if get_message_kind(self.payload) == RANK_REQUESTS else 1


class MessageQueue:
    """The messages that kernels leave. They take turns with the process's other work, and the oldest are shed."""

    def __init__(self, max_wait: float = MAX_WAIT_SECONDS) -> None:
        self._admission = AdmissionRule(max_wait)
        self.messages: deque[_Message] = deque()
        self._request_count = 0
        self._loop = asyncio.get_running_loop()

    def append_message(self, message: _Message) -> None:
        if not self.messages:
            self._loop.call_soon(self._run_turn)
        self.messages.append(message)
        self._request_count += message.request_count

    def _pop_message(self) -> _Message:
        message = self.messages.popleft()
        self._request_count -= message.request_count
        return message

    def _run_turn(self) -> None:
        started_at = now = time.monotonic()
        kept_count = self._request_count - self._admission.count_excess(self._request_count, now)
        while self._request_count - self.messages[0].request_count > kept_count:
            message = self._pop_message()
            message.service.send_frame(*message.call, OVERLOADED, b"")
        initial_count = self._request_count
        try:
            while self.messages and now - started_at < _TURN_SECONDS:
                service, call, payload = self._pop_message()
                if not service.transport.is_closing():
                    service.answer_message(call, payload)
                now = time.monotonic()
        finally:
            self._admission.record_service(initial_count - self._request_count, started_at, now, bool(self.messages))
            if self.messages:
                self._loop.call_soon(self._run_turn)


class ShardService(ShardLink):
    """One accepted connection."""

    def __init__(
        self, versions: Mapping[int, LoadedVersion], queue: MessageQueue, group: LinkGroup | None = None
    ) -> None:
        super().__init__(group, is_service=True)
        self._versions, self._queue = versions, queue

    def receive_frame(self, call_id: int, version: int, shard: int, kind: int, payload: memoryview) -> None:
        if kind == PING:
            self.send_frame(call_id, version, shard, FRESH, b"")
        else:
            self._queue.append_message(_Message(self, (call_id, version, shard), payload))

    def answer_message(self, call: tuple[int, int, int], payload: memoryview) -> None:
        _, version, shard = call
        loaded = self._versions.get(version)
        if loaded is None or loaded.shard != shard or not loaded.is_replayed():
            self.send_frame(*call, REFUSED, b"")
            return
        reply_kind = get_reply_kind(loaded, uses_pool=get_message_kind(payload) in (RANK_REQUESTS, EXPLAIN_REQUEST))
        try:
            self.send_frame(*call, reply_kind, loaded.answer_message(payload))
        except ValueError as error:
            reject_message(self, error)
