"""A synthetic population whose IDs have the 36 characters of a UUID."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from coengage.evaluation.synthetic import Population

_MULTIPLIERS = np.array([0x9E3779B97F4A7C15, 0xC2B2AE3D27D4EB4F], np.uint64)  # Odd, so distinct numbers stay distinct.


def format_uuids(numbers):
    words = (np.asarray(numbers).astype(np.uint64)[:, None] + 1) * _MULTIPLIERS
    digits = np.frombuffer(words.tobytes().hex().encode(), np.uint8).reshape(-1, 32)
    return pa.array(np.insert(digits, [8, 12, 16, 20], ord("-"), axis=1).view("S36")[:, 0]).cast(pa.string())


def convert_ids(events):
    for name in ("user_id", "item_id"):
        events = events.set_column(events.column_names.index(name), name, format_uuids(events[name]))
    return events


def convert_file(path):
    pq.write_table(convert_ids(pq.read_table(path)), path)


class UuidPopulation(Population):
    def generate_live_events(self, *arguments):
        return convert_ids(super().generate_live_events(*arguments))
