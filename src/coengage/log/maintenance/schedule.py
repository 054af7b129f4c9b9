"""The schedule of the leading controller's log maintenance."""

import asyncio
import contextlib
import itertools
import time
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import replace
from typing import NoReturn

import msgspec
import structlog

from coengage.config import Config
from coengage.core.errors import UnavailableError
from coengage.etcd.client import Compare, EtcdClient, Put
from coengage.log.archive.archiver import Archiver
from coengage.log.imports.importer import run_imports
from coengage.log.maintenance.compaction import Compactor
from coengage.log.maintenance.compaction_plan import MAX_MERGED_BYTES
from coengage.log.maintenance.damage import DamageMonitor, KnownDamage
from coengage.log.maintenance.deletion_completion import DeletionCompleter
from coengage.log.maintenance.erasure_monitor import ErasureMonitor, GraphCheck
from coengage.log.maintenance.future_times import correct_future_times
from coengage.log.maintenance.garbage import GarbageCollector
from coengage.log.maintenance.listing import SECONDS_PER_SEGMENT, list_segment_files
from coengage.log.maintenance.retention import AggregateReader, get_max_age
from coengage.log.metadata.catalog import Catalog
from coengage.log.metadata.forecast import measure_growth
from coengage.log.metadata.status import STATUS_KEY, LogStatus, read_log_status, read_storage_health, summarize_catalog
from coengage.transport.cluster_clock import ClusterClock
from coengage.transport.files.client import FileClient

PASS_INTERVAL = 5.0
MAX_UNMERGED_PASSES = 12  # A segment is merged after this many passes, however small the result.
_BACKLOG_PASS_INTERVAL = 0.5
_HEALTH_TIMEOUT = 3.0
_MAX_REPORTED_SEGMENTS = 100

logger = structlog.get_logger(__name__)


async def run_maintenance(
    config: Config,
    etcd: EtcdClient,
    files: FileClient,
    leader_condition: Compare,
    get_retained_offset: Callable[[], int],
    read_aggregates: AggregateReader | None = None,
    has_graphs_before: GraphCheck | None = None,
) -> NoReturn:
    """Compact, archive, run imports and collect garbage until cancelled.

    `get_retained_offset` returns the lowest `log_offset` of the served and rollback versions, or 0.
    """
    async with asyncio.TaskGroup() as tasks:
        maintenance = _Maintenance(config, etcd, files, leader_condition, tasks, read_aggregates, has_graphs_before)
        if config.log.archive:
            tasks.create_task(run_imports(config, etcd, leader_condition, maintenance.clock, maintenance.archiver))
        while True:
            await _log_failure(maintenance.run_pass(get_retained_offset()))
            await asyncio.sleep(maintenance.get_pass_interval())


async def _log_failure(step: Awaitable[None]) -> None:
    try:
        await step
    except UnavailableError as error:
        logger.warning("log maintenance failed", error=str(error))


class _Maintenance:
    """A pass reads the listings and the catalog once. Compaction and archiving each continue across passes."""

    def __init__(
        self,
        config: Config,
        etcd: EtcdClient,
        files: FileClient,
        leader_condition: Compare,
        tasks: asyncio.TaskGroup,
        read_aggregates: AggregateReader | None,
        has_graphs_before: GraphCheck | None,
    ) -> None:
        self._etcd, self._files, self._leader_condition, self._tasks = etcd, files, leader_condition, tasks
        self._addresses = config.cluster.storage_nodes
        self._config, self.clock, self._damage = config, ClusterClock(config, files), KnownDamage()
        self._compactor = Compactor(config, etcd, leader_condition, self.clock, self._damage, read_aggregates)
        self.archiver = Archiver(config, etcd, leader_condition, self.clock, read_aggregates, self._damage)
        self._damage_monitor = DamageMonitor(config, etcd, leader_condition, self._damage)
        self._damage_task: asyncio.Task[None] | None = None
        self._collector = GarbageCollector(etcd, files, self._compactor.output_names)
        self._erasure_monitor = ErasureMonitor(config, etcd, files, leader_condition, has_graphs_before)
        self._completer = DeletionCompleter(config, etcd, files, self.clock)
        self._completion_task: asyncio.Task[None] | None = None
        self._compaction_task: asyncio.Task[None] | None = None
        self._archive_task: asyncio.Task[None] | None = None
        self._past_revisions = deque([0] * MAX_UNMERGED_PASSES, MAX_UNMERGED_PASSES)
        self._segment_count = 0
        self._status: LogStatus | None = None

    def get_pass_interval(self) -> float:
        has_backlog = self._status is not None and self._status.unmerged_byte_count > 2 * MAX_MERGED_BYTES
        catalog_seconds = SECONDS_PER_SEGMENT * self._segment_count
        return (_BACKLOG_PASS_INTERVAL if has_backlog else PASS_INTERVAL) + catalog_seconds

    async def run_pass(self, retained_offset: int) -> None:
        is_compacting = self._compaction_task and not self._compaction_task.done()
        is_archiving = self._archive_task and not self._archive_task.done()
        if not is_compacting and not is_archiving:  # Their outputs would get the uncorrected times.
            await _log_failure(correct_future_times(self._etcd, self._leader_condition, self.clock))
        listings = await list_segment_files(self._files, self._addresses, self._segment_count)
        catalog = await self._collector.collect_garbage(listings)
        if self._damage_task is None and (stored := await read_log_status(self._etcd)):  # The previous leader's.
            self._damage.segments = {segment.name: segment for segment in stored.damaged_segments}
            self.archiver.last_error = stored.archive.error if stored.archive else None
        if self._damage_task is None or self._damage_task.done():
            self._damage_task = self._tasks.create_task(_log_failure(self._find_damage(catalog, list(listings))))
        if catalog.deletion_segments and (self._completion_task is None or self._completion_task.done()):
            self._completion_task = self._tasks.create_task(_log_failure(self._completer.complete_deletions()))
        if not is_compacting:
            overdue_offset = await self._find_overdue_offset(catalog)
            # Segments that are newer than the previous pass stay unmerged, because tailers are reading them.
            compaction = self._compactor.compact_log(
                catalog,
                list(listings),
                retained_offset=retained_offset,
                settled_offset=max(self._past_revisions[-1], overdue_offset),
                overdue_offset=overdue_offset,
            )
            self._compaction_task = self._tasks.create_task(_log_failure(compaction))
        archive = growth = None
        if await self.archiver.is_needed(catalog):
            archive = self.archiver.get_status(catalog)
            if not is_archiving:
                archiving = self.archiver.maintain_archive(catalog, list(listings), retained_offset)
                self._archive_task = self._tasks.create_task(archiving)
        else:
            growth = measure_growth(catalog, time.time_ns() // 1_000_000, get_max_age(self._config))
        self._past_revisions.append(catalog.revision)
        self._segment_count, erasure = len(catalog.segments), None
        with contextlib.suppress(UnavailableError):  # An unreadable segment must not hide the rest of the status.
            erasure = await self._erasure_monitor.measure_erasure(catalog, listings, retained_offset)
        status = replace(summarize_catalog(catalog), erasure=erasure, archive=archive, growth=growth)
        damaged = tuple(itertools.islice(self._damage.segments.values(), _MAX_REPORTED_SEGMENTS))
        await self._publish_status(
            replace(status, damaged_segments=damaged, merge_error=self._compactor.repeated_error)
        )

    async def _find_overdue_offset(self, catalog: Catalog) -> int:
        """This leader's passes don't depend on the clocks, and the segments' times don't restart with each leader."""
        due_ms = (await self.clock.read_time()).earliest_ms - 1000 * MAX_UNMERGED_PASSES * PASS_INTERVAL
        offsets = (segment.last_offset for segment in catalog.segments if segment.acknowledged_at <= due_ms)
        return max([self._past_revisions[0], *offsets])

    async def _find_damage(self, catalog: Catalog, addresses: Sequence[str]) -> None:
        for health in (await read_storage_health(self._files, dict.fromkeys(addresses, _HEALTH_TIMEOUT))).values():
            self._damage.suspected_names.update(health.unrestorable_names if health else ())
        await self._damage_monitor.check_segments(addresses)
        await self._damage_monitor.scrub_archive(catalog, addresses)

    async def _publish_status(self, status: LogStatus) -> None:
        if status != self._status:
            await self._etcd.txn(
                [self._leader_condition], [Put(STATUS_KEY, msgspec.json.encode(status))], idempotent=True
            )
            self._status = status
