"""Merges by a storage node while no controller leads, so that ingest doesn't stop at MAX_SEGMENT_COUNT."""

import asyncio
from typing import NoReturn

import structlog

from coengage.config import Config
from coengage.core.errors import CoengageError
from coengage.etcd.client import Compare, EtcdClient
from coengage.etcd.membership import list_nodes
from coengage.log.format.segment import WRITTEN_DIRECTORY
from coengage.log.maintenance.compaction import Compactor
from coengage.log.maintenance.compaction_plan import MAX_INPUT_COUNT
from coengage.log.maintenance.garbage import GarbageCollector
from coengage.log.maintenance.listing import list_segment_files
from coengage.log.metadata.catalog import count_segments
from coengage.transport.cluster_clock import ClusterClock
from coengage.transport.files.client import FileClient

_PASS_INTERVAL = 15.0
MIN_UNMERGED_COUNT = 2 * MAX_INPUT_COUNT

logger = structlog.get_logger(__name__)


async def run_leaderless_merges(config: Config, etcd: EtcdClient, files: FileClient, leader_key: str) -> NoReturn:
    """The first live storage node merges. Its commits require that `leader_key` is absent, and it expires nothing."""
    compactor = Compactor(config, etcd, Compare(leader_key, "version", "==", 0), ClusterClock(config, files))
    collector = GarbageCollector(etcd, files, compactor.output_names)
    while True:
        await asyncio.sleep(_PASS_INTERVAL)
        try:
            if await etcd.get(leader_key):
                continue
            segment_count = await count_segments(etcd, f"{WRITTEN_DIRECTORY}/")
            first_nodes = [node.name for node in await list_nodes(etcd, "storage")][:1]
            if segment_count < MIN_UNMERGED_COUNT or first_nodes != [config.node.name]:
                continue
            listings = await list_segment_files(files, config.cluster.storage_nodes, segment_count)
            catalog = await collector.collect_garbage(listings)
            offsets = {"settled_offset": catalog.revision, "overdue_offset": catalog.revision}
            await compactor.compact_log(catalog, list(listings), retained_offset=0, **offsets)
            await collector.collect_garbage(listings)
        except CoengageError as error:
            logger.warning("cannot merge without a controller", error=str(error))
