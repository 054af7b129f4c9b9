import os
import signal

import psutil
import pytest

from coengage import Client
from coengage.cli.node_files import override_config, write_config
from coengage.config import load_config
from tests.support.child_processes import find_child
from tests.support.cluster import LocalCluster, run_cli
from tests.support.waiting import wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("status"), shards=1, replicas=2, storage_nodes=1, workers=2) as cluster:
        yield cluster


def wait_for_problems(cluster, *expected_problems):
    def read_matching_status():
        status = client.get_status()
        return status["problems"] == list(expected_problems) and status

    with Client(cluster.url, timeout=60) as client:
        return wait_until(read_matching_status, expected_problems)


def test_paused_worker_and_request_process_are_problems(cluster):
    wait_until(lambda: len(wait_for_problems(cluster)["nodes"]) == 6, "all nodes")
    request_process = find_child(psutil.Process(cluster.get_node("server-1")["pid"]), "request_process")
    request_process.suspend()
    cluster.signal_node("worker-1", signal.SIGSTOP)
    server_problem = "server-1 is failing: 1 of 1 request processes do not answer"
    status = wait_for_problems(cluster, server_problem, "worker-1 is down")
    assert status["writes"] == status["builds"] == {"available": True, "cause": None}
    assert status["reads"] == {"available": False, "cause": "no version is published yet"}
    assert "is running" in run_cli("remove-node", "worker-0", "--url", cluster.url).stderr
    assert "no node is named" in run_cli("remove-node", "worker-9", "--url", cluster.url).stderr
    assert cluster.run_command("remove-node", "worker-1") == {"removed": True}
    wait_for_problems(cluster, server_problem)
    request_process.resume()
    cluster.signal_node("worker-1", signal.SIGCONT)
    wait_until(lambda: len(wait_for_problems(cluster)["nodes"]) == 6, "the worker's return")


def test_stopped_worker_leaves(cluster):
    cluster.stop()
    cluster.options["workers"] = 1
    cluster.start()
    assert "worker-1" not in [node["name"] for node in wait_for_problems(cluster)["nodes"]]


def test_full_storage_disk_stops_writes(cluster):
    path = cluster.data_directory / "config" / "storage-0.toml"
    write_config(path, override_config(load_config(path), node={"reserved_disk_mib": 1 << 30}))
    os.killpg(cluster.get_node("storage-0")["pid"], signal.SIGKILL)
    cause = "0 of 1 storage nodes can save events, 1 needed"
    wait_for_problems(cluster, cause, "storage-0 is failing: disk is full")
    assert f"Writes: UNAVAILABLE ({cause})" in run_cli("status", "--url", cluster.url).stdout
