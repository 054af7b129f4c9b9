"""Compares responses under load with the plain reference implementation."""

import json
import tempfile
import time
from pathlib import Path
from unittest.mock import patch

import numpy as np
import pyarrow as pa

from benchmarks.request_load import RequestLoad, sample_user_ids
from coengage import Client
from coengage.config.fusion import CANDIDATE_COUNT
from coengage.core.manifest import Manifest
from coengage.events.timestamps import get_time_ms
from coengage.events.validation import normalize_events
from coengage.index.formats import ITEM_IDS, ItemCounts
from coengage.index.shard_files import ShardFiles
from coengage.live.counters import LEADER_COUNT
from coengage.retrieval.requests import Request
from tests.support.retrieval_reference import ReferenceEngine, ReferenceGraph

LIVE_EVENT_COUNT = 2000
EVENT_SPAN_MS = 2_000_000  # Events in distinct seconds avoid ties at the end of the trending list.
LOAD_SECONDS = 3
SAMPLE_COUNT = 100


def link_serving_files(cluster, manifest, directory):
    """Link the files of all shards into `directory`."""
    for shard in range(manifest.shard_count):
        for file in manifest.get_serving_files(shard):
            link = directory / file.name
            if not link.exists():
                link.parent.mkdir(parents=True, exist_ok=True)
                link.symlink_to(next(cluster.data_directory.glob(f"server-*/files/{file.name}")))


def send_logged_events(client, events):
    """Send `events`, and return them as the log holds them."""
    events = normalize_events(events, None, get_time_ms())
    offset = client.send_events(events).offset
    for name, value in {"offset": offset, "acknowledged_at": get_time_ms(), "backfill": False}.items():
        events = events.append_column(name, pa.repeat(value, len(events)))
    return events


def load_reference(manifest, directory, item_ids):
    """Return a reference with the counts of only `item_ids` and the most counted items, instead of millions."""
    graph = ReferenceGraph(manifest, directory)
    counts = ItemCounts(*map(np.concatenate, zip(*graph.files.get_item_counts(), strict=True)))
    items, _, _, log_counts = counts
    is_kept = np.isin(items, [graph.find_node(ITEM_IDS, item_id)[0] for item_id in filter(graph.is_known, item_ids)])
    is_kept[log_counts.argsort(axis=0)[-LEADER_COUNT:]] = True
    with patch.object(ShardFiles, "get_item_counts", return_value=[ItemCounts(*(rows[is_kept] for rows in counts))]):
        return ReferenceEngine(manifest, directory)


def find_difference(reference, request, body, received_at_ms):
    """Return an AssertionError unless the response is correct in one of the last two seconds. Counts decay."""
    errors = []
    for time_ms in (received_at_ms, received_at_ms - 1000):
        try:
            return reference.check_response(request, body, time_ms)
        except AssertionError as error:
            errors.append(error)
    return errors[0]


def check_against_reference(cluster, population, rate):
    """Return the number of compared responses and the differences. Ingest is paused: each event changes the results."""
    events = population.generate_live_events(LIVE_EVENT_COUNT, get_time_ms() - EVENT_SPAN_MS, EVENT_SPAN_MS, 1000)
    with Client(cluster.endpoints) as client:
        manifest = Manifest.model_validate_json(client.send_request("GET", "/v1/export"))
        events = send_logged_events(client, events)
    time.sleep(2 * cluster.config.serving.pool_max_lag)
    user_ids = sample_user_ids(population, rate * LOAD_SECONDS, seed=1000)
    load, samples = RequestLoad(cluster.endpoints, user_ids, rate, LOAD_SECONDS), []
    with Client(cluster.endpoints) as client:
        for user_id in user_ids[:SAMPLE_COUNT]:
            time.sleep(LOAD_SECONDS / 2 / SAMPLE_COUNT)
            # With fewer than all rescored candidates, the reference can't tell how ties were broken.
            body = client.send_request("GET", f"/v1/recommendations?user_id={user_id}&count={CANDIDATE_COUNT}")
            samples.append((Request(user_id.encode(), CANDIDATE_COUNT), body, get_time_ms()))
    load.wait_for_result()
    item_ids = set(events["item_id"].to_pylist()).union(*(json.loads(body)["items"] for _, body, _ in samples))
    with tempfile.TemporaryDirectory() as directory:
        link_serving_files(cluster, manifest, Path(directory))
        reference = load_reference(manifest, Path(directory), item_ids)
        reference.apply_events(events, get_time_ms())
        return len(samples), [error for sample in samples if (error := find_difference(reference, *sample))]
