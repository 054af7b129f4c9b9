"""Keeps a user's events from being saved between a deletion's scan and its commit. See journal/write-order.md.

A commit of such events waits for the lock, and removes it after a timeout. The deletion then scans again.
"""

import asyncio
import contextlib
import functools
import math
import secrets
from collections.abc import Callable, Iterator
from typing import Literal

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from coengage.core.clock import read_clock
from coengage.core.ids import hash_ids
from coengage.etcd.client import Compare, Delete, EtcdClient, KeyValue, Operation, Put, Range
from coengage.log.segment import Segment
from coengage.log.write.commit_checks import CommitCheck
from coengage.transport.cluster_clock import ClusterClock

LOCKS_PREFIX = "/log/deletion-locks/"  # + random name.
_NEWEST_LOCK_KEY = "/log/newest-deletion-lock"  # It has the mod_revision of the last lock.
_PRIORITY_KEY = "/log/event-commit-priority"  # While it exists, new locks wait for at most _PRIORITY_TIMEOUT.
_PRIORITY_TIMEOUT = 0.2
_PRIORITY_REJECTION_COUNT = 2  # Each new lock rejects a transaction of events, so many servers could starve a commit.
_POLL_INTERVAL = 0.01
_MAX_INLINE_ROWS = 20_000  # While a thread waits for the GIL, further locks would reject the transaction.
_MAX_AGE_MS = 15_000  # No deletion runs this long, so its server has failed.


class LockLostError(Exception):
    """A commit of events has removed the lock."""


class _LockedUsers(msgspec.Struct, array_like=True):
    format_version: Literal[1]
    seed: int
    user_hashes: bytes
    after_timestamp: int  # Readers drop the copies of events up to it, so those need no lock.
    created_at_ms: int
    timeout: float


def _hash_users(user_ids: pa.ChunkedArray, seed: int) -> NDArray[np.uint32]:
    return hash_ids(user_ids, seed).astype(np.uint32)


class DeletionLock(CommitCheck):
    """The deletion's commit requires the lock, and releases it."""

    def __init__(self, etcd: EtcdClient) -> None:
        self._etcd, self._key, self.revision = etcd, LOCKS_PREFIX, 0

    async def lock_users(self, user_ids: pa.ChunkedArray, after_timestamp: int, now_ms: int, timeout: float) -> None:
        """Replace the previous lock, so that those of failed deletions don't fill etcd."""
        key, seed = LOCKS_PREFIX + secrets.token_hex(8), secrets.randbits(31)
        users = _LockedUsers(1, seed, _hash_users(user_ids, seed).tobytes(), after_timestamp, now_ms, timeout)
        operations = [
            Put(key, msgspec.msgpack.encode(users)),
            Put(_NEWEST_LOCK_KEY, b""),
            Delete(_PRIORITY_KEY),
            *self.create_operations(None),
        ]
        priority_deadline = read_clock() + _PRIORITY_TIMEOUT
        self._key = key
        while True:
            absent_keys = [key, _PRIORITY_KEY] if read_clock() < priority_deadline else [key]
            conditions = [Compare(absent_key, "version", "==", 0) for absent_key in absent_keys]
            result = await self._etcd.txn(conditions, operations, [Range(key)], idempotent=True)
            if result.succeeded or result.ranges[0].items:
                break
            await asyncio.sleep(_POLL_INTERVAL)
        self.revision = result.revision if result.succeeded else result.ranges[0].items[0].mod_revision

    async def release_users(self) -> None:
        await self._etcd.delete(self._key)

    def get_conditions(self) -> list[Compare]:
        return [Compare(self._key, "mod_revision", "==", self.revision)]

    def create_operations(self, segment: Segment | None) -> list[Operation]:
        return [Delete(self._key)]

    async def refresh_conditions(self) -> bool:
        if (item := await self._etcd.get(self._key)) is None or item.mod_revision != self.revision:
            raise LockLostError
        return False


class UnlockedUsersCheck(CommitCheck):
    """Serves all commits of one writer in turn, so that only a new lock rejects a transaction."""

    def __init__(self, etcd: EtcdClient, clock: ClusterClock) -> None:
        self._etcd, self._clock = etcd, clock
        self._unlocked_revision = 0  # No lock up to this revision still exists.

    @contextlib.contextmanager
    def start_commit(self, row_count: int, get_events: Callable[[], pa.Table]) -> Iterator[None]:
        self._row_count, self._get_events = row_count, functools.cache(get_events)
        self._checked_revision, self._wait_start = self._unlocked_revision, math.inf
        self._rejection_count = 0
        self._timeouts: dict[str, float | None] = {}  # By the key of a lock.
        try:
            yield
        finally:
            del self._get_events

    def get_conditions(self) -> list[Compare]:
        return [Compare(_NEWEST_LOCK_KEY, "mod_revision", "<", self._checked_revision + 1)]

    def create_operations(self, segment: Segment | None) -> list[Operation]:
        return [Delete(_PRIORITY_KEY)] if self._needs_priority else []

    @property
    def _needs_priority(self) -> bool:
        return self._rejection_count >= _PRIORITY_REJECTION_COUNT

    async def refresh_conditions(self) -> bool:
        self._rejection_count += 1
        min_revision = self._checked_revision + 1
        reads = [Range(_NEWEST_LOCK_KEY, min_mod_revision=min_revision), Range(LOCKS_PREFIX, prefix=True)]
        writes: list[Operation] = [Put(_PRIORITY_KEY, b"")] if self._needs_priority else []
        releases = self.create_operations(None)  # A deletion for which this commit waits may need another lock.
        while True:
            result = await self._etcd.txn([], [*writes, *reads], idempotent=True)
            newest_lock, locks = result.ranges
            if not await self._must_wait(locks.items):
                break
            writes, releases = releases, []
            await asyncio.sleep(_POLL_INTERVAL)
        self._checked_revision = result.revision
        if not locks.items:
            self._unlocked_revision = result.revision
        return bool(newest_lock.items)

    async def _must_wait(self, locks: list[KeyValue]) -> bool:
        """Remove the `locks` of this commit's users once all their timeouts have passed. They share one wait."""
        timeouts = {}
        for item in locks:
            if item.key not in self._timeouts:
                is_small = self._row_count + len(item.value) // 4 <= _MAX_INLINE_ROWS
                timeout = self._find_timeout(item) if is_small else await asyncio.to_thread(self._find_timeout, item)
                self._timeouts[item.key] = timeout
            if (timeout := self._timeouts[item.key]) is not None:
                timeouts[item.key] = timeout
        if timeouts:
            self._wait_start = min(self._wait_start, read_clock())
            if read_clock() < self._wait_start + max(timeouts.values()):
                return True
        for key in timeouts:
            await self._etcd.delete(key)
        return False

    def _find_timeout(self, item: KeyValue) -> float | None:
        """Return the seconds after which this commit removes a lock, or None if it doesn't wait for it."""
        users = msgspec.msgpack.decode(item.value, type=_LockedUsers)
        if abs(self._clock.convert_time(read_clock()).earliest_ms - users.created_at_ms) > _MAX_AGE_MS:
            return 0.0
        events = self._get_events()
        user_ids = events["user_id"].filter(pc.greater(events["timestamp"], users.after_timestamp))
        is_locked = np.isin(_hash_users(user_ids, users.seed), np.frombuffer(users.user_hashes, np.uint32))
        return users.timeout if is_locked.any() else None
