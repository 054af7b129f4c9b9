"""The HTTP behavior of a request process. The main process is replaced by an echo application."""

import contextlib
import select
import socket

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
    # The directory's path is longer than the limit on a Unix socket's path.
    directory = tmp_path_factory.mktemp("server") / ("d" * 150)
    with start_server(directory, serving={"client_timeout": "1s", "max_connections": MAX_CONNECTIONS}) as server:
        yield server


@pytest.fixture
def connection(server):
    with HttpSocket(server.port) as connection:
        yield connection


def test_target_and_body_reach_the_application_unchanged(connection):
    target, body = "/a%2Fb/../c?d=%20+e", STREAM_CHUNK * (MAX_BODY_BYTES // len(STREAM_CHUNK))
    response = connection.send_request(target, "POST", body)
    assert response.headers["x-target"] == target
    assert response.body == body


def test_pipelined_responses_keep_their_order_after_a_half_close(connection):
    requests = [
        encode_request("/?chunk_count=3"),
        encode_request("/v1/recommendations?user_id=a"),
        encode_request("/v1/recommendations"),
        encode_request("/", "POST", b"body"),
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
    refusal = connection.send_request("/v1/recommendations", "HEAD")
    assert (refusal.status, refusal.headers["allow"]) == (405, "GET, POST")
    assert connection.send_request("/", "POST", b"next").body == b"next"


def test_continue_follows_the_earlier_responses(connection):
    head = encode_request("/", "POST", headers=["Expect: 100-continue", "Content-Length: 4"])
    connection.send_bytes(encode_request("/", "POST", b"first") + head)
    assert connection.read_response().body == b"first"
    assert connection.read_response(has_body=False).status == 100
    connection.send_bytes(b"next")
    assert connection.read_response().body == b"next"


@pytest.mark.parametrize("ending", [b"HTTP/1.0\r\n\r\n", b"HTTP/1.1\r\nConnection: close\r\n\r\n"])
def test_a_request_without_keep_alive_closes_the_connection(connection, ending):
    connection.send_bytes(b"GET /?chunk_count=2 " + ending)
    assert connection.read_response().body == STREAM_CHUNK * 2


def test_an_oversized_body_is_refused_before_and_while_it_is_sent(server):
    assert server.send_request("/", "POST", headers=[f"Content-Length: {MAX_BODY_BYTES + 1}"]).status == 413
    assert server.send_request("/", "POST", bytes(MAX_BODY_BYTES + 1)).status == 413
    with HttpSocket(server.port) as connection:
        connection.send_bytes(encode_request("/v1/recommendations", "POST", headers=["Transfer-Encoding: chunked"]))
        connection.send_bytes(b"400000\r\n" + bytes(4 << 20))
        response = connection.read_response()
    assert response.headers["content-type"] == "application/problem+json"
    assert response.decode_json()["status"] == 413


@pytest.mark.parametrize("prefix", [b"GET / HTTP/1.1\r\nA: ", b"POST / HTTP/1.1\r\nContent-Length: 9999\r\n\r\n"])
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


def test_connections_past_the_limit_are_refused(server):
    with contextlib.ExitStack() as stack:
        for _ in range(MAX_CONNECTIONS):
            stack.enter_context(HttpSocket(server.port))
        assert "max_connections" in server.send_request("/").decode_json()["detail"]
    wait_until(lambda: server.send_request("/").status == 200, "a free connection")


def test_api_keys_are_enforced_over_tls(tmp_path):
    write_credentials(tmp_path / "secrets", ["127.0.0.1"])
    files = TlsFiles.from_directory(tmp_path / "secrets")
    keys = {scope: [f"{scope}-0123456789abcdef"] for scope in ("read", "write", "admin")}
    expected_statuses = {  # Without a key, then with an unknown, a read, a write and an admin key.
        "/healthz": [200, 200, 200, 200, 200],
        "/v1/status": [401, 401, 200, 200, 200],
        "/v1/recommendations?user_id=a": [401, 401, 503, 403, 503],
        "/v1/events": [401, 401, 403, 200, 200],
        "/v1/builds": [401, 401, 403, 403, 200],
        "/healthz/../v1/builds": [401, 401, 403, 403, 200],
    }
    headers = [[], ["Authorization: Bearer x"], *([f"Authorization: bearer {key}"] for (key,) in keys.values())]
    security = {"api_keys": keys, "tls_certificate": files.certificate, "tls_key": files.key}
    with start_server(tmp_path, security=security) as server:
        for target, statuses in expected_statuses.items():
            for request_headers, status in zip(headers, statuses, strict=True):
                with HttpSocket(server.port, create_tls_context(files, is_server=False)) as connection:
                    assert connection.send_request(target, headers=request_headers).status == status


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
