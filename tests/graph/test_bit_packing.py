import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from coengage.graph.bit_packing import pack_arrays, pack_slices, unpack_arrays, unpack_slices
from coengage.graph.gather import create_zero_column, is_zero_column

DTYPES = st.sampled_from(["?", "u1", "u2", "i4", "u4", "i8", "u8", "f2", "f4", "f8"])
SHAPES = st.integers(0, 300) | st.tuples(st.integers(0, 20), st.integers(0, 20))


def describe_groups(groups):
    return [{name: (array.dtype, array.shape, array.tobytes()) for name, array in group.items()} for group in groups]


@given(st.lists(st.dictionaries(st.text(max_size=3), arrays(DTYPES, SHAPES), max_size=3), max_size=3))
def test_unpacking_restores_every_bit(groups):
    assert describe_groups(unpack_arrays(pack_arrays(groups))) == describe_groups(groups)


@given(st.lists(arrays(DTYPES, SHAPES), min_size=1, max_size=3), st.lists(st.integers(0, 3)), st.integers(0, 99))
def test_unpacked_slices_are_concatenated(columns, selection, seed):
    offsets = np.sort(
        np.random.default_rng(seed).integers([len(column) + 1 for column in columns], size=(5, len(columns))), 0
    )
    unpacked, first_offsets = unpack_slices(pack_slices(columns, offsets).take(selection), columns)
    expected = [
        np.concatenate([column[:0], *(column[bounds[row] : bounds[row + 1]] for row in selection)])
        for column, bounds in zip(columns, offsets.T, strict=True)
    ]
    assert describe_groups([dict(enumerate(unpacked))]) == describe_groups([dict(enumerate(expected))])
    assert np.diff(first_offsets).tolist() == np.diff(offsets[:, 0])[selection].tolist()


@pytest.mark.parametrize("width", range(1, 65))
def test_values_and_deltas_take_their_bit_width(width):
    values = np.random.default_rng(width).integers(-(2 ** (width - 1)), 2 ** (width - 1), 1279)
    groups = [{"values": values[::-1]}, {"sums": values.cumsum()}, {"shifted": values << max(50 - width, 0) | 1}]
    rows = pack_arrays(groups)
    assert describe_groups(unpack_arrays(rows)) == describe_groups(groups)
    assert np.diff(rows.offsets).max() * 8 / len(values) < (width if width <= 56 else 64) + 1


@pytest.mark.parametrize("width", range(1, 55))
def test_blocks_have_the_stored_layout(width):
    """Stored aggregates have this layout, so it must not change."""
    for count in 2, 15, 17, 33, 127, 128:
        values = np.random.default_rng(count).integers(1 << width, size=count) | 1
        values[:2] = 0, (1 << width) - 1
        bits = sum(int(value) << width * index for index, value in enumerate(values))
        expected = bytes(8) + bytes([width, 0, 0]) + bits.to_bytes((count * width + 7) // 8, "little")
        rows = pack_arrays([{"values": values}])
        assert msgspec.msgpack.decode(rows.data)["values"][2][:-8] == expected
        assert unpack_arrays(rows)[0]["values"].tolist() == values.tolist()


@pytest.mark.parametrize("count", [1, 128, 300])
def test_a_zero_column_is_stored_like_zeros(count):
    other = np.ones(count, np.uint16)
    rows = pack_arrays([{"other": other, "zeros": create_zero_column(count, np.int64)}])
    for optional_names in (), ["other", "zeros"]:
        [arrays] = unpack_arrays(rows, optional_names)
        assert (arrays["other"].tolist(), arrays["zeros"].tolist()) == ([1] * count, [0] * count)
        assert is_zero_column(arrays["zeros"]) == bool(optional_names)
