import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from coengage.graph.gather import (
    create_zero_column,
    find_ranges,
    is_zero_column,
    sum_by_index,
    take_elements,
    take_ranges,
)

INDEXES = st.lists(st.integers(0, 9), max_size=60)


@given(arrays(st.sampled_from(["?", "u2", "f4", "i8"]), 20), INDEXES, st.sampled_from([np.uint32, np.int64]))
def test_elements_are_taken_as_by_numpy(values, indexes, index_type):
    values, indexes = values[::2], np.array(indexes, index_type)
    actual = take_elements(values, indexes)
    assert (actual.dtype, actual.tobytes()) == (values.dtype, values[indexes].tobytes())


@pytest.mark.parametrize("index", [-1, 3])
def test_index_outside_the_values_is_refused(index):
    with pytest.raises(IndexError):
        take_elements(np.arange(3), np.array([0, index]))


@given(INDEXES, st.integers(0, 12), st.sampled_from([np.uint32, np.float32]))
def test_sums_equal_those_of_bincount(indexes, min_count, dtype):
    indexes = np.array(indexes, np.uint32)
    terms = np.random.default_rng(0).uniform(0, 1e7, (3, len(indexes))).astype(dtype)
    expected = np.array([np.bincount(indexes, row, min_count) for row in terms]).astype(dtype)
    np.testing.assert_array_equal(sum_by_index(indexes, terms, min_count), expected, strict=True)


@given(st.lists(st.booleans()), st.sampled_from([np.uint16, np.uint32, np.int64]))
def test_ranges_select_like_a_mask(mask, dtype):
    mask, values = np.array(mask, bool), np.arange(len(mask), dtype=dtype)
    np.testing.assert_array_equal(take_ranges(values, *find_ranges(mask)), values[mask], strict=True)
    zeros = take_ranges(create_zero_column(len(mask), dtype), *find_ranges(mask))
    np.testing.assert_array_equal(zeros, 0 * values[mask], strict=True)
    assert is_zero_column(zeros) or len(zeros) <= 1
