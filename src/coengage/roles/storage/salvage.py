"""Appends the commits that only a returning storage node has. See journal/old-disk-recovery.md.

They get new offsets, but precede everything that the cluster has saved since. So the events keep the time at which
their history ended, and the deletions apply only up to that time. Repeating a salvage changes no graph.
"""

import asyncio
import itertools
from collections.abc import Iterator, Sequence
from typing import Literal, NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from coengage.config import Config
from coengage.core.errors import UnavailableError
from coengage.core.slots import SLOT_COUNT
from coengage.etcd.client import EtcdClient
from coengage.events.schema import Action
from coengage.log.catalog import SEGMENTS_PREFIX, Catalog, read_catalog
from coengage.log.directives import NO_CUTOFF, decode_directives, encode_directives, remove_deleted, select_deletions
from coengage.log.maintenance.repair import list_segment_files
from coengage.log.reader import SegmentReader, Window
from coengage.log.segment import Segment
from coengage.log.write.committer import Committer, SegmentKind, encode_segment
from coengage.log.write.fence import MAX_ID_COUNT, CheckedWrite
from coengage.log.write.quorum import QuorumUploader
from coengage.log.write.writer import combine_batches
from coengage.transport.cluster_clock import ClusterClock
from coengage.transport.files.client import FileClient

_ROWS_PER_COMMIT = 200_000


class History(msgspec.Struct, frozen=True):
    """The state of an etcd member whose log continues beyond a fork."""

    format_version: Literal[1]
    shared_offset: int  # The cluster's catalog has all of its commits up to this offset.
    catalog: Catalog
    publication: bytes | None

    @property
    def end_time_ms(self) -> int:
        return max((segment.acknowledged_at for segment in self.catalog.segments), default=0)


class _Directive(NamedTuple):
    action: int
    id: str
    offset: int
    acknowledged_at: int
    cutoff_ms: int


class Salvage:
    def __init__(
        self, config: Config, etcd: EtcdClient, files: FileClient, uploader: QuorumUploader, history: History
    ) -> None:
        self._config, self._etcd, self._files, self._history = config, etcd, files, history
        self._end_time_ms = history.end_time_ms
        self._clock = ClusterClock(config, files)
        self._reader = SegmentReader(files, config.cluster.storage_nodes, range(SLOT_COUNT))
        self._committer = Committer(etcd, uploader, config.cluster.storage_nodes, self._clock)
        self._saved_commit_ids: set[int] = set()
        self._compared_names: set[str] = set()  # Of the cluster's segments.
        self._finished_reads: set[tuple[str, Window]] = set()  # Of the history's segments.
        self._read_time_ms = self._read_revision = 0  # Of the last read of the cluster's catalog.
        self.row_count = 0

    async def append_missing_rows(self) -> None:
        """After UnavailableError, the next call continues."""
        self._read_time_ms = (await self._clock.read_time()).latest_ms
        catalog = await read_catalog(self._etcd)
        self._read_revision = catalog.revision
        lost_segments = await self._find_lost_segments(catalog)
        window = Window(min([self._history.shared_offset, *(segment.first_offset - 1 for segment in lost_segments)]))
        present_segments = window.select_segments(set(catalog.segments) - lost_segments)
        own_table = await self._read_directives(self._history.catalog.segments, window)
        own, current = map(_index_directives, (own_table, await self._read_directives(present_segments, window)))
        later_keys = {key for key, directive in current.items() if self._is_later(directive, own.get(key))}
        if missing := [own[key] for key in own.keys() - later_keys if not self._is_copy(current.get(key), own[key])]:
            await self._append_directives(missing)
            await self.append_missing_rows()  # The events' commits must account for the new directives too.
            return
        # The copy of a lost deletion also removes the events that followed it before the fork.
        if not any(segment.holds_directives for segment in lost_segments):
            await self._read_saved_commits([segment for segment in present_segments if not segment.holds_directives])
        later_deleted_ids = [user_id for is_user, user_id in later_keys if is_user]
        await self._append_events(window, select_deletions(own_table), later_deleted_ids)
        for segment in lost_segments:
            await self._etcd.delete(SEGMENTS_PREFIX + segment.name)

    async def _find_lost_segments(self, catalog: Catalog) -> set[Segment]:
        """Return the segments from before the fork that have no file, because the history merged and deleted them."""
        listings = await list_segment_files(self._files, self._config.cluster.storage_nodes, len(catalog.segments))
        if len(listings) < self._config.cluster.majority:
            raise UnavailableError(f"only {len(listings)} storage nodes list their files")
        return {
            segment
            for segment in catalog.segments
            if segment.last_offset <= self._history.catalog.revision
            and segment.acknowledged_at <= self._end_time_ms
            and not any(segment.name in listing for listing in listings.values())
        }

    async def _read_saved_commits(self, segments: Sequence[Segment]) -> None:
        for segment in segments:
            if segment.first_offset <= self._history.catalog.revision and segment.name not in self._compared_names:
                rows = await self._reader.read_rows([segment])
                self._saved_commit_ids.update(pc.unique(_compute_commit_ids(rows)).to_pylist())
                self._compared_names.add(segment.name)

    async def _read_directives(self, segments: Sequence[Segment], window: Window) -> pa.Table:
        selected_segments = window.select_segments(segment for segment in segments if segment.holds_directives)
        return decode_directives(window.select_rows(await self._reader.read_rows(selected_segments)))

    def _is_later(self, current: _Directive, own: _Directive | None) -> bool:
        """Return whether the cluster's directive for an ID follows the whole history, whose last for it is `own`."""
        if current.cutoff_ms != NO_CUTOFF:
            return current.cutoff_ms > self._end_time_ms
        return own is None or current.offset > own.offset or current.acknowledged_at > self._end_time_ms

    def _is_copy(self, current: _Directive | None, own: _Directive) -> bool:
        return current is not None and (current == own or current.cutoff_ms == self._end_time_ms)

    async def _append_events(self, window: Window, own_deletions: pa.Table, later_deleted_ids: list[str]) -> None:
        def select_missing(rows: pa.Table) -> list[pa.Table]:
            rows = remove_deleted(window.select_rows(rows), own_deletions)
            rows = rows.filter(~np.isin(_compute_commit_ids(rows), list(self._saved_commit_ids)))
            is_deleted = pc.is_in(rows["user_id"], pa.array(later_deleted_ids, pa.string()))
            return list(_split_between_commits(rows.filter(pc.invert(is_deleted))))

        read_error = None
        for segment in window.select_segments(self._history.catalog.event_segments):
            if (segment.name, window) in self._finished_reads:
                continue
            try:
                rows = await self._reader.read_rows([segment])
            except UnavailableError as error:
                read_error = error
                continue
            for events in await asyncio.to_thread(select_missing, rows):
                await self._save_rows(events, "backfill", self._end_time_ms + 1)
                self._saved_commit_ids.update(pc.unique(_compute_commit_ids(events)).to_pylist())
            self._finished_reads.add((segment.name, window))
        if read_error:
            raise read_error

    async def _append_directives(self, directives: Sequence[_Directive]) -> None:
        for action in Action:
            ids = [directive.id for directive in directives if directive.action == action]
            for start in range(0, len(ids), MAX_ID_COUNT):
                rows = encode_directives(action, ids[start : start + MAX_ID_COUNT], self._end_time_ms)
                await self._save_rows(await asyncio.to_thread(combine_batches, [rows]), "directives")

    async def _save_rows(self, rows: pa.Table, kind: SegmentKind, acknowledged_at: int = 0) -> None:
        segment, blocks = await asyncio.to_thread(encode_segment, rows, kind, ())
        segment = msgspec.structs.replace(segment, acknowledged_at=acknowledged_at)
        await self._committer.save_segment(CheckedWrite(segment, blocks, self._read_time_ms, self._read_revision))
        self.row_count += len(rows)


def _index_directives(directives: pa.Table) -> dict[tuple[bool, str], _Directive]:
    """Return the directives by whether their ID is a user's, and by that ID."""
    return {(row["action"] == Action.DELETE_USER, row["id"]): _Directive(**row) for row in directives.to_pylist()}


def _compute_commit_ids(rows: pa.Table) -> NDArray[np.int64]:
    """Both sides of a fork use the same offsets, but at different times. Distinct times give distinct products."""
    return rows["acknowledged_at"].to_numpy() * np.int64(0x2545F4914F6CDD1D) + rows["offset"].to_numpy()


def _split_between_commits(rows: pa.Table) -> Iterator[pa.Table]:
    """Yield single chunks of about _ROWS_PER_COMMIT rows. Each batch stays whole."""
    ordered_rows = rows.sort_by("offset")
    offsets = ordered_rows["offset"].to_numpy()
    starts = np.unique(np.searchsorted(offsets, offsets[::_ROWS_PER_COMMIT])).tolist()
    for start, end in itertools.pairwise([*starts, len(offsets)]):
        yield ordered_rows[start:end].combine_chunks()
