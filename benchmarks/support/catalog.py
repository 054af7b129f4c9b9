"""Synthetic item attributes, which are independent of the graph, and filters on them whose values vary."""

import random

import numpy as np
import pyarrow as pa

COUNTRY_COUNT = 20  # Each has half of the items.
CATEGORY_COUNT = 100
SELLER_COUNT = 20_000

FILTERS = {
    "half": lambda: {"filter": {"country": [random.randrange(COUNTRY_COUNT)]}},
    "percent": lambda: {"filter": {"category": [random.randrange(CATEGORY_COUNT)]}},
    "both": lambda: {"filter": FILTERS["half"]()["filter"] | FILTERS["percent"]()["filter"]},
    "sellers": lambda: {"exclude_filter": {"seller": random.sample(range(SELLER_COUNT), 20)}},
    "limit": lambda: {"max_per_value": {"category": 3}},
}


def generate_catalog(item_ids, chunk_length=100_000):
    """Yield tables for `upsert_items`."""
    generator = np.random.default_rng(0)
    for start in range(0, len(item_ids), chunk_length):
        ids = item_ids[start : start + chunk_length]
        rows, countries = np.nonzero(generator.random((len(ids), COUNTRY_COUNT)) < 0.5)
        offsets = pa.array(np.arange(len(ids) + 1), pa.int32())
        columns = {
            "country": (pa.array(rows.searchsorted(offsets), pa.int32()), countries),
            "category": (offsets, generator.integers(CATEGORY_COUNT, size=len(ids))),
            "seller": (offsets, generator.integers(SELLER_COUNT, size=len(ids))),
        }
        lists = {
            name: pa.ListArray.from_arrays(starts, pa.array(values).cast(pa.string()))
            for name, (starts, values) in columns.items()
        }
        yield pa.table({"item_id": ids} | lists)
