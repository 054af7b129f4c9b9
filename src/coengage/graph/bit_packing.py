"""Lossless bit packing of a build's intermediate arrays: see journal/measurements/build/build-scaling.md.

Elements are packed by their bit patterns, in blocks. A block holds its values or their deltas, whichever is
narrower, without their minimum and their common trailing zeros.
"""

import math
from collections.abc import Collection, Sequence
from itertools import pairwise
from typing import Any

import msgspec
import numpy as np
from numba.cpython.unsafe.numbers import leading_zeros, trailing_zeros
from numpy.typing import DTypeLike, NDArray

from coengage.core.array_file import Arrays
from coengage.core.rows import Buffer, Rows, compute_offsets
from coengage.graph.gather import create_zero_column, is_zero_column, omit_zeros
from coengage.jit.intrinsics import (
    compile_entry,
    compile_inline,
    copy_bytes,
    load_i64,
    load_u8,
    store_i64,
    store_u8,
)

_BLOCK_LENGTH = 128
_WORD_SIZE = 8  # Loads and stores move whole words, so every buffer ends with this much padding.
_MAX_UNALIGNED_WIDTH = 56
# A block's header: its minimum as a word, then a byte each for the bit width, the shift and the delta flag.
_WIDTH, _SHIFT, _IS_DELTA, _HEADER_SIZE = range(_WORD_SIZE, _WORD_SIZE + 4)
_ENCODER = msgspec.msgpack.Encoder()
_DECODER = msgspec.msgpack.Decoder(dict[str, tuple[str, tuple[int, ...], memoryview]])  # dtype, shape, blocks


@compile_inline
def _load_block(address: int, count: int, size: int, raw: NDArray[np.int64], elements: NDArray[np.int64]) -> None:
    """Widen `count` elements into `elements[1:]`. The copy to `raw` lets the loops be vectorized."""
    copy_bytes(np.int64(raw.ctypes.data), address, count * size)
    if size == 1:
        _widen_elements(raw.view(np.uint8), count, elements)
    elif size == 2:
        _widen_elements(raw.view(np.uint16), count, elements)
    elif size == 4:
        _widen_elements(raw.view(np.uint32), count, elements)
    else:
        _widen_elements(raw, count, elements)


@compile_inline
def _widen_elements(source: NDArray[Any], count: int, elements: NDArray[np.int64]) -> None:
    for index in range(count):
        elements[index + 1] = source[index]


@compile_inline
def _measure_block(elements: NDArray[np.int64], count: int, delta_mask: int) -> tuple[int, int, int]:
    """Return the bit width, shift and minimum of a block's values (`delta_mask` 0) or deltas (-1)."""
    first = minimum = maximum = elements[1] - (elements[0] & delta_mask)
    differing_bits = 0
    for index in range(count):
        value = elements[index + 1] - (elements[index] & delta_mask)
        minimum, maximum = min(minimum, value), max(maximum, value)
        differing_bits |= value ^ first
    if maximum >> _MAX_UNALIGNED_WIDTH - 1 > 0 or minimum >> _MAX_UNALIGNED_WIDTH - 1 < -1:
        return 64, 0, 0
    shift = trailing_zeros(differing_bits) if differing_bits else 0
    return 64 - leading_zeros(maximum - minimum >> shift), shift, minimum


@compile_inline
def _store_bits(position: int, values: NDArray[np.int64], count: int, width: int) -> None:
    """Store the low `width` bits of each of `values`. Neighbors are joined first, since the last loop is serial."""
    while count > 1 and 2 * width <= _MAX_UNALIGNED_WIDTH:
        values[count] = 0
        count = count + 1 >> 1
        for index in range(count):
            values[_BLOCK_LENGTH + 1 + index] = values[2 * index] | values[2 * index + 1] << width
        for index in range(count):
            values[index] = values[_BLOCK_LENGTH + 1 + index]
        width *= 2
    word = bit_count = 0
    for index in range(count):
        word |= values[index] << bit_count
        store_i64(position, word)
        full_bits, bit_count = bit_count + width & ~7, bit_count + width & 7
        word = word >> (full_bits & 63) & (1 << bit_count) - 1
        position += full_bits >> 3


@compile_entry
def _pack_blocks(
    sources: NDArray[np.int64],
    target: int,
    offsets: NDArray[np.int64],
    elements: NDArray[np.int64],
    values: NDArray[np.int64],
) -> None:
    """The last two arrays are scratch space. `elements` holds the previous element, then those of the block."""
    position = target
    for source in range(len(sources)):
        first_address, end_address, size = sources[source]
        elements[0] = 0
        for start in range(first_address, end_address, _BLOCK_LENGTH * size):
            count = min((end_address - start) >> trailing_zeros(size), _BLOCK_LENGTH)
            _load_block(start, count, size, values, elements)
            width, shift, minimum, delta_mask = 65, 0, 0, 0
            for mask in range(-1, 1):
                candidate = _measure_block(elements, count, mask)
                if candidate[0] <= width:
                    (width, shift, minimum), delta_mask = candidate, mask
            store_i64(position, minimum)
            store_u8(position + _WIDTH, width)
            store_u8(position + _SHIFT, shift)
            store_u8(position + _IS_DELTA, -delta_mask)
            position += _HEADER_SIZE
            if width:
                for index in range(count):
                    values[index] = elements[index + 1] - (elements[index] & delta_mask) - minimum >> shift
                _store_bits(position, values, count, width)
            position, elements[0] = position + (count * width + 7 >> 3), elements[count]
        offsets[source + 1] = position - target
    store_i64(position, 0)


@compile_entry
def _unpack_blocks(targets: NDArray[np.int64], positions: NDArray[np.int64]) -> None:
    """Each of `positions` is the address of the blocks of as many consecutive `targets`, and advances past them."""
    for target in range(len(targets)):
        first_address, end_address, size = targets[target]
        stream = target * len(positions) // len(targets)
        position = positions[stream]
        element = 0
        for start in range(first_address, end_address, _BLOCK_LENGTH * size):
            minimum, width, shift = load_i64(position), load_u8(position + _WIDTH), load_u8(position + _SHIFT)
            mask, delta_mask = -1 if width == 64 else (1 << width) - 1, -load_u8(position + _IS_DELTA)
            bit = 8 * _HEADER_SIZE
            for address in range(start, min(start + _BLOCK_LENGTH * size, end_address), size):
                value = load_i64(position + (bit >> 3)) >> (bit & 7) & mask
                element = (value << shift) + minimum + (element & delta_mask)
                store_i64(address, element)
                bit += width
            position += bit + 7 >> 3
        positions[stream] = position


def _describe_memory(array: NDArray[Any]) -> tuple[int, int, int]:
    address = array.ctypes.data
    return address, address + array.nbytes, array.itemsize


def _describe_slices(arrays: Sequence[NDArray[Any]], offsets: NDArray[np.int64]) -> NDArray[np.int64]:
    """Like `_describe_memory`, by slice and array. Column `i` of `offsets` splits the first axis of `arrays[i]`."""
    addresses, _, sizes = np.array([_describe_memory(array) for array in arrays]).T
    bounds = addresses + offsets * (sizes * [math.prod(array.shape[1:]) for array in arrays])
    return np.stack(np.broadcast_arrays(bounds[:-1], bounds[1:], sizes), axis=2)


def _describe_lengths(lengths: NDArray[np.int64]) -> NDArray[np.int64]:
    return _describe_slices([lengths], np.arange(len(lengths) + 1)[:, None])


def _pack_sources(sources: NDArray[np.int64]) -> Rows:
    """Return the blocks of each source. The data ends with padding."""
    byte_counts = sources[:, 1] - sources[:, 0]
    max_size = byte_counts.sum() + (byte_counts.sum() // _BLOCK_LENGTH + len(sources)) * _HEADER_SIZE + 2 * _WORD_SIZE
    packed = Rows(np.zeros(len(sources) + 1, np.int64), np.empty(max_size, np.uint8))
    _pack_blocks(sources, packed.data.ctypes.data, packed.offsets, *np.empty((2, 2 * _BLOCK_LENGTH), np.int64))
    return packed


def _allocate_padded(shape: tuple[int, ...], dtype: DTypeLike) -> NDArray[Any]:
    return np.empty(math.prod(shape) + _WORD_SIZE, dtype)[:-_WORD_SIZE].reshape(shape)


def pack_slices(arrays: Sequence[NDArray[Any]], offsets: NDArray[np.int64]) -> Rows:
    """Return a row for each slice, with its lengths and contents. Column `i` of `offsets` splits `arrays[i]`."""
    arrays, is_used = [np.ascontiguousarray(array) for array in arrays], np.diff(offsets.sum(axis=1)) > 0
    offsets = offsets[np.append(True, is_used)]
    lengths = np.ascontiguousarray(np.diff(offsets, axis=0), np.int64)
    sources = np.concatenate([_describe_lengths(lengths), _describe_slices(arrays, offsets)], axis=1)
    packed = _pack_sources(sources.reshape(-1, 3))
    return Rows(packed.offsets[compute_offsets(is_used) * (len(arrays) + 1)], packed.data[: packed.offsets[-1]])


def unpack_slices(rows: Rows, templates: Sequence[NDArray[Any]]) -> tuple[list[NDArray[Any]], NDArray[np.int64]]:
    """Concatenate rows of `pack_slices` into arrays like `templates`. Also return the offsets in the first array."""
    data, is_used = np.append(rows.data, np.zeros(_WORD_SIZE, np.uint8)), np.diff(rows.offsets) > 0
    positions = data.ctypes.data + rows.offsets[:-1][is_used]
    lengths = _allocate_padded((len(positions), len(templates)), np.int64)
    _unpack_blocks(_describe_lengths(lengths).reshape(-1, 3), positions)
    offsets = np.zeros((len(positions) + 1, len(templates)), np.int64)
    np.cumsum(lengths, axis=0, out=offsets[1:])
    shapes = zip(offsets[-1].tolist(), templates, strict=True)
    arrays = [_allocate_padded((length, *template.shape[1:]), template.dtype) for length, template in shapes]
    _unpack_blocks(_describe_slices(arrays, offsets).reshape(-1, 3), positions)
    return arrays, offsets[compute_offsets(is_used), 0]


def _get_zero_size(count: int) -> int:
    """Return the size of the padded blocks of `count` zeros. All of their bytes are zero."""
    return -(-count // _BLOCK_LENGTH) * _HEADER_SIZE + _WORD_SIZE


def pack_arrays(groups: Sequence[Arrays]) -> Rows:
    """Return one row for each of `groups`. Elements have 1, 2, 4 or 8 bytes."""

    def describe_array(array: NDArray[Any]) -> tuple[str, tuple[int, ...], Buffer]:
        blocks = next(packed_arrays)
        return array.dtype.str, array.shape, bytes(_get_zero_size(array.size)) if is_zero_column(array) else blocks

    arrays = [np.ascontiguousarray(omit_zeros(array)) for group in groups for array in group.values()]
    offsets, data = _pack_sources(np.array([_describe_memory(array) for array in arrays], np.int64).reshape(-1, 3))
    packed_arrays = (data[start : end + _WORD_SIZE].data for start, end in pairwise(offsets))
    rows, row_offsets = bytearray(), [0]
    for group in groups:
        _ENCODER.encode_into({name: describe_array(array) for name, array in group.items()}, rows, len(rows))
        row_offsets.append(len(rows))
    return Rows(np.array(row_offsets), np.frombuffer(rows, np.uint8))


def unpack_arrays(rows: Rows, optional_names: Collection[str] = ()) -> list[dict[str, NDArray[Any]]]:
    """Return writable copies of the groups that `pack_arrays` received. `optional_names` may be zero columns."""
    groups: list[dict[str, NDArray[Any]]] = [{} for _ in range(rows.row_count)]
    targets, positions = [], []
    for row, group in enumerate(groups):
        for name, (dtype, shape, blocks) in _DECODER.decode(rows.get_row(row)).items():
            data = np.frombuffer(blocks, np.uint8)
            if name in optional_names and len(data) == _get_zero_size(shape[0]) and not data[:-_WORD_SIZE].any():
                group[name] = create_zero_column(shape[0], dtype)
                continue
            group[name] = _allocate_padded(shape, dtype)
            targets.append(_describe_memory(group[name]))
            positions.append(data.ctypes.data)
    _unpack_blocks(np.array(targets, np.int64).reshape(-1, 3), np.array(positions, np.int64))
    return groups
