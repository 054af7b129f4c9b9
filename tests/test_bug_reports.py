"""Failures that users of comparable systems reported, and that only a whole cluster or build can show."""

import os
import re
import signal
import subprocess
import tracemalloc

import duckdb
import httpx
import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from coengage import Client, InvalidInputError, Recommender
from coengage.build.local_build import build_locally
from coengage.config import parse_config
from coengage.events.tables import read_event_table
from coengage.retrieval.requests import SOURCE_BITS
from tests.support.allocations import trace_allocations
from tests.support.cluster import COMMAND, LocalCluster
from tests.support.delaying_proxy import DelayingProxy
from tests.support.sample_events import generate_group_events
from tests.support.waiting import wait_until

UNTUNED = {"ranking": {"tune": False}}
SMALL_CLUSTER = {"replicas": 1, "storage_nodes": 1, "workers": 1}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("cluster"), UNTUNED, **SMALL_CLUSTER) as cluster:
        with Client(cluster.url) as client:
            client.send_events(generate_group_events(), backfill=True)
            client.build()
        yield cluster


@pytest.fixture
def client(cluster):
    with Client(cluster.endpoints, timeout=120) as client:
        yield client


def test_engaged_item_stays_excluded_after_a_rebuild(client):
    item_id = client.recommend("user-0-0").items[0]
    client.send_events({"user_id": "user-0-0", "item_id": item_id})
    wait_until(lambda: item_id not in client.recommend("user-0-0", 1000).items, "the exclusion")
    client.build()
    assert item_id not in client.recommend("user-0-0", 1000).items


def test_duplicates_and_a_retry_on_another_server_change_no_edge_weight(cluster, client, tmp_path):
    def send_events(url, user_id, item_ids):
        events = [{"user_id": user_id, "item_id": item_id, "timestamp": "2025-01-15T12:00:00Z"} for item_id in item_ids]
        assert httpx.post(f"{url}/v1/events", json=events, trust_env=False).json()["accepted"] == len(events)

    send_events(cluster.url, "sent-once", ["first", "second"])
    for url in cluster.endpoints:
        send_events(url, "sent-twice", ["first", "first", "second"])
    client.build()
    cluster.run_command("export", "--output-directory", tmp_path, "--table", "edges")
    query = "SELECT target_id, weight FROM read_parquet(?) WHERE source_id = ? AND target_type = 'item' ORDER BY 1"
    expected, actual = (
        duckdb.execute(query, [f"{tmp_path}/edges/*.parquet", user_id]).fetchall()
        for user_id in ("sent-once", "sent-twice")
    )
    assert actual == expected and len(actual) == 2


def test_ids_with_punctuation_stay_distinct_through_a_build(client):
    ids = ["a-1", "a:1", "a.1", "a/1", "a+1", "a 1", "a%201", "é", "007", "7", "9007199254740993", "9007199254740992"]
    client.send_events([{"user_id": user, "item_id": item} for user in ids for item in ids if user != item])
    with pytest.raises(InvalidInputError, match="item_id"):
        client.send_events({"user_id": "a-1", "item_id": ""})
    client.build()
    for node_id in ids:
        assert client.recommend(node_id, sources="u2i2i").items == [node_id]
        assert set(client.get_similar_items(node_id).items) == set(ids) - {node_id}


def test_hidden_item_and_deleted_user_survive_a_restart_and_a_rebuild(cluster, client):
    item_id, user_id = client.recommend("user-5-0").items[0], client.get_similar_users("user-5-0").users[0]
    client.build()
    user_count = client.get_status()["user_count"]
    client.hide_items(item_id)
    client.delete_users(user_id)
    cluster.stop()
    cluster.start()
    for _ in range(2):
        assert item_id not in client.recommend("user-5-0", 1000).items
        assert user_id not in client.get_similar_users("user-5-0").users
        assert not client.explain(user_id)["seeds"]
        client.build()
    assert client.get_status()["user_count"] == user_count - 1


def test_interrupted_import_can_be_run_again(cluster, client, tmp_path):
    event_count = client.build()["event_count"]
    for part in range(100):
        pq.write_table(
            pa.table({"user_id": [f"imported-{part}"] * 5, "item_id": range(5)}), tmp_path / f"{part}.parquet"
        )

    saved_batches = []

    class InterruptingProxy(DelayingProxy):
        def send_request(self, request):
            response = super().send_request(request)
            if request[1].startswith("/v1/events?") and response[0] == 200:
                saved_batches.append(request)
                if saved_batches[0] is request:  # The import can't end before it has this response.
                    process.send_signal(signal.SIGINT)
            return response

    with (
        InterruptingProxy(cluster.url) as proxy,
        subprocess.Popen([*COMMAND, "import", tmp_path, "--url", proxy.url], stderr=subprocess.PIPE) as process,
    ):
        assert b"Traceback" not in process.stderr.read()
    assert process.returncode and 0 < len(saved_batches) < 100
    assert cluster.run_command("import", tmp_path)["accepted"] == 500
    assert client.build()["event_count"] == event_count + 500


def test_files_and_mappings_do_not_accumulate_over_versions(tmp_path):
    config = {"build": {"history_window": "1s"}, "serving": {"pool_window": "60s"}}
    with LocalCluster(tmp_path, config, shards=1, **SMALL_CLUSTER) as cluster, Client(cluster.url) as client:
        nodes = [*cluster.get_nodes("server"), *cluster.get_nodes("worker")]

        def list_used_files():
            processes = [psutil.Process(node["pid"]) for node in nodes]
            processes += [child for process in processes for child in process.children()]
            paths = [entry.path for process in processes for entry in (*process.memory_maps(), *process.open_files())]
            return "\n".join([*paths, *(directory for directory, _, _ in os.walk(cluster.data_directory))])

        build_ids = []
        for version in range(20):
            client.send_events([{"user_id": f"{version}-{row // 5}", "item_id": row % 37} for row in range(500)])
            client.build()
            build_ids.append(client.get_status()["build"]["build_id"])
        assert client.get_status()["user_count"] <= 1000  # Of 2,000.
        assert build_ids[-1] in list_used_files()
        wait_until(
            lambda: not re.search("|".join(build_ids[:-2]), list_used_files()), "the removal of old versions", 90
        )


def test_candidates_without_overlap_are_not_labelled_as_similar_items():
    events = [{"user_id": user, "item_id": f"{user}-{item}"} for user in "ab" for item in range(2)]
    result = Recommender.fit(events).recommend("a")
    assert set(result.items) == {"b-0", "b-1"} and min(result.scores) > 0
    assert all(mask and not mask & SOURCE_BITS["u2i2i"] for mask in result.sources)


def test_memory_is_linear_in_the_users_of_a_viral_item(tmp_path):
    def measure_peak_memory(user_count):
        items = np.random.default_rng(0).integers(1, 10_000, (user_count, 3)) * [0, 1, 1]
        users = np.repeat(np.arange(user_count + 1), [*[3] * user_count, 10_000])
        events = read_event_table(pa.table({"user_id": users, "item_id": np.append(items, np.arange(10_000))}))
        with trace_allocations():
            manifest = build_locally(events, parse_config(UNTUNED), tmp_path / str(user_count), thread_count=1)
            assert manifest.user_count == user_count + 1
            return tracemalloc.get_traced_memory()[1]

    Recommender.fit(generate_group_events())  # Compiles the kernels, which is slow under tracemalloc.
    small_peak, medium_peak, large_peak = map(measure_peak_memory, [15_000, 30_000, 60_000])
    assert medium_peak < 2.3 * small_peak
    assert large_peak < 2.3 * medium_peak
    assert large_peak < 4 * small_peak
