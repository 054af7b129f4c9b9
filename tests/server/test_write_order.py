"""No earlier write undoes a confirmed one, whether it waited in a proxy or in a server's socket."""

import json
import multiprocessing
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from urllib.parse import urlsplit

import pytest

from coengage import Client, CoengageError
from coengage.core.write_ids import generate_write_id
from tests.support.clocks import shift_clock
from tests.support.cluster import LocalCluster
from tests.support.delaying_proxy import DelayingProxy
from tests.support.http_socket import HttpSocket, encode_request
from tests.support.sample_events import generate_group_events

TIMEOUT = 60


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("cluster"), shards=1, replicas=2, storage_nodes=1, workers=1) as cluster:
        for url in cluster.endpoints:  # Loads the kernels of each kind of write.
            with Client(url, timeout=TIMEOUT) as client:
                client.send_events({"user_id": "first", "item_id": "first"})
                client.upsert_items([{"item_id": "first", "price": "old"}])
                client.hide_items("first")
                client.delete_users("nobody")
        yield cluster


@pytest.fixture
def proxy(cluster):
    with DelayingProxy(cluster.endpoints[0]) as proxy:
        yield proxy


@pytest.fixture
def client(proxy):
    with Client(proxy.url, timeout=TIMEOUT) as client:
        yield client


def export_user(client, user_id):
    body = client.send_request("POST", "/v1/users/export", json.dumps({"user_id": user_id}).encode())
    return json.loads(body)["events"]


def test_first_attempt_does_not_undo_the_next_upsert(proxy, client):
    proxy.delay_request("/v1/items")
    for price in "old", "new":
        client.upsert_items([{"item_id": "retried", "price": price}])
    proxy.deliver_request()
    assert client.get_item("retried").attributes == {"price": ["new"]}


def test_first_attempt_does_not_undo_the_next_hide(proxy, client):
    proxy.delay_request("/v1/items/unhide")
    client.unhide_items("retried")
    client.hide_items("retried")
    proxy.deliver_request()
    assert client.get_item("retried").hidden


@pytest.mark.filterwarnings("ignore:.*fork")
@pytest.mark.parametrize("outcome", ["success", "failure", "failure in a forked process"])
def test_late_deletion_does_not_erase_the_next_event(proxy, outcome):
    def fail_deletion():
        with pytest.raises(CoengageError):
            client.delete_users(outcome)

    with Client(proxy.url, timeout=TIMEOUT) as client:
        proxy.delay_request("/v1/users/delete", fails_call=outcome != "success")
        if outcome == "success":
            client.delete_users(outcome)
        elif outcome == "failure":
            fail_deletion()
        else:
            (child := multiprocessing.get_context("fork").Process(target=fail_deletion)).start()
            child.join()
            assert child.exitcode == 0
        client.send_events({"user_id": outcome, "item_id": "item"})
        proxy.deliver_request()
        assert len(export_user(client, outcome)) == 1


def test_failed_deletion_does_not_erase_the_next_event_with_the_callers_timestamp(proxy, client):
    proxy.delay_request("/v1/users/delete", fails_call=True)
    with pytest.raises(CoengageError):
        client.delete_users("dated")
    time.sleep(0.5)  # Longer than the error of the cluster's time.
    event = {"user_id": "dated", "item_id": "item", "timestamp": int(1000 * time.time())}
    assert proxy.deliver_request() == 200
    client.send_events(event)
    assert len(export_user(client, "dated")) == 1


def test_import_has_no_copy_above_its_offset(proxy, client):
    proxy.delay_request("/v1/events")
    result = client.send_events({"user_id": "imported", "item_id": "item"}, backfill=True)
    proxy.deliver_request()
    assert [event["offset"] for event in export_user(client, "imported")] == [result.offset]


def test_copies_of_a_build_request_have_one_id(proxy):
    headers = {"Coengage-Write-ID": f"{int(1000 * (time.time() + 600)):015d}-0123456789abcdef"}
    replies = [proxy.send_request(("POST", "/v1/builds", b"", headers)) for _ in range(2)]
    assert replies[0][0] == 202 and replies[1] == replies[0]


def test_copies_of_a_rollback_return_one_version(proxy, client):
    client.send_events(generate_group_events(), backfill=True)
    client.build()
    client.send_events({"user_id": "second", "item_id": "second"})
    version = client.build()["version"]
    headers = {"Coengage-Write-ID": generate_write_id(int(1000 * (time.time() + 600)))}
    replies = [proxy.send_request(("POST", "/v1/rollback", b"", headers)) for _ in range(2)]
    assert replies[0][0] == 200 and replies[1] == replies[0]
    assert json.loads(replies[0][1])["version"] > version
    for _ in range(2):
        client.rollback()
    assert proxy.send_request(("POST", "/v1/rollback", b"", headers)) == replies[0]
    for item_id in "third", "fourth":
        client.send_events({"user_id": "second", "item_id": item_id})
        client.build()
    assert proxy.send_request(("POST", "/v1/rollback", b"", headers)) == replies[0]
    assert proxy.send_request(("POST", "/v1/held-graph/discard", b"", headers))[0] == 409


def test_write_id_of_another_path_is_refused(proxy):
    headers = {"Coengage-Write-ID": generate_write_id(int(1000 * (time.time() + 600)))}
    hide = "POST", "/v1/items/hide", b'{"item_ids": ["reused"]}', headers
    reply = proxy.send_request(hide)
    for path, body in ("/v1/items/unhide", hide[2]), ("/v1/users/delete", b'{"user_ids": ["a"]}'), ("/v1/builds", b""):
        status, problem = proxy.send_request(("POST", path, body, headers))
        assert status == 400 and b"/v1/items/hide" in problem
    assert reply[0] == 200 and proxy.send_request(hide) == reply


def test_call_time_in_seconds_is_refused(proxy):
    headers = {"Coengage-Call-Time": str(int(time.time()))}
    status, body = proxy.send_request(("POST", "/v1/users/delete", b'{"user_ids": ["nobody"]}', headers))
    assert status == 400 and b"Unix milliseconds" in body


@pytest.mark.parametrize(("write_id", "status"), [("1", 400), (f"{10**12:015d}-{0:016d}", 503)])
def test_malformed_or_expired_write_id_is_refused(proxy, write_id, status):
    request = "POST", "/v1/items/hide", b'{"item_ids": ["other"]}', {"Coengage-Write-ID": write_id}
    assert proxy.send_request(request)[0] == status


@pytest.mark.parametrize("is_full_distribution", [True, False])
@pytest.mark.parametrize("clock_error", [-3600, 3600])
def test_client_dates_events_by_the_clusters_clock(client, monkeypatch, clock_error, is_full_distribution):
    user_id, start_time = f"returning-{clock_error}-{is_full_distribution}", time.time()
    with monkeypatch.context() as patch:
        patch.setattr("coengage.client.async_client.IS_FULL_DISTRIBUTION", is_full_distribution)
        shift_clock(patch, clock_error)
        client.delete_users(user_id)
        client.send_events({"user_id": user_id, "item_id": "item"})
    (timestamp,) = {event["timestamp"] for event in export_user(client, user_id)}
    assert timestamp / 1000 == pytest.approx(start_time, abs=600)


@contextmanager
def delay_in_paused_server(cluster, path, body):
    """The request reaches the host of server-1 before the block, and its client keeps waiting."""
    with HttpSocket(urlsplit(cluster.endpoints[1]).port) as connection, ThreadPoolExecutor() as executor:
        cluster.signal_node("server-1", signal.SIGSTOP)
        try:
            response = executor.submit(connection.send_request, path, "POST", json.dumps(body).encode())
            time.sleep(1.5)
            yield
        finally:
            cluster.signal_node("server-1", signal.SIGCONT)
        assert response.result().status in (200, 503)


@pytest.mark.parametrize("other_count", [0, 50_000])  # The second body exceeds the socket's receive buffer.
def test_upsert_in_a_paused_server_does_not_undo_a_later_one(cluster, client, other_count):
    item_id = f"paused-{other_count}"
    rows = [{"item_id": key, "price": "old"} for key in (item_id, *range(other_count))]
    with delay_in_paused_server(cluster, "/v1/items", rows):
        client.upsert_items([{"item_id": item_id, "price": "new"}])
    assert client.get_item(item_id).attributes == {"price": ["new"]}


def test_unhide_in_a_paused_server_does_not_undo_a_later_hide(cluster, client):
    with delay_in_paused_server(cluster, "/v1/items/unhide", {"item_ids": ["paused"]}):
        client.hide_items("paused")
    assert client.get_item("paused").hidden


def test_retraction_in_a_paused_server_covers_no_later_event(cluster, client):
    with delay_in_paused_server(cluster, "/v1/retractions", {"first_offset": client.get_status()["newest_offset"] + 1}):
        offset = client.send_events({"user_id": "later", "item_id": "item"}).offset
    assert not [entry for entry in client.list_retractions() if entry["events"]["last_offset"] >= offset]


def test_client_can_half_close_after_a_write(cluster):
    def send_hide():
        with HttpSocket(urlsplit(cluster.endpoints[0]).port) as connection:
            # MSG_MORE makes the request and its end arrive together.
            connection.send_bytes(encode_request("/v1/items/hide", "POST", b'{"item_ids": ["half"]}'), socket.MSG_MORE)
            connection.socket.shutdown(socket.SHUT_WR)
            return connection.read_response().status

    statuses = (send_hide() for _ in range(20))  # A server that stalls at that moment asks for a retry.
    assert next(status for status in statuses if status != 503) == 200
