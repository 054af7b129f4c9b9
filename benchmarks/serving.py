"""Correct responses per CPU-second on a local cluster, under open-loop requests and ingest.

The CPU time is that of all the cluster's processes. A refusal, a timeout and a stale, degraded or malformed
response are failures.
"""

import time
import tomllib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

import click
import numpy as np
import uvloop

from benchmarks.ingest import send_batches
from benchmarks.reference_check import check_against_reference
from benchmarks.request_load import LATENCY_LIMIT_MS, RequestLoad, sample_user_ids, sample_users
from benchmarks.support.cluster_setup import measure_cpu_seconds, start_loaded_cluster
from benchmarks.support.redis_peer_setup import copy_lists, measure_peer
from benchmarks.support.uuid_population import UuidPopulation
from coengage.evaluation.synthetic import MIXED_TRAFFIC, Population
from coengage.events.decoding import ARROW_MEDIA_TYPE, encode_events
from coengage.events.timestamps import get_time_ms
from tests.support.cluster import COMMAND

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


def format_run(run):
    failures = run["failures"] | ({"event_batches": count} if (count := run["refused_event_batches"]) else {})
    costs = run["cpu_microseconds"]
    other_cost = sum(costs.values()) - costs["request"] - costs["server"]
    return (
        f"{run['rate']} {run['p50_ms']:.1f}/{run['p99_ms']:.1f} {run['responses_per_cpu_second']} "
        f"{costs['request']}+{costs['server']}+{other_cost:.1f} {failures or ''}"
    )


def measure_rates(cluster, population, rates_by_client, seconds):
    """Print a line per rate, ascending, until it overloads the cluster. The rate seeds the requests and events."""
    print("clients, requests/s, p50/p99 ms, responses per CPU-second, µs in request+main+other processes, failures")
    failed_clients = set()
    for rate, client in sorted((rate, client) for client, rates in rates_by_client.items() for rate in rates):
        if client in failed_clients:
            continue
        options = ("--route",) if client == "routed" else ()
        run = measure_serving(cluster, Workload(population, rate, seconds, rate + len(options), client_options=options))
        print(client, format_run(run), flush=True)
        if run["failures"] and run["p99_ms"] > LATENCY_LIMIT_MS:
            failed_clients.add(client)


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--nodes", default=10_000_000)
@click.option("--shards", default=8)
@click.option("--replicas", default=1)
@click.option("--workers", default=4)
@click.option("--processes", default=1, help="Request processes per server.")
@click.option("--set", "settings", multiple=True, help="A line of TOML, such as ranking.tune=false. Repeatable.")
@click.option("--rate", "rates", type=int, multiple=True, help="Requests/s to the user's shard. Repeatable.")
@click.option("--unrouted-rate", "unrouted_rates", type=int, multiple=True, help="The same to any server.")
@click.option("--seconds", default=10)
@click.option("--string-ids", is_flag=True, help="Use IDs of up to 12 bytes instead of integers.")
@click.option("--uuid-ids", is_flag=True, help="Use IDs of 36 bytes.")
@click.option("--peer", is_flag=True, help="Also measure the Redis peer, which needs redis-server and integer IDs.")
@click.option("--python", help="Run the cluster with another release's interpreter, without the reference comparison.")
@click.option("--directory", type=Path, help="Keeps the build for later runs with the same graph and layout.")
def main(nodes, processes, settings, rates, unrouted_rates, seconds, peer, python, **options):
    string_ids, uuid_ids = options.pop("string_ids"), options.pop("uuid_ids")
    population = UuidPopulation(nodes) if uuid_ids else Population(nodes, string_ids=string_ids)
    config = tomllib.loads("\n".join([f"serving.processes = {processes}", *settings]))
    if python:
        COMMAND[0] = python
    differences = []
    with start_loaded_cluster(population, config, **options) as (cluster, log_directory):
        if not python:
            reference_rate = REFERENCE_RATE_PER_SHARD * options["shards"]
            sample_count, differences = check_against_reference(cluster, population, reference_rate)
            print(f"reference: {sample_count - len(differences)} of {sample_count} equal")
        measure_rates(cluster, population, {"routed": rates, "unrouted": unrouted_rates}, seconds)
        users = sample_users(population.user_count, PEER_REQUEST_COUNT, seed=0)
        lists = uvloop.run(copy_lists(cluster.endpoints, log_directory, users)) if peer else None
    if peer:
        run = measure_peer(lists, users)
        print(f"peer {run['rate']} {run['p50_ms']:.1f}/{run['p99_ms']:.1f} {run['responses_per_cpu_second']}")
    if differences:
        raise differences[0]


if __name__ == "__main__":
    main()
