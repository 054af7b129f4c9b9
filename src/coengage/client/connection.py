"""Keep-alive HTTP connections to one server. See journal/decisions/clients/client.md for why this is not aiohttp."""

import asyncio
import contextlib
import encodings.idna  # noqa: F401  `getaddrinfo` would import it in a thread, which a fork may interrupt.
import socket
import ssl
import struct
import time
from collections import deque
from typing import NamedTuple, cast
from urllib.parse import urlsplit

import httptools

from coengage.client.loop_local import LoopLocal
from coengage.client.threads import run_in_thread
from coengage.client.upload_progress import UploadProgress
from coengage.core.errors import InvalidInputError, describe_option
from coengage.core.replica_choice import Replica
from coengage.core.write_ids import CALL_TIME_HEADER, ROLE_HEADER, WRITE_ID_HEADER

DEFAULT_PORTS = {"http": 80, "https": 443}
MAX_CONNECTIONS = 200
CONNECT_TIMEOUT_SECONDS = 5.0
CONNECT_INTERVAL_SECONDS = 0.008
MIN_AVOID_SECONDS = 0.02
MAX_AVOID_SECONDS = 1.0
DEGRADED_AVOID_SECONDS = 0.5
STANDBY_AVOID_SECONDS = 60.0


class Request(NamedTuple):
    method: str
    target: str
    body: bytes = b""
    content_type: str = "application/json"
    write_id: str = ""
    call_time_ms: int = 0
    progress: UploadProgress | None = None  # With it, the request is not hedged while its upload advances.


class Response(NamedTuple):
    status: int
    body: bytes


async def connect_socket(host: str, port: int) -> socket.socket:
    """Try each address of `host`. asyncio's own resolver fails once the main thread has ended."""
    try:
        addresses = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST)
    except socket.gaierror:
        addresses = await run_in_thread(socket.getaddrinfo, host, port, socket.AF_UNSPEC, socket.SOCK_STREAM)
    errors = []
    for family, socket_type, protocol, _, address in addresses:
        try:
            with contextlib.ExitStack() as stack:
                new_socket = stack.enter_context(socket.socket(family, socket_type, protocol))
                new_socket.setblocking(False)
                await asyncio.get_running_loop().sock_connect(new_socket, address)
                stack.pop_all()
                return new_socket
        except OSError as error:
            errors.append(error)
    raise errors[-1]


class Connection(asyncio.Protocol):
    """Carries one request at a time."""

    def __init__(self, endpoint: "Endpoint", pool: "ConnectionPool", connected_socket: socket.socket) -> None:
        self.socket = connected_socket
        self._endpoint = endpoint
        self._pool = pool
        self._parser = httptools.HttpResponseParser(self)
        self._response: asyncio.Future[Response] | None = None
        self._body_parts: list[bytes] = []

    def send(self, message: bytes, response: asyncio.Future[Response], progress: UploadProgress | None) -> None:
        self._response = response
        response.add_done_callback(self._abort_if_cancelled)
        self.transport.write(message)
        if progress:
            progress.track_upload(self.transport, response)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self._pool.connections.add(self)

    def connection_lost(self, error: Exception | None) -> None:
        self._pool.connections.discard(self)
        if self._response is not None and not self._response.done():
            self._response.set_exception(ConnectionError(str(error or "the server closed the connection")))

    def data_received(self, data: bytes) -> None:
        self._endpoint.received_at = time.monotonic()
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            self.connection_lost(ConnectionError(f"invalid HTTP response: {error}"))
            self.transport.abort()

    def on_body(self, data: bytes) -> None:
        self._body_parts.append(data)

    def on_message_complete(self) -> None:
        if self._response is None or self._response.done():
            self.transport.abort()
            return
        self._response.set_result(Response(self._parser.get_status_code(), b"".join(self._body_parts)))
        self._response, self._body_parts = None, []
        if self._parser.should_keep_alive():
            self._pool.release(self)
        else:
            self.transport.close()

    def _abort_if_cancelled(self, response: asyncio.Future[Response]) -> None:
        if response.cancelled() and not self.transport.is_closing():
            # Without a zero linger time, the kernel would deliver the rest of an abandoned write after a partition.
            linger = struct.pack("ii", 1, 0)
            self.transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
            self.transport.abort()


class ConnectionPool:
    """One event loop's connections to one endpoint. A request takes the first connection that becomes free.

    The pool grows at a limited rate. A new connection costs six requests' CPU time, so opening one for each request
    that arrives during a stall would prolong the stall.
    """

    def __init__(self, endpoint: "Endpoint") -> None:
        self._endpoint = endpoint
        self._loop = asyncio.get_running_loop()
        self.connections: set[Connection] = set()
        self._idle_connections: list[Connection] = []
        self._waiting_requests: deque[tuple[bytes, asyncio.Future[Response], UploadProgress | None]] = deque()
        self._connect_tasks: set[asyncio.Task[None]] = set()
        self._is_growing = False

    def send(self, message: bytes, progress: UploadProgress | None) -> asyncio.Future[Response]:
        response = self._loop.create_future()
        self._waiting_requests.append((message, response, progress))
        self._dispatch_requests()
        if self._waiting_requests and not self._is_growing:
            self._grow()
        return response

    def release(self, connection: Connection) -> None:
        self._idle_connections.append(connection)
        self._dispatch_requests()

    def close(self) -> None:
        self._fail_waiting_requests(ConnectionError("the client was closed"))
        for task in self._connect_tasks:
            task.cancel()
        for connection in list(self.connections):
            connection.transport.abort()

    def close_sockets(self) -> None:
        """Release the connections of a closed event loop, whose transports can no longer do so."""
        for connection in self.connections:
            connection.socket.close()

    def _dispatch_requests(self) -> None:
        while self._waiting_requests:
            if self._waiting_requests[0][1].cancelled():
                self._waiting_requests.popleft()
            elif not self._idle_connections:
                return
            elif not (connection := self._idle_connections.pop()).transport.is_closing():
                connection.send(*self._waiting_requests.popleft())

    def _grow(self) -> None:
        self._dispatch_requests()
        if len(self._connect_tasks) < min(len(self._waiting_requests), MAX_CONNECTIONS - len(self.connections)):
            task = self._loop.create_task(self._open_connection())
            self._connect_tasks.add(task)
            task.add_done_callback(self._connect_tasks.discard)
        self._is_growing = bool(self._waiting_requests)
        if self._is_growing:
            self._loop.call_later(CONNECT_INTERVAL_SECONDS, self._grow)

    async def _open_connection(self) -> None:
        endpoint = self._endpoint
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
                new_socket = await connect_socket(*endpoint.address)
                _, connection = await self._loop.create_connection(
                    lambda: Connection(endpoint, self, new_socket),
                    sock=new_socket,
                    ssl=endpoint.tls_context,
                    server_hostname=endpoint.address[0] if endpoint.tls_context else None,
                )
        except OSError as error:
            self._fail_waiting_requests(error)
        else:
            self.release(connection)

    def _fail_waiting_requests(self, error: OSError) -> None:
        while self._waiting_requests:
            _, response, _ = self._waiting_requests.popleft()
            if not response.cancelled():
                response.set_exception(error)


class Endpoint(Replica):
    def __init__(self, url: str, api_key: str | None, ca_file: str | None) -> None:
        super().__init__()
        self.url = url.strip().rstrip("/")
        try:
            parts = urlsplit(self.url)
            if parts.scheme not in DEFAULT_PORTS or not parts.hostname:
                raise ValueError("missing scheme or host")
            self.address = (parts.hostname.encode("idna").decode(), parts.port or DEFAULT_PORTS[parts.scheme])
        except ValueError as error:
            raise InvalidInputError(f"expected a URL such as http://127.0.0.1:8400, got {url!r}") from error
        if api_key and not (api_key.isascii() and api_key.isprintable()):
            raise InvalidInputError("api_key must consist of printable ASCII characters")
        try:
            self.tls_context = ssl.create_default_context(cafile=ca_file) if parts.scheme == "https" else None
        except OSError as error:
            raise InvalidInputError(f"cannot load {describe_option('ca_file')} {ca_file!r}: {error}") from error
        self._path_prefix = parts.path
        self._headers = f"Host: {parts.netloc}\r\n" + (f"Authorization: Bearer {api_key}\r\n" if api_key else "")
        self._pools = LoopLocal(lambda: ConnectionPool(self), ConnectionPool.close_sockets)
        self.received_at = 0.0
        self.avoided_until = 0.0  # Nonzero from a failure until the next success.
        self.is_down = False  # Whether that failure was an outage rather than overload.
        self.is_standby = False  # Whether its last refusal said that its cluster is not the primary.
        self.requires_primary = False
        self.degraded_until = 0.0
        self._avoid_seconds = MIN_AVOID_SECONDS

    def send(self, request: Request) -> asyncio.Future[Response]:
        """Start `request`. The future fails with OSError, and cancelling it closes the connection."""
        head = f"{request.method} {self._path_prefix}{request.target} HTTP/1.1\r\n{self._headers}"
        if self.requires_primary:
            head += f"{ROLE_HEADER}: primary\r\n"
        if request.write_id:
            head += f"{WRITE_ID_HEADER}: {request.write_id}\r\n{CALL_TIME_HEADER}: {request.call_time_ms}\r\n"
        if request.method != "GET":
            head += f"Content-Type: {request.content_type}\r\nContent-Length: {len(request.body)}\r\n"
        return self._pools.get_value().send(f"{head}\r\n".encode() + request.body, request.progress)

    def record_failure(self) -> None:
        """Avoid this endpoint, at first briefly: a stall of several servers must not send all load to one."""
        now = time.monotonic()
        if self.avoided_until <= now:
            self.avoided_until = now + self._avoid_seconds
            self._avoid_seconds = min(2 * self._avoid_seconds, MAX_AVOID_SECONDS)

    def record_standby(self) -> None:
        self.avoided_until, self.is_standby = time.monotonic() + STANDBY_AVOID_SECONDS, True

    def record_degradation(self, is_degraded: bool) -> None:
        self.degraded_until = time.monotonic() + DEGRADED_AVOID_SECONDS if is_degraded else 0.0

    def renew_avoidance(self) -> None:
        """If the last response failed or was degraded, let only the current request test for recovery."""
        if self.avoided_until:
            self.record_failure()
        self.record_degradation(self.degraded_until > 0)

    def record_success(self) -> None:
        self.avoided_until, self._avoid_seconds, self.is_down = 0.0, MIN_AVOID_SECONDS, False
        self.is_standby = False

    def close(self) -> None:
        self._pools.release_closed_loops()
        self._pools.get_value().close()
