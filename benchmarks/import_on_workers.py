"""Times `coengage import` of a generated log on a local cluster with an archive, with the CPU time of each role."""

import asyncio
import contextlib
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click
import numpy as np
import psutil
import pyarrow.parquet as pq

from benchmarks.support.cluster_setup import measure_cpu_seconds
from benchmarks.support.delaying_proxy import run_delaying_proxy
from benchmarks.support.uuid_population import convert_ids
from coengage import Client
from coengage.core.resources import read_core_count
from coengage.etcd.client import EtcdClient
from coengage.evaluation.synthetic import Population
from coengage.events.readers.paths import resolve_location
from coengage.log.format.segment import Segment
from coengage.log.metadata.catalog import read_catalog
from tests.support.cluster import LocalCluster
from tests.support.s3 import S3Server, run_s3_server
from tests.support.waiting import wait_until


def write_log(location: str, node_count: int, has_uuids: bool) -> None:
    def write_chunk(chunk: int) -> None:
        events = population.generate_chunk(chunk, 1_700_000_000_000)
        events, path = convert_ids(events) if has_uuids else events, f"{directory}/{chunk}.parquet"
        pq.write_table(events, path, filesystem=filesystem, compression="zstd", use_dictionary=["event_type"])

    population, (filesystem, directory) = Population(node_count), resolve_location(location)
    filesystem.create_dir(directory)
    with ThreadPoolExecutor(read_core_count()) as pool:
        list(pool.map(write_chunk, range(population.chunk_count)))


async def read_bundles(cluster: LocalCluster) -> tuple[Segment, ...]:
    async with EtcdClient(cluster.config) as etcd:
        return (await read_catalog(etcd)).bundles


def measure_import(cluster: LocalCluster, location: str, flags: list[str]) -> None:
    with Client(cluster.url) as client:
        wait_until(lambda: (client.get_status()["log"] or {}).get("archive"), "the leader")
    cpu_seconds, start_time = measure_cpu_seconds(cluster), time.time()
    event_count = cluster.run_command("import", location, *flags)["accepted"]
    seconds, cpu_seconds = time.time() - start_time, measure_cpu_seconds(cluster) - cpu_seconds
    nanoseconds = {role: round(value / event_count * 1e9) for role, value in cpu_seconds.items()}
    worker_size = max(psutil.Process(node["pid"]).memory_info().rss for node in cluster.get_nodes("worker"))
    print(f"{flags}: {event_count:,} events in {seconds:.1f} s, {event_count / seconds / 1e6:.1f}M events/s")
    print(f"  CPU-ns per event: {nanoseconds}; a worker has {worker_size >> 20} MiB")
    if cluster.run_command("status")["build"]["build_id"]:
        print("  The first build has started, so the workers' figures include it.")
    if times := [bundle.acknowledged_at / 1000 - start_time for bundle in asyncio.run(read_bundles(cluster))]:
        print(f"  50%, 90% and all of {len(times)} bundles after {np.percentile(times, [50, 90, 100]).round(1)} s")


@click.command(help=__doc__)
@click.option("--nodes", "node_count", default=20_000_000, help="There are 16 events per node.")
@click.option("--uuids", "has_uuids", is_flag=True)
@click.option("--s3", "uses_s3", is_flag=True, help="Put the files and the archive on MinIO.")
@click.option("--s3-delay", default=0.0, help="With --s3, the seconds by which a proxy delays each request.")
@click.option("--workers", "worker_count", default=4)
@click.option("--threads", "thread_count", default=4)
@click.option("--ordinary", "has_baseline", is_flag=True, help="Alternate with an ordinary import.")
@click.option("--repeats", "repeat_count", default=3)
def main(
    node_count: int,
    has_uuids: bool,
    uses_s3: bool,
    s3_delay: float,
    worker_count: int,
    thread_count: int,
    has_baseline: bool,
    repeat_count: int,
) -> None:
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        request_counts, get_location = Counter[str](), f"{name}/{{}}".format
        if uses_s3:
            server_port = int(stack.enter_context(run_s3_server(Path(name))).address.rpartition(":")[2])
            proxy_port = stack.enter_context(run_delaying_proxy(server_port, s3_delay, request_counts))
            get_location = S3Server(Path(name), f"127.0.0.1:{proxy_port}").get_url
        write_log(get_location("events"), node_count, has_uuids)
        for index, flags in enumerate(([["--on-workers"]] + [[]] * has_baseline) * repeat_count):
            archive = get_location(f"archive-{index}")
            config = {"node": {"threads": thread_count}, "log": {"archive": archive}}
            options = {"shards": 1, "replicas": 1, "workers": worker_count}
            with tempfile.TemporaryDirectory() as data, LocalCluster(Path(data), config, **options) as cluster:
                request_counts.clear()
                measure_import(cluster, get_location("events"), flags)
                print(f"  Requests to S3: {dict(request_counts)}")
            filesystem, path = resolve_location(archive)
            filesystem.delete_dir(path)


if __name__ == "__main__":
    main()
