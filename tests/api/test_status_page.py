"""The status page in Chromium, under a path prefix of a round-robin nginx."""

import re
import shutil
import signal
import socket
import subprocess
from urllib.parse import urlsplit

import pytest
from playwright.sync_api import expect

from coengage import Client
from coengage.core.errors import CoengageError
from tests.support.browser import open_page, requires_chromium
from tests.support.cluster import LocalCluster
from tests.support.sample_events import generate_group_events
from tests.support.waiting import wait_until

API_KEY = "admin-key-0123456789abcdef"
LONG_ITEM_ID = "x" * 200
EVENTS = [*generate_group_events(), *({"user_id": f"user-0-{user}", "item_id": LONG_ITEM_ID} for user in range(1, 9))]

pytestmark = requires_chromium


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    config = {"security": {"api_keys": {"admin": [API_KEY]}}}
    with LocalCluster(tmp_path_factory.mktemp("page"), config, shards=1, storage_nodes=1, workers=1) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with Client(cluster.url, api_key=API_KEY, timeout=60) as client:
        yield client


@pytest.fixture
def proxy_url(cluster, first_port, tmp_path):
    def is_listening():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", first_port)) == 0

    paths = "".join(f"{name}_temp_path {name};" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    servers = "".join(f"server {urlsplit(endpoint).netloc};" for endpoint in cluster.endpoints)
    (tmp_path / "nginx.conf").write_text(f"""
        daemon off; master_process off; pid nginx.pid; events {{}}
        http {{
            access_log off; {paths}
            upstream servers {{ {servers} }}
            server {{ listen 127.0.0.1:{first_port}; location /coengage/ {{ proxy_pass http://servers/; }} }}
        }}""")
    executable = shutil.which("nginx") or "/usr/sbin/nginx"
    with subprocess.Popen([executable, "-e", "stderr", "-p", tmp_path, "-c", "nginx.conf"]) as proxy:
        try:
            wait_until(is_listening, "nginx")
            yield f"http://127.0.0.1:{first_port}/coengage/"
        finally:
            proxy.kill()


@pytest.fixture
def page(proxy_url):
    with open_page(proxy_url) as page:
        for message, api_key in ("This cluster needs an API key.", "wrong"), ("Wrong API key.", API_KEY):
            expect(page.get_by_role("alert")).to_have_text(message)
            page.get_by_label("API key").fill(api_key)
            page.get_by_role("button", name="Use key").click()
        expect(page.locator("#writes")).to_have_text("available")
        yield page


@pytest.fixture
def built_page(page, client):
    if client.get_status()["version"] is None:
        client.send_events(EVENTS, backfill=True)
        client.build()
    expect(page.locator("#health")).to_have_text("healthy")
    return page


def look_up_user(page, user_id):
    page.get_by_label("User ID").fill(user_id)
    page.get_by_role("button", name="Look up").click()


def test_new_cluster_shows_the_next_step(cluster, client, page):
    expect(page.locator("#next-step")).to_contain_text(f"coengage import FILE --url {page.url[:-1]} --api-key")
    with pytest.raises(CoengageError, match="no event"):
        client.build()
    assert client.get_status()["builds"]["available"]
    expect(page.locator("#node-summary")).to_have_text("5 of 5 up")
    cluster.signal_node("worker-0", signal.SIGSTOP)
    client.send_events(EVENTS, backfill=True)
    expect(page.locator("#saved-count")).to_have_text(f"{len(EVENTS):,}")
    client.send_request("POST", "/v1/builds")
    expect(page.locator("#build-state")).to_have_text(re.compile(r"waiting for a worker, .* s elapsed"))
    expect(page.locator("#problems li")).to_have_text(["no worker", "worker-0 is down"])
    expect(page.locator("#builds")).to_contain_text("unavailable")
    cluster.signal_node("worker-0", signal.SIGCONT)
    client.build()
    expect(page.locator("#reads")).to_have_text("available")
    expect(page.locator("#next-step")).to_be_hidden()


def test_rates_cover_each_server_once(cluster, built_page):
    def has_rate():
        client.recommend("user-0-0")
        return re.fullmatch(r"[\d.]*[1-9].*", request_rate.text_content())

    request_rate = built_page.locator("figcaption span").first
    expect(built_page.locator("#traffic-scope")).to_have_text("of 2 of 2 servers")
    for endpoint in cluster.endpoints:
        with Client(endpoint, api_key=API_KEY) as client:
            wait_until(has_rate, f"the requests to {endpoint}")
        expect(request_rate).to_have_text("0")
    for _ in range(4):
        built_page.wait_for_event("request", lambda request: request.url.endswith("v1/traffic"))
        captions = built_page.locator("figcaption", has_text="/s").all_text_contents()
        assert captions == ["Requests/s05xx 0", "Events/s0"]


def test_metrics_link_uses_the_key(page):
    page.get_by_role("link", name="Metrics").click()
    expect(page.get_by_role("dialog")).to_contain_text("coengage_responses_total")
    page.get_by_role("button", name="Close").click()
    expect(page.get_by_role("dialog")).to_be_hidden()


def test_lookup_names_its_user(client, built_page):
    page, summary, held_routes = built_page, built_page.get_by_role("status"), []
    for user_id in "recent-user", "deleted-user":
        client.send_events([{"user_id": user_id, "item_id": "sku-0-0"}])
    client.delete_users("deleted-user")
    page.get_by_role("button", name="Try an example").click()
    expect(summary).to_have_text(re.compile("candidates for (recent-user|user-)"))
    look_up_user(page, "é" * 150)
    expect(summary).to_have_text("An ID has at most 256 bytes, and this one has 300.")
    page.route(re.compile("user_id=user-0-0"), lambda route: held_routes.append(route))
    look_up_user(page, "user-0-0")
    look_up_user(page, "nobody")
    expect(summary).to_have_text(re.compile(r"for nobody .* no item of this user"))
    with page.expect_request_finished(lambda request: "user-0-0" in request.url):
        held_routes[0].continue_()
    page.wait_for_event("request")
    assert "nobody" in summary.text_content()


def test_lookup_says_that_hidden_items_count(client, built_page):
    client.send_events([{"user_id": "user-with-one-item", "item_id": "sku-1-1"}])
    client.hide_items(["sku-1-1"])
    wait_until(lambda: client.explain("user-with-one-item")["hidden_seed_count"] == 1, "the hide")
    summary = built_page.get_by_role("status")

    def has_text():
        look_up_user(built_page, "user-with-one-item")
        expect(summary).to_contain_text("candidates")
        return "Based on hidden items" in summary.text_content()

    wait_until(has_text, "the hide on every server")
    client.unhide_items(["sku-1-1"])


def test_narrow_page_fits_and_keeps_the_selection(built_page):
    page = built_page
    page.set_viewport_size({"width": 390, "height": 800})
    look_up_user(page, "user-0-0")
    expect(page.locator("#candidates")).to_contain_text(LONG_ITEM_ID)
    for element in page.locator("html, section, .scroll").all():
        assert element.evaluate("element => element.scrollWidth - element.clientWidth") == 0, element
    page.get_by_text("controller-0").select_text()
    age = page.locator("#age").text_content()
    expect(page.locator("#age")).not_to_have_text(age)
    assert page.evaluate("() => getSelection().toString()") == "controller-0"


def edit_responses(page, path, edit):
    def handle_route(route):
        edit(body := route.fetch().json())
        route.fulfill(json=body)

    page.route(re.compile(path), handle_route)


def test_texts_follow_the_running_stage_and_the_newest_offset(built_page):
    def edit_status(status):
        stage = {"started_at": status["time"], "seconds": 1, "task_count": 2}
        stages = [
            stage | {"name": "tune-replay", "finished_count": 1},
            stage | {"name": "clusters", "finished_count": 2},
        ]
        status["build"] |= {"state": state, "stage": "clusters", "progress": 1.0, "stages": stages}
        status["version"] = status["log"] = None

    state = "building"
    edit_responses(built_page, "v1/status", edit_status)
    expect(built_page.locator("#build-state")).to_have_text(re.compile(r"^stage tune-replay, [^%]* elapsed"))
    state = "idle"
    expect(built_page.locator("#next-step")).to_contain_text("Events are saved")
    built_page.unroute_all(behavior="ignoreErrors")


def test_example_does_not_overwrite_a_typed_id(built_page):
    routes = []
    built_page.route(re.compile("v1/example-user"), lambda route: routes.append(route))
    built_page.get_by_role("button", name="Try an example").click()
    wait_until(lambda: built_page.get_by_label("User ID").fill("typed") or routes, "the request")
    routes[0].fulfill(json={"user_id": "user-0-1"})
    expect(built_page.locator("#lookup-summary")).to_contain_text("candidates for user-0-1")
    expect(built_page.get_by_label("User ID")).to_have_value("typed")


def test_failed_poll_leaves_a_gap_in_the_live_delay(built_page):
    path = built_page.get_by_role("img", name="Delay of live events (ms)").locator("path")
    expect(path).to_have_attribute("d", re.compile("M"))
    built_page.route(re.compile("v1/traffic"), lambda route: route.abort(), times=1)
    expect(path).to_have_attribute("d", re.compile("M.*M"))


def test_lookup_shows_ids_unambiguously_and_from_the_first_rank(built_page):
    page, summary = built_page, built_page.get_by_role("status")
    edit_responses(page, "v1/explain", lambda body: body.update(seeds=["x, y", "a\u202eb", "plain"]))
    look_up_user(page, "u5 ")
    expect(summary.locator("bdi")).to_have_text(['"u5 "', '"x, y"', '"a\\u{202e}b"', "plain"])
    result = page.locator("#lookup-result")
    assert result.evaluate("element => (element.scrollTop = 1e6) && element.scrollTop") > 0
    page.get_by_role("button", name="Try an example").click()
    expect(summary).to_contain_text(re.compile("candidates for (recent-user|user-)"))
    expect(page.get_by_label("User ID")).to_have_value(summary.locator("bdi").first.text_content())
    assert result.evaluate("element => element.scrollTop") == 0


def test_latency_beyond_the_histogram_is_shown_as_a_lower_bound(built_page):
    def add_slow_requests(traffic):
        for server in traffic["servers"]:
            server["latency_counts"][-1] = int(1000 * server["clock_time"])

    edit_responses(built_page, "v1/traffic", add_slow_requests)
    expect(built_page.locator("figcaption", has_text="Latency")).to_contain_text("p50 > 1Kp99 > 1K")
    built_page.unroute_all(behavior="ignoreErrors")


def test_row_of_the_served_graph_is_marked_after_a_rollback(client, built_page):
    version = client.get_status()["version"]
    client.send_events([{"user_id": "user-0-0", "item_id": "sku-1-0"}])
    client.build()
    client.send_request("POST", "/v1/rollback")
    label = f"{version} served as {client.get_status()['version']}"
    expect(built_page.locator("#graphs tr", has_text="served")).to_contain_text(label)


def test_outage_dates_the_values_and_names_the_cause(cluster, built_page):
    page = built_page
    cluster.signal_node("storage-0", signal.SIGSTOP)
    expect(page.get_by_role("alert")).to_contain_text("cannot reach a majority of the storage nodes")
    expect(page.locator("#status-time")).to_have_text(re.compile(r"The values below are from [\d:]+\."))
    expect(page.locator("#status")).to_have_css("opacity", "0.5")
    expect(page.locator("#status-time")).to_contain_text("came from server-")
    expect(page.locator("#node-summary")).to_have_text("states unknown")
    expect(page.locator("#reads, #writes, #builds")).to_have_text(["unavailable"] * 3)
    expect(page.locator("#nodes .badge")).to_have_text(["unknown"] * 5)
    expect(page.locator("#status-time")).to_have_text(re.compile(r"Other servers: server-\d at 127\.0\.0\.1:\d+\."))
    cluster.signal_node("storage-0", signal.SIGCONT)
    expect(page.locator("#status")).to_have_css("opacity", "1")
    for name in "server-0", "server-1":
        cluster.signal_node(name, signal.SIGSTOP)
    expect(page.get_by_role("alert")).to_have_text("The server did not answer within 10 s.")
    cluster.stop()
    expect(page.get_by_role("alert")).to_have_text("A proxy answered with HTTP status 502 instead of a server.")
