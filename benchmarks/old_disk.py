"""A whole cluster restarts with one old storage disk, while the only other holder of its last writes is absent."""

import argparse
import asyncio
import contextlib
import shutil
import signal
import tempfile
import time
from pathlib import Path

import httpx

from coengage import AsyncClient
from coengage.core.errors import UnavailableError
from coengage.etcd.client import EtcdClient
from tests.faults.deployment import Deployment
from tests.support.ports import reserve_ports
from tests.support.waiting import wait_until_async

SCENARIOS = {
    "witness": "the servers restart in time, so the cluster waits for the absent node",
    "killed": "the servers restart late, so the cluster continues and later salvages",
    "paused": "the same, but the absent node and the servers are only paused",
}
USER_COUNT = 100


async def send_events(client, phase):
    events = [
        {"user_id": f"user-{index}", "item_id": f"{phase}-{index % 7}", "timestamp": 1_700_000_000}
        for index in range(USER_COUNT)
    ]
    with contextlib.suppress(UnavailableError):
        return await client.send_events(events)
    return None


def stop_nodes(nodes, is_pause=False):
    for node in nodes:
        node.send_signal(signal.SIGSTOP) if is_pause else node.kill_process()


def start_nodes(nodes):
    for node in nodes:
        node.send_signal(signal.SIGCONT) if node.process else node.start_process()


async def read_version(deployment, min_version=None):
    """Return the version of a plain response, or None if there is none."""
    parameters = {"user_id": "user-9"} | ({"min_version": min_version} if min_version else {})
    async with httpx.AsyncClient(headers={"Authorization": f"Bearer {deployment.api_key}"}, trust_env=False) as http:
        with contextlib.suppress(httpx.TransportError):
            response = await http.get(f"{deployment.endpoints[0]}/v1/recommendations", params=parameters)
            return response.json().get("version")
    return None


async def run_scenario(deployment, client, scenario):
    old_node, absent_node, lagging_node = deployment.get_nodes("storage")
    other_nodes = [node for node in deployment.nodes if node.role != "storage"]
    snapshot_directory = old_node.data_directory.with_suffix(".old")
    await wait_until_async(lambda: send_events(client, "shared"), "the first acknowledgement", 300)
    await client.build()
    stop_nodes([old_node, lagging_node])
    shutil.copytree(old_node.data_directory, snapshot_directory, symlinks=True)
    start_nodes([old_node])
    async with EtcdClient(old_node.config) as etcd:
        for _ in range(2500):  # Makes etcd write snapshots and a second log file.
            await etcd.put("/filler", bytes(30_000), timeout=60)
    await client.delete_users(["user-0"])
    assert await send_events(client, "lost")
    for _ in range(4):
        await client.build()
    seen_version = await wait_until_async(lambda: read_version(deployment), "a response")
    await client.delete_users(["user-1"])
    stop_nodes([absent_node, *other_nodes], is_pause=scenario == "paused")
    stop_nodes([old_node])
    shutil.rmtree(old_node.data_directory)
    snapshot_directory.rename(old_node.data_directory)
    start_nodes([old_node, lagging_node, *(other_nodes if scenario == "witness" else ())])
    async with EtcdClient(old_node.config) as etcd:
        with contextlib.suppress(UnavailableError):
            await etcd.get("/", timeout=45)
    start_nodes(other_nodes)
    if scenario == "witness":
        assert await read_version(deployment) is None
        start_nodes([absent_node])
    await asyncio.sleep(10)
    await client.delete_users(["user-2"])
    assert await send_events(client, "later")
    start_nodes([absent_node])
    return_time = time.monotonic()
    version = await wait_until_async(lambda: read_version(deployment, seen_version), f"version {seen_version}")
    print(f"{scenario}: {seen_version=}, {version=} after {time.monotonic() - return_time:.1f} s")
    await asyncio.sleep(5)
    event_count, expected_count = (await client.build())["event_count"], 3 * USER_COUNT - (1 + 2 + 2)
    print(f"{scenario}: {event_count=}, {expected_count=}, restarted nodes: {deployment.restarted_names}")
    assert event_count == expected_count


async def run_cluster(directory, scenario):
    counts = {"storage": 3, "controllers": 1, "servers": 2, "workers": 1}
    with reserve_ports() as port:
        deployment = Deployment(directory, {role: ["127.0.0.1"] * count for role, count in counts.items()}, port)
        async with (
            deployment.run_nodes(),
            AsyncClient(deployment.endpoints, api_key=deployment.api_key, timeout=120) as client,
        ):
            await run_scenario(deployment, client, scenario)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS, help="; ".join(map(": ".join, SCENARIOS.items())))
    scenario, directory = parser.parse_args().scenario, Path(tempfile.mkdtemp(prefix="old-disk-"))
    print(f"A failure leaves the nodes' logs in {directory}")
    asyncio.run(run_cluster(directory, scenario))
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
