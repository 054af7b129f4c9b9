"""Byte formats of neighbor lists that are stored or sent between workers."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from coengage.core.rows import NeighborLists, Rows, compute_offsets
from coengage.jit.intrinsics import compile_entry, compile_inline, store_i64, store_u8

# A stored weight is a positive float32 without its lowest SCORE_SHIFT bits: relative error below 0.4%.
SCORE_SHIFT = 15
STORED_ENTRY = np.dtype([("index", "<u4"), ("score", "<u2")])

# A row of a product's right operand is one byte with its index width in bits, then entries of 4 or 5 bytes.
# From its lowest bit, an entry holds the index, a time step if the operand is timed, and a logarithmic weight code.
MIN_ENTRY_BYTES = 4
_MIN_CODE_BITS, _MAX_CODE_BITS = 6, 8
# By code width. Weights are in [2^-13, 1], [2^-21, 1] and [2^-32, 1], with errors below 7.2%, 6% and 4.5%.
_CODES_PER_OCTAVE = np.array([5, 6, 8], np.float32)
CODE_WEIGHTS = np.exp2(-np.arange(256, dtype=np.float32) / _CODES_PER_OCTAVE[:, None])


def pack_lists(lists: NeighborLists) -> Rows:
    entries = np.empty(len(lists.indexes), STORED_ENTRY)
    entries["index"], entries["score"] = lists.indexes, lists.weights.view(np.uint32) >> SCORE_SHIFT
    return Rows(lists.offsets * entries.itemsize, entries.view(np.uint8))


def unpack_lists(rows: Rows) -> NeighborLists:
    entries = rows.data.view(STORED_ENTRY)
    weights = np.left_shift(entries["score"], SCORE_SHIFT, dtype=np.uint32).view(np.float32)
    return NeighborLists(rows.offsets // entries.itemsize, entries["index"].copy(), weights)


@compile_inline
def get_entry_format(index_bits: int, time_bits: int) -> tuple[int, int, int]:
    """Return an operand entry's size, its code's mask, and the code's row in CODE_WEIGHTS."""
    # Time decay needs the range of the widest code.
    required_bits = index_bits + time_bits + (_MAX_CODE_BITS if time_bits else _MIN_CODE_BITS)
    size = MIN_ENTRY_BYTES + (required_bits > 8 * MIN_ENTRY_BYTES)
    code_bits = min(8 * size - index_bits - time_bits, _MAX_CODE_BITS)
    return size, (1 << code_bits) - 1, code_bits - _MIN_CODE_BITS


@compile_entry
def _write_operand(
    lists: NeighborLists, time_steps: NDArray[np.uint8], index_bits: int, address: int, offsets: NDArray[np.int64]
) -> None:
    """Write `lists`, whose weights are binary logarithms, to `address`."""
    time_bits = int(len(time_steps) > 0)
    size, max_code, code_row = get_entry_format(index_bits, time_bits)
    position = 0
    for row in range(len(offsets) - 1):
        store_u8(address + position, index_bits)
        position += 1
        for entry in range(lists.offsets[row], lists.offsets[row + 1]):
            code = min(int(0.5 - lists.weights[entry] * _CODES_PER_OCTAVE[code_row]), max_code)
            high_bits = code << 1 | time_steps[entry] if time_bits else code
            store_i64(address + position, high_bits << index_bits | lists.indexes[entry])
            position += size
        offsets[row + 1] = position


def pack_operand(lists: NeighborLists, time_steps: NDArray[np.uint8] | None = None) -> Rows:
    """Pack weights in (0, 1]. `time_steps` holds each entry's distance from the previous one: 0 or 1."""
    logarithms = lists._replace(weights=np.log2(lists.weights.clip(CODE_WEIGHTS.min(), 1)))
    index_bits = int(lists.indexes.max(initial=0)).bit_length()
    offsets = np.zeros_like(lists.offsets)
    data = np.empty(len(offsets) + (MIN_ENTRY_BYTES + 1) * len(lists.indexes) + 8, np.uint8)
    time_steps = np.empty(0, np.uint8) if time_steps is None else time_steps
    _write_operand(logarithms, time_steps, index_bits, data.ctypes.data, offsets)
    return Rows(offsets, data[: offsets[-1]])


def concatenate_rows(parts: Sequence[Rows]) -> Rows:
    if len(parts) <= 1:
        return parts[0] if parts else Rows.from_buffers([])
    lengths = np.concatenate([np.diff(part.offsets) for part in parts])
    return Rows(compute_offsets(lengths), np.concatenate([part.data for part in parts]))
