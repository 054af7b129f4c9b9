"""Replay and tailing of the live events of a range of slots, and of all other records."""

import asyncio
import contextlib
import functools
import math
import weakref
from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple, NoReturn, Self, TypeAlias

import pyarrow as pa
import pyarrow.acero  # The first `group_by` would import it, which ends a server that can open no file.
import pyarrow.compute as pc
import structlog

from coengage.config import Config
from coengage.core.clock import SteadyClock, read_clock
from coengage.core.errors import UnavailableError
from coengage.core.resources import read_memory_limit
from coengage.core.slots import SLOT_COUNT
from coengage.etcd.client import EtcdClient
from coengage.events.attributes import ATTRIBUTE_SCHEMA
from coengage.events.schema import DELETION_SCHEMA, HIDE_SCHEMA, LOGGED_EVENT_SCHEMA, select_event_columns
from coengage.log.format.records import AMENDMENT_CUTOFF, RecordType, remove_superseded
from coengage.log.metadata.catalog import Catalog, read_catalog
from coengage.log.read.reader import SegmentReader, Window
from coengage.log.read.retractions import Retraction, read_retractions, remove_retracted
from coengage.log.relay.channel import TAIL_PATH, RangeContents, RelayChannel, TailRequest, TailResponse
from coengage.log.tail.attributes import AttributeTail
from coengage.log.tail.commit_times import PollHistory
from coengage.log.tail.event_reader import TailEventReader
from coengage.log.tail.poller import Poll, SharedPolls
from coengage.log.tail.tombstone_cache import TombstoneCache
from coengage.transport.cluster_clock import ClusterClock
from coengage.transport.files.client import FileClient

MAX_CHUNK_ROWS = 250_000
_GROUP_MEMORY_SHARE = 1 / 512  # Fetching, decoding and applying a group of segments takes several times its size.
_POLL_TIMEOUT = 10.0
_ACTIVE_USER_MS = 60_000  # A user is a source for at least this long after an event.
_PRIORITY_LAG = 3.0  # A replay makes bulk reads until its lag first falls below this.

logger = structlog.get_logger(__name__)


class LogChunk(NamedTuple):
    """Hides and deletions apply before `events`. Each table is in offset order."""

    hides: pa.Table = HIDE_SCHEMA.empty_table()  # At most one row per item.
    deletions: pa.Table = DELETION_SCHEMA.empty_table()  # Of all slots, above the subscription's `log_offset`.
    events: pa.Table = LOGGED_EVENT_SCHEMA.empty_table()  # Without backfill, and without deleted or retracted events.
    read_at: float | None = None  # If set, the log is applied up to this `read_clock` time once this chunk is.
    offset: int = 0  # If set, the log is then applied up to it. Otherwise later chunks may have lower offsets.
    attributes: pa.Table = ATTRIBUTE_SCHEMA.empty_table()  # Of all items. Only each key's rows are in offset order.
    is_obsolete: bool = False  # With `read_at`: records that the subscription needed have left the log, or are damaged.


_Apply: TypeAlias = Callable[[LogChunk], Awaitable[None]]


class LogTailer:
    """Asks a relay for new segments, once per interval for all its subscriptions."""

    def __init__(self, config: Config, etcd: EtcdClient, files: FileClient, clock: SteadyClock) -> None:
        """`clock` dates replayed events, so the live state must expire them by the same instance."""
        self._config, self._etcd, self._files = config, etcd, files
        self._relay = RelayChannel(config, TAIL_PATH, TailResponse)
        self._polls = SharedPolls(self._read_poll)
        self._slot_ranges: set[tuple[int, int]] = set()  # Of the subscriptions that waited since the last request.
        self._prefetched: RangeContents = {}
        self._history = PollHistory(config.serving.pool_window, ClusterClock(config, files), clock)
        self._tombstone_caches = weakref.WeakValueDictionary[range, TombstoneCache]()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._polls.close()
        await self._relay.close()

    async def synchronize_clock(self) -> SteadyClock:
        """Return the new clock of later subscriptions. It has the cluster's time, like timestamps and log cuts."""
        self._history = await self._history.copy_with_cluster_time()
        return self._history.local_clock

    def subscribe(self, slots: range, log_offset: int, attribute_offset: int = 0) -> "Subscription":
        """Subscribe to the events above `log_offset` or within the pool window, and to the later attribute records."""
        storage_nodes = self._config.cluster.storage_nodes
        group_bytes = _GROUP_MEMORY_SHARE * self._config.serving.compute_memory_limit(read_memory_limit())
        event_reader = TailEventReader(self._etcd, self._files, storage_nodes, slots, self._prefetched, group_bytes)
        deletion_reader = SegmentReader(
            self._files, storage_nodes, slots, self._prefetched, max_group_bytes=group_bytes
        )
        record_reader = SegmentReader(self._files, storage_nodes, range(SLOT_COUNT), max_group_bytes=group_bytes)
        tombstones = self._tombstone_caches.setdefault(slots, TombstoneCache(self._etcd, deletion_reader))
        wait_for_segments = functools.partial(self._wait_for_segments, slots)
        return Subscription(
            wait_for_segments,
            event_reader,
            record_reader,
            tombstones,
            AttributeTail(record_reader, attribute_offset),
            log_offset,
            self._history,
            self._config.serving.pool_window,
        )

    async def _wait_for_segments(self, slots: range, after_revision: int) -> Poll:
        self._slot_ranges.add((slots.start, slots.stop))
        poll = await self._polls.wait_for_poll()
        self._history.record_poll(poll.catalog.revision, poll.started_at)
        if poll.after_revision <= after_revision:
            return poll
        return Poll(read_clock(), after_revision, await read_catalog(self._etcd, after_revision))

    async def _read_poll(self, after_revision: int) -> Poll:
        request = TailRequest(after_revision, list(self._slot_ranges))
        self._slot_ranges.clear()
        response, send_time = await self._relay.send_request(request, read_clock() + _POLL_TIMEOUT)
        self._prefetched.clear()
        self._prefetched.update(response.contents)
        return response.poll._replace(started_at=min(send_time + response.poll.started_at, read_clock()))


class Subscription:
    def __init__(
        self,
        wait_for_segments: Callable[[int], Awaitable[Poll]],
        event_reader: TailEventReader,
        record_reader: SegmentReader,
        tombstones: TombstoneCache,
        attributes: AttributeTail,
        log_offset: int,
        history: PollHistory,
        pool_window: float,
    ) -> None:
        self.applied_at = -math.inf  # The `read_clock` start time of the last read that was fully applied.
        self.caught_up = asyncio.Event()
        self._has_priority = self._is_obsolete = False
        self._replay_count, self._pool_window = 0, pool_window
        self._wait_for_segments, self._history = wait_for_segments, history
        self._log_offset, self._window = log_offset, Window(log_offset)
        self._event_reader, self._record_reader = event_reader, record_reader
        self._tombstones, self._attributes = tombstones, attributes
        # The records up to these offsets are applied. The version's build has applied the earlier deletions.
        self._event_offset, self._hide_offset, self._deletion_offset = 0, 0, log_offset
        self._retractions: list[Retraction] = []

    def start_replay(self) -> None:
        """Treat the next read like the first one, after `apply` has blocked for long. It sets `caught_up` again."""
        self.caught_up.clear()
        self._has_priority = False
        self._replay_count += 1

    async def run(self, apply: _Apply) -> NoReturn:
        """Pass the log to `apply` until cancelled. A failed read is repeated, because it may have met compaction."""
        while True:
            replay_count = self._replay_count
            try:
                if not self._event_offset:
                    self._window = await self._history.create_window(self._window.after_offset)
                poll = await self._wait_for_poll()
                await self._apply_hides(poll.catalog, apply)
                await self._apply_deletions(poll.catalog, apply)
                await self._apply_attributes(poll.catalog, apply)
                await self._load_retractions(poll.catalog)
                await self._apply_events(poll.catalog, apply)
                is_obsolete = self._is_obsolete or self._lacks_needed_events()
                await apply(LogChunk(read_at=poll.started_at, offset=self._event_offset, is_obsolete=is_obsolete))
            except UnavailableError as error:
                logger.warning("cannot read the log", offset=self._event_offset, error=str(error))
            else:
                self.applied_at = poll.started_at
                if replay_count == self._replay_count:
                    self.caught_up.set()
                    self._has_priority |= read_clock() - poll.started_at < _PRIORITY_LAG

    def _lacks_needed_events(self) -> bool:
        """Return whether a damaged block may have had an event after the version's cut, or one of an active user."""
        active_since_ms = self._history.local_clock.get_time_ms() - _ACTIVE_USER_MS
        return bool(Window(self._log_offset, active_since_ms).select_segments(self._event_reader.damaged_segments))

    async def _wait_for_poll(self) -> Poll:
        """Live events can be archived after the pool window, and only the whole catalog shows that."""
        is_recent = read_clock() - self.applied_at < self._pool_window
        poll = await self._wait_for_segments(self._event_offset if is_recent else 0)
        if bundles := [bundle for bundle in poll.catalog.bundles if not bundle.is_imported]:
            self._is_obsolete |= bundles[-1].last_offset > max(self._event_offset, self._log_offset)
        return poll

    async def _apply_attributes(self, catalog: Catalog, apply: _Apply) -> None:
        async def apply_rows(rows: pa.Table) -> None:
            for chunk in _split_table(rows):
                await apply(LogChunk(attributes=chunk))

        await self._attributes.apply_records(catalog, apply_rows, is_bulk=not self._has_priority)

    async def _apply_hides(self, catalog: Catalog, apply: _Apply) -> None:
        unapplied = Window(self._hide_offset)
        if segments := unapplied.select_segments(catalog.hide_segments):
            for reader in self._record_reader.split_slots(segments):  # All hides together can exceed the memory.
                rows = unapplied.select_rows(await reader.read_hides(segments))
                hides = await asyncio.to_thread(remove_superseded, RecordType.HIDE, rows)
                for chunk in _split_table(hides.select(HIDE_SCHEMA.names)):
                    await apply(LogChunk(hides=chunk))
        self._hide_offset = max(self._hide_offset, catalog.revision)

    async def _apply_deletions(self, catalog: Catalog, apply: _Apply) -> None:
        await self._tombstones.load_deletions(catalog)
        unapplied = Window(self._deletion_offset)
        if segments := unapplied.select_segments(catalog.deletion_segments):
            rows = unapplied.select_rows(await self._record_reader.read_deletions(segments, self._tombstones.hash_key))
            rows = rows.filter(pc.not_equal(rows["cutoff_ms"], AMENDMENT_CUTOFF))
            # An ID is erased only once no retained version predates its deletion.
            deletions = rows.select(DELETION_SCHEMA.names).filter(pc.not_equal(rows["user_id"], ""))
            self._is_obsolete |= len(deletions) < len(rows)
            for chunk in _split_table(await asyncio.to_thread(deletions.sort_by, "offset")):
                await apply(LogChunk(deletions=chunk))
        self._deletion_offset = max(self._deletion_offset, catalog.revision)

    async def _load_retractions(self, catalog: Catalog) -> None:
        """They affect only later reads. For the applied events, the controller publishes a version that replays."""
        loaded_offset = self._retractions[-1].offset if self._retractions else 0
        segments = Window(loaded_offset).select_segments(catalog.retraction_segments)
        retractions = await read_retractions(self._record_reader, segments)
        self._retractions += [retraction for retraction in retractions if retraction.offset > loaded_offset]

    async def _apply_events(self, catalog: Catalog, apply: _Apply) -> None:
        segments = self._window.select_segments(Window(self._event_offset).select_segments(catalog.event_segments))
        live_segments = [segment for segment in segments if segment.holds_live_events]
        groups = self._event_reader.read_groups(live_segments, is_bulk=not self._has_priority)
        async with contextlib.aclosing(groups):
            async for group, rows in groups:
                if not group or group[0].is_merged:
                    rows = await asyncio.to_thread(self._select_merged_rows, rows)
                rows = await self._tombstones.remove_deleted(remove_retracted(rows, self._retractions))
                if not self.caught_up.is_set():
                    rows = self._history.correct_times(rows)
                for chunk in (chunks := _split_table(select_event_columns(rows, LOGGED_EVENT_SCHEMA.names))):
                    offset = group[-1].last_offset if group and chunk is chunks[-1] else 0
                    await apply(LogChunk(events=chunk, offset=offset))
                if group:
                    self._event_offset = group[-1].last_offset
        self._event_offset = max(self._event_offset, catalog.revision)

    def _select_merged_rows(self, rows: pa.Table) -> pa.Table:
        selected_rows = self._window.select_rows(Window(self._event_offset).select_rows(rows))
        return selected_rows.filter(pc.invert(selected_rows["backfill"])).sort_by("offset")


def _split_table(table: pa.Table) -> Sequence[pa.Table]:
    return [table.slice(start, MAX_CHUNK_ROWS).combine_chunks() for start in range(0, len(table), MAX_CHUNK_ROWS)]
