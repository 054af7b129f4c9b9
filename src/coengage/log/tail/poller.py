"""Periodic linearizable reads of the newly committed segments."""

import asyncio
import math
from collections import deque
from collections.abc import Awaitable, Callable, Reversible
from dataclasses import asdict
from typing import NamedTuple, TypeAlias

import structlog

from coengage.config import Config
from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.core.tasks import cancel_tasks
from coengage.etcd.client import EtcdClient, Range, RangeResult
from coengage.log.metadata.catalog import COMMIT_COUNTER_KEY, RECENT_PREFIX, Catalog, decode_catalog, read_catalog
from coengage.log.metadata.epoch import AttachedRead
from coengage.log.metadata.read_only import COPY_TIMES_KEY, decode_copy_times

_MAX_POLL_INTERVAL = 0.2
_POLLS_PER_MAX_LAG = 5
_COMMIT_TOLERANCE = 0.4  # A commit carries the next poll if it is at most this many intervals early or late.
_IDLE_SECONDS = 2.0  # After that long without a poll, the segments since the last one are probably of no use.
_MAX_STREAM_POLLS = 25  # Merges may have replaced the segments of older ones.

logger = structlog.get_logger(__name__)


class Poll(NamedTuple):
    started_at: float  # Monotonic. Every commit that was acknowledged earlier is at or below `catalog.revision`.
    after_revision: int
    catalog: Catalog  # The segments that hold the offsets above `after_revision`.
    copied_until: float = 0.0  # On a follower, that time for the primary's commits. Unix seconds, until the tailer.


ReadPoll: TypeAlias = Callable[[int], Awaitable[Poll]]  # The argument is an `after_revision`.


def get_poll_interval(config: Config) -> float:
    return min(_MAX_POLL_INTERVAL, config.serving.pool_max_lag / _POLLS_PER_MAX_LAG)


def combine_polls(polls: Reversible[Poll], after_revision: int) -> Poll:
    """Return the last of the successive `polls`, extended back to `after_revision` if the earlier ones allow that."""
    poll, *earlier_polls = reversed(polls)
    for earlier in earlier_polls:
        if poll.after_revision <= after_revision or earlier.catalog.revision < poll.after_revision:
            break
        if any(segment.is_merged for segment in earlier.catalog.segments + poll.catalog.segments):
            break  # It may repeat the offsets of the other poll.
        if earlier.after_revision < poll.after_revision:
            segments = [segment for segment in earlier.catalog.segments if segment.last_offset <= poll.after_revision]
            catalog = Catalog(poll.catalog.revision, segments + poll.catalog.segments)
            poll = poll._replace(after_revision=earlier.after_revision, catalog=catalog)
    return poll


class EtcdPoller:
    def __init__(self, config: Config, etcd: EtcdClient) -> None:
        self.interval = get_poll_interval(config)
        self._etcd = etcd
        self._started_at = -math.inf
        self._revision = self._commit_count = 0
        self._copied_until = 0.0
        self._attached_at = -math.inf  # The start of the last poll that a commit carried.
        self._attached_result: asyncio.Future[tuple[float, RangeResult]] | None = None

    def create_attached_read(self) -> AttachedRead | None:
        """Return the waiting poll as part of a commit that starts now, which saves etcd a request."""
        future, now = self._attached_result, read_clock()
        if future is None or future.done() or now - self._attached_at < (1 - _COMMIT_TOLERANCE) * self.interval:
            return None

        def receive_result(result: RangeResult) -> None:
            if not future.done():
                future.set_result((now, result))

        return AttachedRead(self._create_range(), receive_result)

    async def read_poll(self, after_revision: int) -> Poll:
        """Wait until `interval` after the previous read, and read. An `after_revision` of 0 asks for no segments."""
        self._started_at, result = await self._read_recent_keys()
        items = {item.key: item for item in result.items}
        counter = items.pop(COMMIT_COUNTER_KEY, None)
        if copy_times := items.pop(COPY_TIMES_KEY, None):
            self._copied_until = decode_copy_times(copy_times.value).live_ms / 1000
        commit_count = counter.version if counter else self._commit_count
        # The counts differ if recent descriptors were overwritten since the previous read.
        is_complete = len(items) == commit_count - self._commit_count and self._revision == after_revision
        self._revision, self._commit_count = result.revision, commit_count
        if not after_revision:
            after_revision, catalog = result.revision, Catalog(result.revision, [])
        elif is_complete:
            catalog = decode_catalog(result.revision, items.values())
        else:
            catalog = await read_catalog(self._etcd, after_revision)
        return Poll(self._started_at, after_revision, catalog, self._copied_until)

    async def _read_recent_keys(self) -> tuple[float, RangeResult]:
        future = self._attached_result = asyncio.get_running_loop().create_future()
        due_time = max(self._started_at + self.interval, self._attached_at + (1 + _COMMIT_TOLERANCE) * self.interval)
        await asyncio.wait([future], timeout=max(due_time - read_clock(), 0))
        if not future.cancel():
            self._attached_at = future.result()[0]
            return future.result()
        return read_clock(), await self._etcd.range(**asdict(self._create_range()))

    def _create_range(self) -> Range:
        return Range(RECENT_PREFIX, prefix=True, min_mod_revision=self._revision + 1)


class SharedPolls:
    """Calls `read_poll` once for all waiting callers, each time with the revision of the previous poll."""

    def __init__(self, read_poll: ReadPoll) -> None:
        self._read_poll = read_poll
        self._task: asyncio.Task[Poll] | None = None
        self._last_poll: Poll | None = None

    async def wait_for_poll(self, after_revision: int) -> Poll:
        """`after_revision` applies only to the first poll after an idle period."""
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._read_next_poll(after_revision))
        return await asyncio.shield(self._task)

    async def _read_next_poll(self, after_revision: int) -> Poll:
        if self._last_poll and read_clock() - self._last_poll.started_at < _IDLE_SECONDS:
            after_revision = self._last_poll.catalog.revision
        self._last_poll = await _read_with_retries(self._read_poll, after_revision)
        return self._last_poll

    async def close(self) -> None:
        await cancel_tasks(self._task)


class PollStream:
    """Keeps one poll running, so that a subscription learns of new segments while it applies earlier ones."""

    def __init__(self, read_poll: ReadPoll, after_revision: int) -> None:
        self._read_poll = read_poll
        self._task = asyncio.create_task(_read_with_retries(read_poll, after_revision))
        self._polls: deque[Poll] = deque(maxlen=_MAX_STREAM_POLLS)

    def peek_poll(self, after_revision: int) -> Poll | None:
        """Return the polls since the last `take_poll` as one, if a further poll has just finished."""
        if not self._task.done():
            return None
        self._polls.append(poll := self._task.result())
        self._task = asyncio.create_task(_read_with_retries(self._read_poll, poll.catalog.revision))
        return combine_polls(self._polls, after_revision)

    async def take_poll(self, after_revision: int) -> Poll:
        if not self._polls:
            await asyncio.wait([self._task])
        poll = self.peek_poll(after_revision) or combine_polls(self._polls, after_revision)
        self._polls.clear()
        return poll

    async def aclose(self) -> None:
        await cancel_tasks(self._task)


async def _read_with_retries(read_poll: ReadPoll, after_revision: int) -> Poll:
    while True:
        try:
            return await read_poll(after_revision)
        except UnavailableError as error:
            logger.warning("cannot poll the log", error=str(error))
