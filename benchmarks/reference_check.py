"""Compares responses under load with the plain reference implementation."""

import json
import tempfile
import time
from pathlib import Path

import pyarrow as pa

from benchmarks.request_load import RequestLoad, sample_user_ids
from coengage import Client
from coengage.core.manifest import Manifest
from coengage.events.timestamps import get_time_ms
from coengage.events.validation import normalize_events
from coengage.retrieval.requests import Request
from tests.support.retrieval_reference import ReferenceEngine

LIVE_EVENT_COUNT = 2000
LOAD_SECONDS = 3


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


def check_against_reference(cluster, population, rate):
    """Return the number of compared responses. Ingest is paused, because each event changes the expected ones."""
    events = population.generate_live_events(LIVE_EVENT_COUNT, get_time_ms(), 1000, 1000)
    with Client(cluster.endpoints) as client:
        manifest = Manifest.model_validate_json(client.send_request("GET", "/v1/export"))
        events = send_logged_events(client, events)
    time.sleep(2 * cluster.config.serving.pool_max_lag)
    user_ids = sample_user_ids(population, rate * LOAD_SECONDS, seed=1000)
    samples = RequestLoad(cluster.endpoints, user_ids, rate, LOAD_SECONDS).wait_for_result().samples
    with tempfile.TemporaryDirectory() as directory:
        link_serving_files(cluster, manifest, Path(directory))
        reference = ReferenceEngine(manifest, Path(directory))
        reference.apply_events(events, get_time_ms())
        for sample in samples:
            request = Request(sample["target"].partition("user_id=")[2].encode())
            reference.check_response(request, json.dumps(sample["response"]), get_time_ms())
    return len(samples)
