"""Group commit: the batches that arrive during one commit share the next."""

import asyncio
import itertools
from abc import ABC, abstractmethod
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from typing import NoReturn, TypeAlias

import pyarrow as pa
import structlog

from coengage.core.clock import read_clock
from coengage.core.errors import CoengageError, UnavailableError
from coengage.events.schema import concatenate_events
from coengage.log.write.origin import WriteOrigin

MAX_QUEUED_BYTES = 64 << 20
_SMALL_BATCH_BYTES, _SMALL_BATCH_HEADROOM = 16 << 10, 1.25  # Larger batches are refused first.
_FULL_GROUP_BYTES = 1 << 20  # A group of this size outweighs a commit's fixed cost, so it is committed at once.
BACKLOG_BYTES = 2 * _FULL_GROUP_BYTES
_TARGET_COMMIT_SECONDS = 1.0

logger = structlog.get_logger(__name__)


@dataclass(slots=True)
class Batch:
    """The rows of one request. Small requests share a table, because each call of Arrow costs more than their rows."""

    table: pa.Table
    row_range: range
    byte_count: int
    origin: WriteOrigin
    offset: asyncio.Future[int]

    @property
    def rows(self) -> pa.Table:
        return self.table.slice(self.row_range.start, len(self.row_range))

    def set_outcome(self, outcome: int | Exception) -> None:
        if self.offset.done():
            return
        if isinstance(outcome, int):
            self.offset.set_result(outcome)
            return
        if isinstance(outcome, CoengageError):  # Its frames would keep the group in a reference cycle, with all copies.
            outcome.__traceback__ = outcome.__cause__ = outcome.__context__ = None
        self.offset.set_exception(outcome)


def concatenate_batches(batches: Sequence[Batch]) -> pa.Table:
    tables, first = [], batches[0]
    for batch, following in itertools.zip_longest(batches, batches[1:]):
        if not following or following.table is not batch.table or following.row_range.start != batch.row_range.stop:
            tables.append(batch.table[first.row_range.start : batch.row_range.stop])
            first = following
    return concatenate_events(tables)


@dataclass
class Group:
    """The batches that wait for one commit."""

    batches: list[Batch] = field(default_factory=list)
    byte_count: int = 0
    last_arrival_time: float = 0.0  # In this queue.
    has_deferred_batches: bool = False  # An earlier group has left them out.
    is_nonempty: asyncio.Event = field(default_factory=asyncio.Event)
    is_full: asyncio.Event = field(default_factory=asyncio.Event)
    has_backlog: asyncio.Event = field(default_factory=asyncio.Event)

    def set_outcome(self, outcome: int | Exception) -> None:
        for batch in self.batches:
            batch.set_outcome(outcome)

    def wake_waiters(self) -> None:
        for event in (self.is_nonempty, self.is_full, self.has_backlog):
            event.set()


GroupStep: TypeAlias = Callable[[Group], Awaitable[object]]


class CommitQueue(ABC):
    def __init__(self, max_batch_age: float) -> None:
        self._max_batch_age = max_batch_age
        self._group = Group()
        self._max_queued_bytes: float = MAX_QUEUED_BYTES

    def append(self, table: pa.Table, row_range: range, byte_count: int, origin: WriteOrigin) -> asyncio.Future[int]:
        group = self._group
        headroom = _SMALL_BATCH_HEADROOM if byte_count <= _SMALL_BATCH_BYTES else 1
        if group.byte_count >= self._max_queued_bytes * headroom:
            raise UnavailableError(f"ingest is overloaded: {group.byte_count} bytes are waiting for a commit")
        group.batches.append(Batch(table, row_range, byte_count, origin, asyncio.Future()))
        group.byte_count += byte_count
        group.last_arrival_time = read_clock()
        group.is_nonempty.set()
        if group.byte_count >= _FULL_GROUP_BYTES:
            group.is_full.set()
        if group.byte_count >= BACKLOG_BYTES:
            group.has_backlog.set()
        return group.batches[-1].offset

    async def run(self) -> NoReturn:
        await self._save_groups(self._wait_until_due, self._save_group)

    async def _save_groups(self, wait_until_due: GroupStep, save_group: GroupStep) -> NoReturn:
        """Several calls may run at once. The first for which a group is due saves it."""
        while True:
            group = self._group
            try:
                await wait_until_due(group)
                if group is self._group:
                    self._group = Group()
                    group.wake_waiters()
                    await save_group(group)
            except asyncio.CancelledError:
                for unfinished_group in (group, self._group):
                    unfinished_group.set_outcome(UnavailableError("the log writer is shutting down"))
                raise
            except Exception as error:
                logger.warning("log commit failed", error=repr(error))
                group.set_outcome(error)

    def _limit_queue(self, byte_count: int, seconds: float) -> None:
        """Admit only what a commit can save in _TARGET_COMMIT_SECONDS, after `byte_count` bytes took `seconds`.

        Otherwise a slow commit makes the next group larger and slower, until every commit times out.
        """
        limit = 2 * self._max_queued_bytes
        if seconds > _TARGET_COMMIT_SECONDS:
            limit = byte_count * _TARGET_COMMIT_SECONDS / seconds
        self._max_queued_bytes = min(max(limit, BACKLOG_BYTES), MAX_QUEUED_BYTES)

    async def _wait_until_due(self, group: Group) -> None:
        await group.is_nonempty.wait()

    @abstractmethod
    async def _save_group(self, group: Group) -> None:
        """Set the outcome of each batch, or raise that of the remaining ones."""

    def _get_deadline(self, batches: Sequence[Batch]) -> float:
        return min(batch.origin.received_at for batch in batches) + self._max_batch_age

    def _remove_finished(self, batches: Sequence[Batch]) -> list[Batch]:
        """Refuse the batches that are too old, and return those without an outcome."""
        min_arrival_time = read_clock() - self._max_batch_age
        for batch in batches:
            if batch.origin.received_at < min_arrival_time:
                batch.set_outcome(self._create_timeout_error())
        return [batch for batch in batches if not batch.offset.done()]

    def _create_timeout_error(self) -> UnavailableError:
        return UnavailableError(f"the batch was not confirmed within {self._max_batch_age:g} s of its arrival")
