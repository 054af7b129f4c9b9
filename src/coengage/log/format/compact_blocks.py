"""The smaller form in which a relay stores large packed blocks. See journal/decisions/log/ingest-process.md.

A compact block has the packed block's size in 4 bytes, its header, its rows, and its remaining bytes. A row has its
timestamp's difference from the previous row's, its slot, its type and its two IDs. An ID has the count of its final
decimal digits, the prefix before them unless the previous row's is equal, and their value. Most numbers are varints.
"""

import itertools
from collections.abc import Sequence

import numpy as np

from coengage.core.rows import Buffer, compute_offsets
from coengage.jit.arrays import as_uint32, copy_elements
from coengage.jit.intrinsics import compile_entry, compile_inline
from coengage.jit.types import Array, Bytes, UInt8
from coengage.log.format.packed_blocks import HEADER_SIZE, RECORD_SIZE, SPARSE_FLAG, as_records

_SIZE_BYTES = 4
_MAX_DIGIT_COUNT, _SAME_PREFIX_FLAG = 18, 0x20
_ZERO = ord("0")


@compile_inline
def _write_varint(target: Bytes, value: int) -> Bytes:
    while value >= 0x80:
        target[0], target, value = value | 0x80, target[1:], value >> 7
    target[0] = value
    return target[1:]


@compile_inline
def _read_varint(source: Bytes) -> tuple[int, Bytes]:
    value, size = source[0] & 0x7F, 1
    while source[size - 1] >= 0x80:
        value, size = value | (source[size] & 0x7F) << 7 * size, size + 1
    return value, source[size:]


@compile_inline
def _write_id(target: Bytes, id_bytes: Bytes, prefix: Bytes) -> tuple[Bytes, Bytes]:
    """Return the rest of `target`, and the ID's prefix. `prefix` is that of the previous row."""
    length, value, factor = len(id_bytes), 0, 1
    while length > max(len(id_bytes) - _MAX_DIGIT_COUNT, 0) and _ZERO <= id_bytes[length - 1] <= _ZERO + 9:
        length, value, factor = length - 1, value + factor * (id_bytes[length - 1] - _ZERO), 10 * factor
    equal_count = 0
    while equal_count < length == len(prefix) and id_bytes[equal_count] == prefix[equal_count]:
        equal_count += 1
    is_same = equal_count == length == len(prefix)
    target[0], target = len(id_bytes) - length | _SAME_PREFIX_FLAG * is_same, target[1:]
    if not is_same:
        target = _write_varint(target, length)
        copy_elements(target, id_bytes, length)
        target = target[length:]
    return _write_varint(target, value) if length < len(id_bytes) else target, id_bytes[:length]


@compile_inline
def _read_id(source: Bytes, target: Bytes, prefix: Bytes) -> tuple[Bytes, Bytes, int]:
    """Return the rest of `source`, the ID's prefix, and the ID's length."""
    tag, source, value = source[0], source[1:], 0
    if tag < _SAME_PREFIX_FLAG:
        length, source = _read_varint(source)
        prefix, source = source[:length], source[length:]
    length = len(prefix) + tag % _SAME_PREFIX_FLAG
    if length > len(target):
        raise ValueError("an ID exceeds its compact block")
    copy_elements(target, prefix, len(prefix))
    if length > len(prefix):
        value, source = _read_varint(source)
    for index in range(length - 1, len(prefix) - 1, -1):
        target[index], value = _ZERO + value % 10, value // 10
    return source, prefix, length


@compile_inline
def _split_block(block: Bytes) -> tuple[int, Bytes, Bytes]:
    """Return a packed block's row count, and its bytes from the user IDs and from the item IDs on."""
    row_count = as_uint32(block)[0] & ~SPARSE_FLAG
    users = block[HEADER_SIZE + RECORD_SIZE * row_count :]
    return row_count, users, users[as_uint32(block)[1] :]


@compile_entry
def _compact_blocks(content: Bytes, offsets: Array[int], output: Bytes, ends: Array[int]) -> None:
    target = output
    for number in range(len(ends)):
        block = content[offsets[number] : offsets[number + 1]]
        if len(block) != 0:
            as_uint32(target)[0] = len(block)
            copy_elements(target[_SIZE_BYTES:], block, HEADER_SIZE)
            records, (row_count, users, items) = as_records(block[HEADER_SIZE:]), _split_block(block)
            target, user_prefix, item_prefix, timestamp = target[_SIZE_BYTES + HEADER_SIZE :], users[:0], items[:0], 0
            for row in range(row_count):
                record = records[row]
                step, timestamp = record.timestamp - timestamp, record.timestamp
                target = _write_varint(target, step << 1 ^ step >> 63)
                target[0], target = record.slot, _write_varint(target[1:], record.event_type)
                target, user_prefix = _write_id(target, users[: record.user_length], user_prefix)
                target, item_prefix = _write_id(target, items[: record.item_length], item_prefix)
                users, items = users[record.user_length :], items[record.item_length :]
            copy_elements(target, items, len(items))
            target = target[len(items) :]
        ends[number] = len(output) - len(target)


@compile_entry
def _expand_blocks(source: Bytes, offsets: Array[int], output: Bytes) -> None:
    for number in range(len(offsets) - 1):
        block = output[offsets[number] : offsets[number + 1]]
        copy_elements(block, source[_SIZE_BYTES:], HEADER_SIZE)
        records, (row_count, users, items) = as_records(block[HEADER_SIZE:]), _split_block(block)
        source, user_prefix, item_prefix, timestamp = source[_SIZE_BYTES + HEADER_SIZE :], source[:0], source[:0], 0
        for row in range(row_count):
            step, source = _read_varint(source)
            slot, (event_type, source) = source[0], _read_varint(source[1:])
            source, user_prefix, user_length = _read_id(source, users, user_prefix)
            source, item_prefix, item_length = _read_id(source, items, item_prefix)
            record, timestamp = records[row], timestamp + (step >> 1 ^ -(step & 1))
            record.timestamp, record.event_type, record.slot = timestamp, event_type, slot
            record.user_length, record.item_length = user_length, item_length
            users, items = users[user_length:], items[item_length:]
        copy_elements(items, source, len(items))
        source = source[len(items) :]


def compact_blocks(blocks: Sequence[Buffer]) -> list[Buffer]:
    """Return the compact form of each of the packed `blocks`. An empty block stays empty."""
    content, offsets = b"".join(blocks), compute_offsets(np.array(list(map(len, blocks))))
    output, ends = np.empty(2 * len(content), np.uint8), np.empty(len(blocks), np.int64)  # A row grows by under half.
    _compact_blocks(Array(UInt8, content), Array(int, offsets), Array(UInt8, output), Array(int, ends))
    return [output.data[start:end] for start, end in itertools.pairwise([0, *ends.tolist()])]


def expand_blocks(blocks: Sequence[Buffer]) -> list[Buffer]:
    """Undo `compact_blocks`, for nonempty blocks whose checksums are verified."""
    offsets = compute_offsets(np.array([int.from_bytes(block[:_SIZE_BYTES], "little") for block in blocks]))
    output = np.empty(offsets[-1], np.uint8)
    _expand_blocks(Array(UInt8, b"".join(blocks)), Array(int, offsets), Array(UInt8, output))
    return [output.data[start:end] for start, end in itertools.pairwise(offsets.tolist())]
