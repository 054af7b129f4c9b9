"""Adds the X-Request-ID header to the responses of queued requests. Many proxies send one with every request."""

from coengage.jit.arrays import copy_elements, define_cast
from coengage.jit.intrinsics import compile_entry
from coengage.jit.memory import allocate_array
from coengage.jit.types import Array, Bytes, Struct, UInt8
from coengage.roles.server.http.request_queue import RECORD_SIZE, REPLY_OFFSET, view_reply
from coengage.roles.server.http.responses import REQUEST_ID_PREFIX

_CARRIAGE_RETURN = ord("\r")
_REUSED_BUFFER_BYTES = 4 << 20


class _IoVector(Struct):
    data: Bytes


_as_io_vectors = define_cast(Array[_IoVector])


@compile_entry
def copy_with_request_ids(records: Bytes, vectors: Array[int], prefix: Bytes, target: Bytes) -> int:
    """Copy each response whose record has a request ID, and clear that ID. Return the size of those that didn't fit."""
    missing_size = 0
    for row in range(len(records) // RECORD_SIZE):
        reply, vector = view_reply(records, RECORD_SIZE * row + REPLY_OFFSET), _as_io_vectors(vectors)[row]
        response, request_id = vector.data, reply.request_id
        size = len(response) + len(prefix) + len(request_id)
        if len(request_id) and size > len(target):
            missing_size += size
        elif len(request_id):
            line_end = 0
            while response[line_end] != _CARRIAGE_RETURN:
                line_end += 1
            vector.data, reply.request_id = target[:size], request_id[:0]
            for part in (response[:line_end], prefix, request_id, response[line_end:]):
                copy_elements(target, part, len(part))
                target = target[len(part) :]
    return missing_size


class RequestIdWriter:
    def __init__(self) -> None:
        self._prefix: Bytes = Array(UInt8, REQUEST_ID_PREFIX)
        self._buffer = allocate_array(UInt8, _REUSED_BUFFER_BYTES)
        self._extra_buffer: Bytes | None = None
        self.add_request_ids(Array(UInt8, b""), allocate_array(int, 0))  # Compiles the kernel before the first request.

    def add_request_ids(self, records: Bytes, vectors: Array[int]) -> None:
        """Point `vectors` at copies that have the header, and are valid until the next call."""
        missing_size = copy_with_request_ids(records, vectors, self._prefix, self._buffer)
        self._extra_buffer = allocate_array(UInt8, missing_size) if missing_size else None
        if self._extra_buffer:
            copy_with_request_ids(records, vectors, self._prefix, self._extra_buffer)
