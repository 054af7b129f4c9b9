"""The slowest batch and the repeated rows of a continuous import, while each node in turn is paused."""

import asyncio
import signal
import tempfile
import time
from pathlib import Path

import click
import numpy as np
import uvloop

from benchmarks.support.ingest_workload import generate_batch
from coengage import AsyncClient
from coengage.client.importer import CONCURRENT_BATCHES
from coengage.etcd.client import EtcdClient
from coengage.log.metadata.catalog import read_catalog
from tests.support.cluster import LocalCluster

BATCH_SIZE = 150_000
PAUSED_NODES = ("server-0", "storage-0", "storage-1", "storage-2", "controller-0")


async def measure_pauses(cluster, rate, pause_seconds):
    events, latencies, finished = generate_batch(np.random.default_rng(), BATCH_SIZE), [], asyncio.Event()

    async def send_batches(index):
        await asyncio.sleep(index * BATCH_SIZE / rate)
        while not finished.is_set():
            start_time = time.monotonic()
            await client.send_events(events, backfill=True)
            latencies.append(time.monotonic() - start_time)
            await asyncio.sleep(CONCURRENT_BATCHES * BATCH_SIZE / rate - latencies[-1])

    async with AsyncClient(cluster.endpoints) as client, EtcdClient(cluster.config) as etcd:
        senders = asyncio.gather(*map(send_batches, range(CONCURRENT_BATCHES)))
        await asyncio.sleep(2)
        for name in PAUSED_NODES:
            first_index = len(latencies)
            cluster.signal_node(name, signal.SIGSTOP)
            await asyncio.sleep(pause_seconds)
            cluster.signal_node(name, signal.SIGCONT)
            await asyncio.sleep(pause_seconds / 2)
            print(f"{name} paused: the slowest batch took {max(latencies[first_index:]):.1f} s", flush=True)
        finished.set()
        await senders
        row_count = sum(segment.row_count for segment in (await read_catalog(etcd)).event_segments)
    print(f"{len(latencies) * BATCH_SIZE} rows sent, {row_count} stored")


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--rate", default=1_000_000, help="The upper limit, in events per second.")
@click.option("--pause-seconds", default=10.0)
def main(rate, pause_seconds):
    with tempfile.TemporaryDirectory() as directory, LocalCluster(Path(directory), shards=1, replicas=2) as cluster:
        uvloop.run(measure_pauses(cluster, rate, pause_seconds))


if __name__ == "__main__":
    main()
