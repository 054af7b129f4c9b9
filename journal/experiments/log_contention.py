"""Pool lag and acknowledgement latency of 48 writers and tailers, during a build's reads and a power cut.

Three real storage nodes run in network namespaces behind slow_network.c. Events are read but not applied, and the
build's blocks are verified but not decoded. Run it as root, under `unshare --net`.
"""

import asyncio
import contextlib
import dataclasses
import fcntl
import multiprocessing
import os
import struct
import subprocess
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import click
import numpy as np
import psutil
import structlog
import uvloop

from benchmarks.support.ingest_workload import generate_batch
from coengage.cli.local_cluster.process import NodeProcess
from coengage.cli.node_files import override_config
from coengage.config import parse_config
from coengage.core.clock import SteadyClock
from coengage.core.errors import UnavailableError
from coengage.core.slots import get_shard_slots
from coengage.etcd.client import Compare, EtcdClient
from coengage.log.format.segment import ROW_SCHEMA
from coengage.log.maintenance.schedule import run_maintenance
from coengage.log.metadata.catalog import read_catalog
from coengage.log.read import reader
from coengage.log.read.cut import open_cut
from coengage.log.tail.tailer import LogTailer
from coengage.log.write.writer import LogWriter
from coengage.transport.credentials import write_credentials
from coengage.transport.files.client import FileClient

SERVER_COUNT, SERVER_PROCESSES, BATCH_SIZE, READER_PROCESSES = 48, 6, 2000, 4
HOSTS = [f"192.0.2.{index + 2}" for index in range(3)]
FENCE = Compare("/absent", "version", "==", 0)
TUNSETIFF, TUN_FLAGS = 0x400454CA, 0x1001


def run_ip(namespace, command):
    subprocess.run([*namespace, "ip", *command.split()], check=True)


def start_process(stack, arguments, **options):
    process = stack.enter_context(subprocess.Popen(arguments, **options))
    stack.callback(process.kill)
    return process


def create_network(stack, directory, byte_rate, round_trip):
    """Return the command prefix that enters each storage node's namespace."""
    holders = [start_process(stack, ["unshare", "--net", "sleep", "1000"]) for _ in HOSTS]
    subprocess.run(["cc", "-O2", "-o", directory / "network", Path(__file__).with_name("slow_network.c")], check=True)
    namespaces, descriptors, arguments = [["nsenter", f"--target={holder.pid}", "--net"] for holder in holders], [], []
    for index, namespace in enumerate([[], *namespaces]):
        descriptors.append(os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK))
        fcntl.ioctl(descriptors[-1], TUNSETIFF, struct.pack("16sH22x", b"tun%d" % index, TUN_FLAGS))
        if index:
            run_ip([], f"link set tun{index} netns {holders[index - 1].pid}")
        run_ip(namespace, f"address add 192.0.2.{index + 1}/24 dev tun{index}")
        run_ip(namespace, f"link set tun{index} mtu 60000 up")
        run_ip(namespace, "link set lo up")
        arguments += [str(descriptors[-1]), str(byte_rate if index else 1e12)]
    command = ["nice", "-n", "-20", directory / "network", str(round_trip / 2), *arguments]
    start_process(stack, command, pass_fds=descriptors)
    return namespaces


def start_node(node, namespace):
    popen = subprocess.Popen
    with mock.patch("subprocess.Popen", lambda arguments, **options: popen([*namespace, *arguments], **options)):
        node.start()


def start_storage_nodes(stack, directory, namespaces):
    write_credentials(directory / "secrets", HOSTS)
    cluster = {"storage_nodes": [f"{host}:11000" for host in HOSTS], "bootstrap_until": "9999-01-01T00:00Z"}
    config = parse_config({"cluster": cluster, "security": {"secrets_directory": str(directory / "secrets")}})
    nodes = []
    for index, host in enumerate(HOSTS):
        node = {"name": f"storage-{index}", "host": host, "port": 11000, "data_directory": directory / str(index)}
        nodes.append(NodeProcess("storage", override_config(config, node=node), directory))
        start_node(nodes[-1], namespaces[index])
        stack.callback(nodes[-1].kill)
    return config, nodes


async def run_server(config, slots, batches, send_times, latencies, lags):
    async def send_batch(batch, send_time):
        try:
            await writer.append_events(batch)
            latencies.append((send_time, time.monotonic() - send_time))
        except UnavailableError:
            latencies.append((send_time, np.inf))

    async def sample_lag():
        while True:
            await asyncio.sleep(0.11)
            lags.append((time.monotonic(), time.monotonic() - subscription.applied_at))

    async with (
        EtcdClient(config) as etcd,
        FileClient(config) as files,
        LogWriter(config, etcd, files) as writer,
        LogTailer(config, etcd, files, SteadyClock.start()) as tailer,
        asyncio.TaskGroup() as tasks,
    ):
        subscription = tailer.subscribe(slots, 0)
        observers = [tasks.create_task(subscription.run(lambda _: asyncio.sleep(0))), tasks.create_task(sample_lag())]
        for send_time in send_times:
            await asyncio.sleep(send_time - time.monotonic())
            tasks.create_task(send_batch(batches[len(latencies) % len(batches)], send_time))
        for task in observers:
            task.cancel()


def run_servers(config, indexes, shard_count, rate, start_time, seconds):
    log_file = (config.security.secrets_directory.parent / "logs" / "servers.log").open("a")
    structlog.configure(logger_factory=structlog.WriteLoggerFactory(log_file))
    generator, latencies, lags = np.random.default_rng(indexes[0]), [], []
    batches = [generate_batch(generator, BATCH_SIZE) for _ in range(500)]

    async def run_all():
        async with asyncio.TaskGroup() as tasks:
            for index in indexes:
                times = np.sort(generator.uniform(0, seconds, int(rate * seconds / BATCH_SIZE / SERVER_COUNT)))
                slots = get_shard_slots(index % shard_count, shard_count)
                own_config = override_config(config, node={"name": f"server-{index}"})
                tasks.create_task(run_server(own_config, slots, batches, start_time + times, latencies, lags))

    uvloop.run(run_all())
    return latencies, lags


def read_slots(cut, slots, thread_count):
    os.nice(10)  # Real workers have their own cores.
    no_rows = ROW_SCHEMA.empty_table()
    with mock.patch.object(reader, "decode_blocks", lambda *_: no_rows), ThreadPoolExecutor(thread_count) as threads:
        list(threads.map(lambda slot: list(cut.read_events(range(slot, slot + 1))), slots))


async def read_log(config, etcd, pool, gigabytes):
    """Read a cut with 128 threads. Its merged segments are repeated, to stand for a log of `gigabytes`."""
    async with open_cut(config, etcd, FENCE, 0) as cut:
        merged = [segment for segment in cut.event_segments if segment.is_merged]
        repeated = merged * round(gigabytes * 1e9 / sum(segment.size for segment in merged) - 1)
        long_cut = dataclasses.replace(cut, event_segments=repeated + cut.event_segments)
        slot_lists = [range(index, 256, READER_PROCESSES) for index in range(READER_PROCESSES)]
        futures = [pool.submit(read_slots, long_cut, slots, 128 // READER_PROCESSES) for slots in slot_lists]
        await asyncio.gather(*map(asyncio.wrap_future, futures))


async def find_etcd_leader(config):
    for index, address in enumerate(config.cluster.storage_nodes):
        async with EtcdClient(config, [address]) as member:
            status = await member.call("maintenance/status", {}, timeout=60)
            if status["leader"] == status["header"]["member_id"]:
                return index
    return 0


async def cut_power(node, namespace):
    for host in ["192.0.2.1", *HOSTS]:
        run_ip(namespace, f"route add blackhole {host}")
    node.kill()
    await asyncio.sleep(10)
    run_ip(namespace, "route flush type blackhole")
    start_node(node, namespace)
    await asyncio.sleep(15)


async def run_phases(config, nodes, namespaces, pool, start_time, phase_names, gigabytes):
    def get_cpu_seconds():
        return np.array([sum(psutil.Process(node.process.pid).cpu_times()[:2]) for node in nodes])

    phases = []
    async with EtcdClient(config) as etcd, FileClient(config) as files:
        maintenance = asyncio.create_task(run_maintenance(config, etcd, files, FENCE, lambda: 0))
        await asyncio.sleep(start_time + 10 - time.monotonic())
        for name in phase_names:
            phase_start, cpu_seconds = time.monotonic(), get_cpu_seconds()
            if name == "steady":
                await asyncio.sleep(15)
                while not any(segment.is_merged for segment in (await read_catalog(etcd)).segments):
                    await asyncio.sleep(2)
            elif name == "build":
                await read_log(config, etcd, pool, gigabytes)
            else:
                index = await find_etcd_leader(config) if name == "cut-leader" else 0
                await cut_power(nodes[index], namespaces[index])
            cores = (get_cpu_seconds() - cpu_seconds) / (time.monotonic() - phase_start)
            phases.append((name, phase_start, time.monotonic(), cores.round(2)))
        maintenance.cancel()
    return phases


def print_phases(phases, results):
    latencies, lags = (np.concatenate(samples) for samples in zip(*results, strict=True))
    for name, start, end, cores in phases:
        latency, lag = (rows[(rows[:, 0] >= start) & (rows[:, 0] < end), 1] for rows in (latencies, lags))
        if len(latency):
            print(
                f"{name}: {end - start:.0f} s, lag over 1 s {(lag > 1).mean():.1%},",
                f"lag p50/p99/max {np.quantile(lag, [0.5, 0.99, 1]).round(2)},",
                f"acknowledgement {np.quantile(latency, [0.5, 0.99, 1], method='higher').round(2)},",
                f"{np.isinf(latency).sum()} refused, storage cores {cores}",
            )


@click.command(help=__doc__)
@click.argument("phase_names", nargs=-1, type=click.Choice(["steady", "build", "cut-first", "cut-leader"]))
@click.option("--rate", default=463_000)
@click.option("--shards", default=16)
@click.option("--megabytes-per-second", default=300)
@click.option("--round-trip", default=0.006)
@click.option("--gigabytes", default=8.0)
@click.option("--seconds", default=110)
@click.option("--log-directory", type=Path)
def main(phase_names, rate, shards, megabytes_per_second, round_trip, gigabytes, seconds, log_directory):
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        if log_directory:
            (directory / "logs").symlink_to(log_directory)
        namespaces = create_network(stack, directory, megabytes_per_second * 1e6, round_trip)
        config, nodes = start_storage_nodes(stack, directory, namespaces)
        context = multiprocessing.get_context("fork")
        pool = stack.enter_context(ProcessPoolExecutor(SERVER_PROCESSES + READER_PROCESSES, context))
        start_time = time.monotonic() + 10
        arguments = shards, rate, start_time, seconds
        futures = [
            pool.submit(run_servers, config, range(index, SERVER_COUNT, SERVER_PROCESSES), *arguments)
            for index in range(SERVER_PROCESSES)
        ]
        phases = uvloop.run(run_phases(config, nodes, namespaces, pool, start_time, phase_names, gigabytes))
        print_phases(phases, [future.result() for future in futures])


if __name__ == "__main__":
    main()
