"""A backfill at full speed on 3 storage nodes: its compaction, and the reads of a build with one task per slot."""

import asyncio
import tempfile
import time
from pathlib import Path

import click
import numpy as np
import psutil
import uvloop

from benchmarks.support.ingest_workload import generate_batch
from coengage.log.maintenance.schedule import run_maintenance
from coengage.log.metadata.catalog import read_catalog
from coengage.log.read.cut import LogCut, open_cut
from coengage.log.write.writer import LogWriter
from tests.support.cluster_storage import StorageCluster
from tests.support.event_log import ALL_SLOTS, open_log, read_events, run_in_background

BATCH_SIZE, DISTINCT_BATCH_COUNT, SENDER_COUNT = 200_000, 32, 4
MAX_UNMERGED_EVENTS = 6_000_000  # The last, incomplete run waits for a minute.


def measure_reads(cut: LogCut) -> None:
    start_time = time.process_time()
    row_count = sum(len(table) for slot in ALL_SLOTS for table in read_events(cut, range(slot, slot + 1)))
    assert row_count == cut.row_count
    print(f"read {row_count:,} events at {(time.process_time() - start_time) / row_count * 1e9:.0f} CPU-ns each")


async def measure_log(storage: StorageCluster, event_count: int) -> None:
    generator = np.random.default_rng()
    batches = [generate_batch(generator, BATCH_SIZE) for _ in range(DISTINCT_BATCH_COUNT)]
    indexes = iter(range(event_count // BATCH_SIZE))
    processes = [psutil.Process(node.process.pid) for node in storage.nodes]

    async def send_batches() -> float:
        async with LogWriter(log.config, log.etcd, log.files) as writer:
            for index in indexes:
                await writer.append_events(batches[index % len(batches)], backfill=True)
        return time.monotonic() - start_time

    async with (
        open_log(storage.config) as log,
        run_in_background(run_maintenance(log.config, log.etcd, log.files, log.leader_condition, lambda: 0)),
    ):
        start_time, backlogs, resident_sizes = time.monotonic(), [0], []
        senders = asyncio.gather(*(send_batches() for _ in range(SENDER_COUNT)))
        while not senders.done() or backlogs[-1] > MAX_UNMERGED_EVENTS:
            await asyncio.sleep(0.5)
            segments = (await read_catalog(log.etcd)).segments
            backlogs.append(sum(segment.row_count for segment in segments if not segment.is_merged))
            resident_sizes += [process.memory_info().rss for process in processes]
        merge_rate = (event_count - backlogs[-1]) / (time.monotonic() - start_time)
        print(f"wrote {event_count / max(await senders):,.0f} events/s, merged {merge_rate:,.0f} events/s")
        print(f"peaks: {max(backlogs):,} unmerged events, {max(resident_sizes) >> 20} MiB in a storage process")
        async with open_cut(log.config, log.etcd, log.leader_condition, 0) as cut:
            await asyncio.to_thread(measure_reads, cut)


@click.command(help=__doc__)
@click.option("--events", "event_count", default=160_000_000)
def main(event_count: int) -> None:
    with tempfile.TemporaryDirectory() as directory, StorageCluster(Path(directory)) as storage:
        uvloop.run(measure_log(storage, event_count))


if __name__ == "__main__":
    main()
