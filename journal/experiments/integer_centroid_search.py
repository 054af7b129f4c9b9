"""Times the assignment of codes for 290M nodes, with BLAS and with products of 16-bit integers.

python -c "from journal.experiments.integer_centroid_search import main; main()"
Elements are rounded to 2^-15 of the largest norm, so a product's error is about 2^-16 of the norms' product.
"""

import time
from collections.abc import Iterable
from typing import Any
from unittest.mock import patch

import numpy as np
from llvmlite import ir
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

from coengage.core.rows import NO_INDEX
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
from coengage.model import quantizer
from coengage.model.encoder import normalize_rows

_MAX_NORM = 2**15 - 1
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


class _Codebook(Struct):
    pairs: Array[Int32]  # By block of LANE_COUNT centroids, then by pair, then by centroid.
    offsets: Array[Float32]  # `-norm^2 / 2`, padded with -inf.
    first_code: int
    unit: float  # Of the integer products.


@compile_inline
def _score_group(search: _Search, codebook: _Codebook, rows: Array[int]) -> None:
    """The nearest centroid has the highest `product - norm^2 / 2`. The last of fewer `rows` is repeated."""
    pair_count, size, last = search.pair_count, len(codebook.offsets), len(rows) - 1
    first, second = search.pairs[pair_count * rows[0] :], search.pairs[pair_count * rows[min(1, last)] :]
    third, fourth = search.pairs[pair_count * rows[min(2, last)] :], search.pairs[pair_count * rows[min(3, last)] :]
    for block in range(0, size, LANE_COUNT):
        sums: tuple[Any, ...] = fill_lanes(0), fill_lanes(0), fill_lanes(0), fill_lanes(0)
        for pair in range(pair_count):
            centroids = load_vector(codebook.pairs, block * pair_count + LANE_COUNT * pair)
            sums = (
                sums[0] + _multiply_pairs(centroids, fill_lanes(first[pair])),
                sums[1] + _multiply_pairs(centroids, fill_lanes(second[pair])),
                sums[2] + _multiply_pairs(centroids, fill_lanes(third[pair])),
                sums[3] + _multiply_pairs(centroids, fill_lanes(fourth[pair])),
            )
        offsets, unit = load_vector(codebook.offsets, block), to_float32(codebook.unit)
        for member in range(_GROUP_SIZE):
            store_vector(
                search.group_scores, member * size + block, multiply_add(convert_to_floats(sums[member]), unit, offsets)
            )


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
def _search_codebook(search: _Search, codebook: _Codebook, rows: Array[int]) -> None:
    size = len(codebook.offsets)
    for start in range(0, len(rows), _GROUP_SIZE):
        for position in range(start + _GROUP_SIZE, min(start + 2 * _GROUP_SIZE, len(rows))):
            row = rows[position]
            for pair in 0, search.pair_count // 2, search.pair_count - 1:
                prefetch_element(search.pairs, search.pair_count * row + pair)
            prefetch_element(search.scores, search.count * row + search.count - 1)
            prefetch_element(search.codes, search.count * row + search.count - 1)
        _score_group(search, codebook, rows[start:])
        for member in range(min(_GROUP_SIZE, len(rows) - start)):
            new_scores = search.group_scores[member * size : member * size + size]
            _insert_centroids(search, rows[start + member], new_scores, codebook.first_code)


def _round_to_pairs(vectors: NDArray[np.float32], row_count: int) -> tuple[NDArray[np.int32], float, NDArray[Any]]:
    """Return `row_count` rows of pairs of int16, their unit, and the squared norms."""
    squared_norms = np.vecdot(vectors, vectors)
    unit = max(float(squared_norms.max(initial=0)) ** 0.5, 1e-15) / _MAX_NORM
    elements = np.zeros((row_count, vectors.shape[1] + 1 & ~1), np.int16)
    np.rint(vectors / unit, out=elements[: len(vectors), : vectors.shape[1]], casting="unsafe")
    return elements.view(np.int32), unit, squared_norms


def search_codebooks(
    vectors: NDArray[np.float32],
    searches: Iterable[tuple[NDArray[np.int64], NDArray[np.float32]]],
    codebook_size: int,
    count: int,
) -> tuple[NDArray[np.uint32], NDArray[np.float32]]:
    """Return each vector's nearest centroids and their scores. A search is a codebook and the rows that visit it."""
    scores = np.full((len(vectors), count), _NO_SCORE, np.float32)
    codes = np.full(scores.shape, NO_INDEX, np.uint32)
    pairs, unit, _ = _round_to_pairs(vectors, len(vectors))
    offsets = np.full(-(-codebook_size // LANE_COUNT) * LANE_COUNT, -np.inf, np.float32)
    group_scores = np.empty(_GROUP_SIZE * len(offsets), np.float32)
    search = create_struct(_Search, pairs, scores, codes, group_scores, pairs.shape[1], count)
    for index, (rows, centroids) in enumerate(searches):
        centroid_pairs, centroid_unit, squared_norms = _round_to_pairs(centroids, len(offsets))
        offsets[:codebook_size] = -squared_norms / 2
        blocks = centroid_pairs.reshape(-1, LANE_COUNT, pairs.shape[1]).transpose(0, 2, 1).copy()
        codebook = create_struct(_Codebook, blocks, offsets, index * codebook_size, unit * centroid_unit)
        _search_codebook(search, codebook, Array(int, rows))
    return codes, scores


def main():
    def draw_vectors(*shape):
        return generator.standard_normal((*shape, 64), np.float32) / 8

    generator = np.random.default_rng(0)
    model = quantizer.Quantizer(0.6 * draw_vectors(1000), 0.6 * draw_vectors(1000, 250))
    centroids = (model.first_level[:, None] + model.second_level).reshape(-1, 64)
    users, interests, items = (generator.choice(centroids, count) for count in (88_000, 88_000, 195_000))
    users = normalize_rows(users + interests / 2 + 0.3 * draw_vectors(len(users)))[0]
    items = normalize_rows(items + 0.3 * draw_vectors(len(items)))[0]
    for name, search in [("float32", quantizer._search_codebooks), ("int16", search_codebooks)] * 2:
        with patch.object(quantizer, "_search_codebooks", search), threadpool_limits(1):
            start_time = time.thread_time()
            quantizer.assign_user_codes(model, users, np.zeros(len(users), np.uint64))
            quantizer.assign_item_codes(model, items)
            print(f"{name}: {time.thread_time() - start_time:.2f} s per partition")
