"""Storage node processes that return with old, empty or corrupt disks."""

import random
import shutil

import psutil
import pytest

from coengage.core.errors import UnavailableError
from coengage.etcd.client import EtcdClient
from coengage.roles.storage.etcd_wal import read_log_position, read_member_id
from tests.support.cluster_storage import StorageCluster, connect_to_member, read_values, restore_old_disk, save_disk
from tests.support.waiting import wait_until_async


def overwrite_files(directory, pattern):
    for path in directory.rglob(pattern):
        if path.is_file():
            with path.open("r+b") as file:
                file.write(random.Random(0).randbytes(16384))


def alter_database_value(directory):
    path = directory / "etcd/member/snap/db"
    assert b"new value" in path.read_bytes()
    path.write_bytes(path.read_bytes().replace(b"new value", b"bad value"))


DISK_FAULTS = {
    "old": restore_old_disk,
    "empty": shutil.rmtree,
    "corrupt_files": lambda directory: overwrite_files(directory, "*"),
    "corrupt_database": lambda directory: overwrite_files(directory, "db"),
    "altered_value": alter_database_value,
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with StorageCluster(tmp_path_factory.mktemp("storage")) as cluster:
        yield cluster


@pytest.fixture
async def client(cluster):
    cluster.wait_until_ready()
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
    cluster.kill_node(0)
    DISK_FAULTS[fault](cluster.get_data_directory(0))
    cluster.start_node(0)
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


async def test_survivor_names_the_paused_majority_which_resumes_by_itself(cluster, client):
    for index in (1, 2):
        cluster.pause_node(index)
    try:
        cluster.wait_for_outage(0, "and storage-2")
        cluster.resume_node(1)
        await client.put("/key", b"new value", timeout=30)
    finally:
        for index in (1, 2):
            cluster.resume_node(index)
    assert await read_values(cluster, range(3)) == [b"new value"] * 3


async def test_node_is_not_up_while_its_etcd_is_paused(cluster, client):
    (process,) = psutil.Process(cluster.nodes[0].process.pid).children()
    process.suspend()
    try:
        cluster.wait_for_health(0, lambda health: health.pending_step == "etcd does not answer", "the failed check")
    finally:
        process.resume()
    cluster.wait_until_ready()


async def test_log_position_equals_the_one_that_etcd_reports(cluster):
    async def is_equal():
        async with connect_to_member(cluster, 0) as member:
            status = await member.call("maintenance/status", {})
        position = read_log_position(cluster.get_data_directory(0) / "etcd")
        return position == (int(status["raftTerm"]), int(status["raftIndex"]))

    await wait_until_async(is_equal, "equal log positions", 10)


@pytest.mark.parametrize("fault", ["old", "empty"])
async def test_all_nodes_restart_while_one_lags_and_one_has_lost_its_disk(cluster, client, fault):
    if fault == "old":
        save_disk(cluster, 0)
    cluster.kill_node(2)
    await client.put("/key", b"new value", timeout=30)
    cluster.kill_node(0)
    cluster.kill_node(1)
    DISK_FAULTS[fault](cluster.get_data_directory(0))
    for index in (0, 2):
        cluster.start_node(index)
    cluster.wait_for_outage(2, "storage-1")
    with pytest.raises(UnavailableError):
        await client.get("/key", timeout=3)
    cluster.start_node(1)
    assert await read_values(cluster, range(3)) == [b"new value"] * 3


async def test_copy_of_another_members_log_counts_as_empty(cluster, client):
    """The directories of releases before 0.5.0 have no owner file that would reveal a copy."""
    cluster.kill_node(0)
    source, target = (cluster.get_data_directory(index) / "etcd" for index in (1, 0))
    shutil.rmtree(target)
    shutil.copytree(source, target)
    cluster.start_node(0)
    await client.put("/key", b"new value", timeout=30)
    assert await read_values(cluster, range(3)) == [b"new value"] * 3
    assert read_member_id(target) != read_member_id(source)
    assert cluster.count_log_entries("belongs to another member", [0]) > 0
