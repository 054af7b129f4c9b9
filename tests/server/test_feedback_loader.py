"""When a server keeps its impressions, and when it reads them again."""

import asyncio
import math
from pathlib import Path
from unittest.mock import AsyncMock, Mock

from coengage.config.events import EventsConfig
from coengage.core.clock import SteadyClock
from coengage.core.memory_division import divide_memory
from coengage.log.tail.subscription import LogChunk
from coengage.roles.server.versions.allocator import SharedFileAllocator
from coengage.roles.server.versions.feedback_loader import FeedbackLoader
from tests.support.live_events import NOW_MS, create_events
from tests.support.serving_files import create_catalog_graph, write_graph

CONFIG = EventsConfig(weights={"click": 1, "impression": 0}, seen_durations={"impression": "1h"})


class Server:
    def __init__(self, directory, config=CONFIG):
        self.manifest = write_graph(create_catalog_graph(), directory, 2)
        self.etcd = AsyncMock(get=AsyncMock(return_value=None))
        self.tailer = Mock(subscribe=Mock(return_value=Mock(run=AsyncMock())))
        self.allocator = Mock(wraps=SharedFileAllocator(Mock(is_busy=lambda: False), 3600))
        memory = divide_memory(16 << 30, 0, None, 64 << 10)
        self.loader = FeedbackLoader(config, self.etcd, self.tailer, self.allocator, memory, asyncio)

    async def open_feed(self, image_name, shard=0):
        return (await self.loader.open_feedback(Path(image_name), self.manifest, shard, SteadyClock.start()))[1]


async def test_without_seen_durations_nothing_is_allocated_or_read(tmp_path):
    server = Server(tmp_path, EventsConfig())
    assert await server.open_feed("first") is None
    assert server.allocator.mock_calls == server.tailer.mock_calls == server.etcd.mock_calls == []


async def test_impressions_are_read_again_only_for_a_retraction_another_shard_or_a_gap(tmp_path):
    server = Server(tmp_path)
    first = await server.open_feed("first")
    assert await server.open_feed("beside") is first
    for name in "first", "beside":  # A swap releases the old version before it loads the next.
        server.loader.release_feedback(Path(name))
    assert await server.open_feed("swapped") is first

    server.etcd.get.return_value = Mock(mod_revision=7)
    second = await server.open_feed("after-retraction")
    assert second is not first and await server.open_feed("swapped") is first
    assert server.allocator.release_file.call_count == 0
    server.loader.release_feedback(Path("swapped"))
    assert server.allocator.release_file.call_count == 1

    third = await server.open_feed("other-shard", 1)
    await third.apply_chunk(LogChunk(read_at=1.0, is_obsolete=True))
    assert third is not second and third.applied_at == -math.inf
    assert await server.open_feed("after-gap", 1) is not third
    assert server.tailer.subscribe.call_count == 4


async def test_full_memory_gives_a_warning(tmp_path):
    server, warnings = Server(tmp_path), []
    feed = await server.open_feed("first")
    feed.clock = Mock(get_time_ms=lambda: NOW_MS)
    for user_count in 100, 1000:
        events = create_events([(f"user-{number}", "item") for number in range(user_count)], event_type="impression")
        await feed.apply_chunk(LogChunk(events=events))
        warnings.append(server.loader.get_warning())
    assert warnings[0] is None and "serving.impression_memory" in warnings[1]
