"""One build, from the log cut to publication, and the removal of its files once it is superseded."""

import asyncio
import contextlib
import math
import time
import uuid
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import fields, replace
from functools import partial

import structlog

from coengage.build.attribute_columns import copy_attribute_records
from coengage.build.executor import Executor, Result
from coengage.build.executors.attempt_cache import compute_digest
from coengage.build.executors.dask_executor import DaskExecutor, FilesLostError
from coengage.build.executors.dask_scheduler import BuildScheduler, CachedAttempts
from coengage.build.index_assignment import count_nodes
from coengage.build.pipeline import STAGE_SHARES, build_graph
from coengage.build.tuning.planning import HoldoutCache
from coengage.config import Config
from coengage.core.aggregates import StoredAggregates
from coengage.core.attribute_records import AttributeRecords
from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.core.files import FileReference
from coengage.core.manifest import Manifest
from coengage.core.tasks import map_concurrently
from coengage.etcd.client import Delete
from coengage.etcd.membership import Members, NodeInfo, list_nodes, read_members
from coengage.log.archive.checkpoint import load_checkpoint
from coengage.log.archive.state import read_archive_state
from coengage.log.archive.store import Archive
from coengage.log.maintenance.merge_space import wait_for_merge_space
from coengage.log.metadata.attribute_names import mark_names_idle, release_idle_names
from coengage.log.read.cut import LogCut, open_cut, read_newest_offset
from coengage.publication.progress import EMPTY_LOG_CAUSE, INPUT_STAGE, BuildError, StageProgress
from coengage.publication.records import (
    BuildFailure,
    BuildInputs,
    BuildStatus,
    GraphFigures,
    GraphSummary,
    RollbackRequest,
)
from coengage.publication.store import (
    BUILD_INPUTS_PREFIX,
    BUILD_REQUEST_KEY,
    ROLLBACK_REQUEST_KEY,
    decode_record,
    encode_aggregates,
    encode_build_inputs,
    encode_manifest,
    encode_record,
    encode_worker_names,
    get_build_suffix,
    read_aggregates,
    read_build_inputs,
    read_manifest,
)
from coengage.roles.controller.aggregate_copies import locate_parts
from coengage.roles.controller.aggregate_update import sum_read_rows, update_aggregates
from coengage.roles.controller.deadline import (
    REREAD_TIME_SHARE,
    BuildBudget,
    get_allowed_seconds,
    get_cut_interval,
    should_resume_build,
)
from coengage.roles.controller.event_budget import choose_default_budget, choose_graph_budget
from coengage.roles.controller.leadership import Leadership
from coengage.roles.controller.published_window import read_published_rule
from coengage.roles.controller.quality_gate import QualityGate, exclude_retracted, exclude_rolled_back
from coengage.roles.controller.server_memory import (
    add_restarting_servers,
    choose_memory_budget,
    choose_repeat_inputs,
    choose_swap_shard_count,
    compute_version_memory,
    mark_memory_budget,
)
from coengage.roles.controller.switch_driver import PUBLICATION_STAGE, RetractedGraphError, SwitchDriver
from coengage.roles.controller.worker_cleanup import WorkerCleanup
from coengage.roles.controller.worker_disks import WorkerDisks

CUT_STAGE = "cut"
LOST_FILES_REASON = "lost files"
AGGREGATES_SUFFIX = "-aggregates"  # After a build ID, for the directory of that build's aggregates.
PROJECTION_INTERVAL = 0.5
MIN_PROGRESS_TIMEOUT = 1800.0  # Under a short deadline, a slow build is late, but must not fail every time.
RECONNECT_DEADLINE_SHARE = 0.004  # For the workers that hold an interrupted build's attempts: about 1 minute of 4 h.
RECENT_GRAPH_COUNT = 12
MAX_RESTARTS = 2  # Of one build, after all copies of one of its files were lost.

logger = structlog.get_logger(__name__)


class _LateBuildError(Exception):
    """The running stages would miss the deadline."""


class _EmptyWindowError(Exception):
    """The history window has segments, but no event that a graph uses. The build needs a backdated cut."""


def check_manifest(manifest: Manifest, row_count: int, shard_count: int) -> None:
    """Reject counts that a cut of `row_count` rows can't give. Each server validates its own shard's files."""
    if manifest.shard_count != shard_count:
        raise BuildError(PUBLICATION_STAGE, f"the graph has shard_count={manifest.shard_count}, expected {shard_count}")
    if not max(manifest.user_count, manifest.item_count) <= manifest.event_count <= row_count:
        raise BuildError(
            PUBLICATION_STAGE,
            f"event_count={manifest.event_count} is inconsistent with user_count={manifest.user_count}, "
            f"item_count={manifest.item_count} and the cut's row_count={row_count}",
        )


class BuildRunner:
    def __init__(
        self,
        config: Config,
        leadership: Leadership,
        scheduler: BuildScheduler,
        switch_driver: SwitchDriver,
    ) -> None:
        self.status = BuildStatus()
        self._progress_time = 0.0
        self._empty_cut_time = float("-inf")  # Of the last cut without events. No unpublished event is older.
        self._cut: LogCut | BuildInputs | None = None  # Of the running build.
        self._config = config
        self._leadership = leadership
        self._etcd = leadership.etcd
        self._scheduler = scheduler
        self._switch_driver = switch_driver
        self._cleanup = WorkerCleanup(
            leadership, scheduler.exchange.client, switch_driver, config.build.exportable_versions
        )
        self._disks = WorkerDisks(scheduler, self._cleanup)
        self._gate = QualityGate(config, self._etcd, scheduler.exchange.client, switch_driver)

    async def run_build(self, reason: str, request_id: int) -> None:
        """Build a graph, publish or hold it, and record the outcome in `status`."""
        try:
            graph = None
            if inputs := await self._find_interrupted_build():
                newest_request_id, request_id = request_id, inputs.request_id  # A later request needs a later cut.
                if (graph := await self._resume_build(inputs)) is None:
                    request_id = newest_request_id
            graph = graph or await self._build_with_restarts(reason, request_id)
        except Exception as error:
            self._record_failure(error, request_id)
        else:
            completed_id = self.status.completed_request_id
            if graph.history_complete and not self._switch_driver.hold:
                completed_id = max(request_id, await self._find_fulfilled_request(graph))
            self.status = replace(self.status, completed_request_id=completed_id, failure_count=0, last_error=None)
        finally:
            self.status = replace(self.status, state="idle", stage=None, is_late=False)
            self._cut = None

    def _get_cut_interval(self) -> float:
        config = self._config.build
        return get_cut_interval(config.refresh_interval, config.freshness_deadline, self.status.last_build_seconds)

    async def publish_held_graph(self, graph: GraphSummary) -> None:
        """End the hold. If the publication fails, a retry builds a new graph."""
        try:
            await self._publish_graph(graph)
        except RetractedGraphError:
            self._switch_driver.hold = None
        except BuildError as error:
            self._switch_driver.hold = None
            self._record_failure(error, 0)

    async def delete_unused_builds(self) -> None:
        """Remove the files and manifests of the builds that no version needs. Call it only between builds."""
        if await self._find_interrupted_build():
            return
        self._scheduler.discard_other_builds()
        await self._cleanup.delete_unused_manifests()
        await self._cleanup.delete_unused_files(
            {*self._scheduler.get_free_threads(), *self._scheduler.isolated_workers}
        )

    def _record_failure(self, error: Exception, request_id: int) -> None:
        if not isinstance(error, BuildError):
            error = BuildError(self.status.stage or CUT_STAGE, f"{type(error).__name__}: {error}")
        logger.exception("build failed", build_id=self.status.build_id, stage=error.stage, cause=error.cause)
        failure = BuildFailure(error.stage, error.cause[:2000], time.time(), request_id)
        self.status = replace(
            self.status,
            failed_request_id=max(self.status.failed_request_id, request_id),
            failure_count=self.status.failure_count + 1,
            last_error=failure,
        )

    async def _publish_graph(self, graph: GraphSummary, cut_clock_time: float | None = None) -> None:
        served, recent_graphs = self._switch_driver.publication.current, self.status.recent_graphs
        await self._switch_driver.publish_graph(graph, cut_clock_time)
        self._switch_driver.hold, version = None, self._switch_driver.publication.last_version
        logger.info("build published", build_id=graph.build_id, version=version)
        counts = graph.event_count, graph.user_count, graph.item_count
        figures = GraphFigures(version, graph.cut_time_ms, *counts, graph.quality, graph.log_offset)
        recent_graphs = [*(exclude_rolled_back(recent_graphs, served.graph) if served else recent_graphs), figures]
        self.status = replace(self.status, recent_graphs=recent_graphs[-RECENT_GRAPH_COUNT:])

    def _compute_context_digest(self) -> str:
        driver = self._switch_driver
        newest_ids = [graph.build_id for graph in driver.get_published_graphs()[-1:]]
        return compute_digest((self._config, newest_ids, driver.is_rolled_back))

    def _get_cut_age(self, inputs: BuildInputs) -> float:
        return max((self._switch_driver.get_newest_age() or 0.0) - inputs.graph_age, 0.0)

    async def _find_interrupted_build(self) -> BuildInputs | None:
        """Return the inputs of the last build, if the deadline needs its resumption and it has failed at most once."""
        inputs, status, publication = await read_build_inputs(self._etcd), self.status, self._switch_driver.publication
        if (
            inputs is None
            or publication.current is None
            or publication.switching  # That version may have the build's graph.
            or (inputs.build_id, inputs.context_digest) != (status.build_id, self._compute_context_digest())
            or status.failure_count > inputs.failure_count + 1
        ):
            return None
        cut_age, deadline = self._get_cut_age(inputs), self._config.build.freshness_deadline
        build_seconds = max(status.last_build_seconds or 0.0, cut_age)
        return inputs if should_resume_build(deadline, inputs.event_age + cut_age, build_seconds) else None

    async def _resume_build(self, inputs: BuildInputs) -> GraphSummary | None:
        """Finish an interrupted build. Return None if a new one is needed instead."""
        await self._scheduler.wait_for_workers(RECONNECT_DEADLINE_SHARE * self._config.build.freshness_deadline)
        running_ids = inputs.attempt_id, inputs.build_id + AGGREGATES_SUFFIX
        await self._disks.prepare_build(*running_ids, has_failed=self.status.failure_count > 0)
        if not (cached_attempts := await self._scheduler.find_cached_attempts(inputs.attempt_id)):
            return None
        logger.info("build resumed", build_id=inputs.build_id, attempt_count=sum(map(len, cached_attempts.values())))
        self._cut, self.status = inputs, replace(self.status, state="building")
        self._reset_progress()
        nodes, start_time, cut_age = await list_nodes(self._etcd), read_clock(), self._get_cut_age(inputs)
        remaining_seconds = self._config.build.freshness_deadline - inputs.event_age - cut_age
        budget, cut_clock_time = BuildBudget(remaining_seconds, None, inputs.budget_scale), start_time - cut_age
        try:
            manifest = await self._build_within_memory(inputs, budget, start_time, cut_clock_time, cached_attempts)
            return await self._publish_or_hold(inputs, manifest, nodes, cut_clock_time)
        except (FilesLostError, RetractedGraphError) as error:
            logger.warning("resumed build abandoned", build_id=inputs.build_id, stage=error.stage, cause=error.cause)
            return None

    async def _build_with_restarts(self, reason: str, request_id: int) -> GraphSummary:
        loss_count, must_backdate = 0, False
        while True:
            try:
                return await self._build_and_publish(reason, request_id, must_backdate)
            except _EmptyWindowError:
                must_backdate = True
            except RetractedGraphError:
                reason, must_backdate = "retraction", False
            except FilesLostError as error:
                if (loss_count := loss_count + 1) > MAX_RESTARTS:
                    raise
                logger.warning("build files lost", build_id=self.status.build_id, stage=error.stage, cause=error.cause)
                reason = LOST_FILES_REASON

    def _must_replace_graph(self, cut: LogCut) -> bool:
        """Return whether a new graph is needed even without new events."""
        driver, current = self._switch_driver, self._switch_driver.publication.current
        if current is None or driver.switch.is_shard_lost or not driver.history_complete:
            return True
        oldest_offset = driver.get_published_graphs()[0].log_offset  # Deleted users must leave both graphs' files.
        return any(segment.last_offset > oldest_offset for segment in cut.deletion_segments) or any(
            retraction.offset > current.graph.log_offset for retraction in cut.retractions
        )

    def _check_empty_window(self, cut: LogCut, cut_clock_time: float, cause: str = "") -> None:
        """Fail the build unless a graph is needed without new events."""
        self._empty_cut_time, window = cut_clock_time, self._config.build.history_window
        if not self._must_replace_graph(cut):
            raise BuildError(INPUT_STAGE, f"no event was saved within build.history_window={window:g}s{cause}")

    async def _build_and_publish(self, reason: str, request_id: int, must_backdate: bool) -> GraphSummary:
        build_id = f"{time.strftime('%Y%m%dT%H%M%S', time.gmtime())}-{uuid.uuid4().hex[:8]}"
        build_id += get_build_suffix(await self._leadership.etcd.read_cluster_id())
        aggregates_id = build_id + AGGREGATES_SUFFIX
        logger.info("build started", build_id=build_id, reason=reason)
        self.status = replace(self.status, state="building", build_id=build_id, started_at=time.time())
        self._reset_progress()
        graphs = self._switch_driver.get_published_graphs()
        published_offset = graphs[-1].log_offset if graphs else 0
        if not graphs and await read_newest_offset(self._etcd) == 0:
            raise BuildError(CUT_STAGE, EMPTY_LOG_CAUSE)
        await wait_for_merge_space(self._config, self._etcd, self._leadership.leader_condition)
        cut_clock_time = read_clock()
        deadline, graph_age = self._config.build.freshness_deadline, self._switch_driver.get_newest_age() or 0.0
        condition = self._leadership.leader_condition
        rule = await read_published_rule(self._etcd, graphs) if graphs else None
        await mark_names_idle(self._etcd, build_id)
        async with open_cut(self._config, self._etcd, condition, published_offset, rule, must_backdate) as cut:
            if cut.is_backdated and not must_backdate:
                self._check_empty_window(cut, cut_clock_time)
            self._cut, event_age = cut, min(graph_age, cut_clock_time - self._empty_cut_time)
            recent_graphs = exclude_retracted(self.status.recent_graphs, cut, published_offset)
            await self._disks.prepare_build(build_id, aggregates_id, has_failed=self.status.failure_count > 0)
            isolated_workers = sorted(self._scheduler.isolated_workers)
            self.status = replace(self.status, recent_graphs=recent_graphs, isolated_workers=isolated_workers)
            members = await read_members(self._etcd)
            default_budget = choose_default_budget(members, self.status.default_event_budget)
            version_memory = self._choose_version_memory(members)
            previous = await self._locate_aggregates(graphs[-1].build_id, reason) if graphs else None
            served_node_counts = await self._recount_served_nodes(aggregates_id, previous)
            graph_budget = choose_graph_budget(cut, graphs[-1] if graphs else None, previous)
            event_budget = self._config.build.event_budget or min(default_budget, graph_budget)
            memory_budget = choose_memory_budget(
                graphs[-1] if graphs else None, self._config.serving.shards, version_memory
            )
            event_budget = min(event_budget, memory_budget or event_budget)
            reread_end_time = cut_clock_time + REREAD_TIME_SHARE * get_allowed_seconds(
                deadline, event_age, 0, self._get_cut_interval()
            )
            update = partial(
                update_aggregates,
                cut=cut,
                published_offset=published_offset,
                event_budget=event_budget,
                has_time=lambda: read_clock() < reread_end_time,
                is_overdue=graph_age > deadline / 2,
            )
            aggregates = await self._update_aggregates(aggregates_id, update, previous)
            attribute_records = await self._copy_attribute_records(aggregates_id, cut)
            self.status = replace(self.status, default_event_budget=default_budget)
        is_restored = not graphs and cut.window.after_offset > 0
        had_events = is_restored or (graphs and (graphs[-1].user_count or not graphs[-1].history_complete))
        if had_events and cut.epoch_ms and not (must_backdate or cut.is_backdated or aggregates.used_event_count):
            cause = ", except retracted or deleted ones, and types without a positive weight in events.weights"
            self._check_empty_window(cut, cut_clock_time, cause)
            raise _EmptyWindowError
        start_time = read_clock()
        allowed_seconds = get_allowed_seconds(
            deadline, event_age, start_time - cut_clock_time, self._get_cut_interval()
        )
        budget = BuildBudget(allowed_seconds, self.status.full_budget_seconds)
        inputs = BuildInputs(
            build_id=build_id,
            attempt_id=build_id,
            request_id=request_id,
            failure_count=self.status.failure_count,
            context_digest=self._compute_context_digest(),
            log_offset=cut.log_offset,
            cut_time_ms=cut.cut_time_ms,
            is_backdated=cut.is_backdated,
            graph_age=graph_age,
            event_age=event_age,
            row_count=aggregates.event_count if cut.is_backdated else cut.row_count,
            rows_read=sum_read_rows(cut, aggregates),
            must_replace_graph=self._must_replace_graph(cut),
            previous_build_id=self._get_served_build_id(cut),
            aggregates=aggregates,
            event_budget=event_budget,
            budget_scale=budget.scale,
            version_memory=self._choose_version_memory(await read_members(self._etcd)),
            attribute_records=attribute_records,
            served_node_counts=served_node_counts,
            is_memory_budget=event_budget == memory_budget,
        )
        manifest = await self._build_within_memory(inputs, budget, start_time, cut_clock_time, {})
        graph = await self._publish_or_hold(inputs, manifest, members.live, cut_clock_time)
        if not self._switch_driver.hold:
            self.status = replace(
                self.status,
                last_build_seconds=read_clock() - cut_clock_time,
                full_budget_seconds=budget.estimate_full_seconds(read_clock() - start_time),
            )
        return graph

    async def _publish_or_hold(
        self, inputs: BuildInputs, manifest: Manifest, initial_nodes: list[NodeInfo], cut_clock_time: float
    ) -> GraphSummary:
        graphs, aggregates = self._switch_driver.get_published_graphs(), inputs.aggregates
        if graphs and manifest.event_count == 0 and manifest.ignored_event_counts:
            has_removed_type = not graphs[-1].retained_events.keys() <= manifest.event_weights.keys()
            if has_removed_type or not (inputs.must_replace_graph or self._switch_driver.switch.is_shard_lost):
                raise BuildError(
                    INPUT_STAGE, f"events.weights lists none of the saved types {[*manifest.ignored_event_counts]}"
                )
        self.status = replace(self.status, state="publishing", stage=PUBLICATION_STAGE, progress=1.0)
        check_manifest(manifest, inputs.row_count, self._config.serving.shards)
        worker_names = encode_worker_names(manifest.build_id, initial_nodes + await list_nodes(self._etcd))
        for put in [worker_names, *encode_manifest(manifest), *encode_aggregates(manifest.build_id, aggregates)]:
            await self._leadership.write([put])
        graph = GraphSummary(**{field.name: getattr(manifest, field.name) for field in fields(GraphSummary)})
        is_requested = self.status.is_request_pending(inputs.request_id)
        build_seconds = read_clock() - cut_clock_time
        node_counts = inputs.served_node_counts
        if not is_requested and (hold := await self._gate.decide_hold(graph, self.status, build_seconds, node_counts)):
            await self._leadership.write([Delete(BUILD_INPUTS_PREFIX, prefix=True)])  # This build has ended.
            logger.warning("graph held back", build_id=graph.build_id, deviations=hold.deviations)
            self._switch_driver.hold = hold
            return graph
        try:
            await self._publish_graph(graph, cut_clock_time - (inputs.graph_age if inputs.is_backdated else 0))
        except BuildError as error:
            if await self._has_lost_file(manifest):
                raise FilesLostError(error.stage, error.cause) from error
            raise
        return graph

    async def _has_lost_file(self, manifest: Manifest) -> bool:
        """Return whether each holder of some serving file is unresponsive, or has no intact copy."""

        async def list_names(worker: str) -> Collection[str] | None:
            with contextlib.suppress(UnavailableError):
                return await client.list_files(worker)
            return None

        async def may_have_copy(file: FileReference) -> bool:
            for worker in file.addresses:
                names = listings.get(worker, ())
                with contextlib.suppress(UnavailableError):
                    if names is None or (file.name in names and await client.verify(worker, file)):
                        return True
            return False

        client, workers = self._scheduler.exchange.client, self._scheduler.get_responsive_workers()
        listings = dict(zip(workers, await asyncio.gather(*map(list_names, workers)), strict=True))
        return not all(await map_concurrently(may_have_copy, manifest.serving_files, len(workers) + 1))

    async def _locate_aggregates(self, build_id: str, reason: str) -> StoredAggregates | None:
        if (stored := await read_aggregates(self._etcd, build_id)) is None:
            return None
        has_failed = reason == LOST_FILES_REASON or self.status.failure_count > 0
        client, workers = self._scheduler.exchange.client, self._scheduler.get_free_threads()
        return await locate_parts(stored, client, workers, verify=has_failed)

    async def _recount_served_nodes(self, directory: str, stored: StoredAggregates | None) -> tuple[int, int] | None:
        """Give the quality gate a baseline after an upgrade: release 0.5.0 also counted the nodes of unused types."""
        if not stored or stored.unread_offset or not (config := await self._gate.read_recount_config()):
            return None
        event_budget = self._switch_driver.get_published_graphs()[-1].event_budget
        count = partial(count_nodes, aggregates=stored, config=config, event_budget=event_budget)
        node_counts = await self._run_stages(directory, count, stored.files)
        self._reset_progress()
        return node_counts

    async def _update_aggregates(
        self, directory: str, update: Callable[..., StoredAggregates], previous: StoredAggregates | None
    ) -> StoredAggregates:
        """Run `update` on `previous`, or on the archive's checkpoint if a part is lost and that is readable."""
        if previous and len(previous.files) < len(previous.parts):
            try:
                if restored := await self._load_checkpoint(directory, previous.log_offset):
                    return await self._run_stages(directory, partial(update, previous=restored), restored.files)
            except FilesLostError:
                raise
            except (BuildError, UnavailableError) as error:
                logger.warning("cannot continue from the checkpoint", cause=str(error))
        return await self._run_stages(directory, partial(update, previous=previous), previous.files if previous else ())

    async def _copy_attribute_records(self, directory: str, cut: LogCut) -> AttributeRecords | None:
        """Unreadable records must not stop the publication of events. Servers then read all records themselves."""
        part = replace(cut, event_segments=list(cut.attribute_segments), attribute_segments=())
        size = sum(segment.decoded_size for segment in cut.attribute_segments)
        copy = partial(copy_attribute_records, config=self._config.build, read_rows=part.read_rows, size=size)
        try:
            return await self._run_stages(directory, copy, ())
        except FilesLostError:
            raise
        except BuildError as error:
            logger.error("cannot read the attribute records", cause=error.cause)
            return None

    async def _load_checkpoint(self, directory: str, published_offset: int) -> StoredAggregates | None:
        checkpoint = (await read_archive_state(self._etcd)).checkpoint
        if checkpoint is None or checkpoint.log_offset > published_offset:
            return None
        await Archive(self._config).check_owner(await self._etcd.read_cluster_id())
        logger.info("loading the checkpoint", directory=checkpoint.directory)
        return await load_checkpoint(self._config, checkpoint, sorted(self._scheduler.get_free_threads()), directory)

    def _get_served_build_id(self, cut: LogCut) -> str | None:
        current = self._switch_driver.publication.current
        if current is None or cut.is_changed_by_retraction(current.graph.log_offset):
            return None
        return current.graph.build_id

    def _choose_version_memory(self, members: Members) -> int | None:
        serving = self._config.serving
        members = add_restarting_servers(members, self._switch_driver.publication.current)
        swap_shard_count = choose_swap_shard_count(members, serving.shards, self.status.swap_shard_count)
        self.status = replace(self.status, swap_shard_count=swap_shard_count)
        return compute_version_memory(members, serving.resident_versions or (1 if swap_shard_count else 2))

    async def _build_within_memory(
        self,
        inputs: BuildInputs,
        budget: BuildBudget,
        start_time: float,
        cut_clock_time: float,
        cached_attempts: CachedAttempts,
    ) -> Manifest:
        """Repeat the stages while the version exceeds the servers' memory, or leaves too little for its item lists."""
        while True:
            manifest = await self._build_within_deadline(inputs, budget, start_time, cut_clock_time, cached_attempts)
            version_memory = inputs.version_memory
            with contextlib.suppress(UnavailableError):  # The publication waits for etcd, and the build is kept.
                version_memory = self._choose_version_memory(await read_members(self._etcd))
            if (repeat_inputs := choose_repeat_inputs(manifest, inputs, version_memory)) is None:
                return mark_memory_budget(manifest) if inputs.is_memory_budget else manifest
            attempt_id = f"{inputs.build_id}-{repeat_inputs.event_budget}-{repeat_inputs.version_memory}"
            logger.warning("build restarted to fit the servers' memory", attempt_id=attempt_id)
            inputs, cached_attempts = await self._prepare_attempt(repeat_inputs, attempt_id, budget.scale), {}
            budget.repeat_stages(read_clock() - start_time)

    async def _prepare_attempt(self, inputs: BuildInputs, attempt_id: str, budget_scale: float) -> BuildInputs:
        """Remove the files of the abandoned attempt, and return the inputs of the next."""
        self._reset_progress()
        await self._disks.prepare_build(attempt_id, inputs.build_id + AGGREGATES_SUFFIX)
        return replace(inputs, attempt_id=attempt_id, budget_scale=budget_scale)

    async def _build_within_deadline(
        self,
        inputs: BuildInputs,
        budget: BuildBudget,
        start_time: float,
        cut_clock_time: float,
        cached_attempts: CachedAttempts,
    ) -> Manifest:
        arguments, build_id = (budget, start_time, cut_clock_time, HoldoutCache()), inputs.build_id
        with contextlib.suppress(_LateBuildError):
            return await self._build_graph(inputs, *arguments, cached_attempts)
        logger.warning("build restarted to meet its deadline", build_id=build_id, budget_scale=budget.scale)
        inputs = await self._prepare_attempt(inputs, f"{inputs.attempt_id}-{budget.scale}", budget.scale)
        return await self._build_graph(inputs, *arguments, {})

    async def _build_graph(
        self,
        inputs: BuildInputs,
        budget: BuildBudget,
        start_time: float,
        cut_clock_time: float,
        holdout_cache: HoldoutCache,
        cached_attempts: CachedAttempts,
    ) -> Manifest:
        """Raise _LateBuildError if the stages must restart with the lowered `budget`."""

        def check_deadline(resumed_shares: Mapping[str, float]) -> None:
            seconds, must_restart = read_clock() - start_time, False
            has_started = any(STAGE_SHARES.get(stage.name) for stage in self.status.stages)
            if has_started and not math.isclose(self.status.progress, 1):
                resumed_progress = sum(STAGE_SHARES.get(name, 0.0) * share for name, share in resumed_shares.items())
                must_restart = budget.observe_progress(seconds, self.status.progress, resumed_progress)
            else:
                budget.observe_tuning(seconds)
            is_late = start_time + max(budget.projected_seconds or 0, seconds) > due_time
            self.status = replace(self.status, projected_seconds=budget.projected_seconds, is_late=is_late)
            if must_restart:
                raise _LateBuildError

        due_time = cut_clock_time + self._config.build.freshness_deadline - inputs.event_age
        self.status = replace(self.status, budget_scale=inputs.budget_scale)
        inputs = decode_record(encode_record(inputs), BuildInputs)  # Digests must not differ as 1 and 1.0 do.
        with contextlib.suppress(UnavailableError):
            for put in encode_build_inputs(inputs):
                await self._leadership.write([put])
        build_config = self._config.build.model_copy(update={"event_budget": inputs.event_budget})
        loop, previous_id = asyncio.get_running_loop(), inputs.previous_build_id
        build = partial(
            build_graph,
            source=inputs.aggregates,
            config=self._config.model_copy(update={"build": build_config}),
            build_id=inputs.attempt_id,
            log_offset=inputs.log_offset,
            cut_time_ms=inputs.cut_time_ms,
            shard_count=self._config.serving.shards,
            budget_scale=inputs.budget_scale,
            version_memory=inputs.version_memory,
            previous=await read_manifest(self._etcd, previous_id, with_export_files=False) if previous_id else None,
            server_addresses=tuple(node.address for node in await list_nodes(self._etcd, "server")),
            attribute_records=inputs.attribute_records,
            holdout_cache=holdout_cache,
            on_partial_manifest=lambda part: asyncio.run_coroutine_threadsafe(self._announce_files(part), loop),
        )
        input_files = [*inputs.aggregates.files, *(inputs.attribute_records.files if inputs.attribute_records else ())]
        manifest = await self._run_stages(inputs.attempt_id, build, input_files, check_deadline, cached_attempts)
        if manifest.attribute_offset:
            with contextlib.suppress(UnavailableError):  # The next build releases them.
                await release_idle_names(self._etcd, inputs.build_id, manifest.attribute_names)
        return manifest.model_copy(update={"rows_read": inputs.rows_read})

    async def _run_stages(
        self,
        directory: str,
        run: Callable[[Executor], Result],
        input_files: Sequence[FileReference],
        check_deadline: Callable[[Mapping[str, float]], None] = lambda _: None,
        cached_attempts: CachedAttempts | None = None,
    ) -> Result:
        executor = DaskExecutor(self._scheduler, directory, lambda stage: record_stage(stage))
        executor.require_files(input_files)
        if cached_attempts is not None:
            executor.enable_resumption(cached_attempts)
        task = asyncio.create_task(executor.run_build(run))
        disk_monitor = asyncio.create_task(self._disks.monitor_build())

        def record_stage(stage: StageProgress) -> None:
            if not task.cancelling():
                self._record_progress(stage)

        timeout = max(self._config.build.freshness_deadline, MIN_PROGRESS_TIMEOUT)
        try:
            while not (await asyncio.wait([task], timeout=PROJECTION_INTERVAL))[0]:
                if read_clock() - self._progress_time > timeout:
                    raise TimeoutError(f"no task finished within {timeout:.0f} s")
                await self._check_retractions()
                check_deadline(executor.resumed_shares)
        finally:
            task.cancel()
            disk_monitor.cancel()
        return task.result()

    async def _check_retractions(self) -> None:
        """End a build early that the version switch would reject."""
        with contextlib.suppress(UnavailableError):
            if self._cut and await self._switch_driver.is_retracted(self._cut.log_offset, self._cut.cut_time_ms):
                raise RetractedGraphError

    async def _announce_files(self, partial_manifest: Manifest) -> None:
        """Let the servers prefetch the files of `partial_manifest`."""
        with contextlib.suppress(UnavailableError):
            for put in encode_manifest(partial_manifest, is_partial=True):
                await self._leadership.write([put])

    def _reset_progress(self) -> None:
        self._progress_time = read_clock()
        self.status = replace(self.status, stage=CUT_STAGE, stages=[], progress=0.0, projected_seconds=None)

    def _record_progress(self, latest: StageProgress) -> None:
        self._progress_time = read_clock()
        stages = list({stage.name: stage for stage in [*self.status.stages, latest]}.values())
        progress = sum(
            STAGE_SHARES.get(stage.name, 0.0) * stage.finished_count / max(stage.task_count, 1) for stage in stages
        )
        progress = max(progress, self.status.progress)  # So deadline control counts repeated stages as one stall.
        self.status = replace(self.status, stage=latest.name, stages=stages, progress=min(progress, 1.0))

    async def _find_fulfilled_request(self, graph: GraphSummary) -> int:
        """Return the newest request's ID if no event was saved after the cut of `graph`, or else 0."""
        try:
            request, rollback = await self._etcd.get(BUILD_REQUEST_KEY), await self._etcd.get(ROLLBACK_REQUEST_KEY)
            previous = self._switch_driver.publication.previous
            if rollback and previous and decode_record(rollback.value, RollbackRequest).version > previous.version:
                return 0  # The request may have followed a rollback of `graph`.
            return request.mod_revision if request and await read_newest_offset(self._etcd) <= graph.log_offset else 0
        except UnavailableError:
            return 0
