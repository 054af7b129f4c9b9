"""The share of flagged responses while one of three storage nodes is paused, partitioned or five times slower.

Requests and events arrive open-loop. `partition` drops the packets of the node's ports with nft, and pauses its etcd
member, whose peers use Unix sockets. It needs a network namespace: `unshare --net sh -c 'ip link set lo up; ...'`.
"""

import asyncio
import contextlib
import signal
import subprocess
import time
from pathlib import Path

import aiohttp
import click
import numpy as np
import uvloop

from benchmarks.ingest import send_batches
from benchmarks.support.cluster_setup import list_processes, start_loaded_cluster
from coengage.config import load_config
from coengage.etcd.client import EtcdClient
from coengage.evaluation.synthetic import Population
from coengage.events.decoding import ARROW_MEDIA_TYPE, encode_events
from coengage.events.timestamps import get_time_ms

BATCH_SIZE, RECOVERY_SECONDS, SLOW_PERIOD = 2000, 8, 0.05
POPULATION = Population(300_000)


async def find_leader(config):
    for index, address in enumerate(config.cluster.storage_nodes):
        async with EtcdClient(config, [address]) as member:
            status = await member.call("maintenance/status", {}, timeout=60)
            if status["leader"] == status["header"]["member_id"]:
                return index, status["header"]["member_id"]
    raise click.ClickException("etcd has no leader")


async def move_leader(config, target_index):
    leader_index, _ = await find_leader(config)
    addresses = config.cluster.storage_nodes
    async with EtcdClient(config, [addresses[target_index]]) as target:
        member_id = (await target.call("maintenance/status", {}))["header"]["member_id"]
    async with EtcdClient(config, [addresses[leader_index]]) as leader:
        await leader.call("maintenance/transfer-leadership", {"targetID": member_id}, "maintenance")


@contextlib.contextmanager
def pause_processes(processes):
    for process in processes:
        process.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        for process in processes:
            process.send_signal(signal.SIGCONT)


async def inject_fault(cluster, fault, seconds):
    """The fault affects the first storage node, whose relay all servers prefer."""
    processes, deadline = list_processes(cluster.get_node("storage-0")), time.monotonic() + seconds
    if fault == "partition":
        port = load_config(cluster.data_directory / "config" / "storage-0.toml").node.port
        rules = "".join(f"tcp {end} {port}-{port + 3} drop; " for end in ("sport", "dport"))
        table = f"table ip fault {{ chain input {{ type filter hook input priority 0; {rules}}}; }}"
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
        with pause_processes([process for process in processes if process.name().startswith("etcd")]):
            await asyncio.sleep(seconds)
        subprocess.run(["nft", "delete table ip fault"], check=True)
    while fault == "slow" and time.monotonic() < deadline:
        with pause_processes(processes):
            await asyncio.sleep(0.8 * SLOW_PERIOD)
        await asyncio.sleep(0.2 * SLOW_PERIOD)
    with pause_processes(processes if fault == "pause" else []):
        await asyncio.sleep(deadline - time.monotonic())


async def send_requests(endpoints, send_times, user_ids):
    """Return 0 for each plain response, 1 for a flagged one, and 2 for a failure."""
    outcomes = np.full(len(send_times), 2)

    async def send_request(index):
        url = f"{endpoints[index % len(endpoints)]}/v1/recommendations?user_id={user_ids[index]}&count=10"
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with asyncio.timeout(2), session.get(url, raise_for_status=True) as response:
                outcomes[index] = (await response.json())["pool_degraded"]

    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session, asyncio.TaskGroup() as tasks:
        start_time = time.monotonic()
        for index, send_time in enumerate(send_times):
            await asyncio.sleep(start_time + send_time - time.monotonic())
            tasks.create_task(send_request(index))
    return outcomes


def generate_bodies(batch_count, seconds, seed):
    bodies, start_ms = [], get_time_ms()
    for second in range(seconds):
        event_count = (batch_count // seconds + 1) * BATCH_SIZE
        events = POPULATION.generate_live_events(event_count, start_ms + 1000 * second, 1000, seed + second)
        bodies += [encode_events(events.slice(start, BATCH_SIZE)) for start in range(0, event_count, BATCH_SIZE)]
    return bodies


async def measure_fault(cluster, fault, is_leader, event_rate, request_rate, seconds):
    await move_leader(cluster.config, 0 if is_leader else 1)
    generator, duration = np.random.default_rng(), RECOVERY_SECONDS + seconds
    batch_times = np.sort(generator.uniform(0, duration, int(event_rate * duration / BATCH_SIZE)))
    bodies = generate_bodies(len(batch_times), duration, int(generator.integers(1 << 30)))
    writes = asyncio.create_task(send_batches(cluster.endpoints, bodies, ARROW_MEDIA_TYPE, batch_times))
    await asyncio.sleep(RECOVERY_SECONDS - 1)
    request_times = np.sort(generator.uniform(1, 1 + seconds, int(request_rate * seconds)))
    user_ids = generator.zipf(1.2, len(request_times))
    reads = asyncio.create_task(send_requests(cluster.endpoints, request_times, user_ids))
    await asyncio.sleep(1)
    await inject_fault(cluster, fault, seconds)
    outcomes, latencies = await reads, (await writes)[batch_times > RECOVERY_SECONDS]
    flagged_seconds = np.unique(request_times[outcomes == 1].astype(int) - 1).tolist()
    print(
        f"{fault} of etcd's {'leader' if is_leader else 'follower'}: {(outcomes == 1).mean():.2%} flagged",
        f"in seconds {flagged_seconds}, {(outcomes == 2).mean():.2%} failed; acknowledgement",
        "p99 {:.2f} s, maximum {:.2f} s".format(*np.percentile(latencies, [99, 100], method="higher")),
        flush=True,
    )


@click.command(help=__doc__, context_settings={"show_default": True})
@click.argument("faults", nargs=-1, type=click.Choice(["none", "pause", "partition", "slow"]))
@click.option("--event-rate", default=463_000)
@click.option("--request-rate", default=500)
@click.option("--seconds", default=30)
@click.option("--directory", type=Path, help="Keeps the build for later runs.")
def main(faults, event_rate, request_rate, seconds, directory):
    for fault in faults:
        with start_loaded_cluster(POPULATION, {}, 2, directory, shards=2, replicas=2) as (cluster, _):
            for is_leader in (False, True):
                uvloop.run(measure_fault(cluster, fault, is_leader, event_rate, request_rate, seconds))


if __name__ == "__main__":
    main()
