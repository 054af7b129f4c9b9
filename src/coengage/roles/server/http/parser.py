"""Turns a connection's bytes into requests, within limits on the size of their heads."""

import re
import zlib
from dataclasses import dataclass, field
from typing import Protocol

import httptools

from coengage.core.binary_results import BINARY_MEDIA_TYPE
from coengage.core.errors import BatchTooLargeError, InvalidInputError, UnsupportedMediaTypeError
from coengage.events.decoding import JSON_MEDIA_TYPE
from coengage.roles.server.http.access import ACCESS_HEADERS
from coengage.roles.server.http.responses import HttpError

MAX_URL_BYTES = 8 << 10
MAX_HEADER_BYTES = 32 << 10
MAX_REQUEST_ID_BYTES = 128
_REQUEST_ID_PATTERN = re.compile(rb"[ -~]{1,%d}" % MAX_REQUEST_ID_BYTES)
_QUALITY_PATTERN = re.compile(r";q=([01](?:\.\d*)?)")
_GZIP_WINDOW_BITS = 16 + zlib.MAX_WBITS


@dataclass(slots=True)
class HttpRequest:
    method: str
    path: str  # Not percent-decoded.
    query: bytes
    headers: dict[bytes, bytes]  # By lowercase name.
    header_lines: list[tuple[bytes, bytes]]  # As received.
    keep_alive: bool
    body: bytearray = field(default_factory=bytearray)  # As received.
    access_headers: tuple[bytes, ...] = ACCESS_HEADERS  # The names of those whose values can decide its access.
    received_at: float = 0.0  # The `read_clock` time at which a write reached this host.
    concurrent_until: float = 0.0  # It must not follow a write of the same ID that arrived after this time.

    def get_request_id(self) -> bytes:
        """Return the X-Request-ID header, or nothing unless it is short and printable."""
        request_id = self.headers.get(b"x-request-id")
        return request_id if request_id and _REQUEST_ID_PATTERN.fullmatch(request_id) else b""

    def prefers_binary(self) -> bool:
        """Return whether the Accept header names the binary response, and doesn't give JSON a higher quality."""
        qualities = {}
        for media_range in "".join(self.headers.get(b"accept", b"").decode("latin-1").lower().split()).split(","):
            match = _QUALITY_PATTERN.search(media_range)
            qualities[media_range.partition(";")[0]] = float(match[1]) if match else 1.0
        return 0 < qualities.get(BINARY_MEDIA_TYPE, 0) >= qualities.get(JSON_MEDIA_TYPE, 0)

    def encode_message(self) -> bytes:
        """Return the request as HTTP/1.1. That is valid only if it was sent without Transfer-Encoding."""
        target = self.path.encode("latin-1") + (self.query and b"?" + self.query)
        lines = b"%b %b HTTP/1.1" % (self.method.encode(), target), *map(b": ".join, self.header_lines)
        return b"\r\n".join([*lines, b"", self.body])

    def is_compressed(self) -> bool:
        encoding = self.headers.get(b"content-encoding", b"").strip().lower()
        if encoding not in (b"", b"identity", b"gzip", b"x-gzip"):
            raise UnsupportedMediaTypeError(
                f"expected Content-Encoding gzip or none, got {encoding.decode('latin-1')!r}"
            )
        return encoding.endswith(b"gzip")

    def decode_body(self, size_limit: int) -> bytes:
        """Return the body without its Content-Encoding."""
        if not self.is_compressed():
            return bytes(self.body)
        decompressor = zlib.decompressobj(_GZIP_WINDOW_BITS)
        try:
            body = decompressor.decompress(self.body, size_limit + 1)
        except zlib.error as error:
            raise InvalidInputError(f"the request body is not valid gzip: {error}") from error
        if len(body) > size_limit:
            raise BatchTooLargeError(f"the decompressed request body exceeds the limit of {size_limit} bytes")
        if not decompressor.eof or decompressor.unused_data:
            raise InvalidInputError("the request body must be one complete gzip member")
        return body


class RequestReceiver(Protocol):
    """Its methods may raise HttpError, which ends the parsing."""

    def receive_head(self, request: HttpRequest) -> None: ...
    def receive_body_chunk(self, request: HttpRequest, chunk: bytes) -> None: ...
    def receive_request(self, request: HttpRequest) -> None: ...


class RequestParser:
    """The methods whose names start with `on_` are httptools callbacks."""

    def __init__(self, receiver: RequestReceiver) -> None:
        self.is_idle = True  # Whether the input so far ends between two requests.
        self._receiver = receiver
        self._parser = httptools.HttpRequestParser(self)
        self._url = b""
        self._header_lines: list[tuple[bytes, bytes]] = []
        self._header_size = 0
        self._unreported_size = 0  # Bounds what httptools buffers of an unfinished header or trailer.
        self._request: HttpRequest | None = None

    def feed_data(self, data: bytes) -> None:
        """Parse `data`. After an HttpError, the parser must not be used again."""
        while data:
            self._unreported_size += len(data)
            try:
                self._parser.feed_data(data)
                data = b""
            except httptools.HttpParserUpgrade as upgrade:
                data = self._restart_without_upgrade() + data[upgrade.args[0] :]
            except httptools.HttpParserCallbackError as error:
                raise error.__context__ or error from None
            except httptools.HttpParserError as error:
                raise HttpError(400, f"malformed HTTP request: {error}") from error
        _check_header_size(self._unreported_size)

    def _restart_without_upgrade(self) -> bytes:
        """Return the current head without its Upgrade header, for which httptools would skip the body."""
        method = self._parser.get_method()
        lines = [b": ".join(line) for line in self._header_lines if line[0].lower() != b"upgrade"]
        if len(lines) == len(self._header_lines):
            raise HttpError(400, f"method {method.decode()} is not supported")
        request_line = b"%b %b HTTP/%b" % (method, self._url, self._parser.get_http_version().encode())
        self._parser = httptools.HttpRequestParser(self)
        return b"\r\n".join([request_line, *lines, b"", b""])

    def on_message_begin(self) -> None:
        self.is_idle = False
        self._url, self._header_lines = b"", []
        self._header_size = self._unreported_size = 0

    def on_url(self, fragment: bytes) -> None:
        self._url += fragment
        if len(self._url) > MAX_URL_BYTES:
            raise HttpError(414, f"the URL exceeds the limit of {MAX_URL_BYTES} bytes")

    def on_header(self, name: bytes, value: bytes) -> None:
        self._header_size += len(name) + len(value) + 4
        _check_header_size(self._header_size)
        if self._request is None:  # Otherwise it is a trailer.
            self._header_lines.append((name, value))

    def on_headers_complete(self) -> None:
        parser = self._parser
        if parser.should_upgrade():
            return
        try:
            url = httptools.parse_url(self._url)
        except httptools.HttpParserInvalidURLError as error:
            raise HttpError(400, f"malformed HTTP request: {error}") from error
        keep_alive = parser.should_keep_alive() and parser.get_http_version() == "1.1"
        path = (url.path or b"/").decode("latin-1")
        method, headers = parser.get_method().decode(), {name.lower(): value for name, value in self._header_lines}
        if parser.get_http_version() == "1.0":
            headers.pop(b"expect", None)  # As RFC 9110, 10.1.1 requires.
        self._request = HttpRequest(method, path, url.query or b"", headers, self._header_lines, keep_alive)
        self._receiver.receive_head(self._request)

    def on_body(self, chunk: bytes) -> None:
        assert self._request
        self._unreported_size = 0
        self._receiver.receive_body_chunk(self._request, chunk)

    def on_message_complete(self) -> None:
        request, self._request = self._request, None
        if request:
            self.is_idle = True
            self._unreported_size = 0
            self._receiver.receive_request(request)


def _check_header_size(size: int) -> None:
    if size > MAX_HEADER_BYTES:
        raise HttpError(431, f"the request headers exceed the limit of {MAX_HEADER_BYTES} bytes")
