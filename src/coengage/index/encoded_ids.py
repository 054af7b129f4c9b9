"""The encoding of an external ID in files, live state and messages: a 16-bit header, then the ID's bytes.

The header holds the length, and ESCAPE_FLAG if JSON must escape one of the bytes. Kernels receive an encoded ID as
the Bytes that start with it, and at least COPY_SIZE more bytes follow, because IDs are copied in whole words.
"""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from coengage.core.ids import hash_bytes
from coengage.core.rows import Buffer, Rows
from coengage.core.slots import SLOT_BITS, SLOT_COUNT
from coengage.events.schema import MAX_ID_BYTES
from coengage.jit.arrays import as_int64, as_uint16, copy_elements
from coengage.jit.intrinsics import compile_entry, compile_helper, compile_inline, to_int64
from coengage.jit.types import Array, Bytes, UInt8

ID_HEADER_SIZE = 2
MAX_ENCODED_SIZE = ID_HEADER_SIZE + MAX_ID_BYTES
ESCAPE_FLAG = 0x8000
COPY_SIZE = 16


@compile_inline
def needs_escape(byte: int) -> bool:
    return (byte < 0x20) | (byte == 0x22) | (byte == 0x5C)


@compile_helper
def write_id(target: Bytes, id_bytes: Bytes) -> int:
    """Encode `id_bytes`, and return the encoded size."""
    has_escape = False
    for index in range(len(id_bytes)):
        has_escape |= needs_escape(id_bytes[index])
    copy_elements(target[ID_HEADER_SIZE:], id_bytes, len(id_bytes))
    as_uint16(target)[0] = len(id_bytes) | ESCAPE_FLAG if has_escape else len(id_bytes)
    return ID_HEADER_SIZE + len(id_bytes)


@compile_inline
def get_encoded_size(encoded_id: Bytes) -> int:
    return ID_HEADER_SIZE + (as_uint16(encoded_id)[0] & (ESCAPE_FLAG - 1))


@compile_inline
def copy_id(target: Bytes, encoded_id: Bytes) -> int:
    """Return the encoded size. Up to COPY_SIZE bytes after the copy are overwritten."""
    size = get_encoded_size(encoded_id)
    copy_elements(target, encoded_id, COPY_SIZE)
    for offset in (COPY_SIZE, 2 * COPY_SIZE):
        if size <= offset:
            return size
        copy_elements(target[offset:], encoded_id[offset:], COPY_SIZE)
    if size > 3 * COPY_SIZE:
        copy_elements(target, encoded_id, size)
    return size


@compile_helper
def are_ids_equal(left: Bytes, right: Bytes) -> bool:
    remaining, word = get_encoded_size(left), 0
    while remaining > 8:
        if as_int64(left)[word] != as_int64(right)[word]:
            return False
        remaining, word = remaining - 8, word + 1
    return (as_int64(left)[word] ^ as_int64(right)[word]) << (64 - 8 * remaining) == 0


@compile_helper
def hash_id(encoded_id: Bytes) -> int:
    """Return the ID's hash (core/ids.py) as a signed integer."""
    return to_int64(hash_bytes(encoded_id, ID_HEADER_SIZE, get_encoded_size(encoded_id), 0))  # type: ignore[arg-type]


@compile_inline
def get_slot(id_hash: int) -> int:
    return (id_hash >> (64 - SLOT_BITS)) & (SLOT_COUNT - 1)


@compile_helper
def measure_ids(data: Bytes, count: int) -> int:
    """Return the size of the `count` encoded IDs that a peer sent at the start of `data`."""
    size = 0
    for _ in range(count):
        if size + COPY_SIZE > len(data) or get_encoded_size(data[size:]) > MAX_ENCODED_SIZE:
            raise ValueError("an encoded ID is malformed")
        size += get_encoded_size(data[size:])
    if size + COPY_SIZE > len(data):
        raise ValueError("an encoded ID is truncated")
    return size


@compile_entry
def _write_ids(target: Bytes, offsets: Array[int], data: Bytes, rows: Array[int]) -> int:
    size = 0
    for index in range(len(rows)):
        size += write_id(target[size:], data[offsets[rows[index]] : offsets[rows[index] + 1]])
    return size


def encode_ids(ids: Rows, rows: NDArray[np.int64] | None = None) -> memoryview:
    """Return the consecutive encodings of the distinct `rows` of `ids`, or of all, and COPY_SIZE bytes of padding."""
    rows = np.arange(ids.row_count) if rows is None else rows
    target = np.zeros(ID_HEADER_SIZE * len(rows) + len(ids.data) + COPY_SIZE, np.uint8).data
    size = _write_ids(Array(UInt8, target), Array(int, ids.offsets), Array(UInt8, ids.data), Array(int, rows))
    return target[: size + COPY_SIZE]


def decode_ids(buffer: Buffer, count: int) -> Iterator[str]:
    end = 0
    for _ in range(count):
        start = end + ID_HEADER_SIZE
        end = start + int.from_bytes(buffer[end:start], "little") % ESCAPE_FLAG
        yield str(buffer[start:end], "utf-8")
