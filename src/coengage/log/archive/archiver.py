"""The leading controller's changes to the archive: bundles, checkpoints, erasure of deleted users, and retention."""

import asyncio
import itertools
from collections import deque
from collections.abc import Awaitable, Sequence

import msgspec
import structlog

from coengage.config import Config
from coengage.core.aggregates import StoredAggregates
from coengage.core.clock import read_clock
from coengage.core.errors import CoengageError, UnavailableError
from coengage.core.tasks import cancel_tasks
from coengage.etcd.client import Compare, Delete, EtcdClient, Operation
from coengage.log.archive.bundle import (
    MAX_BUNDLE_INPUTS,
    MAX_BUNDLE_SPAN_MS,
    expand_bundles,
    generate_directory_name,
    generate_segment_name,
    get_directory,
    list_missing_names,
    plan_bundle,
    read_index,
    write_index,
)
from coengage.log.archive.checkpoint import Checkpoint, generate_checkpoint_name, write_checkpoint
from coengage.log.archive.claim import ArchiveClaim
from coengage.log.archive.garbage import ArchiveCollector
from coengage.log.archive.import_marks import read_import_marks
from coengage.log.archive.relocation import clean_old_locations, record_location
from coengage.log.archive.state import ArchiveState, read_archive_state
from coengage.log.archive.store import Archive
from coengage.log.format.segment import Segment
from coengage.log.maintenance.compaction_plan import MAX_MERGED_BYTES, split_runs
from coengage.log.maintenance.damage import KnownDamage, verify_on_nodes
from coengage.log.maintenance.erasure import ERASURE_KEY, ErasureState, encode_erasure_state, read_erasure_state
from coengage.log.maintenance.merge import MergeRequest
from coengage.log.maintenance.merge_client import distribute_runs, request_merge
from coengage.log.maintenance.merge_space import read_min_free_bytes
from coengage.log.maintenance.retention import AggregateReader, Retention, select_expired_segments
from coengage.log.metadata.catalog import BUNDLES_PREFIX, Catalog, read_catalog
from coengage.log.metadata.epoch import CommitRejectedError
from coengage.log.metadata.hash_key import get_hash_key
from coengage.log.metadata.losses import encode_loss, read_losses
from coengage.log.metadata.restore_state import read_restore_state
from coengage.log.metadata.status import ArchiveStatus
from coengage.log.read.reader import Window
from coengage.transport.cluster_clock import ClusterClock
from coengage.transport.files.client import CopyError

_STEP_TIMEOUT = 3600.0  # A request to a stalled network file system never fails by itself.
_CHECKPOINT_BACKOFF = 4  # After a failure, the next attempt waits this many times as long as that one took.

_COPY_REQUEST = MergeRequest("", [], [])

logger = structlog.get_logger(__name__)


class Archiver:
    def __init__(
        self,
        config: Config,
        etcd: EtcdClient,
        leader_condition: Compare,
        clock: ClusterClock,
        read_aggregates: AggregateReader | None = None,
        damage: KnownDamage | None = None,
    ) -> None:
        self._config, self._etcd, self._leader_condition, self._clock = config, etcd, leader_condition, clock
        self._read_aggregates = read_aggregates
        self._checkpoint: Checkpoint | None = None
        self._checkpoint_error: str | None = None
        self._relocation_error: str | None = None
        self._checkpoint_retry_time = 0.0
        self._archive = Archive(config)
        self._claim = ArchiveClaim(self._archive, etcd, leader_condition)
        self._damage = damage or KnownDamage()
        self._retention = Retention(config, etcd, leader_condition, clock, read_aggregates)
        self._collector = ArchiveCollector(config, self._archive, etcd, leader_condition, self._damage)
        self.last_error: str | None = None  # Of the last `maintain_archive`.
        self.import_directories: set[str] = set()  # Those that this leader's import may still commit.

    def get_status(self, catalog: Catalog) -> ArchiveStatus:
        errors = self.last_error, *self._collector.problems.values(), self._damage.scrub_error, self._relocation_error
        return ArchiveStatus(
            bundle_count=len(catalog.bundles),
            row_count=sum(bundle.row_count for bundle in catalog.bundles),
            byte_count=sum(bundle.size for bundle in catalog.bundles),
            error=next(filter(None, errors), self._collector.repair_notice),
            checkpoint_cut_time=self._checkpoint.cut_time_ms / 1000 if self._checkpoint else None,
        )

    async def maintain_archive(self, catalog: Catalog, addresses: Sequence[str], retained_offset: int) -> None:
        """Have the nodes at `addresses` add at most one bundle, and erase deleted users from at most one."""
        errors = [await _capture_error(self._adopt_location(catalog))]
        is_claimed, renewal_error = not any(errors), None
        # The steps are independent, so that one damaged bundle doesn't fill the storage disks.
        if is_claimed and self._config.log.archive:
            renewal_error = await _capture_error(self._claim.write_claim())  # The steps may free a full archive.
            renewal = asyncio.create_task(self._claim.renew_claim())
            try:
                errors += [
                    await _capture_error(self._add_bundle(catalog, addresses, retained_offset)),
                    await _capture_error(self._continue_erasure(catalog, addresses)),
                    await _capture_error(self._settle_imports(addresses)),
                    await _capture_error(self._give_up_segments(catalog, addresses)),
                    await _capture_error(self._expire_bundles(catalog, addresses, retained_offset)),
                    await _capture_error(self._maintain_checkpoint()) or self._checkpoint_error,
                    await _capture_error(self._collector.collect_garbage(catalog)),
                    renewal_error,
                ]
            finally:
                await cancel_tasks(renewal)
        if is_claimed and not renewal_error:  # Only its claim tells the archive from an earlier location.
            self._relocation_error = await _capture_error(self._clean_old_locations())
        self.last_error = next(filter(None, errors), None)

    async def is_needed(self, catalog: Catalog) -> bool:
        """Return whether there is an archive, or an earlier one may still have files."""
        if self._config.log.archive or catalog.bundles:
            return True
        state = await read_archive_state(self._etcd)
        return bool(state.location or state.old_locations or state.checkpoint or state.dirty_directories)

    async def check_claim(self) -> None:
        """Raise UnavailableError unless this cluster may change the archive."""
        await self._archive.check_owner(await self._etcd.read_cluster_id())
        await self._claim.check_claim()

    async def _clean_old_locations(self) -> None:
        state = await read_archive_state(self._etcd, self._leader_condition)
        await clean_old_locations(self._config, state, self._claim)

    async def _adopt_location(self, catalog: Catalog) -> None:
        state = await read_archive_state(self._etcd, self._leader_condition)
        has_unlocated_files = not state.location and (state.checkpoint or state.dirty_directories)  # Of release 0.5.0.
        if self._config.log.archive or catalog.bundles or has_unlocated_files:
            await self._claim_archive(catalog)
        await record_location(self._config, state)

    async def _claim_archive(self, catalog: Catalog) -> None:
        """Write a missing owner file, if the location is empty or has this log's newest bundle."""
        cluster_id = await self._etcd.read_cluster_id()
        if await self._archive.has_owner(cluster_id):
            await self._claim.check_claim()
            return
        if catalog.bundles:
            await read_index(self._archive, catalog.bundles[-1].name)  # Fails if the directory is not mounted.
        elif not await self._archive.is_empty():
            raise UnavailableError("log.archive is not empty, and names no cluster: choose an empty location")
        await self._claim.write_claim()
        await self._archive.write_owner(cluster_id)

    async def _add_bundle(self, catalog: Catalog, addresses: Sequence[str], retained_offset: int) -> None:
        """Archive the oldest merged events that neither an incremental build nor a server's replay reads."""
        if await read_restore_state(self._etcd):  # The backup may be larger than the storage disks.
            retained_offset = catalog.revision
        now_ms = (await self._clock.read_time()).expiry_ms
        replay_start_ms = now_ms - 1000 * max(self._config.serving.pool_window, self._config.events.get_seen_window())

        def is_covered(segment: Segment) -> bool:
            is_replayed = segment.holds_live_events and segment.acknowledged_at >= replay_start_ms
            return segment.is_merged and segment.last_offset <= retained_offset and not is_replayed

        if not (covered := list(itertools.takewhile(is_covered, catalog.event_segments))):
            return
        covered, *later_runs = catalog.split_at_bundles(covered)
        # More events may never come, above all while full disks refuse them.
        is_old = now_ms - covered[0].acknowledged_at > MAX_BUNDLE_SPAN_MS
        min_free_bytes = max(sum(segment.size for segment in covered), MAX_MERGED_BYTES)
        is_due = is_old or bool(later_runs) or await read_min_free_bytes(self._config, addresses) < min_free_bytes
        if not (inputs := plan_bundle(covered, catalog.bundles, is_due=is_due)):
            return
        directory = generate_directory_name(inputs[0].first_offset)
        state = await self._mark_directory(directory, catalog.revision)
        try:
            runs = list(split_runs(inputs, MAX_MERGED_BYTES))
            segments = list((await self._write_segments(state, directory, addresses, runs)).values())
        except UnavailableError as error:
            if set(inputs) <= set((await read_catalog(self._etcd)).segments):
                raise
            raise CommitRejectedError("a merge has replaced a segment while it was archived") from error
        row_count, expected_count = (sum(segment.row_count for segment in run) for run in (segments, inputs))
        if row_count != expected_count:
            raise UnavailableError(f"the archived segments have {row_count=}, but their inputs {expected_count}")
        await self._commit_segments(state, addresses, segments, inputs)
        logger.info("archived segments", input_count=len(inputs), row_count=row_count, directory=directory)

    async def _continue_erasure(self, catalog: Catalog, addresses: Sequence[str]) -> None:
        """Advance the pass over its next bundle. The Compactor starts and ends passes, and purges local segments."""
        item = await self._etcd.get(ERASURE_KEY)
        erasure, now_ms = await read_erasure_state(self._etcd), (await self._clock.read_time()).earliest_ms
        due_segments = erasure.select_due_segments(catalog, now_ms, self._config.log.erasure_period)
        if not item or not due_segments or not (bundle := due_segments[0]).is_bundle:
            return
        damaged_names = {name for name in self._damage.segments if name.startswith(f"{get_directory(bundle)}/")}
        if bundle.name not in damaged_names:
            segments = await expand_bundles(self._archive, [bundle])
            inputs = Window(erasure.cursor).select_segments(segments)
            inputs = [segment for segment in inputs if segment.name not in damaged_names]
            await self._rewrite_bundle(catalog, addresses, bundle, inputs, erasure)
        has_skipped = erasure.has_skipped or bool(damaged_names)
        advanced = msgspec.structs.replace(erasure, cursor=bundle.last_offset, has_skipped=has_skipped)
        is_same_pass = Compare(ERASURE_KEY, "mod_revision", "==", item.mod_revision)
        await self._etcd.txn([self._leader_condition, is_same_pass], [encode_erasure_state(advanced)], idempotent=True)

    async def _settle_imports(self, addresses: Sequence[str]) -> None:
        """Pass the directories that imports have left to the collector. Erase deleted users from at most one bundle.

        A worker applies the deletions that precede the directory's mark, and erasure passes those after the commit.
        """
        marks = [mark for mark in await read_import_marks(self._etcd) if mark.directory not in self.import_directories]
        if not marks:
            return
        catalog = await read_catalog(self._etcd)
        bundles = {get_directory(bundle): bundle for bundle in catalog.bundles}
        damaged_directories = {name.partition("/")[0] for name in self._damage.segments}
        unpurged_marks = [
            mark
            for mark in marks
            if mark.directory in bundles
            for segment in Window(mark.create_revision).select_segments(catalog.deletion_segments)[:1]
            if segment.first_offset < mark.mod_revision
        ]
        if settled_marks := [*set(marks).difference(unpurged_marks)][:MAX_BUNDLE_INPUTS]:
            await (await read_archive_state(self._etcd, self._leader_condition)).take_import_marks(settled_marks)
        for mark in [mark for mark in unpurged_marks if mark.directory not in damaged_directories][:1]:
            segments = await expand_bundles(self._archive, [bundle := bundles[mark.directory]])
            rule = ErasureState(purged_offset=mark.create_revision, target_offset=bundle.first_offset)
            await self._rewrite_bundle(catalog, addresses, bundle, segments, rule)
            await (await read_archive_state(self._etcd, self._leader_condition)).take_import_marks([mark])

    async def _rewrite_bundle(
        self,
        catalog: Catalog,
        addresses: Sequence[str],
        bundle: Segment,
        inputs: list[Segment],
        rule: MergeRequest | ErasureState,
    ) -> None:
        """Replace those `inputs` of `bundle` that `rule` changes."""
        segments = await expand_bundles(self._archive, [bundle])
        state = await self._mark_directory(directory := get_directory(bundle), catalog.revision)
        if outputs := await self._write_segments(state, directory, addresses, [[segment] for segment in inputs], rule):
            written = list(outputs.values())
            unchanged = [segment for segment in segments if segment.name not in outputs]
            loss = encode_loss(inputs[0], written) if isinstance(rule, MergeRequest) and rule.skip_damaged else []
            await self._commit_segments(state, addresses, written, [bundle], unchanged, loss)

    async def _give_up_segments(self, catalog: Catalog, addresses: Sequence[str]) -> None:
        """Execute one request of `coengage recover --without-segment` per bundle."""
        names = {name.partition("/")[0]: name for name in self._damage.given_up_names}
        for bundle in catalog.bundles:
            if not (name := names.get(directory := get_directory(bundle))):
                continue
            try:
                segments = await expand_bundles(self._archive, [bundle])
            except CopyError:
                if name != bundle.name:
                    raise
                state = await self._mark_directory(directory, catalog.revision)
                await state.commit_changes([Delete(BUNDLES_PREFIX + name), *encode_loss(bundle)])
            else:
                inputs = [segment for segment in segments if segment.name == name]
                rule = MergeRequest("", [], [], skip_damaged=True)
                await self._rewrite_bundle(catalog, addresses, bundle, inputs, rule)
            self._damage.forget_segment(name)

    async def _expire_bundles(self, catalog: Catalog, addresses: Sequence[str], retained_offset: int) -> None:
        window = await self._retention.read_window(retained_offset)
        expired = select_expired_segments(window, catalog.bundles)
        if window and (directories := [get_directory(bundle) for bundle in expired[:MAX_BUNDLE_INPUTS]]):
            await self._retention.record_expiry(window)
            state = await read_archive_state(self._etcd, self._leader_condition)
            state.mark_directories(directories, catalog.revision)
            await state.commit_changes([Delete(f"{BUNDLES_PREFIX}{name}/", prefix=True) for name in directories])
        elif window and catalog.bundles and self._retention.is_trim_due():
            segments = await expand_bundles(self._archive, catalog.bundles[:1])
            inputs = select_expired_segments(window, segments) + window.select_segments(segments)[:1]
            inputs = [segment for segment in inputs if segment.row_count and segment.name not in self._damage.segments]
            rule = MergeRequest("", [], [], retained_window=window)
            await self._retention.record_expiry(window)
            await self._rewrite_bundle(catalog, addresses, catalog.bundles[0], inputs, rule)
            self._retention.record_trim()

    async def _maintain_checkpoint(self) -> None:
        """Remove a checkpoint that may hold an erased user or lost events, and replace a missing or old one."""
        state = await read_archive_state(self._etcd, self._leader_condition)
        purged_offset = (await read_erasure_state(self._etcd)).purged_offset
        min_offset = max([purged_offset, *(loss.offset for loss in await read_losses(self._etcd))])
        if state.checkpoint and state.checkpoint.log_offset < min_offset:
            state.replace_checkpoint(None)
            await state.commit_changes()
        self._checkpoint = state.checkpoint
        if not self._read_aggregates or (start_time := read_clock()) < self._checkpoint_retry_time:
            return
        aggregates, self._checkpoint_error = await self._read_aggregates(), None
        if aggregates is None or aggregates.unread_offset or aggregates.log_offset < min_offset:
            return
        if self._checkpoint is None or self._checkpoint.is_superseded_by(aggregates):
            self._checkpoint_error = await _capture_error(self._add_checkpoint(aggregates))
        if self._checkpoint_error:
            self._checkpoint_retry_time = read_clock() + _CHECKPOINT_BACKOFF * (read_clock() - start_time)

    async def _add_checkpoint(self, aggregates: StoredAggregates) -> None:
        directory = generate_checkpoint_name(aggregates.log_offset)
        state = await self._mark_directory(directory, aggregates.log_offset)
        checkpoint = await write_checkpoint(self._config, aggregates, directory, state.revision)
        state.replace_checkpoint(checkpoint)
        await state.commit_changes()
        self._checkpoint = checkpoint
        logger.info("archived aggregates", size=checkpoint.size, directory=directory)

    async def _mark_directory(self, directory: str, revision: int) -> ArchiveState:
        """Record that `directory` gets new files, so that any leader deletes them if they are not committed."""
        state = await read_archive_state(self._etcd, self._leader_condition)
        state.mark_directories([directory], revision)
        await state.commit_changes()
        return state

    async def _write_segments(
        self,
        state: ArchiveState,
        directory: str,
        addresses: Sequence[str],
        runs: list[list[Segment]],
        rule: MergeRequest | ErasureState = _COPY_REQUEST,
    ) -> dict[str, Segment]:
        """Merge each run into `directory`, and return the outputs by the name of their first input.

        `rule` is an erasure pass, or a request without name and inputs.
        """

        async def merge_run(address: str, run: list[Segment]) -> None:
            name = generate_segment_name(directory, state.revision)
            request = msgspec.structs.replace(template, name=name, inputs=run)
            with self._damage.suspect_failures(run):
                if output := await request_merge(self._config, address, request):
                    outputs[run[0].name] = output

        outputs: dict[str, Segment] = {}
        pending_runs = deque(runs)
        while pending_count := len(pending_runs):  # Repeats while runs succeed, with the current deletion segments.
            template = await self._create_purge_request(rule) if isinstance(rule, ErasureState) else rule
            error = await distribute_runs(pending_runs, addresses, merge_run)
            if len(pending_runs) == pending_count:
                raise error or UnavailableError("no storage node answers")
        return outputs

    async def _create_purge_request(self, erasure: ErasureState) -> MergeRequest:
        """Return a request without name and inputs."""
        unapplied = Window(erasure.purged_offset).select_segments((await read_catalog(self._etcd)).deletion_segments)
        deletion_segments = [segment for segment in unapplied if segment.first_offset <= erasure.target_offset]
        hash_key = await get_hash_key(self._etcd)
        return MergeRequest(
            "", [], deletion_segments, erasure.purged_offset, hash_key=hash_key, complete_offset=erasure.target_offset
        )

    async def _commit_segments(
        self,
        state: ArchiveState,
        addresses: Sequence[str],
        outputs: list[Segment],
        replaced: list[Segment],
        unchanged: Sequence[Segment] = (),
        operations: Sequence[Operation] = (),
    ) -> None:
        """Commit the bundle of `outputs` and `unchanged`, once a storage majority has read its new files."""
        segments = sorted([*outputs, *unchanged], key=lambda segment: segment.first_offset)
        bundle = await write_index(self._archive, segments, state.revision)
        await check_visibility(self._config, self._archive, addresses, outputs, [bundle, *outputs])
        await state.commit_bundle(bundle, replaced, operations)


async def check_visibility(
    config: Config, archive: Archive, addresses: Sequence[str], listed: list[Segment], verified: list[Segment]
) -> None:
    """Raise UnavailableError unless this node lists the `listed` files, and a storage majority reads the `verified`."""
    advice = "every node must reach the same directory or bucket"
    if names := list_missing_names(listed, await archive.list_files(get_directory(listed[0]))):
        raise UnavailableError(
            f"the controller does not see {names[0]}, which another node wrote to log.archive: {advice}"
        )
    for names in await verify_on_nodes(config, addresses, verified, config.cluster.majority):
        if names:
            raise UnavailableError(f"a storage node finds no intact {names[0]} in log.archive: {advice}")


async def _capture_error(step: Awaitable[None]) -> str | None:
    """Return the cause of a failure that needs attention."""
    try:
        async with asyncio.timeout(_STEP_TIMEOUT):
            await step
    except TimeoutError:
        return f"an operation on log.archive has not finished within {_STEP_TIMEOUT:.0f} s"
    except CoengageError as error:
        logger.warning("archive maintenance failed", error=str(error))
        return None if isinstance(error, CommitRejectedError) else str(error)
    return None
