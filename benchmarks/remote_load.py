"""Open-loop requests and ingest against a cluster that serves a generated log, from one or more client machines.

The API key comes from $COENGAGE_API_KEY.
"""

import asyncio
import contextlib
import gzip
import json
import os
import time
from pathlib import Path

import click
import numpy as np
import uvloop

from benchmarks.pool_workload import estimate_pool, generate_events, sample_event_users
from benchmarks.request_load import LoadResult, RequestLoad, sample_users, summarize_windows
from coengage import AsyncClient
from coengage.core.errors import UnavailableError
from coengage.evaluation.synthetic import Population
from coengage.events.timestamps import get_time_ms
from tests.faults.dataset import compute_table_checksum

EVENTS_PER_BATCH = 2000
MAX_DISTINCT_REQUESTS = 2_000_000
STATUS_INTERVAL = 2.0
CLIENT_OPTIONS = ("--route", "--retry", "--pipeline=64", "--poll-us=1000")


async def send_events(client, population, rate, seconds, seed, part):
    """Return a record of each batch. Only an acknowledged one has an offset and a latency."""
    send_times = np.sort(np.random.default_rng(seed).uniform(0, seconds, int(rate * seconds / EVENTS_PER_BATCH)))
    batches, time_ms, start_time = [], 0, time.monotonic()

    async def send_batch(events, send_time):
        distinct_events = events.group_by(events.column_names, use_threads=False).aggregate([])
        batches.append(batch := {"second": round(send_time, 3), "distinct_count": len(distinct_events)})
        batch["sampled_users"] = sample_event_users(events)
        batch["checksum"] = compute_table_checksum(distinct_events)
        with contextlib.suppress(UnavailableError):
            batch["offset"] = (await client.send_events(events)).offset
            batch["latency"] = round(time.monotonic() - start_time - send_time, 3)

    async with asyncio.TaskGroup() as tasks:
        for index, send_time in enumerate(send_times.tolist()):
            await asyncio.sleep(start_time + send_time - time.monotonic())
            # No two batches of any clients share a timestamp, so that their distinct counts add up.
            time_ms = max(get_time_ms(), time_ms + 1)
            time_ms += (part[0] - time_ms) % part[1]
            events = generate_events(population, EVENTS_PER_BATCH, time_ms, seed << 32 | index)
            tasks.create_task(send_batch(events, send_time))
    return batches


async def record_statuses(client, seconds):
    statuses, start_time = [], time.monotonic()
    while (second := time.monotonic() - start_time) < seconds:
        with contextlib.suppress(UnavailableError):
            status = await client.get_status()
            status["nodes"] = {node["name"]: node["state"] for node in status["nodes"] if node["state"] != "up"}
            status["build"].pop("stages")
            statuses.append({"second": round(second, 1)} | status)
        await asyncio.sleep(STATUS_INTERVAL)
    return statuses


def read_records(paths, *names):
    records = [json.loads(gzip.decompress(path.read_bytes())) for path in paths]
    return [[row for record in records for row in record[name]] for name in names]


@click.group(help=__doc__)
def main():
    pass


@main.command("run", context_settings={"show_default": True})
@click.argument("endpoints", nargs=-1, required=True)
@click.option("--output", type=click.Path(path_type=Path), required=True, help="The record, as gzipped JSON.")
@click.option("--nodes", default=50_000_000)
@click.option("--user-share", default=Population.user_share)
@click.option("--rate", default=25_000, help="Requests/s of all clients together.")
@click.option("--events-per-request", default=1.852)
@click.option("--seconds", default=60)
@click.option("--failover-ms", default=20, help="Silence after which an endpoint's requests go to the others.")
@click.option("--part", nargs=2, default=(1, 1), metavar="I N", help="This is client I of N.")
@click.option("--start-time", default=0.0, help="The Unix time at which all clients start.")
@click.option("--seed", default=0, help="Different in each run.")
def run_load(
    endpoints, output, nodes, user_share, rate, events_per_request, seconds, failover_ms, part, start_time, seed
):
    """Send this client's share of the load, and write its record."""
    population, rate, seed = Population(nodes, user_share=user_share), rate / part[1], seed * part[1] + part[0]
    users = sample_users(population.user_count, min(int(rate * seconds), MAX_DISTINCT_REQUESTS), seed).tolist()

    async def run_client():
        async with AsyncClient(endpoints, api_key=os.getenv("COENGAGE_API_KEY")) as client:
            return await asyncio.gather(
                send_events(client, population, rate * events_per_request, seconds, seed, part),
                record_statuses(client, seconds if part[0] == 1 else 0),
            )

    time.sleep(max(start_time - time.time(), 0))
    load = RequestLoad(endpoints, users, rate, seconds, failover_ms, seed, client_options=CLIENT_OPTIONS)
    record = {"start_time": time.time()}
    record["batches"], record["statuses"] = uvloop.run(run_client())
    record["windows"] = load.wait_for_result().windows
    output.write_bytes(gzip.compress(json.dumps(record).encode()))


@main.command("report")
@click.argument("paths", nargs=-1, type=click.Path(exists=True, path_type=Path))
@click.option("--window-seconds", default=60)
def print_report(paths, window_seconds):
    """Merge the clients' records of one run."""
    windows, batches = read_records(paths, "windows", "batches")
    for start in range(0, max(window["second"] for window in windows) + 1, window_seconds):
        summary = summarize_windows([window for window in windows if 0 <= window["second"] - start < window_seconds])
        print(start, summary | estimate_pool(batches, start, start + window_seconds))
    print("total", LoadResult(windows, []).summarize(window_seconds=window_seconds))
    latencies = [batch["latency"] for batch in batches if "latency" in batch]
    print(f"{len(latencies)} of {len(batches)} batches of {EVENTS_PER_BATCH} events were acknowledged")
    if latencies:
        print("p50 {:.3f} s, p99 {:.3f} s, maximum {:.3f} s".format(*np.quantile(latencies, [0.5, 0.99, 1])))


if __name__ == "__main__":
    main()
