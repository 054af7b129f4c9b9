"""The leading controller's main loop: it starts builds, rollbacks and cleanups, one at a time, and ends holds."""

import asyncio
import time
from dataclasses import replace
from functools import partial
from typing import NoReturn

import structlog

from coengage.config import Config
from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.core.tasks import cancel_tasks, wait_for_event
from coengage.etcd.client import Compare, KeyValue, Put
from coengage.etcd.poll_timing import get_aligned_delay
from coengage.log.imports.jobs import read_next_job
from coengage.log.metadata.catalog import read_catalog
from coengage.log.metadata.restore_state import read_restore_state
from coengage.log.read.cut import read_newest_offset
from coengage.log.read.retractions import read_retraction_offset
from coengage.publication.polling import MAX_ACTIVE_POLL_INTERVAL
from coengage.publication.progress import INPUT_STAGE, BuildError
from coengage.publication.records import BuildStatus, Hold, HoldRequest, RollbackRequest
from coengage.publication.store import (
    BUILD_REQUEST_KEY,
    BUILD_STATUS_KEY,
    CONTROLLER_PREFIX,
    HOLD_REQUEST_KEY,
    ROLLBACK_REQUEST_KEY,
    SERVER_BUILD_REQUEST_KEY,
    decode_record,
    encode_record,
)
from coengage.roles.controller.build_runner import BuildRunner
from coengage.roles.controller.deadline import get_cut_interval
from coengage.roles.controller.leadership import Leadership, LeadershipLostError
from coengage.roles.controller.schedule import Schedule
from coengage.roles.controller.switch_driver import SwitchDriver

MAX_TERM_FAILURES = 3  # The cause may be this controller, for example if it is cut off from the workers.
CLEANUP_INTERVAL = 60.0  # For workers that missed the cleanup after a build.

logger = structlog.get_logger(__name__)


class JobScheduler:
    def __init__(
        self, config: Config, leadership: Leadership, switch_driver: SwitchDriver, runner: BuildRunner
    ) -> None:
        self._leadership = leadership
        self._switch_driver = switch_driver
        self._runner = runner
        self._used_types = {name for name, weight in config.events.weights.items() if weight != 0}
        self._shard_count = switch_driver.switch.next_shard_count = config.serving.shards
        self._get_cut_interval = partial(
            get_cut_interval, config.build.refresh_interval, config.build.freshness_deadline
        )
        self._schedule = Schedule(self._get_cut_interval(None))
        self._retraction_offset, self._was_shard_lost = 0, False  # When the schedule was last consulted.
        self._keys: dict[str, KeyValue] = {}  # Those under CONTROLLER_PREFIX, as of `_revision`.
        self._revision = 0
        self._term_failure_count = 0
        self._cleanup_time = float("-inf")
        self._build_ended = asyncio.Event()
        self._tasks = asyncio.TaskGroup()
        self._job: asyncio.Task[None] | None = None

    async def run(self) -> NoReturn:
        await self._switch_driver.wait_until(lambda publication: True)
        await self._read_keys()
        self._runner.status = replace(self._get_stored_status(), state="idle", stage=None, is_late=False)
        self._switch_driver.hold = self._runner.status.hold
        self._schedule.record_outcome(self._runner.status.failure_count, read_clock())
        async with self._tasks:
            while True:
                try:
                    await self._read_keys()
                    should_resign = self._term_failure_count >= MAX_TERM_FAILURES
                    await self._write_status()
                    if should_resign:
                        raise LeadershipLostError(f"resigned after {MAX_TERM_FAILURES} consecutive failed builds")
                    await self._start_job()
                except UnavailableError as error:
                    logger.warning("cannot schedule builds", cause=str(error))
                await wait_for_event(self._build_ended, get_aligned_delay(MAX_ACTIVE_POLL_INTERVAL))
                self._build_ended.clear()

    async def _read_keys(self) -> None:
        result = await self._leadership.etcd.range(CONTROLLER_PREFIX, prefix=True, min_mod_revision=self._revision + 1)
        self._keys |= {item.key: item for item in result.items}
        self._revision = result.revision

    def _get_stored_status(self) -> BuildStatus:
        stored = self._keys.get(BUILD_STATUS_KEY)
        return decode_record(stored.value, BuildStatus) if stored else BuildStatus()

    async def _write_status(self) -> None:
        status = replace(self._runner.status, hold=self._switch_driver.hold, shard_count=self._shard_count)
        stored, value = self._keys.get(BUILD_STATUS_KEY), encode_record(status)
        if stored is None or stored.value != value:
            is_unchanged = Compare(BUILD_STATUS_KEY, "mod_revision", "==", stored.mod_revision if stored else 0)
            await self._leadership.write([Put(BUILD_STATUS_KEY, value)], [is_unchanged])

    async def _start_job(self) -> None:
        if self._get_rollback_request():
            await self._roll_back()
        if hold := self._switch_driver.hold:
            await self._settle_hold(hold)
        if self._job and not self._job.done():
            return
        graph_age = self._switch_driver.get_newest_age()
        if graph_age is None:
            await self._observe_log()
        request, status = self._keys.get(BUILD_REQUEST_KEY), self._runner.status
        request_id = request.mod_revision if request else 0
        self._schedule.refresh_interval = self._get_cut_interval(status.last_build_seconds)
        is_shard_lost = self._switch_driver.switch.is_shard_lost
        retraction_offset = self._switch_driver.switch.retraction_offset
        if retraction_offset > self._retraction_offset or is_shard_lost > self._was_shard_lost:
            self._schedule.skip_retry_delay(read_clock())
        self._retraction_offset, self._was_shard_lost = retraction_offset, is_shard_lost
        if reason := self._schedule.get_build_reason(
            read_clock(),
            graph_age,
            status.is_request_pending(request_id),
            is_shard_lost,
            self._switch_driver.history_complete,
            self._switch_driver.has_new_retraction,
            self._has_server_request() or self._lacks_used_type(),
        ):
            self._job = self._tasks.create_task(self._run_build(reason, request_id))
        elif read_clock() >= self._cleanup_time:
            self._job = self._tasks.create_task(self._delete_unused_builds())

    def _has_server_request(self) -> bool:
        stored, current = self._keys.get(SERVER_BUILD_REQUEST_KEY), self._switch_driver.publication.current
        if stored is None or current is None or self._switch_driver.hold:
            return False
        return decode_record(stored.value, int) == current.version

    def _lacks_used_type(self) -> bool:
        """Return whether the current graph has ignored a type that a build would use, and is no rollback."""
        publication = self._switch_driver.publication
        if publication.current is None or self._switch_driver.hold:
            return False
        graph, previous = publication.current.graph, (publication.previous or publication.current).graph
        is_rollback = (graph.log_offset, graph.cut_time_ms) < (previous.log_offset, previous.cut_time_ms)
        return not is_rollback and not self._used_types.isdisjoint(graph.ignored_event_counts)

    async def _observe_log(self) -> None:
        """The first build's delay counts from the first event, so that it doesn't restart with each leader."""
        offset, log_age = await read_newest_offset(self._leadership.etcd), 0.0
        if await read_restore_state(self._leadership.etcd):  # A follower's first copy is incomplete.
            return
        if offset and not self._schedule.has_observed_events:
            for segment in (await read_catalog(self._leadership.etcd)).history_segments[:1]:
                log_age = max(time.time() - segment.acknowledged_at / 1000, 0)
        is_importing = await read_next_job(self._leadership.etcd) is not None
        self._schedule.observe_log(offset, read_clock(), log_age, is_importing)

    async def _run_build(self, reason: str, request_id: int) -> None:
        start_time = read_clock()
        await self._runner.run_build(reason, request_id)
        if hold := self._switch_driver.hold:
            self._schedule.record_hold(start_time, read_clock() + self._get_remaining_seconds(hold))
        self._schedule.record_outcome(self._runner.status.failure_count, read_clock())
        error = self._runner.status.last_error
        if error is None or error.stage != INPUT_STAGE:
            self._term_failure_count = min(self._term_failure_count + 1, self._runner.status.failure_count)
        self._build_ended.set()
        await self._delete_unused_builds()

    async def _delete_unused_builds(self) -> None:
        self._cleanup_time = read_clock() + CLEANUP_INTERVAL
        while self._get_stored_status().hold != self._switch_driver.hold:  # A new leader needs the stored graph.
            await asyncio.sleep(MAX_ACTIVE_POLL_INTERVAL)
        try:
            await self._runner.delete_unused_builds()
        except UnavailableError as error:
            logger.warning("cannot delete unused builds", cause=str(error))

    def _get_remaining_seconds(self, hold: Hold) -> float:
        return hold.max_published_age - (self._switch_driver.get_newest_age() or 0)

    def _is_superseded(self, hold: Hold) -> bool:
        """A cancelled build or a previous leader may have published the held events without recording it."""
        return self._switch_driver.get_published_graphs()[-1].log_offset >= hold.graph.log_offset

    async def _settle_hold(self, hold: Hold) -> None:
        """End `hold` if it has expired, if an operator has decided, or if its graph may have retracted events."""
        stored = self._keys.get(HOLD_REQUEST_KEY)
        request = decode_record(stored.value, HoldRequest) if stored else None
        is_retracted = hold.graph.log_offset < await read_retraction_offset(self._leadership.etcd)
        if is_retracted or self._is_superseded(hold) or request == HoldRequest(hold.graph.build_id, "discard"):
            self._switch_driver.hold = None
        elif request == HoldRequest(hold.graph.build_id, "publish") or self._get_remaining_seconds(hold) <= 0:
            await self._cancel_job()
            if not self._is_superseded(hold):
                await self._runner.publish_held_graph(hold.graph)
                self._schedule.record_outcome(self._runner.status.failure_count, read_clock())

    async def _cancel_job(self) -> None:
        """A cancelled build is still due, so it restarts afterward, unless its commit was already sent."""
        await cancel_tasks(self._job)
        await self._switch_driver.wait_until(lambda publication: not publication.switching)

    def _get_rollback_request(self) -> RollbackRequest | None:
        """Return the request to roll back the current version, if one is pending."""
        stored, current = self._keys.get(ROLLBACK_REQUEST_KEY), self._switch_driver.publication.current
        request = decode_record(stored.value, RollbackRequest) if stored else None
        return request if current and request and request.version == current.version and not request.error else None

    async def _roll_back(self) -> None:
        await self._cancel_job()
        request, previous = self._get_rollback_request(), self._switch_driver.publication.previous
        if request is None or previous is None:
            return  # The cancelled build's commit was already sent.
        try:
            await self._switch_driver.publish_graph(previous.graph, allow_retracted=request.is_forced)
            logger.info("rolled back", from_version=request.version, build_id=previous.graph.build_id)
        except BuildError as error:
            logger.error("rollback failed", from_version=request.version, cause=error.cause)
            await self._leadership.write(
                [Put(ROLLBACK_REQUEST_KEY, encode_record(replace(request, error=error.cause)))]
            )
