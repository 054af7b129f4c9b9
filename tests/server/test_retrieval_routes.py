"""Recommendations and neighbors from real request processes, while the test sets the lease, age and lag."""

import collections
import contextlib
import json
from urllib.parse import urlencode

import psutil
import pytest

from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.requests import Request
from coengage.roles.server.versions.routes import ShardRoute
from tests.support.http_socket import HttpSocket, encode_request
from tests.support.request_processes import start_server
from tests.support.serving_files import generate_graph, write_graph
from tests.support.waiting import wait_until

GRAPH = generate_graph(seed=1)
RECOMMENDATION_TARGET = "/v1/recommendations?user_id=user-1"
TARGETS = [RECOMMENDATION_TARGET, "/v1/similar-items?item_id=item-1", "/v1/similar-users?user_id=user-1"]


@pytest.fixture(scope="module", params=[False, True], ids=["sharded IDs", "replicated IDs"])
def graph_files(tmp_path_factory, request):
    directory = tmp_path_factory.mktemp("graph")
    return write_graph(GRAPH, directory, shard_count=2, replicate_ids=request.param), directory


@pytest.fixture(scope="module")
def running_servers(tmp_path_factory, graph_files):
    with (
        start_server(tmp_path_factory.mktemp("server"), serving={"processes": 2}) as first,
        start_server(tmp_path_factory.mktemp("server"), serving={"stale_policy": "refuse"}) as second,
    ):
        addresses = [(server.config.node.address,) for server in (first, second)]
        for shard, server in enumerate((first, second)):
            server.set_routes({1: [ShardRoute(address, address) for address in addresses]})
            server.load_version(1, *graph_files, shard)
        yield first, second


@pytest.fixture
def servers(running_servers):
    for server in running_servers:
        server.set_state()
    return running_servers


@pytest.fixture
def server(servers):
    return servers[0]


@pytest.fixture(scope="module")
def compute_expected(graph_files):
    engine = LocalEngine(*graph_files)
    return lambda requests: [json.loads(body) | {"version": 1} for body in engine.recommend(requests, 0)]


def test_each_pipelined_request_gets_its_own_response(server, compute_expected):
    requests = [Request(user.encode(), count) for count in (200, 1000, 3) for user in GRAPH.histories] * 8
    queries = [urlencode({"user_id": request.user_id, "count": request.count}) for request in requests]
    encoded = [encode_request(f"/v1/recommendations?{query}") for query in queries]
    expected = compute_expected(requests)
    for depth in (1, 7, len(requests)):
        with HttpSocket(server.port) as connection:
            for start in range(0, len(requests) // 8, depth):
                connection.send_bytes(b"".join(encoded[start : start + depth]))
                for document in expected[start : start + depth]:
                    assert connection.read_response().decode_json() == document


def test_consecutive_post_requests_share_no_parameters(server, compute_expected):
    item_ids = compute_expected([Request(b"user-1")])[0]["items"][:3]
    cases = [
        ({"user_id": "user-1", "count": 5}, Request(b"user-1", 5)),
        ({"user_id": "user-22", "count": 100}, Request(b"user-22", 100)),
        (
            {"user_id": "user-1", "exclude_items": item_ids},
            Request(b"user-1", exclude_items=[*map(str.encode, item_ids)]),
        ),
        ({"user_id": "user-1", "exclude_seen": False}, Request(b"user-1", exclude_seen=False)),
        ({"user_id": 7}, Request(b"7")),
    ]
    for first_case in range(len(cases)):
        with HttpSocket(server.port) as connection:
            for body, request in cases[first_case:]:
                for _ in range(3):
                    response = connection.send_request("/v1/recommendations", "POST", json.dumps(body).encode())
                    assert [response.decode_json()] == compute_expected([request])


def test_responses_stay_intact_when_the_socket_buffer_fills(server, compute_expected):
    users = [f"user-{number % 50}" for number in range(1200)]
    encoded = [encode_request(f"/v1/recommendations?count=1000&user_id={user}") for user in users]
    with HttpSocket(server.port) as connection:
        connection.send_bytes(encoded[0])
        connection.read_response()
        connection.send_bytes(b"".join(encoded))
        for document in compute_expected([Request(user.encode(), 1000) for user in users]):
            assert connection.read_response().decode_json() == document


def test_a_batch_mixes_item_lists_and_minimum_versions(server, compute_expected):
    cases = [(f"item-{number}", (None, 1, 2)[number % 3]) for number in range(30)]
    bodies = [json.dumps({"seed_items": [item], "min_version": min_version}).encode() for item, min_version in cases]
    with HttpSocket(server.port) as connection:
        connection.send_bytes(b"".join(encode_request("/v1/recommendations", "POST", body) for body in bodies))
        for item, min_version in cases:
            document = connection.read_response().decode_json()
            if min_version == 2:
                assert "min_version=2" in document["detail"]
            else:
                assert [document] == compute_expected([Request(seed_items=[item.encode()])])


@pytest.mark.parametrize("target", TARGETS)
def test_without_a_lease_a_request_needs_a_confirmation_or_a_minimum_version(server, target):
    with HttpSocket(server.port) as connection:
        assert connection.send_request(target).status == 200
        server.set_state(has_lease=False)
        refusal = connection.send_request(target)
        assert (refusal.status, refusal.headers["retry-after"]) == (503, "1")
        assert connection.send_request(f"{target}&min_version=1").decode_json()["version"] == 1
        server.set_state(has_lease=False, is_confirmed=True)
        assert connection.send_request(target).status == 200
        assert connection.send_request(f"{target}&min_version={2**70}").status == 503


@pytest.mark.parametrize("target", TARGETS)
def test_a_stale_version_is_flagged_or_refused(servers, target):
    for server in servers:
        assert server.send_request(target).decode_json()["stale"] is False
        server.set_state(age=6 * 3600 + 1)
    assert servers[0].send_request(target).decode_json()["stale"] is True
    assert "stale_after" in servers[1].send_request(target).decode_json()["detail"]


def test_the_lag_of_any_shard_degrades_the_pool(servers):
    def read_flags():
        return [server.send_request(RECOMMENDATION_TARGET).decode_json()["pool_degraded"] for server in servers]

    assert read_flags() == [False, False]
    servers[1].set_state(pool_lag=1.1)
    assert read_flags() == [True, True]


def test_metrics_count_responses_and_latencies(server):
    def count_responses():
        metrics = server.metrics.read_totals()
        return metrics.responses[400], metrics.responses[200], sum(metrics.latency_counts)

    invalid_count, success_count, latency_count = count_responses()
    for target in [*TARGETS, "/v1/similar-items"]:
        server.send_request(target)
    wait_until(lambda: count_responses() == (invalid_count + 1, success_count + 3, latency_count + 3), "the metrics")


def count_connections_by_process(server, connection_count):
    with contextlib.ExitStack() as stack:
        for _ in range(connection_count):
            assert stack.enter_context(HttpSocket(server.port)).send_request(RECOMMENDATION_TARGET).status == 200
        sockets = [item for item in psutil.net_connections("tcp4") if item.status == "ESTABLISHED"]
        return collections.Counter(item.pid for item in sockets if item.laddr.port == server.port)


def test_connections_are_spread_evenly_and_a_killed_process_is_replaced(server):
    counts = count_connections_by_process(server, 10)
    assert list(counts.values()) == [5, 5]
    killed = psutil.Process(min(counts))
    killed.kill()
    wait_until(lambda: not killed.is_running(), "the process to be reaped")
    wait_until(lambda: len(count_connections_by_process(server, 2)) == 2, "a replacement process")
