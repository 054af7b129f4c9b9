"""Log cuts: the fixed input of a build."""

import asyncio
import contextlib
import math
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import ClassVar

import pyarrow as pa

from coengage.config import Config
from coengage.config.build import EPOCHS_PER_WINDOW
from coengage.core.aggregates import RetentionRule
from coengage.core.directory_owner import OWNER_FILE_NAME
from coengage.core.errors import UnavailableError
from coengage.core.slots import SLOT_COUNT
from coengage.etcd.client import Compare, Delete, EtcdClient, Put, Range
from coengage.log.archive.store import Archive
from coengage.log.format.records import RecordType
from coengage.log.format.segment import Segment
from coengage.log.format.tombstones import Tombstones
from coengage.log.metadata.catalog import NEWEST_KEY, PIN_KEY, read_catalog
from coengage.log.metadata.epoch import get_name_revision
from coengage.log.metadata.hash_key import get_hash_key
from coengage.log.metadata.losses import Loss, read_losses
from coengage.log.metadata.read_only import read_copy_times
from coengage.log.metadata.restore_state import check_no_restore, read_restored_publication
from coengage.log.read.intact_reader import IntactBlockReader
from coengage.log.read.reader import SegmentReader, Window
from coengage.log.read.retractions import Retraction, read_retractions, remove_retracted
from coengage.transport.cluster_clock import ClusterClock, ClusterTime
from coengage.transport.files.client import FileClient

_UNPIN_TIMEOUT = 1.0
_ALL_SEGMENTS = slice(None)
_GROUP_SHARE = 1 / 32  # Of `build.task_memory`, for a group of segments.


@dataclass(frozen=True)
class LogCut:
    """The events of the history window up to `log_offset`."""

    # A worker sets this to its own configuration, because its credentials differ from those in `config`.
    process_config: ClassVar[Config | None] = None

    config: Config
    log_offset: int
    cut_time_ms: int
    window: Window
    event_segments: list[Segment]
    deletion_segments: list[Segment]
    hash_key: bytes = field(repr=False)
    attribute_segments: Sequence[Segment] = field(default=(), kw_only=True)
    retractions: Sequence[Retraction] = field(default=(), kw_only=True)
    losses: Sequence[Loss] = field(default=(), kw_only=True)
    is_backdated: bool = field(default=False, kw_only=True)  # It has the time and the window of an earlier cut.
    skip_damaged: bool = field(default=False, kw_only=True)  # Then `read_rows` omits blocks without an intact copy.

    @property
    def row_count(self) -> int:
        return sum(segment.row_count for segment in self.event_segments)

    @property
    def lost_row_count(self) -> int:
        """The events of the window that `coengage recover` has given up."""
        return sum(
            loss.row_count
            for loss in self.losses
            if loss.record_type == RecordType.EVENT
            and (loss.last_offset > self.window.after_offset or loss.acknowledged_at >= self.window.start_time_ms)
        )

    @property
    def epoch_ms(self) -> int:
        return get_epoch_ms(self.config)

    @property
    def first_epoch(self) -> int:
        return int(self.window.start_time_ms) // self.epoch_ms if self.epoch_ms else 0

    def is_changed_by_retraction(self, log_offset: int) -> bool:
        """Return whether a retraction or undo after an earlier cut at `log_offset` may cover one of its events."""
        return any(
            retraction.events.limit_offsets(log_offset).select_segments(self.event_segments)
            for retraction in self.retractions
            if retraction.offset > log_offset
        )

    def has_loss_after(self, log_offset: int) -> bool:
        return any(loss.offset > log_offset for loss in self.losses)

    def check_archive(self) -> None:
        """Raise UnavailableError if the archive fails or stalls. Tasks would take several timeouts to find that."""
        asyncio.run(Archive(self.config).read_file(OWNER_FILE_NAME))

    def create_filter(self, slots: range) -> Callable[[pa.Table], pa.Table]:
        """Return a function that removes the rows of `slots` that are deleted, retracted or outside the window."""
        deletions = asyncio.run(self._read_deletions(slots)) if self.deletion_segments else None
        tombstones = Tombstones(self.hash_key, deletions)
        return lambda rows: tombstones.remove_deleted(remove_retracted(self.window.select_rows(rows), self.retractions))

    def read_rows(self, slots: range, share: slice = _ALL_SEGMENTS) -> Iterator[pa.Table]:
        """Yield the rows in `slots` of a `share` of `event_segments`, in which each bundle counts as its segments."""

        async def read_next_table() -> pa.Table | None:
            return await anext(tables, None)

        tables = self._read_tables(slots, share)
        with contextlib.closing(asyncio.new_event_loop()) as loop:
            try:
                while (table := loop.run_until_complete(read_next_table())) is not None:
                    yield table
            finally:
                loop.run_until_complete(tables.aclose())

    async def _read_tables(self, slots: range, share: slice) -> AsyncGenerator[pa.Table, None]:
        async with FileClient(config := self.process_config or self.config) as files:
            reader_type = IntactBlockReader if self.skip_damaged else SegmentReader
            storage_nodes, group_bytes = self.config.cluster.storage_nodes, _GROUP_SHARE * self.config.build.task_memory
            reader = reader_type(files, storage_nodes, slots, archive=Archive(config), max_group_bytes=group_bytes)
            segments = (await reader.list_members(self.event_segments))[share]
            async with contextlib.aclosing(reader.read_groups(segments, is_bulk=True)) as groups:
                async for _, rows in groups:
                    yield rows

    async def _read_deletions(self, slots: range) -> pa.Table:
        async with FileClient(self.process_config or self.config) as files:
            reader = SegmentReader(files, self.config.cluster.storage_nodes, slots)
            return await reader.read_deletions(self.deletion_segments, self.hash_key)


def get_epoch_ms(config: Config) -> int:
    window = config.build.history_window
    return max(int(1000 * window) // EPOCHS_PER_WINDOW, 1) if window else 0


def select_window(
    config: Config, segments: list[Segment], published_log_offset: int, now_ms: int
) -> tuple[Window, list[Segment]]:
    """Return the history window, which starts with an epoch, and the event `segments` from its first one on."""
    if not (seconds := config.build.history_window):
        return Window(0), segments
    epoch_ms = get_epoch_ms(config)
    window = Window(published_log_offset, (now_ms - 1000 * seconds) // epoch_ms * epoch_ms)
    selected = window.select_segments(segments)
    return window, segments[segments.index(selected[0]) :] if selected else []


async def read_newest_offset(etcd: EtcdClient) -> int:
    """Return the offset of the newest commit of events or user deletions, or 0."""
    item = await etcd.get(NEWEST_KEY)
    return item.mod_revision if item else 0


async def has_deletions(etcd: EtcdClient, after_offset: int) -> bool:
    return bool(Window(after_offset).select_segments((await read_catalog(etcd, after_offset)).deletion_segments))


@contextlib.asynccontextmanager
async def open_cut(
    config: Config,
    etcd: EtcdClient,
    leader_condition: Compare,
    published_log_offset: int,
    published_rule: RetentionRule | None = None,
    must_backdate: bool = False,
) -> AsyncIterator[LogCut]:
    """Cut the log at its newest offset. The cut's files are kept until exit, or until the next cut is opened.

    With `must_backdate`, or if the history window has no segment, it gets the time and the window of `published_rule`.
    Before the first version after a restore, `must_backdate` extends the window to that of the source's graph.
    """
    previous_pin = await etcd.get(PIN_KEY)
    # All files are pinned first, so that none is collected between reading the catalog and pinning its names.
    pin_revision = await _replace_pin(etcd, leader_condition, previous_pin.mod_revision if previous_pin else 0, [])
    try:
        async with FileClient(config) as files:
            now = await ClusterClock(config, files).read_time()
        if copied_ms := (await read_copy_times(etcd)).complete_ms:  # A follower's graph is as old as its copy.
            now = ClusterTime(*(min(time_ms, copied_ms) for time_ms in now))
        catalog = await read_catalog(etcd)
        await check_no_restore(etcd, catalog.revision)
        expiry_ms = now.expiry_ms
        if not published_log_offset and (seconds := config.build.history_window):
            # Restored events expire only if their source had published them.
            published_log_offset, source_time_ms = await read_restored_publication(etcd)
            if must_backdate:  # The source's graph had its window, and the events that were unpublished at its cut.
                source_time_ms = max(source_time_ms - int(1000 * max(seconds, config.build.freshness_deadline)), 0)
            if published_log_offset:
                expiry_ms = min(expiry_ms, source_time_ms + int(1000 * seconds))
        window, event_segments = select_window(config, catalog.history_segments, published_log_offset, expiry_ms)
        time_ms, is_backdated = now.earliest_ms, False
        if (rule := published_rule) and config.build.history_window and (must_backdate or not event_segments):
            time_ms, is_backdated = rule.cut_time_ms, True
            # After a restore, a window can start earlier than its length before the cut.
            end_ms = rule.first_epoch * rule.epoch_ms + math.ceil(1000 * config.build.history_window)
            expiry_ms = min(end_ms, time_ms) if rule.epoch_ms else time_ms
            window, event_segments = select_window(config, catalog.history_segments, rule.after_offset or 0, expiry_ms)
        deletion_segments = catalog.deletion_segments
        hash_key = await get_hash_key(etcd) if deletion_segments else b""
        pinned_segments = event_segments + deletion_segments + catalog.retraction_segments + catalog.attribute_segments
        pin_revision = await _replace_pin(etcd, leader_condition, pin_revision, pinned_segments)
        async with FileClient(config) as files:
            reader = SegmentReader(files, config.cluster.storage_nodes, range(SLOT_COUNT))
            retractions = await read_retractions(reader, catalog.retraction_segments)
        segments = event_segments, deletion_segments
        losses = [loss for loss in await read_losses(etcd) if loss.offset <= catalog.revision]
        yield LogCut(
            config,
            catalog.revision,
            time_ms,
            window,
            *segments,
            hash_key,
            attribute_segments=catalog.attribute_segments,
            retractions=retractions,
            losses=losses,
            is_backdated=is_backdated,
        )
    finally:
        with contextlib.suppress(UnavailableError):
            is_own_pin = Compare(PIN_KEY, "mod_revision", "==", pin_revision)
            await etcd.txn([is_own_pin], [Delete(PIN_KEY)], idempotent=True, timeout=_UNPIN_TIMEOUT)


async def _replace_pin(etcd: EtcdClient, leader_condition: Compare, revision: int, segments: list[Segment]) -> int:
    """Replace the pin of `revision`, so that a delayed duplicate of this write has no effect."""
    value = "\n".join(get_name_revision(segment.name) for segment in segments).encode()
    conditions = [leader_condition, Compare(PIN_KEY, "mod_revision", "==", revision)]
    result = await etcd.txn(conditions, [Put(PIN_KEY, value)], idempotent=True)
    if result.succeeded:
        return result.revision
    result = await etcd.txn(
        [leader_condition, Compare(PIN_KEY, "value", "==", value)], [Range(PIN_KEY)]
    )  # An earlier attempt?
    if not result.succeeded:
        raise UnavailableError("cannot pin the log cut: this controller is no longer the leader")
    return result.ranges[0].items[0].mod_revision
