"""A live state compares its clock with timestamps and log cuts, so it must not use the server's wall clock."""

import asyncio
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest

from coengage.config.serving import ServingConfig
from coengage.core.clock import SteadyClock
from coengage.events.timestamps import get_time_ms
from coengage.log.tail.tailer import LogTailer
from coengage.roles.server.feed.live_feed import FeedResources
from coengage.roles.server.versions import version_loader
from tests.log.test_tailer import Consumer
from tests.support.clocks import shift_clock
from tests.support.event_log import run_in_background


@pytest.mark.parametrize("clock_error", [-86_400, 86_400])
async def test_live_state_and_its_replay_have_the_clusters_time(log, monkeypatch, clock_error):
    monkeypatch.setattr(version_loader, "LiveFeed", create_feed := Mock())
    monkeypatch.setattr(version_loader, "estimate_version_bytes", Mock())
    monkeypatch.setattr(version_loader, "open_version", AsyncMock())
    monkeypatch.setattr(version_loader, "LoadedVersion", Mock())
    await log.append_events(1)
    expected_ms, image_path = pytest.approx(get_time_ms(), abs=600_000), Path("image")
    shift_clock(monkeypatch, clock_error)
    resources = FeedResources(*(Mock() for _ in FeedResources._fields))._replace(
        clock=SteadyClock.start(), tasks=asyncio
    )
    async with LogTailer(log.config, log.etcd, log.files, resources.clock) as tailer:
        host = version_loader.VersionLoader(ServingConfig(), AsyncMock(), tailer, resources, Mock(), Mock())
        await host.load(1, Mock(build_id="build", shard_count=1, log_offset=0, attribute_offset=0), 0, image_path)
        consumer = Consumer(host._live_files[image_path].subscription)
        async with run_in_background(consumer.subscription.run(consumer.apply_chunk)):
            await consumer.wait_for_rows()
        await host.release_live_state(image_path)
    assert [create_feed.call_args.args[1].clock.get_time_ms(), *consumer.times_ms] == [expected_ms] * 2
