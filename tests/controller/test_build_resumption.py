"""A new leader or a retry resumes an interrupted build, if a new one could miss the freshness deadline."""

import asyncio
import os
import signal
from dataclasses import replace
from pathlib import Path

import pytest

from coengage import Client, CoengageError
from coengage.etcd.client import EtcdClient
from coengage.publication.commands import read_status
from coengage.publication.store import BUILD_STATUS_KEY, encode_record
from tests.controller.test_quality_gate import generate_events, send_wrong_events
from tests.support.cluster import LocalCluster, send_unhedged_events
from tests.support.waiting import wait_until

SLOW_BUILD_SECONDS = 3 * 3600


@pytest.fixture(scope="module")
def fault_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("faults")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, fault_directory):
    config = {"build": {"encoder": "tests.support.counting_encoder:CountingEncoder", "record_count": 1000}}
    options = {"shards": 1, "replicas": 1, "storage_nodes": 1, "workers": 1, "controllers": 2}
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("FAULT_DIRECTORY", str(fault_directory))
        patch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)
        with LocalCluster(
            tmp_path_factory.mktemp("cluster"), config | {"ranking": {"tune": False}}, **options
        ) as cluster:
            with Client(cluster.url, timeout=60) as client:
                client.send_events(generate_events(60_000), backfill=True)
                client.build()
            yield cluster


@pytest.fixture
def client(cluster):
    with Client(cluster.url, timeout=60) as client:
        yield client


def start_blocked_build(client, fault_directory):
    """Return the ID of a requested build, once its encoder trains."""
    for name in "blocked", "fit-count":
        (fault_directory / name).unlink(missing_ok=True)
    (fault_directory / "block").touch()
    client.send_events(generate_events(10))
    client.send_request("POST", "/v1/builds")
    wait_until((fault_directory / "blocked").exists, "the train stage")
    wait_until(lambda: client.get_status()["build"]["state"] == "building", "the build's status")
    return client.get_status()["build"]["build_id"]


def kill_controllers(cluster, last_build_seconds):
    """Replace the leader. Its successor reads `last_build_seconds` from the status."""

    async def edit_status():
        async with EtcdClient(cluster.config) as etcd:
            status = replace((await read_status(etcd)).build, last_build_seconds=last_build_seconds, stages=[])
            await etcd.put(BUILD_STATUS_KEY, encode_record(status))

    names = [node["name"] for node in cluster.get_nodes("controller")]
    for name in names:
        cluster.signal_node(name, signal.SIGSTOP)
    asyncio.run(edit_status())
    for name in names:
        cluster.signal_node(name, signal.SIGKILL)


def wait_for_training(client):
    wait_until(lambda: any(stage["name"] == "train" for stage in client.get_status()["build"]["stages"]), "training")


def read_graphs(cluster):
    """Return the previous and the current graph."""

    async def read_controller_status():
        async with EtcdClient(cluster.config) as etcd:
            return await read_status(etcd)

    status = asyncio.run(read_controller_status())
    return status.previous.graph, status.current.graph


def test_new_leader_adopts_the_running_task_and_a_later_request_gets_its_own_cut(cluster, client, fault_directory):
    build_id = start_blocked_build(client, fault_directory)
    offset = client.send_events(generate_events(10)).offset
    client.send_request("POST", "/v1/builds")
    kill_controllers(cluster, SLOW_BUILD_SECONDS)
    wait_for_training(client)
    (fault_directory / "block").unlink()
    wait_until(lambda: client.get_status()["log_offset"] >= offset, "the second request's version")
    previous, _ = read_graphs(cluster)
    assert previous.build_id == build_id and previous.log_offset < offset
    assert (fault_directory / "fit-count").stat().st_size == 2
    wait_until(lambda: client.get_status()["build"]["state"] == "idle", "the end of the build")


def test_retry_resumes_a_failed_build(cluster, client, fault_directory):
    version, build_id = client.get_status()["version"], start_blocked_build(client, fault_directory)
    kill_controllers(cluster, SLOW_BUILD_SECONDS)
    wait_for_training(client)
    (fault_directory / "failure-count").write_text("5")  # All attempts of the task.
    (fault_directory / "block").unlink()
    wait_until(lambda: client.get_status()["version"] > version, "the retry's version")
    (fault_directory / "failure-count").unlink()
    assert read_graphs(cluster)[1].build_id == build_id and client.get_status()["build"]["failed_request_id"]
    wait_until(lambda: client.get_status()["build"]["state"] == "idle", "the end of the build")


@pytest.mark.parametrize("is_retracted", [False, True])
def test_short_or_retracted_build_is_replaced(cluster, client, fault_directory, is_retracted):
    offset = send_unhedged_events(client, [{"user_id": 1, "item_id": f"item-{is_retracted}"}])
    status, build_id = client.get_status(), start_blocked_build(client, fault_directory)
    for node in cluster.get_nodes("controller"):
        cluster.signal_node(node["name"], signal.SIGSTOP)
    if is_retracted:
        client.retract_events(first_offset=offset)
    kill_controllers(cluster, SLOW_BUILD_SECONDS if is_retracted else 60)
    wait_for_training(client)
    (fault_directory / "block").unlink()
    wait_until(lambda: client.get_status()["log_offset"] >= offset, "a new graph")
    graphs = read_graphs(cluster)
    assert build_id not in [graph.build_id for graph in graphs]
    assert graphs[1].item_count == status["item_count"] + (not is_retracted)
    wait_until(lambda: client.get_status()["build"]["state"] == "idle", "the end of the build")


def test_retry_of_a_failed_request_passes_the_quality_gate(cluster, client, fault_directory):
    def is_retried():
        status = client.get_status()
        return status["build"]["hold"] or status["log_offset"] >= offset

    (fault_directory / "fail").touch()
    with pytest.raises(CoengageError, match="injected write error"):
        client.build()
    offset, failure_count = send_wrong_events(client), client.get_status()["build"]["failure_count"]
    wait_until(lambda: client.get_status()["build"]["failure_count"] > failure_count, "the end of any earlier cut")
    (fault_directory / "fail").unlink()
    wait_until(is_retried, "a successful retry")
    assert client.get_status()["log_offset"] < offset
    assert cluster.run_command("discard")["log_offset"] < offset
    assert client.get_status()["build"]["state"] == "idle"
    assert client.build()["log_offset"] >= offset
