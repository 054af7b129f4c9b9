import asyncio
import contextlib
import json
import signal
from concurrent.futures import ThreadPoolExecutor

import duckdb
import numpy as np
import pyarrow as pa
import pytest

from coengage import Client
from coengage.build.local_build import build_locally
from coengage.etcd.client import EtcdClient
from coengage.events.tables import read_event_table
from coengage.publication.commands import read_status
from coengage.publication.store import read_manifest
from tests.support.cluster import LocalCluster, run_cli
from tests.support.waiting import wait_until

USERS, ITEMS = np.random.default_rng(0).integers(20_000, size=(2, 400_000))
EVENTS = pa.table({"user_id": USERS, "item_id": ITEMS})


def get_checksums(manifest):
    return [[file.checksum for file in files] for files in (manifest.common_files, *manifest.shard_files)]


async def read_published_checksums(config):
    async with EtcdClient(config) as etcd:
        return get_checksums(await read_manifest(etcd, (await read_status(etcd)).current.graph.build_id))


async def read_build_status(config):
    async with EtcdClient(config) as etcd:
        return (await read_status(etcd)).build


@contextlib.contextmanager
def pause_node(cluster, name):
    cluster.signal_node(name, signal.SIGSTOP)
    try:
        yield
    finally:
        cluster.signal_node(name, signal.SIGCONT)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(
        tmp_path_factory.mktemp("cluster"), {"ranking": {"tune": False}}, shards=1, replicas=1, workers=3
    ) as cluster:
        with Client(cluster.url) as client:
            client.send_events(EVENTS, backfill=True)
            client.build()
        yield cluster


@pytest.fixture(scope="module")
def expected_checksums(cluster, tmp_path_factory):
    return get_checksums(build_locally(read_event_table(EVENTS), cluster.config, tmp_path_factory.mktemp("local")))


def test_export_command_reads_the_workers_files_and_overwrites_nothing(cluster, tmp_path):
    arguments = "export", "--output-directory", tmp_path, "--table", "codes"
    directory = cluster.run_command(*arguments)["tables"]["codes"]
    users = duckdb.read_parquet(f"{directory}/*.parquet").filter("type = 'user'").project("id::INT").fetchall()
    assert sorted(user for (user,) in users) == np.unique(USERS).tolist()
    assert [path.name for path in tmp_path.iterdir()] == ["codes"]
    assert "already exists" in run_cli(*arguments, "--url", cluster.url).stderr


def test_export_without_any_copy_of_a_file_names_the_cause_and_remedy(cluster, tmp_path):
    for path in cluster.data_directory.glob("worker-*/files/*/user-codes/0*"):
        path.unlink()
    arguments = "export", "--output-directory", tmp_path, "--table", "codes"
    result = run_cli(*arguments, "--url", cluster.url)
    assert result.returncode and "disk is nearly full" in result.stderr and "`coengage build`" in result.stderr
    assert not list(tmp_path.iterdir())
    cluster.run_command("build")
    assert "codes" in cluster.run_command(*arguments)["tables"]


def test_cluster_and_local_builds_are_identical(cluster, expected_checksums):
    assert asyncio.run(read_published_checksums(cluster.config)) == expected_checksums


def build_with_fault(cluster, workers, signal_number):
    """Return the ID of the build in which `workers` got the signal, and that of the published build."""

    def get_joining_build():
        build = client.get_status()["build"]
        return build["state"] == "building" and "item-edges" in [stage["name"] for stage in build["stages"]] and build

    with Client(cluster.url) as client, ThreadPoolExecutor() as pool, contextlib.ExitStack() as stack:
        build = pool.submit(client.build)
        first_build_id = wait_until(get_joining_build, "the item-edges stage", 300)["build_id"]
        for worker in workers:
            cluster.signal_node(worker, signal_number)
            if signal_number == signal.SIGSTOP:
                stack.callback(cluster.signal_node, worker, signal.SIGCONT)
        build.result()
        return first_build_id, client.get_status()["build"]["build_id"]


def test_build_restarts_after_losing_both_copies_of_its_files(cluster, expected_checksums):
    first_build_id, published_build_id = build_with_fault(cluster, ["worker-0", "worker-1"], signal.SIGSTOP)
    assert first_build_id != published_build_id
    assert asyncio.run(read_published_checksums(cluster.config)) == expected_checksums
    assert not list(cluster.data_directory.glob(f"worker-2/files/{first_build_id}/*/*"))


def test_build_restarts_after_losing_both_copies_during_publication(cluster, expected_checksums):
    def get_publishing_build():
        build = asyncio.run(read_build_status(cluster.config))
        return build.state == "publishing" and build

    with Client(cluster.url) as client, contextlib.ExitStack() as stack:
        request_id = json.loads(client.send_request("POST", "/v1/builds"))["request_id"]
        with pause_node(cluster, "server-0"):  # It must not download the files before the workers stop.
            first_build_id = wait_until(get_publishing_build, "the publication", 300).build_id
            for worker in "worker-0", "worker-1":
                stack.enter_context(pause_node(cluster, worker))
        build = wait_until(lambda: (build := client.get_status()["build"])["state"] == "idle" and build, "its end", 300)
    assert (build["completed_request_id"], build["last_error"]) == (request_id, None)
    assert build["build_id"] != first_build_id
    assert asyncio.run(read_published_checksums(cluster.config)) == expected_checksums


@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL])
def test_fault_of_one_worker_changes_no_output_and_needs_no_restart(cluster, expected_checksums, signal_number):
    first_build_id, published_build_id = build_with_fault(cluster, ["worker-0"], signal_number)
    assert first_build_id == published_build_id
    assert asyncio.run(read_published_checksums(cluster.config)) == expected_checksums
