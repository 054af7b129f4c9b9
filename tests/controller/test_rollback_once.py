"""A rollback's server may be paused between its request and its read of the result."""

import asyncio

from coengage.publication.commands import roll_back
from coengage.publication.store import ROLLBACK_REQUEST_KEY
from tests.support.publication_cluster import PublicationCluster


async def test_rollback_that_was_undone_is_not_requested_again(etcd_config, etcd, tmp_path, first_port):
    async def save_and_undo(request):
        revisions.append(await etcd.put(request.key, request.value))
        for _ in range(2):
            await cluster.loop.publish_graph(cluster.loop.publication.previous.graph)

    revisions = []
    async with PublicationCluster(etcd_config, etcd, tmp_path, first_port) as cluster, asyncio.timeout(120):
        cluster.start_server("server")
        for build_id in "previous", "current":
            await cluster.publish_graph(build_id, shard_count=1)
        assert (await roll_back(etcd, save_and_undo)).graph.build_id == "previous"
        assert [(await etcd.get(ROLLBACK_REQUEST_KEY)).mod_revision] == revisions
