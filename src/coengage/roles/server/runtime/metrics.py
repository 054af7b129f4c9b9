"""Request counters in shared memory. Each process writes its own row, and the main process sums the rows."""

import bisect
import collections
import os
import struct
import time
from collections.abc import Collection
from enum import StrEnum
from pathlib import Path
from typing import NamedTuple

import numpy as np

from coengage.config.scenarios import MAX_SCENARIO_COUNT
from coengage.jit.arrays import define_cast
from coengage.jit.intrinsics import compile_entry
from coengage.jit.types import Array, Bytes, UInt8
from coengage.retrieval.scenario_counts import SCENARIO_COLUMN_COUNT
from coengage.roles.server.runtime.shared_memory import map_shared_file

LATENCY_BOUNDS = (0.0005, 0.001, 0.002, 0.005, 0.01, 0.015, 0.02, 0.03, 0.04, 0.05, 0.1, 0.25, 1.0)
_DELAYED_SECONDS = 0.05
INGEST_BOUNDS = (0.005, 0.01, 0.025, 0.05, 0.075, 0.1, 0.25, 0.5, 0.75, 1.0, 2.5, 5.0, 7.5, 10.0)
INGEST_ROW = -1  # It follows those of the request processes and of the main process.


class Counter(StrEnum):
    BATCHES = "Batches of recommendation requests."
    STALE_RESPONSES = "Responses flagged as stale."
    DEGRADED_RESPONSES = "Responses that reported a degraded pool."
    SHED_REQUESTS = "Requests refused because of overload."
    FORWARDED_READS = "Requests that another server answered, because this one lagged behind the log."
    SHARD_READS = "Messages sent to other shards."
    HEDGED_SHARD_READS = "Messages repeated to another replica after a delay or failure."
    SHARD_READ_BYTES = "Bytes received from other shards."
    CONNECTIONS = "Accepted client connections."
    SAVED_EVENTS = "Events that this server has acknowledged."
    SAVED_ITEMS = "Item updates that this server has acknowledged."
    INGEST_FAILURES = "Batches of events that this server could not save."


MAX_ROUTE_COUNT = 64
UNKNOWN_ROUTE = MAX_ROUTE_COUNT - 1  # The index of the requests that match no route.
_STATUS_LIMIT = 600
# A row starts with the responses of the retrieval routes, in the column of their status.
_COLUMNS: dict[int | Counter, int] = {key: column for column, key in enumerate((*range(_STATUS_LIMIT), *Counter))}
BATCH_COLUMN = _COLUMNS[Counter.BATCHES]
STALE_COLUMN, DEGRADED_COLUMN = _COLUMNS[Counter.STALE_RESPONSES], _COLUMNS[Counter.DEGRADED_RESPONSES]
SHARD_READ_COLUMN, SHARD_READ_BYTES_COLUMN = _COLUMNS[Counter.SHARD_READS], _COLUMNS[Counter.SHARD_READ_BYTES]
_PROCESS_ID_COLUMN = len(_COLUMNS)
_INGEST_SUM_COLUMN = _PROCESS_ID_COLUMN + 1  # In microseconds. The buckets follow it.
_LATENCY_SUM_COLUMN = _INGEST_SUM_COLUMN + len(INGEST_BOUNDS) + 2  # In microseconds.
_FIRST_BUCKET_COLUMN = _LATENCY_SUM_COLUMN + 1
_FIRST_ROUTE_COLUMN = _FIRST_BUCKET_COLUMN + len(LATENCY_BOUNDS) + 1
_FIRST_SCENARIO_COLUMN = _FIRST_ROUTE_COLUMN + MAX_ROUTE_COUNT * _STATUS_LIMIT
_COLUMN_COUNT = _FIRST_SCENARIO_COLUMN + (1 + MAX_SCENARIO_COUNT) * SCENARIO_COLUMN_COUNT
METRICS_ROW_BYTES = 8 * _COLUMN_COUNT
_as_float64 = define_cast(Array[float])


class RequestMetrics(NamedTuple):
    responses: collections.Counter[int]  # Of the retrieval routes, by HTTP status.
    latency_counts: list[int]  # Per bucket of LATENCY_BOUNDS, then the overflow bucket.
    latency_sum: float
    counters: dict[Counter, int]

    def count_delayed_responses(self) -> int:
        """Count the requests that were shed, or that took over _DELAYED_SECONDS in this server."""
        slow_counts = self.latency_counts[LATENCY_BOUNDS.index(_DELAYED_SECONDS) + 1 :]
        return sum(slow_counts) + self.counters[Counter.SHED_REQUESTS]


@compile_entry
def add_latencies(row: Array[int], records: Bytes, record_size: int, offset: int, now: float) -> None:
    for start in range(offset, len(records), record_size):
        latency, column = now - _as_float64(records[start:])[0], _FIRST_BUCKET_COLUMN
        for bound in LATENCY_BOUNDS:
            column += latency > bound
        row[column] += 1
        row[_LATENCY_SUM_COLUMN] += int(1e6 * latency)


def update_scenario_names(old_names: tuple[str, ...], names: Collection[str]) -> tuple[str, ...]:
    """Return the names of the rows of the scenario counts. A scenario keeps its row, and a new one takes a free one."""
    added_names = iter([name for name in names if name not in old_names])
    return (*[name if name in names else next(added_names, name) for name in old_names], *added_names)


class SharedMetrics:
    def __init__(self, path: Path, row: int) -> None:
        self._table = np.frombuffer(map_shared_file(path), np.int64).reshape(-1, _COLUMN_COUNT)
        self._row = self._table[row].data
        self.row_array: Array[int] = Array(int, self._table[row])
        self.scenario_counts: Array[int] = Array(int, self._table[row, _FIRST_SCENARIO_COLUMN:])

    def increment(self, status_or_counter: int | Counter, amount: int = 1) -> None:
        self._row[_COLUMNS[status_or_counter]] += amount

    def count_route_response(self, route_index: int, status: int) -> None:
        """Count a response of a route other than the retrieval routes."""
        self._row[_FIRST_ROUTE_COLUMN + _STATUS_LIMIT * route_index + status] += 1

    def register_process(self) -> None:
        self._row[_PROCESS_ID_COLUMN] = os.getpid()

    def record_latencies(self, records: Bytes, record_size: int, offset: int) -> None:
        """Record requests that are answered now. At `offset`, each record has the `time.monotonic` of its arrival."""
        add_latencies(self.row_array, records, record_size, offset, time.monotonic())

    def record_latency(self, arrival_time: float) -> None:
        record = struct.pack("d", arrival_time)
        self.record_latencies(Array(UInt8, record), len(record), 0)

    def record_ingest_duration(self, seconds: float) -> None:
        self._row[_INGEST_SUM_COLUMN] += int(1e6 * seconds)
        self._row[_INGEST_SUM_COLUMN + 1 + bisect.bisect_left(INGEST_BOUNDS, seconds)] += 1

    def read_ingest_durations(self) -> tuple[list[int], float]:
        """Return the count per bucket of INGEST_BOUNDS and of the overflow bucket, and the sum of the seconds."""
        microseconds, *counts = self._table[INGEST_ROW, _INGEST_SUM_COLUMN:_LATENCY_SUM_COLUMN].tolist()
        return counts, microseconds / 1e6

    def read_totals(self) -> RequestMetrics:
        totals = self._table[:, :_FIRST_ROUTE_COLUMN].sum(axis=0).tolist()
        return RequestMetrics(
            responses=collections.Counter(
                {status: totals[status] for status in range(_STATUS_LIMIT) if totals[status]}
            ),
            latency_counts=totals[_FIRST_BUCKET_COLUMN:],
            latency_sum=totals[_LATENCY_SUM_COLUMN] / 1e6,
            counters={counter: totals[_COLUMNS[counter]] for counter in Counter},
        )

    def read_route_responses(self) -> list[tuple[int, int, int]]:
        """Return the route index, status and total of each nonzero `count_route_response` counter."""
        totals = self._table[:, _FIRST_ROUTE_COLUMN:_FIRST_SCENARIO_COLUMN].sum(axis=0)
        return [(*divmod(column, _STATUS_LIMIT), int(totals[column])) for column in np.flatnonzero(totals).tolist()]

    def read_scenario_counts(self) -> list[list[int]]:
        """Return a row of totals for the requests without a scenario, and one for each scenario number."""
        return self._table[:, _FIRST_SCENARIO_COLUMN:].sum(axis=0).reshape(-1, SCENARIO_COLUMN_COUNT).tolist()

    def list_process_ids(self) -> list[int]:
        """Return the process ID of each row, or 0 before its `register_process`."""
        return self._table[:, _PROCESS_ID_COLUMN].tolist()
