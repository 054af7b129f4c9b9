"""Keeps a copy of a cluster out of the original's log.merged_directory or linked `files`, which it would clean.

A node writes a new etcd key at each start, and then records that key and etcd's revision in the directory.
So a claim that is ahead of etcd comes from another copy of the storage disks, or from a later state of them.
"""

import asyncio
import contextlib
import secrets
from pathlib import Path
from typing import Literal, NoReturn

import msgspec

from coengage.config import Config
from coengage.core.claims import decode_claim, encode_claim
from coengage.core.directory_owner import CLAIM_FILE_NAME
from coengage.core.errors import UnavailableError
from coengage.core.files import write_atomically
from coengage.etcd.client import EtcdClient, Range
from coengage.etcd.cluster_record import ForeignClusterError
from coengage.log.metadata.losses import RECOVERIES_PREFIX

# + the directory's name in the cluster + a random ID per start.
# The value is the file that the start replaces, or _REJECTED.
_CLAIMS_PREFIX = "/cluster/merged-claims/"
_REJECTED = b"rejected"
_RENEWAL_INTERVAL = 5.0
_RETRY_INTERVAL = 0.05


class _DirectoryClaim(msgspec.Struct, frozen=True):
    key: str
    revision: int
    format_version: Literal[1] = 1


async def check_directory_claim(etcd: EtcdClient, directory: Path, name: str) -> None:
    """Raise ForeignClusterError if the claim of `directory` is ahead of `etcd`, unless a recovery explains that."""
    content = _read_content(directory)
    if (claim := decode_claim(content, _DirectoryClaim, str(directory))) is None:
        return
    while True:
        with contextlib.suppress(UnavailableError):
            if not await _is_foreign(etcd, claim, content, name):
                return
            break
        await asyncio.sleep(_RETRY_INTERVAL)
    raise ForeignClusterError(
        f"another copy or a later state of this cluster's storage disks has used {directory}: give a copy its own copy "
        f"of that directory. If no other cluster needs its files, delete {directory / CLAIM_FILE_NAME}"
    )


async def _is_foreign(etcd: EtcdClient, claim: _DirectoryClaim, content: bytes, name: str) -> bool:
    reads = [Range(prefix, prefix=True) for prefix in (f"{_CLAIMS_PREFIX}{name}/", RECOVERIES_PREFIX)]
    result = await etcd.txn([], [*reads, Range(claim.key)])  # The directory may have had another `name`.
    starts, recoveries, claimed = result.ranges
    values = {item.key: item.value for item in (*starts.items, *claimed.items)}
    start_revision, recovery_revision = (
        max((item.mod_revision for item in read.items), default=0) for read in (starts, recoveries)
    )
    if recovery_revision > start_revision or content in values.values():
        return False
    if values.get(claim.key, _REJECTED) == _REJECTED:
        return True
    if claim.revision > result.revision:  # Without the mark, a restart would succeed once etcd reaches that revision.
        await etcd.put(claim.key, _REJECTED)
    return claim.revision > result.revision


async def renew_directory_claim(config: Config, directory: Path, name: str) -> NoReturn:
    """A failure is retried, because a full disk must not stop the node."""
    key = f"{_CLAIMS_PREFIX}{name}/{secrets.token_hex(8)}"
    has_key, stored_revision = False, 0
    async with EtcdClient(config) as etcd:
        while True:
            with contextlib.suppress(UnavailableError, OSError):
                if not has_key:
                    await etcd.put(key, await asyncio.to_thread(_read_content, directory))
                    has_key = True
                if (revision := (await etcd.range(key)).revision) != stored_revision:
                    content = encode_claim(_DirectoryClaim(key, revision))
                    await asyncio.to_thread(write_atomically, directory / CLAIM_FILE_NAME, [content])
                    stored_revision = revision
            await asyncio.sleep(_RENEWAL_INTERVAL)


def _read_content(directory: Path) -> bytes:
    with contextlib.suppress(FileNotFoundError):
        return (directory / CLAIM_FILE_NAME).read_bytes()
    return b""
