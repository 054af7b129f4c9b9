"""The examples in deploy/, on real nginx and HAProxy processes."""

import contextlib
import itertools
import json
import os
import re
import signal
import socket
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace
from urllib.parse import urlencode, urlsplit

import pytest
import yaml

from coengage import Client
from coengage.core.slots import compute_slot
from coengage.roles.storage.etcd_binary import install_program
from tests.support.cluster import LocalCluster
from tests.support.http_socket import HttpSocket
from tests.support.sample_events import generate_group_events
from tests.support.waiting import wait_until

ROOT_DIRECTORY = Path(__file__).parents[2]
DEPLOY_DIRECTORY = ROOT_DIRECTORY / "deploy"
REQUESTS = [
    ("/v1/recommendations?user_id=user-1-0",),
    *(("/v1/recommendations", "POST", b'{"user_id": %d}' % user_id) for user_id in range(4)),
    ("/v1/similar-items", "POST", b'{"item_id": "item"}'),
    ("/v1/events", "POST", b'[{"user_id": "user", "item_id": "item"}]'),
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("cluster"), storage_nodes=1, workers=1) as cluster:
        with Client(cluster.url) as client:
            client.send_events(generate_group_events(), backfill=True)
            client.build()
        yield cluster


@pytest.fixture(scope="module")
def replica_cluster(tmp_path_factory):
    options = {"shards": 1, "replicas": 2, "storage_nodes": 1, "workers": 1}
    with LocalCluster(tmp_path_factory.mktemp("replicas"), **options) as cluster:
        with Client(cluster.url, timeout=60) as client:
            client.send_events(generate_group_events(), backfill=True)
            client.build()
        yield cluster


def list_ports(cluster):
    return [urlsplit(endpoint).port for endpoint in cluster.endpoints]


def send_request(port, *request):
    with HttpSocket(port) as connection:
        return connection.send_request(*request)


def is_ready(port):
    with contextlib.suppress(OSError, IndexError):
        return send_request(port, "/readyz").status == 200


def read_example(name, cluster, port):
    ports, text = list_ports(cluster), (DEPLOY_DIRECTORY / name).read_text()
    text = re.sub(r".*server serve(\d).*\n", lambda line: line[0] * (int(line[1]) <= len(ports)), text)
    text = re.sub(r"serve(\d):8400", lambda match: f"127.0.0.1:{ports[int(match[1]) - 1]}", text)
    return re.sub(r" :?8080\b", f" 127.0.0.1:{port}", text).replace("/etc/haproxy", str(DEPLOY_DIRECTORY))


def configure_nginx(cluster, port, directory):
    paths = "".join(f"{name}_temp_path {name};" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (directory / "nginx.conf").write_text(
        "daemon off; master_process off; pid nginx.pid; events {}\n"
        f"http {{ access_log off; {paths}\n{read_example('nginx.conf', cluster, port)} }}"
    )
    return ["nginx", "-e", "stderr", "-p", directory, "-c", "nginx.conf"]


def configure_haproxy(cluster, port, directory):
    (directory / "haproxy.cfg").write_text(read_example("haproxy.cfg", cluster, port))
    return ["haproxy", "-db", "-n", "200", "-f", directory / "haproxy.cfg"]


@contextlib.contextmanager
def run_proxy(configure, cluster, port, directory):
    wait_until(lambda: all(map(is_ready, list_ports(cluster))), "all servers")
    with subprocess.Popen(
        configure(cluster, port, directory), env={"PATH": f"{os.environ['PATH']}:/usr/sbin"}
    ) as proxy:
        try:
            wait_until(lambda: proxy.poll() is not None or is_ready(port), "the proxy")
            assert proxy.poll() is None
            yield
        finally:
            proxy.kill()


def count_statuses(port, stop_requested):
    statuses, requests = Counter(), itertools.cycle(REQUESTS)
    while not stop_requested.is_set():
        with HttpSocket(port) as connection:
            for request in itertools.islice(requests, 20):
                response = connection.send_request(*request)
                statuses[response.status, response.body if response.status != 200 else None] += 1
                if response.headers["connection"] == "close":
                    break
    return statuses


@pytest.mark.parametrize("configure", [configure_nginx, configure_haproxy])
def test_a_graceful_restart_fails_no_request(cluster, configure, first_port, tmp_path):
    stop_requested, process_id = threading.Event(), cluster.get_node("server-1")["pid"]
    with run_proxy(configure, cluster, first_port, tmp_path), ThreadPoolExecutor(16) as executor:
        clients = [executor.submit(count_statuses, first_port, stop_requested) for _ in range(16)]
        try:
            assert send_request(first_port, "/v1/events", "POST", b"[]".ljust(7 << 20)).status == 200
            os.kill(process_id, signal.SIGTERM)
            wait_until(lambda: cluster.get_node("server-1")["pid"] != process_id, "the restart")
            wait_until(lambda: is_ready(list_ports(cluster)[1]), "the restarted server", 180)
        finally:
            stop_requested.set()
        assert list(sum((client.result() for client in clients), Counter())) == [(200, None)]


@pytest.mark.parametrize("configure", [configure_nginx, configure_haproxy])
def test_rolling_restart_of_both_replicas_fails_no_request(replica_cluster, configure, first_port, tmp_path):
    def restart_server(name, port):
        os.kill(process_id := replica_cluster.get_node(name)["pid"], signal.SIGTERM)
        wait_until(lambda: replica_cluster.get_node(name)["pid"] != process_id, "the restart")
        wait_until(lambda: is_ready(port), "the restarted server", 180)

    stop_requested = threading.Event()
    with run_proxy(configure, replica_cluster, first_port, tmp_path), ThreadPoolExecutor(4) as executor:
        clients = [executor.submit(count_statuses, first_port, stop_requested) for _ in range(4)]
        try:
            for index, port in list(enumerate(list_ports(replica_cluster))) * 2:
                restart_server(f"server-{index}", port)
        finally:
            stop_requested.set()
        assert list(sum((client.result() for client in clients), Counter())) == [(200, None)]


@pytest.mark.parametrize("configure", [configure_nginx, configure_haproxy])
def test_refusals_affect_no_other_request(replica_cluster, configure, first_port, tmp_path):
    with run_proxy(configure, replica_cluster, first_port, tmp_path):
        replica_cluster.signal_node("storage-0", signal.SIGSTOP)
        try:
            wait_until(lambda: not any(map(is_ready, list_ports(replica_cluster))), "unconfirmed versions")
            deadline = time.monotonic() + 8  # HAProxy's health checks fail within this time.
            while time.monotonic() < deadline:
                assert send_request(first_port, "/v1/recommendations?user_id=1&min_version=999").status == 503
                assert send_request(first_port, "/v1/recommendations?user_id=1&min_version=1").status == 200
        finally:
            replica_cluster.signal_node("storage-0", signal.SIGCONT)


def test_two_unreachable_servers_fail_no_request_behind_nginx(replica_cluster, first_port, tmp_path):
    with socket.socket() as first_socket, socket.socket() as second_socket:
        servers = SimpleNamespace(endpoints=list(replica_cluster.endpoints))
        for closed_socket in first_socket, second_socket:
            closed_socket.bind(("127.0.0.1", 0))
            servers.endpoints.append(f"http://127.0.0.1:{closed_socket.getsockname()[1]}")
        with run_proxy(lambda _, *rest: configure_nginx(servers, *rest), replica_cluster, first_port, tmp_path):
            assert {send_request(first_port, *request).status for request in REQUESTS * 8} == {200}


def test_chart_has_a_service_with_the_servers_that_refuse_reads():
    command = [install_program("helm", "kubernetes-helm"), "template", "coengage", DEPLOY_DIRECTORY / "helm"]
    text = subprocess.check_output([*command, "--set=image=coengage", "--show-only=templates/services.yaml"])
    services = {service["metadata"]["name"]: service["spec"] for service in yaml.safe_load_all(text)}
    assert services["coengage-all"] == services["coengage"] | {"publishNotReadyAddresses": True}


def test_haproxy_sends_each_user_to_a_server_of_that_users_shard(cluster, first_port, tmp_path):
    def count_responses(ports):
        pattern = rb'coengage_responses_total\{status="200"\} (\S+)'
        return sum(float(re.search(pattern, send_request(port, "/metrics").body)[1]) for port in ports)

    def is_routed(user_id):
        owners = [port for port in slots if compute_slot(str(user_id).encode()) in slots[port]]
        expected_count = count_responses(owners) + 8
        for _ in range(4):
            send_request(first_port, f"/v1/recommendations?count=1&{urlencode({'user_id': user_id})}")
            send_request(
                first_port, "/v1/recommendations", "POST", json.dumps({"user_id": user_id}, ensure_ascii=False).encode()
            )
        return count_responses(owners) == expected_count

    with run_proxy(configure_haproxy, cluster, first_port, tmp_path):
        slots = {port: range(*send_request(port, "/readyz").decode_json()["slots"]) for port in list_ports(cluster)}
        user_ids = [7, "ana", "12345678", "Zoë & 商品", *(f"user-{number}" * number for number in range(1, 7))]
        # Until its first health checks, HAProxy counts every server in every backend.
        wait_until(lambda: all(map(is_routed, user_ids)), "the routing of all users", 30)


def test_documented_slots_are_right():
    examples = re.findall(r"`(\S+)` has slot (\d+)", (ROOT_DIRECTORY / "docs" / "clients.md").read_text())
    assert examples and all(compute_slot(user_id.encode()) == int(slot) for user_id, slot in examples)
