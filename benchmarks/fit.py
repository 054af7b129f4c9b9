"""Time `Recommender.fit` with default settings, and implicit's item-kNN, on a generated Parquet file.

Both start from the file, in a new process. The log has no bot, whose item pairs would dominate the peer's time.
DIRECTORY keeps the file, so that two releases can run alternately. For a cold kernel cache, set NUMBA_CACHE_DIR.
"""

import json
import os
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path

import click
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import scipy.sparse
from implicit.nearest_neighbours import CosineRecommender

from coengage import Recommender
from coengage.evaluation.synthetic import Population

END_TIME_MS, EVENTS_PER_NODE, NEIGHBOR_COUNT = 1_700_000_000_000, 16, 100


def write_events(path, event_count):
    population = Population(event_count // EVENTS_PER_NODE, outliers=False)
    with ProcessPoolExecutor(4) as pool:
        chunks = pool.map(partial(population.generate_chunk, end_time_ms=END_TIME_MS), range(population.chunk_count))
        pq.write_table(pa.concat_tables(chunks), path)


def fit_coengage(path):
    Recommender.fit(path, on_progress=None, clock=lambda: END_TIME_MS / 1000)


def fit_implicit(path):
    events = pq.read_table(path, columns=["user_id", "item_id"])
    pairs = [column.combine_chunks().dictionary_encode().indices.to_numpy() for column in events.columns]
    matrix = scipy.sparse.csr_matrix((np.ones(len(events)), pairs)).sign()
    CosineRecommender(K=NEIGHBOR_COUNT).fit(matrix, show_progress=False)


def measure_fit(fit, path):
    start_time, start_cpu_seconds = time.perf_counter(), sum(os.times()[:4])
    fit(path)
    return round(time.perf_counter() - start_time, 2), round(sum(os.times()[:4]) - start_cpu_seconds, 2)


@click.command(help=__doc__, context_settings={"show_default": True})
@click.argument("directory", type=Path)
@click.option("--events", "event_count", default=100_000)
@click.option("--peer/--no-peer", default=True)
def main(directory, event_count, peer):
    if not (path := directory / f"events-{event_count}.parquet").exists():
        directory.mkdir(parents=True, exist_ok=True)
        write_events(path, event_count)
    for fit in [fit_coengage, fit_implicit][: 1 + peer]:
        with ProcessPoolExecutor(1, get_context("spawn")) as pool:
            seconds, cpu_seconds = pool.submit(measure_fit, fit, path).result()
        row = {"name": fit.__name__, "event_count": pq.read_metadata(path).num_rows}
        print(json.dumps({**row, "seconds": seconds, "cpu_seconds": cpu_seconds}))


if __name__ == "__main__":
    main()
