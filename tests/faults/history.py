"""A history: what clients sent and received, as gzipped JSON lines."""

import zlib
from typing import Any

import msgspec


class Operation(msgspec.Struct, omit_defaults=True):
    """One attempt. `start` and `end` are seconds on the recorder's clock."""

    kind: str
    key: Any
    client: str  # "plain" is HTTP without min_version, and "library" is AsyncClient.
    start: float
    end: float = 0.0
    endpoint: str = ""
    route: str = ""
    status: int = 0  # 0 if there was no response.
    result: dict[str, Any] | None = None  # None if the attempt failed. A failed write may still take effect.
    error: str = ""
    response_count: int = 1  # Above 1 for equal responses to pipelined requests.
    sent_at: float = 0.0  # When a plain request's body was written to its connection, if it was.


def read_history(path):
    """The file may still be open, or its writer may have been killed."""
    lines = zlib.decompressobj(16 + zlib.MAX_WBITS).decompress(path.read_bytes())
    return msgspec.json.Decoder(Operation).decode_lines(lines.rpartition(b"\n")[0])


def select_successes(history, *kinds):
    return [operation for operation in history if operation.kind in kinds and operation.result is not None]


def get_setting(history, name):
    return next(operation for operation in history if operation.kind == "settings").result[name]


def group_by_key(history, *kinds):
    groups = {}
    for operation in history:
        if operation.kind in kinds:
            groups.setdefault(operation.key, []).append(operation)
    return groups
