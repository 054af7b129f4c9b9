"""The version that a retraction causes."""

import asyncio

from coengage.log.metadata.catalog import NEWEST_RETRACTION_KEY
from coengage.publication.commands import roll_back
from coengage.publication.records import RollbackRequest
from coengage.publication.store import ROLLBACK_REQUEST_KEY, encode_record
from tests.support.publication_cluster import PublicationCluster


async def test_retraction_republishes_the_graph_and_keeps_a_pending_rollback(etcd_config, etcd, tmp_path, first_port):
    async def wait_for_request(version):
        expected_value = encode_record(RollbackRequest(version))
        while (item := await etcd.get(ROLLBACK_REQUEST_KEY)) is None or item.value != expected_value:
            assert not rollback.done()
            await asyncio.sleep(0.05)

    async with PublicationCluster(etcd_config, etcd, tmp_path, first_port) as cluster, asyncio.timeout(300):
        cluster.start_server("server")
        for build_id in "previous", "current":
            version = await cluster.publish_graph(build_id, shard_count=1)
        rollback = asyncio.create_task(roll_back(etcd, lambda request: etcd.put(request.key, request.value)))
        await wait_for_request(version)
        offset = await etcd.put(NEWEST_RETRACTION_KEY, b"")
        await cluster.loop.wait_until(lambda publication: publication.current.retraction_offset == offset)
        current, previous = cluster.loop.publication.get_records()
        assert (current.graph.build_id, previous.graph.build_id) == ("current", "previous")
        await wait_for_request(current.version)
        await cluster.loop.publish_graph(previous.graph)
        assert (await rollback).graph == previous.graph
