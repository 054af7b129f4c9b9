"""Keeps a user's events from being saved between a deletion's scan and its commit.

See journal/decisions/log/write-order.md.

A commit of such events waits for the lock, and removes it after a timeout. The deletion then scans again.
The events of an exclusive lock's users wait apart from all others, for as long as its server renews it.
"""

import asyncio
import contextlib
import functools
import math
import secrets
from collections.abc import Callable, Iterator, Sequence
from typing import Literal

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from coengage.core.clock import read_clock
from coengage.core.ids import hash_ids
from coengage.core.rows import compute_offsets
from coengage.etcd.client import Compare, Delete, EtcdClient, KeyValue, Operation, Put, Range
from coengage.events.schema import EVENT_SCHEMA, concatenate_events
from coengage.log.format.segment import Segment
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
    is_exclusive: bool = False  # Its `timeout` counts from `created_at_ms`.

    def get_age_ms(self, clock: ClusterClock) -> int:
        return abs(clock.convert_time(read_clock()).earliest_ms - self.created_at_ms)

    def excludes_events(self, clock: ClusterClock) -> bool:
        return self.is_exclusive and self.get_age_ms(clock) < 1000 * self.timeout

    def match_events(self, events: pa.Table) -> NDArray[np.intp]:
        """Return the indexes of the locked rows."""
        rows = np.flatnonzero(events["timestamp"].to_numpy() > self.after_timestamp)
        user_hashes = _hash_users(events["user_id"].take(rows), self.seed)
        return rows[np.isin(user_hashes, np.frombuffer(self.user_hashes, np.uint32))]


class UsersLockedError(Exception):
    """A commit has events of the users of exclusive `locks`."""

    def __init__(self, locks: list[_LockedUsers]) -> None:
        self.locks = locks


_DECODER = msgspec.msgpack.Decoder(_LockedUsers)


async def read_exclusive_locks(etcd: EtcdClient, clock: ClusterClock) -> list[_LockedUsers]:
    locks = [_DECODER.decode(item.value) for item in (await etcd.range(LOCKS_PREFIX, prefix=True)).items]
    return [lock for lock in locks if lock.excludes_events(clock)]


def find_locked_tables(locks: Sequence[_LockedUsers], tables: Sequence[pa.Table]) -> set[int]:
    """Return the indexes of the `tables` that have an event of the users of `locks`."""
    events, offsets = concatenate_events(tables), compute_offsets(np.array([len(table) for table in tables]))
    rows = np.concatenate([lock.match_events(events) for lock in locks])
    return set(np.unique(offsets.searchsorted(rows, "right") - 1).tolist())


def _hash_users(user_ids: pa.ChunkedArray, seed: int) -> NDArray[np.uint32]:
    return hash_ids(user_ids, seed).astype(np.uint32)


class DeletionLock(CommitCheck):
    """The deletion's commit requires the lock, and releases it."""

    def __init__(self, etcd: EtcdClient, is_exclusive: bool = False) -> None:
        self._etcd, self._is_exclusive, self._key, self.revision = etcd, is_exclusive, LOCKS_PREFIX, 0

    async def lock_users(self, user_ids: pa.ChunkedArray, after_timestamp: int, now_ms: int, timeout: float) -> None:
        """Replace the previous lock, so that those of failed deletions don't fill etcd."""
        key, seed = LOCKS_PREFIX + secrets.token_hex(8), secrets.randbits(31)
        user_hashes = _hash_users(user_ids, seed).tobytes()
        users = _LockedUsers(1, seed, user_hashes, after_timestamp, now_ms, timeout, self._is_exclusive)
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

    def __init__(self, etcd: EtcdClient, clock: ClusterClock, is_live: bool = False) -> None:
        """With `is_live`, an exclusive lock raises UsersLockedError, because other events share the commit."""
        self._etcd, self._clock, self._is_live = etcd, clock, is_live
        self._unlocked_revision = 0  # No lock up to this revision still exists.

    @contextlib.contextmanager
    def start_commit(self, row_count: int, get_events: Callable[[], pa.Table]) -> Iterator[None]:
        self._row_count, self._get_events = row_count, functools.cache(get_events)
        self._checked_revision, self._wait_start = self._unlocked_revision, math.inf
        self._rejection_count = 0
        self._locks: dict[str, _LockedUsers | None] = {}  # By key. None if the commit has no event of its users.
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

    async def _must_wait(self, items: list[KeyValue]) -> bool:
        """Remove the locks of this commit's users once all their timeouts have passed. They share one wait."""
        locks = {}
        for item in items:
            if item.key not in self._locks:
                is_small = self._row_count + len(item.value) // 4 <= _MAX_INLINE_ROWS
                lock = self._match_lock(item) if is_small else await asyncio.to_thread(self._match_lock, item)
                self._locks[item.key] = lock
            if (lock := self._locks[item.key]) is not None:
                locks[item.key] = lock
        if exclusive_locks := [lock for lock in locks.values() if lock.excludes_events(self._clock)]:
            if self._is_live:
                raise UsersLockedError(exclusive_locks)
            return True
        if timeouts := [lock.timeout for lock in locks.values() if not lock.is_exclusive]:
            self._wait_start = min(self._wait_start, read_clock())
            if read_clock() < self._wait_start + max(timeouts):
                return True
        for key in locks:
            await self._etcd.delete(key)
        return False

    def _match_lock(self, item: KeyValue) -> _LockedUsers | None:
        """Return the lock if this commit must wait for it or remove it."""
        lock = _DECODER.decode(item.value)
        if lock.get_age_ms(self._clock) > _MAX_AGE_MS:
            return msgspec.structs.replace(lock, timeout=0.0)
        return lock if self._has_locked_events(lock) else None

    def _has_locked_events(self, lock: _LockedUsers) -> bool:
        return len(lock.match_events(self._get_events())) > 0


class UnlockedBundleCheck(UnlockedUsersCheck):
    """For an imported bundle, whose events are only in the archive. It may have those of any user."""

    def start_bundle(self, bundle: Segment) -> contextlib.AbstractContextManager[None]:
        self._bundle = bundle
        return self.start_commit(0, EVENT_SCHEMA.empty_table)

    def _has_locked_events(self, lock: _LockedUsers) -> bool:
        return self._bundle.max_timestamp is None or self._bundle.max_timestamp > lock.after_timestamp
