"""An EventSource over a table in this process."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from coengage.core.ids import get_slots, hash_ids
from coengage.core.resources import read_core_count
from coengage.core.rows import compute_offsets
from coengage.core.slots import SLOT_COUNT
from coengage.events.schema import EVENT_SCHEMA, add_log_columns, select_event_columns

_BATCH_SIZE = 1 << 21  # Keeps each string array below its limit of 2 GiB.
_MAX_THREAD_COUNT = 8  # Each holds a second copy of its batch.


def _sort_by_slot(batch: pa.Table) -> tuple[pa.Table, NDArray[np.int64]]:
    """Also return the slots' offsets."""
    batch = batch.combine_chunks()
    slots = get_slots(hash_ids(batch["user_id"]))
    return batch.take(np.argsort(slots, kind="stable")), compute_offsets(np.bincount(slots, minlength=SLOT_COUNT))


class MemoryEventSource:
    def __init__(self, events: pa.Table, acknowledged_at: int) -> None:
        """Index validated `events` (EVENT_SCHEMA) by slot."""
        self.row_count: int = events.num_rows
        self.id_bytes: int = sum(
            pc.sum(pc.binary_length(events[name]), min_count=0).as_py() for name in ("user_id", "item_id")
        )
        self._acknowledged_at = acknowledged_at
        events = select_event_columns(events, EVENT_SCHEMA.names)
        batches = (events.slice(start, _BATCH_SIZE) for start in range(0, events.num_rows, _BATCH_SIZE))
        with ThreadPoolExecutor(min(read_core_count(), _MAX_THREAD_COUNT)) as pool:
            self._batches = list(pool.map(_sort_by_slot, batches))

    def read_events(self, slots: range) -> Iterator[pa.Table]:
        for batch, offsets in self._batches:
            events = batch[offsets[slots.start] : offsets[slots.stop]]
            yield add_log_columns(events, 0, self._acknowledged_at, backfill=True)
