"""Schemas of validated events, hides and deletions."""

from collections.abc import Iterator
from typing import Protocol

import pyarrow as pa

MAX_ID_BYTES = 256
MAX_BODY_BYTES = 32 << 20
MAX_BATCH_ROWS = 500_000
DEFAULT_EVENT_TYPE = "click"
UNKNOWN_TIMESTAMP = 0

# All times are Unix milliseconds.
EVENT_SCHEMA = pa.schema(
    {
        "user_id": pa.string(),
        "item_id": pa.string(),
        "event_type": pa.dictionary(pa.int32(), pa.string()),
        "timestamp": pa.int64(),
    }
)
LOGGED_EVENT_SCHEMA = pa.schema(
    [*EVENT_SCHEMA, ("offset", pa.int64()), ("acknowledged_at", pa.int64()), ("backfill", pa.bool_())]
)
HIDE_SCHEMA = pa.schema({"item_id": pa.string(), "is_hidden": pa.bool_(), "offset": pa.int64()})
DELETION_SCHEMA = pa.schema({"user_id": pa.string(), "offset": pa.int64()})


class EventSource(Protocol):
    """A build's input. It is picklable, and every read returns the same events."""

    @property
    def row_count(self) -> int:
        """An upper bound on the number of events, duplicates included."""

    def read_events(self, slots: range) -> Iterator[pa.Table]:
        """Yield the events of the users in `slots`, in LOGGED_EVENT_SCHEMA, without those of deleted users."""


def add_log_columns(
    events: pa.Table, offset: int, acknowledged_at: int | pa.ChunkedArray, *, backfill: bool = False
) -> pa.Table:
    """Return `events` (EVENT_SCHEMA) in LOGGED_EVENT_SCHEMA, as if the log had saved them in one commit."""
    times = acknowledged_at if isinstance(acknowledged_at, pa.ChunkedArray) else pa.repeat(acknowledged_at, len(events))
    columns = [*events.columns, pa.repeat(offset, len(events)), times, pa.repeat(backfill, len(events))]
    return pa.table(columns, schema=LOGGED_EVENT_SCHEMA)
