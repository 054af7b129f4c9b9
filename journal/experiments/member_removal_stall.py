"""How long etcd stalls when it removes a paused follower, depending on when the stream to that follower filled up."""

import asyncio
import os
import tempfile
import time
from pathlib import Path

from benchmarks.storage_faults import move_leader
from coengage.etcd.client import EtcdClient
from coengage.roles.storage.etcd_peer_port import close_entry_stream
from tests.support.cluster_storage import StorageCluster


async def measure_stall(cluster, mebibytes, closes_stream):
    config, addresses = cluster.config, cluster.config.cluster.storage_nodes
    await move_leader(config, 1)
    async with EtcdClient(config, addresses[:1]) as follower, EtcdClient(config, addresses[1:2]) as leader:
        member_id = (await follower.call("maintenance/status", {}))["header"]["member_id"]
        cluster.pause_node(0)
        for _ in range(mebibytes):
            await leader.put("/padding", os.urandom(1 << 20))
        if closes_stream:
            assert await close_entry_stream(
                config, addresses[1], await leader.call("maintenance/status", {}), int(member_id)
            )
        start_time = time.monotonic()
        await leader.call("cluster/member/remove", {"ID": member_id}, "maintenance", 20)
        await leader.put("/padding", b"", timeout=20)
        return time.monotonic() - start_time


for mebibytes, closes_stream in [(0, False), (8, False), (8, True)] * 3:
    with tempfile.TemporaryDirectory() as directory, StorageCluster(Path(directory)) as cluster:
        seconds = asyncio.run(measure_stall(cluster, mebibytes, closes_stream))
        print(f"stall after {mebibytes} MiB, {closes_stream=}: {seconds:.2f} s")
