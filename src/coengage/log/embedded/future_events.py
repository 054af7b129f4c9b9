"""The events of a `Recommender` whose timestamps have not passed. Its deletions list them, as it has no log to read."""

from collections.abc import Sequence

import pyarrow as pa
import pyarrow.compute as pc

from coengage.events.schema import EVENT_SCHEMA

_MIN_PRUNED_COUNT = 1000


class FutureEvents:
    def __init__(self) -> None:
        self._tables, self._added_count = [EVENT_SCHEMA.empty_table()], 0

    def add_events(self, events: pa.Table, now_ms: int) -> None:
        if (is_future := events["timestamp"].to_numpy() > now_ms).any():
            self._tables.append(events.select(EVENT_SCHEMA.names).filter(is_future))
            self._added_count += len(self._tables[-1])
        if self._added_count > max(len(self._tables[0]), _MIN_PRUNED_COUNT):
            remaining_events = pa.concat_tables(self._tables).filter(pc.field("timestamp") > now_ms)
            self._tables, self._added_count = [remaining_events.combine_chunks()], 0

    def pop_events(self, user_ids: Sequence[str]) -> pa.Table:
        events = pa.concat_tables(self._tables).combine_chunks()
        is_selected = pc.is_in(events["user_id"], pa.array(user_ids, pa.string()))
        self._tables = [events.filter(pc.invert(is_selected))]
        return events.filter(is_selected)
