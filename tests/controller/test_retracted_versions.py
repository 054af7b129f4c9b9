"""No version that is committed after a retraction brings its events back."""

from unittest.mock import AsyncMock

import pytest

from coengage.log.format.records import RecordType
from coengage.log.metadata.catalog import NEWEST_RETRACTION_KEY
from coengage.log.read.retractions import EventRange, Retraction, may_retract_cut
from coengage.publication.store import read_manifest
from coengage.roles.controller.switch_driver import RetractedGraphError
from tests.support.memory_log import describe_segment
from tests.support.publication_cluster import PublicationCluster


@pytest.fixture
async def cluster(etcd_config, etcd, tmp_path, first_port):
    async with PublicationCluster(etcd_config, etcd, tmp_path, first_port) as cluster:
        yield cluster


@pytest.mark.parametrize(
    ("retraction", "expected"),
    [
        (Retraction(EventRange(first_offset=2, last_offset=3), False, 11, 0), True),  # Its segment has expired.
        (Retraction(EventRange(start_time=1001), False, 11, 0), True),  # The cut's time was read before its catalog.
        (Retraction(EventRange(start_time=1002), False, 11, 0), False),
        (Retraction(EventRange(first_offset=11), False, 12, 0), False),
        (Retraction(EventRange(first_offset=2), True, 11, 0), False),
        (Retraction(EventRange(first_offset=2), False, 10, 0), False),
    ],
)
def test_only_a_later_retraction_of_its_events_affects_a_cut(retraction, expected):
    assert may_retract_cut([retraction], [describe_segment(RecordType.EVENT, 1, 1001, 9)], 10, 1000) == expected


@pytest.mark.parametrize("covers_graph", [False, True])
async def test_retraction_just_before_the_commit(cluster, etcd, covers_graph):
    async def retract_and_write(change, revision):
        if change.publication.current.graph.build_id == "new" and not offsets:
            offsets.append(await etcd.put(NEWEST_RETRACTION_KEY, b""))
        await write_change(change, revision)

    cluster.start_server("server")
    await cluster.publish_graph("old", shard_count=1)
    driver, write_change, offsets = cluster.loop, cluster.loop._write_change, []
    driver._write_change, driver._is_cut_retracted = retract_and_write, AsyncMock(return_value=covers_graph)
    graph = await cluster.store_graph("new", shard_count=1)
    if covers_graph:
        with pytest.raises(RetractedGraphError):
            await driver.publish_graph(graph)
        assert driver.publication.current.graph.build_id == "old"
    await driver.publish_graph(graph, allow_retracted=covers_graph)
    assert (driver.publication.current.graph, [driver.publication.current.retraction_offset]) == (graph, offsets)


@pytest.mark.parametrize("has_retraction", [False, True])
async def test_standby_keeps_its_live_state_only_without_a_retraction(cluster, etcd, has_retraction):
    loader = cluster.start_server("server").reconciler._loader
    loader._release_live_state = AsyncMock()
    await cluster.publish_graph("graph", shard_count=1)
    manifest = await read_manifest(etcd, "graph")
    await loader.keep_standby(standby := await loader.load_shard(manifest, 0, [], 5, 1 << 30))
    loaded = await loader.load_shard(manifest, 0, [], 5 + has_retraction, 1 << 30)
    async with loaded.resources:
        assert loaded.image_path == standby.image_path and loader._release_live_state.called == has_retraction
