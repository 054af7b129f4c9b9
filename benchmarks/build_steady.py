"""Measure the CPU time and the written bytes of a steady-state build by stage, in one process.

The log has the proportions of the reference load: 51 events per node in the graph, 1.5 times as many in the
aggregates, and two hours of new events. Lists have a large graph's lengths. DIRECTORY keeps the stored aggregates,
so that two releases can run alternately on the same input.
"""

import json
import pickle
import shutil
import threading
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from itertools import product
from pathlib import Path
from unittest.mock import patch

import click
import pyarrow as pa
import pyarrow.compute as pc

from benchmarks.build_stages import END_TIME_MS, ProfilingExecutor
from coengage.build.aggregate_merger import AggregateMerger, merge_source
from coengage.build.executors.lineage import has_single_copy
from coengage.build.executors.local_executor import LocalExecutor, LocalStore
from coengage.build.executors.remote_store import COPY_COUNT
from coengage.build.memory_source import MemoryEventSource
from coengage.build.pipeline import build_graph
from coengage.build.stages.aggregates import LogRows
from coengage.config import parse_config
from coengage.core.files import compute_checksum
from coengage.evaluation.synthetic import LOG_DURATION_MS, Population
from coengage.events.tables import read_event_table
from coengage.graph.budgets import LARGE_LISTS
from coengage.roles.worker.node import _configure_allocators

DAY_COUNT, EVENTS_PER_NODE, REFRESH_MS = 5, 51, 7_200_000


class CountingStore(LocalStore):
    """Counts the bytes of all copies that a cluster would write."""

    def __init__(self, directory, build_id):
        super().__init__(directory, build_id)
        self.written_bytes, self.peak_bytes, self._sizes, self._lock = Counter(), 0, {}, threading.Lock()

    def write_arrays(self, name, arrays):
        file = super().write_arrays(name, arrays)
        with self._lock:
            self._sizes[file.name] = size = file.size * (1 if has_single_copy(file) else COPY_COUNT)
            self.written_bytes[name.partition("/")[0]] += size
            self.peak_bytes = max(self.peak_bytes, sum(self._sizes.values()))
        return file

    def delete_files(self, files):
        super().delete_files(files)
        with self._lock:
            for file in files:
                self._sizes.pop(file.name, None)


def generate_chunk(population, day, chunk):
    return read_event_table(replace(population, seed=day).generate_chunk(chunk, END_TIME_MS - day * LOG_DURATION_MS))


def prepare_input(directory, population, config, thread_count):
    with ProcessPoolExecutor(thread_count) as pool:
        arguments = zip(*product(range(DAY_COUNT), range(population.chunk_count)), strict=True)
        events = pa.concat_tables(pool.map(partial(generate_chunk, population), *arguments))
    is_new = pc.greater_equal(events["timestamp"], END_TIME_MS - REFRESH_MS)
    new_events, old_source = events.filter(is_new), MemoryEventSource(events.filter(pc.invert(is_new)), END_TIME_MS)
    del events
    stored = merge_source(LocalExecutor(LocalStore(directory, "stored"), thread_count), old_source, config, END_TIME_MS)
    (directory / "input.pickle").write_bytes(pickle.dumps((stored, new_events)))


def run_build(directory, config, thread_count, stored, new_events):
    executor = ProfilingExecutor(CountingStore(directory, "build"), thread_count)
    source = MemoryEventSource(new_events, END_TIME_MS)
    merger = AggregateMerger(executor, config, config.build.event_budget, stored)
    merger.merge_rows(LogRows(source.row_count, source.read_events), 0)
    options = {"build_id": "build", "log_offset": 0, "cut_time_ms": END_TIME_MS, "shard_count": 4}
    with patch("coengage.build.index_assignment.get_list_budget", return_value=LARGE_LISTS):
        manifest = build_graph(executor, merger.aggregates, config, **options)
    shutil.rmtree(directory / "build")
    return executor, manifest


def load_kernels(directory, thread_count):
    config = parse_config({"build": {"event_budget": 20_000}, "ranking": {"tune": False}})
    old_events, new_events = (generate_chunk(Population(2000), day, 0) for day in (1, 0))
    executor = LocalExecutor(LocalStore(directory, "build"), thread_count)
    stored = merge_source(executor, MemoryEventSource(old_events, END_TIME_MS), config, END_TIME_MS)
    run_build(directory, config, thread_count, stored, new_events)


@click.command(help=__doc__, context_settings={"show_default": True})
@click.argument("directory", type=Path)
@click.option("--nodes", default=1_000_000)
@click.option("--threads", default=4)
def main(directory, nodes, threads):
    config = parse_config({"build": {"event_budget": EVENTS_PER_NODE * nodes}, "ranking": {"tune": False}})
    if not (directory / "input.pickle").exists():
        prepare_input(directory, Population(nodes), config, threads)
    _configure_allocators(config.build.task_memory)
    load_kernels(directory, threads)
    executor, manifest = run_build(directory, config, threads, *pickle.loads((directory / "input.pickle").read_bytes()))
    stage_seconds, written_bytes = Counter(), executor.store.written_bytes
    for stage in executor.stages:
        stage_seconds[stage.name] += stage.cpu_seconds
    for name, counts, scale in ("bytes", written_bytes, 1), ("nanoseconds", stage_seconds, 1e9):
        shares = {key: round(count * scale / manifest.event_count, 1) for key, count in counts.items()}
        print(f"{name} per event:", json.dumps(shares))
    totals = {
        "event_count": manifest.event_count,
        "serving_checksum": compute_checksum(file.checksum.encode() for file in manifest.serving_files),
        "bytes_per_event": round(written_bytes.total() / manifest.event_count, 1),
        "peak_bytes_per_event": round(executor.store.peak_bytes / manifest.event_count, 1),
        "nanoseconds_per_event": round(stage_seconds.total() / manifest.event_count * 1e9),
    }
    print(json.dumps(totals))


if __name__ == "__main__":
    main()
