import asyncio
from pathlib import Path
from unittest.mock import AsyncMock, Mock, create_autospec

from coengage.config.serving import ServingConfig
from coengage.core.tasks import cancel_tasks
from coengage.roles.server.feed.live_feed import LiveFeed
from coengage.roles.server.versions import version_loader


async def test_image_at_a_reused_path_gets_a_new_feed_after_a_cancelled_release(monkeypatch):
    feeds = [create_autospec(LiveFeed, instance=True) for _ in range(2)]
    monkeypatch.setattr(version_loader, "LiveFeed", Mock(side_effect=feeds))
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
