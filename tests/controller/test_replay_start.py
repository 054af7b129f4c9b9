"""A server must not be ready for a pending version without the live events of the other shards."""

import asyncio

from coengage.publication import switch
from coengage.publication.store import SnapshotReader
from tests.controller.test_publication import cluster, start_servers, wait_for_version  # noqa: F401
from tests.support.waiting import wait_until_async


async def test_replay_needs_no_peer_but_readiness_needs_a_route_to_every_shard(cluster):  # noqa: F811
    servers = fast, slow = await start_servers(cluster, ["fast", "slow"])
    load_version, has_replayed, final_routes = slow.host.load, asyncio.Event(), []

    async def load_after_peers_replay(version, *arguments):
        await has_replayed.wait()
        await load_version(version, *arguments)

    async def record_replay(_):
        has_replayed.set()

    async def record_routes(version):
        final_routes.extend(fast.host.routes.get(version, ()))

    slow.host.load = load_after_peers_replay
    fast.host.replay, fast.host.wait_until_current = record_replay, record_routes
    await wait_for_version(servers, await cluster.publish_graph("second"))
    assert len(final_routes[slow.host.shards[2]].mapped) == 1


async def test_wait_for_a_slow_shard_does_not_prolong_an_earlier_load_error(cluster, monkeypatch):  # noqa: F811
    monkeypatch.setattr(switch, "REJECTION_TIMEOUT", 600)
    servers = fast, slow = await start_servers(cluster, ["fast", "slow"])
    load_fast, load_slow = fast.host.load, slow.host.load
    errors, is_load_allowed = [OSError("transient")], asyncio.Event()

    async def load_after_error(*arguments):
        if errors:
            raise errors.pop()
        await load_fast(*arguments)

    async def load_when_allowed(*arguments):
        await is_load_allowed.wait()
        await load_slow(*arguments)

    async def is_mapped_without_error():
        reports = (await SnapshotReader(cluster.etcd, timeout=30).read_snapshot()).reports.values()
        states = [report.load_states.get(2) for report in reports]
        return any(state and state.phase == "mapped" and not state.error for state in states)

    fast.host.load, slow.host.load = load_after_error, load_when_allowed
    publication = asyncio.create_task(cluster.publish_graph("second"))
    await wait_until_async(is_mapped_without_error, "a mapped shard without an error, which would reject the version")
    is_load_allowed.set()
    await wait_for_version(servers, await publication)
    assert not errors
