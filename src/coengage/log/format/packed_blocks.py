"""The blocks of unmerged events. Each is a header, a fixed-size record per row, the user IDs and the item IDs.

A block is cut from and joined to others by slicing bytes. An Arrow record batch costs ten times that per block.
With _SPARSE_FLAG in its row count, a block ends with an Arrow stream of sparse columns and that stream's size.
"""

import itertools
import struct
from collections.abc import Sequence

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from coengage.core.rows import Buffer
from coengage.events.schema import concatenate_events, list_sparse_columns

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
_SPARSE_FLAG = 1 << 31
_STREAM_SIZE = struct.Struct("<I")
_RECORD = np.dtype(
    [("timestamp", "<i8"), ("user_length", "<u2"), ("item_length", "<u2"), ("event_type", "<u2"), ("slot", "u1")]
)


def pack_blocks(batch: pa.RecordBatch, bounds: NDArray[np.int64]) -> list[Buffer]:
    """Return a block for the rows of `batch` (PACKED_SCHEMA) between each pair of `bounds`."""
    user_ids, item_ids, event_types, timestamps, slots = batch.columns[: len(PACKED_SCHEMA)]
    (user_offsets, user_data), (item_offsets, item_data) = _view_strings(user_ids), _view_strings(item_ids)
    records = np.empty(len(batch), _RECORD)
    records["timestamp"], records["event_type"] = timestamps.to_numpy(), event_types.to_numpy()
    records["user_length"] = user_offsets[1:] - user_offsets[:-1]
    records["item_length"] = item_offsets[1:] - item_offsets[:-1]
    records["slot"] = slots.to_numpy()
    record_data, size = records.view(np.uint8).data, _RECORD.itemsize
    positions = zip(bounds.tolist(), user_offsets[bounds].tolist(), item_offsets[bounds].tolist(), strict=True)
    blocks: list[Buffer] = []
    for (start, user_start, item_start), (end, user_end, item_end) in itertools.pairwise(positions):
        parts = record_data[size * start : size * end], user_data[user_start:user_end], item_data[item_start:item_end]
        blocks.append(b"".join((_HEADER.pack(end - start, user_end - user_start), *parts)) if end > start else b"")
    if names := list_sparse_columns(batch):
        ranges, columns = zip(blocks, itertools.pairwise(bounds.tolist()), strict=True), batch.select(names)
        return [_append_sparse_columns(block, columns[start:end]) for block, (start, end) in ranges]
    return blocks


def _append_sparse_columns(block: Buffer, columns: pa.RecordBatch) -> Buffer:
    if all(column.null_count == len(column) for column in columns.columns):
        return block
    sink, (row_count, user_size) = pa.BufferOutputStream(), _HEADER.unpack_from(block)
    with pa.ipc.new_stream(sink, columns.schema) as writer:
        writer.write_batch(columns)
    header, stream = _HEADER.pack(row_count | _SPARSE_FLAG, user_size), sink.getvalue()
    return b"".join((header, block[_HEADER.size :], stream, _STREAM_SIZE.pack(len(stream))))


def unpack_blocks(blocks: Sequence[Buffer]) -> tuple[dict[str, pa.Array], NDArray[np.int64]]:
    """Return the columns of PACKED_SCHEMA and the sparse columns of all `blocks`, and each block's row count."""
    record_parts, user_parts, item_parts, row_counts, sparse_parts = [], [], [], [], {}
    for index, content in enumerate(blocks):
        block = memoryview(content)
        row_count, user_size = _HEADER.unpack_from(block)
        if row_count & _SPARSE_FLAG:
            start = -_STREAM_SIZE.size - _STREAM_SIZE.unpack(block[-_STREAM_SIZE.size :])[0]
            sparse_parts[index] = pa.ipc.open_stream(bytes(block[start:])).read_all()  # The copy is aligned.
            block, row_count = block[:start], row_count - _SPARSE_FLAG
        user_start = _HEADER.size + _RECORD.itemsize * row_count
        record_parts.append(block[_HEADER.size : user_start])
        user_parts.append(block[user_start : user_start + user_size])
        item_parts.append(block[user_start + user_size :])
        row_counts.append(row_count)
    records = np.frombuffer(b"".join(record_parts), _RECORD)
    arrays = [
        _join_strings(records["user_length"], user_parts),
        _join_strings(records["item_length"], item_parts),
        _wrap_array(records["event_type"].astype(np.int32), pa.int32()),
        _wrap_array(records["timestamp"].copy(), pa.int64()),
        _wrap_array(records["slot"].copy(), pa.uint8()),
    ]
    columns = dict(zip(_COLUMN_NAMES, arrays, strict=True))
    if sparse_parts:
        name = next(iter(sparse_parts.values())).column_names[0]
        table = concatenate_events(
            sparse_parts.get(index) or pa.table({name: pa.nulls(count)}) for index, count in enumerate(row_counts)
        )
        columns |= {name: table[name].combine_chunks() for name in table.column_names}
    return columns, np.array(row_counts)


def convert_record_batch(block: Buffer) -> Buffer:
    """Convert a block of format version 1, which is an Arrow record batch."""
    batch = pa.ipc.read_record_batch(pa.py_buffer(block), PACKED_SCHEMA)
    return pack_blocks(batch, np.array([0, len(batch)]))[0]


def _wrap_array(values: NDArray[np.generic], value_type: pa.DataType) -> pa.Array:
    return pa.Array.from_buffers(value_type, len(values), [None, pa.py_buffer(values)])


def _view_strings(array: pa.StringArray) -> tuple[NDArray[np.int32], memoryview]:
    _, offsets, data = array.buffers()
    return np.frombuffer(offsets, np.int32, len(array) + 1, 4 * array.offset), memoryview(data)


def _join_strings(lengths: NDArray[np.uint16], parts: list[memoryview]) -> pa.StringArray:
    offsets = np.zeros(len(lengths) + 1, np.int32)
    lengths.cumsum(dtype=np.int32, out=offsets[1:])
    buffers = [None, pa.py_buffer(offsets), pa.py_buffer(b"".join(parts))]
    return pa.Array.from_buffers(pa.string(), len(lengths), buffers)
