"""A storage node's restoration of its own missing and corrupt segment copies."""

import asyncio
import contextlib
import itertools
import math
import random
from collections.abc import Callable, Sequence
from typing import NoReturn

import structlog

from coengage.config import Config
from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.core.files import compute_file_checksum
from coengage.core.tasks import wait_for_event
from coengage.etcd.client import EtcdClient
from coengage.log.format.segment import MERGED_DIRECTORY, WRITTEN_DIRECTORY, Segment
from coengage.log.maintenance.listing import list_segment_files
from coengage.log.metadata.catalog import SEGMENTS_PREFIX, read_catalog
from coengage.log.metadata.epoch import end_epoch, list_epochs
from coengage.log.metadata.status import LogStatus, summarize_catalog
from coengage.transport.files.client import FileClient
from coengage.transport.files.store import FileStore

_PASS_INTERVAL, _INTERVAL_PER_SEGMENT = 5.0, 1e-3
_RETRY_INTERVAL = 0.25
_CONCURRENT_COPIES = 4
_MAX_REPORTED_NAMES = 100
_MAX_FAILURE_COUNT = 8  # Per pass.
_COPY_SECONDS = 10.0  # Per pass, beyond the pass interval. After that, the catalog is outdated.
_MIN_SCRUB_RATE = 2e6  # Bytes per second.
_MAX_SCRUB_PERIOD = 86_400.0  # The rate rises so that every copy is verified within this time.

logger = structlog.get_logger(__name__)


class SegmentRepairer:
    def __init__(
        self,
        config: Config,
        etcd: EtcdClient,
        files: FileClient,
        store: FileStore,
        is_voter: Callable[[str], bool],
        list_leaving_addresses: Callable[[], list[str]] = list,
    ) -> None:
        """`is_voter` takes the address of a storage node. A leaving node keeps its copies until the change ends."""
        self._etcd, self._files, self._store, self._is_voter = etcd, files, store, is_voter
        self._config, self._list_leaving_addresses = config, list_leaving_addresses
        self._verification_times: dict[str, float] = {}
        self._next_scrub_time = 0.0
        self._interval, self._expiry_time = _PASS_INTERVAL, -math.inf
        self._log_status: LogStatus | None = None
        self._missing_names: set[str] = set()
        self._corrupt_names: set[str] = set()
        self._required_names: set[str] | None = None  # The segments at the start of the catch-up.
        self._is_catch_up_requested = asyncio.Event()
        # The node has copied what was committed before its start, and before the last `request_catch_up`.
        self.has_caught_up = asyncio.Event()
        self.last_error: str | None = None
        self.free_bytes: int | None = None  # For merged segments, at the last pass.
        self._unrestorable_names: set[str] = set()

    @property
    def _peers(self) -> list[str]:
        return list(
            {*self._config.cluster.storage_nodes, *self._list_leaving_addresses()} - {self._config.node.address}
        )

    async def copy_backlog(self) -> None:
        """Repeat the catch-up until it is short. A joining node gets no uploads, so it falls behind meanwhile."""
        while True:
            start_time = read_clock()
            await self.has_caught_up.wait()
            if read_clock() - start_time < _COPY_SECONDS:
                return
            self.request_catch_up()

    def request_catch_up(self) -> None:
        self.has_caught_up.clear()
        self._is_catch_up_requested.set()

    def get_measurement(self) -> tuple[LogStatus | None, int | None]:
        """Return the log's size and the number of copies that this node lacks, unless the last pass is too old."""
        return (self._log_status, len(self._missing_names)) if read_clock() < self._expiry_time else (None, None)

    def get_unrestorable_names(self) -> tuple[str, ...]:
        return tuple(itertools.islice(self._unrestorable_names, _MAX_REPORTED_NAMES))

    async def run(self) -> NoReturn:
        while True:
            if self._is_catch_up_requested.is_set():
                self._required_names = None
            self._is_catch_up_requested.clear()
            try:
                await self._run_pass()
                self.last_error = None
            except (UnavailableError, OSError) as error:
                if self._missing_names and self.last_error is None:
                    logger.warning("cannot restore segments", error=str(error))
                self.last_error = str(error)
            interval = self._interval if self.has_caught_up.is_set() else _RETRY_INTERVAL
            await wait_for_event(self._is_catch_up_requested, interval)

    async def _run_pass(self) -> None:
        if not self.has_caught_up.is_set():
            await self._reject_pending_commits()
        catalog = await read_catalog(self._etcd)
        sizes = await asyncio.to_thread(self._store.list_files)
        missing_segments = [
            segment
            for segment in catalog.segments
            if sizes.get(segment.name) != segment.size or segment.name in self._corrupt_names
        ]
        self._interval = _PASS_INTERVAL + _INTERVAL_PER_SEGMENT * len(catalog.segments)
        self._log_status, self._missing_names = (
            summarize_catalog(catalog),
            {segment.name for segment in missing_segments},
        )
        self._unrestorable_names &= self._missing_names
        self._expiry_time = read_clock() + 2 * self._interval + _COPY_SECONDS
        if not self.has_caught_up.is_set():  # A later commit or merge has a majority of copies without this node.
            if self._required_names is None:
                self._required_names = {segment.name for segment in catalog.segments}
            missing_segments = [segment for segment in missing_segments if segment.name in self._required_names]
        if await self._copy_segments(missing_segments) and not self._is_catch_up_requested.is_set():
            self.has_caught_up.set()
        self.free_bytes = await asyncio.to_thread(self._store.get_free_bytes, MERGED_DIRECTORY)
        # Unmerged segments are verified, and soon replaced, by their merge.
        await self._scrub_segments([segment for segment in catalog.segments if segment.is_merged])

    async def _reject_pending_commits(self) -> None:
        """End each epoch whose uploaded, uncommitted file this node lacks: its majority may include a lost copy."""
        if not (epochs := await list_epochs(self._etcd)):
            return
        listings = await list_segment_files(self._files, list(filter(self._is_voter, self._peers)), 0)
        for epoch in epochs:
            for name in map(epoch.get_next_name, (WRITTEN_DIRECTORY, MERGED_DIRECTORY)):
                if any(name in names for names in listings.values()) and not self._store.get_path(name).exists():
                    await end_epoch(self._etcd, epoch)

    async def _copy_segments(self, segments: Sequence[Segment]) -> bool:
        """Return False if the pass ends before all `segments` were tried."""
        pending_segments = random.sample(segments, len(segments))
        deadline = read_clock() + self._interval + _COPY_SECONDS
        errors: list[Exception] = []

        async def copy_pending() -> None:
            while pending_segments and len(errors) < _MAX_FAILURE_COUNT and read_clock() < deadline:
                try:
                    await self._copy_segment(pending_segments.pop())
                except (UnavailableError, OSError) as error:
                    errors.append(error)

        await asyncio.gather(*(copy_pending() for _ in range(_CONCURRENT_COPIES)))
        if copy_count := sum(segment.name not in self._missing_names for segment in segments):
            logger.info("restored segments", copy_count=copy_count)
        if errors:
            raise errors[0]
        return not pending_segments

    async def _copy_segment(self, segment: Segment) -> None:
        """A segment of which no voter has an intact copy stays missing, but doesn't keep this node from voting."""
        file = segment.get_file(random.sample(peers := self._peers, len(peers)))
        # A merge needs a majority that has caught up, so a catch-up may use the space that is reserved for merges.
        space_name = file.name if segment.is_merged or self.has_caught_up.is_set() else ""
        with self._store.claim_space(space_name, file.size):
            try:
                await self._files.download(file, self._store.get_path(file.name), sync=True)
            except UnavailableError:
                has_copy = any([await self._files.verify(peer, file) for peer in filter(self._is_voter, self._peers)])
                if has_copy:
                    raise
                if not await self._etcd.get(SEGMENTS_PREFIX + file.name):  # A merge has replaced it.
                    return
                logger.error("no reachable storage node has an intact copy of a segment", name=file.name)
                self._unrestorable_names.add(file.name)
                return
        self._missing_names.discard(file.name)
        self._corrupt_names.discard(file.name)

    async def _scrub_segments(self, segments: Sequence[Segment]) -> None:
        """Verify the copies that were verified least recently, and replace the corrupt ones."""
        now = read_clock()
        # The order is random, so that a series of short runs doesn't verify only the oldest segments.
        times = {
            segment.name: self._verification_times.get(segment.name) or now - random.random() for segment in segments
        }
        self._verification_times = times
        rate = max(_MIN_SCRUB_RATE, sum(segment.size for segment in segments) / _MAX_SCRUB_PERIOD)
        self._next_scrub_time = max(self._next_scrub_time, now - 2 * self._interval - _COPY_SECONDS)
        for segment in sorted(segments, key=lambda segment: times[segment.name]):
            if self._next_scrub_time > now:
                return
            self._next_scrub_time += segment.size / rate
            times[segment.name] = read_clock()
            if segment.name not in self._missing_names and await asyncio.to_thread(self._is_corrupt, segment):
                self._missing_names.add(segment.name)
                self._corrupt_names.add(segment.name)
                await self._copy_segments([segment])

    def _is_corrupt(self, segment: Segment) -> bool:
        path = self._store.get_path(segment.name)
        with contextlib.suppress(OSError):
            return compute_file_checksum(path) != segment.checksum
        return path.exists()  # Garbage collection may have deleted it since the catalog was read.
