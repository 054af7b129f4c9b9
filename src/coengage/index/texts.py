"""The encoding of an external ID in files, live state and messages.

A text is a 16-bit header followed by the ID's bytes. The header holds the length, and ESCAPE_FLAG
if JSON must escape one of the bytes.
"""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from coengage.core.ids import hash_bytes
from coengage.core.rows import Buffer, Rows
from coengage.core.slots import SLOT_BITS, SLOT_COUNT
from coengage.jit.intrinsics import (
    compile_entry,
    compile_helper,
    compile_inline,
    copy_bytes,
    get_address,
    load_i64,
    load_u8,
    load_u16,
    store_u16,
    to_int64,
    view_array,
)

TEXT_HEADER_SIZE = 2
ESCAPE_FLAG = 0x8000
COPY_SIZE = 16  # Texts are copied and compared in whole words, so this many bytes must be readable after each.


@compile_inline
def needs_escape(byte: int) -> bool:
    return (byte < 0x20) | (byte == 0x22) | (byte == 0x5C)


@compile_helper
def write_text(target: int, source: int, length: int) -> int:
    """Encode `length` bytes at `source`, and return the end address."""
    header = length
    copy_bytes(target + TEXT_HEADER_SIZE, source, length)
    for index in range(length):
        if needs_escape(load_u8(source + index)):
            header |= ESCAPE_FLAG
            break
    store_u16(target, header)
    return target + TEXT_HEADER_SIZE + length


@compile_inline
def get_text_size(text: int) -> int:
    return TEXT_HEADER_SIZE + (load_u16(text) & (ESCAPE_FLAG - 1))


@compile_inline
def copy_text(target: int, text: int) -> int:
    """Copy `text`, and return the end address. Up to COPY_SIZE bytes after it are overwritten."""
    size = get_text_size(text)
    copy_bytes(target, text, COPY_SIZE)
    for offset in (COPY_SIZE, 2 * COPY_SIZE):
        if size <= offset:
            return target + size
        copy_bytes(target + offset, text + offset, COPY_SIZE)
    if size > 3 * COPY_SIZE:
        copy_bytes(target, text, size)
    return target + size


@compile_helper
def are_texts_equal(left: int, right: int) -> bool:
    remaining = get_text_size(left)
    while remaining > 8:
        if load_i64(left) != load_i64(right):
            return False
        left, right, remaining = left + 8, right + 8, remaining - 8
    return (load_i64(left) ^ load_i64(right)) << (64 - 8 * remaining) == 0


@compile_helper
def hash_text(text: int) -> int:
    """Return the ID's hash (core/ids.py) as a signed integer."""
    return to_int64(hash_bytes(view_array(text, np.uint8), TEXT_HEADER_SIZE, get_text_size(text), 0))


@compile_inline
def get_slot(id_hash: int) -> int:
    return (id_hash >> (64 - SLOT_BITS)) & (SLOT_COUNT - 1)


@compile_entry
def _write_texts(target: int, offsets: int, data: int, rows: int, row_count: int) -> int:
    end = target
    for index in range(row_count):
        offset = offsets + 8 * load_i64(rows + 8 * index)
        end = write_text(end, data + load_i64(offset), load_i64(offset + 8) - load_i64(offset))
    return end - target


def encode_texts(ids: Rows, rows: NDArray[np.int64] | None = None) -> memoryview:
    """Return the consecutive texts of the distinct, contiguous `rows` of `ids`, or of all."""
    rows = np.arange(ids.row_count) if rows is None else rows
    texts = np.empty(TEXT_HEADER_SIZE * len(rows) + len(ids.data) + COPY_SIZE, np.uint8).data
    addresses = get_address(texts), ids.offsets.ctypes.data, ids.data.ctypes.data, rows.ctypes.data
    return texts[: _write_texts(*addresses, len(rows))]


def decode_texts(buffer: Buffer) -> Iterator[str]:
    end = 0
    while True:
        start = end + TEXT_HEADER_SIZE
        end = start + int.from_bytes(buffer[end:start], "little") % ESCAPE_FLAG
        yield str(buffer[start:end], "utf-8")
