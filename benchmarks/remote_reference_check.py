"""Compares responses with the plain reference, while benchmarks.remote_load sends requests and events.

It runs sessions of users whom the load never uses, drawn by activity, so it knows all their live events. A session
ends with three new items, whose queues hold only that user's own items, and then with requests to rotating servers.
The users belong to one shard, so the reference needs only as much disk as a server.

The U2I2I response must equal the reference's items, scores and order. That covers the history, the live seeds, the
item lists, the exclusions and the item IDs. The default response must omit the seen items, and flag exactly the
reference's U2I2I candidates as such. Its scores are not compared: the pool, the item queues and the counters depend on
all other users' events at that instant.
"""

import asyncio
import gc
import itertools
import json
import os
import queue
import shutil
import threading
import time
from collections import Counter
from pathlib import Path
from typing import NamedTuple
from unittest.mock import patch

import click
import numpy as np
import pyarrow as pa

from benchmarks.pool_workload import COHORT_COUNT, IDLE_COHORT
from benchmarks.reference_check import send_logged_events
from benchmarks.remote_load import write_record
from coengage import Client
from coengage.config import load_config
from coengage.core.manifest import Manifest
from coengage.core.slots import SLOT_COUNT, compute_slot, get_shard_slots
from coengage.core.tasks import map_concurrently
from coengage.evaluation.synthetic import LiveTraffic, Population
from coengage.events.timestamps import get_time_ms
from coengage.index.shard_files import ShardFiles
from coengage.retrieval.requests import U2I2I, Request
from coengage.transport.files.client import FileClient
from tests.faults.dataset import compute_checksum
from tests.support.retrieval_reference import ReferenceEngine

USERS_PER_ROUND, EVENTS_PER_ROUND = 8, 120
MAX_RUN_COUNT = 16
QUEUE_SEED_COUNT = 3
CLOCK_LAGS_MS = 0, 300, 1000  # Of a server's live state. Seed weights fall in steps with their age.
EVENT_AGE_MS = 3000  # Exceeds the clock skew, because a server lowers timestamps that are in its future.
TRAFFIC = LiveTraffic(viral_share=0.01, new_trend_share=0.05)


class Sample(NamedTuple):
    manifest: Manifest
    batch_count: int  # The event batches that preceded the request.
    request: Request
    body: bytes
    time_ms: int


def generate_round(population, generator, run_index, slots):
    """Return some idle users in `slots`, and their sessions. The first user's session has only the new items."""
    stride = MAX_RUN_COUNT * COHORT_COUNT
    users = population.draw_active_users(generator, np.zeros(USERS_PER_ROUND * SLOT_COUNT))
    users = np.minimum(users // stride, population.user_count // stride - 2) * stride
    users += run_index * COHORT_COUNT + IDLE_COHORT
    users = users[[compute_slot(b"%d" % user) in slots for user in users]][:USERS_PER_ROUND]

    class RoundPopulation(Population):
        def draw_active_users(self, generator, times_ms):
            return generator.choice(users[1:], len(times_ms))

    events = RoundPopulation(**vars(population)).generate_live_events(
        EVENTS_PER_ROUND, get_time_ms() - EVENT_AGE_MS, 1000, get_time_ms(), TRAFFIC
    )
    steps, time_ms = np.arange(QUEUE_SEED_COUNT * len(users)), get_time_ms() - EVENT_AGE_MS + 1000
    new_items = time_ms * len(steps) + steps
    columns = users.repeat(QUEUE_SEED_COUNT), new_items, events["event_type"][: len(steps)], time_ms + steps
    return users.tolist(), pa.concat_tables([events, pa.table(columns, schema=events.schema)])


def sum_batch(events):
    """Like remote_load.sum_events, for IDs of any length."""
    columns = {name: events[name] for name in ("user_id", "item_id", "event_type")}
    events = pa.table(columns | {"timestamp": events["timestamp"].cast("int64")})
    rows = events.group_by(events.column_names).aggregate([]).to_pylist()
    return {"distinct_count": len(rows), "checksum": compute_checksum(rows)}


def read_manifest(client):
    return Manifest.model_validate_json(client.send_request("GET", "/v1/export"))


def collect_samples(client, population, run_index, shard, max_lag, seconds, output, batches, samples):
    """Append each acknowledged batch to `batches`, and put each response that is not degraded into `samples`."""
    generator, manifests, start_time = np.random.default_rng(run_index), {}, time.time()
    slots = get_shard_slots(shard, read_manifest(client).shard_count)
    while time.time() < start_time + seconds:
        users, events = generate_round(population, generator, run_index, slots)
        batches.append(send_logged_events(client, events))
        time.sleep(max_lag)
        for user, is_default in itertools.product(users, (False, True)):
            query = f"user_id={user}" + ("" if is_default else "&sources=u2i2i")
            response = json.loads(body := client.send_request("GET", f"/v1/recommendations?{query}"))
            if (version := response["version"]) not in manifests:
                manifests[version] = read_manifest(client)
            request = Request(str(user).encode(), **({} if is_default else {"sources": U2I2I}))
            if not response["pool_degraded"]:
                samples.put(Sample(manifests[version], len(batches), request, body, get_time_ms()))
    write_record(output, start_time, other_writes=list(map(sum_batch, batches)))
    samples.put(None)


def load_reference(manifest, shard, config, directory):
    async def fetch_files():
        async with FileClient(config) as client:
            files = [file for file in manifest.get_serving_files(shard) if not (directory / file.name).exists()]
            await map_concurrently(lambda file: client.download(file, directory / file.name, sync=False), files, 4)

    for path in directory.glob("*/"):
        if path.name != manifest.build_id:
            shutil.rmtree(path)
    asyncio.run(fetch_files())
    with patch.object(ShardFiles, "get_item_counts", return_value=[]):  # A million rows, which only trending reads.
        return ReferenceEngine(manifest, directory, shards=range(shard, shard + 1))


def check_sample(reference, sample, now_ms):
    if sample.request.sources == U2I2I:
        reference.check_response(sample.request, sample.body, now_ms)
        return
    response, user_id = json.loads(sample.body), sample.request.user_id.decode()
    seen_items = {entry.item_id for entry in reference.graph.read_history(user_id)}
    seen_items.update(reference.users[user_id].engagements if user_id in reference.users else ())
    assert len(set(response["items"]) - seen_items) == sample.request.count, sample.request
    candidates, _ = next(reference.score_tiers(sample.request._replace(sources=U2I2I), now_ms, []))
    for item_id, score, sources in zip(response["items"], response["scores"], response["sources"], strict=True):
        assert score <= 1e-6 or bool(sources & U2I2I) == (item_id in candidates), (sample.request, item_id)


@click.command(help=__doc__, context_settings={"show_default": True})
@click.argument("endpoints", nargs=-1, required=True)
@click.option("--config", "config_path", type=Path, required=True, help="Any node's file, for the credentials.")
@click.option("--directory", type=Path, required=True, help="An empty directory for one version's serving files.")
@click.option("--nodes", default=50_000_000)
@click.option("--user-share", default=0.65)
@click.option("--run-index", type=click.IntRange(0, MAX_RUN_COUNT - 1), default=0, help="New for each run on a log.")
@click.option("--shard", default=0, help="Of the sampled users.")
@click.option("--seconds", default=60)
@click.option("--output", type=Path, required=True, help="The record of the sent events, for `remote_load report`.")
def main(endpoints, config_path, directory, nodes, user_share, run_index, shard, seconds, output):
    config, batches, samples, outcomes = load_config(config_path), [], queue.SimpleQueue(), Counter()
    client = Client(endpoints, api_key=os.getenv("COENGAGE_API_KEY"), timeout=60)
    arguments = client, Population(nodes, user_share=user_share), run_index, shard, config.serving.pool_max_lag
    threading.Thread(target=collect_samples, args=(*arguments, seconds, output, batches, samples), daemon=True).start()
    reference, applied_count = None, 0
    while sample := samples.get(timeout=120):
        if reference is None or reference.manifest != sample.manifest:
            reference = None  # Its mappings would keep the deleted files on disk.
            gc.collect()
            reference, applied_count = load_reference(sample.manifest, shard, config, directory), 0
        for events in batches[applied_count : sample.batch_count]:
            reference.apply_events(events, get_time_ms())
        applied_count, outcome = sample.batch_count, "equal" if sample.request.sources == U2I2I else "consistent"
        for lag_ms in CLOCK_LAGS_MS:
            try:
                check_sample(reference, sample, sample.time_ms - lag_ms)
                break
            except AssertionError as error:
                message = f"wrong response at time_ms={sample.time_ms}: {error!s:.1000}"
        else:
            outcome = "wrong"
            click.echo(message, err=True)
        outcomes[f"version {json.loads(sample.body)['version']} {outcome}"] += 1
        if outcomes.total() % 100 == 0:
            print(json.dumps({"time": round(time.time()), "pending": samples.qsize()} | outcomes), flush=True)
    print(json.dumps(outcomes))


if __name__ == "__main__":
    main()
