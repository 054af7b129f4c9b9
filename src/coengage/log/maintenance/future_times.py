"""The migration of event segments that release 0.5.0 dated by one fast clock. They were never archived or expired.

It runs once per cluster, because clocks that are later set back must not make old events look older.
"""

import msgspec
import structlog

from coengage.etcd.client import Compare, EtcdClient, Put
from coengage.log.metadata.catalog import BUNDLES_PREFIX, SEGMENTS_PREFIX, TIMES_CHECKED_KEY, read_catalog
from coengage.log.metadata.restore_state import NO_RESTORE_CONDITION
from coengage.transport.cluster_clock import ClusterClock

_TOLERANCE_MS = 60_000

logger = structlog.get_logger(__name__)


async def correct_future_times(etcd: EtcdClient, leader_condition: Compare, clock: ClusterClock) -> None:
    """Give such descriptors the current time. The rows keep theirs, so that retractions cover the same events."""
    if await etcd.get(TIMES_CHECKED_KEY):
        return
    catalog, now_ms = await read_catalog(etcd), (await clock.read_agreed_time()).latest_ms
    segments = [segment for segment in catalog.history_segments if segment.acknowledged_at > now_ms + _TOLERANCE_MS]
    if not segments:
        await etcd.txn([leader_condition, NO_RESTORE_CONDITION], [Put(TIMES_CHECKED_KEY, b"")], idempotent=True)
    for segment in segments:
        if segment.is_merged:  # Another descriptor's revision is its offset, so it waits for its merge.
            key = (BUNDLES_PREFIX if segment.is_bundle else SEGMENTS_PREFIX) + segment.name
            descriptor = msgspec.msgpack.encode(msgspec.structs.replace(segment, acknowledged_at=now_ms))
            await etcd.txn([leader_condition, Compare(key, "version", ">", 0)], [Put(key, descriptor)], idempotent=True)
            logger.info("corrected a segment's future time", name=segment.name, acknowledged_at=segment.acknowledged_at)
