"""Injects a schedule of faults while the workload runs."""

import asyncio
import contextlib
import random
from typing import NamedTuple

import aiohttp

from coengage import UnavailableError
from coengage.etcd.client import EtcdClient
from coengage.publication.store import SnapshotReader
from tests.faults.history import Operation
from tests.faults.recorder import REQUEST_TIMEOUT, read_time
from tests.faults.workload import BUILD_TIMEOUT, Workload, create_session, record_workload

RECOVERY_TIMEOUT = 180


class Step(NamedTuple):
    faults: list  # Simultaneous (fault, node) pairs.
    duration: float
    during_switch: bool = False

    def describe_faults(self):
        return ", ".join(f"{fault.__name__} {node.name}" for fault, node in self.faults)


async def _wait_for_switch(deployment):
    async with asyncio.timeout(RECOVERY_TIMEOUT), EtcdClient(deployment.nodes[0].config) as etcd:
        reader = SnapshotReader(etcd, REQUEST_TIMEOUT)
        while not reader.snapshot.publication.switching:
            await asyncio.sleep(0.005 if reader.snapshot.publication.candidate else 0.1)
            with contextlib.suppress(UnavailableError):
                await reader.read_snapshot()


def _is_healthy(status, node_count):
    return (
        [node["state"] for node in status["nodes"]] == ["up"] * node_count
        and not status["pool_degraded"]
        and status["leader"]
        and status["log"]
        and set(status["log"]["missing_segment_counts"].values()) == {0}
    )


async def wait_for_status(deployment, endpoints, predicate):
    async with asyncio.timeout(RECOVERY_TIMEOUT), create_session(deployment.api_key) as session:
        for endpoint in endpoints:
            while True:
                with contextlib.suppress(aiohttp.ClientError):
                    async with session.get(f"{endpoint}/v1/status", raise_for_status=True) as response:
                        if predicate(await response.json()):
                            break
                await asyncio.sleep(0.25)


async def wait_for_recovery(deployment):
    await wait_for_status(deployment, deployment.endpoints, lambda status: _is_healthy(status, len(deployment.nodes)))
    await asyncio.wait_for(wait_for_members(deployment.get_nodes("storage")), RECOVERY_TIMEOUT)


async def wait_for_members(nodes):
    for node in nodes:  # Only a voting member answers a linearizable read.
        async with EtcdClient(node.config, [node.config.node.address]) as member:
            while True:
                with contextlib.suppress(UnavailableError):
                    await member.get("/")
                    break


async def run_scenario(deployment, steps, history_path, seed, create_workload=Workload):
    """Record the workload, and each step as a "fault" operation that lasts until the cluster has recovered."""
    generator, config = random.Random(seed), deployment.nodes[0].config
    workload = record_workload(deployment.endpoints, deployment.api_key, history_path, config, seed, create_workload)
    async with asyncio.timeout(BUILD_TIMEOUT) as start_timeout, deployment.run_nodes(), workload as recorder:
        start_timeout.reschedule(None)
        await wait_for_recovery(deployment)
        for step in steps:
            if step.during_switch:
                await _wait_for_switch(deployment)
            result = {"duration": step.duration, "during_switch": step.during_switch}
            operation = Operation("fault", step.describe_faults(), "", read_time(), result=result)
            try:
                async with contextlib.AsyncExitStack() as stack:
                    for fault, node in step.faults:
                        await stack.enter_async_context(fault(node, generator))
                    result["injected_at"] = read_time()
                    await asyncio.sleep(step.duration)
                await wait_for_recovery(deployment)
            finally:
                recorder.append_operation(operation)
