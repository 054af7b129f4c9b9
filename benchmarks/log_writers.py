"""The log alone under many servers: each writes live batches open-loop over TLS, and tails one shard's blocks.

It has no HTTP and no live state, so a machine of 32 cores can show the storage nodes' limits in a large cluster.
"""

import asyncio
import contextlib
import multiprocessing
import os
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import click
import numpy as np
import psutil
import uvloop

from benchmarks.support.ingest_workload import generate_batch
from coengage.cli.node_files import override_config
from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.core.slots import get_shard_slots
from coengage.etcd.client import EtcdClient
from coengage.log.maintenance.schedule import run_maintenance
from coengage.log.metadata.catalog import read_catalog
from coengage.log.relay.channel import TAIL_PATH, RelayChannel, TailRequest, TailResponse
from coengage.log.write.writer import LogWriter
from coengage.transport.credentials import write_credentials
from coengage.transport.files.client import FileClient
from tests.support.cluster_storage import StorageCluster
from tests.support.event_log import open_log, run_in_background

BATCH_SIZE, DISTINCT_BATCH_COUNT, SHARD_COUNT, START_DELAY = 2000, 400, 16, 15.0


async def tail_log(config, slots):
    channel, revision = RelayChannel(config, TAIL_PATH, TailResponse), 0
    try:
        while True:
            with contextlib.suppress(UnavailableError):
                request = TailRequest(revision, [(slots.start, slots.stop)])
                revision = (await channel.send_request(request, read_clock() + 10))[0].poll.catalog.revision
    finally:
        await channel.close()


async def run_server(config, index, batches, rate, start_time, seconds):
    """Return each batch's latency, which is infinite if it was refused."""

    async def send_batch(batch, send_time):
        with contextlib.suppress(UnavailableError):
            await writer.append_events(batch)
            return read_clock() - send_time
        return np.inf

    config, generator, tasks = override_config(config, node={"name": f"server-{index}"}), np.random.default_rng(), []
    async with (
        EtcdClient(config) as etcd,
        FileClient(config) as files,
        LogWriter(config, etcd, files) as writer,
        run_in_background(tail_log(config, get_shard_slots(index % SHARD_COUNT, SHARD_COUNT))),
    ):
        await writer.append_events(batches[0])
        for send_time in start_time + np.sort(generator.uniform(0, seconds, int(rate * seconds / BATCH_SIZE))):
            await asyncio.sleep(send_time - read_clock())
            tasks.append(asyncio.create_task(send_batch(batches[generator.integers(len(batches))], send_time)))
        return await asyncio.gather(*tasks)


def run_servers(config, indexes, *arguments):
    async def run_all():
        return await asyncio.gather(*(run_server(config, index, batches, *arguments) for index in indexes))

    batches = [generate_batch(np.random.default_rng(), BATCH_SIZE) for _ in range(DISTINCT_BATCH_COUNT)]
    return np.concatenate(uvloop.run(run_all()))


def measure_cpu_seconds(storage):
    nodes = [psutil.Process(node.process.pid) for node in storage.nodes]
    return np.array([sum(sum(process.cpu_times()[:4]) for process in (node, *node.children())) for node in nodes])


async def measure_log(storage, rate, seconds, server_count, process_count):
    loop, start_time, backlogs = asyncio.get_running_loop(), read_clock() + START_DELAY, []
    arguments = rate / server_count, start_time, seconds
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as pool:
        async with (
            open_log(storage.config) as log,
            run_in_background(run_maintenance(log.config, log.etcd, log.files, log.leader_condition, lambda: 0)),
        ):
            shares = [range(index, server_count, process_count) for index in range(process_count)]
            runs = asyncio.gather(*(loop.run_in_executor(pool, run_servers, log.config, s, *arguments) for s in shares))
            await asyncio.sleep(start_time - read_clock())
            initial_seconds = measure_cpu_seconds(storage)
            while not runs.done():
                await asyncio.wait([runs], timeout=2)
                segments = (await read_catalog(log.etcd)).segments
                backlogs.append(sum(segment.row_count for segment in segments if not segment.is_merged))
            cores = (measure_cpu_seconds(storage) - initial_seconds) / (read_clock() - start_time)
    latencies = np.concatenate(runs.result())
    saved_count = (np.isfinite(latencies).sum() + server_count) * BATCH_SIZE
    assert sum(segment.row_count for segment in segments) >= saved_count
    percentiles = np.percentile(latencies, [50, 99, 100], method="higher") * 1000
    print(f"{rate=}: {np.isinf(latencies).sum()} batches refused, storage cores {cores.round(2).tolist()}")
    print(f"millions of unmerged events: {[round(count / 1e6) for count in backlogs[::3]]}")
    print("acknowledgement: p50 {:.0f} ms, p99 {:.0f} ms, maximum {:.0f} ms".format(*percentiles))


@click.command(help=__doc__)
@click.option("--rate", default=2_500_000, help="Events per second.")
@click.option("--seconds", default=40.0)
@click.option("--servers", "server_count", default=40)
@click.option("--processes", "process_count", default=8, help="The servers share them.")
@click.option("--storage-cores", "core_count", default=0, help="Pin each storage node to this many cores.")
def main(rate, seconds, server_count, process_count, core_count):
    with tempfile.TemporaryDirectory() as directory:
        write_credentials(secrets_directory := Path(directory, "secrets"), ["127.0.0.1"])
        config = {"security": {"secrets_directory": secrets_directory}}
        with contextlib.ExitStack() as stack:
            storage = stack.enter_context(StorageCluster(Path(directory), config=config))
            stack.callback(lambda: stack.enter_context(contextlib.redirect_stdout(None)))  # The nodes' logs.
            cores = sorted(os.sched_getaffinity(0))
            for index, node in enumerate(storage.nodes if core_count else ()):
                for process in (leader := psutil.Process(node.process.pid), *leader.children()):
                    for thread in process.threads():
                        os.sched_setaffinity(thread.id, cores[index * core_count : (index + 1) * core_count])
            os.sched_setaffinity(0, cores[len(storage.nodes) * core_count :])
            uvloop.run(measure_log(storage, rate, seconds, server_count, process_count))


if __name__ == "__main__":
    main()
