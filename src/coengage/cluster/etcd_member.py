"""Runs a storage node's etcd process, and recovers it from an old, empty or corrupt disk."""

import asyncio
import contextlib
import dataclasses
import datetime
import errno
import itertools
import shutil
import signal
import time
from collections.abc import Awaitable, Callable
from typing import Protocol

import aiohttp
import msgspec
import structlog
from aiohttp import web

from coengage.cluster.addresses import ETCD_CHECK_PORT_OFFSET
from coengage.cluster.etcd import REVISION_REPORT_PATH, EtcdClient
from coengage.cluster.etcd_admission import (
    MemberState,
    collect_forks,
    describe_fork,
    find_passed_forks,
    get_wait_reason,
    is_cluster_empty,
    is_diverged,
)
from coengage.cluster.etcd_binary import find_etcd
from coengage.cluster.etcd_disk import EtcdDisk, HighWaterMark
from coengage.cluster.etcd_forks import Fork, ForkRegistry, unite_forks
from coengage.cluster.etcd_process import StartMode, check_etcd_ports, get_etcd_directory, run_etcd
from coengage.cluster.etcd_roster import EtcdRoster
from coengage.cluster.etcd_verification import DiskVerifier
from coengage.cluster.etcd_wal import LogPosition, read_log_position
from coengage.cluster.peer_session import create_peer_session
from coengage.cluster.poll_timing import get_aligned_delay
from coengage.core.config import Config
from coengage.core.errors import CoengageError, CorruptFileError, InvalidInputError, UnavailableError
from coengage.core.files import create_directory
from coengage.core.tasks import cancel_tasks

STATE_PATH = "/etcd/state"

_POLL_INTERVAL = 0.1
_STATE_TIMEOUT = 1.0
_CRASH_BACKOFF = 10.0  # Longer than the grace period, so that the peers start without a crashing member.
_RETRY_INTERVAL = 1.0
_CHECK_INTERVAL, _FORK_CHECK_INTERVAL = 2.5, 30.0
_CHECKS_BEFORE_COMPARISON = 3  # After a restart of all nodes, the last members start within these.
_CHECKS_PER_COMPARISON = 120
_MAX_FAILED_CHECKS = 20
# Below RESTART_GRACE_SECONDS, so that etcd has stopped before restarted peers continue without it.
ISOLATION_TIMEOUT = 25.0
_COPY_START_TIMEOUT = 120.0
_MIN_FREE_BYTES = 160 << 20  # etcd preallocates two log files of 64 MB.

logger = structlog.get_logger(__name__)


class _KilledError(Exception):
    """A signal ended etcd, which says nothing about its disk."""


class _ExcludedError(Exception):
    """The other members may have continued from an older log, so this one needs a new admission."""


class HistoryStore(Protocol):
    def has_histories(self) -> bool: ...

    async def save_history(self, isolated_member: EtcdClient, shared_revision: int, /) -> None:
        """Durably save what must survive of the commits above `shared_revision`."""


class EtcdMember:
    """Add `routes` to the node's file service, then call `run`."""

    def __init__(self, config: Config, etcd: EtcdClient, histories: HistoryStore) -> None:
        if config.node.address not in config.cluster.storage_nodes:
            raise InvalidInputError(f"cluster.storage_nodes does not list this node's address {config.node.address}")
        self._config, self._histories = config, histories
        self._roster = EtcdRoster(config, etcd)
        self._disk = EtcdDisk(get_etcd_directory(config))
        self._reported_revisions: dict[str, int] = {}  # By cluster ID.
        self._is_running = self._has_silent_node = False
        self._crashed_at: float | None = None
        self._saved_position: LogPosition | None = None  # The end of the log that `histories` has.
        self._is_reconcilable = False
        self._checked_period = ("", 0.0)
        self._contact_time = 0.0  # When a majority of the storage nodes last answered.
        self.fork_registry = ForkRegistry(config, self._disk.directory, histories.has_histories)
        self.routes = [web.get(STATE_PATH, self._serve_state), web.put(REVISION_REPORT_PATH, self._receive_report)]
        self.routes += self.fork_registry.routes
        self.is_ready = asyncio.Event()

    async def run(self) -> None:
        self._executable = await asyncio.to_thread(find_etcd, self._config)
        while True:
            create_directory(self._disk.directory)
            self._disk.directory.chmod(0o700)
            check_etcd_ports(self._config)
            mode = await self._wait_for_admission()
            self._is_running, self._crashed_at = True, None
            self._saved_position, self._is_reconcilable = None, False
            try:
                if not mode.serves_clients:
                    await self._run_process(mode, self._verify_database)
                await self._run_process(dataclasses.replace(mode, serves_clients=True), self._monitor_member)
            except* CorruptFileError as errors:
                self._crashed_at = None if self._is_disk_full() else time.monotonic()  # A full disk isn't corrupt.
                logger.error("etcd failed", cause=str(errors.exceptions[0]))
            except* _KilledError:
                logger.warning("etcd was killed")
            except* _ExcludedError as errors:
                logger.warning("etcd was stopped", cause=str(errors.exceptions[0]))
            self._is_running = False

    async def _run_process(self, mode: StartMode, supervise: Callable[[EtcdClient], Awaitable[None]]) -> None:
        """Run etcd until `supervise` returns."""
        self._verifier = DiskVerifier(self._disk.directory)
        async with (
            run_etcd(self._config, self._executable, mode) as process,
            EtcdClient(self._config, [self._config.node.address], ETCD_CHECK_PORT_OFFSET) as own_member,
            asyncio.TaskGroup() as tasks,
        ):
            watchers = [tasks.create_task(_raise_on_exit(process))]
            if not mode.isolated_directory:
                watchers.append(tasks.create_task(self._kill_when_isolated(process)))
            await supervise(own_member)
            await cancel_tasks(*watchers)

    async def _kill_when_isolated(self, process: asyncio.subprocess.Process) -> None:
        self._contact_time = time.monotonic()
        while (remaining_seconds := self._contact_time + ISOLATION_TIMEOUT - time.monotonic()) > 0:
            await asyncio.sleep(remaining_seconds)
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        raise _ExcludedError(f"no majority of the storage nodes has answered for {ISOLATION_TIMEOUT:g} s")

    async def _wait_for_admission(self) -> StartMode:
        """Return once the member can start without endangering committed data."""
        started_at, logged_reason = time.monotonic(), None
        async with create_peer_session(self._config, _STATE_TIMEOUT) as session:
            while True:
                waited_seconds = time.monotonic() - started_at
                try:
                    return await self._prepare_start(await self._collect_states(session), waited_seconds)
                except (UnavailableError, OSError) as error:
                    if str(error) != logged_reason and waited_seconds > 2:
                        logger.warning("etcd is waiting to start", reason=(logged_reason := str(error)))
                await asyncio.sleep(_POLL_INTERVAL if waited_seconds < 15 else _RETRY_INTERVAL)

    async def _prepare_start(self, states: dict[str, MemberState], waited_seconds: float) -> StartMode:
        config, cluster = self._config, self._config.cluster
        own_state = states[config.node.address]
        if own_state.needs_space:
            raise UnavailableError(f"its disk has less than {_MIN_FREE_BYTES >> 20} MiB free")
        if is_cluster_empty(cluster, states) and not own_state.has_crashed:
            if cluster.bootstrap_until is None or datetime.datetime.now(datetime.UTC) > cluster.bootstrap_until:
                raise CoengageError(
                    "all storage nodes are empty: restore their data directories, or create a new cluster "
                    "(a new directory for `coengage up`, else a future cluster.bootstrap_until)"
                )
            return StartMode(is_new_cluster=True)
        passed_forks = find_passed_forks(cluster, config.node.address, states)
        if passed_forks and self._saved_position != own_state.position:
            await self._save_history(own_state.position, passed_forks)
            raise UnavailableError("the other storage nodes have continued from an older log")
        is_disk_usable = own_state.has_log and not own_state.is_joining and not passed_forks
        running_count = sum(state.is_running for state in states.values())
        if running_count >= cluster.majority and await self._roster.commit_barrier():
            mode = await self._join_quorum(is_disk_usable)
        else:
            mode = await self._form_quorum(states, waited_seconds, is_disk_usable)
        self.fork_registry.add_forks(collect_forks(cluster, states), replaced_forks=own_state.forks)
        return mode

    async def _join_quorum(self, is_disk_usable: bool) -> StartMode:
        if is_disk_usable:
            return StartMode(serves_clients=False)
        await self._roster.remove_own_member()
        logger.warning("etcd's disk is old, empty, corrupt or diverged: rejoining as a learner")
        await asyncio.to_thread(self._disk.reset_for_joining)
        return StartMode(member_addresses=await self._roster.add_own_learner())

    async def _form_quorum(
        self, states: dict[str, MemberState], waited_seconds: float, is_disk_usable: bool
    ) -> StartMode:
        if reason := get_wait_reason(
            self._config.cluster, self._config.node.address, states, waited_seconds, self._has_silent_node
        ):
            raise UnavailableError(reason)
        if (fork := describe_fork(self._config.cluster, states)) and fork not in self.fork_registry.forks:
            # The etcd process of a node that doesn't answer may still be part of a quorum.
            if any(state.is_running for state in states.values()) and await self._roster.commit_barrier():
                return await self._join_quorum(is_disk_usable)
            await self.fork_registry.announce_fork(fork)
            # A node that is starting now either reads the fork, or is among the next states.
            raise UnavailableError("an absent storage node may have returned")
        return StartMode()

    async def _save_history(self, position: LogPosition, forks: list[Fork]) -> None:
        """Pass a copy of the member to `histories`. The last entries may be acknowledged, so it applies them all."""

        async def read_copy(isolated_member: EtcdClient) -> None:
            await isolated_member.get("/", timeout=_COPY_START_TIMEOUT)
            await self._histories.save_history(isolated_member, min(fork.revision for fork in forks))

        directory = self._disk.directory / "isolated"
        try:
            await asyncio.to_thread(self._disk.write_isolated_copy, directory)
            await self._run_process(StartMode(serves_clients=False, isolated_directory=directory), read_copy)
        except ExceptionGroup as errors:
            if not errors.subgroup(CorruptFileError) or self._is_disk_full():
                raise UnavailableError(f"cannot save its history: {errors.exceptions[0]!r}") from errors
            logger.error("cannot salvage a corrupt etcd disk", cause=str(errors.exceptions[0]))
        finally:
            shutil.rmtree(directory, ignore_errors=True)
        commit_index = await asyncio.to_thread(self._disk.read_commit_index)
        self._is_reconcilable = not any(is_diverged(position, commit_index, fork) for fork in forks)
        self._saved_position = position

    async def _check_forks(self) -> None:
        """Stop the member if a quorum has formed without it, unless Raft has since made its database equal."""
        request_time, reports = time.monotonic(), await self.fork_registry.collect_reports()
        for fork in self.fork_registry.select_missed(unite_forks(reports)):
            with contextlib.suppress(UnavailableError, OSError):
                own_checksum, checksums = await self._roster.collect_checksums()
                informed_indexes = [index for index, report in reports.items() if fork in report.forks]
                if own_checksum and any(checksums[index] == own_checksum for index in informed_indexes):
                    self.fork_registry.add_forks([fork])
                    continue
            raise _ExcludedError("the other storage nodes have formed a quorum without it")
        self._contact_time = request_time

    async def _verify_database(self, own_member: EtcdClient) -> None:
        await self._wait_until_current(own_member)
        with contextlib.suppress(UnavailableError):
            await self._roster.compare_databases()

    async def _monitor_member(self, own_member: EtcdClient) -> None:
        for check_count in itertools.count():
            is_comparison_due = check_count % _CHECKS_PER_COMPARISON == _CHECKS_BEFORE_COMPARISON
            await (self._verify_database if is_comparison_due else self._wait_until_current)(own_member)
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
            logger.info("etcd has caught up and votes again")
        request_time, earlier_reports = time.monotonic(), dict(self._reported_revisions)
        revision = (await own_member.range("/", timeout=2)).revision
        self._contact_time = request_time
        if self._reported_revisions == earlier_reports:  # One above `revision` is from the other side of a fork.
            self._reported_revisions.clear()
        # A quorum starts with an election, but a node may also announce one that never forms.
        if (period := (status["raftTerm"], request_time // _FORK_CHECK_INTERVAL)) != self._checked_period:
            await self._check_forks()
            self._checked_period = period
        mark = HighWaterMark(status["header"]["cluster_id"], int(status["raftAppliedIndex"]), revision)
        if mark != self._disk.mark:
            with contextlib.suppress(OSError):  # An older mark stays valid.
                await asyncio.to_thread(self._disk.write_mark, mark)
        self.is_ready.set()

    async def _verify_files(self, applied_index: int) -> None:
        try:
            await asyncio.to_thread(self._verifier.verify_files, applied_index)
        except CorruptFileError as error:
            if await self._roster.reserve_departure():
                raise
            logger.error("etcd keeps running, because the quorum needs it", cause=str(error))

    async def _collect_states(self, session: aiohttp.ClientSession) -> dict[str, MemberState]:
        states = {self._config.node.address: await self._read_state()}
        self._has_silent_node = False

        async def request_state(address: str) -> None:
            try:
                async with session.get(f"http://{address}{STATE_PATH}") as response:
                    states[address] = msgspec.json.decode(await response.read(), type=MemberState)
            except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
                self._has_silent_node |= getattr(error, "errno", None) != errno.ECONNREFUSED

        await asyncio.gather(*map(request_state, set(self._config.cluster.storage_nodes) - set(states)))
        return states

    async def _read_state(self) -> MemberState:
        mark = self._disk.mark
        # Read before the log, which a running member extends meanwhile.
        witnessed_revision = max(mark.revision, self._reported_revisions.get(mark.cluster_id, 0))
        position = await asyncio.to_thread(read_log_position, self._disk.directory)
        max_revision = mark.get_max_revision(position.entry_index)
        return MemberState(
            position,
            max_revision,
            witnessed_revision,
            self._is_running,
            mark.is_joining,
            has_crashed=self._crashed_at is not None and time.monotonic() < self._crashed_at + _CRASH_BACKOFF,
            needs_space=not self._is_running and self._is_disk_full(),
            has_run=self.is_ready.is_set(),
            min_revision=min(mark.revision, max_revision),
            forks=self.fork_registry.forks,
            is_reconcilable=self._is_reconcilable,
        )

    def _is_disk_full(self) -> bool:
        create_directory(self._disk.directory)
        return shutil.disk_usage(self._disk.directory).free < _MIN_FREE_BYTES

    async def _serve_state(self, _: web.Request) -> web.Response:
        return web.json_response(body=msgspec.json.encode(await self._read_state()))

    async def _receive_report(self, request: web.Request) -> web.Response:
        for cluster_id, revision in msgspec.json.decode(await request.read(), type=dict[str, int]).items():
            self._reported_revisions[cluster_id] = max(revision, self._reported_revisions.get(cluster_id, 0))
        return web.Response()


async def _raise_on_exit(process: asyncio.subprocess.Process) -> None:
    exit_code = await process.wait()
    if -exit_code in (signal.SIGKILL, signal.SIGTERM, signal.SIGINT):
        raise _KilledError
    raise CorruptFileError(f"{exit_code=}")
