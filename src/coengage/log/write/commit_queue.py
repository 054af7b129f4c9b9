"""Group commit: the batches that arrive during one commit share the next."""

import asyncio
import math
from abc import ABC, abstractmethod
from dataclasses import dataclass, field
from typing import NoReturn

import pyarrow as pa
import structlog

from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.log.write.committer import Committer, SegmentWrite

MAX_QUEUED_BYTES = 64 << 20
_FULL_GROUP_BYTES = 1 << 20  # A group of this size outweighs a commit's fixed cost, so it is committed at once.

logger = structlog.get_logger(__name__)


@dataclass
class Group:
    """The batches of one commit."""

    tables: list[pa.Table] = field(default_factory=list)
    offsets: list[asyncio.Future[int]] = field(default_factory=list)
    byte_count: int = 0
    last_arrival_time: float = 0.0
    received_at: float = math.inf  # The earliest of its batches.
    is_nonempty: asyncio.Event = field(default_factory=asyncio.Event)
    is_full: asyncio.Event = field(default_factory=asyncio.Event)

    def set_outcome(self, outcome: int | Exception) -> None:
        for offset in self.offsets:
            if offset.done():
                continue
            if isinstance(outcome, int):
                offset.set_result(outcome)
            else:
                offset.set_exception(outcome)


class CommitQueue(ABC):
    def __init__(self, max_batch_age: float) -> None:
        self._max_batch_age = max_batch_age
        self._group = Group()

    def append(self, rows: pa.Table, received_at: float) -> asyncio.Future[int]:
        self._check_age(received_at)
        group = self._group
        if group.byte_count >= MAX_QUEUED_BYTES:
            raise UnavailableError(f"ingest is overloaded: {group.byte_count} bytes are waiting for a commit")
        group.tables.append(rows)
        group.offsets.append(asyncio.get_running_loop().create_future())
        group.byte_count += rows.get_total_buffer_size()
        group.last_arrival_time = read_clock()
        group.received_at = min(group.received_at, received_at)
        group.is_nonempty.set()
        if group.byte_count >= _FULL_GROUP_BYTES:
            group.is_full.set()
        return group.offsets[-1]

    async def run(self) -> NoReturn:
        while True:
            group = self._group
            try:
                await self._wait_until_due(group)
                self._group = Group()
                self._check_age(group.received_at)
                group.set_outcome(await self._save_group(group))
            except asyncio.CancelledError:
                for unfinished_group in (group, self._group):
                    unfinished_group.set_outcome(UnavailableError("the log writer is shutting down"))
                raise
            except Exception as error:
                logger.warning("log commit failed", error=repr(error))
                group.set_outcome(error)

    async def _wait_until_due(self, group: Group) -> None:
        await group.is_nonempty.wait()

    @abstractmethod
    async def _save_group(self, group: Group) -> int:
        """Return the offset."""

    async def _save_segment(self, committer: Committer, group: Group, write: SegmentWrite) -> int:
        try:
            async with asyncio.timeout(self._get_deadline(group) - read_clock()):
                return await committer.save_segment(write)
        except TimeoutError:
            raise self._create_timeout_error() from None

    def _get_deadline(self, group: Group) -> float:
        return group.received_at + self._max_batch_age

    def _check_age(self, received_at: float) -> None:
        if read_clock() - received_at > self._max_batch_age:
            raise self._create_timeout_error()

    def _create_timeout_error(self) -> UnavailableError:
        return UnavailableError(f"the batch was not confirmed within {self._max_batch_age:g} s of its arrival")
