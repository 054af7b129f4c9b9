"""Removal of files that are not committed, can no longer be committed and are not pinned."""

import asyncio
import time
from collections.abc import Collection, Mapping

import structlog

from coengage.core.errors import UnavailableError
from coengage.etcd.client import EtcdClient
from coengage.log.catalog import PIN_KEY, Catalog, read_catalog
from coengage.log.epoch import Epoch, end_epoch, get_name_revision, list_epochs
from coengage.log.segment import MERGED_DIRECTORY, WRITTEN_DIRECTORY
from coengage.transport.files.client import FileClient

EPOCH_TIMEOUT = 180.0  # An epoch without a commit for this long is ended. It exceeds the timeout of a merge.

logger = structlog.get_logger(__name__)


class GarbageCollector:
    """It needs no leader condition: a file that is garbage once stays garbage."""

    def __init__(self, etcd: EtcdClient, files: FileClient, merge_output_names: Collection[str]) -> None:
        """The caller keeps `merge_output_names` current. Any other uncommitted output of a merge is abandoned."""
        self._etcd, self._files, self._merge_output_names = etcd, files, merge_output_names
        self._first_seen_times: dict[int, float] = {}  # By the revision of an epoch.

    async def collect_garbage(self, listings: Mapping[str, Collection[str]]) -> Catalog:
        """Delete the garbage among the file names of each address. Return the catalog that was read for it."""
        # A name moves from an epoch to the catalog to the pin, so reads in that order can't miss it.
        epochs = await list_epochs(self._etcd)
        catalog = await read_catalog(self._etcd)
        pin = await self._etcd.get(PIN_KEY)
        if pin is None or pin.value:
            kept_names = {segment.name for segment in catalog.segments}
            pinned_revisions = set(pin.value.decode().splitlines() if pin else ())
            for directory in (WRITTEN_DIRECTORY, MERGED_DIRECTORY):
                kept_names.update(epoch.get_next_name(directory) for epoch in epochs)
            garbage = {
                address: [name for name in set(names) - kept_names if get_name_revision(name) not in pinned_revisions]
                for address, names in listings.items()
            }
            await asyncio.gather(*(self._delete_files(address, names) for address, names in garbage.items() if names))
        await self._end_idle_epochs(epochs, listings)
        return catalog

    async def _delete_files(self, address: str, names: Collection[str]) -> None:
        try:
            await self._files.delete(address, names)
        except UnavailableError as error:
            logger.warning("cannot delete segments", address=address, error=str(error))

    async def _end_idle_epochs(self, epochs: list[Epoch], listings: Mapping[str, Collection[str]]) -> None:
        now = time.monotonic()
        self._first_seen_times = {epoch.revision: self._first_seen_times.get(epoch.revision, now) for epoch in epochs}
        for epoch in epochs:
            name = epoch.get_next_name(MERGED_DIRECTORY)
            is_abandoned = name not in self._merge_output_names and any(name in names for names in listings.values())
            if is_abandoned or now - self._first_seen_times[epoch.revision] >= EPOCH_TIMEOUT:
                await end_epoch(self._etcd, epoch)
