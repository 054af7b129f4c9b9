"""The rate at which a subscription delivers one shard's decoded events, and its CPU time per event.

Three storage nodes run as separate processes. The events are counted, and not applied.
"""

import asyncio
import tempfile
import time
from pathlib import Path

import click
import numpy as np
import uvloop

from benchmarks.support.ingest_workload import generate_batch
from coengage.core.clock import SteadyClock
from coengage.core.ids import get_slots, hash_ids
from coengage.core.slots import get_shard_slots
from coengage.log.tail.tailer import LogTailer
from tests.support.cluster_storage import StorageCluster
from tests.support.event_log import open_log, run_in_background

COMMIT_SIZE = 30_000


async def measure_replay(log, label, slots, expected_count):
    event_counts = []

    async def count_events(chunk):
        event_counts.append(len(chunk.events))

    async with LogTailer(log.config, log.etcd, log.files, SteadyClock.start()) as tailer:
        subscription, clocks = tailer.subscribe(slots, 0), (time.monotonic, time.process_time, time.thread_time)
        start_times = [clock() for clock in clocks]
        async with run_in_background(subscription.run(count_events)):
            await subscription.caught_up.wait()
    seconds, cpu_seconds, loop_seconds = np.subtract([clock() for clock in clocks], start_times) / expected_count
    if sum(event_counts) != expected_count:
        raise click.ClickException(f"delivered {sum(event_counts)} events, {expected_count=}")
    cost = f"{1e9 * cpu_seconds:.0f} ns of CPU per event, {1e9 * loop_seconds:.0f} in the event loop"
    print(f"{label}: {1e-6 / seconds:.1f}M events/s, {cost}")


async def run_replays(config, event_count, shard_counts):
    generator, slot_counts = np.random.default_rng(), np.zeros(256, np.int64)
    async with open_log(config) as log:
        await log.writer.append_deletions([f"deleted-{number}" for number in range(100_000)])
        for _ in range(event_count // COMMIT_SIZE):
            events = await asyncio.to_thread(generate_batch, generator, COMMIT_SIZE)
            slot_counts += np.bincount(get_slots(hash_ids(events["user_id"])), minlength=len(slot_counts))
            await log.writer.append_events(events)
        for state in ("unmerged", "merged"):
            for shard_count in shard_counts:
                slots = get_shard_slots(1, shard_count)
                await measure_replay(log, f"{state}, 1 of {shard_count} shards", slots, slot_counts[slots].sum())
            await log.compact_log()


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--events", default=60_000_000)
@click.option("--shards", default=[2, 10], multiple=True)
def main(events, shards):
    with tempfile.TemporaryDirectory() as directory, StorageCluster(Path(directory)) as cluster:
        uvloop.run(run_replays(cluster.config, events, shards))


if __name__ == "__main__":
    main()
