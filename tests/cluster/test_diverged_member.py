"""Damage to one of two etcd members while the third is excluded. Some of it makes their hashes incomparable."""

import contextlib
import shutil

import pytest

from coengage.config import parse_config
from coengage.core.errors import UnavailableError
from coengage.etcd.checksums import DamagedValueError, add_checksum, verify_checksum
from coengage.etcd.client import Compare, EtcdClient, Put
from coengage.etcd.cluster_record import CLUSTER_ID_KEY
from coengage.roles.storage.etcd_disk import EtcdDisk
from coengage.roles.storage.etcd_wal import read_member_id
from coengage.transport.addresses import ETCD_CHECK_PORT_OFFSET
from tests.cluster.test_etcd_database import alter_database, append_entries
from tests.support.cluster_storage import StorageCluster, read_values
from tests.support.damaged_log import flip_bit
from tests.support.waiting import wait_until, wait_until_async


def replace_with_copy(directory):
    shutil.copytree(directory.rename(directory.with_suffix(".old")), directory, symlinks=True)


@pytest.mark.parametrize(("field", "is_moved"), [("cluster_id", False), ("lease_id", False), ("cluster_id", True)])
async def test_member_whose_revision_fell_behind_is_replaced_without_a_third_vote(storage_cluster, field, is_moved):
    cluster = storage_cluster
    cluster.kill_node(2)
    async with (
        EtcdClient(cluster.config) as client,
        EtcdClient(cluster.config, cluster.config.cluster.storage_nodes[:1], ETCD_CHECK_PORT_OFFSET) as member,
    ):
        await append_entries(client, 1100)
        cluster.wait_for_exclusion([2])
        await client.put("/key", b"acknowledged", timeout=30)
        if field == "cluster_id":
            cluster_id = (await client.read_cluster_id()).encode()
            stored_value = add_checksum(CLUSTER_ID_KEY.encode(), cluster_id)
            await alter_database(cluster, client, 1, stored_value, flip_bit(stored_value, len(stored_value) - 1))
            is_own_cluster = Compare(CLUSTER_ID_KEY, "value", "==", cluster_id)
            await member.txn([is_own_cluster], [Put("/new", b"")], idempotent=True, timeout=30)
        else:
            await client.call("lease/grant", {"ID": "1", "TTL": 600}, "write", 30)
            await client.put("/leased", b"leased value", lease=1, timeout=30)
            await alter_database(cluster, client, 1, b"leased value\x30\x01", b"leased value\x30\x03")
            cluster.restart_nodes([0, 1])  # etcd assigns the keys to their leases at its start.
            await member.revoke_lease(1, timeout=60)
        if is_moved:
            cluster.nodes[0].process.terminate()
            cluster.nodes[0].process.wait(60)
            replace_with_copy(cluster.get_data_directory(0))
        cluster.restart_nodes([0, 1])
        await client.put("/other", b"", timeout=60)
        member_ids = [str(read_member_id(cluster.get_data_directory(index) / "etcd")) for index in range(2)]

        async def has_intact_leader():
            return (await member.call("maintenance/status", {}, timeout=30)).get("leader") == member_ids[0]

        with contextlib.suppress(UnavailableError):  # The damaged member may already lead.
            await member.call("maintenance/transfer-leadership", {"targetID": member_ids[1]}, "write")
        await wait_until_async(has_intact_leader, "an intact leader", 60)
        cluster.start_node(2)
    wait_until(lambda: cluster.count_log_entries("readmitted", [1]), "the repair", 120)
    cluster.wait_until_ready()
    assert not cluster.count_log_entries("readmitted", [0])
    assert await read_values(cluster, range(3)) == [b"acknowledged"] * 3


async def test_saved_damage_report_is_obsolete_if_no_member_has_another_database(tmp_path):
    with StorageCluster(tmp_path, 1) as cluster:
        cluster.kill_node(0)
        disk = EtcdDisk(cluster.nodes[0].config)
        disk.set_damaged_inode(disk.read_database_inode())
        cluster.start_node(0)
        async with EtcdClient(cluster.config) as client:
            await client.put("/key", b"value", timeout=60)
        assert not EtcdDisk(cluster.nodes[0].config).has_damaged_revision()


@pytest.mark.parametrize("offset", range(4))
def test_damaged_marker_is_not_taken_for_a_value_without_a_checksum(offset):
    with pytest.raises(DamagedValueError):
        verify_checksum(b"/key", flip_bit(add_checksum(b"/key", b"value"), offset), is_required=False)


@pytest.mark.parametrize("change", [None, "installation", "interrupted installation", "discard"])
def test_move_confirms_only_the_confirmed_database(tmp_path, change):
    disk = EtcdDisk(parse_config({"node": {"data_directory": str(tmp_path)}}))
    disk.database_path.parent.mkdir(parents=True)
    disk.database_path.touch()
    disk.confirm_first_database()
    disk.set_damaged_inode(disk.read_database_inode())
    disk.save_snapshot_names()
    if change == "discard":
        disk.discard_member(is_intact=True)
        disk.database_path.parent.mkdir(parents=True)
        disk.database_path.touch()
    elif change:
        for name in "2.snap.db", "1-2.snap":
            disk.database_path.with_name(name).touch()
        disk.save_snapshot_names()
        disk.database_path.with_name("2.snap.db").replace(disk.database_path)
        if change == "installation":
            disk.save_snapshot_names()
    replace_with_copy(disk.directory)
    disk.confirm_moved_database()
    assert disk.is_unconfirmed_copy() == bool(change)
    assert disk.has_damaged_revision() == (change is None)
