"""Gives each live state its FeedbackOptions, and keeps the server's impressions from one version to the next."""

import asyncio
from pathlib import Path
from typing import NamedTuple

from coengage.config.events import EventsConfig, list_dislike_types
from coengage.core.clock import SteadyClock
from coengage.core.manifest import Manifest
from coengage.core.memory_division import MemoryDivision
from coengage.core.slots import get_shard_slots
from coengage.etcd.client import EtcdClient
from coengage.live.feedback.impressions import ImpressionWriter
from coengage.live.feedback.lists import create_feedback_ring
from coengage.live.feedback.state import FeedbackOptions, map_impressions
from coengage.live.version_size import estimate_version_bytes
from coengage.log.read.retractions import MAX_OFFSET, read_retraction_offset
from coengage.log.tail.tailer import LogTailer
from coengage.roles.server.feed.impression_feed import ImpressionFeed
from coengage.roles.server.runtime.shared_memory import SharedFile
from coengage.roles.server.versions.allocator import SharedFileAllocator


class _Ring(NamedTuple):
    """A version can use it if the first three fields are as it needs them."""

    slots: range
    size: int  # A ring has as many halves of the impressions' memory as its versions have of the graph memory.
    retraction_offset: int  # No event of the ring is covered by a retraction up to it.
    file: SharedFile
    feed: ImpressionFeed
    task: asyncio.Task[None]


class FeedbackLoader:
    def __init__(
        self,
        config: EventsConfig,
        etcd: EtcdClient,
        tailer: LogTailer,
        allocator: SharedFileAllocator,
        memory: MemoryDivision,
        tasks: asyncio.TaskGroup,
    ) -> None:
        self._config, self._etcd, self._tailer = config, etcd, tailer
        self._allocator, self._memory, self._tasks = allocator, memory, tasks
        self._rings: dict[Path, _Ring] = {}  # By the path of an image.
        self._newest_ring: _Ring | None = None  # It stays without an image, for the next version of a swap.

    async def open_feedback(
        self, image_path: Path, manifest: Manifest, shard: int, clock: SteadyClock
    ) -> tuple[FeedbackOptions, ImpressionFeed | None]:
        options = FeedbackOptions(list_dislike_types(self._config.weights | manifest.event_weights))
        if not self._config.seen_durations:
            return options, None
        if image_path not in self._rings:
            self._rings[image_path] = await self._open_ring(manifest, shard, clock)
        ring = self._rings[image_path]
        ring.feed.clock = clock
        return options._replace(seen_durations=self._config.seen_durations, impression_path=ring.file.path), ring.feed

    def release_feedback(self, image_path: Path) -> None:
        self._release_if_unused(self._rings.pop(image_path, None))

    def get_warning(self) -> str | None:
        if self._newest_ring and self._newest_ring.feed.writer.lost_seconds:
            return "forgets impressions before the end of events.seen_durations: raise serving.impression_memory"
        return None

    async def _open_ring(self, manifest: Manifest, shard: int, clock: SteadyClock) -> _Ring:
        size = self._memory.count_halves(estimate_version_bytes(manifest, shard)) * self._memory.impression_bytes // 2
        slots, retraction_offset = (
            get_shard_slots(shard, manifest.shard_count),
            await read_retraction_offset(self._etcd),
        )
        ring = self._newest_ring
        if ring and ring[:3] == (slots, size, retraction_offset) and not ring.feed.is_obsolete:
            return ring
        file, durations = self._allocator.create_file("impressions", size), self._config.seen_durations
        memory = map_impressions(FeedbackOptions(impression_path=file.path))
        feed = ImpressionFeed(ImpressionWriter(create_feedback_ring(memory.values), durations), clock)
        subscription = self._tailer.subscribe(slots, manifest.log_offset, MAX_OFFSET, self._config.get_seen_window())
        task = self._tasks.create_task(subscription.run(feed.apply_chunk))
        self._newest_ring = _Ring(slots, size, retraction_offset, file, feed, task)
        self._release_if_unused(ring)
        return self._newest_ring

    def _release_if_unused(self, ring: _Ring | None) -> None:
        if ring and ring not in (self._newest_ring, *self._rings.values()):
            ring.task.cancel()
            self._allocator.release_file(ring.file)
