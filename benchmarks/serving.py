"""Correct responses per CPU-second on a local cluster, under open-loop requests and ingest.

The CPU time is that of all the cluster's processes. A refusal, a timeout and a stale, degraded or malformed
response are failures.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import click
import numpy as np
import uvloop

from benchmarks.cluster_setup import measure_cpu_seconds, start_loaded_cluster
from benchmarks.ingest import send_batches
from benchmarks.redis_peer_setup import measure_peer
from benchmarks.request_load import RequestLoad, sample_users
from coengage.api.synthetic import Population
from coengage.core.event_decoding import ARROW_MEDIA_TYPE, encode_events
from coengage.core.timestamps import get_time_ms

EVENTS_PER_REQUEST = 1.85
EVENTS_PER_BATCH = 2000
WARMUP_SECONDS = 5
PEER_REQUEST_COUNT = 10_000


def generate_event_bodies(population, events_per_second, seconds, seed):
    """Return Arrow bodies, and their send times as a Poisson process."""
    batch_count = int(events_per_second * seconds / EVENTS_PER_BATCH)
    events = population.generate_live_events(batch_count * EVENTS_PER_BATCH, get_time_ms(), seconds * 1000, seed)
    bodies = [encode_events(events.slice(index * EVENTS_PER_BATCH, EVENTS_PER_BATCH)) for index in range(batch_count)]
    return bodies, np.sort(np.random.default_rng(seed).uniform(0, seconds, batch_count))


def measure_serving(cluster, population, rate, seconds, seed):
    duration = WARMUP_SECONDS + seconds
    users = sample_users(population.user_count, rate * duration, seed)
    user_ids = [f"{population.user_prefix}{user}" for user in users.tolist()]
    bodies, send_times = generate_event_bodies(population, rate * EVENTS_PER_REQUEST, duration, seed)
    with ThreadPoolExecutor() as pool:
        load = RequestLoad(cluster.endpoints, user_ids, rate, duration, seed=seed)
        ingest = pool.submit(uvloop.run, send_batches(cluster.endpoints, bodies, ARROW_MEDIA_TYPE, send_times))
        time.sleep(WARMUP_SECONDS)
        initial_cpu_seconds = measure_cpu_seconds(cluster)
        time.sleep(seconds)
        cpu_seconds = measure_cpu_seconds(cluster) - initial_cpu_seconds
    summary = load.wait_for_result().summarize(WARMUP_SECONDS)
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
        if peer:
            users = sample_users(population.user_count, PEER_REQUEST_COUNT, seed=0)
            print("peer", json.dumps(measure_peer(cluster.endpoints, log_directory, users)), flush=True)
        for seed, rate in enumerate(rates):
            print("coengage", json.dumps(measure_serving(cluster, population, rate, seconds, seed)), flush=True)


if __name__ == "__main__":
    main()
