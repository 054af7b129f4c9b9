"""The HTTP behavior of a request process. The main process is replaced by echo handlers."""

import contextlib
import gzip
import select
import socket
import subprocess

import psutil
import pytest

from coengage.events.schema import MAX_BODY_BYTES
from coengage.transport.credentials import write_credentials
from coengage.transport.security import TlsFiles, create_tls_context
from tests.support.http_socket import HttpSocket, encode_request
from tests.support.request_processes import STREAM_CHUNK, start_server
from tests.support.waiting import wait_until

MAX_CONNECTIONS = 20


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    directory = tmp_path_factory.mktemp("server")
    with start_server(directory, serving={"client_timeout": "1s"}) as server:
        yield server


@pytest.fixture
def connection(server):
    with HttpSocket(server.port) as connection:
        yield connection


def test_target_and_body_reach_the_main_process_unchanged(connection):
    target, body = "/v1/events?d=%20+e", STREAM_CHUNK * (MAX_BODY_BYTES // len(STREAM_CHUNK))
    response = connection.send_request(target, "POST", body)
    assert response.headers["x-target"] == target
    assert response.body == body


def test_pipelined_responses_keep_their_order_after_a_half_close(connection):
    requests = [
        encode_request("/?chunk_count=3"),
        encode_request("/v1/recommendations?user_id=a"),
        encode_request("/v1/recommendations"),
        encode_request("/", "GET", b"body"),
    ]
    connection.send_bytes(b"".join(requests) * 100)
    connection.socket.shutdown(socket.SHUT_WR)
    for _ in range(100):
        responses = [connection.read_response() for _ in requests]
        assert [response.status for response in responses] == [200, 503, 400, 200]
        assert (responses[0].body, responses[3].body) == (STREAM_CHUNK * 3, b"body")
    assert connection.reader.read() == b""


def test_a_head_response_has_no_body(connection):
    assert connection.send_request("/", "HEAD").status == 200
    assert connection.send_request("/?chunk_count=2", "HEAD").headers["content-length"] == str(2 * len(STREAM_CHUNK))
    assert connection.send_request("/v1/recommendations?user_id=a", "HEAD").status == 503
    refusal = connection.send_request("/v1/events", "HEAD")
    assert (refusal.status, refusal.headers["allow"]) == (405, "POST")
    assert connection.send_request("/v1/events", "POST", b"next").body == b"next"


def test_continue_follows_the_earlier_responses(connection):
    head = encode_request("/v1/events", "POST", headers=["Expect: 100-continue", "Content-Length: 4"])
    connection.send_bytes(encode_request("/v1/events", "POST", b"first") + head)
    assert connection.read_response().body == b"first"
    assert connection.read_response(has_body=False).status == 100
    connection.send_bytes(b"next")
    assert connection.read_response().body == b"next"


@pytest.mark.parametrize("ending", [b"HTTP/1.0\r\n\r\n", b"HTTP/1.1\r\nConnection: close\r\n\r\n"])
def test_a_request_without_keep_alive_closes_the_connection(connection, ending):
    connection.send_bytes(b"GET /?chunk_count=2 " + ending)
    response = connection.read_response()
    assert (response.headers["connection"], response.body) == ("close", STREAM_CHUNK * 2)
    assert connection.reader.read() == b""


def test_http_1_0_gets_no_continue(connection):
    connection.send_bytes(b"POST /v1/events HTTP/1.0\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\na")
    assert connection.read_response().body == b"a"


@pytest.mark.parametrize(
    ("encoding", "body", "expected_status"),
    [
        ("gzip", gzip.compress(b"events"), 200),
        ("gzip", gzip.compress(b"events")[:-1], 400),
        ("gzip", gzip.compress(b"events") * 2, 400),
        ("gzip", b"events", 400),
        ("gzip", gzip.compress(bytes(MAX_BODY_BYTES + 1)), 413),
        ("br", b"events", 415),
    ],
    ids=["valid", "truncated", "two members", "plain", "oversized", "unsupported"],
)
def test_a_body_is_decompressed_whole_or_refused(connection, encoding, body, expected_status):
    response = connection.send_request("/v1/events", "POST", body, [f"Content-Encoding: {encoding}"])
    assert (response.status, response.body == b"events") == (expected_status, expected_status == 200)


def test_an_oversized_body_is_refused_before_and_while_it_is_sent(server):
    assert server.send_request("/v1/events", "POST", headers=[f"Content-Length: {MAX_BODY_BYTES + 1}"]).status == 413
    assert server.send_request("/v1/events", "POST", bytes(MAX_BODY_BYTES + 1)).status == 413
    with HttpSocket(server.port) as connection:
        connection.send_bytes(encode_request("/v1/recommendations", "POST", headers=["Transfer-Encoding: chunked"]))
        connection.send_bytes(b"400000\r\n" + bytes(4 << 20))
        response = connection.read_response()
    assert response.headers["content-type"] == "application/problem+json"
    assert response.decode_json()["status"] == 413


@pytest.mark.parametrize(
    "prefix", [b"GET / HTTP/1.1\r\nA: ", b"POST /v1/events HTTP/1.1\r\nContent-Length: 9999\r\n\r\n"]
)
def test_a_slow_sender_is_refused(connection, prefix):
    connection.send_bytes(prefix)
    while not select.select([connection.socket], [], [], 0.1)[0]:
        connection.send_bytes(b"a")
    assert connection.read_response().status == 408


def test_a_client_that_does_not_read_is_disconnected(server, connection):
    def is_established():
        ports = server.port, connection.socket.getsockname()[1]
        sockets = psutil.net_connections("tcp4")
        return any(item.status == "ESTABLISHED" and (item.laddr.port, item.raddr.port) == ports for item in sockets)

    connection.send_bytes(encode_request("/?chunk_count=10000"))
    assert connection.read_response(has_body=False).status == 200
    wait_until(lambda: not is_established(), "the server to close the connection")


def test_connections_past_the_limit_are_refused_while_none_is_idle(tmp_path):
    with start_server(tmp_path, serving={"client_timeout": "1h", "max_connections": MAX_CONNECTIONS}) as server:
        with contextlib.ExitStack() as stack:
            for _ in range(MAX_CONNECTIONS):
                assert stack.enter_context(HttpSocket(server.port)).send_request("/").status == 200
            assert "max_connections" in server.send_request("/").decode_json()["detail"]
        wait_until(lambda: server.send_request("/").status == 200, "a free connection")


def test_a_connection_past_the_limit_evicts_the_longest_idle_one(tmp_path):
    settings = {"client_timeout": "1s", "max_connections": 2}
    with start_server(tmp_path, serving=settings) as server, HttpSocket(server.port) as oldest:
        assert oldest.send_request("/").status == 200
        with HttpSocket(server.port) as newer:
            assert newer.send_request("/").status == 200
            wait_until(lambda: server.send_request("/").status == 200, "an eviction")
            assert oldest.reader.read() == b""


def test_idle_connections_beyond_the_descriptor_limit_leave_others_a_refusal(tmp_path, monkeypatch):
    start_process = subprocess.Popen
    monkeypatch.setattr(
        subprocess, "Popen", lambda command, **options: start_process(["prlimit", "--nofile=400", *command], **options)
    )
    with start_server(tmp_path, serving={"client_timeout": "1h"}) as server:
        with contextlib.ExitStack() as stack:
            sockets = [stack.enter_context(HttpSocket(server.port)).socket for _ in range(600)]
            excess_count = len(sockets) - (400 - 192)
            wait_until(lambda: len(select.select(sockets, [], [], 0)[0]) >= excess_count, "the refusals of the excess")
            refusal = server.send_request("/")
            assert refusal.status == 503 and "ulimit -n" in refusal.decode_json()["detail"]
        wait_until(lambda: server.send_request("/").status == 200, "a free connection")


def test_a_draining_server_announces_each_close_and_refuses_new_connections(tmp_path):
    target = "/v1/recommendations?user_id=a"
    with start_server(tmp_path) as server, HttpSocket(server.port) as active, HttpSocket(server.port) as idle:
        assert idle.send_request(target).headers["connection"] is None
        draining = server.start_draining()
        while active.send_request(target).headers["connection"] != "close":
            pass
        assert active.reader.read() == b""
        with pytest.raises(ConnectionRefusedError):
            HttpSocket(server.port)
        assert idle.reader.read() == b""
        draining.result()


def test_api_keys_are_enforced_over_tls(tmp_path):
    write_credentials(tmp_path / "secrets", ["127.0.0.1"])
    files = TlsFiles.from_directory(tmp_path / "secrets")
    keys = {scope: [f"{scope}-0123456789abcdef"] for scope in ("read", "write", "admin")}
    expected_statuses = {  # Without a key, then with an unknown, a read, a write and an admin key.
        "GET /healthz": [200, 200, 200, 200, 200],
        "OPTIONS /readyz": [200, 200, 200, 200, 200],
        "GET /v1/export/files/a": [401, 401, 403, 403, 200],
        "GET /v1/status": [401, 401, 200, 200, 200],
        "GET /v1/recommendations?user_id=a": [401, 401, 503, 403, 503],
        "POST /v1/events": [401, 401, 403, 200, 200],
        "POST /v1/builds": [401, 401, 403, 403, 200],
        "POST /healthz/../v1/builds": [401, 401, 404, 404, 404],
    }
    headers = [[], ["Authorization: Bearer x"], *([f"Authorization: bearer {key}"] for (key,) in keys.values())]
    security = {"api_keys": keys, "tls_certificate": files.certificate, "tls_key": files.key}
    with start_server(tmp_path, security=security) as server:
        for request_line, statuses in expected_statuses.items():
            method, target = request_line.split()
            for request_headers, status in zip(headers, statuses, strict=True):
                with HttpSocket(server.port, create_tls_context(files, is_server=False)) as connection:
                    assert connection.send_request(target, method, headers=request_headers).status == status
        with HttpSocket(server.port, create_tls_context(files, is_server=False)) as connection:
            responses = [connection.send_request("/v1/events", "POST", b"[]", headers[key]) for key in (3, 3, 3, 2)]
            assert [response.status for response in responses] == [200, 200, 200, 403]  # The form has the key.


def test_writes_with_a_repeated_head_keep_their_bodies_request_ids_and_order(connection):
    def encode_write(index):
        return encode_request("/v1/events", "POST", b"%d" % 10**index, [f"X-Request-ID: r{index}", f"Trace: {index}"])

    def check_response(index):
        response = connection.read_response()
        assert (response.body, response.headers["x-request-id"]) == (b"%d" % 10**index, f"r{index}")

    for index in range(12):
        connection.send_bytes(encode_write(index))
        check_response(index)
    data = b"".join(map(encode_write, range(4)))
    for part in data[: len(encode_write(0))], data[len(encode_write(0)) : -1], data[-1:]:
        connection.send_bytes(part)
    for index in range(4):
        check_response(index)


@pytest.mark.parametrize(
    ("headers", "expected_status"),
    [
        (["Origin: http://localhost:8400"], 200),
        (["User-Agent: Mozilla/5.0"], 200),
        (["Origin: https://localhost.example"], 403),
        (["Origin: null"], 403),
        (["User-Agent: Mozilla/5.0", "Host: other.example"], 403),
    ],
)
def test_without_keys_only_local_pages_may_send_requests(connection, headers, expected_status):
    assert connection.send_request("/v1/builds", "POST", headers=headers).status == expected_status
