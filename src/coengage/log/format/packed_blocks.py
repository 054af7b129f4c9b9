"""The blocks of unmerged events. Each is a header, a fixed-size record per row, the user IDs and the item IDs.

Blocks are joined by copying bytes. An Arrow record batch costs ten times that per block.
With SPARSE_FLAG in its row count, a block ends with an Arrow stream of sparse columns and that stream's size.
"""

import itertools
import struct
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from coengage.core.rows import Buffer, compute_offsets
from coengage.core.slots import SLOT_COUNT
from coengage.events.schema import concatenate_events, list_sparse_columns
from coengage.jit.arrays import as_uint32, copy_elements, define_cast
from coengage.jit.intrinsics import compile_entry, compile_inline
from coengage.jit.types import Array, Bytes, Struct, UInt8, UInt16, get_dtype

PACKED_SCHEMA = pa.schema(
    {
        "user_id": pa.string(),
        "item_id": pa.string(),
        "event_type": pa.int32(),
        "timestamp": pa.int64(),
        "slot": pa.uint8(),
    }
)
_COLUMN_NAMES = PACKED_SCHEMA.names
_HEADER = struct.Struct("<II")  # The row count, and the bytes of all user IDs.
SPARSE_FLAG = 1 << 31
_STREAM_SIZE = struct.Struct("<I")


class _Record(Struct):
    timestamp: int
    user_length: UInt16
    item_length: UInt16
    event_type: UInt16
    slot: UInt8


class _Cursors(Struct):
    """Where a block's next record and IDs go."""

    record: int
    user: int
    item: int


_RECORD, as_records = get_dtype(_Record), define_cast(Array[_Record])
HEADER_SIZE, RECORD_SIZE = _HEADER.size, _RECORD.itemsize


class PackedRows(NamedTuple):
    records: NDArray[np.void]
    user_data: Buffer
    item_data: Buffer
    sparse_columns: pa.Table | None


def pack_rows(batch: pa.RecordBatch) -> PackedRows:
    """`batch` has PACKED_SCHEMA, and may have sparse columns."""
    user_ids, item_ids, event_types, timestamps, slots = batch.columns[: len(PACKED_SCHEMA)]
    records = np.empty(len(batch), _RECORD)
    records["timestamp"], records["event_type"] = timestamps.to_numpy(), event_types.to_numpy()
    records["user_length"], user_data = _split_strings(user_ids)
    records["item_length"], item_data = _split_strings(item_ids)
    records["slot"], names = slots.to_numpy(), list_sparse_columns(batch)
    return PackedRows(records, user_data, item_data, pa.table(batch.select(names)) if names else None)


@compile_inline
def _copy_part(content: Bytes, position: int, source: Bytes, size: int) -> tuple[int, Bytes]:
    copy_elements(content[position:], source, size)
    return position + size, source[size:]


@compile_entry
def _distribute_rows(data: Bytes, users: Bytes, items: Bytes, cursors: Array[_Cursors], content: Bytes) -> None:
    """Write a block for each of `cursors`, which are zero. Each `item` cursor then has its block's end."""
    records, end = as_records(data), 0
    for row in range(len(records)):
        sizes = cursors[records[row].slot * len(cursors) // SLOT_COUNT]
        sizes.record += 1
        sizes.user += records[row].user_length
        sizes.item += records[row].item_length
    for index in range(len(cursors)):
        cursor = cursors[index]
        row_count, user_size, item_size = cursor.record, cursor.user, cursor.item
        if row_count:
            as_uint32(content[end:])[0], as_uint32(content[end:])[1] = row_count, user_size
            end += HEADER_SIZE
        cursor.record, cursor.user = end, end + RECORD_SIZE * row_count
        cursor.item = cursor.user + user_size
        end = cursor.item + item_size
    for row in range(len(records)):
        record = records[row]
        cursor = cursors[record.slot * len(cursors) // SLOT_COUNT]
        cursor.record, data = _copy_part(content, cursor.record, data, RECORD_SIZE)
        cursor.user, users = _copy_part(content, cursor.user, users, record.user_length)
        cursor.item, items = _copy_part(content, cursor.item, items, record.item_length)


def pack_blocks(rows: PackedRows, block_width: int) -> list[Buffer]:
    """Return a block for each `block_width` slots. Rows keep their order within a block."""
    parts: list[Bytes] = [Array(UInt8, data) for data in (rows.records.view(np.uint8), rows.user_data, rows.item_data)]
    cursors = np.zeros(SLOT_COUNT // block_width, get_dtype(_Cursors))
    content = np.empty(sum(map(len, parts)) + HEADER_SIZE * len(cursors), np.uint8)
    _distribute_rows(parts[0], parts[1], parts[2], Array(_Cursors, cursors), Array(UInt8, content))
    data = content.data
    blocks: list[Buffer] = [data[start:end] for start, end in itertools.pairwise([0, *cursors["item"].tolist()])]
    if rows.sparse_columns is None:
        return blocks
    block_indexes = (rows.records["slot"] // np.uint16(block_width)).astype(np.uint8)
    (columns,) = rows.sparse_columns.take(np.argsort(block_indexes, kind="stable")).combine_chunks().to_batches()
    bounds = itertools.pairwise(compute_offsets(np.bincount(block_indexes, minlength=len(blocks))).tolist())
    return [
        _append_sparse_columns(block, columns[start:end]) for block, (start, end) in zip(blocks, bounds, strict=True)
    ]


def _append_sparse_columns(block: Buffer, columns: pa.RecordBatch) -> Buffer:
    if all(column.null_count == len(column) for column in columns.columns):
        return block
    sink, (row_count, user_size) = pa.BufferOutputStream(), _HEADER.unpack_from(block)
    with pa.ipc.new_stream(sink, columns.schema) as writer:
        writer.write_batch(columns)
    header, stream = _HEADER.pack(row_count | SPARSE_FLAG, user_size), sink.getvalue()
    return b"".join((header, block[_HEADER.size :], stream, _STREAM_SIZE.pack(len(stream))))


def concatenate_blocks(blocks: Sequence[Buffer]) -> tuple[PackedRows, NDArray[np.int64]]:
    """Return the rows of all `blocks`, and each block's row count."""
    record_parts, user_parts, item_parts, row_counts, sparse_parts = [], [], [], [], {}
    for index, content in enumerate(blocks):
        block = memoryview(content)
        row_count, user_size = _HEADER.unpack_from(block)
        if row_count & SPARSE_FLAG:
            start = -_STREAM_SIZE.size - _STREAM_SIZE.unpack(block[-_STREAM_SIZE.size :])[0]
            sparse_parts[index] = pa.ipc.open_stream(bytes(block[start:])).read_all()  # The copy is aligned.
            block, row_count = block[:start], row_count - SPARSE_FLAG
        user_start = HEADER_SIZE + RECORD_SIZE * row_count
        record_parts.append(block[HEADER_SIZE:user_start])
        user_parts.append(block[user_start : user_start + user_size])
        item_parts.append(block[user_start + user_size :])
        row_counts.append(row_count)
    sparse_columns = None
    if sparse_parts:
        name = next(iter(sparse_parts.values())).column_names[0]
        sparse_columns = concatenate_events(
            sparse_parts.get(index) or pa.table({name: pa.nulls(count)}) for index, count in enumerate(row_counts)
        )
    records = np.frombuffer(bytearray().join(record_parts), _RECORD)
    return PackedRows(records, b"".join(user_parts), b"".join(item_parts), sparse_columns), np.array(row_counts)


def unpack_rows(rows: PackedRows) -> dict[str, pa.Array]:
    """Return the columns of PACKED_SCHEMA, and the sparse columns."""
    records, user_data, item_data, sparse_columns = rows
    arrays = [
        _join_strings(records["user_length"], user_data),
        _join_strings(records["item_length"], item_data),
        _wrap_array(records["event_type"].astype(np.int32), pa.int32()),
        _wrap_array(records["timestamp"].copy(), pa.int64()),
        _wrap_array(records["slot"].copy(), pa.uint8()),
    ]
    columns = dict(zip(_COLUMN_NAMES, arrays, strict=True))
    if sparse_columns is not None:
        columns |= {name: sparse_columns[name].combine_chunks() for name in sparse_columns.column_names}
    return columns


def convert_record_batch(block: Buffer) -> Buffer:
    """Convert a block of format version 1, which is an Arrow record batch."""
    return pack_blocks(pack_rows(pa.ipc.read_record_batch(pa.py_buffer(block), PACKED_SCHEMA)), SLOT_COUNT)[0]


def _wrap_array(values: NDArray[np.generic], value_type: pa.DataType) -> pa.Array:
    return pa.Array.from_buffers(value_type, len(values), [None, pa.py_buffer(values)])


def _split_strings(array: pa.StringArray) -> tuple[NDArray[np.int32], memoryview]:
    """Return the lengths and the bytes."""
    _, offset_buffer, data = array.buffers()
    offsets = np.frombuffer(offset_buffer, np.int32, len(array) + 1, 4 * array.offset)
    return offsets[1:] - offsets[:-1], memoryview(data)[offsets[0] : offsets[-1]]


def _join_strings(lengths: NDArray[np.uint16], data: Buffer) -> pa.StringArray:
    offsets = np.zeros(len(lengths) + 1, np.int32)
    lengths.cumsum(dtype=np.int32, out=offsets[1:])
    return pa.Array.from_buffers(pa.string(), len(lengths), [None, pa.py_buffer(offsets), pa.py_buffer(data)])
