"""Exchanges the changes of the shared tables with the other shards, and tracks how late they are."""

import asyncio
import time
from collections import deque
from collections.abc import Iterator

from coengage.core.clock import read_clock
from coengage.core.identity import process_membership
from coengage.core.tasks import cancel_tasks
from coengage.live.pool import PROTECTED_SECONDS
from coengage.live.table_writer import TableWriter
from coengage.roles.server.feed.resources import FeedResources
from coengage.roles.server.feed.table_sender import TableSender
from coengage.roles.server.feed.table_stream import TableStream
from coengage.roles.server.feed.write_queue import WriteQueue
from coengage.roles.server.versions.loaded_version import LoadedVersion

_MAX_HEAD_COUNT = 1000
_MAX_INLINE_ACTIVITIES = 2000  # Under 1 ms of work.
_RETURN_INTERVAL = 10.0  # Streams take turns to return to their preferred replicas.
_OVERDUE_SHARE = 0.35  # Of `pool_max_lag`. A stream that is this late changes its source before responses degrade.
# Of `pool_max_lag`: how far its successor must be ahead. Under overload, all replicas are a little late in turn.
_LEAD_SHARE = 0.3
_ABANDON_SHARE = 2.0  # Of `pool_max_lag`: the lag at which a successor's snapshot is cancelled.
_HANDOVER_TIMEOUT, _HANDOVER_POLL_INTERVAL = 120.0, 0.1


class TableExchange:
    """It is paused until `resume` is called."""

    def __init__(
        self, loaded: LoadedVersion, resources: FeedResources, tables: TableWriter, writes: WriteQueue
    ) -> None:
        self._loaded, self._resources, self._tables, self._writes = loaded, resources, tables, writes
        self._sender: TableSender | None = None  # Set while subscribers are accepted.
        self._sender_key = 0, loaded.shard
        self._streams = [
            TableStream(tables, shard, resources, self._writes, self._update_pool_time)
            for shard in range(loaded.manifest.shard_count)
            if shard != loaded.shard
        ]
        self._stream_tasks: list[asyncio.Task[None]] = []
        self._activity_count = 0  # At the last log read.
        # The offset, the start time and the `copy_lag` of each log read that some stream has not reached.
        self._heads: deque[tuple[int, float, float]] = deque(maxlen=_MAX_HEAD_COUNT)

    def pause(self) -> None:
        """Stop the streams in both directions."""
        if self._sender:
            self._sender.close()
            if self._resources.tables.senders.get(self._sender_key) is self._sender:
                del self._resources.tables.senders[self._sender_key]
            self._sender = None
        for task in self._stream_tasks:
            task.cancel()

    def accept_subscribers(self, version: int) -> None:
        """Until `pause`, let the peers of `version` connect and wait for the replay."""
        if self._streams and (self._sender is None or self._sender_key[0] != version):
            self.pause()
            self._sender_key = version, self._loaded.shard
            self._sender = TableSender(self._tables, self._resources.clock, self._writes, self._resources.pacer.is_busy)
            self._resources.tables.senders[self._sender_key] = self._sender

    def resume(self, version: int) -> None:
        """Continue with the peers of `version`, which must have the same graph."""
        self.accept_subscribers(version)
        for task in self._stream_tasks:
            task.cancel()
        self._stream_tasks = [stream.start(version) for stream in self._streams]

    async def hand_over_subscribers(self) -> None:
        """If subscribers are changing to other replicas, stop receiving, and keep sending until they have done so."""
        deadline = read_clock() + _HANDOVER_TIMEOUT
        while self._sender and self._sender.is_being_replaced() and read_clock() < deadline:
            await cancel_tasks(*self._stream_tasks)  # Otherwise leaving servers would wait for each other's snapshots.
            process_membership.handover_time = time.monotonic()
            await asyncio.sleep(_HANDOVER_POLL_INTERVAL)

    def count_snapshot_bytes(self) -> int:
        return sum(stream.snapshot_bytes for stream in self._streams)

    async def close(self) -> None:
        await cancel_tasks(*self._stream_tasks)

    async def finish_read(self, offset: int, read_at: float, copy_lag: float) -> None:
        """Call this when the log is applied up to `offset`, by a read that started at `read_at`."""
        previous_count, self._activity_count = self._activity_count, self._tables.activity_count
        is_small = self._activity_count - previous_count <= _MAX_INLINE_ACTIVITIES
        await self._writes.write_log(self._tables.merge_counters, is_small)
        self._heads.append((offset, read_at, copy_lag))
        self._update_pool_time()
        self._review_sources()
        if self._sender:
            await self._sender.send_changes(offset, is_small)

    def has_late_stream(self, max_lag: float) -> bool:
        """Return whether a shard with a reachable replica trails this server's log reads by over `max_lag` seconds."""
        offset = max(self._get_head_offset(max_lag), 1)
        if self._heads and self._loaded.get_pool_lag() > max_lag:  # After a start, the first read may be recent.
            offset = max(offset, self._heads[0][0])
        return any(stream.applied_offset < offset and not stream.is_unreachable() for stream in self._streams)

    def list_degradations(self) -> Iterator[str]:
        loaded, live = self._loaded, self._loaded.local_shard.live
        if loaded.is_pool_degraded() and not loaded.is_lagging():
            offset = self._heads[0][0] if self._heads else 0
            shards = [stream.shard for stream in self._streams if stream.applied_offset < offset]
            yield f"the changes of {shards=} are over serving.pool_max_lag={loaded.max_lag:g} s late"
        if shards := [stream.shard for stream in self._streams if stream.is_incomplete()]:
            yield f"the servers of {shards=} have skipped events, or need a new graph for a deletion"
        if live.status.has_inexact_removal:
            yield "a deletion needs a new graph, because this server cannot find or count all of its items"
        if live.clock.now_ms // 1000 - self._tables.pool.newest_evicted_time <= PROTECTED_SECONDS:
            yield f"a cluster had more active users within {PROTECTED_SECONDS} s than its queue holds"

    def _review_sources(self) -> None:
        """If many streams are late, this server or its link is slow, and snapshots would only add to its work."""
        overdue_offset = self._get_head_offset(_OVERDUE_SHARE * self._loaded.max_lag)
        abandon_offset = self._get_head_offset(_ABANDON_SHARE * self._loaded.max_lag)
        late_count = sum(stream.is_behind(overdue_offset) for stream in self._streams)
        for number, stream in enumerate(self._streams):
            stream.may_return = late_count == 0 and number == int(read_clock() / _RETURN_INTERVAL) % len(self._streams)
            if late_count > max(len(self._streams) // 4, 1):
                stream.set_overdue_offset(0)
            else:
                stream.set_overdue_offset(overdue_offset, self._get_successor_offset(stream))
                stream.abandon_successor(abandon_offset)

    def _get_successor_offset(self, stream: TableStream) -> int:
        """Return the offset of the log read that started _LEAD_SHARE after the first one that the source lacks."""
        heads = [head for head in self._heads if stream.is_behind(head[0])]
        min_time = heads[0][1] + _LEAD_SHARE * self._loaded.max_lag if heads else 0
        return next((offset for offset, read_at, _ in heads if read_at >= min_time), heads[-1][0] if heads else 0)

    def _get_head_offset(self, min_age: float) -> int:
        """Return the offset of the latest log read that some stream has not reached for `min_age` seconds, or 0."""
        max_time = read_clock() - min_age
        return next((offset for offset, read_at, _ in reversed(self._heads) if read_at <= max_time), 0)

    def _update_pool_time(self) -> None:
        while self._heads and all(stream.applied_offset >= self._heads[0][0] for stream in self._streams):
            self._loaded.set_pool_time(*self._heads.popleft()[1:])
