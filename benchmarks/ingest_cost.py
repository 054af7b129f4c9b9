"""The CPU of ingest, tailing and coordination at modest event rates, on a cluster that gets no requests."""

import time
import tomllib
from pathlib import Path

import click
import numpy as np
import uvloop

from benchmarks.ingest import send_batches
from benchmarks.support.cluster_setup import measure_cpu_seconds, start_loaded_cluster
from coengage.etcd.client import EtcdClient
from coengage.evaluation.synthetic import MIXED_TRAFFIC, Population
from coengage.events.decoding import ARROW_MEDIA_TYPE, encode_events
from coengage.events.timestamps import get_time_ms
from coengage.log.metadata.catalog import COMMIT_COUNTER_KEY

ROLES = ("storage", "etcd", "server", "ingest", "request")


def send_events(cluster, population, rate, seconds, batch_size):
    """Return the latencies, and the CPU-ms per second by role."""
    seed, batch_count = time.time_ns() % 2**31, max(int(rate * seconds / batch_size), 1)
    events = population.generate_live_events(
        batch_count * batch_size, get_time_ms(), int(1000 * seconds), seed, MIXED_TRAFFIC
    )
    bodies = [encode_events(events.slice(start, batch_size)) for start in range(0, len(events), batch_size)]
    send_times = np.sort(np.random.default_rng(seed).uniform(0, seconds, batch_count))
    start_time, initial_seconds = time.monotonic(), measure_cpu_seconds(cluster)
    latencies = uvloop.run(send_batches(cluster.endpoints, bodies, ARROW_MEDIA_TYPE, send_times))
    time.sleep(max(start_time + seconds - time.monotonic(), 0))
    cpu_seconds, duration = measure_cpu_seconds(cluster) - initial_seconds, time.monotonic() - start_time
    return latencies, {role: round(1000 * cpu_seconds[role] / duration) for role in ROLES}


async def count_commits(config):
    async with EtcdClient(config) as etcd:
        return (await etcd.get(COMMIT_COUNTER_KEY)).version


@click.command(help=__doc__)
@click.option("--rate", "rates", multiple=True, default=[2_000, 20_000, 200_000], help="Events per second.")
@click.option("--seconds", default=60.0, help="A shorter run may miss a merge.")
@click.option("--batch-size", default=2000)
@click.option("--shards", default=8)
@click.option("--directory", type=Path, help="Keeps the cluster for later runs.")
@click.option("--config", "config_text", default="", help="TOML, such as 'log.commit_interval = 0.1'.")
def main(rates, seconds, batch_size, shards, directory, config_text):
    population, config = Population(200_000), {"ranking": {"tune": False}} | tomllib.loads(config_text)
    with start_loaded_cluster(population, config, 1, directory, shards=shards, replicas=1) as (cluster, _):
        for rate in rates:
            send_events(cluster, population, rate, 10, batch_size)
            initial_count = uvloop.run(count_commits(cluster.config))
            latencies, costs = send_events(cluster, population, rate, seconds, batch_size)
            commit_rate = (uvloop.run(count_commits(cluster.config)) - initial_count) / seconds
            median, p99 = np.percentile(latencies, [50, 99], method="higher") * 1000
            print(
                f"{rate=}: {sum(costs.values())} CPU-ms/s {costs},",
                f"{commit_rate:.1f} commits/s, p50 {median:.0f} ms, p99 {p99:.0f} ms",
                flush=True,
            )


if __name__ == "__main__":
    main()
