"""The segment format: blocks of rows, each covering an equal range of user slots.

A writer's blocks are packed (packed_blocks.py), and a merged segment's blocks are Parquet files. The
descriptor holds each block's end and checksum, so a verified range read takes one request.
A directive is stored as a row whose `user_id` is the ID and whose `event_type` is the action.
"""

import functools
import struct
from collections.abc import Iterable, Sequence
from itertools import pairwise
from typing import Literal, NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import xxhash
from numpy.typing import NDArray

from coengage.core.errors import CorruptFileError
from coengage.core.files import FileReference, compute_checksum
from coengage.core.rows import Buffer, compute_offsets
from coengage.core.slots import SLOT_COUNT
from coengage.events.schema import LOGGED_EVENT_SCHEMA, Action
from coengage.log.packed_blocks import PACKED_SCHEMA, convert_record_batch, pack_blocks, unpack_blocks, wrap_array

WRITTEN_DIRECTORY, MERGED_DIRECTORY = "log", "merged"  # The first component of a segment's file name.

ROW_SCHEMA = LOGGED_EVENT_SCHEMA.append(pa.field("slot", pa.uint8()))

# In blocks, `event_type` is an index into the descriptor's `event_types`.
_TYPE_COLUMN = ROW_SCHEMA.get_field_index("event_type")
_MERGED_SCHEMA = pa.schema(
    field.with_nullable(False) for field in ROW_SCHEMA.set(_TYPE_COLUMN, PACKED_SCHEMA.field("event_type"))
)
_PARQUET_ENCODINGS = {
    "user_id": "DELTA_LENGTH_BYTE_ARRAY",
    "item_id": "DELTA_LENGTH_BYTE_ARRAY",
    "timestamp": "DELTA_BINARY_PACKED",
    "offset": "DELTA_BINARY_PACKED",
    "acknowledged_at": "DELTA_BINARY_PACKED",
}
_INDEX_ENTRY = struct.Struct("<II")  # A block's end position and checksum.


class Segment(msgspec.Struct, frozen=True, array_like=True):
    """The descriptor that etcd stores. The offset ranges of event segments are disjoint, as are those of directives."""

    format_version: Literal[1, 2]  # They differ only in the blocks of unmerged segments.
    name: str
    size: int
    checksum: str
    block_index: bytes
    event_types: tuple[str, ...]
    holds_directives: bool
    holds_live_events: bool
    row_count: int
    decoded_size: int  # Bytes before compression.
    acknowledged_at: int  # The latest of its rows.
    first_offset: int = 0  # A writer stores 0 for both offsets: they are the commit's revision.
    last_offset: int = 0

    @property
    def is_merged(self) -> bool:
        return self.name.startswith(MERGED_DIRECTORY)

    @property
    def holds_deletions(self) -> bool:
        return self.holds_directives and Action.DELETE_USER.name in self.event_types

    @property
    def block_width(self) -> int:
        return SLOT_COUNT * _INDEX_ENTRY.size // len(self.block_index)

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


def choose_block_width(row_count: int) -> int:
    """Return the slots per block. Narrow blocks make range reads exact, but each block has a fixed cost."""
    return SLOT_COUNT if row_count < 512 else 16 if row_count < 262_144 else 1


def unite_event_types(name_lists: Iterable[Iterable[str]]) -> tuple[str, ...]:
    return tuple({name: None for names in name_lists for name in names})


def describe_blocks(name: str, blocks: Sequence[Buffer]) -> tuple[Literal[2], str, int, str, bytes]:
    """Return the leading fields of the descriptor of a file that consists of `blocks`."""
    end, entries = 0, []
    for block in blocks:
        end += len(block)
        entries.append(_INDEX_ENTRY.pack(end, _compute_block_checksum(block)))
    return 2, name, end, compute_checksum(blocks), b"".join(entries)


def encode_blocks(
    rows: pa.Table, event_types: tuple[str, ...], slots: range, block_width: int, *, is_merged: bool
) -> list[Buffer]:
    """Return one block for each `block_width` of `slots`. Rows keep their order within a block."""
    if rows.num_rows == 0:
        return [b""] * (len(slots) // block_width)
    schema = _MERGED_SCHEMA if is_merged else PACKED_SCHEMA
    columns = [column.chunk(0) for column in rows.select(schema.names).combine_chunks().columns]
    types = columns[_TYPE_COLUMN]
    columns[_TYPE_COLUMN] = _remap_types(types.indices, tuple(types.dictionary.to_pylist()), event_types)
    batch = pa.RecordBatch.from_arrays(columns, schema=schema)
    bounds = np.array([0, len(batch)])
    if block_width < len(slots):
        block_indexes = (batch["slot"].to_numpy() - slots.start) // block_width
        batch = batch.take(np.argsort(block_indexes, kind="stable"))
        bounds = compute_offsets(np.bincount(block_indexes, minlength=len(slots) // block_width))
    if not is_merged:
        return pack_blocks(batch, bounds)
    return [_encode_parquet(batch[start:end]) if end > start else b"" for start, end in pairwise(bounds.tolist())]


def decode_blocks(blocks: Sequence[Block], contents: Sequence[Buffer], slots: range) -> pa.Table:
    """Return the rows in `slots`, in ROW_SCHEMA. The blocks are either all merged or all not."""
    if not blocks:
        return ROW_SCHEMA.empty_table()
    segments = [block.segment for block in blocks]
    event_types = unite_event_types(dict.fromkeys(segment.event_types for segment in segments))
    columns, row_counts = _decode_parquet(contents) if segments[0].is_merged else _decode_packed(segments, contents)
    indexes, slot_column = columns[_TYPE_COLUMN], columns[-1]
    if any(segment.event_types != event_types for segment in segments):
        parts = zip(segments, pairwise(compute_offsets(row_counts).tolist()), strict=True)
        indexes = pa.concat_arrays(
            [_remap_types(indexes[start:end], segment.event_types, event_types) for segment, (start, end) in parts]
        )
    columns[_TYPE_COLUMN] = pa.DictionaryArray.from_arrays(indexes, _create_dictionary(event_types), safe=False)
    rows = pa.Table.from_arrays(columns, schema=ROW_SCHEMA)
    row_slots = slot_column.to_numpy()
    if row_slots.min() >= slots.start and row_slots.max() < slots.stop:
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


def _encode_parquet(batch: pa.RecordBatch) -> Buffer:
    sink = pa.BufferOutputStream()
    pq.write_table(
        pa.Table.from_batches([batch]),
        sink,
        compression="zstd",
        use_dictionary=["event_type", "slot"],
        column_encoding=_PARQUET_ENCODINGS,
        write_statistics=False,
        store_schema=False,
    )
    return sink.getvalue().to_pybytes()


def _decode_parquet(contents: Sequence[Buffer]) -> tuple[list[pa.Array], NDArray[np.int64]]:
    files = (pq.ParquetFile(pa.BufferReader(pa.py_buffer(data)), pre_buffer=False) for data in contents)
    tables = [file.read(use_threads=False) for file in files]
    columns = [column.chunk(0) for column in pa.concat_tables(tables).combine_chunks().columns]
    return columns, np.array([len(table) for table in tables])


def _decode_packed(segments: Sequence[Segment], contents: Sequence[Buffer]) -> tuple[list[pa.Array], NDArray[np.int64]]:
    (*columns, slot_column), row_counts = unpack_blocks(
        [
            convert_record_batch(data) if segment.format_version == 1 else data
            for segment, data in zip(segments, contents, strict=True)
        ]
    )
    columns += [
        wrap_array(np.array([segment.last_offset for segment in segments]).repeat(row_counts), pa.int64()),
        wrap_array(np.array([segment.acknowledged_at for segment in segments]).repeat(row_counts), pa.int64()),
        pa.array(np.array([not segment.holds_live_events for segment in segments]).repeat(row_counts)),
    ]
    return [*columns, slot_column], row_counts
