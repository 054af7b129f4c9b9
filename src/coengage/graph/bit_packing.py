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
from numpy.typing import NDArray

from coengage.core.array_file import Arrays
from coengage.core.rows import Buffer, Rows, compute_offsets
from coengage.graph.gather import create_zero_column, is_zero_column, omit_zeros
from coengage.jit.arrays import as_bytes, as_uint16, as_uint32, get_array_address
from coengage.jit.columns import allocate_struct
from coengage.jit.intrinsics import compile_entry, compile_inline, copy_bytes, load_i64, load_u8, store_i64, store_u8
from coengage.jit.lane_loads import load_word_lanes, permute_lanes
from coengage.jit.types import Array, Struct, UInt32
from coengage.jit.vectors import (
    LANE_COUNT,
    VECTOR_SIZE,
    fill_lanes,
    limit_lanes,
    load_halves,
    load_vector,
    number_lanes,
    replace_lanes,
    store_vector,
)

_BLOCK_LENGTH = 128
_WORD_SIZE = 8  # Loads move whole words, so packed blocks end with this much padding.
_MAX_UNALIGNED_WIDTH = 56
# A block's header: its minimum as a word, then a byte each for the bit width, the shift and the delta flag.
_WIDTH, _SHIFT, _IS_DELTA, _HEADER_SIZE = range(_WORD_SIZE, _WORD_SIZE + 4)
_ENCODER = msgspec.msgpack.Encoder()
_DECODER = msgspec.msgpack.Decoder(dict[str, tuple[str, tuple[int, ...], memoryview]])  # dtype, shape, blocks


class _Scratch(Struct):
    elements: Array[int]  # The previous element, then those of the block.
    values: Array[int]
    words: Array[UInt32]


class _Slice(Struct):
    start: int  # An address.
    end: int
    element_size: int


@compile_inline
def _convert_elements(source: Any, target: Any, count: int) -> None:
    for index in range(count):
        target[index] = source[index]


@compile_inline
def _load_block(address: int, count: int, size: int, raw: Array[int], elements: Array[int]) -> None:
    """Widen `count` elements. The copy to `raw` lets the loops be vectorized."""
    copy_bytes(get_array_address(elements if size == 8 else raw), address, count * size)
    if size == 1:
        _convert_elements(as_bytes(raw), elements, count)
    elif size == 2:
        _convert_elements(as_uint16(raw), elements, count)
    elif size == 4:
        _convert_elements(as_uint32(raw), elements, count)


@compile_inline
def _store_block(address: int, count: int, size: int, raw: Array[int], elements: Array[int]) -> None:
    if size == 1:
        _convert_elements(elements, as_bytes(raw), count)
    elif size == 2:
        _convert_elements(elements, as_uint16(raw), count)
    elif size == 4:
        _convert_elements(elements, as_uint32(raw), count)
    copy_bytes(address, get_array_address(elements if size == 8 else raw), count * size)


@compile_inline
def _measure_block(elements: Array[int], count: int, delta_mask: int) -> tuple[int, int, int]:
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
def _shift_left(vector: Any, shifts: Any) -> Any:
    """Shifts of 32 or more give 0."""
    return vector * replace_lanes(fill_lanes(-1 << 31) >> 31 - limit_lanes(shifts, 31), shifts >= 32, 0)


@compile_inline
def _store_narrow_bits(position: int, words: Array[UInt32], count: int, width: int) -> None:
    """Neighbors are joined until each stored word has bits of at most three values. A vector follows the block."""
    store_vector(words, count, fill_lanes(0))
    while width <= 16:
        count = count + 1 >> 1
        for index in range(0, count, LANE_COUNT):
            even, odd = load_halves(words, 2 * index)
            store_vector(words, index, even + odd * (1 << width))
        store_vector(words, count, fill_lanes(0))
        width *= 2
    firsts = limit_lanes(number_lanes(0) * (32 * (1 << 16) // width + 1) >> 16, LANE_COUNT - 1)
    shifts = number_lanes(0) * 32 - firsts * width & 31
    for index in range(0, count, LANE_COUNT):
        values = load_vector(words, index)
        bits = (permute_lanes(values, firsts) >> shifts) + _shift_left(
            permute_lanes(values, firsts + 1), width - shifts
        )
        store_vector(words, index, bits + _shift_left(permute_lanes(values, firsts + 2), 2 * width - shifts))
        copy_bytes(position + (index * width >> 3), get_array_address(words[index:]), VECTOR_SIZE)


@compile_inline
def _store_wide_bits(position: int, values: Array[int], count: int, width: int) -> None:
    word = bit_count = 0
    for index in range(count):
        word |= values[index] << bit_count
        store_i64(position, word)
        full_bits, bit_count = bit_count + width & ~7, bit_count + width & 7
        word = word >> (full_bits & 63) & (1 << bit_count) - 1
        position += full_bits >> 3


@compile_entry
def _pack_blocks(sources: Array[_Slice], target: int, offsets: Array[int], scratch: _Scratch) -> None:
    position, elements, values = target, scratch.elements, scratch.values
    for source in range(len(sources)):
        end, size, elements[0] = sources[source].end, sources[source].element_size, 0
        for start in range(sources[source].start, end, _BLOCK_LENGTH * size):
            count = min((end - start) >> trailing_zeros(size), _BLOCK_LENGTH)
            _load_block(start, count, size, values, elements[1:])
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
            if width > 32:
                for index in range(count):
                    values[index] = elements[index + 1] - (elements[index] & delta_mask) - minimum >> shift
                _store_wide_bits(position, values, count, width)
            elif width:
                words = scratch.words
                for index in range(count):
                    words[index] = elements[index + 1] - (elements[index] & delta_mask) - minimum >> shift
                _store_narrow_bits(position, words, count, width)
            position, elements[0] = position + (count * width + 7 >> 3), elements[count]
        offsets[source + 1] = position - target
    store_i64(position, 0)


@compile_inline
def _load_narrow_bits(position: int, words: Array[UInt32], count: int, width: int) -> None:
    firsts, shifts = number_lanes(0) * width >> 5, number_lanes(0) * width & 31
    for index in range(0, count, LANE_COUNT):
        word_count = min((count - index) * width + 31 >> 5, LANE_COUNT)
        bits = load_word_lanes(position + (index * width >> 3), (1 << word_count) - 1)
        values = (permute_lanes(bits, firsts) >> shifts) + _shift_left(permute_lanes(bits, firsts + 1), 32 - shifts)
        store_vector(words, index, values & (1 << width) - 1)


@compile_entry
def _unpack_blocks(targets: Array[_Slice], positions: Array[int], scratch: _Scratch) -> None:
    """Each of `positions` is the address of the blocks of as many consecutive `targets`, and advances past them."""
    elements, words = scratch.elements, scratch.words
    for target in range(len(targets)):
        end, size, stream = targets[target].end, targets[target].element_size, target * len(positions) // len(targets)
        position, previous = positions[stream], 0
        for start in range(targets[target].start, end, _BLOCK_LENGTH * size):
            count, is_delta = min((end - start) >> trailing_zeros(size), _BLOCK_LENGTH), load_u8(position + _IS_DELTA)
            minimum, width, shift = load_i64(position), load_u8(position + _WIDTH), load_u8(position + _SHIFT)
            position, mask = position + _HEADER_SIZE, -1 if width == 64 else (1 << width) - 1
            if width <= 32:
                _load_narrow_bits(position, words, count, width)
                for index in range(count):
                    elements[index] = (words[index] << shift) + minimum
            else:
                bit = 0
                for index in range(count):
                    elements[index] = ((load_i64(position + (bit >> 3)) >> (bit & 7) & mask) << shift) + minimum
                    bit += width
            for index in range(count * is_delta):
                elements[index] = previous = previous + elements[index]
            _store_block(start, count, size, scratch.values, elements)
            position, previous = position + (count * width + 7 >> 3), elements[count - 1]
        positions[stream] = position


def _convert_slices(slices: NDArray[np.int64]) -> Array[_Slice]:
    return Array(_Slice, np.ascontiguousarray(slices, np.int64).reshape(-1).view(np.uint8))


def _fill_targets(targets: NDArray[np.int64], positions: NDArray[np.int64]) -> None:
    _unpack_blocks(_convert_slices(targets), Array(int, positions), allocate_struct(_Scratch, 2 * _BLOCK_LENGTH))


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
    max_size = byte_counts.sum() + (byte_counts.sum() // _BLOCK_LENGTH + len(sources)) * _HEADER_SIZE + 2 * VECTOR_SIZE
    packed = Rows(np.zeros(len(sources) + 1, np.int64), np.empty(max_size, np.uint8))
    scratch = allocate_struct(_Scratch, 2 * _BLOCK_LENGTH)
    _pack_blocks(_convert_slices(sources), packed.data.ctypes.data, Array(int, packed.offsets), scratch)
    return packed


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
    lengths = np.empty((len(positions), len(templates)), np.int64)
    _fill_targets(_describe_lengths(lengths), positions)
    offsets = np.zeros((len(positions) + 1, len(templates)), np.int64)
    np.cumsum(lengths, axis=0, out=offsets[1:])
    shapes = zip(offsets[-1].tolist(), templates, strict=True)
    arrays = [np.empty((length, *template.shape[1:]), template.dtype) for length, template in shapes]
    _fill_targets(_describe_slices(arrays, offsets), positions)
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
            group[name] = np.empty(shape, dtype)
            targets.append(_describe_memory(group[name]))
            positions.append(data.ctypes.data)
    _fill_targets(np.array(targets, np.int64), np.array(positions, np.int64))
    return groups
