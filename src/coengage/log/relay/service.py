"""A storage node's relay, through which all servers commit live events.

It holds no state that safety depends on: it is one more writer of the log.
"""

import asyncio
import contextlib
from collections.abc import Sequence

import pyarrow as pa

from coengage.config import Config
from coengage.core.clock import read_clock
from coengage.core.slots import SLOT_COUNT
from coengage.etcd.client import EtcdClient
from coengage.log.format.records import RecordType
from coengage.log.format.segment import WRITTEN_DIRECTORY, decode_blocks
from coengage.log.metadata.catalog import EPOCHS_PREFIX
from coengage.log.metadata.epoch import CommitRejectedError
from coengage.log.read.reader import SegmentReader
from coengage.log.relay.channel import AppendRequest, AppendResponse
from coengage.log.tail.poller import EtcdPoller
from coengage.log.write.commit_pacing import CommitPacer
from coengage.log.write.committer import Committer, SegmentWrite, concatenate_segments
from coengage.log.write.conflict_check import MARKER_PREFIXES, MarkerStore
from coengage.log.write.deletion_locks import UnlockedUsersCheck, UsersLockedError, find_locked_tables
from coengage.log.write.origin import SettledWritesError
from coengage.log.write.quorum import QuorumUploader
from coengage.log.write.stalled_events import StalledEventCheck
from coengage.transport.cluster_clock import ClusterClock

_GATHER_GAP, _MAX_GATHER_TIME = 0.012, 0.04  # A commit starts once no further request has arrived for the gap.
_STALL_SECONDS = 0.5  # After such a wait, some senders have probably failed over from a relay that had committed.


class AppendRelay:
    def __init__(
        self, config: Config, etcd: EtcdClient, uploader: QuorumUploader, clock: ClusterClock, poller: EtcdPoller
    ) -> None:
        self._etcd, self._interval = etcd, config.log.commit_interval
        self._committer = Committer(etcd, uploader, config.cluster.storage_nodes, clock, poller.create_attached_read)
        reader = SegmentReader(uploader.files, config.cluster.storage_nodes, range(SLOT_COUNT))
        self._deletion_markers = MarkerStore(etcd, reader, clock, MARKER_PREFIXES[RecordType.DELETION])
        self._lock_check = UnlockedUsersCheck(etcd, clock, is_live=True)
        self._commit_lock = asyncio.Lock()
        self._requests: list[AppendRequest] = []
        self._waits: list[tuple[float, float]] = []  # When each request's group began to wait, and when it arrived.
        self._awaited_ids: set[int] = set()  # Of the requests whose senders are still connected.
        self._pacer = CommitPacer(self._interval)

    async def handle_request(self, request: AppendRequest) -> AppendResponse:
        now = read_clock()
        if not self._requests:
            self._next_commit = asyncio.create_task(self._commit_requests())
            # Otherwise asyncio logs a failure that occurs after all senders have disconnected.
            self._next_commit.add_done_callback(lambda task: task.cancelled() or task.exception())
        self._requests.append(request)
        self._waits.append((now - request.waited_seconds, now))
        self._pacer.record_arrival(now - request.last_batch_age)
        self._awaited_ids.add(id(request))
        try:
            offsets = await asyncio.shield(self._next_commit)
        finally:
            self._awaited_ids.discard(id(request))
        offset = offsets.get(request.epoch.get_next_name(WRITTEN_DIRECTORY))
        return AppendResponse(offset, -now % self._interval, self._pacer.paced_seconds)

    async def _gather_requests(self) -> None:
        deadline = self._waits[0][1] + _MAX_GATHER_TIME
        while (delay := min(self._waits[-1][1] + _GATHER_GAP, deadline) - read_clock()) > 0.001:
            await asyncio.sleep(delay)

    async def _commit_requests(self) -> dict[str, int]:
        """Return the offset by the name that each committed request's sender would have used."""
        if self._requests[0].waited_seconds:  # The other servers send at the same multiple of the interval.
            await self._gather_requests()
        async with self._commit_lock:
            requests, waits, self._requests, self._waits = self._requests, self._waits, [], []
            self._pacer.record_commit(waits, read_clock())
            # A server that stops waiting commits through another relay. Its request here is then obsolete.
            requests.sort(key=lambda request: request.epoch.revision)
            requests = list({request.epoch.epoch_id: request for request in requests}.values())
            return await self._save_current_requests(requests, read_clock() - waits[0][1] > _STALL_SECONDS)

    async def _save_current_requests(self, requests: Sequence[AppendRequest], needs_check: bool) -> dict[str, int]:
        """Leave out the senders that have left or committed elsewhere, because each would fail the transaction."""
        offsets: dict[str, int] = {}
        while True:
            if needs_check:
                items = {item.key: item for item in (await self._etcd.range(EPOCHS_PREFIX, prefix=True)).items}
                offsets = {item.value.decode(): item.mod_revision for item in items.values()}
                requests = [request for request in requests if request.epoch.is_unchanged(items.get(request.epoch.key))]
            if not (requests := [request for request in requests if id(request) in self._awaited_ids]):
                return offsets
            with contextlib.suppress(CommitRejectedError):
                return offsets | await self._save_requests(requests)
            needs_check = True

    async def _save_requests(self, requests: Sequence[AppendRequest]) -> dict[str, int]:
        write = await asyncio.to_thread(_combine_segments, requests)
        senders = [request.epoch for request in requests]
        names = [sender.get_next_name(WRITTEN_DIRECTORY) for sender in senders]
        start_times = [request.conflict_start_ms for request in requests]
        revisions = [request.checked_revision for request in requests]
        check = StalledEventCheck(
            self._deletion_markers, start_times, lambda index: _decode_rows([requests[index]]), revisions
        )
        try:
            with self._lock_check.start_commit(write.segment.row_count, lambda: _decode_rows(requests)):
                write = write._replace(checks=[self._lock_check, check])
                return dict.fromkeys(names, await self._committer.attempt_save(write, senders))
        except SettledWritesError as error:
            refused_indexes = set(error.outcomes)
        except UsersLockedError as error:
            refused_indexes = await asyncio.to_thread(_find_locked_requests, error, requests)
        other_requests = [request for index, request in enumerate(requests) if index not in refused_indexes]
        return {names[index]: 0 for index in refused_indexes} | await self._save_current_requests(other_requests, True)


def _find_locked_requests(error: UsersLockedError, requests: Sequence[AppendRequest]) -> set[int]:
    return find_locked_tables(error.locks, [_decode_rows([request]) for request in requests])


def _combine_segments(requests: Sequence[AppendRequest]) -> SegmentWrite:
    for request in requests:
        request.segment.find_blocks(range(SLOT_COUNT))[0].verify(request.block)
    return concatenate_segments([request.segment for request in requests], [request.block for request in requests])


def _decode_rows(requests: Sequence[AppendRequest]) -> pa.Table:
    blocks = [block for request in requests for block in request.segment.find_blocks(range(SLOT_COUNT))]
    return decode_blocks(blocks, [request.block for request in requests], range(SLOT_COUNT))
