"""Byte formats of neighbor lists that are stored or sent between workers."""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from coengage.core.rows import NeighborLists, Rows, compute_offsets
from coengage.jit.arrays import as_uint32
from coengage.jit.intrinsics import compile_entry, compile_inline
from coengage.jit.types import Array, Bytes, Float32, Struct, UInt8, UInt16, UInt32, get_dtype


class _StoredEntry(Struct):
    index: UInt32
    score: UInt16


# A stored weight is a positive float32 without its lowest SCORE_SHIFT bits: relative error below 0.4%.
SCORE_SHIFT = 15
STORED_ENTRY = get_dtype(_StoredEntry)

# A row of a product's right operand is one byte with its index width in bits, then entries of 4 or 5 bytes: first the
# fifth bytes of all entries, then their low words. From its lowest bit, an entry holds the index, a time step if the
# operand is timed, and a logarithmic weight code.
MIN_ENTRY_BYTES = 4
_MIN_CODE_BITS, _MAX_CODE_BITS = 6, 8
# By code width. Weights are in [2^-13, 1], [2^-21, 1] and [2^-32, 1], with errors below 7.2%, 6% and 4.5%.
_CODES_PER_OCTAVE = 5, 6, 8
_MIN_WEIGHT = 2.0**-52


def round_weights(weights: NDArray[np.float32], shift: int = SCORE_SHIFT) -> NDArray[np.float32]:
    """Round away the lowest `shift` bits in place, so that bit packing omits them."""
    bits = weights.view(np.uint32)
    bits += 1 << shift - 1
    bits &= 2**32 - 2**shift
    return weights


@compile_entry
def _copy_entries(indexes: Array[UInt32], bits: Array[UInt32], entries: Array[_StoredEntry], is_packing: bool) -> None:
    for row in range(len(entries)):
        if is_packing:
            entries[row].index, entries[row].score = indexes[row], bits[row] >> SCORE_SHIFT
        else:
            indexes[row], bits[row] = entries[row].index, entries[row].score << SCORE_SHIFT


def pack_lists(lists: NeighborLists) -> Rows:
    data = np.empty(len(lists.indexes) * STORED_ENTRY.itemsize, np.uint8)
    bits = Array.convert(UInt32, lists.weights.view(np.uint32))
    _copy_entries(Array.convert(UInt32, lists.indexes), bits, Array(_StoredEntry, data), True)
    return Rows(lists.offsets * STORED_ENTRY.itemsize, data)


def unpack_lists(rows: Rows) -> NeighborLists:
    indexes, bits = (np.empty(len(rows.data) // STORED_ENTRY.itemsize, np.uint32) for _ in range(2))
    _copy_entries(Array(UInt32, indexes), Array(UInt32, bits), Array(_StoredEntry, rows.data), False)
    return NeighborLists(rows.offsets // STORED_ENTRY.itemsize, indexes, bits.view(np.float32))


@compile_inline
def get_entry_format(index_bits: int, time_bits: int) -> tuple[int, int, int]:
    """Return an operand entry's size, its largest code, and the number of codes that halve a weight."""
    # Time decay needs the range of the widest code.
    required_bits = index_bits + time_bits + (_MAX_CODE_BITS if time_bits else _MIN_CODE_BITS)
    size = MIN_ENTRY_BYTES + (required_bits > 8 * MIN_ENTRY_BYTES)
    code_bits = min(8 * size - index_bits - time_bits, _MAX_CODE_BITS)
    return size, (1 << code_bits) - 1, _CODES_PER_OCTAVE[code_bits - _MIN_CODE_BITS]


@compile_entry
def _write_operand(
    offsets: Array[int],
    indexes: Array[UInt32],
    logarithms: Array[Float32],
    time_steps: Bytes,
    index_bits: int,
    data: Bytes,
    row_offsets: Array[int],
) -> None:
    time_bits = int(len(time_steps) > 0)
    size, max_code, codes_per_octave = get_entry_format(index_bits, time_bits)
    for row in range(len(offsets) - 1):
        start, count, position = offsets[row], offsets[row + 1] - offsets[row], row_offsets[row]
        data[position], row_offsets[row + 1] = index_bits, position + 1 + size * count
        words = as_uint32(data[position + 1 + (size - MIN_ENTRY_BYTES) * count :])
        for entry in range(count):
            code = min(
                int(np.float32(0.5) - logarithms[start + entry] * np.float32(codes_per_octave / math.log(2))), max_code
            )
            high_bits = code << 1 | time_steps[start + entry] if time_bits else code
            words[entry] = high_bits << index_bits | indexes[start + entry]
            if size > MIN_ENTRY_BYTES:
                data[position + 1 + entry] = high_bits << index_bits >> 32


def pack_operand(lists: NeighborLists, time_steps: NDArray[np.uint8] | None = None) -> Rows:
    """Pack weights in (0, 1]. `time_steps` holds each entry's distance from the previous one: 0 or 1."""
    logarithms = lists.weights.clip(_MIN_WEIGHT, 1)
    offsets = np.zeros(len(lists.offsets), np.int64)
    data = np.empty(len(offsets) + (MIN_ENTRY_BYTES + 1) * len(lists.indexes), np.uint8)
    _write_operand(
        Array.convert(int, lists.offsets),
        Array.convert(UInt32, lists.indexes),
        Array.convert(Float32, np.log(logarithms, out=logarithms)),
        Array.convert(UInt8, () if time_steps is None else time_steps),
        int(lists.indexes.max(initial=1)).bit_length(),
        Array(UInt8, data),
        Array(int, offsets),
    )
    return Rows(offsets, data[: offsets[-1]])


def concatenate_rows(parts: Sequence[Rows]) -> Rows:
    if len(parts) <= 1:
        return parts[0] if parts else Rows.from_buffers([])
    lengths = np.concatenate([np.diff(part.offsets) for part in parts])
    return Rows(compute_offsets(lengths), np.concatenate([part.data for part in parts]))
