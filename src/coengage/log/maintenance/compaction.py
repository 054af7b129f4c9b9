"""The controller's changes to the catalog: merges, removal of deleted users' events, and retention."""

import contextlib
import itertools
import sys
from collections import deque
from collections.abc import AsyncIterator, Sequence

import msgspec
import structlog

from coengage.config import Config
from coengage.core.errors import UnavailableError
from coengage.etcd.client import Compare, Delete, EtcdClient, Put
from coengage.log.format.records import RecordType
from coengage.log.format.segment import MERGED_DIRECTORY, Segment
from coengage.log.maintenance.compaction_plan import (
    MAX_INPUT_COUNT,
    plan_attribute_merges,
    plan_conversion,
    plan_merges,
)
from coengage.log.maintenance.damage import KnownDamage
from coengage.log.maintenance.erasure import ErasureState, encode_erasure_state, read_erasure_state
from coengage.log.maintenance.merge import MergeRequest
from coengage.log.maintenance.merge_client import distribute_runs, request_merge
from coengage.log.maintenance.retention import AggregateReader, Retention, select_expired_segments
from coengage.log.metadata.catalog import SEGMENTS_PREFIX, Catalog, read_catalog
from coengage.log.metadata.epoch import Epoch, end_epoch, start_epoch
from coengage.log.metadata.hash_key import get_hash_key
from coengage.log.metadata.losses import encode_loss
from coengage.log.read.reader import Window
from coengage.log.write.user_scan import read_incomplete_offsets
from coengage.transport.cluster_clock import ClusterClock

_PURGES_PER_NODE = 4  # Segments per call, so that a purge of the whole log doesn't hold up merges.
_REPORTED_FAILURE_COUNT = 3

logger = structlog.get_logger(__name__)


class Compactor:
    def __init__(
        self,
        config: Config,
        etcd: EtcdClient,
        leader_condition: Compare,
        clock: ClusterClock,
        damage: KnownDamage | None = None,
        read_aggregates: AggregateReader | None = None,
    ) -> None:
        self._config, self._etcd, self._leader_condition, self._clock = config, etcd, leader_condition, clock
        self.output_names: set[str] = set()  # Of the running merges.
        self._damage = damage or KnownDamage()
        self._retention = Retention(config, etcd, leader_condition, clock, read_aggregates)
        self._failure_count = 0  # Of consecutive calls.
        self.repeated_error: str | None = None
        self._purged_offset = self._retained_offset = 0
        self._superseding_segments: list[Segment] = []  # The merged attribute segments after the sweep's run.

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
        window = await self._retention.read_window(retained_offset)
        catalog = await self._expire_segments(catalog, window)
        self._retained_offset = retained_offset
        runs = []
        for record_type in RecordType:
            segments = [segment for segment in catalog.segments if segment.record_type == record_type]
            settled_segments = [segment for segment in segments if segment.last_offset <= settled_offset]
            is_event = record_type == RecordType.EVENT
            for group in catalog.split_at_bundles(settled_segments) if is_event else [settled_segments]:
                runs += self._plan_runs(record_type, group, overdue_offset)
        planned_names = {segment.name for run in runs for segment in run}
        for segment in catalog.deletion_segments:
            if 0 < segment.first_user_id_offset <= retained_offset and segment.name not in planned_names:
                runs.append([segment])
        runs = [part for run in runs for part in self._split_at_damage(run)]
        runs += [[segment] for segment in catalog.segments if segment.name in self._damage.given_up_names]
        error = await self._replace_runs(catalog, addresses, runs, is_purge=False)
        self._failure_count = self._failure_count + 1 if error else 0
        self.repeated_error = str(error) if self._failure_count >= _REPORTED_FAILURE_COUNT else None
        if Window(self._purged_offset).select_segments(catalog.deletion_segments):
            await self._continue_erasure(await read_catalog(self._etcd) if runs else catalog, addresses)

        if window and self._retention.is_trim_due():
            await self._trim_oldest_segment(addresses, window)

    def _split_at_damage(self, run: list[Segment]) -> list[list[Segment]]:
        """Return the parts of `run` that are worth merging without its damaged segments."""
        groups = itertools.groupby(run, lambda segment: segment.name in self._damage.segments)
        parts = [list(group) for is_damaged, group in groups if not is_damaged]
        return [part for part in parts if part == run or len(part) > 1 or not part[0].is_merged]

    async def _trim_oldest_segment(self, addresses: Sequence[str], window: Window) -> None:
        async def trim_run(address: str, run: list[Segment]) -> None:
            await self._retention.record_expiry(window)
            await self._replace_run(address, MergeRequest("", run, [], retained_window=window))

        segments = (await read_catalog(self._etcd)).event_segments
        oldest = [segment for segment in segments if segment.name not in self._damage.segments][:1]
        pending_runs = deque([segment] for segment in oldest if segment.is_merged)
        await distribute_runs(pending_runs, addresses, trim_run)
        if not pending_runs:
            self._retention.record_trim()

    def _plan_runs(self, record_type: RecordType, segments: list[Segment], overdue_offset: int) -> list[list[Segment]]:
        if record_type == RecordType.DIRECTIVE:
            return plan_conversion(segments)
        if record_type != RecordType.ATTRIBUTE:
            return plan_merges(segments, overdue_offset)
        runs, self._superseding_segments = plan_attribute_merges(segments, overdue_offset)
        return runs

    async def _continue_erasure(self, catalog: Catalog, addresses: Sequence[str]) -> None:
        """Rewrite the due segments that hold events of deleted users, oldest first."""
        now_ms, period = (await self._clock.read_time()).earliest_ms, self._config.log.erasure_period
        stored_state = await read_erasure_state(self._etcd)
        damaged = {segment for segment in catalog.event_segments if segment.name in self._damage.segments}
        catalog = catalog._replace(segments=[segment for segment in catalog.segments if segment not in damaged])
        state = stored_state.skip_segments(damaged)
        state = state.advance_pass(catalog, now_ms, period, await self._read_complete_offset()).skip_segments(damaged)
        if state != stored_state:
            await self._save_erasure_state(state)
        self._purged_offset = state.purged_offset
        segments = state.select_due_segments(catalog, now_ms, period)[: _PURGES_PER_NODE * len(addresses)]
        # The Archiver moves the cursor past the bundles.
        segments = list(itertools.takewhile(lambda segment: not segment.is_bundle, segments))
        runs = [[segment] for segment in segments]
        if runs and not await self._replace_runs(catalog, addresses, runs, is_purge=True):
            await self._save_erasure_state(msgspec.structs.replace(state, cursor=segments[-1].last_offset))

    async def _read_complete_offset(self) -> int:
        """Return the offset up to which the deletions of an earlier catalog list all their future timestamps."""
        return min((await read_incomplete_offsets(self._etcd)).values(), default=sys.maxsize) - 1

    async def _save_erasure_state(self, state: ErasureState) -> None:
        await self._etcd.txn([self._leader_condition], [encode_erasure_state(state)], idempotent=True)

    async def _expire_segments(self, catalog: Catalog, window: Window | None) -> Catalog:
        expired = set(select_expired_segments(window, catalog.event_segments))
        if not window or not expired:
            return catalog
        await self._retention.record_expiry(window)
        deletions = [Delete(SEGMENTS_PREFIX + segment.name) for segment in expired]
        for start in range(0, len(deletions), MAX_INPUT_COUNT):
            await self._etcd.txn([self._leader_condition], deletions[start : start + MAX_INPUT_COUNT], idempotent=True)
        return catalog._replace(segments=[segment for segment in catalog.segments if segment not in expired])

    async def _replace_runs(
        self, catalog: Catalog, addresses: Sequence[str], runs: list[list[Segment]], *, is_purge: bool
    ) -> UnavailableError | None:
        """Merge the runs. Unless all succeed, return the last failure."""
        pending_runs, deletion_segments = deque(runs), catalog.deletion_segments
        complete_offset = await self._read_complete_offset() if runs and deletion_segments else sys.maxsize

        async def merge_run(address: str, run: list[Segment]) -> None:
            request = await self._create_request(run, deletion_segments, is_purge)
            request = msgspec.structs.replace(request, complete_offset=complete_offset)
            skip_damaged = len(run) == 1 and not is_purge and run[0].name in self._damage.given_up_names
            with self._damage.suspect_failures(run + request.deletion_segments):
                await self._replace_run(address, msgspec.structs.replace(request, skip_damaged=skip_damaged))
            if skip_damaged:
                self._damage.forget_segment(run[0].name)

        error = await distribute_runs(pending_runs, addresses, merge_run)
        return (error or UnavailableError("no storage node answers")) if pending_runs else None

    async def _create_request(
        self, run: list[Segment], deletion_segments: list[Segment], is_purge: bool
    ) -> MergeRequest:
        """Return a request that lacks its output's name and record type."""
        if run[0].record_type == RecordType.ATTRIBUTE:
            later_segments = Window(run[-1].last_offset).select_segments(self._superseding_segments)
            return MergeRequest("", run, [], superseding_segments=later_segments)
        hash_key = await get_hash_key(self._etcd) if deletion_segments else b""
        # An event's first merge applies the deletions that precede the event.
        applied_offset = max(run[0].first_offset, self._purged_offset) if run[0].is_merged else 0
        unapplied = Window(applied_offset).select_segments(deletion_segments)
        purged_offset = self._purged_offset if is_purge else None
        return MergeRequest("", run, unapplied, purged_offset, hash_key=hash_key, retained_offset=self._retained_offset)

    async def _replace_run(self, address: str, request: MergeRequest) -> None:
        """Replace the inputs by one segment per record type, in one transaction. Only directives have two types."""
        run = request.inputs
        record_types = [kind for kind in RecordType if any(segment.holds_records(kind) for segment in run)]
        async with contextlib.AsyncExitStack() as stack:
            epochs = [await stack.enter_async_context(self._reserve_output()) for _ in record_types]
            outputs = []
            for epoch, record_type in zip(epochs, record_types, strict=True):
                name = epoch.get_next_name(MERGED_DIRECTORY)
                typed_request = msgspec.structs.replace(request, name=name, record_type=record_type)
                if not (output := await request_merge(self._config, address, typed_request)):
                    return
                outputs.append(output)
            keys = [SEGMENTS_PREFIX + replaced.name for replaced in run]
            conditions = [self._leader_condition, *(Compare(key, "version", ">", 0) for key in keys)]
            conditions += [epoch.unchanged_condition for epoch in epochs[1:]]
            puts = [Put(SEGMENTS_PREFIX + output.name, msgspec.msgpack.encode(output)) for output in outputs[1:]]
            operations = [*map(Delete, keys), *(encode_loss(run[0], outputs) if request.skip_damaged else ())]
            if request.skip_damaged and not any(output.row_count for output in outputs):
                await self._etcd.txn(conditions, operations, idempotent=True)
                return
            await epochs[0].commit_segment(self._etcd, outputs[0], [*puts, *operations], conditions)
            for output in outputs:
                logger.info("merged segments", input_count=len(run), row_count=output.row_count, size=output.size)

    @contextlib.asynccontextmanager
    async def _reserve_output(self) -> AsyncIterator[Epoch]:
        """Yield an epoch, whose next merged file is safe from garbage collection until exit."""
        epoch = await start_epoch(self._etcd)
        self.output_names.add(name := epoch.get_next_name(MERGED_DIRECTORY))
        try:
            yield epoch
        except UnavailableError:
            await end_epoch(self._etcd, epoch)
            raise
        finally:
            self.output_names.remove(name)
        await end_epoch(self._etcd, epoch)
