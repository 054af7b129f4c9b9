"""Open-loop requests and ingest against a cluster that serves a generated log, from one or more client machines.

The API key comes from $COENGAGE_API_KEY.
"""

import asyncio
import json
import os
import time
from pathlib import Path

import click
import numpy as np
import pyarrow as pa
import uvloop

from benchmarks.request_load import LoadResult, RequestLoad, sample_users, summarize_windows
from coengage import AsyncClient
from coengage.api.synthetic import Population
from coengage.core.errors import UnavailableError
from coengage.core.timestamps import get_time_ms

EVENTS_PER_BATCH = 2000
MAX_DISTINCT_REQUESTS = 2_000_000
UNIFORM_USER_SHARE = 0.2  # Without it, the least active users would never enter the pool.


def generate_events(population, seed):
    events = population.generate_live_events(EVENTS_PER_BATCH, get_time_ms(), 1, seed)
    generator, users = np.random.default_rng(seed), events["user_id"].to_numpy()
    # A multiple of the topic count keeps the user's main interest.
    ranks = generator.integers(population.user_count // population.topic_count, size=len(users))
    uniform_users = ranks * population.topic_count + users % population.topic_count
    is_uniform = generator.random(len(users)) < UNIFORM_USER_SHARE
    return events.set_column(0, "user_id", pa.array(np.where(is_uniform, uniform_users, users)))


async def send_events(endpoints, population, rate, seconds, seed):
    """Return each batch's scheduled time and its latency, which is None if it was not acknowledged."""
    send_times = np.sort(np.random.default_rng(seed).uniform(0, seconds, int(rate * seconds / EVENTS_PER_BATCH)))
    results = []

    async def send_batch(index, send_time):
        try:
            await client.send_events(generate_events(population, seed << 32 | index))
            results.append((send_time, time.monotonic() - start_time - send_time))
        except UnavailableError:
            results.append((send_time, None))

    async with AsyncClient(endpoints, api_key=os.getenv("COENGAGE_API_KEY")) as client, asyncio.TaskGroup() as tasks:
        start_time = time.monotonic()
        for index, send_time in enumerate(send_times.tolist()):
            await asyncio.sleep(start_time + send_time - time.monotonic())
            tasks.create_task(send_batch(index, send_time))
    return results


@click.group(help=__doc__)
def main():
    pass


@main.command(context_settings={"show_default": True})
@click.argument("endpoints", nargs=-1, required=True)
@click.option("--output", type=click.Path(path_type=Path), required=True)
@click.option("--nodes", default=50_000_000)
@click.option("--user-share", default=Population.user_share)
@click.option("--rate", default=25_000, help="This client's requests/s.")
@click.option("--events-per-request", default=1.852)
@click.option("--seconds", default=60)
@click.option("--failover-ms", default=250, help="Silence after which an endpoint's requests go to the others.")
@click.option("--seed", default=0, help="Different on each client.")
def run(endpoints, output, nodes, user_share, rate, events_per_request, seconds, failover_ms, seed):
    """Send this client's share of the load, and write its record."""
    population = Population(nodes, user_share=user_share)
    users = sample_users(population.user_count, min(rate * seconds, MAX_DISTINCT_REQUESTS), seed).tolist()
    load = RequestLoad(endpoints, users, rate, seconds, failover_ms, seed)
    batches = uvloop.run(send_events(endpoints, population, rate * events_per_request, seconds, seed))
    output.write_text(json.dumps({"windows": load.wait_for_result().windows, "batches": batches}))


@main.command()
@click.argument("paths", nargs=-1, type=click.Path(exists=True, path_type=Path))
@click.option("--window-seconds", default=60)
def report(paths, window_seconds):
    """Merge the clients' records."""
    records = [json.loads(path.read_text()) for path in paths]
    windows, batches = ([row for record in records for row in record[name]] for name in ("windows", "batches"))
    for start in range(0, max(window["second"] for window in windows), window_seconds):
        print(
            start, summarize_windows([window for window in windows if 0 <= window["second"] - start < window_seconds])
        )
    print("total", LoadResult(windows, []).summarize(window_seconds=window_seconds))
    latencies = [latency for _, latency in batches if latency is not None]
    print(f"{len(latencies)} of {len(batches)} batches of {EVENTS_PER_BATCH} events were acknowledged")
    print(
        "acknowledgement: p50 {:.3f} s, p99 {:.3f} s, maximum {:.3f} s".format(*np.quantile(latencies, [0.5, 0.99, 1]))
    )


if __name__ == "__main__":
    main()
