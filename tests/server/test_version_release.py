"""No peer keeps a version in memory, and a version that doesn't fit is refused."""

import asyncio
import contextlib
import gc
import socket
import weakref
from unittest.mock import AsyncMock, Mock

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as HttpServer

from coengage.config.serving import ServingConfig
from coengage.core.clock import SteadyClock, read_clock
from coengage.core.errors import UnavailableError
from coengage.core.resources import Memory
from coengage.jit.memory import map_aligned_file
from coengage.log.tail.tailer import LogChunk
from coengage.retrieval.shard import Shard
from coengage.roles.server.feed.activity_streams import ACTIVITIES_PATH, ActivitySender, ActivityService
from coengage.roles.server.feed.live_feed import FeedResources
from coengage.roles.server.runtime.pacing import Pacer
from coengage.roles.server.versions import available_memory
from coengage.roles.server.versions.allocator import SharedFileAllocator
from coengage.roles.server.versions.version_loader import VersionLoader
from tests.server.test_live_feed import GRAPH, create_chunk
from tests.server.test_pacing import create_file, create_pacer
from tests.support.clocks import use_virtual_time
from tests.support.live_events import NOW_MS
from tests.support.serving_files import write_graph
from tests.support.waiting import wait_until


class LargeFrame(list):
    end_offset = 1


class LargeLog:
    """Its one frame exceeds the buffers of a socket."""

    complete_offset, is_read = 1, False

    def read_frame(self, *_):
        self.is_read = True
        return LargeFrame([bytes(64 << 20)])


async def test_paused_subscriber_does_not_retain_a_closed_senders_log():
    service, application, log = ActivityService(), web.Application(), LargeLog()
    application.router.add_get(ACTIVITIES_PATH, service.handle_subscription)
    service.senders[1, 0], reference = ActivitySender(log, SteadyClock.start()), weakref.ref(log)
    service.senders[1, 0].notify_subscribers()
    del log
    async with HttpServer(application) as server:
        with socket.create_connection(("127.0.0.1", server.port)) as subscriber:
            subscriber.sendall(
                f"GET {ACTIVITIES_PATH}?version=1&shard=0&offset=0 HTTP/1.1\r\nHost: test\r\nUpgrade: websocket\r\n"
                f"Connection: upgrade\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {'A' * 22}==\r\n\r\n".encode()
            )
            await asyncio.to_thread(wait_until, lambda: reference().is_read, "the frame")
            service.senders.pop((1, 0)).close()
            await asyncio.to_thread(wait_until, lambda: gc.collect() >= 0 and reference() is None, "the release", 20)


@use_virtual_time
async def test_mapped_file_does_not_delay_the_release_of_later_ones():
    allocator, mapped_file = create_file(await create_pacer(is_busy=True))
    memory, later_file = map_aligned_file(mapped_file.path, writable=False), allocator.create_file("later")
    later_file.path.write_bytes(b"\1" * (4 << 20))
    with later_file.path.open("rb") as later_content:
        for file in (mapped_file, later_file):
            allocator.release_file(file)
        await asyncio.sleep(10)
        assert memory.all() and not later_content.read(1)
    await allocator.finish_releases()


class RepeatedLog:
    """A subscription to one chunk of events."""

    def __init__(self, *_):
        self.caught_up, self.start_replay = asyncio.Event(), Mock()

    async def run(self, apply):
        await apply(create_chunk(["new"], 1))
        while True:
            await apply(LogChunk(read_at=read_clock(), offset=1))
            self.caught_up.set()
            await asyncio.sleep(0.05)


async def test_version_that_does_not_fit_is_refused_unless_it_is_the_only_one(tmp_path, monkeypatch):
    monkeypatch.setattr(available_memory, "_MAX_SAMPLE_AGE", -1)
    monkeypatch.setattr(available_memory, "read_memory", lambda: Memory(20 << 30, 100 << 20))
    manifests = {version: write_graph(GRAPH, tmp_path / str(version)) for version in (1, 2)}
    pacer, clock, memory = Pacer(lambda: 0, 1), Mock(get_time_ms=lambda: NOW_MS), available_memory.AvailableMemory()
    resources = FeedResources(manifests[1].event_weights, clock, pacer, None, ActivityService(), None, asyncio, memory)
    allocator, feed_references = SharedFileAllocator(pacer, 3600), []
    tailer = Mock(subscribe=RepeatedLog, synchronize_clock=AsyncMock(return_value=resources.clock))
    host = VersionLoader(ServingConfig(), AsyncMock(), tailer, resources, allocator)

    @contextlib.asynccontextmanager
    async def load_version(version):
        await host.load(version, manifests[version], 0, tmp_path / str(version))
        host.get_feed(version).cycle = host.get_feed(version)  # As its streams form with several shards.
        feed_references.append(weakref.ref(host.get_feed(version)))
        try:
            await host.replay(version)
            yield host.get_feed(version)
        finally:
            await host.unload(version)
            await host.release_live_state(tmp_path / str(version))

    async with load_version(1) as served_feed:
        with pytest.raises(UnavailableError, match="does not fit beside the served version: only 100 of 20480 MiB"):
            async with load_version(2):
                pass
        assert not served_feed.has_dropped_rows() and feed_references[1]() is None
    async with load_version(2) as feed:
        assert not feed.has_dropped_rows()
    await allocator.finish_releases()


def test_live_state_whose_fixed_regions_leave_no_margin_is_refused(tmp_path, monkeypatch):
    manifest, live_path = write_graph(GRAPH, tmp_path), tmp_path / "live"
    live_path.touch()
    monkeypatch.setattr("coengage.core.resources.read_memory", lambda: Memory(1 << 30, 100 << 20))
    with pytest.raises(UnavailableError, match="the live state needs"):
        Shard(manifest, 0, tmp_path, live_path)
