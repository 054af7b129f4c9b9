"""A server's connections to the storage nodes' relays, and their messages."""

import asyncio
import contextlib
import math
import random
from types import GenericAlias
from typing import Any, Generic, TypeAlias, TypeVar

import aiohttp
import msgspec
import structlog

from coengage.config import Config
from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.core.tasks import cancel_tasks, start_task, wait_for_event
from coengage.log.format.segment import Segment
from coengage.log.metadata.epoch import Epoch
from coengage.log.tail.poller import Poll
from coengage.transport.hedging import PeerError, Progress, run_hedged
from coengage.transport.long_requests import HEARTBEAT_INTERVAL
from coengage.transport.peer_session import create_peer_session

APPEND_PATH, TAIL_PATH = "/v2/log/appends", "/v2/log/tail"
# All servers use the first node's relay, which minimizes commits and polls, until it moves this many bytes per second.
# Each server then uses the relay that its name selects. It returns once that relay's rate has been below
# SPREAD_BYTE_RATE / (2 * storage node count) for _REGROUP_DELAY seconds.
SPREAD_BYTE_RATE, _REGROUP_DELAY = 32e6, 10.0
_SPREAD_MESSAGE_BYTES = 500_000  # A larger request gains little from a shared commit, so it is spread at any rate.
# A relay sends empty messages while it works, so that an etcd election doesn't make all servers fail over.
_SILENCE_TIMEOUT = 1.8 * HEARTBEAT_INTERVAL
# An empty message announces a larger request, so that the relay sends them while that arrives. If a busy network
# counted as silence, each request would be sent again to the next relay, and make the network busier.
_ANNOUNCED_BYTES = 64 << 10
# The timeout after a failover is longer: the next relay is probably slow only because it has gained servers.
_SECOND_SILENCE_TIMEOUT = 1.5
_ATTEMPT_TIMEOUT = 4.5  # Per relay. It exceeds the relay's etcd timeout, so that a refusal arrives with its cause.
_MIN_BYTES_PER_SECOND = 10e6
_CONNECT_TIMEOUT = 1.0
_RECONNECT_INTERVAL, _URGENT_RECONNECT_INTERVAL = 2.0, 0.1  # The second applies while a request has no connection.
_AVOIDANCE_SECONDS = 10.0  # How long a relay that failed is tried last.
_TIMEOUT_MESSAGE = "no majority of the storage nodes answered in time"

Response = TypeVar("Response")
RangeContents: TypeAlias = dict[tuple[str, int, int], memoryview]  # By file name, start and end.

logger = structlog.get_logger(__name__)


class AppendRequest(msgspec.Struct, array_like=True):
    epoch: Epoch
    segment: Segment
    block: memoryview
    waited_seconds: float = 0.0  # For a multiple of the commit interval.
    last_batch_age: float = 0.0
    conflict_start_ms: int = 0  # See write/stalled_events.py.
    checked_revision: int = 0  # No deletion up to this revision conflicts with the events.


class AppendResponse(msgspec.Struct, array_like=True):
    offset: int | None  # None if the request's epoch has ended, and 0 if a deletion conflicts with it.
    next_commit_delay: float  # Seconds from the request's arrival to the next multiple of the commit interval.
    paced_seconds: float  # See CommitPacer.


class TailRequest(msgspec.Struct, array_like=True):
    after_revision: int
    slot_ranges: list[tuple[int, int]]


class TailResponse(msgspec.Struct, array_like=True):
    poll: Poll  # Its `started_at` counts from the arrival of the request.
    contents: RangeContents


class _Connection:
    """A WebSocket that is opened in the background, and again after each failure."""

    def __init__(self, session: aiohttp.ClientSession, address: str, path: str) -> None:
        self._session, self.address, self._url = session, address, f"http://{address}{path}"
        self.socket: aiohttp.ClientWebSocketResponse | None = None
        self.avoided_until = 0.0
        self.has_timed_out = False  # Whether that was the last failure.
        self.is_needed = asyncio.Event()
        # The connection is available once this has ended: it opens the socket, or awaits a hedged response.
        self.task: asyncio.Task[Any] = asyncio.create_task(self._replace_socket(None))

    async def send_message(self, message: bytes, deadline: float, silence_timeout: float) -> bytes | None:
        """Return the response, or None on failure."""
        assert self.socket is not None
        transfer_seconds = len(message) / _MIN_BYTES_PER_SECOND
        try:
            async with asyncio.timeout(min(deadline - read_clock(), _ATTEMPT_TIMEOUT + transfer_seconds)):
                if len(message) > _ANNOUNCED_BYTES:
                    await self.socket.send_bytes(b"")
                    await self.socket.receive_bytes(timeout=silence_timeout)
                await self.socket.send_bytes(message)
                while not (response := await self.socket.receive_bytes(timeout=silence_timeout + transfer_seconds)):
                    transfer_seconds = 0
        except (aiohttp.ClientError, aiohttp.WSMessageTypeError, OSError) as error:
            logger.info("log relay failed", url=self._url, error=repr(error))
            self.task = asyncio.create_task(self._replace_socket(self.socket))
            self.socket, self.avoided_until = None, read_clock() + _AVOIDANCE_SECONDS
            self.has_timed_out = isinstance(error, TimeoutError)
            return None
        return response

    async def close(self) -> None:
        await cancel_tasks(self.task)
        await _close_socket(self.socket)

    async def _replace_socket(self, socket: aiohttp.ClientWebSocketResponse | None) -> None:
        await _close_socket(socket)
        while self.socket is None:
            try:
                self.socket = await self._session.ws_connect(self._url, max_msg_size=0)
            except (aiohttp.ClientError, OSError):
                self.is_needed.clear()
                await wait_for_event(self.is_needed, _RECONNECT_INTERVAL)


class RelayChannel(Generic[Response]):
    """Carries one request at a time. It stays connected to all storage nodes, so that a failover takes no time."""

    def __init__(self, config: Config, path: str, response_type: type[Response], rotation: int = 0) -> None:
        """A server's channels with different `rotation` spread to different relays."""
        message_type: Any = GenericAlias(tuple, (response_type, float))  # With the relay's byte rate.
        self._decoder = msgspec.msgpack.Decoder(message_type | str)  # A string is the cause of a refusal.
        self._session = create_peer_session(config, _CONNECT_TIMEOUT)
        self._config, self._path, self._rotation = config, path, rotation
        self._addresses: tuple[str, ...] = ()
        self._connections: list[_Connection] = []
        self._spread_until = 0.0
        self._follow_storage_set()

    def _follow_storage_set(self) -> None:
        """Call this only between requests."""
        if (addresses := tuple(self._config.cluster.storage_nodes)) == self._addresses:
            return
        previous = {connection.address: connection for connection in self._connections}
        self._connections = [
            previous.pop(node) if node in previous else _Connection(self._session, node, self._path)
            for node in addresses
        ]
        for connection in previous.values():
            start_task(connection.close())
        spread_order = random.Random(self._config.node.name).sample(self._connections, len(addresses))
        self._spread_order = spread_order[self._rotation :] + spread_order[: self._rotation]
        self._addresses = addresses

    async def send_request(self, request: msgspec.Struct, deadline: float) -> tuple[Response, float]:
        """Try the relays in turn. Return the response and the `read_clock` start time of its attempt."""
        message = msgspec.msgpack.encode(request)
        connections, refusals = self._order_connections(message), list[str]()
        while connection := await _choose_connection(connections, deadline, may_wait=not refusals):
            has_timeout = any(other.has_timed_out and other.avoided_until > read_clock() for other in connections)
            silence_timeout = _SECOND_SILENCE_TIMEOUT if has_timeout else _SILENCE_TIMEOUT
            result = await self._exchange_messages(connection, message, deadline, silence_timeout)
            if isinstance(result, str):
                refusals.append(result)
                connections.remove(connection)
            elif result:
                return result
        raise UnavailableError(refusals[-1] if refusals else _TIMEOUT_MESSAGE)

    async def send_hedged_request(self, request: msgspec.Struct, hedge_delay: float) -> tuple[Response, float]:
        """As `send_request`, for a request without effects. A further relay gets it after each `hedge_delay`."""
        message = msgspec.msgpack.encode(request)
        connections, asked = self._order_connections(message), list[_Connection]()

        async def ask_next_relay(progress: Progress) -> tuple[Response, float]:
            unasked = [connection for connection in connections if connection not in asked]
            if not (connection := await _choose_connection(unasked, math.inf, may_wait=not asked)):
                raise PeerError(_TIMEOUT_MESSAGE)
            asked.append(connection)
            progress.record()
            exchange = self._exchange_messages(connection, message, math.inf, _SECOND_SILENCE_TIMEOUT)
            connection.task = asyncio.create_task(exchange)
            if not isinstance(result := await asyncio.shield(connection.task), tuple):
                raise PeerError(result or _TIMEOUT_MESSAGE)
            for overtaken in asked[: asked.index(connection)]:
                overtaken.avoided_until = read_clock() + _AVOIDANCE_SECONDS
            connection.avoided_until = 0.0  # An election makes all relays late, and a silent one must stay last.
            return result

        attempts = [ask_next_relay] * len(connections)
        return await run_hedged(attempts, hedge_delay, lambda errors: UnavailableError(str(errors[0])))

    def list_avoided_nodes(self) -> list[str]:
        """Return the storage nodes whose relay is unreachable, or has recently failed or been slow."""
        now = read_clock()
        return [relay.address for relay in self._connections if relay.socket is None or relay.avoided_until > now]

    def _order_connections(self, message: bytes) -> list[_Connection]:
        self._follow_storage_set()
        return list(self._spread_order if self._is_spread(message) else self._connections)

    def _is_spread(self, message: bytes) -> bool:
        return read_clock() < self._spread_until or len(message) > _SPREAD_MESSAGE_BYTES

    async def _exchange_messages(
        self, connection: _Connection, message: bytes, deadline: float, silence_timeout: float
    ) -> tuple[Response, float] | str | None:
        """Return the response and the send time, the cause of a refusal, or None after a failure."""
        send_time, is_spread = read_clock(), self._is_spread(message)
        if not (data := await connection.send_message(message, deadline, silence_timeout)):
            return None
        if isinstance(result := self._decoder.decode(data), str):
            connection.avoided_until, connection.has_timed_out = read_clock() + _AVOIDANCE_SECONDS, False
            return result
        response, byte_rate = result
        if byte_rate > SPREAD_BYTE_RATE / (2 * len(self._connections) if is_spread else 1):
            self._spread_until = send_time + _REGROUP_DELAY
        return response, send_time

    async def close(self) -> None:
        await cancel_tasks(*(connection.task for connection in self._connections))
        await self._session.close()


async def _close_socket(socket: aiohttp.ClientWebSocketResponse | None) -> None:
    if socket is not None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(0):  # The peer's close frame is not awaited.
                await socket.close()


async def _choose_connection(connections: list[_Connection], deadline: float, *, may_wait: bool) -> _Connection | None:
    """Return the first open connection that has not failed recently, or else the one that failed earliest."""
    deadline = min(deadline, read_clock() + _ATTEMPT_TIMEOUT)
    while (now := read_clock()) < deadline:
        if open_connections := [connection for connection in connections if connection.task.done()]:
            return min(open_connections, key=lambda connection: max(connection.avoided_until, now))
        for connection in connections:
            connection.is_needed.set()
        if not may_wait:
            break
        tasks = [connection.task for connection in connections]
        done, _ = await asyncio.wait(tasks, timeout=_URGENT_RECONNECT_INTERVAL, return_when=asyncio.FIRST_COMPLETED)
        for task in done:
            task.result()
    return None
