import asyncio
import signal
from concurrent.futures import ThreadPoolExecutor

import duckdb
import numpy as np
import pyarrow as pa
import pytest

from coengage import Client
from coengage.api.tables import read_event_table
from coengage.build.local_build import build_locally
from coengage.cluster.etcd import EtcdClient
from coengage.controller.commands import read_status
from coengage.controller.store import read_manifest
from tests.support.cluster import LocalCluster, run_cli
from tests.support.waiting import wait_until

USERS, ITEMS = np.random.default_rng(0).integers(20_000, size=(2, 400_000))
EVENTS = pa.table({"user_id": USERS, "item_id": ITEMS})


def get_checksums(manifest):
    return [[file.checksum for file in files] for files in (manifest.common_files, *manifest.shard_files)]


async def read_published_checksums(config):
    async with EtcdClient(config) as etcd:
        return get_checksums(await read_manifest(etcd, (await read_status(etcd)).current.graph.build_id))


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


def test_segments_are_broadcast_to_few_workers(cluster):
    stages = {stage["name"]: stage for stage in cluster.run_command("status")["build"]["stages"]}
    assert stages["broadcast"]["finished_count"] == 3


def test_export_command_reads_the_workers_files_and_overwrites_nothing(cluster, tmp_path):
    arguments = "export", "--output-directory", tmp_path, "--table", "codes"
    directory = cluster.run_command(*arguments)["tables"]["codes"]
    users = duckdb.read_parquet(f"{directory}/*.parquet").filter("type = 'user'").project("id::INT").fetchall()
    assert sorted(user for (user,) in users) == np.unique(USERS).tolist()
    assert [path.name for path in tmp_path.iterdir()] == ["codes"]
    assert "already exists" in run_cli(*arguments, "--url", cluster.url).stderr


def test_cluster_and_local_builds_are_identical(cluster, expected_checksums):
    assert asyncio.run(read_published_checksums(cluster.config)) == expected_checksums


@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL])
def test_worker_fault_changes_no_output(cluster, expected_checksums, signal_number):
    def has_reached_join():
        build = client.get_status()["build"]
        return build["state"] == "building" and "item-edges" in [stage["name"] for stage in build["stages"]]

    with Client(cluster.url) as client, ThreadPoolExecutor() as pool:
        build = pool.submit(client.build)
        wait_until(has_reached_join, "the item-edges stage", 300)
        cluster.signal_node("worker-0", signal_number)
        build.result()
    if signal_number == signal.SIGSTOP:
        cluster.signal_node("worker-0", signal.SIGCONT)
    assert asyncio.run(read_published_checksums(cluster.config)) == expected_checksums
