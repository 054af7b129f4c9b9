"""Lets only one of a cluster and its undeclared clones, which have the same cluster ID, change the archive.

The leader increments its term's key in etcd, and then writes the key's version to the archive. So a claim that is
ahead of etcd comes from another copy of the storage disks. See journal/bugs/copies/copy-erases-shared-archive.md.
"""

import asyncio
import contextlib
import secrets
from typing import Literal, NoReturn

import msgspec

from coengage.core.clock import read_clock
from coengage.core.directory_owner import CLAIM_FILE_NAME
from coengage.core.errors import CoengageError, UnavailableError
from coengage.core.files import compute_checksum
from coengage.etcd.client import Compare, EtcdClient, Put, Range
from coengage.log.archive.store import Archive
from coengage.log.metadata.epoch import CommitRejectedError
from coengage.log.metadata.losses import RECOVERIES_PREFIX
from coengage.transport.files.client import CopyError

# + a random ID per leader's term. The value is empty, or the version of a claim that was taken over.
_CLAIMS_PREFIX = "/log/archive-claims/"
RENEWAL_INTERVAL = 5.0  # Shorter than a copy needs to start, and to elect a leader.
TAKEOVER_TIMEOUT = 30.0  # After `coengage recover`, a claim that is unchanged for this long is of the lost history.
_REMEDY = (
    "Run `coengage declare copy` on a copy of a cluster. If no other cluster uses this archive, delete its owner.json"
)


class _Claim(msgspec.Struct, frozen=True):
    key: str
    version: int
    format_version: Literal[1] = 1


class ArchiveClaim:
    def __init__(self, archive: Archive, etcd: EtcdClient, leader_condition: Compare) -> None:
        self._archive, self._etcd, self._leader_condition = archive, etcd, leader_condition
        self._key = _CLAIMS_PREFIX + secrets.token_hex(8)
        self._foreign_claim: _Claim | None = None
        self._takeover_time = 0.0

    async def check_claim(self) -> None:
        """Raise UnavailableError if another cluster may need the archive's files."""
        if (claim := await _read_claim(self._archive)) and await _is_foreign(claim, self._etcd):
            await self._check_takeover(claim)

    async def write_claim(self) -> None:
        operations = Put(self._key, b""), Range(self._key)
        result = await self._etcd.txn([self._leader_condition], operations, idempotent=True)
        if not result.succeeded:
            raise CommitRejectedError("this controller no longer leads")
        body = msgspec.json.encode(_Claim(self._key, result.ranges[0].items[0].version))
        await self._archive.replace_file(CLAIM_FILE_NAME, b"\n".join([compute_checksum([body]).encode(), body]))

    async def is_written_to(self, location: Archive) -> bool:
        """Return whether `location` has this leader's claim, and so is another path or endpoint of its archive."""
        claim = await _read_claim(location)
        return claim is not None and claim.key == self._key

    async def renew_claim(self) -> NoReturn:
        """Run during long steps, so that a copy from their time is outdated too."""
        while True:
            await asyncio.sleep(RENEWAL_INTERVAL)
            with contextlib.suppress(CoengageError):  # The next pass reports it.
                await self._archive.check_owner(await self._etcd.read_cluster_id())
                await self.check_claim()
                await self.write_claim()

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


async def has_foreign_claim(archive: Archive, etcd: EtcdClient) -> bool:
    """Return whether the claim of `archive` is ahead of `etcd`."""
    claim = await _read_claim(archive)
    return claim is not None and await _is_foreign(claim, etcd)


async def _is_foreign(claim: _Claim, etcd: EtcdClient) -> bool:
    item = await etcd.get(claim.key)
    return item is None or claim.version > max(item.version, int(item.value or 0))


async def _read_claim(archive: Archive) -> _Claim | None:
    """Return None if the file is missing or damaged."""
    for _attempt in range(2):  # On S3, a concurrent replacement by a longer file truncates a read.
        with contextlib.suppress(CopyError):
            checksum, _, body = (await archive.read_file(CLAIM_FILE_NAME)).partition(b"\n")
            if checksum == compute_checksum([body]).encode():
                try:
                    return msgspec.json.decode(body, type=_Claim)
                except msgspec.DecodeError as error:
                    raise UnavailableError(f"a later release has claimed log.archive: {error}") from error
    return None
