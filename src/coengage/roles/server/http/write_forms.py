"""Recognizes a write whose head repeats that of a validated one, in a third of the time that the parser takes."""

import functools
import re
from collections.abc import Callable
from dataclasses import replace
from typing import Any, NamedTuple, TypeAlias

from coengage.roles.server.http.header_kernels import NAME_CHARACTERS
from coengage.roles.server.http.parser import MAX_REQUEST_ID_BYTES, HttpRequest
from coengage.roles.server.http.request_pattern import (
    MAX_HEAD_BYTES,
    Marker,
    has_plain_framing,
    list_read_headers,
    mark_head,
)

WriteHandler: TypeAlias = Callable[[HttpRequest, Any, int], None]  # Like `RequestHandler.handle_request`.

MAX_BUFFERED_BYTES = 32 << 10  # A larger body may have waited for space in the socket's receive buffer.
_MARKER_PATTERNS = {
    Marker.REQUEST_ID: rb"(?P<request_id>[!-~][ -~]{0,%d})" % (MAX_REQUEST_ID_BYTES - 1),
    Marker.CONTENT_LENGTH: rb"(?P<size>[1-9][0-9]{0,4})",
}


class WriteForm(NamedTuple):
    pattern: re.Pattern[bytes]
    head: HttpRequest
    handle_request: WriteHandler

    def match_request(self, data: bytes) -> HttpRequest | None:
        """Return the request if `data` is exactly one of this form. It has the values of the form's unread headers."""
        match = self.pattern.match(data, 0, MAX_HEAD_BYTES) if len(data) <= MAX_BUFFERED_BYTES else None
        if match is None or len(data) - (start := match.end()) != int(match["size"]):
            return None
        head, headers = self.head, self.head.headers
        if b"x-request-id" in headers:
            headers = headers | {b"x-request-id": match["request_id"]}
        return HttpRequest("POST", head.path, head.query, headers, head.header_lines, True, bytearray(data[start:]))


@functools.lru_cache(256)
def _compile_pattern(marked_head: bytes, read_headers: tuple[bytes, ...]) -> re.Pattern[bytes]:
    unread_lines = rb"(?:(?!(?i:%b):)[%b]++:[\t -~]*+\r\n)*+" % (b"|".join(read_headers), re.escape(NAME_CHARACTERS))
    pattern = re.escape(marked_head).replace(bytes([Marker.UNREAD_HEADERS]), unread_lines)
    for marker, replacement in _MARKER_PATTERNS.items():
        pattern = pattern.replace(bytes([marker]), replacement)
    return re.compile(pattern)


def create_write_form(request: HttpRequest, handle_request: WriteHandler) -> WriteForm | None:
    """The values of `request.access_headers` must stay the same."""
    if not (request.body and has_plain_framing(request)) or len(request.headers) < len(request.header_lines):
        return None
    head = mark_head(request, request.path.encode("latin-1") + (request.query and b"?" + request.query))
    return WriteForm(
        _compile_pattern(head, list_read_headers(request)), replace(request, body=bytearray()), handle_request
    )
