"""A server's connections to the storage nodes' relays, and their messages. It works without them, at more CPU."""

import asyncio
import contextlib
import random
from types import GenericAlias
from typing import Any, Generic, TypeAlias, TypeVar

import aiohttp
import msgspec
import structlog

from coengage.config import Config
from coengage.core.clock import read_clock
from coengage.core.tasks import cancel_tasks
from coengage.log.epoch import Epoch
from coengage.log.segment import Segment
from coengage.log.tail.poller import Poll
from coengage.transport.peer_session import create_peer_session

APPEND_PATH, TAIL_PATH = "/v2/log/appends", "/v2/log/tail"
# All servers use the first node's relay, which minimizes commits and polls, until it moves this many bytes per second.
# Each then uses the node that its name selects, until that has been below half of its share for the delay.
SPREAD_BYTE_RATE, _REGROUP_DELAY = 32e6, 10.0
# A relay sends empty messages while it works, so that an etcd election doesn't make all servers bypass it.
HEARTBEAT_INTERVAL, _SILENCE_TIMEOUT = 0.25, 0.45
# A second silent relay is more likely busy with the first one's servers. Leaving it too would overload the others.
_SECOND_SILENCE_TIMEOUT = 1.5
_REQUEST_TIMEOUT = 4.0  # For all attempts. It outlasts an election with a split vote.
_MIN_BYTES_PER_SECOND = 10e6
_CONNECT_TIMEOUT = 1.0
_RETRY_INTERVAL = 2.0
_AVOIDANCE_SECONDS = 10.0  # How long a relay that failed is tried last.

Response = TypeVar("Response")
RangeContents: TypeAlias = dict[tuple[str, int, int], memoryview]  # By file name, start and end.

logger = structlog.get_logger(__name__)


class AppendRequest(msgspec.Struct, array_like=True):
    epoch: Epoch
    segment: Segment
    block: memoryview
    has_wait_helped: bool  # See CommitPacer.
    waited_seconds: float = 0.0  # For the commit interval.


class AppendResponse(msgspec.Struct, array_like=True):
    offset: int | None  # None if another commit has changed the request's epoch.
    lateness: float  # Seconds by which the next request should be earlier, to arrive with those of other servers.
    aligned_seconds: float = 0.0  # See AlignmentPolicy.


class TailRequest(msgspec.Struct, array_like=True):
    after_revision: int
    slot_ranges: list[tuple[int, int]]


class TailResponse(msgspec.Struct, array_like=True):
    poll: Poll  # Its `started_at` counts from the arrival of the request.
    contents: RangeContents


class _Connection:
    """A WebSocket that is opened in the background, and again after each failure."""

    def __init__(self, session: aiohttp.ClientSession, url: str) -> None:
        self._session, self._url = session, url
        self.socket: aiohttp.ClientWebSocketResponse | None = None
        self.avoided_until = 0.0
        self.has_timed_out = False  # Whether that was the last failure.
        self.connect_task = asyncio.create_task(self._replace_socket(None))

    async def send_message(self, message: bytes, deadline: float, silence_timeout: float) -> bytes | None:
        """Return the response, or None on failure."""
        assert self.socket is not None
        try:
            async with asyncio.timeout(deadline - read_clock()):
                async with asyncio.timeout(silence_timeout + len(message) / _MIN_BYTES_PER_SECOND):
                    await self.socket.send_bytes(message)
                    response = await self.socket.receive_bytes()
                while not response:
                    response = await self.socket.receive_bytes(timeout=silence_timeout)
        except (aiohttp.ClientError, aiohttp.WSMessageTypeError, OSError) as error:
            logger.info("log relay failed", url=self._url, error=repr(error))
            self.connect_task = asyncio.create_task(self._replace_socket(self.socket))
            self.socket, self.avoided_until = None, read_clock() + _AVOIDANCE_SECONDS
            self.has_timed_out = isinstance(error, TimeoutError)
            return None
        return response

    async def _replace_socket(self, socket: aiohttp.ClientWebSocketResponse | None) -> None:
        if socket is not None:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(0):  # The peer's close frame is not awaited.
                    await socket.close()
        while self.socket is None:
            try:
                self.socket = await self._session.ws_connect(self._url, max_msg_size=0)
            except (aiohttp.ClientError, OSError):
                await asyncio.sleep(_RETRY_INTERVAL)


class RelayChannel(Generic[Response]):
    """Carries one request at a time. It stays connected to all storage nodes, so that a failover takes no time."""

    def __init__(self, config: Config, path: str, response_type: type[Response]) -> None:
        message_type: Any = GenericAlias(tuple, (response_type, float))  # With the relay's byte rate.
        self._decoder = msgspec.msgpack.Decoder(message_type)
        self._session = create_peer_session(config, _CONNECT_TIMEOUT)
        self._connections = [
            _Connection(self._session, f"http://{address}{path}") for address in config.cluster.storage_nodes
        ]
        self._spread_order = random.Random(config.node.name).sample(self._connections, len(self._connections))
        self._spread_until = 0.0

    @property
    def is_spread(self) -> bool:
        return read_clock() < self._spread_until

    def is_connected(self) -> bool:
        return any(connection.socket is not None for connection in self._connections)

    async def send_request(self, request: msgspec.Struct) -> tuple[Response, float] | None:
        """Try the relays in turn. Return the response and the monotonic start time of its attempt, or None."""
        message, now = msgspec.msgpack.encode(request), read_clock()
        deadline = now + _REQUEST_TIMEOUT
        connections = self._spread_order if self.is_spread else self._connections
        for connection in sorted(connections, key=lambda candidate: max(candidate.avoided_until, now)):
            if connection.socket is None or (send_time := read_clock()) >= deadline - _SILENCE_TIMEOUT:
                continue
            has_timeout = any(other.has_timed_out and other.avoided_until > now for other in connections)
            silence_timeout = _SECOND_SILENCE_TIMEOUT if has_timeout else _SILENCE_TIMEOUT
            if data := await connection.send_message(message, deadline, silence_timeout):
                response, byte_rate = self._decoder.decode(data)
                if byte_rate > SPREAD_BYTE_RATE / (2 * len(connections) if self.is_spread else 1):
                    self._spread_until = now + _REGROUP_DELAY
                return response, send_time
        return None

    async def close(self) -> None:
        await cancel_tasks(*(connection.connect_task for connection in self._connections))
        await self._session.close()
