"""Executes the changes of the voter record and of etcd's members that voters.py plans."""

import asyncio
import contextlib
from collections.abc import Collection, Sequence
from typing import Self

import msgspec
import structlog

from coengage.config import Config
from coengage.core.errors import UnavailableError
from coengage.core.identity import process_membership
from coengage.etcd.client import Compare, Delete, EtcdClient, Operation, Put, Range, RangeResult
from coengage.roles.storage.admission import can_remove_member, can_stop_during_removal
from coengage.roles.storage.etcd_disk import EtcdDisk
from coengage.roles.storage.etcd_process import get_peer_url
from coengage.roles.storage.etcd_wal import LogPosition
from coengage.roles.storage.peers import StoragePeers, find_diverged_nodes
from coengage.roles.storage.recovery import prepare_recovery
from coengage.roles.storage.voters import AddMember, Member, VoterRecord, plan_exclusion_step, plan_readmission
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
        addresses = config.cluster.storage_nodes
        self._peer_urls = [get_peer_url(config, address) for address in addresses]
        self._etcd = EtcdClient(config, addresses, ETCD_CHECK_PORT_OFFSET)
        self.member_clients = [EtcdClient(config, [address], ETCD_CHECK_PORT_OFFSET) for address in addresses]

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        for client in (self._etcd, *self.member_clients):
            await client.close()

    async def commit_barrier(self) -> bool:
        """Commit an entry. If the own member is stopped, success proves that a majority has all data without it."""
        try:
            result = await self._etcd.txn([], [_BARRIER, Range(VOTERS_KEY)], idempotent=True, timeout=_TIMEOUT)
        except UnavailableError:
            return False
        self._adopt_record(result.ranges[0])
        return True

    async def read_record(self, etcd: EtcdClient) -> tuple[VoterRecord, int]:
        """Return the committed record, and its mod_revision."""
        return self._adopt_record(await etcd.range(VOTERS_KEY, timeout=_TIMEOUT))

    async def list_members(self, etcd: EtcdClient) -> dict[int, Member]:
        """Return the members by node index. The list is as new as the last linearizable read through `etcd`."""
        members = [
            Member(self._peer_urls.index(member["peerURLs"][0]), int(member["ID"]), "name" in member)
            for member in (await etcd.call("cluster/member/list", {}, timeout=_TIMEOUT))["members"]
            if member["peerURLs"][0] in self._peer_urls
        ]
        return {member.node_index: member for member in members}

    async def advance_exclusions(self, etcd: EtcdClient, requested_indexes: Collection[int]) -> None:
        """Finish any recovery and exclusion, and exclude `requested_indexes`. `etcd` is the client of one member."""
        while True:
            record, mod_revision = await self.read_record(etcd)
            if (recovery_count := self._disk.record.recovery_count - record.recovery_count) > 0:
                recovery = self._disk.record.create_successor(removal=None)
                writes = await prepare_recovery(self._config, etcd, recovery.abandoned, recovery_count)
                await self._replace_record(etcd, mod_revision, recovery, writes)
                continue
            members, status = await self.list_members(etcd), await etcd.call("maintenance/status", {}, timeout=_TIMEOUT)
            position = LogPosition(int(status["raftTerm"]), int(status["raftIndex"]))
            step = plan_exclusion_step(
                record, members, position, len(self._peer_urls), self._peers.own_index, requested_indexes
            )
            if step is None:
                return
            if isinstance(step, VoterRecord):
                await self._replace_record(etcd, mod_revision, step)
                for index in step.excluded - record.excluded:
                    logger.warning("excluded a storage node from the quorum", excluded=self._disk.get_node_name(index))
            elif isinstance(step, AddMember):
                await etcd.call("cluster/member/add", {"peerURLs": [self._peer_urls[step.node_index]]}, "write")
            else:
                observation = self._peers.create_observation(await self._peers.collect_reports(needs_position=True))
                if not can_remove_member(record, position, observation.states, observation.majority):
                    raise UnavailableError("the replacement of an etcd member needs a majority of the other members")
                await etcd.call("cluster/member/remove", {"ID": str(step.member_id)}, "write")

    async def readmit_self(self, etcd: EtcdClient) -> VoterRecord:
        record, mod_revision = await self.read_record(etcd)
        return await self._replace_record(etcd, mod_revision, plan_readmission(record, self._peers.own_index))

    async def transfer_leadership(self) -> None:
        """If the own, diverged member leads, let an intact one lead: a new member copies the leader's database."""
        own_member, reports = self.member_clients[self._peers.own_index], self._peers.last_reports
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
                peers = set(self.member_clients) - {self.member_clients[self._peers.own_index]}
                if sum(await asyncio.gather(*map(is_voting, peers))) >= self._config.cluster.majority:
                    return True
                reports = await self._peers.collect_reports(needs_position=True)
                return can_stop_during_removal(self._peers.create_observation(reports))
        return False

    def _adopt_record(self, result: RangeResult) -> tuple[VoterRecord, int]:
        if not result.items:
            return VoterRecord(), 0
        record = msgspec.json.decode(result.items[0].value, type=VoterRecord)
        self._disk.adopt_record(record)
        return record, result.items[0].mod_revision

    async def _replace_record(
        self, etcd: EtcdClient, mod_revision: int, record: VoterRecord, writes: Sequence[Operation] = ()
    ) -> VoterRecord:
        record = msgspec.structs.replace(record, cluster_id=process_membership.identity.cluster_id or record.cluster_id)
        is_unchanged = Compare(VOTERS_KEY, "mod_revision", "==", mod_revision)
        put = Put(VOTERS_KEY, msgspec.json.encode(record))
        if not (await etcd.txn([is_unchanged], [put, *writes])).succeeded:
            raise UnavailableError("another storage node has changed the voter record")
        self._disk.adopt_record(record)
        return record
