"""The controller's changes to the catalog: merges, removal of deleted users' events, and retention."""

import asyncio
import itertools
import random
import time
from collections import deque
from collections.abc import Sequence

import structlog

from coengage.config import Config
from coengage.core.errors import UnavailableError
from coengage.etcd.client import Compare, Delete, EtcdClient, Put
from coengage.log.catalog import SEGMENTS_PREFIX, Catalog, read_catalog
from coengage.log.epoch import end_epoch, start_epoch
from coengage.log.maintenance.compaction_plan import MAX_INPUT_COUNT, plan_merges
from coengage.log.maintenance.merge import MergeRequest
from coengage.log.maintenance.merge_client import request_merge
from coengage.log.reader import Window
from coengage.log.segment import MERGED_DIRECTORY, Segment
from coengage.transport.cluster_clock import ClusterClock

PURGED_KEY = "/log/purged"  # The decimal offset up to which all deleted users' events are physically removed.
_MERGES_PER_NODE = 2
_PURGES_PER_NODE = 4  # Segments per call, so that a purge of the whole log doesn't hold up merges.
_PURGE_DUTY_CYCLE = 0.2

logger = structlog.get_logger(__name__)


class Compactor:
    def __init__(self, config: Config, etcd: EtcdClient, fence: Compare, clock: ClusterClock) -> None:
        self._config, self._etcd, self._fence, self._clock = config, etcd, fence, clock
        self.output_names: set[str] = set()  # Of the running merges.
        self._purged_offset = 0
        self._next_purge_time = 0.0
        self._purge_target = 0  # The running purge applies the deletions up to this offset.
        self._purge_cursor = 0  # It has finished the events up to this offset.

    async def compact_log(
        self,
        catalog: Catalog,
        addresses: Sequence[str],
        *,
        retained_offset: int,
        settled_offset: int,
        overdue_offset: int,
    ) -> None:
        """Have the nodes at `addresses` merge segments up to `settled_offset`, and all up to `overdue_offset`."""
        catalog = await self._expire_segments(catalog, retained_offset)
        runs = []
        for segments in (catalog.directive_segments, catalog.event_segments):
            settled_segments = [segment for segment in segments if segment.last_offset <= settled_offset]
            runs += plan_merges(settled_segments, overdue_offset)
        await self._replace_runs(catalog, addresses, runs, None)
        if _select_deletion_segments(catalog, self._purged_offset) and time.monotonic() >= self._next_purge_time:
            start_time = time.monotonic()
            await self._purge_deleted_users(await read_catalog(self._etcd) if runs else catalog, addresses)
            self._next_purge_time = start_time + (time.monotonic() - start_time) / _PURGE_DUTY_CYCLE

    async def _purge_deleted_users(self, catalog: Catalog, addresses: Sequence[str]) -> None:
        """Continue to rewrite the segments that hold events of deleted users, oldest first."""
        item = await self._etcd.get(PURGED_KEY)
        self._purged_offset = int(item.value) if item else 0
        deletion_segments = _select_deletion_segments(catalog, self._purged_offset)
        if not deletion_segments:
            return
        if self._purge_target <= self._purged_offset:
            self._purge_target, self._purge_cursor = deletion_segments[-1].last_offset, 0
        unfinished_segments = Window(self._purge_cursor).select_segments(catalog.event_segments)
        remaining = [segment for segment in unfinished_segments if segment.first_offset < self._purge_target]
        if not remaining:
            await self._etcd.txn([self._fence], [Put(PURGED_KEY, b"%d" % self._purge_target)], idempotent=True)
        # The purge waits at an unmerged segment until it is merged.
        merged_segments = itertools.takewhile(lambda segment: segment.is_merged, remaining)
        runs = [[segment] for segment in itertools.islice(merged_segments, _PURGES_PER_NODE * len(addresses))]
        if runs and await self._replace_runs(catalog, addresses, runs, self._purged_offset):
            self._purge_cursor = runs[-1][0].last_offset

    async def _expire_segments(self, catalog: Catalog, retained_offset: int) -> Catalog:
        """Remove the segments that are past retention, and that no build or replay from `retained_offset` reads."""
        retention, history_window = self._config.log.retention, self._config.build.history_window
        if retention is None or history_window is None:
            return catalog
        max_age = max(retention, history_window, self._config.serving.pool_window)
        start_time_ms = (await self._clock.read_time()).expiry_ms - max_age * 1000
        retained = Window(retained_offset, start_time_ms).select_segments(catalog.event_segments)
        deletions = [Delete(SEGMENTS_PREFIX + segment.name) for segment in set(catalog.event_segments) - set(retained)]
        for start in range(0, len(deletions), MAX_INPUT_COUNT):
            await self._etcd.txn([self._fence], deletions[start : start + MAX_INPUT_COUNT], idempotent=True)
        return catalog._replace(event_segments=retained)

    async def _replace_runs(
        self, catalog: Catalog, addresses: Sequence[str], runs: list[list[Segment]], purged_offset: int | None
    ) -> bool:
        """Merge the runs, and return whether all succeeded."""
        pending_runs = deque(runs)

        async def use_node(address: str) -> None:
            while pending_runs:
                run = pending_runs.popleft()
                try:
                    await self._replace_run(catalog, address, run, purged_offset)
                except UnavailableError as error:
                    logger.warning("segment merge failed", address=address, error=str(error))
                    pending_runs.append(run)
                    return

        # The first node runs the relay, so it gets one run at a time, and only when the others are busy.
        other_addresses = addresses[1:]
        ordered_addresses = [*random.sample(other_addresses, len(other_addresses)) * _MERGES_PER_NODE, *addresses[:1]]
        await asyncio.gather(*map(use_node, ordered_addresses))
        return not pending_runs

    async def _replace_run(self, catalog: Catalog, address: str, run: list[Segment], purged_offset: int | None) -> None:
        epoch = await start_epoch(self._etcd)
        deletion_segments = _select_deletion_segments(catalog, max(run[0].first_offset, purged_offset or 0))
        request = MergeRequest(epoch.get_next_name(MERGED_DIRECTORY), run, deletion_segments, purged_offset)
        self.output_names.add(request.name)
        try:
            if segment := await request_merge(self._config, address, request):
                keys = [SEGMENTS_PREFIX + replaced.name for replaced in run]
                conditions = [self._fence, *(Compare(key, "version", ">", 0) for key in keys)]
                await epoch.commit_segment(self._etcd, segment, [Delete(key) for key in keys], conditions)
                logger.info("merged segments", input_count=len(run), row_count=segment.row_count, size=segment.size)
        except UnavailableError:
            await end_epoch(self._etcd, epoch)
            raise
        finally:
            self.output_names.remove(request.name)
        await end_epoch(self._etcd, epoch)


def _select_deletion_segments(catalog: Catalog, after_offset: int) -> list[Segment]:
    segments = Window(after_offset).select_segments(catalog.directive_segments)
    return [segment for segment in segments if segment.holds_deletions]
