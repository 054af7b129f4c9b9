"""A damaged etcd member that the quorum needs, because a third storage node is absent or starts late."""

import os
import shutil

import pytest

from coengage.core.errors import UnavailableError
from coengage.etcd.client import Compare, EtcdClient, Put
from coengage.roles.storage.etcd_disk import EtcdDisk
from coengage.roles.storage.etcd_hashes import Verdict, judge_hashes
from coengage.roles.storage.etcd_wal import list_log_files
from tests.cluster.test_etcd_database import alter_database, append_entries, flip_bit
from tests.support.cluster import run_cli
from tests.support.cluster_storage import StorageCluster, read_values
from tests.support.event_log import open_log
from tests.support.waiting import wait_until, wait_until_async


def wait_for_step(cluster, index, text):
    cluster.wait_for_health(index, lambda health: text in (health.pending_step or ""), f"the report {text!r}")


@pytest.mark.parametrize(
    ("hashes", "copied_indexes", "expected"),
    [
        ({0: 7, 1: 8, 2: 8}, {2}, Verdict.DISPUTED),
        ({0: 8, 1: 7, 2: 8}, {2}, Verdict.DISPUTED),
        ({0: 8, 1: 7, 2: 7}, {0}, Verdict.DAMAGED),
        ({0: 7, 1: 7}, {0}, Verdict.INTACT),
    ],
)
def test_copy_is_no_second_vote(hashes, copied_indexes, expected):
    assert judge_hashes(hashes, set(), 0, 2, copied_indexes) is expected


async def test_member_with_a_damaged_key_serves_nothing_after_a_restart_of_all_nodes(storage_cluster):
    cluster = storage_cluster
    async with EtcdClient(cluster.config) as client:
        await client.put("/key", b"value", timeout=30)
        await alter_database(cluster, client, 0, b"/key", b"/kex")
    cluster.restart_nodes(range(3))
    assert await read_values(cluster, range(3)) == [b"value"] * 3
    cluster.wait_until_ready()

    # A comparison with a damaged value fails on one member only, which must not decide the result.
    async with EtcdClient(cluster.config) as client:
        await client.put("/key", b"new value", timeout=30)
        await alter_database(cluster, client, 1, b"new value", b"bad value")
        client._preferred_index, is_intact = 1, Compare("/key", "value", "==", b"new value")
        assert (await client.txn([is_intact], [Put("/other", b"")], idempotent=True, timeout=30)).succeeded


async def test_sole_member_with_a_damaged_key_names_it_and_serves_nothing(tmp_path):
    with StorageCluster(tmp_path, node_count=1) as cluster:
        async with EtcdClient(cluster.config) as client:
            await client.put("/key", b"value", timeout=30)
            await alter_database(cluster, client, 0, b"/key", b"/kex")
            cluster.restart_nodes([0])
            wait_for_step(cluster, 0, "/kex")
            with pytest.raises(UnavailableError):
                await client.get("/key", timeout=0.5)


async def test_two_members_that_differ_serve_nothing_until_a_third_decides(storage_cluster):
    cluster = storage_cluster
    wait_until(lambda: not any(EtcdDisk(node.config).is_unconfirmed_copy() for node in cluster.nodes), "hashes", 90)
    async with open_log(cluster.config) as log:
        await log.append_events(10)
        await log.etcd.call("kv/put", {"key": b"/key", "value": b"plain value"}, "idempotent_write")
        cluster.kill_node(2)  # It lags, so that the other two form the next quorum.
        await alter_database(cluster, log.etcd, 0, b"plain value", b"wrong value")
    cluster.restart_nodes(range(3))
    assert await read_values(cluster, range(3)) == [b"plain value"] * 3


async def test_member_with_a_damaged_log_acknowledges_nothing_and_counts_as_lost_after_a_restart(storage_cluster):
    cluster = storage_cluster
    config_path = next(cluster.get_data_directory(0).parent.rglob("storage-0.toml"))
    async with open_log(cluster.config) as log:
        await log.append_events(10)
        await wait_until_async(log.has_only_committed_files, "all copies")
        expected_rows = log.get_expected_rows()
        cluster.kill_node(2)
        cluster.wait_for_exclusion([2])
        (log_path,) = list_log_files(cluster.get_data_directory(1) / "etcd")
        end_offset = len(log_path.read_bytes().rstrip(b"\0"))
        await append_entries(log.etcd, 100)
        with log_path.open("r+b") as file:  # etcd takes a zeroed block for the end of its log.
            os.pwrite(file.fileno(), bytes(4096), end_offset // 4096 * 4096 + 4096)
        wait_until(lambda: cluster.count_log_entries("the quorum needs it", [1]), "the detection", 90)
        with pytest.raises(UnavailableError):
            await log.append_events(10)
        wait_for_step(cluster, 1, "etcd's files are damaged")
    for index in (0, 1):
        cluster.kill_node(index)
    shutil.rmtree(cluster.get_data_directory(0))
    cluster.restart_nodes(range(3))
    for index in range(3):
        cluster.wait_for_outage(index, "--without storage-0 --without storage-1")
    result = run_cli("recover", "--config", config_path, "--without", "storage-0", "--without", "storage-1")
    assert result.returncode == 0, result.stderr
    cluster.wait_until_ready()
    assert cluster.count_log_entries("discarded one", [2]) == 1
    async with open_log(cluster.config) as log:
        assert await log.read_all_rows() == expected_rows


async def test_sole_member_with_a_damaged_file_continues_after_a_recovery(tmp_path):
    with StorageCluster(tmp_path, node_count=1) as cluster:
        async with EtcdClient(cluster.config, cluster.config.cluster.storage_nodes) as client:
            await append_entries(client, 1100)
            await client.put("/key", b"value", timeout=30)
        directory = cluster.get_data_directory(0) / "etcd/member/snap"
        wait_until(lambda: any(path.stat().st_size for path in directory.glob("*.snap")), "the snapshot", 60)
        flip_bit(max(directory.glob("*.snap")))
        wait_for_step(cluster, 0, "etcd's files are damaged")
        cluster.restart_nodes([0])
        cluster.wait_for_outage(0, "--without storage-0")
        result = run_cli("recover", "--config", next(tmp_path.rglob("storage-0.toml")), "--without", "storage-0")
        assert result.returncode == 0, result.stderr
        cluster.wait_until_ready()
        assert await read_values(cluster, [0]) == [b"value"]
