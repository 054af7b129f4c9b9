"""The exclusion and readmission of absent storage nodes, on real processes."""

import shutil

import pytest

from coengage.core.errors import UnavailableError
from coengage.etcd.client import EtcdClient
from coengage.roles.storage.etcd_peer_port import close_entry_stream
from coengage.roles.storage.etcd_wal import read_member_id
from tests.support.cluster_storage import StorageCluster, connect_to_member, read_values
from tests.support.waiting import wait_until_async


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


async def test_leader_accepts_the_connection_that_ends_its_stream_to_a_member(storage_cluster):
    cluster = storage_cluster
    member_ids = [read_member_id(cluster.get_data_directory(index) / "etcd") for index in range(3)]

    async def close_stream():
        async with connect_to_member(cluster, 0) as member:
            status = await member.call("maintenance/status", {}, timeout=60)
        if "leader" not in status:
            return False
        leader_index = member_ids.index(int(status["leader"]))
        address = cluster.config.cluster.storage_nodes[leader_index]
        return await close_entry_stream(cluster.config, address, status, member_ids[leader_index - 1])

    await wait_until_async(close_stream, "the end of the stream", 120)
    await write_value(cluster, b"new value")
    assert await read_values(cluster, range(3)) == [b"new value"] * 3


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
