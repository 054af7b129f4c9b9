"""Starts the Redis peer with a cluster's own lists, and measures it."""

import contextlib
import os
import socket
import subprocess
import sys

import numpy as np
import pyarrow.parquet as pq
from redis import Redis

from benchmarks.request_load import LATENCY_LIMIT_MS, RequestLoad
from benchmarks.support.cluster_setup import list_processes
from benchmarks.support.redis_peer import HISTORY_LENGTH, LIST_LENGTH, NEIGHBOR_DTYPE, SEED_COUNT
from coengage import AsyncClient
from coengage.core.tasks import map_concurrently
from tests.support.ports import reserve_ports
from tests.support.waiting import wait_until

WARMUP_RATE = 500
UTILIZATIONS = (0.5, 0.7, 0.8, 0.9, 1.0, 1.1)  # Of one core, by the best efficiency so far. Redis has its own core.
SECONDS_PER_RATE = 3
UVICORN_OPTIONS = "--no-access-log --no-proxy-headers --no-server-header --no-date-header --log-level=warning"


async def copy_lists(endpoints, log_directory, users):
    """Return the Redis values that requests for `users` read. The smaller working set favors the peer."""
    events = pq.read_table(log_directory, filters=[("user_id", "in", set(users.tolist()))]).to_pandas()
    histories = events.sort_values("timestamp", ascending=False).groupby("user_id")["item_id"].unique()
    values = {f"user:{user}": items[:HISTORY_LENGTH].astype(np.uint64).tobytes() for user, items in histories.items()}

    async def copy_list(item):
        similar = await client.get_similar_items(item, LIST_LENGTH)
        neighbors = list(zip(map(int, similar.items), similar.scores, strict=True))
        values[f"item:{item}"] = np.array(neighbors, NEIGHBOR_DTYPE).tobytes()

    async with AsyncClient(endpoints) as client:
        await map_concurrently(copy_list, list({item for items in histories for item in items[:SEED_COUNT]}), 32)
        popular = await client.recommend("unknown", 500)
    return values | {"popular": np.array(popular.items, np.uint64).tobytes()}


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@contextlib.contextmanager
def start_server(command, port, **options):
    with subprocess.Popen([*command, "--port", str(port)], stdout=subprocess.DEVNULL, **options) as process:
        try:
            wait_until(lambda: is_listening(port), f"port {port}")
            yield list_processes({"pid": process.pid})
        finally:
            process.terminate()


def measure_peer(values, users):
    """Load one application process up to saturation, and return its most efficient run within the latency limit."""
    uvicorn = [sys.executable, "-m", "uvicorn", "benchmarks.support.redis_peer:app", *UVICORN_OPTIONS.split()]
    with (
        reserve_ports() as port,
        start_server(["redis-server", "--bind", "127.0.0.1", "--save", ""], port + 1) as store,
        start_server(uvicorn, port, env=os.environ | {"REDIS_PORT": str(port + 1)}) as application,
        Redis("127.0.0.1", port + 1) as redis,
    ):

        def measure_rate(rate):
            initial_seconds = sum(sum(process.cpu_times()[:2]) for process in store + application)
            load = RequestLoad([f"127.0.0.1:{port}"], users, rate, SECONDS_PER_RATE)
            summary = load.wait_for_result().summarize()
            cpu_seconds = sum(sum(process.cpu_times()[:2]) for process in store + application) - initial_seconds
            return summary | {"rate": round(rate), "responses_per_cpu_second": round(summary["correct"] / cpu_seconds)}

        redis.mset(values)
        runs = [measure_rate(WARMUP_RATE)]
        for utilization in UTILIZATIONS:
            runs.append(measure_rate(utilization * max(run["responses_per_cpu_second"] for run in runs)))
    best_run = max(runs, key=lambda run: (run["p99_ms"] <= LATENCY_LIMIT_MS, run["responses_per_cpu_second"]))
    return best_run | {"runs": [[run["rate"], run["p99_ms"], run["responses_per_cpu_second"]] for run in runs]}
