"""A deletion that leaves an inexact trending count makes each server request a build."""

import pytest

from coengage.log.tail.subscription import LogChunk
from coengage.roles.server.feed.activity_streams import ActivitySender, ActivityStream
from tests.server.test_live_feed import SECOND_SHARD_USERS, cluster, create_chunk  # noqa: F401
from tests.server.test_live_memory import requests_build
from tests.support.live_events import NOW_MS, create_deletions


async def test_inexact_count_requests_a_build_on_all_shards(cluster):  # noqa: F811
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
            assert await requests_build(server) == is_inexact


async def test_flag_ends_when_the_error_has_decayed(cluster):  # noqa: F811
    server = await cluster.start_server(1)
    await server.apply_log([create_chunk(["trend"], 1, SECOND_SHARD_USERS)], 1)
    await server.apply_log([LogChunk(deletions=create_deletions(SECOND_SHARD_USERS[1:], 2))], 2)
    assert server.feed.has_inexact_removal()
    server.now_ms += 365 * 86_400_000
    await server.apply_log([], 2)
    assert not server.feed.has_inexact_removal()


@pytest.mark.parametrize("skew_ms", [-3_600_000, 0, 3_600_000])
@pytest.mark.parametrize("delayed_offset", [2, 3], ids=["events", "deletion"])
async def test_deletion_reverts_the_events_of_a_delayed_frame(cluster, monkeypatch, delayed_offset, skew_ms):  # noqa: F811
    monkeypatch.setattr(ActivityStream, "leave_replica", lambda *_: None)
    sender, receiver = await cluster.start_server(1), await cluster.start_server(0, NOW_MS + skew_ms)
    steps = [
        [create_chunk(["reference"], 1, SECOND_SHARD_USERS[:100])],
        [create_chunk(["trend"], 2, SECOND_SHARD_USERS)],
        [LogChunk(deletions=create_deletions(SECOND_SHARD_USERS[100:], 3))],
    ]
    for offset, chunks in enumerate(steps, 1):
        delay_ms = 50_000 * (offset == delayed_offset)
        receiver.now_ms += delay_ms
        await sender.apply_log(chunks, offset)
        await receiver.wait_for_streams(offset)
        sender.now_ms += delay_ms
    response = receiver.recommend(count=1000)
    scores = dict(zip(response["items"], response["scores"], strict=True))
    assert scores["trend"] == pytest.approx(scores["reference"], rel=0.05)
    assert not receiver.feed.has_inexact_removal()


async def test_delayed_handshake_does_not_shift_the_times(cluster, monkeypatch):  # noqa: F811
    async def send_after_delay(*arguments):
        sender.now_ms = receiver.now_ms = NOW_MS + 50_000
        await send_frames(*arguments)

    send_frames, sender = ActivitySender.send_frames, await cluster.start_server(1)
    monkeypatch.setattr(ActivitySender, "send_frames", send_after_delay)
    await sender.apply_log([create_chunk(["trend"], 1, SECOND_SHARD_USERS)], 1)
    receiver = await cluster.start_server(0)
    await receiver.wait_for_streams(1)
    assert [stream._clock_difference for stream in receiver.feed.exchange._streams] == [0]
