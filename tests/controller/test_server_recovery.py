"""A server's order of loads, and its problems in the status."""

import asyncio

from coengage.core.tasks import cancel_tasks
from coengage.etcd.membership import leave_cluster, read_members
from coengage.publication.commands import read_status
from coengage.roles.server.app.health import ClusterState, list_problems
from coengage.roles.server.versions import held_versions
from tests.cluster.test_membership import register_node
from tests.controller.test_publication import cluster, start_servers, wait_for, wait_for_version  # noqa: F401
from tests.support.publication_cluster import cancel_task

# ruff: noqa: F811


async def list_node_problems(config, etcd):
    problems = list_problems(ClusterState(config, await read_status(etcd), await read_members(etcd)))
    return [problem.text.split(" ", 1)[1] for problem in problems if problem.text.startswith(f"{config.node.name} ")]


async def test_restarted_server_loads_the_current_version_first(cluster, monkeypatch):
    (server,) = await start_servers(cluster, "a", shard_count=1)
    server.host.replay_allowed.clear()
    publication = asyncio.create_task(cluster.publish_graph("second", shard_count=1))
    await wait_for(lambda: 2 in server.host.shards, "the pending version")
    await cancel_task(server.task)
    (server := cluster.start_server("a")).host.replay_allowed.clear()
    await wait_for(lambda: server.host.shards, "a load")
    await asyncio.sleep(1)
    assert server.host.shards.keys() == {1} and server.reconciler.describe_slow_load() is None
    monkeypatch.setattr(held_versions, "SLOW_CURRENT_LOAD_SECONDS", 1)
    assert server.reconciler.describe_slow_load() == "has not loaded version 1 within 1 s"
    server.host.replay_allowed.set()
    await wait_for_version([server], await publication)
    assert server.reconciler.describe_slow_load() is None


async def test_server_that_keeps_crashing_before_it_has_loaded_is_a_problem(cluster, etcd, etcd_config):
    await start_servers(cluster, "a", shard_count=1)
    for expected in [], [], ["is failing: is loading again after 2 crashes"]:
        task = await register_node(etcd, etcd_config, "server")
        assert await list_node_problems(etcd_config, etcd) == expected
        await cancel_tasks(task)
    await leave_cluster(etcd_config)
    task = await register_node(etcd, etcd_config, "server", get_warning=lambda: "has a slow load")
    assert await list_node_problems(etcd_config, etcd) == ["is failing: has a slow load"]
    await cancel_tasks(task)


async def test_warning_of_a_serving_server_is_a_problem(etcd, etcd_config):
    task = await register_node(etcd, etcd_config, "server", get_warning=lambda: "sets pool_degraded: cause")
    assert await list_node_problems(etcd_config, etcd) == ["sets pool_degraded: cause"]
    await cancel_tasks(task)


async def test_worker_in_a_crash_loop_is_a_problem(etcd, etcd_config):
    for expected in [], [], [], ["has restarted after 3 crashes"]:
        task = await register_node(etcd, etcd_config, "worker")
        assert await list_node_problems(etcd_config, etcd) == expected
        await cancel_tasks(task)
