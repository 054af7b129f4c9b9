"""Damage to an etcd member that must cost neither an acknowledged write nor the service."""

import shutil

import msgspec
import pytest

from coengage.core.errors import UnavailableError
from coengage.etcd.checksums import add_checksum
from coengage.etcd.client import EtcdClient
from coengage.etcd.membership import KNOWN_NODES_PREFIX, NODES_PREFIX, NodeInfo
from coengage.log.metadata.status import STATUS_KEY
from coengage.roles.storage.etcd_wal import list_log_files
from tests.cluster.test_etcd_database import alter_database, append_entries, flip_bit
from tests.support.cluster import run_cli
from tests.support.cluster_storage import StorageCluster
from tests.support.event_log import open_log
from tests.support.waiting import wait_until


async def test_recovery_continues_from_the_newest_log_if_only_its_snapshot_file_is_damaged(storage_cluster):
    cluster = storage_cluster
    directory = cluster.get_data_directory(1) / "etcd/member/snap"
    async with open_log(cluster.config) as log:
        await append_entries(log.etcd, 1100)
        cluster.kill_node(2)
        cluster.wait_for_exclusion([2])
        await log.append_events(10)
        expected_rows = log.get_expected_rows()
    wait_until(lambda: any(path.stat().st_size for path in directory.glob("*.snap")), "the snapshot", 60)
    flip_bit(max(directory.glob("*.snap")))
    wait_until(lambda: cluster.count_log_entries("the quorum needs it", [1]), "the detection", 90)
    for index in (0, 1):
        cluster.kill_node(index)
    shutil.rmtree(cluster.get_data_directory(0))
    cluster.restart_nodes(range(3))
    for index in range(3):
        cluster.wait_for_outage(index, "--without storage-0 --without storage-1")
    config_path = next(cluster.get_data_directory(0).parent.rglob("storage-0.toml"))
    result = run_cli("recover", "--config", config_path, "--without", "storage-0", "--without", "storage-1")
    assert result.returncode == 0, result.stderr
    cluster.wait_until_ready()
    async with open_log(cluster.config) as log:
        assert await log.read_all_rows() == expected_rows


async def test_flipped_bit_in_a_needed_log_costs_no_write_if_the_other_disk_remains(storage_cluster):
    cluster = storage_cluster
    async with open_log(cluster.config) as log:
        cluster.kill_node(2)
        cluster.wait_for_exclusion([2])
        await log.append_events(10)
        expected_rows = log.get_expected_rows()
        flip_bit(*list_log_files(cluster.get_data_directory(1) / "etcd"))
        wait_until(lambda: cluster.count_log_entries("the quorum needs it", [1]), "the detection", 90)
        with pytest.raises(UnavailableError):
            await log.append_events(10)
    cluster.restart_nodes(range(3))
    cluster.wait_until_ready()
    async with open_log(cluster.config) as log:
        assert await log.read_all_rows() == expected_rows


async def test_damaged_lease_id_needs_no_operator_once_the_excluded_node_returns(storage_cluster):
    cluster = storage_cluster
    cluster.kill_node(2)
    cluster.wait_for_exclusion([2])
    async with EtcdClient(cluster.config) as client:
        await client.call("lease/grant", {"ID": "1", "TTL": 600}, "write", 30)
        await client.put("/key", b"leased value", lease=1, timeout=30)
        await alter_database(cluster, client, 1, b"leased value\x30\x01", b"leased value\x30\x03")
        cluster.restart_nodes(range(3))
        await client.put("/other", b"", timeout=30)
        assert (await client.get("/key", timeout=30)).lease == 1
    wait_until(lambda: cluster.count_log_entries("readmitted", [1]), "the repair", 90)
    cluster.wait_until_ready()
    assert not cluster.count_log_entries("readmitted", [0])


async def test_damaged_key_version_needs_no_operator_once_the_excluded_node_returns(storage_cluster):
    cluster = storage_cluster
    cluster.kill_node(2)
    cluster.wait_for_exclusion([2])
    async with EtcdClient(cluster.config) as client:
        for _ in range(3):
            await client.put("/key", b"value", timeout=30)
        version, value = (await client.get("/key", timeout=30)).version, add_checksum(b"/key", b"value")
        old, new = (bytes([0x20, number, 0x2A, len(value)]) + value for number in (version, version - 1))
        await alter_database(cluster, client, 1, old, new)
        cluster.restart_nodes(range(3))
        await client.put("/other", b"", timeout=30)
        assert (await client.get("/key", timeout=30)).version == version
    wait_until(lambda: cluster.count_log_entries("readmitted", [1]), "the repair", 90)
    cluster.wait_until_ready()
    assert not cluster.count_log_entries("readmitted", [0])


async def test_sole_member_with_a_damaged_status_value_serves_the_other_keys(tmp_path):
    with StorageCluster(tmp_path, node_count=1) as cluster:
        async with EtcdClient(cluster.config) as client:
            await client.put("/key", b"value", timeout=30)
            await client.put(STATUS_KEY, b"status value", timeout=30)
            await alter_database(cluster, client, 0, b"status value", b"status valud")
            cluster.restart_nodes([0])
            assert (await client.get("/key", timeout=15)).value == b"value"


async def test_sole_member_deletes_a_damaged_registration_and_revokes_its_lease(tmp_path):
    value = msgspec.json.encode(NodeInfo("server-9", "server", "127.0.0.1:1", 0.0))
    key = KNOWN_NODES_PREFIX + "server-9"
    stored_value = add_checksum(key.encode(), value)
    with StorageCluster(tmp_path, node_count=1) as cluster:
        async with EtcdClient(cluster.config) as client:
            await client.call("lease/grant", {"ID": "1", "TTL": 600}, "write", 30)
            await client.put(NODES_PREFIX + "server-9", value, lease=1, timeout=30)
            await client.put(key, value, timeout=30)
            await client.put(STATUS_KEY, b"status value", timeout=30)
            await alter_database(cluster, client, 0, stored_value, stored_value[:-1] + b"|")
            cluster.restart_nodes([0])
            assert await client.get(key, timeout=60) is None
            assert not await client.renew_lease(1, timeout=30)
            assert (await client.get(STATUS_KEY, timeout=30)).value == b"status value"
