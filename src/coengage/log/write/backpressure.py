"""Limits on ingest that need no controller: the catalog must fit into etcd, and an import must not outrun merges."""

import asyncio
import contextlib
import math
import time
from typing import NoReturn

import msgspec

from coengage.core.errors import UnavailableError
from coengage.etcd.client import EtcdClient
from coengage.log.format.segment import WRITTEN_DIRECTORY
from coengage.log.maintenance.compaction_plan import MAX_MERGED_BYTES
from coengage.log.metadata.catalog import MAX_SEGMENT_COUNT, count_segments, read_catalog
from coengage.log.metadata.status import STATUS_KEY, LogStatus

MAX_UNMERGED_BYTES = 8 * MAX_MERGED_BYTES  # Enough to keep all merges busy.
REFUSAL_BYTES = 2 * MAX_UNMERGED_BYTES  # Many concurrent batches can outrun compaction despite the delay.
MAX_DELAY = 1.5  # Per batch.
MAX_UNMERGED_COUNT = 10_000  # Backfill is refused above it, which bounds the descriptors that a server reads.
COUNT_INTERVAL = 60.0
_STATUS_INTERVAL = 0.25


class Backpressure:
    def __init__(self, etcd: EtcdClient) -> None:
        self._etcd = etcd
        self._read_time = -math.inf
        self._segment_count = self._unmerged_count = self._status_revision = 0
        self._unmerged_bytes = self._revision = 0  # The backlog, and the revision up to which it counts commits.

    async def run(self) -> NoReturn:
        while True:
            with contextlib.suppress(UnavailableError):
                self._segment_count = await count_segments(self._etcd)
            await asyncio.sleep(COUNT_INTERVAL)

    def check_segment_count(self) -> None:
        if self._segment_count >= MAX_SEGMENT_COUNT:
            raise UnavailableError(
                f"the log is full: segment_count={self._segment_count}; "
                "set log.archive, or build.history_window and log.retention"
            )

    async def has_backlog(self) -> bool:
        if time.monotonic() - self._read_time >= _STATUS_INTERVAL:
            self._read_time = time.monotonic()
            await self._read_backlog()
        return self._unmerged_bytes > MAX_UNMERGED_BYTES

    async def wait_for_compaction(self) -> None:
        deadline = time.monotonic() + MAX_DELAY
        while await self.has_backlog() and time.monotonic() < deadline:
            await asyncio.sleep(_STATUS_INTERVAL)
        if self._unmerged_bytes > REFUSAL_BYTES or self._unmerged_count > MAX_UNMERGED_COUNT:
            raise UnavailableError(
                f"backfill is paused: {self._unmerged_count} segments wait for compaction, which needs a controller"
            )

    async def _read_backlog(self) -> None:
        """Add the commits since the controller's last status to its backlog."""
        self._unmerged_count, item = await asyncio.gather(
            count_segments(self._etcd, f"{WRITTEN_DIRECTORY}/"), self._etcd.get(STATUS_KEY)
        )
        if self._unmerged_count > MAX_UNMERGED_COUNT:
            return
        status_revision, revision, byte_count = self._status_revision, self._revision, self._unmerged_bytes
        if item and item.mod_revision != status_revision:
            status_revision = revision = item.mod_revision
            byte_count = msgspec.json.decode(item.value, type=LogStatus).unmerged_byte_count
        catalog = await read_catalog(self._etcd, revision)
        byte_count += sum(segment.size for segment in catalog.segments if not segment.is_merged)
        self._status_revision, self._revision, self._unmerged_bytes = status_revision, catalog.revision, byte_count
