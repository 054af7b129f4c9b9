"""The log's size and redundancy, as the storage nodes and the leading controller measure them."""

import asyncio
import contextlib
from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from typing import Literal

import msgspec

from coengage.config.storage_nodes import StorageSet
from coengage.core.errors import UnavailableError
from coengage.etcd.client import EtcdClient
from coengage.log.format.records import RecordType
from coengage.log.format.segment import WRITTEN_DIRECTORY
from coengage.log.metadata.catalog import NEWEST_DELETION_KEY, Catalog, count_segments, read_catalog
from coengage.log.metadata.forecast import LogForecast, LogGrowth, forecast_limit
from coengage.transport.files.client import FileClient

STATUS_KEY = "/log/status"
MERGED_DISK_FAULT = "log.merged_directory: "  # The prefix of a fault with which a node still saves new events.
_MAX_COUNTED_SEGMENTS = 10_000  # A status request reads the descriptors of at most this many unmerged segments.


@dataclass(frozen=True)
class ErasureStatus:
    erased_offset: int  # No node or archive has an ID or event of the user deletions up to this offset.
    pending_deletion_count: int = 0
    due_at: float | None = None  # The Unix time by which the oldest pending deletion must be erased.


@dataclass(frozen=True)
class ArchiveStatus:
    bundle_count: int
    row_count: int
    byte_count: int
    error: str | None
    checkpoint_cut_time: float | None = None  # The Unix time of the log cut whose aggregates the archive has.


@dataclass(frozen=True)
class DamagedSegment:
    """A segment without an intact copy. Some of its blocks may be intact."""

    name: str
    record_type: RecordType
    row_count: int
    first_offset: int
    last_offset: int


@dataclass(frozen=True)
class LogStatus:
    segment_count: int  # On the storage nodes.
    row_count: int  # Including the archive.
    byte_count: int  # Of one storage node.
    missing_segment_counts: dict[str, int | None]  # By storage node address. None: no current measurement.
    unmerged_byte_count: int = 0
    erasure: ErasureStatus | None = None
    archive: ArchiveStatus | None = None
    growth: LogGrowth | None = None  # Only without an archive.
    forecast: LogForecast | None = None
    damaged_segments: tuple[DamagedSegment, ...] = ()
    merge_error: str | None = None  # Only if merges have failed in several consecutive passes.
    deletion_offset: int = 0  # Of the last user deletion that was measured.
    format_version: Literal[1, 2] = 2  # Version 2 introduced the three fields above.


@dataclass(frozen=True)
class StorageHealth:
    """One storage node's answer. It needs no quorum, and is never stored."""

    name: str
    pending_step: str | None  # What the node must do before it is up.
    outage_reason: str | None  # Names the nodes without which the cluster forms no quorum.
    log: LogStatus | None
    missing_segment_count: int | None
    free_bytes: int | None = None  # For merged segments.
    unrestorable_names: tuple[str, ...] = ()  # Some of the segments that this node lacks, and could not copy.
    copy_ids: dict[str, str] = field(default_factory=dict)  # A declared copy's cluster ID, by its original's.
    storage_set: StorageSet | None = None


def summarize_catalog(catalog: Catalog) -> LogStatus:
    return LogStatus(
        segment_count=len(catalog.segments),
        row_count=sum(segment.row_count for segment in catalog.history_segments),
        byte_count=sum(segment.size for segment in catalog.segments),
        unmerged_byte_count=sum(segment.size for segment in catalog.segments if not segment.is_merged),
        missing_segment_counts={},
        deletion_offset=max((segment.last_offset for segment in catalog.deletion_segments), default=0),
    )


async def read_storage_health(files: FileClient, timeouts: Mapping[str, float]) -> dict[str, StorageHealth | None]:
    """Return each node's health by address, or None if the node does not answer within its timeout."""

    async def read_health(address: str) -> StorageHealth | None:
        with contextlib.suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(timeouts[address]):
                return msgspec.convert(await files.read_health(address), StorageHealth)
        return None

    return dict(zip(timeouts, await asyncio.gather(*map(read_health, timeouts)), strict=True))


def combine_log_status(health: Mapping[str, StorageHealth | None], stored: LogStatus | None) -> LogStatus | None:
    """Return the storage nodes' current figures, and those that only the controller's `stored` status has."""
    if (log := next((node.log for node in health.values() if node and node.log), None)) is None:
        return None
    missing_counts = {address: node.missing_segment_count if node else None for address, node in health.items()}
    log = replace(log, missing_segment_counts=missing_counts)
    if stored is None:
        return log
    free_bytes = {node.name: node.free_bytes for node in health.values() if node and node.free_bytes is not None}
    forecast = forecast_limit(stored.growth, log.segment_count, free_bytes) if stored.growth else None
    log = replace(log, damaged_segments=stored.damaged_segments, merge_error=stored.merge_error)
    return replace(log, erasure=stored.erasure, archive=stored.archive, growth=stored.growth, forecast=forecast)


async def read_log_status(etcd: EtcdClient) -> LogStatus | None:
    """Return the status of the controller's last pass. Its pending deletions include those saved since."""
    item, newest_deletion = await asyncio.gather(etcd.get(STATUS_KEY), etcd.get(NEWEST_DELETION_KEY))
    if item is None:
        return None
    status = msgspec.json.decode(item.value, type=LogStatus)
    if not status.erasure or not newest_deletion or newest_deletion.mod_revision <= status.deletion_offset:
        return status
    if await count_segments(etcd, f"{WRITTEN_DIRECTORY}/") > _MAX_COUNTED_SEGMENTS:
        return replace(status, erasure=None)
    segments = (await read_catalog(etcd, status.deletion_offset)).deletion_segments
    count = sum(segment.row_count for segment in segments if segment.last_offset > status.deletion_offset)
    count += status.erasure.pending_deletion_count
    return replace(status, erasure=replace(status.erasure, pending_deletion_count=count))
