"""Goodput and latency under overload, after a pause, and with a slow replica, on a local cluster.

The load is open-loop, and each server has one request process. It needs `cc`, OpenSSL's headers and about 8 cores.
"""

import asyncio
import contextlib
import itertools
import json
import multiprocessing
import os
import random
import signal
import struct
import subprocess
import tempfile
import time
import uuid
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import click
import numpy as np
import uvloop

from benchmarks.request_load import compile_program, compute_quantile, sample_user_ids
from benchmarks.support.cluster_setup import build_cluster, copy_cluster, list_processes
from coengage import AsyncClient, Client, UnavailableError
from coengage.core.slots import SLOT_COUNT, compute_slot
from coengage.evaluation.synthetic import Population
from coengage.transport.credentials import write_credentials
from coengage.transport.security import TlsFiles
from tests.support.cluster import LocalCluster
from tests.support.http_socket import encode_request
from tests.support.waiting import wait_until

POPULATION, CONFIG, SHARD_COUNT = Population(200_000), {"ranking": {"tune": False}}, 2
GENERATOR_COUNT, ITEM_COUNT, ANY_PORT, WINDOW_SECONDS = 3, 200, 65535, 0.25
CLIENTS = {  # The options of overload_generator.c. `connections` is per server and generator.
    "fixed-pool": {"connections": 600, "rotate": 1},
    "timeouts": {"connections": 2700, "timeout": 0.1},
    "retries-and-hedges": {"connections": 2700, "timeout": 0.1, "attempts": 3, "hedge_delay": 0.03},
}
CONNECT_RATE, TLS_CONNECT_RATE = 5000, 500  # What one generator can open per second with a third of its time.
OVERLOAD_START, OVERLOAD_END, RECOVERY_SECONDS = 3, 7, 2
SLOW_PERIOD_SECONDS, SLOW_FACTOR = 0.01, 5
FAILURE_SECONDS = 10.0  # The latency of a call that the Python client gave up.


def get_shard(user_id):
    return compute_slot(user_id.encode()) * SHARD_COUNT // SLOT_COUNT


def summarize_period(windows, start, end):
    """The latencies are those of the accepted requests, from their scheduled arrival."""
    outcomes, latencies = Counter(), Counter()
    for window in (windows := [window for window in windows if start <= window["time"] < end]):
        outcomes.update(window["outcomes"])
        latencies.update(dict(window["latencies_ms"]))
    assert not outcomes["invalid"], outcomes
    return {
        "goodput": round(latencies.total() / (end - start)),
        "p99_ms": round(compute_quantile(latencies, 0.99) or float("inf"), 1) if latencies else None,
        "failed_share": round(1 - latencies.total() / outcomes.total(), 4),
        "attempts": round(sum(window["attempts"] for window in windows) / (end - start)),
        "generator_lag_ms": max(window["lag_ms"] for window in windows),
    }


class Deployment:
    def __init__(self, cluster, directory, ca_file):
        self.directory, self.is_tls = directory, bool(ca_file)
        self.user_ids = sample_user_ids(POPULATION, 100_000, seed=0)
        self.endpoints, self.process_ids = [[] for _ in range(SHARD_COUNT)], [[] for _ in range(SHARD_COUNT)]
        for endpoint, node in zip(cluster.endpoints, cluster.get_nodes("server"), strict=True):
            with Client(endpoint, ca_file=ca_file, timeout=300) as client:
                wait_until(lambda: not client.recommend(0).pool_degraded, f"{endpoint} to answer", 300)
                shard = json.loads(client.send_request("GET", "/readyz"))["slots"][0] * SHARD_COUNT // SLOT_COUNT
            self.endpoints[shard].append(endpoint)
            self.process_ids[shard].append(list_processes(node)[1].pid)

    def write_requests(self, choose_port_index, shard=None, has_request_ids=False):
        with tempfile.NamedTemporaryFile(dir=self.directory, delete=False) as file:
            for user_id in (user_id for user_id in self.user_ids if shard in (None, get_shard(user_id))):
                headers = [f"X-Request-ID: {uuid.uuid4()}"] * has_request_ids
                request = encode_request(f"/v1/recommendations?user_id={user_id}", headers=headers)
                file.write(struct.pack("<IHH", len(request), choose_port_index(user_id), ITEM_COUNT) + request)
        return file.name

    @contextlib.contextmanager
    def run_load(self, path, endpoints, phases, **options):
        """Yield a list at the start of the (seconds, requests per second) `phases`. It later gets the windows."""
        start_time, windows = time.monotonic() + 0.5, []
        options |= {"requests": path, "start_time": start_time, "tls": int(self.is_tls)}
        options["connect_rate"] = TLS_CONNECT_RATE if self.is_tls else CONNECT_RATE
        options["ports"] = ",".join(endpoint.rpartition(":")[2] for endpoint in endpoints)
        options["phases"] = ",".join(f"{seconds}:{rate / GENERATOR_COUNT}" for seconds, rate in phases)
        command = [compile_program("overload_generator", "-lssl", "-lcrypto")]
        command += [f"{name}={value}" for name, value in options.items()]
        with contextlib.ExitStack() as stack:
            processes = [
                stack.enter_context(subprocess.Popen([*command, f"seed={seed}"], stdout=subprocess.PIPE))
                for seed in random.sample(range(1 << 30), GENERATOR_COUNT)
            ]
            time.sleep(max(start_time - time.monotonic(), 0))
            yield windows
            windows += [json.loads(line) for process in processes for line in process.stdout]

    def measure_capacity(self, path, endpoints):
        """Return the goodput of closed-loop clients."""
        with self.run_load(path, endpoints, [(1, 2000), (3, 100_000 * len(endpoints))], connections=100) as windows:
            pass
        return summarize_period(windows, 2, 4)["goodput"]


@contextlib.contextmanager
def start_deployment(directory, replicas, is_tls=False):
    options = {"shards": SHARD_COUNT, "replicas": replicas, "storage_nodes": 1}
    build_cluster(POPULATION, CONFIG, directory := directory / f"replicas-{replicas}", workers=1, **options)
    with copy_cluster(directory) as directory:
        write_credentials(directory / "tls", ["127.0.0.1"])
        files = TlsFiles.from_directory(directory / "tls")
        security = {"tls_certificate": str(files.certificate), "tls_key": str(files.key)} if is_tls else {}
        with LocalCluster(directory, CONFIG | {"security": security}, workers=1, **options) as cluster:
            yield Deployment(cluster, directory, files.authority if is_tls else None)


def measure_overload(deployment, is_routing, client_names, factors):
    """Yield one row per run. A factor of 0 stands for half of the capacity, and a pause of all servers for 0.3 s.

    `onset` is the p99 of the overload's first second, which the other figures omit.
    `goodput` and `attempts` are multiples of the capacity, and `lag` is the generator's longest delay in ms. `before`
    and `after` are the p99 at half of the capacity, the latter from 1 to 3 s after the overload, with its failed share.
    """
    endpoints = [replicas[0] for replicas in deployment.endpoints]
    path = deployment.write_requests(get_shard if is_routing else lambda _: ANY_PORT, has_request_ids=True)
    capacity = deployment.measure_capacity(path, endpoints)
    yield f"is_routing={is_routing} is_tls={deployment.is_tls} capacity={capacity}"
    for name, factor in itertools.product(client_names, factors):
        phases = [(1, capacity / 20), (OVERLOAD_START - 1, capacity / 2)]
        phases += [(OVERLOAD_END - OVERLOAD_START, (factor or 0.5) * capacity), (RECOVERY_SECONDS + 1, capacity / 2)]
        with deployment.run_load(path, endpoints, phases, **CLIENTS[name]) as windows:
            for seconds, number in () if factor else ((OVERLOAD_START, signal.SIGSTOP), (0.3, signal.SIGCONT)):
                time.sleep(seconds)
                for process_id in itertools.chain(*deployment.process_ids):
                    os.kill(process_id, number)
        before = summarize_period(windows, OVERLOAD_START - 1, OVERLOAD_START)
        during = summarize_period(windows, OVERLOAD_START + 1, OVERLOAD_END)
        onset = summarize_period(windows, OVERLOAD_START, OVERLOAD_START + 1)
        after = summarize_period(windows, OVERLOAD_END + RECOVERY_SECONDS - 1, OVERLOAD_END + RECOVERY_SECONDS + 1)
        yield (
            f"{name} x{factor:g}: goodput={during['goodput'] / capacity:.2f} p99={during['p99_ms']} "
            f"onset={onset['p99_ms']} attempts={during['attempts'] / capacity:.1f} "
            f"lag={during['generator_lag_ms']:.0f} before={before['p99_ms']} "
            f"after={after['p99_ms']},{after['failed_share']:.1%}"
        )


def throttle_process(process_id, seconds):
    """Let the process run for 1 / SLOW_FACTOR of the time."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(SLOW_PERIOD_SECONDS * (1 - 1 / SLOW_FACTOR))
        os.kill(process_id, signal.SIGCONT)
        time.sleep(SLOW_PERIOD_SECONDS / SLOW_FACTOR)


def run_python_client(endpoints, user_ids, rate, seconds):
    """Return the scheduled time and the latency of each request."""

    async def send_requests():
        async def send_request(scheduled_at):
            try:
                await client.recommend(random.choice(user_ids))
                results.append((scheduled_at, time.monotonic() - scheduled_at))
            except UnavailableError:
                results.append((scheduled_at, FAILURE_SECONDS))

        results, scheduled_at = [], time.monotonic()
        deadline = scheduled_at + seconds
        async with AsyncClient(endpoints) as client, asyncio.TaskGroup() as tasks:
            while (scheduled_at := scheduled_at + random.expovariate(rate)) < deadline:
                while time.monotonic() < scheduled_at:
                    await asyncio.sleep(0)
                tasks.create_task(send_request(scheduled_at))
        return results

    return uvloop.run(send_requests())


def measure_slow_replica(deployment, pool):
    """Yield the p99 in 3 s without a slow replica of shard 1, and then from 1 s after it has become slow."""
    path = deployment.write_requests(lambda _: ANY_PORT, shard=1)
    (others, owners), slow_process_id = deployment.endpoints, deployment.process_ids[1][0]
    capacity = deployment.measure_capacity(path, owners[:1])

    # Plain clients send half of the four replicas' capacity to the other shard's servers, which forward it.
    with deployment.run_load(path, others, [(1, capacity / 4), (9, 2 * capacity)]) as windows:
        time.sleep(6)
        throttle_process(slow_process_id, 4)
    healthy, slow = summarize_period(windows, 3, 6), summarize_period(windows, 7, 10)
    yield f"plain   p99={healthy['p99_ms']}/{slow['p99_ms']} failed={healthy['failed_share']}/{slow['failed_share']}"

    # One Python client is too slow for half of the capacity. So the generator keeps the healthy replicas at that load.
    user_ids = [user_id for user_id in deployment.user_ids if get_shard(user_id) == 1]
    with (
        deployment.run_load(path, owners[1:], [(15, 3 * capacity / 2)]),
        deployment.run_load(path, owners[:1], [(10, capacity / 2), (4, capacity / 2 / SLOW_FACTOR)]),
    ):
        start_time, future = time.monotonic(), pool.submit(run_python_client, others + owners, user_ids, 1500, 14)
        time.sleep(10)
        throttle_process(slow_process_id, 4)
    times, latencies = np.transpose(future.result())
    healthy, slow = (latencies[abs(times - start_time - middle) < 1.5] for middle in (8.5, 12.5))
    yield f"routing p99={1e3 * np.quantile(healthy, 0.99):.1f}/{1e3 * np.quantile(slow, 0.99):.1f}"


@click.group(help=__doc__, context_settings={"show_default": True})
@click.option("--directory", required=True, type=Path, help="Keeps the clusters for later runs.")
@click.pass_context
def main(context, directory):
    context.obj = directory.absolute()


@main.command("load", help="Exceed the capacity of two shards with one server each, for 4 s.")
@click.option("--factor", "factors", multiple=True, default=[0, 1.5, 3, 10], type=float, help="0 is a pause.")
@click.option("--client", "client_names", multiple=True, default=list(CLIENTS), type=click.Choice(list(CLIENTS)))
@click.option("--routing", "routing_values", multiple=True, default=[True, False], type=bool)
@click.option("--tls", is_flag=True)
@click.pass_obj
def run_overload(directory, factors, client_names, routing_values, tls):
    with start_deployment(directory, 1, tls) as deployment:
        for is_routing in routing_values:
            for row in measure_overload(deployment, is_routing, client_names, factors):
                print(row, flush=True)


@main.command("slow-replica", help="Slow one of a shard's four replicas down, at half of their capacity.")
@click.option("--repeats", default=3)
@click.pass_obj
def run_slow_replica(directory, repeats):
    context = multiprocessing.get_context("spawn")
    with start_deployment(directory, 4) as deployment, ProcessPoolExecutor(1, context) as pool:
        for _ in range(repeats):
            for row in measure_slow_replica(deployment, pool):
                print(row, flush=True)


if __name__ == "__main__":
    main()
