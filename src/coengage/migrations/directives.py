"""Conversion of the directive segments of format versions 1 and 2 to typed records.

A directive is an event row with the user or item in `user_id`, the action in `event_type` and `cutoff_ms` in
`timestamp`. Readers convert these rows until compaction has replaced their segments.
"""

import pyarrow as pa
import pyarrow.compute as pc

from coengage.log.format.records import ROW_SCHEMAS, RecordType, replace_column
from coengage.log.format.tombstones import create_deletions

ACTION_NAMES = {RecordType.HIDE: ("HIDE_ITEM", "UNHIDE_ITEM"), RecordType.DELETION: ("DELETE_USER",)}


def convert_directives(directives: pa.Table, record_type: RecordType, hash_key: bytes) -> pa.Table:
    """Return the records of `record_type` among `directives`. Only deletions use `hash_key`."""
    rows = directives.filter(pc.is_in(directives["event_type"].cast(pa.string()), pa.array(ACTION_NAMES[record_type])))
    if record_type == RecordType.HIDE:
        columns = [rows["user_id"], pc.equal(rows["event_type"].cast(pa.string()), "HIDE_ITEM")]
    else:
        columns = replace_column(create_deletions(rows["user_id"], hash_key), "cutoff_ms", rows["timestamp"]).columns
    return pa.table([*columns, rows["offset"], rows["acknowledged_at"], rows["slot"]], schema=ROW_SCHEMAS[record_type])
