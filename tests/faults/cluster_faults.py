"""Faults that restart several nodes in a particular order. Each is a context manager of one of those nodes."""

import asyncio
import contextlib

from coengage import AsyncClient
from tests.faults.forks import ABSENCE_SECONDS
from tests.faults.process_faults import erase_disk, kill_node, restore_snapshot, save_snapshot
from tests.faults.scenario import RECOVERY_TIMEOUT, wait_for_recovery
from tests.faults.workload import BUILD_TIMEOUT

_LAG_SECONDS = 6
_START_SECONDS = 10


@contextlib.asynccontextmanager
async def _restart_from_old_majority(node, generator, stop_server):
    """Restart all nodes, `node` with an old disk. The only storage node that has the last writes starts late."""
    deployment = node.deployment
    lagging_node, absent_node = generator.sample([peer for peer in deployment.get_nodes("storage") if peer != node], 2)
    await save_snapshot(node, generator)
    async with contextlib.AsyncExitStack() as late_restart:
        async with contextlib.AsyncExitStack() as restarts:
            await restarts.enter_async_context(kill_node(lagging_node, generator))
            await asyncio.sleep(_LAG_SECONDS)
            for peer in deployment.nodes:
                peer.kill_process()
            await late_restart.enter_async_context(kill_node(absent_node, generator))
            await restarts.enter_async_context(restore_snapshot(node, generator))
            for role, fault in (("server", stop_server), ("controller", kill_node), ("worker", kill_node)):
                for peer in deployment.get_nodes(role):
                    await restarts.enter_async_context(fault(peer, generator))
        await asyncio.sleep(ABSENCE_SECONDS)
        yield


def restart_from_old_majority(node, generator):
    """The servers have recorded a higher revision, so the old majority must not form a quorum."""
    return _restart_from_old_majority(node, generator, kill_node)


async def _call_client(deployment, method):
    async with (
        asyncio.timeout(BUILD_TIMEOUT),
        AsyncClient(deployment.endpoints, api_key=deployment.api_key, timeout=RECOVERY_TIMEOUT) as client,
    ):
        await method(client)


@contextlib.asynccontextmanager
async def fork_log(node, generator):
    """The servers lose their disks too, so the quorum forms. The absent node must salvage the last writes."""
    async with _restart_from_old_majority(node, generator, erase_disk):
        yield
    await wait_for_recovery(node.deployment)
    async with asyncio.timeout(RECOVERY_TIMEOUT):
        for peer in node.deployment.get_nodes("storage"):
            while any(peer.data_directory.glob("salvage/*.history")):
                await asyncio.sleep(0.1)
    # The workload may be waiting for a build request, which is not salvaged.
    await _call_client(node.deployment, AsyncClient.build)
    await asyncio.sleep(1)  # Until a server reads the publication, it answers the library from the previous version.


@contextlib.asynccontextmanager
async def fork_log_and_roll_back(node, generator):
    """Restore a graph that lacks the salvaged events, provided that the workload requests no builds."""
    async with fork_log(node, generator):
        yield
        await _call_client(node.deployment, AsyncClient.build)
    await _call_client(node.deployment, AsyncClient.rollback)


@contextlib.asynccontextmanager
async def start_server_alone(node, generator):
    async with contextlib.AsyncExitStack() as restarts:
        async with kill_node(node, generator):
            for peer in node.deployment.get_nodes("server"):
                if peer != node:
                    await restarts.enter_async_context(kill_node(peer, generator))
        await asyncio.sleep(_START_SECONDS)
        yield
