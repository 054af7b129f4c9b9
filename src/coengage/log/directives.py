"""Directives as segment rows, and their effect on events."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from coengage.core.events import DIRECTIVE_SCHEMA, EVENT_SCHEMA, Action


def encode_directives(action: Action, ids: Sequence[str]) -> pa.Table:
    zeros = np.zeros(len(ids), np.int32)
    actions = pa.DictionaryArray.from_arrays(zeros, [action.name])
    return pa.table([list(ids), pa.repeat("", len(ids)), actions, zeros], schema=EVENT_SCHEMA)


def remove_superseded(rows: pa.Table) -> pa.Table:
    """Keep the last directive row of each user and each item, in offset order."""
    ordered_rows = rows.sort_by("offset")  # Stable, so the order within a commit is kept.
    keys = {"id": ordered_rows["user_id"], "is_user": pc.equal(_get_actions(ordered_rows), int(Action.DELETE_USER))}
    groups = pa.table(keys | {"index": np.arange(len(rows))}).group_by(list(keys), use_threads=False)
    return ordered_rows.take(np.sort(groups.aggregate([("index", "max")])["index_max"].to_numpy()))


def decode_directives(rows: pa.Table) -> pa.Table:
    """Return the directives in force among `rows`, in DIRECTIVE_SCHEMA."""
    last_rows = remove_superseded(rows)
    return pa.table([_get_actions(last_rows), last_rows["user_id"], last_rows["offset"]], schema=DIRECTIVE_SCHEMA)


def select_deletions(directives: pa.Table) -> pa.Table:
    return directives.filter(pc.equal(directives["action"], int(Action.DELETE_USER)))


def remove_deleted(events: pa.Table, deletions: pa.Table) -> pa.Table:
    """Remove the events that precede their user's deletion. A user's first row in `deletions` counts."""
    if deletions.num_rows == 0 or events.num_rows == 0:
        return events
    deletion_offsets = deletions["offset"].take(pc.index_in(events["user_id"], deletions["id"]))
    return events.filter(pc.greater(events["offset"], deletion_offsets.fill_null(0)))


def _get_actions(rows: pa.Table) -> pa.ChunkedArray:
    indexes = pc.index_in(rows["event_type"].cast(pa.string()), pa.array([action.name for action in Action]))
    return pc.take(pa.array([int(action) for action in Action], pa.uint8()), indexes)
