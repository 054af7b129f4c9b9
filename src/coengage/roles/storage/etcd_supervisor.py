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
from coengage.roles.storage.etcd_process import StartMode, run_etcd
from coengage.roles.storage.etcd_roster import EtcdRoster
from coengage.roles.storage.etcd_verification import LogVerifier
from coengage.transport.addresses import ETCD_CHECK_PORT_OFFSET

_REPLACEMENT_POLL_INTERVAL = 0.1
_RETRY_INTERVAL = 1.0
_CHECK_INTERVAL = 2.5
_COMPARISON_DELAY = 7.5  # After a restart of all nodes, the last members start within it.
_COMPARISON_INTERVAL = 300.0
_MAX_FAILED_CHECKS = 20

logger = structlog.get_logger(__name__)


class KilledError(Exception):
    """A signal ended etcd, which says nothing about its disk."""


class _DatabaseReplacedError(Exception):
    """etcd has received a database from the leader, and must restart to move it into memory."""


class EtcdSupervisor:
    def __init__(self, config: Config, roster: EtcdRoster, disk: EtcdDisk) -> None:
        self._config, self._roster, self._disk = config, roster, disk
        self._is_database_confirmed = False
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
        self._database = EtcdDatabase(self._disk.directory)
        self._verifier, self._is_current = LogVerifier(self._disk.directory, self._database), asyncio.Event()
        async with (
            run_etcd(self._config, self._executable, mode, self._database) as process,
            EtcdClient(self._config, [self._config.node.address], ETCD_CHECK_PORT_OFFSET) as own_member,
            asyncio.TaskGroup() as tasks,
        ):
            watchers = [tasks.create_task(_raise_on_exit(process))]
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
        raise CorruptFileError("the member does not catch up, although the others have a quorum")

    async def _check_member(self, own_member: EtcdClient) -> None:
        """Promote the member if it is a learner, and advance the high-water mark."""
        status = await own_member.call("maintenance/status", {}, timeout=2)
        if time.monotonic() >= self._verifier.due_time:
            await self._verify_files(int(status.get("raftAppliedIndex", 0)))
        if status.get("isLearner"):
            await self._roster.promote_learner(status["header"]["member_id"])
        revision = (await own_member.range("/", timeout=2)).revision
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


async def _raise_on_replacement(database: EtcdDatabase) -> None:
    while not database.is_on_disk():
        await asyncio.sleep(_REPLACEMENT_POLL_INTERVAL)
    raise _DatabaseReplacedError


async def _raise_on_exit(process: asyncio.subprocess.Process) -> None:
    exit_code = await process.wait()
    if -exit_code in (signal.SIGKILL, signal.SIGTERM, signal.SIGINT):
        raise KilledError
    raise CorruptFileError(f"{exit_code=}")
