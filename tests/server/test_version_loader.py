import asyncio
from pathlib import Path
from unittest.mock import AsyncMock, Mock, create_autospec

from coengage.config.serving import ServingConfig
from coengage.core.tasks import cancel_tasks
from coengage.jit.memory import map_aligned_file
from coengage.publication.records import ShardLoadState
from coengage.roles.server.feed.live_feed import LiveFeed
from coengage.roles.server.runtime.shared_memory import SharedFile
from coengage.roles.server.versions import loaded_version, version_loader
from coengage.roles.server.versions.allocator import SharedFileAllocator
from coengage.roles.server.versions.held_versions import HeldVersions


async def test_image_at_a_reused_path_gets_a_new_feed_after_a_cancelled_release(monkeypatch):
    feeds = [create_autospec(LiveFeed, instance=True) for _ in range(2)]
    monkeypatch.setattr(version_loader, "LiveFeed", Mock(side_effect=feeds))
    monkeypatch.setattr(loaded_version, "_COLLECTION_DELAYS", ())  # This test retains the feeds.
    monkeypatch.setattr(version_loader, "estimate_version_bytes", Mock())
    monkeypatch.setattr(version_loader, "open_version", AsyncMock())
    monkeypatch.setattr(version_loader, "LoadedVersion", lambda *_: Mock(get_log_lag=lambda: 0))
    tailer = AsyncMock(subscribe=lambda *_: Mock(run=lambda _: asyncio.Event().wait(), caught_up=AsyncMock()))
    host = version_loader.VersionLoader(ServingConfig(), AsyncMock(), tailer, Mock(tasks=asyncio), Mock(), Mock())
    for version, feed in enumerate(feeds, 1):
        feed.exchange = Mock(has_late_stream=lambda _: False)
        await host.load(version, Mock(build_id="build", shard_count=1), 0, Path("image"))
        await host.replay(version)
        await host.unload(version)
        release = asyncio.create_task(host.release_live_state(Path("image")))
        await asyncio.sleep(0)
        await cancel_tasks(release)
        assert release.cancelled()
        feed.resume.assert_called_once_with(version)
        feed.close.assert_awaited_once()


async def test_version_whose_load_is_cancelled_is_unmapped_before_its_memory_counts_as_free(monkeypatch):
    allocator, is_opening = SharedFileAllocator(Mock(is_busy=lambda: False), 3600), asyncio.Event()
    image = allocator.create_file("image", 4096)

    async def open_version(*_):
        mapping = map_aligned_file(image.path, writable=False)
        is_opening.set()
        await asyncio.sleep(0.1)
        return mapping

    class Feed:
        exchange = Mock()

        def __init__(self, mapping, _):
            self.mapping = mapping

        def pause(self):
            pass

    monkeypatch.setattr(version_loader, "LiveFeed", Feed)
    monkeypatch.setattr(version_loader, "estimate_version_bytes", Mock())
    monkeypatch.setattr(version_loader, "open_version", open_version)
    monkeypatch.setattr(version_loader, "LoadedVersion", lambda *_: Mock())
    tailer = AsyncMock(subscribe=Mock())
    host = version_loader.VersionLoader(ServingConfig(), AsyncMock(), tailer, Mock(), allocator, Mock())
    load = asyncio.create_task(host.load(1, Mock(build_id="build", shard_count=1), 0, image.path))
    await is_opening.wait()
    await cancel_tasks(load)
    await host.unload(1)
    await host.release_live_state(image.path)
    assert load.cancelled() and image.lock_unless_mapped()


async def test_release_waits_for_the_last_mapping():
    allocator = SharedFileAllocator(Mock(is_busy=lambda: False), 3600)
    image = allocator.create_file("image", 4096)
    mappings = [map_aligned_file(image.path, writable=False)]
    asyncio.get_running_loop().call_later(0.2, mappings.clear)
    allocator.release_file(image)
    await allocator.finish_releases()
    assert not mappings


async def test_cancelled_replay_does_not_keep_its_version_mapped():
    image, is_replaying = SharedFile("image", 4096), asyncio.Event()

    async def replay(_):
        mapping = map_aligned_file(image.path, writable=False)
        is_replaying.set()
        await asyncio.Event().wait()
        return mapping

    held_versions = HeldVersions("server", Mock(), AsyncMock(replay=replay), Mock(), Mock(), Mock(), Mock(), Mock())
    task = asyncio.create_task(held_versions._serve_version(Mock(load_state=ShardLoadState(0)), Mock()))
    await is_replaying.wait()
    await cancel_tasks(task)
    assert task.cancelled() and image.lock_unless_mapped()
