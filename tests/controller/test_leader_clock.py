"""A controller that reaches etcd through one storage node, but no majority of their clocks."""

import asyncio
import contextlib
from unittest.mock import AsyncMock, Mock

import pytest

from coengage.core.errors import UnavailableError
from coengage.etcd.client import Delete
from coengage.publication.store import LEADER_KEY
from coengage.roles.controller import node, switch_driver
from coengage.roles.controller.leadership import LeadershipLostError, acquire_leadership
from coengage.transport.files.client import FileClient
from coengage.transport.hedging import PeerError
from tests.support.publication_cluster import PublicationCluster, cancel_task, create_node_config

read_without_majority = AsyncMock(side_effect=UnavailableError("no majority"))


async def test_controller_without_the_clock_does_not_campaign(etcd):
    with pytest.raises(UnavailableError):
        async with acquire_leadership(etcd, "controller", Mock(read_time=read_without_majority)):
            pass
    assert await etcd.get(LEADER_KEY) is None


async def test_leader_without_the_clock_resigns(etcd, monkeypatch):
    monkeypatch.setattr(switch_driver, "CLOCK_TIMEOUT", 0.5)
    monkeypatch.setattr(switch_driver, "estimate_cut_times", read_without_majority)
    async with acquire_leadership(etcd, "controller") as leadership, asyncio.timeout(60):
        with pytest.raises(LeadershipLostError, match="cluster clock"):
            await switch_driver.SwitchDriver(leadership, Mock(), AsyncMock()).run()


@pytest.mark.parametrize("fails_after_election", [False, True])
async def test_healthy_controller_leads_instead(
    etcd_config, etcd, tmp_path, first_port, monkeypatch, fails_after_election
):
    """Runs controller nodes with real clocks. The partitioned one is alone until it has given up once."""

    async def read_storage_clock(client, address):
        if client._own_address == partitioned.node.address and (leader_names or not fails_after_election):
            raise PeerError(f"{address} is unreachable")
        return await original_read_clock(client, address)

    async def record_term(config, *arguments):
        leader_names.append(config.node.name)
        if config is healthy:
            has_healthy_leader.set()
            await asyncio.Future()
        await original_run_term(config, *arguments)

    def record_warning(*_, **__):
        if leader_names or not fails_after_election:
            has_given_up.set()

    original_read_clock, original_run_term = FileClient.read_clock, node._run_term
    leader_names, has_given_up, has_healthy_leader = [], asyncio.Event(), asyncio.Event()
    partitioned = create_node_config(etcd_config, tmp_path, "partitioned", first_port + 10)
    healthy = create_node_config(etcd_config, tmp_path, "healthy", first_port + 20)
    monkeypatch.setattr(FileClient, "read_clock", read_storage_clock)
    monkeypatch.setattr(node, "_run_term", record_term)
    monkeypatch.setattr(node, "logger", Mock(warning=record_warning))
    monkeypatch.setattr(node, "start_scheduler", lambda *_: contextlib.nullcontext(Mock()))
    monkeypatch.setattr(switch_driver, "CLOCK_TIMEOUT", 0.5)
    async with PublicationCluster(etcd_config, etcd, tmp_path, first_port) as cluster:
        cluster.start_server("server")
        await cluster.publish_graph("graph", shard_count=1)
        await cancel_task(cluster.controller_task)
        await etcd.txn([], [Delete(LEADER_KEY)])
        async with asyncio.timeout(120):
            for config, event in (partitioned, has_given_up), (healthy, has_healthy_leader):
                config.node.data_directory.mkdir()
                cluster.push_async_callback(cancel_task, asyncio.create_task(node.run_node(config)))
                await event.wait()
    assert leader_names == ["partitioned"] * fails_after_election + ["healthy"]
