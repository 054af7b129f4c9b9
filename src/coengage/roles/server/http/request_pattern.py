"""Byte patterns that match the requests which differ from a validated one only in their user ID and count."""

import re

from coengage.roles.server.http.parser import MAX_URL_BYTES, HttpRequest

# HTTP and JSON forbid the bytes below MARKER_COUNT, so a valid request can't contain them.
MARKER_COUNT = 7
QUERY_ID_MARKER, STRING_ID_MARKER, HEADER_VALUE_MARKER, BODY_START_MARKER = range(4)
INTEGER_ID_MARKER, COUNT_MARKER, CONTENT_LENGTH_MARKER = range(4, MARKER_COUNT)  # These match a decimal number.
MAX_MATCH_BYTES = MAX_URL_BYTES  # A whole request of this size is within every limit.

# In each, the first group is what precedes the value.
_QUERY_ID_PATTERN = re.compile(rb"((?:^|&)user_id=)[^&]*")
_QUERY_COUNT_PATTERN = re.compile(rb"((?:^|&)count=)[^&]*")
_STRING_ID_PATTERN = re.compile(rb'("user_id"\s*:\s*")[^"]*')
_INTEGER_ID_PATTERN = re.compile(rb'("user_id"\s*:\s*)\d+')
_BODY_COUNT_PATTERN = re.compile(rb'("count"\s*:\s*)\d+')
# Tracing and proxy headers, whose values vary between requests and which the server ignores.
_VARIABLE_HEADER_PATTERN = re.compile(rb"x-.*|.*trace.*|.*-id|b3|baggage|cookie|date|forwarded|referer", re.IGNORECASE)


def create_pattern(request: HttpRequest) -> bytes | None:
    """Return the pattern of a valid recommendation request without item lists, or None if only Python can parse it."""
    if not request.keep_alive or request.headers.keys() & {b"transfer-encoding", b"expect"}:
        return None
    if len(request.body) > MAX_MATCH_BYTES:
        return None
    target, body = request.path.encode(), bytes(request.body)
    if request.method == "GET" and not body:
        query = _QUERY_ID_PATTERN.sub(rb"\1%c" % QUERY_ID_MARKER, request.query)
        target += b"?" + _QUERY_COUNT_PATTERN.sub(rb"\1%c" % COUNT_MARKER, query)
        has_id_marker = QUERY_ID_MARKER in query
    elif request.method == "POST" and b"\\" not in body and body.count(b'"user_id"') == 1:
        body = _STRING_ID_PATTERN.sub(rb"\1%c" % STRING_ID_MARKER, body)
        body = _INTEGER_ID_PATTERN.sub(rb"\1%c" % INTEGER_ID_MARKER, body)
        body = b"%c%b" % (BODY_START_MARKER, _BODY_COUNT_PATTERN.sub(rb"\1%c" % COUNT_MARKER, body))
        has_id_marker = STRING_ID_MARKER in body or INTEGER_ID_MARKER in body
    else:
        return None
    lines = [b"%b %b HTTP/1.1" % (request.method.encode(), target)]
    lines += [b"%b: %b" % (name, _mark_header_value(name, value, bool(body))) for name, value in request.header_lines]
    return b"\r\n".join([*lines, b"", body]) if has_id_marker else None


def _mark_header_value(name: bytes, value: bytes, has_body: bool) -> bytes:
    if has_body and name.lower() == b"content-length":
        return bytes([CONTENT_LENGTH_MARKER])
    return bytes([HEADER_VALUE_MARKER]) if _VARIABLE_HEADER_PATTERN.fullmatch(name) else value
