"""Storage node processes that return with old, empty or corrupt disks."""

import asyncio
import json
import os
import random
import shutil

import pytest

from coengage.core.errors import UnavailableError
from coengage.etcd.client import EtcdClient
from coengage.roles.storage.etcd_wal import read_log_position
from tests.support.cluster_storage import StorageCluster, connect_to_member, read_values, restore_old_disk, save_disk
from tests.support.waiting import wait_until, wait_until_async


def overwrite_files(directory, pattern):
    for path in directory.rglob(pattern):
        if path.is_file():
            with path.open("r+b") as file:
                file.write(random.Random(0).randbytes(16384))


def alter_database_value(directory):
    path = directory / "etcd/member/checkpoint"
    assert b"new value" in path.read_bytes()
    path.write_bytes(path.read_bytes().replace(b"new value", b"bad value"))


DISK_FAULTS = {
    "old": restore_old_disk,
    "empty": shutil.rmtree,
    "corrupt_files": lambda directory: overwrite_files(directory, "*"),
    "corrupt_database": lambda directory: overwrite_files(directory, "checkpoint"),
    "altered_value": alter_database_value,
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with StorageCluster(tmp_path_factory.mktemp("storage")) as cluster:
        yield cluster


@pytest.fixture
async def client(cluster):
    async with EtcdClient(cluster.config) as client:
        await client.put("/key", b"old value", timeout=30)
        yield client


@pytest.mark.parametrize("fault", DISK_FAULTS)
async def test_node_catches_up_before_it_answers(cluster, client, fault):
    if fault == "old":
        save_disk(cluster, 0)
    revision = await client.put("/key", b"new value", timeout=30)
    async with connect_to_member(cluster, 0) as member:  # A physical compaction flushes the database file.
        await member.call("kv/compaction", {"revision": revision, "physical": True}, "write")
    cluster.wait_for_checkpoint(0, b"")
    (cluster.get_data_directory(0) / "etcd/member/checkpoint").unlink()  # The node writes a new one.
    cluster.wait_for_checkpoint(0, b"new value")
    cluster.kill_node(0)
    DISK_FAULTS[fault](cluster.get_data_directory(0))
    cluster.start_node(0)
    assert await read_values(cluster, range(3)) == [b"new value"] * 3


async def prepare_old_majority(cluster, client):
    """Stop all nodes. Node 0 has an old disk, node 2 lags, and only node 1 has the last write."""
    save_disk(cluster, 0)
    cluster.kill_node(2)
    for _ in range(20):
        await client.put("/key", b"new value", timeout=30)
    cluster.kill_node(0)
    cluster.kill_node(1)
    restore_old_disk(cluster.get_data_directory(0))


async def test_old_disk_forms_no_quorum_with_a_lagging_node(cluster, client):
    await prepare_old_majority(cluster, client)
    cluster.start_node(0)
    cluster.start_node(2)
    cluster.wait_until_listening(0)
    cluster.wait_until_listening(2)
    with pytest.raises(UnavailableError):
        await client.get("/key", timeout=12)
    cluster.start_node(1)
    assert await read_values(cluster, range(3)) == [b"new value"] * 3


async def test_writes_continue_while_any_one_node_is_paused(cluster, client):
    for index in range(3):
        cluster.pause_node(index)
        try:
            await client.put("/paused", b"%d" % index, timeout=30)
            assert await client.get("/paused") is not None
        finally:
            cluster.resume_node(index)
        cluster.wait_until_ready()


async def test_log_position_equals_the_one_that_etcd_reports(cluster):
    async def is_equal():
        async with connect_to_member(cluster, 0) as member:
            status = await member.call("maintenance/status", {})
        position = read_log_position(cluster.get_data_directory(0) / "etcd")
        return position == (int(status["raftTerm"]), int(status["raftIndex"]))

    await wait_until_async(is_equal, "equal log positions", 10)


async def test_five_nodes_survive_a_full_restart_with_two_lost(tmp_path):
    with StorageCluster(tmp_path, node_count=5) as cluster:
        async with EtcdClient(cluster.config) as client:
            await client.put("/key", b"new value", timeout=30)
            for index in range(5):
                cluster.kill_node(index)
            for index in (2, 3, 4):
                cluster.start_node(index)
        for index in (0, 1):
            shutil.rmtree(cluster.get_data_directory(index))
            cluster.start_node(index)
        assert await read_values(cluster, range(5)) == [b"new value"] * 5
        cluster.kill_node(3)
        cluster.kill_node(4)
        assert await read_values(cluster, range(3)) == [b"new value"] * 3


def damage_files(directory, pattern, is_deletion):
    for path in directory.glob(f"etcd/member/{pattern}"):
        if is_deletion:
            path.unlink()
            continue
        with path.open("r+b") as file:
            byte = os.pread(file.fileno(), 1, 100)[0]
            os.pwrite(file.fileno(), bytes([byte ^ 1]), 100)


async def test_running_member_replaces_damaged_files_and_keeps_intact_ones(tmp_path):
    def count_log_entries(text):
        return sum(node.log_path.read_text().count(text) for node in cluster.nodes)

    with StorageCluster(tmp_path) as cluster:
        async with EtcdClient(cluster.config) as client:
            for _ in range(70):  # Makes etcd write a snapshot.
                await asyncio.gather(*(client.delete("/absent", timeout=30) for _ in range(16)))
            await client.put("/key", b"new value", timeout=30)
        # `glob` skips the database link unless the pattern has a wildcard.
        faults = [("wal/*.wal", False), ("wal/*.wal", True), ("snap/db*", True), ("wal/*.wal", True)]
        for index, fault in enumerate(faults):
            damage_files(cluster.get_data_directory(index % 3), *fault)
            wait_until(lambda index=index: count_log_entries("votes again") > index, f"the repair of {fault}", 90)
            cluster.wait_until_ready()
        lines = [line for node in cluster.nodes for line in node.log_path.read_text().splitlines()]
        reports = [json.loads(line) for line in lines if "files are damaged" in line]
        # A member logs the same `cause` on each retry until `reserve_departure` succeeds.
        assert len({(report["node"], report["cause"]) for report in reports}) == len(faults)
        assert sum(report["event"] == "etcd failed" for report in reports) == len(faults)
        assert await read_values(cluster, range(3)) == [b"new value"] * 3
