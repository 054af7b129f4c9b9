"""Admits a storage node's etcd member to the quorum, and recovers it from an old, empty or corrupt disk."""

import asyncio
import contextlib
import datetime
import shutil
import time

import aiohttp
import msgspec
import structlog
from aiohttp import web

from coengage.config import Config
from coengage.core.errors import CoengageError, CorruptFileError, InvalidInputError, UnavailableError
from coengage.core.files import create_directory
from coengage.etcd.client import EtcdClient
from coengage.roles.storage.etcd_admission import (
    MemberState,
    get_wait_reason,
    is_cluster_empty,
)
from coengage.roles.storage.etcd_disk import EtcdDisk
from coengage.roles.storage.etcd_process import StartMode, check_etcd_ports, get_etcd_directory
from coengage.roles.storage.etcd_roster import EtcdRoster
from coengage.roles.storage.etcd_supervisor import EtcdSupervisor, KilledError
from coengage.roles.storage.etcd_wal import read_log_position
from coengage.transport.peer_session import create_peer_session

STATE_PATH = "/etcd/state"

_POLL_INTERVAL = 0.1
_STATE_TIMEOUT = 1.0
_CRASH_BACKOFF = 10.0  # Longer than the grace period, so that the peers start without a crashing member.
_RETRY_INTERVAL = 1.0
_COPY_START_TIMEOUT = 120.0
_MIN_FREE_BYTES = 160 << 20  # etcd preallocates two log files of 64 MB.

logger = structlog.get_logger(__name__)


class EtcdMember:
    """Add `routes` to the node's file service, then call `run`."""

    def __init__(self, config: Config, etcd: EtcdClient) -> None:
        if config.node.address not in config.cluster.storage_nodes:
            raise InvalidInputError(f"cluster.storage_nodes does not list this node's address {config.node.address}")
        self._config = config
        self._roster = EtcdRoster(config, etcd)
        self._disk = EtcdDisk(get_etcd_directory(config))
        self._is_running = False
        self._crashed_at: float | None = None
        self.routes = [web.get(STATE_PATH, self._serve_state)]
        self._supervisor = EtcdSupervisor(config, self._roster, self._disk)
        self.is_ready = self._supervisor.is_ready

    async def run(self) -> None:
        await asyncio.to_thread(self._supervisor.find_executable)
        while True:
            create_directory(self._disk.directory)
            self._disk.directory.chmod(0o700)
            check_etcd_ports(self._config)
            mode = await self._wait_for_admission()
            self._is_running, self._crashed_at = True, None
            try:
                await self._supervisor.run_member(mode)
            except* CorruptFileError as errors:
                self._crashed_at = None if self._is_disk_full() else time.monotonic()  # A full disk isn't corrupt.
                logger.error("etcd failed", cause=str(errors.exceptions[0]))
            except* KilledError:
                logger.warning("etcd was killed")
            self._is_running = False

    async def _wait_for_admission(self) -> StartMode:
        """Return once the member can start without endangering committed data."""
        started_at, logged_reason = time.monotonic(), None
        async with create_peer_session(self._config, _STATE_TIMEOUT) as session:
            while True:
                waited_seconds = time.monotonic() - started_at
                try:
                    return await self._prepare_start(await self._collect_states(session))
                except (UnavailableError, OSError) as error:
                    if str(error) != logged_reason and waited_seconds > 2:
                        logger.warning("etcd is waiting to start", reason=(logged_reason := str(error)))
                await asyncio.sleep(_POLL_INTERVAL if waited_seconds < 15 else _RETRY_INTERVAL)

    async def _prepare_start(self, states: dict[str, MemberState]) -> StartMode:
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
        running_count = sum(state.is_running for state in states.values())
        if running_count >= cluster.majority and await self._roster.commit_barrier():
            return await self._join_quorum(own_state.has_log and not own_state.is_joining)
        if reason := get_wait_reason(cluster, config.node.address, states):
            raise UnavailableError(reason)
        return StartMode()

    async def _join_quorum(self, is_disk_usable: bool) -> StartMode:
        if is_disk_usable:
            return StartMode(serves_clients=False)
        await self._roster.remove_own_member()
        logger.warning("etcd's disk is old, empty, corrupt or diverged: rejoining as a learner")
        await asyncio.to_thread(self._disk.reset_for_joining)
        return StartMode(member_addresses=await self._roster.add_own_learner())

    async def _collect_states(self, session: aiohttp.ClientSession) -> dict[str, MemberState]:
        states = {self._config.node.address: await self._read_state()}

        async def request_state(address: str) -> None:
            with contextlib.suppress(aiohttp.ClientError, OSError, msgspec.DecodeError):
                async with session.get(f"http://{address}{STATE_PATH}") as response:
                    states[address] = msgspec.json.decode(await response.read(), type=MemberState)

        await asyncio.gather(*map(request_state, set(self._config.cluster.storage_nodes) - set(states)))
        return states

    async def _read_state(self) -> MemberState:
        mark = self._disk.mark
        position = await asyncio.to_thread(read_log_position, self._disk.directory)
        return MemberState(
            position,
            self._is_running,
            mark.is_joining,
            has_crashed=self._crashed_at is not None and time.monotonic() < self._crashed_at + _CRASH_BACKOFF,
            needs_space=not self._is_running and self._is_disk_full(),
        )

    def _is_disk_full(self) -> bool:
        create_directory(self._disk.directory)
        return shutil.disk_usage(self._disk.directory).free < _MIN_FREE_BYTES

    async def _serve_state(self, _: web.Request) -> web.Response:
        return web.json_response(body=msgspec.json.encode(await self._read_state()))
