"""The commands and the client against one cluster, which all tests share."""

import json
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import httpx
import pandas as pd
import pytest
from prometheus_client.parser import text_string_to_metric_families

from coengage import Client
from tests.support.cluster import LocalCluster, run_cli
from tests.support.sample_events import generate_group_events
from tests.support.waiting import wait_until

ROOT_DIRECTORY = Path(__file__).parents[2]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("cluster"), storage_nodes=1, workers=1) as cluster:
        with Client(cluster.url) as client:
            assert client.get_status()["version"] is None
            client.send_events(generate_group_events(), backfill=True)
            client.build()
        yield cluster


@pytest.fixture
def client(cluster):
    with Client(cluster.endpoints) as client:
        yield client


def wait_for_all_servers(cluster, predicate, description):
    clients = list(map(Client, cluster.endpoints))
    wait_until(lambda: all(map(predicate, clients)), description)


def test_repeated_import_counts_once_and_rollback_undoes_the_build(cluster, tmp_path):
    before = cluster.run_command("build")
    pd.DataFrame({"Person": [-1, -1, -2], "itemId": ["007", "7", "007"], "action": "VIEW"}).to_csv(
        tmp_path / "a.csv.gz"
    )
    options = ["--user-column", "person", "--event-type-column", "action", "--event-type", "VIEW=click"]
    acknowledgements = [cluster.run_command("import", tmp_path, *options) for _ in range(2)]
    assert [acknowledgement["accepted"] for acknowledgement in acknowledgements] == [3, 3]
    built = cluster.run_command("build")
    assert built["event_count"] == before["event_count"] + 3 and built["log_offset"] >= acknowledgements[1]["offset"]
    assert cluster.run_command("recommend", "-2", "--sources", "u2i2i")["items"] == ["7"]
    assert cluster.run_command("rollback") == before | {"version": built["version"] + 1}


def test_commands_print_tables(cluster):
    status = run_cli("status", "--url", cluster.url).stdout
    assert re.search(r"Serving version \d+", status) and re.search(r"server-3 +server +\S+ +up", status)
    lines = run_cli("recommend", "user-3-0", "--count", 5, "--url", cluster.url).stdout.splitlines()
    assert len(lines) == 7 and re.match(r"1 +sku-3-\d+ .*u2i2i", lines[2])


def test_mistakes_print_one_line(cluster, tmp_path, first_port):
    (tmp_path / "a.csv").write_text("user_id,item_id,event_type\na,b,like\na,b,VIEW\n")
    (tmp_path / "b.csv").write_bytes(b"user_id,item_id\na,b,\xeb\n")
    for command, *arguments, expected in [
        ("import", tmp_path / "a.csv", "a.csv: line 3, field event_type"),
        ("import", tmp_path / "b.csv", "b.csv: line 2: expected 2 columns"),
        ("import", tmp_path / "c.csv", "c.csv: no such file"),
        ("import", tmp_path, "--event-type", "VIEW", "SOURCE=TYPE"),
        ("recommend", "a", "--count", "5000", "count"),
        ("hide", "", "item_ids"),
        ("delete-user", "-7", "--dry-run", "No such option"),
        ("status", "--url", f"http://127.0.0.1:{first_port}", "cannot reach"),
        ("state", "No such command"),
    ]:
        result = run_cli(command, "--url", cluster.url, *arguments)
        assert result.returncode and not result.stdout
        assert result.stderr.count("\n") == 1 and expected in result.stderr


def test_negative_numbers_are_ids(cluster):
    assert cluster.run_command("hide", "-3499919498720038879", "unknown", "-7")["accepted"] == 3


def test_batch_equals_single_requests(client):
    user_ids = [f"user-{group}-{user}" for group in range(10) for user in range(60)]
    options = {"count": 7, "sources": ["u2i2i"], "exclude_seen": False}
    expected = [client.recommend(user_id, **options).items for user_id in user_ids]
    assert [result.items for result in client.recommend_batch(user_ids, **options)] == expected
    assert len(expected[0]) == 7


def test_hidden_item_leaves_every_route_and_returns(cluster, client):
    item_id = client.recommend("user-1-0").items[0]
    seed_item = client.explain("user-1-0")["reasons"][0][0]

    def count_occurrences(client):
        results = [client.recommend("user-1-0"), *client.recommend_batch(["user-1-0"])]
        results += [client.recommend(seed_items=[seed_item]), client.get_similar_items(seed_item)]
        return sum(item_id in result.items for result in results) + (item_id in client.explain("user-1-0")["items"])

    assert cluster.run_command("hide", item_id)["accepted"] == 1
    wait_for_all_servers(cluster, lambda client: count_occurrences(client) == 0, "the item to be hidden")
    cluster.run_command("unhide", item_id)
    wait_for_all_servers(cluster, lambda client: count_occurrences(client) == 5, "the item to return")


def test_deleted_user_is_unknown(cluster, client):
    user_id = client.get_similar_users("user-2-0").users[0]

    def is_unknown(client):
        return (
            set(client.recommend(user_id).sources) == {4} and user_id not in client.get_similar_users("user-2-0").users
        )

    assert not is_unknown(client)
    cluster.run_command("delete-user", user_id)
    wait_for_all_servers(cluster, is_unknown, "the user to be deleted")


@pytest.mark.parametrize(
    ("method", "target", "content_type", "expected_status"),
    [
        ("GET", "/v1/missing", "", 404),
        ("GET", "/v1/export/files/..%2Fconfig.toml", "", 404),
        ("GET", "/v1/events", "", 405),
        ("POST", "/v1/events", "text/csv", 415),
        ("POST", "/v1/events?backfil=true", "application/json", 400),
        ("POST", "/v1/recommendations/batch", "application/json", 400),
        ("GET", "/v1/explain?user_id=a&min_version=999", "", 503),
    ],
)
def test_errors_are_problem_documents(cluster, method, target, content_type, expected_status):
    options = {"content": "[]", "headers": {"Content-Type": content_type}} if content_type else {}
    response = httpx.request(method, cluster.url + target, trust_env=False, **options)
    assert response.status_code == response.json()["status"] == expected_status
    assert response.headers["Content-Type"] == "application/problem+json"
    assert ("Retry-After" in response.headers) == (expected_status == 503)


def read_metrics(url):
    families = text_string_to_metric_families(httpx.get(f"{url}/metrics", trust_env=False).text)
    return {(sample.name, *sample.labels.values()): sample.value for family in families for sample in family.samples}


def test_metrics_count_requests_and_events(cluster):
    before = read_metrics(cluster.url)
    assert httpx.get(f"{cluster.url}/v1/recommendations?user_id=a", trust_env=False).is_success
    assert httpx.post(f"{cluster.url}/v1/events", json=[{"user_id": 1, "item_id": 2}] * 3, trust_env=False).is_success
    after = read_metrics(cluster.url)
    for key, expected in {("coengage_responses_total", "200"): 1, ("coengage_saved_events_total",): 3}.items():
        assert after[key] - before[key] == expected
    assert after["coengage_nodes", "server", "up"] == 4


def test_rejected_write_is_counted_and_logged_with_its_request_id(cluster):
    key, headers = ("coengage_route_responses_total", "POST /v1/items/unhide", "400"), {"X-Request-ID": "trace-7"}
    expected_count = read_metrics(cluster.url).get(key, 0) + 1
    response = httpx.post(f"{cluster.url}/v1/items/unhide", json={"items": []}, headers=headers, trust_env=False)
    assert (response.status_code, response.headers["X-Request-ID"]) == (400, "trace-7")
    metrics = read_metrics(cluster.url)
    assert metrics[key] == expected_count and metrics["coengage_process_cpu_seconds_total", "request-0"] > 0
    lines = (cluster.data_directory / "logs" / "server-0.log").read_text().splitlines()
    (record,) = (json.loads(line) for line in lines if "trace-7" in line)
    assert record["route"] == "/v1/items/unhide" and "`items`" in record["cause"]


def test_alert_rules_use_existing_metrics_and_cover_each_promise(cluster):
    rules = (ROOT_DIRECTORY / "deploy" / "alerts.yml").read_text()
    assert set(re.findall(r'promise: "(\d)"', rules)) == set("12345")
    names = set(re.findall(r"coengage_\w+", rules))
    # coengage_log_days_until_full needs the first merge, which is due 60 s after the first event.
    wait_until(lambda: names <= {key[0] for key in read_metrics(cluster.url)}, json.dumps(sorted(names)), timeout=180)


@pytest.mark.parametrize("page_name", ["api.md", "items.md"])
def test_documented_examples_run(cluster, tmp_path, page_name):
    page = (ROOT_DIRECTORY / "docs" / page_name).read_text()
    page = re.sub(r"http://127.0.0.1:840(\d)", lambda match: cluster.endpoints[int(match[1])], page)
    environment = {"COENGAGE_URL": cluster.url, "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    for language, interpreter in {"python": [sys.executable, "-c"], "sh": ["sh", "-ec"]}.items():
        script = "".join(re.findall(f"```{language}\n(.*?)```", page, re.DOTALL))
        assert subprocess.check_output([*interpreter, script], cwd=tmp_path, env=os.environ | environment)


def test_every_route_is_documented(cluster):
    paths = httpx.get(f"{cluster.url}/openapi.json", trust_env=False).json()["paths"]
    routes = {(method.upper(), path) for path, operations in paths.items() for method in operations}
    page = (ROOT_DIRECTORY / "docs" / "api.md").read_text()
    assert set(re.findall(r"`(GET|POST) (/[^`]+)`", page)) == routes


@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL])
def test_no_call_fails_while_a_server_is_paused_or_killed(cluster, client, signal_number):
    wait_until(lambda: httpx.get(f"{cluster.endpoints[1]}/readyz", trust_env=False).is_success, "server-1")
    try:
        for index in range(200):
            if index == 20:
                cluster.signal_node("server-1", signal_number)
            assert client.recommend("user-4-0").items[0].startswith("sku-4-")
            if index % 25 == 0:
                assert client.send_events({"user_id": "writer", "item_id": index}).accepted == 1
                assert client.hide_items(index).accepted == 1
    finally:
        if signal_number == signal.SIGSTOP:
            cluster.signal_node("server-1", signal.SIGCONT)
