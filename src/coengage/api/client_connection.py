"""Keep-alive HTTP connections to one server. See journal/client.md for why this is not aiohttp."""

import asyncio
import ssl
import time
from typing import NamedTuple, cast
from urllib.parse import urlsplit

import httptools

from coengage.core.errors import InvalidInputError

DEFAULT_PORTS = {"http": 80, "https": 443}
MAX_IDLE_CONNECTIONS = 256


class Request(NamedTuple):
    method: str
    target: str
    body: bytes = b""
    content_type: str = "application/json"


class Response(NamedTuple):
    status: int
    body: bytes


class Connection(asyncio.Protocol):
    """Carries one request at a time, and adds itself to `idle_connections` between requests."""

    def __init__(self, endpoint: "Endpoint") -> None:
        self._endpoint = endpoint
        self._idle_connections = endpoint.idle_connections
        self._parser = httptools.HttpResponseParser(self)
        self._response: asyncio.Future[Response] | None = None
        self._body_parts: list[bytes] = []

    def send(self, message: bytes) -> asyncio.Future[Response]:
        self._response = asyncio.get_running_loop().create_future()
        self._response.add_done_callback(self._abort_if_cancelled)
        self.transport.write(message)
        return self._response

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def connection_lost(self, error: Exception | None) -> None:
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
        if self._parser.should_keep_alive() and len(self._idle_connections) < MAX_IDLE_CONNECTIONS:
            self._idle_connections.append(self)
        else:
            self.transport.close()

    def _abort_if_cancelled(self, response: asyncio.Future[Response]) -> None:
        if response.cancelled():
            self.transport.abort()


class Endpoint:
    def __init__(self, url: str, api_key: str | None, ca_file: str | None) -> None:
        self.url = url.strip().rstrip("/")
        try:
            parts = urlsplit(self.url)
            if parts.scheme not in DEFAULT_PORTS or not parts.hostname:
                raise ValueError("missing scheme or host")
            self._address = (parts.hostname, parts.port or DEFAULT_PORTS[parts.scheme])
        except ValueError as error:
            raise InvalidInputError(f"expected a URL such as http://127.0.0.1:8400, got {url!r}") from error
        if api_key and not (api_key.isascii() and api_key.isprintable()):
            raise InvalidInputError("api_key must consist of printable ASCII characters")
        self._tls_context = ssl.create_default_context(cafile=ca_file) if parts.scheme == "https" else None
        self._path_prefix = parts.path
        self._headers = f"Host: {parts.netloc}\r\n" + (f"Authorization: Bearer {api_key}\r\n" if api_key else "")
        self._idle_connections: dict[asyncio.AbstractEventLoop, list[Connection]] = {}
        self.received_at = 0.0
        self.avoided_until = 0.0

    @property
    def idle_connections(self) -> list[Connection]:
        """Those of the running loop, so that a forked process or a second `asyncio.run` opens its own."""
        return self._idle_connections.setdefault(asyncio.get_running_loop(), [])

    def send(self, request: Request) -> asyncio.Future[Response]:
        """Start `request`. The future fails with OSError, and cancelling it closes the connection."""
        head = f"{request.method} {self._path_prefix}{request.target} HTTP/1.1\r\n{self._headers}"
        if request.method != "GET":
            head += f"Content-Type: {request.content_type}\r\nContent-Length: {len(request.body)}\r\n"
        message = f"{head}\r\n".encode() + request.body
        idle_connections = self.idle_connections
        while idle_connections:
            connection = idle_connections.pop()
            if not connection.transport.is_closing():
                return connection.send(message)
        return asyncio.ensure_future(self._connect_and_send(message))

    def close(self) -> None:
        while self.idle_connections:
            self.idle_connections.pop().transport.abort()

    async def _connect_and_send(self, message: bytes) -> Response:
        loop = asyncio.get_running_loop()
        _, connection = await loop.create_connection(lambda: Connection(self), *self._address, ssl=self._tls_context)
        if connection.transport.is_closing():
            raise ConnectionError("the server closed the connection")
        return await connection.send(message)
