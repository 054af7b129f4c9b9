"""Whether the live state keeps up: steady ingest beside reads, a burst at the log's limit, and a restart's replay.

Events are skewed, never repeat, and come in batches of 2,000. Each phase prints one line.
"""

import asyncio
import contextlib
import itertools
import json
import multiprocessing
import os
import signal
import time
import tomllib
import urllib.request
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import aiohttp
import click
import numpy as np
import psutil
import pyarrow as pa
import uvloop

from benchmarks.request_load import RequestLoad, sample_user_ids
from benchmarks.support.cluster_setup import list_processes, measure_cpu_seconds, start_loaded_cluster
from coengage.evaluation.synthetic import Population
from coengage.events.decoding import ARROW_MEDIA_TYPE, encode_events
from coengage.events.timestamps import get_time_ms
from tests.support.waiting import wait_until

USER_SHARE = 0.8  # Of the nodes. Even so, minutes at these rates give a user days' worth of events.
EVENTS_PER_BATCH = 2000
SAMPLE_LENGTH = 4_000_000  # Per sender. A batch pairs the users of one random range with the items of another.
BURST_REQUESTS_PER_SENDER = 48
START_DELAY = 8  # For the senders to draw their samples.


async def send_events(endpoints, population, rate, start_time, seconds, seed):
    """Return the latency of each batch, or infinity. Without `rate`, send a batch as soon as another is answered."""
    sample, generator = population.generate_live_events(SAMPLE_LENGTH, 0, 1, seed), np.random.default_rng(seed)
    urls, latencies = itertools.cycle(f"{endpoint}/v1/events" for endpoint in endpoints), []

    async def send_batch(send_time):
        rows = generator.integers(SAMPLE_LENGTH - EVENTS_PER_BATCH, size=2)
        users, items = (sample.slice(row, EVENTS_PER_BATCH) for row in rows)
        times = pa.array(get_time_ms() - generator.integers(2000, size=EVENTS_PER_BATCH))
        columns = {"user_id": users["user_id"], "item_id": items["item_id"], "event_type": items["event_type"]}
        body, latency = encode_events(pa.table(columns | {"timestamp": times})), np.inf
        with contextlib.suppress(aiohttp.ClientError):
            async with session.post(next(urls), data=body, raise_for_status=True) as response:
                await response.read()
            latency = time.monotonic() - send_time
        latencies.append(latency)

    async def send_repeatedly():
        while time.monotonic() < start_time + seconds:
            await send_batch(time.monotonic())
            await asyncio.sleep(0.05 if latencies[-1] == np.inf else 0)

    headers = {"Content-Type": ARROW_MEDIA_TYPE, "Authorization": f"Bearer {os.getenv('COENGAGE_API_KEY')}"}
    options = {"connector": aiohttp.TCPConnector(limit=2000), "headers": headers}
    async with aiohttp.ClientSession(**options) as session, asyncio.TaskGroup() as tasks:
        await asyncio.sleep(start_time - time.monotonic())
        for _ in range(0 if rate else BURST_REQUESTS_PER_SENDER):
            tasks.create_task(send_repeatedly())
        for send_time in start_time + np.sort(generator.uniform(0, seconds, int(rate * seconds / EVENTS_PER_BATCH))):
            await asyncio.sleep(send_time - time.monotonic())
            tasks.create_task(send_batch(send_time))
    return latencies


def run_sender(*arguments):
    return uvloop.run(send_events(*arguments))


def is_ready(endpoint):
    with contextlib.suppress(OSError), urllib.request.urlopen(f"{endpoint}/readyz") as response:
        return json.load(response)["status"] == "ok"
    return False


def read_problems(endpoint):
    with contextlib.suppress(OSError), urllib.request.urlopen(f"{endpoint}/v1/status") as response:
        return [problem[:150] for problem in json.load(response)["problems"][:2]]
    return ["no status"]


def measure_phase(cluster, population, rate, seconds, request_rate, sender_count):
    """After a burst, the requests continue for twice its length."""
    start_time, seed = time.monotonic() + START_DELAY, time.time_ns() % 2**31
    request_seconds, user_ids = seconds if rate else 3 * seconds, sample_user_ids(population, 1_000_000, seed)
    with ProcessPoolExecutor(sender_count, multiprocessing.get_context("spawn")) as pool:
        arguments = cluster.endpoints, population, rate / sender_count, start_time, seconds
        senders = [pool.submit(run_sender, *arguments, seed + number) for number in range(sender_count)]
        options = "--route", f"--start-time={time.time() + start_time - time.monotonic()}"
        load = RequestLoad(cluster.endpoints, user_ids, request_rate, request_seconds, client_options=options)
        time.sleep(start_time - time.monotonic())
        initial_seconds = measure_cpu_seconds(cluster)
        time.sleep(seconds)
        cpu_seconds, problems = measure_cpu_seconds(cluster) - initial_seconds, read_problems(cluster.endpoints[0])
        latencies = np.concatenate([sender.result() for sender in senders])
    result, event_count = load.wait_for_result(), EVENTS_PER_BATCH * int(np.isfinite(latencies).sum())
    summary = result.summarize()
    flagged_seconds = [window["second"] for window in result.windows if window["outcomes"].get("degraded")]
    server_bytes = sum(process.memory_full_info().pss for process in list_processes(cluster.get_node("server-0")))
    report = {
        "events_per_second": event_count // seconds,
        "refused_batches": int(np.isinf(latencies).sum()),
        "acknowledgement_p99_ms": round(1000 * np.percentile(latencies[np.isfinite(latencies)], 99)),
        "flagged_share": round(summary["failures"].get("degraded", 0) / (request_rate * request_seconds), 5),
        "flagged_seconds": flagged_seconds and [min(flagged_seconds), max(flagged_seconds) + 1],
        **{name: summary[name] for name in ("failures", "p99_ms")},
        "cores": {role: round(value / seconds, 1) for role, value in cpu_seconds.items() if value > 0.05 * seconds},
        "server_gb": round(server_bytes / 1e9, 1),
        "problems": problems,
    }
    print(f"{rate=}" if rate else "burst", json.dumps(report), flush=True)
    return event_count


def measure_restart(cluster, core_count):
    """Kill a server, and return the seconds until its successor is ready on `core_count` cores."""
    old_pid = cluster.get_node("server-0")["pid"]
    cluster.signal_node("server-0", signal.SIGKILL)
    wait_until(lambda: cluster.get_node("server-0")["pid"] not in (old_pid, None), "a new process")
    start_time, process = time.monotonic(), psutil.Process(cluster.get_node("server-0")["pid"])
    process.cpu_affinity(process.cpu_affinity()[-core_count:])
    wait_until(lambda: is_ready(cluster.endpoints[0]), "readiness", 900)
    return time.monotonic() - start_time


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--nodes", default=10_000_000)
@click.option("--shards", default=2)
@click.option("--replicas", default=2)
@click.option("--rate", "rates", type=int, multiple=True, help="Events/s of a steady phase. Repeatable.")
@click.option("--seconds", default=30)
@click.option("--burst-seconds", default=0)
@click.option("--replay-cores", default=0, help="Restart a server on this many cores, before and after the events.")
@click.option("--request-rate", default=20_000)
@click.option("--senders", default=3, help="Processes.")
@click.option("--set", "settings", multiple=True, help="A line of TOML, such as ranking.tune=false. Repeatable.")
@click.option("--directory", type=Path, help="Keeps the build for later runs with the same graph and layout.")
def main(nodes, rates, seconds, burst_seconds, replay_cores, request_rate, senders, settings, **options):
    population, event_count = Population(nodes, user_share=USER_SHARE), 0
    config = tomllib.loads("\n".join(settings))
    with start_loaded_cluster(population, config, **options) as (cluster, _):
        empty_seconds = measure_restart(cluster, replay_cores) if replay_cores else 0
        for rate, duration in [(rate, seconds) for rate in rates] + [(0, burst_seconds)] * bool(burst_seconds):
            event_count += measure_phase(cluster, population, rate, duration, request_rate, senders)
        if replay_cores:
            replay_seconds = measure_restart(cluster, replay_cores) - empty_seconds
            replay_rate = (shard_event_count := event_count // options["shards"]) / replay_seconds
            print(f"restart: {empty_seconds=:.1f}, {shard_event_count=}, {replay_seconds=:.1f}, {replay_rate=:.0f}")


if __name__ == "__main__":
    main()
