"""Locks the users of deletions without a write ID while those wait in their queue or scan for long.

An event that overtakes such a deletion makes it fail. This lock only makes that rare: no commit requires it.
"""

import asyncio
import contextlib
import itertools
from typing import NoReturn

import pyarrow as pa

from coengage.core.errors import CoengageError
from coengage.core.tasks import wait_for_event
from coengage.log.write.commit_queue import Batch
from coengage.log.write.conflict_check import MarkerStore
from coengage.log.write.deletion_locks import DeletionLock

_RENEWAL_INTERVAL = 0.2
_LOCK_TIMEOUT = 1.5  # Without a renewal for this long, the server has failed.
_MAX_USER_COUNT = 30_000  # Each renewal stores 4 bytes per user in etcd.


class PendingDeletionLock:
    def __init__(self, markers: MarkerStore) -> None:
        self._clock, self._lock = markers.clock, DeletionLock(markers.etcd, is_exclusive=True)
        self._pending: dict[asyncio.Future[int], Batch] = {}
        self._needs_release, self._is_outdated = False, asyncio.Event()

    def add_batch(self, batch: Batch) -> None:
        if self._pending:  # Otherwise its commit starts now, and has its own lock.
            self._is_outdated.set()
        self._pending[batch.offset] = batch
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
        batches = [batch for batch in self._pending.values() if not batch.origin.write_id]
        user_counts = itertools.accumulate(len(batch.rows) for batch in batches)
        batches = [batch for batch, count in zip(batches, user_counts, strict=True) if count <= _MAX_USER_COUNT]
        if batches:
            self._needs_release = True
            now_ms = (await self._clock.read_time()).latest_ms
            arrival_ms = self._clock.convert_time(min(batch.origin.received_at for batch in batches)).latest_ms
            user_ids = pa.concat_tables(batch.rows for batch in batches)["user_id"]
            await self._lock.lock_users(user_ids, arrival_ms, now_ms, _LOCK_TIMEOUT)
        elif self._needs_release:
            await self._lock.release_users()
            self._needs_release = False
