"""Builds, publication, recovery and resizing on one cluster of real processes."""

import contextlib
import itertools
import json
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx
import psutil
import pytest

from coengage import Client
from coengage.build.pipeline import STAGE_SHARES
from coengage.cli.local_cluster.process import NodeProcess
from coengage.cli.node_files import override_config, write_config
from coengage.config import load_config
from coengage.core.errors import CoengageError
from tests.support.child_processes import find_child
from tests.support.cluster import LocalCluster
from tests.support.version_traffic import (
    GROUP_COUNT,
    check_group_items,
    check_requests,
    generate_group_events,
    repeat_in_threads,
)
from tests.support.waiting import wait_until

STALE_AFTER = 8
generations = itertools.count()


@pytest.fixture(scope="module")
def fault_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("faults")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, fault_directory):
    config = {
        "build": {"encoder": "tests.support.faulty_encoder:FaultyEncoder"},
        "ranking": {"tune": False},
        "serving": {"stale_after": f"{STALE_AFTER}s"},
    }
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("FAULT_DIRECTORY", str(fault_directory))
        patch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)
        with LocalCluster(tmp_path_factory.mktemp("lifecycle"), config, controllers=2) as cluster:
            with pytest.raises(CoengageError, match="the log has no events"):
                Client(cluster.endpoints).build()
            Client(cluster.endpoints).send_events(generate_group_events(next(generations)))
            for endpoint in cluster.endpoints:
                wait_for_response(endpoint, timeout=600)  # The first build needs no request.
            yield cluster


@pytest.fixture
def client(cluster):
    with Client(cluster.endpoints) as client:
        yield client


def send_request(endpoint, user_id="user-0-0-0", **parameters):
    """Return the response's body, or None if the server is unavailable."""
    with contextlib.suppress(httpx.TransportError):
        parameters["user_id"] = user_id
        response = httpx.get(f"{endpoint}/v1/recommendations", params=parameters, timeout=120, trust_env=False)
        if response.status_code != 503:
            return response.raise_for_status().json()
    return None


def wait_for_response(endpoint, timeout=120, **parameters):
    return wait_until(lambda: send_request(endpoint, **parameters), f"a response from {endpoint}", timeout)


def build_new_graph(client):
    client.send_events(generate_group_events(next(generations)))
    return client.build()


def restart_node(cluster, name, signal_number=signal.SIGTERM):
    process_id = cluster.get_node(name)["pid"]
    cluster.signal_node(name, signal_number)
    wait_until(lambda: cluster.get_node(name)["pid"] != process_id, f"the restart of {name}")


def reconfigure_controllers(cluster, **sections):
    names = [node["name"] for node in cluster.get_nodes("controller")]
    for name in names:
        path = cluster.data_directory / "config" / f"{name}.toml"
        write_config(path, override_config(load_config(path), **sections))
        restart_node(cluster, name)


def test_builds_under_load_hold_exactly_the_events_up_to_their_cut(cluster, client):
    initial_count, acknowledgements = client.build()["event_count"], []

    def send_events(_):
        acknowledgements.append(client.send_events(generate_group_events(next(generations))[:30]))

    with check_requests(cluster.endpoints) as statuses, repeat_in_threads(*[send_events] * 4, interval=0.05):
        builds = [client.build() for _ in range(3)]
    assert statuses.keys() == {200}
    builds.append(client.build())
    for build in builds:
        counts = [saved.accepted for saved in acknowledgements if saved.offset <= build["log_offset"]]
        assert build["event_count"] == initial_count + sum(counts)
    assert len(counts) == len(acknowledgements) and builds[0]["version"] < builds[1]["version"] < builds[2]["version"]


def test_servers_download_lists_while_the_build_runs(cluster, client, fault_directory):
    def list_directories():
        return set(cluster.data_directory.glob("server-*/files/*/user-lists"))

    initial_directories = list_directories()
    (fault_directory / "block").touch()
    client.send_request("POST", "/v1/builds")
    wait_until(lambda: list_directories() - initial_directories, "a prefetched file")
    (fault_directory / "block").unlink()
    client.build()
    (fault_directory / "blocked").unlink(missing_ok=True)


def test_rollback_publishes_the_old_graph_with_its_age(cluster, client):
    old = build_new_graph(client)
    old_time = time.monotonic()
    new = build_new_graph(client)
    with check_requests(cluster.endpoints):
        restored = cluster.run_command("rollback")
    assert restored["version"] > new["version"] and restored | {"version": old["version"]} == old
    assert time.monotonic() - old_time < client.get_status()["graph_age_seconds"]
    assert {send_request(endpoint)["version"] for endpoint in cluster.endpoints} == {restored["version"]}


def test_rollback_resumes_the_previous_live_state(cluster, client):
    def list_live_files():
        paths = Path(f"/proc/{server.pid}/fd").iterdir()
        return {path.stat().st_ino for path in paths if "coengage-live" in os.path.realpath(path)}

    def send_event(user_id, group):
        client.send_events([{"user_id": user_id, "item_id": f"item-{group}-0-0"}])

    def get_items(user_id):
        return client.recommend(user_id, sources=["u2i2i"]).items

    server = psutil.Process(cluster.get_node("server-0")["pid"])
    client.build()
    send_event("early", 1)
    send_event("deleted", 2)
    client.build()
    request_process = find_child(server, "request_process")
    wait_until(lambda: sum("coengage-live" in file.path for file in request_process.memory_maps()) == 1, "the unload")
    live_files, hidden_item = list_live_files(), get_items("early")[0]
    for group in range(GROUP_COUNT):
        send_event(f"late-{group}", group)
    client.hide_items(hidden_item)
    client.delete_users("deleted")
    client.rollback()
    assert list_live_files() == live_files and len(live_files) == 2
    for user_id, group in [("early", 1), *((f"late-{group}", group) for group in range(GROUP_COUNT))]:
        check_group_items(get_items(user_id), group)
    assert hidden_item not in get_items("early") and not get_items("deleted")
    client.unhide_items(hidden_item)


def test_failed_builds_name_their_cause_and_the_graph_turns_stale(cluster, client, fault_directory):
    version = client.build()["version"]
    (fault_directory / "fail").touch()
    try:
        with pytest.raises(CoengageError, match="injected write error"):
            build_new_graph(client)
        status = client.get_status()
        assert status["build"]["last_error"]["stage"] in STAGE_SHARES
        log_path = cluster.data_directory / "logs" / f"{status['leader']}.log"
        assert "injected write error" in log_path.read_text()
        time.sleep(max(STALE_AFTER - status["graph_age_seconds"], 0))
        for response in map(send_request, cluster.endpoints):
            assert (response["version"], response["stale"]) == (version, True)
        wait_until(lambda: "resigned" in log_path.read_text(), "the failing leader to resign")
    finally:
        (fault_directory / "fail").unlink()
    wait_until(lambda: client.get_status()["build"]["last_error"] is None, "a successful retry")
    assert client.get_status()["version"] > version
    failed_build = f"*/*/{status['build']['build_id']}/**/*.*"
    wait_until(lambda: not list(cluster.data_directory.glob(failed_build)), "the removal of the failed build")


def test_paused_server_does_not_answer_from_a_removed_version(cluster):
    client = Client(cluster.endpoints[1:])
    with check_requests(cluster.endpoints), ThreadPoolExecutor() as pool:
        cluster.signal_node("server-0", signal.SIGSTOP)
        try:
            version = [build_new_graph(client) for _ in range(2)][-1]["version"]
            pending = pool.submit(send_request, cluster.url)
            time.sleep(0.5)
        finally:
            cluster.signal_node("server-0", signal.SIGCONT)
        assert pending.result() is None or pending.result()["version"] == version
        assert wait_for_response(cluster.url)["version"] == version


def test_new_leader_restarts_the_build_of_a_paused_one(cluster, client, fault_directory):
    leader = client.get_status()["leader"]
    with check_requests(cluster.endpoints), ThreadPoolExecutor() as pool:
        (fault_directory / "block").touch()
        build = pool.submit(build_new_graph, client)
        wait_until((fault_directory / "blocked").exists, "the build")
        cluster.signal_node(leader, signal.SIGSTOP)
        try:
            (fault_directory / "block").unlink()
            version = build.result(120)["version"]
        finally:
            cluster.signal_node(leader, signal.SIGCONT)
        log_path = cluster.data_directory / "logs" / f"{leader}.log"
        wait_until(lambda: "expired" in log_path.read_text(), "the old leader to step down")
    status = client.get_status()
    assert status["leader"] != leader and status["version"] == version


def test_restarted_server_is_degraded_or_has_replayed_the_log(cluster, client):
    direct_client = Client(cluster.url, timeout=60)
    for attempt in range(2):
        direct_client.get_status()  # The second time, the server has just started to load its shard.
        restart_node(cluster, "server-0", signal.SIGKILL)
        users = [f"recent-{attempt}-{index}" for index in range(20)]
        client.send_events([{"user_id": user, "item_id": "item-3-0-0"} for user in users])
    for user in users:
        response = wait_for_response(cluster.url, user_id=user, sources="u2i2i")
        assert response["items"] or response["pool_degraded"]


def test_rolling_restart_fails_no_request(cluster):
    with check_requests(cluster.endpoints):
        for node, endpoint in zip(cluster.get_nodes("server"), cluster.endpoints, strict=True):
            restart_node(cluster, node["name"])
            wait_for_response(endpoint)


def test_loss_of_every_copy_starts_a_build(cluster, client):
    version = client.build()["version"]
    build_id = json.loads(client.send_request("GET", "/v1/export"))["build_id"]
    server_names = [node["name"] for node in cluster.get_nodes("server")]
    for name in server_names:  # A running server would restore its files from memory.
        cluster.signal_node(name, signal.SIGSTOP)
    for directory in cluster.data_directory.glob(f"*/*/{build_id}"):
        shutil.rmtree(directory)
    for name in server_names:
        cluster.signal_node(name, signal.SIGKILL)
    for endpoint in cluster.endpoints:
        assert wait_for_response(endpoint, min_version=version + 1)["items"]


def test_resizing_fails_no_request(cluster, client, tmp_path, first_port):
    node = {"name": "added", "http_port": first_port, "port": first_port + 1, "data_directory": tmp_path / "added"}
    added = NodeProcess("server", override_config(cluster.config, node=node), tmp_path)
    with check_requests(cluster.endpoints) as statuses:
        added.start()
        try:
            assert wait_for_response(f"http://127.0.0.1:{first_port}")["version"] == client.get_status()["version"]
            reconfigure_controllers(cluster, serving={"shards": 3})
            build_new_graph(client)
            assert client.get_status()["shard_count"] == 3
            client.rollback()
            assert client.get_status()["shard_count"] == 2
        finally:
            added.request_stop()
            added.wait_until_stopped()
            reconfigure_controllers(cluster, serving={"shards": 2})
    assert statuses.keys() == {200}


def test_late_build_reports_its_lowered_budget(cluster, client):
    event_count = client.build()["event_count"]
    reconfigure_controllers(cluster, build={"freshness_deadline": "100ms"})
    assert client.build()["event_count"] == event_count
    assert client.get_status()["budget_scale"] == 0.1
    assert json.loads(client.send_request("GET", "/v1/export"))["budget_scale"] == 0.1
    assert b"coengage_graph_budget_scale 0.1" in client.send_request("GET", "/metrics")
