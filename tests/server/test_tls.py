"""TLS on a real request process, where kernels and Python use each session in turn."""

import contextlib
import functools
import json
import os
import socket
import ssl
import threading
import time

import pytest

from coengage.roles.server.http.tls import HandshakeThread
from coengage.roles.server.versions.routes import ShardRoute
from coengage.transport.credentials import write_credentials
from coengage.transport.security import TlsFiles, create_tls_context
from tests.support.http_socket import HttpSocket, encode_request
from tests.support.request_processes import start_server
from tests.support.serving_files import generate_graph, write_graph

TARGET = "/v1/recommendations?user_id=user-1"


@pytest.fixture(scope="module")
def tls_files(tmp_path_factory):
    write_credentials(directory := tmp_path_factory.mktemp("tls") / "secrets", ["127.0.0.1"])
    return TlsFiles.from_directory(directory)


@pytest.fixture(scope="module")
def servers(tmp_path_factory, tls_files):
    directory = tmp_path_factory.mktemp("graph")
    manifest = write_graph(generate_graph(1, item_count=1500), directory, shard_count=1)
    security = {"tls_certificate": tls_files.certificate, "tls_key": tls_files.key}
    with start_server(directory / "tls", security=security) as encrypted, start_server(directory / "plain") as plain:
        for server in (encrypted, plain):
            server.set_routes({1: [ShardRoute()]})
            server.load_version(1, manifest, directory)
            server.set_state()
        yield encrypted, plain


@pytest.fixture(params=[ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3], ids=["1.2", "1.3"])
def connect(servers, tls_files, request):
    """Return a function that opens a connection which the kernels serve."""
    context = create_tls_context(tls_files, is_server=False)
    context.minimum_version = context.maximum_version = request.param

    def open_connection():
        connection = stack.enter_context(HttpSocket(servers[0].port, context))
        assert [connection.send_request(f"{TARGET}&count=1").status for _ in range(3)] == [200] * 3
        return connection

    with contextlib.ExitStack() as stack:
        yield open_connection


def test_responses_equal_those_of_plain_http(servers, connect):
    long_body = json.dumps({"user_id": "user-1", "exclude_items": [f"item-{number}" for number in range(0, 8000, 2)]})
    connection = connect()
    for request in [
        (TARGET,),
        (f"{TARGET}&count=1000",),
        ("/?chunk_count=3",),
        ("/v1/recommendations", "POST", long_body.encode()),
    ]:
        expected_body = servers[1].send_request(*request).body
        assert [connection.send_request(*request).body for _ in range(5)] == [expected_body] * 5


def test_responses_stay_intact_when_the_socket_buffer_fills(servers, connect):
    targets = [f"/v1/recommendations?user_id=user-{number}&count=500" for number in range(50)]
    expected_bodies, connection = [servers[1].send_request(target).body for target in targets], connect()
    initial_count, request_count = servers[0].metrics.read_totals().responses[200], 0
    # The server stops reading once its socket buffer is full.
    while request_count - (servers[0].metrics.read_totals().responses[200] - initial_count) < 10 * len(targets):
        connection.send_bytes(b"".join(map(encode_request, targets)))
        request_count += len(targets)
        time.sleep(0.01)
    for index in range(request_count):
        assert connection.read_response().body == expected_bodies[index % len(targets)]


@pytest.mark.parametrize(
    "data", [b"\x17\x03\x03\x00\x20" + bytes(32), b"\x17\x03\x03\x00\x20", b"GET / HTTP/1.1\r\n\r\n"]
)
def test_an_invalid_record_ends_only_its_own_connection(connect, data):
    damaged, intact = connect(), connect()
    with socket.socket(fileno=os.dup(damaged.socket.fileno())) as raw_socket:
        raw_socket.settimeout(60)
        raw_socket.sendall(data)
        assert intact.send_request(f"{TARGET}&count=1").status == intact.send_request("/").status == 200
        with contextlib.suppress(ConnectionError):
            raw_socket.shutdown(socket.SHUT_WR)
            while raw_socket.recv(1000):
                pass
    assert intact.send_request(TARGET).status == 200


def test_close_notify_is_answered(connect):
    connection = connect()
    connection.socket.settimeout(30)  # Shorter than `serving.idle_timeout`.
    assert connection.socket.unwrap().recv(1) == b""


def test_begun_handshakes_go_first_and_then_the_newest():
    handshakes, may_start, names = HandshakeThread(), threading.Event(), []
    handshakes._executor.submit(may_start.wait)
    for name in ("old", "begun", "new"):
        handshakes.submit_step(functools.partial(names.append, name), is_first=name != "begun")
    may_start.set()
    handshakes._executor.shutdown()
    assert names == ["begun", "new", "old"]
