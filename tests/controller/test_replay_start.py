"""A server must not be ready for a pending version without the live events of the other shards."""

from coengage.publication.store import SnapshotReader
from tests.controller.test_publication import cluster, start_servers, wait_for_version  # noqa: F401
from tests.support.waiting import wait_until_async


async def test_replay_of_a_pending_version_has_a_route_to_every_shard(cluster):  # noqa: F811
    servers = fast, slow = await start_servers(cluster, ["fast", "slow"])
    load_version, replay_routes = slow.host.load, []

    async def load_after_peer(version, *arguments):
        async def is_peer_mapped():
            reports = (await SnapshotReader(cluster.etcd, timeout=30).read_snapshot()).reports.values()
            return any((state := report.load_states.get(version)) and state.phase != "loading" for report in reports)

        await wait_until_async(is_peer_mapped, "the other shard's image")
        await load_version(version, *arguments)

    async def record_routes(version):
        replay_routes.extend(fast.host.routes.get(version, ()))

    slow.host.load, fast.host.replay = load_after_peer, record_routes
    await wait_for_version(servers, await cluster.publish_graph("second"))
    assert [len(route.mapped) for route in replay_routes] == [1, 1]
