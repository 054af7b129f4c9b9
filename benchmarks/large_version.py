"""One server loads and serves a synthetic version. The default size needs 40 GiB of memory and 24 GB of disk.

Run it with a few million items first, so that the load time includes no compilation.
"""

import asyncio
import json
import os
import shutil
import signal
import tempfile
import time
from dataclasses import fields
from functools import partial
from pathlib import Path

import click
import numpy as np

from benchmarks.request_load import RequestLoad
from benchmarks.support.cluster_setup import list_processes, measure_cpu_seconds
from benchmarks.support.synthetic_version import BUILD_ID, FIRST_ID, write_version
from coengage import Client
from coengage.etcd.client import EtcdClient
from coengage.publication.records import GraphSummary
from coengage.publication.store import SnapshotReader, encode_manifest
from coengage.roles.controller.leadership import acquire_leadership
from coengage.roles.controller.retraction_check import is_cut_retracted
from coengage.roles.controller.switch_driver import SwitchDriver
from coengage.transport.cluster_clock import ClusterClock
from coengage.transport.files.client import FileClient
from tests.support.cluster import LocalCluster
from tests.support.waiting import wait_until

EVENT_BATCH_LENGTH = 2000


def print_result(**result):
    print(json.dumps(result), flush=True)


async def publish_version(cluster, manifest, directory):
    """Replace the controller, and return the seconds until the server reported each phase."""
    cluster.signal_node("controller-0", signal.SIGSTOP)
    async with (
        EtcdClient(cluster.config) as etcd,
        FileClient(cluster.config) as files,
        acquire_leadership(etcd, "benchmark") as leadership,
        asyncio.TaskGroup() as tasks,
    ):
        check_cut = partial(is_cut_retracted, cluster.config, etcd, files)
        driver = SwitchDriver(leadership, ClusterClock(cluster.config, files), check_cut)
        background_tasks = [tasks.create_task(job) for job in (leadership.renew_lease(), driver.run())]
        await etcd.txn([], encode_manifest(manifest))
        server_directory = Path(cluster.get_node("server-0")["data_directory"])
        shutil.copytree(directory / BUILD_ID, server_directory / "files" / BUILD_ID, copy_function=os.link)
        graph = GraphSummary(**{field.name: getattr(manifest, field.name) for field in fields(GraphSummary)})
        publication, start_time = tasks.create_task(driver.publish_graph(graph)), time.monotonic()
        reader, seconds = SnapshotReader(etcd, timeout=10), {}
        while not publication.done():
            for report in (await reader.read_snapshot()).reports.values():
                for state in report.load_states.values():
                    seconds.setdefault(state.phase, round(time.monotonic() - start_time, 1))
            await asyncio.sleep(0.05)
        for task in background_tasks:
            task.cancel()
        return seconds | {"published": round(time.monotonic() - start_time, 1)}


def check_responses(client, item_id, neighbor_ids):
    """`item_id` has about the highest index, and the keys of new items are above that."""

    def recommend(user_id):
        return set(client.recommend(user_id, 1000, sources=["u2i2i"]).items)

    assert set(client.get_similar_items(item_id, 1000).items) == set(neighbor_ids)
    client.send_events([{"user_id": "reader", "item_id": other_id} for other_id in (item_id, neighbor_ids[0])])
    wait_until(lambda: recommend("reader") >= set(neighbor_ids[1:]), "the live seed's neighbors")
    assert not {item_id, neighbor_ids[0]} & recommend("reader")
    client.send_events([{"user_id": "other", "item_id": other_id} for other_id in (neighbor_ids[1], "new-item")])
    wait_until(lambda: client.get_similar_items("new-item").items == [neighbor_ids[1]], "the new item's neighbor")
    assert item_id in client.get_similar_items(neighbor_ids[0], 1000).items
    client.hide_items([item_id])
    wait_until(lambda: item_id not in client.get_similar_items(neighbor_ids[0], 1000).items, "the hide")
    client.delete_users([str(FIRST_ID), "reader"])
    wait_until(lambda: not recommend(str(FIRST_ID)) | recommend("reader"), "the deletions")


def measure_memory(cluster):
    processes = [process.memory_full_info() for process in list_processes(cluster.get_node("server-0"))]
    return round(sum(process.pss for process in processes) / 1e9, 2)


def measure_events(cluster, client, user_count, item_count, event_count):
    generator, start_seconds = np.random.default_rng(0), measure_cpu_seconds(cluster)["server"]
    for _ in range(event_count // EVENT_BATCH_LENGTH):
        users, items = (
            FIRST_ID + generator.integers(count, size=EVENT_BATCH_LENGTH) for count in (user_count, item_count)
        )
        client.send_events(
            [{"user_id": str(user), "item_id": str(item)} for user, item in zip(users, items, strict=True)]
        )
    time.sleep(2)
    return round(1e6 * (measure_cpu_seconds(cluster)["server"] - start_seconds) / event_count, 1)


def measure_requests(cluster, user_count, rate, seconds=8):
    user_ids = (FIRST_ID + np.random.default_rng().integers(1, user_count, size=rate * seconds)).tolist()
    start_seconds = measure_cpu_seconds(cluster)["request"]
    summary = RequestLoad(cluster.endpoints, user_ids, rate, seconds).wait_for_result().summarize()
    cpu_us = 1e6 * (measure_cpu_seconds(cluster)["request"] - start_seconds) / (rate * seconds)
    return {name: summary[name] for name in ("correct", "failures", "p50_ms", "p99_ms")} | {"cpu_us": round(cpu_us, 1)}


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--items", "item_count", default=2_200_000_000)
@click.option("--users", "user_count", default=1_000_000)
@click.option("--directory", type=Path, help="For temporary files.")
@click.option("--threads", "thread_count", default=8, help="For writing the files.")
@click.option("--rate", default=10_000, help="Requests/s.")
@click.option("--events", "event_count", default=100_000, help="Live events, on uniformly random items.")
@click.option("--memory", default="60GiB", help="The server's serving.memory. Most of its tables stay untouched.")
def main(item_count, user_count, directory, thread_count, rate, event_count, memory):
    config = {"serving": {"memory": memory, "processes": 2}}
    with tempfile.TemporaryDirectory(dir=directory) as name:
        start_time = time.monotonic()
        manifest, item_id, neighbor_ids = write_version(Path(name), item_count, user_count, thread_count)
        file_bytes = sum(file.size for file in manifest.serving_files)
        print_result(file_gb=round(file_bytes / 1e9, 2), write_seconds=round(time.monotonic() - start_time))
        with LocalCluster(Path(name), config, shards=1, replicas=1, storage_nodes=1, workers=1) as cluster:
            try:
                start_seconds = measure_cpu_seconds(cluster)
                load_seconds = asyncio.run(publish_version(cluster, manifest, Path(name)))
                cpu_seconds = measure_cpu_seconds(cluster) - start_seconds
                cpu_seconds = {role: round(cpu_seconds[role], 1) for role in ("server", "request")}
                print_result(load_seconds=load_seconds, cpu_seconds=cpu_seconds, memory_gb=measure_memory(cluster))
                print_result(**measure_requests(cluster, user_count, rate))
                with Client(cluster.endpoints) as client:
                    check_responses(client, item_id, neighbor_ids)
                    event_us = measure_events(cluster, client, user_count, item_count, event_count)
                print_result(event_cpu_us=event_us, memory_gb=measure_memory(cluster))
                for _ in range(3):
                    print_result(**measure_requests(cluster, user_count, rate))
            finally:
                cluster.signal_node("controller-0", signal.SIGKILL)


if __name__ == "__main__":
    main()
