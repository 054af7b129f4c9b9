"""Lets only one of a cluster and its copies, which have the same cluster ID, change the archive.

The leader increments its term's key in etcd, and then writes the key's version to the archive. So a claim that is
ahead of etcd comes from another copy of the storage disks. See journal/bugs/copies/copy-erases-shared-archive.md.
"""

import asyncio
import contextlib
import secrets
from typing import Literal, NoReturn

import msgspec

from coengage.config import Config
from coengage.core.claims import decode_claim, encode_claim
from coengage.core.clock import read_clock
from coengage.core.directory_owner import CLAIM_FILE_NAME
from coengage.core.errors import CoengageError, UnavailableError
from coengage.etcd.client import Compare, EtcdClient, Put, Range
from coengage.log.archive.store import Archive
from coengage.log.metadata.epoch import CommitRejectedError
from coengage.log.metadata.losses import RECOVERIES_PREFIX
from coengage.log.metadata.status import read_original_directories
from coengage.transport.files.client import CopyError

# + a random ID per leader's term. The value is empty, or the version of a claim that was taken over.
_CLAIMS_PREFIX = "/log/archive-claims/"
RENEWAL_INTERVAL = 5.0  # Shorter than a copy needs to start, and to elect a leader.
TAKEOVER_TIMEOUT = 30.0  # After `coengage recover`, a claim that is unchanged for this long is of the lost history.
_REMEDY = (
    "Give a copy of a cluster its own copy of the archive, without owner.json. "
    "If no other cluster uses this archive, delete its owner.json"
)


class _Claim(msgspec.Struct, frozen=True):
    key: str
    version: int
    original_directories: tuple[str, ...]  # Of a copy that has been given this archive.
    format_version: Literal[1] = 1


class ArchiveClaim:
    def __init__(self, config: Config, archive: Archive, etcd: EtcdClient, leader_condition: Compare) -> None:
        self._config, self._archive, self._etcd, self._leader_condition = config, archive, etcd, leader_condition
        self._key = _CLAIMS_PREFIX + secrets.token_hex(8)
        self._original_directories: tuple[str, ...] | None = None
        self._foreign_claim: _Claim | None = None
        self._takeover_time = 0.0

    async def check_claim(self) -> None:
        """Raise UnavailableError if another cluster may need the archive's files."""
        directories, claim = await self._read_original_directories(), await _read_claim(self._archive)
        if _is_of_original(claim, directories):
            raise UnavailableError(
                f"this cluster doesn't change log.archive while {directories[0]}, from which it was copied, exists. "
                + _REMEDY
            )
        if claim and await _is_foreign(claim, self._etcd):
            await self._check_takeover(claim)

    async def write_claim(self) -> None:
        operations = Put(self._key, b""), Range(self._key)
        result = await self._etcd.txn([self._leader_condition], operations, idempotent=True)
        if not result.succeeded:
            raise CommitRejectedError("this controller no longer leads")
        claim = _Claim(self._key, result.ranges[0].items[0].version, await self._read_original_directories())
        await self._archive.replace_file(CLAIM_FILE_NAME, encode_claim(claim))

    async def renew_claim(self) -> NoReturn:
        """Run during long steps, so that a copy from their time is outdated too."""
        while True:
            await asyncio.sleep(RENEWAL_INTERVAL)
            with contextlib.suppress(CoengageError):  # The next pass reports it.
                await self._archive.check_owner(await self._etcd.read_cluster_id())
                await self.check_claim()
                await self.write_claim()

    async def _read_original_directories(self) -> tuple[str, ...]:
        if self._original_directories is None or self._original_directories:
            self._original_directories = await read_original_directories(self._config, self._etcd)
        return self._original_directories

    async def _check_takeover(self, claim: _Claim) -> None:
        reads = [Range(prefix, prefix=True) for prefix in (RECOVERIES_PREFIX, _CLAIMS_PREFIX)]
        recovery_revision, claim_revision = (
            max((item.mod_revision for item in read.items), default=0)
            for read in (await self._etcd.txn([], reads)).ranges
        )
        if recovery_revision > claim_revision:
            if self._foreign_claim is None:
                self._foreign_claim, self._takeover_time = claim, read_clock() + TAKEOVER_TIMEOUT
            if claim != self._foreign_claim:  # Its cluster runs. This write keeps later leaders from a takeover.
                await self._etcd.txn([], [Put(self._key, b"")], idempotent=True)
            elif read_clock() < self._takeover_time:
                raise UnavailableError(f"checking for {TAKEOVER_TIMEOUT:.0f} s that no other cluster uses log.archive")
            else:
                await self._etcd.txn([], [Put(claim.key, str(claim.version).encode())], idempotent=True)
                return
        raise UnavailableError(
            "this cluster doesn't change log.archive, because another copy or a later state of its storage disks "
            f"has used it. {_REMEDY}"
        )


async def read_foreign_claim(archive: Archive, etcd: EtcdClient) -> tuple[str, int] | None:
    """Return the key and version of a claim that is ahead of `etcd`."""
    claim = await _read_claim(archive)
    return (claim.key, claim.version) if claim and await _is_foreign(claim, etcd) else None


async def is_archive_of_original(config: Config, archive: Archive, etcd: EtcdClient) -> bool:
    """Return whether this cluster is a copy that has not been given `archive`."""
    return _is_of_original(await _read_claim(archive), await read_original_directories(config, etcd))


def _is_of_original(claim: _Claim | None, directories: tuple[str, ...]) -> bool:
    return bool(directories) and set(directories).isdisjoint(claim.original_directories if claim else ())


async def _is_foreign(claim: _Claim, etcd: EtcdClient) -> bool:
    item = await etcd.get(claim.key)
    return item is None or claim.version > max(item.version, int(item.value or 0))


async def _read_claim(archive: Archive) -> _Claim | None:
    """Return None if the file is missing or damaged."""
    for _attempt in range(2):  # On S3, a concurrent replacement by a longer file truncates a read.
        with contextlib.suppress(CopyError):
            if claim := decode_claim(await archive.read_file(CLAIM_FILE_NAME), _Claim, "log.archive"):
                return claim
    return None
