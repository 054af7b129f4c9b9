"""HTTP responses that request processes write themselves, and RFC 9457 problem documents."""

from http import HTTPStatus

import msgspec
import structlog

from coengage.core.errors import (
    BatchTooLargeError,
    CoengageError,
    InvalidInputError,
    UnavailableError,
    UnsupportedMediaTypeError,
)

PROBLEM_MEDIA_TYPE = "application/problem+json"
JSON_RESPONSE_HEAD = b"HTTP/1.1 200 OK\r\ncontent-type: application/json\r\ncache-control: no-store\r\ncontent-length: "
REFUSAL_STATUSES: dict[type, int] = {
    BatchTooLargeError: 413,
    UnsupportedMediaTypeError: 415,
    InvalidInputError: 400,
    UnavailableError: 503,
}

_STATUS_HEADERS = {401: "www-authenticate: Bearer\r\n", 503: "retry-after: 1\r\n"}
_logger = structlog.get_logger(__name__)


class HttpError(CoengageError):
    """A refusal with its own status code. `headers` holds complete header lines."""

    def __init__(self, status: int, detail: str, headers: str = "") -> None:
        super().__init__(detail)
        self.status = status
        self.headers = headers


def encode_problem(status: int, detail: str) -> bytes:
    title = HTTPStatus(status).phrase
    return msgspec.json.encode({"type": "about:blank", "title": title, "status": status, "detail": detail})


def convert_error(error: Exception) -> HttpError:
    """Return the refusal that reports `error`. An unexpected error is logged, and its message is not disclosed."""
    if isinstance(error, HttpError):
        return error
    for error_type, status in REFUSAL_STATUSES.items():
        if isinstance(error, error_type):
            return HttpError(status, str(error))
    _logger.error("request failed", exc_info=error)
    return HttpError(500, "internal error; see the server's log")


def encode_error_response(error: HttpError, *, close: bool = False) -> bytes:
    body = encode_problem(error.status, str(error))
    headers = error.headers + _STATUS_HEADERS.get(error.status, "") + ("connection: close\r\n" if close else "")
    return (
        f"HTTP/1.1 {error.status} {HTTPStatus(error.status).phrase}\r\n{headers}"
        f"content-type: {PROBLEM_MEDIA_TYPE}\r\ncontent-length: {len(body)}\r\n\r\n"
    ).encode() + body


def encode_json_response(value: object) -> bytes:
    body = msgspec.json.encode(value)
    return b"%b%d\r\n\r\n%b" % (JSON_RESPONSE_HEAD, len(body), body)
