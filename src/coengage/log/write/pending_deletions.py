"""Locks the users of deletions without a write ID while those wait in their queue or scan for long.

An event that overtakes such a deletion makes it fail. This lock only makes that rare: no commit requires it.
"""

import asyncio
import contextlib
import itertools
from typing import NamedTuple, NoReturn

import pyarrow as pa

from coengage.core.clock import read_clock
from coengage.core.errors import CoengageError
from coengage.core.tasks import wait_for_event
from coengage.log.write.commit_queue import Batch
from coengage.log.write.conflict_check import MarkerStore
from coengage.log.write.deletion_locks import DeletionLock
from coengage.log.write.user_scan import UserScan

_RENEWAL_INTERVAL = 0.2
_MIN_TIMEOUT, _MAX_EXTENSION = 0.5, 3.5  # Their sum is below the timeout of a request to a relay.
_STALL_SECONDS = 1.0  # The lock isn't extended for longer after the scan's last progress.
_MAX_USER_COUNT = 30_000  # Each renewal stores 4 bytes per user in etcd.


class _PendingBatch(NamedTuple):
    batch: Batch
    queued_at: float


class PendingDeletionLock:
    def __init__(self, markers: MarkerStore, scan: UserScan) -> None:
        self._clock, self._scan, self._lock = markers.clock, scan, DeletionLock(markers.etcd)
        self._pending: dict[asyncio.Future[int], _PendingBatch] = {}
        self._locked_offsets: list[asyncio.Future[int]] | None = []  # None after a failed write.
        self._timeout, self._is_outdated = 0.0, asyncio.Event()

    def add_batch(self, batch: Batch) -> None:
        if self._pending:  # Otherwise its commit starts now, and has its own lock.
            self._is_outdated.set()
        self._pending[batch.offset] = _PendingBatch(batch, read_clock())
        batch.offset.add_done_callback(self._remove_batch)

    def _remove_batch(self, offset: asyncio.Future[int]) -> None:
        del self._pending[offset]
        self._is_outdated.set()

    async def run(self) -> NoReturn:
        while True:
            await wait_for_event(self._is_outdated, _RENEWAL_INTERVAL)
            self._is_outdated.clear()
            with contextlib.suppress(CoengageError):
                await self._update_lock()

    async def _update_lock(self) -> None:
        entries = [entry for entry in self._pending.values() if not entry.batch.origin.write_id]
        user_counts = itertools.accumulate(len(entry.batch.rows) for entry in entries)
        batches = [entry.batch for entry, count in zip(entries, user_counts, strict=True) if count <= _MAX_USER_COUNT]
        offsets, timeout = [batch.offset for batch in batches], 0.0
        if batches:
            active_until = min(read_clock(), self._scan.progress_time + _STALL_SECONDS)
            timeout = _MIN_TIMEOUT + min(max(active_until - entries[0].queued_at, 0), _MAX_EXTENSION)
        if (offsets, timeout) == (self._locked_offsets, self._timeout):
            return
        self._locked_offsets = None
        if batches:
            now_ms = (await self._clock.read_time()).latest_ms
            arrival_ms = self._clock.convert_time(min(batch.origin.received_at for batch in batches)).latest_ms
            user_ids = pa.concat_tables(batch.rows for batch in batches)["user_id"]
            await self._lock.lock_users(user_ids, arrival_ms, now_ms, timeout)
        else:
            await self._lock.release_users()
        self._locked_offsets, self._timeout = offsets, timeout
