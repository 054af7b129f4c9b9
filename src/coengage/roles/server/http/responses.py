"""The encoding of HTTP responses, and the one conversion of errors to RFC 9457 problem documents."""

import errno
import functools
import time
from email.utils import formatdate
from http import HTTPStatus
from typing import NamedTuple

import msgspec
import structlog

from coengage.core.binary_results import DEGRADED_FLAG, FORMAT_VERSION, STALE_FLAG
from coengage.core.errors import CoengageError, UnavailableError
from coengage.events.decoding import JSON_MEDIA_TYPE

PROBLEM_MEDIA_TYPE = "application/problem+json"
REQUEST_ID_PREFIX = b"\r\nx-request-id: "
CHUNK_SIZE = 1 << 20  # Copying this much delays other requests by under a millisecond.

_STATUS_LINE_BYTES = len("HTTP/1.1 200")
_FLAG_SEARCH_BYTES = 512  # A read's head and flags end before this. In an ID, the flags' quotes would be escaped.
_STATUS_HEADERS = {401: "www-authenticate: Bearer\r\n", 503: "retry-after: 1\r\n"}
_RESOURCE_ERRORS = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)
_logger = structlog.get_logger(__name__)


class HttpError(CoengageError):
    """A refusal with its own status code. `headers` holds complete header lines."""

    def __init__(self, status: int, detail: str, headers: str = "") -> None:
        super().__init__(detail)
        self.status = status
        self.headers = headers


class Content(NamedTuple):
    """An encoded response body. `headers` holds complete header lines."""

    chunks: list[bytes]
    media_type: str = JSON_MEDIA_TYPE
    headers: str = ""


@functools.lru_cache(16)
def _encode_head(status: int, media_type: str, headers: str, unix_time: int) -> bytes:
    return (
        f"HTTP/1.1 {status} {HTTPStatus(status).phrase}\r\ndate: {formatdate(unix_time, usegmt=True)}\r\n{headers}"
        f"{_STATUS_HEADERS.get(status, '')}content-type: {media_type}\r\ncache-control: no-store\r\ncontent-length: "
    ).encode()


def get_json_response_head(media_type: str = JSON_MEDIA_TYPE) -> bytes:
    """Return a successful response up to the value of its last header, Content-Length."""
    return _encode_head(200, media_type, "", int(time.time()))


def encode_response(value: object, status: int = 200) -> list[bytes]:
    """Return the chunks of a response whose body is a Content, or else `value` as JSON. The first has the head."""
    chunks, media_type, headers = value if isinstance(value, Content) else Content([msgspec.json.encode(value)])
    head = _encode_head(status, media_type, headers, int(time.time()))
    return [b"%b%d\r\n\r\n%b" % (head, sum(map(len, chunks)), b"".join(chunks[:1])), *chunks[1:]]


def convert_error(error: Exception) -> CoengageError:
    """Return the refusal that reports `error`. An unexpected error is logged, and its message is not disclosed."""
    if isinstance(error, CoengageError) and error.status != 500:
        return error
    _logger.error("request failed", exc_info=error)
    if isinstance(error, MemoryError) or (isinstance(error, OSError) and error.errno in _RESOURCE_ERRORS):
        return UnavailableError("the server is out of memory or file descriptors")
    return error if isinstance(error, CoengageError) else CoengageError("internal error; see the server's log")


def encode_error_response(error: CoengageError) -> bytes:
    headers = error.headers if isinstance(error, HttpError) else ""
    return encode_response(
        Content([msgspec.json.encode(error.to_problem())], PROBLEM_MEDIA_TYPE, headers), error.status
    )[0]


def decode_status(response: bytes) -> tuple[int, str]:
    """Return the status of an encoded response, and its problem's detail if it is an error."""
    status = int(response[:_STATUS_LINE_BYTES].split()[1])
    return status, msgspec.json.decode(response.partition(b"\r\n\r\n")[2])["detail"] if status >= 400 else ""


def decode_flags(response: bytes) -> tuple[bool, bool]:
    """Return `stale` and `pool_degraded` from the start of a read's successful response."""
    body = response[:_FLAG_SEARCH_BYTES].partition(b"\r\n\r\n")[2]
    if len(body) > 1 and body[0] == FORMAT_VERSION:
        return body[1] & STALE_FLAG != 0, body[1] & DEGRADED_FLAG != 0
    return b'"stale":true' in body, b'"pool_degraded":true' in body


class ResponseEdit(NamedTuple):
    """What one request needs changed in its encoded response."""

    request_id: bytes = b""
    closes_connection: bool = False
    omits_body: bool = False

    def apply_to(self, response: bytes) -> bytes:
        """`response` must contain the whole head."""
        head, _, body = response.partition(b"\r\n\r\n")
        if self.request_id:
            head += REQUEST_ID_PREFIX + self.request_id
        if self.closes_connection:
            head += b"\r\nconnection: close"
        return b"%b\r\n\r\n%b" % (head, b"" if self.omits_body else body)
