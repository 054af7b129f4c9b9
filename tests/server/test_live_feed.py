"""The feeds of several servers, whose changes pass through real sockets."""

import asyncio
import contextlib
import itertools
import json
from unittest.mock import Mock

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as HttpServer

from coengage.config.serving import ServingConfig
from coengage.core.clock import read_clock
from coengage.core.memory_division import LiveLimits
from coengage.core.rows import Rows
from coengage.core.slots import compute_slot
from coengage.live import frame_writer
from coengage.live.frames import POOL
from coengage.log.tail.subscription import LogChunk
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.requests import FALLBACK, U2I2I, U2U2I, Request
from coengage.roles.server.feed import live_feed
from coengage.roles.server.feed.resources import FeedResources
from coengage.roles.server.feed.table_sender import TABLES_PATH, TableService
from coengage.roles.server.runtime.pacing import Pacer
from coengage.roles.server.versions.loaded_version import FRESHNESS_BYTES, LoadedVersion, VersionLocation
from tests.support.live_events import NOW_MS, create_deletions, create_events
from tests.support.serving_files import create_catalog_graph, recommend_on_shard, write_graph
from tests.support.waiting import wait_until_async

GRAPH = create_catalog_graph()
USERS = [f"new-{index}" for index in range(20)]
SECOND_SHARD_USERS = [
    user_id for user_id in (f"new-{index}" for index in range(4000)) if compute_slot(user_id.encode()) >= 128
]


class Server:
    """A feed, and its view of the other servers."""

    def __init__(self, cluster, shard, directory, now_ms=NOW_MS):
        self.cluster, self.now_ms, service = cluster, now_ms, TableService()
        directory.mkdir()
        (directory / "live").touch()
        (directory / "freshness").write_bytes(bytes(FRESHNESS_BYTES))
        location = VersionLocation(
            1,
            cluster.manifest,
            shard,
            directory.parent,
            directory / "live",
            directory / "freshness",
            cluster.live_limits,
        )
        self.live_path = location.live_path
        self.loaded, writable = (LoadedVersion(location, ServingConfig()) for _ in range(2))
        self.pacer, clock = Pacer(lambda: 0, 1), Mock(get_time_ms=lambda: self.now_ms)
        self.pacer.choose_thread_count = lambda: 2
        resources = FeedResources(
            cluster.event_weights,
            clock,
            self.pacer,
            self,
            service,
            cluster.session,
            asyncio,
        )
        self.feed, application = live_feed.LiveFeed(writable, resources), web.Application()
        application.router.add_get(TABLES_PATH, service.handle_subscription)
        self.http = HttpServer(application)

    def get_addresses(self, version, shard):
        return [f"127.0.0.1:{server.http.port}" for server in self.cluster.servers if server.loaded.shard == shard]

    async def apply_log(self, chunks, offset):
        for chunk in chunks:
            is_own = self.loaded.local_shard.find_shards(Rows.from_arrow(chunk.events["user_id"])) == self.loaded.shard
            await self.feed.apply_chunk(chunk._replace(events=chunk.events.filter(is_own)))
        await self.feed.apply_chunk(LogChunk(read_at=read_clock(), offset=offset))

    async def wait_for_streams(self, offset):
        async def poll_log():
            await self.apply_log([], offset)
            # A stream is current once its snapshot has passed the pool. The tests need the counters too.
            if any(stream._successor and stream._reader.has_snapshot(POOL) for stream in self.feed.exchange._streams):
                return False
            return self.loaded.applied_at[0] == self.loaded.applied_at[1]

        await wait_until_async(poll_log, "current streams")

    def recommend(self, user_id="", **options):
        engines = [*self.cluster.engine.engines]
        engines[self.loaded.shard] = self.loaded.engine
        responses = recommend_on_shard(engines, self.loaded.shard, [Request(user_id.encode(), **options)])
        return json.loads(responses.bodies[0])

    def get_trending_scores(self):
        response = self.recommend(sources=FALLBACK, count=2)
        return dict(zip(response["items"], response["scores"], strict=True))


class Cluster:
    def __init__(self, directory, session, stack):
        self.directory, self.session, self.stack, self.servers = directory, session, stack, []
        self.live_limits = LiveLimits()  # Of the servers that start later.
        self.manifest = write_graph(GRAPH, directory, 2)
        self.engine, self.event_weights = LocalEngine(self.manifest, directory), self.manifest.event_weights

    async def start_server(self, shard, now_ms=NOW_MS):
        server = Server(self, shard, self.directory / f"server-{len(self.servers)}", now_ms)
        await self.stack.enter_async_context(server.http)
        self.stack.push_async_callback(server.feed.close)
        self.servers.append(server)
        server.feed.resume(1)
        return server


@pytest.fixture
async def cluster(tmp_path, monkeypatch):
    monkeypatch.setattr(live_feed, "_MAX_INLINE_EVENTS", len(USERS))
    monkeypatch.setattr(frame_writer, "MAX_SECTION_LENGTH", 1024)
    async with aiohttp.ClientSession() as session, contextlib.AsyncExitStack() as stack:
        yield Cluster(tmp_path, session, stack)


def create_chunk(items, offset, users=USERS, **fields):
    return LogChunk(events=create_events(itertools.product(users, items), offset=offset, **fields))


async def test_overlapping_chunks_are_applied_in_order(cluster):
    servers = [await cluster.start_server(shard) for shard in range(2)]
    chunks = [
        create_chunk(GRAPH.items[index % 2 :][: 6 - index % 6], 2 * index + 1, timestamp=NOW_MS - index)
        for index in range(11)
    ]
    chunks.insert(8, LogChunk(deletions=create_deletions(USERS[:5], 16)))
    for chunk in chunks:
        cluster.engine.apply_deletions(chunk.deletions, NOW_MS)
        cluster.engine.apply_events(chunk.events, NOW_MS)
    for server in servers:
        await server.apply_log(chunks, 30)
    for user_id in USERS:
        server = servers[compute_slot(user_id.encode()) // 128]
        await server.wait_for_streams(30)
        (expected,) = cluster.engine.recommend(
            [Request(user_id.encode(), sources=U2I2I | U2U2I, exclude_seen=False)], NOW_MS
        )
        assert server.recommend(user_id, sources=U2I2I | U2U2I, exclude_seen=False) == json.loads(expected)


@pytest.mark.parametrize("is_closed", [True, False], ids=["closed", "stalled"])
async def test_each_offset_is_applied_once_across_a_failover(cluster, is_closed):
    first, receiver = await cluster.start_server(1), await cluster.start_server(0)
    chunks = [
        create_chunk(["trend", f"item-{offset % 2}"], offset, SECOND_SHARD_USERS[20 * offset :][:20])
        for offset in range(1, 6)
    ]
    await first.apply_log(chunks[:3], 3)
    await receiver.wait_for_streams(3)
    second = await cluster.start_server(1)
    await second.apply_log(chunks, 5)
    if is_closed:
        await first.feed.close()
    await receiver.wait_for_streams(5)
    assert list(receiver.get_trending_scores()) == ["trend", "item-1"]
    assert receiver.get_trending_scores() == second.get_trending_scores()


async def test_deletion_reaches_the_pool_although_the_next_replica_never_applied_the_events(cluster):
    first, receiver, users = await cluster.start_server(1), await cluster.start_server(0), SECOND_SHARD_USERS[:1]
    await first.apply_log([create_chunk(["seed", "private"], 1, users)], 1)
    await receiver.wait_for_streams(1)
    assert receiver.recommend(seed_items=[b"seed"], sources=U2U2I)["items"] == ["private"]
    await first.feed.close()
    await (await cluster.start_server(1)).apply_log([LogChunk(deletions=create_deletions(users, 2))], 2)
    await receiver.wait_for_streams(2)
    assert receiver.recommend(seed_items=[b"seed"], sources=U2U2I)["items"] == []


async def test_missing_stream_degrades_the_pool_but_does_not_delay_readiness(cluster):
    server = await cluster.start_server(0)

    async def is_ready():
        await server.apply_log([], 1)
        return not server.feed.exchange.has_late_stream(0) and not server.loaded.is_lagging()

    await wait_until_async(is_ready, "readiness")
    assert server.loaded.is_pool_degraded()


async def test_every_event_counts_once_although_stripes_repeat_a_range_of_offsets(cluster):
    """The tailer reads a large merged segment one stripe at a time."""
    sender, receiver = await cluster.start_server(1), await cluster.start_server(0)
    await sender.apply_log([], 1)
    await receiver.wait_for_streams(1)
    offsets = [2, 3, 4, 2, 3, 4]
    for index, offset in enumerate(offsets):
        await sender.feed.apply_chunk(create_chunk(["trend"], offset, SECOND_SHARD_USERS[40 * index :][:40]))
    await sender.apply_log([], 4)
    await receiver.wait_for_streams(4)
    for server in (sender, receiver):
        assert server.loaded.local_shard.live.counters.items.values["user_count"].sum() == 40 * len(offsets)


async def test_large_read_counts_as_applied_only_with_its_events_although_the_next_one_may_start(cluster, monkeypatch):
    server, users = await cluster.start_server(1), SECOND_SHARD_USERS[:60]
    await server.apply_log([], 1)
    monkeypatch.setattr(live_feed, "_MAX_STEP_EVENTS", 30)
    applied_at = server.loaded.applied_at[0]
    async with server.feed._user_lock:
        await server.apply_log([create_chunk(["seed"], 2, users)], 2)
        await asyncio.sleep(0.05)
        assert server.loaded.applied_at[0] == applied_at
    await wait_until_async(lambda: asyncio.sleep(0, server.loaded.applied_at[0] > applied_at), "the applied read")
    assert server.recommend(users[-1], sources=U2I2I)["items"]
