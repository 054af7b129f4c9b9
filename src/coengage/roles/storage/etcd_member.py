"""Admits a storage node's etcd member to the quorum, and recovers it from an old, empty or corrupt disk."""

import asyncio
import datetime
import errno
import shutil
import time
from typing import Protocol

import aiohttp
import msgspec
import structlog
from aiohttp import web

from coengage.config import Config
from coengage.core.errors import CoengageError, CorruptFileError, InvalidInputError, UnavailableError
from coengage.core.files import create_directory
from coengage.etcd.client import REVISION_REPORT_PATH, EtcdClient
from coengage.roles.storage.etcd_admission import (
    MemberState,
    collect_forks,
    describe_fork,
    find_passed_forks,
    get_wait_reason,
    is_cluster_empty,
    is_diverged,
)
from coengage.roles.storage.etcd_disk import EtcdDisk
from coengage.roles.storage.etcd_forks import Fork, ForkRegistry
from coengage.roles.storage.etcd_process import StartMode, check_etcd_ports, get_etcd_directory
from coengage.roles.storage.etcd_roster import EtcdRoster
from coengage.roles.storage.etcd_supervisor import EtcdSupervisor, ExcludedError, KilledError
from coengage.roles.storage.etcd_wal import LogPosition, read_log_position
from coengage.transport.peer_session import create_peer_session

STATE_PATH = "/etcd/state"

_POLL_INTERVAL = 0.1
_STATE_TIMEOUT = 1.0
_CRASH_BACKOFF = 10.0  # Longer than the grace period, so that the peers start without a crashing member.
_RETRY_INTERVAL = 1.0
_COPY_START_TIMEOUT = 120.0
_MIN_FREE_BYTES = 160 << 20  # etcd preallocates two log files of 64 MB.

logger = structlog.get_logger(__name__)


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
        self._is_running = self._has_silent_node = False
        self._crashed_at: float | None = None
        self._saved_position: LogPosition | None = None  # The end of the log that `histories` has.
        self._is_reconcilable = False
        self.fork_registry = ForkRegistry(config, self._disk.directory, histories.has_histories)
        self.routes = [web.get(STATE_PATH, self._serve_state), web.put(REVISION_REPORT_PATH, self._receive_report)]
        self.routes += self.fork_registry.routes
        self._supervisor = EtcdSupervisor(config, self._roster, self._disk, self.fork_registry)
        self._reported_revisions, self.is_ready = self._supervisor.reported_revisions, self._supervisor.is_ready

    async def run(self) -> None:
        await asyncio.to_thread(self._supervisor.find_executable)
        while True:
            create_directory(self._disk.directory)
            self._disk.directory.chmod(0o700)
            check_etcd_ports(self._config)
            mode = await self._wait_for_admission()
            self._is_running, self._crashed_at = True, None
            self._saved_position, self._is_reconcilable = None, False
            try:
                await self._supervisor.run_member(mode)
            except* CorruptFileError as errors:
                self._crashed_at = None if self._is_disk_full() else time.monotonic()  # A full disk isn't corrupt.
                logger.error("etcd failed", cause=str(errors.exceptions[0]))
            except* KilledError:
                logger.warning("etcd was killed")
            except* ExcludedError as errors:
                logger.warning("etcd was stopped", cause=str(errors.exceptions[0]))
            self._is_running = False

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
            await self._supervisor.run_process(StartMode(serves_clients=False, isolated_directory=directory), read_copy)
        except (ExceptionGroup, CorruptFileError) as error:
            errors = error if isinstance(error, ExceptionGroup) else ExceptionGroup("", [error])
            if not errors.subgroup(CorruptFileError) or self._is_disk_full():
                raise UnavailableError(f"cannot save its history: {errors.exceptions[0]!r}") from errors
            logger.error("cannot salvage a corrupt etcd disk", cause=str(errors.exceptions[0]))
        finally:
            shutil.rmtree(directory, ignore_errors=True)
        commit_index = await asyncio.to_thread(self._disk.read_commit_index)
        self._is_reconcilable = not any(is_diverged(position, commit_index, fork) for fork in forks)
        self._saved_position = position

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
