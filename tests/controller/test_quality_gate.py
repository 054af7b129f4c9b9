"""Holding back a graph that is far from the served one."""

import asyncio
import json
import random
import signal
import time
from dataclasses import replace
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest
from playwright.sync_api import expect

from coengage import Client, CoengageError
from coengage.build.stages.quality import ListSample, compare_samples
from coengage.config import Config, parse_config
from coengage.core.manifest import GraphQuality
from coengage.core.write_ids import generate_write_id
from coengage.etcd.client import EtcdClient
from coengage.events.timestamps import get_time_ms
from coengage.publication.commands import read_status
from coengage.publication.records import BuildStatus, GraphFigures
from coengage.publication.store import BUILD_STATUS_KEY, encode_record
from coengage.roles.controller.quality_gate import QualityGate, get_max_published_age, list_deviations
from tests.support.browser import open_page, requires_chromium
from tests.support.cluster import LocalCluster, send_unhedged_events
from tests.support.delaying_proxy import DelayingProxy
from tests.support.publication_simulation import create_graph
from tests.support.waiting import wait_until

SERVED = replace(create_graph("served", 1, 0), event_count=400_000, user_count=10_000, item_count=4000)
NEWS_HOUR = GraphQuality(0.94, 2000, 0.6, 480)


@pytest.mark.parametrize(
    ("changes", "baseline", "expected_names"),
    [
        ({"quality": GraphQuality(0.2, 2000, 0.15, 1000)}, NEWS_HOUR, []),  # A day of a news site.
        ({"quality": GraphQuality(0.11, 2000, 0.0, 540)}, NEWS_HOUR, ["list_overlap", "validation_recall"]),
        ({"quality": GraphQuality(0.39, 2000, 0.0, 1300)}, GraphQuality(), ["validation_recall"]),
        ({"quality": GraphQuality(0.0, 50, 0.0, 50)}, NEWS_HOUR, []),
        ({"quality": GraphQuality(0.05, 2000, 0.0, 2000)}, GraphQuality(0.06, 2000, 0.002, 2000), []),
        ({"event_count": 500_000, "item_count": 8000}, NEWS_HOUR, ["item_count"]),
        ({"event_count": 4_000_000, "item_count": 40_000}, NEWS_HOUR, []),
        ({"event_count": 100_000}, NEWS_HOUR, ["event_count"]),
    ],
)
def test_only_large_and_significant_changes_are_deviations(changes, baseline, expected_names):
    graph, recent_graphs = replace(SERVED, **changes), [GraphFigures(1, 0, 0, 0, 0, baseline)]
    recent_graphs.append(GraphFigures(2, 0, 0, 0, 0, GraphQuality()))  # A refresh without new events.
    assert [text.split()[0] for text in list_deviations(SERVED, graph, recent_graphs)] == expected_names
    for served in replace(SERVED, event_count=1000), replace(SERVED, history_complete=False):
        assert list_deviations(served, graph, recent_graphs) == []


@pytest.mark.parametrize("item_count", [1000, 1_500_000])
def test_first_comparison_of_lists_suits_the_size_of_the_catalog(item_count):
    generator, users = np.random.default_rng(0), np.arange(2000, dtype=np.uint64)

    def create_sample(time_ms, first_item):
        lists = generator.integers(first_item, first_item + item_count, (2000, 50), np.uint64)
        return ListSample(users + time_ms * 2000, np.full(2000, time_ms), lists[:, 0], lists)

    served = create_sample(0, 1)
    for first_item, expected_names in (1, []), (1 + item_count, ["list_overlap"]):
        recent = create_sample(1, first_item)
        graph = replace(SERVED, quality=compare_samples(served, recent, served))
        assert [text.split()[0] for text in list_deviations(SERVED, graph, [])] == expected_names


@pytest.mark.parametrize(
    ("changes", "expected_names"),
    [
        ({"event_count": 1000, "user_count": 100, "item_count": 100, "quality": NEWS_HOUR}, []),
        ({"event_count": 100_000, "item_count": 8000}, ["item_count"]),
        ({"quality": GraphQuality(0.11, 2000, 0.0, 540)}, ["list_overlap", "validation_recall"]),
    ],
)
def test_incomplete_graph_is_exempt_only_from_the_minimum_sizes(changes, expected_names):
    graph, recent_graphs = replace(SERVED, history_complete=False, **changes), [GraphFigures(1, 0, 0, 0, 0, NEWS_HOUR)]
    assert [text.split()[0] for text in list_deviations(SERVED, graph, recent_graphs)] == expected_names


def test_hold_leaves_time_for_builds_and_never_makes_the_graph_stale():
    assert [get_max_published_age(Config(), seconds) for seconds in (60, 3600)] == [2.8 * 3600, 3600]
    assert get_max_published_age(parse_config({"serving": {"stale_after": "1h"}}), 60) == 0.7 * 3600


@pytest.mark.parametrize(
    ("retraction_offset", "published_age", "is_held"),
    [(0, 3600, True), (0, 3 * 3600, False), (50, 3600, False), (51, 3600, True)],
)
async def test_graph_passes_at_the_deadline_or_if_its_cut_has_a_retraction(retraction_offset, published_age, is_held):
    switch = Mock(is_shard_lost=False, retraction_offset=retraction_offset)
    loop = Mock(switch=switch, has_new_retraction=retraction_offset > 0, get_newest_age=lambda: published_age)
    loop.publication.current.graph = SERVED
    gate = QualityGate(Config(), None, None, loop)
    gate._has_large_import = AsyncMock(return_value=False)
    for started_at in None, time.time() - 7200:  # The controller's wall clock may step during the build.
        graph, status = replace(SERVED, log_offset=50, item_count=8000), BuildStatus(started_at=started_at)
        assert bool(await gate.decide_hold(graph, status)) == is_held


def generate_events(event_count):
    generator = random.Random(0)
    users = generator.choices(range(2000), k=event_count)
    return [{"user_id": user, "item_id": f"sku-{user % 10}-{generator.randrange(200)}"} for user in users]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    config = {"build": {"refresh_interval": "4s", "record_count": 1000}, "ranking": {"tune": False}}
    options = {"shards": 1, "replicas": 1, "storage_nodes": 1, "workers": 1}
    with LocalCluster(tmp_path_factory.mktemp("cluster"), config, **options) as cluster:
        with Client(cluster.url, timeout=60) as client:
            client.send_events(generate_events(60_000), backfill=True)
            client.build()
        yield cluster


@pytest.fixture
def client(cluster):
    with Client(cluster.url, timeout=60) as client:
        yield client


def send_wrong_events(client, backfill=False):
    """Double the number of items, and return the offset."""
    status = client.get_status()
    events = [
        {"user_id": index % 2000, "item_id": f"{status['version']}:{index}"} for index in range(status["item_count"])
    ]
    return send_unhedged_events(client, events, backfill=backfill)


def wait_for_hold(client, offset):
    wait_until(lambda: client.get_status()["build"]["hold"], "a held graph")
    status = client.get_status()
    assert status["log_offset"] < offset <= status["build"]["hold"]["graph"]["log_offset"]
    return status


def wait_for_publication(client, offset):
    def is_published():
        status = client.get_status()
        return status["log_offset"] >= offset and not status["build"]["hold"]

    wait_until(is_published, f"a version with {offset=}")


@requires_chromium
def test_held_graph_is_reported_until_its_events_are_retracted(cluster, client):
    status = wait_for_hold(client, offset := send_wrong_events(client))
    assert "item_count went from 2,000 to 4,000" in status["problems"][0]
    metrics = client.send_request("GET", "/metrics").decode()
    assert "coengage_graph_held 1.0" in metrics and "coengage_newest_graph_validation_recall 0.0" in metrics
    with open_page(cluster.url) as page:
        expect(page.locator("#problems")).to_contain_text("validation_recall is 0.0%")
        expect(page.locator("#graphs tr:first-child td")).to_contain_text(["held", "4K items", "lists", "0%2K users"])
        expect(page.locator("#graphs tr:nth-child(2) td")).to_contain_text([str(status["version"]), "2K items"])
    wait_for_publication(client, client.retract_events(first_offset=offset)["offset"])
    assert client.get_status()["event_checksum"] == status["event_checksum"]


def test_retraction_discards_the_held_graph(client):
    status = wait_for_hold(client, offset := send_wrong_events(client))
    retraction_offset = client.retract_events(first_offset=offset)["offset"]
    with pytest.raises(CoengageError, match="cannot publish"):
        client.publish_held_graph()
    wait_for_publication(client, retraction_offset)
    item_counts = {graph["item_count"] for graph in client.get_status()["build"]["recent_graphs"]}
    assert max(item_counts) == status["item_count"]


def test_operator_publishes_a_held_graph_or_requests_a_build(cluster, client):
    with pytest.raises(CoengageError, match="no graph is held back"):
        client.publish_held_graph()
    for command in "publish", "build":
        wait_for_hold(client, offset := send_wrong_events(client))
        assert cluster.run_command(command)["log_offset"] >= offset
        assert client.get_status()["build"]["hold"] is None


def test_copies_of_a_publish_request_succeed(cluster, client):
    wait_for_hold(client, offset := send_wrong_events(client))
    headers = {"Coengage-Write-ID": generate_write_id(get_time_ms() + 600_000)}
    with DelayingProxy(cluster.url) as proxy:
        for _ in range(2):
            status, body = proxy.send_request(("POST", "/v1/held-graph/publish", b"", headers))
            assert status == 200 and json.loads(body)["log_offset"] >= offset


def test_large_import_passes(client):
    wait_for_publication(client, send_wrong_events(client, backfill=True))


def test_hold_expires_despite_a_discard_and_a_new_leader(cluster, client):
    async def shorten_stored_hold():
        async with EtcdClient(cluster.config) as etcd:
            status = (await read_status(etcd)).build
            hold = replace(status.hold, max_published_age=client.get_status()["graph_age_seconds"])
            await etcd.put(BUILD_STATUS_KEY, encode_record(replace(status, hold=hold)))
            return hold

    first_hold = wait_for_hold(client, offset := send_wrong_events(client))["build"]["hold"]
    assert cluster.run_command("discard")["log_offset"] < offset
    hold = wait_for_hold(client, offset)["build"]["hold"]
    assert hold["graph"] != first_hold["graph"] and hold["expires_at"] == pytest.approx(first_hold["expires_at"], abs=1)
    cluster.signal_node("controller-0", signal.SIGSTOP)
    stored_hold = asyncio.run(shorten_stored_hold())
    cluster.signal_node("controller-0", signal.SIGKILL)
    wait_for_publication(client, offset)
    cut_times = [graph["cut_time_ms"] for graph in client.get_status()["build"]["recent_graphs"]]
    assert stored_hold.graph.cut_time_ms in cut_times
