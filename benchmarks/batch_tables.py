"""Measures the CPU time and peak memory of 100,000 lists of 200 candidates. Run each method in its own process."""

import argparse
import resource
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from coengage import Recommender

USER_COUNT, ITEM_COUNT, EVENT_COUNT = 100_000, 20_000, 1_000_000


def prepare_model(directory: Path) -> None:
    """Write events.parquet, which a cluster can import too, and the graph of those events."""
    users = np.arange(EVENT_COUNT) % USER_COUNT
    items = (np.random.default_rng(0).zipf(1.2, EVENT_COUNT) + users % 200 * 100) % ITEM_COUNT
    events = pa.table({"user_id": [f"user-{user}" for user in users], "item_id": [f"item-{item}" for item in items]})
    Recommender.fit(events, {"ranking": {"tune": False}}).save(directory / "model")
    pq.write_table(events, directory / "events.parquet")


def measure_method(directory: Path, method: str) -> None:
    recommender, user_ids = Recommender.load(directory / "model"), [f"user-{user}" for user in range(USER_COUNT)]
    count_rows = {
        "recommend_batch": lambda ids: sum(len(result.items) for result in recommender.recommend_batch(ids)),
        "recommend_table": lambda ids: len(recommender.recommend_table(ids)),
        "iterate_tables": lambda ids: sum(map(len, recommender.iterate_tables(ids))),
    }[method]
    count_rows(user_ids[:1])  # Loads the kernels.
    start_kib, start_time = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss, time.process_time()
    row_count = count_rows(user_ids)
    seconds, peak_kib = time.process_time() - start_time, resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    print(f"{method}: {row_count:,} rows, {seconds:.1f} CPU s, peak {peak_kib >> 10} MiB, {start_kib >> 10} MiB before")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("step", choices=["prepare", "recommend_batch", "recommend_table", "iterate_tables"])
    arguments = parser.parse_args()
    if arguments.step == "prepare":
        prepare_model(arguments.directory)
    else:
        measure_method(arguments.directory, arguments.step)
