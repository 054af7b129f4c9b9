"""Measures which deletions have left the disks of all nodes, and the archive."""

import itertools
import sys
from collections.abc import Awaitable, Callable, Collection, Mapping
from typing import Literal, TypeAlias

import msgspec
import pyarrow.compute as pc

from coengage.config import Config
from coengage.core.slots import SLOT_COUNT
from coengage.etcd.client import Compare, EtcdClient, Put
from coengage.log.archive.import_marks import read_import_marks
from coengage.log.archive.state import read_archive_state
from coengage.log.format.segment import Segment
from coengage.log.maintenance.erasure import get_first_user_id_offset, read_erasure_state
from coengage.log.maintenance.listing import list_segment_files
from coengage.log.metadata.catalog import Catalog, read_catalog
from coengage.log.metadata.epoch import get_name_revision
from coengage.log.metadata.hash_key import get_hash_key
from coengage.log.metadata.running_writes import read_running_writes
from coengage.log.metadata.status import ErasureStatus
from coengage.log.read.reader import SegmentReader, Window
from coengage.transport.files.client import FileClient

GraphCheck: TypeAlias = Callable[[int], Awaitable[bool]]  # Whether a disk may have a graph from before this offset.

_ERASED_KEY = "/log/erased"
_CLEANUP_SECONDS = 600.0  # For the last merges and the removal of the replaced files.


class _ErasedOffset(msgspec.Struct):
    offset: int
    format_version: Literal[1] = 1


def get_erasure_timeout(config: Config) -> float:
    """Return the seconds within which a deletion is erased: the longer of two passes and two publications."""
    publication_seconds = config.build.refresh_interval + config.build.freshness_deadline
    return 2 * max(config.log.erasure_period, publication_seconds) + _CLEANUP_SECONDS


def encode_erased_offset(offset: int) -> Put:
    return Put(_ERASED_KEY, msgspec.json.encode(_ErasedOffset(offset)))


class ErasureMonitor:
    def __init__(
        self,
        config: Config,
        etcd: EtcdClient,
        files: FileClient,
        leader_condition: Compare,
        has_graphs_before: GraphCheck | None = None,
    ) -> None:
        self._files, self._has_graphs_before = files, has_graphs_before
        self._config, self._etcd, self._leader_condition = config, etcd, leader_condition
        self._reader = SegmentReader(files, config.cluster.storage_nodes, range(SLOT_COUNT))
        # The catalog of this revision had no ID and no event of the deletions up to this offset.
        self._clean_revision = self._clean_offset = 0
        self._summaries: dict[tuple[str, int], tuple[int, int]] = {}

    async def measure_erasure(
        self, catalog: Catalog, listings: Mapping[str, Collection[str]], retained_offset: int = sys.maxsize
    ) -> ErasureStatus:
        """`listings` has the file names of each storage node that answered. No version predates `retained_offset`."""
        item = await self._etcd.get(_ERASED_KEY) if catalog.deletion_segments else None
        erased_offset = msgspec.json.decode(item.value, type=_ErasedOffset).offset if item else 0
        if Window(erased_offset).select_segments(catalog.deletion_segments):
            erased_offset = await self._advance_offset(erased_offset, retained_offset, catalog, listings)
        if not (segments := Window(erased_offset).select_segments(catalog.deletion_segments)):
            return ErasureStatus(erased_offset)
        row_count, oldest_time_ms = await self._summarize_segment(segments[0], erased_offset)
        row_count += sum(segment.row_count for segment in segments[1:])
        return ErasureStatus(erased_offset, row_count, oldest_time_ms / 1000 + get_erasure_timeout(self._config))

    async def _advance_offset(
        self, erased_offset: int, retained_offset: int, catalog: Catalog, listings: Mapping[str, Collection[str]]
    ) -> int:
        if self._clean_offset <= erased_offset:
            purged_offset = (await read_erasure_state(self._etcd)).purged_offset
            user_id_offsets = filter(None, map(get_first_user_id_offset, catalog.deletion_segments))
            clean_offset = min([purged_offset, retained_offset, *(offset - 1 for offset in user_id_offsets)])
            if clean_offset <= erased_offset:
                return erased_offset
            catalog = await read_catalog(self._etcd)  # The caller's catalog may predate the end of the pass.
            self._clean_revision, self._clean_offset = catalog.revision, clean_offset
        if self._has_replaced_files(catalog, listings):
            return erased_offset
        revisions = [mark.create_revision for mark in await read_import_marks(self._etcd)]  # They become dirty marks.
        archive = await read_archive_state(self._etcd)
        if any(revision <= self._clean_revision for revision in (*revisions, *archive.dirty_directories.values())):
            return erased_offset
        if archive.old_locations or (archive.checkpoint and archive.checkpoint.log_offset < self._clean_offset):
            return erased_offset
        if self._has_graphs_before and await self._has_graphs_before(self._clean_offset):
            return erased_offset
        await self._etcd.refresh_storage_set()  # `_has_graphs_before` waits only for the nodes outside it.
        # An abandoned merge may have read a replaced file. Its output is a running write, or else in a later listing.
        addresses = self._config.cluster.storage_nodes
        running_names = await read_running_writes(self._config, addresses)
        if running_names is None or any(map(self._is_old_name, running_names)):
            return erased_offset
        if self._has_replaced_files(catalog, await list_segment_files(self._files, addresses, len(catalog.segments))):
            return erased_offset
        await self._etcd.txn([self._leader_condition], [encode_erased_offset(self._clean_offset)], idempotent=True)
        return self._clean_offset

    def _is_old_name(self, name: str) -> bool:
        return get_name_revision(name) <= f"{self._clean_revision:012d}"

    def _has_replaced_files(self, catalog: Catalog, listings: Mapping[str, Collection[str]]) -> bool:
        """A storage node without a listing may have any file."""
        names = set(itertools.chain(*listings.values())) - {segment.name for segment in catalog.segments}
        return len(listings) < len(self._config.cluster.storage_nodes) or any(map(self._is_old_name, names))

    async def _summarize_segment(self, segment: Segment, after_offset: int) -> tuple[int, int]:
        """Return the count and the earliest time of the deletions above `after_offset`. The last result is cached."""
        if (cache_key := (segment.name, after_offset)) not in self._summaries:
            rows = await self._reader.read_deletions([segment], await get_hash_key(self._etcd))
            times = Window(after_offset).select_rows(rows)["acknowledged_at"]
            self._summaries = {cache_key: (len(times), pc.min(times).as_py() or segment.acknowledged_at)}
        return self._summaries[cache_key]
