"""The status page, the client and the OpenAPI document, on a cluster with TLS and API keys."""

import importlib
import json
import re
import shutil
import ssl
import subprocess
import sys
from pathlib import Path

import pytest
from playwright.sync_api import expect

from coengage import AuthenticationError, Client, PermissionDeniedError, UnavailableError
from tests.api.conformance import list_violations
from tests.support.browser import open_page, requires_chromium
from tests.support.cluster import LocalCluster
from tests.support.sample_events import generate_group_events
from tests.support.waiting import wait_until

API_KEYS = {scope: f"{scope}-key-0123456789abcdef" for scope in ("read", "write", "admin")}
MARKUP_ID = "<img src=x onerror=\"document.title='injected'\">&amp; #1"


@pytest.fixture(scope="module")
def certificate(tmp_path_factory):
    path = tmp_path_factory.mktemp("tls") / "server.crt"
    options = "-x509 -newkey rsa:2048 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1"
    subprocess.run(["openssl", "req", *options.split(), "-out", path, "-keyout", path.with_suffix(".key")], check=True)
    return path


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, certificate):
    security = {
        "api_keys": {scope: [key] for scope, key in API_KEYS.items()},
        "tls_certificate": str(certificate),
        "tls_key": str(certificate.with_suffix(".key")),
    }
    directory = tmp_path_factory.mktemp("cluster")
    with LocalCluster(directory, {"security": security}, shards=1, replicas=1, storage_nodes=1, workers=1) as cluster:
        events = generate_group_events()
        events += [{"user_id": f"user-0-{user}", "item_id": MARKUP_ID} for user in range(30)]
        with Client(cluster.url, api_key=API_KEYS["admin"], ca_file=certificate) as client:
            client.send_events([*events, {"user_id": MARKUP_ID, "item_id": "sku-0-1"}], backfill=True)
            client.build()
        yield cluster


@requires_chromium
def test_page_shows_the_cluster_after_a_key_is_entered(cluster, certificate):
    with open_page(cluster.url) as page, Client(cluster.url, api_key=API_KEYS["read"], ca_file=certificate) as client:
        expect(page.get_by_role("alert")).to_contain_text("API key")
        page.get_by_label("API key").fill(API_KEYS["read"])
        page.get_by_role("button", name="Use key").click()
        status = client.get_status()
        expect(page.locator("#version")).to_have_text(str(status["version"]))
        expect(page.locator("#health")).to_have_text("healthy")
        expect(page.locator("#stages td:first-child")).to_have_text(
            [stage["name"] for stage in status["build"]["stages"]]
        )
        expect(page.locator("#nodes .badge")).to_have_text(["up"] * 4)
        expect(page.get_by_label("API key")).to_be_hidden()

        def is_latency_plotted():
            client.recommend("user-0-0")
            return page.get_by_role("img", name="Latency").locator("path").first.get_attribute("d")

        assert re.fullmatch(r"([ML][\d. ]+h0)+", wait_until(is_latency_plotted, "a latency sample"))

        page.get_by_label("User ID").fill(MARKUP_ID)
        page.get_by_role("button", name="Look up").click()
        expect(page.locator("#candidates tr", has_text=json.dumps(MARKUP_ID))).to_contain_text("sku-0-1")
        assert page.locator("img").count() == 0


def test_missing_key_names_its_option(cluster, certificate):
    with pytest.raises(AuthenticationError, match="--api-key"):
        Client(cluster.url, ca_file=certificate).get_status()


def test_client_verifies_the_certificate(cluster):
    with pytest.raises(UnavailableError, match=r"certificate verify failed.*--ca-file"):
        Client(cluster.url, api_key=API_KEYS["read"]).get_status()


def test_write_key_imports_but_does_not_read(cluster, certificate, tmp_path):
    (tmp_path / "a.csv").write_text("user_id,item_id\na,b\n")
    result = cluster.run_command("import", tmp_path, "--api-key", API_KEYS["write"], "--ca-file", certificate)
    assert result["accepted"] == 1
    with pytest.raises(PermissionDeniedError, match="scope read"):
        Client(cluster.url, api_key=API_KEYS["write"], ca_file=certificate).recommend("a")


def test_generated_client_writes_reads_and_decodes_errors(cluster, certificate, tmp_path, monkeypatch):
    def call_operation(name, **arguments):
        return importlib.import_module(f"generated.api.default.{name}").sync(client=generated_client, **arguments)

    with Client(cluster.url, api_key=API_KEYS["read"], ca_file=certificate) as client:
        (tmp_path / "openapi.json").write_bytes(client.send_request("GET", "/openapi.json"))
        expected_items = client.get_similar_items("sku-1-0").items
    (tmp_path / "config.yml").write_text("post_hooks: []")
    options = "generate --path openapi.json --config config.yml --meta none --output-path generated"
    subprocess.run([sys.executable, "-m", "openapi_python_client", *options.split()], cwd=tmp_path, check=True)
    monkeypatch.syspath_prepend(tmp_path)
    package, models = map(importlib.import_module, ["generated", "generated.models"])
    context = ssl.create_default_context(cafile=certificate)
    with package.AuthenticatedClient(cluster.url, API_KEYS["admin"], verify_ssl=context) as generated_client:
        assert call_operation("send_events", body=[models.Event(user_id=7, item_id="sku-2-0")]).accepted == 1
        assert call_operation("get_similar_items", item_id="sku-1-0").items == expected_items
        assert len(call_operation("get_recommendations", user_id="user-1-0").items) == 200
        body = models.RecommendationBody(seed_items=["sku-1-0"], exclude_items=expected_items[:1], count=5)
        items = call_operation("query_recommendations", body=body).items
        assert len(items) == 5 and expected_items[0] not in items
        assert len(call_operation("recommend_batch", body=models.BatchBody(user_ids=[7, "a"])).results) == 2
        assert call_operation("get_status").reads.available
        assert "count" in call_operation("get_recommendations", user_id="a", count=0).detail


def test_server_conforms_to_its_openapi_document(cluster, certificate, tmp_path):
    # `list_violations` narrows these exemptions by the error's detail.
    (tmp_path / "schemathesis.toml").write_text("""
        hooks = "hooks"
        checks.not_a_server_error.expected-statuses = ["2xx", "4xx", 503]
        [[operations]]
        include-name = ["POST /v1/retractions", "POST /v1/items"]
        checks.positive_data_acceptance.expected-statuses = [200, 400]
        [[operations]]
        include-name = ["POST /v1/recover", "POST /v1/imports"]
        checks.positive_data_acceptance.expected-statuses = [400, 409]
        [[operations]]
        include-name = "POST /v1/nodes/remove"  # It refuses the name of a running node.
        checks.positive_data_acceptance.expected-statuses = [200, 400, 404]""")
    shutil.copy(Path(__file__).with_name("schemathesis_hooks.py"), tmp_path / "hooks.py")
    command = [Path(sys.executable).with_name("schemathesis"), "run", f"{cluster.url}/openapi.json", "--checks=all"]
    command += ["--tls-verify", certificate, "--header", f"Authorization: Bearer {API_KEYS['admin']}"]
    command += [
        "--seed=1",
        "--max-examples=25",
        "--request-timeout=120",
        "--max-response-time=120",
        "--phases=coverage,fuzzing",
    ]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    responses = [json.loads(line) for line in (tmp_path / "responses.jsonl").read_text().splitlines()]
    assert list_violations(responses) == []
