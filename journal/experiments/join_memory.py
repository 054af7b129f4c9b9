"""Trace the peak memory of single tasks up to `item-edges`, with mapped and with fetched segments.

Run from the repository root: python -m journal.experiments.join_memory NODES
"""

import shutil
import sys
import tempfile
import time
import tracemalloc
from pathlib import Path
from unittest.mock import patch

import numpy as np

from benchmarks.build_stages import END_TIME_MS, FileEventSource
from coengage.build.executors.local_executor import LocalExecutor, LocalStore
from coengage.build.pipeline import build_graph
from coengage.config import parse_config
from coengage.core.row_gather import copy_rows, select_rows
from coengage.evaluation.synthetic import Population
from coengage.graph.products import multiply_capped


def trace_task(label, task, *arguments):
    tracemalloc.start()
    start_time = time.process_time()
    task(*arguments)
    peak_bytes, cpu_seconds = tracemalloc.get_traced_memory()[1], time.process_time() - start_time
    tracemalloc.stop()
    print(f"{label}: peak {peak_bytes / 1e6:.0f} MB, {cpu_seconds:.2f} CPU-s", flush=True)


def trace_fetching_task(block_count, task, *arguments):
    fetched_sizes = []

    def multiply_copies(references, operand, *others, **options):
        def fetch_copies(indexes):
            rows = copy_rows(operand.fetch_rows(indexes))
            fetched_sizes.append(len(rows.data))
            return select_rows(rows, np.arange(rows.row_count))

        copying = operand._replace(fetch_rows=fetch_copies, block_size=-(-len(references.rows) // block_count))
        return multiply_capped(references, copying, *others, **options)

    with patch("coengage.graph.coengagement.multiply_capped", multiply_copies):
        trace_task(f"item-edges, fetched in {block_count} blocks", task, *arguments)
    print(f"  fetched {sum(fetched_sizes) / 1e6:.0f} MB")


class TracingExecutor(LocalExecutor):
    def run_stage(self, name, task, inputs, task_count):
        task(self.store, inputs, 1)  # Loads the kernels.
        trace_task(f"{name}, one of {task_count} tasks", task, self.store, inputs, 1)
        if name == "index":
            shutil.rmtree(self.store.directory / "log")
        if name == "item-edges":
            for block_count in 1, 2, 4, 6, 8, 16, 256:
                trace_fetching_task(block_count, task, self.store, inputs, 1)
            sys.exit()
        return super().run_stage(name, task, inputs, task_count)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "log").mkdir()
        source = FileEventSource(Population(int(sys.argv[1])), Path(directory, "log"))
        executor = TracingExecutor(LocalStore(Path(directory), "build"), 3)
        config = parse_config({"ranking": {"tune": False}})
        build_graph(executor, source, config, build_id="build", log_offset=0, cut_time_ms=END_TIME_MS, shard_count=1)
