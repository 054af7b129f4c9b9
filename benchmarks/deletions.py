"""The CPU time that past user deletions add to a server's restart, a version load, a build and each event."""

import asyncio
import contextlib
import tempfile
import time
from pathlib import Path

import click
import numpy as np
import pyarrow as pa

from coengage.core.clock import SteadyClock
from coengage.core.slots import get_shard_slots
from coengage.events.timestamps import get_time_ms
from coengage.events.validation import normalize_events
from coengage.log.read.cut import open_cut
from coengage.log.tail.tailer import LogTailer
from tests.support.cluster_storage import StorageCluster
from tests.support.event_log import open_log, read_events, run_in_background


@contextlib.asynccontextmanager
async def replay_log(tailer, slots, log_offset):
    subscription = tailer.subscribe(slots, log_offset)
    async with run_in_background(subscription.run(lambda _: asyncio.sleep(0))):
        start_time = time.process_time()
        await subscription.caught_up.wait()
        yield time.process_time() - start_time


def read_partitions(cut, partition_count):
    start_time = time.process_time()
    for partition in range(partition_count):
        sum(map(len, read_events(cut, get_shard_slots(partition, partition_count))))
    return time.process_time() - start_time


async def print_costs(log, label, log_offset, shard_count):
    slots = get_shard_slots(0, shard_count)
    for _ in range(3):
        async with (
            LogTailer(log.config, log.etcd, log.files, SteadyClock.start()) as tailer,
            replay_log(tailer, slots, log_offset) as restart,
            replay_log(tailer, slots, log_offset) as version_load,
            open_cut(log.config, log.etcd, log.leader_condition, 0) as cut,
        ):
            build = await asyncio.to_thread(read_partitions, cut, 64)
        print(f"{label}: CPU seconds of log reads: {restart=:.2f} {version_load=:.2f} {build=:.2f}", flush=True)


async def measure_costs(config, event_count, deletion_count, shard_count):
    async with open_log(config) as log:
        ids = np.random.default_rng(0).integers(event_count // 10, size=(2, event_count))
        events = normalize_events(pa.table({"user_id": ids[0], "item_id": ids[1]}), None, get_time_ms())
        offset = await log.writer.append_events(events)
        await log.compact_log()
        await print_costs(log, "no deletions", offset, shard_count)
        for start in range(0, deletion_count, 10_000):
            offset = await log.writer.append_deletions([f"{index:036}" for index in range(start, start + 10_000)])
        await print_costs(log, "unmerged deletions", offset, shard_count)
        await log.compact_log(offset)
        await print_costs(log, "merged deletions", offset, shard_count)


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--events", default=1_000_000, help="Live events, which a server replays.")
@click.option("--deletions", default=2_000_000)
@click.option("--shards", default=2)
def main(events, deletions, shards):
    with tempfile.TemporaryDirectory() as directory, StorageCluster(Path(directory)) as cluster:
        asyncio.run(measure_costs(cluster.config, events, deletions, shards))


if __name__ == "__main__":
    main()
