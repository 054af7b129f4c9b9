"""The tables of neighbor lists. See journal/decisions/memory/pruned-lists.md.

A table's uint32 `words` hold each non-empty list: a header, and the entries, heaviest first.

- An entry has an index in its low `index_bits` bits. The other bits plus `level_offset` are its level.
- The header is the list's scale as a float32, whose low 13 bits also give a curve and the pruned share of the weight.
- An entry weighs `scale * curve[position] * (level / max_level)**2`. With few level bits the curve carries most of
  the weights, so an entry takes 4 bytes for any number of items. With enough bits the curve is constant.

`blocks` has a cache line for each BLOCK_ROW_COUNT rows: the uint32 position of their first word, and the uint16
distances from there to each row's start and to the last row's end.
"""

import functools
import math
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.core.array_file import Arrays
from coengage.core.errors import InvalidInputError
from coengage.core.rows import NeighborLists, compute_offsets
from coengage.jit.arrays import as_uint32, define_cast, prefetch_element
from coengage.jit.intrinsics import compile_entry, compile_helper, compile_inline
from coengage.jit.memory import CACHE_LINE_SIZE
from coengage.jit.types import Array, Float32, Int32, Struct, UInt16, UInt32
from coengage.jit.vectors import LANE_COUNT, load_vector

MAX_LIST_LENGTH = 1024
WORD_SIZE = 4
MIN_INDEX_BITS = 24
BLOCK_ROW_COUNT = 29
_BLOCK_LENGTH, _FIRST_DISTANCE = CACHE_LINE_SIZE // 2, 2  # In uint16 elements.
_MAX_INDEX_BITS_WITHOUT_CURVES = 26
_CURVE_LEVEL_OFFSET = 8  # Adjacent levels then differ by at most a quarter of the weight.
_CURVE_COUNT, _CURVE_LENGTH, _CURVE_UNIT = 256, MAX_LIST_LENGTH + LANE_COUNT, 1 << 15
_MAX_PRUNED_CODE = 31
_FIELD_RANGE = _CURVE_COUNT * (_MAX_PRUNED_CODE + 1)
_as_float32 = define_cast(Array[Float32])


class ListCoding(Struct):
    index_bits: int
    level_offset: int
    max_level: int
    unit: float  # Converts a value of `load_entries` to a share of the scale.
    curves: Array[Int32]  # By curve and position.


class DecodedList(NamedTuple):
    indexes: NDArray[np.uint32]
    weights: NDArray[np.float64]
    pruned_share: float  # Of the list's weight before pruning.


class _CurveFit(Struct):
    """`roots` and `norms` are by position and curve: the curves' square roots, and their cumulative sums."""

    roots: Array[Float32]
    norms: Array[Float32]
    products: Array[Float32]  # Scratch, by curve.


@functools.cache
def _compute_curves() -> NDArray[np.int32]:
    """Return the power laws `(1 + position / offset)**-slope`. The first is constant."""
    side = math.isqrt(_CURVE_COUNT)
    offsets, slopes = np.meshgrid(np.geomspace(0.1, 30, side), 2 * np.linspace(0, 1, side) ** 1.3)
    curves = (1 + np.arange(_CURVE_LENGTH) / offsets.reshape(-1, 1)) ** -slopes.reshape(-1, 1)
    return np.rint(_CURVE_UNIT * curves).clip(1).astype(np.int32)


@functools.cache
def _compute_fit_tables() -> tuple[NDArray[np.float32], NDArray[np.float32]]:
    curves = np.ascontiguousarray(_compute_curves().T, np.float32)
    return np.sqrt(curves), np.cumsum(curves, axis=0)


def create_coding(index_count: int) -> ListCoding:
    """Return the coding of lists whose indexes are below `index_count`."""
    index_bits = max((int(index_count) - 1).bit_length(), MIN_INDEX_BITS)
    level_offset = _CURVE_LEVEL_OFFSET if index_bits > _MAX_INDEX_BITS_WITHOUT_CURVES else 0
    max_level = level_offset + (1 << (32 - index_bits)) - 1
    return ListCoding(
        index_bits=index_bits,
        level_offset=level_offset,
        max_level=max_level,
        unit=1 / (_CURVE_UNIT * max_level**2),
        curves=Array(Int32, _compute_curves()),
    )


def get_table_size(row_count: int, word_count: int) -> int:
    """Return the bytes of a table's arrays. `word_count` is the number of entries and of non-empty lists."""
    return CACHE_LINE_SIZE * -(-row_count // BLOCK_ROW_COUNT) + WORD_SIZE * (word_count + LANE_COUNT)


@compile_inline
def prefetch_block(blocks: Array[UInt16], row: int) -> None:
    prefetch_element(blocks, row // BLOCK_ROW_COUNT * _BLOCK_LENGTH)


@compile_inline
def locate_list(blocks: Array[UInt16], row: int) -> tuple[int, int]:
    """Return the position of a list's header in `words`, and its length. An empty list has no header."""
    block = blocks[row // BLOCK_ROW_COUNT * _BLOCK_LENGTH :]
    distances = block[_FIRST_DISTANCE + row % BLOCK_ROW_COUNT :]
    return as_uint32(block)[0] + distances[0], max(distances[1] - distances[0] - 1, 0)


@compile_inline
def get_scale(words: Array[UInt32]) -> float:
    """Return an upper bound of the weights of the non-empty list that starts `words`."""
    return _as_float32(words)[0]


def _decode_pruned_share(header: Any) -> Any:
    return header % _FIELD_RANGE // _CURVE_COUNT / _MAX_PRUNED_CODE


get_pruned_share = compile_inline(_decode_pruned_share)


@compile_inline
def get_curve(coding: ListCoding, header: int) -> Array[Int32]:
    return coding.curves[header % _CURVE_COUNT * _CURVE_LENGTH :]


@compile_inline
def load_entries(coding: ListCoding, words: Array[UInt32], curve: Array[Int32], position: int) -> tuple[Any, Any]:
    """Return the indexes and the values of 16 entries from `position` on."""
    entries = load_vector(words, 1 + position)
    levels = (entries >> (coding.index_bits - 1) >> 1) + coding.level_offset  # A shift by 32 bits is undefined.
    return entries & ((1 << coding.index_bits) - 1), levels * levels * load_vector(curve, position)


@compile_inline
def prefetch_entries(words: Array[UInt32], length: int) -> None:
    """Prefetch the first `length` entries of a list whose header is cached or prefetched."""
    position = 0
    while position < length:
        position += CACHE_LINE_SIZE // WORD_SIZE
        prefetch_element(words, min(position, length))


@compile_helper
def _fit_curve(fit: _CurveFit, weights: Array[Float32]) -> tuple[int, float]:
    """Return the curve and the factor whose product has the least squared error in the weights' square roots."""
    products, norms = fit.products, fit.norms[_CURVE_COUNT * (len(weights) - 1) :]
    for curve in range(_CURVE_COUNT):
        products[curve] = 0
    for position in range(len(weights)):
        root, curve_roots = np.float32(np.sqrt(weights[position])), fit.roots[_CURVE_COUNT * position :]
        for curve in range(_CURVE_COUNT):
            products[curve] += root * curve_roots[curve]  # type: ignore[assignment]
    best = 0
    for curve in range(_CURVE_COUNT):
        products[curve] *= products[curve] / norms[curve]
    for curve in range(_CURVE_COUNT):
        best = curve if products[curve] > products[best] else best
    return best, products[best] / norms[best]


@compile_helper
def _pack_list(
    coding: ListCoding, fit: _CurveFit, indexes: Array[UInt32], weights: Array[Float32], words: Array[UInt32]
) -> int:
    """Write the entries and the unrounded scale, and return the curve."""
    maximum, total, total_value = 0.0, 0.0, 0
    for position in range(len(weights)):
        maximum, total = max(maximum, weights[position]), total + weights[position]
    curve_number, factor, fitted_level = 0, maximum / _CURVE_UNIT, coding.max_level
    if coding.level_offset != 0:
        curve_number, factor = _fit_curve(fit, weights)
        fitted_level = (coding.level_offset + coding.max_level) // 2
    curve, inverse_factor = get_curve(coding, curve_number), fitted_level**2 / factor if factor > 0 else 0.0
    for position in range(len(weights)):
        root = np.sqrt(weights[position] * inverse_factor / curve[position]) + 0.5
        level = int(min(root, coding.max_level)) if root > max(coding.level_offset, 1) else max(coding.level_offset, 1)
        words[1 + position] = indexes[position] | (level - coding.level_offset) << coding.index_bits
        total_value += level * level * curve[position]
    # A fitted list keeps its total weight. A non-finite weight makes the scale NaN, which validation rejects.
    scale = total / (total_value * coding.unit) if coding.level_offset != 0 else maximum
    _as_float32(words)[0] = scale + (total - total)
    return curve_number


@compile_entry
def _pack_lists(
    coding: ListCoding,
    fit: _CurveFit,
    offsets: Array[int],
    indexes: Array[UInt32],
    weights: Array[Float32],
    pruned_shares: Array[Float32],
    words: Array[UInt32],
) -> None:
    for row in range(len(offsets) - 1):
        start, end = offsets[row], offsets[row + 1]
        if start < end:
            fields = _pack_list(coding, fit, indexes[start:end], weights[start:end], words)
            fields += _CURVE_COUNT * int(pruned_shares[row] * _MAX_PRUNED_CODE + 0.5)
            words[0] = max(words[0] - fields + _FIELD_RANGE // 2, 0) // _FIELD_RANGE * _FIELD_RANGE + fields
            words = words[1 + end - start :]


def _encode_blocks(starts: NDArray[np.int64]) -> NDArray[np.uint16]:
    """`starts` has the position of each row's first word, and then the word count."""
    first_rows = np.arange(0, len(starts) - 1, BLOCK_ROW_COUNT)
    block_starts = starts.take(first_rows[:, None] + np.arange(BLOCK_ROW_COUNT + 1), mode="clip")
    bases, distances = block_starts[:, :1].astype(np.uint32), block_starts - block_starts[:, :1]
    return np.hstack([bases.view(np.uint16), distances.astype(np.uint16)]).ravel()


def encode_lists(lists: NeighborLists, index_count: int, pruned_shares: NDArray[np.float32] | None = None) -> Arrays:
    """Return the table of `lists`, whose indexes are below `index_count`. `pruned_shares` is by row, from 0 to 1."""
    lengths = np.diff(lists.offsets)
    if lengths.max(initial=0) > MAX_LIST_LENGTH:
        raise InvalidInputError(f"a list's length must be at most {MAX_LIST_LENGTH}, got {lengths.max()}")
    starts = compute_offsets(lengths + (lengths > 0))
    if starts[-1] >= 1 << 32:
        raise InvalidInputError(f"a list table must have fewer than 2**32 words, got {starts[-1]}")
    words, (roots, norms) = np.zeros(starts[-1] + LANE_COUNT, np.uint32), _compute_fit_tables()
    _pack_lists(
        create_coding(index_count),
        _CurveFit(roots=Array(Float32, roots), norms=Array(Float32, norms), products=Array(Float32, roots[0].copy())),
        Array.convert(int, lists.offsets),
        Array.convert(UInt32, lists.indexes),
        Array.convert(Float32, lists.weights),
        Array.convert(Float32, np.zeros(len(lengths)) if pruned_shares is None else pruned_shares),
        Array(UInt32, words),
    )
    return {"blocks": _encode_blocks(starts), "words": words}


def decode_list(coding: ListCoding, words: NDArray[np.uint32], length: int) -> DecodedList:
    """Return the list of `length` entries that starts `words`."""
    header, entries = int(words[0]) if length else 0, words[1 : 1 + length].astype(np.int64)
    levels, scale = (entries >> coding.index_bits) + coding.level_offset, float(np.uint32(header).view(np.float32))
    weights = scale * coding.unit * levels**2 * _compute_curves()[header % _CURVE_COUNT, :length]
    indexes = (entries & (1 << coding.index_bits) - 1).astype(np.uint32)
    return DecodedList(indexes, weights, _decode_pruned_share(header))


@compile_entry
def _find_invalid_list(
    coding: ListCoding, blocks: Array[UInt16], words: Array[UInt32], row_count: int, index_count: int
) -> int:
    for row in range(row_count):
        start, length = locate_list(blocks, row)
        if length > MAX_LIST_LENGTH or start + length + (length > 0) + LANE_COUNT > len(words):
            return row
        max_index, entries, index_mask = -1, words[start + 1 :], (1 << coding.index_bits) - 1
        for position in range(length):
            max_index = max(max_index, entries[position] & index_mask)
        if max_index >= index_count or (length > 0 and not 0 <= get_scale(words[start:]) < np.inf):
            return row
    return -1


def check_lists(name: str, table: Arrays, row_count: int, index_count: int) -> None:
    """Raise ValueError unless kernels can read every row of `table`."""
    blocks, words = table["blocks"], table["words"]
    block_length = _BLOCK_LENGTH * -(-row_count // BLOCK_ROW_COUNT)
    if blocks.dtype != np.uint16 or blocks.shape != (block_length,) or words.dtype != np.uint32:
        raise ValueError(f"{name} has wrong blocks")
    arrays = Array[int](UInt16, blocks), Array[int](UInt32, words)
    if (row := _find_invalid_list(create_coding(index_count), *arrays, row_count, index_count)) >= 0:
        raise ValueError(f"row {row} of {name} has a wrong length, a non-finite weight or an index >= {index_count}")
