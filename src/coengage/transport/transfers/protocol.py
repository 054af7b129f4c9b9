"""The messages of the transfer port. The service answers each request with a Response, then `size` bytes."""

from collections.abc import Sequence

import msgspec
import numpy as np

from coengage.core.errors import CorruptFileError
from coengage.core.files import FileReference
from coengage.core.row_ranges import RowRanges
from coengage.core.rows import compute_offsets
from coengage.transport.files.store import RowQuery

PORT_OFFSET = 3  # From the port of the worker's file service, whose address names the worker.


class ReadRows(msgspec.Struct, tag=True):
    """The response has the uint32 lengths of all rows, then the rows."""

    queries: Sequence[RowQuery]


class ReadFile(msgspec.Struct, tag=True):
    name: str


class WriteFile(msgspec.Struct, tag=True):
    """The file's content follows this message."""

    file: FileReference


Request = ReadRows | ReadFile | WriteFile


class Response(msgspec.Struct):
    size: int = 0
    error: str | None = None  # The service then closes the connection.


def decode_rows(body: memoryview, row_counts: Sequence[int]) -> list[RowRanges]:
    lengths = np.frombuffer(body, np.uint32, sum(row_counts))
    offsets, data = compute_offsets(lengths), np.frombuffer(body, np.uint8, offset=lengths.nbytes)
    if offsets[-1] != len(data):
        raise CorruptFileError(f"a multi-get response has {len(data)} bytes of rows, expected {offsets[-1]}")
    return RowRanges(offsets[:-1] + data.ctypes.data, lengths.astype(np.int64), data).split(row_counts)
