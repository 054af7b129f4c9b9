"""Byte patterns that match the requests which differ from a validated one only in their user ID."""

import re

from coengage.server.http.parser import MAX_URL_BYTES, HttpRequest

# The parser refuses these bytes, so a request can't contain them.
USER_ID_MARKER, HEADER_VALUE_MARKER = 0, 1
MAX_MATCH_BYTES = MAX_URL_BYTES  # A whole request of this size is within every limit.

_USER_ID_PATTERN = re.compile(rb"(^|&)user_id=[^&]*")
# Tracing and proxy headers, whose values vary between requests and which the server ignores.
_VARIABLE_HEADER_PATTERN = re.compile(rb"x-.*|.*trace.*|.*-id|b3|baggage|cookie|date|forwarded|referer", re.IGNORECASE)


def create_pattern(request: HttpRequest) -> bytes | None:
    """Return the pattern of a valid recommendation request, or None if it is more than a GET request's head."""
    query, match_count = _USER_ID_PATTERN.subn(rb"\1user_id=%c" % USER_ID_MARKER, request.query)
    if match_count != 1 or request.body or request.headers.keys() & {b"transfer-encoding", b"expect"}:
        return None
    lines = [b"GET %b?%b HTTP/1.1" % (request.path.encode(), query)]
    for name, value in request.header_lines:
        lines.append(
            b"%b: %b" % (name, bytes([HEADER_VALUE_MARKER]) if _VARIABLE_HEADER_PATTERN.fullmatch(name) else value)
        )
    return b"\r\n".join([*lines, b"", b""])
