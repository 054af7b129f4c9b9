"""Executes the changes of the voter record and of etcd's members that voters.py plans."""

import asyncio
import contextlib
import time
from collections.abc import Collection, Iterable, Sequence
from typing import Self

import msgspec
import structlog

from coengage.config import Config
from coengage.core.errors import UnavailableError
from coengage.core.identity import process_membership
from coengage.etcd.client import Compare, Delete, EtcdClient, Operation, Put, Range, RangeResult
from coengage.etcd.cluster_record import STORAGE_SET_KEY
from coengage.etcd.membership import NodeInfo, encode_departure
from coengage.etcd.messages import Message
from coengage.roles.storage.admission import can_remove_member, can_stop_during_removal
from coengage.roles.storage.etcd_disk import EtcdDisk
from coengage.roles.storage.etcd_peer_port import close_entry_stream
from coengage.roles.storage.etcd_process import get_peer_url
from coengage.roles.storage.etcd_wal import LogPosition
from coengage.roles.storage.peers import StoragePeers, find_diverged_nodes
from coengage.roles.storage.recovery import prepare_recovery
from coengage.roles.storage.voters import (
    AddMember,
    Member,
    VoterRecord,
    plan_exclusion_step,
    plan_readmission,
    plan_recovery_commit,
    plan_switch,
)
from coengage.transport.addresses import ETCD_CHECK_PORT_OFFSET

VOTERS_KEY = "/cluster/voters"

_BARRIER = Delete("/cluster/barrier")  # It goes through the Raft log, but changes no key.
_RESTART_LOCK_KEY, _RESTART_LOCK_TTL_SECONDS = "/cluster/restart-lock", 6
_TIMEOUT = 2.0

logger = structlog.get_logger(__name__)


class EtcdAdmin:
    """Its requests use the check ports, which are open before the members serve clients."""

    def __init__(self, config: Config, disk: EtcdDisk, peers: StoragePeers) -> None:
        self._config, self._disk, self._peers = config, disk, peers
        self._etcd = EtcdClient(config, config.cluster.storage_nodes, ETCD_CHECK_PORT_OFFSET)
        self.own_member = EtcdClient(config, [config.node.address], ETCD_CHECK_PORT_OFFSET)
        self._clients = {config.node.address: self.own_member}

    def get_member_clients(self) -> dict[int, EtcdClient]:
        """Return a client of the own member, and of each in the set, by node index."""
        addresses = {index: self._disk.addresses[index] for index in self._disk.set_indexes | {self._peers.own_index}}
        for address in set(addresses.values()) - self._clients.keys():
            self._clients[address] = EtcdClient(self._config, [address], ETCD_CHECK_PORT_OFFSET)
        return {index: self._clients[address] for index, address in addresses.items()}

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        for client in (self._etcd, *self._clients.values()):
            await client.close()

    async def commit_barrier(self) -> bool:
        """Commit an entry. If the own member is stopped, success proves that a majority has all data without it."""
        try:
            result = await self._etcd.txn([], [_BARRIER, Range(VOTERS_KEY)], idempotent=True, timeout=_TIMEOUT)
        except UnavailableError:
            return False
        self.adopt_record(result.ranges[0])
        return True

    async def read_record(self, etcd: EtcdClient) -> tuple[VoterRecord, int]:
        """Return the committed record, and its mod_revision."""
        return self.adopt_record(await etcd.range(VOTERS_KEY, timeout=_TIMEOUT))

    async def list_members(self, etcd: EtcdClient) -> dict[int, Member]:
        """Return the members by node index. The list is as new as the last linearizable read through `etcd`."""
        indexes = {get_peer_url(self._config, address): index for index, address in enumerate(self._disk.addresses)}
        members = [
            Member(indexes[member["peerURLs"][0]], int(member["ID"]), "name" in member)
            for member in (await etcd.call("cluster/member/list", {}, timeout=_TIMEOUT))["members"]
            if member["peerURLs"][0] in indexes
        ]
        return {member.node_index: member for member in members}

    async def advance_exclusions(self, etcd: EtcdClient, requested_indexes: Collection[int]) -> bool:
        """Finish any recovery, exclusion and switch, and exclude `requested_indexes`. `etcd` is one member's client.

        Return True as soon as this has added an own member that enlarges the quorum, which may then need it.
        """
        while True:
            record, mod_revision = await self.read_record(etcd)
            if (recovery_count := self._disk.record.recovery_count - record.recovery_count) > 0:
                recovery = plan_recovery_commit(
                    self._disk.record, await self.list_members(etcd), len(self._disk.addresses)
                )
                addresses = [self._disk.addresses[index] for index in self._disk.set_indexes - recovery.abandoned]
                writes = await prepare_recovery(self._config, etcd, addresses, recovery_count)
                if recovery.set_version > (0, 0):  # Processes may know a later set, which the recovery has given up.
                    recovery = msgspec.structs.replace(recovery, set_version=recovery.version)
                    writes += self._encode_set(recovery)
                await self.replace_record(etcd, mod_revision, recovery, writes)
                continue
            members = await self.list_members(etcd)
            # A log that has this barrier has applied `members`.
            result = await etcd.txn([], [_BARRIER, Range(VOTERS_KEY)], idempotent=True, timeout=_TIMEOUT)
            if self.adopt_record(result.ranges[0])[1] != mod_revision:
                continue
            status = await etcd.call("maintenance/status", {}, timeout=_TIMEOUT)
            position = LogPosition(int(status["raftTerm"]), int(status["raftIndex"]))
            step = plan_exclusion_step(
                record, members, position, len(self._disk.addresses), self._peers.own_index, requested_indexes
            )
            if step is None:
                return False
            if isinstance(step, VoterRecord):
                if step.removal and step.removal.node_index in self._peers.get_absent_indexes(_TIMEOUT):
                    await self._close_entry_stream(step.removal, members.values(), status)
                writes = self._encode_set(step) if step.set_version != record.set_version else []
                await self.replace_record(etcd, mod_revision, step, writes)
                for index in step.excluded - record.excluded - record.outside:
                    logger.warning("excluded a storage node from the quorum", excluded=self._disk.get_node_name(index))
            elif isinstance(step, AddMember):
                if await self._add_member(etcd, record, step.node_index):
                    return True
            else:
                observation = self._peers.create_observation(await self._peers.collect_reports(needs_position=True))
                if record.removal and not can_remove_member(
                    record, position, observation.states, observation.removal_majority
                ):
                    raise UnavailableError("the replacement of an etcd member needs a majority of the other members")
                await etcd.call("cluster/member/remove", {"ID": str(step.member_id)}, "write")

    async def _close_entry_stream(self, silent_member: Member, members: Iterable[Member], status: Message) -> None:
        for member in members:
            if str(member.member_id) == status.get("leader"):
                await close_entry_stream(
                    self._config, self._disk.addresses[member.node_index], status, silent_member.member_id
                )

    async def _add_member(self, etcd: EtcdClient, record: VoterRecord, index: int) -> bool:
        """Return whether the member is the own, and enlarges the quorum."""
        if self._disk.record.addresses and self._disk.record.version != record.version:
            return False  # The node may have left the set since.
        await etcd.call(
            "cluster/member/add", {"peerURLs": [get_peer_url(self._config, self._disk.addresses[index])]}, "write"
        )
        return index == self._peers.own_index and index in record.outside and self._peers.is_running

    def _encode_set(self, record: VoterRecord) -> list[Operation]:
        writes: list[Operation] = [Put(STORAGE_SET_KEY, msgspec.json.encode(self._disk.get_storage_set(record)))]
        if record.change and (index := record.change.leaving_index) is not None and index in record.outside:
            node = NodeInfo(self._disk.get_node_name(index), "storage", record.addresses[index], time.time())
            writes.append(encode_departure(node))
        return writes

    async def start_switch(self, etcd: EtcdClient, observed_record: VoterRecord) -> None:
        record, mod_revision = await self.read_record(etcd)
        if record.version == observed_record.version:
            await self.replace_record(etcd, mod_revision, plan_switch(record))

    async def readmit_self(self, etcd: EtcdClient) -> VoterRecord:
        record, mod_revision = await self.read_record(etcd)
        return await self.replace_record(etcd, mod_revision, plan_readmission(record, self._peers.own_index))

    async def transfer_leadership(self) -> None:
        """If the own, diverged member leads, let an intact one lead: a new member copies the leader's database."""
        own_member, reports = self.own_member, self._peers.last_reports
        with contextlib.suppress(UnavailableError):
            status = await own_member.call("maintenance/status", {}, timeout=_TIMEOUT)
            if status.get("leader") != status["header"]["member_id"]:
                return
            members = await self.list_members(own_member)
            for index in (reports.keys() & members.keys()) - find_diverged_nodes(reports) - {self._peers.own_index}:
                if reports[index].state.is_running and members[index].has_started:
                    request = {"targetID": str(members[index].member_id)}
                    await own_member.call("maintenance/transfer-leadership", request, "write", _TIMEOUT)
                    return

    async def acquire_restart_lock(self) -> bool:
        """Return whether the own member can stop: the others keep or regain a quorum, and none is about to stop."""

        async def is_voting(member: EtcdClient) -> bool:
            with contextlib.suppress(UnavailableError):
                return (await member.range(VOTERS_KEY, timeout=_TIMEOUT)).revision > 0
            return False

        is_free = Compare(_RESTART_LOCK_KEY, "version", "==", 0)
        with contextlib.suppress(UnavailableError):
            lease = await self._etcd.grant_lease(_RESTART_LOCK_TTL_SECONDS)
            if (await self._etcd.txn([is_free], [Put(_RESTART_LOCK_KEY, b"", lease)])).succeeded:
                peers = set(self.get_member_clients().values()) - {self.own_member}
                if sum(await asyncio.gather(*map(is_voting, peers))) >= self._config.cluster.majority:
                    return True
                reports = await self._peers.collect_reports(needs_position=True)
                return can_stop_during_removal(self._peers.create_observation(reports))
        return False

    def adopt_record(self, result: RangeResult) -> tuple[VoterRecord, int]:
        if not result.items:
            return VoterRecord(), 0
        record = msgspec.json.decode(result.items[0].value, type=VoterRecord)
        self._disk.adopt_record(record)
        return record, result.items[0].mod_revision

    async def replace_record(
        self, etcd: EtcdClient, mod_revision: int, record: VoterRecord, writes: Sequence[Operation] = ()
    ) -> VoterRecord:
        record = msgspec.structs.replace(record, cluster_id=process_membership.identity.cluster_id or record.cluster_id)
        is_unchanged = Compare(VOTERS_KEY, "mod_revision", "==", mod_revision)
        put = Put(VOTERS_KEY, msgspec.json.encode(record))
        if not (await etcd.txn([is_unchanged], [put, *writes])).succeeded:
            raise UnavailableError("another storage node has changed the voter record")
        self._disk.adopt_record(record)
        return record
