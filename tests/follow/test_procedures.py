"""The procedures of docs/followers.md, on whole clusters that are 80 ms apart."""

import contextlib
import itertools
import json
import signal
import ssl
import subprocess
import threading
import time
import urllib.error
import urllib.request

import pytest

from coengage import Client, UnavailableError
from tests.support.cluster import LocalCluster, run_cli
from tests.support.sample_events import generate_group_events
from tests.support.slow_link import SlowLink
from tests.support.waiting import wait_until

KEY = "admin-key-0123456789abcdef"
SIZE = {"shards": 1, "replicas": 1, "storage_nodes": 1, "workers": 1}
TIMEOUT = 300  # A node may have to compile its kernels.
USER = "user-0-0"


@pytest.fixture(scope="module")
def certificate(tmp_path_factory):
    path = tmp_path_factory.mktemp("tls") / "server.crt"
    options = "-x509 -newkey rsa:2048 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1"
    subprocess.run(["openssl", "req", *options.split(), "-out", path, "-keyout", path.with_suffix(".key")], check=True)
    return path


def create_cluster(directory, certificate, primary_url=None, **sections):
    key_path = certificate.with_suffix(".key")
    security = {"api_keys": {"admin": [KEY]}, "tls_certificate": str(certificate), "tls_key": str(key_path)}
    if primary_url:
        security |= {"follow_api_key": KEY, "follow_ca_file": str(certificate)}
        sections["log"] = {"follow": primary_url}
    return LocalCluster(directory, {"security": security, **sections}, **SIZE)


def connect(certificate, *clusters, timeout=TIMEOUT):
    urls = [url for cluster in clusters for url in cluster.endpoints]
    return Client(urls, api_key=KEY, ca_file=certificate, timeout=timeout)


def run_promote(cluster, certificate, *options):
    result = run_cli("promote", *options, "--url", cluster.url, "--api-key", KEY, "--ca-file", certificate, "--json")
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout), result.stderr


def read_problem(cluster, certificate, target):
    request = urllib.request.Request(cluster.url + target, headers={"Authorization": f"Bearer {KEY}"})
    with pytest.raises(urllib.error.HTTPError) as refusal:
        urllib.request.urlopen(request, context=ssl.create_default_context(cafile=certificate))
    with refusal.value as response:
        return json.load(response)


def list_saved_items(client, user_id):
    item_ids, page = set(), {"next_offset": 0}
    while page["next_offset"] is not None:
        body = json.dumps({"user_id": user_id, "after_offset": page["next_offset"]}).encode()
        page = json.loads(client.send_request("POST", "/v1/users/export", body))
        item_ids.update(event["item_id"] for event in page["events"])
    return item_ids


def wait_for_retirement(client):
    """Return `site.follow` of the new primary."""

    def read_final_state():
        return (follow := client.get_status()["site"]["follow"])["phase"] == "promoted" and follow

    return wait_until(read_final_state, "the old primary's retirement", TIMEOUT)


def is_current(response):
    return not response.pool_degraded


def wait_for_response(client, predicate, description):
    return wait_until(lambda: predicate(response := client.recommend(USER)) and response, description, TIMEOUT)


@contextlib.contextmanager
def run_traffic(client):
    """Yield the acknowledged items and the versions of the reads. A failed call fails the test."""
    items, versions, errors, is_stopped = [], [], [], threading.Event()

    def write_item(number):
        client.send_events([{"user_id": "writer", "item_id": f"new-{number}"}])
        client.hide_items([f"new-{number}"])
        items.append(f"new-{number}")

    def repeat_call(call):
        try:
            for number in itertools.takewhile(lambda _: not is_stopped.wait(0.02), itertools.count()):
                call(number)
        except Exception as error:
            errors.append(error)

    calls = write_item, lambda _: versions.append(client.recommend(USER).version)
    threads = [threading.Thread(target=repeat_call, args=[call]) for call in calls]
    for thread in threads:
        thread.start()
    try:
        yield items, versions
    finally:
        is_stopped.set()
        for thread in threads:
            thread.join()
    assert errors == []


def test_comparison_upgrade_failover_and_return(tmp_path, certificate):
    with contextlib.ExitStack() as stack:
        first = stack.enter_context(create_cluster(tmp_path / "first", certificate))
        first_client = stack.enter_context(connect(certificate, first))
        first_client.send_events(generate_group_events(), backfill=True)
        first_client.send_events([{"user_id": "deleted", "item_id": "sku-0-1"}])
        first_status = first_client.build()

        # An A/B test: the follower has the same events, and its own settings.
        link = stack.enter_context(SlowLink(first.url))
        weights = {"click": 1.0, "like": 9.0, "share": 3.0, "purchase": 4.0}
        second = stack.enter_context(
            create_cluster(tmp_path / "second", certificate, link.url, events={"weights": weights})
        )
        second_client = stack.enter_context(connect(certificate, second))
        hidden_item = wait_for_response(second_client, is_current, "a follower").items[0]
        assert second_client.get_status()["event_checksum"] == first_client.get_status()["event_checksum"]
        assert json.loads(second_client.send_request("GET", "/v1/export"))["event_weights"] == weights
        with connect(certificate, second, timeout=1) as client, pytest.raises(UnavailableError):
            client.send_events([{"user_id": "refused", "item_id": "refused"}])
        first_client.hide_items([hidden_item])
        wait_for_response(second_client, lambda response: hidden_item not in response.items, "the copied hide")
        wait_until(lambda: second_client.build()["version"] > first_status["version"], "a higher version", TIMEOUT)

        # An upgrade: a client of both clusters stays on the primary, and then moves without a failed call.
        client = stack.enter_context(connect(certificate, second, first))
        client.get_status()
        with run_traffic(client) as (items, versions):
            wait_until(lambda: len(items) > 5 and len(versions) > 20, "the traffic", TIMEOUT)
            second.signal_node("controller-0", signal.SIGKILL)
            old_versions = set(versions)
            first_client.delete_users(["deleted"])
            result, _ = run_promote(second, certificate)
            item_count = len(items)
            wait_until(lambda: len(items) > item_count + 5 and versions[-1] >= result["version"], "new calls", TIMEOUT)
        assert old_versions == {first_status["version"]}
        assert versions == sorted(versions)
        assert not wait_for_retirement(second_client)["has_missing_writes"]
        assert list_saved_items(second_client, "writer") == set(items)
        assert list_saved_items(second_client, "deleted") == list_saved_items(second_client, "refused") == set()
        assert set(second_client.list_hidden_items()) == {hidden_item, *items}
        wait_until(lambda: first_client.get_status()["pool_lag_seconds"] is None, "the end of the reads", TIMEOUT)
        problem = read_problem(first, certificate, f"/v1/recommendations?user_id={USER}&min_version=1")
        assert (problem["type"], problem["successor"]) == ("urn:coengage:not-primary", second.url)
        assert not first_client.get_status()["writes"]["available"]
        first.stop()

        # The way back is a new follower. Without its link, it is flagged and then stale, until it has caught up.
        link = stack.enter_context(SlowLink(second.url))
        third = create_cluster(tmp_path / "third", certificate, link.url, serving={"stale_after": "3s"})
        third_client = stack.enter_context(connect(certificate, stack.enter_context(third)))
        hidden_item = wait_for_response(third_client, is_current, "a follower").items[0]
        link.is_cut, cut_time = True, time.time()
        second_client.hide_items([hidden_item])
        time.sleep(1.1)  # Longer than serving.pool_max_lag.
        assert third_client.recommend(USER).pool_degraded
        time.sleep(2)
        third_client.build()
        response, status = third_client.recommend(USER), third_client.get_status()
        assert (response.stale, response.pool_degraded, status["cut_time_ms"] <= 1000 * cut_time) == (True,) * 3
        assert any("copy of the primary's log is late" in problem for problem in status["problems"])
        link.is_cut = False
        assert hidden_item not in wait_for_response(third_client, is_current, "the catch-up").items

        # A failover: the primary is cut off, and has a write that the follower lacks.
        link.is_cut = True
        second_client.send_events([{"user_id": "stranded", "item_id": "tent"}])
        old_version = second_client.recommend(USER).version
        result, messages = run_promote(third, certificate, "--force")
        assert "may be missing" in messages
        assert "has not confirmed the promotion" in messages
        assert third_client.recommend(USER).version > old_version
        third_client.send_events([{"user_id": "writer", "item_id": "last"}])
        assert list_saved_items(third_client, "writer") == {*items, "last"}
        assert any("may still accept writes" in problem for problem in third_client.get_status()["problems"])
        link.is_cut = False
        assert wait_for_retirement(third_client)["has_missing_writes"]
        assert any(
            "only the old primary has its writes" in problem for problem in third_client.get_status()["problems"]
        )
        assert second_client.get_status()["site"]["successor"] == third.url
        assert list_saved_items(second_client, "stranded") == {"tent"}
        assert KEY not in json.dumps(third_client.get_status())
    assert not any(KEY.encode() in path.read_bytes() for path in tmp_path.glob("*/data/logs/*"))
