"""Passes the log to one live state, as chunks. Hides and deletions pass a backlog of events and attributes."""

import asyncio
import contextlib
import functools
import math
from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple, NoReturn, TypeAlias

import numpy as np
import pyarrow as pa
import pyarrow.acero  # The first `group_by` would import it, which ends a server that can open no file.
import pyarrow.compute as pc
import structlog

from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.events.attributes import ATTRIBUTE_SCHEMA
from coengage.events.schema import DELETION_SCHEMA, HIDE_SCHEMA, LOGGED_EVENT_SCHEMA, select_event_columns
from coengage.log.format.records import AMENDMENT_CUTOFF, RecordType, remove_superseded
from coengage.log.format.tombstones import Tombstones
from coengage.log.metadata.catalog import Catalog
from coengage.log.read.reader import SegmentReader, Window
from coengage.log.read.retractions import Retraction, read_retractions, remove_retracted
from coengage.log.tail.attributes import AttributeTail
from coengage.log.tail.commit_times import PollHistory
from coengage.log.tail.event_reader import TailEventReader
from coengage.log.tail.poller import Poll, PollStream, ReadPoll
from coengage.log.tail.tombstone_cache import TombstoneCache

MAX_CHUNK_ROWS = 250_000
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
    copy_lag: float = 0.0  # With `read_at`: the seconds by which a follower's log then trailed that of its primary.


class _PreparedRows(NamedTuple):
    rows: pa.Table
    events: pa.Table  # The `rows` that `tombstones` leave, as a chunk has them.
    tombstones: Tombstones | None


_Apply: TypeAlias = Callable[[LogChunk], Awaitable[None]]
_PassDirectives: TypeAlias = Callable[[], Awaitable[None]]  # Applies the hides and deletions of newer polls.


class Subscription:
    def __init__(
        self,
        wait_for_segments: ReadPoll,
        event_reader: TailEventReader,
        record_reader: SegmentReader,
        tombstones: TombstoneCache,
        attributes: AttributeTail,
        log_offset: int,
        history: PollHistory,
        pool_window: float,
        read_ahead: int,
    ) -> None:
        self.applied_at = -math.inf  # The `read_clock` start time of the last read that was fully applied.
        self.caught_up = asyncio.Event()
        self._has_priority = self._is_obsolete = False
        self._replay_count, self._pool_window, self._read_ahead = 0, pool_window, read_ahead
        self._wait_for_segments, self._history = wait_for_segments, history
        self._log_offset, self._window = log_offset, Window(log_offset)
        self._event_reader, self._record_reader = event_reader, record_reader
        self._tombstones, self._attributes = tombstones, attributes
        # The records up to these offsets are applied. The version's build has applied the earlier deletions.
        self._event_offset, self._hide_offset, self._deletion_offset = 0, 0, log_offset
        self._directive_offset = 0  # Hides, deletions and tombstones are all complete up to it.
        self._retractions: list[Retraction] = []

    def start_replay(self) -> None:
        """Treat the next read like the first one, after `apply` has blocked for long. It sets `caught_up` again."""
        self.caught_up.clear()
        self._has_priority = False
        self._replay_count += 1

    async def run(self, apply: _Apply) -> NoReturn:
        """Pass the log to `apply` until cancelled. A failed read is repeated, because it may have met compaction."""
        while True:
            try:
                await self._apply_polls(apply)
            except UnavailableError as error:
                logger.warning("cannot read the log", offset=self._event_offset, error=str(error))

    async def _apply_polls(self, apply: _Apply) -> None:
        """Apply successive polls. Return when the next one must start again from the applied offset."""
        replay_count = self._replay_count
        if not self._event_offset:
            self._window = await self._history.create_window(self._window.after_offset)
        poll = await self._wait_for_first_poll()
        async with contextlib.aclosing(PollStream(self._wait_for_segments, poll.catalog.revision)) as polls:
            while poll.after_revision <= self._event_offset:
                await self._apply_poll(poll, apply, functools.partial(self._apply_newer_directives, polls, apply))
                self.applied_at = poll.started_at
                if replay_count != self._replay_count:
                    return
                self.caught_up.set()
                self._has_priority |= read_clock() - poll.started_at < _PRIORITY_LAG
                poll = await polls.take_poll(self._event_offset)
                if replay_count != self._replay_count or not self._is_recent():
                    return

    async def _apply_poll(self, poll: Poll, apply: _Apply, pass_directives: _PassDirectives) -> None:
        await self._apply_directives(poll.catalog, apply)
        await self._apply_attributes(poll.catalog, apply, pass_directives)
        await self._load_retractions(poll.catalog)
        await self._apply_events(poll.catalog, apply, pass_directives)
        is_obsolete = self._is_obsolete or self._lacks_needed_events()
        chunk = LogChunk(read_at=poll.started_at, offset=self._event_offset, is_obsolete=is_obsolete)
        await apply(chunk._replace(copy_lag=max(poll.started_at - (poll.copied_until or math.inf), 0.0)))

    def _lacks_needed_events(self) -> bool:
        """Return whether a damaged block may have had an event after the version's cut, or one of an active user."""
        active_since_ms = self._history.local_clock.get_time_ms() - _ACTIVE_USER_MS
        return bool(Window(self._log_offset, active_since_ms).select_segments(self._event_reader.damaged_segments))

    def _is_recent(self) -> bool:
        return read_clock() - self.applied_at < self._pool_window

    async def _wait_for_first_poll(self) -> Poll:
        """Live events can be archived after the pool window, and only the whole catalog shows that."""
        poll = await self._wait_for_segments(self._event_offset if self._is_recent() else 0)
        if bundles := [bundle for bundle in poll.catalog.bundles if not bundle.is_imported]:
            self._is_obsolete |= bundles[-1].last_offset > max(self._event_offset, self._log_offset)
        return poll

    async def _apply_directives(self, catalog: Catalog, apply: _Apply) -> None:
        await self._apply_hides(catalog, apply)
        await self._apply_deletions(catalog, apply)
        self._directive_offset = max(self._directive_offset, catalog.revision)

    async def _apply_newer_directives(self, polls: PollStream, apply: _Apply) -> None:
        """A failure is left to the next poll, because no read may fail between the parts of a segment."""
        if (poll := polls.peek_poll(self._directive_offset)) and poll.after_revision <= self._directive_offset:
            with contextlib.suppress(UnavailableError):
                await self._apply_directives(poll.catalog, apply)

    async def _apply_attributes(self, catalog: Catalog, apply: _Apply, pass_directives: _PassDirectives) -> None:
        async def apply_rows(rows: pa.Table) -> None:
            for chunk in _split_table(rows):
                await pass_directives()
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

    async def _apply_events(self, catalog: Catalog, apply: _Apply, pass_directives: _PassDirectives) -> None:
        unapplied = Window(self._event_offset)
        segments = self._window.select_segments(unapplied.select_segments(catalog.event_segments))
        correct_times = None if self.caught_up.is_set() else self._history.create_correction()

        def finish_rows(rows: pa.Table) -> _PreparedRows:
            tombstones = self._tombstones.snapshot
            events = tombstones.remove_deleted(rows) if tombstones else rows
            events = select_event_columns(events, LOGGED_EVENT_SCHEMA.names)
            return _PreparedRows(rows, correct_times(events) if correct_times else events, tombstones)

        def prepare_rows(rows: pa.Table) -> list[_PreparedRows]:
            rows = remove_retracted(_order_live_rows(rows, unapplied, self._window), self._retractions)
            return list(map(finish_rows, _split_table(rows)))

        live_segments = [segment for segment in segments if segment.holds_live_events]
        groups = self._event_reader.map_groups(
            live_segments, prepare_rows, is_bulk=not self._has_priority, read_ahead=self._read_ahead
        )
        async with contextlib.aclosing(groups):
            async for group, parts in groups:
                for part in parts:
                    offset = group[-1].last_offset if group and part is parts[-1] else 0
                    await pass_directives()
                    if part.tombstones is not self._tombstones.snapshot:
                        part = await asyncio.to_thread(finish_rows, part.rows)
                    await apply(LogChunk(events=part.events, offset=offset))
                if group:
                    self._event_offset = group[-1].last_offset
        self._event_offset = max(self._event_offset, catalog.revision)


def _order_live_rows(rows: pa.Table, *windows: Window) -> pa.Table:
    """Return the live events that are in all `windows`, in offset order. A merged segment has them by slot."""
    offsets = rows["offset"].to_numpy()
    is_selected = ~rows["backfill"].to_numpy()
    for window in windows:
        is_selected &= window.match_rows(rows)
    if is_selected.all() and (offsets[1:] >= offsets[:-1]).all():
        return rows
    indexes = np.flatnonzero(is_selected)
    keys = offsets[indexes] - offsets.min()
    keys = keys.astype(np.min_scalar_type(keys.max(initial=0)))  # NumPy has a radix sort for up to 16 bits.
    return pc.take(rows, indexes[keys.argsort(kind="stable")], boundscheck=False)


def _split_table(table: pa.Table) -> Sequence[pa.Table]:
    return [table.slice(start, MAX_CHUNK_ROWS).combine_chunks() for start in range(0, len(table), MAX_CHUNK_ROWS)]
