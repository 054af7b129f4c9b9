"""Failures between the removal of an excluded node's etcd member and the addition of its replacement."""

import asyncio
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import msgspec
import psutil
import pytest

from coengage.etcd.client import EtcdClient
from coengage.roles.storage.etcd_admin import VOTERS_KEY
from coengage.roles.storage.etcd_disk import EtcdDisk
from coengage.roles.storage.etcd_wal import read_member_id
from coengage.roles.storage.voters import Member
from coengage.transport.addresses import ETCD_CHECK_PORT_OFFSET
from tests.cluster.test_etcd_database import append_entries
from tests.support.cluster import run_cli
from tests.support.cluster_storage import connect_to_member, read_values
from tests.support.waiting import wait_until


async def append_until_snapshot_is_due(member, etcd_directory):
    """Make etcd take a snapshot at its next entry."""
    snapshot_index = int(max(etcd_directory.glob("member/snap/*.snap")).stem.partition("-")[2], 16)
    while int((await member.call("maintenance/status", {}, timeout=30))["raftIndex"]) < snapshot_index + 1000:
        await member.put("/filler", b"", timeout=30)


async def remove_last_member(cluster, killed_indexes, has_snapshot=False):
    """Execute an exclusion of node 2 up to its removal, and kill all nodes. `killed_indexes` miss the last write."""
    member_ids = [read_member_id(cluster.get_data_directory(index) / "etcd") for index in range(3)]
    async with EtcdClient(cluster.config, cluster.config.cluster.storage_nodes[2:], ETCD_CHECK_PORT_OFFSET) as member:
        await append_entries(member, 1100)
        for node in cluster.nodes:
            node.process.send_signal(signal.SIGSTOP)  # Its etcd member keeps running.
        (process,) = (
            child for child in psutil.Process(cluster.nodes[2].process.pid).children() if "etcd" in child.name()
        )
        # Only a leader is certain to learn that its removal is committed.
        leader_id = int((await member.call("maintenance/status", {}, timeout=30))["leader"])
        async with connect_to_member(cluster, member_ids.index(leader_id)) as leader:
            await leader.call("maintenance/transfer-leadership", {"targetID": str(member_ids[2])}, "maintenance", 30)
        record = EtcdDisk(cluster.nodes[0].config).record.create_successor(removal=Member(2, member_ids[2], True))
        await member.put(VOTERS_KEY, msgspec.json.encode(record), timeout=30)
        for node in cluster.nodes:
            EtcdDisk(node.config).adopt_record(record)
        for index in killed_indexes:
            cluster.kill_node(index)
        await member.put("/key", b"acknowledged", timeout=30)
        if has_snapshot:
            await append_until_snapshot_is_due(member, cluster.get_data_directory(2) / "etcd")
        removal = member.call("cluster/member/remove", {"ID": str(member_ids[2])}, "maintenance", 30)
        await asyncio.gather(removal, return_exceptions=True)  # The member can exit before its response.
    wait_until(lambda: process.status() == psutil.STATUS_ZOMBIE, "the exit of the removed member", 60)
    for index in range(3):
        cluster.kill_node(index)


@pytest.mark.parametrize("has_snapshot", [False, True])
async def test_write_that_only_the_removed_member_has_survives_without_an_operator(storage_cluster, has_snapshot):
    cluster = storage_cluster
    await remove_last_member(cluster, killed_indexes=[1], has_snapshot=has_snapshot)
    shutil.rmtree(cluster.get_data_directory(0))
    cluster.restart_nodes(range(3))
    cluster.wait_until_ready()
    assert await read_values(cluster, range(3)) == [b"acknowledged"] * 3


async def test_recovery_that_counted_the_removed_member_finishes_when_the_abandoned_node_returns(storage_cluster):
    cluster = storage_cluster
    await remove_last_member(cluster, killed_indexes=[])
    shutil.rmtree(cluster.get_data_directory(2))
    cluster.restart_nodes([0, 2])
    cluster.wait_for_outage(0, "--without storage-1")
    config_path = next(cluster.get_data_directory(0).parent.rglob("storage-0.toml"))
    with ThreadPoolExecutor() as executor:
        recovery = executor.submit(run_cli, "recover", "--config", config_path, "--without", "storage-1")
        wait_until(lambda: EtcdDisk(cluster.nodes[0].config).record.abandoned, "the recovery's record", 60)
        cluster.start_node(1)
        cluster.wait_until_ready()
    assert recovery.result().returncode == 0, recovery.result().stderr
    assert await read_values(cluster, range(3)) == [b"acknowledged"] * 3
