import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from coengage.core.errors import InvalidInputError
from coengage.core.row_gather import copy_rows, locate_rows, select_rows
from coengage.core.row_ranges import concatenate_ranges, describe_tables
from coengage.core.rows import Rows


@given(st.lists(st.tuples(st.lists(st.binary(), min_size=3), st.lists(st.integers(0, 2)))))
def test_rows_of_several_tables_are_gathered_in_order(selections):
    tables = [Rows.from_buffers(rows) for rows, _ in selections]
    row_counts = np.array([len(indexes) for _, indexes in selections])
    all_indexes = np.array([index for _, indexes in selections for index in indexes])
    ranges = locate_rows([describe_tables(tables[:2]), describe_tables(tables[2:])], row_counts, all_indexes)
    reversed_ranges = concatenate_ranges(ranges.split([len(indexes) for _, indexes in selections])[::-1])
    expected = [rows[index] for rows, indexes in reversed(selections) for index in indexes]
    assert copy_rows(reversed_ranges).to_arrow().to_pylist() == expected


@pytest.mark.parametrize(("offsets", "index"), [([0, 4], 1), ([0, 4], -1), ([0, 5], 0), ([3, 2], 0), ([-1, 2], 0)])
def test_rows_outside_the_table_are_refused(offsets, index):
    with pytest.raises(InvalidInputError, match="row index"):
        select_rows(Rows(np.array(offsets), np.zeros(4, np.uint8)), np.array([index]))
