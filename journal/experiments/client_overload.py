"""AsyncClient beside an overload, with and without its retry budget, and then during faults.

See journal/decisions/clients/client.md.

python -m journal.experiments.client_overload DATA_DIRECTORY_OF_UP GENERATOR_RATE
"""

import asyncio
import gc
import json
import math
import os
import signal
import sys
import time
from pathlib import Path

import numpy as np

from benchmarks.request_load import RequestLoad
from coengage import AsyncClient, UnavailableError
from coengage.core import retry_budget as client_retry_budget

CLIENT_RATE, SECONDS, RAMP_SECONDS = 500, 35, 15
USER_IDS = [f"user-{number}" for number in range(1500)]


async def measure_calls(name, endpoints, disturb=None):
    async def recommend(index, scheduled_at):
        try:
            await client.recommend(USER_IDS[index % len(USER_IDS)])
            outcome = "answered"
        except UnavailableError:
            outcome = "failed"
        if index >= CLIENT_RATE * RAMP_SECONDS:
            latencies[outcome].append(time.monotonic() - scheduled_at)

    latencies, started_at = {"answered": [], "failed": []}, time.monotonic()
    async with AsyncClient(endpoints) as client, asyncio.TaskGroup() as tasks:
        for index in range(CLIENT_RATE * SECONDS):
            await asyncio.sleep(started_at + index / CLIENT_RATE - time.monotonic())
            tasks.create_task(recommend(index, started_at + index / CLIENT_RATE))
            if disturb and index == CLIENT_RATE * RAMP_SECONDS:
                tasks.create_task(disturb(client))
    summary = {
        key: (len(values), *np.quantile(values or [0], [0.5, 0.99]).round(3).tolist())
        for key, values in latencies.items()
    }
    print(name, summary, flush=True)


def main(directory, generator_rate):
    cluster = json.loads((Path(directory) / "cluster.json").read_text())
    endpoints, pid = cluster["endpoints"], next(node["pid"] for node in cluster["nodes"] if node["role"] == "server")
    gc.freeze()
    for reserve in [math.inf, client_retry_budget.RESERVED_RETRY_COUNT] * 3:
        client_retry_budget.RESERVED_RETRY_COUNT = reserve
        load = RequestLoad(
            endpoints,
            USER_IDS,
            int(generator_rate),
            SECONDS,
            ramp_seconds=RAMP_SECONDS,
            client_options=["--preconnect"],
        )
        asyncio.run(measure_calls(f"{reserve=}", endpoints))
        print("  generator", load.wait_for_result().summarize())

    async def pause_server(_client):
        os.killpg(pid, signal.SIGSTOP)
        await asyncio.sleep(8)
        os.killpg(pid, signal.SIGCONT)

    async def kill_server(_client):
        os.killpg(pid, signal.SIGKILL)

    for disturb in (AsyncClient.build, pause_server, kill_server):
        asyncio.run(measure_calls(disturb.__name__, endpoints, disturb))


if __name__ == "__main__":
    main(*sys.argv[1:])
