"""Byte formats of neighbor lists that are stored or sent between workers."""

import math
from collections.abc import Sequence

import numpy as np
from numba.cpython.unsafe.numbers import leading_zeros
from numpy.typing import NDArray

from coengage.core.rows import NeighborLists, Rows, compute_offsets
from coengage.jit.arrays import as_uint32
from coengage.jit.intrinsics import compile_entry, compile_inline, load_u8
from coengage.jit.types import Array, Bytes, Struct, UInt8, UInt16, UInt32, get_dtype
from coengage.jit.vectors import LANE_COUNT


class _StoredEntry(Struct):
    index: UInt32
    score: UInt16


# A stored weight is a positive float32 without its lowest SCORE_SHIFT bits: relative error below 0.4%.
SCORE_SHIFT = 15
STORED_ENTRY = get_dtype(_StoredEntry)

# An entry of a product's right operand holds, from its lowest bit: the index, a time step if the operand is timed, and
# a logarithmic weight code, less its row's base code. A row has a header, the entries' bits beyond the first 32, and
# then those first words. The high bits are in groups of LANE_COUNT entries, with one plane of the group per bit.
MIN_ENTRY_BYTES, WORD_BITS, ROW_HEADER_SIZE = 4, 32, 2
CODES_PER_OCTAVE, _MAX_CODE = 8, 255  # Weights are in [2^-32, 1], with errors below 4.5%.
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
def read_row_header(address: int) -> tuple[int, int, int]:
    """Return a row's index width, plane count and base code."""
    header = load_u8(address) | load_u8(address + 1) << 8
    return (header >> 11) + 1, header >> 7 & 15, (header & 127) << 1


@compile_inline
def _write_planes(codes: Bytes, base_code: int, steps: Bytes, first_bit: int, plane_count: int, data: Bytes) -> None:
    """Write the relative codes' bits from `first_bit` on. Bit -1 is the time step."""
    pending_bits = pending_count = position = 0
    for group in range(0, len(codes), LANE_COUNT):
        lane_count = min(len(codes) - group, LANE_COUNT)
        for bit in range(first_bit, first_bit + plane_count):
            for lane in range(lane_count):
                value = steps[group + lane] if bit < 0 else codes[group + lane] - base_code >> bit & 1
                pending_bits |= value << pending_count + lane
            pending_count += lane_count
            while pending_count >= 8:
                data[position] = pending_bits
                position, pending_bits, pending_count = position + 1, pending_bits >> 8, pending_count - 8
    if pending_count:
        data[position] = pending_bits


@compile_entry
def _write_operand(
    offsets: Array[int],
    indexes: Array[UInt32],
    codes: Bytes,
    time_steps: Bytes,
    index_bits: int,
    data: Bytes,
    row_offsets: Array[int],
) -> None:
    time_bits = int(len(time_steps) > 0)
    for row in range(len(offsets) - 1):
        start, count, position = offsets[row], offsets[row + 1] - offsets[row], row_offsets[row]
        row_codes, base_code, max_code = codes[start : start + count], _MAX_CODE, 0
        for entry in range(count):
            base_code, max_code = min(base_code, row_codes[entry]), max(max_code, row_codes[entry])
        base_code = min(base_code, max_code) & ~1
        plane_count = max(index_bits + time_bits + 64 - leading_zeros(max_code - base_code) - WORD_BITS, 0)
        header = index_bits - 1 << 11 | plane_count << 7 | base_code >> 1
        data[position], data[position + 1] = header, header >> 8
        words_start = position + ROW_HEADER_SIZE + (plane_count * count + 7 >> 3)
        words, row_offsets[row + 1] = as_uint32(data[words_start:]), words_start + MIN_ENTRY_BYTES * count
        for entry in range(count):
            code = row_codes[entry] - base_code
            high_bits = code << 1 | time_steps[start + entry] if time_bits else code
            words[entry] = high_bits << index_bits | indexes[start + entry]
        if plane_count:
            steps = time_steps[start * time_bits : (start + count) * time_bits]
            planes = data[position + ROW_HEADER_SIZE :]
            _write_planes(row_codes, base_code, steps, WORD_BITS - index_bits - time_bits, plane_count, planes)


def pack_operand(lists: NeighborLists, time_steps: NDArray[np.uint8] | None = None) -> Rows:
    """Pack weights in (0, 1]. `time_steps` holds each entry's distance from the previous one: 0 or 1."""
    codes = lists.weights.astype(np.float32, copy=False).clip(_MIN_WEIGHT, 1)
    np.log(codes, out=codes)
    codes *= -CODES_PER_OCTAVE / math.log(2)
    codes += 0.5
    offsets = np.zeros(len(lists.offsets), np.int64)
    data = np.empty((ROW_HEADER_SIZE + 1) * len(offsets) + (8 * MIN_ENTRY_BYTES + 9) * len(codes) // 8, np.uint8)
    _write_operand(
        Array.convert(int, lists.offsets),
        Array.convert(UInt32, lists.indexes),
        Array(UInt8, np.minimum(codes, _MAX_CODE, out=codes).astype(np.uint8)),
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
