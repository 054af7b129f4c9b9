"""Loads and unloads versions in all processes of a server, as its version reconciler directs."""

import asyncio
import time
from contextlib import AsyncExitStack
from pathlib import Path
from typing import NamedTuple

from coengage.config.serving import ServingConfig
from coengage.core.clock import SteadyClock, read_clock
from coengage.core.manifest import Manifest
from coengage.core.memory_division import MemoryDivision
from coengage.core.slots import get_shard_slots
from coengage.core.tasks import cancel_tasks, run_to_completion
from coengage.live.version_size import estimate_version_bytes
from coengage.log.tail.subscription import Subscription
from coengage.log.tail.tailer import LogTailer
from coengage.roles.server.feed.impression_feed import ImpressionFeed
from coengage.roles.server.feed.live_feed import LiveFeed
from coengage.roles.server.feed.resources import FeedResources
from coengage.roles.server.processes.process_pool import ProcessPool
from coengage.roles.server.runtime.shared_memory import SharedFile
from coengage.roles.server.versions.allocator import SharedFileAllocator
from coengage.roles.server.versions.feedback_loader import FeedbackLoader
from coengage.roles.server.versions.loaded_version import (
    FRESHNESS_BYTES,
    LoadedVersion,
    VersionLocation,
    open_version,
    release_version,
)
from coengage.roles.server.versions.routes import ShardRoute

_CATCH_UP_TIMEOUT, _PACED_CATCH_UP_TIMEOUT = 30.0, 240.0


class _LiveFiles(NamedTuple):
    """The live state of an image, which outlasts its version while the image is on standby."""

    state: SharedFile
    freshness: SharedFile
    subscription: Subscription
    clock: SteadyClock


class VersionLoader:
    """Implements VersionHost."""

    def __init__(
        self,
        config: ServingConfig,
        request_processes: ProcessPool,
        tailer: LogTailer,
        resources: FeedResources,
        allocator: SharedFileAllocator,
        memory: MemoryDivision,
        feedback: FeedbackLoader | None = None,
    ) -> None:
        self.versions: dict[int, LoadedVersion] = {}
        self._config, self._request_processes, self._tailer = config, request_processes, tailer
        self._resources, self._allocator, self._memory = resources, allocator, memory
        self._shards, self._tasks, self._feedback = resources.shards, resources.tasks, feedback
        self._image_paths: dict[int, Path] = {}  # By version.
        self._live_files: dict[Path, _LiveFiles] = {}
        self._feeds: dict[Path, LiveFeed] = {}
        self._feed_tasks: dict[Path, asyncio.Task[None]] = {}

    async def load(self, version: int, manifest: Manifest, shard: int, image_path: Path) -> None:
        await self._request_processes.wait_for_kernels()
        clock = await self._tailer.synchronize_clock()
        if image_path not in self._live_files:
            self._live_files[image_path] = _LiveFiles(
                self._allocator.create_file(f"live-{manifest.build_id}"),
                SharedFile(f"freshness-{manifest.build_id}", FRESHNESS_BYTES),
                self._tailer.subscribe(
                    get_shard_slots(shard, manifest.shard_count), manifest.log_offset, manifest.attribute_offset
                ),
                clock,
            )
        live = self._live_files[image_path]
        limits = self._memory.get_live_limits(estimate_version_bytes(manifest, shard))
        files = VersionLocation(version, manifest, shard, image_path, live.state.path, live.freshness.path, limits)
        impressions = None
        if self._feedback:
            options, impressions = await self._feedback.open_feedback(image_path, manifest, shard, clock)
            files = files._replace(feedback=options)
        # A cancelled thread would keep the version mapped, and so would the traceback of the cancellation.
        await run_to_completion(self._open_version(files, live.clock, impressions))

    async def _open_version(
        self, files: VersionLocation, clock: SteadyClock, impressions: ImpressionFeed | None
    ) -> None:
        version, image_path = files.version, files.files_path
        if image_path not in self._feeds:
            # This process goes first, so that the request processes find the kernels in the disk cache.
            writable = await open_version(files, self._config)
            resources = self._resources._replace(clock=clock, impressions=impressions)
            self._feeds[image_path] = await asyncio.to_thread(LiveFeed, writable, resources)
        self._image_paths[version] = image_path
        self._feeds[image_path].exchange.accept_subscribers(version)  # A peer that gets 404 does not wait for it.
        self.versions[version] = await asyncio.to_thread(LoadedVersion, files, self._config)
        await self._request_processes.load_version(files)

    async def replay(self, version: int) -> None:
        image_path = self._image_paths[version]
        live, feed = self._live_files[image_path], self._feeds[image_path]
        live.subscription.start_replay()
        feed.resume(version)
        if image_path not in self._feed_tasks:
            self._feed_tasks[image_path] = self._tasks.create_task(live.subscription.run(feed.apply_chunk))
        await live.subscription.caught_up.wait()
        await self._request_processes.warm_version(version)

    async def wait_until_current(self, version: int) -> None:
        """A server that can't keep up still gets the new graph. The timeout restarts while snapshots arrive."""
        loaded, feed = self.versions[version], self._feeds[self._image_paths[version]]
        start_time = progress_time = time.monotonic()
        max_lag, snapshot_bytes = self._config.pool_max_lag / 2, 0
        while loaded.get_log_lag() > max_lag or feed.exchange.has_late_stream(max_lag):
            now = time.monotonic()
            if snapshot_bytes != (snapshot_bytes := feed.exchange.count_snapshot_bytes()):
                progress_time = now
            if now - progress_time > _CATCH_UP_TIMEOUT or now - start_time > _PACED_CATCH_UP_TIMEOUT:
                return
            await asyncio.sleep(0.02)

    async def hand_over_subscribers(self, version: int) -> None:
        if feed := self.get_feed(version):
            await feed.exchange.hand_over_subscribers()

    async def unload(self, version: int) -> None:
        if image_path := self._image_paths.pop(version, None):
            self._feeds[image_path].pause()
            await asyncio.gather(
                self._request_processes.unload_version(version), release_version(self.versions, version)
            )

    async def release_live_state(self, image_path: Path) -> None:
        if self._feedback:
            self._feedback.release_feedback(image_path)
        if live := self._live_files.pop(image_path, None):
            live.freshness.close()
            self._allocator.release_file(live.state)
            async with AsyncExitStack() as cleanup:  # Also if cancelled, because a later image can get the same path.
                cleanup.push_async_callback(release_version, self._feeds, image_path)
                if image_path in self._feed_tasks:
                    cleanup.push_async_callback(lambda: self._feeds[image_path].close())
                    await cancel_tasks(self._feed_tasks.pop(image_path))

    def is_log_late(self, version: int) -> bool:
        """Return whether `version` has used up half of `pool_max_lag`."""
        live = self._live_files.get(self._image_paths.get(version, Path()))
        return live is not None and read_clock() - live.subscription.applied_at > self._config.pool_max_lag / 2

    def get_feed(self, version: int) -> LiveFeed | None:
        image_path = self._image_paths.get(version)
        return self._feeds[image_path] if image_path else None

    def set_routes(self, routes: dict[int, list[ShardRoute]]) -> None:
        self._shards.set_routes(routes)
        self._request_processes.set_routes(routes)
