"""A cluster whose etcd databases reach their quota."""

import asyncio
import time

from coengage.config import Config
from coengage.etcd.client import EtcdClient, Put
from coengage.log.records import RecordType
from coengage.log.write.conflict_check import MARKER_PREFIXES
from coengage.roles.storage.etcd_binary import find_etcd
from tests.support.cluster_storage import StorageCluster, read_values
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
