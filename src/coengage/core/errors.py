"""Errors whose messages are shown to users, and their form in HTTP responses."""

import os
import re
from http import HTTPStatus
from pathlib import Path

import msgspec

OVERLOAD_DETAIL = "the server is overloaded"


def describe_option(name: str) -> str:
    return f"--{name.replace('_', '-')} ({name} in Python)"


class Problem(msgspec.Struct, omit_defaults=True):
    """An error, as in RFC 9457. `row` counts from 0. A 503 response has a Retry-After header."""

    type: str
    title: str
    status: int
    detail: str
    row: int | None = None
    field: str | None = None
    successor: str | None = None


class CoengageError(Exception):
    """An expected failure, with its HTTP `status`. The CLI prints its message as one line, without a traceback."""

    status = 500
    problem_type = "about:blank"
    row: int | None = None
    field: str | None = None
    successor: str | None = None
    option_advice = ""  # The end of the message, if that names options of the commands. HTTP requests have none.

    def to_problem(self) -> Problem:
        detail = str(self).removesuffix(f"; {self.option_advice}")
        title = HTTPStatus(self.status).phrase
        return Problem(self.problem_type, title, self.status, detail, self.row, self.field, self.successor)


class InvalidInputError(CoengageError, ValueError):
    """The caller's mistake, which a retry can't cure."""

    status = 400


class InvalidEventError(InvalidInputError):
    """An invalid row or value. `row` counts from 0, and is None for a whole column. `field` is None for a whole row."""

    problem_type = "urn:coengage:invalid-event"

    def __init__(self, row: int | None, field: str | None, cause: str, option_advice: str = "") -> None:
        super().__init__(row, field, cause, option_advice)
        self.row, self.field, self.option_advice = row, field, option_advice
        self.cause = f"{cause}; {option_advice}" if option_advice else cause
        self.message = self.format_message(None if row is None else f"row {row}")

    def __str__(self) -> str:
        return self.message

    def format_message(self, row_location: str | None) -> str:
        location = ", ".join(filter(None, [row_location, self.field and f"field {self.field}"]))
        return f"{location}: {self.cause}" if location else self.cause

    def set_row(self, row: int) -> None:
        self.row, self.message = row, self.format_message(f"row {row}")


class BatchTooLargeError(InvalidInputError):
    """A request exceeds a size limit."""

    status = 413


class UnsupportedMediaTypeError(InvalidInputError):
    """A request has an unsupported Content-Type or Content-Encoding."""

    status = 415


class ConflictError(InvalidInputError):
    """A request does not fit the cluster's state."""

    status = 409


class AuthenticationError(CoengageError):
    """The API key is missing or unknown. This is no InvalidInputError, so code that skips bad input doesn't hide it."""

    status = 401


class PermissionDeniedError(CoengageError):
    """The API key lacks the route's scope."""

    status = 403


class UnavailableError(CoengageError):
    """A temporary failure, which a retry can cure."""

    status = 503


class OverloadError(UnavailableError):
    """A server shed the request, or a proxy limited its rate. Clients retry such reads within a budget."""

    problem_type = "urn:coengage:overload"


class NotPrimaryError(UnavailableError):
    """The server's cluster is a follower, or the cluster at the URL `successor` has replaced it."""

    problem_type = "urn:coengage:not-primary"

    def __init__(self, detail: str, successor: str | None = None) -> None:
        super().__init__(detail)
        self.successor = successor


class NoFileHolderError(InvalidInputError):
    """All workers with an export file have left the cluster. A worker that restarts has left it until it returns."""

    status = 410
    problem_type = "urn:coengage:no-file-holder"


class CorruptFileError(CoengageError):
    """A stored file is truncated, fails its checksum or has an unsupported format version."""


def parse_local_path(path: str | os.PathLike[str]) -> Path:
    """Refuse a URL, which `Path` would turn into a relative path such as `s3:/bucket`."""
    if re.match(r"\w{2,}:/", os.fspath(path)):
        raise InvalidInputError(f"expected a local path, got the URL {os.fspath(path)!r}")
    return Path(path)
