"""Times an import of items, attribute updates under open-loop requests and ingest, and a server's restart.

A probe changes one item's attribute, and polls every server until a filter reflects that.
"""

import asyncio
import signal
import time
from pathlib import Path

import click
import msgspec
import numpy as np
import pyarrow as pa
import uvloop

from benchmarks.ingest import send_batches
from benchmarks.request_load import sample_users
from benchmarks.serving import Workload, format_run, measure_serving
from benchmarks.support.cluster_setup import is_serving, start_loaded_cluster
from coengage import AsyncClient, Client
from coengage.core.rows import compute_offsets
from coengage.evaluation.synthetic import Population
from coengage.events.decoding import JSON_MEDIA_TYPE
from tests.support.waiting import wait_until

COUNTRIES = pa.array([f"C{index}" for index in range(30)])
PROBE_INTERVAL, POLL_INTERVAL = 0.1, 0.01


def generate_countries(generator, row_count):
    offsets = compute_offsets(generator.integers(0, 5, row_count))
    return pa.ListArray.from_arrays(offsets, COUNTRIES.take(generator.integers(0, len(COUNTRIES), offsets[-1])))


def generate_catalog(item_count):
    generator = np.random.default_rng(0)
    columns = {"item_id": np.arange(item_count), "country": generate_countries(generator, item_count)}
    value_counts = {"category": 1000, "seller": item_count // 20}
    return pa.table(columns | {name: sample_users(count, item_count, count) for name, count in value_counts.items()})


def generate_updates(item_count, update_count, batch_size, seed):
    """Return JSON bodies that change the countries of items with Zipf frequencies."""
    countries = generate_countries(np.random.default_rng(seed), update_count)
    updates = pa.table({"item_id": sample_users(item_count, update_count, seed), "country": countries})
    return [msgspec.json.encode(batch.to_pylist()) for batch in updates.to_batches(batch_size) if batch]


async def measure_delays(endpoints, seconds):
    """Return the seconds from each probe's acknowledgement until all servers have applied it."""
    clients, delays, end_time = list(map(AsyncClient, endpoints)), [], time.monotonic() + seconds
    seed_item, item_id = (await clients[0].recommend("unknown", 2)).items

    async def wait_for_value(client, value):
        while not (await client.recommend(seed_items=[seed_item], filter={"probe": value})).items:
            await asyncio.sleep(POLL_INTERVAL)

    while not delays or time.monotonic() < end_time:
        await clients[0].upsert_items({"item_id": item_id, "probe": (value := str(time.time_ns()))})
        acknowledged_at = time.monotonic()
        await asyncio.gather(*(wait_for_value(client, value) for client in clients))
        delays.append(time.monotonic() - acknowledged_at)
        await asyncio.sleep(np.random.default_rng(len(delays)).exponential(PROBE_INTERVAL))
    await asyncio.gather(*(client.close() for client in clients))
    return delays


def measure_updates(cluster, workload, bodies):
    async def send_updates():
        send_times = np.sort(np.random.default_rng(workload.seed).uniform(0, workload.seconds, len(bodies)))
        latencies, delays = await asyncio.gather(
            send_batches(cluster.endpoints, bodies, JSON_MEDIA_TYPE, send_times, "/v1/items"),
            measure_delays(cluster.endpoints, workload.seconds),
        )
        quantiles = np.quantile(1000 * np.array(latencies), [0.5, 0.99], method="inverted_cdf").round()
        print(f"  updates: p50 and p99 {quantiles} ms, {np.isinf(latencies).sum()} of {len(bodies)} batches refused")
        print(f"  applied on all servers: median {np.median(delays):.2f} s, maximum {max(delays):.2f} s")

    if bodies:
        workload.disturb = lambda _: uvloop.run(send_updates())
    print("with updates" if bodies else "without", format_run(measure_serving(cluster, workload)), flush=True)


def measure_restart(cluster):
    start_time = time.monotonic()
    cluster.signal_node("server-0", signal.SIGKILL)
    wait_until(lambda: is_serving(cluster.url), "the restarted server", 600)
    return time.monotonic() - start_time


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--nodes", default=10_000_000)
@click.option("--items", "item_count", type=int, help="The catalog's size, if it exceeds the graph's.")
@click.option("--shards", default=2)
@click.option("--replicas", default=1)
@click.option("--workers", default=4)
@click.option("--rate", default=20_000, help="Requests/s.")
@click.option("--update-rate", default=20_000, help="Items/s.")
@click.option("--batch-size", default=100)
@click.option("--seconds", default=20)
@click.option("--repeats", default=3)
@click.option("--directory", type=Path, help="Keeps the build for later runs with the same graph and layout.")
def main(nodes, item_count, rate, update_rate, batch_size, seconds, repeats, **options):
    population = Population(nodes)
    catalog = generate_catalog(item_count or population.item_count)
    config = {"serving": {"processes": 1}, "ranking": {"tune": False}}
    with start_loaded_cluster(population, config, **options) as (cluster, _), Client(cluster.endpoints) as client:
        print(f"restart without attributes: {measure_restart(cluster):.1f} s")
        start_time = time.monotonic()
        client.upsert_items(catalog)
        print(f"{len(catalog)} items saved after {time.monotonic() - start_time:.1f} s")
        uvloop.run(measure_delays(cluster.endpoints, POLL_INTERVAL))
        print(f"applied after {time.monotonic() - start_time:.1f} s")
        print("requests/s, p50/p99 ms, responses per CPU-second, µs in request+main+other processes, failures")
        for seed, update_count in enumerate([0, update_rate * seconds] * repeats):
            workload = Workload(population, rate, seconds, seed, client_options=("--route",))
            measure_updates(cluster, workload, generate_updates(len(catalog), update_count, batch_size, seed))
        print(f"restart with attributes and live events: {measure_restart(cluster):.1f} s")


if __name__ == "__main__":
    main()
