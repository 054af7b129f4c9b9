"""Build the whole 90-day log of benchmarks/history.py with release 0.4.0. Run it in a checkout of that release.

The log takes 19 GB of memory. The CPU time of converting it to the build's input format is not counted.
"""

import json
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
from coengage.api.synthetic import LOG_DURATION_MS, LiveTraffic, Population
from coengage.api.tables import read_event_table
from coengage.core.config import parse_config
from coengage.core.events import add_log_columns

from benchmarks.build_stages import END_TIME_MS, LocalExecutor, LocalStore, MemoryEventSource, build_graph
from coengage.core.ids import get_slots, hash_ids
from coengage.core.rows import compute_offsets

POPULATION, DAY_COUNT, SEGMENTS_PER_DAY, ITEM_LIFETIME_DAYS = Population(1_000_000), 90, 8, 30
SEGMENT_ROWS, SEGMENT_MS = 16 * POPULATION.node_count // SEGMENTS_PER_DAY, LOG_DURATION_MS // SEGMENTS_PER_DAY
USER_SLOTS = get_slots(hash_ids(pa.array(np.arange(POPULATION.user_count)).cast(pa.string()))).astype(np.uint8)


def generate_segment(offset):
    events = POPULATION.generate_live_events(SEGMENT_ROWS, 0, SEGMENT_MS, offset, LiveTraffic())
    users, items, times = (events[name].to_numpy().astype(np.int32) for name in ("user_id", "item_id", "timestamp"))
    items += (offset // SEGMENTS_PER_DAY + items % ITEM_LIFETIME_DAYS) // ITEM_LIFETIME_DAYS * POPULATION.item_count
    events, slots = pa.table([users, items, events["event_type"], times], names=events.column_names), USER_SLOTS[users]
    return events.take(np.argsort(slots, kind="stable")), compute_offsets(np.bincount(slots, minlength=256))


class CompactSource:
    id_bytes = 0

    def __init__(self):
        with ThreadPoolExecutor(8) as pool:
            self.segments = list(pool.map(generate_segment, range(1, DAY_COUNT * SEGMENTS_PER_DAY + 1)))
        self.row_count, self.conversion_seconds = SEGMENT_ROWS * len(self.segments), []

    def read_events(self, slots):
        start_time, parts = time.thread_time(), []
        for index, (events, offsets) in enumerate(self.segments, -len(self.segments)):
            part = events[offsets[slots.start] : offsets[slots.stop]]
            times = part["timestamp"].to_numpy() + np.int64(END_TIME_MS + index * SEGMENT_MS)
            parts.append(part.set_column(3, "timestamp", pa.array(times)))
        events = read_event_table(pa.concat_tables(parts).combine_chunks())
        events = add_log_columns(events, 0, END_TIME_MS, backfill=True)
        self.conversion_seconds.append(time.thread_time() - start_time)
        yield events


with tempfile.TemporaryDirectory() as directory:
    source = CompactSource()
    small_source = MemoryEventSource(read_event_table(Population(2000).generate_chunk(0, END_TIME_MS)), END_TIME_MS)
    for build_id, events in ("warm-up", small_source), ("build", source):
        executor, start_time = LocalExecutor(LocalStore(Path(directory), build_id), 4), time.process_time()
        options = {"build_id": build_id, "log_offset": 0, "cut_time_ms": END_TIME_MS, "shard_count": 4}
        manifest = build_graph(executor, events, parse_config({"ranking": {"tune": False}}), **options)
result = {
    "event_count": manifest.event_count,
    "cpu_seconds": time.process_time() - start_time - sum(source.conversion_seconds),
    "conversion_seconds": sum(source.conversion_seconds),
}
print(json.dumps(result))
