"""The earlier values of log.archive, whose files erasure would otherwise forget."""

import time
from urllib.parse import urlsplit

from coengage.config import Config
from coengage.core.errors import UnavailableError
from coengage.etcd.client import Delete, EtcdClient
from coengage.log.archive.checkpoint import CHECKPOINT_PREFIX
from coengage.log.archive.claim import ArchiveClaim, has_foreign_claim
from coengage.log.archive.import_marks import IMPORT_MARKS_PREFIX
from coengage.log.archive.state import ArchiveState
from coengage.log.archive.store import Archive, ForeignArchiveError
from coengage.log.format.segment import BUNDLE_PREFIX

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


async def clean_old_locations(config: Config, state: ArchiveState, claim: ArchiveClaim) -> None:
    """Forget each one that holds no events of this cluster. Raise UnavailableError if one remains."""
    cause = None
    for location, change_time in list(state.old_locations.items()):
        try:
            if await _has_old_bundles(config, location, state.etcd, claim):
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


async def _has_old_bundles(config: Config, location: str, etcd: EtcdClient, claim: ArchiveClaim) -> bool:
    """Also delete the checkpoints, which are caches. A bundle may be the only intact copy of its events."""
    url = config.log.archive or ""
    if url.startswith("s3://") and location.startswith("s3://") and urlsplit(url).query == urlsplit(location).query:
        location = url.replace(remove_credentials(url).removeprefix("s3://"), location.removeprefix("s3://"))
    old_archive = Archive(config, location)
    names = [
        name for name in await old_archive.list_directories() if name.startswith((BUNDLE_PREFIX, CHECKPOINT_PREFIX))
    ]
    if not names:
        return False
    try:
        await old_archive.check_owner(await etcd.read_cluster_id())
    except ForeignArchiveError:  # Such as the archive of a declared copy's original.
        return False
    if await claim.is_written_to(old_archive):
        return False
    if await has_foreign_claim(old_archive, etcd):
        return True
    for name in names:
        if name.startswith(CHECKPOINT_PREFIX):
            await old_archive.delete_directory(name)
    return any(name.startswith(BUNDLE_PREFIX) for name in names)
