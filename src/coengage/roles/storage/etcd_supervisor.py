"""Runs an admitted etcd member: opens its client port once verified, and stops it if it is damaged or excluded."""

import asyncio
import collections
import contextlib
import dataclasses
from pathlib import Path
from typing import NoReturn

import structlog

from coengage.config import Config
from coengage.core.clock import read_clock
from coengage.core.errors import CorruptFileError, UnavailableError
from coengage.core.identity import process_membership
from coengage.core.tasks import cancel_tasks, create_task_group, wait_for_event
from coengage.etcd.cluster_creation import assign_copy_id
from coengage.etcd.poll_timing import get_aligned_delay
from coengage.roles.storage.admission import must_stop_for_removal
from coengage.roles.storage.etcd_admin import EtcdAdmin
from coengage.roles.storage.etcd_disk import OUTDATED_DAMAGE, EtcdDisk
from coengage.roles.storage.etcd_hashes import (
    REVISION_DAMAGE,
    Verdict,
    compare_databases,
    has_diverging_damage,
    verify_database,
)
from coengage.roles.storage.etcd_process import MemberStoppedError, StartMode, raise_on_exit, run_etcd
from coengage.roles.storage.etcd_quota import has_quota_alarm, reclaim_space
from coengage.roles.storage.etcd_verification import LogVerifier
from coengage.roles.storage.etcd_wal import LogPosition
from coengage.roles.storage.peers import StoragePeers

_PEER_POLL_INTERVAL = 1.0
_RETRY_INTERVAL = 0.2
_CHECK_INTERVAL = 2.5
_MIN_COMPARISON_INTERVAL, _COMPARED_BYTES_PER_SECOND = 10.0, 2e6
_URGENT_INTERVAL_SHARE = 0.2  # After a damage report, or a comparison without a result.
_RESTART_DELAY = 0.4  # The other members of a new quorum finish their verification, so that all restart at once.
_QUOTA_FAULT = "etcd's database has reached its quota: it shrinks within minutes, if the disk has room for a copy"
_MAX_FAILED_CHECKS = 30  # About a minute. A count, unlike a timeout, ignores a pause of this process.

logger = structlog.get_logger(__name__)


class EtcdSupervisor:
    def __init__(self, config: Config, disk: EtcdDisk, peers: StoragePeers, admin: EtcdAdmin) -> None:
        self._config, self._disk, self._peers, self._admin = config, disk, peers, admin
        self._own_member = admin.own_member
        self._position = LogPosition()  # At the last check.
        self._database_size, self._next_scan_time = 0, 0.0
        self._database_damage = self._quota_fault = ""
        self._is_current = asyncio.Event()
        self.is_responsive = False  # etcd answered the last request that needs no quorum.
        self.is_serving = asyncio.Event()
        self.is_damage_reported = asyncio.Event()

    @property
    def damage(self) -> str | None:
        """Why the running member doesn't count toward an acknowledgement."""
        return self._disk.damage or self._database_damage or self._quota_fault or None

    async def run_member(self, executable: Path, mode: StartMode) -> NoReturn:
        """Run until MemberStoppedError, CorruptFileError or OSError. Only a restart opens or closes the client port."""
        try:
            while True:
                await self._run_process(executable, mode)
                if mode.serves_clients and self._disk.damage:  # Both the log and the database are in doubt.
                    raise CorruptFileError(self._disk.damage)
                mode = dataclasses.replace(mode, serves_clients=not mode.serves_clients)
        finally:
            self._database_damage, self._quota_fault, self._peers.is_disputed = "", "", False
            self.is_serving.clear()
            self._disk.save_snapshot_names()

    async def _run_process(self, executable: Path, mode: StartMode) -> None:
        self._is_current.clear()
        self._position = LogPosition()
        async with run_etcd(self._config, executable, mode) as process, create_task_group() as tasks:
            monitors = raise_on_exit(process), self._monitor_member(), self._monitor_peers()
            monitor_tasks = list(map(tasks.create_task, monitors))
            await self._is_current.wait()
            await (self._monitor_database() if mode.serves_clients else self._wait_until_verified())
            await cancel_tasks(*monitor_tasks)

    async def _wait_until_verified(self) -> None:
        while self._disk.record.is_uncommitted_recovery or self._disk.record.abandoned:
            await asyncio.sleep(_RETRY_INTERVAL)
        while (verdict := await self._compare_database()) is not Verdict.INTACT:
            await asyncio.sleep(_RETRY_INTERVAL if verdict is Verdict.UNKNOWN else _PEER_POLL_INTERVAL)
        await self._assign_copy_id()
        await asyncio.sleep(_RESTART_DELAY if self._config.cluster.majority > 1 else 0)

    async def _assign_copy_id(self) -> None:
        while original_id := process_membership.original_id:
            with contextlib.suppress(UnavailableError):
                await assign_copy_id(self._own_member, {original_id: process_membership.identity.cluster_id})
                return
            await asyncio.sleep(_RETRY_INTERVAL)

    async def _monitor_database(self) -> None:
        """Return when the database may be damaged."""
        logger.info("etcd has caught up and serves clients")
        self.is_serving.set()
        while True:
            self.is_damage_reported.clear()
            if (verdict := await self._compare_database()) in (Verdict.DAMAGED, Verdict.DISPUTED):
                self.is_serving.clear()
                return
            interval = max(_MIN_COMPARISON_INTERVAL, self._database_size / _COMPARED_BYTES_PER_SECOND)
            await asyncio.sleep(_URGENT_INTERVAL_SHARE * interval)
            if verdict is Verdict.INTACT and not self._disk.is_unconfirmed_copy():
                await wait_for_event(self.is_damage_reported, (1 - _URGENT_INTERVAL_SHARE) * interval)

    async def _compare_database(self) -> Verdict:
        inode, compare = (
            self._disk.read_database_inode(),
            compare_databases if self.is_serving.is_set() else verify_database,
        )
        verdict, damage, is_confirmed = await compare(self._config, self._admin.get_member_clients(), self._peers)
        if verdict is not Verdict.UNKNOWN:
            self._database_damage, self._peers.is_disputed = damage, verdict is Verdict.DISPUTED
        if verdict is Verdict.INTACT:
            self._disk.set_damaged_inode(None)
        elif damage == REVISION_DAMAGE or await self._find_damaged_revision():
            self._disk.set_damaged_inode(inode)
            await self._admin.transfer_leadership()
        if is_confirmed:
            self._disk.confirm_database(inode)
            await asyncio.to_thread(self._disk.remove_discarded_members)
        elif verdict is Verdict.DAMAGED:
            await self._stop_if_dispensable(CorruptFileError(damage))
        elif verdict is Verdict.DISPUTED:
            logger.error("no etcd database is known to be intact: start all storage nodes", cause=damage)
        return verdict

    async def _find_damaged_revision(self) -> bool:
        if read_clock() >= self._next_scan_time:
            self._next_scan_time = read_clock() + self._database_size / _COMPARED_BYTES_PER_SECOND
            with contextlib.suppress(UnavailableError, OSError):
                return await has_diverging_damage(self._own_member, self._disk.database_path)
        return False

    async def _stop_if_dispensable(self, error: CorruptFileError) -> None:
        if await self._admin.acquire_restart_lock():
            self._disk.set_damage(str(error))
            raise error
        logger.error("etcd keeps running, because the quorum needs it", cause=str(error))

    async def _monitor_peers(self) -> NoReturn:
        """Exclude the nodes that a majority has not reached for EXCLUSION_TIMEOUT, and advance a switch of the set."""
        while True:
            with contextlib.suppress(UnavailableError, OSError):
                reports = (await self._peers.collect_reports()).values()
                record = self._disk.record
                self._check_outdated_log()
                if self._peers.own_index in record.nonvoters:
                    raise MemberStoppedError("the other storage nodes have excluded this one")
                counts = collections.Counter(
                    index for report in reports if report.state.is_running for index in report.absent_indexes
                )
                absent_indexes = {index for index, count in counts.items() if count >= self._config.cluster.majority}
                is_unfinished = (
                    record.removal or record.abandoned or record.is_uncommitted_recovery or record.switching_change
                )
                has_diverged = self._disk.has_damaged_revision() and not (
                    record.abandoned or record.is_uncommitted_recovery
                )
                if (is_unfinished or absent_indexes - record.excluded - record.outside) and not has_diverged:
                    await self._admin.advance_exclusions(self._own_member, absent_indexes)
                    await self._peers.collect_reports()  # Spreads the new record.
            await asyncio.sleep(get_aligned_delay(_PEER_POLL_INTERVAL))

    def _check_outdated_log(self) -> None:
        if self._disk.damage == OUTDATED_DAMAGE:
            raise CorruptFileError(OUTDATED_DAMAGE)

    async def _monitor_member(self) -> NoReturn:
        verifier, failed_count = LogVerifier(self._disk.directory), 0
        while True:
            try:
                await self._check_member(verifier)
            except (UnavailableError, OSError) as error:
                with contextlib.suppress(OSError):
                    failed_count = failed_count + 1 if await self._admin.commit_barrier() else 0
                if not failed_count and self._disk.record.is_obsolete(self._position):
                    raise MemberStoppedError("etcd's log predates the last change of the storage set") from error
                if failed_count >= _MAX_FAILED_CHECKS:
                    raise CorruptFileError("etcd does not catch up, although the others have a quorum") from error
                await asyncio.sleep(_RETRY_INTERVAL)
            else:
                self._is_current.set()
                await asyncio.sleep(get_aligned_delay(_CHECK_INTERVAL))
                failed_count = 0

    async def _check_member(self, verifier: LogVerifier) -> None:
        try:
            status = await self._own_member.call("maintenance/status", {}, timeout=2)
        except UnavailableError:
            self.is_responsive = False
            raise
        self.is_responsive, self._position = (
            True,
            LogPosition(int(status.get("raftTerm", 0)), int(status.get("raftIndex", 0))),
        )
        self._database_size = int(status["dbSize"])
        with contextlib.suppress(OSError):
            self._disk.set_joining(False)
        self._disk.confirm_first_database()
        if self._disk.record.nonvoters:  # Otherwise the other members can confirm a moved database.
            self._disk.save_snapshot_names()
        if read_clock() >= verifier.due_time:
            try:
                await asyncio.to_thread(verifier.verify_files, int(status.get("raftAppliedIndex", 0)))
            except CorruptFileError as error:
                self._check_outdated_log()
                self._disk.set_damage(str(error))
                await self._stop_if_dispensable(error)
            else:
                self._check_outdated_log()
                self._disk.set_damage("")
        if has_quota_alarm(status) or self._quota_fault:  # An interrupted `reclaim_space` is repeated.
            self._quota_fault = _QUOTA_FAULT
            logger.error(_QUOTA_FAULT, database_size=self._database_size)
            await asyncio.sleep(_CHECK_INTERVAL)  # Every member sees the alarm before the first ends it.
            await reclaim_space(self._config, self._own_member, self._disk)
        known_record = self._disk.record
        record, _ = await self._admin.read_record(self._own_member)
        self._quota_fault = ""
        if record.set_version < known_record.set_version and record.recovery_count == known_record.recovery_count:
            self._disk.set_damage(OUTDATED_DAMAGE)
        self._check_outdated_log()
        if record.is_removing(self._peers.own_index) and record.version >= self._disk.record.version:
            reports = await self._peers.collect_reports(needs_position=True)
            if must_stop_for_removal(self._peers.create_observation(reports)):
                raise MemberStoppedError("the other storage nodes are excluding this one")
