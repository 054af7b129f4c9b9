"""Requests that a server must refuse, although their heads were acceptable."""

import os
import signal

import pytest

from coengage import Client
from tests.support.cluster import LocalCluster
from tests.support.http_socket import HttpSocket, encode_request
from tests.support.sample_events import generate_group_events
from tests.support.waiting import wait_until

ADMIN_KEY, OLD_KEY, NEW_KEY = (f"{name}-key-for-this-test-only" for name in ("admin", "old", "new"))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    config = {"security": {"api_keys": {"admin": [ADMIN_KEY], "read": [OLD_KEY]}}, "serving": {"processes": 1}}
    options = {"shards": 1, "replicas": 1, "storage_nodes": 1, "workers": 1}
    with LocalCluster(tmp_path_factory.mktemp("cluster"), config, **options) as cluster:
        with Client(cluster.url, api_key=ADMIN_KEY, timeout=60) as client:
            client.send_events(generate_group_events(), backfill=True)
            client.build()
        yield cluster


def send_request(cluster, key, *request):
    with HttpSocket(cluster.port) as connection:
        return connection.send_request(*request, headers=[f"Authorization: Bearer {key}"])


def test_key_that_is_revoked_during_a_request_is_refused_afterwards(cluster):
    request = encode_request("/v1/recommendations", "POST", b'{"user_id": 1}', [f"Authorization: Bearer {OLD_KEY}"])
    with HttpSocket(cluster.port) as connection:
        connection.send_bytes(encode_request("/healthz") + request[:-2])
        assert connection.read_response().status == 200
        for path in (cluster.data_directory.parent / "config.toml", cluster.data_directory / "config/server-0.toml"):
            path.write_text(path.read_text().replace(OLD_KEY, NEW_KEY))
        os.kill(cluster.get_node("server-0")["pid"], signal.SIGHUP)
        wait_until(lambda: send_request(cluster, OLD_KEY, "/v1/status").status == 401, "the reload")
        connection.send_bytes(request[-2:])
        assert connection.read_response().status == 200  # It was admitted before the reload.
        connection.send_bytes(request)
        assert connection.read_response().status == 401


@pytest.mark.parametrize("target", ["/v1/retractions?dry_run=true", "/v1/rollback?dry_run=true"])
def test_write_with_an_unknown_query_is_refused(cluster, target):
    assert send_request(cluster, ADMIN_KEY, target, "POST", b'{"first_offset": 1}').status == 400
    assert send_request(cluster, ADMIN_KEY, "/v1/retractions").decode_json() == {"retractions": []}
