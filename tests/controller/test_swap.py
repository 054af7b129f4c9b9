"""A version that doesn't fit beside the current one is loaded by half of the replicas at a time, on real etcd."""

import asyncio

import pytest

from coengage.core.errors import UnavailableError
from coengage.etcd.client import Put
from coengage.live.version_size import estimate_table_bytes
from coengage.log.metadata.catalog import NEWEST_RETRACTION_KEY
from coengage.publication import switch
from coengage.publication.handover import REPORT_TIMEOUT
from coengage.publication.progress import BuildError
from tests.controller.test_publication import cluster, has_image, wait_for, wait_for_version  # noqa: F401

# ruff: noqa: F811
ONE_VERSION_BYTES = estimate_table_bytes(20, 30, 1) + (1 << 20)


def start_small_server(cluster, name):
    """The server fails the test if it maps two versions."""
    server = cluster.start_server(name, graph_bytes=ONE_VERSION_BYTES)
    load_version, server.max_version_count = server.host.load, 0

    async def load_and_count(*arguments):
        await load_version(*arguments)
        server.max_version_count = max(server.max_version_count, len(server.host.shards))

    server.host.load = load_and_count
    cluster.callback(lambda: server.max_version_count <= 1 or pytest.fail(f"{name} held two versions"))
    return server


@pytest.fixture
def start_servers(cluster, monkeypatch):
    monkeypatch.setattr(switch, "EVICTION_TIMEOUT", 100)

    async def start_and_publish(names, shard_count=1):
        servers = [start_small_server(cluster, name) for name in names]
        await wait_for_version(servers, await cluster.publish_graph("first", shard_count=shard_count))
        return servers

    return start_and_publish


def list_served_versions(servers):
    return sorted(server.shared.read().version for server in servers)


async def test_half_of_the_replicas_serve_while_the_others_swap(cluster, start_servers):
    servers = await start_servers("abcd")
    for server in servers:
        server.host.replay_allowed.clear()
    publication = asyncio.create_task(cluster.publish_graph("second", shard_count=1))
    await wait_for(lambda: sum(2 in server.host.shards for server in servers) == 2, "the first half's load")
    assert list_served_versions(servers) == [0, 0, 1, 1]
    assert sum(server.shared.read().is_between_versions for server in servers) == 2
    for server in servers:
        if 2 in server.host.shards:
            server.host.replay_allowed.set()
    await publication
    await wait_for(lambda: all(2 in server.host.shards for server in servers), "the second half's load")
    assert list_served_versions(servers) == [0, 0, 2, 2] and not has_image("first")
    for server in servers:
        server.host.replay_allowed.set()
    await wait_for_version(servers, 2)


async def test_serving_one_of_two_replicas_stops_only_after_the_other_has_swapped(cluster, start_servers):
    servers = await start_servers("ab")
    for server in servers:
        server.host.replay_allowed.clear()
    publication = asyncio.create_task(cluster.publish_graph("second", shard_count=1))
    await wait_for(lambda: any(2 in server.host.shards for server in servers), "the first half's load")
    serving, swapping = sorted(servers, key=lambda server: 2 in server.host.shards)
    handover = asyncio.create_task(serving.reconciler.hand_over_shard())
    assert not (await asyncio.wait([handover], timeout=1.2 * REPORT_TIMEOUT))[0]
    swapping.host.replay_allowed.set()
    await handover
    assert await swapping.reconciler.confirm() and swapping.shared.read().version == await publication


@pytest.mark.parametrize("names", ["a", "ab"])
async def test_retraction_and_rollback_work_with_memory_for_one_version(cluster, start_servers, names):
    servers = await start_servers(names)
    await wait_for_version(servers, await cluster.publish_graph("second", shard_count=1))
    await cluster.loop.publish_graph(cluster.loop.publication.previous.graph)
    await wait_for_version(servers, 3)
    await cluster.etcd.txn([], [Put(NEWEST_RETRACTION_KEY, b"")])
    await wait_for_version(servers, 4)
    assert cluster.loop.publication.current.graph.build_id == "first"


async def test_shard_count_changes_with_memory_for_one_version(cluster, start_servers):
    servers = await start_servers("abcd")
    for shard_count in (2, 4, 1):
        await wait_for_version(servers, await cluster.publish_graph(f"with-{shard_count}", shard_count=shard_count))


async def test_failing_version_is_rejected_before_the_second_half_unloads(cluster, start_servers):
    servers = await start_servers("ab")
    replayed_names = set()
    for name, server in zip("ab", servers, strict=True):

        async def replay_first_version(version, name=name):
            if version > 1:
                replayed_names.add(name)
                raise UnavailableError("injected failure")

        server.host.replay = replay_first_version
    with pytest.raises(BuildError, match="injected failure"):
        await cluster.publish_graph("second", shard_count=1)
    await wait_for_version(servers, 1)
    assert len(replayed_names) == 1


async def test_only_the_server_that_lacks_memory_leaves_service(cluster, start_servers):
    large_servers = [cluster.start_server(name) for name in "bc"]
    (small,) = await start_servers("a")
    await wait_for_version(large_servers, 1)
    for server in large_servers:
        server.host.replay_allowed.clear()
    publication = asyncio.create_task(cluster.publish_graph("second", shard_count=1))
    await wait_for(lambda: all(2 in server.host.shards for server in large_servers), "the loads beside version 1")
    assert list_served_versions(large_servers) == [1, 1]
    for server in large_servers:
        server.host.replay_allowed.set()
    await wait_for_version([small, *large_servers], await publication)


async def test_version_beyond_the_whole_graph_memory_is_rejected_with_both_sizes(cluster):
    server = cluster.start_server("a", graph_bytes=2 << 20)
    with pytest.raises(BuildError, match=r"the version needs \d+ MiB, .* leaves 2 for graphs"):
        await cluster.publish_graph("first", shard_count=1)
    assert not server.host.files
