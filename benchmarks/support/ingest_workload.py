"""Event batches for the ingest benchmarks: 25M users and 25M items, both skewed."""

import msgspec
import numpy as np
import pyarrow as pa

from coengage.config import Config
from coengage.events.decoding import ARROW_MEDIA_TYPE, JSON_MEDIA_TYPE, NDJSON_MEDIA_TYPE, encode_events
from coengage.events.timestamps import get_time_ms
from coengage.events.validation import normalize_events

ID_COUNT = 25_000_000
EVENT_TYPES = list(Config().events.weights)
MEDIA_TYPES = {"arrow": ARROW_MEDIA_TYPE, "json": JSON_MEDIA_TYPE, "ndjson": NDJSON_MEDIA_TYPE}


def generate_batch(generator: np.random.Generator, row_count: int) -> pa.Table:
    def draw_ids(zipf_exponent: float) -> np.ndarray:
        ranks = (generator.random(row_count) ** (1 / (1 - zipf_exponent)) * ID_COUNT).astype(np.int64)
        return (ranks + 1) * 15_485_863 % ID_COUNT  # A permutation, so that popular IDs are not shorter.

    type_indexes = generator.choice(len(EVENT_TYPES), row_count, p=[0.85, 0.1, 0.03, 0.02])
    columns = {
        "user_id": draw_ids(0.5),
        "item_id": draw_ids(0.85),
        "event_type": pa.DictionaryArray.from_arrays(type_indexes, EVENT_TYPES),
        "timestamp": get_time_ms() - generator.integers(0, 5000, row_count),
    }
    return normalize_events(pa.table(columns), EVENT_TYPES, 0)


def encode_body(events: pa.Table, format_name: str) -> bytes:
    if format_name == "arrow":
        return encode_events(events)
    encoder = msgspec.json.Encoder()
    return (encoder.encode if format_name == "json" else encoder.encode_lines)(events.to_pylist())
