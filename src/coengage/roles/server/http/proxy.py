"""Forwards requests to the web application in the main process."""

from collections.abc import AsyncGenerator, Callable

import aiohttp
from yarl import URL

from coengage.core.clock import read_clock
from coengage.roles.server.control_channel import ControlChannel
from coengage.roles.server.http.access import is_write_request
from coengage.roles.server.http.parser import HttpRequest
from coengage.roles.server.http.problems import HttpError, encode_error_response

RECEIVED_AT_HEADER = "x-received-at"  # A value of `read_clock`.
MAX_SMALL_BODY_BYTES = 1 << 18
_NO_ANSWER = encode_error_response(HttpError(503, "the server's main process did not answer"))
_FORWARDED_HEADERS = (b"host", b"accept", b"content-type", b"content-encoding")
_CONNECTION_HEADERS = (b"connection", b"transfer-encoding")


def _encode_head(response: aiohttp.ClientResponse, is_chunked: bool, keep_alive: bool) -> bytes:
    lines = [f"HTTP/1.1 {response.status} {response.reason}".encode()]
    lines += [b"%b: %b" % header for header in response.raw_headers if header[0].lower() not in _CONNECTION_HEADERS]
    if is_chunked:
        lines.append(b"transfer-encoding: chunked")
    if not keep_alive:
        lines.append(b"connection: close")
    return b"\r\n".join([*lines, b"", b""])


def _is_small_event_batch(request: HttpRequest) -> bool:
    is_batch = request.method == "POST" and request.path == "/v1/events"
    return is_batch and request.keep_alive and len(request.body) <= MAX_SMALL_BODY_BYTES


class ApplicationProxy:
    def __init__(self, socket_path: str, channel: ControlChannel) -> None:
        self._channel = channel
        self._session = aiohttp.ClientSession(
            connector=aiohttp.UnixConnector(socket_path, limit=0),
            timeout=aiohttp.ClientTimeout(),
            cookie_jar=aiohttp.DummyCookieJar(),
            skip_auto_headers=("accept", "accept-encoding", "content-type", "user-agent"),
            auto_decompress=False,
        )

    async def forward_request(
        self, request: HttpRequest, has_client_closed: Callable[[], bool]
    ) -> AsyncGenerator[bytes, None]:
        """Yield the bytes of the application's response."""
        # After a pause, the socket may hold a write that its client has abandoned, and since followed by others.
        if is_write_request(request.method, request.path) and has_client_closed():
            yield encode_error_response(HttpError(400, "a write's connection must stay open until its response"))
            return
        if _is_small_event_batch(request):  # HTTP would cost more than its events. Larger ones would block the channel.
            content_type = request.headers.get(b"content-type", b"").decode("latin-1")
            arguments = request.query, content_type, request.body, read_clock()
            yield await self._channel.call("save_events", *arguments) or _NO_ANSWER
            return
        query = request.query.decode("latin-1")
        url = URL.build(scheme="http", host="localhost", path=request.path, query_string=query, encoded=True)
        headers = {
            name.decode(): value.decode("latin-1")
            for name in _FORWARDED_HEADERS
            if (value := request.headers.get(name))
        }
        headers[RECEIVED_AT_HEADER] = str(read_clock())
        try:
            response = await self._session.request(
                request.method, url, headers=headers, data=request.body or None, allow_redirects=False
            )
        except aiohttp.ClientError:
            yield _NO_ANSWER
            return
        async with response:
            has_body = request.method != "HEAD" and response.status not in (204, 304)
            is_chunked = has_body and response.content_length is None and request.keep_alive
            head = _encode_head(response, is_chunked, request.keep_alive)
            async for chunk in response.content.iter_any():
                yield head + (b"%x\r\n%b\r\n" % (len(chunk), chunk) if is_chunked else chunk)
                head = b""
            yield head + (b"0\r\n\r\n" if is_chunked else b"")
