"""Polls the publication, and keeps a server's lease, serving state and report in step with it."""

import asyncio
import contextlib
import time
import uuid
from pathlib import Path

import structlog
from msgspec.structs import replace

from coengage.config import Config
from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.core.identity import process_membership
from coengage.core.memory_division import MemoryDivision
from coengage.core.tasks import wait_for_event
from coengage.etcd.client import EtcdClient, Put
from coengage.etcd.poll_timing import get_aligned_delay
from coengage.publication.ages import estimate_cut_times
from coengage.publication.handover import is_handover_pending
from coengage.publication.lease import VersionLease
from coengage.publication.polling import IDLE_POLL_INTERVAL, MIN_POLL_INTERVAL, SWITCH_DELAY, get_active_poll_interval
from coengage.publication.records import PublicationState, ServerReport, Snapshot
from coengage.publication.site_role import SiteRole
from coengage.publication.store import MARK_CHANGED, REPORTS_PREFIX, SnapshotReader, encode_record
from coengage.roles.server.runtime.pacing import Pacer
from coengage.roles.server.versions.allocator import SharedFileAllocator
from coengage.roles.server.versions.disk_space import DiskSpace
from coengage.roles.server.versions.downloader import Downloader
from coengage.roles.server.versions.files import VersionFiles
from coengage.roles.server.versions.held_versions import HeldVersions, VersionHost
from coengage.roles.server.versions.prefetch import Prefetcher
from coengage.roles.server.versions.shard_loader import ShardLoader
from coengage.roles.server.versions.state import ServingState, SharedServingState
from coengage.transport.cluster_clock import ClusterClock
from coengage.transport.files.client import FileClient
from coengage.transport.transfers.client import TransferClient

CONFIRM_TIMEOUT = 1.5  # Allows for one unresponsive etcd member.
SWITCH_REPORT_INTERVAL = 0.5  # During a switch, the reports are read this rarely, because requests wait for each read.

logger = structlog.get_logger(__name__)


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
        allocator: SharedFileAllocator,
        memory: MemoryDivision,
    ) -> None:
        self._etcd = etcd
        self._clock = ClusterClock(config, files)
        self._shared = shared
        self._pacer = pacer
        disk = DiskSpace(directory, config.node.reserved_disk_mib << 20)
        self._transfers = TransferClient(config, is_paced=True)
        downloader = Downloader(files, self._transfers, pacer)
        self._files = VersionFiles(disk, downloader, config.node.address, self._list_servers)
        self._loader = ShardLoader(
            self._files, pacer, allocator, host.release_live_state, config.serving.standby_duration
        )
        self._prefetcher = Prefetcher(etcd, self._files, self._get_current_shard, self._loader.release_standby)
        self._instance = uuid.uuid4().hex
        self._lease = VersionLease[asyncio.Future[bool]](self._instance)
        self._report = ServerReport(config.node.name, config.node.address, zone=config.node.zone)
        self._snapshot = Snapshot(
            site=SiteRole("follower" if config.log.follow else "primary")
        )  # Until the first read.
        shared.write(ServingState().replace_role(self._snapshot.site))
        self._changed_at = read_clock()
        self._cut_times = self._files.load_cut_times()
        self._kept_builds: set[str] | None = None
        self._is_connected, self._has_served = True, False
        self._read_requested = asyncio.Event()
        self._report_outdated = asyncio.Event()
        self._tasks = asyncio.TaskGroup()
        self._versions = HeldVersions(
            config.node.name, etcd, host, self._loader, allocator, memory, self._tasks, self._publish_state
        )

    async def run(self) -> None:
        try:
            async with self._tasks:
                self._tasks.create_task(self._write_reports())
                self._tasks.create_task(self._prefetcher.run())
                await self._poll_snapshots()
        finally:
            self._shared.write(ServingState().replace_role(self._snapshot.site))
            self._transfers.close()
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

    def describe_slow_load(self) -> str | None:
        return self._versions.describe_slow_load()

    async def hand_over_shard(self) -> None:
        """Keep serving until this server is not its shard's last replica, if another server can take the shard."""
        self._report, start_time = replace(self._report, stopping=True), read_clock()
        self._report_outdated.set()
        while self._is_connected and not process_membership.is_restart_requested.is_set():
            if not is_handover_pending(self._snapshot, self._report.name, read_clock() - start_time):
                break
            process_membership.handover_time = time.monotonic()
            await asyncio.sleep(MIN_POLL_INTERVAL)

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
        current = self._versions.get_load_states().get(publication.current.version) if publication.current else None
        is_promoting = self._snapshot.site.role == "follower" and self._snapshot.site.min_version
        if publication.pending or (current and current.phase == "mapped") or is_promoting or not self._is_connected:
            return get_active_poll_interval(len(self._snapshot.reports), read_clock() - self._changed_at)
        return get_aligned_delay(IDLE_POLL_INTERVAL)

    def _apply_snapshot(self, snapshot: Snapshot) -> None:
        self._lease.finish_read(snapshot)
        if snapshot is not self._snapshot:
            self._snapshot, self._changed_at = snapshot, read_clock()
            self._versions.apply_snapshot(snapshot)
        self._publish_state()
        self._versions.stop_unused_versions()
        kept_builds = {graph.build_id for graph in self._versions.get_graphs().values()} | self._cut_times.keys()
        kept_builds |= self._prefetcher.get_build_ids()
        if kept_builds != self._kept_builds:
            with contextlib.suppress(OSError):  # Without a file descriptor, the next poll repeats this.
                self._files.delete_builds(kept_builds)
                self._kept_builds = kept_builds
            self._files.save_cut_times(self._cut_times)

    def _publish_state(self) -> None:
        """Update the request processes' state, and only then the report that acknowledges a switch."""
        load_states = self._versions.get_load_states()
        state = ServingState(is_between_versions=self._has_served)
        if version := self._lease.get_serving_version(load_states):
            graph = self._versions.get_graphs()[version]
            cut_clock_time = self._cut_times[graph.build_id]
            state = ServingState(version, self._lease.deadline, cut_clock_time, graph.cut_time_ms / 1000)
            self._has_served = True
        is_retired = self._snapshot.site.role == "retired"
        self._shared.write((ServingState() if is_retired else state).replace_role(self._snapshot.site))
        report = replace(self._report, load_states=load_states, acknowledged_version=self._lease.acknowledged_version)
        report = replace(report, is_retired=is_retired)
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

    def _list_servers(self) -> list[str]:
        return [report.address for report in self._snapshot.get_servers().values()]
