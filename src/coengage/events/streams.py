"""Default timestamps for the events of an iterator, which may yield them as they happen."""

from collections.abc import Callable, Collection, Iterable, Iterator
from typing import Any

import numpy as np
import pyarrow as pa

from coengage.events.read_options import ReadOptions
from coengage.events.readers.base import CHUNK_ROWS, Chunk
from coengage.events.readers.conversion import EventConverter
from coengage.events.schema import MAX_TIMESTAMP

_MISSING_TIMESTAMP = MAX_TIMESTAMP + 1


class StreamConverter(EventConverter):
    """Gives an event without a timestamp the value that `clock` had when its record was yielded."""

    def __init__(self, options: ReadOptions, event_types: Collection[str] | None, clock: Callable[[], int]) -> None:
        super().__init__(options, event_types, _MISSING_TIMESTAMP)
        self._clock = clock
        self._times = np.empty(CHUNK_ROWS, np.int64)  # Of the current chunk's records.

    def track_records(self, records: Iterable[Any]) -> Iterator[Any]:
        for row, record in enumerate(records):
            self._times[row % CHUNK_ROWS] = self._clock()
            yield record

    def convert_columns(self, chunk: Chunk) -> pa.Table:
        events = super().convert_columns(chunk)
        timestamps = events["timestamp"].to_numpy()
        timestamps = np.where(timestamps == _MISSING_TIMESTAMP, self._times[chunk.rows % CHUNK_ROWS], timestamps)
        return events.set_column(events.schema.get_field_index("timestamp"), "timestamp", pa.array(timestamps))
