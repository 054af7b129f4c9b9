"""Injects a schedule of faults while the workload runs."""

import asyncio
import contextlib
import itertools
import random
from typing import NamedTuple

import aiohttp

from coengage import UnavailableError
from coengage.etcd.client import EtcdClient
from coengage.publication.store import SnapshotReader
from tests.faults.history import Operation
from tests.faults.periods import SETTLING_SECONDS
from tests.faults.process_faults import erase_disk
from tests.faults.recorder import REQUEST_TIMEOUT, read_time
from tests.faults.workload import BUILD_TIMEOUT, Workload, create_session, record_workload

RECOVERY_TIMEOUT = 180
SHARED_MACHINE_STALL_SECONDS = 3  # The `max_stall_seconds` of a scenario that runs beside other tests.
_STATUS_TIMEOUT = 5
_FAULT_FREE_SECONDS = 5


class Step(NamedTuple):
    faults: list  # Simultaneous (fault, node) pairs.
    duration: float
    during_switch: bool = False

    def describe_faults(self):
        return ", ".join(f"{fault.__name__} {node.name}" for fault, node in self.faults)


async def wait_for_switch(deployment):
    async with asyncio.timeout(RECOVERY_TIMEOUT), EtcdClient(deployment.nodes[0].config) as etcd:
        reader = SnapshotReader(etcd, REQUEST_TIMEOUT)
        while not reader.snapshot.publication.switching:
            await asyncio.sleep(0.005 if reader.snapshot.publication.pending else 0.1)
            with contextlib.suppress(UnavailableError):
                await reader.read_snapshot()


def _is_log_replicated(status):
    states = {node["state"] for node in status["nodes"] if node["role"] == "storage"}
    return states == {"up"} and status["log"] and set(status["log"]["missing_segment_counts"].values()) == {0}


def _has_archived_events(status):
    return status["log"] and status["log"]["archive"] and status["log"]["archive"]["row_count"]


async def wait_for_json(deployment, urls, predicate):
    """Return the first body from any of `urls` that satisfies `predicate`."""
    async with asyncio.timeout(RECOVERY_TIMEOUT), create_session(deployment.api_key) as session:
        for url in itertools.cycle(urls):
            with contextlib.suppress(aiohttp.ClientError, TimeoutError):
                if predicate(body := await read_json(session, url)):
                    break
            await asyncio.sleep(0.1)
    return body


async def wait_for_status(deployment, endpoints, predicate):
    return await wait_for_json(deployment, [f"{endpoint}/v1/status" for endpoint in endpoints], predicate)


async def read_json(session, url):
    async with session.get(url, raise_for_status=True, timeout=aiohttp.ClientTimeout(_STATUS_TIMEOUT)) as response:
        return await response.json()


async def wait_for_replicated_log(deployment):
    """Wait for the condition under which docs/operations.md permits the replacement of the next storage disk."""
    await wait_for_status(deployment, deployment.endpoints, _is_log_replicated)


async def wait_for_recovery(deployment):
    def is_healthy(status):
        states = {"up", "loading"} if deployment.has_swaps else {"up"}  # The next swap may already run.
        are_nodes_up = [node["state"] in states for node in status["nodes"]] == [True] * len(deployment.nodes)
        return are_nodes_up and not status["pool_degraded"] and status["leader"] and _is_log_replicated(status)

    for endpoint in deployment.endpoints:
        if deployment.has_swaps:
            await wait_for_json(deployment, [f"{endpoint}/readyz"], bool)
        await wait_for_status(deployment, [endpoint], is_healthy)
    await asyncio.wait_for(wait_for_members(deployment.get_nodes("storage")), RECOVERY_TIMEOUT)


async def wait_for_members(nodes):
    for node in nodes:  # Only a voting member answers a linearizable read.
        async with EtcdClient(node.config, [node.config.node.address]) as member:
            while True:
                with contextlib.suppress(UnavailableError):
                    await member.get("/")
                    break


@contextlib.asynccontextmanager
async def inject_step(step, recorder, generator):
    """Run `step`, and record it as a "fault" operation that lasts until the exit. A fault may yield result fields."""
    result = {"duration": step.duration, "during_switch": step.during_switch}
    nodes = [node for _, node in step.faults]
    if nodes and nodes[0].zone and nodes == nodes[0].deployment.get_zone_nodes(nodes[0].zone):
        result["lost_zone"] = nodes[0].zone
    operation = Operation("fault", step.describe_faults(), "", read_time())
    try:
        async with contextlib.AsyncExitStack() as stack:
            for fault, node in step.faults:
                result |= await stack.enter_async_context(fault(node, generator)) or {}
            result["injected_at"] = read_time()
            await asyncio.sleep(step.duration)
        operation.result = result | {"removed_at": read_time()}
        yield operation.result
    finally:
        recorder.append_operation(operation)


async def inject_recoverable_step(deployment, step, recorder, generator, **result_fields):
    async with inject_step(step, recorder, generator) as result:
        await wait_for_recovery(deployment)
        result.update(result_fields, recovered_at=read_time())


async def inject_sequentially(deployment, steps, recorder, generator):
    """Start each step as soon as the cluster has recovered. Then leave a fault-free period for each step."""
    steps = list(steps)
    for step in steps:
        if step.during_switch:
            await wait_for_switch(deployment)
        await inject_recoverable_step(deployment, step, recorder, generator)
    await asyncio.sleep(SETTLING_SECONDS + len(steps) * _FAULT_FREE_SECONDS)


async def inject_separately(deployment, steps, recorder, generator):
    """Leave a fault-free period after each step."""
    for step in steps:
        await inject_sequentially(deployment, [step], recorder, generator)


async def run_scenario(
    deployment,
    steps,
    history_path,
    seed,
    create_workload=Workload,
    inject_steps=inject_sequentially,
    max_stall_seconds=0,
):
    config = deployment.config
    options = {"max_stall_seconds": max_stall_seconds, "has_swaps": deployment.has_swaps}
    workload = record_workload(
        deployment.endpoints, deployment.api_key, history_path, config, seed, create_workload, **options
    )
    async with asyncio.timeout(BUILD_TIMEOUT) as start_timeout, deployment.run_nodes(), workload as recorder:
        start_timeout.reschedule(None)
        await wait_for_recovery(deployment)
        recorder.append_operation(Operation("start", 0, "", read_time(), result={}))
        await inject_steps(deployment, steps, recorder, random.Random(seed))
        if config.log.archive:
            await wait_for_status(deployment, deployment.endpoints, _has_archived_events)
        for node in deployment.nodes:
            recorder.append_operation(Operation("node_exits", node.name, "", 0, result={"times": node.exit_times}))
        async with contextlib.AsyncExitStack() as restarts:  # Without aggregates, the last build reads the whole log.
            for worker in deployment.get_nodes("worker"):
                await restarts.enter_async_context(erase_disk(worker, None))
