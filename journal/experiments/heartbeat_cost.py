"""The CPU time that etcd's three members spend on one round of heartbeats of 1,000 nodes.

Run from the repository's root: python -m journal.experiments.heartbeat_cost
"""

import asyncio
import tempfile
from pathlib import Path

import psutil

from coengage.core.tasks import map_concurrently
from coengage.etcd.client import EtcdClient
from tests.support.cluster_storage import StorageCluster

NODE_COUNT, ROUND_COUNT, CONCURRENCY = 1000, 5, 100


def read_cpu_seconds(cluster):
    members = [child for node in cluster.nodes for child in psutil.Process(node.process.pid).children()]
    return sum(sum(member.cpu_times()[:2]) for member in members)


async def measure_rounds(cluster):
    async with EtcdClient(cluster.config) as etcd:
        leases = await map_concurrently(lambda _: etcd.grant_lease(600), range(NODE_COUNT), CONCURRENCY)
        heartbeats = {"renewal": etcd.renew_lease, "write": lambda lease: etcd.put(f"/heartbeats/{lease}", b"0" * 17)}
        for name, send_heartbeat in list(heartbeats.items()) * 3:
            start_seconds = read_cpu_seconds(cluster)
            await map_concurrently(send_heartbeat, list(leases) * ROUND_COUNT, CONCURRENCY)
            print(name, f"{(read_cpu_seconds(cluster) - start_seconds) / ROUND_COUNT:.2f} CPU-s per round")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory, StorageCluster(Path(directory)) as storage:
        asyncio.run(measure_rounds(storage))
