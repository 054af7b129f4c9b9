"""Builds the tables that a tailer passes to the live state."""

import itertools

import pyarrow as pa

from coengage.events.schema import DELETION_SCHEMA, HIDE_SCHEMA, LOGGED_EVENT_SCHEMA

NOW_MS = 1_800_000_000_000
_offsets = itertools.count(1)


def create_events(events, **fields):
    """Return one segment's events, from dicts or (user, item) pairs. `fields` replaces the defaults."""
    defaults = {
        "event_type": "click",
        "timestamp": NOW_MS,
        "offset": next(_offsets),
        "acknowledged_at": NOW_MS,
        "backfill": False,
    }
    rows = [event if isinstance(event, dict) else {"user_id": event[0], "item_id": event[1]} for event in events]
    rows = [defaults | fields | row for row in rows]
    value_fields = [("value", pa.float64())] * any("value" in row for row in rows)
    return pa.Table.from_pylist(rows, pa.schema([*LOGGED_EVENT_SCHEMA, *value_fields]))


def create_hides(item_ids, is_hidden=True):
    rows = [{"item_id": item_id, "is_hidden": is_hidden, "offset": next(_offsets)} for item_id in item_ids]
    return pa.Table.from_pylist(rows, HIDE_SCHEMA)


def create_deletions(user_ids, offset=None):
    rows = [{"user_id": user_id, "offset": offset or next(_offsets)} for user_id in user_ids]
    return pa.Table.from_pylist(rows, DELETION_SCHEMA)
