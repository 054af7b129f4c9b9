"""Counts the saved events of an EventRange, with a bounded read."""

import asyncio
import contextlib
import itertools
import math
from typing import Annotated

from msgspec import Meta, Struct

from coengage.config import Config
from coengage.core.slots import SLOT_COUNT
from coengage.etcd.client import EtcdClient
from coengage.log.archive.store import Archive
from coengage.log.format.segment import Segment
from coengage.log.metadata.catalog import read_catalog
from coengage.log.read.reader import SegmentReader
from coengage.log.read.retractions import EventRange
from coengage.transport.files.client import FileClient

MAX_READ_ROWS = 10_000_000
_EXAMPLE_COUNT = 5
_MAX_TIME_DISORDER_MS = 60_000  # Concurrent writers don't commit in the order of their times.


class RangeSummary(Struct):
    event_count: Annotated[int, Meta(description="Including copies, and events that are already retracted.")]
    is_estimate: bool
    example_item_ids: list[str]


def _select_segments(events: EventRange, segments: list[Segment]) -> list[Segment]:
    """A descriptor has only its latest time, so the previous segment's time bounds its earliest."""
    end_time, pairs = events.end_time + _MAX_TIME_DISORDER_MS, itertools.pairwise(segments)
    started_segments = segments[:1] + [segment for previous, segment in pairs if previous.acknowledged_at < end_time]
    return events.select_segments(started_segments)


async def summarize_range(config: Config, etcd: EtcdClient, files: FileClient, events: EventRange) -> RangeSummary:
    """Beyond MAX_READ_ROWS, extrapolate from the first slots, and then from a share of the segments."""
    segments = _select_segments(events, (await read_catalog(etcd)).history_segments)
    row_count = sum(segment.row_count for segment in segments)
    slot_budget = min(MAX_READ_ROWS / max(row_count, 1), 1) * SLOT_COUNT
    slots, sampled_segments = range(math.ceil(slot_budget)), segments[:: math.ceil(1 / slot_budget)]
    reader = SegmentReader(files, config.cluster.storage_nodes, slots, archive=Archive(config))
    read_count, match_count, item_ids = 0, 0, list[str]()
    async with contextlib.aclosing(reader.read_groups(sampled_segments, is_bulk=True)) as groups:
        async for _, rows in groups:
            (indexes,) = (await asyncio.to_thread(events.match_events, rows)).nonzero()
            read_count, match_count = read_count + len(rows), match_count + len(indexes)
            item_ids += rows["item_id"].take(indexes[: _EXAMPLE_COUNT - len(item_ids)]).to_pylist()
    return RangeSummary(match_count * row_count // max(read_count, 1), read_count < row_count, item_ids)
