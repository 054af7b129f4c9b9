"""The search for vectors' nearest centroids, with 16-bit integers: their products are faster than float32's.

Elements are rounded to a power of two, near 2^-14 of the largest norm.
See journal/decisions/build/large-build-costs.md.
"""

import math
from typing import Any

import numpy as np
from llvmlite import ir
from numpy.typing import NDArray

from coengage.core.rows import NO_INDEX, compute_offsets
from coengage.graph.sorting import sort_lexically
from coengage.jit.arrays import prefetch_element
from coengage.jit.casts import to_float32
from coengage.jit.columns import create_struct
from coengage.jit.float_lanes import convert_to_floats, fill_floats, multiply_add
from coengage.jit.intrinsics import compile_entry, compile_inline, define_intrinsic, is_likely
from coengage.jit.types import Array, Float32, Int32, Struct, UInt32
from coengage.jit.vectors import (
    LANE_COUNT,
    VECTOR,
    emit_shuffle,
    fill_lanes,
    find_first_lane,
    load_vector,
    store_vector,
)

_MAX_NORM = 30_000  # In units. It is no power of two, so all batches of unit vectors get the same unit.
_NO_SCORE = -1e30  # Finite, because differences of scores are compared.
_GROUP_SIZE = 4  # Vectors that share each load of a codebook.


def _emit_pair_products(builder: Any, *vectors: Any) -> Any:
    narrow_type, wide_type = (ir.VectorType(ir.IntType(bit_count), 2 * LANE_COUNT) for bit_count in (16, 32))
    products = builder.mul(*(builder.sext(builder.bitcast(vector, narrow_type), wide_type) for vector in vectors))
    return builder.add(*(emit_shuffle(builder, products, range(half, 2 * LANE_COUNT, 2)) for half in (0, 1)))


# Each lane holds two int16 values, and receives their dot product. On x86 that is one instruction.
_multiply_pairs = define_intrinsic(VECTOR(VECTOR, VECTOR), _emit_pair_products)


class _Search(Struct):
    """By vector: its pairs of elements, and its `count` nearest centroids, whose scores descend."""

    pairs: Array[Int32]
    scores: Array[Float32]
    codes: Array[UInt32]
    group_scores: Array[Float32]  # Scratch space.
    pair_count: int
    count: int
    unit: float


class Codebooks(Struct):
    """Codebooks of `size` centroids each, padded to `padded_size`."""

    pairs: Array[Int32]  # By block of LANE_COUNT centroids, then by pair, then by centroid.
    offsets: Array[Float32]  # `-norm^2 / 2`, or -inf for padding.
    size: int
    padded_size: int
    unit: float


@compile_inline
def _score_group(search: _Search, codebooks: Codebooks, index: int, rows: Array[int]) -> None:
    """The nearest centroid has the highest `product - norm^2 / 2`. The last of fewer `rows` is repeated."""
    pair_count, size, last = search.pair_count, codebooks.padded_size, len(rows) - 1
    pairs, unit = codebooks.pairs[index * size * pair_count :], to_float32(search.unit * codebooks.unit)
    first, second = search.pairs[pair_count * rows[0] :], search.pairs[pair_count * rows[min(1, last)] :]
    third, fourth = search.pairs[pair_count * rows[min(2, last)] :], search.pairs[pair_count * rows[min(3, last)] :]
    for block in range(0, size, LANE_COUNT):
        sums: tuple[Any, ...] = fill_lanes(0), fill_lanes(0), fill_lanes(0), fill_lanes(0)
        for pair in range(pair_count):
            centroids = load_vector(pairs, block * pair_count + LANE_COUNT * pair)
            sums = (
                sums[0] + _multiply_pairs(centroids, fill_lanes(first[pair])),
                sums[1] + _multiply_pairs(centroids, fill_lanes(second[pair])),
                sums[2] + _multiply_pairs(centroids, fill_lanes(third[pair])),
                sums[3] + _multiply_pairs(centroids, fill_lanes(fourth[pair])),
            )
        offsets = load_vector(codebooks.offsets, index * size + block)
        for member in range(_GROUP_SIZE):
            scores = multiply_add(convert_to_floats(sums[member]), unit, offsets)
            store_vector(search.group_scores, member * size + block, scores)


@compile_inline
def _insert_centroids(search: _Search, row: int, new_scores: Array[Float32], first_code: int) -> None:
    """The bits of a positive difference are a positive integer."""
    scores, codes, last = search.scores[search.count * row :], search.codes[search.count * row :], search.count - 1
    for block in range(0, len(new_scores), LANE_COUNT):
        block_scores = load_vector(new_scores, block)
        lanes = int(multiply_add(fill_floats(scores[last]), -1.0, block_scores) >= 1)
        while not is_likely(lanes == 0):
            centroid, column = block + find_first_lane(lanes), last
            while column > 0 and scores[column - 1] < new_scores[centroid]:
                scores[column], codes[column] = scores[column - 1], codes[column - 1]
                column -= 1
            scores[column], codes[column] = new_scores[centroid], first_code + centroid
            lanes &= lanes - 1 & int(multiply_add(fill_floats(scores[last]), -1.0, block_scores) >= 1)


@compile_entry
def _visit_codebooks(search: _Search, codebooks: Codebooks, visitors: Array[int], visitor_offsets: Array[int]) -> None:
    size = codebooks.padded_size
    for index in range(len(visitor_offsets) - 1):
        rows = visitors[visitor_offsets[index] : visitor_offsets[index + 1]]
        for start in range(0, len(rows), _GROUP_SIZE):
            for position in range(start + _GROUP_SIZE, min(start + 2 * _GROUP_SIZE, len(rows))):
                for pair in 0, search.pair_count // 2, search.pair_count - 1:
                    prefetch_element(search.pairs, search.pair_count * rows[position] + pair)
                prefetch_element(search.scores, search.count * (rows[position] + 1) - 1)
                prefetch_element(search.codes, search.count * (rows[position] + 1) - 1)
            _score_group(search, codebooks, index, rows[start:])
            for member in range(min(_GROUP_SIZE, len(rows) - start)):
                new_scores = search.group_scores[member * size : member * size + size]
                _insert_centroids(search, rows[start + member], new_scores, index * codebooks.size)


def _round_to_pairs(vectors: NDArray[np.float32], row_count: int) -> tuple[NDArray[np.int32], float]:
    """Return pairs of int16 and their unit. The last axis but one is padded to `row_count`."""
    *outer_shape, count, dimension = vectors.shape
    max_norm = max(math.sqrt(np.vecdot(vectors, vectors).max(initial=0)), 1e-15)
    unit = 2.0 ** math.ceil(math.log2(max_norm / _MAX_NORM))
    elements = np.zeros((*outer_shape, row_count, dimension + dimension % 2), np.int16)
    np.rint(vectors / unit, out=elements[..., :count, :dimension], casting="unsafe")
    return elements.view(np.int32), unit


def pack_codebooks(centroids: NDArray[np.float32]) -> Codebooks:
    """`centroids` has the axes codebook, centroid and element."""
    codebook_count, size, _ = centroids.shape
    offsets = np.full((codebook_count, -(-size // LANE_COUNT) * LANE_COUNT), -np.inf, np.float32)
    offsets[:, :size] = -np.vecdot(centroids, centroids) / 2
    pairs, unit = _round_to_pairs(centroids, offsets.shape[1])
    blocks = pairs.reshape(-1, LANE_COUNT, pairs.shape[-1]).transpose(0, 2, 1)
    return create_struct(Codebooks, blocks, offsets, size, offsets.shape[1], unit)


def find_nearest_centroids(
    vectors: NDArray[np.float32], codebooks: Codebooks, count: int, visits: NDArray[np.uint32] | None = None
) -> tuple[NDArray[np.uint32], NDArray[np.float32]]:
    """Return the codes and scores of each vector's `count` nearest centroids, padded with NO_INDEX.

    A vector's row of `visits` has the codebooks that it searches. Without them, that is the first.
    """
    visits = np.zeros((len(vectors), 1), np.uint32) if visits is None else visits
    visitors, offsets = sort_lexically(visits.ravel()) // visits.shape[1], compute_offsets(np.bincount(visits.ravel()))
    scores = np.full((len(vectors), count), _NO_SCORE, np.float32)
    codes = np.full(scores.shape, NO_INDEX, np.uint32)
    pairs, unit = _round_to_pairs(vectors, len(vectors))
    group_scores = np.empty(_GROUP_SIZE * codebooks.padded_size, np.float32)
    search = create_struct(_Search, pairs, scores, codes, group_scores, pairs.shape[1], count, unit)
    _visit_codebooks(search, codebooks, Array(int, visitors), Array(int, offsets))
    return codes, scores
