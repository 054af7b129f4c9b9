"""Capacity, latency per 10 s window during disturbances, and overload of a cluster with 2 replicas per shard.

The disturbances run at 80% of the capacity with one replica down, under open-loop requests and ingest.
"""

import asyncio
import contextlib
import gc
import http.client
import json
import multiprocessing
import signal
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from pathlib import Path
from urllib.parse import urlsplit

import click
import numpy as np

from benchmarks.request_load import LATENCY_LIMIT_MS, sample_user_ids
from benchmarks.serving import Workload, measure_serving
from benchmarks.support.cluster_setup import start_loaded_cluster
from coengage import AsyncClient, Client, CoengageError
from coengage.evaluation.synthetic import Population
from tests.support.http_socket import HttpSocket, encode_request
from tests.support.waiting import wait_until

BURST_CONNECTION_COUNT = 5000
FAULTY_SERVER = "server-0"
LIBRARY_RATE = 2000
SEARCH_STEP_COUNT = 4
SEARCH_SECONDS = 4
FILL_SECONDS = 30  # A request costs less while the live state is nearly empty, which would overstate the capacity.
PLAIN_OPTIONS = ("--preconnect",)
LIBRARY_OPTIONS = ("--preconnect", "--route", "--retry")


def roll_back(cluster):
    with Client(cluster.url) as client:
        start_time = time.monotonic()
        client.rollback()
    print("rollback", json.dumps({"seconds": round(time.monotonic() - start_time, 1)}))


def kill_replica(cluster):
    cluster.signal_node(FAULTY_SERVER, signal.SIGKILL)


def pause_replica(cluster):
    cluster.signal_node(FAULTY_SERVER, signal.SIGSTOP)
    time.sleep(12)
    cluster.signal_node(FAULTY_SERVER, signal.SIGCONT)


def open_connections(cluster):
    with contextlib.ExitStack() as stack:
        connections = []
        for user in range(BURST_CONNECTION_COUNT):
            connections.append(stack.enter_context(HttpSocket(urlsplit(cluster.url).port)))
            connections[-1].send_bytes(encode_request(f"/v1/recommendations?user_id={user}"))
        assert all(connection.read_response().status == 200 for connection in connections)


SCENARIOS = {
    "paused-replica": {"disturb": pause_replica, "seconds": 30},
    "version-switch": {"disturb": roll_back, "seconds": 40},
    "standby-rollback": {"disturb": roll_back, "seconds": 20},  # Needs the standby that version-switch leaves.
    "killed-replica": {"disturb": kill_replica, "seconds": 40},
    "steady": {},
    "hot-user": {"hot_user_share": 0.5},
    "viral-item": {"viral_item_share": 0.5},
    "connection-burst": {"disturb": open_connections},
}


def fetch_sequentially(url, user_ids):
    """Yield each response and its latency in milliseconds."""
    with contextlib.closing(http.client.HTTPConnection(urlsplit(url).netloc)) as connection:
        for user_id in user_ids:
            started_at = time.monotonic()
            connection.request("GET", f"/v1/recommendations?user_id={user_id}")
            yield connection.getresponse().read(), 1e3 * (time.monotonic() - started_at)


def wait_for_recovery(cluster):
    def is_recovered():
        with contextlib.suppress(OSError):
            responses = [body for url in cluster.endpoints for body, _ in fetch_sequentially(url, ["0"])]
            return all(b'"pool_degraded":false' in body for body in responses)

    wait_until(is_recovered, "responses that are not degraded", 300)


async def send_library_requests(endpoints, user_ids):
    latencies = np.full(len(user_ids), np.inf)

    async def send_request(index):
        with contextlib.suppress(CoengageError):
            assert len((await client.recommend(user_ids[index])).items) == 200
            latencies[index] = 1e3 * (time.monotonic() - send_times[index])

    async with AsyncClient(endpoints) as client, asyncio.TaskGroup() as tasks:
        send_times = time.monotonic() + np.random.default_rng(0).exponential(1 / LIBRARY_RATE, len(user_ids)).cumsum()
        for index, send_time in enumerate(send_times.tolist()):
            if send_time > time.monotonic():
                await asyncio.sleep(send_time - time.monotonic())
            tasks.create_task(send_request(index))
    return latencies


def measure_library(endpoints, population, seconds):
    user_ids = sample_user_ids(population, LIBRARY_RATE * seconds, seed=0)
    gc.freeze()  # A full collection of the imported modules would add 50 ms to the measured latencies.
    latencies = asyncio.run(send_library_requests(endpoints, user_ids))
    p99, maximum = np.percentile(latencies, [99, 100], method="higher").round(1).tolist()
    return {"library_failures": int(np.isinf(latencies).sum()), "library_p99_ms": p99, "library_max_ms": maximum}


def measure_with_library(cluster, workload):
    """Run an AsyncClient in another process for the measured time. The disturbance begins 2 s after it."""
    futures = []

    def disturb(cluster):
        futures.append(pool.submit(measure_library, cluster.endpoints, workload.population, workload.seconds))
        time.sleep(2)
        workload.disturb(cluster)

    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        pool.submit(measure_library, cluster.endpoints, workload.population, 1).result()
        result = measure_serving(cluster, replace(workload, rate=workload.rate - LIBRARY_RATE, disturb=disturb))
    return result | futures[0].result()


def print_result(name, result):
    del result["cpu_microseconds"], result["responses_per_cpu_second"]  # A killed process's time is lost.
    print(name, json.dumps(result), flush=True)


def find_capacity(cluster, workload, max_rate):
    """Bisect between a third of `max_rate` and all of it for the highest rate without failures within the p99 limit."""
    lower, upper = max_rate // 3, max_rate
    for _ in range(SEARCH_STEP_COUNT):
        rate = int(round((lower * upper) ** 0.5, -2))
        print_result("search", result := measure_serving(cluster, replace(workload, rate=rate, seconds=SEARCH_SECONDS)))
        is_met = not result["failures"] and result["p99_ms"] <= LATENCY_LIMIT_MS
        lower, upper = (rate, upper) if is_met else (lower, rate)
    if lower == max_rate // 3 or upper == max_rate:
        print(f"warning: the capacity may lie outside the range that {max_rate=} sets")
    return lower


def measure_overload(cluster, workload, max_rate):
    capacity = find_capacity(cluster, workload, max_rate)
    result = measure_serving(cluster, replace(workload, rate=2 * capacity))
    print_result("overload", result | {"goodput_share": round(result["correct"] / workload.seconds / capacity, 3)})


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--nodes", default=10_000_000)
@click.option("--shards", default=4)
@click.option("--max-rate", default=220_000, help="The upper limit of the capacity searches, in requests/s.")
@click.option("--scenario", "names", type=click.Choice(SCENARIOS), default=list(SCENARIOS), multiple=True)
@click.option("--overload/--no-overload", default=True)
@click.option(
    "--directory", type=Path, help="Keeps the cluster for later runs, whose version-switch replays more events."
)
def main(nodes, shards, max_rate, names, overload, directory):
    population = Population(nodes)
    workload = Workload(population, 0, 10, 0, first_ingest_endpoint=1, failover_ms=50, client_options=LIBRARY_OPTIONS)
    with start_loaded_cluster(population, {}, directory=directory, shards=shards, replicas=2) as (cluster, _):
        if "version-switch" in names and cluster.run_command("status")["version"] == 1:
            cluster.run_command("build")  # A rollback then switches versions while the workers use no CPU.
            cluster.stop()  # Discards the standby, so that the switch loads a version as a publication does.
            cluster.start()
            wait_for_recovery(cluster)
        _, latencies = zip(*fetch_sequentially(cluster.url, sample_user_ids(population, 3000, 0)), strict=True)
        print("unloaded", json.dumps({"p50_ms": round(np.median(latencies), 2)}))
        measure_serving(cluster, replace(workload, rate=max_rate // 2, seconds=FILL_SECONDS, seed=100))
        cluster.signal_node(FAULTY_SERVER, signal.SIGSTOP)
        capacity = find_capacity(cluster, workload, max_rate)
        cluster.signal_node(FAULTY_SERVER, signal.SIGCONT)
        print("one-replica-down", json.dumps({"capacity": capacity}))
        for seed, name in enumerate(names, 1):
            wait_for_recovery(cluster)
            measure = measure_with_library if name.endswith("replica") else measure_serving
            print_result(
                name, measure(cluster, replace(workload, rate=capacity * 4 // 5, seed=seed, **SCENARIOS[name]))
            )
        if overload:
            wait_for_recovery(cluster)
            measure_overload(cluster, replace(workload, failover_ms=2000, client_options=PLAIN_OPTIONS), max_rate)


if __name__ == "__main__":
    main()
