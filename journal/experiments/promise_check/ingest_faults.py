"""Kills and pauses ingest processes beside many small writes. Usage: ingest_faults.py DIRECTORY PORT"""

import asyncio
import contextlib
import itertools
import random
import sys
import time
from collections import Counter
from pathlib import Path

import aiohttp
import psutil
from model import CONFIG, create_client, create_cluster

from tests.faults.dataset import compute_checksum
from tests.support.child_processes import find_child

counts, numbers, outcomes = Counter(), itertools.count(), {}


def generate_events(number):
    """The users of a batch have different slots, and the sizes of the batches differ."""
    fields = {"item_id": f"item-{number % 50}", "event_type": "click", "timestamp": 1_700_000_000_000 + number}
    return [{"user_id": f"user-{number}-{rank}", **fields} for rank in range(2 + number % 7)]


async def send_batches(session, end_time):
    while time.monotonic() < end_time:
        events = generate_events(number := next(numbers))
        if is_invalid := number % 20 == 0:  # It must neither be saved in part, nor affect its neighbors.
            events[-1]["item_id"] = ""
        try:
            async with session.post(f"{random.choice(cluster.endpoints)}/v1/events", json=events) as response:
                status = response.status
                assert status != 200 or (await response.json())["accepted"] == len(events)
        except (aiohttp.ClientError, TimeoutError):
            status = 0
        assert status in (0, 503, 400 if is_invalid else 200), (number, status)
        counts[status] += 1
        if not is_invalid:
            outcomes[number] = status
        await asyncio.sleep(0 if status else 0.1)


async def inject_faults(name, end_time):
    while time.monotonic() < end_time:
        await asyncio.sleep(random.uniform(4, 8))
        with contextlib.suppress(ValueError, psutil.NoSuchProcess):
            process = find_child(psutil.Process(cluster.get_node(name)["pid"]), "ingest_process")
            counts[fault := random.choice(["kill", "kill", "pause"])] += 1
            if fault == "kill":
                process.kill()
            else:
                process.suspend()
                await asyncio.sleep(random.choice([1, 4, 12]))
                process.resume()


async def run_load():
    end_time = time.monotonic() + 75
    async with aiohttp.ClientSession(
        timeout=aiohttp.ClientTimeout(3), connector=aiohttp.TCPConnector(limit=0)
    ) as session:
        faults = [inject_faults(node["name"], end_time) for node in cluster.get_nodes("server")]
        await asyncio.gather(*faults, *(send_batches(session, end_time) for _ in range(150)))


with (
    create_cluster(Path(sys.argv[1]), int(sys.argv[2]), CONFIG, shards=2, replicas=1, workers=1) as cluster,
    create_client(cluster) as client,
):
    asyncio.run(run_load())
    client.build()
    saved = [number for number, status in outcomes.items() if status == 200]
    for number in outcomes.keys() - saved:
        states = {bool(client.explain(event["user_id"])["seeds"]) for event in generate_events(number)}
        counts["partial" if len(states) > 1 else "saved without an answer" if True in states else "unsaved"] += 1
        saved += [number] * (True in states)
    events, status = [event for number in saved for event in generate_events(number)], client.get_status()
    print(dict(counts), "expected", len(events), f"{compute_checksum(events):016x}")
    print("found", status["event_count"], status["event_checksum"])
