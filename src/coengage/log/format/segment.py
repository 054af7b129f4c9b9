"""The segment format: blocks of records of one type, each block covering an equal range of slots.

Unmerged events' blocks are packed or compact (packed_blocks.py, compact_blocks.py), and all others are Parquet files.
The descriptor holds each block's end and checksum, so a verified range read takes one request.

These additions need no new format version: a record type in records.py, a descriptor field at the end with a default,
a sparse event field, and a column with an entry in _COLUMN_DEFAULTS, which gives its value in the blocks that lack it.
"""

import functools
import struct
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import Executor
from itertools import pairwise
from typing import Literal, NamedTuple, TypeAlias

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import xxhash
from numpy.typing import NDArray

from coengage.core.errors import CorruptFileError
from coengage.core.files import FileReference, compute_checksum
from coengage.core.rows import Buffer, compute_offsets
from coengage.core.slots import SLOT_COUNT
from coengage.events.schema import select_event_columns
from coengage.log.format.compact_blocks import expand_blocks
from coengage.log.format.packed_blocks import (
    PACKED_SCHEMA,
    concatenate_blocks,
    convert_record_batch,
    pack_blocks,
    pack_rows,
    unpack_rows,
)
from coengage.log.format.parquet_blocks import decode_parquet, encode_parquet, list_optional_columns
from coengage.log.format.records import ROW_SCHEMAS, RecordType
from coengage.migrations.directives import ACTION_NAMES

WRITTEN_DIRECTORY, MERGED_DIRECTORY = "log", "merged"  # The first component of a segment's file name.
BUNDLE_PREFIX, INDEX_SUFFIX = "bundle-", ".index"  # Of names in the archive. See archive/bundle.py.
IMPORT_PREFIX = f"{BUNDLE_PREFIX}import-"  # Of the bundles that workers write. See imports/.
_INDEX_ENTRY = struct.Struct("<II")  # A block's end position and checksum.

_Columns: TypeAlias = dict[str, pa.Array]


class CommittedRows(NamedTuple):
    """The events of a segment's offsets as they were committed, including those that deletions have since removed."""

    row_count: int
    checksum: int  # See events/checksum.py.


class Segment(msgspec.Struct, frozen=True, array_like=True):
    """The descriptor that etcd stores. The offset ranges of the segments of one record type are disjoint.

    Only the segments within an imported bundle share their offset.
    """

    # Version 2 introduced packed blocks, and version 3 record types. Only segments of compact blocks have version 4.
    # Only a follower's unmerged copies have version 5.
    format_version: Literal[1, 2, 3, 4, 5]
    name: str
    size: int
    checksum: str
    block_index: bytes
    event_types: tuple[str, ...]  # In blocks, `event_type` is an index into these names.
    stored_type: RecordType | bool  # In format versions 1 and 2, whether the rows are directives.
    holds_live_events: bool
    row_count: int
    decoded_size: int  # Bytes before compression.
    acknowledged_at: int  # The latest of its rows.
    first_offset: int = 0  # A writer or an import stores 0 for both offsets: they are the commit's revision.
    last_offset: int = 0
    first_user_id_offset: int = 0  # The lowest offset of a merged deletion whose `user_id` is not erased, or 0.
    committed_rows: CommittedRows | None = None  # Set by a merge of events. Until then, the segment has all its rows.
    # Of its events, or of those that its deletions list. None before release 0.5.1.
    max_timestamp: int | None = None
    omitted_rows: tuple[bytes, ...] = ()  # Per block, a bitmap of the rows that later writes overtook.
    time_error_ms: int = 0  # A writer's `acknowledged_at` is at most this much after the true time.

    @property
    def record_type(self) -> RecordType:
        if isinstance(self.stored_type, bool):
            return RecordType.DIRECTIVE if self.stored_type else RecordType.EVENT
        return self.stored_type

    @property
    def is_merged(self) -> bool:
        return self.name.startswith((MERGED_DIRECTORY, BUNDLE_PREFIX))

    @property
    def is_archived(self) -> bool:
        return self.name.startswith(BUNDLE_PREFIX)

    @property
    def is_bundle(self) -> bool:
        """Whether this descriptor has the totals of several archived segments, and no blocks of its own."""
        return self.name.endswith(INDEX_SUFFIX)

    @property
    def is_imported(self) -> bool:
        return self.name.startswith(IMPORT_PREFIX)

    @property
    def is_copy(self) -> bool:
        """Whether a follower wrote it. Like merged rows, its rows have their own times."""
        return self.format_version == 5

    @property
    def is_packed(self) -> bool:
        return not (self.is_merged or self.is_copy) and self.record_type in (RecordType.EVENT, RecordType.DIRECTIVE)

    @property
    def block_width(self) -> int:
        return SLOT_COUNT * _INDEX_ENTRY.size // len(self.block_index)

    def holds_records(self, record_type: RecordType) -> bool:
        if self.record_type == RecordType.DIRECTIVE:
            return any(name in self.event_types for name in ACTION_NAMES.get(record_type, ()))
        return self.record_type == record_type

    def get_file(self, addresses: Sequence[str]) -> FileReference:
        return FileReference(self.name, self.size, self.checksum, tuple(addresses))

    def find_blocks(self, slots: range) -> list["Block"]:
        """Return the nonempty blocks that overlap `slots`."""
        block_width = self.block_width
        first_index = slots.start // block_width
        start = self._get_index_entry(first_index - 1)[0] if first_index else 0
        blocks = []
        for index in range(first_index, -(-slots.stop // block_width)):
            end, checksum = self._get_index_entry(index)
            if end > start:
                blocks.append(Block(self, start, end, checksum, index * block_width))
            start = end
        return blocks

    def _get_index_entry(self, index: int) -> tuple[int, int]:
        return _INDEX_ENTRY.unpack_from(self.block_index, index * _INDEX_ENTRY.size)


class Block(NamedTuple):
    segment: Segment
    start: int
    end: int
    checksum: int
    first_slot: int

    def verify(self, data: Buffer) -> None:
        if _compute_block_checksum(data) != self.checksum:
            raise CorruptFileError(f"bytes {self.start}:{self.end} of segment {self.segment.name} fail their checksum")


_COLUMN_DEFAULTS: dict[str, Callable[[Segment], object]] = {
    "offset": lambda segment: segment.last_offset,
    "acknowledged_at": lambda segment: segment.acknowledged_at,
    "backfill": lambda segment: not segment.holds_live_events,
    "is_legacy": lambda segment: segment.format_version < 3,
    "future_hashes": lambda _: b"",
    "max_timestamp": lambda _: 0,
}


def choose_block_width(row_count: int) -> int:
    """Return the slots per block. Narrow blocks make range reads exact, but each block has a fixed cost."""
    return SLOT_COUNT if row_count < 512 else 16 if row_count < 262_144 else 1


def find_max_timestamp(rows: pa.Table, record_type: RecordType) -> int:
    name = {RecordType.EVENT: "timestamp", RecordType.DELETION: "max_timestamp"}.get(record_type)
    return int(rows[name].to_numpy().max(initial=0)) if name else 0


def unite_event_types(name_lists: Iterable[Iterable[str]]) -> tuple[str, ...]:
    return tuple({name: None for names in name_lists for name in names})


def describe_blocks(name: str, blocks: Sequence[Buffer]) -> tuple[Literal[3], str, int, str, bytes]:
    """Return the leading fields of the descriptor of a file that consists of `blocks`."""
    end, entries = 0, []
    for block in blocks:
        end += len(block)
        entries.append(_INDEX_ENTRY.pack(end, _compute_block_checksum(block)))
    return 3, name, end, compute_checksum(blocks), b"".join(entries)


def encode_blocks(
    rows: pa.Table,
    event_types: tuple[str, ...],
    slots: range,
    block_width: int,
    *,
    is_packed: bool = False,
    executor: Executor | None = None,
) -> list[Buffer]:
    """Return one block for each `block_width` of `slots`. Rows keep their order. Packed blocks cover all slots."""
    if rows.num_rows == 0:
        return [b""] * (len(slots) // block_width)
    (batch,) = (select_event_columns(rows, PACKED_SCHEMA.names) if is_packed else rows).combine_chunks().to_batches()
    if (type_index := batch.schema.get_field_index("event_type")) >= 0:
        types = batch[type_index]
        indexes = _remap_types(types.indices, tuple(types.dictionary.to_pylist()), event_types)
        batch = batch.set_column(type_index, "event_type", indexes)
    if is_packed:
        return pack_blocks(pack_rows(batch), block_width)
    bounds = np.array([0, len(batch)])
    if block_width < len(slots):
        block_indexes = (batch["slot"].to_numpy() - slots.start) // block_width
        batch = batch.take(np.argsort(block_indexes, kind="stable"))
        bounds = compute_offsets(np.bincount(block_indexes, minlength=len(slots) // block_width))
    parts = [batch[start:end] for start, end in pairwise(bounds.tolist())]
    return list((executor.map if executor else map)(lambda part: encode_parquet(part) if part.num_rows else b"", parts))


def regroup_blocks(
    segments: Sequence[Segment], contents: Sequence[Buffer], block_width: int
) -> tuple[tuple[str, ...], list[Buffer]]:
    """Return the event types and the packed blocks of the concatenation of `segments`, which have one block each."""
    event_types = unite_event_types(segment.event_types for segment in segments)
    rows, row_counts = concatenate_blocks(contents)
    for segment, (start, end) in zip(segments, pairwise(compute_offsets(row_counts).tolist()), strict=True):
        if segment.event_types != event_types[: len(segment.event_types)]:
            indexes = rows.records["event_type"][start:end]
            indexes[:] = _remap_types(pa.array(indexes), segment.event_types, event_types)
    return event_types, pack_blocks(rows, block_width)


def omit_rows(segment: Segment, slots: NDArray[np.uint8], is_omitted: NDArray[np.bool_]) -> Segment:
    """Return a descriptor of the same file that hides some rows. The arrays describe the input of `encode_blocks`."""
    block_indexes = slots.astype(np.uint16) // segment.block_width
    bounds = np.bincount(block_indexes, minlength=SLOT_COUNT // segment.block_width).cumsum()
    masks = np.split(is_omitted[np.argsort(block_indexes, kind="stable")], bounds[:-1])
    bitmaps = tuple(np.packbits(mask).tobytes() if mask.any() else b"" for mask in masks)
    return msgspec.structs.replace(segment, omitted_rows=bitmaps, row_count=len(slots) - int(is_omitted.sum()))


def _mark_omitted_rows(block: Block, row_count: int) -> NDArray[np.bool_]:
    bitmaps = block.segment.omitted_rows
    if not bitmaps or not (bitmap := bitmaps[block.first_slot // block.segment.block_width]):
        return np.zeros(row_count, np.bool_)
    return np.unpackbits(np.frombuffer(bitmap, np.uint8), count=row_count).view(np.bool_)


class MergedSegmentEncoder:
    """Encodes a merged segment in parts, whose slot ranges must be disjoint and cover all slots."""

    def __init__(self, record_type: RecordType, event_types: tuple[str, ...], block_width: int) -> None:
        self._record_type, self._event_types, self._block_width = record_type, event_types, block_width
        self._blocks: dict[int, list[Buffer]] = {}  # By first slot.
        self.row_count = self._acknowledged_at = self._max_timestamp = 0
        self._holds_live_events = False
        self._user_id_offsets: list[int | None] = []

    def add_rows(self, rows: pa.Table, slots: range) -> None:
        self.add_blocks(rows, slots, encode_blocks(rows, self._event_types, slots, self._block_width))

    def add_blocks(self, rows: pa.Table, slots: range, blocks: list[Buffer]) -> None:
        """Add `rows` that the caller has encoded, so that several threads can encode the parts."""
        self._blocks[slots.start] = blocks
        self.row_count += len(rows)
        self._acknowledged_at = max(self._acknowledged_at, pc.max(rows["acknowledged_at"]).as_py() or 0)
        self._max_timestamp = max(self._max_timestamp, find_max_timestamp(rows, self._record_type))
        if self._record_type == RecordType.EVENT:
            self._holds_live_events |= not pc.all(rows["backfill"], min_count=0).as_py()
        elif self._record_type == RecordType.DELETION:
            self._user_id_offsets.append(pc.min(rows["offset"].filter(pc.not_equal(rows["user_id"], ""))).as_py())

    def finish_segment(
        self, name: str, decoded_size: int, first_offset: int, last_offset: int
    ) -> tuple[Segment, list[Buffer]]:
        blocks = [block for first_slot in sorted(self._blocks) for block in self._blocks[first_slot]]
        segment = Segment(
            *describe_blocks(name, blocks),
            event_types=self._event_types,
            stored_type=self._record_type,
            holds_live_events=self._holds_live_events,
            row_count=self.row_count,
            decoded_size=decoded_size,
            acknowledged_at=self._acknowledged_at,
            first_offset=first_offset,
            last_offset=last_offset,
            first_user_id_offset=min(filter(None, self._user_id_offsets), default=0),
            max_timestamp=self._max_timestamp,
        )
        return segment, blocks


def encode_merged_segment(name: str, record_type: RecordType, rows: pa.Table) -> tuple[Segment, list[Buffer]]:
    """Encode at least one row in ROW_SCHEMAS[record_type]. The descriptor's offsets and time are those of the rows."""
    type_chunks = rows["event_type"].chunks if record_type == RecordType.EVENT else ()
    event_types = unite_event_types(chunk.dictionary.to_pylist() for chunk in type_chunks)
    encoder = MergedSegmentEncoder(record_type, event_types, choose_block_width(len(rows)))
    encoder.add_rows(rows, range(SLOT_COUNT))
    return encoder.finish_segment(name, rows.nbytes, pc.min(rows["offset"]).as_py(), pc.max(rows["offset"]).as_py())


def decode_blocks(blocks: Sequence[Block], contents: Sequence[Buffer], slots: range) -> pa.Table:
    """Return the rows in `slots`, in ROW_SCHEMAS. All blocks have the same `record_type` and `is_packed`."""
    if not blocks:
        return ROW_SCHEMAS[RecordType.EVENT].empty_table()
    segments = [block.segment for block in blocks]
    columns, row_counts = (_decode_packed if segments[0].is_packed else _decode_parquet)(segments, contents)
    if (indexes := columns.get("event_type")) is not None:
        event_types = unite_event_types(dict.fromkeys(segment.event_types for segment in segments))
        if any(segment.event_types != event_types for segment in segments):
            parts = zip(segments, pairwise(compute_offsets(row_counts).tolist()), strict=True)
            indexes = pa.concat_arrays(
                [_remap_types(indexes[start:end], segment.event_types, event_types) for segment, (start, end) in parts]
            )
        columns["event_type"] = pa.DictionaryArray.from_arrays(indexes, _create_dictionary(event_types), safe=False)
    rows = pa.table(columns, schema=ROW_SCHEMAS[segments[0].record_type])
    if segments[0].record_type == RecordType.EVENT:
        for name in list_optional_columns(columns):
            rows = rows.append_column(name, columns[name])
    if any(segment.omitted_rows for segment in segments):
        rows = rows.filter(~np.concatenate(list(map(_mark_omitted_rows, blocks, row_counts.tolist()))))
    row_slots = rows["slot"].to_numpy()
    if not rows or (row_slots.min() >= slots.start and row_slots.max() < slots.stop):
        return rows
    return rows.filter((row_slots >= slots.start) & (row_slots < slots.stop))


def _compute_block_checksum(data: Buffer) -> int:
    return xxhash.xxh3_64_intdigest(data) & 0xFFFFFFFF


def _remap_types(indexes: pa.Array, source_types: tuple[str, ...], target_types: tuple[str, ...]) -> pa.Array:
    if source_types == target_types[: len(source_types)]:
        return indexes
    return pa.array([target_types.index(name) for name in source_types], pa.int32()).take(indexes)


@functools.lru_cache(16)
def _create_dictionary(event_types: tuple[str, ...]) -> pa.StringArray:
    return pa.array(event_types, pa.string())


def _fill_defaults(columns: _Columns, segments: Sequence[Segment], row_counts: NDArray[np.int64] | int) -> _Columns:
    """Add the columns that the blocks lack. Each of `segments` has contributed its element of `row_counts`."""
    for name in ROW_SCHEMAS[segments[0].record_type].names:
        if name not in columns:
            columns[name] = pa.array(np.array(list(map(_COLUMN_DEFAULTS[name], segments))).repeat(row_counts))
    return columns


def _decode_parquet(segments: Sequence[Segment], contents: Sequence[Buffer]) -> tuple[_Columns, NDArray[np.int64]]:
    parts = [
        _fill_defaults(columns, [segment], len(columns["slot"]))
        for segment, columns in zip(segments, map(decode_parquet, contents), strict=True)
    ]
    row_counts = np.array([len(part["slot"]) for part in parts])
    types = {name: column.type for part in parts for name, column in part.items()}
    for part in parts:
        part.update({name: pa.nulls(len(part["slot"]), types[name]) for name in types.keys() - part.keys()})
    return {name: pa.concat_arrays([part[name] for part in parts]) for name in types}, row_counts


def _decode_packed(segments: Sequence[Segment], contents: Sequence[Buffer]) -> tuple[_Columns, NDArray[np.int64]]:
    versions, blocks = np.array([segment.format_version for segment in segments]), list(contents)
    for index in np.flatnonzero(versions == 1):
        blocks[index] = convert_record_batch(blocks[index])
    if len(indexes := np.flatnonzero(versions == 4)):
        for index, block in zip(indexes, expand_blocks([blocks[index] for index in indexes]), strict=True):
            blocks[index] = block
    rows, row_counts = concatenate_blocks(blocks)
    return _fill_defaults(unpack_rows(rows), segments, row_counts), row_counts
