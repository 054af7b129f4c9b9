"""etcd on three storage nodes: CPU per call, the write gap after a node fails, and the database's size over time."""

import asyncio
import contextlib
import json
import tempfile
import time
from pathlib import Path

import click
import psutil
import uvloop

from coengage.core.errors import UnavailableError
from coengage.etcd.client import EtcdClient
from tests.support.cluster_storage import StorageCluster


def get_processes(cluster):
    nodes = [psutil.Process(node.process.pid) for node in cluster.nodes]
    return [process for node in nodes for process in (node, *node.children())]


def get_cpu_seconds(cluster):
    return sum(sum(process.cpu_times()[:2]) for process in get_processes(cluster))


async def measure_cpu(cluster, etcd):
    cases = {
        "write": (lambda: etcd.put("/key", bytes(200)), 1000),
        "read": (lambda: etcd.get("/key"), 2000),
        "idle_second": (lambda: asyncio.sleep(1), 10),
    }
    for name, (run, count) in cases.items():
        storage_seconds, client_seconds = get_cpu_seconds(cluster), time.process_time()
        for _ in range(count):
            await run()
        yield {
            "case": name,
            "client_cpu_us": round((time.process_time() - client_seconds) / count * 1e6),
            "storage_cpu_us": round((get_cpu_seconds(cluster) - storage_seconds) / count * 1e6),
        }


async def find_leader(cluster):
    for index, address in enumerate(cluster.config.cluster.storage_nodes):
        async with EtcdClient(cluster.config, [address]) as member:
            status = await member.call("maintenance/status", {})
        if status.get("leader") == status["header"]["member_id"]:
            return index
    raise RuntimeError("no leader")


async def measure_failover(cluster, etcd):
    faults = {"kill": (cluster.kill_node, cluster.start_node), "pause": (cluster.pause_node, cluster.resume_node)}
    for name, (inject, undo) in faults.items():
        gaps = []
        for _ in range(8):
            inject(index := await find_leader(cluster))
            started_at = time.monotonic()
            await etcd.put("/key", b"", timeout=30)
            gaps.append(round(time.monotonic() - started_at, 2))
            undo(index)
            cluster.wait_until_ready()
        yield {"leader_fault": name, "write_gap_seconds": sorted(gaps)}


async def measure_size(cluster, etcd):
    for minute in range(1, 7):
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline:
            with contextlib.suppress(UnavailableError):
                await asyncio.gather(asyncio.sleep(0.05), *(etcd.put(f"/{key}", bytes(1000)) for key in range(10)))
        directory = cluster.get_data_directory(0) / "etcd"
        yield {
            "minute": minute,
            "database_mb": int((await etcd.call("maintenance/status", {}))["dbSize"]) // 10**6,
            "directory_mb": sum(path.lstat().st_size for path in directory.rglob("*")) // 10**6,
            "etcd_rss_mb": get_processes(cluster)[1].memory_info().rss // 10**6,
        }


MEASUREMENTS = {"cpu": measure_cpu, "failover": measure_failover, "size": measure_size}


@click.command(help=__doc__)
@click.argument("measurement", type=click.Choice(list(MEASUREMENTS)))
@click.option("--threads", default=1, help="Threads of each etcd member.")
def main(measurement, threads):
    async def print_results(cluster):
        async with EtcdClient(cluster.config) as etcd:
            async for result in MEASUREMENTS[measurement](cluster, etcd):
                print(json.dumps(result), flush=True)

    config = {"node": {"threads": threads}}
    with tempfile.TemporaryDirectory() as directory, StorageCluster(Path(directory), config=config) as cluster:
        uvloop.run(print_results(cluster))


if __name__ == "__main__":
    main()
