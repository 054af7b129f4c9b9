"""The types of the log's records, and their columns. A segment holds records of one type."""

from enum import StrEnum

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from coengage.core.ids import get_slots, hash_ids
from coengage.events.attributes import ATTRIBUTE_SCHEMA
from coengage.events.schema import LOGGED_EVENT_SCHEMA

USER_HASH_SIZE = 16
NO_CUTOFF = 0
AMENDMENT_CUTOFF = -1  # Such a deletion only lists further events of an earlier one, and has no `user_id`.
# + a cluster ID: an optional column of a follower's events, with the offsets that they have in that cluster.
SOURCE_OFFSET_PREFIX = "offset_in_"
ATTRIBUTE_KEY = ["item_id", "attribute"]  # As KEY_COLUMNS, whose record types are few enough to be read at once.


class RecordType(StrEnum):
    EVENT = "event"
    HIDE = "hide"  # With is_hidden=False, an unhide.
    ATTRIBUTE = "attribute"
    DELETION = "deletion"
    RETRACTION = "retraction"  # With is_undo=True, its reversal.
    DIRECTIVE = "directive"  # Hides and deletions in format versions 1 and 2. See migrations/directives.py.


_COMMIT_FIELDS = [("offset", pa.int64()), ("acknowledged_at", pa.int64())]
_SLOT_FIELD = ("slot", pa.uint8())  # Of the ID in the first column.
# `is_legacy` marks an event that was committed in format version 1 or 2, when no earlier deletion applied to it.
_EVENT_ROW_SCHEMA = pa.schema([*LOGGED_EVENT_SCHEMA, ("is_legacy", pa.bool_()), _SLOT_FIELD])
_DELETION_FIELDS = [
    ("user_id", pa.string()),  # Empty once it is erased.
    ("user_hash", pa.binary(USER_HASH_SIZE)),
    ("fingerprint", pa.uint32()),
    ("cutoff_ms", pa.int64()),  # Releases 0.3.0 and 0.4.0 could set it: the events acknowledged after it stay.
    # Of the user's earlier events whose timestamps follow the deletion: their uint32 hashes, and the last timestamp.
    ("future_hashes", pa.binary()),
    ("max_timestamp", pa.int64()),
]
_RETRACTION_FIELDS = [("event_range", pa.string()), ("is_undo", pa.bool_())]  # An EventRange as JSON.

ROW_SCHEMAS = {
    RecordType.EVENT: _EVENT_ROW_SCHEMA,
    RecordType.ATTRIBUTE: pa.schema([*ATTRIBUTE_SCHEMA, *_COMMIT_FIELDS, _SLOT_FIELD]),
    RecordType.HIDE: pa.schema([("item_id", pa.string()), ("is_hidden", pa.bool_()), *_COMMIT_FIELDS, _SLOT_FIELD]),
    RecordType.DELETION: pa.schema([*_DELETION_FIELDS, *_COMMIT_FIELDS, _SLOT_FIELD]),
    RecordType.RETRACTION: pa.schema([*_RETRACTION_FIELDS, *_COMMIT_FIELDS, _SLOT_FIELD]),
    RecordType.DIRECTIVE: _EVENT_ROW_SCHEMA,
}
# A hide or deletion supersedes the earlier records that have the same value in this column.
KEY_COLUMNS = {RecordType.HIDE: "item_id", RecordType.DELETION: "user_hash", RecordType.RETRACTION: "event_range"}


def add_slots(rows: pa.Table) -> pa.Table:
    return rows.append_column("slot", pa.array(get_slots(hash_ids(rows.column(0)))))


def replace_column(rows: pa.Table, name: str, values: pa.Array | pa.ChunkedArray) -> pa.Table:
    return rows.set_column(rows.schema.get_field_index(name), name, values)


def _group_by_key(record_type: RecordType, rows: pa.Table) -> pa.TableGroupBy:
    key = ATTRIBUTE_KEY if record_type == RecordType.ATTRIBUTE else [KEY_COLUMNS[record_type]]
    if record_type == RecordType.DELETION:
        rows, key = (
            rows.append_column("is_amendment", pc.equal(rows["cutoff_ms"], AMENDMENT_CUTOFF)),
            [*key, "is_amendment"],
        )
    return rows.append_column("index", [np.arange(len(rows))]).group_by(key, use_threads=False)


def keep_last_rows(record_type: RecordType, rows: pa.Table) -> pa.Table:
    """Return each key's last row."""
    return rows.take(_group_by_key(record_type, rows).aggregate([("index", "max")])["index_max"])


def remove_superseded(record_type: RecordType, rows: pa.Table) -> pa.Table:
    """Keep each key's last record, in offset order. It gets the key's latest time, in case a clock was set back."""
    ordered_rows = rows.sort_by("offset")  # Stable, so the order within a commit is kept.
    if record_type == RecordType.RETRACTION:  # `retract --list` prints all.
        return ordered_rows
    groups = _group_by_key(record_type, ordered_rows)
    maxima = groups.aggregate([("index", "max"), ("acknowledged_at", "max")]).sort_by("index_max")
    last_rows = replace_column(ordered_rows.take(maxima["index_max"]), "acknowledged_at", maxima["acknowledged_at_max"])
    return unite_future_events(last_rows, rows) if record_type == RecordType.DELETION else last_rows


def unite_future_events(deletions: pa.Table, sources: pa.Table) -> pa.Table:
    """Give each of `deletions` the `future_hashes` and `max_timestamp` of all `sources` with its `user_hash`."""
    sources = sources.filter(pc.greater(sources["max_timestamp"], 0))
    if not sources:
        return deletions
    groups = sources.group_by("user_hash", use_threads=False)
    united = groups.aggregate([("future_hashes", "list"), ("max_timestamp", "max")])
    joined_hashes = map(b"".join, united["future_hashes_list"].to_pylist())
    hashes = pa.array([np.unique(np.frombuffer(value, np.uint32)).tobytes() for value in joined_hashes], pa.binary())
    indexes = pc.index_in(deletions["user_hash"], united["user_hash"].combine_chunks())
    deletions = replace_column(deletions, "future_hashes", pc.take(hashes, indexes).fill_null(b""))
    return replace_column(deletions, "max_timestamp", united["max_timestamp_max"].take(indexes).fill_null(0))
