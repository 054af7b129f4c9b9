"""Directives as segment rows, and their effect on events."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from coengage.events.schema import DIRECTIVE_SCHEMA, EVENT_SCHEMA, Action

# Releases 0.3.0 and 0.4.0 wrote deletions that keep the events acknowledged after `cutoff_ms`, the row's `timestamp`.
LOGGED_DIRECTIVE_SCHEMA = pa.schema([*DIRECTIVE_SCHEMA, ("acknowledged_at", pa.int64()), ("cutoff_ms", pa.int64())])
NO_CUTOFF = 0


def encode_directives(action: Action, ids: Sequence[str], cutoff_ms: int = NO_CUTOFF) -> pa.Table:
    actions = pa.DictionaryArray.from_arrays(np.zeros(len(ids), np.int32), [action.name])
    return pa.table([list(ids), pa.repeat("", len(ids)), actions, np.full(len(ids), cutoff_ms)], schema=EVENT_SCHEMA)


def remove_superseded(rows: pa.Table) -> pa.Table:
    """Keep the last directive row of each user and each item, in offset order."""
    ordered_rows = rows.sort_by("offset")  # Stable, so the order within a commit is kept.
    keys = {"id": ordered_rows["user_id"], "is_user": pc.equal(_get_actions(ordered_rows), int(Action.DELETE_USER))}
    groups = pa.table(keys | {"index": np.arange(len(rows))}).group_by(list(keys), use_threads=False)
    return ordered_rows.take(np.sort(groups.aggregate([("index", "max")])["index_max"].to_numpy()))


def decode_directives(rows: pa.Table) -> pa.Table:
    """Return the directives in force among `rows`, in LOGGED_DIRECTIVE_SCHEMA."""
    last_rows = remove_superseded(rows)
    columns = last_rows.select(["user_id", "offset", "acknowledged_at", "timestamp"]).columns
    return pa.table([_get_actions(last_rows), *columns], schema=LOGGED_DIRECTIVE_SCHEMA)


def select_deletions(directives: pa.Table) -> pa.Table:
    return directives.filter(pc.equal(directives["action"], int(Action.DELETE_USER)))


def remove_deleted(events: pa.Table, deletions: pa.Table) -> pa.Table:
    """Remove the events that precede their user's deletion. A user's first row in `deletions` counts."""
    if deletions.num_rows == 0 or events.num_rows == 0:
        return events
    indexes = pc.index_in(events["user_id"], deletions["id"])
    offsets, cutoffs = (deletions[name].take(indexes).fill_null(0).to_numpy() for name in ("offset", "cutoff_ms"))
    is_after_cutoff = (cutoffs != NO_CUTOFF) & (events["acknowledged_at"].to_numpy() > cutoffs)
    return events.filter((events["offset"].to_numpy() > offsets) | is_after_cutoff)


def _get_actions(rows: pa.Table) -> pa.ChunkedArray:
    indexes = pc.index_in(rows["event_type"].cast(pa.string()), pa.array([action.name for action in Action]))
    return pc.take(pa.array([int(action) for action in Action], pa.uint8()), indexes)
