"""A server's declared memory for data in transit. See journal/decisions/memory/declared-memory.md."""

from typing import NamedTuple

_MIN_DECLARED_BYTES = 128 << 20
_BODY_SHARE, _MIN_BODY_BYTES, _MAX_BODY_BYTES = 1 / 256, 56 << 20, 512 << 20  # An import has 48 MiB in flight.
_LOG_READ_SHARE, _MAX_LOG_READ_BYTES = 1 / 512, 128 << 20
_COPY_COUNT = 6  # Of a body or a log read, while it is decoded, and then encoded or applied.


class BufferSizes(NamedTuple):
    body_bytes: int  # Of the writes that the ingest process has not answered.
    log_read_bytes: int  # Of the segments that one version decodes ahead.
    declared_bytes: int


def choose_buffer_sizes(memory_limit: int) -> BufferSizes:
    """A small server declares less than _MIN_BODY_BYTES need, so an import also uses its slack."""
    body_bytes = int(min(_BODY_SHARE * memory_limit, _MAX_BODY_BYTES))
    log_read_bytes = int(min(_LOG_READ_SHARE * memory_limit, _MAX_LOG_READ_BYTES))
    declared_bytes = max(_COPY_COUNT * (body_bytes + log_read_bytes), _MIN_DECLARED_BYTES)
    return BufferSizes(max(body_bytes, _MIN_BODY_BYTES), log_read_bytes, declared_bytes)
