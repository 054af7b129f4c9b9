"""Reads of items' saved attributes and hides from the log."""

import asyncio

import pyarrow as pa
import pyarrow.compute as pc

from coengage.config import Config
from coengage.core.results import Item
from coengage.core.slots import SLOT_COUNT, compute_slot
from coengage.etcd.client import EtcdClient
from coengage.log.embedded.item_records import describe_item, list_hidden_ids
from coengage.log.format.records import RecordType
from coengage.log.metadata.catalog import read_catalog
from coengage.log.read.reader import SegmentReader
from coengage.transport.files.client import FileClient


async def read_item(config: Config, etcd: EtcdClient, files: FileClient, item_id: str) -> Item:
    catalog, slot = await read_catalog(etcd), compute_slot(item_id.encode())
    reader = SegmentReader(files, config.cluster.storage_nodes, range(slot, slot + 1))
    attributes = await reader.read_rows(catalog.attribute_segments, RecordType.ATTRIBUTE)
    hides = await reader.read_hides(catalog.hide_segments)
    return await asyncio.to_thread(lambda: describe_item(item_id, attributes, hides.sort_by("offset")))


async def read_hidden_items(config: Config, etcd: EtcdClient, files: FileClient, after_id: str) -> pa.ChunkedArray:
    """Return the hidden IDs above `after_id`, sorted by their bytes."""
    reader = SegmentReader(files, config.cluster.storage_nodes, range(SLOT_COUNT))
    hides = await reader.read_hides((await read_catalog(etcd)).hide_segments)
    is_listed = pc.greater(hides["item_id"], after_id)
    return await asyncio.to_thread(lambda: list_hidden_ids(hides.filter(is_listed).sort_by("offset")))
