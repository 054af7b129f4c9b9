"""The rows of neighbor lists: a ListHeader and its entries, heaviest first. An entry weighs `scale * level**2`.

An entry is a uint32 with the level above `index_bits` bits of index. If `index_bits` is 32, the level is a fifth byte.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from coengage.core.array_file import Arrays
from coengage.core.errors import InvalidInputError
from coengage.core.rows import Buffer, NeighborLists, compute_offsets
from coengage.index.formats import ROW_PADDING
from coengage.jit.arrays import as_int64, define_view, prefetch_element
from coengage.jit.intrinsics import compile_entry, compile_inline
from coengage.jit.memory import CACHE_LINE_SIZE
from coengage.jit.types import Array, Bytes, Float32, Struct, UInt8, UInt16, UInt32, get_dtype, get_size
from coengage.jit.vectors import load_packed, load_vector

WIDE_INDEX_BITS = 32
MAX_LIST_LENGTH = 4096
NARROW_INDEX_BITS = range(24, 27)  # They leave 8 to 6 bits for the level.


class ListHeader(Struct):
    scale: Float32
    length: UInt16


LIST_HEADER_SIZE = get_size(ListHeader)
MAX_LIST_SIZE = LIST_HEADER_SIZE + 5 * MAX_LIST_LENGTH
view_list_header = define_view(ListHeader)


def choose_index_bits(index_count: int) -> int:
    return next((bits for bits in NARROW_INDEX_BITS if index_count <= 1 << bits), WIDE_INDEX_BITS)


def get_list_size(length: Any, index_bits: int) -> Any:
    return LIST_HEADER_SIZE + length * (5 if index_bits == WIDE_INDEX_BITS else 4)


get_entry_offset = compile_inline(get_list_size)


@compile_inline
def load_entries(row: Bytes, position: int, index_bits: int) -> tuple[Any, Any]:
    """Return the indexes and the levels of 16 entries from `position` on."""
    if index_bits == WIDE_INDEX_BITS:
        return load_packed(row, get_entry_offset(position, index_bits))
    words = load_vector(row, get_entry_offset(position, index_bits))
    return words & ((1 << index_bits) - 1), words >> index_bits


@compile_entry
def _pack_lists(
    data: Bytes, offsets: Array[int], indexes: Array[UInt32], weights: Array[Float32], index_bits: int
) -> None:
    max_level = 255 if index_bits == WIDE_INDEX_BITS else (1 << (32 - index_bits)) - 1
    for row in range(len(offsets) - 1):
        start, length = offsets[row], offsets[row + 1] - offsets[row]
        maximum, total = 0.0, 0.0
        for entry in range(start, start + length):
            maximum, total = max(maximum, weights[entry]), total + weights[entry]
        header, factor = view_list_header(data, 0), max_level**2 / maximum if maximum > 0 else 0.0
        # A non-finite weight makes the scale NaN, which validation rejects.
        header.scale, header.length = maximum / max_level**2 + (total - total), length
        for position in range(length):
            level = int(max(1.0, np.sqrt(weights[start + position] * factor) + 0.5)) & max_level
            word = indexes[start + position] | level << index_bits
            as_int64(data[get_entry_offset(position, index_bits) :])[0] = word
        data = data[get_entry_offset(length, index_bits) :]


def encode_lists(lists: NeighborLists, index_count: int) -> Arrays:
    """Return the row table of `lists`, whose indexes are below `index_count`."""
    lengths, index_bits = np.diff(lists.offsets), choose_index_bits(index_count)
    if lengths.max(initial=0) > MAX_LIST_LENGTH:
        raise InvalidInputError(f"a list's length must be at most {MAX_LIST_LENGTH}, got {lengths.max()}")
    offsets = compute_offsets(get_list_size(lengths, index_bits))
    data = np.zeros(offsets[-1] + ROW_PADDING, np.uint8)
    _pack_lists(
        Array(UInt8, data),
        Array.convert(int, lists.offsets),
        Array.convert(UInt32, lists.indexes),
        Array.convert(Float32, lists.weights),
        index_bits,
    )
    return {"offsets": offsets, "data": data}


def decode_list(data: Buffer, offset: int, index_bits: int) -> tuple[NDArray[np.uint32], NDArray[np.float64]]:
    """Return the indexes and weights of the list at `offset`."""
    scale, length = np.frombuffer(data, get_dtype(ListHeader), 1, offset)[0].item()
    entry_size = get_list_size(1, index_bits) - LIST_HEADER_SIZE
    words = np.ndarray(length, np.int64, data, offset + LIST_HEADER_SIZE, entry_size) & (1 << 8 * entry_size) - 1
    return (words & (1 << index_bits) - 1).astype(np.uint32), scale * (words >> index_bits) ** 2


@compile_inline
def prefetch_entries(row: Bytes, index_bits: int, max_length: int) -> None:
    """Prefetch a prefix of a list whose header is cached."""
    size, offset = get_entry_offset(min(max_length, view_list_header(row, 0).length), index_bits), 0
    while offset < size:
        offset += CACHE_LINE_SIZE
        prefetch_element(row, min(offset, size))
