"""Print the peak memory of each stage's task on one partition of the reference load, as a share of `task_memory`.

No small graph has such a partition, so three inputs stand in for it. Each has as many events as a task may hold:
users of 160 events with nearly distinct items, for the stages up to `sample`; a graph of 51 events per node, for the
later ones; and a slot of 2B items, for the ID tables. NumPy's and numba's arrays count, and Arrow's.
"""

import contextlib
import tempfile
import threading
import tracemalloc
from dataclasses import replace
from pathlib import Path
from unittest.mock import patch

import click
import numpy as np
import pyarrow as pa

from benchmarks.build_stages import END_TIME_MS
from coengage.build.executors.local_executor import LocalExecutor, LocalStore
from coengage.build.memory_source import MemoryEventSource
from coengage.build.pipeline import build_graph
from coengage.build.plan import EVENTS_PER_USER, Plan, get_max_task_events
from coengage.build.stages.codes import Codes, IdInputs, write_id_tables
from coengage.build.stages.indexes import Nodes
from coengage.build.tables import write_columns
from coengage.config import parse_config
from coengage.core.ids import hash_rows
from coengage.core.row_ranges import RowRanges
from coengage.core.rows import Rows
from coengage.core.slots import SLOT_COUNT
from coengage.evaluation.synthetic import Population
from coengage.events.tables import read_event_table
from coengage.graph.budgets import LARGE_LISTS, LARGE_SAMPLING
from coengage.graph.pagerank import NodeType

ITEM_COUNT, EVENTS_PER_NODE = 2_000_000_000, 51
ARROW_POOLS = []  # They must outlive their buffers.


class LastStageError(Exception):
    pass


class FetchingStore(LocalStore):
    """In a large graph, few references of a block share a row. So each fetch allocates a full block of rows."""

    block_size = 0

    def cache_rows(self, table, row_count, fetch_rows):
        def fetch_block(rows):
            addresses, lengths, owner = fetch_rows(rows)
            mean_length = np.sum(lengths * lengths) // max(lengths.sum(), 1)  # Longer rows have more references.
            return RowRanges(addresses, lengths, (owner, np.empty(self.block_size * mean_length, np.uint8)))

        return fetch_block


class TracingExecutor(LocalExecutor):
    def __init__(self, store, task_memory, last_stage=None):
        super().__init__(store, 1)
        self._task_memory, self._last_stage, self._lock = task_memory, last_stage, threading.Lock()

    def run_stage(self, name, task, inputs, task_count, **options):
        def trace_task(*arguments):
            pa.set_memory_pool(pool := pa.proxy_memory_pool(pa.system_memory_pool()))
            ARROW_POOLS.append(pool)
            tracemalloc.start()
            result = task(*arguments)
            peaks.append(tracemalloc.get_traced_memory()[1] + pool.max_memory())
            tracemalloc.stop()
            return result

        peaks = []
        with self._lock:
            results = super().run_stage(name, trace_task, inputs, task_count)
        print(f"  {name:12}{max(peaks) >> 20:6} MiB{max(peaks) / self._task_memory:6.0%}", flush=True)
        if name == self._last_stage:
            raise LastStageError
        return results


def trace_build(directory, events, config, last_stage=None):
    store = FetchingStore(directory, "build")
    store.block_size = Plan(config.build, *[None] * 5).block_size
    executor, source = (
        TracingExecutor(store, config.build.task_memory, last_stage),
        MemoryEventSource(events, END_TIME_MS),
    )
    with (
        patch("coengage.build.aggregate_merger.get_partition_count", return_value=1),
        patch("coengage.build.index_assignment.get_partition_count", return_value=1),
        patch("coengage.build.index_assignment.get_max_task_nodes", return_value=ITEM_COUNT),
        patch("coengage.build.index_assignment.get_list_budget", return_value=LARGE_LISTS),
        patch("coengage.build.index_assignment.get_sampling_budget", return_value=LARGE_SAMPLING),
        contextlib.suppress(LastStageError),
    ):
        build_graph(executor, source, config, build_id="build", log_offset=0, cut_time_ms=END_TIME_MS, shard_count=1)


def generate_graph(event_count):
    population, tables = Population(event_count // EVENTS_PER_NODE, outliers=False), []
    while sum(map(len, tables)) < event_count:
        day = replace(population, seed=len(tables))
        tables += [read_event_table(day.generate_chunk(chunk, END_TIME_MS)) for chunk in range(day.chunk_count)]
    return pa.concat_tables(tables)[:event_count]


def trace_id_tables(directory, config, ids):
    store, ids = LocalStore(directory, "build"), Rows.from_arrow(ids)
    ids, numbers = ids.take(np.argsort(hash_rows(ids, 0))), np.ones(ids.row_count, np.uint32)
    parts = np.array_split(np.arange(ids.row_count), 2)  # Several partitions share the slot.
    nodes = [write_columns(store, "nodes", 0, Nodes(ids.take(rows), numbers[rows])) for rows in parts]
    codes = [write_columns(store, "codes", 0, Codes(numbers[rows])) for rows in parts]
    plan = Plan(config.build, *[None] * 4, (np.zeros(2 * SLOT_COUNT + 1, np.int64),) * 2)
    executor = TracingExecutor(store, config.build.task_memory)
    executor.run_stage("item-ids", write_id_tables, IdInputs(plan, NodeType.ITEM, 1, nodes, codes), 1)


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--task-memory", default="2GiB")
def main(task_memory):
    config = parse_config({"build": {"task_memory": task_memory}, "ranking": {"tune": False}})
    count, generator = get_max_task_events(config.build), np.random.default_rng(0)
    with tempfile.TemporaryDirectory() as name:
        print("Loading the kernels")
        trace_build(Path(name), generate_graph(100_000), parse_config({"ranking": {"tune": False}}))
        print("Nearly distinct items")
        users, items = (generator.integers(limit, size=count) for limit in (count // EVENTS_PER_USER, ITEM_COUNT))
        times = END_TIME_MS - generator.integers(4 * 86_400_000, size=count)
        events = read_event_table(pa.table({"user_id": users, "item_id": items, "timestamp": times}))
        trace_build(Path(name), events, config, last_stage="sample")
        print("A graph")
        trace_build(Path(name), generate_graph(count), config)
        numbers = generator.choice(ITEM_COUNT, ITEM_COUNT // SLOT_COUNT, replace=False)
        print("A slot of integer IDs, then of UUIDs")
        trace_id_tables(Path(name), config, pa.array(numbers).cast(pa.string()))
        trace_id_tables(Path(name), config, pa.array([f"{value:08x}-0000-4000-8000-{value:012x}" for value in numbers]))


if __name__ == "__main__":
    main()
