"""The start and the end of a change of the storage set. voters.py plans the switch between them."""

import asyncio
import contextlib
import time
from typing import NoReturn

import structlog

from coengage.config import Config
from coengage.config.storage_nodes import MAX_SET_SIZE, compute_majority, find_majority_host
from coengage.core.errors import InvalidInputError, UnavailableError
from coengage.etcd.client import Delete, EtcdClient, Operation
from coengage.etcd.membership import DEPARTED_NODES_PREFIX, KNOWN_NODES_PREFIX, NodeInfo, encode_departure, read_members
from coengage.log.maintenance.listing import list_segment_files
from coengage.log.metadata.catalog import read_catalog
from coengage.log.metadata.status import read_storage_health
from coengage.log.metadata.storage_set import CHANGE_PATH, POLL_INTERVAL, ChangeRequest, ChangeStatus
from coengage.roles.storage.admission import Observation, find_obstacle, is_settled
from coengage.roles.storage.etcd_admin import EtcdAdmin
from coengage.roles.storage.etcd_disk import EtcdDisk
from coengage.roles.storage.peers import StoragePeers
from coengage.roles.storage.voters import SetChange, plan_change
from coengage.transport.files.client import FileClient
from coengage.transport.long_requests import create_long_route

_CHECK_INTERVAL = 0.5
_HEALTH_TIMEOUT = 2.0

logger = structlog.get_logger(__name__)


class SetChanger:
    def __init__(
        self, config: Config, disk: EtcdDisk, peers: StoragePeers, admin: EtcdAdmin, etcd: EtcdClient, files: FileClient
    ) -> None:
        self._config, self._disk, self._peers = config, disk, peers
        self._admin, self._etcd, self._files = admin, etcd, files
        self.route = create_long_route(CHANGE_PATH, ChangeRequest, self._handle_request)

    async def run(self) -> NoReturn:
        """The first running node completes each change."""
        while True:
            await asyncio.sleep(_CHECK_INTERVAL)
            if (change := self._disk.record.change) and change.stage == "settling":
                await asyncio.sleep(POLL_INTERVAL)  # Every process learns this set before the next change.
                with contextlib.suppress(UnavailableError, OSError):
                    await self._complete_change(change)

    async def _complete_change(self, change: SetChange) -> None:
        observation, mod_revision = await self._observe_set()
        is_first = all(index > observation.own_index for index in observation.running_indexes)
        if not (is_first and observation.record.change == change and is_settled(observation)):
            return
        if await self._count_unsettled_segments():
            return
        writes: list[Operation] = []
        if change.joining_index is not None:  # From now on, erasure lists its files.
            writes.append(Delete(DEPARTED_NODES_PREFIX + self._disk.get_node_name(change.joining_index)))
        if change.leaving_index is not None:
            writes.append(Delete(KNOWN_NODES_PREFIX + self._disk.get_node_name(change.leaving_index)))
        record = observation.record.create_successor(change=None)
        await self._admin.replace_record(self._admin.own_member, mod_revision, record, writes)
        logger.info("the storage set has changed", storage_nodes=list(self._config.cluster.storage_nodes))

    async def _count_unsettled_segments(self) -> int:
        """Count the segments that no majority of the set has. A later commit has one, and so has a merge's output."""
        addresses, segments = tuple(self._config.cluster.storage_nodes), (await read_catalog(self._etcd)).segments
        listings = (await list_segment_files(self._files, addresses, len(segments))).values()
        names = {
            segment.name
            for segment in segments
            if sum(sizes.get(segment.name) == segment.size for sizes in listings) < compute_majority(len(addresses))
        }
        return sum(segment.name in names for segment in (await read_catalog(self._etcd)).segments) if names else 0

    async def _observe_set(self) -> tuple[Observation, int]:
        """Return an observation with the committed record, and that record's mod_revision."""
        record, mod_revision = await self._admin.read_record(self._admin.own_member)
        observation = self._peers.create_observation(await self._peers.collect_reports())
        if observation.record.version != record.version:
            raise UnavailableError("another storage node has changed the voter record")
        return observation, mod_revision

    async def _handle_request(self, request: ChangeRequest) -> ChangeStatus:
        try:
            pending_step = await self._advance_request(request)
        except InvalidInputError as refusal:
            return ChangeStatus(refusal=str(refusal))
        names = tuple(node.name for node in (await read_members(self._etcd)).departed if node.role == "storage")
        return ChangeStatus(tuple(self._config.cluster.storage_nodes), pending_step, names)

    async def _advance_request(self, request: ChangeRequest) -> str | None:
        """Start the change unless it has started. Return what it waits for, or None if it is complete."""
        if self._config.cluster.etcd_socket_directory:
            raise InvalidInputError(
                "the storage nodes of `coengage up` are fixed: restore a backup into a new directory"
            )
        observation, mod_revision = await self._observe_set()
        observation = await self._apply_health(observation)
        record, address, indexes = observation.record, request.joining_address, self._disk.set_indexes
        joining_index = self._disk.find_index(address) if address else None
        leaving_index = self._disk.find_node(request.leaving_name) if request.leaving_name else None
        if change := record.change:
            is_same = (change.joining_index, change.leaving_index) == (joining_index, leaving_index)
            if is_same and (address is None) == (joining_index is None):
                return self._describe_progress(change, observation)
            if address or change.stage != "copying" or leaving_index != change.joining_index:
                raise InvalidInputError(f"another change is in progress: repeat `{self._describe_command(change)}`")
            await self._admin.replace_record(self._admin.own_member, mod_revision, record.create_successor(change=None))
            return None
        if leaving_index not in indexes and (address is None or joining_index in indexes):
            is_up = address is None or joining_index in observation.voters
            return None if is_up else f"waiting until {address} is up"
        if joining_index in indexes:
            raise InvalidInputError(f"{address} is a storage node already")
        if leaving_index is not None and leaving_index not in indexes:
            raise InvalidInputError(f"{request.leaving_name} was removed already: use `coengage storage add {address}`")
        await self._check_new_set(observation, address, leaving_index)
        writes = [await self._check_joining_node(address)] if address else []
        record = plan_change(record, self._disk.addresses, address, leaving_index)
        await self._admin.replace_record(self._admin.own_member, mod_revision, record, writes)
        await self._peers.collect_reports()  # Spreads the new record.
        return "starting"

    async def _apply_health(self, observation: Observation) -> Observation:
        """Leave out the set's nodes whose copies don't count yet."""
        addresses = {index: self._disk.addresses[index] for index in self._disk.set_indexes}
        health = await read_storage_health(self._files, dict.fromkeys(addresses.values(), _HEALTH_TIMEOUT))
        indexes = {
            index for index, address in addresses.items() if (node := health[address]) is None or node.pending_step
        }
        if observation.own_index in indexes:
            raise UnavailableError("it is not up")
        return observation._replace(
            states={index: state for index, state in observation.states.items() if index not in indexes}
        )

    async def _check_new_set(self, observation: Observation, address: str | None, leaving_index: int | None) -> None:
        old_set = [self._disk.addresses[index] for index in self._disk.set_indexes]
        new_set = [self._disk.addresses[index] for index in self._disk.set_indexes - {leaving_index}]
        new_set += filter(None, [address])
        if not 1 <= len(new_set) <= MAX_SET_SIZE:
            raise InvalidInputError(
                f"a cluster has 1 to {MAX_SET_SIZE} storage nodes, and this would leave {len(new_set)}"
            )
        if len(old_set) == len(new_set) < 3:
            raise InvalidInputError(
                "a replacement needs 3 storage nodes: add the new node, and then remove the old one"
            )
        old_hosts, new_hosts = ([node.rpartition(":")[0] for node in nodes] for nodes in (old_set, new_set))
        if host := find_majority_host(new_hosts):
            hosts = {*new_hosts, *(node.address.rpartition(":")[0] for node in (await read_members(self._etcd)).live)}
            is_worse = host != find_majority_host(old_hosts) or new_hosts.count(host) > old_hosts.count(host)
            if is_worse and hosts != {host}:
                raise InvalidInputError(
                    f"{new_hosts.count(host)} of {len(new_hosts)} storage nodes would be on {host}, "
                    "so losing that machine could lose acknowledged events"
                )
        if obstacle := find_obstacle(observation, address is not None, leaving_index):
            raise UnavailableError(obstacle)

    async def _check_joining_node(self, address: str) -> Operation:
        """Return the write that makes erasure wait for the node's disk, whose files it doesn't list yet."""
        if (report := await self._peers.request_report(address)) is None:
            raise UnavailableError(
                f"no storage node of this cluster answers at {address}: start one with a file from `coengage init`"
            )
        members = await read_members(self._etcd)
        names = {node.name for node in (*members.live, *members.down, *members.departed) if node.address != address}
        if report.name in names:
            raise InvalidInputError(f"node.name={report.name!r} of {address} is in use: give each node its own name")
        return encode_departure(NodeInfo(report.name, "storage", address, time.time()))

    def _describe_progress(self, change: SetChange, observation: Observation) -> str:
        if change.stage == "settling":
            return "waiting until a majority of the new set has every segment"
        if (index := change.joining_index) is not None and index not in observation.states:
            return f"waiting for {self._disk.addresses[index]}, which does not answer"
        if change.stage == "switching":
            return "changing etcd's members"
        return find_obstacle(observation, True, change.leaving_index) or "the new node copies the log"

    def _describe_command(self, change: SetChange) -> str:
        indexes = [index for index in (change.leaving_index, change.joining_index) if index is not None]
        verb = "replace" if len(indexes) == 2 else "add" if change.leaving_index is None else "remove"
        return " ".join(["coengage storage", verb, *(self._disk.addresses[index] for index in indexes)])
