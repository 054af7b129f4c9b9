"""Byte patterns that match the requests which differ from a validated one only in their IDs, filters and count."""

import itertools
import re
from enum import IntEnum

import msgspec

from coengage.retrieval.routing import LIST_NAMES
from coengage.roles.server.http.parser import MAX_URL_BYTES, HttpRequest


class Marker(IntEnum):
    """The bytes of a pattern that stand for a value. HTTP and JSON forbid them, so a valid request has none."""

    # The ID of the user, or of the item whose similar items are requested.
    QUERY_ID = 0
    JSON_ID = 1
    # A digit with the index in LIST_NAMES follows these two. In a query, so does the text between two elements.
    JSON_LIST = 2
    QUERY_LIST = 3
    COUNT = 4
    UNREAD_HEADERS = 5  # Any number of header lines whose names are not among `list_read_headers`.
    REQUEST_ID = 6
    CONTENT_LENGTH = 7
    BODY_START = 8


MARKER_COUNT = len(Marker)
assert ord("\t") >= MARKER_COUNT
MAX_HEAD_BYTES = MAX_URL_BYTES  # A whole head of this size is within every limit.
MIN_REQUEST_BYTES = len(b"GET /?user_id=a HTTP/1.1\r\n\r\n")

_TERM_LISTS = "filter", "exclude_filter", "max_per_value"
_QUERY_MARKERS = dict.fromkeys((b"user_id", b"item_id"), bytes([Marker.QUERY_ID])) | {b"count": bytes([Marker.COUNT])}
_QUERY_MARKERS |= {
    name.encode(): b"%c%d&%b=" % (Marker.QUERY_LIST, LIST_NAMES.index(name), name.encode()) for name in _TERM_LISTS
}
_BODY_MARKERS = dict.fromkeys(("user_id", "item_id"), bytes([Marker.JSON_ID])) | {"count": bytes([Marker.COUNT])}
_BODY_MARKERS |= {
    name: b"%c%d" % (Marker.JSON_LIST, LIST_NAMES.index(name)) for name in ("seed_items", "exclude_items", *_TERM_LISTS)
}
_FRAMING_HEADERS = b"transfer-encoding", b"content-encoding", b"expect"
_READ_HEADERS = b"accept", b"connection", b"content-length", b"proxy-connection", b"upgrade", b"x-request-id"


def has_plain_framing(request: HttpRequest) -> bool:
    return request.keep_alive and request.headers.keys().isdisjoint(_FRAMING_HEADERS)


def list_read_headers(request: HttpRequest) -> tuple[bytes, ...]:
    """Return the lowercase names of the headers that the parser or the server would read in a request like this."""
    return *_FRAMING_HEADERS, *_READ_HEADERS, *request.access_headers


def mark_head(request: HttpRequest, target: bytes) -> bytes:
    lines, read_names = [b"%b %b HTTP/1.1\r\n" % (request.method.encode(), target)], list_read_headers(request)
    for name, value in request.header_lines:
        if name.lower() in read_names:
            lines.append(b"%b: %b\r\n" % (name, _mark_header_value(request, name.lower(), value)))
    return bytes([Marker.UNREAD_HEADERS]).join([*lines, b"\r\n"])


def create_pattern(request: HttpRequest) -> bytes | None:
    """Return the pattern of a valid request to the batcher, or None if only Python can parse it."""
    if not has_plain_framing(request):
        return None
    target, body = request.path.encode(), b""
    if request.method == "GET" and not request.body:
        if not (query := _mark_query(request.query)):
            return None
        target += b"?" + query
    elif request.method != "POST" or not (body := _mark_body(bytes(request.body))):
        return None
    return mark_head(request, target) + body


def has_list_marker(pattern: bytes, name: str) -> bool:
    markers = Marker.JSON_LIST, Marker.QUERY_LIST
    return any(b"%c%d" % (marker, LIST_NAMES.index(name)) in pattern for marker in markers)


def _mark_query(query: bytes) -> bytes:
    """Return nothing if a name is percent-encoded, or if the values of a repeated one are not adjacent."""
    parameters = {}
    for name, group in itertools.groupby(query.split(b"&"), lambda parameter: parameter.partition(b"=")[0]):
        if name in parameters or b"%" in name:
            return b""
        parameters[name] = name + b"=" + _QUERY_MARKERS[name] if name in _QUERY_MARKERS else b"&".join(group)
    return b"&".join(parameters.values())


def _mark_body(body: bytes) -> bytes:
    """Return nothing if a field might be repeated, because the parser would then use only its last value."""
    for name, raw_value in msgspec.json.decode(body, type=dict[str, msgspec.Raw]).items():
        if name in _BODY_MARKERS and (value := bytes(raw_value)) != b"null":
            starts = [match.end() for match in re.finditer(rb'"%b"\s*:\s*' % name.encode(), body)]
            if len(starts) != 1 or not body.startswith(value, starts[0]):
                return b""
            body = b"%b%b%b" % (body[: starts[0]], _BODY_MARKERS[name], body[starts[0] + len(value) :])
    return b"%c%b" % (Marker.BODY_START, body) if b"\\" not in body and len(body) <= MAX_HEAD_BYTES else b""


def _mark_header_value(request: HttpRequest, name: bytes, value: bytes) -> bytes:
    if request.body and name == b"content-length":
        return bytes([Marker.CONTENT_LENGTH])
    return bytes([Marker.REQUEST_ID]) if name == b"x-request-id" else value
