"""Correct responses per CPU-second on a local cluster, under open-loop requests and ingest.

The CPU time is that of all the cluster's processes. A refusal, a timeout and a stale, degraded or malformed
response are failures.
"""

import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

import click
import numpy as np
import uvloop

from benchmarks.cluster_setup import measure_cpu_seconds, start_loaded_cluster
from benchmarks.ingest import send_batches
from benchmarks.redis_peer_setup import copy_lists, measure_peer
from benchmarks.reference_check import check_against_reference
from benchmarks.request_load import LATENCY_LIMIT_MS, RequestLoad, sample_user_ids, sample_users
from benchmarks.uuid_population import UuidPopulation
from coengage.evaluation.synthetic import MIXED_TRAFFIC, Population
from coengage.events.decoding import ARROW_MEDIA_TYPE, encode_events
from coengage.events.timestamps import get_time_ms

EVENTS_PER_REQUEST = 1.85
EVENTS_PER_BATCH = 2000
WARMUP_SECONDS = 5
PEER_REQUEST_COUNT = 5000
REFERENCE_RATE_PER_SHARD = 5000


@dataclass
class Workload:
    population: Population
    rate: int
    seconds: int
    seed: int
    hot_user_share: float = 0.0
    viral_item_share: float = MIXED_TRAFFIC.viral_share
    first_ingest_endpoint: int = 0
    failover_ms: int = 2000  # The silence after which the generator stops using an endpoint.
    client_options: tuple = ()  # Those of load_generator.c.
    disturb: Callable = lambda cluster: None  # Called in a thread when the measurement starts.


def generate_event_bodies(workload, seconds):
    """Return Arrow bodies, and their send times as a Poisson process."""
    population, seed = workload.population, workload.seed
    traffic = replace(MIXED_TRAFFIC, viral_share=workload.viral_item_share)
    batch_count = int(workload.rate * EVENTS_PER_REQUEST * seconds / EVENTS_PER_BATCH)
    events = population.generate_live_events(
        batch_count * EVENTS_PER_BATCH, get_time_ms(), seconds * 1000, seed, traffic
    )
    bodies = [encode_events(events.slice(index * EVENTS_PER_BATCH, EVENTS_PER_BATCH)) for index in range(batch_count)]
    return bodies, np.sort(np.random.default_rng(seed).uniform(0, seconds, batch_count))


def measure_serving(cluster, workload):
    rate, seconds, seed = workload.rate, workload.seconds, workload.seed
    duration = WARMUP_SECONDS + seconds
    user_ids = sample_user_ids(workload.population, rate * duration, seed, workload.hot_user_share)
    bodies, send_times = generate_event_bodies(workload, duration)
    with ThreadPoolExecutor() as pool:
        options = workload.failover_ms, seed, WARMUP_SECONDS - 1, workload.client_options
        load = RequestLoad(cluster.endpoints, user_ids, rate, duration, *options)
        endpoints = cluster.endpoints[workload.first_ingest_endpoint :]
        ingest = pool.submit(uvloop.run, send_batches(endpoints, bodies, ARROW_MEDIA_TYPE, send_times))
        time.sleep(WARMUP_SECONDS)
        initial_cpu_seconds = measure_cpu_seconds(cluster)
        disturbance = pool.submit(workload.disturb, cluster)
        time.sleep(seconds)
        cpu_seconds = measure_cpu_seconds(cluster) - initial_cpu_seconds
    summary = load.wait_for_result().summarize(WARMUP_SECONDS)
    disturbance.result()
    return summary | {
        "rate": rate,
        "refused_event_batches": int(np.isinf(ingest.result()).sum()),
        "cpu_microseconds": {role: round(value * 1e6 / (rate * seconds), 1) for role, value in cpu_seconds.items()},
        "responses_per_cpu_second": round(summary["correct"] / cpu_seconds.total()),
    }


def is_within_limits(run):
    return run["p99_ms"] <= LATENCY_LIMIT_MS and not run["failures"] and not run["refused_event_batches"]


def format_run(run):
    failure_count = sum(run["failures"].values()) + run["refused_event_batches"]
    costs = "+".join(str(run["cpu_microseconds"].get(role, 0)) for role in ("request", "server", "storage", "etcd"))
    latencies = f"{run['p50_ms']:.0f}/{run['p99_ms']:.0f}"
    return f"{run['rate']:>7} {latencies:>7} {failure_count} {run['responses_per_cpu_second']:>6} {costs}"


def measure_rates(cluster, population, rates, seconds, route):
    """Return the best efficiency within the limits, or 0. Stop at the second run that exceeds them."""
    print("requests/s, p50/p99 ms, failures, responses per CPU-second, µs (request+main+storage+etcd)")
    runs = []
    for rate in rates:
        workload = Workload(population, rate, seconds, random.randrange(1 << 20), client_options=("--route",) * route)
        runs.append(measure_serving(cluster, workload))
        print(format_run(runs[-1]), flush=True)
        if sum(not is_within_limits(run) for run in runs) == 2:
            break
    return max((run["responses_per_cpu_second"] for run in runs if is_within_limits(run)), default=0)


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--nodes", default=10_000_000)
@click.option("--shards", default=8)
@click.option("--replicas", default=1)
@click.option("--processes", default=1, help="Request processes per server.")
@click.option("--rate", "rates", type=int, multiple=True, help="Requests/s. Repeat it, ascending, for several runs.")
@click.option("--seconds", default=10)
@click.option("--string-ids", is_flag=True, help="Use IDs of up to 12 bytes instead of integers.")
@click.option("--uuid-ids", is_flag=True, help="Use IDs of 36 bytes.")
@click.option("--route", is_flag=True, help="Send each request to its user's shard, as the client library does.")
@click.option("--peer", is_flag=True, help="Also measure the Redis peer, which needs redis-server and integer IDs.")
@click.option("--directory", type=Path, help="Keeps the cluster for later runs, which skip the reference comparison.")
def main(nodes, shards, replicas, processes, rates, seconds, string_ids, uuid_ids, route, peer, directory):
    population = UuidPopulation(nodes) if uuid_ids else Population(nodes, string_ids=string_ids)
    config = {"serving": {"processes": processes}}
    is_new, options = not (directory and directory.exists()), {"shards": shards, "replicas": replicas}
    with start_loaded_cluster(population, config, directory=directory, **options) as (cluster, log_directory):
        if is_new:  # The reference must know every live event.
            sample_count = check_against_reference(cluster, population, REFERENCE_RATE_PER_SHARD * shards)
            print("responses equal to the reference:", sample_count)
        if rates:
            print("coengage:", measure_rates(cluster, population, rates, seconds, route), "responses per CPU-second")
        if peer:
            users = sample_users(population.user_count, PEER_REQUEST_COUNT, seed=0)
            run = measure_peer(uvloop.run(copy_lists(cluster.endpoints, log_directory, users)), users)
            print(
                "peer: {responses_per_cpu_second} responses per CPU-second at {rate}/s, p99 {p99_ms} ms".format(**run)
            )


if __name__ == "__main__":
    main()
