"""Loads and unloads versions in all processes of a server, as its version reconciler directs."""

import asyncio
import math
import time
from collections.abc import Callable
from contextlib import AsyncExitStack
from pathlib import Path
from typing import NamedTuple

from coengage.config.serving import ServingConfig
from coengage.core.clock import SteadyClock, read_clock
from coengage.core.manifest import Manifest
from coengage.core.resources import MemoryShortageError
from coengage.core.slots import get_shard_slots
from coengage.core.tasks import cancel_tasks
from coengage.log.tail.tailer import LogTailer, Subscription
from coengage.roles.server.feed.live_feed import FeedResources, LiveFeed
from coengage.roles.server.processes.process_pool import ProcessPool
from coengage.roles.server.runtime.shared_memory import SharedFile
from coengage.roles.server.versions.allocator import SharedFileAllocator
from coengage.roles.server.versions.loaded_version import (
    FRESHNESS_BYTES,
    LoadedVersion,
    VersionLocation,
    open_version,
    release_version,
)
from coengage.roles.server.versions.routes import ShardRoute

_CATCH_UP_TIMEOUT = 30.0


class _LiveFiles(NamedTuple):
    """The live state of an image, which outlasts its version while the image is on standby."""

    state: SharedFile
    freshness: SharedFile
    subscription: Subscription
    clock: SteadyClock


async def _wait_for_replay(feed: LiveFeed, is_done: Callable[[], bool]) -> str | None:
    """Return early, with the cause, if the live state doesn't fit."""
    while not (feed.account.refusal or is_done()):
        await asyncio.sleep(0.02)
    return feed.account.refusal


def _sum_image_bytes(manifest: Manifest, shard: int) -> int:
    return sum(file.size for file in manifest.get_serving_files(shard))


class VersionLoader:
    """Implements VersionHost."""

    def __init__(
        self,
        config: ServingConfig,
        request_processes: ProcessPool,
        tailer: LogTailer,
        resources: FeedResources,
        allocator: SharedFileAllocator,
    ) -> None:
        self.versions: dict[int, LoadedVersion] = {}
        self.refusal_time = -math.inf  # The last `read_clock` time at which a version did not fit.
        self.emptied_version = 0  # While it is loaded, another version of its graph keeps no live events.
        self.is_current_version_displaced: Callable[[], bool] = lambda: False
        self._refused_version, self._refused_build_id = 0, ""
        self._config, self._request_processes, self._tailer = config, request_processes, tailer
        self._resources, self._allocator = resources, allocator
        self._shards, self._tasks = resources.shards, resources.tasks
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
                self._tailer.subscribe(get_shard_slots(shard, manifest.shard_count), manifest.log_offset),
                clock,
            )
        live = self._live_files[image_path]
        files = VersionLocation(version, manifest, shard, image_path, live.state.path, live.freshness.path)
        if image_path not in self._feeds:
            # This process goes first, so that the request processes find the kernels in the disk cache.
            writable = await open_version(files, self._config)
            resources = self._resources._replace(clock=live.clock)
            self._feeds[image_path] = await asyncio.to_thread(LiveFeed, writable, resources)
            if (full := self.versions.get(self.emptied_version)) and full.manifest.build_id == manifest.build_id:
                self._feeds[image_path].account.keeps_events = False
        self._image_paths[version] = image_path
        self._feeds[image_path].accept_subscribers(version)  # A peer that gets 404 does not wait for this shard.
        self.versions[version] = await asyncio.to_thread(LoadedVersion, files, self._config)
        await self._request_processes.load_version(files)

    async def replay(self, version: int) -> None:
        if refusal := await self._replay_log(version):  # Raised here, so that no traceback retains the live state.
            raise MemoryShortageError(f"the live state does not fit beside the served version: {refusal}")

    def record_refusal(self, version: int, build_id: str) -> None:
        self.refusal_time, self._refused_version, self._refused_build_id = read_clock(), version, build_id

    def estimate_unload_cost(self, current_version: int, manifest: Manifest, shard: int) -> int | None:
        if (feed := self.get_feed(current_version)) is None:
            return None
        current, memory = self.versions[current_version], self._resources.memory
        memory.update_sample()
        free_bytes = memory.available_bytes + self.get_shared_bytes() - feed.account.get_shared_bytes()
        # The next live state is assumed to be as large as the current one without its event bytes.
        free_bytes += feed.account.get_event_bytes() + _sum_image_bytes(current.manifest, current.shard)
        if free_bytes < _sum_image_bytes(manifest, shard) + feed.account.compute_loading_margin():
            return None
        return len(self._resources.activities.senders[current_version, current.shard].transports)

    def has_refused_next_graph(self, version: int) -> bool:
        """Return whether the last version that did not fit follows `version`, and has another graph."""
        loaded = self.versions.get(version)
        return bool(loaded and self._refused_version > version and self._refused_build_id != loaded.manifest.build_id)

    async def _replay_log(self, version: int) -> str | None:
        loaded, image_path = self.versions[version], self._image_paths[version]
        live, feed = self._live_files[image_path], self._feeds[image_path]
        live.subscription.start_replay()
        feed.account.can_refuse = lambda: (
            min(self.versions, default=version) < version or self.is_current_version_displaced()
        )
        feed.resume(version)
        if image_path not in self._feed_tasks:
            self._feed_tasks[image_path] = self._tasks.create_task(live.subscription.run(feed.apply_chunk))
        if refusal := await _wait_for_replay(feed, live.subscription.caught_up.is_set):
            return refusal
        await self._request_processes.warm_version(version)
        # Events arrived during the replay. A server that can't keep up with them still gets the new graph.
        deadline = time.monotonic() + _CATCH_UP_TIMEOUT
        max_lag = self._config.pool_max_lag / 2

        def is_late() -> bool:
            return loaded.get_log_lag() > max_lag or feed.has_late_stream(max_lag)

        refusal = await _wait_for_replay(feed, lambda: not is_late() or time.monotonic() >= deadline)
        feed.account.can_refuse = lambda: False
        return refusal

    async def unload(self, version: int) -> None:
        if image_path := self._image_paths.pop(version, None):
            self._feeds[image_path].pause()
            await asyncio.gather(
                self._request_processes.unload_version(version), release_version(self.versions, version)
            )

    async def release_live_state(self, image_path: Path) -> None:
        if live := self._live_files.pop(image_path, None):
            live.freshness.close()
            self._allocator.release_file(live.state)
            async with AsyncExitStack() as cleanup:  # Also if cancelled, because a later image can get the same path.
                cleanup.push_async_callback(release_version, self._feeds, image_path, has_cycles=True)
                if image_path in self._feed_tasks:
                    cleanup.push_async_callback(lambda: self._feeds[image_path].close())
                    await cancel_tasks(self._feed_tasks.pop(image_path))

    def get_feed(self, version: int) -> LiveFeed | None:
        image_path = self._image_paths.get(version)
        return self._feeds[image_path] if image_path else None

    def get_shared_bytes(self) -> int:
        """Return the size of all images and live states, including those that are being freed."""
        return self._allocator.get_total_size()

    def set_routes(self, routes: dict[int, list[ShardRoute]]) -> None:
        self._shards.set_routes(routes)
        self._request_processes.set_routes(routes)
