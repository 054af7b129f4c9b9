from collections import Counter
from itertools import pairwise

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from coengage.core.rows import NO_INDEX, NeighborLists, compute_offsets
from coengage.graph.float_math import compute_exp2, compute_log1p, compute_powers
from coengage.graph.lists import sum_rows, take_rows
from coengage.graph.packing import SCORE_SHIFT, pack_lists, pack_operand, unpack_lists
from coengage.graph.products import References, multiply_capped
from coengage.graph.selection import MAX_LIST_LENGTH, select_top
from coengage.graph.single_block import create_operand
from coengage.graph.sorting import find_distinct, sort_lexically
from tests.support.graph_reference import convert_to_rows, create_lists

# The large indexes collide in the hash table, and exceed what float32 and int32 represent.
INDEXES = st.integers(0, 12) | st.sampled_from(
    [4095, 8191, 2**23 + 1, 2**24 + 1, 2**25 + 1, 2**26 + 1, 2**31 + 1, 2**32 - 2]
)
POWERS_OF_TWO = st.integers(-6, 0).map(lambda exponent: 2.0**exponent)
STORED_WEIGHTS = st.builds(lambda digits, exponent: digits * 2.0**exponent, st.integers(1, 511), st.integers(-20, 0))


def generate_rows(indexes, weights, min_size=0):
    return st.lists(st.lists(st.tuples(indexes, weights), max_size=20), min_size=min_size, max_size=6)


@given(st.lists(st.tuples(st.integers(0, 2), st.integers(0, 2**64 - 1) | st.just(2**63), st.integers(0, 1))))
def test_sort_lexically_is_a_stable_sort(rows):
    keys = np.array(rows, np.uint64).reshape(-1, 3).T
    assert sort_lexically(*keys).tolist() == sorted(range(len(rows)), key=rows.__getitem__)


@pytest.mark.parametrize("bit_count", [1, 11, 12, 23, 33, 34, 60, 63])
def test_sort_lexically_of_many_keys_is_a_stable_sort(bit_count):
    generator = np.random.default_rng(bit_count)
    keys = generator.choice(generator.integers(2**bit_count, size=1000), (2, 5000))
    np.testing.assert_array_equal(sort_lexically(keys[0]), np.argsort(keys[0], kind="stable"))
    np.testing.assert_array_equal(sort_lexically(*keys), np.lexsort(keys[::-1]))


def test_float32_functions_agree_with_float64():
    values = np.geomspace(1e-30, 1e30, 1000, dtype=np.float32)
    np.testing.assert_allclose(compute_log1p(values.copy()), np.log1p(np.float64(values)), rtol=1e-6)
    np.testing.assert_allclose(compute_powers(values, 0.75), np.float64(values) ** 0.75, rtol=2e-5)
    np.testing.assert_allclose(compute_exp2(np.log2(values)), values, rtol=2e-5)


@given(st.lists(st.integers(0, 5) | st.integers(0, 2**63 - 1)))
def test_find_distinct_inverts(keys):
    distinct_keys, indexes = find_distinct(np.array(keys, np.int64))
    assert distinct_keys.tolist() == sorted(set(keys))
    assert distinct_keys[indexes].tolist() == keys


@given(generate_rows(INDEXES, STORED_WEIGHTS | POWERS_OF_TWO), st.integers(0, 25))
def test_select_top_is_a_truncated_stable_sort(rows, cap):
    expected = [sorted(row, key=lambda entry: -entry[1])[:cap] for row in rows]
    assert convert_to_rows(select_top(create_lists(rows), cap)) == expected


@pytest.mark.parametrize("cap", [1, 31, 32, 500, MAX_LIST_LENGTH, MAX_LIST_LENGTH + 1])
@pytest.mark.parametrize("distinct_count", [2, 5000])
def test_select_top_of_long_rows_keeps_the_order_of_ties(cap, distinct_count):
    generator, lengths = np.random.default_rng(cap), [0, 33, 1000, 300_000]
    scores = generator.integers(30_000, 30_000 + distinct_count, sum(lengths), np.uint32)
    indexes, weights = np.arange(len(scores), dtype=np.uint32), (scores << SCORE_SHIFT).view(np.float32)
    offsets = compute_offsets(lengths)
    expected = [start + np.argsort(-weights[start:end], kind="stable")[:cap] for start, end in pairwise(offsets)]
    actual = select_top(NeighborLists(offsets, indexes, weights), cap)
    assert np.diff(actual.offsets).tolist() == list(map(len, expected))
    np.testing.assert_array_equal(actual.indexes, np.concatenate(expected))
    np.testing.assert_array_equal(actual.weights, weights[actual.indexes])


@given(generate_rows(INDEXES, STORED_WEIGHTS))
def test_stored_lists_round_trip(rows):
    assert convert_to_rows(unpack_lists(pack_lists(create_lists(rows)))) == rows


@given(generate_rows(INDEXES, POWERS_OF_TWO, min_size=3), st.lists(st.integers(0, 2)), st.integers(0, 5))
def test_rows_are_taken_and_summed(rows, selection, max_length):
    lists = create_lists(rows)
    actual = take_rows(lists, np.array(selection, np.int64), max_length)
    assert convert_to_rows(actual) == [rows[row][:max_length] for row in selection]
    assert sum_rows(lists.weights, lists.offsets).tolist() == [sum(weight for _, weight in row) for row in rows]


@given(
    left=generate_rows(st.integers(0, 3), POWERS_OF_TWO),
    right=generate_rows(INDEXES, POWERS_OF_TWO, min_size=4),
    addend=generate_rows(INDEXES, POWERS_OF_TWO, min_size=6),
    cap=st.integers(0, 20),
    excluded=INDEXES,
    block_size=st.integers(1, 100),
    is_timed=st.booleans(),
)
def test_product_agrees_with_a_dictionary(left, right, addend, cap, excluded, block_size, is_timed):
    proximity = np.array([4, 2, 1, 0.5, 0.25], np.float32) if is_timed else None
    time_steps = np.array([position % 2 for row in right for position in range(len(row))], np.uint8)
    operand = create_operand(pack_operand(create_lists(right), time_steps if is_timed else None), NO_INDEX)
    offsets, rows, weights = create_lists(left)
    references = References(offsets, rows.astype(np.int64), weights, time_positions=rows.astype(np.uint16))
    addend = addend[: len(left)]

    product = multiply_capped(
        references,
        operand._replace(block_size=block_size),
        cap,
        excluded=excluded,
        addend=create_lists(addend),
        proximity=proximity,
    )

    for actual, left_row, addend_row in zip(convert_to_rows(product), left, addend, strict=True):
        sums = Counter()
        for index, weight in addend_row:
            sums[index] += weight
        for row, row_weight in left_row:
            for position, (index, weight) in enumerate(right[row]):
                factor = 0.5 ** min(max((position + 1) // 2 - row, -2), 2) if is_timed else 1
                sums[index] += row_weight * weight * factor
        del sums[excluded]
        assert dict(actual) == pytest.approx({index: sums[index] for index, _ in actual}, rel=0.004)
        assert list(dict(actual).values()) == pytest.approx([weight for _, weight in sums.most_common(cap)], rel=0.004)


@pytest.mark.parametrize("index_bits", [7, 24, 25, 27, 28, 31, 32])
@pytest.mark.parametrize("is_timed", [False, True])
def test_operand_keeps_indexes_and_time_steps_and_bounds_the_weights_error(index_bits, is_timed):
    """The rows differ in their length, and in the base and the range of their weights."""
    generator, proximity = np.random.default_rng(0), np.linspace(0.1, 1, 141, dtype=np.float32)
    lengths = np.tile(np.arange(70), 5)
    offsets, rows = compute_offsets(lengths), np.arange(len(lengths))
    indexes = 2**index_bits - 2 - (np.arange(offsets[-1]) - offsets[:-1].repeat(lengths))
    octaves = np.sort(generator.choice([0, 0.2, 1, 3, 7, 15, 20, 31], (2, len(rows))), axis=0).repeat(lengths, axis=1)
    weights, steps = 0.5 ** generator.uniform(*octaves), generator.integers(2, size=offsets[-1], dtype=np.uint8)
    lists = NeighborLists(offsets, np.uint32(indexes), np.float32(weights))
    operand = create_operand(pack_operand(lists, steps if is_timed else None), NO_INDEX)
    references = References(np.arange(len(rows) + 1), rows, np.ones(len(rows), np.float32), np.uint16(0 * rows))
    product = multiply_capped(references, operand, 70, proximity=proximity if is_timed else None)
    for row, (start, end) in zip(convert_to_rows(product), pairwise(offsets), strict=True):
        expected = weights[start:end] * (proximity[70 + steps[start:end].cumsum(dtype=int)] if is_timed else 1)
        assert dict(row) == pytest.approx(dict(zip(indexes[start:end], expected, strict=True)), rel=0.049, abs=0)


def test_operand_of_a_large_graph_takes_only_the_bits_that_its_weights_need():
    narrow_row, wide_row = ([(2**28 - 1 - entry, 0.01 * ratio**entry) for entry in range(24)] for ratio in (0.96, 0.9))
    assert np.diff(pack_operand(create_lists([narrow_row, wide_row])).offsets).tolist() == [2 + 96, 2 + 96 + 3]


@pytest.mark.parametrize("column_count", [1 << 20, 2**32 - 2])
@pytest.mark.parametrize("is_timed", [False, True])
@pytest.mark.parametrize("sampled_field_count", [0, 1, 2])
@pytest.mark.parametrize("has_ties", [False, True])
def test_pruned_product_is_the_start_of_the_whole_product(column_count, is_timed, sampled_field_count, has_ties):
    """A source whose cap exceeds its term count is not pruned."""

    def generate_lists(lengths):
        offsets = compute_offsets(lengths)
        indexes = columns[generator.zipf(1.1, offsets[-1]) % len(columns)]
        return NeighborLists(offsets, indexes, generator.uniform(min_weight, 1, len(indexes)).astype(np.float32))

    generator, min_weight = np.random.default_rng(0), 1 if has_ties else 0.01
    columns = generator.integers(column_count, size=50_000, dtype=np.uint32)
    right, addend = generate_lists(generator.integers(65, size=5000)), generate_lists(generator.integers(9, size=200))
    time_steps = generator.integers(2, size=len(right.indexes), dtype=np.uint8) if is_timed else None
    operand = create_operand(pack_operand(right, time_steps), column_count)
    offsets, _, weights = generate_lists(generator.zipf(1.4, 200).clip(0, 1000) - 1)
    rows, time_positions = generator.integers(5000, size=len(weights)), generator.integers(32, size=len(weights))
    sampled_fields = (3 * weights, weights / 100)[:sampled_field_count]
    references = References(offsets, rows, weights, time_positions.astype(np.uint16), *sampled_fields)
    options = {"excluded": columns[:200], "addend": addend}
    options["proximity"] = np.linspace(0.1, 1, 41, dtype=np.float32) if is_timed else None
    whole_rows = convert_to_rows(multiply_capped(references, operand, 1 << 20, **options))
    for cap in 0, 1, 40:
        actual = multiply_capped(references, operand, cap, **options)
        assert convert_to_rows(actual) == [row[:cap] for row in whole_rows]


@pytest.mark.parametrize("column_count", [50, 2**32 - 2])
@pytest.mark.parametrize("step_share", [0.5, 1])
def test_product_of_long_timed_rows_agrees_with_dense_sums(column_count, step_share):
    generator, proximity = np.random.default_rng(0), np.linspace(0.1, 1, 41, dtype=np.float32)
    offsets = compute_offsets(generator.integers(80, size=200))
    ranks, steps = generator.integers(50, size=offsets[-1]), generator.random(offsets[-1]) < step_share
    right = NeighborLists(offsets, np.uint32(column_count - 1 - ranks), np.float32(0.5 ** (ranks % 4)))
    positions, expected = generator.integers(80, size=200), np.zeros(50)
    for position, (start, end) in zip(positions, pairwise(offsets), strict=True):
        factors = proximity[(20 + steps[start:end].cumsum() - position).clip(0, 40)]
        np.add.at(expected, ranks[start:end], factors * right.weights[start:end])
    references = References(np.array([0, 200]), np.arange(200), np.ones(200, np.float32), np.uint16(positions))
    operand = create_operand(pack_operand(right, steps.view(np.uint8)), column_count)
    [row] = convert_to_rows(multiply_capped(references, operand, 50, proximity=proximity))
    assert dict(row) == pytest.approx({column_count - 1 - rank: expected[rank] for rank in range(50)}, rel=0.004)


def test_offsets_exceed_32_bits():
    assert compute_offsets(np.array([2**31, 10, 2**31], np.uint32)).tolist() == [0, 2**31, 2**31 + 10, 2**32 + 10]


@given(generate_rows(st.integers(0, 3), POWERS_OF_TWO), generate_rows(INDEXES, POWERS_OF_TWO, min_size=4))
def test_sampled_product_extrapolates_only_repeated_columns(left, right):
    offsets, rows, weights = create_lists(left)
    references = References(offsets, rows, weights, repeat_weights=8 * weights, prior_weights=weights / 4)
    operand = create_operand(pack_operand(create_lists(right)), NO_INDEX)._replace(block_size=7)
    for references_row, row in zip(left, convert_to_rows(multiply_capped(references, operand, 100)), strict=True):
        expected = Counter()
        for right_row, weight in references_row:
            for column, value in right[right_row]:
                expected[column] += weight * (8 * value if column in expected else value + 1 / (4 * value))
        assert dict(row) == pytest.approx(expected, rel=0.005)
