import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from coengage.core.rows import compute_offsets
from coengage.graph.lists import repeat_weights


@given(st.lists(st.tuples(st.floats(0, 1, width=32), st.integers(0, 5)), max_size=8))
def test_repeat_weights_matches_numpy(rows):
    values, lengths = np.array([value for value, _ in rows]), np.array([length for _, length in rows], int)
    assert repeat_weights(values, compute_offsets(lengths)).tolist() == np.repeat(values, lengths).tolist()
