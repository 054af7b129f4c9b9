"""Correct responses per CPU-second on a local cluster, under open-loop requests and ingest.

The CPU time is that of all the cluster's processes. A refusal, a timeout and a stale, degraded or malformed
response are failures.
"""

import json
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace

import click
import numpy as np
import uvloop

from benchmarks.cluster_setup import measure_cpu_seconds, start_loaded_cluster
from benchmarks.ingest import send_batches
from benchmarks.redis_peer_setup import copy_lists, measure_peer
from benchmarks.reference_check import check_against_reference
from benchmarks.request_load import RequestLoad, sample_user_ids, sample_users
from coengage.api.synthetic import MIXED_TRAFFIC, Population
from coengage.core.event_decoding import ARROW_MEDIA_TYPE, encode_events
from coengage.core.timestamps import get_time_ms

EVENTS_PER_REQUEST = 1.85
EVENTS_PER_BATCH = 2000
WARMUP_SECONDS = 5
PEER_REQUEST_COUNT = 10_000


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
        load = RequestLoad(cluster.endpoints, user_ids, rate, duration, workload.failover_ms, seed, WARMUP_SECONDS - 1)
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


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--nodes", default=10_000_000)
@click.option("--shards", default=8)
@click.option("--replicas", default=1)
@click.option("--processes", default=1, help="Request processes per server.")
@click.option("--rate", "rates", default=[60_000], multiple=True, help="Requests/s. Repeat it for several runs.")
@click.option("--seconds", default=20)
@click.option("--string-ids", is_flag=True)
@click.option("--peer", is_flag=True, help="Also measure the Redis peer, which needs redis-server and integer IDs.")
def main(nodes, shards, replicas, processes, rates, seconds, string_ids, peer):
    population = Population(nodes, string_ids=string_ids)
    config = {"serving": {"processes": processes}}
    with start_loaded_cluster(population, config, shards=shards, replicas=replicas) as (cluster, log_directory):
        print("responses equal to the reference:", check_against_reference(cluster, population, rates[0]))
        if peer:
            users = sample_users(population.user_count, PEER_REQUEST_COUNT, seed=0)
            values = uvloop.run(copy_lists(cluster.endpoints, log_directory, users))
            print("peer", json.dumps(measure_peer(values, users)), flush=True)
        for seed, rate in enumerate(rates):
            result = measure_serving(cluster, Workload(population, rate, seconds, seed))
            print("coengage", json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
