"""The log's keys in etcd, and reads of the committed segments."""

from collections.abc import Iterable
from typing import NamedTuple

import msgspec

from coengage.cluster.etcd import EtcdClient, KeyValue, get_prefix_end
from coengage.core.errors import CorruptFileError
from coengage.log.segment import Segment

SEGMENTS_PREFIX = "/log/segments/"  # + file name: the descriptor of every committed segment.
EPOCHS_PREFIX = "/log/epochs/"  # + epoch ID: the file name of the epoch's last commit.
RECENT_PREFIX = "/log/recent/"  # + epoch ID/index: copies of each writer's last descriptors, which tailers poll.
COMMIT_COUNTER_KEY = f"{RECENT_PREFIX}counter"  # Its version counts the commits of all writers.
NEWEST_KEY = "/log/newest"  # Its mod_revision is the offset of the last commit that changes a graph.
PIN_KEY = "/log/pin"  # The file names that the running build reads, one per line. Empty: all files.

_PAGE_SIZE = 2000
_SEGMENT_DECODER = msgspec.msgpack.Decoder(Segment)


class Catalog(NamedTuple):
    """Committed segments at one etcd revision, in offset order."""

    revision: int
    event_segments: list[Segment]
    directive_segments: list[Segment]

    @property
    def segments(self) -> list[Segment]:
        return self.directive_segments + self.event_segments


def decode_catalog(revision: int, items: Iterable[KeyValue]) -> Catalog:
    catalog = Catalog(revision, [], [])
    for segment in sorted(map(_decode_segment, items), key=lambda segment: segment.first_offset):
        (catalog.directive_segments if segment.holds_directives else catalog.event_segments).append(segment)
    return catalog


async def read_catalog(etcd: EtcdClient, after_revision: int = 0) -> Catalog:
    """Read the segments that were written or merged after `after_revision`. They hold all later offsets."""
    items: list[KeyValue] = []
    start_key, end_key, revision = SEGMENTS_PREFIX, get_prefix_end(SEGMENTS_PREFIX), 0
    while True:
        page = await etcd.range(
            start_key, end=end_key, limit=_PAGE_SIZE, revision=revision, min_mod_revision=after_revision + 1
        )
        items += page.items
        revision = revision or page.revision
        if not page.more:
            return decode_catalog(revision, items)
        start_key = f"{items[-1].key}\0"


def _decode_segment(item: KeyValue) -> Segment:
    try:
        segment = _SEGMENT_DECODER.decode(item.value)
    except msgspec.DecodeError as error:
        raise CorruptFileError(f"unsupported segment descriptor at {item.key}: {error}") from error
    if segment.is_merged:
        return segment
    return msgspec.structs.replace(segment, first_offset=item.mod_revision, last_offset=item.mod_revision)
