"""Durable ingest through HTTP on a local cluster with 3 storage nodes, with open-loop Poisson arrivals.

Latency counts from the scheduled send time. Afterwards, the log must hold every acknowledged event, and no other.
"""

import asyncio
import signal
import tempfile
import time
from pathlib import Path

import aiohttp
import click
import numpy as np
import pyarrow as pa
import uvloop

from benchmarks.support.cluster_setup import measure_cpu_seconds
from benchmarks.support.ingest_workload import MEDIA_TYPES, encode_body, generate_batch
from coengage.config import Config
from coengage.core.ids import hash_ids
from coengage.core.slots import SLOT_COUNT
from coengage.etcd.client import EtcdClient
from coengage.log.metadata.catalog import read_catalog
from coengage.log.read.reader import SegmentReader
from coengage.transport.files.client import FileClient
from tests.support.cluster import LocalCluster

DISTINCT_EVENT_LIMIT = 8_000_000  # More than a merged segment holds, so that repetition does not aid compression.


def hash_events(events: pa.Table) -> np.ndarray:
    hashes = events["timestamp"].to_numpy().astype(np.uint64)
    for seed, field in enumerate(("user_id", "item_id", "event_type")):
        hashes ^= hash_ids(events[field].cast(pa.string()), seed)
    return hashes


async def send_batches(
    endpoints: list[str], bodies: list[bytes], media_type: str, send_times: np.ndarray, path: str = "/v1/events"
) -> np.ndarray:
    """Return each batch's latency, which is infinite if it was not acknowledged."""
    latencies = np.full(len(send_times), np.inf)

    async def send_batch(index: int) -> None:
        url = f"{endpoints[index % len(endpoints)]}{path}"
        async with session.post(url, data=bodies[index % len(bodies)]) as response:
            await response.read()
            if response.ok:
                latencies[index] = time.monotonic() - start_time - send_times[index]

    async with (
        aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0), headers={"Content-Type": media_type}) as session,
        asyncio.TaskGroup() as tasks,
    ):
        start_time = time.monotonic()
        for index, send_time in enumerate(send_times):
            await asyncio.sleep(start_time + send_time - time.monotonic())
            tasks.create_task(send_batch(index))
    return latencies


async def read_log_hashes(config: Config) -> np.ndarray:
    async with EtcdClient(config) as etcd, FileClient(config) as files:
        segments = (await read_catalog(etcd)).event_segments
        reader = SegmentReader(files, config.cluster.storage_nodes, range(SLOT_COUNT))
        hashes = [hash_events(rows) async for _, rows in reader.read_groups(segments)]
    for label, is_merged in (("merged", True), ("unmerged", False)):
        selected = [segment for segment in segments if segment.is_merged == is_merged]
        if row_count := sum(segment.row_count for segment in selected):
            size = sum(segment.size for segment in selected)
            print(f"{label}: {row_count:,} events in {len(selected)} segments, {size / row_count:.1f} bytes per event")
    return np.concatenate(hashes)


def check_log(log_hashes: np.ndarray, acknowledged_hashes: np.ndarray) -> None:
    values, counts = np.unique(log_hashes, return_counts=True)
    expected_values, expected_counts = np.unique(acknowledged_hashes, return_counts=True)
    if not np.array_equal(values, expected_values) or (counts < expected_counts).any():
        raise click.ClickException("the log differs from the acknowledged events")
    print(f"the log holds every acknowledged event, and {len(log_hashes) - len(acknowledged_hashes)} repeated rows")


@click.command(help=__doc__)
@click.option("--rate", default=1_400_000, help="Events per second.")
@click.option("--seconds", default=30.0)
@click.option("--batch-size", default=5000)
@click.option("--format", "format_name", type=click.Choice(list(MEDIA_TYPES)), default="arrow")
@click.option("--shards", default=2)
@click.option("--replicas", default=2)
def main(rate: int, seconds: float, batch_size: int, format_name: str, shards: int, replicas: int) -> None:
    generator = np.random.default_rng()
    send_times = np.sort(generator.uniform(0, seconds, int(rate * seconds / batch_size)))
    bodies, hashes = [], []
    for _ in range(min(len(send_times), DISTINCT_EVENT_LIMIT // batch_size)):
        events = generate_batch(generator, batch_size)
        bodies.append(encode_body(events, format_name))
        hashes.append(hash_events(events))
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory), shards=shards, replicas=replicas) as cluster,
    ):
        # With a published version, the servers also tail the log into their live state.
        uvloop.run(send_batches(cluster.endpoints, bodies, MEDIA_TYPES[format_name], np.zeros(1)))
        cluster.run_command("build")
        initial_cpu_seconds = measure_cpu_seconds(cluster)
        latencies = uvloop.run(send_batches(cluster.endpoints, bodies, MEDIA_TYPES[format_name], send_times))
        cpu_seconds = measure_cpu_seconds(cluster) - initial_cpu_seconds
        cluster.signal_node("controller-0", signal.SIGSTOP)  # Keeps the files in place while they are read.
        log_hashes = uvloop.run(read_log_hashes(cluster.config))
        cluster.signal_node("controller-0", signal.SIGCONT)
    acknowledged = np.flatnonzero(np.isfinite(latencies))
    event_count = len(acknowledged) * batch_size
    percentiles = np.percentile(latencies, [50, 99, 100], method="higher") * 1000
    print(f"{event_count / seconds:.0f} events/s acknowledged, {len(latencies) - len(acknowledged)} batches refused")
    print("acknowledgement: p50 {:.0f} ms, p99 {:.0f} ms, maximum {:.0f} ms".format(*percentiles))
    for role, role_seconds in cpu_seconds.items():
        print(f"{role}: {role_seconds / seconds:.2f} cores, {role_seconds / event_count * 1e6:.2f} µs per event")
    check_log(log_hashes, np.concatenate([hashes[index % len(hashes)] for index in (0, *acknowledged)]))


if __name__ == "__main__":
    main()
