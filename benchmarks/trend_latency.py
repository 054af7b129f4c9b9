"""Measures the time from the acknowledgement of a new item's first events until default responses contain the item.

In each trial, a few users of one code engage with a new item, and another user of that code polls.
"""

import argparse
import asyncio
import itertools
import json
import math
import time

import numpy as np
import pandas as pd

from benchmarks.support.cluster_setup import start_loaded_cluster
from coengage import AsyncClient
from coengage.evaluation.synthetic import Population
from coengage.events.timestamps import get_time_ms

POLL_INTERVAL = 0.02
TRIAL_TIMEOUT = 3.0
TRIALS_PER_SECOND = 15
BACKGROUND_INTERVAL = 0.1
POOL_WINDOW = 900


def read_code_members(cluster, output_directory):
    cluster.run_command("build")  # The stored version names the workers by their ports before the restart.
    cluster.run_command("export", "--output-directory", output_directory, "--table", "codes")
    users = pd.read_parquet(output_directory / "codes").query("type == 'user'")
    return users.groupby("code")["id"].agg(list).tolist()


async def send_background_events(client, population, events_per_second):
    for seed in itertools.count(1):
        events = population.generate_live_events(int(events_per_second * BACKGROUND_INTERVAL), get_time_ms(), 1, seed)
        await asyncio.gather(client.send_events(events), asyncio.sleep(BACKGROUND_INTERVAL))


async def run_trial(writer, reader, item, users, delay):
    """Return the latency in seconds, which is infinite after TRIAL_TIMEOUT."""
    observer, *engagers = users
    await asyncio.sleep(delay)
    await writer.send_events([{"user_id": user, "item_id": item} for user in engagers])
    acknowledged_at = time.monotonic()
    while item not in (await reader.recommend(observer)).items:
        if time.monotonic() - acknowledged_at > TRIAL_TIMEOUT:
            return math.inf
        await asyncio.sleep(POLL_INTERVAL)
    return time.monotonic() - acknowledged_at


async def measure_latencies(cluster, population, code_members, arguments):
    generator = np.random.default_rng(0)
    window_event_count = int(arguments.live_events_per_user * population.user_count)
    async with AsyncClient(cluster.endpoints) as writer, AsyncClient(cluster.endpoints) as reader:
        await writer.send_events(population.generate_live_events(window_event_count, get_time_ms(), 1000, 0))
        async with asyncio.TaskGroup() as tasks:
            background = tasks.create_task(send_background_events(writer, population, window_event_count / POOL_WINDOW))
            await asyncio.sleep(60)  # The queues overflow until the initial events are older than 60 s.
            for engager_count in arguments.engagers:
                groups = [members for members in code_members if len(members) > engager_count]
                delays = generator.exponential(1 / TRIALS_PER_SECOND, arguments.trials).cumsum()
                trials = []
                for trial, delay in enumerate(delays):
                    users = generator.choice(groups[generator.integers(len(groups))], engager_count + 1, replace=False)
                    trials.append(run_trial(writer, reader, f"trend-{engager_count}-{trial}", users.tolist(), delay))
                print_summary(engager_count, np.array(await asyncio.gather(*trials)))
            background.cancel()


def print_summary(engager_count, latencies):
    quantiles = np.quantile(1000 * latencies, [0.5, 0.99, 1], method="higher")
    summary = {"engagers": engager_count, "trials": len(latencies), "timeouts": int(np.isinf(latencies).sum())}
    for name, value in zip(["p50_ms", "p99_ms", "max_ms"], quantiles, strict=True):
        summary[name] = round(value) if math.isfinite(value) else None
    print(json.dumps(summary), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=200_000)
    parser.add_argument("--trials", type=int, default=500)
    parser.add_argument("--engagers", type=int, nargs="+", default=[1, 2, 3, 5])
    parser.add_argument("--live-events-per-user", type=float, default=10, help="Background events per pool window.")
    arguments = parser.parse_args()
    population = Population(arguments.nodes)
    with start_loaded_cluster(population, {}) as (cluster, log_directory):
        code_members = read_code_members(cluster, log_directory.with_name("export"))
        asyncio.run(measure_latencies(cluster, population, code_members, arguments))


if __name__ == "__main__":
    main()
