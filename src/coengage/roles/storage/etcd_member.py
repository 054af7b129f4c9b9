"""Executes the decisions of admission.py: starts a storage node's etcd member whenever that is safe."""

import asyncio
import contextlib
import datetime
import errno
import math
import random
import secrets
from collections.abc import Sequence
from typing import NoReturn

import structlog

from coengage.config import Config
from coengage.core.clock import read_clock
from coengage.core.errors import CoengageError, CorruptFileError, UnavailableError
from coengage.core.files import create_directory
from coengage.core.identity import process_membership
from coengage.core.tasks import run_isolated, wait_for_event
from coengage.etcd.client import EtcdClient
from coengage.migrations import storage_directory as migration
from coengage.roles.storage.admission import Action, Decision, Observation, decide_action, plan_recovery
from coengage.roles.storage.etcd_admin import EtcdAdmin
from coengage.roles.storage.etcd_binary import select_member_etcd
from coengage.roles.storage.etcd_disk import EtcdDisk
from coengage.roles.storage.etcd_process import MemberStoppedError, StartMode, check_etcd_ports
from coengage.roles.storage.etcd_supervisor import EtcdSupervisor
from coengage.roles.storage.etcd_verification import SNAPSHOT_DAMAGE
from coengage.roles.storage.etcd_wal import postpone_removal, read_member_id, read_own_removal
from coengage.roles.storage.peers import PeerReport, StoragePeers, find_diverged_nodes
from coengage.roles.storage.recovery import check_recovery, read_recovery_time
from coengage.roles.storage.segment_repair import SegmentRepairer
from coengage.roles.storage.voters import VoterRecord
from coengage.transport.files.client import FileClient

_POLL_INTERVAL, _SLOW_POLL_INTERVAL, _SLOW_POLL_DELAY = 0.1, 0.5, 15.0
_LOG_DELAY = 2.0
_START_RETRY_DELAY = 1.0
_SOLE_START_DELAY = 1.5  # If the disk is older than an addition, the added nodes' requests show that meanwhile.
_OUTAGE_TIMEOUT = 1.0  # A running member names the peers that have been silent for this long.

logger = structlog.get_logger(__name__)


class EtcdMember:
    def __init__(
        self, config: Config, disk: EtcdDisk, peers: StoragePeers, admin: EtcdAdmin, repairer: SegmentRepairer
    ) -> None:
        self._config, self._disk, self._peers, self._admin, self._repairer = config, disk, peers, admin, repairer
        self._was_outside = False  # At the last observation.
        self._readmission: VoterRecord | None = None
        self.supervisor = EtcdSupervisor(config, disk, peers, admin)
        self.wait_reason: str | None = None  # Why the member is stopped, if it waits for other nodes.
        # Equals `wait_reason` if the nodes that it names keep the cluster from a quorum.
        self._outage_reason: str | None = None

    @property
    def _own_index(self) -> int:
        return self._peers.own_index

    async def run(self) -> NoReturn:
        if (
            (change := self._disk.record.change)
            and change.stage == "copying"
            and change.joining_index == self._own_index
        ):
            await self._repairer.copy_backlog()
        is_sole = len(self._disk.set_indexes) == 1 and self._disk.database_path.exists()
        if is_sole and not self._config.cluster.etcd_socket_directory:
            await asyncio.sleep(_SOLE_START_DELAY)
        self._disk.confirm_moved_database()
        if migration.was_learner(self._disk.directory):
            self._discard_member(is_intact=False)
        while True:
            create_directory(self._disk.directory)
            self._disk.directory.chmod(0o700)
            check_etcd_ports(self._config)
            mode = await self._wait_for_admission()
            self._peers.is_running, self._peers.crash_time = True, -math.inf
            self._peers.lacks_own_removal = False
            self._readmission, executable = None, await select_member_etcd(self._config)
            retry_delay = 0.0
            try:
                await asyncio.to_thread(migration.restore_database_file, self._disk.directory)
                await self._postpone_removal()  # etcd doesn't exit at a removal that its snapshot includes.
                await run_isolated(self.supervisor.run_member(executable, mode))
            except (CorruptFileError, OSError) as error:
                if (isinstance(error, OSError) and error.errno != errno.EIO) or self._disk.is_full():
                    self.wait_reason = self._outage_reason = f"etcd cannot run on {self._config.node.name}: {error}"
                    retry_delay = _START_RETRY_DELAY
                else:
                    await self._record_failure()
                logger.error("etcd failed", cause=str(error))
            except MemberStoppedError as error:
                logger.warning("etcd was stopped", cause=str(error))
            self._peers.is_running = False
            self._repairer.request_catch_up()
            await asyncio.sleep(retry_delay)

    async def _record_failure(self) -> None:
        """Report a crash, unless the member exited at its own removal. The others may then need its log."""
        if await self._postpone_removal(has_failed=True):
            logger.warning("etcd exited at its own removal: it restarts only if the quorum needs its log")
        else:
            self._peers.crash_time = read_clock()

    async def _postpone_removal(self, *, has_failed: bool = False) -> bool:
        """Return whether the stopped member's commit index was lowered."""
        if self._disk.record.is_removing(self._own_index) and not self._disk.damage:
            with contextlib.suppress(OSError):
                removal = await asyncio.to_thread(read_own_removal, self._disk.directory)
                if removal is not None and await asyncio.to_thread(postpone_removal, self._disk.directory, removal):
                    return True
                if has_failed:
                    self._peers.lacks_own_removal = removal is None
        return False

    def is_voter(self) -> bool:
        return self._disk.is_voter(self._config.node.address)

    def describe_outage(self) -> str | None:
        """Return the nodes without which the cluster has no quorum, and why."""
        absent_indexes = self._peers.get_absent_indexes(_OUTAGE_TIMEOUT) & self._disk.set_indexes
        answering_count = len(self._config.cluster.storage_nodes) - len(absent_indexes)
        if self._peers.is_running and answering_count < self._config.cluster.majority:
            return self._describe_wait(Decision(Action.WAIT, "waiting for {nodes}", absent_indexes))
        if damage := self.supervisor.damage:
            return f"{self._config.node.name} doesn't count: {damage}"
        return self._outage_reason

    async def give_up_nodes(self, names: Sequence[str]) -> None:
        """Let the answering nodes continue without those with `names`, which may also be addresses."""
        observation = self._peers.create_observation(await self._peers.collect_reports(needs_position=True))
        indexes = [self._disk.find_node(name) for name in names]
        node_names = [self._disk.get_node_name(index) for index in range(len(self._disk.addresses))]
        observation = observation._replace(has_quorum=await self._admin.commit_barrier())
        check_recovery(observation, indexes, node_names)
        async with FileClient(self._config) as files:  # `prepare_recovery` needs the time, and can't report an error.
            await read_recovery_time(self._config, files)
        if (record := plan_recovery(observation)) is None:
            raise UnavailableError("the storage nodes are still exchanging their states")
        logger.warning("an operator gave up storage nodes", names=names)
        self._disk.adopt_record(record)

    async def _wait_for_admission(self) -> StartMode:
        """Return once the member can start without endangering committed data."""
        start_time, logged_reason = read_clock(), None
        while True:
            try:
                if mode := await self._take_step():
                    return mode
            except (UnavailableError, OSError) as error:
                self.wait_reason = str(error)
            if self.wait_reason:
                waited_seconds = read_clock() - start_time
                if self.wait_reason != logged_reason and waited_seconds > _LOG_DELAY:
                    logger.warning("etcd is waiting to start", reason=(logged_reason := self.wait_reason))
                await asyncio.sleep(_POLL_INTERVAL if waited_seconds < _SLOW_POLL_DELAY else _SLOW_POLL_INTERVAL)

    async def _take_step(self) -> StartMode | None:
        if self._disk.damage:
            self._discard_member(is_intact=self._disk.damage.endswith(SNAPSHOT_DAMAGE))
        was_running, is_starting = self._peers.is_running, False
        try:
            reports = await self._peers.collect_reports(needs_position=True)
            observation = await self._observe_cluster(reports)
            decision = decide_action(observation)
            is_starting = decision.action in (Action.START, Action.ADD_SELF)
        finally:
            self._peers.is_running = is_starting
        if observation.record.is_uncommitted_recovery and not reports[self._own_index].state.position.entry_index:
            self._disk.set_joining(True)  # The operator has given up whatever this node had.
        self.wait_reason = self._describe_wait(decision) if decision.action is Action.WAIT else None
        self._outage_reason = self.wait_reason if decision.node_indexes and not observation.has_quorum else None
        match decision.action:
            case Action.CREATE_CLUSTER:
                return self._prepare_new_cluster(reports)
            case Action.START if was_running:
                return await self._prepare_start(observation)
            case Action.ADD_SELF if was_running:
                return await self._add_own_member(observation)
            case Action.SWITCH_SET:
                await select_member_etcd(self._config)  # Any download or error precedes the switch.
                await self._admin.start_switch(self._choose_running_peer(observation), observation.record)
            case Action.EXCLUDE_SELF:
                await self._admin.advance_exclusions(self._choose_running_peer(observation), [self._own_index])
            case Action.DISCARD_LOG:
                self._discard_member(is_intact=True)
            case Action.RESTORE_LOG:
                logger.warning("no storage node has a usable etcd log: continuing from this node's discarded one")
                self._disk.restore_discarded_member()
                self._peers.crash_time = -math.inf
            case Action.REPEAT_RECOVERY:
                self._disk.adopt_record(plan_recovery(observation) or observation.record)
            case Action.COPY_SEGMENTS:
                await wait_for_event(self._repairer.has_caught_up, _LOG_DELAY)
            case Action.READMIT_SELF:
                self._disk.set_joining(True)
                self._readmission = await self._admin.readmit_self(self._choose_running_peer(observation))
                logger.info("this storage node has copied the log, and is readmitted")
        return None

    async def _observe_cluster(self, reports: dict[int, PeerReport]) -> Observation:
        _check_forks(reports)
        observation = self._peers.create_observation(reports)
        has_quorum = len(observation.running_indexes) >= observation.majority and await self._admin.commit_barrier()
        if self._own_index not in reports:
            raise UnavailableError("the storage set has changed")
        if self._was_outside and self._own_index in self._disk.record.excluded:  # Until now, it got no uploads.
            self._repairer.request_catch_up()
        self._was_outside = self._own_index in self._disk.record.outside
        # During a dispute, no member serves the catalog. A member with its own log starts anyway, and decides it.
        can_end_dispute = reports[self._own_index].state.has_log and any(
            report.is_disputed for report in reports.values()
        )
        return self._peers.create_observation(reports)._replace(
            has_quorum=has_quorum,
            has_segments=self._repairer.has_caught_up.is_set() or can_end_dispute,
            readmission=self._readmission,
        )

    def _describe_wait(self, decision: Decision) -> str:
        indexes, addresses = sorted(decision.node_indexes), self._disk.addresses
        names = [self._disk.get_node_name(index) for index in indexes]
        labels = [
            name if name in addresses else f"{name} ({addresses[index]})"
            for index, name in zip(indexes, names, strict=True)
        ]
        reason = decision.reason.format(nodes=" and ".join(labels) or "the other storage nodes")
        if decision.is_recoverable:
            options = " ".join(f"--without {name}" for name in names)
            return f"{reason}; `coengage recover {options}` gives those writes up"
        return reason

    def _prepare_new_cluster(self, reports: dict[int, PeerReport]) -> StartMode | None:
        """Return None until all nodes have saved the same random token, which the first node creates."""
        bootstrap_until = self._config.cluster.bootstrap_until
        if bootstrap_until is None or datetime.datetime.now(datetime.UTC) > bootstrap_until:
            raise CoengageError(
                "all storage nodes are empty: restore their data directories, or create a new cluster "
                "(a new directory for `coengage up`, else a future cluster.bootstrap_until)"
            )
        tokens = [report.bootstrap_token for _, report in sorted(reports.items())]
        if len(set(tokens)) == 1 and tokens[0]:
            return StartMode(is_new_cluster=True, bootstrap_token=tokens[0])
        if token := next(filter(None, tokens), "" if self._own_index else secrets.token_hex(16)):
            self._disk.save_bootstrap_token(token)
        self.wait_reason = "the storage nodes agree on the ID of the new cluster"
        return None

    async def _add_own_member(self, observation: Observation) -> StartMode | None:
        self._disk.set_joining(True)
        if not await self._admin.advance_exclusions(self._choose_running_peer(observation), []):
            return None
        addresses = [self._disk.addresses[index] for index in observation.node_indexes | {self._own_index}]
        # With one other member, the restart after a verification would end the quorum again.
        serves_clients = len(addresses) == 2 and not process_membership.original_id
        return StartMode(member_addresses=addresses, serves_clients=serves_clients)

    async def _prepare_start(self, observation: Observation) -> StartMode | None:
        record, indexes = observation.record, set(self._disk.set_indexes)
        if not observation.states[self._own_index].has_log:
            self._discard_member(is_intact=False)
            # An empty member must list exactly the current members. Without a quorum, only an attempt shows whether
            # the member that is being replaced or added is among them.
            if record.removal and random.random() < 0.5:
                indexes.discard(record.removal.node_index)
            if (change := record.switching_change) and change.leaving_index not in indexes and random.random() < 0.5:
                indexes |= {change.joining_index} if change.joining_index is not None else set()
        elif observation.has_quorum:
            peer = self._choose_running_peer(observation)
            await self._admin.read_record(peer)
            own_member = (await self._admin.list_members(peer)).get(self._own_index)
            if own_member is None or own_member.member_id != read_member_id(self._disk.directory):
                logger.warning("etcd's log belongs to another member, or to one that was replaced")
                self._peers.crash_time = read_clock()
                return None
        addresses = [self._disk.addresses[index] for index in sorted(indexes | {self._own_index})]
        return StartMode(member_addresses=addresses, serves_clients=False)

    def _discard_member(self, *, is_intact: bool) -> None:
        self._disk.discard_member(is_intact=is_intact)
        migration.remove_obsolete_files(self._disk.directory)

    def _choose_running_peer(self, observation: Observation) -> EtcdClient:
        clients = self._admin.get_member_clients()
        if not (indexes := observation.running_indexes & clients.keys()):
            raise UnavailableError("the storage set has changed")
        intact_indexes = indexes - find_diverged_nodes(self._peers.last_reports)
        return clients[random.choice(list(intact_indexes or indexes))]


def _check_forks(reports: dict[int, PeerReport]) -> None:
    logs = {
        index: (report.state.position, report.forks) for index, report in reports.items() if report.forks is not None
    }
    migration.check_forks(logs, {index: report.name for index, report in reports.items()})
