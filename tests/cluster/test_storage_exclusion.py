"""The exclusion and readmission of absent storage nodes, on real processes."""

import shutil

import pytest

from coengage.core.errors import UnavailableError
from coengage.etcd.client import EtcdClient
from tests.support.cluster_storage import StorageCluster, read_values


async def write_value(cluster, value, timeout=30):
    async with EtcdClient(cluster.config) as client:
        await client.put("/key", value, timeout=timeout)


async def test_excluded_node_is_not_awaited_and_does_not_vote(storage_cluster):
    cluster = storage_cluster
    cluster.pause_node(2)
    cluster.wait_for_exclusion([2])
    await write_value(cluster, b"new value")
    cluster.restart_nodes([0, 1])
    assert await read_values(cluster, [0, 1]) == [b"new value"] * 2
    cluster.kill_node(1)
    cluster.resume_node(2)
    with pytest.raises(UnavailableError):
        await write_value(cluster, b"lost value", timeout=4)
    cluster.wait_for_outage(2, "storage-1")
    shutil.rmtree(cluster.get_data_directory(1))  # Node 0 then has the only log.
    cluster.start_node(1)
    assert await read_values(cluster, range(3)) == [b"new value"] * 3
    cluster.kill_node(0)
    await write_value(cluster, b"newest value")


async def test_five_nodes_restart_without_two_excluded_ones_and_still_need_three(tmp_path):
    with StorageCluster(tmp_path, node_count=5) as cluster:
        await write_value(cluster, b"new value")
        for index in (0, 1):
            cluster.kill_node(index)
            shutil.rmtree(cluster.get_data_directory(index))
        cluster.wait_for_exclusion([0, 1])
        cluster.restart_nodes([2, 3, 4])
        assert await read_values(cluster, [2, 3, 4]) == [b"new value"] * 3
        cluster.pause_node(2)
        with pytest.raises(UnavailableError):
            await write_value(cluster, b"lost value", timeout=4)
        cluster.resume_node(2)
        for index in (0, 1):
            cluster.start_node(index)
        assert await read_values(cluster, range(5)) == [b"new value"] * 5
        cluster.kill_node(3)
        cluster.kill_node(4)
        assert await read_values(cluster, range(3)) == [b"new value"] * 3
