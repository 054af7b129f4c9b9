"""An EventSource over a table in this process."""

from collections.abc import Iterator

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from coengage.core.ids import get_slots, hash_ids
from coengage.core.rows import compute_offsets
from coengage.core.slots import SLOT_COUNT
from coengage.events.schema import EVENT_SCHEMA, add_log_columns, select_event_columns

_BATCH_SIZE = 1 << 21  # Keeps each string array below its limit of 2 GiB.


class MemoryEventSource:
    def __init__(self, events: pa.Table, acknowledged_at: int) -> None:
        """Index validated `events` (EVENT_SCHEMA) by slot."""
        self.row_count: int = events.num_rows
        self.id_bytes: int = sum(
            pc.sum(pc.binary_length(events[name]), min_count=0).as_py() for name in ("user_id", "item_id")
        )
        self._acknowledged_at = acknowledged_at
        self._batches = []
        for start in range(0, events.num_rows, _BATCH_SIZE):
            batch = select_event_columns(events, EVENT_SCHEMA.names).slice(start, _BATCH_SIZE).combine_chunks()
            slots = get_slots(hash_ids(batch["user_id"]))
            offsets = compute_offsets(np.bincount(slots, minlength=SLOT_COUNT))
            self._batches.append((batch.take(np.argsort(slots, kind="stable")), offsets))

    def read_events(self, slots: range) -> Iterator[pa.Table]:
        for batch, offsets in self._batches:
            events = batch[offsets[slots.start] : offsets[slots.stop]]
            yield add_log_columns(events, 0, self._acknowledged_at, backfill=True)
