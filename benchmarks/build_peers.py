"""Compare a build's CPU time with implicit's item-kNN fit and a DuckDB self-join on the same synthetic log.

The log has no bot, whose item pairs would dominate both peers' time. The peers get deduplicated integer pairs for free.
"""

import json
import tempfile
import time
from pathlib import Path

import click
import duckdb
import numpy as np
import pyarrow as pa
import scipy.sparse
from implicit.nearest_neighbours import CosineRecommender

from benchmarks.build_stages import END_TIME_MS, FileEventSource, profile_build
from coengage.config import Config
from coengage.evaluation.synthetic import Population

ITEM_STAGES = "sample", "item-edges"
NEIGHBOR_COUNT = 100
SELF_JOIN = f"""
    WITH weights AS (
        SELECT user_id, item_id, (1 / sqrt(count(*) OVER (PARTITION BY item_id)))::FLOAT AS weight FROM pairs
    ), scores AS (
        SELECT source.item_id AS source_id, target.item_id AS target_id, sum(source.weight * target.weight) AS score
        FROM weights source JOIN weights target USING (user_id)
        WHERE hash(source.item_id) % 1000 < $permille AND source.item_id != target.item_id
        GROUP BY ALL
    )
    SELECT sum(len(neighbors)) FROM (
        SELECT max_by(target_id, score, {NEIGHBOR_COUNT}) AS neighbors FROM scores GROUP BY source_id
    )
"""


def measure_cpu_seconds(function):
    start_time = time.process_time()
    function()
    return time.process_time() - start_time


def create_matrix(population):
    events = pa.concat_tables(population.generate_chunk(chunk, END_TIME_MS) for chunk in range(population.chunk_count))
    pairs = events["user_id"].to_numpy(), events["item_id"].to_numpy()
    return scipy.sparse.csr_matrix((np.ones(len(events)), pairs)).sign()


def measure_duckdb(matrix, threads):
    """Return the CPU seconds for all sources, extrapolated from 1% and 4% of them so that the groups fit in memory."""
    users, items = matrix.nonzero()
    with duckdb.connect(config={"threads": threads}) as database:
        database.register("pairs", pa.table({"user_id": users, "item_id": items}))
        first_seconds = measure_cpu_seconds(lambda: database.execute(SELF_JOIN, {"permille": 10}).fetchall())
        second_seconds = measure_cpu_seconds(lambda: database.execute(SELF_JOIN, {"permille": 40}).fetchall())
    return first_seconds + (second_seconds - first_seconds) * 99 / 3


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--nodes", default=2_000_000)
@click.option("--threads", default=8)
def main(nodes, threads):
    population = Population(nodes, outliers=False)
    with tempfile.TemporaryDirectory() as directory:
        executor, _ = profile_build(FileEventSource(population, Path(directory)), Config(), Path(directory), threads)
    matrix = create_matrix(population)
    recommender = CosineRecommender(K=NEIGHBOR_COUNT, num_threads=threads)
    seconds = {
        "item_edges_with_sampling": sum(stage.cpu_seconds for stage in executor.stages if stage.name in ITEM_STAGES),
        "whole_build": sum(stage.cpu_seconds for stage in executor.stages),
        "implicit_item_knn": measure_cpu_seconds(lambda: recommender.fit(matrix, show_progress=False)),
        "duckdb_self_join_extrapolated": measure_duckdb(matrix, threads),
    }
    for name, cpu_seconds in seconds.items():
        ratio = cpu_seconds / seconds["implicit_item_knn"]
        print(json.dumps({"name": name, "cpu_seconds": round(cpu_seconds, 1), "relative_to_implicit": round(ratio, 3)}))


if __name__ == "__main__":
    main()
