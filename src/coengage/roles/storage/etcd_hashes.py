"""Finds a diverged member by the hashes that etcd computes of its keys, values and revisions.

etcd's own periodic comparison would stop the whole cluster with an alarm. The JSON gateway of 3.4 has no route for
these hashes, so they are read from the peer port, as that comparison reads them.
"""

import asyncio
import collections
import contextlib
import enum
from typing import NamedTuple

import aiohttp
import msgspec

from coengage.config import Config
from coengage.core.errors import UnavailableError
from coengage.etcd.checksums import CHECKSUM_FAILURE
from coengage.etcd.client import EtcdClient
from coengage.roles.storage.etcd_process import get_peer_url
from coengage.transport.security import create_tls_context, get_tls_files

_CURRENT_REVISION = 0
_TIMEOUT = 2.0
_BYTES_PER_SECOND = 20e6  # Extends the timeout.
_RETRY_DELAY = 0.2  # A member may lag, or be in the middle of a compaction.


class Verdict(enum.Enum):
    INTACT = enum.auto()
    DAMAGED = enum.auto()
    DISPUTED = enum.auto()  # The hashes differ, and neither a majority nor the values' checksums tell which is right.
    UNKNOWN = enum.auto()  # Too few members answered.


class _Hash(NamedTuple):
    revisions: tuple[int, int]  # Only hashes of the same range of revisions are comparable.
    value: int


async def compare_databases(config: Config, members: list[EtcdClient], own_index: int) -> Verdict:
    """Return the verdict on the own member's database. `members` has a client of each storage node's member."""
    if await _compare_once(config, members, own_index) is Verdict.INTACT:
        return Verdict.INTACT
    await asyncio.sleep(_RETRY_DELAY)
    return await _compare_once(config, members, own_index)


async def _compare_once(config: Config, members: list[EtcdClient], own_index: int) -> Verdict:
    try:
        status = await members[own_index].call("maintenance/status", {}, timeout=_TIMEOUT)
    except UnavailableError:
        return Verdict.UNKNOWN
    timeout = _TIMEOUT + int(status["dbSize"]) / _BYTES_PER_SECOND
    addresses = config.cluster.storage_nodes
    if (own_hash := await _read_hash(config, addresses[own_index], _CURRENT_REVISION, timeout)) is None:
        return Verdict.UNKNOWN
    # An idle cluster's current revision is compacted. For that number, etcd 3.4 has no hash, and 3.5 a cached one.
    compacted_revision, revision = own_hash.revisions
    revision = revision if revision > compacted_revision else _CURRENT_REVISION
    hashes = {own_index: own_hash.value}

    async def read_peer_hash(index: int) -> None:
        peer_hash = await _read_hash(config, addresses[index], revision, timeout)
        if peer_hash and peer_hash.revisions == own_hash.revisions:
            hashes[index] = peer_hash.value

    await asyncio.gather(*map(read_peer_hash, set(range(len(addresses))) - {own_index}))
    suspected_indexes = list(hashes) if len(set(hashes.values())) > 1 else []
    damaged_indexes = {index for index in suspected_indexes if await _has_damaged_value(members[index])}
    return judge_hashes(hashes, damaged_indexes, own_index, config.cluster.majority)


def judge_hashes(hashes: dict[int, int], damaged_indexes: set[int], own_index: int, majority: int) -> Verdict:
    """The members at `damaged_indexes` have a value that fails its checksum, so they can't outvote an intact one."""
    counts = collections.Counter(value for index, value in hashes.items() if index not in damaged_indexes)
    if own_index in damaged_indexes:
        return Verdict.DAMAGED if counts else Verdict.DISPUTED
    if len(counts) == 1:
        return Verdict.INTACT if len(hashes) >= majority else Verdict.UNKNOWN
    if max(counts.values()) < majority:
        return Verdict.DISPUTED
    return Verdict.INTACT if counts[hashes[own_index]] >= majority else Verdict.DAMAGED


async def _read_hash(config: Config, address: str, revision: int, timeout: float) -> _Hash | None:
    url = get_peer_url(config, address)
    connector: aiohttp.BaseConnector
    if socket_directory := config.cluster.etcd_socket_directory:
        connector, url = aiohttp.UnixConnector(str(socket_directory / url.removeprefix("unix://"))), "http://localhost"
    else:
        tls_files = get_tls_files(config)
        connector = aiohttp.TCPConnector(ssl=create_tls_context(tls_files, is_server=False) if tls_files else True)
    with contextlib.suppress(aiohttp.ClientError, OSError, msgspec.DecodeError):
        async with (
            aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout(timeout)) as session,
            session.get(f"{url}/members/hashkv", json={"revision": revision}) as response,
        ):
            message = msgspec.json.decode(await response.read())
            revisions = message.get("compact_revision", 0), revision or message["header"]["revision"]
            return _Hash(revisions, message.get("hash", 0))
    return None


async def _has_damaged_value(member: EtcdClient) -> bool:
    try:
        await member.range("\0", end="\0", timeout=_TIMEOUT)
    except UnavailableError as error:
        return CHECKSUM_FAILURE in str(error)
    return False
