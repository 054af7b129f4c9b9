"""The tombstones of a range of slots. All subscriptions to that range share them, so a version load reads none."""

import asyncio
import copy

from coengage.etcd.client import EtcdClient
from coengage.log.format.tombstones import Tombstones
from coengage.log.metadata.catalog import Catalog
from coengage.log.metadata.hash_key import get_hash_key
from coengage.log.read.reader import SegmentReader, Window


class TombstoneCache:
    def __init__(self, etcd: EtcdClient, reader: SegmentReader) -> None:
        self._etcd, self._reader = etcd, reader
        self.snapshot: Tombstones | None = None  # Later loads replace it and don't change it, so threads can use it.
        self._offset = 0  # The deletions up to this offset are loaded.
        self._lock = asyncio.Lock()

    @property
    def hash_key(self) -> bytes:
        return self.snapshot.hash_key if self.snapshot else b""

    async def load_deletions(self, catalog: Catalog) -> None:
        """`catalog` must have all segments above the revision of some earlier call's catalog, or above 0."""
        async with self._lock:
            unloaded = Window(self._offset)
            if segments := unloaded.select_segments(catalog.deletion_segments):
                self.snapshot = self.snapshot or Tombstones(await get_hash_key(self._etcd))
                deletions = unloaded.select_rows(await self._reader.read_deletions(segments, self.hash_key))
                # The thread works on a copy, because it continues if this task is cancelled.
                tombstones = copy.copy(self.snapshot)
                await asyncio.to_thread(tombstones.add_deletions, deletions)
                self.snapshot = tombstones
            self._offset = max(self._offset, catalog.revision)
