"""The share of flagged responses of the other servers, while one server is paused or five times slower.

Requests and events arrive open-loop. The faulty server is the source of its shard for the others of its replica group.
"""

import asyncio
import time
from pathlib import Path

import click
import numpy as np
import uvloop

from benchmarks.ingest import send_batches
from benchmarks.storage_faults import (
    BATCH_SIZE,
    POPULATION,
    RECOVERY_SECONDS,
    SLOW_PERIOD,
    generate_bodies,
    pause_processes,
    send_requests,
)
from benchmarks.support.cluster_setup import list_processes, start_loaded_cluster
from coengage.events.decoding import ARROW_MEDIA_TYPE


async def measure_fault(cluster, fault, event_rate, request_rate, seconds):
    generator, duration, endpoints = np.random.default_rng(), RECOVERY_SECONDS + seconds, cluster.endpoints[1:]
    batch_times = np.sort(generator.uniform(0, duration, int(event_rate * duration / BATCH_SIZE)))
    bodies = generate_bodies(len(batch_times), duration, int(generator.integers(1 << 30)))
    writes = asyncio.create_task(send_batches(endpoints, bodies, ARROW_MEDIA_TYPE, batch_times))
    await asyncio.sleep(RECOVERY_SECONDS)
    request_times = np.sort(generator.uniform(0, seconds, int(request_rate * seconds)))
    reads = asyncio.create_task(send_requests(endpoints, request_times, generator.zipf(1.2, len(request_times))))
    processes, deadline = list_processes(cluster.get_node("server-0")), time.monotonic() + seconds
    while time.monotonic() < deadline:
        with pause_processes([] if fault == "none" else processes):
            await asyncio.sleep(0.8 * SLOW_PERIOD if fault == "slow" else seconds)
        await asyncio.sleep(0.2 * SLOW_PERIOD)
    outcomes, _ = await reads, await writes
    flagged_seconds = np.unique(request_times[outcomes == 1].astype(int)).tolist()
    print(f"{fault}: {(outcomes == 1).mean():.2%} flagged in {flagged_seconds=}, {(outcomes == 2).mean():.2%} failed")


@click.command(help=__doc__, context_settings={"show_default": True})
@click.argument("faults", nargs=-1, type=click.Choice(["none", "pause", "slow"]))
@click.option("--event-rate", default=463_000)
@click.option("--request-rate", default=500)
@click.option("--seconds", default=30)
@click.option("--shards", default=2)
@click.option("--directory", type=Path, help="Keeps the build for later runs.")
def main(faults, event_rate, request_rate, seconds, shards, directory):
    for fault in faults:
        with start_loaded_cluster(POPULATION, {}, 2, directory, shards=shards, replicas=2) as (cluster, _):
            uvloop.run(measure_fault(cluster, fault, event_rate, request_rate, seconds))


if __name__ == "__main__":
    main()
