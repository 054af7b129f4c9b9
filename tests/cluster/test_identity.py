"""Storage nodes with the disks, directories or storage lists of other nodes and clusters."""

import shutil

import pytest

from coengage.cli.local_cluster.process import NodeProcess
from coengage.cli.node_files import override_config
from coengage.core.directory_owner import OWNER_FILE_NAME, read_owner
from coengage.etcd.client import EtcdClient
from coengage.etcd.cluster_record import ForeignClusterError
from tests.support.cluster_storage import StorageCluster, read_values
from tests.support.event_log import open_log
from tests.support.waiting import wait_until, wait_until_async


def read_segments(directory):
    return {path.name: path.read_bytes() for path in directory.rglob("0*")}


def wait_for_owners(cluster):
    directories = [node.config.node.data_directory for node in cluster.nodes]
    wait_until(lambda: all(map(read_owner, directories)), "the owner files", 60)
    return [read_owner(directory) for directory in directories]


def restart_node(cluster, index, /, **sections):
    cluster.kill_node(index)
    node = cluster.nodes[index]
    cluster.nodes[index] = NodeProcess("storage", override_config(node.config, **sections), node.log_path.parents[1])
    cluster.start_node(index)


def read_refusal(cluster, index):
    assert cluster.nodes[index].process.wait(90) == 1
    return cluster.nodes[index].log_path.read_text().splitlines()[-1]


async def write_merged_log(config):
    async with open_log(config) as log:
        for _ in range(3):
            await log.append_events(100)
        await log.compact_log()
        await wait_until_async(log.has_only_committed_files, "the garbage collection")
        return log.get_expected_rows()


async def read_log(cluster):
    cluster.wait_until_ready()
    async with open_log(cluster.config) as log:
        return await log.read_all_rows()


async def test_disk_and_client_of_a_previous_cluster_at_the_same_addresses(storage_cluster, tmp_path):
    cluster = storage_cluster
    async with open_log(cluster.config) as old_log:
        for _ in range(50):  # The old Raft log is the longer one.
            await old_log.append_events(1)
        old_identity = wait_for_owners(cluster)[0].identity
        for index in range(3):
            cluster.kill_node(index)
            cluster.get_data_directory(index).rename(tmp_path / f"old-{index}")
        for index in range(3):
            cluster.start_node(index)
        async with EtcdClient(cluster.config) as etcd:
            assert wait_for_owners(cluster)[0].identity != old_identity
            await etcd.put("/key", b"new", timeout=60)
        with pytest.raises(ForeignClusterError):
            await old_log.etcd.put("/key", b"old", timeout=60)
    old_segments = read_segments(tmp_path / "old-2/files")
    for index in range(3):
        cluster.kill_node(index)
    shutil.rmtree(cluster.get_data_directory(2))
    (tmp_path / "old-2").rename(cluster.get_data_directory(2))
    for index in range(3):
        cluster.start_node(index)
    assert await read_values(cluster, range(3)) == [b"new"] * 3
    (quarantine,) = cluster.get_data_directory(2).glob("foreign-*")
    assert read_segments(quarantine / "files") == old_segments != {}
    assert read_owner(quarantine).identity == old_identity


async def test_copy_of_another_nodes_disk_waits_for_a_majority_and_then_counts_as_empty(storage_cluster):
    cluster, directory = storage_cluster, storage_cluster.get_data_directory(2)
    wait_for_owners(cluster)
    async with open_log(cluster.config) as log:
        await log.append_events(10)
        await wait_until_async(log.has_only_committed_files, "all copies")
        await log.etcd.put("/key", b"value", timeout=60)
    for index in (0, 2):
        cluster.kill_node(index)
    shutil.rmtree(directory)
    shutil.copytree(cluster.get_data_directory(0), directory, symlinks=True)
    cluster.start_node(2)
    wait_until(lambda: "belongs to another storage node" in cluster.nodes[2].log_path.read_text(), "the log entry", 60)
    assert read_owner(directory).storage_index == 0
    cluster.start_node(0)
    assert await read_values(cluster, range(3)) == [b"value"] * 3
    assert [owner.storage_index for owner in wait_for_owners(cluster)] == [0, 1, 2]
    assert [path.name for path in directory.glob("foreign-*/*/")] == ["etcd"]

    restart_node(cluster, 0, cluster={"storage_nodes": cluster.config.cluster.storage_nodes[:1]})
    assert "cluster.storage_nodes lists" in read_refusal(cluster, 0)


async def test_second_cluster_refuses_a_merged_directory(tmp_path):
    settings, directory = {"log": {"merged_directory": tmp_path / "merged"}}, tmp_path / "merged/storage-0"
    with StorageCluster(tmp_path / "first", 1, settings) as first, StorageCluster(tmp_path / "second", 1) as second:
        rows, segments = await write_merged_log(first.config), read_segments(directory)
        restart_node(second, 0, **settings)
        assert "in use by another coengage process" in read_refusal(second, 0)
        first.kill_node(0)
        restart_node(second, 0)
        assert f"{directory} does not belong" in read_refusal(second, 0)
        (directory / OWNER_FILE_NAME).unlink()  # As release 0.4.0 left it.
        restart_node(second, 0)
        assert f"{directory} does not belong" in read_refusal(second, 0)
        assert read_segments(directory) == segments != {}
        first.start_node(0)
        assert await read_log(first) == rows
        wait_until(lambda: read_owner(directory), "the adoption")
        assert read_owner(directory).identity == wait_for_owners(first)[0].identity


async def test_changed_merged_directory_is_refused_until_its_segments_are_moved(tmp_path):
    with StorageCluster(tmp_path, 1) as cluster:
        rows, old_directory = await write_merged_log(cluster.config), cluster.get_data_directory(0) / "files/merged"
        for directory in (tmp_path / "a/storage-0", tmp_path / "b/storage-0"):
            restart_node(cluster, 0, log={"merged_directory": directory.parent})
            assert f"segments in {old_directory} to {directory}" in read_refusal(cluster, 0)
            for path in old_directory.glob("0*"):
                path.rename(directory / path.name)
            restart_node(cluster, 0)
            assert await read_log(cluster) == rows
            wait_until(lambda path=directory: wait_for_owners(cluster)[0].merged_directory == str(path), "the claim")
            old_directory = directory
