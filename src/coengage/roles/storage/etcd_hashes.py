"""Finds a diverged member by the hashes that etcd computes of its keys, values and revisions.

etcd's own periodic comparison would stop the whole cluster with an alarm. The JSON gateway of 3.4 has no route for
these hashes, so they are read from the peer port, as that comparison reads them.
"""

import asyncio
import collections
import contextlib
import enum
from collections.abc import Collection
from pathlib import Path
from typing import NamedTuple

import aiohttp
import msgspec

from coengage.config import Config
from coengage.config.storage_nodes import compute_majority
from coengage.core.errors import UnavailableError
from coengage.etcd.checksums import CHECKSUM_FAILURE
from coengage.etcd.client import EtcdClient
from coengage.etcd.cluster_record import CLUSTER_ID_KEY
from coengage.roles.storage.etcd_peer_port import request_peer_port
from coengage.roles.storage.etcd_revisions import find_superseded_members, has_damaged_mod_revision
from coengage.roles.storage.etcd_status_repair import delete_damaged_status_values
from coengage.roles.storage.peers import PeerReport, StoragePeers

REVISION_DAMAGE = "etcd's database is damaged: a key's mod_revision, a lease ID or the cluster ID is wrong"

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


class Comparison(NamedTuple):
    verdict: Verdict
    damage: str = ""  # Describes DAMAGED and DISPUTED.
    is_confirmed: bool = False  # A majority of the other members has the same hash.


async def compare_databases(
    config: Config, members: dict[int, EtcdClient], peers: StoragePeers, *, needs_confirmation: bool = False
) -> Comparison:
    """Return the verdict on the own member's database. `members` has a client of each storage node's member."""
    comparison = await _compare_once(config, members, peers)
    if comparison.is_confirmed or (comparison.verdict is Verdict.INTACT and not needs_confirmation):
        return comparison
    await asyncio.sleep(_RETRY_DELAY)
    return await _compare_once(config, members, peers)


async def verify_database(config: Config, members: dict[int, EtcdClient], peers: StoragePeers) -> Comparison:
    """Like `compare_databases`, but also find the damage of a sole member, or one that its copy shares."""
    comparison = await compare_databases(config, members, peers, needs_confirmation=True)
    if comparison.verdict is not Verdict.INTACT or comparison.is_confirmed:
        return comparison
    try:
        damage = await _find_damaged_value(members[peers.own_index])
        if damage and len(members) == 1:
            await delete_damaged_status_values(members[peers.own_index], _TIMEOUT)
            damage = await _find_damaged_value(members[peers.own_index])
    except UnavailableError:
        return Comparison(Verdict.UNKNOWN)
    return Comparison(Verdict.DISPUTED, damage) if damage else comparison


async def has_diverging_damage(member: EtcdClient, database_path: Path) -> bool:
    """Return whether `member` has damage that can change the effect of a write, and so all later revisions."""
    try:
        await member.get(CLUSTER_ID_KEY, timeout=_TIMEOUT)
        if await has_damaged_mod_revision(member, database_path):
            return True
    except UnavailableError as error:  # A key that was written once fails its checksum if its mod_revision is damaged.
        return CHECKSUM_FAILURE in str(error)
    return bool(await _find_damaged_lease_id(member))


async def _compare_once(config: Config, members: dict[int, EtcdClient], peers: StoragePeers) -> Comparison:
    own_index = peers.own_index
    try:
        status = await members[own_index].call("maintenance/status", {}, timeout=_TIMEOUT)
    except UnavailableError:
        return Comparison(Verdict.UNKNOWN)
    timeout = _TIMEOUT + int(status["dbSize"]) / _BYTES_PER_SECOND
    addresses = peers.addresses
    if (own_hash := await _read_hash(config, addresses[own_index], _CURRENT_REVISION, timeout)) is None:
        return Comparison(Verdict.UNKNOWN)
    # An idle cluster's current revision is compacted. For that number, etcd 3.4 has no hash, and 3.5 a cached one.
    compacted_revision, revision = own_hash.revisions
    revision = revision if revision > compacted_revision else _CURRENT_REVISION
    hashes = {own_index: own_hash.value}

    async def read_peer_hash(index: int) -> None:
        peer_hash = await _read_hash(config, addresses[index], revision, timeout)
        if peer_hash and peer_hash.revisions == own_hash.revisions:
            hashes[index] = peer_hash.value

    await asyncio.gather(*map(read_peer_hash, members.keys() - {own_index}))
    majority, damages, copied_indexes = compute_majority(len(members)), {}, set()
    if len(set(hashes.values())) > 1:
        for index in hashes:
            with contextlib.suppress(UnavailableError):
                if damage := await _find_damaged_value(members[index]):
                    damages[index] = damage
        copied_indexes = set(hashes)
        with contextlib.suppress(UnavailableError, OSError):
            reports = await peers.collect_reports()
            copied_indexes -= {index for index, report in reports.items() if not report.is_unconfirmed_copy}
    if list(hashes.values()).count(own_hash.value) < len(members):  # Otherwise no member has a better database.
        hashes, revision_damages = apply_revision_reports(
            hashes, {index: report for index, report in peers.last_reports.items() if index in members}, own_index
        )
        damages |= dict.fromkeys(revision_damages, REVISION_DAMAGE)
    verdict = judge_hashes(hashes, set(damages), own_index, majority, copied_indexes)
    if verdict is Verdict.DISPUTED and not damages:
        with contextlib.suppress(UnavailableError):  # Unless all members answer, the dispute remains.
            damages = {index: damage for index in hashes if (damage := await _find_damaged_lease_id(members[index]))}
            damages = damages or dict.fromkeys(
                await find_superseded_members({index: members[index] for index in hashes}, own_hash.revisions[1]),
                "a key's version or create_revision is damaged in this or another member's etcd database",
            )
            verdict = judge_hashes(hashes, set(damages), own_index, majority, copied_indexes)
    differing_addresses = [addresses[index] for index, value in sorted(hashes.items()) if value != own_hash.value]
    if verdict in (Verdict.INTACT, Verdict.UNKNOWN):
        return Comparison(verdict, is_confirmed=len(hashes) - len(differing_addresses) > majority)
    difference = f"etcd's database differs from that of {' and '.join(differing_addresses)}"
    return Comparison(verdict, damages.get(own_index, difference))


def apply_revision_reports(
    hashes: dict[int, int], reports: dict[int, PeerReport], own_index: int
) -> tuple[dict[int, int], set[int]]:
    """Return the hashes to judge, and the indexes of the members that report diverging damage or are a copy of one.

    That damage changes the results of transactions, after which the members may have no comparable hashes. A negative
    value then represents a missing hash. A report is obsolete if an independent member has the same hash.
    """
    reports = {index: report for index, report in reports.items() if report.state.is_running}
    all_hashes = {index: -1 - index for index in reports} | hashes
    damaged_hashes = {all_hashes[index] for index, report in reports.items() if report.has_damaged_revision}
    for index, report in reports.items():
        if not (report.has_damaged_revision or report.is_unconfirmed_copy):
            damaged_hashes.discard(all_hashes[index])
    damaged_members = {index: value for index, value in all_hashes.items() if value in damaged_hashes}
    if own_index in damaged_members:
        hashes = all_hashes
    elif own_index in reports and not reports[own_index].is_unconfirmed_copy:
        hashes = hashes | damaged_members
    return hashes, hashes.keys() & damaged_members


def judge_hashes(
    hashes: dict[int, int],
    damaged_indexes: set[int],
    own_index: int,
    majority: int,
    copied_indexes: Collection[int] = (),
) -> Verdict:
    """Two kinds of members can't outvote another.

    Those at `damaged_indexes` have a value that fails its checksum. Those at `copied_indexes` got their database from
    the leader, and no third member has confirmed it.
    """
    counts = collections.Counter(value for index, value in hashes.items() if index not in damaged_indexes)
    if own_index in damaged_indexes:
        return Verdict.DAMAGED if counts else Verdict.DISPUTED
    if len(counts) == 1:
        return Verdict.INTACT if len(hashes) >= majority else Verdict.UNKNOWN
    counts.subtract(hashes[index] for index in set(copied_indexes) - damaged_indexes)
    if max(counts.values()) < majority:
        return Verdict.DISPUTED
    return Verdict.INTACT if counts[hashes[own_index]] >= majority else Verdict.DAMAGED


async def _read_hash(config: Config, address: str, revision: int, timeout: float) -> _Hash | None:
    with contextlib.suppress(aiohttp.ClientError, OSError, msgspec.DecodeError):
        async with request_peer_port(
            config, address, "/members/hashkv", timeout, json={"revision": revision}
        ) as response:
            message = msgspec.json.decode(await response.read())
            revisions = message.get("compact_revision", 0), revision or message["header"]["revision"]
            return _Hash(revisions, message.get("hash", 0))
    return None


async def _find_damaged_value(member: EtcdClient) -> str:
    try:
        await member.range("\0", end="\0", timeout=_TIMEOUT)
    except UnavailableError as error:
        if CHECKSUM_FAILURE not in str(error):
            raise
        return f"etcd's database is damaged: {error}"
    return ""


async def _find_damaged_lease_id(member: EtcdClient) -> str:
    """etcd deletes a lease and its keys atomically, so a key's lease exists between two reads that return both."""

    async def read_leased_keys() -> set[tuple[str, int]]:
        result = await member.range("\0", end="\0", keys_only=True, timeout=_TIMEOUT)
        return {(item.key, item.lease) for item in result.items if item.lease}

    leased_keys = await read_leased_keys()
    response = await member.call("lease/leases", {}, timeout=_TIMEOUT)
    lease_ids = {int(lease["ID"]) for lease in response.get("leases", ())}
    for key, lease_id in sorted(leased_keys & await read_leased_keys()):
        if lease_id not in lease_ids:
            return f"etcd's database is damaged: {key!r} has {lease_id=}, which does not exist"
    return ""
