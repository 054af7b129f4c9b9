"""A version is not ready while a reachable shard's stream would degrade its responses."""

import asyncio
from pathlib import Path
from unittest.mock import AsyncMock, Mock

from coengage.config.serving import ServingConfig
from coengage.core.clock import read_clock
from coengage.log.tail.subscription import LogChunk
from coengage.roles.server.feed.impression_feed import ImpressionFeed
from coengage.roles.server.feed.table_stream import TableStream
from coengage.roles.server.versions import version_loader
from tests.server.test_live_feed import cluster  # noqa: F401
from tests.support.waiting import wait_until_async

MAX_LAG = 3600


async def test_stream_is_late_until_it_reaches_the_first_log_read(cluster):  # noqa: F811
    sender, receiver = await cluster.start_server(1), await cluster.start_server(0)

    async def has_first_frame():
        await sender.apply_log([], 1)
        return receiver.feed.exchange._streams[0].applied_offset == 1

    await receiver.apply_log([], 2)
    await wait_until_async(has_first_frame, "a frame")
    assert receiver.loaded.is_pool_degraded() and receiver.feed.exchange.has_late_stream(MAX_LAG)
    await sender.apply_log([], 2)
    await receiver.wait_for_streams(2)
    assert not receiver.feed.exchange.has_late_stream(MAX_LAG)


async def test_resumed_stream_is_not_unreachable_before_its_first_attempt(cluster, monkeypatch):  # noqa: F811
    receiver = await cluster.start_server(0)

    async def is_ready():
        return not receiver.feed.exchange.has_late_stream(MAX_LAG)

    await wait_until_async(is_ready, "an unreachable shard")
    receiver.feed.pause()
    monkeypatch.setattr(TableStream, "_follow_replica", lambda *_: asyncio.Event().wait())
    await cluster.start_server(1)
    receiver.feed.resume(1)
    await receiver.apply_log([], 1)
    await asyncio.sleep(0)
    assert receiver.feed.exchange.has_late_stream(MAX_LAG)


async def test_peer_that_has_not_started_its_replay_is_reachable(cluster, monkeypatch):  # noqa: F811
    """Servers read at different times that all shards are mapped. Responses have the flag until the stream arrives."""
    sender = await cluster.start_server(1)
    sender.feed.pause()
    monkeypatch.setattr(version_loader, "LiveFeed", lambda *_: sender.feed)
    monkeypatch.setattr(version_loader, "open_version", AsyncMock())
    monkeypatch.setattr(version_loader, "estimate_version_bytes", Mock())
    monkeypatch.setattr(version_loader, "LoadedVersion", lambda files, _: Mock(manifest=files.manifest))
    tailer = AsyncMock(subscribe=Mock())
    host = version_loader.VersionLoader(ServingConfig(), AsyncMock(), tailer, Mock(tasks=asyncio), Mock(), Mock())
    await host.load(1, Mock(shard_count=2), 1, Path("image"))
    receiver = await cluster.start_server(0)
    await receiver.apply_log([], 1)

    async def has_subscribed():
        return sender.feed.exchange._sender.subscribers or receiver.feed.exchange._streams[0].is_unreachable()

    await wait_until_async(has_subscribed, "the answer to the subscription")
    assert receiver.loaded.is_pool_degraded()
    assert receiver.feed.exchange.has_late_stream(MAX_LAG)
    sender.feed.resume(1)
    await sender.apply_log([], 1)
    await receiver.wait_for_streams(1)
    assert not receiver.feed.exchange.has_late_stream(MAX_LAG)


async def test_follower_is_flagged_until_streams_and_impressions_have_passed_an_outage(cluster):  # noqa: F811
    sender, receiver = await cluster.start_server(1), await cluster.start_server(0)
    loaded, impressions = receiver.loaded, ImpressionFeed(Mock(), Mock())
    loaded.max_lag, receiver.feed._impressions = MAX_LAG, impressions
    impressions.listeners.add(receiver.feed._publish_applied_time)

    async def has_reached(offset):
        await sender.apply_log([], offset)
        return receiver.feed.exchange._streams[0].applied_offset == offset and not receiver.feed.exchange._heads

    late_read = LogChunk(read_at=read_clock(), offset=1, copy_lag=2 * MAX_LAG)
    await impressions.apply_chunk(late_read)
    await receiver.feed.apply_chunk(late_read)
    await wait_until_async(lambda: has_reached(1), "the stream")
    await receiver.feed.apply_chunk(current_read := LogChunk(read_at=read_clock(), offset=2, copy_lag=0.1))
    assert loaded.is_lagging() and loaded.is_pool_degraded()
    await impressions.apply_chunk(current_read)
    assert not loaded.is_lagging() and loaded.is_pool_degraded()
    await wait_until_async(lambda: has_reached(2), "the stream")
    assert not loaded.is_pool_degraded()
