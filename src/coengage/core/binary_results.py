"""The binary response, which docs/clients.md specifies. A batch is the concatenation of its results."""

import struct
from collections.abc import Sequence

BINARY_MEDIA_TYPE = "application/vnd.coengage.candidates"
FORMAT_VERSION = 1
STALE_FLAG, DEGRADED_FLAG, SOURCES_FLAG = 1, 2, 4
HEADER = struct.Struct("<BBHIQ")  # The format version, the flags, the ID count, the size and the graph version.
ID_TERMINATOR = b"\xff"  # UTF-8 never has this byte.


def encode_result(version: int, stale: bool, pool_degraded: bool, ids: Sequence[str], scores: Sequence[float]) -> bytes:
    """Return a result without sources."""
    data = struct.pack(f"<{len(ids)}d", *scores) + ID_TERMINATOR.join([*map(str.encode, ids), b""])
    flags = STALE_FLAG * stale | DEGRADED_FLAG * pool_degraded
    return HEADER.pack(FORMAT_VERSION, flags, len(ids), HEADER.size + len(data), version) + data
