"""The stored aggregates and the event budget on a cluster of real processes."""

import os
import shutil
import signal
import time

import httpx
import pytest

from coengage import Client
from coengage.cli.node_files import override_config, write_config
from coengage.config import load_config
from coengage.core.array_file import map_arrays
from coengage.core.rows import Rows
from coengage.events.checksum import format_checksum, hash_events
from coengage.graph.bit_packing import unpack_arrays
from tests.support.cluster import LocalCluster, run_cli
from tests.support.graph_reference import create_events
from tests.support.waiting import wait_until

DAY_MS = 86_400_000
GRAPH_FIELDS = "event_count", "event_checksum", "rows_read", "history_complete"


@pytest.fixture(scope="module")
def rows():
    """Dated at their first use, because the status shows their ages."""
    now_ms, ages = int(1000 * time.time()), (2, 4, 8, 16)
    return [(f"user-{user}", f"day-{day}", "click", now_ms - day * DAY_MS) for user in range(100) for day in ages]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, rows):
    options = {"shards": 1, "replicas": 1, "storage_nodes": 1, "workers": 2}
    with LocalCluster(tmp_path_factory.mktemp("history"), {"build": {"event_budget": 200}}, **options) as cluster:
        with Client(cluster.url) as client:
            wait_until(lambda: client.get_status()["writes"]["available"], "a writable log")
            events = [dict(zip(("user_id", "item_id", "event_type", "timestamp"), row, strict=True)) for row in rows]
            for _ in range(2):  # Plain HTTP, because it never retries.
                url = f"{cluster.url}/v1/events?backfill=true"
                httpx.post(url, json=events, timeout=120, trust_env=False).raise_for_status()
                client.build()
        yield cluster


@pytest.fixture
def client(cluster):
    with Client(cluster.url) as client:
        yield client


def build_graph(client):
    client.build()
    status = client.get_status()
    return [status[name] for name in GRAPH_FIELDS]


def list_aggregates(cluster):
    def list_directories():
        directories = list(cluster.data_directory.glob("worker-*/files/*-aggregates"))
        return len({directory.name for directory in directories}) == 1 and directories

    return wait_until(list_directories, "the removal of the previous aggregates")


def test_status_reports_the_read_rows_and_the_retained_events(cluster, client, rows):
    events = create_events(*zip(*rows, strict=True))
    status = client.get_status()
    assert status["rows_read"]["count"] == 800
    assert status["rows_read"]["checksum"] == format_checksum(2 * int(hash_events(events).sum()))
    assert (status["event_count"], status["item_count"]) == (200, 2)
    assert status["retained_share"] == pytest.approx(0.25)
    assert "click: 200 events, median age 3.0 days, oldest 4.0 days" in run_cli("status", "--url", cluster.url).stdout


@pytest.mark.parametrize("is_damaged", [False, True])
def test_lost_or_damaged_aggregates_are_recomputed(cluster, client, is_damaged):
    expected = build_graph(client)
    for directory in list_aggregates(cluster):
        for path in directory.glob("*/*"):
            path.write_bytes(path.read_bytes()[::-1])
        if not is_damaged:
            shutil.rmtree(directory)
    assert build_graph(client) == expected


def test_deleted_user_leaves_the_aggregates_and_the_row_totals_stay(cluster, client):
    rows_read = client.get_status()["rows_read"]
    client.delete_users("user-17")
    client.build()
    assert client.get_status()["rows_read"] == rows_read
    paths = [path for directory in list_aggregates(cluster) for path in directory.glob("*/*")]
    user_ids = b"".join(unpack_arrays(Rows(**map_arrays(path)))[0]["user_ids.data"].tobytes() for path in paths)
    assert b"user-18" in user_ids and b"user-17" not in user_ids


def test_one_of_two_workers_is_reported_and_unused_while_its_disk_stalls(cluster, client):
    expected, directory = build_graph(client), cluster.data_directory / "worker-0"
    os.mkfifo(fifo_path := directory / "fifo")  # Opening it blocks until it has a reader.
    probe_path = fifo_path.replace(directory / "disk-probe")
    try:
        problem = "worker-0 is failing: disk has not finished a write for over 4 s"
        wait_until(lambda: problem in client.get_status()["problems"], "the report of the stall")

        def builds_without_worker():
            assert build_graph(client) == expected
            return not list(directory.glob(f"files/{client.get_status()['build']['build_id']}*"))

        wait_until(builds_without_worker, "a build after the worker's next heartbeat")
    finally:
        with probe_path.open("rb"):
            probe_path.unlink()


def test_higher_budget_restores_evicted_events(cluster, client):
    client.delete_users("user-17")
    path = cluster.data_directory / "config" / "controller-0.toml"
    write_config(path, override_config(load_config(path), build={"event_budget": 396, "freshness_deadline": "1ms"}))
    process_id = cluster.get_node("controller-0")["pid"]
    cluster.signal_node("controller-0", signal.SIGTERM)
    wait_until(lambda: cluster.get_node("controller-0")["pid"] != process_id, "the controller's restart")
    assert client.build()["event_count"] == 396
    assert (client.get_status()["retained_share"], client.get_status()["history_complete"]) == (1, True)
