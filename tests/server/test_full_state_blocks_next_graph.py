"""A full live state makes room for the graph that frees it."""

import asyncio
import gc
import weakref
from pathlib import Path
from unittest.mock import AsyncMock, Mock, patch

import pytest

from coengage.config.serving import ServingConfig
from coengage.roles.server.versions import available_memory, live_memory, version_loader
from tests.server.test_live_feed import SECOND_SHARD_USERS, cluster, create_chunk  # noqa: F401
from tests.server.test_live_memory import set_memory  # noqa: F401

# ruff: noqa: F811
CHUNKS = [create_chunk(["seed"], offset, SECOND_SHARD_USERS[100 * offset :][:100]) for offset in (1, 2)]


@pytest.fixture
def host(monkeypatch):
    monkeypatch.setattr(version_loader, "open_version", AsyncMock())
    monkeypatch.setattr(version_loader, "LoadedVersion", lambda files, _: Mock(manifest=files.manifest))
    return version_loader.VersionLoader(
        ServingConfig(), AsyncMock(), AsyncMock(subscribe=Mock()), Mock(tasks=asyncio), Mock(get_total_size=lambda: 0)
    )


@pytest.fixture
def load_version(set_memory, cluster, host, monkeypatch):
    async def load_with_events(version, build_id, live_bytes=5000):
        server = await cluster.start_server(1)
        server.feed._loaded.live_memory = live_bytes
        monkeypatch.setattr(version_loader, "LiveFeed", lambda *_: server.feed)
        await host.load(version, Mock(build_id=build_id, shard_count=2), 1, Path(f"image-{version}"))
        for offset, chunk in enumerate(CHUNKS, 1):
            await server.apply_log([chunk], offset)
        return server

    return load_with_events


async def test_refused_graph_is_preceded_by_a_flagged_version_without_events(host, load_version):
    monitor = live_memory.LiveMemoryMonitor(host, None, available_memory.AvailableMemory(), request_replay := Mock())
    await load_version(1, "served")
    for _ in range(2):
        host.record_refusal(2, "next")
        await monitor.check_version(1)
        request_replay.assert_called_with(1)
    emptied = await load_version(3, "served")
    assert emptied.feed.account.get_event_bytes() == 0 and emptied.recommend(SECOND_SHARD_USERS[0])["pool_degraded"]
    assert "the next graph needs their memory" in ";".join(emptied.feed.list_degradations())
    host.record_refusal(4, "next")
    await monitor.check_version(3)
    request_replay.assert_called_with(0)
    assert not (await load_version(5, "next", 1 << 20)).feed.has_dropped_rows()


@pytest.mark.parametrize(("live_bytes", "refused_build_id"), [(1 << 20, "next"), (5000, "served")])
async def test_events_stay_if_they_are_complete_or_no_other_graph_waits(
    host, load_version, live_bytes, refused_build_id
):
    monitor = live_memory.LiveMemoryMonitor(host, None, available_memory.AvailableMemory(), request_replay := Mock())
    await load_version(1, "served", live_bytes)
    host.record_refusal(2, refused_build_id)
    await monitor.check_version(1)
    request_replay.assert_called_once_with(0)


async def test_released_feed_is_collected_although_a_task_still_used_it():
    class Feed:
        def __init__(self):
            self.cycle = self

    feeds = {"image": Feed()}
    reference, users = weakref.ref(feeds["image"]), [feeds["image"]]
    loop, collect = asyncio.get_running_loop(), gc.collect

    def collect_before_the_task_ends():
        collect()
        loop.call_soon_threadsafe(users.clear)

    with patch.object(gc, "collect", collect_before_the_task_ends):
        await version_loader.release_version(feeds, "image", has_cycles=True)
    assert reference() is None
