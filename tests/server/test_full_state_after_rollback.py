"""A full live state ends a rollback only for the events that follow the rolled-back graph."""

import pytest

from coengage.core.memory_division import LiveLimits
from coengage.retrieval.requests import U2I2I
from coengage.roles.server.versions.build_requests import check_live_state
from tests.controller.test_build_triggers import create_scheduler, list_started_builds
from tests.server.test_live_feed import GRAPH, SECOND_SHARD_USERS, cluster, create_chunk  # noqa: F401
from tests.support.live_events import NOW_MS

# ruff: noqa: F811


async def start_rolled_back_server(etcd, cluster, live_limits):
    """The rolled-back graph has read the log up to offset 2."""
    cluster.live_limits = live_limits
    return await create_scheduler(etcd, is_rolled_back=True), await cluster.start_server(1)


@pytest.mark.parametrize(
    ("rolled_back_count", "later_count", "is_built"), [(0, 6, False), (0, 9, True), (25, 6, False), (25, 9, True)]
)
async def test_only_later_events_end_a_rollback(etcd, cluster, rolled_back_count, later_count, is_built):
    """About 10 of these chunks fit in the user's ring."""
    scheduler, server = await start_rolled_back_server(etcd, cluster, LiveLimits(max_ring_bytes=2 << 20))
    for number in range(rolled_back_count + later_count):
        offset = 2 if number < rolled_back_count else 3
        chunk = create_chunk(GRAPH.items[:500], offset, SECOND_SHARD_USERS[:1], timestamp=NOW_MS - number)
        await server.apply_log([chunk], offset)
    await check_live_state(etcd, 3, server.feed)
    assert await list_started_builds(scheduler) == [("server request", 0)] * is_built


async def test_event_is_served_after_the_rolled_back_events_have_filled_the_ring(etcd, cluster):
    scheduler, server = await start_rolled_back_server(etcd, cluster, LiveLimits(max_ring_bytes=0))
    await server.apply_log([create_chunk(GRAPH.items[:20], 2, SECOND_SHARD_USERS[:1100])], 2)
    await server.apply_log([create_chunk(["seed"], 3, SECOND_SHARD_USERS[1100:1101])], 3)
    await check_live_state(etcd, 3, server.feed)
    assert server.recommend(SECOND_SHARD_USERS[0])["pool_degraded"]
    assert server.recommend(SECOND_SHARD_USERS[1100], sources=U2I2I)["items"]
    assert not await list_started_builds(scheduler)


@pytest.mark.parametrize("item_id", ["seed", "new"])
async def test_event_is_served_or_causes_a_build_after_the_rolled_back_items_have_taken_all_keys(
    etcd, cluster, item_id
):
    scheduler, server = await start_rolled_back_server(etcd, cluster, LiveLimits(4 << 20))
    await server.apply_log([create_chunk([f"{number:0256}" for number in range(5000)], 2, SECOND_SHARD_USERS[:1])], 2)
    await server.apply_log([create_chunk([item_id], 3, SECOND_SHARD_USERS[1:2])], 3)
    await check_live_state(etcd, 3, server.feed)
    is_served = bool(server.recommend(SECOND_SHARD_USERS[1], sources=U2I2I)["items"])
    assert (is_served, bool(await list_started_builds(scheduler))) == (item_id == "seed", item_id == "new")
