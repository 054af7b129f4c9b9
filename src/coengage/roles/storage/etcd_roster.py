"""Requests that a storage node sends to the other etcd members, to check and replace its own member."""

import asyncio
import base64
import collections
import contextlib
import time

import msgspec
import xxhash

from coengage.config import Config
from coengage.core.errors import CorruptFileError, UnavailableError
from coengage.etcd.client import Compare, EtcdClient, Put, Range
from coengage.etcd.gateway import ResponseTooLargeError
from coengage.etcd.messages import MAX_PAGE_SIZE, Message
from coengage.roles.storage.etcd_process import get_peer_url
from coengage.transport.addresses import ETCD_CHECK_PORT_OFFSET

_BARRIER_KEY = "/cluster/barrier"
_DEPARTURE_KEY, _DEPARTURE_TTL_SECONDS = "/cluster/departure", 6
_TIMEOUT = 2.0
_LEARNER_TIMEOUT = 60.0  # etcd allows one learner. One that takes longer than this is removed.


class EtcdRoster:
    def __init__(self, config: Config, etcd: EtcdClient) -> None:
        self._config, self._etcd = config, etcd
        self._addresses = {get_peer_url(config, address): address for address in config.cluster.storage_nodes}
        self._learner_deadlines: dict[str, float] = {}

    async def commit_barrier(self) -> bool:
        """Commit an entry. If the own member is stopped, success proves that a majority has all data without it."""
        try:
            await self._etcd.delete(_BARRIER_KEY, timeout=_TIMEOUT)
        except UnavailableError:
            return False
        return True

    async def reserve_departure(self) -> bool:
        """Return whether the own member can stop: the others are a majority, and none of them is about to stop."""

        async def is_voting(address: str) -> bool:
            async with EtcdClient(self._config, [address]) as member:
                with contextlib.suppress(UnavailableError):
                    return (await member.range(_BARRIER_KEY, timeout=_TIMEOUT)).revision > 0
            return False

        cluster, is_free = self._config.cluster, Compare(_DEPARTURE_KEY, "version", "==", 0)
        with contextlib.suppress(UnavailableError):
            lease = await self._etcd.grant_lease(_DEPARTURE_TTL_SECONDS)
            if (await self._etcd.txn([is_free], [Put(_DEPARTURE_KEY, b"", lease)])).succeeded:
                peers = set(cluster.storage_nodes) - {self._config.node.address}
                return sum(await asyncio.gather(*map(is_voting, peers))) >= cluster.majority
        return False

    async def remove_own_member(self) -> None:
        members = await self._list_members()
        own_member = members.pop(self._config.node.address, None)
        for address, member in members.items():
            if member.get("isLearner"):
                now = time.monotonic()
                if now < self._learner_deadlines.setdefault(member["ID"], now + _LEARNER_TIMEOUT):
                    raise UnavailableError(f"storage node {address} is catching up first")
                await self._change_member("remove", {"ID": member["ID"]})
        if own_member:
            await self._change_member("remove", {"ID": own_member["ID"]})

    async def add_own_learner(self) -> list[str]:
        """Return the addresses of all members, the new one included."""
        peer_url = get_peer_url(self._config, self._config.node.address)
        response = await self._change_member("add", {"peerURLs": [peer_url], "isLearner": True})
        return list(self._decode_members(response))

    async def promote_learner(self, member_id: str) -> None:
        """Raise UnavailableError until the learner has caught up."""
        await self._change_member("promote", {"ID": member_id})

    async def compare_databases(self) -> bool:
        """Return whether a majority has the own member's database. Raise CorruptFileError if it has another."""
        own_checksum, checksums = await self.collect_checksums()
        checksum, count = collections.Counter(checksums).most_common(1)[0]
        is_decided = bool(own_checksum and checksum) and count >= self._config.cluster.majority
        if is_decided and own_checksum != checksum:
            raise CorruptFileError("etcd's database differs from the majority's")
        return is_decided

    async def collect_checksums(self) -> tuple[str | None, list[str | None]]:
        """Return the checksum of the own database and those of all members, at one revision. None: no answer."""
        addresses = self._config.cluster.storage_nodes
        try:
            revision = (await self._etcd.range(_BARRIER_KEY)).revision
        except UnavailableError:
            return None, [None] * len(addresses)
        checksums = await asyncio.gather(*(self._compute_database_checksum(address, revision) for address in addresses))
        return checksums[addresses.index(self._config.node.address)], checksums

    async def _compute_database_checksum(self, address: str, revision: int) -> str | None:
        # The gateway of etcd 3.4 has no route for HashKV. Pages stay encoded, because they may be malformed.
        request, digest = Range("\0", end="\0", revision=revision).encode(), xxhash.xxh3_64()
        async with EtcdClient(self._config, [address], ETCD_CHECK_PORT_OFFSET) as member:
            with contextlib.suppress(UnavailableError):
                while True:
                    page = await _read_page(member, request, MAX_PAGE_SIZE)
                    for item in page.get("kvs", ()):
                        digest.update(msgspec.json.encode(item, order="sorted"))
                    last_key = base64.b64decode(page["kvs"][-1].get("key", "")) if page.get("more") else b""
                    if last_key < request["key"]:  # The last page, or a corrupt key.
                        return digest.hexdigest()
                    request["key"] = last_key + b"\0"
        return None

    async def _list_members(self) -> dict[str, Message]:
        await self._etcd.get(_BARRIER_KEY, timeout=_TIMEOUT)  # The list is a local read: select a current member.
        return self._decode_members(await self._etcd.call("cluster/member/list", {}, timeout=_TIMEOUT))

    async def _change_member(self, action: str, request: Message) -> Message:
        return await self._etcd.call(f"cluster/member/{action}", request, "write")

    def _decode_members(self, response: Message) -> dict[str, Message]:
        return {self._addresses.get(url := member["peerURLs"][0], url): member for member in response["members"]}


async def _read_page(member: EtcdClient, request: Message, limit: int) -> Message:
    try:
        return await member.call("kv/range", request | {"limit": limit}, timeout=_TIMEOUT)
    except ResponseTooLargeError:
        if limit == 1:
            raise
        return await _read_page(member, request, limit // 2)
