"""Faults that restart several nodes in a particular order. Each is a context manager of one of those nodes."""

import asyncio
import contextlib
import math

import aiohttp

from coengage.roles.storage.etcd_disk import EtcdDisk
from tests.faults.dataset import HISTORY_WINDOW, STALE_AFTER
from tests.faults.process_faults import erase_disk, kill_node, pause_node, restore_snapshot, save_snapshot
from tests.faults.scenario import (
    RECOVERY_TIMEOUT,
    read_json,
    wait_for_json,
    wait_for_members,
    wait_for_replicated_log,
    wait_for_status,
)
from tests.faults.workload import create_session
from tests.support.cluster import run_cli

_LAG_SECONDS = 6
_ABSENCE_SECONDS = 40
_START_SECONDS = 10


@contextlib.asynccontextmanager
async def restart_from_old_majority(node, generator):
    """Restart all nodes, `node` with an old disk. The only storage node that has the last writes starts late."""
    deployment = node.deployment
    lagging_node, absent_node = generator.sample(_get_other_storage_nodes(node), 2)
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


def _get_other_storage_nodes(node):
    return [peer for peer in node.deployment.get_nodes("storage") if peer != node]


@contextlib.asynccontextmanager
async def restart_after_exclusion(node, generator):
    """While `node` is excluded, the other storage nodes must resume after a restart without an operator."""
    peers = _get_other_storage_nodes(node)
    async with generator.choice([kill_node, pause_node])(node, generator), asyncio.timeout(RECOVERY_TIMEOUT):
        while not any(EtcdDisk(peer.config).record.excluded for peer in peers):
            await asyncio.sleep(0.1)
        async with contextlib.AsyncExitStack() as restarts:
            for peer in generator.sample(peers, generator.randint(1, len(peers))):
                await restarts.enter_async_context(kill_node(peer, generator))
        await wait_for_members(peers)
        yield


@contextlib.asynccontextmanager
async def recover_without_node(node, generator):
    """All storage nodes crash, and an operator gives up `node`. The other disks are intact, so no write may be lost."""
    peers = _get_other_storage_nodes(node)
    async with kill_node(node, generator), asyncio.timeout(RECOVERY_TIMEOUT):
        async with contextlib.AsyncExitStack() as restarts:
            for peer in peers:
                await restarts.enter_async_context(kill_node(peer, generator))
        arguments = "recover", "--without", node.name, "--config", node.config_path
        while (await asyncio.to_thread(run_cli, *arguments)).returncode:
            await asyncio.sleep(1)
        await wait_for_members(peers)
        yield


@contextlib.asynccontextmanager
async def replace_disks_in_turn(node, generator):
    """Erase each storage disk as soon as the status shows the condition of docs/operations.md for the previous one."""
    for peer in (node, *_get_other_storage_nodes(node)):
        async with erase_disk(peer, generator):
            pass
        await wait_for_replicated_log(node.deployment)
    yield


STORAGE_GROUP_FAULTS = (restart_from_old_majority, restart_after_exclusion, recover_without_node, replace_disks_in_turn)


@contextlib.asynccontextmanager
async def start_server_alone(node, generator):
    async with contextlib.AsyncExitStack() as restarts:
        async with kill_node(node, generator):
            for peer in node.deployment.get_nodes("server"):
                if peer != node:
                    await restarts.enter_async_context(kill_node(peer, generator))
        await asyncio.sleep(_START_SECONDS)
        yield


@contextlib.asynccontextmanager
async def _pause_controllers(deployment, generator):
    async with contextlib.AsyncExitStack() as pauses:
        for controller in deployment.get_nodes("controller"):
            await pauses.enter_async_context(pause_node(controller, generator))
        yield


@contextlib.asynccontextmanager
async def start_server_without_controllers(node, generator):
    """Like `start_server_alone`, but the dead servers' reports stay, so only `node` can notice their absence."""
    deployment = node.deployment
    endpoint = deployment.endpoints[deployment.get_nodes("server").index(node)]
    async with _pause_controllers(deployment, generator), start_server_alone(node, generator):
        await wait_for_json(deployment, [f"{endpoint}/healthz"], lambda _: True)
        yield


async def _wait_for_fresh_graph(deployment, max_age):
    """Wait for a status with a new graph that is younger than `max_age` seconds, and return it."""
    log_offset = (await wait_for_status(deployment, deployment.endpoints, bool))["log_offset"]

    def is_fresh(status):
        return status["log_offset"] > log_offset and status["graph_age_seconds"] < max_age

    return await wait_for_status(deployment, deployment.endpoints, is_fresh)


@contextlib.asynccontextmanager
async def stop_builds_after_switch(node, generator):
    """Make a graph whose age clients can bound pass stale_after while all servers answer."""
    await _wait_for_fresh_graph(node.deployment, STALE_AFTER - 1)
    async with _pause_controllers(node.deployment, generator):
        yield


@contextlib.asynccontextmanager
async def wait_for_windowed_cuts(node, _generator):
    """Wait for a cut whose window starts after the first writes and well before the previous cut."""
    await asyncio.sleep(HISTORY_WINDOW)
    previous_time, cut_time = -math.inf, 0
    while cut_time - previous_time > HISTORY_WINDOW * 0.8:
        status = await _wait_for_fresh_graph(node.deployment, math.inf)
        previous_time, cut_time = cut_time, status["time"] - status["graph_age_seconds"]
    yield


async def _read_slots(deployment):
    """Return the current version, and each server's range of slots in that version."""
    async with asyncio.timeout(RECOVERY_TIMEOUT), create_session(deployment.api_key) as session:
        status_url = f"{deployment.endpoints[0]}/v1/status"
        while True:
            with contextlib.suppress(aiohttp.ClientError, TimeoutError):
                version = (await read_json(session, status_url))["version"]
                slots = [(await read_json(session, f"{url}/readyz"))["slots"] for url in deployment.endpoints]
                if (await read_json(session, status_url))["version"] == version:
                    return version, dict(zip(deployment.get_nodes("server"), slots, strict=True))
            await asyncio.sleep(0.1)


@contextlib.asynccontextmanager
async def kill_shard(node, generator):
    version, slots = await _read_slots(node.deployment)
    async with contextlib.AsyncExitStack() as restarts:
        for peer in slots:
            if slots[peer] == slots[node]:
                await restarts.enter_async_context(kill_node(peer, generator))
        endpoints = zip(slots, node.deployment.endpoints, strict=True)
        remaining_endpoints = [endpoint for peer, endpoint in endpoints if slots[peer] != slots[node]]
        yield {"version": version, "lost_slots": slots[node], "remaining_endpoints": remaining_endpoints}


@contextlib.asynccontextmanager
async def stop_shard(node, _generator):
    """Send SIGTERM to all replicas of a shard at once. They must hand it over."""
    _, slots = await _read_slots(node.deployment)
    replicas = [peer for peer in slots if slots[peer] == slots[node]]
    await asyncio.gather(*(replica.terminate_process() for replica in replicas))
    yield
    for replica in replicas:
        replica.start_process()


SERVER_GROUP_FAULTS = (start_server_alone, kill_shard)
