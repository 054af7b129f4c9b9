"""The log's keys in etcd, and reads of the committed segments."""

import bisect
import itertools
from collections.abc import Iterable
from typing import NamedTuple

import msgspec

from coengage.core.errors import CorruptFileError
from coengage.etcd.client import EtcdClient, KeyValue, Range, get_prefix_end
from coengage.log.format.records import RecordType
from coengage.log.format.segment import MERGED_DIRECTORY, WRITTEN_DIRECTORY, Segment

SEGMENTS_PREFIX = "/log/segments/"  # + file name: the descriptor of every segment on the storage nodes.
BUNDLES_PREFIX = "/log/bundles/"  # + index file name: the descriptor of every bundle in the archive.
EPOCHS_PREFIX = "/log/epochs/"  # + epoch ID: the file name of the epoch's last commit.
RECENT_PREFIX = "/log/recent/"  # + epoch ID/index: copies of each writer's last descriptors, which tailers poll.
COMMIT_COUNTER_KEY = f"{RECENT_PREFIX}counter"  # Its version counts the commits of all writers.
NEWEST_KEY = "/log/newest"  # Its mod_revision is the offset of the last commit that changes a graph.
NEWEST_RETRACTION_KEY = "/log/newest-retraction"  # Its mod_revision is the offset of the last retraction or undo.
NEWEST_DELETION_KEY = "/log/newest-deletion"  # Its mod_revision is the offset of the last user deletion.
TIMES_CHECKED_KEY = "/log/times-checked"  # Exists once no descriptor has a future time of release 0.5.0.
PIN_KEY = "/log/pin"  # The revisions in the names of the running build's files, one per line. Empty: all files.

# Their descriptors take 40% of etcd's quota, and their names fit into one request, which a cut's pin needs.
MAX_SEGMENT_COUNT = 200_000
_SEGMENT_DECODER = msgspec.msgpack.Decoder(Segment)


class Catalog(NamedTuple):
    """Committed segments at one etcd revision, in offset order."""

    revision: int
    segments: list[Segment]  # On the storage nodes.
    bundles: tuple[Segment, ...] = ()  # In the archive. Only an imported one can follow one of `event_segments`.

    @property
    def history_segments(self) -> list[Segment]:
        """All saved events. Their SegmentReader needs the archive."""
        return _sort_segments([*self.bundles, *self.event_segments])

    @property
    def event_segments(self) -> list[Segment]:
        return self._select_segments(RecordType.EVENT)

    @property
    def attribute_segments(self) -> list[Segment]:
        return self._select_segments(RecordType.ATTRIBUTE)

    @property
    def hide_segments(self) -> list[Segment]:
        return self._select_segments(RecordType.HIDE)

    @property
    def deletion_segments(self) -> list[Segment]:
        return self._select_segments(RecordType.DELETION)

    @property
    def retraction_segments(self) -> list[Segment]:
        return self._select_segments(RecordType.RETRACTION)

    def split_at_bundles(self, event_segments: Iterable[Segment]) -> list[list[Segment]]:
        """Return the runs of `event_segments` without a bundle between them. No merge may join two runs."""
        offsets = [bundle.first_offset for bundle in self.bundles]
        groups = itertools.groupby(event_segments, lambda segment: bisect.bisect(offsets, segment.first_offset))
        return [list(group) for _, group in groups]

    def _select_segments(self, record_type: RecordType) -> list[Segment]:
        return [segment for segment in self.segments if segment.holds_records(record_type)]


def decode_catalog(revision: int, items: Iterable[KeyValue]) -> Catalog:
    return Catalog(revision, _sort_segments(map(_decode_segment, items)))


async def read_catalog(etcd: EtcdClient, after_revision: int = 0, *, with_bundles: bool = False) -> Catalog:
    """Read the segments that may hold an offset above `after_revision`. If that is not 0, bundles are optional."""
    written_prefix, merged_prefix = (f"{SEGMENTS_PREFIX}{name}/" for name in (WRITTEN_DIRECTORY, MERGED_DIRECTORY))
    # etcd loads a whole range to filter it by revision. A merged segment's name has a revision above its offsets.
    starts = [(written_prefix, "", after_revision and after_revision + 1), (merged_prefix, f"{after_revision:012d}", 0)]
    reads = [
        Range(prefix + start, end=get_prefix_end(prefix), min_mod_revision=min_revision)
        for prefix, start, min_revision in starts
    ]
    if with_bundles or not after_revision:
        reads.append(Range(BUNDLES_PREFIX, prefix=True, min_mod_revision=after_revision))
    result = await etcd.txn([], reads)
    written, merged, *archived = result.ranges
    bundles = tuple(_sort_segments(_decode_segment(item) for read in archived for item in read.items))
    return decode_catalog(result.revision, [*written.items, *merged.items])._replace(bundles=bundles)


async def read_bundles(etcd: EtcdClient) -> tuple[Segment, ...]:
    return tuple(map(_decode_segment, (await etcd.range(BUNDLES_PREFIX, prefix=True)).items))


async def count_segments(etcd: EtcdClient, name_prefix: str = "") -> int:
    request = Range(SEGMENTS_PREFIX + name_prefix, prefix=True).encode() | {"count_only": True}
    return int((await etcd.call("kv/range", request)).get("count", 0))


def _sort_segments(segments: Iterable[Segment]) -> list[Segment]:
    return sorted(segments, key=lambda segment: segment.first_offset)


def _decode_segment(item: KeyValue) -> Segment:
    try:
        segment = _SEGMENT_DECODER.decode(item.value)
    except msgspec.DecodeError as error:
        raise CorruptFileError(f"unsupported segment descriptor at {item.key}: {error}") from error
    if segment.is_merged and (segment.last_offset or not segment.is_imported):
        return segment
    return msgspec.structs.replace(segment, first_offset=item.mod_revision, last_offset=item.mod_revision)
