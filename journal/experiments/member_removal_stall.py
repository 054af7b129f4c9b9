"""How long etcd stalls when it removes a paused follower, depending on when the stream to that follower filled up."""

import asyncio
import os
import tempfile
import time
from pathlib import Path

from benchmarks.storage_faults import move_leader
from coengage.etcd.client import EtcdClient
from tests.support.cluster_storage import StorageCluster


async def measure_stall(cluster, mebibytes):
    config, addresses = cluster.config, cluster.config.cluster.storage_nodes
    await move_leader(config, 1)
    async with EtcdClient(config, addresses[:1]) as follower, EtcdClient(config, addresses[1:2]) as leader:
        member_id = (await follower.call("maintenance/status", {}))["header"]["member_id"]
        cluster.pause_node(0)
        for _ in range(mebibytes):
            await leader.put("/padding", os.urandom(1 << 20))
        start_time = time.monotonic()
        await leader.call("cluster/member/remove", {"ID": member_id}, "maintenance", 20)
        await leader.put("/padding", b"", timeout=20)
        return time.monotonic() - start_time


for mebibytes in (0, 8, 0, 8):
    with tempfile.TemporaryDirectory() as directory, StorageCluster(Path(directory)) as cluster:
        print(f"stall after {mebibytes} MiB: {asyncio.run(measure_stall(cluster, mebibytes)):.2f} s")
