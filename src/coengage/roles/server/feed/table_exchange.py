"""Exchanges the changes of the shared tables with the other shards, and tracks how late they are."""

import asyncio
import functools
from collections import deque
from collections.abc import Awaitable, Callable, Iterator

import structlog

from coengage.core.clock import read_clock
from coengage.core.tasks import cancel_tasks
from coengage.live.activities import KEYS_PER_ACTIVITY
from coengage.live.activity_log import ActivityFrame, ActivityLog
from coengage.live.pool import PROTECTED_SECONDS
from coengage.live.table_writer import TableWriter
from coengage.roles.server.feed.activity_streams import ActivitySender, ActivityStream
from coengage.roles.server.feed.resources import FeedResources
from coengage.roles.server.versions.loaded_version import LoadedVersion

_MAX_INLINE_EVENTS = 20_000
_MAX_HEAD_COUNT = 1000
_OVERDUE_SHARE = 0.35  # Of `pool_max_lag`. A stream that is this late changes its replica before responses degrade.
_logger = structlog.get_logger(__name__)


class TableExchange:
    """It is paused until `resume` is called."""

    def __init__(
        self,
        loaded: LoadedVersion,
        resources: FeedResources,
        writer: TableWriter,
        write: Callable[..., Awaitable[None]],
    ) -> None:
        """`write` calls its argument after all earlier writes of the live state."""
        self._loaded, self._resources, self._version = loaded, resources, loaded.version
        self._clock, self._pacer = resources.clock, resources.pacer
        self._writer, self._write = writer, write
        self._sender_key: tuple[int, int] | None = None  # Set while subscribers are accepted.
        self._streams = self._create_streams()
        self._stream_tasks: list[asyncio.Task[None]] = []
        self._removal_task: asyncio.Task[None] | None = None
        self._own_offset = 0  # This shard's activities are applied up to it.
        # The offset and the start time of each log read that some stream has not reached.
        self._heads: deque[tuple[int, float]] = deque(maxlen=_MAX_HEAD_COUNT)

    def pause(self) -> None:
        """Stop the streams in both directions."""
        if self._sender_key:
            self._sender.close()
            if self._resources.activities.senders.get(self._sender_key) is self._sender:
                del self._resources.activities.senders[self._sender_key]
            self._sender_key = None
        for task in self._stream_tasks:
            task.cancel()

    def accept_subscribers(self, version: int) -> None:
        """Until `pause`, let the peers of `version` connect and wait for the replay."""
        if (key := (version, self._loaded.shard)) != self._sender_key:
            self._sender_key, self._sender = key, ActivitySender(self._writer.activity_log, self._clock)
            self._resources.activities.senders[key] = self._sender

    def resume(self, version: int) -> None:
        """Continue with the peers of `version`, which must have the same graph."""
        self._version = version
        self.accept_subscribers(version)
        self._start_streams()

    def has_late_stream(self, max_lag: float) -> bool:
        """Return whether a shard with a reachable replica trails this server's log reads by over `max_lag` seconds."""
        offset = max(self._get_head_offset(max_lag), 1)
        if self._heads and self._loaded.get_pool_lag() > max_lag:  # After a start, the first read may be recent.
            offset = max(offset, self._heads[0][0])
        is_late = any(stream.applied_offset < offset and not stream.is_unreachable for stream in self._streams)
        return is_late or self._writer.has_deferred_removals()

    def has_inexact_removal(self) -> bool:
        status = self._loaded.local_shard.live.status
        return status.has_inexact_removal or status.inexact_item_count != 0

    def list_degradations(self) -> Iterator[str]:
        loaded, live = self._loaded, self._loaded.local_shard.live
        if loaded.is_lagging():
            pass
        elif live.status.is_rebuilding:
            yield "the live state is being rebuilt, because a shard's replicas have applied different events"
        elif loaded.is_pool_degraded() and self._writer.has_deferred_removals():
            yield f"removing deleted users' events takes over serving.pool_max_lag={loaded.max_lag:g} s"
        elif loaded.is_pool_degraded():
            offset = self._heads[0][0] if self._heads else 0
            shards = [stream.shard for stream in self._streams if stream.applied_offset < offset]
            yield f"the activities of {shards=} are over serving.pool_max_lag={loaded.max_lag:g} s late"
        if live.status.has_inexact_removal:
            yield "a deletion needs a new graph, because the live state or the histories lack some of its events"
        if item_count := live.status.inexact_item_count:
            yield f"a deletion needs a new graph, because it left inexact trending counts: {item_count=}"
        if live.clock.now_ms // 1000 - live.pool.newest_evicted_time <= PROTECTED_SECONDS:
            yield f"a cluster had more active users within {PROTECTED_SECONDS} s than its queue holds"

    async def close(self) -> None:
        await cancel_tasks(*self._stream_tasks, *filter(None, [self._removal_task]))

    def _create_streams(self) -> list[ActivityStream]:
        session, apply_frame = self._resources.session, self._apply_remote_frame
        return [
            ActivityStream(session, shard, self._clock, functools.partial(self._get_replicas, shard), apply_frame)
            for shard in range(self._loaded.manifest.shard_count)
            if shard != self._loaded.shard
        ]

    def _start_streams(self) -> None:
        runs = (stream.run(self._version, self._update_pool_time) for stream in self._streams)
        self._stream_tasks = list(map(self._resources.tasks.create_task, runs))

    async def _restart_activities(self) -> None:
        """Apply all shards' activities again, because a replica's removals revert only its own engagements."""
        shards = [stream.shard for stream in self._streams if stream.has_diverged]
        _logger.info("rebuilding the live state, because replicas differ", version=self._version, shards=shards)
        for task in self._stream_tasks:
            task.cancel()
        self._streams, self._own_offset = [], 0  # So that `resume` starts no stream during the write.
        await self._write(self._writer.clear_activities)
        self._streams = self._create_streams()
        if self._sender_key:
            self._start_streams()

    async def finish_read(self, offset: int, read_at: float) -> None:
        """Call this when the log is applied up to `offset`, by a read that started at `read_at`."""
        self._writer.complete_offset(offset)
        self._sender.notify_subscribers()
        if any(stream.has_diverged for stream in self._streams):
            await self._restart_activities()
        while self._own_offset < offset:
            frame = self._writer.activity_log.read_frame(self._own_offset)
            await self._apply_frame(frame)
            self._own_offset = frame.end_offset
        if self._writer.activity_log.needs_sampling():
            await self._write(self._writer.activity_log.sample_old_blocks)
        if self._loaded.local_shard.live.status.inexact_item_count:
            await self._write(self._writer.update_inexact_items, is_inline=True)
        self._heads.append((offset, read_at))
        self._update_pool_time()
        overdue_offset = self._get_head_offset(timeout := _OVERDUE_SHARE * self._loaded.max_lag)
        for stream in self._streams:
            if stream.applied_offset < overdue_offset:
                stream.leave_replica(timeout)

    def _get_head_offset(self, min_age: float) -> int:
        """Return the offset of the latest log read that some stream has not reached for `min_age` seconds, or 0."""
        max_time = read_clock() - min_age
        return next((offset for offset, read_at in reversed(self._heads) if read_at <= max_time), 0)

    def _update_pool_time(self) -> None:
        live = self._loaded.local_shard.live
        if any(stream.has_diverged for stream in self._streams):
            live.status.is_rebuilding = True
            self._loaded.set_pool_time(0)
            return
        senders: list[ActivityLog | ActivityStream] = [self._writer.activity_log, *self._streams]
        live.status.has_unknown_types = any(sender.has_unknown_types for sender in senders)
        if self._writer.has_deferred_removals():
            if self._removal_task is None or self._removal_task.done():
                self._removal_task = self._resources.tasks.create_task(self._apply_deferred_removals())
            return
        min_offset = min([self._own_offset, *(stream.applied_offset for stream in self._streams)])
        while self._heads and self._heads[0][0] <= min_offset:
            if live.status.is_rebuilding:
                live.items.totals.change_count += 1  # Expires the lists that readers have cached meanwhile.
                live.status.is_rebuilding = False
            self._loaded.set_pool_time(self._heads.popleft()[1])

    async def _apply_deferred_removals(self) -> None:
        while self._writer.has_deferred_removals():
            await self._write(self._writer.apply_deferred_step)

    def _get_replicas(self, shard: int) -> list[str]:
        return self._resources.shards.get_addresses(self._version, shard)

    async def _apply_remote_frame(self, frame: ActivityFrame) -> None:
        await self._apply_frame(frame)
        if not frame.is_last:
            await self._pacer.wait_for_bytes(len(frame.activities) + len(frame.keys))

    async def _apply_frame(self, frame: ActivityFrame) -> None:
        if frame.keys or frame.has_dropped_events:
            apply = functools.partial(self._writer.apply_frame, frame, self._clock.get_time_ms(), may_defer=True)
            is_inline = len(frame.keys) <= 4 * KEYS_PER_ACTIVITY * _MAX_INLINE_EVENTS
            await self._write(apply, is_inline)
