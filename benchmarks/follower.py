"""A follower's lag under open-loop ingest, its catch-up after a cut of the link, and a promotion under that load.

Both clusters run on this machine, with a proxy that adds the round trip. It has no packet loss and no window limit.
Afterwards, the new primary's log must hold every acknowledged event.
"""

import asyncio
import contextlib
import signal
import tempfile
import time
from pathlib import Path

import click
import numpy as np
import uvloop

from benchmarks.ingest import check_log, hash_events, read_log_hashes
from benchmarks.live_load import USER_SHARE
from benchmarks.support.cluster_setup import is_serving, measure_cpu_seconds, start_loaded_cluster
from benchmarks.support.ingest_workload import MEDIA_TYPES, encode_body
from coengage import AsyncClient, Client
from coengage.client.connection import Endpoint, Request
from coengage.client.failover import EndpointPool
from coengage.evaluation.synthetic import Population
from coengage.events.timestamps import get_time_ms
from tests.support.cluster import LocalCluster
from tests.support.slow_link import SlowLink
from tests.support.waiting import wait_until

BATCH_SIZE, SAMPLE_LENGTH = 5000, 1_000_000


def describe_seconds(values: list[float]) -> str:
    return "p50 {:.2f} s, p99 {:.2f} s, maximum {:.2f} s".format(*np.percentile(values, [50, 99, 100]))


def read_hashes(cluster: LocalCluster) -> np.ndarray:
    cluster.signal_node("controller-0", signal.SIGSTOP)  # Keeps the files in place while they are read.
    try:
        return uvloop.run(read_log_hashes(cluster.config))
    finally:
        cluster.signal_node("controller-0", signal.SIGCONT)


async def send_load(
    urls: list[str], bodies: list[bytes], rate: int, latencies: list[float], stop: asyncio.Event
) -> None:
    """Use the client's failover. A failed batch ends the run."""
    pool, generator = EndpointPool([Endpoint(url, None, None) for url in urls]), np.random.default_rng()

    async def send_batch(index: int, due_time: float) -> None:
        await pool.send(Request("POST", "/v1/events", bodies[index % len(bodies)], MEDIA_TYPES["arrow"]), 10.0)
        latencies.append(time.monotonic() - due_time)

    with contextlib.closing(pool):
        async with asyncio.TaskGroup() as tasks:
            index, due_time = 0, time.monotonic()
            while not stop.is_set():
                tasks.create_task(send_batch(index, due_time))
                index, due_time = index + 1, due_time + generator.exponential(BATCH_SIZE / rate)
                await asyncio.sleep(due_time - time.monotonic())


async def measure_lag(primary: AsyncClient, follower: AsyncClient, seconds: float) -> None:
    delays, lags, flags, end_time = [], [], [], time.monotonic() + seconds
    while time.monotonic() < end_time:
        item = (await follower.recommend("unknown", 1)).items[0]
        await primary.hide_items([item])
        start_time = time.monotonic()
        while item in (response := await follower.recommend("unknown", 20)).items:
            flags.append((response.pool_degraded, (await primary.recommend("unknown", 1)).pool_degraded))
            await asyncio.sleep(0.01)
        delays.append(time.monotonic() - start_time)
        lags.append((await follower.get_status())["site"]["follow"]["lag_seconds"])
    print(f"{len(delays)} hides, from the acknowledgement to the follower's responses: {describe_seconds(delays)}")
    print(f"lag_seconds: {describe_seconds(lags)}")
    for name, client in ("primary", primary), ("follower", follower):
        print(f"problems of the {name}: {(await client.get_status())['problems']}")
    print("pool_degraded: {:.2%} of the follower's responses, {:.2%} of the primary's".format(*np.mean(flags, axis=0)))


async def measure_cut(link: SlowLink, follower: AsyncClient, seconds: float) -> None:
    link.is_cut, start_time = True, time.monotonic()
    while not (await follower.recommend("unknown", 1)).pool_degraded:
        await asyncio.sleep(0.01)
    print(f"flagged {time.monotonic() - start_time:.2f} s after the cut")
    await asyncio.sleep(start_time + seconds - time.monotonic())
    link.is_cut, start_time = False, time.monotonic()
    while (await follower.get_status())["site"]["follow"]["lag_seconds"] > 0.7:
        await asyncio.sleep(0.1)
    print(f"caught up {time.monotonic() - start_time:.1f} s after a cut of {seconds:g} s")


async def run_phases(
    clusters: list[LocalCluster], link: SlowLink, bodies: list[bytes], rate: int, seconds: float, cut_seconds: float
) -> int:
    """Return the number of acknowledged batches."""
    latencies, stop, urls = list[float](), asyncio.Event(), [url for cluster in clusters for url in cluster.endpoints]
    async with (
        AsyncClient(clusters[0].endpoints) as primary,
        AsyncClient(clusters[1].endpoints) as follower,
        asyncio.TaskGroup() as tasks,
    ):
        tasks.create_task(send_load(urls, bodies, rate, latencies, stop))
        await asyncio.sleep(3)
        initial_cpu_seconds = list(map(measure_cpu_seconds, clusters))
        await measure_lag(primary, follower, seconds)
        for name, cluster, initial in zip(("primary", "follower"), clusters, initial_cpu_seconds, strict=True):
            cores = (f"{role} {used / seconds:.2f}" for role, used in (measure_cpu_seconds(cluster) - initial).items())
            print(f"cores of the {name}: {', '.join(cores)}")
        print(f"acknowledgements: {describe_seconds(latencies)}")
        await measure_cut(link, follower, cut_seconds)
        count, start_time = len(latencies), time.monotonic()
        await asyncio.to_thread(clusters[1].run_command, "promote")
        print(f"promoted in {time.monotonic() - start_time:.1f} s")
        await asyncio.sleep(3)
        stop.set()
    print(f"acknowledgements through the promotion: {describe_seconds(latencies[count:])}")
    return len(latencies)


@click.command(help=__doc__)
@click.option("--rate", default=463_000, help="Events per second.")
@click.option("--seconds", default=40.0)
@click.option("--cut-seconds", default=15.0)
@click.option("--round-trip", default=0.08, help="Seconds.")
@click.option("--nodes", default=500_000)
@click.option("--shards", default=4, help="Each has one server.")
def main(rate: int, seconds: float, cut_seconds: float, round_trip: float, nodes: int, shards: int) -> None:
    population, config = Population(nodes, user_share=USER_SHARE), {"ranking": {"tune": False}}
    with contextlib.ExitStack() as stack:
        primary, _ = stack.enter_context(start_loaded_cluster(population, config, workers=2, shards=shards, replicas=1))
        link, directory = stack.enter_context(SlowLink(primary.url, round_trip)), tempfile.TemporaryDirectory()
        config = config | {"log": {"follow": link.url}, "node": {"threads": 8}}
        link.is_cut = True
        follower = stack.enter_context(
            LocalCluster(Path(stack.enter_context(directory)), config, shards=shards, replicas=1)
        )
        client = stack.enter_context(Client(follower.url))
        link.is_cut, start_time = False, time.monotonic()
        wait_until(lambda: client.get_status()["site"]["follow"]["phase"] == "following", "the copy", 900)
        copy_seconds, initial_hashes = time.monotonic() - start_time, read_hashes(primary)
        print(f"first copy: {len(initial_hashes):,} events in {copy_seconds:.1f} s")
        bodies, hashes = [], []
        for seed in range(int(rate * (seconds + cut_seconds + 30)) // SAMPLE_LENGTH + 1):
            sample = population.generate_live_events(SAMPLE_LENGTH, get_time_ms(), 1000, seed)
            for start in range(0, SAMPLE_LENGTH, BATCH_SIZE):
                bodies.append(encode_body(events := sample.slice(start, BATCH_SIZE), "arrow"))
                hashes.append(hash_events(events))
        wait_until(lambda: all(map(is_serving, follower.endpoints)), "the follower's version", 900)
        batch_count = uvloop.run(run_phases([primary, follower], link, bodies, rate, seconds, cut_seconds))
        log_hashes = read_hashes(follower)
    check_log(
        log_hashes, np.concatenate([initial_hashes, *(hashes[index % len(hashes)] for index in range(batch_count))])
    )


if __name__ == "__main__":
    main()
