"""Overload of one request process. A request's `count` identifies its response."""

import asyncio
import contextlib
import json
import socket
import threading

import pytest

from coengage.core.errors import OverloadError
from coengage.retrieval.requests import Request
from coengage.roles.server.http.connection import HttpConnection
from coengage.roles.server.http.request_queue import MAX_QUEUE_LENGTH, ReplyAddress
from coengage.roles.server.http.tls import HandshakeThread, PublicCertificate, TlsTransport
from coengage.roles.server.runtime.admission import AdmissionRule
from coengage.roles.server.runtime.metrics import Counter
from coengage.transport.credentials import write_credentials
from coengage.transport.security import TlsFiles, create_tls_context
from tests.support.http_socket import HttpSocket, encode_request
from tests.support.local_server import start_local_server
from tests.support.waiting import wait_until_async

TARGET = "/v1/recommendations?user_id=reader"
OTHER_TARGET = "/v1/similar-users?user_id=unknown"


@pytest.fixture
async def server(tmp_path, monkeypatch):
    monkeypatch.setattr("coengage.roles.server.batching.batcher.MAX_BATCH_SIZE", 4)
    monkeypatch.setattr("coengage.roles.server.runtime.admission.BURST_SECONDS", 0)
    monkeypatch.setattr("coengage.roles.server.runtime.admission.AdmissionRule.capacity", 4)
    async with start_local_server(tmp_path) as server:
        yield server


def collect_statuses(port, pipeline_depth):
    statuses = set()
    with HttpSocket(port) as connection:
        for start in range(10, 40):
            counts = range(start, start + pipeline_depth)
            targets = [f"/v1/recommendations?user_id=reader&count={count}" for count in counts]
            connection.send_bytes(b"".join(map(encode_request, targets)))
            for count in counts:
                response = connection.read_response()
                if response.status == 200:
                    assert len(json.loads(response.body)["items"]) == count
                else:
                    assert b"overloaded" in response.body
                statuses.add(response.status)
    return statuses


async def test_each_request_gets_its_own_response_or_a_refusal_in_order(server):
    clients = (asyncio.to_thread(collect_statuses, server.port, depth) for depth in (1, 1, 3, 40, 200))
    assert set.union(*await asyncio.gather(*clients)) == {200, 503}


async def test_a_full_queue_refuses_more_and_answers_or_sheds_each_request_once(server):
    for sequence in range(MAX_QUEUE_LENGTH):
        server.batcher.submit_request(ReplyAddress(1, 1, sequence), Request(), None)
    with pytest.raises(OverloadError):
        server.batcher.submit_request(ReplyAddress(1, 1, MAX_QUEUE_LENGTH), Request(), None)

    async def is_finished():
        return server.metrics.read_totals().responses.total() >= MAX_QUEUE_LENGTH

    await wait_until_async(is_finished, "all responses")
    responses = server.metrics.read_totals().responses
    assert set(responses) == {200, 503} and responses.total() == MAX_QUEUE_LENGTH
    assert server.clients.sockets.queue.length == 0


class RefuseAll(AdmissionRule):
    def count_excess(self, length, now):
        return length

    def is_overloaded(self, now):
        return True


def encode_traced_request(number):
    return encode_request(TARGET, headers=[f"X-Request-ID: id-{number}"])


@pytest.fixture(params=[False, True], ids=["plain", "tls"])
async def shed_connection(server, request, tmp_path):
    """A direct socket of a server that sheds every recommendation request."""
    write_credentials(tmp_path / "secrets", ["127.0.0.1"])
    files = TlsFiles.from_directory(tmp_path / "secrets")
    context = PublicCertificate(files.certificate.read_bytes(), files.key.read_bytes()).create_context()

    def create_protocol():
        return TlsTransport(context, HttpConnection(server.clients, server.router), HandshakeThread())

    def open_connection():
        arguments = (tls_port, create_tls_context(files, is_server=False)) if request.param else (server.port,)
        connection = stack.enter_context(HttpSocket(*arguments))
        connection.send_bytes(encode_traced_request(0))
        assert connection.read_response().status == 200
        return connection

    async with await asyncio.get_running_loop().create_server(create_protocol, "127.0.0.1", 0) as listener:
        with contextlib.ExitStack() as stack:
            tls_port = listener.sockets[0].getsockname()[1]
            connection = await asyncio.to_thread(open_connection)
            server.batcher._admission = RefuseAll()
            server.batcher._request_cycle()
            yield connection


def exchange_requests(connection, requests):
    connection.send_bytes(b"".join(requests))
    responses = [connection.read_response() for _ in requests]
    return [(response.status, response.headers["x-request-id"]) for response in responses]


async def shed_without_reading(server, connection, data):
    """Send `data` while the event loop is blocked, and pass its socket to the thread."""
    connection.send_bytes(data)
    while not server.clients.shedder.count_readable():
        pass
    server.clients.shedder.shed_sockets(1)
    assert server.clients.sockets.queue.length == 0


async def test_the_thread_refuses_requests_with_their_ids_and_counts_them(server, shed_connection):
    await shed_without_reading(server, shed_connection, encode_traced_request(1) + encode_traced_request(2))
    responses = [shed_connection.read_response() for _ in range(2)]  # The event loop is still blocked.
    assert [(item.status, item.headers["x-request-id"]) for item in responses] == [(503, "id-1"), (503, "id-2")]
    assert responses[0].decode_json()["type"] == OverloadError.problem_type

    async def is_counted():
        return server.metrics.read_totals().counters[Counter.SHED_REQUESTS] == 2

    await wait_until_async(is_counted, "both refusals to be counted")


async def test_other_requests_of_a_shed_socket_are_answered_in_order(shed_connection):
    for number in range(30):
        requests = [encode_traced_request(number)] * 3 + [encode_request(OTHER_TARGET)] * (number % 3 == 0)
        expected = [(503, f"id-{number}")] * 3 + [(200, None)] * (number % 3 == 0)
        assert await asyncio.to_thread(exchange_requests, shed_connection, requests) == expected


async def test_refusals_stay_intact_when_the_socket_buffer_fills(server, shed_connection):
    (connection,) = server.clients.connections.values()
    connection._transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1)
    await shed_without_reading(server, shed_connection, b"".join(map(encode_traced_request, range(200))))
    responses = await asyncio.to_thread(lambda: [shed_connection.read_response() for _ in range(200)])
    assert [response.headers["x-request-id"] for response in responses] == [f"id-{number}" for number in range(200)]


@pytest.mark.parametrize("has_thread_started", [False, True])
async def test_the_event_loop_can_take_a_shed_socket_back_without_losing_input(
    server, shed_connection, has_thread_started
):
    shedder, may_start = server.clients.shedder, threading.Event()
    shedder._executor.submit(may_start.wait)
    await shed_without_reading(server, shed_connection, encode_traced_request(1) + encode_request(OTHER_TARGET))
    if has_thread_started:
        may_start.set()
        shedder._executor.submit(int).result()
    server.clients.forget_templates()
    may_start.set()
    assert await asyncio.to_thread(lambda: [shed_connection.read_response().status for _ in range(2)]) == [503, 200]
