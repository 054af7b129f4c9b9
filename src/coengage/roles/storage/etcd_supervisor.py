"""Runs an admitted etcd member, and stops it when it is isolated, left behind or damaged."""

import asyncio
import contextlib
import dataclasses
import signal
import time
from collections.abc import Awaitable, Callable
from typing import NoReturn

import structlog

from coengage.config import Config
from coengage.core.errors import CorruptFileError, UnavailableError
from coengage.core.tasks import cancel_tasks, create_task_group
from coengage.etcd.client import EtcdClient
from coengage.etcd.poll_timing import get_aligned_delay
from coengage.roles.storage.etcd_binary import find_etcd
from coengage.roles.storage.etcd_database import EtcdDatabase
from coengage.roles.storage.etcd_disk import EtcdDisk, HighWaterMark
from coengage.roles.storage.etcd_forks import ForkRegistry, unite_forks
from coengage.roles.storage.etcd_process import StartMode, run_etcd
from coengage.roles.storage.etcd_roster import EtcdRoster
from coengage.roles.storage.etcd_verification import LogVerifier
from coengage.transport.addresses import ETCD_CHECK_PORT_OFFSET

_REPLACEMENT_POLL_INTERVAL = 0.1
_RETRY_INTERVAL = 1.0
_CHECK_INTERVAL, _FORK_CHECK_INTERVAL = 2.5, 30.0
_COMPARISON_DELAY = 7.5  # After a restart of all nodes, the last members start within it.
_COMPARISON_INTERVAL = 300.0
_MAX_FAILED_CHECKS = 20
# Below RESTART_GRACE_SECONDS, so that etcd has stopped before restarted peers continue without it.
ISOLATION_TIMEOUT = 25.0

logger = structlog.get_logger(__name__)


class KilledError(Exception):
    """A signal ended etcd, which says nothing about its disk."""


class ExcludedError(Exception):
    """The other members may have continued from an older log, so this one needs a new admission."""


class _DatabaseReplacedError(Exception):
    """etcd has received a database from the leader, and must restart to move it into memory."""


class EtcdSupervisor:
    def __init__(self, config: Config, roster: EtcdRoster, disk: EtcdDisk, fork_registry: ForkRegistry) -> None:
        self._config, self._roster, self._disk, self._fork_registry = config, roster, disk, fork_registry
        self._checked_period = ("", 0.0)
        self._contact_time = 0.0  # When a majority of the storage nodes last answered.
        self._is_database_confirmed = False
        self.reported_revisions: dict[str, int] = {}  # By cluster ID. They are cleared while the member is current.
        self.is_ready = asyncio.Event()

    def find_executable(self) -> None:
        self._executable = find_etcd(self._config)

    async def run_member(self, mode: StartMode) -> NoReturn:
        """Raise KilledError, ExcludedError or CorruptFileError, possibly in an ExceptionGroup."""
        self._is_database_confirmed = False
        while True:
            try:
                await self.run_process(mode, self._maintain_database if mode.serves_clients else self._compare_database)
                mode = dataclasses.replace(mode, serves_clients=True)
            except* _DatabaseReplacedError:
                logger.info("etcd restarts with the leader's database")
                mode, self._is_database_confirmed = dataclasses.replace(mode, serves_clients=False), False

    async def run_process(self, mode: StartMode, use_member: Callable[[EtcdClient], Awaitable[None]]) -> None:
        """Run etcd until `use_member` returns."""
        self._database = EtcdDatabase(mode.isolated_directory or self._disk.directory)
        self._verifier, self._is_current = LogVerifier(self._disk.directory, self._database), asyncio.Event()
        async with (
            run_etcd(self._config, self._executable, mode, self._database) as process,
            EtcdClient(self._config, [self._config.node.address], ETCD_CHECK_PORT_OFFSET) as own_member,
            asyncio.TaskGroup() as tasks,
        ):
            watchers = [tasks.create_task(_raise_on_exit(process))]
            if not mode.isolated_directory:
                watchers.append(tasks.create_task(self._kill_when_isolated(process)))
                watchers.append(tasks.create_task(_raise_on_replacement(self._database)))
                watchers.append(tasks.create_task(self._monitor_member(own_member)))
            await use_member(own_member)
            await cancel_tasks(*watchers)

    async def _compare_database(self, _: EtcdClient) -> None:
        await self._is_current.wait()
        self._is_database_confirmed = await self._roster.compare_databases()

    async def _maintain_database(self, own_member: EtcdClient) -> None:
        await self._is_current.wait()
        async with create_task_group() as tasks:
            tasks.create_task(self._database.maintain_checkpoint())
            await asyncio.sleep(_COMPARISON_DELAY)
            while not self._is_database_confirmed:
                await self._compare_database(own_member)
                await asyncio.sleep(_COMPARISON_INTERVAL)

    async def _kill_when_isolated(self, process: asyncio.subprocess.Process) -> None:
        self._contact_time = time.monotonic()
        while (remaining_seconds := self._contact_time + ISOLATION_TIMEOUT - time.monotonic()) > 0:
            await asyncio.sleep(remaining_seconds)
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        raise ExcludedError(f"no majority of the storage nodes has answered for {ISOLATION_TIMEOUT:g} s")

    async def _monitor_member(self, own_member: EtcdClient) -> None:
        while True:
            await self._wait_until_current(own_member)
            self._is_current.set()
            self.is_ready.set()
            await asyncio.sleep(get_aligned_delay(_CHECK_INTERVAL))

    async def _wait_until_current(self, own_member: EtcdClient) -> None:
        failed_count = 0
        while failed_count < _MAX_FAILED_CHECKS:
            try:
                return await self._check_member(own_member)
            except UnavailableError:
                failed_count = failed_count + 1 if await self._roster.commit_barrier() else 0
            await asyncio.sleep(_RETRY_INTERVAL)
            with contextlib.suppress(UnavailableError):
                await self._check_forks()
        raise CorruptFileError("the member does not catch up, although the others have a quorum")

    async def _check_member(self, own_member: EtcdClient) -> None:
        """Promote the member if it is a learner, and advance the high-water mark."""
        status = await own_member.call("maintenance/status", {}, timeout=2)
        if time.monotonic() >= self._verifier.due_time:
            await self._verify_files(int(status.get("raftAppliedIndex", 0)))
        if status.get("isLearner"):
            await self._roster.promote_learner(status["header"]["member_id"])
        request_time, earlier_reports = time.monotonic(), dict(self.reported_revisions)
        revision = (await own_member.range("/", timeout=2)).revision
        self._contact_time = request_time
        if self.reported_revisions == earlier_reports:  # One above `revision` is from the other side of a fork.
            self.reported_revisions.clear()
        # A quorum starts with an election, but a node may also announce one that never forms.
        if (period := (status["raftTerm"], request_time // _FORK_CHECK_INTERVAL)) != self._checked_period:
            await self._check_forks()
            self._checked_period = period
        mark = HighWaterMark(status["header"]["cluster_id"], int(status["raftAppliedIndex"]), revision)
        if self._disk.mark.is_joining:  # A restart can cancel `promote_learner` after it has taken effect.
            logger.info("etcd has caught up and votes again")
        if mark != self._disk.mark:
            with contextlib.suppress(OSError):  # An older mark stays valid.
                await asyncio.to_thread(self._disk.write_mark, mark)

    async def _verify_files(self, applied_index: int) -> None:
        try:
            await asyncio.to_thread(self._verifier.verify_files, applied_index)
        except CorruptFileError as error:
            if await self._roster.reserve_departure():
                raise
            logger.error("etcd keeps running, because the quorum needs it", cause=str(error))

    async def _check_forks(self) -> None:
        """Stop the member if a quorum has formed without it, unless Raft has since made its database equal."""
        request_time, reports = time.monotonic(), await self._fork_registry.collect_reports()
        for fork in self._fork_registry.select_missed(unite_forks(reports)):
            with contextlib.suppress(OSError):
                own_checksum, checksums = await self._roster.collect_checksums()
                informed_indexes = [index for index, report in reports.items() if fork in report.forks]
                if own_checksum and any(checksums[index] == own_checksum for index in informed_indexes):
                    self._fork_registry.add_forks([fork])
                    continue
            raise ExcludedError("the other storage nodes have formed a quorum without it")
        self._contact_time = request_time


async def _raise_on_replacement(database: EtcdDatabase) -> None:
    while not database.is_on_disk():
        await asyncio.sleep(_REPLACEMENT_POLL_INTERVAL)
    raise _DatabaseReplacedError


async def _raise_on_exit(process: asyncio.subprocess.Process) -> None:
    exit_code = await process.wait()
    if -exit_code in (signal.SIGKILL, signal.SIGTERM, signal.SIGINT):
        raise KilledError
    raise CorruptFileError(f"{exit_code=}")
