"""Loads and unloads versions in all processes of a server, as its version agent directs."""

import asyncio
import time
from contextlib import AsyncExitStack
from pathlib import Path

from coengage.core.config.serving import ServingConfig
from coengage.core.manifest import Manifest
from coengage.core.slots import get_shard_slots
from coengage.log.tailer import LogTailer
from coengage.server.node_state import SteadyClock
from coengage.server.pacing import Pacer
from coengage.server.process_pool import ProcessPool
from coengage.server.shards.client import ShardClient
from coengage.server.shared_memory import SharedFile
from coengage.server.versions.live_feed import LiveFeed
from coengage.server.versions.loaded_version import LoadedVersion, VersionLocation, open_version, release_version
from coengage.server.versions.routes import ShardRoute

_CATCH_UP_TIMEOUT = 30.0


class GraphHost:
    """Implements VersionHost. The log is followed in `tasks`, so that an unexpected error stops the node."""

    def __init__(
        self,
        config: ServingConfig,
        clock: SteadyClock,
        pool: ProcessPool,
        shards: ShardClient,
        tailer: LogTailer,
        pacer: Pacer,
        tasks: asyncio.TaskGroup,
    ) -> None:
        self.versions: dict[int, LoadedVersion] = {}
        self._config = config
        self._clock = clock
        self._pool = pool
        self._shards = shards
        self._tailer = tailer
        self._pacer = pacer
        self._tasks = tasks
        self._feeds: dict[int, LiveFeed] = {}
        self._cleanups: dict[int, AsyncExitStack] = {}

    async def load(self, version: int, manifest: Manifest, shard: int, image_path: Path) -> None:
        cleanup = self._cleanups[version] = AsyncExitStack()
        live_file, freshness_file = SharedFile(f"live-{version}"), SharedFile(f"freshness-{version}", 8)
        cleanup.callback(freshness_file.close)
        cleanup.push_async_callback(self._pacer.release_memory, live_file)
        cleanup.push_async_callback(release_version, self._feeds, version)
        cleanup.push_async_callback(release_version, self.versions, version)
        cleanup.push_async_callback(self._pool.unload_version, version)
        files = VersionLocation(version, manifest, shard, image_path, live_file.path, freshness_file.path)
        # This process goes first, so that the request processes find the kernels in the disk cache.
        writable = await open_version(files, self._config)
        self._feeds[version] = await asyncio.to_thread(LiveFeed, writable, self._shards, self._clock)
        self.versions[version] = await asyncio.to_thread(LoadedVersion, files, self._config)
        await self._pool.load_version(files)

    async def replay(self, version: int) -> None:
        loaded = self.versions[version]
        slots = get_shard_slots(loaded.shard, loaded.manifest.shard_count)
        subscription = self._tailer.subscribe(slots, loaded.manifest.log_offset)
        task = self._tasks.create_task(subscription.run(self._feeds[version].apply_chunk))
        self._cleanups[version].callback(task.cancel)
        await subscription.caught_up.wait()
        await self._pool.warm_version(version)
        # Events arrived during the replay. A server that can't keep up with them still gets the new graph.
        deadline = time.monotonic() + _CATCH_UP_TIMEOUT
        while loaded.get_pool_lag() > self._config.pool_max_lag / 2 and time.monotonic() < deadline:
            await asyncio.sleep(0.02)

    async def unload(self, version: int) -> None:
        if cleanup := self._cleanups.pop(version, None):
            await cleanup.aclose()

    def set_routes(self, routes: dict[int, list[ShardRoute]]) -> None:
        self._shards.set_routes(routes)
        self._pool.set_routes(routes)
