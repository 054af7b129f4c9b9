"""Overloads 2 shards of 2 replicas with pipelined reads, beside a slow replica, builds and hides.

Usage: overload.py DIRECTORY PORT [swap]. With `swap`, 4 servers of one shard get a graph that doesn't fit twice, light
load, and kills and pauses too.
"""

import asyncio
import base64
import contextlib
import itertools
import json
import random
import re
import signal
import sys
import time
from collections import Counter
from pathlib import Path

import numpy as np
import pyarrow as pa
import uvloop
from model import CONFIG, Model, create_client, create_cluster, wait_for_servers

from coengage import AsyncClient, CoengageError
from tests.support.version_traffic import GROUP_COUNT, generate_group_events

has_swaps, model, counts = len(sys.argv) > 3, Model(0), Counter()
state = {"version": 0, "hidden": frozenset(), "fault": "none"}
REQUEST_FORMATS = (
    *["/v1/recommendations?user_id=user-{0}-0-{1}&sources=u2i2i&count=1000"] * 6,
    "/v1/similar-items?item_id=item-{0}-0-0",
    "/v1/explain?user_id=user-{0}-0-{1}&sources=u2i2i",
)


def check_body(body, group, start_state):
    items = body["items"]
    model.record_outcome("group", items and all(item.startswith(f"item-{group}-") for item in items), group, body)
    model.record_outcome("hidden", body["pool_degraded"] or start_state["hidden"].isdisjoint(items), body)
    counts["degraded"] += body["pool_degraded"]


async def send_pipelines(url, depth, interval):
    while True:
        with contextlib.suppress(OSError, asyncio.IncompleteReadError):
            reader, writer = await asyncio.open_connection(*url.removeprefix("http://").split(":"))
            with contextlib.closing(writer):
                for sequence in itertools.count():
                    groups, start_state = random.choices(range(GROUP_COUNT), k=depth), dict(state)
                    for index, group in enumerate(groups):
                        path = random.choice(REQUEST_FORMATS).format(group, random.randrange(20))
                        writer.write(
                            f"GET {path} HTTP/1.1\r\nHost: a\r\nX-Request-ID: r{sequence}-{index}\r\n\r\n".encode()
                        )
                    for index, group in enumerate(groups):
                        head = (await reader.readuntil(b"\r\n\r\n")).lower()
                        body = json.loads(await reader.readexactly(int(re.search(rb"content-length: *(\d+)", head)[1])))
                        model.record_outcome("request ID", f" r{sequence}-{index}\r".encode() in head, head)
                        if head[9:12] == b"200":
                            counts["plain 200"] += 1
                            check_body(body, group, start_state)
                            model.record_outcome("version", body["version"] >= start_state["version"], start_state)
                            state["version"] = max(state["version"], body["version"])
                        else:
                            counts[f"plain, {state['fault']}: " + re.sub(r"\d+", "N", body["detail"])[:90]] += 1
                            model.record_outcome("refusal", head[9:12] == b"503" and b"retry-after" in head, head, body)
                    await asyncio.sleep(interval * random.random())
        counts["closed connections"] += 1
        await asyncio.sleep(0.5)


async def send_library_requests(client, tasks, latencies):
    async def send_request():
        group, start_state, start_time = random.randrange(GROUP_COUNT), dict(state), time.monotonic()
        try:
            response = await client.recommend(f"user-{group}-0-{random.randrange(20)}", sources="u2i2i")
        except CoengageError as error:
            counts[f"library, {start_state['fault']}: " + re.sub(r"\d+", "N", str(error))[:120]] += 1
        else:
            latencies.append(time.monotonic() - start_time)
            check_body({"items": response.items, "pool_degraded": response.pool_degraded}, group, start_state)

    while True:
        tasks.create_task(send_request())
        await asyncio.sleep(0.01)


async def inject_fault(fault):
    name = random.choice(cluster.get_nodes("server"))["name"]
    await asyncio.sleep(random.uniform(0, 12) if has_swaps else 0)
    state["fault"] = fault
    if fault == "kill":
        cluster.signal_node(name, signal.SIGKILL)
    for _ in range({"pause": 1, "slow": 150}.get(fault, 0)):
        cluster.signal_node(name, signal.SIGSTOP)
        await asyncio.sleep(12 if fault == "pause" else 0.09)
        cluster.signal_node(name, signal.SIGCONT)
        await asyncio.sleep(0.01)


async def run_load():
    latencies = []
    async with AsyncClient(cluster.endpoints) as client, asyncio.TaskGroup() as tasks:
        loops = [send_library_requests(client, tasks, latencies)]
        loops += [send_pipelines(url, 1, 0.02) for url in cluster.endpoints]
        loops += [send_pipelines(url, 400, 0.3) for url in cluster.endpoints * (0 if has_swaps else 6)]
        loops = [tasks.create_task(loop) for loop in loops]
        faults = ["none", "kill", "pause", "slow"] * 2 if has_swaps else ["none", "slow", "slow", "pause", "slow"]
        for generation, fault in enumerate(faults, 1):
            state["fault"] = "none"
            await asyncio.to_thread(admin.send_events, generate_group_events(generation), backfill=True)
            build = tasks.create_task(asyncio.to_thread(admin.build))
            while has_swaps and (await client.get_status())["build"]["state"] != "publishing":
                await asyncio.sleep(0.2)
            disturbance = tasks.create_task(inject_fault(fault))
            await asyncio.sleep(3)
            await client.hide_items(hidden := [f"item-{group}-0-{2 * generation}" for group in range(GROUP_COUNT)])
            await asyncio.sleep(1)
            state["hidden"] |= frozenset(hidden)
            await asyncio.gather(build, disturbance)
            await asyncio.to_thread(wait_for_servers, cluster)
            print(fault, len(latencies), "library reads, p50, p99, max:", np.percentile(latencies, [50, 99, 100]))
            counts["library 200"] += len(latencies)
            latencies.clear()
        for loop in loops:
            loop.cancel()


config = CONFIG | {"serving": CONFIG["serving"] | ({"memory": "1GiB"} if has_swaps else {})}
options = {"shards": 1, "replicas": 4} if has_swaps else {}
with create_cluster(Path(sys.argv[1]), int(sys.argv[2]), config, **options) as cluster, create_client(cluster) as admin:
    if has_swaps:
        user_ids = np.arange(500_000) // 3
        item_ids = [base64.b64encode(random.randbytes(186)).decode() for _ in user_ids]  # They take 125 MB.
        admin.send_events(pa.table({"user_id": user_ids, "item_id": item_ids}), backfill=True)
    admin.send_events(generate_group_events(0), backfill=True)
    admin.build()
    wait_for_servers(cluster)
    uvloop.run(run_load())
    status = admin.get_status()
    print(status["memory"], status["replicated_list_share"], status["problems"])
    print(*counts.items(), dict(model.counts), Counter(model.violations), sep="\n")
