"""Recommendation requests that wait for a batch, as records that kernels can append and read."""

import ctypes
import time
from collections import deque
from collections.abc import Collection, Iterable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.events.attributes import MAX_NAME_BYTES
from coengage.jit.arrays import define_view
from coengage.jit.intrinsics import compile_entry
from coengage.jit.memory import allocate_array
from coengage.jit.types import Array, Bytes, Struct, UInt8, get_dtype, get_field_offset
from coengage.retrieval.requests import MAX_TERM_BYTES, Request
from coengage.retrieval.routing import LIST_NAMES, PACKED_REQUEST, pack_request
from coengage.roles.server.http.request_pattern import MIN_REQUEST_BYTES
from coengage.roles.server.http.value_kernels import DECODED_ID_CAPACITY, ID_HEADER_SIZE


class Reply(Struct):
    connection_id: int
    descriptor: int
    sequence: int  # The request's number on its connection.
    request_id: Bytes
    min_version: int
    arrival_time: float


class QueueMemory(Struct):
    records: Bytes
    end_row: int
    ids: Bytes  # The item lists and request IDs of the records that kernels append.
    id_size: int


NO_MIN_VERSION = -1
QUEUED_REQUEST = np.dtype(PACKED_REQUEST.descr + get_dtype(Reply).descr)
RECORD_SIZE, REPLY_OFFSET = QUEUED_REQUEST.itemsize, PACKED_REQUEST.itemsize
ARRIVAL_TIME_OFFSET = REPLY_OFFSET + get_field_offset(Reply, "arrival_time")
MAX_QUEUE_LENGTH = 8192
# A kernel matches one input of up to this size without checking for space, so the queue keeps space for its worst case.
MAX_INPUT_BYTES = 256 << 10
_MAX_EXPANSION = (ID_HEADER_SIZE + MAX_NAME_BYTES + len(":1")) // len("1,")  # Each term repeats its attribute.
MAX_DECODED_INPUT_BYTES = MAX_INPUT_BYTES * _MAX_EXPANSION + DECODED_ID_CAPACITY + MAX_TERM_BYTES
MAX_INPUT_REQUESTS = MAX_INPUT_BYTES // MIN_REQUEST_BYTES + 1
_RECORD_CAPACITY = 2 * MAX_QUEUE_LENGTH + MAX_INPUT_REQUESTS
_ID_BLOCK_BYTES = MAX_DECODED_INPUT_BYTES + (2 << 20)
view_reply = define_view(Reply)


@compile_entry
def _compare_min_versions(records: Bytes) -> tuple[bool, int]:
    first_value = view_reply(records, REPLY_OFFSET).min_version
    for offset in range(REPLY_OFFSET, len(records), RECORD_SIZE):
        if view_reply(records, offset).min_version != first_value:
            return False, first_value
    return True, first_value


class ReplyAddress(NamedTuple):
    connection_id: int
    descriptor: int
    sequence: int
    request_id: bytes = b""


class Batch:
    """The usual path passes only `data` to kernels, because a NumPy call is slow when the CPU's caches are cold."""

    __slots__ = ("_bytes", "buffers", "data", "size")

    def __init__(self, data: bytearray, buffers: list[Bytes]) -> None:
        self.data: Bytes = Array(UInt8, data)
        self._bytes, self.size = data, len(data) // RECORD_SIZE
        self.buffers = buffers  # The memory that the records point to.

    @property
    def records(self) -> NDArray[np.void]:
        return self.data.values.view(QUEUED_REQUEST)

    def select_rows(self, rows: Iterable[int]) -> "Batch":
        records = [self._bytes[RECORD_SIZE * row : RECORD_SIZE * (row + 1)] for row in rows]
        return Batch(bytearray().join(records), self.buffers)

    def select_min_versions(self, values: Iterable[int]) -> "Batch":
        return self.select_rows(np.isin(self.records["min_version"], list(values)).nonzero()[0].tolist())

    def list_min_versions(self) -> Collection[int]:
        """Return the distinct values of the field."""
        is_uniform, first_value = _compare_min_versions(self.data)
        return (first_value,) if is_uniform else set(self.records["min_version"].tolist())

    def list_user_ids(self) -> list[bytes]:
        pairs = self.records[["user_id", "user_id_length"]].tolist()
        return [user_id.ljust(length, b"\0") for user_id, length in pairs]  # NumPy strips final zeros.

    def list_requests(self) -> list[Request]:
        requests = []
        for values, user_id in zip(self.records.tolist(), self.list_user_ids(), strict=True):
            fields = dict(zip(QUEUED_REQUEST.names or (), values, strict=True))
            fields["user_id"] = user_id
            fields |= {name: _unpack_ids(ctypes.string_at(*fields[name])) for name in LIST_NAMES}
            requests.append(Request(*(fields[name] for name in Request._fields)))
        return requests


def _unpack_ids(data: bytes) -> tuple[bytes, ...]:
    ids, end = [], 0
    while end < len(data):
        start = end + ID_HEADER_SIZE
        end = start + int.from_bytes(data[end:start], "little")
        ids.append(data[start:end])
    return tuple(ids)


def create_record(
    address: ReplyAddress, request: Request, min_version: int | None, buffers: list[Bytes]
) -> tuple[object, ...]:
    """Return the field values of a QUEUED_REQUEST. They point into memory that is appended to `buffers`."""
    *numbers, request_id = address
    if request_id:
        buffers.append(Array(UInt8, request_id))
    id_span = buffers[-1].span if request_id else (0, 0)
    min_version = NO_MIN_VERSION if min_version is None else min(min_version, 2**63 - 1)
    return *pack_request(request, buffers), *numbers, id_span, min_version, time.monotonic()


def create_batch(requests: Iterable[Request], min_version: int | None = None) -> Batch:
    """Return the records of `requests`, without a connection."""
    buffers: list[Bytes] = []
    records = [create_record(ReplyAddress(0, 0, 0), request, min_version, buffers) for request in requests]
    return Batch(bytearray(np.array(records, QUEUED_REQUEST).tobytes()), buffers)


class RequestQueue:
    """After a kernel has appended to `memory`, call `adopt_records`."""

    def __init__(self) -> None:
        records = allocate_array(UInt8, _RECORD_CAPACITY * RECORD_SIZE)
        self.memory = QueueMemory(records=records, ids=allocate_array(UInt8, _ID_BLOCK_BYTES))
        self._bytes, self._records = records.values.data, records.values.view(QUEUED_REQUEST)
        self._start = self._removed_count = self.length = 0
        self._buffers: deque[tuple[int, Bytes]] = deque()  # Each with the `_removed_count` at which no record needs it.

    def adopt_records(self) -> None:
        memory = self.memory
        self.length = memory.end_row - self._start
        if memory.id_size > _ID_BLOCK_BYTES - MAX_DECODED_INPUT_BYTES:
            if self.length:
                self._buffers.append((self._removed_count + self.length, memory.ids))
            memory.ids, memory.id_size = allocate_array(UInt8, _ID_BLOCK_BYTES), 0

    def append_request(self, address: ReplyAddress, request: Request, min_version: int | None) -> None:
        buffers: list[Bytes] = []
        self._records[self._start + self.length] = create_record(address, request, min_version, buffers)
        self.length += 1
        self.memory.end_row = self._start + self.length
        self._buffers.extend((self._removed_count + self.length, buffer) for buffer in buffers)

    def get_records(self) -> NDArray[np.void]:
        return self._records[self._start : self._start + self.length]

    def pop_batch(self, max_size: int) -> Batch:
        size = min(max_size, self.length)
        start, end = RECORD_SIZE * self._start, RECORD_SIZE * (self._start + size)
        batch = Batch(bytearray(self._bytes[start:end]), [self.memory.ids])
        self._start += size
        self._removed_count += size
        self.length -= size
        if self._buffers:
            batch.buffers.extend(buffer for _, buffer in self._buffers)
            while self._buffers and self._buffers[0][0] <= self._removed_count:
                self._buffers.popleft()
        if self._start >= min(self.length, MAX_QUEUE_LENGTH):
            self._bytes[: RECORD_SIZE * self.length] = self._bytes[end : end + RECORD_SIZE * self.length]
            self._start, self.memory.end_row = 0, self.length
        return batch
