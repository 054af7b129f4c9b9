"""The storage nodes' exchange of their states, which needs no quorum and spreads the newest voter record."""

import asyncio
import contextlib
import math
from typing import Self

import aiohttp
import msgspec
from aiohttp import web

from coengage.config import Config
from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.core.identity import process_membership
from coengage.migrations.storage_directory import Fork, read_forks
from coengage.roles.storage.admission import MemberState, Observation
from coengage.roles.storage.etcd_disk import EtcdDisk
from coengage.roles.storage.etcd_wal import LogPosition, read_log_position
from coengage.roles.storage.voters import VoterRecord
from coengage.transport.peer_session import create_peer_session

STATE_PATH = "/etcd/state"
EXCLUSION_TIMEOUT = 10.0

_REQUEST_TIMEOUT = 1.0
_UNLISTED_INDEX = -1  # Of a node that the record has never listed.
_CRASH_BACKOFF = 10.0  # For this long, the peers start without a member that has crashed.


class _StateRequest(msgspec.Struct):
    sender_address: str
    record: VoterRecord
    needs_position: bool  # Reading the position scans etcd's last log file, of up to 64 MB.


class PeerReport(msgspec.Struct, frozen=True):
    name: str
    state: MemberState
    absent_indexes: frozenset[int]  # The nodes that have not answered this node for EXCLUSION_TIMEOUT.
    forks: frozenset[Fork] | None
    bootstrap_token: str
    is_unconfirmed_copy: bool
    is_disputed: bool
    has_damaged_revision: bool
    node_names: dict[int, str]  # By index. An empty node has never heard from an absent one.


def find_diverged_nodes(reports: dict[int, PeerReport]) -> set[int]:
    """Return the nodes whose members may have other revisions, and so another voter record, than the intact ones."""
    return {index for index, report in reports.items() if report.has_damaged_revision or report.is_unconfirmed_copy}


class StoragePeers:
    def __init__(self, config: Config, disk: EtcdDisk) -> None:
        self._config, self._disk = config, disk
        self._session = create_peer_session(config, _REQUEST_TIMEOUT)
        self._initial_recovery_count = disk.record.recovery_count
        self._failure_times: dict[str, float] = {}  # When each silent peer's first unanswered request was sent.
        self.route = web.post(STATE_PATH, self._serve_report)
        self.is_running = False
        self.is_disputed = False  # The last comparison of the databases could not tell which one is intact.
        self.crash_time = -math.inf
        self.lacks_own_removal = False
        self.last_reports: dict[int, PeerReport] = {}  # The last result of `collect_reports`.

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._session.close()

    @property
    def addresses(self) -> tuple[str, ...]:
        return self._disk.addresses

    @property
    def own_index(self) -> int:
        index = self._disk.find_index(self._config.node.address)
        return _UNLISTED_INDEX if index is None else index

    async def request_report(self, address: str, *, needs_position: bool = False) -> PeerReport | None:
        body = msgspec.json.encode(_StateRequest(self._config.node.address, self._disk.record, needs_position))
        self._failure_times.setdefault(address, read_clock())
        with contextlib.suppress(aiohttp.ClientError, OSError, msgspec.DecodeError):
            async with self._session.post(f"http://{address}{STATE_PATH}", data=body) as response:
                report = msgspec.json.decode(await response.read(), type=PeerReport)
            self._failure_times.pop(address, None)
            return report
        return None

    async def collect_reports(self, *, needs_position: bool = False) -> dict[int, PeerReport]:
        """Return the reports of this node and of the peers that answer, by node index."""
        # Another request may tell this process of a newer set than its record has.
        addresses = list({*self._list_peers(), *self._config.cluster.storage_nodes} - {self._config.node.address})
        results = await asyncio.gather(
            *(self.request_report(node, needs_position=needs_position) for node in addresses)
        )
        for report in filter(None, results):
            self._disk.adopt_record(report.state.record)
        own_report, peers = await self._create_report(needs_position), self._list_peers()
        reports = {
            peers[node]: report for node, report in zip(addresses, results, strict=True) if report and node in peers
        }
        reports[self.own_index] = own_report
        if self.own_index != _UNLISTED_INDEX:  # Otherwise the configured list may have other indexes than the record.
            known_names = {index: name for report in reports.values() for index, name in report.node_names.items()}
            current_names = {index: report.name for index, report in reports.items()}
            self._disk.set_node_names(known_names | self._disk.node_names | current_names)
        self.last_reports = reports
        return reports

    def _list_peers(self) -> dict[str, int]:
        """Return the indexes of the set's nodes, and of those that join or leave it, by address."""
        record, indexes = self._disk.record, self._disk.set_indexes
        return {
            node: index for index, node in enumerate(self.addresses) if index in indexes or record.is_changing(index)
        }

    def get_absent_indexes(self, timeout: float) -> frozenset[int]:
        now, times = read_clock(), self._failure_times
        return frozenset(
            index for node, index in self._list_peers().items() if now - times.get(node, math.inf) >= timeout
        )

    def create_observation(self, reports: dict[int, PeerReport]) -> Observation:
        states = {index: report.state for index, report in reports.items()}
        states[self.own_index] = msgspec.structs.replace(states[self.own_index], record=self._get_record())
        return Observation(len(self.addresses), self.own_index, states)

    def _get_record(self) -> VoterRecord:
        if (record := self._disk.record).recovery_count > self._initial_recovery_count:
            process_membership.is_restart_requested.set()
            raise UnavailableError("this node restarts after `coengage recover`")
        return record

    async def _create_report(self, needs_position: bool) -> PeerReport:
        directory = self._disk.directory
        is_joining, is_damaged = self._disk.is_joining, bool(self._disk.damage) and not self.is_running
        # A restored log moves from the first directory to the second, so reads in this order can't miss it.
        discarded_log = await asyncio.to_thread(self._disk.read_discarded_log) if needs_position else None
        position = await asyncio.to_thread(read_log_position, directory) if needs_position else LogPosition()
        state = MemberState(
            self._get_record(),
            position,
            self.is_running,
            has_crashed=read_clock() < self.crash_time + _CRASH_BACKOFF or is_damaged,
            needs_space=not self.is_running and self._disk.is_full(),
            is_joining=is_joining and not position.entry_index,
            discarded_log=discarded_log,
            lacks_own_removal=self.lacks_own_removal,
        )
        return PeerReport(
            self._config.node.name,
            state,
            self.get_absent_indexes(EXCLUSION_TIMEOUT),
            read_forks(directory),
            self._disk.bootstrap_token,
            self._disk.is_unconfirmed_copy(),
            self.is_disputed,
            self._disk.has_damaged_revision(),
            self._disk.node_names,
        )

    async def _serve_report(self, http_request: web.Request) -> web.Response:
        request = msgspec.json.decode(await http_request.read(), type=_StateRequest)
        self._failure_times.pop(request.sender_address, None)
        with contextlib.suppress(OSError):  # A node with a full disk still reports its log.
            self._disk.adopt_record(request.record)
        return web.json_response(body=msgspec.json.encode(await self._create_report(request.needs_position)))
