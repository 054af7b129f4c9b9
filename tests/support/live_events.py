"""Builds the tables that a tailer passes to the live state."""

import itertools

import pyarrow as pa

from coengage.events.schema import DIRECTIVE_SCHEMA, LOGGED_EVENT_SCHEMA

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
    return pa.Table.from_pylist([defaults | fields | row for row in rows], LOGGED_EVENT_SCHEMA)


def create_directives(action, ids, offset=None):
    rows = [{"action": action, "id": node_id, "offset": offset or next(_offsets)} for node_id in ids]
    return pa.Table.from_pylist(rows, DIRECTIVE_SCHEMA)
