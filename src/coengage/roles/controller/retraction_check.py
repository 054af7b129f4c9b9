"""Finds whether a retraction that follows a log cut may cover one of its events."""

from coengage.config import Config
from coengage.core.errors import UnavailableError
from coengage.core.slots import SLOT_COUNT
from coengage.etcd.client import EtcdClient
from coengage.log.metadata.catalog import read_catalog
from coengage.log.read.reader import SegmentReader
from coengage.log.read.retractions import may_retract_cut, read_retractions
from coengage.transport.files.client import FileClient


async def is_cut_retracted(
    config: Config, etcd: EtcdClient, files: FileClient, log_offset: int, cut_time_ms: int
) -> bool:
    """An unreadable retraction may cover anything."""
    catalog = await read_catalog(etcd)
    reader = SegmentReader(files, config.cluster.storage_nodes, range(SLOT_COUNT))
    try:
        retractions = await read_retractions(reader, catalog.retraction_segments)
    except UnavailableError:
        return True
    return may_retract_cut(retractions, catalog.history_segments, log_offset, cut_time_ms)
