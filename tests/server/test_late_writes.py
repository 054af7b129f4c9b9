"""A resumed server must not apply an old write, which could follow a later unhide or user deletion."""

import os
import signal
import time
from urllib.parse import urlsplit

import psutil
import pytest

from coengage import Client, UnavailableError
from coengage.log.write.writer import MAX_BATCH_AGE
from tests.support.child_processes import find_child
from tests.support.cluster import LocalCluster
from tests.support.http_socket import HttpSocket, encode_request

EVENT_REQUEST = encode_request("/v1/events", "POST", b'[{"user_id": "user", "item_id": "item"}]')


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("cluster"), shards=1, replicas=1, storage_nodes=1, workers=1) as cluster:
        yield cluster


def connect_to_server(cluster):
    return HttpSocket(urlsplit(cluster.endpoints[0]).port)


def find_ingest_process(cluster):
    return find_child(psutil.Process(cluster.get_node("server-0")["pid"]), "ingest_process")


def read_newest_offset(cluster):
    time.sleep(1)  # Several commit intervals.
    with connect_to_server(cluster) as connection:
        return connection.send_request("/v1/events", "POST", b"[]").decode_json()["offset"]


def test_write_whose_client_disconnected_during_a_pause_is_dropped(cluster):
    offset = read_newest_offset(cluster)
    cluster.signal_node("server-0", signal.SIGSTOP)
    with connect_to_server(cluster) as connection:
        connection.send_bytes(EVENT_REQUEST)
    with Client(cluster.endpoints, timeout=0.3) as client, pytest.raises(UnavailableError):
        client.send_events({"user_id": "user", "item_id": "other"})
    cluster.signal_node("server-0", signal.SIGCONT)
    assert read_newest_offset(cluster) == offset


def test_write_that_waited_for_a_paused_ingest_process_is_refused(cluster):
    offset, process_id = read_newest_offset(cluster), find_ingest_process(cluster).pid
    with connect_to_server(cluster) as connection:
        os.kill(process_id, signal.SIGSTOP)
        connection.send_bytes(EVENT_REQUEST)
        time.sleep(MAX_BATCH_AGE + 1)
        os.kill(process_id, signal.SIGCONT)
        assert connection.read_response().status == 503
        assert read_newest_offset(cluster) == offset
        connection.send_bytes(EVENT_REQUEST)
        assert connection.read_response().decode_json()["offset"] > offset


def test_killed_ingest_process_fails_its_writes_and_is_replaced(cluster):
    offset, process = read_newest_offset(cluster), find_ingest_process(cluster)
    with connect_to_server(cluster) as connection:
        process.suspend()
        connection.send_bytes(EVENT_REQUEST)
        with connect_to_server(cluster) as other_connection:
            assert other_connection.send_request("/healthz").status == 200
        process.kill()
        assert connection.read_response().status == 503
        connection.send_bytes(EVENT_REQUEST)
        assert connection.read_response().decode_json()["offset"] > offset
