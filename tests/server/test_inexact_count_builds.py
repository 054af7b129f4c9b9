"""A deletion that leaves an inexact trending count makes each server request a build."""

import pytest

from coengage.log.tail.tailer import LogChunk
from tests.server.test_live_feed import SECOND_SHARD_USERS, cluster, create_chunk  # noqa: F401
from tests.server.test_live_memory import list_requests, set_memory  # noqa: F401
from tests.support.live_events import NOW_MS, create_deletions


async def test_inexact_count_requests_a_build_on_all_shards(cluster, set_memory):  # noqa: F811
    servers, (last_id, *user_ids) = [await cluster.start_server(shard) for shard in range(2)], SECOND_SHARD_USERS
    steps = [
        (create_chunk(["trend"], 1, SECOND_SHARD_USERS), False),
        (LogChunk(deletions=create_deletions(user_ids, 2)), True),
        (LogChunk(deletions=create_deletions([last_id], 3)), False),
    ]
    for offset, (chunk, is_inexact) in enumerate(steps, 1):
        await servers[1].apply_log([chunk], offset)
        await servers[0].wait_for_streams(offset)
        for server in servers:
            assert ("inexact trending counts: item_count=1" in ";".join(server.feed.list_degradations())) == is_inexact
            assert await list_requests(server) == ["build"] * is_inexact


async def test_flag_ends_when_the_error_has_decayed(cluster):  # noqa: F811
    server = await cluster.start_server(1)
    await server.apply_log([create_chunk(["trend"], 1, SECOND_SHARD_USERS)], 1)
    await server.apply_log([LogChunk(deletions=create_deletions(SECOND_SHARD_USERS[1:], 2))], 2)
    assert server.feed.has_inexact_removal()
    server.now_ms += 365 * 86_400_000
    await server.apply_log([], 2)
    assert not server.feed.has_inexact_removal()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="removal5-2: a delay counts as a clock difference")
async def test_deletion_reverts_the_events_of_a_delayed_frame(cluster):  # noqa: F811
    sender, receiver = await cluster.start_server(1), await cluster.start_server(0)
    receiver.feed.pause()
    writer, log, user_ids = receiver.feed._writer, sender.feed._writer.activity_log, SECOND_SHARD_USERS
    await sender.apply_log([create_chunk(["trend"], 1, user_ids), create_chunk(["reference"], 2, user_ids[:100])], 2)
    sender.now_ms = receiver.now_ms = NOW_MS + 50_000
    for offset in range(2):
        writer.apply_frame(log.read_frame(offset), receiver.now_ms)
    await sender.apply_log([LogChunk(deletions=create_deletions(user_ids[100:], 3))], 3)
    writer.apply_frame(log.read_frame(2), receiver.now_ms)
    response = receiver.recommend(count=1000)
    scores = dict(zip(response["items"], response["scores"], strict=True))
    assert receiver.feed.has_inexact_removal() or scores["reference"] == pytest.approx(scores["trend"], rel=0.25)
