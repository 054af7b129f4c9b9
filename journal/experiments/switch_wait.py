"""How long requests without `min_version` wait for confirmations at a switch, behind the network of log_contention.py.

Real version reconcilers and storage nodes take part. Each server checks its lease every 10 ms, as a request
process does for each batch. Run it as root, under `unshare --net`.
"""

import asyncio
import contextlib
import multiprocessing
import tempfile
import time
from pathlib import Path

import click
import numpy as np
import structlog
import uvloop

from coengage.cli.node_files import override_config
from coengage.core.tasks import start_task
from coengage.etcd.client import EtcdClient
from coengage.etcd.poll_timing import get_aligned_delay
from coengage.transport.files.client import FileClient
from journal.experiments.log_contention import create_network, start_storage_nodes
from tests.support.publication_cluster import PublicationCluster, ServerNode, create_node_config

BATCH_INTERVAL, WINDOW_SECONDS, PROCESS_COUNT = 0.01, 10, 16

structlog.configure(wrapper_class=structlog.make_filtering_bound_logger("error"))


def run_servers(config, directory, ports, waits):
    async def confirm_batch(node):
        start_time = time.monotonic()
        waits.put(time.monotonic() - start_time if await node.reconciler.confirm() else np.inf)

    async def send_batches():
        configs = [create_node_config(config, directory, f"server-{port}", port) for port in ports]
        nodes = [ServerNode(node_config, EtcdClient(node_config), FileClient(node_config)) for node_config in configs]
        for node in nodes:
            node.pacer.is_busy = lambda: True
        while True:
            await asyncio.sleep(get_aligned_delay(BATCH_INTERVAL) + 0.001)
            for node in nodes:
                if (state := node.shared.read()).version and not state.has_lease():
                    start_task(confirm_batch(node))

    uvloop.run(send_batches())


async def measure_switches(config, directory, server_count, switch_count, waits):
    local_config = override_config(config, cluster={"storage_nodes": ["127.0.0.1:4999"]})  # For its clock service.
    rows = []
    async with EtcdClient(config) as etcd, PublicationCluster(local_config, etcd, directory, 4000) as cluster:
        for index in range(1 + switch_count):
            await cluster.publish_graph(f"build-{index}")
            await asyncio.sleep(2)
            waits_ms = [1000 * waits.get() for _ in range(waits.qsize())]
            window = np.pad(waits_ms, (0, int(server_count * WINDOW_SECONDS / BATCH_INTERVAL) - len(waits_ms)))
            if index:
                leaseless_ms = 1000 * BATCH_INTERVAL * len(waits_ms) / server_count
                rows.append((leaseless_ms, np.mean(waits_ms), max(waits_ms), np.percentile(window, 99)))
    for name, values in zip(
        ("without a lease", "mean wait", "longest wait", "10 s p99"), np.array(rows).T, strict=True
    ):
        print(f"{name}: median {np.median(values):.0f} ms, worst {values.max():.0f} ms")


async def wait_for_etcd(config):
    async with EtcdClient(config) as etcd:
        await etcd.get("/absent", timeout=60)


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--servers", default=16)
@click.option("--switches", default=10)
@click.option("--round-trip", default=0.004)
def main(servers, switches, round_trip):
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        directory, context = Path(name), multiprocessing.get_context("spawn")
        config, _ = start_storage_nodes(stack, directory, create_network(stack, directory, 300e6, round_trip))
        uvloop.run(wait_for_etcd(config))
        waits = context.Queue()
        for index in range(PROCESS_COUNT):
            ports = range(5000 + index, 5000 + servers, PROCESS_COUNT)
            (process := context.Process(target=run_servers, args=(config, directory, ports, waits))).start()
            stack.callback(process.join)
            stack.callback(process.kill)
        time.sleep(12)
        uvloop.run(measure_switches(config, directory, servers, switches, waits))


if __name__ == "__main__":
    main()
