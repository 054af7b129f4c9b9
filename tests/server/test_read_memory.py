"""Responses that nobody reads, against a real request process."""

import contextlib
import json

import psutil
import pytest

from coengage.roles.server.http.connection_group import MEMORY_BUDGET_BYTES
from coengage.roles.server.runtime.metrics import Counter
from coengage.roles.server.versions.routes import ShardRoute
from tests.support.http_socket import HttpSocket, encode_request
from tests.support.request_processes import start_server
from tests.support.serving_files import generate_graph, write_graph
from tests.support.waiting import wait_until

BATCH = "/v1/recommendations/batch", "POST", json.dumps({"user_ids": ["user-1"] * 1000, "count": 1000}).encode()
TARGET = "/v1/recommendations?user_id=user-1&count=1000"


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    directory = tmp_path_factory.mktemp("graph")
    manifest = write_graph(generate_graph(1, item_count=3000), directory, shard_count=1)
    with start_server(tmp_path_factory.mktemp("server"), serving={"client_timeout": "10m"}) as server:
        server.set_routes({1: [ShardRoute()]})
        server.load_version(1, manifest, directory)
        server.set_state()
        yield server


@pytest.mark.parametrize(
    ("request_bytes", "request_count"),
    [(encode_request(*BATCH), 1), (encode_request(TARGET), 250)],
    ids=["batch", "pipeline"],
)
def test_unread_responses_are_shed_within_the_budget_and_others_are_answered(server, request_bytes, request_count):
    def count_responses():
        return sum(server.metrics.read_totals().responses.values())

    def count_shed_requests():
        return server.metrics.read_totals().counters[Counter.SHED_REQUESTS]

    def send_unread_requests():
        expected_count = count_responses() + request_count
        connection = stack.enter_context(HttpSocket(server.port))
        connection.send_bytes(request_bytes * request_count)
        wait_until(lambda: count_responses() >= expected_count, "the responses")
        return connection

    process = psutil.Process(server.metrics.list_process_ids()[0])
    initial_size, initial_count = process.memory_info().rss, count_shed_requests()
    with contextlib.ExitStack() as stack:
        while count_shed_requests() < initial_count + 5 * request_count:
            connection = send_unread_requests()
            assert process.memory_info().rss - initial_size < MEMORY_BUDGET_BYTES
        assert server.send_request("/v1/recommendations", "POST", b'{"user_id": 1}').status == 200
        *_, refusal = (connection.read_response() for _ in range(request_count))
        assert refusal.decode_json()["type"] == "urn:coengage:overload"
    wait_until(lambda: server.send_request(*BATCH).status == 200, "the release of the memory")
