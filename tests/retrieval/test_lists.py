import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from coengage.core.errors import InvalidInputError
from coengage.core.rows import NeighborLists, compute_offsets
from coengage.index.lists import MAX_LIST_LENGTH, check_lists, create_coding, decode_list, encode_lists, get_table_size

# By index count: the limit on the summed errors of a list's weights, as a share of their sum.
MAX_ERRORS = {2**24: 0.02, 2**24 + 1: 0.04, 2**26: 0.08, 2**26 + 1: 0.05, 2**30: 0.1, 2 * 10**9: 0.15, 2**32 - 1: 0.2}


@pytest.mark.parametrize("index_count", MAX_ERRORS)
@given(lengths=st.lists(st.sampled_from([0, 1, 2, 16, 17, 160]), max_size=70), seed=st.integers(0, 1000))
def test_lists_keep_their_indexes_and_approximate_weights(index_count, lengths, seed):
    generator, offsets = np.random.default_rng(seed), compute_offsets(np.array(lengths, int))
    indexes = generator.choice([0, index_count - 1, *generator.integers(index_count, size=9)], offsets[-1])
    rows = [
        np.sort(generator.uniform(0.8, 1.2, length) * (1 + np.arange(length)) ** -generator.uniform(0, 1.2))[::-1]
        * 10 ** generator.uniform(-6, 3)
        for length in lengths
    ]
    lists = NeighborLists(offsets, indexes.astype(np.uint32), np.concatenate([[], *rows]).astype(np.float32))
    pruned_shares = generator.random(len(lengths), np.float32)
    table = encode_lists(lists, index_count, pruned_shares)
    check_lists("lists", table, len(lengths), index_count)
    word_count = offsets[-1] + np.count_nonzero(lengths)
    assert sum(array.nbytes for array in table.values()) == get_table_size(len(lengths), word_count)

    words = table["words"]
    for row in np.flatnonzero(lengths):
        decoded, words = decode_list(create_coding(index_count), words, lengths[row]), words[1 + lengths[row] :]
        assert decoded.indexes.tolist() == indexes[offsets[row] : offsets[row + 1]].tolist()
        assert np.abs(decoded.weights - rows[row]).sum() <= MAX_ERRORS[index_count] * rows[row].sum()
        assert decoded.pruned_share == pytest.approx(pruned_shares[row], abs=0.02)


def test_list_above_the_length_limit_is_rejected():
    length = MAX_LIST_LENGTH + 1
    with pytest.raises(InvalidInputError, match=f"at most {MAX_LIST_LENGTH}"):
        encode_lists(NeighborLists(np.array([0, length]), np.zeros(length, np.uint32), np.ones(length, np.float32)), 1)
