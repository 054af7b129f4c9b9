"""A backlog of large frames doesn't make a stream change its replica, which would repeat the work."""

import asyncio
import contextlib
from unittest.mock import AsyncMock, MagicMock, Mock

import aiohttp
import msgspec
import pytest

from coengage.core.clock import SteadyClock
from coengage.core.tasks import cancel_tasks
from coengage.live.activity_log import ActivityFrame
from coengage.roles.server.feed import activity_streams
from tests.server.test_live_feed import SECOND_SHARD_USERS, cluster, create_chunk  # noqa: F401
from tests.support.waiting import wait_until_async

# ruff: noqa: F811


@contextlib.asynccontextmanager
async def receive_frame(failure_count, is_last, has_dropped_events):
    """Yield a stream that has applied one frame after `failure_count` failed connections, and its socket."""

    async def generate_messages(_):
        frame = ActivityFrame(1, is_last, has_dropped_events, False, 0, 0, b"", bytearray(), b"")
        yield Mock(type=aiohttp.WSMsgType.BINARY, data=msgspec.msgpack.encode(frame))
        await asyncio.Event().wait()

    async def is_applied():
        return stream.applied_offset == 1

    socket = MagicMock(__aiter__=generate_messages, close=AsyncMock())
    session = Mock(ws_connect=AsyncMock(side_effect=[*[OSError] * failure_count, socket, socket]))
    stream = activity_streams.ActivityStream(session, 0, SteadyClock.start(), lambda: ["replica"], AsyncMock())
    task = asyncio.create_task(stream.run(1, Mock()))
    try:
        await wait_until_async(is_applied, "the frame")
        yield stream, socket
    finally:
        await cancel_tasks(task)


@pytest.mark.parametrize(
    ("failure_count", "is_last", "has_dropped_events", "expected_timeout"),
    [
        (2, True, False, 1),
        (2, False, False, 16),
        (0, True, True, 16),
        (0, False, False, 16),
    ],
)
async def test_timeout_is_short_only_while_a_complete_stream_is_current(
    monkeypatch, failure_count, is_last, has_dropped_events, expected_timeout
):
    monkeypatch.setattr(activity_streams, "read_clock", read_clock := Mock(return_value=0))
    async with receive_frame(failure_count, is_last, has_dropped_events) as (stream, socket):
        for read_clock.return_value, is_closed in (expected_timeout - 0.1, False), (expected_timeout + 0.1, True):
            stream.leave_replica(1)
            for _ in range(10):
                await asyncio.sleep(0)
            assert socket.close.called == is_closed


async def test_long_new_ids_shorten_a_frame(cluster, monkeypatch):
    for name in "MAX_FRAME_LENGTH", "MAX_FRAME_BLOCK_COUNT":  # The fixture has lowered them.
        monkeypatch.setattr(f"coengage.live.activity_log.{name}", 100_000)
    server = await cluster.start_server(1)
    for offset in range(1, 9):
        item_ids = [f"{offset}-{index:0240}" for index in range(4000)]
        await server.apply_log([create_chunk(item_ids, offset, SECOND_SHARD_USERS[offset : offset + 1])], offset)
    frame = server.feed._writer.tables.activity_log.read_frame(0)
    assert 0 < len(frame.new_ids) < 16 << 20 and not frame.is_last
