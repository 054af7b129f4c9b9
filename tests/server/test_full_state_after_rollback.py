"""A full live state ends a rollback only for the events that follow the rolled-back graph."""

import pytest

from coengage.retrieval.requests import U2I2I
from coengage.roles.server.versions.build_requests import check_live_state
from tests.controller.test_build_triggers import create_scheduler, list_started_builds
from tests.server.test_live_feed import SECOND_SHARD_USERS, cluster, create_chunk  # noqa: F401

# ruff: noqa: F811


@pytest.mark.parametrize(
    ("rolled_back_count", "later_count", "is_full", "is_built"),
    [(0, 800, False, False), (0, 1100, True, True), (1100, 300, True, False), (1100, 600, True, True)],
)
async def test_only_later_events_end_a_rollback(etcd, cluster, rolled_back_count, later_count, is_full, is_built):
    """About 1,000 of these events fit. The rolled-back graph has read the log up to offset 2."""
    scheduler, server = await create_scheduler(etcd, is_rolled_back=True), await cluster.start_server(1)
    server.feed._loaded.live_bytes = 120_000
    for start in range(0, rolled_back_count + later_count, 100):
        offset = 2 if start < rolled_back_count else 3
        await server.apply_log([create_chunk(["seed"], offset, SECOND_SHARD_USERS[start : start + 100])], offset)
    assert server.feed.has_dropped_rows() == is_full
    await check_live_state(etcd, 3, server.feed)
    assert await list_started_builds(scheduler) == [("server request", 0)] * is_built


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="limits1-4: the rolled-back events fill the live memory")
async def test_event_after_a_rollback_is_served_or_causes_a_build(etcd, cluster):
    scheduler, server = await create_scheduler(etcd, is_rolled_back=True), await cluster.start_server(1)
    server.feed._loaded.live_bytes = 120_000
    await server.apply_log([create_chunk(["seed"], 2, SECOND_SHARD_USERS[:1100])], 2)
    await server.apply_log([create_chunk(["seed"], 3, SECOND_SHARD_USERS[1100:1101])], 3)
    await check_live_state(etcd, 3, server.feed)
    item_ids = server.recommend(SECOND_SHARD_USERS[1100], sources=U2I2I)["items"]
    assert item_ids or await list_started_builds(scheduler)
