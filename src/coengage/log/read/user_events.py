"""Reads of one user's saved events, for access requests."""

import asyncio
import contextlib
from collections.abc import AsyncGenerator

import pyarrow as pa
import pyarrow.compute as pc

from coengage.config import Config
from coengage.core.slots import compute_slot
from coengage.etcd.client import EtcdClient
from coengage.events.schema import LOGGED_EVENT_SCHEMA, select_event_columns
from coengage.log.archive.bundle import expand_bundles
from coengage.log.archive.store import CONCURRENT_REQUESTS, Archive
from coengage.log.format.tombstones import Tombstones
from coengage.log.metadata.catalog import read_catalog
from coengage.log.metadata.hash_key import get_hash_key
from coengage.log.read.reader import SegmentReader, Window
from coengage.transport.files.client import FileClient


async def read_user_events(
    config: Config, etcd: EtcdClient, files: FileClient, user_id: str, after_offset: int = 0
) -> AsyncGenerator[tuple[pa.Table, int], None]:
    """Yield the user's events above `after_offset` in log order, with the offset up to which they are now complete.

    That offset is 0 within an imported bundle. Deleted events are left out, also before their erasure.
    """

    def select_events(rows: pa.Table) -> pa.Table:
        return tombstones.remove_deleted(window.select_rows(rows.filter(pc.equal(rows["user_id"], user_id))))

    catalog, window, archive = await read_catalog(etcd), Window(after_offset), Archive(config)
    slot = compute_slot(user_id.encode())
    reader = SegmentReader(files, config.cluster.storage_nodes, range(slot, slot + 1), archive=archive)
    hash_key = await get_hash_key(etcd) if catalog.deletion_segments else b""
    deletions = await reader.read_deletions(catalog.deletion_segments, hash_key)
    tombstones = await asyncio.to_thread(Tombstones, hash_key, deletions)
    unread_segments = window.select_segments(catalog.history_segments)
    for start in range(0, len(unread_segments), CONCURRENT_REQUESTS):  # Bounds the descriptors in memory.
        segments = await expand_bundles(archive, unread_segments[start : start + CONCURRENT_REQUESTS])
        last_segments = {segment.last_offset: segment for segment in segments}
        async with contextlib.aclosing(reader.read_groups(window.select_segments(segments), is_bulk=True)) as groups:
            async for group, rows in groups:  # One slot is in one block, so no segment comes in parts.
                events = await asyncio.to_thread(select_events, rows)
                offset = group[-1].last_offset if last_segments[group[-1].last_offset] == group[-1] else 0
                yield select_event_columns(events, LOGGED_EVENT_SCHEMA.names), offset
