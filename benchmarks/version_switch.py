"""Measures the coordination cost of many servers: idle polling, a version switch, and one after 10% have died.

Real version agents, file services and three etcd members take part. The graph is tiny, and no engine loads it.
"""

import asyncio
import contextlib
import json
import multiprocessing
import tempfile
import time
from pathlib import Path

import click
import psutil
import structlog
import uvloop

from coengage.etcd.client import EtcdClient
from coengage.publication.commands import read_status
from coengage.transport.files.client import FileClient
from tests.support.cluster_storage import StorageCluster
from tests.support.ports import reserve_ports
from tests.support.publication_cluster import AgentNode, PublicationCluster, create_node_config
from tests.support.waiting import wait_until_async

PROCESS_COUNT = 10
IDLE_SECONDS = 10

structlog.configure(wrapper_class=structlog.make_filtering_bound_logger("error"))


def run_agents(config, directory, ports):
    async def run_until_killed():
        configs = [create_node_config(config, directory, f"server-{port}", port) for port in ports]
        nodes = [AgentNode(node_config, EtcdClient(node_config), FileClient(node_config)) for node_config in configs]
        await asyncio.gather(*(node.task for node in nodes))

    uvloop.run(run_until_killed())


async def measure_phase(name, coroutine, agent_processes, probe):
    """Print the duration and CPU time of `coroutine`, and how long `probe` had no lease and waited to confirm."""
    groups = {
        "etcd": [child for child in psutil.Process().children(recursive=True) if child.name().startswith("etcd")],
        "agent": [psutil.Process(process.pid) for process in agent_processes],
        "controller": [psutil.Process()],
    }

    def read_cpu_seconds():
        return {role: sum(sum(process.cpu_times()[:2]) for process in group) for role, group in groups.items()}

    initial_seconds, start_time = read_cpu_seconds(), time.monotonic()
    task, waits = asyncio.create_task(coroutine), []
    while not task.done():
        if probe.shared.read().has_lease():
            await asyncio.sleep(0.02)
        else:
            sent_at = time.monotonic()
            assert await probe.agent.confirm()
            waits.append(time.monotonic() - sent_at)
    result = {f"{role}_cpu_seconds": seconds - initial_seconds[role] for role, seconds in read_cpu_seconds().items()}
    result |= {"seconds": time.monotonic() - start_time, "seconds_without_lease": sum(waits)}
    result["max_confirm_ms"] = max(waits, default=0) * 1000
    print(json.dumps({"phase": name} | {key: round(value, 2) for key, value in result.items()}), flush=True)


async def measure_phases(config, directory, first_port, processes, server_count):
    async with EtcdClient(config) as etcd, PublicationCluster(config, etcd, directory, first_port) as cluster:

        async def have_all_registered():
            return len((await read_status(etcd)).servers) > server_count

        probe = cluster.start_server("probe")
        await wait_until_async(have_all_registered, "the servers")
        await cluster.publish_graph("warm-up")
        await asyncio.sleep(2)
        await measure_phase("idle", asyncio.sleep(IDLE_SECONDS), processes, probe)
        for index in range(3):
            await measure_phase("switch", cluster.publish_graph(f"build-{index}"), processes, probe)
            await asyncio.sleep(7)  # The servers unload the previous version.
        processes.pop().kill()
        await measure_phase("switch after loss", cluster.publish_graph("after-loss"), processes, probe)


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--servers", default=300)
def main(servers):
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        config = stack.enter_context(StorageCluster(directory)).config
        processes = []
        for index in range(PROCESS_COUNT):
            first_port = stack.enter_context(reserve_ports())
            ports = range(first_port, first_port + len(range(index, servers, PROCESS_COUNT)))
            processes.append(
                multiprocessing.get_context("spawn").Process(None, run_agents, args=(config, directory, ports))
            )
            processes[-1].start()
            stack.callback(processes[-1].join)
            stack.callback(processes[-1].kill)
        uvloop.run(measure_phases(config, directory, stack.enter_context(reserve_ports()), processes, servers))


if __name__ == "__main__":
    main()
