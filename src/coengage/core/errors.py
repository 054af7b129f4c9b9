"""Errors whose messages are shown to users."""

OVERLOAD_DETAIL = "the server is overloaded"  # Clients recognize a shed read by this text.


class CoengageError(Exception):
    """An expected failure. The CLI prints its message as one line, without a traceback."""


class InvalidInputError(CoengageError, ValueError):
    """The caller's mistake, which a retry can't cure (HTTP 4xx)."""


class UnavailableError(CoengageError):
    """A temporary failure, which a retry can cure (HTTP 503)."""


class CorruptFileError(CoengageError):
    """A stored file is truncated, fails its checksum or has an unsupported format version."""
