"""Fills a cold kernel cache. Otherwise every process of the first clusters waits for the same kernels."""

import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from coengage import Recommender
from coengage.build.local_build import build_locally
from coengage.config import parse_config
from coengage.evaluation.synthetic import Population
from coengage.events.schema import EVENT_SCHEMA
from coengage.roles.server.processes.kernel_compiler import compile_all_kernels

END_TIME_MS = 1_700_000_000_000


def compile_cluster_kernels(events):
    with tempfile.TemporaryDirectory() as directory:
        build_locally(events, parse_config({"ranking": {"tune": False}}), Path(directory), cut_time_ms=END_TIME_MS)
    compile_all_kernels()


if __name__ == "__main__":
    events = Population(10_000).generate_chunk(0, END_TIME_MS).cast(EVENT_SCHEMA)
    with ProcessPoolExecutor(1) as pool:
        result = pool.submit(compile_cluster_kernels, events)
        Recommender.fit(events)  # It starts with the kernels of tuning, and compiles those of serving in subprocesses.
        result.result()
