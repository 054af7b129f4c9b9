"""Removal of files that are not committed, can no longer be committed and are not pinned."""

import asyncio
import time
from collections.abc import Collection, Mapping

import structlog

from coengage.core.errors import UnavailableError
from coengage.etcd.client import EtcdClient, Range
from coengage.log.format.segment import MERGED_DIRECTORY, WRITTEN_DIRECTORY
from coengage.log.metadata.catalog import PIN_KEY, SEGMENTS_PREFIX, Catalog, read_catalog
from coengage.log.metadata.epoch import Epoch, end_epoch, get_name_revision, list_epochs
from coengage.log.metadata.restore_state import read_restore_state
from coengage.transport.files.client import FileClient

EPOCH_TIMEOUT = 180.0  # An epoch without a commit for this long is ended. It exceeds the timeout of a merge.
UNCOMMITTED_FILE_TIMEOUT = 15.0  # For an epoch whose writer has uploaded a file, which delays erasure.
_INHERITED_FILE_TIMEOUT = 2.0  # For such a file in the first pass, because a leader's term may be short.
_NAMES_PER_READ = 250

logger = structlog.get_logger(__name__)


class GarbageCollector:
    """It needs no leader condition: a file that is garbage once stays garbage."""

    def __init__(self, etcd: EtcdClient, files: FileClient, merge_output_names: Collection[str]) -> None:
        """The caller keeps `merge_output_names` current. Any other uncommitted output of a merge is abandoned."""
        self._etcd, self._files, self._merge_output_names = etcd, files, merge_output_names
        self._first_seen_times: dict[int, float] = {}  # By the revision of an epoch.
        self._commit_deadlines: dict[int, float] = {}  # By the revision of an epoch that has an uncommitted file.
        self._file_timeout = min(_INHERITED_FILE_TIMEOUT, UNCOMMITTED_FILE_TIMEOUT)

    async def collect_garbage(self, listings: Mapping[str, Collection[str]]) -> Catalog:
        """Delete the garbage among the file names of each address. Return the catalog that was read for it."""
        epochs = await list_epochs(self._etcd)
        catalog = await read_catalog(self._etcd)
        file_names = {name for names in listings.values() for name in names if not name.endswith("/")}
        unlisted_names = file_names - {segment.name for segment in catalog.segments}
        if unlisted_names:
            votes = await self._etcd.read_from_majority(lambda member: _select_garbage(member, unlisted_names))
            garbage = {address: set(names).intersection(*votes) for address, names in listings.items()}
            await asyncio.gather(
                *(self._delete_files(address, list(names)) for address, names in garbage.items() if names)
            )
        if not await read_restore_state(self._etcd):  # A restore uploads merged files, for as long as its link needs.
            await self._end_idle_epochs(epochs, listings)
        return catalog

    async def _delete_files(self, address: str, names: Collection[str]) -> None:
        try:
            await self._files.delete(address, names)
        except UnavailableError as error:
            logger.warning("cannot delete segments", address=address, error=str(error))

    async def _end_idle_epochs(self, epochs: list[Epoch], listings: Mapping[str, Collection[str]]) -> None:
        now = time.monotonic()
        deadlines, self._commit_deadlines = self._commit_deadlines, {}
        file_timeout, self._file_timeout = self._file_timeout, UNCOMMITTED_FILE_TIMEOUT
        self._first_seen_times = {epoch.revision: self._first_seen_times.get(epoch.revision, now) for epoch in epochs}
        for epoch in epochs:
            name = epoch.get_next_name(MERGED_DIRECTORY)
            is_abandoned = name not in self._merge_output_names and any(name in names for names in listings.values())
            if any(epoch.get_next_name(WRITTEN_DIRECTORY) in names for names in listings.values()):
                self._commit_deadlines[epoch.revision] = deadlines.get(epoch.revision, now + file_timeout)
                is_abandoned |= now >= self._commit_deadlines[epoch.revision]
            if is_abandoned or now - self._first_seen_times[epoch.revision] >= EPOCH_TIMEOUT:
                await end_epoch(self._etcd, epoch)


async def _select_garbage(member: EtcdClient, names: set[str]) -> set[str]:
    """Return the `names` for which one etcd member has no epoch, descriptor or pin."""
    # A name moves from an epoch to the catalog to the pin, so reads in that order can't miss it.
    epochs, directories = await list_epochs(member), (WRITTEN_DIRECTORY, MERGED_DIRECTORY)
    candidates = list(names - {epoch.get_next_name(directory) for epoch in epochs for directory in directories})
    garbage: set[str] = set()
    for start in range(0, len(candidates), _NAMES_PER_READ):
        batch = candidates[start : start + _NAMES_PER_READ]
        result = await member.txn([], [Range(SEGMENTS_PREFIX + name, keys_only=True) for name in batch])
        garbage.update(name for name, read in zip(batch, result.ranges, strict=True) if not read.items)
    if (pin := await member.get(PIN_KEY)) is None:
        return garbage
    pinned_revisions = set(pin.value.decode().splitlines())
    return {name for name in garbage if pinned_revisions and get_name_revision(name) not in pinned_revisions}
