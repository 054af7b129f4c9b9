"""IDs in binary cells of a fixed size, so that a read is one cache miss. See journal/decisions/memory/id-cells.md.

Each part of an ID table has the format that suits its IDs:

- `template` has a byte per position of an ID: the byte that all IDs have there, such as a UUID's dashes, or else 0.
- A cell has a symbol for each other position: 4 bits of index into `alphabet`, or the byte itself if that is empty.
  Zero bytes pad a shorter ID. The symbols of each 16 positions, a chunk, start at a whole byte.
- An ID that doesn't fit, or that JSON must escape, follows the last cell as an encoded ID (encoded_ids.py).
  Its cell has _OVERFLOW_MARKER and the 32-bit distance to it.
"""

import functools
import itertools
from typing import Any

import numpy as np
from numpy.typing import NDArray

from coengage.core.array_file import Arrays
from coengage.core.errors import InvalidInputError
from coengage.core.rows import Rows, compute_offsets
from coengage.events.schema import MAX_ID_BYTES
from coengage.index.encoded_ids import (
    COPY_SIZE,
    ID_HEADER_SIZE,
    MAX_ENCODED_SIZE,
    are_ids_equal,
    copy_id,
    get_encoded_size,
    needs_escape,
    write_id,
)
from coengage.jit.arrays import as_uint16, as_uint32, fill_array
from coengage.jit.byte_vectors import (
    BYTE_COUNT,
    ZERO_SELECTOR,
    find_different_bytes,
    find_nonzero_bytes,
    load_bytes,
    load_nibbles,
    merge_bytes,
    select_bytes,
    store_bytes,
)
from coengage.jit.intrinsics import compile_entry, compile_inline, is_likely
from coengage.jit.types import Array, Bytes, Struct, UInt8
from coengage.jit.vectors import count_lanes

_OVERFLOW_MARKER = 0xFFFF
_MIN_CELL_SIZE = 6
_ALPHABET_LENGTH = 16
_NO_SYMBOL = -1
_IS_ESCAPED = np.array([needs_escape.py_func(byte) for byte in range(256)])  # type: ignore[attr-defined]
# The choice of a format: how many IDs it is based on, the shares of them that a candidate may ignore, and the bytes
# that the second cache miss of an overflow counts as.
_SAMPLE_LENGTH, _OUTLIER_SHARES, _OVERFLOW_PENALTY = 4096, (0, 0.004, 0.02, 0.1), 256
# `selectors` has each position's index among the symbols that are loaded from `load_offset` of the cell.
_CHUNK = np.dtype(
    [(name, np.uint8, BYTE_COUNT) for name in ("alphabet", "selectors", "template")]
    + [("load_offset", np.uint8), ("has_alphabet", np.uint8)]
)
_ALPHABET, _SELECTORS, _TEMPLATE, _LOAD_OFFSET, _HAS_ALPHABET = (field[1] for field in (_CHUNK.fields or {}).values())
_CHUNK_SIZE = _CHUNK.itemsize


class CellFormat(Struct):
    cell_size: int
    read_size: int  # The bytes that decoding a cell loads.
    chunks: Bytes  # A _CHUNK record for each. One pointer leads to all that decoding reads.
    # For encoding.
    template: Bytes
    bit_offsets: Array[int]  # By position.
    symbols: Array[int]  # By byte, or _NO_SYMBOL.
    min_length: int


def get_cell_format(table: Arrays) -> CellFormat:
    """Parts with equal formats share the result, so that it stays in the cache during a response."""
    return _create_format(table["template"].tobytes(), table["alphabet"].tobytes())


@functools.lru_cache
def _create_format(template: bytes, alphabet: bytes) -> CellFormat:
    padded = np.frombuffer(template + bytes(-len(template) % BYTE_COUNT), np.uint8)
    has_symbol = ((padded == 0) & (np.arange(len(padded)) < len(template))).reshape(-1, BYTE_COUNT)
    symbol_bits, load_size = (4, BYTE_COUNT // 2) if alphabet else (8, BYTE_COUNT)
    chunk_offsets = compute_offsets(-(-symbol_bits * has_symbol.sum(axis=1) // 8))
    cell_size = max(int(chunk_offsets[-1]), _MIN_CELL_SIZE)
    bit_offsets = 8 * chunk_offsets[:-1, None] + symbol_bits * (has_symbol.cumsum(axis=1) - 1)
    load_offsets = np.minimum(chunk_offsets[:-1], max(cell_size - load_size, 0))  # They avoid the next cache line.
    symbols = np.array([alphabet.find(byte) for byte in range(256)]) if alphabet else np.arange(256)
    chunks = np.zeros(len(has_symbol), _CHUNK)
    chunks["alphabet"][:, : len(alphabet)], chunks["has_alphabet"] = list(alphabet), bool(alphabet)
    chunks["selectors"] = np.where(has_symbol, (bit_offsets - 8 * load_offsets[:, None]) // symbol_bits, ZERO_SELECTOR)
    chunks["template"], chunks["load_offset"] = padded.reshape(-1, BYTE_COUNT), load_offsets
    return CellFormat(
        cell_size=cell_size,
        read_size=max(cell_size, load_size),
        chunks=Array(UInt8, chunks.tobytes()),
        template=Array(UInt8, template),
        bit_offsets=Array.convert(int, bit_offsets.ravel()[: len(template)]),
        symbols=Array.convert(int, np.where(_IS_ESCAPED, _NO_SYMBOL, symbols)),
        min_length=len(template.rstrip(b"\0") if symbols[0] == 0 else template),
    )


@compile_inline
def is_overflow(cell: Bytes) -> bool:
    return not is_likely(as_uint16(cell)[0] != _OVERFLOW_MARKER)


@compile_inline
def get_overflow_id(cell: Bytes) -> Bytes:
    return cell[as_uint32(cell[2:])[0] :]


@compile_inline
def _decode_chunk(chunks: Bytes, start: int, cell: Bytes) -> Any:
    load_offset = chunks[start + _LOAD_OFFSET]
    if chunks[start + _HAS_ALPHABET]:
        symbols = select_bytes(load_bytes(chunks, start + _ALPHABET), load_nibbles(cell, load_offset))
    else:
        symbols = load_bytes(cell, load_offset)
    symbols = select_bytes(symbols, load_bytes(chunks, start + _SELECTORS))
    return merge_bytes(symbols, load_bytes(chunks, start + _TEMPLATE))


@compile_inline
def decode_cell(target: Bytes, chunks: Bytes, cell: Bytes) -> int:
    """Write the ID of a cell that is no overflow, in whole chunks, and return its length."""
    length = start = 0
    while start < len(chunks):
        text = _decode_chunk(chunks, start, cell)
        store_bytes(target, length, text)
        length, start = length + count_lanes(find_nonzero_bytes(text)), start + _CHUNK_SIZE
    return length


@compile_inline
def copy_cell_id(target: Bytes, cell_format: CellFormat, cell: Bytes) -> int:
    """Write the cell's encoded ID, and return its size. `target` must have room for the longest."""
    if is_overflow(cell):
        return copy_id(target, get_overflow_id(cell))
    as_uint16(target)[0] = length = decode_cell(target[ID_HEADER_SIZE:], cell_format.chunks, cell)
    return ID_HEADER_SIZE + length


@compile_inline
def has_id(cell_format: CellFormat, cell: Bytes, encoded_id: Bytes) -> bool:
    if is_overflow(cell):
        return are_ids_equal(encoded_id, get_overflow_id(cell))
    position, end, start = ID_HEADER_SIZE, get_encoded_size(encoded_id), 0
    while start < len(cell_format.chunks):
        text, length = _decode_chunk(cell_format.chunks, start, cell), min(end - position, BYTE_COUNT)
        mask = (1 << length) - 1
        if (find_different_bytes(text, load_bytes(encoded_id, position)) & mask) | (find_nonzero_bytes(text) ^ mask):
            return False
        position, start = position + length, start + _CHUNK_SIZE
    return position == end


@compile_inline
def _pack_cell(cell: Bytes, cell_format: CellFormat, id_bytes: Bytes) -> bool:
    """Return whether the ID fits."""
    if not cell_format.min_length <= len(id_bytes) <= len(cell_format.bit_offsets):
        return False
    for position in range(len(id_bytes)):
        byte, constant, bit = id_bytes[position], cell_format.template[position], cell_format.bit_offsets[position]
        if constant == 0 and cell_format.symbols[byte] != _NO_SYMBOL:
            cell[bit >> 3] |= cell_format.symbols[byte] << (bit & 7)
        elif constant == 0 or byte != constant:
            return False
    return not is_overflow(cell)


@compile_entry
def _pack_cells(cells: Bytes, cell_format: CellFormat, offsets: Array[int], data: Bytes) -> tuple[int, int]:
    """Return the size of the cells and the overflows, and the number of overflows."""
    size, overflow_count = cell_format.cell_size * (len(offsets) - 1), 0
    for row in range(len(offsets) - 1):
        cell, id_bytes = cells[cell_format.cell_size * row :], data[offsets[row] : offsets[row + 1]]
        if not _pack_cell(cell, cell_format, id_bytes):
            fill_array(cell[: cell_format.cell_size], 0)
            as_uint16(cell)[0], as_uint32(cell[2:])[0] = _OVERFLOW_MARKER, size - cell_format.cell_size * row
            size, overflow_count = size + write_id(cells[size:], id_bytes), overflow_count + 1
    return size, overflow_count


def _encode_with_format(ids: Rows, table: Arrays) -> tuple[NDArray[np.uint8], int]:
    """Return the cells, and the number of overflows."""
    cell_format = get_cell_format(table)
    cells = np.zeros((cell_format.cell_size + ID_HEADER_SIZE) * ids.row_count + len(ids.data) + COPY_SIZE, np.uint8)
    size, overflow_count = _pack_cells(
        Array(UInt8, cells), cell_format, Array.convert(int, ids.offsets), Array(UInt8, ids.data)
    )
    if overflow_count and size >= 1 << 32:
        raise InvalidInputError(f"the IDs of one partition must have less than 4 GiB, got {size} bytes")
    return cells[: size + COPY_SIZE], overflow_count


def _propose_formats(sample: Rows, outlier_share: float) -> list[Arrays]:
    """Return a format with an alphabet, and one without."""
    lengths = np.diff(sample.offsets)
    width = int(np.quantile(lengths, 1 - outlier_share, method="higher"))
    positions = np.arange(len(sample.data)) - sample.offsets[:-1].repeat(lengths)
    counts = np.bincount(256 * positions + sample.data, minlength=256 * lengths.max()).reshape(-1, 256)[:width]
    padding_counts = sample.row_count - counts.sum(axis=1)
    counts[:, _IS_ESCAPED] = 0
    template = np.where(counts.max(axis=1) >= (1 - outlier_share) * sample.row_count, counts.argmax(axis=1), 0)
    byte_counts = counts[template == 0].sum(axis=0, dtype=float)
    byte_counts[0] = padding_counts[template == 0].sum() + 0.5  # The zero byte is included if there is room.
    frequent_bytes = np.argsort(-byte_counts, kind="stable")[:_ALPHABET_LENGTH]
    alphabet = np.sort(frequent_bytes[byte_counts[frequent_bytes] > 0]).astype(np.uint8)
    return [{"template": template.astype(np.uint8), "alphabet": symbols} for symbols in (alphabet, alphabet[:0])]


def encode_cells(ids: Rows) -> Arrays:
    """Return the `template`, `alphabet` and `cells` of `ids`, which are in a random order and not empty."""
    sample = ids.take(np.arange(min(ids.row_count, _SAMPLE_LENGTH)))

    def compute_cost(table: Arrays) -> int:
        cells, overflow_count = _encode_with_format(sample, table)
        return len(cells) + _OVERFLOW_PENALTY * overflow_count

    table = min(itertools.chain(*(_propose_formats(sample, share) for share in _OUTLIER_SHARES)), key=compute_cost)
    return {**table, "cells": _encode_with_format(ids, table)[0]}


@compile_entry
def _find_invalid_overflow(cells: Bytes, cell_size: int, row_count: int) -> int:
    for row in range(row_count):
        cell = cells[cell_size * row :]
        if is_overflow(cell):
            available_size = len(cell) - COPY_SIZE - as_uint32(cell[2:])[0]
            if available_size <= 0:
                return row
            if not ID_HEADER_SIZE < get_encoded_size(get_overflow_id(cell)) <= min(available_size, MAX_ENCODED_SIZE):
                return row
    return -1


def check_cells(name: str, table: Arrays, row_count: int) -> None:
    """Raise ValueError unless kernels can decode every cell of `table`."""
    if not 0 < table["template"].nbytes <= MAX_ID_BYTES or table["alphabet"].nbytes > _ALPHABET_LENGTH:
        raise ValueError(f"{name} has a wrong template or alphabet")
    cell_size = get_cell_format(table).cell_size
    if table["cells"].nbytes < cell_size * row_count + COPY_SIZE:
        raise ValueError(f"{name} lacks cells")
    if (row := _find_invalid_overflow(Array(UInt8, table["cells"]), cell_size, row_count)) >= 0:
        raise ValueError(f"row {row} of {name} has a malformed ID")
