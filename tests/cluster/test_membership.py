import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from coengage.cli.node_files import override_config
from coengage.core.errors import InvalidInputError
from coengage.core.tasks import cancel_tasks
from coengage.etcd.client import EtcdClient
from coengage.etcd.membership import (
    NODES_PREFIX,
    Registration,
    leave_cluster,
    probe_unconfirmed_nodes,
    read_members,
    remove_node,
)
from coengage.roles.controller.graph_file_monitor import GraphFileMonitor
from coengage.transport.files.service import FileService
from coengage.transport.peer_transport import PeerTransport
from tests.support.cluster_storage import StorageCluster
from tests.support.waiting import wait_until_async


async def register_node(etcd, config, role="worker", **options):
    registration = Registration(etcd, config, role, **options)
    task = asyncio.create_task(registration.run())
    await asyncio.wait_for(registration.is_registered.wait(), 60)
    return task


async def read_addresses(etcd):
    return tuple([node.address for node in nodes] for nodes in (await read_members(etcd))[:2])


async def test_failed_node_is_down_until_it_returns_leaves_or_is_removed(etcd, etcd_config):
    name, address = etcd_config.node.name, etcd_config.node.address
    for unlist_node in (lambda: leave_cluster(etcd_config), lambda: remove_node(etcd, name)):
        await cancel_tasks(await register_node(etcd, etcd_config))
        task = await register_node(etcd, etcd_config)
        assert await read_addresses(etcd) == ([address], [])
        with pytest.raises(InvalidInputError, match="is running"):
            await remove_node(etcd, name)
        await cancel_tasks(task)
        assert await read_addresses(etcd) == ([], [address])
        await unlist_node()
        assert await read_addresses(etcd) == ([], [])
    assert not await remove_node(etcd, name)
    await cancel_tasks(await register_node(etcd, etcd_config, "storage"))
    with pytest.raises(InvalidInputError, match="is a storage node"):
        await remove_node(etcd, name)


async def test_erasure_waits_for_a_departed_node_until_it_returns_or_is_removed(etcd, etcd_config):
    files = Mock(list_files=AsyncMock(return_value=[]))
    monitor = GraphFileMonitor(etcd, files, lambda: [Mock(log_offset=2, build_id="new")])
    for _ in range(2):
        await cancel_tasks(await register_node(etcd, etcd_config))
        assert not await monitor.has_graphs_before(1)
        await leave_cluster(etcd_config)
        assert await monitor.has_graphs_before(1)
    assert await remove_node(etcd, etcd_config.node.name)
    assert not await monitor.has_graphs_before(1)


async def test_duplicate_name_is_refused_and_leaves_the_original_registered(etcd, etcd_config):
    original = await register_node(etcd, etcd_config)
    duplicate_config = override_config(etcd_config, node={"port": 1})
    duplicate = Registration(etcd, duplicate_config, "server", ttl_seconds=1)
    with pytest.raises(InvalidInputError, match=f"in use by the running worker at {etcd_config.node.address}"):
        await duplicate.run()
    await leave_cluster(duplicate_config)
    assert not duplicate.is_registered.is_set()
    assert await read_addresses(etcd) == ([etcd_config.node.address], [])
    await cancel_tasks(original)


async def test_name_of_a_crashed_node_is_free_at_its_address_or_after_its_lease(etcd, etcd_config):
    task = await register_node(etcd, etcd_config)
    item = await etcd.get(NODES_PREFIX + etcd_config.node.name)
    for config, ttl_seconds in (etcd_config, 3600), (override_config(etcd_config, node={"port": 1}), 2):
        await cancel_tasks(task)
        await etcd.put(item.key, item.value, lease=await etcd.grant_lease(ttl_seconds))
        task = await register_node(etcd, config)
        assert await read_addresses(etcd) == ([config.node.address], [])
    await cancel_tasks(task)


async def test_fault_is_reported_until_it_ends(etcd, etcd_config):
    async def is_reported():
        return [node.fault for node in (await read_members(etcd)).live] == faults[-1:]

    faults = [None]
    task = await register_node(etcd, etcd_config, get_fault=lambda: faults[-1], ttl_seconds=2)
    for fault in ("disk is full", None):
        faults.append(fault)
        await wait_until_async(is_reported, f"{fault=}")
    await cancel_tasks(task)


async def test_late_attempt_of_a_grant_does_not_recreate_an_ended_lease(etcd, monkeypatch):
    def delay_first_grant(url, **options):
        if url.endswith("lease/grant") and not delayed_requests:
            delayed_requests.append((url, options))
            raise ConnectionResetError
        return post(url, **options)

    delayed_requests, post = [], etcd._session.post
    monkeypatch.setattr(etcd._session, "post", delay_first_grant)
    lease_id = await etcd.grant_lease(600)
    assert await etcd.renew_lease(lease_id)
    await etcd.revoke_lease(lease_id)
    ((url, options),) = delayed_requests
    async with post(url, **options) as response:
        assert response.ok
    assert not await etcd.renew_lease(lease_id)


async def test_only_a_silent_node_is_down_after_an_election_although_both_leases_remain(tmp_path, first_port):
    async def list_names():
        members = await probe_unconfirmed_nodes(await read_members(etcd), PeerTransport(cluster.config))
        return [[node.name for node in nodes if node.role == "worker"] for nodes in members[:2]]

    async def has_confirmed():
        return "running" not in [node.name for node in (await read_members(etcd)).unconfirmed]

    with StorageCluster(tmp_path, 1) as cluster:
        silent, running = (
            override_config(cluster.config, node={"name": name, "port": first_port + index})
            for index, name in enumerate(["silent", "running"])
        )
        async with EtcdClient(cluster.config) as etcd, FileService(running, tmp_path / "files"):
            for config in silent, running:  # Neither renews its lease.
                task = await register_node(etcd, config)
                item = await etcd.get(NODES_PREFIX + config.node.name)
                await cancel_tasks(task)
                await etcd.put(item.key, item.value, lease=await etcd.grant_lease(3600))
            assert await list_names() == [["running", "silent"], []]
            cluster.restart_nodes([0])
            await etcd.get(NODES_PREFIX, timeout=90)
            assert await list_names() == [["running"], ["silent"]]
            task = await register_node(etcd, running)
            cluster.restart_nodes([0])
            await etcd.get(NODES_PREFIX, timeout=90)
            await wait_until_async(has_confirmed, "a renewal in the new term")
            await cancel_tasks(task)
