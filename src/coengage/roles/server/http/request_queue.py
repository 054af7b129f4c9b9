"""Recommendation requests that wait for a batch, as records that kernels can append and read."""

import time
from collections import deque
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.events.schema import MAX_ID_BYTES
from coengage.jit.intrinsics import get_address
from coengage.jit.memory import define_struct
from coengage.retrieval.planning import PACKED_REQUEST
from coengage.retrieval.requests import Request

NO_MIN_VERSION = -1
# `sequence` is the request's number on its connection.
_REPLY_FIELDS = define_struct("connection_id", "descriptor", "sequence", "min_version", arrival_time=np.float64)
QUEUED_REQUEST = np.dtype(PACKED_REQUEST.descr + _REPLY_FIELDS.descr)
RECORD_SIZE = QUEUED_REQUEST.itemsize
USER_ID_END = PACKED_REQUEST.itemsize
USER_ID_OFFSET = USER_ID_END - MAX_ID_BYTES
ARRIVAL_TIME_OFFSET = RECORD_SIZE - 8
MAX_QUEUE_LENGTH = 8192


class ReplyAddress(NamedTuple):
    connection_id: int
    descriptor: int
    sequence: int


class Batch(NamedTuple):
    records: NDArray[np.void]
    item_lists: dict[int, Request]  # The requests that have seed or excluded items, by row.

    def select_rows(self, mask: NDArray[np.bool_]) -> "Batch":
        new_rows = np.cumsum(mask) - 1
        item_lists = {int(new_rows[row]): request for row, request in self.item_lists.items() if mask[row]}
        return Batch(self.records[mask], item_lists)


def create_record(address: ReplyAddress, request: Request, min_version: int | None) -> tuple[object, ...]:
    """Return the field values of a QUEUED_REQUEST."""
    min_version = NO_MIN_VERSION if min_version is None else min(min_version, 2**63 - 1)
    options = request.count, request.sources, request.exclude_seen
    return *options, len(request.user_id), request.user_id, *address, min_version, time.monotonic()


class RequestQueue:
    """There is always space for MAX_QUEUE_LENGTH records beyond that length, for the rest of a socket read."""

    def __init__(self) -> None:
        self._bytes = np.zeros(4 * MAX_QUEUE_LENGTH * RECORD_SIZE, np.uint8).data
        self._records = np.frombuffer(self._bytes, QUEUED_REQUEST)
        self._address = get_address(self._records)  # Also compiles that call before the first batch.
        self._start = 0
        self._removed_count = 0
        self._item_lists: deque[tuple[int, Request]] = deque()  # With the number of records that preceded each.
        self.length = 0

    @property
    def end_address(self) -> int:
        return self._address + RECORD_SIZE * (self._start + self.length)

    def append_request(self, address: ReplyAddress, request: Request, min_version: int | None) -> None:
        self._records[self._start + self.length] = create_record(address, request, min_version)
        if request.seed_items or request.exclude_items:
            self._item_lists.append((self._removed_count + self.length, request))
        self.length += 1

    def pop_batch(self, max_size: int) -> Batch:
        size = min(max_size, self.length)
        start, end = RECORD_SIZE * self._start, RECORD_SIZE * (self._start + size)
        records = np.frombuffer(bytearray(self._bytes[start:end]), QUEUED_REQUEST)
        item_lists = {}
        while self._item_lists and (row := self._item_lists[0][0] - self._removed_count) < size:
            item_lists[row] = self._item_lists.popleft()[1]
        self._start += size
        self._removed_count += size
        self.length -= size
        if self._start >= min(self.length, MAX_QUEUE_LENGTH):
            self._bytes[: RECORD_SIZE * self.length] = self._bytes[end : end + RECORD_SIZE * self.length]
            self._start = 0
        return Batch(records, item_lists)
