"""Both ends of the socket on which a request process passes writes to the ingest process, many in one message.

A request process creates a socket pair, and sends one end over the connector, which the main process keeps open.
So either process can restart, and writes wait in the socket while the ingest process starts.
"""

import asyncio
import itertools
import math
import socket
from collections import defaultdict
from collections.abc import Callable
from typing import NamedTuple, TypeAlias, cast

import msgspec

from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.core.rows import Buffer
from coengage.core.tasks import start_task
from coengage.core.write_ids import CALL_TIME_HEADER, WRITE_ID_HEADER
from coengage.events.schema import MAX_BODY_BYTES
from coengage.roles.server.app.body_decoders import COMPRESSION_RATIO
from coengage.roles.server.http.connection_group import MemoryBudget
from coengage.roles.server.http.parser import HttpRequest
from coengage.roles.server.http.responses import decode_status, encode_error_response
from coengage.roles.server.runtime.frames import FrameProtocol

ORIGIN_HEADERS = WRITE_ID_HEADER.lower().encode(), CALL_TIME_HEADER.lower().encode()
_HEADER_NAMES = b"content-type", b"content-encoding", *ORIGIN_HEADERS
_MESSAGE_INTERVAL = 0.008
_FULL_MESSAGE_BYTES = 1 << 16
_WRITE_OVERHEAD_BYTES = 2 << 10


class WriteResponse(NamedTuple):
    data: bytes
    status: int
    cause: str


ResponseCallback: TypeAlias = Callable[[WriteResponse], None]


class WriteHead(msgspec.Struct, array_like=True, frozen=True):
    """What the ingest process reads of a request's head. Consecutive requests mostly have equal ones."""

    path: str
    query: bytes
    headers: tuple[tuple[bytes, bytes], ...]

    @staticmethod
    def from_request(request: HttpRequest) -> "WriteHead":
        headers = request.headers
        return WriteHead(
            request.path, request.query, tuple([(name, headers[name]) for name in _HEADER_NAMES if name in headers])
        )


class Write(msgspec.Struct, array_like=True, gc=False):
    number: int
    head: WriteHead
    received_at: float
    concurrent_until: float
    body_size: int
    body: memoryview = memoryview(b"")  # It follows the encoded writes.

    def estimate_size(self) -> int:
        """Return the bytes of the decompressed body, and of the objects that track it."""
        is_compressed = any(name == b"content-encoding" for name, _ in self.head.headers)
        return _WRITE_OVERHEAD_BYTES + min(self.body_size * (COMPRESSION_RATIO if is_compressed else 1), MAX_BODY_BYTES)

    def create_request(self) -> HttpRequest:
        path, query, headers, body = (
            self.head.path,
            self.head.query,
            dict(self.head.headers),
            cast(bytearray, self.body),
        )
        return HttpRequest("POST", path, query, headers, [], True, body, (), self.received_at, self.concurrent_until)


class Throttle:
    """Calls `flush` soon after `request_flush`, but at most once per `interval`, so that a call serves many writes."""

    def __init__(self, interval: float, flush: Callable[[], None]) -> None:
        self._interval, self._flush = interval, flush
        self._due_time, self._is_requested = -math.inf, False

    def request_flush(self) -> None:
        if not self._is_requested:
            self._is_requested = True
            asyncio.get_running_loop().call_later(max(self._due_time - read_clock(), 0), self._run_flush)

    def _run_flush(self) -> None:
        self._due_time, self._is_requested = read_clock() + self._interval, False
        self._flush()


_WRITES_DECODER = msgspec.msgpack.Decoder(list[Write])
_RESPONSES_DECODER = msgspec.msgpack.Decoder(list[tuple[bytes, list[int]]])


class _ClientProtocol(FrameProtocol):
    def __init__(self) -> None:
        super().__init__()
        self.is_lost = self._is_connected = False
        self._memory = MemoryBudget()  # It still counts the writes whose clients have left.
        self._numbers = itertools.count()
        self._callbacks: dict[int, tuple[ResponseCallback, int]] = {}  # With the bytes in `_memory`.
        self._writes: list[Write] = []
        self._bodies: list[Buffer] = []
        self._throttle = Throttle(_MESSAGE_INTERVAL, self._send_writes)

    def submit_write(self, request: HttpRequest, head: WriteHead, callback: ResponseCallback) -> None:
        number, size = next(self._numbers), len(request.body)
        self._memory.check_space(cost := size + _WRITE_OVERHEAD_BYTES)
        self._memory.used += cost
        self._callbacks[number] = callback, cost
        self._writes.append(Write(number, head, request.received_at, request.concurrent_until, size))
        self._bodies.append(request.body)
        if size >= _FULL_MESSAGE_BYTES:
            self._send_writes()
        else:
            self._throttle.request_flush()

    def _send_writes(self) -> None:
        if self._writes and self._is_connected:
            writes, *bodies, last_body = msgspec.msgpack.encode(self._writes), *self._bodies
            self.send_frame(len(writes), 0, 0, 0, b"".join([writes, *bodies]), last_body)  # The last may be large.
            self._writes, self._bodies = [], []

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._is_connected = True
        self._send_writes()

    def receive_frame(self, call_id: int, version: int, shard: int, kind: int, payload: memoryview) -> None:
        for response, numbers in _RESPONSES_DECODER.decode(payload):
            self._deliver_response(response, numbers)

    def connection_lost(self, error: Exception | None) -> None:
        self.is_lost = True
        refusal = encode_error_response(UnavailableError("the server's ingest process did not answer"))
        self._deliver_response(refusal, list(self._callbacks))

    def _deliver_response(self, data: bytes, numbers: list[int]) -> None:
        response = WriteResponse(data, *decode_status(data))
        for number in numbers:
            callback, cost = self._callbacks.pop(number)
            self._memory.used -= cost
            callback(response)


class IngestClient:
    def __init__(self, connector_descriptor: int) -> None:
        self._connector = socket.socket(fileno=connector_descriptor)
        self._protocol: _ClientProtocol | None = None

    def submit_write(self, request: HttpRequest, head: WriteHead, callback: ResponseCallback) -> None:
        """Call `callback` once, or raise an error."""
        if self._protocol is None or self._protocol.is_lost:
            own_socket, other_socket = socket.socketpair()
            with other_socket:
                socket.send_fds(self._connector, [b"\0"], [other_socket.fileno()])
            self._protocol = _ClientProtocol()
            start_task(self._protocol.attach_socket(own_socket))
        self._protocol.submit_write(request, head, callback)


class IngestConnection(FrameProtocol):
    """The ingest process's end. `handle_write` must arrange one call of `send_response`."""

    def __init__(self, handle_write: Callable[["IngestConnection", Write], None]) -> None:
        super().__init__()
        self._handle_write = handle_write
        self._numbers: dict[bytes, list[int]] = defaultdict(list)  # By response.

    def receive_frame(self, call_id: int, version: int, shard: int, kind: int, payload: memoryview) -> None:
        end = call_id
        for write in _WRITES_DECODER.decode(payload[:end]):
            write.body = payload[end : (end := end + write.body_size)]
            self._handle_write(self, write)

    def send_response(self, write: Write, response: bytes) -> None:
        if not self._numbers:
            asyncio.get_running_loop().call_soon(self._send_responses)
        self._numbers[response].append(write.number)

    def _send_responses(self) -> None:
        self.send_frame(0, 0, 0, 0, msgspec.msgpack.encode(list(self._numbers.items())))
        self._numbers.clear()


def accept_connections(connector: socket.socket, handle_write: Callable[[IngestConnection, Write], None]) -> None:
    def accept_connection() -> None:
        for descriptor in socket.recv_fds(connector, 1, 1)[1]:
            start_task(IngestConnection(handle_write).attach_socket(socket.socket(fileno=descriptor)))

    asyncio.get_running_loop().add_reader(connector, accept_connection)
