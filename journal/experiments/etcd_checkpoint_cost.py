"""CPU, write latency and restart time of three storage nodes at 200 writes of 1 kB per second."""

import asyncio
import json
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from benchmarks.coordination import get_cpu_seconds
from coengage.etcd.client import EtcdClient, Put
from tests.support.cluster_storage import StorageCluster


async def measure_load(cluster, etcd, seconds):
    async def time_write(key):
        start_time = time.monotonic()
        await etcd.put(f"/{key}", bytes(1000), timeout=30)
        return time.monotonic() - start_time

    latencies, cpu_seconds, end_time = [], get_cpu_seconds(cluster), time.monotonic() + seconds
    while time.monotonic() < end_time:
        latencies += (await asyncio.gather(asyncio.sleep(0.05), *map(time_write, range(10))))[1:]
    percentiles = np.percentile(latencies, [50, 99, 100]) * 1e3
    return {"cores": round((get_cpu_seconds(cluster) - cpu_seconds) / seconds, 3), "ms": percentiles.round(1).tolist()}


async def measure_cluster(cluster, descriptor_count):
    async with EtcdClient(cluster.config) as etcd:
        for start in range(0, descriptor_count, 500):
            await etcd.txn(
                [], [Put(f"/s/{start + index}", bytes(3000)) for index in range(500)], idempotent=True, timeout=30
            )
        await measure_load(cluster, etcd, 55)
        result = await measure_load(cluster, etcd, 120)
        result["database_mb"] = int((await etcd.call("maintenance/status", {}))["dbSize"]) // 10**6
        for action in (cluster.kill_node, cluster.start_node):
            for index in range(3):
                action(index)
        start_time = time.monotonic()
        await etcd.put("/key", b"", timeout=120)
        print(json.dumps(result | {"restart_seconds": round(time.monotonic() - start_time, 1)}))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name, StorageCluster(Path(name), config={"node": {"threads": 1}}) as cluster:
        asyncio.run(measure_cluster(cluster, descriptor_count=int(sys.argv[1])))
