"""One build, from the log cut to publication, and the removal of its files once it is superseded."""

import asyncio
import contextlib
import time
import uuid
from dataclasses import fields, replace
from functools import partial

import structlog

from coengage.build.executors.dask_executor import DaskExecutor, FilesLostError
from coengage.build.executors.dask_scheduler import BuildScheduler
from coengage.build.pipeline import STAGE_SHARES, build_graph
from coengage.config import Config
from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.core.manifest import Manifest
from coengage.etcd.membership import list_nodes
from coengage.log.cut import LogCut, open_cut, read_newest_offset
from coengage.log.maintenance.merge_space import wait_for_merge_space
from coengage.publication.progress import INPUT_STAGE, BuildError, StageProgress
from coengage.publication.records import BuildFailure, BuildStatus, GraphSummary
from coengage.publication.store import BUILD_REQUEST_KEY, encode_manifest, get_build_suffix
from coengage.roles.controller.deadline import BuildBudget
from coengage.roles.controller.leadership import Leadership
from coengage.roles.controller.publication import PUBLICATION_STAGE, PublicationLoop
from coengage.roles.controller.server_memory import estimate_version_memory
from coengage.roles.controller.tuning_cache import CachedTuning
from coengage.roles.controller.worker_cleanup import WorkerCleanup

CUT_STAGE = "cut"
PROJECTION_INTERVAL = 0.5
PROGRESS_TIMEOUT = 1800.0
MAX_RESTARTS = 2  # Of one build, after all copies of one of its files were lost.
DISK_CHECK_INTERVAL = 5.0  # Longer than the interval of the heartbeats that report the workers' free space.

logger = structlog.get_logger(__name__)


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
        publication_loop: PublicationLoop,
    ) -> None:
        self.status = BuildStatus()
        self._progress_time = 0.0
        self._tuning: CachedTuning | None = None
        self._config = config
        self._leadership = leadership
        self._etcd = leadership.etcd
        self._scheduler = scheduler
        self._publication_loop = publication_loop
        self._cleanup = WorkerCleanup(
            leadership, scheduler.exchange.client, publication_loop, config.build.exportable_versions
        )

    async def run_build(self, reason: str, request_id: int) -> None:
        """Build and publish a graph, and record the outcome in `status`."""
        try:
            graph = await self._build_with_restarts(reason)
        except Exception as error:
            if not isinstance(error, BuildError):
                error = BuildError(self.status.stage or CUT_STAGE, f"{type(error).__name__}: {error}")
            logger.exception("build failed", build_id=self.status.build_id, stage=error.stage, cause=error.cause)
            failure = BuildFailure(error.stage, error.cause[:2000], time.time(), request_id)
            self.status = replace(self.status, failure_count=self.status.failure_count + 1, last_error=failure)
        else:
            logger.info(
                "build published",
                build_id=self.status.build_id,
                version=self._publication_loop.publication.last_version,
            )
            request_id = max(request_id, await self._find_fulfilled_request(graph))
            self.status = replace(self.status, completed_request_id=request_id, failure_count=0, last_error=None)
        finally:
            self.status = replace(self.status, state="idle", stage=None)

    async def delete_unused_builds(self) -> None:
        """Remove the files and manifests of the builds that no version needs. Call it only between builds."""
        await self._cleanup.delete_unused_manifests()
        await self._cleanup.delete_unused_files(self._scheduler.get_free_threads(), None)

    async def _build_with_restarts(self, reason: str) -> GraphSummary:
        for _ in range(MAX_RESTARTS):
            try:
                return await self._build_and_publish(reason)
            except FilesLostError as error:
                logger.warning("build files lost", build_id=self.status.build_id, stage=error.stage, cause=error.cause)
                reason = "lost files"
        return await self._build_and_publish(reason)

    async def _build_and_publish(self, reason: str) -> GraphSummary:
        build_id = f"{time.strftime('%Y%m%dT%H%M%S', time.gmtime())}-{uuid.uuid4().hex[:8]}"
        build_id += get_build_suffix(await self._leadership.etcd.read_cluster_id())
        logger.info("build started", build_id=build_id, reason=reason)
        self.status = replace(self.status, state="building", build_id=build_id, started_at=time.time())
        self._reset_progress()
        graphs = self._publication_loop.get_published_graphs()
        published_offset = graphs[-1].log_offset if graphs else 0
        if not graphs and await read_newest_offset(self._etcd) == 0:
            raise BuildError(CUT_STAGE, "the log has no events")
        await wait_for_merge_space(self._config, self._etcd, self._leadership.fence)
        cut_clock_time = read_clock()
        graph_age = self._publication_loop.get_newest_age() or 0.0
        budget = BuildBudget(self._config.build.freshness_deadline, graph_age, self.status.full_budget_seconds)
        async with open_cut(self._config, self._etcd, self._leadership.fence, published_offset) as cut:
            if graphs and cut.row_count == 0 and (window := self._config.build.history_window):
                raise BuildError(INPUT_STAGE, f"no event was saved within build.history_window={window:g}s")
            while (manifest := await self._run_stages(build_id, cut, budget, cut_clock_time)) is None:
                logger.warning("build restarted to meet its deadline", build_id=build_id, budget_scale=budget.scale)
                self._reset_progress()
        if graphs and manifest.event_count == 0 and manifest.ignored_event_counts:
            raise BuildError(
                INPUT_STAGE, f"events.weights lists none of the saved types {[*manifest.ignored_event_counts]}"
            )
        self.status = replace(self.status, state="publishing", stage=PUBLICATION_STAGE, progress=1.0)
        check_manifest(manifest, cut.row_count, self._config.serving.shards)
        for put in encode_manifest(manifest):
            await self._leadership.write([put])
        graph = GraphSummary(**{field.name: getattr(manifest, field.name) for field in fields(GraphSummary)})
        try:
            await self._publication_loop.publish_graph(graph, cut_clock_time)
        except BuildError as error:
            workers = self._scheduler.get_free_threads().keys()
            if any(workers.isdisjoint(file.addresses) for file in manifest.serving_files):
                raise FilesLostError(error.stage, error.cause) from error
            raise
        self.status = replace(
            self.status, full_budget_seconds=budget.estimate_full_seconds(read_clock() - cut_clock_time)
        )
        return graph

    async def _run_stages(
        self, build_id: str, cut: LogCut, budget: BuildBudget, cut_clock_time: float
    ) -> Manifest | None:
        """Return the manifest, or None if the stages must restart with the lowered `budget`."""
        self.status = replace(self.status, budget_scale=budget.scale)
        # The suffix keeps the files of an abandoned attempt apart, so that they are removed.
        attempt_id = build_id if budget.scale == 1 else f"{build_id}-{budget.scale}"
        ranking = self._tuning.get_ranking(cut.row_count, cut.cut_time_ms) if self._tuning else None
        loop = asyncio.get_running_loop()
        build = partial(
            build_graph,
            source=cut,
            config=self._config.model_copy(update={"ranking": ranking or self._config.ranking}),
            build_id=attempt_id,
            log_offset=cut.log_offset,
            cut_time_ms=cut.cut_time_ms,
            shard_count=self._config.serving.shards,
            budget_scale=budget.scale,
            version_memory=estimate_version_memory(await list_nodes(self._etcd)),
            on_partial_manifest=lambda part: asyncio.run_coroutine_threadsafe(self._announce_files(part), loop),
        )
        clean_workers = await self._prepare_workers(attempt_id)
        executor = DaskExecutor(self._scheduler, attempt_id, lambda stage: record_stage(stage))
        task = asyncio.create_task(executor.run_build(build))
        disk_monitor = asyncio.create_task(self._monitor_disks(attempt_id, clean_workers))

        def record_stage(stage: StageProgress) -> None:
            if not task.cancelling():
                self._record_progress(stage)

        try:
            while not (await asyncio.wait([task], timeout=PROJECTION_INTERVAL))[0]:
                if read_clock() - self._progress_time > PROGRESS_TIMEOUT:
                    raise TimeoutError(f"no task finished within {PROGRESS_TIMEOUT:.0f} s")
                must_restart = budget.observe_progress(read_clock() - cut_clock_time, self.status.progress)
                self.status = replace(self.status, projected_seconds=budget.projected_seconds)
                if must_restart:
                    return None
        finally:
            task.cancel()
            disk_monitor.cancel()
        manifest = task.result()
        if ranking is None:
            self._tuning = CachedTuning(manifest.ranking, cut.row_count, cut.cut_time_ms)
        return manifest

    async def _prepare_workers(self, build_id: str) -> set[str]:
        """Delete the files of interrupted builds before `build_id` writes. Return the cleaned workers."""
        await self._scheduler.wait_for_workers()
        free_bytes = self._scheduler.get_metric("free_disk_bytes")
        with contextlib.suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(DISK_CHECK_INTERVAL):
                await self._cleanup.delete_unused_manifests()
                await self._cleanup.delete_unused_files(free_bytes, build_id)
                if self.status.failure_count:  # A full disk can fail a build before its first disk check.
                    await self._cleanup.evict_export_files(free_bytes)
                return set(free_bytes)
        return set()

    async def _monitor_disks(self, build_id: str, clean_workers: set[str]) -> None:
        """Clean the workers that return during the build, and free space on those with little of it."""
        while True:
            await asyncio.sleep(DISK_CHECK_INTERVAL)
            free_bytes = self._scheduler.get_metric("free_disk_bytes")
            clean_workers &= free_bytes.keys()
            with contextlib.suppress(UnavailableError):
                await self._cleanup.evict_export_files({worker: free_bytes[worker] for worker in clean_workers})
                if new_workers := free_bytes.keys() - clean_workers:
                    await self._cleanup.delete_unused_files(free_bytes, build_id)
                    clean_workers |= new_workers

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
        self.status = replace(self.status, stage=latest.name, stages=stages, progress=min(progress, 1.0))

    async def _find_fulfilled_request(self, graph: GraphSummary) -> int:
        """Return the newest request's ID if no event was saved after the cut of `graph`, or else 0."""
        try:
            request = await self._etcd.get(BUILD_REQUEST_KEY)
            return request.mod_revision if request and await read_newest_offset(self._etcd) <= graph.log_offset else 0
        except UnavailableError:
            return 0
