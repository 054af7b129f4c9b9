"""The queues that a server commits itself: those of all records except live events."""

import asyncio
from abc import abstractmethod
from collections.abc import Sequence

import pyarrow as pa

from coengage.core.clock import read_clock
from coengage.core.tasks import wait_for_event
from coengage.log.format.records import RecordType, add_slots
from coengage.log.write.commit_checks import CommitCheck
from coengage.log.write.commit_queue import Batch, CommitQueue, Group
from coengage.log.write.committer import Committer, SegmentWrite, encode_segment
from coengage.log.write.conflict_check import (
    ClockContinuity,
    ConflictCheck,
    KeyedWrite,
    MarkerStore,
    RowConflictCheck,
    hash_keys,
    hash_row_keys,
)
from coengage.log.write.name_check import NameCheck
from coengage.log.write.origin import SettledWritesError
from coengage.log.write.write_ids import WriteIdCheck

_ATTRIBUTE_COMMIT_INTERVAL = 0.05  # Every server reads every such segment, so this limits their number.


class DirectQueue(CommitQueue):
    """Commits batches in the order of their arrival. A copy or a refused batch fails no other."""

    _max_batch_count = 1000  # Each write ID takes one of a transaction's 4,096 operations.

    def __init__(
        self, committer: Committer, markers: MarkerStore, max_batch_age: float, commit_interval: float = 0.0
    ) -> None:
        """Commits are at least `commit_interval` seconds apart, unless a group fills."""
        super().__init__(max_batch_age)
        self._committer, self._markers = committer, markers
        self._commit_interval, self._next_commit_time = commit_interval, 0.0

    async def _wait_until_due(self, group: Group) -> None:
        await group.is_nonempty.wait()
        if (delay := self._next_commit_time - read_clock()) > 0:
            await wait_for_event(group.is_full, delay)
        self._next_commit_time = read_clock() + self._commit_interval

    async def _save_group(self, group: Group) -> None:
        batches = sorted(group.batches, key=lambda batch: batch.origin.received_at)
        while batches := self._remove_finished(batches):
            first_copies: dict[object, Batch] = {}
            for batch in batches[: self._max_batch_count]:
                first_copies.setdefault(batch.origin.write_id or id(batch), batch)
            selected_batches = list(first_copies.values())
            outcomes: dict[int, int | Exception]
            try:
                outcomes = dict.fromkeys(range(len(selected_batches)), await self._save_batches(selected_batches))
            except SettledWritesError as error:
                outcomes = error.outcomes
            for index, outcome in outcomes.items():
                selected_batches[index].set_outcome(outcome)

    async def _save_batches(self, batches: Sequence[Batch]) -> int:
        try:
            async with asyncio.timeout(self._get_deadline(batches) - read_clock()):
                now = await self._markers.clock.read_agreed_time()
                id_check = WriteIdCheck(self._markers.etcd, [batch.origin for batch in batches], now)
                return await self._commit_batches(batches, [id_check])
        except TimeoutError:
            raise self._create_timeout_error() from None

    async def _commit_batches(self, batches: Sequence[Batch], checks: Sequence[CommitCheck]) -> int:
        write = await self._encode_batches(batches)
        return await self._committer.save_segment(write._replace(checks=[*checks, *write.checks]))

    @abstractmethod
    async def _encode_batches(self, batches: Sequence[Batch]) -> SegmentWrite: ...


class RecordQueue(DirectQueue):
    _record_type: RecordType

    async def _encode_batches(self, batches: Sequence[Batch]) -> SegmentWrite:
        return await asyncio.to_thread(self._encode_records, batches)

    def _encode_records(self, batches: Sequence[Batch]) -> SegmentWrite:
        writes = [KeyedWrite(batch.origin, hash_keys(self._record_type, batch.rows)) for batch in batches]
        rows = add_slots(pa.concat_tables(batch.rows for batch in batches))
        return encode_segment(rows, self._record_type)._replace(checks=[ConflictCheck(self._markers, writes)])


class _KeyValueQueue(RecordQueue):
    """For records of which only each key's last has an effect."""

    def __init__(
        self, committer: Committer, markers: MarkerStore, max_batch_age: float, commit_interval: float = 0.0
    ) -> None:
        super().__init__(committer, markers, max_batch_age, commit_interval)
        self._continuity = ClockContinuity(markers)

    async def _encode_batches(self, batches: Sequence[Batch]) -> SegmentWrite:
        await self._continuity.read_start_revision()
        return await super()._encode_batches(batches)

    def _encode_records(self, batches: Sequence[Batch]) -> SegmentWrite:
        hashes = [hash_row_keys(self._record_type, batch.rows) for batch in batches]
        rows = add_slots(pa.concat_tables(batch.rows for batch in batches))
        origins = [batch.origin for batch in batches]
        check = RowConflictCheck(self._markers, self._continuity, origins, hashes, rows["slot"].to_numpy())
        return encode_segment(rows, self._record_type)._replace(checks=[check])


class HideQueue(_KeyValueQueue):
    _record_type = RecordType.HIDE


class RetractionQueue(RecordQueue):
    _record_type = RecordType.RETRACTION
    _max_batch_count = 1  # Readers order retractions by their offsets alone.


class AttributeQueue(_KeyValueQueue):
    _record_type = RecordType.ATTRIBUTE

    def __init__(self, committer: Committer, markers: MarkerStore, max_batch_age: float) -> None:
        super().__init__(committer, markers, max_batch_age, _ATTRIBUTE_COMMIT_INTERVAL)
        self._name_check = NameCheck(markers.etcd)

    async def _commit_batches(self, batches: Sequence[Batch], checks: Sequence[CommitCheck]) -> int:
        await self._name_check.start_commit([batch.rows for batch in batches])
        return await super()._commit_batches(batches, [*checks, self._name_check])
