"""The earlier values of log.archive, whose files erasure would otherwise forget."""

import secrets
import time
from urllib.parse import urlsplit

from coengage.config import Config
from coengage.core.errors import UnavailableError
from coengage.core.files import TEMPORARY_SUFFIX
from coengage.etcd.client import Delete, EtcdClient
from coengage.log.archive.checkpoint import CHECKPOINT_PREFIX
from coengage.log.archive.claim import is_archive_of_original, read_foreign_claim
from coengage.log.archive.import_marks import IMPORT_MARKS_PREFIX
from coengage.log.archive.state import ArchiveState
from coengage.log.archive.store import Archive
from coengage.log.format.segment import BUNDLE_PREFIX
from coengage.transport.files.client import MissingFileError

UNREACHABLE_TIMEOUT = 7 * 86_400.0  # This long after the change, a location that fails counts as removed.


def remove_credentials(location: str) -> str:
    if not location.startswith("s3://"):
        return location
    return "s3://" + location.removeprefix("s3://").rpartition("@")[2]


async def record_location(config: Config, state: ArchiveState) -> None:
    """Store log.archive, and remember the value that it replaces."""
    location = remove_credentials(config.log.archive or "")
    if state.location == location:
        return
    if state.location:
        state.old_locations[state.location] = time.time()
    state.old_locations.pop(location, None)
    state.location = location
    if not location:
        state.checkpoint, state.dirty_directories = None, {}
    await state.commit_changes([] if location else [Delete(IMPORT_MARKS_PREFIX, prefix=True)])


async def clean_old_locations(config: Config, state: ArchiveState, first_claims: dict[str, tuple[str, int]]) -> None:
    """Forget each one that holds no events of this cluster. Raise UnavailableError if one remains.

    `first_claims` keeps the first foreign claim of each location between calls.
    """
    cause = None
    for location, change_time in list(state.old_locations.items()):
        try:
            if await _has_old_bundles(config, location, state.etcd, first_claims):
                cause = (
                    f"deleted users are not erased from the previous log.archive: delete the copy at {location}, "
                    "unless another cluster uses it"
                )
                continue
        except UnavailableError as error:
            if time.time() - change_time < UNREACHABLE_TIMEOUT:
                cause = f"cannot check that the previous log.archive {location} holds no deleted user: {error}"
                continue
        del state.old_locations[location]
        await state.commit_changes()
    if cause:
        raise UnavailableError(cause)


async def _has_old_bundles(
    config: Config, location: str, etcd: EtcdClient, first_claims: dict[str, tuple[str, int]]
) -> bool:
    """Also delete the checkpoints, which are caches. A bundle may be the only intact copy of its events."""
    url = config.log.archive or ""
    if url.startswith("s3://") and location.startswith("s3://") and urlsplit(url).query == urlsplit(location).query:
        location = url.replace(remove_credentials(url).removeprefix("s3://"), location.removeprefix("s3://"))
    old_archive = Archive(config, location)
    names = [
        name for name in await old_archive.list_directories() if name.startswith((BUNDLE_PREFIX, CHECKPOINT_PREFIX))
    ]
    if not names or (url and await _is_same_location(Archive(config), old_archive)):
        return False
    await old_archive.check_owner(await etcd.read_cluster_id())
    if claim := await read_foreign_claim(old_archive, etcd):  # Only a renewal proves that another cluster uses it.
        return first_claims.setdefault(location, claim) == claim
    if await is_archive_of_original(config, old_archive, etcd):
        return True
    for name in names:
        if name.startswith(CHECKPOINT_PREFIX):
            await old_archive.delete_directory(name)
    return any(name.startswith(BUNDLE_PREFIX) for name in names)


async def _is_same_location(archive: Archive, other: Archive) -> bool:
    """Two paths or endpoints may lead to the same files."""
    await archive.write_file(name := secrets.token_hex(8) + TEMPORARY_SUFFIX, b"probe")
    try:
        return bool(await other.read_file(name))
    except MissingFileError:
        return False
    finally:
        await archive.delete_file(name)
