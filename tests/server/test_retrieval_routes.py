"""Recommendations and neighbors from real request processes, while the test sets the lease, age and lag."""

import collections
import contextlib
import gzip
import json
import time
from email.utils import parsedate_to_datetime
from urllib.parse import urlencode

import psutil
import pytest

from coengage.core.binary_results import BINARY_MEDIA_TYPE
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.requests import Request
from coengage.roles.server.runtime.metrics import LATENCY_BOUNDS, Counter
from coengage.roles.server.versions.routes import ShardRoute
from tests.support.binary_results import decode_results
from tests.support.http_socket import HttpSocket, encode_request
from tests.support.request_processes import start_server
from tests.support.serving_files import generate_graph, write_graph
from tests.support.waiting import wait_until

GRAPH = generate_graph(seed=1)
RECOMMENDATION_TARGET = "/v1/recommendations?user_id=user-1"
TARGETS = [
    RECOMMENDATION_TARGET,
    "/v1/similar-items?item_id=item-1",
    "/v1/similar-users?" + urlencode({"user_id": max(GRAPH.user_lists, key=lambda user: len(GRAPH.user_lists[user]))}),
    "/v1/explain?user_id=user-1",
]
READS = [
    *((target, "GET", b"") for target in TARGETS),
    ("/v1/recommendations", "POST", b'{"user_id": "user-1", "seed_items": ["item-2"], "exclude_items": ["item-3"]}'),
    ("/v1/recommendations/batch", "POST", gzip.compress(b'{"user_ids": ["user-1", 2]}'), ["Content-Encoding: gzip"]),
    ("/v1/explain", "POST", b'{"seed_items": ["item-1"]}'),
]


@pytest.fixture(scope="module")
def graph_files(tmp_path_factory):
    directory = tmp_path_factory.mktemp("graph")
    return write_graph(GRAPH, directory, shard_count=2), directory


@pytest.fixture(scope="module")
def running_servers(tmp_path_factory, graph_files):
    with (
        start_server(tmp_path_factory.mktemp("server"), serving={"processes": 2}) as first,
        start_server(tmp_path_factory.mktemp("server"), serving={"stale_policy": "refuse"}) as second,
        start_server(tmp_path_factory.mktemp("server")) as third,
    ):
        replicas = [(first,), (second, third)]
        addresses = [tuple(server.config.node.address for server in servers) for servers in replicas]
        for shard, servers in enumerate(replicas):
            for server in servers:
                server.set_routes({1: [ShardRoute(address, address) for address in addresses]})
                server.load_version(1, *graph_files, shard)
        yield first, second, third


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


def read_document(server, read):
    document = server.send_request(*read).decode_json()
    return document.get("results", [document])[0]


@pytest.mark.parametrize("read", READS, ids=lambda read: f"{read[1]} {read[0]}")
def test_a_lagging_server_lets_a_current_one_answer_or_else_reports_its_lag(servers, read):
    def count_forwarded_reads():
        return [server.read_metrics().counters[Counter.FORWARDED_READS] for server in servers]

    expected = read_document(servers[1], read)
    assert expected["pool_degraded"] is False
    servers[1].set_state(pool_lag=1.1, has_lease=False)
    wait_until(lambda: read_document(servers[1], read) == expected, "the answer of a current server")
    for server in servers:
        server.set_state(pool_lag=1.1)
    assert read_document(servers[1], read) == expected | {"pool_degraded": True}
    first_count, second_count, third_count = count_forwarded_reads()
    assert (first_count, second_count > 0, third_count) == (0, True, 0)


def test_a_late_broadcast_flags_similar_items_which_may_have_left_with_a_deleted_user(server):
    server.set_state(stream_lag=1.1)
    assert server.send_request("/v1/similar-items?item_id=item-1").decode_json()["pool_degraded"] is True
    assert server.send_request("/v1/similar-users?user_id=user-1").decode_json()["pool_degraded"] is False


def test_the_lag_of_all_replicas_of_a_shard_degrades_the_pool(servers):
    for server in servers[1:]:
        server.set_state(pool_lag=1.1)
    targets = [f"/v1/recommendations?user_id=user-{number}" for number in range(20)]
    assert any(servers[0].send_request(target).decode_json()["pool_degraded"] for target in targets)


def test_batch_and_explain_equal_single_requests(server, compute_expected):
    user_ids = [f"user-{number}" for number in range(300)]
    body = json.dumps({"user_ids": user_ids, "count": 9, "sources": None}).encode()
    results = server.send_request("/v1/recommendations/batch", "POST", body).decode_json()["results"]
    assert results == compute_expected([Request(user_id.encode(), 9) for user_id in user_ids])
    options = {
        "user_id": "user-1",
        "seed_items": ["item-2"],
        "exclude_items": results[1]["items"],
        "sources": ["u2i2i"],
    }
    response, explanation = (
        server.send_request(path, "POST", json.dumps(options).encode()).decode_json()
        for path in ("/v1/recommendations", "/v1/explain")
    )
    assert response["items"] and explanation | response == explanation and "item-2" in explanation["seeds"]


def test_every_response_has_a_date_and_head_has_no_body(server):
    with HttpSocket(server.port) as connection:
        responses = [connection.send_request(RECOMMENDATION_TARGET, method) for method in ("GET", "GET", "HEAD", "GET")]
    for response in responses:
        assert int(response.headers["content-length"]) == len(responses[-1].body)
        assert abs(parsedate_to_datetime(response.headers["date"]).timestamp() - time.time()) < 60


def test_metrics_count_responses_and_latencies(server):
    def count_responses():
        metrics = server.read_metrics()
        return metrics.responses[400], metrics.responses[200], sum(metrics.latency_counts)

    invalid_count, success_count, latency_count = count_responses()
    for target in [*TARGETS, "/v1/similar-users"]:
        server.send_request(target)
    assert count_responses() == (invalid_count + 1, success_count + 4, latency_count + 5)


def test_latency_includes_the_wait_for_a_paused_process(servers):
    def count_slow_responses():
        return sum(servers[1].read_metrics().latency_counts[LATENCY_BOUNDS.index(0.25) + 1 :])

    process = psutil.Process(servers[1].metrics.list_process_ids()[0])
    with HttpSocket(servers[1].port) as connection:
        connection.send_request(RECOMMENDATION_TARGET)
        initial_count = count_slow_responses()
        process.suspend()
        wait_until(lambda: process.status() == psutil.STATUS_STOPPED, "the pause")
        connection.send_bytes(encode_request(RECOMMENDATION_TARGET))
        time.sleep(0.3)
        process.resume()
        assert connection.read_response().status == 200
    wait_until(lambda: count_slow_responses() > initial_count, "a slow response in the histogram")


@pytest.mark.parametrize("target", [*TARGETS[:2], f"{RECOMMENDATION_TARGET}&min_version=9", "/healthz", "/missing"])
def test_each_response_returns_its_request_id(server, target):
    with HttpSocket(server.port) as connection:
        for request_ids in (["first"], ["second"], ["a", "b", "c"]):
            connection.send_bytes(
                b"".join(encode_request(target, headers=[f"X-Request-ID: {text}"]) for text in request_ids)
            )
            assert [connection.read_response().headers["x-request-id"] for _ in request_ids] == request_ids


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


BINARY_HEADER = f"Accept: {BINARY_MEDIA_TYPE}"


def read_binary(send_request, target, method="GET", body=b"", headers=()):
    response = send_request(target, method, body, [*headers, BINARY_HEADER])
    assert response.headers["content-type"] == ("application/json" if "explain" in target else BINARY_MEDIA_TYPE)
    return list_fields(response) if "explain" in target else list(decode_results(response.body))


def list_fields(json_response):
    document = json_response.decode_json()
    return [tuple(result.values()) for result in document.get("results", [document])]


def test_binary_responses_have_the_fields_of_json_for_own_and_forwarded_users(servers):
    user_reads = [(f"/v1/recommendations?user_id=user-{user}",) for user in range(8)]
    for server in servers:
        with HttpSocket(server.port) as connection:  # A kernel matches the repeated requests of both formats.
            for read in [*READS, *user_reads] * 2:
                expected = list_fields(connection.send_request(*read))
                assert read_binary(connection.send_request, *read) == expected and expected[0][3]


@pytest.mark.parametrize(
    ("accept", "is_binary"),
    [
        (f"application/json;q=0.5, {BINARY_MEDIA_TYPE.upper()}", True),
        (f"*/*, {BINARY_MEDIA_TYPE} ; q=0.1", True),
        (f"application/json, {BINARY_MEDIA_TYPE};q=0.9", False),
        (f"{BINARY_MEDIA_TYPE};q=0", False),
        (f"{BINARY_MEDIA_TYPE}2, ;q=x,", False),
        ("*/*", False),
    ],
)
def test_accept_selects_the_format(server, accept, is_binary):
    response = server.send_request(RECOMMENDATION_TARGET, headers=[f"Accept: {accept}"])
    assert response.headers["content-type"] == (BINARY_MEDIA_TYPE if is_binary else "application/json")


@pytest.mark.parametrize("read", READS, ids=lambda read: f"{read[1]} {read[0]}")
def test_a_lagging_server_keeps_the_format_and_binary_responses_have_the_flags(servers, read):
    expected = list_fields(servers[1].send_request(*read))
    servers[1].set_state(pool_lag=1.1)
    wait_until(lambda: read_binary(servers[1].send_request, *read) == expected, "the answer of a current server")
    for server in servers:
        server.set_state(pool_lag=1.1, age=6 * 3600 + 1 if server is servers[0] else 0)

    def count_flags():
        counters = servers[0].read_metrics().counters
        return counters[Counter.STALE_RESPONSES], counters[Counter.DEGRADED_RESPONSES]

    stale_count, degraded_count = count_flags()
    assert read_binary(servers[0].send_request, *read) == [(1, True, True, *fields[3:]) for fields in expected]
    wait_until(lambda: count_flags() == (stale_count + 1, degraded_count + 1), "the counts of both flags")
