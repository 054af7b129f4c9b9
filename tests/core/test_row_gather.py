import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from coengage.core.errors import InvalidInputError
from coengage.core.row_gather import copy_rows, locate_rows
from coengage.core.row_ranges import concatenate_ranges
from coengage.core.rows import Rows


@given(st.lists(st.tuples(st.lists(st.binary(), min_size=3), st.lists(st.integers(0, 2)))))
def test_rows_of_several_tables_are_gathered_in_order(selections):
    ranges = locate_rows([(Rows.from_buffers(rows), np.array(indexes, np.int64)) for rows, indexes in selections])
    reversed_ranges = concatenate_ranges(ranges.split([len(indexes) for _, indexes in selections])[::-1])
    expected = [rows[index] for rows, indexes in reversed(selections) for index in indexes]
    assert copy_rows(reversed_ranges).to_arrow().to_pylist() == expected


@pytest.mark.parametrize(("offsets", "index"), [([0, 4], 1), ([0, 4], -1), ([0, 5], 0), ([3, 2], 0), ([-1, 2], 0)])
def test_rows_outside_the_table_are_refused(offsets, index):
    with pytest.raises(InvalidInputError, match="row index"):
        locate_rows([(Rows(np.array(offsets), np.zeros(4, np.uint8)), np.array([index]))])
