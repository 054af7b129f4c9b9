"""Hides and events overtake the removals of a bulk deletion."""

import asyncio
import threading

import pytest

from coengage.live import removal_backlog
from coengage.live.table_writer import TableWriter
from coengage.log.tail.subscription import LogChunk
from coengage.retrieval.requests import U2I2I
from tests.server import test_live_feed, test_user_removal
from tests.server.test_live_feed import SECOND_SHARD_USERS, create_chunk
from tests.server.test_user_removal import get_response
from tests.support.live_events import NOW_MS, create_deletions, create_hides

cluster = test_live_feed.cluster


@pytest.fixture(autouse=True)
def use_short_steps(monkeypatch):
    monkeypatch.setattr(removal_backlog, "STEP_LENGTH", 3)


async def test_hides_and_events_do_not_wait_for_removals(cluster, monkeypatch):
    sender, receiver = servers = await cluster.start_server(1), await cluster.start_server(0)
    deleted_users, other_users = SECOND_SHARD_USERS[:30], SECOND_SHARD_USERS[30:60]
    log = [
        create_chunk(["old"], 1, deleted_users),
        LogChunk(deletions=create_deletions(deleted_users, 2)),
    ]
    later_log = [create_chunk(["first", "second"], 3, deleted_users[:1]), create_chunk(["trend"], 4, other_users)]
    with monkeypatch.context() as patch:
        patch.setattr(TableWriter, "apply_deferred_step", lambda _: None)  # So the removals never end.
        for chunks, offset in (log, 2), ([LogChunk(hides=create_hides(["popular-0"])), *later_log], 4):
            await sender.apply_log(chunks, offset)
            await receiver.apply_log(chunks, offset)
        async with asyncio.timeout(120):
            while receiver.feed.exchange._streams[0].applied_offset < 4:
                await asyncio.sleep(0.01)
        for server in servers:
            items = get_response(server)["items"]
            assert "trend" in items and "old" in items and "popular-0" not in items
            assert server.loaded.is_pool_degraded() and server.feed.exchange.has_late_stream(3600)
    for server in servers:
        await server.wait_for_streams(4)
        assert "old" not in get_response(server)["items"]
        assert get_response(server, seed_items=[b"first"], sources=U2I2I)["items"] == ["second"]


@pytest.mark.parametrize("seed", range(3))
async def test_late_removals_give_the_responses_of_the_reference(cluster, monkeypatch, seed):
    """No removal of a bulk deletion is applied before the simulation's last event."""
    apply_step, create_reference = TableWriter.apply_deferred_step, test_user_removal.ReferenceEngine

    def resume_removals(*arguments):
        monkeypatch.setattr(TableWriter, "apply_deferred_step", apply_step)
        return create_reference(*arguments)

    monkeypatch.setattr(TableWriter, "apply_deferred_step", lambda _: None)
    monkeypatch.setattr(test_user_removal, "ReferenceEngine", resume_removals)
    await test_user_removal.test_responses_equal_those_of_a_log_without_the_deleted_users(cluster, seed)


async def test_backlog_drains_while_several_frames_arrive_per_step(cluster, monkeypatch):
    monkeypatch.setattr(removal_backlog, "STEP_LENGTH", 50)
    sender, receiver, users = await cluster.start_server(1), await cluster.start_server(0), SECOND_SHARD_USERS[:140]
    receiver.feed.pause()
    writer, log = receiver.feed._writer.tables, sender.feed._writer.tables.activity_log
    deletions = [users[:100], *([user_id] for user_id in users[100:])]
    await sender.apply_log([create_chunk(["old"], 1, users)], 1)
    writer.apply_frame(log.read_frame(0), NOW_MS)
    assert "old" in get_response(receiver)["items"]
    for offset, user_ids in enumerate(deletions, 2):
        await sender.apply_log([LogChunk(deletions=create_deletions(user_ids, offset))], offset)
        frame = log.read_frame(offset - 1)
        frame.clock_difference = offset % 2  # As if from two shards whose clocks differ.
        writer.apply_frame(frame, NOW_MS, may_defer=True)
        assert writer.has_deferred_removals() or offset > 2
        if offset % 2:
            writer.apply_deferred_step()
    assert not writer.has_deferred_removals()
    assert "old" not in get_response(receiver)["items"]


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="history-3: a shard lists its removals in log order")
async def test_hide_does_not_wait_until_the_removals_are_listed(cluster, monkeypatch):
    server, has_started, may_finish = await cluster.start_server(1), threading.Event(), threading.Event()
    monkeypatch.setattr(server.feed._writer, "apply_deletions", lambda _: (has_started.set(), may_finish.wait()))
    deletion = asyncio.create_task(server.apply_log([LogChunk(deletions=create_deletions(SECOND_SHARD_USERS, 1))], 1))
    try:
        assert await asyncio.to_thread(has_started.wait, 120)
        await asyncio.wait_for(server.feed.apply_chunk(LogChunk(hides=create_hides(["seed"]))), 1)
    finally:
        may_finish.set()
        await deletion
