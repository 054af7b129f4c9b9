"""Keeps a server's loaded versions, lease and report in step with the publication."""

import asyncio
import contextlib
import time
import uuid
from dataclasses import dataclass, field
from pathlib import Path
from typing import Protocol

import structlog
from msgspec.structs import replace

from coengage.config import Config
from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.core.manifest import Manifest
from coengage.core.tasks import run_isolated, wait_for_event
from coengage.etcd.client import EtcdClient, Put
from coengage.etcd.poll_timing import get_aligned_delay
from coengage.publication.ages import estimate_cut_times
from coengage.publication.lease import VersionLease
from coengage.publication.polling import IDLE_POLL_INTERVAL, SWITCH_DELAY, get_active_poll_interval
from coengage.publication.records import GraphSummary, PublicationState, ServerReport, ShardLoadState, Snapshot
from coengage.publication.store import MARK_CHANGED, REPORTS_PREFIX, SnapshotReader, encode_record, read_manifest
from coengage.roles.server.pacing import Pacer
from coengage.roles.server.versions.files import VersionFiles
from coengage.roles.server.versions.prefetch import Prefetcher
from coengage.roles.server.versions.routes import ShardRoute, update_routes
from coengage.roles.server.versions.shard_loader import LoadedShard, MalformedGraphError, ShardLoader
from coengage.roles.server.versions.state import ServingState, SharedServingState
from coengage.transport.cluster_clock import ClusterClock
from coengage.transport.files.client import FileClient

CONFIRM_TIMEOUT = 1.5  # Allows for one unresponsive etcd member.
SWITCH_REPORT_INTERVAL = 0.5  # During a switch, the reports are read this rarely, because requests wait for each read.
UNLOAD_DELAY = 5.0  # For the requests in flight on any server.
MIN_RETRY_DELAY = 0.25
MAX_RETRY_DELAY = 4.0

logger = structlog.get_logger(__name__)


class VersionHost(Protocol):
    """The part of a server that answers from versions."""

    async def load(self, version: int, manifest: Manifest, shard: int, image_path: Path) -> None:
        """Map the shard's image, without needing a peer. Peers may then read graph rows."""

    async def replay(self, version: int) -> None:
        """Bring the live state up to date, and return when requests can be answered."""

    async def unload(self, version: int) -> None:
        """Release `version`, which may be partly loaded. Its live state remains for a later load of the same image."""

    async def release_live_state(self, image_path: Path) -> None:
        """Release the live state of an image that no version uses, if it has one."""

    def set_routes(self, routes: dict[int, list[ShardRoute]]) -> None:
        """Replace the routes of all versions."""


@dataclass
class _HeldVersion:
    version: int
    graph: GraphSummary
    load_state: ShardLoadState
    routes: list[ShardRoute]
    unload_time: float | None = None
    task: asyncio.Task[None] = field(init=False)


class VersionReconciler:
    def __init__(
        self,
        config: Config,
        etcd: EtcdClient,
        files: FileClient,
        directory: Path,
        host: VersionHost,
        shared: SharedServingState,
        pacer: Pacer,
    ) -> None:
        self._etcd = etcd
        self._clock = ClusterClock(config, files)
        self._host = host
        self._shared = shared
        self._pacer = pacer
        self._files = VersionFiles(directory, files, config.node.address, self._list_servers)
        self._loader = ShardLoader(self._files, pacer, host.release_live_state, config.serving.standby_duration)
        self._prefetcher = Prefetcher(etcd, self._files, self._get_current_shard, self._loader.release_standby)
        self._instance = uuid.uuid4().hex
        self._lease = VersionLease[asyncio.Future[bool]](self._instance)
        self._report = ServerReport(config.node.name, config.node.address)
        self._snapshot = Snapshot()
        self._changed_at = read_clock()
        self._held: dict[int, _HeldVersion] = {}
        self._routes: dict[int, list[ShardRoute]] = {}
        self._cut_times = self._files.load_cut_times()
        self._kept_builds: set[str] | None = None
        self._is_connected = True
        self._read_requested = asyncio.Event()
        self._report_outdated = asyncio.Event()
        self._tasks = asyncio.TaskGroup()

    async def run(self) -> None:
        try:
            async with self._tasks:
                self._tasks.create_task(self._write_reports())
                self._tasks.create_task(self._prefetcher.run())
                await self._poll_snapshots()
        finally:
            self._shared.write(ServingState())
            await self._loader.release_standby()

    async def confirm(self) -> bool:
        """Return whether the shared state holds a version that was current at some time after this call."""
        if not self._is_connected:
            return False
        waiter: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        self._lease.waiters.append(waiter)
        self._read_requested.set()
        await asyncio.wait([waiter], timeout=CONFIRM_TIMEOUT)
        return waiter.done() and waiter.result()

    async def leave(self) -> None:
        """Take this server out of its peers' routes."""
        self._report = replace(self._report, leaving=True)
        self._report_outdated.set()
        await asyncio.sleep(1.5 * IDLE_POLL_INTERVAL)

    async def _poll_snapshots(self) -> None:
        reader = SnapshotReader(self._etcd, timeout=2 * CONFIRM_TIMEOUT)
        while True:
            self._read_requested.clear()
            waiters = self._lease.start_read(read_clock())
            skips_reports = (
                self._snapshot.publication.switching and read_clock() - self._changed_at < SWITCH_REPORT_INTERVAL
            )
            try:
                snapshot = await (reader.read_publication() if skips_reports else reader.read_snapshot())
                self._cut_times = await estimate_cut_times(self._cut_times, snapshot.publication, self._clock)
            except UnavailableError as error:
                if self._is_connected:
                    logger.warning("cannot confirm the current version", cause=str(error))
                self._is_connected = False
            else:
                self._is_connected = True
                if not waiters:
                    await self._wait_for_switch_time(snapshot.publication)
                self._apply_snapshot(snapshot)
                if not skips_reports and snapshot.reports.get(self._instance) != self._report:
                    self._report_outdated.set()
                waiters += self._lease.take_leased_waiters(read_clock())
            for waiter in waiters:
                waiter.set_result(self._is_connected and self._shared.read().version > 0)
            await wait_for_event(self._read_requested, self._get_poll_interval())

    async def _wait_for_switch_time(self, publication: PublicationState) -> None:
        """Keep the lease until all servers have read an announcement. To the protocol, this is a slow read."""
        delay = min(publication.switch_time - time.time(), SWITCH_DELAY)
        if publication.switching and delay > 0 and self._shared.read().has_lease() and self._pacer.is_busy():
            await wait_for_event(self._read_requested, delay)

    def _get_current_shard(self) -> int | None:
        current = self._snapshot.publication.current
        return current.assignments.get(self._report.name) if current else None

    def _get_poll_interval(self) -> float:
        publication = self._snapshot.publication
        current = self._held.get(publication.current.version) if publication.current else None
        if publication.pending or (current and current.load_state.phase == "mapped") or not self._is_connected:
            return get_active_poll_interval(len(self._snapshot.reports), read_clock() - self._changed_at)
        return get_aligned_delay(IDLE_POLL_INTERVAL)

    def _apply_snapshot(self, snapshot: Snapshot) -> None:
        self._lease.finish_read(snapshot)
        if snapshot is not self._snapshot:
            self._snapshot, self._changed_at = snapshot, read_clock()
            self._start_assigned_versions()
            self._update_routes()
        self._publish_state()
        self._stop_unused_versions()
        kept_builds = {held.graph.build_id for held in self._held.values()} | self._cut_times.keys()
        kept_builds |= self._prefetcher.get_build_ids()
        if kept_builds != self._kept_builds:
            self._kept_builds = kept_builds
            self._files.delete_builds(kept_builds)
            self._files.save_cut_times(self._cut_times)

    def _publish_state(self) -> None:
        """Update the request processes' state, and only then the report that acknowledges a switch."""
        load_states = {version: held.load_state for version, held in self._held.items()}
        state = ServingState()
        if version := self._lease.get_serving_version(load_states):
            graph = self._held[version].graph
            cut_clock_time = self._cut_times[graph.build_id]
            state = ServingState(version, self._lease.deadline, cut_clock_time, graph.cut_time_ms / 1000)
        self._shared.write(state)
        report = replace(self._report, load_states=load_states, acknowledged_version=self._lease.acknowledged_version)
        if report != self._report:
            self._report = report
            self._report_outdated.set()

    async def _write_reports(self) -> None:
        while True:
            await self._report_outdated.wait()
            written = None
            while written != self._report:
                written = self._report
                put = Put(REPORTS_PREFIX + self._instance, encode_record(written))
                # A write that is lost, late or evicted shows in a later snapshot, and is then repeated.
                with contextlib.suppress(UnavailableError):
                    await self._etcd.txn([], [put, MARK_CHANGED], idempotent=True)
                    self._read_requested.set()
            self._report_outdated.clear()

    def _start_assigned_versions(self) -> None:
        publication = self._snapshot.publication
        for record in (publication.current, publication.pending):
            if record and record.version not in self._held and self._report.name in record.assignments:
                load_state = ShardLoadState(record.assignments[self._report.name])
                held = _HeldVersion(record.version, record.graph, load_state, [ShardRoute()] * record.graph.shard_count)
                self._held[record.version] = held
                held.task = self._tasks.create_task(self._hold_version(held))

    def _stop_unused_versions(self) -> None:
        publication = self._snapshot.publication
        used_versions = {record.version for record in (publication.current, publication.pending) if record}
        for version in self._held.keys() - used_versions:
            held = self._held[version]
            if held.unload_time is None:
                held.unload_time = read_clock() + (UNLOAD_DELAY if held.load_state.phase == "ready" else 0)
            if held.task.done():
                del self._held[version]
            elif read_clock() >= held.unload_time and not held.task.cancelling():
                held.task.cancel()

    def _update_routes(self) -> None:
        reports = self._snapshot.get_servers().values()
        for held in self._held.values():
            held.routes = update_routes(held.routes, held.version, reports)
        routes = {version: held.routes for version, held in self._held.items()}
        if routes != self._routes:
            self._routes = routes
            self._host.set_routes(routes)

    def _set_load_state(self, held: _HeldVersion, load_state: ShardLoadState) -> None:
        held.load_state = load_state
        self._publish_state()

    async def _hold_version(self, held: _HeldVersion) -> None:
        """Keep `held` loaded until cancelled."""
        retry_delay = MIN_RETRY_DELAY
        while not held.load_state.malformed:
            try:
                await run_isolated(self._load_version(held))
            except Exception as error:
                cause = f"{type(error).__name__}: {error}"
                logger.warning(
                    "cannot load version", version=held.version, cause=cause, exc_info=not held.load_state.error
                )
                is_malformed = isinstance(error, MalformedGraphError)
                self._set_load_state(
                    held, ShardLoadState(held.load_state.shard, error=cause[:1000], malformed=is_malformed)
                )
            finally:
                if len(self._held) > 2:  # The next load began before this version was unloaded.
                    await self._pacer.finish_releases()
            await asyncio.sleep(retry_delay)
            retry_delay = min(2 * retry_delay, MAX_RETRY_DELAY)

    async def _load_version(self, held: _HeldVersion) -> None:
        for other in list(self._held.values()):
            if other is not held and other.graph == held.graph and other.unload_time is not None:
                await asyncio.wait([other.task])  # It is about to become the standby.
        manifest = await read_manifest(self._etcd, held.graph.build_id, with_export_files=False)
        shard = held.load_state.shard
        loaded = await self._loader.load_shard(manifest, shard, self._find_peers(held.graph, shard))
        async with loaded.resources:
            await self._serve_version(held, loaded)

    async def _serve_version(self, held: _HeldVersion, loaded: LoadedShard) -> None:
        try:
            await self._host.load(held.version, loaded.manifest, loaded.shard, loaded.image_path)
            self._set_load_state(held, replace(held.load_state, phase="mapped"))
            await self._host.replay(held.version)
            self._set_load_state(held, ShardLoadState(loaded.shard, "ready"))
            logger.info("version is ready", version=held.version, shard=loaded.shard)
            await asyncio.shield(loaded.restoration)
        finally:
            was_ready = held.load_state.phase == "ready"
            self._set_load_state(held, replace(held.load_state, phase="loading"))
            await self._host.unload(held.version)
            if was_ready and self._should_keep_standby(held.graph):
                await self._loader.keep_standby(loaded)

    def _should_keep_standby(self, graph: GraphSummary) -> bool:
        """Return whether `graph` is the target of a rollback, and no pending version needs its memory."""
        previous, pending = self._snapshot.publication.previous, self._snapshot.publication.pending
        return previous is not None and previous.graph == graph and (pending is None or pending.graph == graph)

    def _list_servers(self) -> list[str]:
        return [report.address for report in self._snapshot.get_servers().values()]

    def _find_peers(self, graph: GraphSummary, shard: int) -> list[str]:
        """Return the addresses of the other servers that may have the files of `shard`."""
        records = [record for record in self._snapshot.publication.get_records() if record.graph == graph]
        return [
            report.address
            for name, report in self._snapshot.get_servers().items()
            if name != self._report.name and any(record.assignments.get(name) == shard for record in records)
        ]
