"""The primary's choice of the stored blocks that continue a stream, and the follower's decoding of them."""

import itertools
from collections.abc import Sequence

import pyarrow as pa

from coengage.config import Config
from coengage.core.slots import SLOT_COUNT
from coengage.events.schema import concatenate_events
from coengage.follow.messages import Cursor, Part, Stream, StreamRequest, get_record_type
from coengage.log.archive.bundle import expand_bundles
from coengage.log.archive.store import Archive
from coengage.log.format.records import ROW_SCHEMAS, RecordType
from coengage.log.format.segment import Segment, decode_blocks
from coengage.log.metadata.catalog import Catalog
from coengage.log.read.reader import SegmentReader, Window
from coengage.migrations.directives import convert_directives
from coengage.transport.files.client import FileClient

_UNSPLIT_STREAMS = ("retraction", "deletion")  # A follower orders their records by the offset alone.


def _select_stream(catalog: Catalog, stream: Stream) -> list[Segment]:
    if (record_type := get_record_type(stream)) != RecordType.EVENT:
        return [segment for segment in catalog.segments if segment.holds_records(record_type)]
    return [segment for segment in catalog.history_segments if segment.is_imported == (stream == "import")]


def _select_run(segments: Sequence[Segment], request: StreamRequest, max_offset: int) -> tuple[list[Segment], int]:
    """Return the segments of the next range of offsets, and its end. That range stays until all its slots are read."""
    cursor = request.cursor
    unread = Window(cursor.offset).select_segments(segments)
    sizes = itertools.accumulate(segment.decoded_size for segment in unread)
    prefix = unread[: max(sum(size <= request.max_bytes for size in sizes), 1)]
    last_offset = max_offset if len(prefix) == len(unread) else max(segment.last_offset for segment in prefix)
    last_offset = cursor.end_offset if cursor.slot else last_offset
    return [segment for segment in unread if segment.first_offset <= last_offset], last_offset


async def read_part(
    config: Config, files: FileClient, catalog: Catalog, stream: Stream, request: StreamRequest
) -> Part:
    """Return about `request.max_bytes` or less. The stream is complete if the next cursor is at the catalog's end."""
    archive, cursor, segments = Archive(config), request.cursor, _select_stream(catalog, stream)
    run, last_offset = _select_run(segments, request, catalog.revision)
    run, last_offset = _select_run(await expand_bundles(archive, run), request, last_offset)
    size = 1 if stream in _UNSPLIT_STREAMS else max(sum(segment.decoded_size for segment in run), 1)
    slot_count = 1 << max(SLOT_COUNT * request.max_bytes // size, 1).bit_length() - 1  # Aligned with the blocks.
    slots = range(cursor.slot, min(cursor.slot + slot_count, SLOT_COUNT))
    next_cursor = Cursor(last_offset) if slots.stop == SLOT_COUNT else Cursor(cursor.offset, last_offset, slots.stop)
    blocks = await SegmentReader(files, config.cluster.storage_nodes, slots, archive=archive).read_blocks(run)
    return Part(stream, cursor.offset, last_offset, (slots.start, slots.stop), next_cursor, run, blocks)


def decode_part(part: Part, hash_key: bytes) -> pa.Table:
    """Return the part's records, with the primary's offsets. Raise CorruptFileError for a damaged block."""
    record_type, slots, contents = get_record_type(part.stream), range(*part.slots), iter(part.blocks)
    tables = []
    for (stored_type, _), group in itertools.groupby(part.segments, lambda other: (other.record_type, other.is_packed)):
        if blocks := [block for segment in group for block in segment.find_blocks(slots)]:
            group_contents = list(itertools.islice(contents, len(blocks)))
            for block, content in zip(blocks, group_contents, strict=True):
                block.verify(content)
            rows = part.select_rows(decode_blocks(blocks, group_contents, slots))
            tables.append(convert_directives(rows, record_type, hash_key) if stored_type != record_type else rows)
    return concatenate_events(tables) if tables else ROW_SCHEMAS[record_type].empty_table()
