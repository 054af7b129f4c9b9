"""Open-loop requests and ingest against a cluster that serves a generated log, from one or more client machines.

The API key comes from $COENGAGE_API_KEY. The machines' clocks must be synchronized.
"""

import asyncio
import contextlib
import gzip
import json
import os
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import uvloop

from benchmarks.pool_workload import SessionPopulation, estimate_pool, sample_event_users
from benchmarks.request_load import CATEGORY_COUNT, LoadResult, RequestLoad, summarize_windows
from coengage import AsyncClient
from coengage.core.errors import UnavailableError
from coengage.evaluation.synthetic import LOG_DURATION_MS, Population
from coengage.events.timestamps import get_time_ms
from tests.faults.dataset import compute_table_checksum

EVENTS_PER_BATCH = 2000
BOT_COUNT = 5  # The last users of a generated log. Only their events have copies in other chunks.
STATUS_INTERVAL = 2.0
STATUS_FIELDS = "version", "event_count", "event_checksum", "retained_share", "replicated_list_share"
RAMP_SECONDS = 2
WARMUP_SECONDS = 3  # Clients open their connections and learn the shards. These seconds are not recorded.
# The options of load_generator.c, and the milliseconds of silence after which an endpoint's requests go to the others.
CLIENT_STYLES = {
    "routing": (("--route", "--retry", "--pipeline=64"), 15),
    "least-busy": (("--least-busy", "--preconnect"), 2000),
    "random": (("--preconnect",), 2000),
}
PART_OPTION = click.option("--part", nargs=2, default=(1, 1), metavar="I N", help="This is client I of N.")


def sum_events(events):
    distinct_events = events.group_by(events.column_names, use_threads=False).aggregate([])
    return {"distinct_count": len(distinct_events), "checksum": compute_table_checksum(distinct_events)}


async def send_batches(client, population, rate, seconds, part):
    """Return a record of each batch. Only an acknowledged one has an offset and a latency."""
    generator, stop_event = np.random.default_rng(), asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop_event.set)
    batches, time_ms, send_time, start_time = [], 0, 0.0, time.monotonic()

    async def send_batch(events, send_time, time_ms):
        batches.append(batch := {"second": round(send_time, 3), "time_ms": time_ms, **sum_events(events)})
        batch["sampled_users"] = sample_event_users(events)
        with contextlib.suppress(UnavailableError):
            batch["offset"] = (await client.send_events(events)).offset
            batch["latency"] = round(time.monotonic() - start_time - send_time, 3)

    async with asyncio.TaskGroup() as tasks:
        while send_time < seconds and not stop_event.is_set():
            await asyncio.sleep(start_time + send_time - time.monotonic())
            # No two batches of any clients share a timestamp, so that their distinct counts add up.
            time_ms = max(get_time_ms(), time_ms + 1)
            time_ms += (part[0] - time_ms) % part[1]
            events = population.generate_live_events(EVENTS_PER_BATCH, time_ms, 1, seed=time_ms)
            tasks.create_task(send_batch(events, send_time, time_ms))
            send_time += generator.exponential(EVENTS_PER_BATCH / rate)
    return batches


def write_record(path, start_time, batches=(), windows=(), other_writes=()):
    """`other_writes` are results of `sum_events` for acknowledged events that are not part of the measured load."""
    record = {"start_time": start_time, "batches": batches, "windows": windows, "other_writes": other_writes}
    path.write_bytes(gzip.compress(json.dumps(record).encode()))


def read_records(paths):
    return [json.loads(gzip.decompress(path.read_bytes())) for path in paths]


def add_population_options(command):
    for option in (
        click.option("--output", type=click.Path(path_type=Path), required=True),
        click.option("--nodes", default=50_000_000),
        click.option("--user-share", default=0.65),
    ):
        command = option(command)
    return command


def add_load_options(command):
    for option in (
        add_population_options,
        click.argument("endpoints", nargs=-1, required=True),
        click.option("--seconds", default=60),
        PART_OPTION,
        click.option("--start-time", type=float, default=time.time, help="The Unix time at which all clients start."),
    ):
        command = option(command)
    return command


@click.group(help=__doc__, context_settings={"show_default": True})
def main():
    pass


@main.command()
@add_population_options
@PART_OPTION
def generate_items(output, nodes, user_share, part):
    """Write the attributes of the generated log's items as Parquet, for `coengage import-items`."""
    items = np.arange(part[0] - 1, Population(nodes, user_share=user_share).item_count, part[1])
    columns = {"item_id": items, "category": items % CATEGORY_COUNT}
    pq.write_table(pa.table({name: pa.array(values).cast("string") for name, values in columns.items()}), output)


@main.command()
@add_population_options
def sum_log(output, nodes, user_share):
    """Write a record of the events that `coengage generate` writes today."""
    population = Population(nodes, user_share=user_share)
    end_time_ms = get_time_ms() // LOG_DURATION_MS * LOG_DURATION_MS
    is_bot = pc.field("user_id") >= population.user_count - BOT_COUNT

    def sum_chunk(chunk):
        events = population.generate_chunk(chunk, end_time_ms)
        return sum_events(events.filter(~is_bot)), events.filter(is_bot)

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        sums, bot_events = zip(*pool.map(sum_chunk, range(population.chunk_count)), strict=True)
    write_record(output, time.time(), other_writes=[*sums, sum_events(pa.concat_tables(bot_events))])


@main.command()
@add_load_options
@click.option("--rate", default=463_000, help="Events/s of all clients together.")
def send_events(endpoints, output, nodes, user_share, seconds, part, start_time, rate):
    """Send this client's share of the events, and write its record. SIGTERM ends the run earlier."""

    async def run_client():
        async with AsyncClient(endpoints, api_key=os.getenv("COENGAGE_API_KEY")) as client:
            population = SessionPopulation(nodes, user_share=user_share)
            return await send_batches(client, population, rate / part[1], seconds, part)

    time.sleep(max(start_time - time.time(), 0))
    write_record(output, time.time(), batches=uvloop.run(run_client()))


@main.command()
@add_load_options
@click.option("--rate", default=250_000, help="Requests/s of all clients together.")
@click.option("--style", type=click.Choice(list(CLIENT_STYLES)), default="routing")
@click.option("--filtered-share", default=0.0, help="Of the requests. Each filter keeps one category.")
def send_requests(endpoints, output, nodes, user_share, seconds, part, start_time, rate, style, filtered_share):
    """Send this client's share of the requests, and write its record. Preparing takes 1 s per million requests."""
    population, rate = SessionPopulation(nodes, user_share=user_share), round(rate / part[1])
    generator, duration = np.random.default_rng([int(start_time), part[0]]), WARMUP_SECONDS + seconds
    users = np.empty((duration, rate), np.int64)
    for second in range(duration):
        time_ms = int(1000 * (start_time + RAMP_SECONDS / 2 + second))  # The ramp has half the rate on average.
        users[second] = population.draw_requesting_users(generator, np.full(rate, time_ms))
    options, failover_ms = CLIENT_STYLES[style]
    options = (*options, "--poll-us=1000", f"--start-time={start_time}")
    load = RequestLoad(
        endpoints, users.ravel(), rate, duration, failover_ms, part[0], RAMP_SECONDS, options, filtered_share
    )
    start_time = max(start_time, time.time())
    windows = [window | {"second": window["second"] - WARMUP_SECONDS} for window in load.wait_for_result().windows]
    write_record(output, start_time + WARMUP_SECONDS, windows=[window for window in windows if window["second"] >= 0])


@main.command()
@click.argument("endpoints", nargs=-1, required=True)
def watch_status(endpoints):
    """Print a JSON line whenever the version, the build's stage or a node's state changes."""

    async def print_changes():
        previous = None
        async with AsyncClient(endpoints, api_key=os.getenv("COENGAGE_API_KEY")) as client:
            while True:
                with contextlib.suppress(UnavailableError):
                    status = await client.get_status()
                    summary = {name: status[name] for name in STATUS_FIELDS}
                    summary |= {name: status["build"][name] for name in ("state", "stage")}
                    summary["nodes"] = {row["name"]: row["state"] for row in status["nodes"] if row["state"] != "up"}
                    if summary != previous:
                        print(json.dumps({"time": round(time.time())} | (previous := summary)), flush=True)
                await asyncio.sleep(STATUS_INTERVAL)

    uvloop.run(print_changes())


@main.command("report")
@click.argument("paths", nargs=-1, required=True, type=click.Path(exists=True, path_type=Path))
@click.option("--window-seconds", default=60)
def print_report(paths, window_seconds):
    """Merge the clients' records of one run."""
    records = read_records(paths)
    windows, batches = ([row for record in records for row in record[name]] for name in ("windows", "batches"))
    if windows:
        print(LoadResult(windows, []).summarize(window_seconds=window_seconds))
        print("p99 by client:", [summarize_windows(row["windows"])["p99_ms"] for row in records if row["windows"]])
        slow_counts = sum((Counter(window["slow_counts"]) for window in windows), Counter())
        print(f"{slow_counts.total()} requests took over 50 ms. By endpoint index:", slow_counts.most_common(8))
    if batches:
        for start in range(0, int(max(batch["second"] for batch in batches)), window_seconds):
            print(start, estimate_pool(batches, start, start + window_seconds))
        latencies = [batch["latency"] for batch in batches if "latency" in batch]
        print(f"{len(latencies)} of {len(batches)} batches of {EVENTS_PER_BATCH} events were acknowledged")
        print("p50 {:.3f} s, p99 {:.3f} s, maximum {:.3f} s".format(*np.quantile(latencies or [0], [0.5, 0.99, 1])))
    # Above 1,000 batches/s the timestamps run ahead, so the next run can repeat a batch.
    distinct_batches = {batch["time_ms"]: batch for batch in batches if "offset" in batch}
    writes = [*(row for record in records for row in record["other_writes"]), *distinct_batches.values()]
    if writes:
        event_count, checksum = (sum(write[name] for write in writes) for name in ("distinct_count", "checksum"))
        print(f"acknowledged: {event_count=} event_checksum={checksum % 2**64:016x}")


if __name__ == "__main__":
    main()
