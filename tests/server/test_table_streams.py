"""The choice of a stream's source among the replicas of another shard, and the limit on its bytes."""

import asyncio
import contextlib
import itertools
from unittest.mock import AsyncMock, Mock

import pytest

from coengage.core.clock import read_clock
from coengage.live import frame_writer
from coengage.log.tail.subscription import LogChunk
from coengage.retrieval.requests import U2U2I
from coengage.roles.server.feed import table_sender, table_stream
from tests.server import test_live_feed
from tests.server.test_live_feed import SECOND_SHARD_USERS, create_chunk
from tests.server.test_user_removal import get_response
from tests.support.live_events import NOW_MS, create_deletions
from tests.support.waiting import wait_until_async

cluster = test_live_feed.cluster


async def start_servers(cluster, chunks=()):
    """Return two replicas, and the stream and the server that has the first as its source."""
    first, receiver = await cluster.start_server(1), await cluster.start_server(0)
    await first.apply_log(chunks, 1)
    await receiver.wait_for_streams(1)
    await (second := await cluster.start_server(1)).apply_log(chunks, 1)
    return first, second, receiver.feed.exchange._streams[0], receiver


async def wait_for_subscriber(server, stream, overdue_offset):
    async def has_subscriber():
        stream.set_overdue_offset(overdue_offset)
        return server.feed.exchange._sender.subscribers

    await wait_until_async(has_subscriber, "a subscriber")
    await asyncio.sleep(0.1)  # For the receiver's decision.


async def test_replica_that_is_as_late_as_the_source_sends_no_snapshot(cluster):
    _, second, stream, _ = await start_servers(cluster)
    await wait_for_subscriber(second, stream, 2)
    assert not any(subscriber.is_started for subscriber in second.feed.exchange._sender.subscribers)


async def test_successor_must_have_passed_an_applied_deletion(cluster):
    """A deletion can pass events, so it can be ahead of the offset."""
    users = SECOND_SHARD_USERS[:1]
    first, second, stream, receiver = await start_servers(cluster, [create_chunk(["seed", "private"], 1, users)])
    await first.apply_log([deletion := LogChunk(deletions=create_deletions(users, 5))], 2)
    await receiver.wait_for_streams(2)
    await first.feed.close()
    await second.apply_log([], 3)
    await wait_for_subscriber(second, stream, 3)
    assert stream.applied_offset == 2
    await second.apply_log([deletion], 4)
    await receiver.wait_for_streams(4)
    assert get_response(receiver, seed_items=[b"seed"], sources=U2U2I)["items"] == []


@pytest.mark.parametrize("has_new_source", [False, True])
async def test_deletion_expires_the_cached_trending_list(cluster, has_new_source):
    """The clock stands still, so the cache has no other reason to expire."""
    users = SECOND_SHARD_USERS[:30]
    first, second, _, receiver = await start_servers(cluster, [create_chunk(["private"], 1, users)])
    source = second if has_new_source else first
    assert all("private" in server.recommend()["items"] for server in (source, receiver))
    if has_new_source:
        await first.feed.close()
    await source.apply_log([LogChunk(deletions=create_deletions(users, 2))], 2)
    await receiver.wait_for_streams(2)
    assert not any("private" in server.recommend()["items"] for server in (source, receiver))


async def test_leaving_source_continues_until_the_snapshot_is_complete(cluster, monkeypatch):
    first, second, stream, receiver = await start_servers(cluster)
    monkeypatch.setattr(table_sender, "_NEED_TIMEOUT", 3600)
    may_send, send_snapshot = asyncio.Event(), table_sender.TableSender._send_snapshot

    async def send_later(sender, subscriber):
        await subscriber.send_frames(may_send.is_set)
        await send_snapshot(sender, subscriber)

    monkeypatch.setattr(table_sender.TableSender, "_send_snapshot", send_later)
    cluster.servers.remove(first)
    await wait_for_subscriber(second, stream, 1)
    for server in first, second:
        await server.apply_log([create_chunk(["seed", "new"], 2, SECOND_SHARD_USERS[:1])], 2)
    await receiver.wait_for_streams(2)
    assert get_response(receiver, seed_items=[b"seed"], sources=U2U2I)["items"] == ["new"]
    sender = first.feed.exchange._sender
    await wait_until_async(lambda: asyncio.sleep(0, sender.is_being_replaced()), "the subscriber's message")
    handover = asyncio.create_task(first.feed.exchange.hand_over_subscribers())
    assert not (await asyncio.wait([handover], timeout=0.3))[0]
    may_send.set()
    await second.apply_log([], 3)
    await handover

    async def has_left():
        return not sender.subscribers

    await wait_until_async(has_left, "the end of the first subscription")
    assert get_response(receiver, seed_items=[b"seed"], sources=U2U2I)["items"] == ["new"]


async def test_busy_replica_paces_its_snapshot_until_the_source_is_lost(cluster, monkeypatch):
    chunks = [create_chunk(["seed", "old"], 1, SECOND_SHARD_USERS[:1])]
    first, second, stream, receiver = await start_servers(cluster, chunks)
    monkeypatch.setattr(table_sender, "_PACED_BYTES_PER_SECOND", 1e-3)
    second.feed.exchange._sender._is_busy = lambda: True
    cluster.servers.remove(first)
    snapshot_bytes = stream.snapshot_bytes
    await wait_for_subscriber(second, stream, 0)
    await wait_until_async(lambda: asyncio.sleep(0.1, stream.snapshot_bytes > snapshot_bytes), "the first section")
    assert stream._successor and not stream._reader.has_snapshot()
    await first.feed.close()
    await wait_until_async(lambda: asyncio.sleep(0, stream._source and not stream._successor), "the whole snapshot")
    assert get_response(receiver, seed_items=[b"seed"], sources=U2U2I)["items"] == ["old"]


async def test_replica_that_is_only_one_read_ahead_of_a_late_source_sends_no_snapshot(cluster):
    _, second, stream, receiver = await start_servers(cluster)
    await second.apply_log([], 2)
    (exchange := receiver.feed.exchange)._loaded.max_lag = 1000
    exchange._heads.extend((offset, read_clock() - age, 0.0) for offset, age in [(2, 400), (3, 200), (4, 0)])
    exchange._review_sources()
    await wait_until_async(lambda: asyncio.sleep(0.1, second.feed.exchange._sender.subscribers), "a subscriber")
    await asyncio.sleep(0.1)
    assert stream.applied_offset == 1 and not stream._successor
    await second.apply_log([], 4)
    await wait_until_async(lambda: asyncio.sleep(0, stream.applied_offset == 4), "the second replica's snapshot")


async def test_changes_of_source_are_rate_limited(cluster, monkeypatch):
    monkeypatch.setattr(table_stream, "_MIN_CHANGE_DELAY", 3600)
    monkeypatch.setattr(table_stream, "_MAX_CHANGE_DELAY", 3600)
    monkeypatch.setattr(table_stream, "_QUIET_PERIOD", 3600)
    first, second, stream, receiver = await start_servers(cluster)
    await second.apply_log([], 2)
    await receiver.wait_for_streams(2)
    await first.apply_log([], 3)
    stream.set_overdue_offset(3)
    await asyncio.sleep(0.3)
    assert stream.applied_offset == 2
    await second.feed.close()  # The limit doesn't apply without a source.
    await receiver.wait_for_streams(3)


async def leave_first_replica(cluster, monkeypatch):
    """Return that replica, the stream, and a function that applies a log read and checks for a return."""
    first, second, stream, receiver = await start_servers(cluster)
    await second.apply_log([], 2)
    await receiver.wait_for_streams(2)
    await wait_until_async(lambda: asyncio.sleep(0.01, not stream._successor), "the whole snapshot")
    monkeypatch.setattr(table_stream, "_QUIET_PERIOD", 0)
    offsets = itertools.count(3)
    receiver.feed.exchange._loaded.max_lag = 3600  # No replica is late from now on.

    async def has_returned():
        offset = next(offsets)
        for server in first, second, receiver:
            await server.apply_log([], offset)
        await asyncio.sleep(0.01)
        return (stream._successor or stream._source).address.endswith(f":{first.http.port}")

    return first, stream, has_returned


@pytest.mark.parametrize("period_name", ["_AVOIDANCE_PERIOD", "_WATCH_PERIOD"])
async def test_stream_returns_to_the_preferred_replica_only_after_both_periods(cluster, monkeypatch, period_name):
    _, _, has_returned = await leave_first_replica(cluster, monkeypatch)
    for name in "_AVOIDANCE_PERIOD", "_WATCH_PERIOD":
        monkeypatch.setattr(table_stream, name, 3600 if name == period_name else 0)
    for _ in range(30):
        assert not await has_returned()
    monkeypatch.setattr(table_stream, period_name, 0)
    await wait_until_async(has_returned, "the first replica")


async def test_replica_that_is_late_while_it_is_watched_is_avoided(cluster, monkeypatch):
    first, stream, has_returned = await leave_first_replica(cluster, monkeypatch)
    monkeypatch.setattr(table_stream, "_WATCH_PERIOD", 3600)
    stream._late_times.clear()
    addresses = stream._get_replicas()

    async def is_watching():
        await has_returned()
        return addresses[0] in stream._connections and stream._connections[addresses[0]].offset

    await wait_until_async(is_watching, "an offset from the first replica")
    stream._source.offset = 1 << 40
    stream.set_overdue_offset(1 << 40)
    assert stream._list_candidates() == []
    await wait_until_async(lambda: asyncio.sleep(0.01, not first.feed.exchange._sender.subscribers), "no subscriber")
    stream._source = None
    assert stream._list_candidates() == addresses[::-1]


async def test_late_source_stays_late_while_its_frame_is_applied(cluster, monkeypatch):
    """Otherwise each of its frames would close the connections to the other replicas."""
    _, _, stream, _ = await start_servers(cluster)
    monkeypatch.setattr(table_stream, "_LATE_PERIOD", 3600)
    stream._late_times.clear()
    for is_waiting, candidate_count in (False, 0), (True, 1), (False, 1):
        stream._source.is_waiting = is_waiting
        stream.set_overdue_offset(2)
        assert len(stream._list_candidates()) == candidate_count


async def start_stalled_snapshot(cluster, monkeypatch):
    """The second replica becomes the successor of a late source, but sends no section."""
    first, second, stream, receiver = await start_servers(cluster)
    monkeypatch.setattr(second.feed.exchange._sender, "_send_snapshot", lambda _: asyncio.sleep(0))
    await second.apply_log([], 2)
    await wait_for_subscriber(second, stream, 2)
    await wait_until_async(lambda: asyncio.sleep(0.01, stream._successor), "a successor")
    return first, second, stream, receiver


async def test_snapshot_of_the_pool_stays_urgent_when_the_source_recovers(cluster, monkeypatch):
    _, _, stream, _ = await start_stalled_snapshot(cluster, monkeypatch)
    await wait_until_async(lambda: asyncio.sleep(0.01, stream._successor.generation), "the new generation")
    stream.set_overdue_offset(0)
    stream._successor.send_message = AsyncMock()
    await stream._report_needs(stream._successor)
    stream._successor.send_message.assert_awaited_with(table_sender.URGENT_START_MESSAGE)


async def test_late_successor_is_abandoned_for_a_current_replica(cluster, monkeypatch):
    first, second, _, receiver = await start_stalled_snapshot(cluster, monkeypatch)
    cluster.servers.remove(second)  # So that the stream cannot choose it again.
    await first.apply_log([create_chunk(["seed", "new"], 3, SECOND_SHARD_USERS[:1])], 3)
    await receiver.wait_for_streams(3)
    assert get_response(receiver, seed_items=[b"seed"], sources=U2U2I)["items"] == ["new"]


@pytest.mark.parametrize(("late_count", "expected_offset"), [(2, 7), (3, 0)])
async def test_server_with_many_late_streams_changes_no_source(cluster, late_count, expected_offset):
    exchange = (await cluster.start_server(0)).feed.exchange
    streams = exchange._streams = [Mock(is_behind=Mock(return_value=row < late_count)) for row in range(9)]
    exchange._heads.append((7, 0.0, 0.0))
    exchange._review_sources()
    for stream in streams:
        assert [call.args[0] for call in stream.set_overdue_offset.call_args_list] == [expected_offset]
        assert not stream.may_return


async def test_counters_wait_for_bytes_without_the_flag(cluster, monkeypatch):
    monkeypatch.setattr(frame_writer, "RECEIVED_BYTES_PER_SECOND", 0)
    first, _, _, receiver = await start_servers(cluster)
    await first.apply_log([create_chunk(["seed", "trend"], 2, SECOND_SHARD_USERS[:50])], 2)
    await receiver.wait_for_streams(2)
    assert get_response(receiver, seed_items=[b"seed"], sources=U2U2I)["items"] == ["trend"]
    assert not receiver.loaded.local_shard.live.counters.items.values["user_count"].any()


@pytest.mark.parametrize("skew_ms", [-3_600_000, 0, 3_600_000])
async def test_words_are_converted_to_the_receivers_clock(cluster, skew_ms):
    """A frame's delay is no difference of the clocks."""
    sender, receiver = await cluster.start_server(1), await cluster.start_server(0, NOW_MS + skew_ms)
    await sender.apply_log([], 1)
    await receiver.wait_for_streams(1)
    receiver.now_ms += 50_000
    await sender.apply_log([create_chunk(["seed", "trend"], 2, SECOND_SHARD_USERS)], 2)
    await receiver.wait_for_streams(2)
    sender.now_ms += 50_000
    await sender.apply_log([], 2)
    for options in {}, {"seed_items": [b"seed"]}:
        assert get_response(receiver, **options) == get_response(sender, **options)


async def test_delayed_handshake_does_not_shift_the_times(cluster, monkeypatch):
    async def serve_after_delay(*arguments):
        sender.now_ms = receiver.now_ms = NOW_MS + 50_000
        await serve_subscriber(*arguments)

    serve_subscriber, sender = table_sender.TableSender.serve_subscriber, await cluster.start_server(1)
    monkeypatch.setattr(table_sender.TableSender, "serve_subscriber", serve_after_delay)
    await sender.apply_log([create_chunk(["trend"], 1, SECOND_SHARD_USERS)], 1)
    receiver = await cluster.start_server(0)
    await receiver.wait_for_streams(1)
    assert receiver.feed.exchange._streams[0]._clock_difference == 0


async def test_paused_subscriber_does_not_retain_a_closed_sender(cluster):
    """Its handler would keep the version's live state mapped."""
    server = await cluster.start_server(1)
    await server.apply_log([], 1)
    sender, (reader, writer) = (
        server.feed.exchange._sender,
        await asyncio.open_connection("127.0.0.1", server.http.port),
    )
    with contextlib.closing(writer):
        writer.write(
            f"GET {table_sender.TABLES_PATH}?version=1&shard=1 HTTP/1.1\r\nHost: test\r\nUpgrade: websocket\r\n"
            f"Connection: upgrade\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {'A' * 22}==\r\n\r\n".encode()
        )
        await reader.readuntil(b"\r\n\r\n")
        (subscriber,) = sender.subscribers
        subscriber.frames.append(bytes(64 << 20))  # It exceeds the buffers of a socket.
        subscriber.has_work.set()

        async def is_blocked():
            return subscriber.transport.get_write_buffer_size()

        async def has_no_subscriber():
            return not sender.subscribers

        await wait_until_async(is_blocked, "a full socket")
        await server.feed.close()
        await wait_until_async(has_no_subscriber, "the end of the handler")
