"""Profile one in-process build of a synthetic log by stage, and check the viral item's and the users' lists."""

import json
import statistics
import tempfile
import threading
import time
from collections import namedtuple
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace
from functools import partial
from itertools import product
from pathlib import Path
from unittest.mock import patch

import click
import numpy as np
import psutil
import pyarrow as pa
import pyarrow.compute as pc

from coengage.build.executors.local_executor import LocalExecutor, LocalStore
from coengage.build.export import add_omitted_files
from coengage.build.memory_source import MemoryEventSource
from coengage.build.pipeline import build_graph
from coengage.build.plan import get_partitions
from coengage.build.stages.indexes import Nodes
from coengage.build.tables import read_columns, read_lists
from coengage.config import parse_config
from coengage.core.ids import hash_ids
from coengage.core.slots import SLOT_COUNT
from coengage.evaluation.synthetic import Population
from coengage.events.schema import LOGGED_EVENT_SCHEMA
from coengage.events.tables import read_event_table

END_TIME_MS = 1_700_000_000_000
STAGE_LOCK = threading.Lock()  # Concurrent stages would count each other's CPU time.
Stage = namedtuple("Stage", "name seconds cpu_seconds skew peak_memory_mib")


def write_chunk(directory, population, chunk):
    source = MemoryEventSource(read_event_table(population.generate_chunk(chunk, END_TIME_MS)), END_TIME_MS)
    options = pa.ipc.IpcWriteOptions(compression="lz4")
    with pa.ipc.new_file(
        directory / f"{population.seed}-{chunk}.arrow", LOGGED_EVENT_SCHEMA, options=options
    ) as writer:
        for slot in range(SLOT_COUNT):
            table = pa.concat_tables(source.read_events(range(slot, slot + 1)))
            writer.write_batch(pa.record_batch([column.combine_chunks() for column in table], schema=table.schema))
    return source.row_count


class FileEventSource:
    """A synthetic log with one batch per slot in each file, so that the process holds only what the build reads."""

    id_bytes = 0  # Its IDs are too short to add partitions.

    def __init__(self, population, directory, log_count=1):
        self._directory = directory
        populations = [replace(population, seed=population.seed + index) for index in range(log_count)]
        arguments = zip(*product(populations, range(population.chunk_count)), strict=True)
        with ProcessPoolExecutor(4) as pool:
            self.row_count = sum(pool.map(partial(write_chunk, directory), *arguments))

    def read_events(self, slots):
        for path in sorted(self._directory.glob("*.arrow")):
            with pa.OSFile(str(path)) as file:
                reader = pa.ipc.open_file(file, options=pa.ipc.IpcReadOptions(use_threads=False))
                yield pa.Table.from_batches(map(reader.get_batch, slots))


def measure_peak_memory_mib(is_finished):
    """Poll the resident memory without mapped files, which the kernel can reclaim."""
    process, peak_bytes = psutil.Process(), 0
    while not is_finished.wait(0.02):
        memory = process.memory_info()
        peak_bytes = max(peak_bytes, memory.rss - memory.shared)
    return peak_bytes >> 20


class ProfilingExecutor(LocalExecutor):
    def __init__(self, store, thread_count):
        super().__init__(store, thread_count)
        self.stages = []

    def run_stage(self, name, task, inputs, task_count, **options):
        with STAGE_LOCK:
            return self._profile_stage(name, task, inputs, task_count)

    def _profile_stage(self, name, task, inputs, task_count):
        durations = []

        def run_task(*arguments):
            task_start_time = time.monotonic()
            result = task(*arguments)
            durations.append(time.monotonic() - task_start_time)
            return result

        start_time, start_cpu_time = time.monotonic(), time.process_time()
        with ThreadPoolExecutor(1) as pool:
            memory = pool.submit(measure_peak_memory_mib, is_finished := threading.Event())
            try:
                results = super().run_stage(name, run_task, inputs, task_count)
            finally:
                is_finished.set()
        skew = max(durations) / statistics.median(durations) if durations else 1
        seconds, cpu_seconds = time.monotonic() - start_time, time.process_time() - start_cpu_time
        self.stages.append(Stage(name, seconds, cpu_seconds, skew, memory.result()))
        return results


def profile_build(source, config, directory, thread_count, partition_count=None):
    """Return the executor and the manifest. A small build first keeps kernel compilation out of the times."""
    small_source = MemoryEventSource(read_event_table(Population(2000).generate_chunk(0, END_TIME_MS)), END_TIME_MS)
    for build_id, events in ("warm-up", small_source), ("build", source):
        executor = ProfilingExecutor(LocalStore(directory, build_id), thread_count)
        options = {"log_offset": 0, "cut_time_ms": END_TIME_MS, "shard_count": 4}
        with ExitStack() as stack:
            for module in ("index_assignment", "aggregate_merger") if partition_count and events is source else ():
                stack.enter_context(patch(f"coengage.build.{module}.get_partition_count", return_value=partition_count))
            manifest = build_graph(executor, events, config, build_id=build_id, **options)
    return executor, manifest


def describe_lists(store, manifest):
    def get_files(table):
        return [file for file in manifest.export_files if Path(file.name).parent.name == table]

    manifest = add_omitted_files(LocalExecutor(store, 4), manifest, ["neighbors"])
    occurrence_counts, empty_list_count = np.zeros(manifest.user_count, np.int64), 0
    for file in get_files("user-user-neighbors"):
        lists = read_lists(store, file)
        np.add.at(occurrence_counts, lists.indexes, 1)
        empty_list_count += int(np.sum(np.diff(lists.offsets) == 0))
    node_files = get_files("item-nodes")
    [partition] = get_partitions(hash_ids(pa.array(["0"])), len(node_files))
    viral_item = pc.index(read_columns(store, node_files[partition], Nodes).ids.to_arrow(), b"0").as_py()
    lengths = np.diff(read_lists(store, get_files("item-item-neighbors")[partition]).offsets)
    return {
        "viral_item_list_length": int(lengths[viral_item]),
        "users_without_neighbors": empty_list_count,
        "max_share_of_user_lists": round(occurrence_counts.max() / manifest.user_count, 5),
    }


def print_profile(executor, manifest, nodes):
    print(f"{'stage':12}{'seconds':>9}{'CPU us/node':>13}{'slowest/median':>16}{'peak MiB':>10}")
    for name, seconds, cpu_seconds, skew, memory in executor.stages:
        print(f"{name:12}{seconds:9.1f}{cpu_seconds / nodes * 1e6:13.1f}{skew:16.2f}{memory:10}")
    serving_bytes = sum(file.size for file in manifest.serving_files)
    totals = {
        "seconds": round(sum(stage.seconds for stage in executor.stages), 1),
        "cpu_microseconds_per_node": round(sum(stage.cpu_seconds for stage in executor.stages) / nodes * 1e6, 1),
        "peak_memory_mib": max(stage.peak_memory_mib for stage in executor.stages),
        "serving_bytes_per_node": serving_bytes // nodes,
    }
    print(json.dumps(totals | describe_lists(executor.store, manifest)), flush=True)


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--nodes", default=2_000_000)
@click.option("--threads", default=4)
@click.option("--outliers/--no-outliers", default=True, help="Include the viral item and the bots.")
@click.option("--task-memory", default="2GiB")
@click.option("--partitions", type=int, multiple=True, help="Force this power of two. Repeat it for several builds.")
@click.option("--logs", default=1, help="Generated logs of the same nodes, to vary the events per node.")
@click.option("--tune/--no-tune", default=True)
def main(nodes, threads, outliers, task_memory, partitions, logs, tune):
    config = parse_config({"build": {"task_memory": task_memory}, "ranking": {"tune": tune}})
    with tempfile.TemporaryDirectory() as log_directory:
        source = FileEventSource(Population(nodes, outliers=outliers), Path(log_directory), logs)
        for partition_count in partitions or [None]:
            with tempfile.TemporaryDirectory() as directory:
                print_profile(*profile_build(source, config, Path(directory), threads, partition_count), nodes)


if __name__ == "__main__":
    main()
