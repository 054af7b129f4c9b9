"""A cluster whose etcd databases reach their quota."""

import asyncio
import contextlib
import signal
import time

import pytest

from coengage.config import Config
from coengage.core.errors import UnavailableError
from coengage.etcd.client import CompactedRevisionError, Delete, EtcdClient, Put
from coengage.log.format.records import RecordType
from coengage.log.write.conflict_check import MARKER_PREFIXES
from coengage.roles.storage.etcd_binary import find_etcd
from coengage.roles.storage.etcd_disk import EtcdDisk
from tests.support.cluster_storage import StorageCluster, connect_to_member, read_values
from tests.support.event_log import open_log
from tests.support.waiting import wait_until_async


async def test_alarm_is_reported_and_ends_once_the_markers_expire(tmp_path):
    async def has_reached_quota():
        puts = [Put(f"{prefix}{expiring_ms:015d}/{time.monotonic()}", bytes(1 << 20)) for _ in range(12)]
        await asyncio.gather(*(client.txn([], [put]) for put in puts), return_exceptions=True)
        return "errors" in await client.call("maintenance/status", {}, timeout=30)

    (executable := tmp_path / "etcd").write_text(
        f'#!/bin/sh\nexec {find_etcd(Config())} "$@" --quota-backend-bytes={8 << 20}\n'
    )
    executable.chmod(0o700)
    with StorageCluster(tmp_path, config={"node": {"etcd_path": str(executable)}}) as cluster:
        async with EtcdClient(cluster.config) as client:
            prefix, now_ms = MARKER_PREFIXES[RecordType.HIDE], time.time_ns() // 1_000_000
            expiring_ms, recent_key = now_ms - 100_000, f"{prefix}{now_ms + 60_000:015d}/"
            await client.put(recent_key, b"", timeout=30)
            await wait_until_async(has_reached_quota, "the alarm", 60)
            cluster.wait_for_outage(0, "quota")
            await client.put("/key", b"value", timeout=90)
            assert await read_values(cluster, range(3)) == [b"value"] * 3
            assert await client.get(recent_key, timeout=30)
        assert cluster.count_log_entries("etcd failed") == 0
        async with open_log(cluster.config) as log:
            for restarted_indexes in (), range(3):  # etcd stores its alarms, and a node with one acknowledges nothing.
                cluster.restart_nodes(restarted_indexes)
                cluster.wait_until_ready()
                await log.append_events(10)
            assert await log.read_all_rows() == log.get_expected_rows()


async def refuse_write_during_alarm(cluster, client):
    """Raise an alarm on a database that defragmentation shrinks, and wait until the running nodes have ended it."""

    async def has_alarm_ended():
        return not (await client.call("maintenance/alarm", {"action": "GET"}, timeout=30)).get("alarms")

    async def has_free_pages():  # etcd counts pages as free only after later commits.
        revision = await client.put("/large", b"", timeout=30)
        with contextlib.suppress(CompactedRevisionError):
            await client.call("kv/compaction", {"revision": revision, "physical": True}, "maintenance", 60)
        return int((await client.call("maintenance/status", {}, timeout=30))["dbSizeInUse"]) < 1 << 20

    await client.put("/key", b"acknowledged", timeout=30)
    for _ in range(4):
        await client.put("/large", bytes(1 << 20), timeout=30)
    await wait_until_async(has_free_pages, "free pages", 60)
    for node in cluster.nodes:
        node.process.send_signal(signal.SIGSTOP)  # etcd keeps running, but nothing ends its alarm.
    alarm = {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": "1"}
    await client.call("maintenance/alarm", alarm, "idempotent_write", 30)
    await client.call("kv/deleterange", Delete("/large").encode(), "idempotent_write", 30)
    with pytest.raises(UnavailableError, match="space exceeded"):
        await client.txn([], [Put("/key", b"refused")], timeout=30)
    for node in cluster.nodes:
        node.process.send_signal(signal.SIGCONT)
    await wait_until_async(has_alarm_ended, "the end of the alarm", 90)
    cluster.wait_until_ready()


@pytest.mark.parametrize("node_count", [1, 3])
async def test_restart_after_an_alarm_applies_no_refused_write(tmp_path, node_count):
    with StorageCluster(tmp_path, node_count) as cluster:
        async with EtcdClient(cluster.config) as client:
            await refuse_write_during_alarm(cluster, client)
        async with connect_to_member(cluster, 0) as member:
            await member.call("maintenance/defragment", {}, "maintenance", 60)  # Commits the database file.
        cluster.restart_nodes([0])
        cluster.wait_until_ready()
        assert await read_values(cluster, range(node_count)) == [b"acknowledged"] * node_count
        assert cluster.count_log_entries("differs") == 0


async def test_defragmented_database_keeps_its_vote(storage_cluster):
    def read_disks():
        return [EtcdDisk(node.config) for node in storage_cluster.nodes[:2]]

    storage_cluster.kill_node(2)  # No comparison can now confirm a database.
    storage_cluster.wait_for_exclusion([2])
    async with EtcdClient(storage_cluster.config) as client:
        await refuse_write_during_alarm(storage_cluster, client)
    assert any(disk.database_path.stat().st_size < 4 << 20 for disk in read_disks())
    assert not any(disk.is_unconfirmed_copy() for disk in read_disks())
