"""Faults that restart several nodes in a particular order. Each is a context manager of one of those nodes."""

import asyncio
import contextlib

from tests.faults.process_faults import erase_disk, kill_node, restore_snapshot, save_snapshot

_LAG_SECONDS = 6
_ABSENCE_SECONDS = 55
_START_SECONDS = 10


@contextlib.asynccontextmanager
async def restart_from_old_majority(node, generator):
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
            for role, fault in (("server", erase_disk), ("controller", kill_node), ("worker", kill_node)):
                for peer in deployment.get_nodes(role):
                    await restarts.enter_async_context(fault(peer, generator))
        await asyncio.sleep(_ABSENCE_SECONDS)
        yield


@contextlib.asynccontextmanager
async def start_server_alone(node, generator):
    async with contextlib.AsyncExitStack() as restarts:
        async with kill_node(node, generator):
            for peer in node.deployment.get_nodes("server"):
                if peer != node:
                    await restarts.enter_async_context(kill_node(peer, generator))
        await asyncio.sleep(_START_SECONDS)
        yield
