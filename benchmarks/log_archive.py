"""Rounds of imports on 3 storage nodes with an archive on MinIO: what stays local, and the cost of each operation."""

import asyncio
import contextlib
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import click
import numpy as np
import psutil
import uvloop

from benchmarks.log_compaction import BATCH_SIZE, measure_reads
from benchmarks.support.ingest_workload import generate_batch
from coengage.log.metadata.catalog import read_catalog
from coengage.log.read.cut import open_cut
from coengage.log.read.user_events import read_user_events
from tests.support.archived_log import ArchivedLog, open_empty_log
from tests.support.cluster_storage import StorageCluster
from tests.support.s3 import run_s3_server


@contextlib.contextmanager
def measure_storage(storage: StorageCluster, operation: str) -> Iterator[None]:
    def read_cpu_seconds() -> float:
        return sum(sum(psutil.Process(node.process.pid).cpu_times()[:2]) for node in storage.nodes)

    start_time, cpu_seconds = time.monotonic(), read_cpu_seconds()
    yield
    print(f"{operation}: {time.monotonic() - start_time:.2f} s, {read_cpu_seconds() - cpu_seconds:.1f} storage CPU-s")


async def measure_build_reads(storage: StorageCluster, log: ArchivedLog, operation: str) -> None:
    async with open_cut(log.config, log.etcd, log.leader_condition, 0) as cut:
        with measure_storage(storage, operation):
            await asyncio.to_thread(measure_reads, cut)


async def measure_archive(storage: StorageCluster, round_count: int, event_count: int) -> None:
    generator, offset = np.random.default_rng(0), 0
    async with open_empty_log(storage.config) as log:
        for round_index in range(round_count):
            retained_offset = offset
            for _ in range(event_count // BATCH_SIZE):
                offset = await log.writer.append_events(batch := generate_batch(generator, BATCH_SIZE), backfill=True)
            with measure_storage(storage, "merge"):
                await log.compact_log()
            if round_index == 0:
                await measure_build_reads(storage, log, "local reads")
            with measure_storage(storage, "move"):
                assert await log.maintain_archive(retained_offset) is None
            catalog = await log.collect_garbage()
            disk_bytes = max(sum(sizes.values()) for sizes in (await log.list_files()).values())
            etcd_bytes = sum(
                len(item.key) + len(item.value) for item in (await log.etcd.range("/log/", prefix=True)).items
            )
            archive_bytes = sum(bundle.size for bundle in catalog.bundles)
            print(f"round {round_index}: {disk_bytes=:,} {etcd_bytes=:,} {archive_bytes=:,}")
        await log.maintain_archive()
        assert not (await read_catalog(log.etcd)).event_segments
        await measure_build_reads(storage, log, "archive reads")
        user_ids = batch["user_id"].unique()[-1000:].to_pylist()
        with measure_storage(storage, "export of one user"):
            tables = read_user_events(log.config, log.etcd, log.files, user_ids[0])
            assert sum([len(events) async for events, _ in tables])
        await log.writer.append_deletions(user_ids)
        with measure_storage(storage, "erasure of 1,000 users"):
            while await log.count_pending_deletions():
                await log.compact_log((await read_catalog(log.etcd)).revision)
                assert await log.maintain_archive() is None


@click.command(help=__doc__)
@click.option("--rounds", "round_count", default=5)
@click.option("--events", "event_count", default=12_000_000, help="Per round.")
def main(round_count: int, event_count: int) -> None:
    with tempfile.TemporaryDirectory() as directory, run_s3_server(Path(directory)) as server:
        config = {"log": {"archive": server.get_url("archive"), "erasure_period": "1s"}}
        with StorageCluster(Path(directory), config=config) as storage:
            uvloop.run(measure_archive(storage, round_count, event_count))


if __name__ == "__main__":
    main()
