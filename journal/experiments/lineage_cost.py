"""Traces a build, and computes the share of its finished work that lineage would repeat after losing 1% of the files.

Run from the repository root: python -m journal.experiments.lineage_cost
"""

import random
import statistics
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import pyarrow as pa

from coengage.build.executors.local_executor import LocalExecutor
from coengage.build.local_build import build_locally
from coengage.config import parse_config
from coengage.evaluation.synthetic import Population
from coengage.events.tables import read_event_table

tasks, producers, snapshots = [], {}, {}
run_stage = LocalExecutor.run_stage


def run_traced_stage(executor, name, function, inputs, task_count):
    def run_task(store, inputs, index):
        task, start_time = SimpleNamespace(reads=set(), seconds=0), time.thread_time()

        def write_arrays(name, arrays):
            file = store.write_arrays(name, arrays)
            producers[file.name] = task
            return file

        traced_store = SimpleNamespace(
            write_arrays=write_arrays,
            read_arrays=lambda file: task.reads.add(file.name) or store.read_arrays(file),
            read_rows=lambda table, *rows: (
                task.reads.update(file.name for file in table.files) or store.read_rows(table, *rows)
            ),
        )
        result = function(traced_store, inputs, index)
        task.seconds = time.thread_time() - start_time
        tasks.append(task)
        return result

    live_files = {file for file in list(producers) if (executor.store.directory / file).exists()}
    snapshots[name] = live_files, sum(task.seconds for task in tasks)
    return run_stage(executor, name, run_task, inputs, task_count)


def compute_repeated_seconds(lost_files, live_files):
    repeated, missing_files = {}, set(lost_files)
    while missing_files:
        if id(task := producers[missing_files.pop()]) not in repeated:
            repeated[id(task)] = task.seconds
            missing_files |= task.reads - live_files
    return sum(repeated.values())


population = Population(1_000_000)
chunks = (population.generate_chunk(chunk, time.time_ns() // 1_000_000) for chunk in range(population.chunk_count))
events = read_event_table(pa.concat_tables(chunks))
with (
    tempfile.TemporaryDirectory() as directory,
    mock.patch.object(LocalExecutor, "run_stage", run_traced_stage),
    mock.patch("coengage.build.index_assignment.get_partition_count", return_value=256),
):
    build_locally(events, parse_config({"ranking": {"tune": False}}), Path(directory))
for stage, (live_files, seconds) in snapshots.items():
    if live_files:
        losses = (random.Random(seed).sample(sorted(live_files), len(live_files) // 100) for seed in range(20))
        shares = [compute_repeated_seconds(lost_files, live_files) / seconds for lost_files in losses]
        print(f"at the start of {stage}: {statistics.mean(shares):.0%}")
